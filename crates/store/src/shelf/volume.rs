//! The format of volumes, which hold small shards back to back, and of their tables. No I/O.
//!
//! ```text
//! volume: (mark[8] shard_header body)*
//! table:  envelope(covered:u32 (offset:u32 shard_header)*)
//! ```

use cairn_core::{Result, ensure, envelope::Envelope, error};

use super::unless_damaged;
use crate::ShardHeader;

const TABLE: Envelope = Envelope { name: "volume table", magic: *b"CRNV", version: 1 };
const MARK_BYTES: usize = 8;
/// Where a record's body starts.
pub const PREFIX_BYTES: usize = MARK_BYTES + ShardHeader::BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VolumeName {
    /// Counts from 1. If two volumes hold a shard, the later one has the copy to use. Two may have one number.
    pub number: u32,
    /// Starts each record. It is random and never leaves the node, so a scan can find the next record after
    /// a damaged one, and no host can plant a record inside its shard.
    pub mark: u64,
}

impl VolumeName {
    pub fn file(self) -> String {
        format!("{:08x}-{:016x}.volume", self.number, self.mark)
    }

    pub fn table_file(self) -> String {
        format!("{:08x}-{:016x}.table", self.number, self.mark)
    }

    pub fn parse(file: &str) -> Option<Self> {
        let (number, mark) = file.strip_suffix(".volume")?.split_once('-')?;
        let name =
            Self { number: u32::from_str_radix(number, 16).ok()?, mark: u64::from_str_radix(mark, 16).ok()? };
        (name.number > 0 && name.file() == file).then_some(name)
    }

    pub fn record_prefix(self, header: &ShardHeader) -> Vec<u8> {
        [&self.mark.to_le_bytes()[..], &header.encode()].concat()
    }

    /// The whole records in `bytes`, which start at offset `start` of the volume.
    pub fn scan(self, bytes: &[u8], start: u32) -> Result<Vec<Record>> {
        let whole_record = |bytes: &[u8]| {
            let marked = bytes.strip_prefix(&self.mark.to_le_bytes());
            let Some((header, rest)) = marked.and_then(|record| record.split_at_checked(ShardHeader::BYTES))
            else {
                return Ok(None);
            };
            let is_whole = |header: &ShardHeader| {
                rest.get(..header.body_len()).is_some_and(|body| header.verify(body).is_ok())
            };
            unless_damaged(ShardHeader::decode(header)).map(|header| header.filter(is_whole))
        };
        let (mut records, mut at) = (Vec::new(), 0);
        while at < bytes.len() {
            let header = whole_record(&bytes[at..])?;
            records.extend(header.map(|header| Record { header, offset: start + at as u32 }));
            at += header.map_or(1, |header| record_bytes(&header) as usize);
        }
        Ok(records)
    }
}

pub fn record_bytes(header: &ShardHeader) -> u32 {
    (PREFIX_BYTES + header.body_len()) as u32
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Record {
    pub header: ShardHeader,
    pub offset: u32,
}

/// The shards that are still wanted in the first `covered` bytes of a volume. It spares a restart from reading
/// those bytes. Without it, removed shards come back, and nothing is lost.
#[derive(Debug, Default, PartialEq)]
pub struct Table {
    pub covered: u32,
    pub records: Vec<Record>,
}

impl Table {
    pub fn encode(&self) -> Vec<u8> {
        let mut body = self.covered.to_le_bytes().to_vec();
        for record in &self.records {
            body.extend(record.offset.to_le_bytes());
            body.extend(record.header.encode());
        }
        TABLE.wrap(&body)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let malformed = || error!(Corrupt, "{} is malformed", TABLE.name);
        let (covered, rest) = TABLE.open(bytes)?.split_first_chunk().ok_or_else(malformed)?;
        let (mut table, mut end) = (Self { covered: u32::from_le_bytes(*covered), records: Vec::new() }, 0);
        for entry in rest.chunks(size_of::<u32>() + ShardHeader::BYTES) {
            let (offset, header) = entry.split_first_chunk().ok_or_else(malformed)?;
            let record = Record { header: ShardHeader::decode(header)?, offset: u32::from_le_bytes(*offset) };
            ensure!(record.offset >= end, Corrupt, "{} has records that overlap", TABLE.name);
            end = record
                .offset
                .checked_add(record_bytes(&record.header))
                .filter(|&end| end <= table.covered)
                .ok_or_else(malformed)?;
            table.records.push(record);
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;
    use crate::shard::tests::{content, header};

    proptest! {
        #[test]
        fn damage_costs_a_scan_one_record_and_a_table_is_refused(lens in prop::collection::vec(1usize..300, 1..8), at: Index, flip in 1u8..) {
            let name = VolumeName { number: 1, mark: 0x1122_3344_5566_7788 };
            let (mut volume, mut records) = (Vec::new(), Vec::new());
            for len in lens {
                let header = header(1, 0, len);
                records.push(Record { header, offset: volume.len() as u32 });
                volume.extend(name.record_prefix(&header));
                volume.extend(header.frame(&content(len)));
            }
            let table = Table { covered: volume.len() as u32, records: records.clone() };
            let mut encoded = table.encode();
            assert_eq!(name.scan(&volume, 0).unwrap(), records);
            assert_eq!(Table::decode(&encoded), Ok(table));

            records.remove(records.partition_point(|record| record.offset as usize <= at.index(volume.len())) - 1);
            *at.get_mut(&mut volume) ^= flip;
            *at.get_mut(&mut encoded) ^= flip;
            assert_eq!(name.scan(&volume, 0).unwrap(), records);
            assert!(Table::decode(&encoded).is_err());
        }
    }
}
