//! Saves a folder whose files are made one after another, and may be taken over from the parent snapshot.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    sync::atomic::Ordering::Relaxed,
};

use cairn_content::stages::Stages;
use cairn_core::{Result, error};
use cairn_format::tree::{Entry, Kind, Stamp};

use super::{
    old::{OldListing, OldTrees},
    stream::new_entry,
};

pub trait Feed: Send {
    /// It is called once the file before has been read to its end.
    fn next(&mut self, pass: &Pass) -> Result<Option<Fed>>;

    /// The last file couldn't be read, and is left out. An error ends the backup.
    fn note_failure(&mut self, cause: io::Error) -> Result<()> {
        Err(cause.into())
    }
}

pub enum Fed {
    New(String, Box<dyn Read + Send>),
    /// The parent's file of this name, which [`Pass::can_keep`] must have allowed.
    Kept(String),
}

/// What a feed may ask of the backup.
pub struct Pass<'a> {
    stages: &'a Stages<'a>,
    old: &'a BTreeMap<Vec<u8>, Entry>,
}

impl Pass<'_> {
    /// Whether the parent has such a file, with all of its chunks.
    pub fn can_keep(&self, name: &str) -> bool {
        self.old.get(name.as_bytes()).is_some_and(|old| {
            let mut entry = Entry { stamp: Some(Stamp::default()), ..old.clone() };
            self.stages.parent.doubt_lost_files([&mut entry].into_iter());
            entry.stamp.is_some()
        })
    }

    /// It fails once the backup must stop.
    pub fn verdict(&self) -> Result<()> {
        self.stages.report.verdict()
    }
}

/// Returns the folder's entries, sorted by name. `old` is what the parent has at its path.
pub(super) fn save<'a>(
    stages: &'a Stages<'a>,
    trees: &OldTrees,
    old: Option<Kind>,
    feed: &mut dyn Feed,
    mut read: impl FnMut(Option<Kind>, &mut Box<dyn Read + Send>) -> io::Result<Kind>,
) -> Result<Vec<Entry>> {
    let mut listing = OldListing::new(if let Some(Kind::Directory(top)) = old { Some(top) } else { None });
    let files = std::iter::from_fn(|| listing.pop(trees)).filter(|old| matches!(old.kind, Kind::File(_)));
    let old = BTreeMap::from_iter(files.map(|entry| (entry.name.clone(), entry)));
    let (pass, bytes) = (Pass { stages, old: &old }, &stages.report.observer.counters().bytes);
    let mut entries = BTreeMap::new();
    while let Some(fed) = feed.next(&pass)? {
        let entry = match fed {
            Fed::Kept(name) => {
                let entry =
                    old.get(name.as_bytes()).ok_or_else(|| error!(Stale, "the parent lacks {name:?}"))?;
                stages.report.count(1, entry.size());
                entry.clone()
            }
            Fed::New(name, mut stream) => {
                let bytes_before = bytes.load(Relaxed);
                let saved = read(old.get(name.as_bytes()).map(|old| old.kind.clone()), &mut stream);
                pass.verdict()?;
                match saved {
                    Ok(kind) => new_entry(name.into(), kind),
                    Err(cause) => {
                        bytes.store(bytes_before, Relaxed);
                        feed.note_failure(cause)?;
                        continue;
                    }
                }
            }
        };
        entries.insert(entry.name.clone(), entry);
    }
    Ok(entries.into_values().collect())
}
