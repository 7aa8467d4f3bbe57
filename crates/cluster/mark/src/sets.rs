//! The sorted sets that a worker keeps, which spill to its node's disk.

use std::sync::Arc;

use cairn_core::{Result, error};
use cairn_env::{
    Disk,
    sorter::{Record, Sorter},
};
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use crate::bookmark::Frames;

/// What each set may hold in RAM before it spills. A share has about ten.
const BUFFER_BYTES: usize = 32 << 20;
/// How many records are taken out of a set at a time.
pub const PAGE_RECORDS: usize = 1 << 16;

/// Where the sets of one share spill to.
pub struct Scratch {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) prefix: String,
}

impl Scratch {
    /// No two sets of a share may have one name.
    pub fn set<T: Record>(&self, name: &str) -> Sorter<T> {
        Sorter::new(self.disk.clone(), format!("{}-{name}", self.prefix), BUFFER_BYTES)
    }

    pub fn search<T: Record>(&self, name: &str) -> Search<T> {
        Search { arrived: self.set(&format!("new-{name}")).into(), seen: self.set(name).into() }
    }
}

/// One worker's part of a breadth-first search.
pub struct Search<T: Record> {
    pub arrived: Mutex<Sorter<T>>,
    pub seen: Mutex<Sorter<T>>,
}

impl<T: Record> Search<T> {
    /// Those of the sorted `records` that are new. From now on they count as seen.
    pub fn unseen(&self, mut records: Vec<T>) -> Result<Vec<T>> {
        let mut seen = self.seen.lock();
        seen.sort();
        let known = seen.find(&records.iter().map(Record::key).collect::<Vec<_>>())?;
        records.retain(|record| known.binary_search(record).is_err());
        seen.add(&records)?;
        Ok(records)
    }
}

/// A set, whatever its records.
pub trait Saved {
    fn save(&mut self, frames: &mut Frames) -> Result<()>;
    fn load(&mut self, frames: &mut Frames) -> Result<()>;
}

impl<T: Record> Saved for Sorter<T> {
    fn save(&mut self, frames: &mut Frames) -> Result<()> {
        self.sort();
        let mut next_key = Some(0);
        while let Some(key) = next_key {
            let page;
            (page, next_key) = self.page(key, PAGE_RECORDS)?;
            if !page.is_empty() {
                frames.write(page.as_bytes())?;
            }
        }
        frames.write(&[])
    }

    fn load(&mut self, frames: &mut Frames) -> Result<()> {
        loop {
            let bytes = frames.read()?;
            if bytes.is_empty() {
                self.sort();
                return Ok(());
            }
            let page = bytes.chunks(size_of::<T>()).map(|record| T::read_from_bytes(record).ok());
            let page: Option<Vec<T>> = page.collect();
            self.add(&page.ok_or_else(|| error!(Corrupt, "a bookmark holds part of a record"))?)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cairn_core::{LedgerId, Timestamp, WriterId};
    use cairn_env::OsDisk;
    use proptest::{collection::btree_set, prelude::*, sample::Index};

    use super::*;
    use crate::bookmark::{BookmarkId, Bookmarks, Label};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn a_set_comes_back_whole_or_not_at_all(marks in btree_set(any::<u64>(), 0..500), at: Index, flip in 1u8..) {
            let folder = tempfile::tempdir().unwrap();
            let (disk, marks): (Arc<dyn Disk>, _) = (OsDisk::at(folder.path()).unwrap(), Vec::from_iter(marks));
            let (id, time) = (BookmarkId { run: WriterId(7), step: 3 }, Timestamp(0));
            let label = Label { id, ledger: LedgerId(1), workers: vec![], range_bits: 0, worked: Duration::ZERO, taken: time };
            let writing = Bookmarks::open(disk.clone()).unwrap();
            let mut set = Sorter::new(disk.clone(), "saved".into(), 800);
            set.add(&marks).unwrap();
            writing.write(&label, |frames| set.save(frames)).unwrap();

            let bookmarks = Bookmarks::open(disk.clone()).unwrap();
            assert_eq!((disk.list().unwrap(), bookmarks.kept().labels), (vec![id.file_name()], vec![label]));
            let load = |id: BookmarkId, bytes: &[u8]| {
                disk.replace(&id.file_name(), bytes).unwrap();
                let mut set = Sorter::<u64>::new(disk.clone(), "loaded".into(), 800);
                set.load(&mut bookmarks.read(id, None)?.1)?;
                set.between(0, u64::MAX)
            };
            let mut bytes = disk.read(&id.file_name()).unwrap().unwrap();
            let at = at.index(bytes.len());
            assert_eq!(load(id, &bytes).unwrap(), marks);
            assert!(load(id, &bytes[..at]).is_err() && load(BookmarkId { step: 4, ..id }, &bytes).is_err());
            bytes[at] ^= flip;
            assert!(load(id, &bytes).is_err());
        }
    }
}
