//! Reads XFS's inodes where they lie. The kernel says which are in use, and the [log](super::xfs_log) says which of them
//! are newer than their places show. The offsets are those of the kernel's `xfs_dsb` and `xfs_dinode`.

use std::{iter, ops::Range, os::fd::AsFd};

use cairn_sys::xfs::{INODES_PER_CHUNK, InodeChunks};

use super::{
    Device, Printer, Row, Span,
    print::SECOND,
    reading::{ALIGNMENT, BATCH_BYTES},
};
use crate::{Inodes, Why, field, volume::Volume};

mod superblock {
    pub const BLOCK_BYTES: usize = 4;
    pub const LOG_START: usize = 48;
    pub const GROUP_BLOCKS: usize = 84;
    pub const LOG_BLOCKS: usize = 96;
    pub const VERSION: usize = 101;
    pub const INODE_BYTES: usize = 104;
    pub const GROUP_BITS: usize = 124;
    /// The compatible, the read-only and the incompatible ones, and those of the log.
    pub const FEATURES: [usize; 4] = [208, 212, 216, 220];
    /// As of Linux 6.12.
    pub const KNOWN_FEATURES: [u64; 4] = [0, 0xf, 0xef, 1];
}

mod inode {
    pub const VERSION: usize = 4;
    pub const LINKS: usize = 16;
    pub const CTIME: usize = 48;
    pub const MORE_FLAGS: usize = 120;
    pub const NUMBER: usize = 152;
    /// Its times are in nanoseconds since 1901.
    pub const HAS_BIG_TIMES: u64 = 8;
    /// Words with the owner and group; the links and project; the mtime; the ctime; the size; the flags and generation.
    pub const WORDS: [usize; 6] = [8, 16, 40, 48, 56, 88];
}

pub(super) fn word(block: &[u8], offset: usize) -> u64 {
    u32::from_be_bytes(field(block, offset)).into()
}

pub(super) fn long(block: &[u8], offset: usize) -> u64 {
    u64::from_be_bytes(field(block, offset))
}

pub struct Layout {
    block_bytes: u64,
    group_blocks: u64,
    /// The number of a block has its group above this many bits.
    group_bits: u32,
    inode_bytes: u64,
    /// In bytes.
    pub log: Range<u64>,
}

impl Layout {
    pub fn read(device: &impl Device) -> Result<Self, Why> {
        let mut room = Vec::new();
        let block = device.read_aligned(0, ALIGNMENT, &mut room)?;
        let damaged = || Why::damaged("XFS's superblock");
        let unknown =
            [0, 1, 2, 3].map(|it| word(block, superblock::FEATURES[it]) & !superblock::KNOWN_FEATURES[it]);
        if !block.starts_with(b"XFSB") {
            return Err(damaged());
        } else if block[superblock::VERSION] & 0xf != 5 {
            return Err(Why::Feature("another format than version 5".into()));
        } else if unknown != [0; 4] {
            return Err(Why::Feature(format!("features that this release doesn't know, {unknown:x?}")));
        } else if long(block, superblock::LOG_START) == 0 {
            return Err(Why::Feature("its log on another device".into()));
        }
        let mut layout = Self {
            block_bytes: word(block, superblock::BLOCK_BYTES),
            group_blocks: word(block, superblock::GROUP_BLOCKS),
            group_bits: block[superblock::GROUP_BITS].into(),
            inode_bytes: word(block, superblock::INODE_BYTES) >> 16,
            log: 0..0,
        };
        let is_within = |bytes: u64, least, most| bytes.is_power_of_two() && (least..=most).contains(&bytes);
        if !is_within(layout.block_bytes, 1024, 65536)
            || !is_within(layout.inode_bytes, 512, layout.block_bytes.min(2048))
            || layout.group_blocks.next_power_of_two().ilog2() != layout.group_bits
        {
            return Err(damaged());
        }
        let start = layout.offset_of(long(block, superblock::LOG_START)).ok_or_else(damaged)?;
        let len = word(block, superblock::LOG_BLOCKS) * layout.block_bytes;
        layout.log = start..start.checked_add(len).filter(|&end| end < 1 << 63).ok_or_else(damaged)?;
        Ok(layout)
    }

