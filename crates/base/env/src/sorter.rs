//! A sorted set of fixed-size records that spills to disk, so that RAM doesn't grow with the store.
//!
//! The file is scratch: it is never synced, and never read after a restart. Each block's checksum stays in
//! RAM, because a mark that rots on disk would get a live chunk deleted.

use std::{ops::Range, sync::Arc};

use cairn_core::{ChunkId, Result, ensure, envelope::checksum};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Disk, File};

/// The unit of reading. Small, since a lookup reads one block of every run.
const BLOCK_BYTES: usize = 4096;

/// Records must sort by their key first. Several may share a key.
pub trait Record: Copy + Ord + FromBytes + IntoBytes + Immutable + Send + Sync + 'static {
    fn key(&self) -> u64;
}

impl Record for u64 {
    fn key(&self) -> u64 {
        *self
    }
}

impl Record for [u64; 2] {
    #[inline]
    fn key(&self) -> u64 {
        self[0]
    }
}

/// The bytes of a [`ChunkId`].
impl Record for [u8; 32] {
    fn key(&self) -> u64 {
        ChunkId(*self).prefix()
    }
}

struct Block {
    first_key: u64,
    last_key: u64,
    checksum: u32,
}

/// A sorted stretch of the file.
struct Run {
    offset: u64,
    records: usize,
    blocks: Vec<Block>,
}

impl Run {
    fn blocks_between(&self, first_key: u64, last_key: u64) -> Range<usize> {
        self.blocks.partition_point(|block| block.last_key < first_key)
            ..self.blocks.partition_point(|block| block.first_key <= last_key)
    }
}

/// Every method may wait for the disk. Call [`Sorter::sort`] between adding and reading.
pub struct Sorter<T: Record> {
    disk: Arc<dyn Disk>,
    name: String,
    /// Tells its file from those of the sets that were taken out of it.
    generation: u64,
    file: Option<Arc<dyn File>>,
    runs: Vec<Run>,
    buffer: Vec<T>,
    buffer_limit: usize,
    is_sorted: bool,
}

impl<T: Record> Sorter<T> {
    const BLOCK_RECORDS: usize = BLOCK_BYTES / size_of::<T>();

