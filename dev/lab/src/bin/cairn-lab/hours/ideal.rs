//! What an ideal store would hold, worked out without any of Cairn's code.
//!
//! It has each distinct 4 KiB block of the files once, and no metadata. The new blocks in each MiB of a file are
//! compressed together.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::Read,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::Result;
use cairn_lab::fleet::guest::BLOCK_BYTES as BLOCK;
use parking_lot::Mutex;

const MIB: usize = 1 << 20;

#[derive(Default)]
pub struct Ideal {
    blocks: Mutex<HashSet<[u8; 8]>>,
    bytes: AtomicU64,
}

impl Ideal {
    /// Adds a file, or all that is below a folder.
    pub fn add(&self, path: &Path) -> Result<()> {
        if path.is_dir() {
            return fs::read_dir(path)?.try_for_each(|entry| self.add(&entry?.path()));
        }
        let (file, mut piece) = (File::open(path)?, Vec::new());
        while (&file).take(MIB as u64).read_to_end(&mut piece)? > 0 {
            let new = Vec::from_iter(piece.chunks(BLOCK).filter(|block| self.insert(block))).concat();
            if !new.is_empty() {
                let len = zstd::bulk::compress(&new, zstd::DEFAULT_COMPRESSION_LEVEL)?.len().min(new.len());
                self.bytes.fetch_add(len as u64, Ordering::Relaxed);
            }
            piece.clear();
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed)
    }

    fn insert(&self, block: &[u8]) -> bool {
        let key = *blake3::hash(block).as_bytes().first_chunk().expect("a hash has 32 bytes");
        self.blocks.lock().insert(key)
    }
}

#[test]
fn a_changed_byte_adds_one_block() -> Result<()> {
    let (folder, ideal) = (tempfile::tempdir()?, Ideal::default());
    let mut bytes = cairn_lab::fleet::noise(1, 2 * MIB);
    fs::write(folder.path().join("old"), &bytes)?;
    bytes[MIB + 1] ^= 1;
    fs::write(folder.path().join("new"), &bytes)?;
    ideal.add(folder.path())?;
    assert_eq!(ideal.bytes(), (2 * MIB + BLOCK) as u64);
    Ok(())
}
