//! Reads what a block device really holds, past the page cache.

use std::{
    fs::File,
    os::unix::fs::{FileExt, OpenOptionsExt},
};

/// No disk has larger sectors.
const ALIGNMENT: usize = 4096;

pub struct RawDevice(File);

impl RawDevice {
    pub fn open(name: &str) -> Option<Self> {
        File::options().read(true).custom_flags(libc::O_DIRECT).open(format!("/dev/{name}")).ok().map(Self)
    }

    pub fn read(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        let skipped = (offset % ALIGNMENT as u64) as usize;
        let whole = (skipped + len).next_multiple_of(ALIGNMENT);
        let mut room = vec![0; whole + ALIGNMENT];
        let start = room.as_ptr().align_offset(ALIGNMENT);
        self.0.read_exact_at(&mut room[start..][..whole], offset - skipped as u64).ok()?;
        Some(room[start + skipped..][..len].to_vec())
    }
}

/// The bytes of a field at a fixed place in a block.
pub fn field<const N: usize>(block: &[u8], offset: usize) -> [u8; N] {
    *block[offset..].first_chunk().expect("the field lies within the block")
}
