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
pub struct Spares(Arc<Mutex<Vec<Vec<u8>>>>);

struct Lent(Vec<u8>, Spares);

impl Spares {
    /// An empty buffer with room for `len` bytes.
    pub fn take(&self, len: usize) -> Vec<u8> {
        if len < KEPT_FROM_BYTES {
            return Vec::with_capacity(len);
        }
        let spare = self.0.lock().pop().filter(|spare| spare.capacity() >= len);
        // What is asked for differs a little in size.
        spare.unwrap_or_else(|| Vec::with_capacity(len + len / 8))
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
        self.1.0.lock().push(buffer);
    }
}
