//! The format of volumes, which hold shards back to back, and of their tables. No I/O.
//!
//! ```text
//! volume: (mark[8] shard_header body)*
//! table:  envelope(covered (offset shard_header)*), with numbers of 32 bits in version 1 and of 64 in version 2
//! ```

use std::ops::Range;

use cairn_core::{Result, ensure, envelope::Envelope, error};
use cairn_store_client::ShardHeader;

use super::failures::unless_damaged;

const TABLE: Envelope = Envelope { name: "volume table", magic: *b"CRNV", version: 2 };
const MARK_BYTES: usize = 8;
/// Where a record's body starts.
pub const PREFIX_BYTES: usize = MARK_BYTES + ShardHeader::BYTES;
/// From this size on, a removed shard's space is given back by punching a hole, and no neighbour is copied for it.
const LARGE_BYTES: usize = 256 << 10;
/// A file system frees only whole blocks.
const BLOCK_BYTES: u64 = 4 << 10;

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

    /// The records in `bytes`, each with whether it is whole. One that isn't has some sound block, and may overlap the next.
    /// The bytes start at offset `start` of a volume of `len` bytes. If the volume goes on,
    /// it also gives the stretch that the next call must at least be given.
    pub fn scan(self, bytes: &[u8], start: u64, len: u64) -> Result<(Vec<Scanned>, Option<Range<u64>>)> {
        let (mut records, mut at, mark) = (Vec::new(), 0, self.mark.to_le_bytes());
        while let Some(skipped) = bytes[at..].windows(PREFIX_BYTES).position(|it| it.starts_with(&mark)) {
            at += skipped;
            let header = unless_damaged(ShardHeader::decode(&bytes[at + MARK_BYTES..at + PREFIX_BYTES]))?;
            let record = header.map(|header| Record { header, offset: start + at as u64 });
            if let Some(record) = record.filter(|record| record.end() <= len) {
                let Some(body) = bytes[at + PREFIX_BYTES..].get(..record.header.body_len()) else {
                    return Ok((records, Some(record.offset..record.end())));
                };
                if record.header.verify(body).is_ok() {
                    records.push((record, true));
                    at += PREFIX_BYTES + body.len();
                    continue;
                }
                records.extend(record.header.has_sound_block(body).then_some((record, false)));
            }
            at += 1;
        }
        let end = start + bytes.len() as u64;
        let unseen = start + at.max(bytes.len().saturating_sub(PREFIX_BYTES - 1)) as u64;
        Ok((records, (end < len).then_some(unseen..end + 1)))
    }
}

pub fn record_bytes(header: &ShardHeader) -> u64 {
    (PREFIX_BYTES + header.body_len()) as u64
}

pub fn is_large(header: &ShardHeader) -> bool {
    header.body_len() >= LARGE_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Record {
    pub header: ShardHeader,
    pub offset: u64,
}

/// A record, and whether all its blocks are sound.
pub type Scanned = (Record, bool);

impl Record {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(record_bytes(&self.header))
    }
}

/// The shards that are still wanted in the first `covered` bytes of a volume. It spares a restart from reading
/// those bytes. Without it, removed shards come back, and nothing is lost.
#[derive(Debug, Default, PartialEq)]
pub struct Table {
    pub covered: u64,
    pub records: Vec<Record>,
}

impl Table {
    /// Only level 2 has volumes that need version 2.
    pub fn encode(&self) -> Vec<u8> {
        let version = if u32::try_from(self.covered).is_ok() { 1 } else { 2 };
        let width = number_bytes(version);
        let mut body = self.covered.to_le_bytes()[..width].to_vec();
        for record in &self.records {
            body.extend(&record.offset.to_le_bytes()[..width]);
            body.extend(record.header.encode());
        }
        TABLE.at(version).wrap(&body)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let malformed = || error!(Corrupt, "{} is malformed", TABLE.name);
        let (version, body) = TABLE.open_versioned(bytes)?;
        let width = number_bytes(version);
        let number = |bytes: &[u8]| bytes.iter().rfold(0, |high, &byte| high << 8 | u64::from(byte));
        let (covered, rest) = body.split_at_checked(width).ok_or_else(malformed)?;
        let (mut table, mut end) = (Self { covered: number(covered), records: Vec::new() }, 0);
        for entry in rest.chunks(width + ShardHeader::BYTES) {
            let (offset, header) = entry.split_at_checked(width).ok_or_else(malformed)?;
            let record = Record { header: ShardHeader::decode(header)?, offset: number(offset) };
            ensure!(record.offset >= end, Corrupt, "{} has records that overlap", TABLE.name);
            end = Some(record.end()).filter(|&end| end <= table.covered).ok_or_else(malformed)?;
            table.records.push(record);
        }
        Ok(table)
    }

