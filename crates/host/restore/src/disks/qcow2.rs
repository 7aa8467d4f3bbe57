//! Writes a qcow2 image of version 3 in one pass, as QEMU's `docs/interop/qcow2.rst` specifies it.
//!
//! The header is followed by the guest's clusters in order, with each L2 table behind its clusters. The L1 table and the
//! reference counts come last. Every cluster of the file is used exactly once.

use std::{fs::File, io, os::unix::fs::FileExt};

const CLUSTER_BITS: u32 = 16;
pub const CLUSTER_BYTES: u64 = 1 << CLUSTER_BITS;
const TABLE_ENTRIES: u64 = CLUSTER_BYTES / 8;
/// A reference count has 16 bits.
const COUNT_ORDER: u32 = 4;
const COUNTS_IN_BLOCK: u64 = CLUSTER_BYTES / 2;
/// Marks an entry whose cluster has a reference count of one.
const COPIED: u64 = 1 << 63;
/// QEMU opens no L1 table of over 32 MiB.
const MOST_BYTES: u64 = (4 << 20) * TABLE_ENTRIES * CLUSTER_BYTES;
const SECTOR_BYTES: u64 = 512;
const HEADER_BYTES: u32 = 104;

pub struct Qcow2 {
    size: u64,
    /// The length of the file so far.
    end: u64,
    first_level: Vec<u64>,
    /// The L2 table that is being filled, with its index in the L1 table.
    table: Option<(usize, Vec<u64>)>,
}

impl Qcow2 {
    pub fn new(size: u64) -> io::Result<Self> {
        if size > MOST_BYTES {
            return Err(io::Error::other("qcow2 holds at most 2 PiB; restore it as raw"));
        }
        let first_level = vec![0; size.div_ceil(TABLE_ENTRIES * CLUSTER_BYTES).max(1) as usize];
        Ok(Self { size: size.next_multiple_of(SECTOR_BYTES), end: CLUSTER_BYTES, first_level, table: None })
    }

    /// Adds whole clusters at the guest's `offset`, which lies behind all that were added before.
    pub fn add(&mut self, file: &File, offset: u64, clusters: &[u8]) -> io::Result<()> {
        let start = self.append(file, clusters)?;
        for number in 0..clusters.len() as u64 / CLUSTER_BYTES {
            let cluster = offset / CLUSTER_BYTES + number;
            let index = (cluster / TABLE_ENTRIES) as usize;
            if self.table.as_ref().is_some_and(|(open, _)| *open != index) {
                self.close_table(file)?;
            }
            let (_, table) = self.table.get_or_insert_with(|| (index, vec![0; TABLE_ENTRIES as usize]));
            table[(cluster % TABLE_ENTRIES) as usize] = COPIED | (start + number * CLUSTER_BYTES);
        }
        Ok(())
    }

    pub fn finish(mut self, file: &File) -> io::Result<()> {
        self.close_table(file)?;
        let first_level = self.append(file, &encode(&self.first_level))?;
        // The blocks of counts, and their table, must be counted too.
        let (used, mut blocks) = (self.end / CLUSTER_BYTES, 1u64);
        let total = |blocks: u64| used + blocks + blocks.div_ceil(TABLE_ENTRIES);
        while total(blocks) > blocks * COUNTS_IN_BLOCK {
            blocks += 1;
        }
        let counts = self.append(file, &1u16.to_be_bytes().repeat(total(blocks) as usize))?;
        let count_table = Vec::from_iter((0..blocks).map(|block| counts + block * CLUSTER_BYTES));
        let count_table = self.append(file, &encode(&count_table))?;
        file.set_len(self.end)?;

        // The fields that are left at zero are the backing file, encryption, snapshots and features.
        let mut header = [0; HEADER_BYTES as usize];
        let mut set = |at: usize, field: &[u8]| header[at..at + field.len()].copy_from_slice(field);
        set(0, b"QFI\xfb");
        set(4, &3u32.to_be_bytes());
        set(20, &CLUSTER_BITS.to_be_bytes());
        set(24, &self.size.to_be_bytes());
        set(36, &(self.first_level.len() as u32).to_be_bytes());
        set(40, &first_level.to_be_bytes());
        set(48, &count_table.to_be_bytes());
        set(56, &(blocks.div_ceil(TABLE_ENTRIES) as u32).to_be_bytes());
        set(96, &COUNT_ORDER.to_be_bytes());
        set(100, &HEADER_BYTES.to_be_bytes());
        file.write_all_at(&header, 0)
    }

    fn close_table(&mut self, file: &File) -> io::Result<()> {
        if let Some((index, table)) = self.table.take() {
            self.first_level[index] = COPIED | self.append(file, &encode(&table))?;
        }
        Ok(())
    }

    /// Returns where it has put them.
    fn append(&mut self, file: &File, bytes: &[u8]) -> io::Result<u64> {
        let start = self.end;
        file.write_all_at(bytes, start)?;
        self.end += (bytes.len() as u64).next_multiple_of(CLUSTER_BYTES);
        Ok(start)
    }
}

fn encode(table: &[u64]) -> Vec<u8> {
    table.iter().flat_map(|entry| entry.to_be_bytes()).collect()
}
