//! Takes a stream from its writer steadily, even while the upload stands still.
//!
//! Over a thin link the session takes a pack's worth at once, and then nothing for a minute or more. A database drops a
//! client that keeps it waiting so long. So a thread of its own goes on reading, into a reserve, ever more slowly.

use std::{
    collections::VecDeque,
    io::{self, Read},
    thread,
    time::Duration,
};

use cairn_format::tree::{Content, Extent};
use parking_lot::{Condvar, Mutex};

use super::reader::Reader;
use crate::{cut, store::Outbox};

/// This much is read ahead at full speed.
const EAGER_BYTES: usize = 1 << 20;
const RESERVE_BYTES: usize = 8 << 20;
/// Beyond that, each pause is followed by one part in `SHARE` of the room that is left. That is over 100 kB a second
/// at first, and still 1 kB after five minutes.
const PAUSE: Duration = Duration::from_millis(250);
const SHARE: usize = 256;
/// What a pipe holds.
const READ_BYTES: usize = 64 << 10;

impl<'a> Reader<'a> {
    /// Saves all that `stream` gives. `old` is what it most likely resembles.
    pub fn read_stream(
        &self,
        outbox: &mut Outbox<'a>,
        old: Option<Extent>,
        stream: &mut (dyn Read + Send),
        zeros_are_holes: bool,
    ) -> io::Result<Content> {
        steadily(self.pace.of(stream), |bytes| {
            cut::read_to_end(self.cutter, outbox, old, bytes, zeros_are_holes)
        })
    }
}

fn steadily<T>(
    stream: impl Read + Send,
    consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
) -> io::Result<T> {
    let (reserve, stream) = (Reserve::default(), Mutex::new(stream));
    thread::scope(|scope| {
        match thread::Builder::new().spawn_scoped(scope, || reserve.fill_from(&mut *stream.lock())) {
            Ok(_) => consume(&mut Tap(&reserve)),
            // Under a tight limit on tasks, the writer must wait whenever the upload does.
            Err(_) => consume(&mut *stream.lock()),
        }
    })
}

#[derive(Default)]
struct Reserve {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    bytes: VecDeque<u8>,
    /// How the stream ended, once it has.
    end: Option<io::Result<()>>,
    is_unwanted: bool,
}

impl Reserve {
    fn fill_from(&self, mut stream: impl Read) {
        let mut buffer = vec![0; READ_BYTES];
        let end = loop {
            let mut state = self.state.lock();
            let is_well_stocked = |state: &mut State| state.bytes.len() >= EAGER_BYTES && !state.is_unwanted;
            self.changed.wait_while_for(&mut state, is_well_stocked, PAUSE);
            let len = match state.bytes.len() {
                _ if state.is_unwanted => return,
                ..EAGER_BYTES => READ_BYTES,
                RESERVE_BYTES.. => continue,
                stocked => (RESERVE_BYTES - stocked).div_ceil(SHARE),
            };
            drop(state);
            match stream.read(&mut buffer[..len]) {
                Ok(0) => break Ok(()),
                Ok(read) => self.state.lock().bytes.extend(&buffer[..read]),
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
                Err(cause) => break Err(cause),
            }
            self.changed.notify_all();
        };
        self.state.lock().end = Some(end);
        self.changed.notify_all();
    }
}

struct Tap<'r>(&'r Reserve);

impl Read for Tap<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.0.state.lock();
        self.0.changed.wait_while(&mut state, |state| state.bytes.is_empty() && state.end.is_none());
        match &state.end {
            Some(Err(cause)) if state.bytes.is_empty() => {
                Err(io::Error::new(cause.kind(), cause.to_string()))
            }
            _ => state.bytes.read(buffer).inspect(|_| _ = self.0.changed.notify_all()),
        }
    }
}

impl Drop for Tap<'_> {
    fn drop(&mut self) {
        self.0.state.lock().is_unwanted = true;
        self.0.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn the_writer_gets_on_while_nothing_is_consumed_and_every_byte_arrives() {
        let (stream, mut writer) = io::pipe().unwrap();
        // That is more than the pipe and the eager reading take.
        let sent = Vec::from_iter((0..EAGER_BYTES + 2 * READ_BYTES + 9).map(|at| (at % 251) as u8));
        let received = steadily(stream, |bytes| {
            writer.write_all(&sent)?;
            drop(writer);
            let mut all = Vec::new();
            bytes.read_to_end(&mut all).map(|_| all)
        });
        assert!(received.unwrap() == sent);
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
