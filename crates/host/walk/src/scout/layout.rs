//! Remembers from night to night where the folders and inodes of a tree on XFS lie. Whatever is wrong in it costs only a seek.
//!
//! Without it, each level of the tree takes sweeps of its own, since a folder must be read to learn what lies below it.

use std::{
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_content::{folder::Folder, store::cache::FileCache};
use cairn_core::envelope::Envelope;
use serde::{Deserialize, Serialize};

const FILE: Envelope = Envelope { name: "layout of a tree", magic: *b"CRLY", version: 1 };
/// Of each kind. Last night's and tonight's then take some 4 MB together.
const MOST_NOTES: usize = 1 << 17;
/// In these units 32 bits tell all of a 256 TiB disk apart.
const UNIT_BYTES: u64 = 64 << 10;

#[derive(Default, Serialize, Deserialize)]
pub struct Layout {
    /// How many the tree has.
    pub names: u64,
    /// The chunks that hold its inodes.
    pub chunks: Vec<u64>,
    /// The low half of each folder's inode, and the address of its first block. XFS reads that when the folder
    /// is opened, and tells where it lies only afterwards. The inode is a poor guess, as a small folder has no block yet.
    folders: Vec<(u32, u32)>,
}

/// For the tree below `top`, on its file system.
pub fn path(cache: &FileCache, top: &Folder) -> PathBuf {
    let name = blake3::hash(top.path().as_os_str().as_bytes()).to_hex();
    cache.path_beside(&format!("layout-{}", &name[..16]))
}

pub fn note<T>(notes: &mut Vec<T>, more: impl IntoIterator<Item = T>) {
    notes.extend(more.into_iter().take(MOST_NOTES.saturating_sub(notes.len())));
}

impl Layout {
    pub fn load(path: &Path) -> Option<Self> {
        FILE.decode(&fs::read(path).ok()?).ok()
    }

    pub fn address_of(&self, inode: u64) -> Option<u64> {
        let at = self.folders.binary_search_by_key(&(inode as u32), |&(inode, _)| inode).ok()?;
        Some(u64::from(self.folders[at].1) * UNIT_BYTES)
    }

    pub fn note_address(&mut self, inode: u64, address: u64) {
        note(&mut self.folders, [(inode as u32, (address / UNIT_BYTES) as u32)]);
    }

    pub fn save(mut self, path: &Path) {
        self.folders.sort_unstable();
        self.chunks.sort_unstable();
        self.chunks.dedup();
        if self.folders.is_empty() {
            return;
        }
        // Whatever a crash or a full disk leaves of it fails its checksum.
        fs::write(path, FILE.encode(&self)).ok();
    }
}

#[test]
fn addresses_last_until_the_next_night_unless_they_are_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut first) = (folder.path().join("layout"), Layout::default());
    first.note_address(9, 7 << 40);
    first.note_address((1 << 33) + 5, 3 << 20);
    first.save(&path);
    let next = Layout::load(&path).unwrap();
    assert_eq!(
        [9, (1 << 33) + 5, 6].map(|inode| next.address_of(inode)),
        [Some(7 << 40), Some(3 << 20), None]
    );
    fs::write(&path, &fs::read(&path).unwrap()[..10]).unwrap();
    assert!(Layout::load(&path).is_none());
}
