//! Reads ahead of a program that reads a sparse file in order, and hops over its holes. Copying or comparing a thin disk would
//! otherwise wait for the nodes once for each extent. See `journal/scattered-extents.md`.

use std::{ops::Range, sync::Arc};

use cairn_core::Result;
use cairn_format::tree::Extent;
use parking_lot::Mutex;

use super::{
    LEAST_WEIGHT, PieceKey, RandomReader,
    cache::Cache,
    key_of,
    lists::{Piece, Slice},
};

const REMEMBERED_FILES: u64 = 4;
/// A reader that jumps at random hardly ever lands on the very next extent so many times in a row.
const LEAST_HOPS: usize = 2;
/// The most that one lot covers. Two lots are ahead of the reader at most.
const LOT_PIECES: usize = 512;
const LOT_BYTES: u64 = 4 << 20;
/// A lot reads no more lists than this on each level of the file's tree.
const LOT_LISTS: usize = 128;

pub struct Runs(Mutex<Cache<PieceKey, Arc<Mutex<Run>>>>);

impl Default for Runs {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_FILES).into())
    }
}

/// Reads of one file that have left out no data.
#[derive(Default)]
struct Run {
    read: Range<u64>,
    hops: usize,
    /// The last lot that was read ahead. The next is due once the reader has reached it.
    lot: Range<u64>,
    is_looking_ahead: bool,
}

impl RandomReader {
    /// Notes a read. A failure is left for the read that needs those bytes.
    pub(super) async fn follow_hops(self: &Arc<Self>, file: Extent, read: Range<u64>) {
        let shared = {
            let (mut runs, key) = (self.runs.0.lock(), key_of(&file.into()));
            runs.get(key, 0).unwrap_or_else(|| {
                let run = Arc::<Mutex<Run>>::default();
                runs.insert(key, run.clone(), 1);
                run
            })
        };
        // Requests may overtake each other, so any read within what was read ahead belongs to the run.
        let known = {
            let run = shared.lock();
            run.read.start..run.read.end.max(run.lot.end)
        };
        let belongs =
            read.start >= known.start && self.seek_byte(file, known.end..read.start, false).await == Ok(None);
        let mut run = shared.lock();
        if !belongs {
            *run = Run { read, is_looking_ahead: run.is_looking_ahead, ..Run::default() };
            return;
        }
        let has_hopped = read.start > run.read.end;
        (run.hops, run.read.end) = (run.hops + usize::from(has_hopped), run.read.end.max(read.end));
        let is_due = has_hopped && run.hops >= LEAST_HOPS && read.end > run.lot.start;
        if !is_due || std::mem::replace(&mut run.is_looking_ahead, true) {
            return;
        }
        // A lot has no more pieces than the run has had hops, so a reader that stops has wasted little.
        let (began, start, count) = (run.read.start, run.read.end.max(run.lot.end), run.hops.min(LOT_PIECES));
        drop(run);
        let reader = self.clone();
        let task = async move {
            let (slices, end) = reader.next_lot(file, start, count).await.unwrap_or((Vec::new(), start));
            reader.start_reads(slices, false);
            let mut run = shared.lock();
            run.is_looking_ahead = false;
            if run.read.start == began {
                run.lot = start..end;
            }
        };
        self.tree.env.spawn(task).detach();
    }

    /// The data of up to `count` pieces from `start` on, and where the rest begins.
    async fn next_lot(&self, file: Extent, start: u64, count: usize) -> Result<(Vec<Slice>, u64)> {
        let (mut level, mut end) = (Vec::from_iter((start < file.len).then(|| Piece::whole(file))), file.len);
        loop {
            level.retain(|piece| piece.region.chunk.is_some());
            let lists = (0..level.len()).filter(|&at| level[at].region.node().is_some());
            let kept = lists.chain([level.len()]).take(LOT_LISTS + 1).last().unwrap_or(0).min(count);
            end = level.drain(kept..).next().map_or(end, |piece| piece.start);
            if !self.descend(&mut level, start..end).await? {
                break;
            }
        }
        let (mut slices, mut bytes) = (Vec::<Slice>::new(), 0);
        for slice in level.into_iter().flat_map(|piece| piece.slices(start..end)) {
            if bytes >= LOT_BYTES {
                return Ok((slices, slice.start));
            }
            if slices.last().is_none_or(|last| key_of(&last.source) != key_of(&slice.source)) {
                bytes += slice.source.len.max(LEAST_WEIGHT);
                slices.push(slice);
            }
        }
        Ok((slices, end))
    }
}
