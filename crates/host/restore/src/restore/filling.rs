//! From stored chunks to the bytes of a file.

use std::{
    fs::File,
    io::{self, IoSlice},
};

use bytes::Bytes;
use cairn_core::{Error, Result};
use cairn_format::chunk::Chunk;

use super::plan::Piece;

/// The bytes for a stretch of a file.
pub struct Filling {
    /// Runs of bytes without a gap, each with its offset.
    runs: Vec<(u64, Vec<Bytes>)>,
    pub len: u64,
    /// Why the first of the missing bytes couldn't be read, and how many are missing.
    pub damage: Option<(Error, u64)>,
}

impl Filling {
    pub fn gather(start: u64, pieces: Vec<Piece>, chunks: &mut impl Iterator<Item = Result<Chunk>>) -> Self {
        let mut filling = Self { runs: Vec::new(), len: 0, damage: None };
        let mut ends_in_gap = false;
        for piece in pieces {
            let (len, bytes) = match piece {
                Piece::Hole(len) => (len, None),
                Piece::Lost(len, error) => (len, Some(Err(error))),
                Piece::Data(region) => (region.len, Some(region.bytes(chunks))),
            };
            let follows_gap = std::mem::replace(&mut ends_in_gap, !matches!(bytes, Some(Ok(_))));
            match (bytes, filling.runs.last_mut()) {
                (Some(Ok(bytes)), Some((_, run))) if !follows_gap => run.push(bytes),
                (Some(Ok(bytes)), _) => filling.runs.push((start + filling.len, vec![bytes])),
                (Some(Err(error)), _) => filling.damage.get_or_insert((error, 0)).1 += len,
                (None, _) => {}
            }
            filling.len += len;
        }
        filling
    }

    pub fn data_bytes(&self) -> u64 {
        self.runs.iter().flat_map(|(_, run)| run).map(|bytes| bytes.len() as u64).sum()
    }

    pub fn write_to(&self, file: &File) -> io::Result<()> {
        for (start, run) in &self.runs {
            let mut slices: Vec<_> = run.iter().map(|bytes| IoSlice::new(bytes)).collect();
            let (mut rest, mut offset) = (&mut slices[..], *start);
            while !rest.is_empty() {
                let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, rest, offset))?;
                if written == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                IoSlice::advance_slices(&mut rest, written);
                offset += written as u64;
            }
        }
        Ok(())
    }
}
