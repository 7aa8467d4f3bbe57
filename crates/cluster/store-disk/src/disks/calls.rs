//! The calls that a disk has been given and hasn't answered. One may hang while the rest of the disk works.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_env::{Disk, File, Space};
use parking_lot::Mutex;

/// The number of the last call that began, and those that haven't ended.
#[derive(Clone, Default)]
pub struct Calls(Arc<Mutex<(u64, BTreeSet<u64>)>>);

/// The thread that calls holds it, so it outlasts a caller that has given up.
pub struct Underway<'a>(&'a Calls, u64);

impl Calls {
    /// The same folder, but every call to it counts here, as do those to its files and folders.
    pub fn watch(&self, folder: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched(folder, self.clone()))
    }

    pub fn begin(&self) -> Underway<'_> {
        let (last, underway) = &mut *self.0.lock();
        *last += 1;
        underway.insert(*last);
        Underway(self, *last)
    }

    /// No number recurs.
    pub fn oldest(&self) -> Option<u64> {
        self.0.lock().1.first().copied()
    }

    /// For when another disk may have taken the place of the one that has those calls.
    pub fn forget(&self) {
        self.0.lock().1.clear();
    }
}

impl Drop for Underway<'_> {
    fn drop(&mut self) {
        self.0.0.lock().1.remove(&self.1);
    }
}

struct Watched<T: ?Sized>(Arc<T>, Calls);

impl<T: ?Sized> Watched<T> {
    fn call<R>(&self, call: impl FnOnce(&T) -> R) -> R {
        let _underway = self.1.begin();
        call(&self.0)
    }

    fn file(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Watched(file, self.1.clone()))
    }
}

macro_rules! pass_on {
    ($($method:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($argument: $type),*) -> $result {
            self.call(|inner| inner.$method($($argument),*))
        })*
    };
}

impl Disk for Watched<dyn Disk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.call(|folder| folder.open(name)).map(|file| self.file(file))
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.call(|folder| folder.open_or_create(name)).map(|file| self.file(file))
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.call(|folder| folder.folder(name)).map(|folder| self.1.watch(folder))
    }

    fn existing_folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.call(|folder| folder.existing_folder(name)).map(|folder| self.1.watch(folder))
    }

    pass_on! {
        rename(from: &str, to: &str) -> io::Result<()>;
        remove(name: &str) -> io::Result<()>;
        list() -> io::Result<Vec<String>>;
        sync_dir() -> io::Result<()>;
        space() -> io::Result<Space>;
        mount_point() -> io::Result<String>;
        file_system() -> io::Result<u64>;
        mount_id() -> io::Result<u64>;
        holes_free_space() -> io::Result<bool>;
        size_of(name: &str) -> io::Result<u64>;
        read_uncached(name: &str, range: Range<u64>) -> io::Result<Bytes>;
        read(name: &str) -> io::Result<Option<Vec<u8>>>;
        replace(name: &str, bytes: &[u8]) -> io::Result<()>;
    }
}

impl File for Watched<dyn File> {
    pass_on! {
        read_at(buffer: &mut [u8], offset: u64) -> io::Result<()>;
        prefetch(stretch: Range<u64>) -> ();
        read_if_cold(stretch: Range<u64>) -> Option<Bytes>;
        write_at(bytes: &[u8], offset: u64) -> io::Result<()>;
        reserve(stretch: Range<u64>) -> ();
        start_sync(stretch: Range<u64>) -> ();
        used_bytes() -> io::Result<u64>;
        size() -> io::Result<u64>;
        is_named() -> io::Result<bool>;
        set_size(size: u64) -> io::Result<()>;
        punch_hole(offset: u64, len: u64) -> io::Result<()>;
        sync() -> io::Result<()>;
    }
}

/// Follows the oldest call from look to look.
#[derive(Default)]
pub struct Oldest {
    call: Option<u64>,
    looks: u32,
}

impl Oldest {
    /// How many earlier looks have found the call that is the oldest now.
    pub fn look(&mut self, calls: &Calls) -> u32 {
        let last = std::mem::replace(&mut self.call, calls.oldest());
        self.looks = if last.is_some() && last == self.call { self.looks.saturating_add(1) } else { 0 };
        self.looks
    }
}
