//! Takes a stream from its writer steadily, even while the upload stands still, and deals it out by the section.
//!
//! Over a thin link the session takes a pack's worth at once, and then nothing for a minute or more. A database drops a
//! client that keeps it waiting so long. So a thread of its own goes on reading, into a reserve, ever more slowly.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    mem,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// This much is always read ahead at full speed.
const EAGER_BYTES: usize = 1 << 20;
/// Beyond that, each pause is followed by one part in `SHARE` of what is left of this. That is over 100 kB a second
/// at first, and still 1 kB after five minutes.
const SLOW_BYTES: usize = 7 << 20;
const PAUSE: Duration = Duration::from_millis(250);
const SHARE: usize = 256;
/// The most that one read takes. It and a section are powers of two.
const BLOCK_BYTES: u64 = 256 << 10;
/// Reading further ahead helps only while less than one byte in so many is new. Beyond that the upload sets the pace, and
/// its queues need the memory.
const BYTES_FOR_A_NEW_ONE: usize = 4;
/// The lead grows by so many bytes for each that is cut, so that all threads have work early in the first section.
const LEAD_GROWTH: usize = 4;

pub struct Reserve<'a> {
    section_bytes: u64,
    block_bytes: usize,
    most_lead_bytes: usize,
    /// How much the backup has found to be new.
    new_bytes: &'a AtomicUsize,
    state: Mutex<State>,
    filled: Condvar,
    taken: Condvar,
}

/// The first `len` bytes of a buffer.
#[derive(Default)]
struct Block {
    buffer: Vec<u8>,
    len: usize,
}

#[derive(Default)]
struct State {
    /// By their offsets in the stream. None crosses a multiple of `block_bytes`, and so none lies in two sections.
    blocks: BTreeMap<u64, Block>,
    stocked_bytes: usize,
    /// How much is read at full speed beyond [`EAGER_BYTES`].
    lead_bytes: usize,
    /// The lead that would be of use, and the count of new bytes when that was last worked out.
    useful_bytes: usize,
    new_bytes: usize,
    spare_buffers: Vec<Vec<u8>>,
    /// How far the stream has been read, and how far its sections have been dealt out.
    read_bytes: u64,
    dealt_bytes: u64,
    /// How the stream ended, once it has.
    end: Option<io::Result<()>>,
    is_unwanted: bool,
}

impl State {
    /// What is stocked beyond that which is read at full speed.
    fn surplus_bytes(&self) -> Option<usize> {
        self.stocked_bytes.checked_sub(EAGER_BYTES + self.lead_bytes)
    }
}

impl<'a> Reserve<'a> {
    /// It reads up to `sections_ahead` at full speed too, so that as many more threads have work.
    pub fn new(section_bytes: u64, sections_ahead: u64, new_bytes: &'a AtomicUsize) -> Self {
        let (filled, taken) = Default::default();
        let state = Mutex::new(State { new_bytes: new_bytes.load(Relaxed), ..State::default() });
        Self {
            section_bytes,
            block_bytes: BLOCK_BYTES.min(section_bytes) as usize,
            most_lead_bytes: (sections_ahead * section_bytes) as usize,
            new_bytes,
            state,
            filled,
            taken,
        }
    }