    fn offset_of(&self, block: u64) -> Option<u64> {
        let group_start = (block >> self.group_bits).checked_mul(self.group_blocks)?;
        group_start.checked_add(block & ((1 << self.group_bits) - 1))?.checked_mul(self.block_bytes)
    }

    /// The span of one chunk. It ends with the last inode in use, since the rest of a chunk may lie past the device's end.
    pub fn span_of(&self, first_inode: u64, in_use: u64) -> Option<Span> {
        first_inode.checked_add(BATCH_BYTES as u64)?;
        let in_a_block = self.block_bytes / self.inode_bytes;
        let offset = self
            .offset_of(first_inode / in_a_block)?
            .checked_add(first_inode % in_a_block * self.inode_bytes)?;
        let len = (INODES_PER_CHUNK - u64::from(in_use.leading_zeros())) * self.inode_bytes;
        let len = len.next_multiple_of(self.block_bytes.min(ALIGNMENT as u64)) as usize;
        Some(Span { offset, len, first_inode, in_use: vec![in_use] })
    }

    pub(super) fn spans<'a>(&'a self, volume: &'a Volume) -> impl Iterator<Item = Result<Span, Why>> + 'a {
        let span = |chunk: Result<_, _>| {
            let (first, in_use) = chunk.map_err(Why::cannot("list XFS's inodes"))?;
            self.span_of(first, in_use).ok_or_else(|| Why::damaged("the number of an inode"))
        };
        let chunks = InodeChunks::of(volume.folder.as_fd()).filter(|chunk| !matches!(chunk, Ok((_, 0))));
        let mut chunks = chunks.map(span).peekable();
        iter::from_fn(move || {
            let mut span = match chunks.next()? {
                Ok(span) => span,
                Err(why) => return Some(Err(why)),
            };
            loop {
                let inodes = span.in_use.len() as u64 * INODES_PER_CHUNK;
                let len = inodes * self.inode_bytes;
                let follows = |next: &Span| {
                    (next.first_inode, next.offset) == (span.first_inode + inodes, span.offset + len)
                        && len as usize + next.len <= BATCH_BYTES
                };
                let Some(Ok(next)) = chunks.next_if(|next| next.as_ref().is_ok_and(follows)) else {
                    return Some(Ok(span));
                };
                span.len = len as usize + next.len;
                span.in_use.extend(next.in_use);
            }
        })
    }

    /// Adds a row for each inode that can have a name.
    pub fn rows(&self, span: &Span, bytes: &[u8], lagging: &Inodes, printer: &Printer, rows: &mut Vec<Row>) {
        let in_use =
            span.in_use.iter().flat_map(|bits| (0..INODES_PER_CHUNK).map(move |bit| bits >> bit & 1 == 1));
        let all = (span.first_inode..).zip(bytes.chunks_exact(self.inode_bytes as usize));
        for ((number, raw), _) in all.zip(in_use).filter(|(_, is_in_use)| *is_in_use) {
            let is_written =
                raw.starts_with(b"IN") && raw[inode::VERSION] == 3 && long(raw, inode::NUMBER) == number;
            if !is_written || lagging.contains(number) {
                rows.push(Row { inode: number, print: Row::UNKNOWN });
            } else if word(raw, inode::LINKS) > 0 {
                let ctime = match long(raw, inode::MORE_FLAGS) & inode::HAS_BIG_TIMES {
                    0 => {
                        i64::from(word(raw, inode::CTIME) as i32) * SECOND
                            + word(raw, inode::CTIME + 4) as i64
                    }
                    _ => (long(raw, inode::CTIME) as i64).wrapping_sub(SECOND << 31),
                };
                let [a, b, c, d, e, f] = inode::WORDS.map(|at| long(raw, at));
                rows.push(Row {
                    inode: number,
                    print: printer.print(ctime, [word(raw, 0), a, b, c, d, e, f]),
                });
            }
        }
    }
}
