//! A change that a scan has found and the journal lacks. Its note keeps the journal off for as long as that kernel runs.

use std::{
    fmt,
    fs::File,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use crate::{Inodes, Why};

const MOST_EXAMPLES: usize = 20;

#[derive(Clone, Debug)]
pub struct Miss {
    pub device: String,
    pub count: u64,
    pub examples: Vec<u64>,
    pub note: PathBuf,
}

/// The release of the running kernel.
pub fn kernel() -> String {
    rustix::system::uname().release().to_string_lossy().replace('/', "-")
}

fn note(state: &Path, kernel: &str) -> PathBuf {
    state.join(format!("journal-missed-on-{kernel}"))
}

pub fn ensure_none(state: &Path, kernel: &str) -> Result<(), Why> {
    let note = note(state, kernel);
    match note.symlink_metadata() {
        Ok(_) => Err(Why::Missed(note)),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        Err(cause) => Err(Why::cannot(&format!("look for {}", note.display()))(cause)),
    }
}

impl Miss {
    pub(crate) fn new(state: &Path, device: String, inodes: &Inodes) -> Self {
        let examples = inodes.iter().take(MOST_EXAMPLES).collect();
        Self { device, count: inodes.len(), examples, note: note(state, &kernel()) }
    }

    pub(crate) fn save(&self) -> Result<(), Why> {
        let write = || {
            let mut file = File::create(&self.note)?;
            writeln!(file, "{self}")?;
            file.sync_all().and_then(|()| File::open(self.note.with_file_name(""))?.sync_all())
        };
        write().map_err(Why::cannot(&format!("write {}", self.note.display())))
    }
}

impl fmt::Display for Miss {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { device, count, examples, note } = self;
        write!(
            out,
            "the journal of {device} has missed changes to {count} of its inodes, among them {examples:?}, so recent \
             snapshots may lack those changes; the next backup of each job saves them, and the journal stays off on this \
             kernel while {} exists; please report this",
            note.display()
        )
    }
}