    pub fn new(disk: Arc<dyn Disk>, name: String, buffer_bytes: usize) -> Self {
        let buffer_limit = (buffer_bytes / size_of::<T>()).max(2);
        Self {
            disk,
            name,
            generation: 0,
            file: None,
            runs: Vec::new(),
            buffer: Vec::new(),
            buffer_limit,
            is_sorted: true,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.buffer.is_empty()
    }

    pub fn add(&mut self, mut records: &[T]) -> Result<()> {
        while !records.is_empty() {
            let (now, later) = records.split_at(records.len().min(self.buffer_limit - self.buffer.len()));
            self.buffer.extend_from_slice(now);
            self.is_sorted = false;
            records = later;
            if self.buffer.len() == self.buffer_limit {
                self.sort();
                // If most were repeats, there is room to go on.
                if self.buffer.len() > self.buffer_limit / 2 {
                    self.spill()?;
                }
            }
        }
        Ok(())
    }

    pub fn sort(&mut self) {
        if !std::mem::replace(&mut self.is_sorted, true) {
            sort_distinct(&mut self.buffer);
        }
    }

    /// The distinct records whose keys lie from `first_key` to `last_key`, in order.
    pub fn between(&self, first_key: u64, last_key: u64) -> Result<Vec<T>> {
        let mut found = within(self.sorted_buffer(), first_key, last_key).to_vec();
        for run in &self.runs {
            let records = self.read(run, run.blocks_between(first_key, last_key))?;
            found.extend_from_slice(within(&records, first_key, last_key));
        }
        sort_distinct(&mut found);
        Ok(found)
    }

    /// The distinct records that have one of `keys`, in order. Sorted keys cost at most a read a block.
    pub fn find(&self, keys: &[u64]) -> Result<Vec<T>> {
        let buffer = self.sorted_buffer();
        let mut found: Vec<T> = keys.iter().flat_map(|&key| with_key(buffer, key)).copied().collect();
        for run in &self.runs {
            let (mut loaded, mut records) = (0..0, Vec::new());
            for &key in keys {
                let blocks = run.blocks_between(key, key);
                if !blocks.is_empty() && blocks != loaded {
                    records = self.read(run, blocks.clone())?;
                    loaded = blocks;
                }
                found.extend(with_key(&records, key));
            }
        }
        sort_distinct(&mut found);
        Ok(found)
    }

    /// The greatest record with this key. It reads one block of each run, however many records share the key.
    pub fn last_with(&self, key: u64) -> Result<Option<T>> {
        let last_in = |sorted: &[T]| {
            let until = sorted.partition_point(|record| record.key() <= key);
            sorted[..until].last().copied().filter(|record| record.key() == key)
        };
        let mut last = last_in(self.sorted_buffer());
        for run in &self.runs {
            let block = run.blocks_between(key, key).last().map_or(0..0, |block| block..block + 1);
            last = last.max(last_in(&self.read(run, block)?));
        }
        Ok(last)
    }

    /// About `limit` records at most from `first_key` on, and the key where the next page starts. Records
    /// that share a key come in one page.
    pub fn page(&self, first_key: u64, limit: usize) -> Result<(Vec<T>, Option<u64>)> {
        let share = limit / (self.runs.len() + 1);
        let buffered = within(self.sorted_buffer(), first_key, u64::MAX).get(share).map(Record::key);
        let spilled = self.runs.iter().filter_map(|run| {
            let first_block = run.blocks_between(first_key, u64::MAX).start;
            Some(run.blocks.get(first_block + share / Self::BLOCK_RECORDS)?.last_key)
        });
        let last_key = spilled.chain(buffered).min().unwrap_or(u64::MAX);
        Ok((self.between(first_key, last_key)?, last_key.checked_add(1)))
    }

    /// Takes all the records out, ready to read.
    pub fn take(&mut self) -> Self {
        let empty = Self::new(self.disk.clone(), self.name.clone(), self.buffer_limit * size_of::<T>());
        let mut taken = std::mem::replace(self, empty);
        self.generation = taken.generation + 1;
        taken.sort();
        taken
    }

    /// Frees the buffer of a set that is complete, unless it holds at most `tolerated_bytes`.
    pub fn shed(&mut self, tolerated_bytes: usize) -> Result<()> {
        self.sort();
        if self.buffer.as_bytes().len() > tolerated_bytes {
            self.spill()?;
        }
        self.buffer.shrink_to_fit();
        Ok(())
    }

    fn file_name(&self) -> String {
        format!("{}-{}", self.name, self.generation)
    }

    fn sorted_buffer(&self) -> &[T] {
        assert!(self.is_sorted, "{} was read before it was sorted", self.name);
        &self.buffer
    }

    fn spill(&mut self) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.disk.open_or_create(&self.file_name())?),
        };
        let offset = self.runs.last().map_or(0, |run| run.offset + (run.records * size_of::<T>()) as u64);
        file.write_at(self.buffer.as_bytes(), offset)?;
        let blocks = self.buffer.chunks(Self::BLOCK_RECORDS).map(|block| Block {
            first_key: block[0].key(),
            last_key: block[block.len() - 1].key(),
            checksum: checksum(block.as_bytes()),
        });
        self.runs.push(Run { offset, records: self.buffer.len(), blocks: blocks.collect() });
        self.buffer.clear();
        Ok(())
    }

    fn read(&self, run: &Run, blocks: Range<usize>) -> Result<Vec<T>> {
        let Some(file) = self.file.as_ref().filter(|_| !blocks.is_empty()) else { return Ok(Vec::new()) };
        let first = blocks.start * Self::BLOCK_RECORDS;
        let mut records = vec![T::new_zeroed(); run.records.min(blocks.end * Self::BLOCK_RECORDS) - first];
        file.read_at(records.as_mut_bytes(), run.offset + (first * size_of::<T>()) as u64)?;
        let sums = records.chunks(Self::BLOCK_RECORDS).map(|block| checksum(block.as_bytes()));
        ensure!(
            sums.eq(run.blocks[blocks].iter().map(|block| block.checksum)),
            Io,
            "the scratch file {} changed on disk; check this node's disk",
            self.name
        );
        Ok(records)
    }
}

