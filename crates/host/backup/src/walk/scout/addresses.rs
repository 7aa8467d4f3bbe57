//! Remembers from night to night where each folder's first block lies on XFS.
//!
//! XFS tells that only of an open folder, and reads the block when the folder is opened. So only an earlier backup can
//! say in which order to open them. A wrong address costs a seek.

use std::{fs, path::PathBuf};

use cairn_core::envelope::{self, Envelope};
use rustc_hash::FxHashMap;

use crate::{folder::Folder, store::cache::FileCache};

const ADDRESSES: Envelope = Envelope { name: "addresses of folders", magic: *b"CRFA", version: 1 };
/// At most 2.4 MB. Small folders have no block, and aren't counted.
const MOST_FOLDERS: usize = 229_000;
/// It tells all of a 16 TiB disk apart.
const UNIT_BYTES: u64 = 4096;

#[derive(Default)]
pub struct Addresses {
    path: Option<PathBuf>,
    /// By the low half of the inode's number.
    known: FxHashMap<u32, u32>,
    has_changed: bool,
}

impl Addresses {
    /// For the mount at `top`.
    pub fn load(cache: Option<&FileCache>, top: &Folder) -> Self {
        let mount = envelope::checksum(top.path().as_os_str().as_encoded_bytes());
        let path = cache.map(|cache| cache.companion(&format!("folders-{mount:08x}")));
        let known = path.as_ref().and_then(|path| ADDRESSES.decode::<Vec<_>>(&fs::read(path).ok()?).ok());
        let known = known.into_iter().flatten().take(MOST_FOLDERS).collect();
        Self { path, known, has_changed: false }
    }

    pub fn of(&self, inode: u64) -> Option<u32> {
        self.known.get(&(inode as u32)).copied()
    }

    pub fn note(&mut self, inode: u64, address: u64) {
        if self.known.len() < MOST_FOLDERS || self.of(inode).is_some() {
            let address = (address / UNIT_BYTES) as u32;
            self.has_changed |= self.known.insert(inode as u32, address) != Some(address);
        }
    }

    /// What a crash or a second backup tears fails its checksum.
    pub fn save(&mut self) {
        if let Some(path) = self.path.as_ref().filter(|_| std::mem::take(&mut self.has_changed)) {
            // A full table may be full of folders that are gone, so it is begun anew.
            let kept = self.known.iter().filter(|_| self.known.len() < MOST_FOLDERS);
            fs::write(path, ADDRESSES.encode(&Vec::from_iter(kept))).ok();
        }
    }
}

#[test]
fn addresses_come_back_the_next_night_unless_they_are_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let cache = FileCache::of(folder.path(), cairn_core::SourceId(1)).unwrap();
    let (top, ()) = Folder::open(None, b"/", rustix::fs::OFlags::PATH, |_| Ok(())).unwrap();
    let load = || Addresses::load(Some(&cache), &top);
    let mut addresses = load();
    addresses.note(7, 3 * UNIT_BYTES);
    addresses.save();
    assert_eq!([7, 8].map(|inode| load().of(inode)), [Some(3), None]);
    fs::write(addresses.path.unwrap(), "CRFA and more").unwrap();
    assert_eq!(load().of(7), None);
}
