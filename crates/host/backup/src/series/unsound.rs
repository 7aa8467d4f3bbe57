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

/// See [`Surroundings::last_sound`](cairn_format::surroundings::Surroundings::last_sound).
pub(super) type Notes = BTreeMap<u64, Option<SnapshotId>>;

#[derive(Default)]
pub(super) struct Unsound {
    /// Tonight's, each with the snapshot that has a sound copy, unless the parent has a note of it.
    files: Vec<(PathBuf, Option<SnapshotId>)>,
    /// What the parent says of those that still have a flaw of any kind.
    inherited: Notes,
    of_others: Option<Option<SnapshotId>>,
}

impl Unsound {
    /// `held` are the snapshots that are held for the parent's losses. `is_flawed` takes a [`path_hash`].
    pub fn since(
        before: &Past,
        held: &BTreeMap<SnapshotId, Notes>,
        nodes: Nodes,
        paths: BTreeSet<PathBuf>,
        is_flawed: impl Fn(u64) -> bool,
    ) -> Self {
        let mut tree = Finder::new(before.details.root);
        let were_flawed =
            BTreeSet::from_iter(before.private.contents.flaws.iter().map(|flaw| as_path(&flaw.path)));
        // A file that comes back torn mends its loss, which then holds nothing any more.
        let before_loss = |path: &Path| {
            let loss =
                before.private.contents.losses.iter().rfind(|loss| path.starts_with(as_path(&loss.path)))?;
            held.get(&loss.hold.snapshot)?.get(&path_hash(path)).copied().unwrap_or(Some(loss.hold.snapshot))
        };
        let with_copy = |path: PathBuf| {
            let copy = match tree.find(nodes, &path) {
                Some(None) => before_loss(&path),
                _ => (!were_flawed.contains(&*path)).then_some(before.id),
            };
            (path, copy)
        };
        let mut inherited = before.surroundings.last_sound.clone();
        let of_others = inherited.remove(&OTHERS);
        inherited.retain(|&hash, _| is_flawed(hash));
        Self { files: paths.into_iter().map(with_copy).collect(), inherited, of_others }
    }

    pub fn last_sound(&self, is_accepted: impl Fn(&Path) -> bool) -> Notes {
        let mut all = self.inherited.clone();
        for (path, copy) in &self.files {
            let hash = path_hash(path);
            let last = if all.len() < MOST_UNSOUND || all.contains_key(&hash) {
                // It may have been among the others until now.
                all.entry(hash).or_insert(self.of_others.flatten().or(*copy))
            } else {
                all.entry(OTHERS).or_insert(self.of_others.unwrap_or(*copy))
            };
            last.take_if(|_| is_accepted(path));
        }
        all
    }
}
