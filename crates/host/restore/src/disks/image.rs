//! Writes a guest's bytes, which arrive in order, to a new image file. Blocks of zeros take no room.

use std::{fs::File, io, os::unix::fs::FileExt};

use super::{
    Format,
    qcow2::{CLUSTER_BYTES, Qcow2},
};
use crate::durable::WRITE_BACK_BYTES;

/// Bytes are gathered in aligned stretches of this size. One fits a core's cache.
const STRETCH_BYTES: u64 = 512 << 10;
/// The smallest hole of a usual file system.
const RAW_BLOCK_BYTES: usize = 4096;

static ZEROS: [u8; CLUSTER_BYTES as usize] = [0; CLUSTER_BYTES as usize];

pub struct Image<'a> {
    file: &'a File,
    size: u64,
    qcow2: Option<Qcow2>,
    /// The first bytes of the stretch that begins at `start`.
    stretch: Vec<u8>,
    start: u64,
    unsynced_bytes: u64,
}

impl<'a> Image<'a> {
    /// `file` is empty.
    pub fn new(file: &'a File, format: Format, size: u64) -> io::Result<Self> {
        let qcow2 = match format {
            // XFS allocates ahead of a file that grows, and would so fill its holes.
            Format::Raw => file.set_len(size).map(|()| None)?,
            Format::Qcow2 => Some(Qcow2::new(size)?),
        };
        Ok(Self { file, size, qcow2, stretch: Vec::new(), start: 0, unsynced_bytes: 0 })
    }

    /// What lies between this and the bytes before it reads as zeros.
    pub fn write(&mut self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if offset >= self.start + STRETCH_BYTES {
                self.flush()?;
                self.start = offset - offset % STRETCH_BYTES;
            }
            let (now, later) =
                bytes.split_at(bytes.len().min((self.start + STRETCH_BYTES - offset) as usize));
            self.stretch.resize((offset - self.start) as usize, 0);
            self.stretch.extend_from_slice(now);
            (offset, bytes) = (offset + now.len() as u64, later);
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.flush()?;
        self.qcow2.map_or(Ok(()), |qcow2| qcow2.finish(self.file))
    }

    fn flush(&mut self) -> io::Result<()> {
        let block_bytes = if self.qcow2.is_some() { CLUSTER_BYTES as usize } else { RAW_BLOCK_BYTES };
        self.stretch.resize(self.stretch.len().next_multiple_of(block_bytes), 0);
        let have_data =
            Vec::from_iter(self.stretch.chunks(block_bytes).map(|block| *block != ZEROS[..block_bytes]));
        let mut at = 0;
        for run in have_data.chunk_by(PartialEq::eq) {
            let (offset, blocks) = (self.start + at as u64, &self.stretch[at..][..run.len() * block_bytes]);
            at += blocks.len();
            match &mut self.qcow2 {
                _ if !run[0] => continue,
                Some(qcow2) => qcow2.add(self.file, offset, blocks)?,
                None => self
                    .file
                    .write_all_at(&blocks[..blocks.len().min((self.size - offset) as usize)], offset)?,
            }
            self.unsynced_bytes += blocks.len() as u64;
        }
        self.stretch.clear();
        if self.unsynced_bytes >= WRITE_BACK_BYTES {
            cairn_sys::start_write_back(self.file);
            self.unsynced_bytes = 0;
        }
        Ok(())
    }
}
