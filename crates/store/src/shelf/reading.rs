//! Reading some ranges of one shard from its file, in as few disk operations as they allow. Everything here blocks.

use std::{io, ops::Range};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, Result};
use cairn_env::Disk;

use super::is_damage;
use crate::{Ranges, ShardHeader, shard::BLOCK_BYTES};

/// A seek takes as long as reading this much, and Linux sends as much to a disk in one operation.
const SWEEP_BYTES: u64 = 1 << 20;
const PAGE_BYTES: u64 = 4 << 10;

/// Where a read may get its bytes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Cache,
    Medium,
}

/// Where a shard's body lies.
pub struct Body<'a> {
    pub folder: &'a dyn Disk,
    pub file: String,
    pub offset: u64,
}

impl Body<'_> {
    /// The body as it lies on the disk, with its checksums.
    pub fn read_unchecked(&self, body: &mut [u8]) -> io::Result<()> {
        self.folder.open(&self.file)?.read_at(body, self.offset)
    }

    /// `ranges` of the payload, verified. The disk reads on across small gaps, but damage there does no harm.
    pub fn read(&self, header: &ShardHeader, ranges: &Ranges, source: Source) -> Result<Bytes> {
        let unreadable = |cause: io::Error| {
            let kind = if is_damage(&cause) { ErrorKind::Corrupt } else { ErrorKind::Io };
            Error::new(kind, format!("{header} can't be read: {cause}"))
        };
        let in_file = |run: &Range<u32>| {
            let frames = header.frames(run);
            self.offset + frames.start as u64..self.offset + frames.end as u64
        };
        let block = BLOCK_BYTES as u32;
        let whole_blocks = |range: Range<u32>| {
            range.start / block * block..range.end.next_multiple_of(block).min(header.payload_len())
        };
        let runs: Ranges = ranges.iter().map(whole_blocks).collect();
        let file = (source == Source::Cache).then(|| self.folder.open(&self.file));
        let file = file.transpose().map_err(unreadable)?;
        if let Some(file) = &file {
            file.prefetch(&sweeps(runs.iter().map(|run| in_file(&run))));
        }
        let (mut parts, mut wanted) = (Vec::new(), ranges.iter().peekable());
        for run in runs.iter() {
            let (mut frames, start) = (vec![0; header.frames(&run).len()], in_file(&run).start);
            match &file {
                Some(file) => file.read_at(&mut frames, start),
                None => self.folder.read_uncached(&self.file, &mut frames, start),
            }
            .map_err(unreadable)?;
            let payload = header.unframe(frames, &run)?;
            while let Some(range) = wanted.next_if(|range| range.end <= run.end) {
                parts.push(payload.slice((range.start - run.start) as usize..).slice(..range.len()));
            }
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }
}

/// The fewest stretches of at most [`SWEEP_BYTES`] that cover `wanted`, which is in order.
fn sweeps(wanted: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut sweeps: Vec<Range<u64>> = Vec::new();
    for range in wanted {
        let mut start = range.start / PAGE_BYTES * PAGE_BYTES;
        while start < range.end {
            if sweeps.last().is_none_or(|last| start >= last.start + SWEEP_BYTES) {
                sweeps.push(start..start);
            }
            let last = sweeps.last_mut().expect("one has been begun");
            last.end = range.end.min(last.start + SWEEP_BYTES);
            start = last.end;
        }
    }
    sweeps
}

#[test]
fn small_gaps_are_read_across_and_large_ones_are_not() {
    const MIB: u64 = 1 << 20;
    let wanted = [5000..9000, 900_000..MIB + 50_000, 2 * MIB..2 * MIB + 10, 7 * MIB + 1..7 * MIB + 2];
    assert_eq!(
        sweeps(wanted.into_iter()),
        [4096..MIB + 4096, MIB + 4096..2 * MIB + 10, 7 * MIB..7 * MIB + 2]
    );
}
