//! Finds the inodes whose places on the device may lag behind XFS's memory. Each is named between the log's tail and head.
//!
//! Waiting for the tail to pass would take half a minute, and prove too little: an inode that keeps changing moves along
//! the log without being written. The offsets are those of the kernel's `xlog_rec_header`, `xlog_op_header` and
//! `xfs_inode_log_format`.

use std::{fs, ops::Range};

use rustc_hash::FxHashMap;

use super::{
    Device,
    reading::{ALIGNMENT, BATCH_BYTES},
    xfs::{Layout, long, word},
};
use crate::{Inodes, Why, field, volume::Volume};

const BLOCK_BYTES: usize = 512;

mod record {
    pub const MAGIC: u64 = 0xfeed_babe;
    pub const VERSION: usize = 8;
    pub const LEN: usize = 12;
    pub const PLACE: usize = 16;
    pub const OPERATIONS: usize = 40;
    pub const BUFFER_BYTES: usize = 320;
    /// Each block of the body begins with the cycle. The word that belongs there is kept in the first header, or a later one.
    pub const KEPT_WORDS: [usize; 2] = [44, 4];
    pub const BLOCKS_PER_HEADER: usize = 64;
    pub const MOST_BYTES: usize = 256 << 10;
}

mod operation {
    use std::ops::Range;

    pub const HEADER_BYTES: usize = 12;
    pub const LEN: usize = 4;
    pub const FLAGS: usize = 9;
    pub const GOES_ON: u8 = 4;
    pub const WENT_ON: u8 = 8;
    /// These two are in the kernel's own byte order.
    pub const INODE_KIND: u16 = 0x123b;
    pub const INODE: Range<usize> = 16..24;
}

/// The volume must just have been synced. Returns the bytes read too.
pub(super) fn lagging_inodes(
    volume: &Volume,
    device: &impl Device,
    layout: &Layout,
) -> Result<(Inodes, u64), Why> {
    let name = volume.device_name()?;
    let place = |end: &str| {
        let path = format!("/sys/fs/xfs/{name}/log/log_{end}_lsn");
        let text = fs::read_to_string(&path).map_err(Why::cannot(&format!("read {path}")))?;
        let place =
            text.trim().split_once(':').and_then(|(cycle, block)| cycle.parse().ok().zip(block.parse().ok()));
        place.ok_or_else(|| Why::damaged(&path))
    };
    // An inode's newest record lies before any head that is read later than the tail.
    let (tail, head) = (place("tail")?, place("head")?);
    // The records just before the head may still be on their way.
    volume.sync()?;
    inodes_between(device, &layout.log, tail, head)
}

/// `log` is in bytes. The tail and the head are each a cycle of that ring, and a block in it.
pub fn inodes_between(
    device: &impl Device,
    log: &Range<u64>,
    tail: (u32, u32),
    head: (u32, u32),
) -> Result<(Inodes, u64), Why> {
    let damaged = || Why::Failed("XFS's log has been overwritten, or can't be understood".into());
    let blocks = (log.end - log.start) / BLOCK_BYTES as u64;
    let count = |(cycle, block): (u32, u32)| u64::from(cycle).checked_mul(blocks)?.checked_add(block.into());
    let (tail, head) = count(tail).zip(count(head)).ok_or_else(damaged)?;
    if head.checked_sub(tail).is_none_or(|len| len > blocks) {
        return Err(damaged());
    }
    let mut ring = Ring {
        device,
        start: log.start,
        blocks,
        next: tail,
        head,
        room: Vec::new(),
        ahead: Vec::new(),
        taken: 0,
    };
    let (mut inodes, mut unfinished) = (Inodes::new(), FxHashMap::default());
    while ring.next < head {
        let (body, operations) = ring.record()?.ok_or_else(damaged)?;
        note_inodes(&body, operations, &mut unfinished, &mut inodes).ok_or_else(damaged)?;
    }
    Ok((inodes, (head - tail) * BLOCK_BYTES as u64))
}

/// Data that merely looks like an inode's record costs a needless visit.
fn note_inodes(
    mut body: &[u8],
    count: u64,
    unfinished: &mut FxHashMap<u64, Vec<u8>>,
    inodes: &mut Inodes,
) -> Option<()> {
    for _ in 0..count {
        let (header, rest) = body.split_at_checked(operation::HEADER_BYTES)?;
        let (bytes, rest) = rest.split_at_checked(word(header, operation::LEN) as usize)?;
        let (transaction, flags) = (word(header, 0), header[operation::FLAGS]);
        body = rest;
        let mut joined;
        let mut start = &bytes[..bytes.len().min(operation::INODE.end)];
        if flags & operation::WENT_ON != 0 {
            // What began before the tail has been written to its place.
            let Some(earlier) = unfinished.remove(&transaction) else { continue };
            joined = [&earlier, start].concat();
            joined.truncate(operation::INODE.end);
            start = &joined;
        }
        if flags & operation::GOES_ON != 0 {
            unfinished.insert(transaction, start.into());
        } else if start.len() == operation::INODE.end
            && u16::from_ne_bytes(field(start, 0)) == operation::INODE_KIND
        {
            inodes.insert(u64::from_ne_bytes(field(start, operation::INODE.start)));
        }
    }
    Some(())
}

