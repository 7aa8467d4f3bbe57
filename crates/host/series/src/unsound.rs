//! Follows the flawed files, torn or unreadable, so that expiry spares the last sound copy of each.
//!
//! Nodes can tell a flawed snapshot from a sound one, but not one flaw from another. So each flawed path has a note of its
//! *candidates*: the snapshot with its last sound copy, or all that may be that one. A folder's note stands for all that lay
//! below it. The paths that a record has no room for share their candidates. See `journal/last-sound-copies.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use cairn_content::report::{FlawedPaths, path_hash};
use cairn_content::totals::{Finder, Nodes, is_empty_folder};
use cairn_core::SnapshotId;
use cairn_format::{chunk::ChunkRef, tree::Kind};

use super::{Past, as_path};

/// A record has room for this many candidates, besides the shared ones.
const MOST_NOTES: usize = 1000;
/// The keys of what the paths without a note share: the files that are saved with a flaw, and all the others.
const OF_SAVED: u64 = 0;
const OF_MISSING: u64 = 1 << 32;

/// See [`Surroundings::last_sound`](cairn_format::surroundings::Surroundings::last_sound).
type Stored = BTreeMap<u64, Option<SnapshotId>>;

/// Each occurs once. The first is the snapshot that last had the path, if that is known.
type Candidates = Vec<SnapshotId>;

/// What one snapshot says of its flawed paths.
#[derive(Clone)]
pub(super) struct Notes {
    snapshot: SnapshotId,
    stored: Stored,
    /// The flawed paths that its record names.
    named: BTreeSet<PathBuf>,
    names_all: bool,
    /// The candidates of all its other paths, which may lie anywhere.
    of_unnamed: BTreeSet<SnapshotId>,
}

/// One of tonight's flawed paths.
struct Flawed {
    path: PathBuf,
    /// Whether tonight's snapshot has it, as anything but a folder.
    is_saved: bool,
    candidates: Candidates,
}

#[derive(Default)]
pub(super) struct Unsound {
    paths: Vec<Flawed>,
    /// If the report had no room for all the paths: their digest, and every candidate that there is.
    untold: Option<(u64, Candidates)>,
}

impl Notes {
    pub fn of(past: &Past) -> Self {
        let named = past.private.contents.flaws.iter().map(|flaw| as_path(&flaw.path).to_owned());
        let (named, stored) = (BTreeSet::from_iter(named), past.surroundings.last_sound.clone());
        let keys = named
            .iter()
            .flat_map(|path| keys_from(path_hash(path)).take_while(|key| stored.contains_key(key)));
        let keys = BTreeSet::from_iter(keys);
        let of_unnamed =
            stored.iter().filter(|(key, _)| !keys.contains(key)).filter_map(|(_, id)| *id).collect();
        let names_all = past.details.flawed_files <= named.len() as u64;
        Self { snapshot: past.id, stored, named, names_all, of_unnamed }
    }

    fn at(&self, key: u64) -> Option<Candidates> {
        let run = keys_from(key).map_while(|key| self.stored.get(&key).copied());
        self.stored.contains_key(&key).then(|| run.flatten().collect())
    }

    fn of_path(&self, path: &Path) -> Option<Candidates> {
        self.at(path_hash(path))
    }

    /// Whether `digest` is that of the flawed files which the snapshot had no room for.
    fn has_digest(&self, digest: u64) -> bool {
        self.stored.contains_key(&!digest)
    }

    /// For a file that the snapshot has, and has no note of.
    fn of_saved_file(&self, path: &Path, is_known_flawed: bool) -> Candidates {
        let is_named = self.named.contains(path);
        let own = (!is_named && !is_known_flawed).then_some(self.snapshot);
        let shared = self.at(OF_SAVED).filter(|_| is_named || !self.names_all);
        own.into_iter().chain(shared.into_iter().flatten()).collect()
    }

    /// For whatever the snapshot may have at or below `path`.
    fn of_anything_at(&self, path: &Path) -> Candidates {
        let near = self.named.iter().filter(|named| named.starts_with(path) || path.starts_with(named));
        let near = near.filter_map(|named| self.of_path(named)).flatten();
        [self.snapshot].into_iter().chain(near).chain(self.of_unnamed.iter().copied()).collect()
    }
}

impl Unsound {
    /// `root` is tonight's tree, and `held` are the snapshots that are held for the parent's losses.
    pub fn since(
        before: &Past,
        held: &BTreeMap<SnapshotId, Notes>,
        (nodes, root): (Nodes, ChunkRef),
        flawed: FlawedPaths,
    ) -> Self {
        let parent = Notes::of(before);
        let mut losses = BTreeMap::<_, Vec<_>>::new();
        for loss in &before.private.contents.losses {
            losses.entry(as_path(&loss.path)).or_default().extend(held.get(&loss.hold.snapshot));
        }
        let untold = flawed.digest_if_cut.map(|digest| {
            let own = (!parent.has_digest(digest)).then_some(parent.snapshot);
            let of_held = held.values().flat_map(|it| it.of_anything_at(Path::new("/")));
            (
                digest,
                distinct(own.into_iter().chain(parent.stored.values().flatten().copied()).chain(of_held)),
            )
        });
        let (mut old_tree, mut new_tree) = (Finder::new(before.details.root), Finder::new(root));
        let look_up = |path: PathBuf| {
            let is_saved = !matches!(new_tree.find(nodes, &path), Some(None | Some(Kind::Directory(_))));
            // A folder that can't be listed may be saved as an empty one.
            let had = old_tree.find(nodes, &path).map(|kind| kind.filter(|it| !is_empty_folder(nodes, it)));
            (parent.of_path(&path), had, path, is_saved)
        };
        let found = Vec::from_iter(flawed.paths.into_iter().map(look_up));
        let is_file = |had: &Option<Option<Kind>>| matches!(had, Some(Some(kind)) if !matches!(kind, Kind::Directory(_)));
        let unnoted = found.iter().filter(|(note, had, ..)| note.is_none() && is_file(had));
        let were_all_flawed = parent.has_digest(digest(unnoted.map(|(_, _, path, _)| path)));
        let judge = |(note, had, path, is_saved): (Option<Candidates>, _, PathBuf, _)| {
            let candidates = note.unwrap_or_else(|| match had {
                _ if is_file(&had) => parent.of_saved_file(&path, were_all_flawed),
                Some(Some(_)) => parent.of_anything_at(&path),
                Some(None) => of_missing(&path, &parent, &losses),
                // The parent's tree couldn't be read.
                None => [parent.of_anything_at(&path), of_missing(&path, &parent, &losses)].concat(),
            });
            Flawed { path, is_saved, candidates: distinct(candidates) }
        };
        Self { paths: found.into_iter().map(judge).collect(), untold }
    }

