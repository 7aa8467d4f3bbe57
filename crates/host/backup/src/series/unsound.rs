//! Follows the files that are saved with a flaw, such as a torn one, so that expiry spares the last sound copy of each.
//!
//! Nodes can tell a flawed snapshot from a sound one, but not one flaw from another. Such a file is no [loss](super::losses),
//! since each loss keeps a whole history, and a busy machine tears another file every night.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use cairn_core::SnapshotId;

use super::{
    Past, as_path,
    totals::{Finder, Nodes},
};
use crate::report::{MOST_UNSOUND, path_hash};

/// Stands for the files that a record has no room for.
const OTHERS: u64 = 0;

#[derive(Default)]
pub(super) struct Unsound {
    /// Tonight's, each with the parent if that has a sound copy.
    files: Vec<(PathBuf, Option<SnapshotId>)>,
    /// What the parent says of those that still have a flaw of any kind.
    inherited: BTreeMap<u64, Option<SnapshotId>>,
    of_others: Option<Option<SnapshotId>>,
}

impl Unsound {
    /// `is_flawed` takes a [`path_hash`].
    pub fn since(
        before: &Past,
        nodes: Nodes,
        paths: BTreeSet<PathBuf>,
        is_flawed: impl Fn(u64) -> bool,
    ) -> Self {
        let mut tree = Finder::new(before.details.root);
        let were_flawed =
            BTreeSet::from_iter(before.private.contents.flaws.iter().map(|flaw| as_path(&flaw.path)));
        let with_copy = |path: PathBuf| {
            let has_copy = !were_flawed.contains(&*path) && tree.find(nodes, &path) != Some(None);
            (path, has_copy.then_some(before.id))
        };
        let mut inherited = before.surroundings.last_sound.clone();
        let of_others = inherited.remove(&OTHERS);
        inherited.retain(|&hash, _| is_flawed(hash));
        Self { files: paths.into_iter().map(with_copy).collect(), inherited, of_others }
    }

    /// See [`Surroundings::last_sound`](cairn_format::surroundings::Surroundings::last_sound).
    pub fn last_sound(&self, is_accepted: impl Fn(&Path) -> bool) -> BTreeMap<u64, Option<SnapshotId>> {
        let mut all = self.inherited.clone();
        for (path, copy) in &self.files {
            let hash = path_hash(path);
            let last = if all.len() < MOST_UNSOUND || all.contains_key(&hash) {
                all.entry(hash).or_insert(*copy)
            } else {
                all.entry(OTHERS).or_insert(self.of_others.unwrap_or(*copy))
            };
            last.take_if(|_| is_accepted(path));
        }
        all
    }
}
