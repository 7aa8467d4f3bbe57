//! Folders that have moved since the backup, and left a symlink or a bind mount behind. What the backup left out of one is
//! as safe from `--delete` in its new place as it was in the old.

use std::{
    collections::{BTreeSet, HashSet},
    os::fd::AsFd,
    sync::Arc,
};

use cairn_core::Result;
use cairn_env::Env;
use cairn_format::tree::Kind;
use cairn_snapshot::read::{Scope, SnapshotPath, Step, View};

use super::{
    folder::Folder,
    names,
    place::Place,
    prune::{follow, kind_in},
    selection::{Position, Selection},
    source::Steps,
    twins::{is_emptied, share},
    unsaved::Unsaved,
    write::{Tools, Worker},
};

/// Follows a walk, and finds the symlinks that the target has in place of a saved folder, or of what was left out.
pub struct LinkFinder {
    scope: Scope,
    in_backup: Position,
    left_out: HashSet<SnapshotPath>,
    /// The folders that the walk is in, each with its symlinks that the walk hasn't met.
    open: Vec<(Arc<Place>, BTreeSet<Vec<u8>>)>,
    found: Vec<SnapshotPath>,
}

impl LinkFinder {
    /// `in_backup` is at the folder that the target stands for.
    pub fn new(scope: Scope, in_backup: Position, unsaved: &Unsaved) -> Self {
        let left_out = unsaved.gaps.iter().chain(&unsaved.paths).cloned().collect();
        Self { scope, in_backup, left_out, open: Vec::new(), found: Vec::new() }
    }

    pub async fn run(self, env: &Env, tools: Arc<Tools>, steps: Steps) -> Result<Vec<SnapshotPath>> {
        Ok(follow(env, tools, steps, self, Self::take, drop).await?.found)
    }

    /// The pruner names the folders that can't be opened.
    fn take(&mut self, worker: &mut Worker, step: Step) -> Result<()> {
        if self.open.is_empty() {
            let root = Place::root_at(&self.in_backup.folder);
            let found = Folder::find_root(&worker.tools.target, &root).ok().flatten();
            self.open.push((root, links_in(found)));
        }
        match step {
            Step::Entry(entry) => {
                let (folder, links) = self.open.last_mut().expect("the target is open");
                let is_link = links.remove(&entry.name);
                if let Kind::Directory(_) = entry.kind {
                    let place = folder.child(&entry.name, self.scope.enter(&entry.name));
                    self.in_backup.enter(&entry.name);
                    self.found.extend(is_link.then(|| self.in_backup.folder.clone()));
                    let found = worker.find_folder(&place).ok().flatten();
                    self.open.push((place, links_in(found)));
                }
            }
            Step::Leave => {
                let (_, links) = self.open.pop().expect("the target is open");
                for name in links {
                    let path = self.in_backup.folder.join(&name);
                    if self.in_backup.excludes(&name, true) || self.left_out.contains(&path) {
                        self.found.push(path);
                    }
                }
                if !self.open.is_empty() {
                    self.scope.leave();
                    self.in_backup.leave();
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn links_in(folder: Option<Folder>) -> BTreeSet<Vec<u8>> {
    let mut links = BTreeSet::new();
    if let Some(folder) = folder {
        let _ = names::list(folder.as_fd(), |name, kind| {
            links.extend(
                kind_in(&folder, name, kind).is_ok_and(|kind| kind.is_symlink()).then(|| name.to_vec()),
            )
        });
    }
    links
}

/// Has all that was left out at or beneath the path of each of the `moves` count as left out at its origin too, and the reverse.
pub fn spare_in_new_places(moves: &[View], backed_up: &mut Arc<Selection>, unsaved: &mut Unsaved) {
    let is_excluded =
        |backed_up: &Arc<Selection>, path| Position::at(backed_up.clone(), path).is_in_excluded();
    let mut has_changed = backed_up.excluded.is_some();
    // One move may lead to another.
    while std::mem::take(&mut has_changed) {
        for View { path, origin } in moves {
            has_changed |= share(backed_up, path, origin);
            // Whoever excludes all of a folder and names a link to it wants its files once.
            has_changed |= !is_emptied(backed_up, origin) && share(backed_up, origin, path);
        }
    }
    let left_out = BTreeSet::from_iter(unsaved.gaps.iter().chain(&unsaved.paths).cloned());
    for View { path, origin } in moves {
        if is_excluded(backed_up, path) || left_out.contains(path) {
            unsaved.new_places.insert(origin.clone());
        }
        for (from, to) in [(path, origin), (origin, path)] {
            let link = [(from.clone(), to.clone())];
            let beneath = left_out.range(from..).take_while(|gap| from.contains(gap));
            unsaved.gaps.extend(beneath.filter(|gap| *gap != from).filter_map(|gap| gap.behind(&link)));
        }
    }
}
