//! Reads from an image's header which other files it needs.

use std::{
    io::{self, Read},
    path::PathBuf,
};

use super::to_path;

const QCOW2: &[u8] = b"QFI\xfb";
/// A VMDK with its descriptor inside, and a descriptor by itself.
const VMDK: [&[u8]; 2] = [b"KDMV", b"# Disk DescriptorFile"];
/// QEMU puts the names right after the header, and allows each 1,023 bytes.
pub const HEAD_BYTES: usize = 4096;
/// The type of the extension of a qcow2 header that names its data file.
const DATA_FILE: usize = 0x4441_5441;

/// Passes a file's bytes on, and keeps the first ones for as long as they look like an image's.
pub struct Head<R> {
    source: R,
    /// `None` once they don't.
    kept: Option<Vec<u8>>,
}

impl<R> Head<R> {
    pub fn new(source: R, is_at_start: bool) -> Self {
        Self { source, kept: is_at_start.then(Vec::new) }
    }

    pub(super) fn needed_files(&self) -> Vec<PathBuf> {
        match self.kept.as_deref() {
            Some(head) if head.starts_with(QCOW2) => {
                [backing_file(head), data_file(head)].into_iter().flatten().map(to_path).collect()
            }
            Some(head) => vmdk_files(head).map(to_path).collect(),
            None => Vec::new(),
        }
    }
}

impl<R: Read> Read for Head<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.source.read(buffer)?;
        self.kept.take_if(|kept| {
            let differs =
                |magic: &[u8]| kept.iter().chain(&buffer[..len]).zip(magic).any(|(found, due)| found != due);
            differs(QCOW2) && VMDK.into_iter().all(differs)
        });
        if let Some(kept) = &mut self.kept {
            kept.extend_from_slice(&buffer[..len.min(HEAD_BYTES - kept.len())]);
        }
        Ok(len)
    }
}

fn word(head: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_be_bytes(*head.get(offset..)?.first_chunk()?) as usize)
}

fn backing_file(head: &[u8]) -> Option<&[u8]> {
    let (offset, len) = (word(head, 12).filter(|_| word(head, 8) == Some(0))?, word(head, 16)?);
    head.get(offset..)?.get(..len).filter(|_| offset > 0 && len > 0)
}

/// From version 3, the header has its own length. Each extension after it has a type and a length, and the last has zeros.
fn data_file(head: &[u8]) -> Option<&[u8]> {
    let mut rest = head.get(word(head, 100).filter(|_| word(head, 4) >= Some(3))?..)?;
    loop {
        let (kind, len) = (word(rest, 0).filter(|&kind| kind != 0)?, word(rest, 4)?);
        if kind == DATA_FILE {
            return rest[8..].get(..len);
        }
        rest = rest[8..].get(len.next_multiple_of(8)..)?;
    }
}

/// The parent, and the extents of a descriptor by itself. One inside an image names only that image, as it was first called.
fn vmdk_files(head: &[u8]) -> impl Iterator<Item = &[u8]> {
    let starts: &[&[u8]] = &[b"parentFileNameHint", b"RW ", b"RDONLY "];
    let starts = if head.starts_with(VMDK[0]) { &starts[..1] } else { starts };
    let lines =
        head.split(|&byte| byte == b'\n').filter(move |line| starts.iter().any(|it| line.starts_with(it)));
    lines.filter_map(|line| {
        let mut parts = line.split(|&byte| byte == b'"');
        parts.nth(1).filter(|name| !name.is_empty() && parts.next().is_some())
    })
}
