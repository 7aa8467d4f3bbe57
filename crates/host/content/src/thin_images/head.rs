//! Reads from an image's header which other files it needs.

use std::path::PathBuf;

use super::to_path;

const QCOW2: &[u8] = b"QFI\xfb";
/// A VMDK with its descriptor inside, and a descriptor by itself.
const VMDK: [&[u8]; 2] = [b"KDMV", b"# Disk DescriptorFile"];
/// The type of the extension of a qcow2 header that names its data file.
const DATA_FILE: usize = 0x4441_5441;

pub(super) fn needed_files(head: &[u8]) -> Vec<PathBuf> {
    if head.starts_with(QCOW2) {
        [backing_file(head), data_file(head)].into_iter().flatten().map(to_path).collect()
    } else if VMDK.iter().any(|magic| head.starts_with(magic)) {
        vmdk_files(head).map(to_path).collect()
    } else {
        Vec::new()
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