    /// No more is read once any of these is dropped. A thread that takes sections holds one until it meets the stream's end,
    /// or its backup is stopped.
    pub fn want(&self) -> Wanted<'_> {
        Wanted(self)
    }

    pub fn fill_from(&self, mut stream: impl Read) {
        let mut buffer = Vec::new();
        let end = loop {
            let Some(len) = self.await_room() else { break Ok(()) };
            buffer.resize(self.block_bytes, 0);
            match stream.read(&mut buffer[..len]) {
                Ok(0) => break Ok(()),
                Ok(read) => self.stock(&mut buffer, read),
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
                Err(cause) => break Err(cause),
            }
        };
        self.state.lock().end = Some(end);
        self.filled.notify_all();
    }

    /// How much to read next. `None` if no more is wanted.
    fn await_room(&self) -> Option<usize> {
        let mut state = self.state.lock();
        loop {
            let is_well_stocked = |state: &mut State| state.surplus_bytes().is_some() && !state.is_unwanted;
            self.taken.wait_while_for(&mut state, is_well_stocked, PAUSE);
            let rest_of_block = self.block_bytes - (state.read_bytes % self.block_bytes as u64) as usize;
            match state.surplus_bytes() {
                _ if state.is_unwanted => return None,
                None => return Some(rest_of_block),
                Some(SLOW_BYTES..) => {}
                Some(beyond) => return Some(rest_of_block.min((SLOW_BYTES - beyond).div_ceil(SHARE))),
            }
        }
    }

    /// Short reads are gathered in one block. Any other keeps its `buffer`, and leaves another in its place.
    fn stock(&self, buffer: &mut Vec<u8>, len: usize) {
        let state = &mut *self.state.lock();
        let offset = state.read_bytes;
        let last =
            state.blocks.iter_mut().next_back().filter(|_| !offset.is_multiple_of(self.block_bytes as u64));
        match last.filter(|(start, last)| *start + last.len as u64 == offset) {
            Some((_, last)) => {
                last.buffer[last.len..][..len].copy_from_slice(&buffer[..len]);
                last.len += len;
            }
            None => {
                let buffer = mem::replace(buffer, state.spare_buffers.pop().unwrap_or_default());
                state.blocks.insert(offset, Block { buffer, len });
            }
        }
        state.read_bytes += len as u64;
        state.stocked_bytes += len;
        self.filled.notify_all();
    }

    /// The offset and bytes of the first section that nobody has yet. It waits until the stream has come so far, or ended.
    pub fn next_section(&self) -> (u64, impl Read) {
        let mut state = self.state.lock();
        let offset = state.dealt_bytes;
        state.dealt_bytes += self.section_bytes;
        self.await_byte(&mut state, offset);
        (
            offset,
            Tap {
                reserve: self,
                untaken: offset..offset + self.section_bytes,
                block: Block::default(),
                given_bytes: 0,
            },
        )
    }

    fn note_taken(&self, state: &mut State, len: usize) {
        state.stocked_bytes -= len;
        let new_before = mem::replace(&mut state.new_bytes, self.new_bytes.load(Relaxed));
        let loss = state.new_bytes.wrapping_sub(new_before).saturating_mul(BYTES_FOR_A_NEW_ONE * LEAD_GROWTH);
        state.useful_bytes =
            (state.useful_bytes + len * LEAD_GROWTH).saturating_sub(loss).min(self.most_lead_bytes);
        // The lead shrinks only as the stock does. Otherwise the slow reading would find no room, and the writer would wait.
        let least = state.lead_bytes.min(state.stocked_bytes.saturating_sub(EAGER_BYTES));
        state.lead_bytes = state.useful_bytes.max(least);
    }

    fn await_byte(&self, state: &mut MutexGuard<State>, offset: u64) {
        self.filled.wait_while(state, |state| state.read_bytes <= offset && state.end.is_none());
    }
}

/// Gives one section.
struct Tap<'r> {
    reserve: &'r Reserve<'r>,
    /// What follows `block`.
    untaken: Range<u64>,
    block: Block,
    given_bytes: usize,
}

impl Read for Tap<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.given_bytes == self.block.len && !self.untaken.is_empty() {
            let mut state = self.reserve.state.lock();
            self.reserve.await_byte(&mut state, self.untaken.start);
            if let Some(next) = state.blocks.remove(&self.untaken.start) {
                (self.untaken.start, self.given_bytes) = (self.untaken.start + next.len as u64, 0);
                self.reserve.note_taken(&mut state, next.len);
                let used = mem::replace(&mut self.block, next).buffer;
                state.spare_buffers.extend(Some(used).filter(|used| !used.is_empty()));
                self.reserve.taken.notify_one();
            } else if let Some(Err(cause)) = &state.end {
                return Err(io::Error::new(cause.kind(), cause.to_string()));
            }
        }
        (&self.block.buffer[self.given_bytes..self.block.len])
            .read(buffer)
            .inspect(|read| self.given_bytes += read)
    }
}

