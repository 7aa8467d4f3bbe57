//! Saves streams, such as commands' output, as a snapshot of one file or of one folder.

use std::{
    collections::BTreeMap, ffi::OsStr, io::Read, os::unix::ffi::OsStrExt, path::Path,
    sync::atomic::Ordering::Relaxed, time::SystemTime,
};

use cairn_content::{stages::Stages, store::Outbox};
use cairn_core::{Context, Result};
use cairn_format::{
    chunk::ChunkRef,
    tree::{DirectoryBuilder, Entry, Kind, Time},
};
use rustix::process::{getegid, geteuid};

use super::{
    Walked,
    old::{OldListing, OldTrees},
};

pub enum Streams {
    One(Box<dyn Read + Send>),
    /// By the names of their files. One that fails is a flaw, so that a broken database doesn't cost the others their backup.
    Many(BTreeMap<Vec<u8>, Box<dyn Read + Send>>),
}

/// Builds a tree in which the absolute `path` holds what the `streams` gave.
pub fn save_streams<'a>(stages: &'a Stages<'a>, path: &Path, streams: &mut Streams) -> Result<Walked<'a>> {
    let mut dumps = Vec::new();
    let names: Vec<&[u8]> = path.iter().skip(1).map(OsStrExt::as_bytes).collect();
    let (mut outbox, trees) = (stages.outboxes.open(), OldTrees::new(stages));
    let old = old_kind(stages, &trees, &names);
    let read = |outbox: &mut Outbox<'a>, old: Option<Kind>, stream: &mut Box<dyn Read + Send>| {
        let content = stages.reader.read_stream(outbox, old.and_then(|old| old.extent()), stream, false);
        content.map(Kind::File).inspect(|_| stages.report.count(1, 0))
    };
    let kind = match streams {
        Streams::One(stream) => read(&mut outbox, old, stream).context(|| "no snapshot was saved")?,
        Streams::Many(streams) => {
            let mut old =
                OldListing::new(if let Some(Kind::Directory(top)) = old { Some(top) } else { None });
            let (mut files, bytes) = (Vec::new(), &stages.report.observer.counters().bytes);
            // Each is dropped as soon as it is read, with its command's descriptors.
            while let Some((name, mut stream)) = streams.pop_first() {
                let (file, bytes_before) = (path.join(OsStr::from_bytes(&name)), bytes.load(Relaxed));
                dumps.push(file.clone());
                let saved = read(&mut outbox, old.take(&trees, &name).map(|old| old.kind), &mut stream);
                stages.report.verdict()?;
                match saved {
                    Ok(kind) => files.push((name, kind)),
                    Err(cause) if files.is_empty() && streams.is_empty() => {
                        return Err(cause).context(|| format!("every dump failed, the last being {file:?}"));
                    }
                    Err(cause) => {
                        bytes.store(bytes_before, Relaxed);
                        stages.report.flaw(&file, cause.into());
                    }
                }
            }
            Kind::Directory(folder(stages, &trees, &mut outbox, files))
        }
    };
    Ok(Walked { dumps, ..save_at(stages, trees, outbox, path, kind) })
}

/// Builds a tree in which the absolute `path` is a folder of these `files`, which are saved already and sorted by name.
pub fn save_folder<'a>(stages: &'a Stages<'a>, path: &Path, files: Vec<(Vec<u8>, Kind)>) -> Walked<'a> {
    let (mut outbox, trees) = (stages.outboxes.open(), OldTrees::new(stages));
    let kind = Kind::Directory(folder(stages, &trees, &mut outbox, files));
    save_at(stages, trees, outbox, path, kind)
}

/// Makes the folders that lead to `path`.
fn save_at<'a>(
    stages: &Stages,
    mut trees: OldTrees<'a>,
    mut outbox: Outbox,
    path: &Path,
    mut kind: Kind,
) -> Walked<'a> {
    let mut root = None;
    for name in path.ancestors().filter_map(Path::file_name).map(OsStrExt::as_bytes) {
        kind = Kind::Directory(*root.insert(folder(stages, &trees, &mut outbox, vec![(name.into(), kind)])));
    }
    drop(outbox);
    let root = root.expect("the path has a name");
    trees.begin_later_look();
    Walked {
        volumes: Vec::new(),
        differences: Default::default(),
        root,
        held_still: true,
        dumps: Vec::new(),
        trees,
    }
}

/// `entries` are sorted by name.
fn folder(stages: &Stages, trees: &OldTrees, outbox: &mut Outbox, entries: Vec<(Vec<u8>, Kind)>) -> ChunkRef {
    listing(stages, trees, outbox, entries.into_iter().map(|(name, kind)| new_entry(name, kind)).collect())
}

pub(super) fn new_entry(name: Vec<u8>, kind: Kind) -> Entry {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Entry {
        name,
        // Dumps tend to hold secrets.
        permissions: if matches!(kind, Kind::File(_)) { 0o600 } else { 0o755 },
        kind,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        mtime: Time { seconds: now.as_secs() as i64, nanoseconds: now.subsec_nanos() },
        xattrs: Vec::new(),
        hard_link: None,
        stamp: None,
    }
}

fn listing(stages: &Stages, trees: &OldTrees, outbox: &mut Outbox, entries: Vec<Entry>) -> ChunkRef {
    let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
    for entry in entries {
        builder.push(&stages.keys, entry, &mut nodes);
    }
    let listing = builder.finish(&stages.keys, &mut nodes);
    trees.keep(&nodes);
    outbox.push_nodes(nodes, |_| false);
    listing
}

fn old_kind(stages: &Stages, trees: &OldTrees, names: &[&[u8]]) -> Option<Kind> {
    let mut kind = Kind::Directory(stages.parent.parent?.root);
    for (depth, name) in (1..).zip(names) {
        let Kind::Directory(listing) = kind else { return None };
        let mut old = OldListing::new(Some(listing));
        let first = old.pop(trees)?;
        // A lone file may well have had another date in its name. Another folder's files are no bases, since this one's
        // credential would open them.
        let is_lone_file =
            depth == names.len() && matches!(first.kind, Kind::File(_)) && old.peek(trees).is_none();
        kind = if first.name == *name || is_lone_file { first.kind } else { old.take(trees, name)?.kind };
    }
    Some(kind)
}
