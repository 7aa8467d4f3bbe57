//! The writes that a stacked device has been given, and that may not have landed. Nothing here does I/O.
//!
//! The kernel names a whole write when it is queued. If it then splits the write, the final completion names only the
//! last piece, and each other piece may have a completion of its own before that. So a write is known by where it ends.
//! All numbers are in sectors.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::{
        Bound::{Excluded, Included},
        Range,
    },
};

#[derive(Default)]
pub struct OpenWrites {
    by_end: BTreeMap<u64, Open>,
    /// Of any write so far.
    longest: u64,
}

/// The writes that end at one sector. Their completions can't be told apart, so all stay open until the last.
struct Open {
    start: u64,
    completions_awaited: u64,
    sectors: u64,
    was_open_when_idle: bool,
}

impl OpenWrites {
    pub fn queue(&mut self, write: Range<u64>) {
        let Range { start, end } = write;
        self.longest = self.longest.max(end - start);
        let none = Open { start, completions_awaited: 0, sectors: 0, was_open_when_idle: false };
        let open = self.by_end.entry(end).or_insert(none);
        *open = Open {
            start: open.start.min(start),
            completions_awaited: open.completions_awaited + 1,
            sectors: open.sectors + (end - start),
            was_open_when_idle: false,
        };
    }

    /// Returns what must be recorded as written now.
    pub fn complete(&mut self, piece: Range<u64>) -> Range<u64> {
        let end = piece.end;
        let mut later = self.by_end.range((Excluded(end), Included(end.saturating_add(self.longest))));
        if later.any(|(_, open)| open.start < end) {
            // This may be a piece of that longer write, so it proves nothing about one that ends here.
            return piece;
        }
        let Entry::Occupied(mut open) = self.by_end.entry(end) else {
            return end.saturating_sub(self.longest).min(piece.start)..end;
        };
        open.get_mut().completions_awaited -= 1;
        if open.get().completions_awaited == 0 { open.remove().start..end } else { piece }
    }

    /// For a moment in which the device has counted every write and has none in flight. Closes and returns the writes
    /// that were open at the last such moment too. Their completions had proved nothing.
    pub fn close_leftovers(&mut self) -> Vec<Range<u64>> {
        let mut closed = Vec::new();
        self.by_end.retain(|&end, open| {
            closed.extend(open.was_open_when_idle.then_some(open.start..end));
            !std::mem::replace(&mut open.was_open_when_idle, true)
        });
        closed
    }

    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> {
        self.by_end.iter().map(|(&end, open)| open.start..end)
    }

    pub fn sectors(&self) -> u64 {
        self.by_end.values().map(|open| open.sectors).sum()
    }
}

#[cfg(test)]
proptest::proptest! {
    /// Overlapping writes are split, and their pieces land in any order, between backups that keep what the record
    /// vouches for. Device-mapper reports only a write's last piece, and RAID reports each.
    #[test]
    fn a_backup_keeps_no_sector_that_has_changed(steps: [(u8, u8, u8); 400], reports_pieces: bool) {
        const GRAIN: u64 = 4096;
        let bytes = |sectors: Range<u64>| sectors.start * GRAIN..sectors.end * GRAIN;
        let (mut record, mut open) = (super::record::Record::new(1, 32 * GRAIN), OpenWrites::default());
        let (mut mark, mut has_changed) = (record.mark().unwrap(), [false; 32]);
        // Each write's last piece, and the pieces that have yet to land.
        let mut flying = Vec::<(Range<u64>, Vec<Range<u64>>)>::new();
        for (kind, one, two) in steps {
            if kind % 8 < 2 {
                let start = u64::from(one % 24);
                let end = start + 1 + u64::from(two % 8);
                let pieces = Vec::from_iter((start / 4..end.div_ceil(4)).map(|at| start.max(at * 4)..end.min(at * 4 + 4)));
                open.queue(start..end);
                flying.push((pieces.last().unwrap().clone(), pieces));
            } else if kind % 8 == 2 {
                open.ranges().for_each(|sectors| record.note_write(bytes(sectors)));
                for kept in record.unwritten(mark, &bytes(0..32)) {
                    assert!(!has_changed[(kept.start / GRAIN) as usize..(kept.end / GRAIN) as usize].contains(&true));
                }
                (mark, has_changed) = (record.mark().unwrap(), [false; 32]);
            } else if let Some(which) = usize::from(one).checked_rem(flying.len()) {
                let (last, pieces) = &mut flying[which];
                let piece = pieces.remove(usize::from(two) % pieces.len());
                has_changed[piece.start as usize..piece.end as usize].fill(true);
                if reports_pieces && piece != *last {
                    record.note_write(bytes(open.complete(piece)));
                }
                if pieces.is_empty() {
                    record.note_write(bytes(open.complete(flying.remove(which).0)));
                }
            } else {
                (0..2).flat_map(|_| open.close_leftovers()).for_each(|sectors| record.note_write(bytes(sectors)));
                assert_eq!(open.sectors(), 0);
            }
        }
    }
}