    /// A run that overlapped the parent's may have a later sound copy, or the only one.
    pub fn add_bypassed(&mut self, past: &Past) {
        let other = Notes::of(past);
        for Flawed { path, is_saved, candidates } in &mut self.paths {
            // The files that can never be read would otherwise keep a snapshot of each overlap.
            let shared = || other.at(OF_MISSING).filter(|_| !*is_saved);
            let more = other.of_path(path).or_else(shared).unwrap_or_else(|| other.of_anything_at(path));
            *candidates = distinct(candidates.iter().copied().chain(more));
        }
        if let Some((_, all)) = &mut self.untold {
            *all = distinct(all.iter().copied().chain(other.of_anything_at(Path::new("/"))));
        }
    }

    pub fn last_sound(&self, is_accepted: impl Fn(&Path) -> bool) -> Stored {
        let mut stored = Stored::new();
        if let Some((digest, all)) = &self.untold {
            let all = if self.paths.iter().all(|it| is_accepted(&it.path)) { &[][..] } else { all };
            [OF_SAVED, OF_MISSING].into_iter().for_each(|key| store(&mut stored, key, all));
            stored.insert(!digest, None);
            return stored;
        }
        let wanted =
            self.paths.iter().map(|it| (it, if is_accepted(&it.path) { &[][..] } else { &it.candidates }));
        let mut wanted = Vec::from_iter(wanted);
        let mut counts = BTreeMap::<_, usize>::new();
        wanted
            .iter()
            .for_each(|&(it, candidates)| *counts.entry((it.is_saved, candidates)).or_default() += 1);
        // What many have in common is cheapest to share. So the thousands of files that a backup could never read crowd nothing out.
        wanted.sort_by_key(|&(it, candidates)| counts[&(it.is_saved, candidates)]);
        let (mut saved, mut missing) = (Vec::new(), Vec::new());
        for (flawed, candidates) in wanted {
            match flawed.is_saved {
                _ if stored.len() + candidates.len().max(1) <= MOST_NOTES => {
                    store(&mut stored, path_hash(&flawed.path), candidates);
                }
                true => saved.push((&flawed.path, candidates)),
                false => missing.push((&flawed.path, candidates)),
            }
        }
        for (key, unnoted) in [(OF_SAVED, &saved), (OF_MISSING, &missing)] {
            if !unnoted.is_empty() {
                store(&mut stored, key, &distinct(unnoted.iter().flat_map(|(_, all)| *all).copied()));
            }
        }
        stored.extend((!saved.is_empty()).then(|| (!digest(saved.iter().map(|&(path, _)| path)), None)));
        stored
    }
}

/// For a path that the `parent` neither has nor has a note of. It may have lain in a folder that was flawed or lost, and a loss
/// holds nothing any more once most of it is back.
fn of_missing(path: &Path, parent: &Notes, losses: &BTreeMap<&Path, Vec<&Notes>>) -> Candidates {
    let mut all = Candidates::new();
    for above in path.ancestors() {
        let held = losses.get(above).map_or(&[][..], Vec::as_slice);
        all.extend(held.iter().flat_map(|it| it.of_path(path).unwrap_or_else(|| it.of_anything_at(path))));
        // The folder's note was drawn from that snapshot's, which are more exact.
        let is_held = |note: &Candidates| held.iter().any(|it| note.first() == Some(&it.snapshot));
        all.extend(parent.of_path(above).filter(|note| !is_held(note)).into_iter().flatten());
    }
    all.extend(parent.at(OF_MISSING).into_iter().flatten());
    all
}

fn keys_from(first: u64) -> impl Iterator<Item = u64> {
    (0..).map(move |step| first.wrapping_add(step))
}

fn store(stored: &mut Stored, key: u64, candidates: &[SnapshotId]) {
    stored.insert(key, None);
    stored.extend(keys_from(key).zip(candidates.iter().copied().map(Some)));
}

fn distinct(all: impl IntoIterator<Item = SnapshotId>) -> Candidates {
    let mut seen = BTreeSet::new();
    all.into_iter().filter(|&id| seen.insert(id)).collect()
}

fn digest<'a>(paths: impl Iterator<Item = &'a PathBuf>) -> u64 {
    paths.map(|path| path_hash(path)).fold(0, u64::wrapping_add)
}