impl<T: Record> Drop for Sorter<T> {
    fn drop(&mut self) {
        if self.file.take().is_some() {
            // The next start clears what is left.
            let _ = self.disk.remove(&self.file_name());
        }
    }
}

/// The stable sort merges stretches that are in order already, which is most of what it gets here.
fn sort_distinct<T: Ord>(records: &mut Vec<T>) {
    records.sort();
    records.dedup();
}

fn within<T: Record>(sorted: &[T], first_key: u64, last_key: u64) -> &[T] {
    let rest = &sorted[sorted.partition_point(|record| record.key() < first_key)..];
    &rest[..rest.partition_point(|record| record.key() <= last_key)]
}

/// Few records share a key, so a second bisection would only miss the cache.
fn with_key<T: Record>(sorted: &[T], key: u64) -> impl Iterator<Item = &T> {
    let rest = &sorted[sorted.partition_point(|record| record.key() < key)..];
    rest.iter().take_while(move |record| record.key() == key)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::OsDisk;

    impl Record for [u32; 2] {
        fn key(&self) -> u64 {
            self[0].into()
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn it_answers_as_a_set_in_ram_does(
            batches in vec(vec((0u32..300, 0u32..40).prop_map(<[u32; 2]>::from), 0..3000), 0..5),
            buffer_bytes in 800usize..20_000,
            keys in vec(0u64..310, 0..30),
            limit in 1usize..3000,
        ) {
            let folder = tempfile::tempdir().unwrap();
            let mut sorter = Sorter::new(OsDisk::at(folder.path()).unwrap(), "set".into(), buffer_bytes);
            batches.iter().for_each(|batch| sorter.add(batch).unwrap());
            sorter.sort();
            let all: BTreeSet<[u32; 2]> = batches.concat().into_iter().collect();

            let wanted = all.iter().filter(|record| keys.contains(&record.key()));
            assert!(sorter.find(&keys).unwrap().iter().eq(wanted));
            for &key in &keys {
                assert_eq!(sorter.last_with(key).unwrap().as_ref(), all.iter().rfind(|record| record.key() == key));
            }
            let (mut paged, mut next) = (Vec::new(), Some(0));
            while let Some(first_key) = next {
                let page;
                (page, next) = sorter.page(first_key, limit).unwrap();
                paged.extend(page);
            }
            assert!(paged.iter().eq(&all));
        }
    }

    #[test]
    fn the_last_of_many_records_with_one_key_is_found_without_reading_the_others() {
        let folder = tempfile::tempdir().unwrap();
        let disk = OsDisk::at(folder.path()).unwrap();
        let mut sorter = Sorter::new(disk.clone(), "set".into(), 16_000);
        sorter.add(&Vec::from_iter((0..1000).map(|number| [7u64, number]))).unwrap();
        sorter.sort();
        disk.open("set-0").unwrap().write_at(&[0xff], 41).unwrap();
        assert_eq!(sorter.last_with(7).unwrap(), Some([7, 999]));
    }

    #[test]
    fn a_rotten_block_is_an_error_and_never_a_missing_record() {
        let folder = tempfile::tempdir().unwrap();
        let disk = OsDisk::at(folder.path()).unwrap();
        let mut sorter = Sorter::new(disk.clone(), "set".into(), 800);
        sorter.add(&Vec::from_iter(0u64..1000)).unwrap();
        sorter.sort();
        disk.open("set-0").unwrap().write_at(&[0xff], 40).unwrap();
        assert!(sorter.find(&[5]).is_err() && sorter.between(0, 9).is_err());
        drop(sorter);
        assert!(disk.list().unwrap().is_empty());
    }
}
