//! What the log of XFS proves. A clean unmount ends it with a record that says so, and every mount first overwrites the
//! blocks ahead of that with empty records.
//!
//! The offsets are those of the kernel's `struct xfs_dsb`, `xlog_rec_header` and `xlog_op_header`.

use super::{
    Kind, Label,
    raw::{RawDevice, field},
};
use crate::trust::volume;

const BLOCK_BYTES: usize = 512;
/// A mount overwrites this many.
const BLOCKS_AHEAD: u64 = 4096;
/// The record of an unmount is padded to the log's stripe, which has 256 KiB at most.
const MOST_RECORD_BLOCKS: u64 = 520;

mod superblock {
    pub const BLOCK_SIZE: usize = 4;
    pub const UUID: usize = 32;
    pub const LOG_START: usize = 48;
    pub const GROUP_BLOCKS: usize = 84;
    pub const LOG_BLOCKS: usize = 96;
    pub const GROUP_BITS: usize = 124;
}

mod record {
    pub const MAGIC: u64 = 0xfeed_babe;
    pub const CYCLE: usize = 4;
    pub const LEN: usize = 12;
    pub const TAIL: usize = 24;
    pub const OPERATIONS: usize = 40;
    pub const BUFFER_SIZE: usize = 320;
    /// A record has one block of header for each such part of the kernel's buffer.
    pub const BYTES_PER_HEADER: u64 = 32 << 10;
    /// In the first block after the header.
    pub const OPERATION_FLAGS: usize = 9;
    pub const UNMOUNT: u8 = 0x20;
}

fn word(block: &[u8], offset: usize) -> u64 {
    u32::from_be_bytes(field(block, offset)).into()
}

fn superblock(device: &RawDevice) -> Option<Vec<u8>> {
    device.read(0, BLOCK_BYTES).filter(|block| block.starts_with(b"XFSB"))
}

pub fn label(device: &RawDevice) -> Option<Label> {
    Some(Label { uuid: u128::from_be_bytes(field(&superblock(device)?, superblock::UUID)), kind: Kind::Xfs })
}

pub fn clean_state(device: &RawDevice) -> Option<u64> {
    let superblock = superblock(device)?;
    let log = Log::of(device, &superblock)?;
    let head = log.head()?;
    let (unmount, ahead) = (log.unmount_before(head)?, log.read(head, BLOCKS_AHEAD)?);
    // The empty records name the tail that the last record names. If they are there already, it has been mounted since
    // that unmount, and another mount would change nothing.
    let tail = |header: &[u8]| field::<8>(header, record::TAIL);
    (tail(&ahead) != tail(&unmount))
        .then(|| volume::hash((superblock, unmount, blake3::hash(&ahead).as_bytes())))
}

/// A ring of blocks, each of which says in which round of the ring it was written.
struct Log<'a> {
    device: &'a RawDevice,
    start_bytes: u64,
    blocks: u64,
}

impl<'a> Log<'a> {
    /// `None` if it lies on another device.
    fn of(device: &'a RawDevice, block: &[u8]) -> Option<Self> {
        let start =
            Some(u64::from_be_bytes(field(block, superblock::LOG_START))).filter(|&start| start > 0)?;
        let group_span = 1u64.checked_shl(block[superblock::GROUP_BITS].into())?;
        let group_start = (start / group_span).checked_mul(word(block, superblock::GROUP_BLOCKS))?;
        let unit_bytes = word(block, superblock::BLOCK_SIZE);
        let start_bytes = group_start.checked_add(start % group_span)?.checked_mul(unit_bytes)?;
        let blocks = word(block, superblock::LOG_BLOCKS) * unit_bytes / BLOCK_BYTES as u64;
        (blocks > MOST_RECORD_BLOCKS).then_some(Self { device, start_bytes, blocks })
    }

    /// It stops at the end of the ring.
    fn read(&self, first: u64, count: u64) -> Option<Vec<u8>> {
        let first = first % self.blocks;
        let offset = self.start_bytes.checked_add(first * BLOCK_BYTES as u64)?;
        self.device.read(offset, count.min(self.blocks - first) as usize * BLOCK_BYTES)
    }

    /// The block that is written next. After a crash this may be off, but then no unmount comes before it.
    fn head(&self) -> Option<u64> {
        let round_of = |number| {
            let block = self.read(number, 1)?;
            Some(word(&block, if word(&block, 0) == record::MAGIC { record::CYCLE } else { 0 }))
        };
        let (newest, mut written, mut head) = (round_of(0)?, 0, self.blocks);
        while head - written > 1 {
            let middle = written.midpoint(head);
            if round_of(middle)? == newest { written = middle } else { head = middle }
        }
        Some(head)
    }

    /// The header of the record that ends at `head`, if that is an unmount's.
    fn unmount_before(&self, head: u64) -> Option<Vec<u8>> {
        let before_head = |distance: u64| self.read(head + self.blocks - distance, 1);
        let (distance, header) = (1..=MOST_RECORD_BLOCKS)
            .map_while(|distance| Some((distance, before_head(distance)?)))
            .find(|(_, block)| word(block, 0) == record::MAGIC)?;
        let header_blocks = word(&header, record::BUFFER_SIZE).div_ceil(record::BYTES_PER_HEADER).max(1);
        let body_blocks = word(&header, record::LEN).div_ceil(BLOCK_BYTES as u64);
        let is_unmount = distance == header_blocks + body_blocks
            && word(&header, record::OPERATIONS) == 1
            && before_head(body_blocks)?[record::OPERATION_FLAGS] & record::UNMOUNT != 0;
        is_unmount.then_some(header)
    }
}
