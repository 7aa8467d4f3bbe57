//! Sets of chunks, by their fingerprints, that spill to disk. When nodes are silent, every chunk of the store may be in one.

use std::sync::Arc;

use cairn_core::Result;
use cairn_env::{Disk, sorter::Sorter};

use super::records::{Edge, pages};

/// The memory of each set.
pub const BUFFER_BYTES: usize = if cfg!(test) { 4 << 10 } else { 4 << 20 };

pub struct ChunkSet(Sorter<u64>);

impl ChunkSet {
    /// No two sets that exist at once may have one `name`.
    pub fn new(disk: &Arc<dyn Disk>, name: &str) -> Self {
        Self(Sorter::new(disk.clone(), name.into(), BUFFER_BYTES))
    }

    pub fn add(&mut self, chunks: &[u64]) -> Result<()> {
        self.0.add(chunks)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of `chunks` that it has, in order.
    pub fn among(&mut self, chunks: impl Iterator<Item = u64>) -> Result<Vec<u64>> {
        let mut chunks = Vec::from_iter(chunks);
        chunks.sort_unstable();
        self.0.sort();
        self.0.find(&chunks)
    }

    /// Adds every tree chunk above one of these.
    pub fn with_ancestors(mut self, edges: &mut Sorter<Edge>, disk: &Arc<dyn Disk>) -> Result<Settled> {
        let mut all = Self::new(disk, "ancestors");
        edges.sort();
        while !self.is_empty() {
            for page in pages(&mut self.0.take()) {
                let mut level = page?;
                let known = all.among(level.iter().copied())?;
                level.retain(|chunk| known.binary_search(chunk).is_err());
                all.add(&level)?;
                self.add(&Vec::from_iter(edges.find(&level)?.iter().map(|edge| edge.parent)))?;
            }
        }
        // What is added in order can be found with one read.
        pages(&mut all.0).try_for_each(|page| self.add(&page?))?;
        self.0.sort();
        Ok(Settled(self.0))
    }
}

/// One that no longer changes, and answers quickly for single chunks.
pub struct Settled(Sorter<u64>);

impl Settled {
    pub fn contains(&self, chunk: u64) -> Result<bool> {
        Ok(self.0.last_with(chunk)?.is_some())
    }
}

#[test]
fn a_set_that_outgrows_its_memory_goes_to_disk_and_finds_all_its_ancestors() {
    use std::collections::BTreeSet;

    let folder = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = cairn_env::OsDisk::at(folder.path()).unwrap();
    // Chunk `n` is in two trees, which lie at different depths.
    let (name, parents) =
        (|number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15), |n: u64| [n / 3, n / 50]);
    let mut edges = Sorter::new(disk.clone(), "edges".into(), 1 << 20);
    for number in 1..30_000 {
        edges.add(&parents(number).map(|parent| Edge { child: name(number), parent: name(parent) })).unwrap();
    }
    let mut expected = BTreeSet::from_iter((20_000..30_000).step_by(2));
    let mut set = ChunkSet::new(&disk, "missing");
    set.add(&Vec::from_iter(expected.iter().copied().map(name))).unwrap();
    for number in (1..30_000).rev() {
        expected.extend(expected.contains(&number).then(|| parents(number)).into_iter().flatten());
    }
    let all = set.with_ancestors(&mut edges, &disk).unwrap();
    assert!((0..30_000).all(|number| all.contains(name(number)).unwrap() == expected.contains(&number)));
    let on_disk: u64 =
        folder.path().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(on_disk as usize + BUFFER_BYTES >= 8 * expected.len());
}