    pub fn live_bytes(&self) -> u64 {
        self.records.iter().map(|record| record_bytes(&record.header)).sum()
    }

    /// The runs of whole blocks that hold nothing wanted.
    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [0].into_iter().chain(self.records.iter().map(Record::end));
        let ends = self.records.iter().map(|record| record.offset).chain([self.covered]);
        starts
            .zip(ends)
            .map(|(start, end)| start.next_multiple_of(BLOCK_BYTES)..end - end % BLOCK_BYTES)
            .filter(|gap| !gap.is_empty())
    }

    /// The table of the volume's first `len` bytes. No record may lie across that point.
    pub fn up_to(&self, len: u64) -> Self {
        let records = self.records.iter().copied().take_while(|record| record.offset < len).collect();
        Self { covered: self.covered.min(len), records }
    }

    /// The gaps, less the blocks that `spared` touches. That is in order.
    pub fn gaps_around(&self, spared: &[Range<u64>]) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        for Range { mut start, end } in self.gaps() {
            for stretch in spared.iter().filter(|stretch| stretch.start < end) {
                gaps.push(start..stretch.start - stretch.start % BLOCK_BYTES);
                start = start.max(stretch.end.next_multiple_of(BLOCK_BYTES));
            }
            gaps.push(start..end);
        }
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    pub fn gap_bytes(&self) -> u64 {
        self.gaps().map(|gap| gap.end - gap.start).sum()
    }
}

fn number_bytes(version: u8) -> usize {
    if version == 1 { size_of::<u32>() } else { size_of::<u64>() }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;
    use crate::samples::{content, header};

    fn scan(name: VolumeName, volume: &[u8], window: u64) -> Vec<Record> {
        let (len, mut all, mut next) = (volume.len() as u64, Vec::new(), Some(0..0));
        while let Some(Range { start, end }) = next {
            let found;
            let bytes = &volume[start as usize..end.max(start + window).min(len) as usize];
            (found, next) = name.scan(bytes, start, len).unwrap();
            all.extend(found.into_iter().map(|(record, _)| record));
        }
        all
    }

    #[test]
    fn only_a_volume_too_long_for_level_1_gets_a_table_of_version_2() {
        for (offset, version) in [(1 << 31, 1), (1 << 34, 2)] {
            let table =
                Table { covered: offset + 9000, records: vec![Record { header: header(1, 0, 10), offset }] };
            assert_eq!(table.encode()[4], version);
            assert_eq!(table.gaps().collect::<Vec<_>>(), [0..offset, offset + 4096..offset + 8192]);
            assert_eq!(Table::decode(&table.encode()), Ok(table));
        }
    }

    proptest! {
        #[test]
        fn damage_costs_a_scan_one_record_and_a_table_is_refused(lens in prop::collection::vec(1usize..300, 1..8), at: Index, flip in 1u8.., window in 1u64..3000) {
            let name = VolumeName { number: 1, mark: 0x1122_3344_5566_7788 };
            let (mut volume, mut records) = (Vec::new(), Vec::new());
            for len in lens {
                let header = header(1, 0, len);
                records.push(Record { header, offset: volume.len() as u64 });
                volume.extend(name.record_prefix(&header));
                volume.extend(header.frame(&content(len)));
            }
            let table = Table { covered: volume.len() as u64, records: records.clone() };
            let mut encoded = table.encode();
            assert_eq!(scan(name, &volume, window), records);
            assert_eq!(Table::decode(&encoded), Ok(table));

            records.remove(records.partition_point(|record| record.offset as usize <= at.index(volume.len())) - 1);
            *at.get_mut(&mut volume) ^= flip;
            *at.get_mut(&mut encoded) ^= flip;
            assert_eq!(scan(name, &volume, window), records);
            assert!(Table::decode(&encoded).is_err());
        }
    }
}
