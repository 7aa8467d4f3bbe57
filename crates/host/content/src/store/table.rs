//! A sorted set of rows that stays in the cache's folder, so that opening it and adding to it cost only what is new.
//!
//! The rows lie in *runs*, which are files that never change. A *manifest* names the runs, and has the latest rows and a note
//! of the table's owner. It is replaced by a rename. Nothing is synced: whatever a crash tears fails its checksum, so damage is
//! an error and never a missing row.
//!
//! ```text
//! run:  (key:u64 value:u64)* envelope((first_key:u64 checksum:u64)*)    one pair for each block of rows
//! ```

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::{self, File},
    io::{self, BufWriter, Write},
    num::NonZeroU64,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use cairn_core::envelope::{Envelope, checksum};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::TempPath;
use zerocopy::IntoBytes;

use crate::limit::Limit;

const MANIFEST: Envelope = Envelope { name: "manifest of a cached table", magic: *b"CRTM", version: 1 };
const BLOCKS: Envelope = Envelope { name: "blocks of a cached table", magic: *b"CRTB", version: 1 };
const ROW_BYTES: usize = size_of::<Row>();
const BLOCK_ROWS: usize = 4096 / ROW_BYTES;
/// They take 8 MiB.
const ROWS_IN_MEMORY: Limit<usize> = Limit { usual: 1 << 19, small: 512 };
const ROWS_IN_MANIFEST: Limit<usize> = Limit { usual: 1 << 13, small: 64 };
/// A saved run is this many times as long as all later ones together, so a lookup reads few blocks.
const GROWTH: u64 = 4;
/// Each run keeps a descriptor open.
const MOST_RUNS: usize = 96;
/// So many blocks are asked of the disk at once.
const BLOCKS_AHEAD: usize = 256;
const BLOCKS_PER_MERGED_READ: usize = 16;

/// A key and a value. Several rows may share a key.
pub type Row = [u64; 2];

/// Call [`Table::sort`] between adding and reading.
pub struct Table {
    path: PathBuf,
    /// The oldest comes first.
    runs: Vec<Run>,
    latest: Vec<Row>,
}

struct Run {
    name: String,
    file: File,
    rows: u64,
    /// The first key and the checksum of each block.
    blocks: Vec<Row>,
    /// It removes the file, unless a manifest names that.
    draft: Mutex<Option<TempPath>>,
}

#[derive(Serialize, Deserialize)]
struct Manifest<Note> {
    runs: Vec<(String, u64)>,
    latest: Vec<Row>,
    note: Note,
}

impl Table {
    /// An empty table. Saving it replaces the one at `path`.
    pub fn new(path: PathBuf) -> Self {
        Self { path, runs: Vec::new(), latest: Vec::new() }
    }

    pub fn open<Note: DeserializeOwned>(path: PathBuf) -> io::Result<(Self, Note)> {
        let Manifest { runs, latest, note } = MANIFEST.decode(&fs::read(&path)?).map_err(io::Error::other)?;
        let runs = runs.into_iter().map(|(name, rows)| Run::open(&path.with_file_name(&name), name, rows));
        Ok((Self { runs: runs.collect::<io::Result<_>>()?, path, latest }, note))
    }

    /// A row that was added several times may count more than once.
    pub fn rows(&self) -> u64 {
        self.runs.iter().map(|run| run.rows).sum::<u64>() + self.latest.len() as u64
    }

    pub fn add(&mut self, row: Row) -> io::Result<()> {
        if self.latest.len() >= ROWS_IN_MEMORY.get() {
            self.spill()?;
        }
        self.latest.push(row);
        Ok(())
    }

    /// The stable sort merges stretches that are in order already.
    pub fn sort(&mut self) {
        self.latest.sort();
        self.latest.dedup();
    }

