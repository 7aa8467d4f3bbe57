//! Saves a file that has grown while it was read in a state that it really had.
//!
//! Two equal reads show that the file held those bytes at once, but not that it ended there. An archive or a database that grows
//! is also overwritten, perhaps before the first read came to that place, and is useless if it is cut to its old length. So the
//! first read goes on until it meets the end of the file, and the second covers all of that.

use std::{io, ops::Range, os::fd::AsFd, sync::atomic::Ordering::Relaxed};

use cairn_format::tree::{Content, Time};
use crc_fast::{CrcAlgorithm, Digest};

use super::{OpenFile, Part, REREAD_BYTES, status_of};
use crate::store::Outbox;

/// A file that gains this much while its end is sought is written faster than it can be read.
const MOST_CHASED_BYTES: u64 = 1 << 30;
/// A read that gives nothing proves where the end is. A writer that never rests leaves only short reads, which met the end
/// within the call.
const MOST_SHORT_READS: u32 = 100;

impl<'a> OpenFile<'a> {
    /// `parts` cover the file as it was opened, and it has reached `size` since. Returns the parts of a later state, and its mtime.
    /// `None` if it was overwritten where it had been read.
    pub(super) fn follow_growth(
        &self,
        outbox: &mut Outbox<'a>,
        parts: &[Part],
        size: u64,
    ) -> io::Result<Option<(Vec<Part>, Time)>> {
        let later = self.read_later_state(outbox, parts, size)?;
        let unread = later.iter().flat_map(|(parts, _)| parts).flat_map(|part| &part.unread);
        let holds = self.unchanged.as_ref().is_none_or(|it| it.still_holds(&self.content.file, unread));
        Ok(later.filter(|_| holds))
    }

    fn read_later_state(
        &self,
        outbox: &mut Outbox<'a>,
        parts: &[Part],
        size: u64,
    ) -> io::Result<Option<(Vec<Part>, Time)>> {
        let Some((last, earlier)) = parts.split_last() else { return Ok(None) };
        // An append may move the last block, so nothing goes unread from the last section on.
        self.unchanged.as_ref().inspect(|unchanged| unchanged.keep_no_more());
        let mut sums = Vec::from_iter(last.unread.is_empty().then(|| last.clone()));
        sums.iter().for_each(|last| self.waive(last, 1));
        for range in self.ranges_of(sums.first().map_or(last.range.start, |last| last.range.end)..size) {
            let part = Part::summed(self.holes_in(&range), range, 0);
            self.waive(&part, 3);
            sums.push(Part { checksum: self.sum_again(&part, true)?, ..part });
        }
        let Some(rest) = self.sum_to_end(size)? else { return Ok(None) };
        let (end, mtime) = (rest.range.end, status_of(&self.folder, self.content.file.as_fd())?.mtime());
        self.waive(&rest, 3);
        self.reader.pace.pay((end - size) as usize);
        sums.push(rest);
        if !self.all_hold(earlier)? {
            return Ok(None);
        }
        let parts = [earlier, &self.read_all(outbox, last.range.start..end)?].concat();
        let is_whole = parts.iter().map(|part| part.content.size()).sum::<u64>() == end;
        Ok((is_whole && self.all_hold(&sums)?).then_some((parts, mtime)))
    }

    /// What was just written or read lies in the page cache. Under a limit on reading, a log would grow faster than it is followed.
    fn waive(&self, Part { range, holes, .. }: &Part, readings: u64) {
        if self.assurance.is_local {
            let bytes: u64 = super::between(range, holes).iter().map(|data| data.end - data.start).sum();
            self.reader.pace.waive(bytes * readings);
        }
    }

    fn all_hold(&self, parts: &[Part]) -> io::Result<bool> {
        parts.iter().try_fold(true, |holds, part| Ok(holds && self.still_holds(part, true)?))
    }

    /// A pause would let the writer get ahead, so the limit on reading is paid afterwards.
    fn sum_to_end(&self, start: u64) -> io::Result<Option<Part>> {
        let (mut block, mut sum) = (vec![0; REREAD_BYTES as usize], Digest::new(CrcAlgorithm::Crc64Nvme));
        let (mut bytes, mut short_reads) = (0, 0);
        let has_ended = loop {
            let read = self.content.file.read_at(&mut block, start + bytes)?;
            sum.update(&block[..read]);
            (bytes, short_reads) = (bytes + read as u64, short_reads + u32::from(read < block.len()));
            let has_ended = read == 0 || short_reads == MOST_SHORT_READS;
            if has_ended || bytes > MOST_CHASED_BYTES || self.reader.report.is_stopped() {
                break has_ended;
            }
        };
        self.reader.report.observer.counters().bytes_read.fetch_add(bytes, Relaxed);
        Ok(has_ended.then(|| Part::summed(Vec::new(), start..start + bytes, sum.finalize())))
    }
}

impl Part {
    /// One that was only added up, and not saved.
    fn summed(holes: Vec<Range<u64>>, range: Range<u64>, checksum: u64) -> Self {
        let (content, unread) = (Content::Inline(Vec::new()), Vec::new());
        Self { range, content, checksum, holes, is_recalled: false, awaits_direct_write: false, unread }
    }
}
