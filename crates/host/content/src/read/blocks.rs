//! The memory that large files are read into. All threads share it, so it doesn't grow with their number.

use std::{
    io,
    ops::{Deref, DerefMut},
};

use memmap2::{Advice, MmapMut};
use parking_lot::{Condvar, Mutex};

/// One huge page, which the kernel pins for a direct read in one step. A spinning disk reads it in 11 ms.
pub const BLOCK_BYTES: usize = 2 << 20;

pub struct Blocks {
    /// A block gets its memory when it is first taken. Those that have it lie on top.
    free: Mutex<Vec<Option<MmapMut>>>,
    returned: Condvar,
}

/// It goes back when it is dropped.
pub struct Block<'b> {
    memory: Option<MmapMut>,
    owner: &'b Blocks,
}

impl Blocks {
    pub fn new(count: usize) -> Self {
        Self { free: Mutex::new((0..count).map(|_| None).collect()), returned: Condvar::new() }
    }

    /// Waits for one if all are in use.
    pub fn take(&self) -> io::Result<Block<'_>> {
        let mut free = self.free.lock();
        self.returned.wait_while(&mut free, |free| free.is_empty());
        let memory = free.pop().flatten();
        drop(free);
        let mut block = Block { memory, owner: self };
        if block.memory.is_none() {
            // It is only advice.
            let _ = block.memory.insert(MmapMut::map_anon(BLOCK_BYTES)?).advise(Advice::HugePage);
        }
        Ok(block)
    }
}

impl Deref for Block<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.memory.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Block<'_> {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.memory.as_deref_mut().unwrap_or_default()
    }
}

impl Drop for Block<'_> {
    fn drop(&mut self) {
        self.owner.free.lock().push(self.memory.take());
        self.owner.returned.notify_one();
    }
}