/// Blocks are counted through all cycles.
struct Ring<'a, D> {
    device: &'a D,
    start: u64,
    blocks: u64,
    next: u64,
    head: u64,
    room: Vec<u8>,
    ahead: Vec<u8>,
    taken: usize,
}

impl<D: Device> Ring<'_, D> {
    /// The next block, with the cycle in which it should have been written. `None` at the head.
    fn block(&mut self) -> Result<Option<(&[u8], u64)>, Why> {
        if self.next >= self.head {
            return Ok(None);
        }
        let (cycle, within) = (self.next / self.blocks, self.next % self.blocks);
        if self.taken == self.ahead.len() {
            let offset = self.start + within * BLOCK_BYTES as u64;
            let blocks =
                (self.blocks - within).min(self.head - self.next).min((BATCH_BYTES / BLOCK_BYTES) as u64);
            let (skipped, len) = (offset as usize % ALIGNMENT, blocks as usize * BLOCK_BYTES);
            let whole = (skipped + len).next_multiple_of(ALIGNMENT);
            let bytes = self.device.read_aligned(offset - skipped as u64, whole, &mut self.room)?;
            bytes[skipped..][..len].clone_into(&mut self.ahead);
            self.taken = 0;
        }
        (self.next, self.taken) = (self.next + 1, self.taken + BLOCK_BYTES);
        Ok(Some((&self.ahead[self.taken - BLOCK_BYTES..self.taken], cycle)))
    }

    /// The body of the next record, and the number of its operations. `None` if any of its blocks is of another cycle.
    fn record(&mut self) -> Result<Option<(Vec<u8>, u64)>, Why> {
        let within = self.next % self.blocks;
        let Some((first, cycle)) = self.block()? else { return Ok(None) };
        let [len, buffer_bytes] = [record::LEN, record::BUFFER_BYTES].map(|at| word(first, at) as usize);
        if (word(first, 0), word(first, record::VERSION)) != (record::MAGIC, 2)
            || long(first, record::PLACE) != cycle << 32 | within
            || len > buffer_bytes
            || buffer_bytes > record::MOST_BYTES
        {
            return Ok(None);
        }
        let headers = buffer_bytes.div_ceil(record::BLOCKS_PER_HEADER * BLOCK_BYTES).max(1);
        let (operations, mut bytes) = (word(first, record::OPERATIONS), first.to_vec());
        for _ in 1..headers + len.div_ceil(BLOCK_BYTES) {
            match self.block()? {
                Some((block, cycle)) if word(block, 0) == cycle => bytes.extend(block),
                _ => return Ok(None),
            }
        }
        let mut body = bytes.split_off(headers * BLOCK_BYTES);
        for (number, block) in body.chunks_mut(BLOCK_BYTES).enumerate() {
            let (header, slot) = (number / record::BLOCKS_PER_HEADER, number % record::BLOCKS_PER_HEADER);
            let kept = header * BLOCK_BYTES + record::KEPT_WORDS[header.min(1)] + 4 * slot;
            block[..4].copy_from_slice(&field::<4>(&bytes, kept));
        }
        body.truncate(len);
        Ok(Some((body, operations)))
    }
}

#[test]
fn an_inode_is_found_wherever_its_record_is_split() {
    let item = [&operation::INODE_KIND.to_ne_bytes()[..], &[0; 14], &77u64.to_ne_bytes(), &[0; 32]].concat();
    let part = |transaction: u32, flags: u8, bytes: &[u8]| {
        [&transaction.to_be_bytes()[..], &(bytes.len() as u32).to_be_bytes(), &[0, flags, 0, 0], bytes]
            .concat()
    };
    for cut in 0..item.len() {
        let (mut unfinished, mut inodes) = (FxHashMap::default(), Inodes::new());
        let parts = [
            part(1, operation::GOES_ON, &item[..cut]),
            part(2, operation::WENT_ON, &item.iter().map(|byte| byte & !1).collect::<Vec<_>>()),
            part(1, operation::WENT_ON, &item[cut..]),
        ];
        parts.iter().for_each(|body| note_inodes(body, 1, &mut unfinished, &mut inodes).unwrap());
        assert_eq!(Vec::from_iter(inodes), [77], "cut at {cut}");
    }
}
