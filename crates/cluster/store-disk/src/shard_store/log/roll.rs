//! Noticing that the disk is no longer as the catalog has it. Every call blocks.
//!
//! Files are opened by path, so a volume can be deleted or put back from an old copy, and the whole disk can be swapped,
//! between any two calls. Once that is seen, the log is *outdated* for good. It then writes and frees nothing, and the
//! disk must be loaded again.

use std::{
    collections::BTreeMap,
    io,
    ops::Bound,
    sync::{Arc, OnceLock},
};

use cairn_env::{Disk, File};
use parking_lot::Mutex;

use crate::shard_store::volume::VolumeName;

/// How many volumes one call of the roll looks at. A full disk of 20 TB has about 600.
const CALLED_AT_ONCE: usize = 32;

/// The volumes that should be on the disk.
pub struct Roll {
    folder: Arc<dyn Disk>,
    mount_id: u64,
    /// Of those that aren't open. A volume is cut to its last record when it is closed, so an older copy has another size.
    sizes: Mutex<BTreeMap<VolumeName, u64>>,
    last_called: Mutex<Bound<VolumeName>>,
    outdated: OnceLock<String>,
}

impl Roll {
    pub fn new(folder: Arc<dyn Disk>) -> io::Result<Self> {
        Ok(Self {
            mount_id: folder.mount_id()?,
            folder,
            sizes: Mutex::default(),
            last_called: Mutex::new(Bound::Unbounded),
            outdated: OnceLock::new(),
        })
    }

    /// Why the disk must be loaded again, if it must.
    pub fn outdated(&self) -> Option<&str> {
        self.outdated.get().map(String::as_str)
    }

    pub fn outdate(&self, cause: impl Into<String>) -> io::Error {
        io::Error::other(self.outdated.get_or_init(|| cause.into()).clone())
    }

    pub fn enter(&self, name: VolumeName, size: u64) {
        self.sizes.lock().insert(name, size);
    }

    pub fn has(&self, name: VolumeName) -> bool {
        self.sizes.lock().contains_key(&name)
    }

    /// Call it before a volume is appended to or removed.
    pub fn strike(&self, name: VolumeName) {
        self.sizes.lock().remove(&name);
    }

    /// Fails unless this is the disk that was loaded. Any older copy of it differs in the newest volume.
    pub fn check_disk(&self) -> io::Result<()> {
        self.outdated().map_or(Ok(()), |cause| Err(self.outdate(cause)))?;
        if unless_missing(self.folder.mount_id())? != Some(self.mount_id) {
            return Err(self.outdate("it has been unmounted, emptied or swapped"));
        }
        let newest = self.sizes.lock().keys().next_back().copied();
        newest.map_or(Ok(()), |name| self.check_size(name))
    }

    pub fn check_volume(&self, name: VolumeName) -> io::Result<()> {
        self.check_disk().and_then(|()| self.check_size(name))
    }

    /// Fails unless the volume's name leads to `file`, and that has its first `len` bytes.
    pub fn check_open(&self, name: VolumeName, file: &dyn File, len: u64) -> io::Result<()> {
        if file.is_named()? && file.size()? >= len { Ok(()) } else { Err(self.outdate_for(name)) }
    }

    /// Checks the disk, and the next few volumes in turn.
    pub fn call(&self) -> io::Result<()> {
        self.check_disk()?;
        let after = (*self.last_called.lock(), Bound::Unbounded);
        let names =
            Vec::from_iter(self.sizes.lock().range(after).take(CALLED_AT_ONCE).map(|(name, _)| *name));
        *self.last_called.lock() =
            names.get(CALLED_AT_ONCE - 1).map_or(Bound::Unbounded, |&last| Bound::Excluded(last));
        // One inode that can't be read is no reason to give up the disk. Reads of its shards will meet it.
        names.into_iter().for_each(|name| drop(self.check_size(name)));
        self.check_disk()
    }

    fn check_size(&self, name: VolumeName) -> io::Result<()> {
        let expected = || self.sizes.lock().get(&name).copied();
        let Some(size) = expected() else { return Ok(()) };
        let found = unless_missing(self.folder.size_of(&name.file()))?;
        // The log itself may have opened or removed it meanwhile.
        if found == Some(size) || expected() != Some(size) { Ok(()) } else { Err(self.outdate_for(name)) }
    }

    fn outdate_for(&self, name: VolumeName) -> io::Error {
        self.outdate(format!("volumes/{} has been deleted or replaced", name.file()))
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
