//! One look at whether a disk works. It blocks.

use std::sync::Arc;

use cairn_core::{Context, Error, ErrorKind, Result, ensure};
use cairn_env::Disk;

use super::{LoadedDisk, label::Label};
use crate::shard_store::from_io;

const PROBE_FILE: &str = "probe";
const PROBE: &[u8] = b"cairn";
/// A disk that refuses a write for want of room although this much is free isn't merely full.
const AMPLE_BYTES: u64 = 64 << 20;

pub enum Fault {
    /// What is at this path is no longer the disk as it was loaded.
    Changed(String),
    Failing(Error),
}

/// `loaded` is the disk that should be in `folder`, if there is one. Its free space is brought up to date.
pub fn probe(folder: &dyn Disk, loaded: Option<Arc<LoadedDisk>>, must_write: bool) -> Result<(), Fault> {
    let found = Label::read(folder).map_err(Fault::Failing)?.map(|label| label.disk);
    // This comes first, so that nothing is written to a disk that isn't the node's.
    if loaded.as_ref().is_some_and(|disk| disk.id != found) {
        return Err(Fault::Changed("it has been unmounted, emptied or swapped".into()));
    }
    if let Some(disk) = &loaded
        && let Err(error) = disk.shard_store.call_roll()
    {
        return Err(disk
            .shard_store
            .outdated()
            .map_or(Fault::Failing(error), |cause| Fault::Changed(cause.into())));
    }
    let check = || {
        let space = folder.space()?;
        loaded.inspect(|disk| disk.note_space(space));
        // Some file systems make inodes out of free space, and so have none left when they are full.
        let has_room = space.free_bytes >= AMPLE_BYTES.min(space.total_bytes / 4).max(1);
        ensure!(space.free_files != Some(0) || !has_room, Io, "it is out of inodes");
        match must_write.then(|| write(folder)) {
            Some(Err(error)) if has_room || !error.is(ErrorKind::Full) => Err(error),
            _ => Ok(()),
        }
    };
    check().map_err(Fault::Failing)
}

/// It writes in place, which costs a spinning disk least, and reads that back from the medium.
fn write(folder: &dyn Disk) -> Result<()> {
    let file = folder.open_or_create(PROBE_FILE);
    let written = file.and_then(|file| file.write_at(PROBE, 0).and_then(|()| file.sync()));
    written.map_err(from_io).context(|| "it takes no writes")?;
    let read = folder.read_uncached(PROBE_FILE, 0..PROBE.len() as u64).map(drop);
    read.map_err(from_io).context(|| "it can't read what it has written")
}
