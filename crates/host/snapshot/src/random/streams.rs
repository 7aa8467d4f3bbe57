//! Tells reads in order from reads that jump, and decides what to read ahead. It does no I/O.

use std::{collections::VecDeque, ops::Range};

/// Several programs, or one guest, read several places in order at once.
const REMEMBERED_STREAMS: usize = 64;
/// A reader's requests may overtake each other, so a read continues a stream that ends within this many of its lengths.
const SLACK_READS: u64 = 4;
/// A shorter run is most likely one small file of a guest, and lies in a chunk or two anyway.
const LEAST_RUN_BYTES: u64 = 128 << 10;
/// How far one stream is read ahead, and all of them together.
const MOST_AHEAD_BYTES: u64 = 8 << 20;
pub const ALL_AHEAD_BYTES: u64 = 32 << 20;

struct Stream<F> {
    file: F,
    /// Where its furthest read ends, and where what was read ahead for it ends.
    end: u64,
    ahead: u64,
    /// What it has read since its first read.
    run_bytes: u64,
    /// The value of [`Streams::read_bytes`] at its last read.
    last_seen: u64,
}

/// The latest first.
pub struct Streams<F> {
    streams: VecDeque<Stream<F>>,
    read_bytes: u64,
}

impl<F> Default for Streams<F> {
    fn default() -> Self {
        Self { streams: VecDeque::new(), read_bytes: 0 }
    }
}

impl<F: PartialEq> Streams<F> {
    /// Notes a read, and returns what to read ahead. That is never more than the stream has read so far, so a reader
    /// that stops wastes at most half of what was fetched for it.
    pub fn note(&mut self, file: F, read: Range<u64>) -> Range<u64> {
        let len = read.end - read.start;
        self.read_bytes += len;
        // A stream that has stopped gives up its share.
        self.streams.retain(|stream| self.read_bytes - stream.last_seen <= len + 2 * ALL_AHEAD_BYTES);
        let is_continued =
            |stream: &Stream<F>| read.start.abs_diff(stream.end) <= SLACK_READS * len && stream.file == file;
        let continued = self.streams.iter().position(is_continued).and_then(|at| self.streams.remove(at));
        let (end, ahead, run_bytes) = match continued {
            Some(stream) => (stream.end.max(read.end), stream.ahead, stream.run_bytes + len),
            // Whoever reads the start of a file mostly goes on.
            None => (read.end, 0, if read.start == 0 { 2 * LEAST_RUN_BYTES } else { 0 }),
        };
        let others = self.streams.iter().filter(|stream| stream.run_bytes > 2 * LEAST_RUN_BYTES).count();
        let window = run_bytes.min(MOST_AHEAD_BYTES).min(ALL_AHEAD_BYTES / (others as u64 + 1));
        let start = ahead.max(end);
        // The window is topped up in few large reads.
        let is_due = run_bytes >= LEAST_RUN_BYTES && start + window / 4 <= end + window;
        let ahead = if is_due { end + window } else { start };
        self.streams.truncate(REMEMBERED_STREAMS - 1);
        self.streams.push_front(Stream { file, end, ahead, run_bytes, last_seen: self.read_bytes });
        start..ahead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_that_jump_get_nothing_ahead_however_long_they_are() {
        let mut streams = Streams::default();
        for (number, len) in (1..1000u64).zip([4 << 10, 64 << 10, 1 << 20].into_iter().cycle()) {
            let start = (number * 7919 % 1009) << 24;
            assert!(streams.note((), start..start + len).is_empty());
        }
    }

    #[test]
    fn interleaved_streams_share_one_limit_and_nothing_is_read_ahead_twice() {
        const READ: u64 = 128 << 10;
        for count in [1, 3, 16] {
            let (mut streams, mut ahead) = (Streams::default(), vec![0; count]);
            // Each second request overtakes the one before it.
            for step in (0..400).map(|step| step ^ 1) {
                for (number, ahead) in (1u64..).zip(&mut ahead) {
                    let start = (number << 32) + step * READ;
                    let more = streams.note((), start..start + READ);
                    assert!(more.start >= *ahead);
                    *ahead = more.end;
                    let share = MOST_AHEAD_BYTES.min(ALL_AHEAD_BYTES / count as u64);
                    assert!(
                        *ahead - start <= share + 2 * READ && (step < 100 || *ahead - start >= share / 2)
                    );
                }
            }
        }
    }
}