    /// Like [`Self::sort`], and leaves so few runs that lookups are quick.
    pub fn settle(&mut self) -> io::Result<()> {
        self.sort();
        let later = |first: usize| self.runs[first + 1..].iter().map(|run| run.rows).sum::<u64>();
        let first = (0..self.runs.len()).find(|&first| self.runs[first].rows < GROWTH * later(first));
        first.map_or(Ok(()), |first| self.merge_from(first))
    }

    /// Also removes the runs that the table no longer has. Another process that has them open can still read them.
    pub fn save(&mut self, note: &impl Serialize) -> io::Result<()> {
        if self.latest.len() > ROWS_IN_MANIFEST.get() {
            self.spill()?;
            self.latest.shrink_to_fit();
        }
        self.settle()?;
        let runs = self.runs.iter().map(|run| (run.name.clone(), run.rows)).collect();
        let mut draft = self.draft()?;
        draft.write_all(&MANIFEST.encode(&Manifest { runs, latest: self.latest.clone(), note }))?;
        draft.persist(&self.path)?;
        for draft in self.runs.iter().filter_map(|run| run.draft.lock().take()) {
            draft.keep()?;
        }
        let prefix = self.prefix();
        for entry in fs::read_dir(self.folder())?.flatten() {
            let name = entry.file_name().into_string().unwrap_or_default();
            if name.starts_with(&prefix) && self.runs.iter().all(|run| run.name != name) {
                fs::remove_file(entry.path()).ok();
            }
        }
        Ok(())
    }

    /// The greatest value with this key in the latest run that has one.
    pub fn latest_value(&self, key: u64) -> io::Result<Option<u64>> {
        let until = |rows: &[Row]| rows.partition_point(|row| row[0] <= key).checked_sub(1);
        let last_in = |rows: &[Row]| Some(rows[until(rows)?]).filter(|row| row[0] == key).map(|row| row[1]);
        let mut found = last_in(&self.latest);
        for run in self.runs.iter().rev() {
            if found.is_none()
                && let Some(block) = until(&run.blocks)
            {
                found = last_in(&run.read(block, 1)?);
            }
        }
        Ok(found)
    }

