//! A folder of files. Every call may block, so make it inside [`crate::Env::blocking`].
//!
//! The fault model: a crash may drop, or keep any part of, whatever was written since the last
//! [`File::sync`], and may undo any create, rename or removal since the last [`Disk::sync_dir`].

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// How many more files can be made. `None` if the file system sets no limit.
    pub free_files: Option<u64>,
}

/// Whether the process or the system has run out of descriptors or memory. That says nothing about the disk.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

pub trait Disk: Send + Sync {
    /// Opens a file for reading and writing, or only for reading if the file system has become read-only.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file, creating it empty if it isn't there.
    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    fn sync_dir(&self) -> io::Result<()>;
    /// A folder inside this one, created durably if it isn't there.
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>>;
    /// The same without any write or sync, so its name may not be durable.
    fn existing_folder(&self, name: &str) -> io::Result<Arc<dyn Disk>>;
    fn space(&self) -> io::Result<Space>;
    /// Where the file system that holds this folder is mounted.
    fn mount_point(&self) -> io::Result<String>;
    /// The same for all folders that share their free space, wherever they are mounted.
    fn file_system(&self) -> io::Result<u64>;
    /// Changes when this folder comes to lie on another mount, even one of the same disk. Linux before 6.8 may give
    /// the next mount the same number.
    fn mount_id(&self) -> io::Result<u64>;
    /// False if [`File::punch_hole`] may succeed and free nothing.
    fn holes_free_space(&self) -> io::Result<bool>;
    /// A file's size. It needs no descriptor.
    fn size_of(&self, name: &str) -> io::Result<u64>;
    /// Like [`File::read_at`], but from the medium itself, so that a good copy in the page cache hides no damage.
    fn read_uncached(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// The whole of a file, or `None` if it isn't there.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(&mut bytes, 0)?;
        Ok(Some(bytes))
    }

    /// Replaces a file durably. A crash leaves the old bytes or the new.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.new");
        let file = self.open_or_create(&draft)?;
        file.set_size(0)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync_dir()
    }
}

pub trait File: Send + Sync {
    /// Fills `buffer`, or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Starts to fetch a stretch from the medium. Reads through this handle then fetch nothing that they weren't
    /// asked for. It is only advice.
    fn prefetch(&self, _stretch: Range<u64>) {}
    /// Reads a long stretch in the fewest operations, and doesn't cache it. `None` if that fails, or if
    /// [`File::read_at`] would do better.
    fn read_if_cold(&self, _stretch: Range<u64>) -> Option<Bytes> {
        None
    }
    /// Writes all of `bytes`, or fails.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Sets blocks aside for a stretch that is about to be appended. The size stays, and it is only advice.
    fn reserve(&self, _stretch: Range<u64>) {}
    /// Has the medium begin on a stretch that was written, so that a later sync has less to wait for. It is only advice, and that
    /// sync still reports any failure.
    fn start_sync(&self, _stretch: Range<u64>) {}
    /// The room that the file takes on the disk. Holes take none.
    fn used_bytes(&self) -> io::Result<u64>;
    fn size(&self) -> io::Result<u64>;
    /// Whether the name that it was opened by still leads to it. A file that was deleted, or whose disk was unmounted
    /// lazily, goes on taking writes and syncs.
    fn is_named(&self) -> io::Result<bool>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Frees a stretch of the file, which then reads as zeros. The size stays.
    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()>;
    /// Makes the contents and size durable. After a failure, nothing unsynced may be trusted, even if a later
    /// call succeeds: Linux marks the pages clean.
    fn sync(&self) -> io::Result<()>;
}
