//! From stored chunks to the bytes of a file.

use std::{
    fs::File,
    io::{self, IoSlice},
};

use bytes::Bytes;
use cairn_core::{Error, Result};
use cairn_format::tree::Region;
use cairn_format::tree::SMALL_HOLE_BYTES;

use super::plan::Piece;

/// The usual block of a file system, and so its smallest hole.
const BLOCK_BYTES: usize = 4096;

/// The bytes for a stretch of a file.
pub struct Filling {
    /// Runs of bytes without a gap, each with its offset.
    runs: Vec<(u64, Vec<Bytes>)>,
    pub len: u64,
    /// Why the first of the missing bytes couldn't be read, and how many are missing.
    pub damage: Option<(Error, u64)>,
}

impl Filling {
    /// `bytes_of` is given each chunk or patch with its offset, and whether the old file was found to have it.
    pub fn gather(
        start: u64,
        pieces: Vec<Piece>,
        mut bytes_of: impl FnMut(u64, &Region, bool) -> Result<Bytes>,
    ) -> Self {
        let mut filling = Self { runs: Vec::new(), len: 0, damage: None };
        let mut run_end = None;
        for piece in pieces {
            let (piece, is_present) =
                if let Piece::Present(piece) = piece { (*piece, true) } else { (piece, false) };
            let (len, is_porous) = (piece.len(), matches!(piece, Piece::Porous(_)));
            let offset = start + filling.len;
            let bytes = match piece {
                Piece::Lost(_, error) => Err(error),
                piece => {
                    piece.region().map_or(Ok(Bytes::new()), |region| bytes_of(offset, region, is_present))
                }
            };
            match bytes {
                Ok(bytes) if is_porous => solid_blocks(offset, &bytes)
                    .for_each(|(offset, block)| filling.add(offset, block, &mut run_end)),
                Ok(bytes) => filling.add(offset, bytes, &mut run_end),
                Err(error) => filling.damage.get_or_insert((error, 0)).1 += len,
            }
            filling.len += len;
        }
        filling
    }

    /// The first bytes of the file, or none if this stretch doesn't have them.
    pub fn head(&self) -> &[u8] {
        let first = self.runs.first().filter(|(offset, _)| *offset == 0);
        first.and_then(|(_, run)| run.first()).map_or(&[], |bytes| bytes)
    }

    /// `run_end` is where the last run ends.
    fn add(&mut self, offset: u64, bytes: Bytes, run_end: &mut Option<u64>) {
        if bytes.is_empty() {
            return;
        }
        let goes_on = run_end.replace(offset + bytes.len() as u64) == Some(offset);
        match self.runs.last_mut() {
            Some((_, run)) if goes_on => run.push(bytes),
            _ => self.runs.push((offset, vec![bytes])),
        }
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

/// Splits the `bytes` at `offset` where the file's blocks end, and leaves out the zeros that may stand for small holes.
/// A longer run of them was written, as when a database reserves the space of its log.
fn solid_blocks(offset: u64, bytes: &Bytes) -> impl Iterator<Item = (u64, Bytes)> {
    let (lead, rest) = bytes.split_at((offset.wrapping_neg() as usize % BLOCK_BYTES).min(bytes.len()));
    let place = |at: &mut u64, block: &[u8]| {
        let is_zero = *block == [0; BLOCK_BYTES][..block.len()];
        Some((std::mem::replace(at, *at + block.len() as u64), bytes.slice_ref(block), is_zero))
    };
    let blocks: Vec<_> = [lead].into_iter().chain(rest.chunks(BLOCK_BYTES)).scan(offset, place).collect();
    let runs = blocks.chunk_by(|(.., one), (.., other)| one == other).filter(|run| {
        !run[0].2 || run.iter().map(|(_, block, _)| block.len() as u64).sum::<u64>() >= SMALL_HOLE_BYTES
    });
    Vec::from_iter(runs.flatten().map(|(at, block, _)| (*at, block.clone()))).into_iter()
}

#[test]
fn zeros_that_are_too_many_for_a_small_hole_are_written() {
    let file = Bytes::from([vec![0; 8192], vec![1; 4096], vec![0; SMALL_HOLE_BYTES as usize]].concat());
    let written: usize = solid_blocks(0, &file).map(|(_, block)| block.len()).sum();
    assert_eq!(written, file.len() - 8192);
}

#[test]
fn only_blocks_of_zeros_are_left_out_wherever_a_chunk_begins() {
    let mut file = vec![0; 5 * BLOCK_BYTES];
    (file[4095], file[3 * BLOCK_BYTES]) = (1, 1);
    let bytes = Bytes::from(file).slice(4000..20_000);
    let blocks = Vec::from_iter(solid_blocks(4000, &bytes).map(|(offset, block)| (offset, block.len())));
    assert_eq!(blocks, [(4000, 96), (12_288, 4096)]);
}