    /// Visits the rows whose keys lie in any of the `ranges`, which include both their ends and must be in order. It stops
    /// once `visit` returns `false`.
    pub fn each_within(&self, ranges: &[[u64; 2]], mut visit: impl FnMut(Row) -> bool) -> io::Result<()> {
        if !ranges.iter().flat_map(|&range| within(&self.latest, range)).all(|&row| visit(row)) {
            return Ok(());
        }
        for run in &self.runs {
            let wanted =
                || ranges.iter().flat_map(|&range| run.blocks_within(range).map(move |it| (it, range)));
            let mut ahead = Vec::from_iter(wanted().map(|(block, _)| block));
            ahead.dedup();
            let mut ahead = ahead[1.min(ahead.len())..].iter();
            ahead.by_ref().take(BLOCKS_AHEAD).for_each(|&block| run.ask_for(block));
            let (mut number, mut rows) = (None, Vec::new());
            for (block, range) in wanted() {
                if number.replace(block) != Some(block) {
                    ahead.next().inspect(|&&block| run.ask_for(block));
                    rows = run.read(block, 1)?;
                }
                if !within(&rows, range).iter().all(|&row| visit(row)) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Has the kernel read the runs in order, as far as `most_bytes` reach.
    pub fn prefetch(&self, mut most_bytes: u64) {
        for run in self.runs.iter().rev() {
            let bytes = most_bytes.min(run.rows * ROW_BYTES as u64);
            cairn_source::prefetch::request(&run.file, 0..bytes);
            most_bytes -= bytes;
        }
    }

    fn folder(&self) -> &Path {
        self.path.parent().expect("a table is inside a folder")
    }

    fn prefix(&self) -> String {
        format!("{}-", self.path.file_name().unwrap_or_default().display())
    }

    fn draft(&self) -> io::Result<tempfile::NamedTempFile> {
        tempfile::Builder::new().prefix(&self.prefix()).rand_bytes(12).tempfile_in(self.folder())
    }

    fn spill(&mut self) -> io::Result<()> {
        self.sort();
        let run = self.write(self.latest.iter().copied().map(Ok))?;
        self.runs.push(run);
        self.latest.clear();
        if self.runs.len() >= MOST_RUNS {
            // The runs that an earlier merge has made are left as they are, while that makes room.
            let is_short = |run: &Run| run.rows <= ROWS_IN_MEMORY.get() as u64;
            let first = self.runs.iter().position(is_short).filter(|&first| first < MOST_RUNS / 2);
            self.merge_from(first.unwrap_or(0))?;
        }
        Ok(())
    }

    fn merge_from(&mut self, first: usize) -> io::Result<()> {
        let mut sources = Vec::from_iter(self.runs[first..].iter().map(Run::all));
        let mut heads = BinaryHeap::new();
        for (number, source) in sources.iter_mut().enumerate() {
            heads.extend(source.next().transpose()?.map(|row| Reverse((row, number))));
        }
        let merged = std::iter::from_fn(|| {
            let mut head = heads.peek_mut()?;
            let Reverse((row, number)) = *head;
            match sources[number].next() {
                Some(Ok(next)) => *head = Reverse((next, number)),
                Some(Err(cause)) => return Some(Err(cause)),
                None => drop(std::collections::binary_heap::PeekMut::pop(head)),
            }
            Some(Ok(row))
        });
        let run = self.write(merged)?;
        drop(sources);
        self.runs.splice(first.., [run]);
        Ok(())
    }

    fn write(&self, sorted: impl Iterator<Item = io::Result<Row>>) -> io::Result<Run> {
        let (file, draft) = self.draft()?.into_parts();
        let mut writer = BufWriter::with_capacity(256 << 10, &file);
        let (mut blocks, mut block, mut rows, mut last) = (Vec::new(), Vec::new(), 0, None);
        let mut end_block = |block: &mut Vec<Row>| {
            blocks.extend(block.first().map(|first| [first[0], checksum(block.as_bytes()).into()]));
            writer.write_all(block.as_bytes()).map(|()| block.clear())
        };
        for row in sorted {
            let row = row?;
            if last.replace(row) != Some(row) {
                block.push(row);
                rows += 1;
            }
            if block.len() == BLOCK_ROWS {
                end_block(&mut block)?;
            }
        }
        end_block(&mut block)?;
        writer.write_all(&BLOCKS.wrap(blocks.as_bytes()))?;
        writer.into_inner()?;
        fadvise(&file, 0, None, Advice::Random).ok();
        let name = draft.file_name().unwrap_or_default().to_string_lossy().into();
        Ok(Run { name, file, rows, blocks, draft: Some(draft).into() })
    }
}

impl Run {
    fn open(path: &Path, name: String, rows: u64) -> io::Result<Self> {
        let (file, start) = (File::open(path)?, rows * ROW_BYTES as u64);
        let count = rows.div_ceil(BLOCK_ROWS as u64) as usize;
        let mut list = vec![0; BLOCKS.wrap(&[]).len() + count * ROW_BYTES];
        file.read_exact_at(&mut list, start)?;
        let mut blocks = vec![[0; 2]; count];
        let listed = BLOCKS.open(&list).map_err(io::Error::other)?;
        blocks.as_mut_bytes().copy_from_slice(listed);
        fadvise(&file, 0, None, Advice::Random).ok();
        Ok(Self { name, file, rows, blocks, draft: None.into() })
    }

    fn blocks_within(&self, [first, last]: [u64; 2]) -> std::ops::Range<usize> {
        self.blocks.partition_point(|block| block[0] < first).saturating_sub(1)
            ..self.blocks.partition_point(|block| block[0] <= last)
    }

    fn ask_for(&self, block: usize) {
        let bytes = (BLOCK_ROWS * ROW_BYTES) as u64;
        fadvise(&self.file, block as u64 * bytes, NonZeroU64::new(bytes), Advice::WillNeed).ok();
    }

    fn read(&self, block: usize, count: usize) -> io::Result<Vec<Row>> {
        let first = (block * BLOCK_ROWS) as u64;
        let mut rows = vec![[0; 2]; (self.rows - first).min((count * BLOCK_ROWS) as u64) as usize];
        self.file.read_exact_at(rows.as_mut_bytes(), first * ROW_BYTES as u64)?;
        let mut pairs = rows.chunks(BLOCK_ROWS).zip(&self.blocks[block..]);
        match pairs.all(|(rows, listed)| u64::from(checksum(rows.as_bytes())) == listed[1]) {
            true => Ok(rows),
            false => Err(io::Error::other(format!("{} is damaged", self.name))),
        }
    }

    fn all(&self) -> impl Iterator<Item = io::Result<Row>> {
        (0..self.blocks.len()).step_by(BLOCKS_PER_MERGED_READ).flat_map(|block| {
            let (rows, error) = match self.read(block, BLOCKS_PER_MERGED_READ) {
                Ok(rows) => (rows, None),
                Err(cause) => (Vec::new(), Some(Err(cause))),
            };
            rows.into_iter().map(Ok).chain(error)
        })
    }
}

fn within(sorted: &[Row], [first, last]: [u64; 2]) -> &[Row] {
    let rest = &sorted[sorted.partition_point(|row| row[0] < first)..];
    &rest[..rest.partition_point(|row| row[0] <= last)]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn rows_within(table: &Table, ranges: &[[u64; 2]]) -> io::Result<BTreeSet<Row>> {
        let mut found = BTreeSet::new();
        table.each_within(ranges, |row| found.insert(row) | true).map(|()| found)
    }

    #[test]
    fn it_answers_as_a_set_in_memory_does_and_keeps_few_files() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut all, mut random) =
            (folder.path().join("table"), BTreeSet::new(), fastrand::Rng::with_seed(1));
        Table::new(path.clone()).save(&0).unwrap();
        for round in 0..40 {
            let (mut table, note) = Table::open::<u32>(path.clone()).unwrap();
            assert_eq!(note, round);
            for _ in 0..if round == 3 { 60_000 } else { random.usize(..2000) } {
                let row = [random.u64(..300), random.u64(..5000)];
                table.add(row).map(|()| all.insert(row)).unwrap();
            }
            table.save(&(round + 1)).unwrap();
            let key = random.u64(..200);
            let ranges = [[key, key], [key + 1, key + 9], [290, u64::MAX]];
            let is_wanted = |row: &Row| ranges.iter().any(|&[first, last]| (first..=last).contains(&row[0]));
            assert!(
                rows_within(&table, &ranges).unwrap().into_iter().eq(all.iter().copied().filter(is_wanted))
            );
            let value = table.latest_value(key).unwrap();
            assert!(value.map_or(all.iter().all(|row| row[0] != key), |value| all.contains(&[key, value])));
            assert!(fs::read_dir(folder.path()).unwrap().count() <= 6);
        }
    }

    #[test]
    fn damage_anywhere_is_an_error_and_never_a_missing_row() {
        let folder = tempfile::tempdir().unwrap();
        let (path, everything) = (folder.path().join("table"), [[0, u64::MAX]]);
        let mut table = Table::new(path.clone());
        (0..300).for_each(|key| table.add([key, key]).unwrap());
        table.save(&()).unwrap();
        let read = || rows_within(&Table::open::<()>(path.clone())?.0, &everything);
        for file in fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path()) {
            let sound = fs::read(&file).unwrap();
            for at in (0..sound.len()).step_by(7) {
                let mut flipped = sound.clone();
                flipped[at] ^= 1;
                for damaged in [&flipped, &sound[..at]] {
                    fs::write(&file, damaged).unwrap();
                    assert!(read().is_err(), "{file:?} at {at}");
                }
            }
            fs::write(&file, sound).unwrap();
        }
        assert_eq!(read().unwrap().len(), 300);
    }
}
