//! Keeps the large xattrs of entries that wait for the rest of their folder. Any user can give each of her files
//! megabytes of them, so beyond a limit they wait in a scratch file.

use std::{
    fs::File,
    mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use cairn_content::limit::Limit;
use cairn_core::{Result, ensure, envelope::Envelope};
use cairn_format::tree::{Entry, Xattr};
use rustix::fs::{FallocateFlags, fallocate};

const RECORD: Envelope = Envelope { name: "scratch xattrs", magic: *b"CRSX", version: 1 };
/// The limit on waiting entries bounds these well enough.
const SMALL_BYTES: u64 = 2 << 10;
const MEMORY_BYTES: Limit<u64> = Limit { usual: 16 << 20, small: 64 << 10 };

#[derive(Default)]
pub struct Shelf {
    /// Without one, or without room in it, all stays in memory.
    folder: Option<PathBuf>,
    /// It has no name, so only its owner can read it, and a crash removes it.
    file: OnceLock<Option<File>>,
    file_bytes: AtomicU64,
    memory_bytes: AtomicU64,
    has_lost_any: AtomicBool,
}

pub enum Kept {
    Small(Vec<Xattr>),
    InMemory(Arc<Shelf>, Vec<Xattr>),
    /// At this offset, and with this length.
    InFile(Arc<Shelf>, u64, usize),
}

/// An entry, and its xattrs apart.
pub struct Shelved {
    pub bare: Entry,
    xattrs: Kept,
}

impl Shelved {
    pub fn take(self) -> Entry {
        Entry { xattrs: self.xattrs.take(), ..self.bare }
    }
}

pub fn bytes_of(xattrs: &[Xattr]) -> u64 {
    xattrs.iter().map(|xattr| (size_of::<Xattr>() + xattr.name.len() + xattr.value.len()) as u64).sum()
}

impl Shelf {
    pub fn new(folder: Option<&Path>) -> Arc<Self> {
        Arc::new(Self { folder: folder.map(Into::into), ..Self::default() })
    }

    pub fn keep(self: &Arc<Self>, xattrs: Vec<Xattr>) -> Kept {
        let bytes = bytes_of(&xattrs);
        if bytes <= SMALL_BYTES {
            return Kept::Small(xattrs);
        }
        let is_full = self.memory_bytes.load(Relaxed) + bytes > MEMORY_BYTES.get();
        is_full.then(|| self.write(&xattrs)).flatten().unwrap_or_else(|| {
            self.memory_bytes.fetch_add(bytes, Relaxed);
            Kept::InMemory(self.clone(), xattrs)
        })
    }

    pub fn keep_entry(self: &Arc<Self>, mut entry: Entry) -> Shelved {
        let xattrs = self.keep(mem::take(&mut entry.xattrs));
        Shelved { bare: entry, xattrs }
    }

    fn file(&self) -> Option<&File> {
        self.file.get_or_init(|| tempfile::tempfile_in(self.folder.as_ref()?).ok()).as_ref()
    }

    fn write(self: &Arc<Self>, xattrs: &Vec<Xattr>) -> Option<Kept> {
        let (file, record) = (self.file()?, RECORD.encode(xattrs));
        let offset = self.file_bytes.fetch_add(record.len() as u64, Relaxed);
        file.write_all_at(&record, offset).ok()?;
        Some(Kept::InFile(self.clone(), offset, record.len()))
    }

    fn read(&self, offset: u64, len: usize) -> Option<Vec<Xattr>> {
        let (file, mut record) = (self.file()?, vec![0; len]);
        file.read_exact_at(&mut record, offset).ok()?;
        // Otherwise the room comes back when the pass ends.
        let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len as u64);
        RECORD.decode(&record).ok()
    }

    /// The tree that was built is worthless if this fails.
    pub fn verdict(&self) -> Result<()> {
        let is_whole = !self.has_lost_any.load(Relaxed);
        ensure!(is_whole, Io, "a scratch file in the cache's folder can't be read back; check that disk");
        Ok(())
    }
}

impl Kept {
    pub fn take(self) -> Vec<Xattr> {
        match self {
            Self::Small(xattrs) => xattrs,
            Self::InMemory(shelf, xattrs) => {
                shelf.memory_bytes.fetch_sub(bytes_of(&xattrs), Relaxed);
                xattrs
            }
            Self::InFile(shelf, offset, len) => shelf.read(offset, len).unwrap_or_else(|| {
                shelf.has_lost_any.store(true, Relaxed);
                Vec::new()
            }),
        }
    }
}

#[test]
fn memory_holds_few_and_the_file_gives_the_rest_back_or_fails_the_pass() {
    cairn_content::limit::make_all_small();
    let folder = tempfile::tempdir().unwrap();
    let shelf = Shelf::new(Some(folder.path()));
    let xattrs = |number| vec![Xattr { name: b"user.a".into(), value: vec![number; 10_000] }];
    let mut kept: Vec<_> = (0..100).map(|number| shelf.keep(xattrs(number))).collect();
    assert!(shelf.memory_bytes.load(Relaxed) <= MEMORY_BYTES.get());
    let last = kept.pop().unwrap();
    assert!(kept.into_iter().map(Kept::take).eq((0..99).map(xattrs)) && shelf.verdict().is_ok());
    assert_eq!(shelf.memory_bytes.load(Relaxed), 0);
    shelf.file().unwrap().write_all_at(b"rot", shelf.file_bytes.load(Relaxed) - 100).unwrap();
    last.take();
    assert!(shelf.verdict().is_err());
}
