//! Collects the [`Coverage`] of a snapshot while the walk goes on.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

use cairn_format::surroundings::Coverage;
use parking_lot::Mutex;

/// For each list. Every node keeps a snapshot's record in memory.
const MOST_BYTES: usize = 256 << 10;

/// Whether the list had room for every mount that the walk entered.
pub fn lists_all_mounts(coverage: &Coverage) -> bool {
    coverage.mounts.iter().map(|(path, fact)| path.len() + size_of_val(fact)).sum::<usize>() <= MOST_BYTES
}

/// What any pass of a backup has met.
#[derive(Default)]
pub struct Met {
    gaps: Mutex<Paths<()>>,
    /// The gaps that are files with Cairn's own keys.
    keys: Mutex<Paths<()>>,
    mounts: Mutex<Paths<Option<u64>>>,
    /// The folders that the walk has listed and found to be the tops of mounts, each with its last device.
    entered: Mutex<BTreeMap<PathBuf, u64>>,
    /// The empty folders that stand for Btrfs subvolumes.
    stubs: Mutex<Paths<()>>,
    /// The mount points at which the walk found only the folder beneath.
    away: Mutex<BTreeSet<PathBuf>>,
}

#[derive(Default)]
struct Paths<Fact> {
    listed: BTreeMap<Vec<u8>, Fact>,
    bytes: usize,
}

impl<Fact: Copy + Default + PartialEq> Paths<Fact> {
    fn is_full(&self) -> bool {
        self.bytes > MOST_BYTES
    }

    fn paths(&self) -> std::vec::IntoIter<PathBuf> {
        Vec::from_iter(self.listed.keys().map(|path| OsString::from_vec(path.clone()).into())).into_iter()
    }

    /// Of a path that is met with two different facts, neither is kept.
    fn add(&mut self, path: impl FnOnce() -> PathBuf, fact: Fact) {
        if !self.is_full() {
            let path = path().into_os_string().into_vec();
            self.bytes += if self.listed.contains_key(&path) { 0 } else { path.len() + size_of::<Fact>() };
            let known = self.listed.entry(path).or_insert(fact);
            if *known != fact {
                *known = Fact::default();
            }
        }
    }
}

impl Met {
    pub fn note_gap(&self, path: impl FnOnce() -> PathBuf) {
        self.gaps.lock().add(path, ());
    }

    pub fn note_key(&self, path: PathBuf) {
        self.note_gap(|| path.clone());
        self.keys.lock().add(|| path, ());
    }

    pub fn keys(&self) -> impl Iterator<Item = PathBuf> {
        self.keys.lock().paths()
    }

    pub fn note_mount(&self, path: impl FnOnce() -> PathBuf, identity: Option<u64>) {
        self.mounts.lock().add(path, identity);
    }

    pub fn note_entered(&self, point: PathBuf, device: u64) {
        self.entered.lock().insert(point, device);
    }

    /// Whether the walk went past `point` without seeing what is mounted there now, though nothing told it to keep out.
    /// Give the mount's `device` if the walk may have entered another there.
    pub fn has_missed(&self, point: &Path, device: Option<u64>) -> bool {
        let gaps = self.gaps.lock();
        let is_gap = |above: &Path| gaps.listed.contains_key(above.as_os_str().as_encoded_bytes());
        let is_it = |entered: &u64| device.is_none_or(|device| device == *entered);
        !self.entered.lock().get(point).is_some_and(is_it) && !point.ancestors().any(is_gap)
    }

    pub fn note_away(&self, point: PathBuf) {
        self.away.lock().insert(point);
    }

    /// Those since the last call.
    pub fn take_away(&self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut self.away.lock())
    }

    pub fn mount_points(&self) -> impl Iterator<Item = PathBuf> {
        self.mounts.lock().paths()
    }

    pub fn note_stub(&self, path: impl FnOnce() -> PathBuf) {
        self.stubs.lock().add(path, ());
    }

    pub fn stubs(&self) -> impl Iterator<Item = PathBuf> {
        self.stubs.lock().paths()
    }

    /// All that the lists have. `None` if one of them ran out of room.
    pub fn special_paths(&self) -> Option<Vec<PathBuf>> {
        let (gaps, mounts, stubs) = (self.gaps.lock(), self.mounts.lock(), self.stubs.lock());
        let is_whole = !gaps.is_full() && !mounts.is_full() && !stubs.is_full();
        is_whole.then(|| gaps.paths().chain(mounts.paths()).chain(stubs.paths()).collect())
    }

    /// `None` if there are too many gaps to list. A mount that isn't listed is only spared by a restore.
    pub fn coverage(&self) -> Option<Coverage> {
        let (gaps, mounts) = (self.gaps.lock(), self.mounts.lock());
        let mounts = mounts.listed.clone().into_iter().collect();
        (!gaps.is_full()).then(|| Coverage { gaps: gaps.listed.keys().cloned().collect(), mounts })
    }
}

#[test]
fn too_many_gaps_leave_no_coverage() {
    let met = Met::default();
    (0..10_000).for_each(|_| met.note_gap(|| "/the/same/path/each/time/it/is/met".into()));
    assert_eq!(met.coverage().unwrap().gaps.len(), 1);
    (0..10_000).for_each(|number| met.note_gap(|| format!("/another/path/each/time/{number}").into()));
    assert_eq!(met.coverage(), None);
}
