//! Reading some ranges of one shard from its file, in as few disk operations as they allow. Everything here blocks.

use std::{io, ops::Range};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, Result};
use cairn_env::Disk;
use cairn_store_client::{Ranges, ShardHeader, shard::BLOCK_BYTES};

use super::failures::is_failed_read;

/// The most that Linux sends to a disk in one operation, by default. A seek takes about as long as reading it.
const OPERATION_BYTES: u64 = 1280 << 10;
/// A read goes on across such a gap even if that begins another operation, as the disk passes over it anyway.
const SMALL_GAP_BYTES: u64 = 128 << 10;
/// Up to this size, a read through the page cache takes one operation too.
const SHORT_SWEEP_BYTES: u64 = 512 << 10;
const PAGE_BYTES: u64 = 4 << 10;

/// Where a read may get its bytes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Long reads of cold data go round it.
    Cache,
    /// For a file that is being written. On ext4 and XFS, each write waits for the direct reads of its file.
    CacheOnly,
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
            let kind = if is_failed_read(&cause) { ErrorKind::Corrupt } else { ErrorKind::Io };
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
        let file = (source != Source::Medium).then(|| self.folder.open(&self.file));
        let file = file.transpose().map_err(unreadable)?;
        let sweeps = sweeps(runs.iter().map(|run| in_file(&run)));
        let is_short = |sweep: &Range<u64>| sweep.end - sweep.start <= SHORT_SWEEP_BYTES;
        if let Some(file) = &file {
            sweeps.iter().filter(|sweep| is_short(sweep)).for_each(|sweep| file.prefetch(sweep.clone()));
        }
        // The sweep that the last run lay in, and its bytes if they didn't go to the page cache.
        let (mut sweeps, mut sweep, mut swept) = (sweeps.into_iter(), 0..0, None);
        let (mut parts, mut wanted) = (Vec::new(), ranges.iter().peekable());
        for run in runs.iter() {
            let Range { start, end } = in_file(&run);
            if end > sweep.end {
                sweep = sweeps.next().expect("each run lies in a sweep");
                swept = file.as_ref().filter(|_| !is_short(&sweep)).and_then(|file| {
                    let swept = (source == Source::Cache).then(|| file.read_if_cold(sweep.clone())).flatten();
                    if swept.is_none() {
                        file.prefetch(sweep.clone());
                    }
                    swept
                });
            }
            let frames = match (&swept, &file) {
                (Some(swept), _) => {
                    swept[(start - sweep.start) as usize..(end - sweep.start) as usize].to_vec()
                }
                (None, Some(file)) => {
                    let mut frames = vec![0; (end - start) as usize];
                    file.read_at(&mut frames, start).map_err(unreadable)?;
                    frames
                }
                (None, None) => self.folder.read_uncached(&self.file, start..end).map_err(unreadable)?.into(),
            };
            let payload = header.unframe(frames, &run)?;
            while let Some(range) = wanted.next_if(|range| range.end <= run.end) {
                parts.push(payload.slice((range.start - run.start) as usize..).slice(..range.len()));
            }
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }
}

/// The stretches for the disk to read, each without a pause. `wanted` is in order, and each of them lies within one.
fn sweeps(wanted: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut sweeps: Vec<Range<u64>> = Vec::new();
    for range in wanted {
        let reach = |last: &Range<u64>| {
            (last.start + (last.end - last.start).next_multiple_of(OPERATION_BYTES))
                .max(last.end + SMALL_GAP_BYTES)
        };
        match sweeps.last_mut() {
            Some(last) if range.start < reach(last) => last.end = range.end,
            _ => sweeps.push(range.start / PAGE_BYTES * PAGE_BYTES..range.end),
        }
    }
    sweeps
}

#[test]
fn small_gaps_are_read_across_and_large_ones_are_not() {
    const MIB: u64 = 1 << 20;
    let wanted =
        [5000..9000, 900_000..2 * MIB, 2 * MIB + 400_000..2 * MIB + 400_010, 3 * MIB + 1..3 * MIB + 2];
    assert_eq!(sweeps(wanted.into_iter()), [4096..2 * MIB + 400_010, 3 * MIB..3 * MIB + 2]);
}