pub struct Wanted<'r>(&'r Reserve<'r>);

impl Drop for Wanted<'_> {
    fn drop(&mut self) {
        self.0.state.lock().is_unwanted = true;
        self.0.taken.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, thread};

    use super::*;

    fn steadily<T>(stream: impl Read + Send, consume: impl FnOnce(&mut dyn Read) -> T) -> T {
        let new_bytes = AtomicUsize::new(0);
        let reserve = Reserve::new(32 << 20, 0, &new_bytes);
        thread::scope(|scope| {
            scope.spawn(|| reserve.fill_from(stream));
            let _wanted = reserve.want();
            consume(&mut reserve.next_section().1)
        })
    }

    #[test]
    fn the_writer_gets_on_while_nothing_is_consumed_and_every_byte_arrives() {
        let (stream, mut writer) = io::pipe().unwrap();
        // That is more than the pipe and the eager reading take.
        let sent = Vec::from_iter((0..EAGER_BYTES + (128 << 10) + 9).map(|at| (at % 251) as u8));
        writer.write_all(&sent[..1]).unwrap();
        let received = steadily(stream, |bytes| {
            writer.write_all(&sent[1..])?;
            drop(writer);
            let mut all = Vec::new();
            bytes.read_to_end(&mut all).map(|_| all)
        });
        assert!(received.unwrap() == sent);
    }

    #[test]
    fn a_stream_is_read_far_ahead_only_while_little_of_it_is_new() {
        const BLOCK: usize = BLOCK_BYTES as usize;
        let new_bytes = AtomicUsize::new(usize::MAX);
        let reserve = Reserve::new(32 << 20, 2, &new_bytes);
        let surplus_bytes = || reserve.state.lock().surplus_bytes();
        // The writer is faster than the cutting.
        let mib_in_fourth_section = |new_of_a_block: usize| {
            let (mut batch_bytes, mut most_bytes) = (0, 0);
            for _ in 0..4 {
                most_bytes = 0;
                reserve.stock(&mut vec![0; BLOCK], BLOCK);
                let (_, mut section) = reserve.next_section();
                while section.read(&mut vec![0; BLOCK]).unwrap() > 0 {
                    batch_bytes += new_of_a_block;
                    if batch_bytes >= 1 << 20 {
                        new_bytes.fetch_add(mem::take(&mut batch_bytes), Relaxed);
                    }
                    while surplus_bytes().is_none() {
                        reserve.stock(&mut vec![0; BLOCK], BLOCK);
                    }
                    assert_eq!(surplus_bytes(), Some(0), "the slow reading must keep its room");
                    most_bytes = most_bytes.max(reserve.state.lock().stocked_bytes);
                }
            }
            most_bytes >> 20
        };
        assert_eq!([BLOCK, BLOCK / 8, BLOCK / 2, 0].map(mib_in_fourth_section), [4, 65, 8, 65]);
    }

    #[test]
    fn a_failure_comes_after_the_bytes_before_it_and_an_endless_stream_can_be_left() {
        let folder = std::fs::File::open("/").unwrap();
        let mut all = Vec::new();
        let failure = steadily(b"dump".chain(folder), |bytes| bytes.read_to_end(&mut all)).unwrap_err();
        assert_eq!((&all[..], failure.kind()), (&b"dump"[..], io::ErrorKind::IsADirectory));
        steadily(io::repeat(1), |bytes| bytes.read_exact(&mut [0; 9])).unwrap();
    }
}
