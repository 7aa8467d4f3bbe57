//! Large buffers, kept from one use to the next.
//!
//! Left to the allocator, those that pass between threads cost a page fault for every 4 KiB, or else pile up
//! in each thread's arena. See `journal/client-memory.md`.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// The allocator reuses smaller buffers well enough.
const KEPT_FROM_BYTES: usize = 256 << 10;

/// It never holds more buffers than were once in use together.
#[derive(Clone, Default)]
pub struct Spares {
    idle: Arc<Mutex<Vec<Vec<u8>>>>,
    /// See [`Self::of_many_sizes`].
    most_idle_bytes: Option<usize>,
}

struct Lent(Vec<u8>, Spares);

impl Spares {
    /// For a user whose sizes vary, and who counts its memory by them. A spare is given out only if it is little larger than
    /// what is asked for, and a new buffer takes the place of as many idle bytes.
    pub fn of_many_sizes(most_idle_bytes: usize) -> Self {
        Self { idle: Arc::default(), most_idle_bytes: Some(most_idle_bytes) }
    }

    /// An empty buffer with room for `len` bytes.
    pub fn take(&self, len: usize) -> Vec<u8> {
        if len < KEPT_FROM_BYTES {
            return Vec::with_capacity(len);
        }
        // What is asked for differs a little in size.
        let slack = if self.most_idle_bytes.is_some() { len / 32 } else { len / 8 };
        self.take_idle(len).unwrap_or_else(|| Vec::with_capacity(len + slack))
    }

    fn take_idle(&self, len: usize) -> Option<Vec<u8>> {
        let idle = &mut *self.idle.lock();
        if self.most_idle_bytes.is_none() {
            return idle.pop().filter(|spare| spare.capacity() >= len);
        }
        let fitting = idle.iter().rposition(|spare| (len..=len + len / 16).contains(&spare.capacity()));
        if fitting.is_none() {
            keep_newest(idle, bytes_in(idle).saturating_sub(len));
        }
        fitting.map(|number| idle.remove(number))
    }

    /// The buffer comes back when the last reference to its bytes is dropped. It must not have outgrown what was
    /// taken, or buffers that nobody asks for would pile up here.
    pub fn lend(&self, buffer: Vec<u8>) -> Bytes {
        if buffer.capacity() < KEPT_FROM_BYTES {
            buffer.into()
        } else {
            Bytes::from_owner(Lent(buffer, self.clone()))
        }
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let mut buffer = std::mem::take(&mut self.0);
        buffer.clear();
        let idle = &mut *self.1.idle.lock();
        idle.push(buffer);
        if let Some(most_bytes) = self.1.most_idle_bytes {
            keep_newest(idle, most_bytes);
        }
    }
}

fn bytes_in(buffers: &[Vec<u8>]) -> usize {
    buffers.iter().map(Vec::capacity).sum()
}

fn keep_newest(buffers: &mut Vec<Vec<u8>>, most_bytes: usize) {
    while bytes_in(buffers) > most_bytes {
        buffers.remove(0);
    }
}

#[test]
fn buffers_of_many_sizes_are_reused_where_they_fit_and_never_pile_up() {
    const MIB: usize = 1 << 20;
    let spares = Spares::of_many_sizes(10 * MIB);
    let idle_count = || spares.idle.lock().len();
    drop([(); 6].map(|()| spares.lend(spares.take(2 * MIB))));
    assert_eq!(idle_count(), 4);
    assert_eq!((spares.take(2 * MIB + 9000).capacity(), idle_count()), (2 * MIB + MIB / 16, 3));
    assert_eq!((spares.take(MIB).capacity(), idle_count()), (MIB + MIB / 32, 2));
    assert_eq!((spares.take(4 * MIB).capacity(), idle_count()), (4 * MIB + MIB / 8, 0));
}
