//! Turns a walk of the snapshot into the steps that a restore was asked for. It does no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    future,
    sync::Arc,
};

use cairn_format::tree::Kind;
use cairn_snapshot::read::{SnapshotPath, Step};
use cairn_source::{
    aside,
    patterns::{self, Patterns},
};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::{owners::Owners, source::Steps, sqlite};

/// It is added to the name of a closed folder that is restored.
const SAVED: &[u8] = b".saved";

pub struct Selection {
    /// The steps begin inside this folder.
    pub prefix: SnapshotPath,
    pub chosen: BTreeSet<SnapshotPath>,
    pub excluded: Option<Patterns>,
    /// The named symlinks, each with its real path. The patterns apply under both, if they were added by [`Self::through`].
    pub links: Vec<(SnapshotPath, SnapshotPath)>,
    /// See [`super::twins`]. They count as if a pattern matched them.
    pub twins_of_excluded: BTreeSet<SnapshotPath>,
    /// See [`super::clashes`]. They stay out even if they were chosen.
    pub refused: BTreeSet<SnapshotPath>,
    pub owners: Owners,
    /// The files that the walks have kept, though they have left out one that is called like its SQLite log.
    pub parted: Mutex<BTreeSet<SnapshotPath>>,
    /// The closed folders that the walks have met, with the names that they get instead.
    pub renamed: Mutex<BTreeMap<SnapshotPath, Vec<u8>>>,
}

/// Follows a walk, to tell what is excluded.
pub struct Position {
    selection: Arc<Selection>,
    pub folder: SnapshotPath,
    /// For each open folder: how far the patterns have matched, and whether it is excluded, and entered only on the way
    /// to a chosen path.
    reached: Vec<(patterns::Progress, bool)>,
}

impl Position {
    pub fn at(selection: Arc<Selection>, folder: &SnapshotPath) -> Self {
        let reached = selection.excluded.iter().map(|patterns| (patterns.start(), false)).collect();
        let mut position = Self { selection, folder: SnapshotPath::root(), reached };
        folder.components().for_each(|name| position.enter(name));
        position
    }

    pub fn enter(&mut self, name: &[u8]) {
        let is_excluded = self.matches(name, true);
        let below = self.patterns().map(|(patterns, (reached, _))| patterns.enter(reached, name));
        self.folder.push(name);
        let below = below.map(|below| (below, is_excluded && !self.selection.chosen.contains(&self.folder)));
        self.reached.extend(below);
    }

    pub fn leave(&mut self) {
        self.folder.pop();
        self.reached.pop();
    }

    /// Whether the present folder is excluded, but for any chosen paths in it.
    pub fn is_in_excluded(&self) -> bool {
        self.reached.last().is_some_and(|(_, is_excluded)| *is_excluded)
    }

    /// Whether a pattern matches this very name, whatever the folders above it.
    pub fn has_pattern_for(&self, name: &[u8], is_folder: bool) -> bool {
        self.patterns()
            .is_some_and(|(patterns, (reached, _))| patterns.rules(reached, name).exclude(is_folder))
    }

    /// No pattern keeps out a path that was chosen, or a folder that leads there.
    pub fn excludes(&self, name: &[u8], is_folder: bool) -> bool {
        let leads_on = |path: SnapshotPath| {
            self.selection.chosen.range(&path..).next().is_some_and(|next| path.contains(next))
        };
        let refused = &self.selection.refused;
        self.matches(name, is_folder) && !leads_on(self.folder.join(name))
            || !refused.is_empty() && refused.contains(&self.folder.join(name))
    }

    fn matches(&self, name: &[u8], is_folder: bool) -> bool {
        let twins = &self.selection.twins_of_excluded;
        if !twins.is_empty() && twins.contains(&self.folder.join(name)) {
            return true;
        }
        self.patterns().is_some_and(|(patterns, (reached, is_excluded))| {
            *is_excluded
                || patterns.rules(reached, name).exclude(is_folder)
                || self.links_to(name).any(|named| {
                    let above = patterns.reach(named.parent().components());
                    named
                        .components()
                        .last()
                        .is_some_and(|link| patterns.rules(&above, link).exclude(is_folder))
                })
        })
    }

