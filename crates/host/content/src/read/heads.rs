//! Looks at the first bytes of each file as they pass. Reading them later would cost a seek for each changed file.

use std::io::{self, Read};

/// QEMU puts the names of an image's other files right after its header, and allows each 1,023 bytes.
pub const HEAD_BYTES: usize = 4096;

/// Passes a file's bytes on, and keeps the first ones.
pub struct Head<R> {
    source: R,
    room: usize,
    pub bytes: Vec<u8>,
}

impl<R> Head<R> {
    pub fn new(source: R, is_at_start: bool) -> Self {
        Self { source, room: if is_at_start { HEAD_BYTES } else { 0 }, bytes: Vec::new() }
    }
}

impl<R: Read> Read for Head<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.source.read(buffer)?;
        self.bytes.extend_from_slice(&buffer[..len.min(self.room - self.bytes.len())]);
        Ok(len)
    }
}