    /// The named symlinks that lead to this name in the present folder.
    fn links_to(&self, name: &[u8]) -> impl Iterator<Item = &SnapshotPath> {
        let is_here =
            move |real: &SnapshotPath| real.components().last() == Some(name) && real.parent() == self.folder;
        self.selection.links.iter().filter(move |(_, real)| is_here(real)).map(|(named, _)| named)
    }

    fn patterns(&self) -> Option<(&Patterns, &(patterns::Progress, bool))> {
        self.selection.excluded.as_ref().zip(self.reached.last())
    }
}

impl Selection {
    /// All that lies in the prefix.
    pub fn whole(prefix: SnapshotPath) -> Self {
        let (chosen, excluded, links, twins_of_excluded, refused, owners, parted, renamed) =
            Default::default();
        Self { prefix, chosen, excluded, links, twins_of_excluded, refused, owners, parted, renamed }
    }

    pub fn through(mut self, links: Vec<(SnapshotPath, SnapshotPath)>) -> Self {
        if let Some(patterns) = &mut self.excluded {
            links
                .iter()
                .for_each(|(named, real)| _ = patterns.add_link(named.components(), real.components()));
        }
        Self { links, ..self }
    }

    /// A closed folder that a backup has saved would pass for a killed restore's, so it gets a longer name. So does a later
    /// entry whose name that is. The order of the names stays.
    fn harmless_name(&self, folder: &SnapshotPath, saved: &[u8]) -> Option<Vec<u8>> {
        saved.strip_prefix(aside::PREFIX.as_bytes())?;
        let (path, mut renamed) = (folder.join(saved), self.renamed.lock());
        let is_taken =
            || saved.strip_suffix(SAVED).is_some_and(|shorter| renamed.contains_key(&folder.join(shorter)));
        let name = (aside::is_closed_folder(saved) || is_taken()).then(|| [saved, SAVED].concat())?;
        renamed.insert(path, name.clone());
        Some(name)
    }

    /// `steps` are those of a walk from `/` that meets nothing beside the prefix.
    pub fn apply(self: &Arc<Self>, steps: Steps) -> Steps {
        let (selection, mut position) = (self.clone(), Position::at(self.clone(), &SnapshotPath::root()));
        let stripped_depth = self.prefix.components().count();
        // How many folders deep the walk is, in all and in one that is excluded.
        let (mut depth, mut hidden_depth, mut hides_file) = (0, 0, false);
        let mut select = move |step| match step {
            Step::Entry(mut entry) => {
                let is_folder = matches!(entry.kind, Kind::Directory(_));
                hides_file = hidden_depth > 0 || position.excludes(&entry.name, is_folder);
                if hides_file
                    && hidden_depth == 0
                    && let (database, 1..sqlite::SHARED_MEMORY) = sqlite::split(&entry.name)
                    && !position.excludes(database, false)
                {
                    selection.parted.lock().insert(position.folder.join(database));
                }
                let is_shown = !hides_file && depth >= stripped_depth;
                let other_name = is_shown.then(|| selection.harmless_name(&position.folder, &entry.name));
                if is_folder {
                    position.enter(&entry.name);
                    (depth, hidden_depth) = (depth + 1, hidden_depth + usize::from(hides_file));
                }
                if let Some(name) = other_name.flatten() {
                    entry.name = name;
                }
                is_shown.then(|| Step::Entry(selection.owners.apply(entry)))
            }
            Step::Leave => {
                let is_shown = hidden_depth == 0 && depth > stripped_depth;
                position.leave();
                (depth, hidden_depth) = (depth - 1, usize::saturating_sub(hidden_depth, 1));
                is_shown.then_some(Step::Leave)
            }
            Step::Piece(_) | Step::LostPiece(..) => (!hides_file).then_some(step),
            Step::LostEntries(_) => (hidden_depth == 0).then_some(step),
        };
        steps.try_filter_map(move |step| future::ready(Ok(select(step)))).boxed()
    }
}
