//! Tells the folders that a restore or an archive was asked for from those that only lead there.

use std::collections::BTreeSet;

use super::SnapshotPath;

/// How a folder stands to what was asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// It only leads there.
    Above,
    /// The backup was given its path, and none above it but `/`, and so followed any symlink of that name.
    Named,
    /// It was given this path and one above it. The snapshot doesn't say whether it would have followed a symlink here.
    NamedWithin,
    /// The backup left it out, so the snapshot has only something that stands for it.
    LeftOut,
    Within,
}

/// Follows a walk from `/`. A folder only leads somewhere if it is above a path that was backed up, or above one that
/// the user chose, and lies within no other of that kind.
pub struct Scope {
    lists: [List; 2],
    gaps: BTreeSet<SnapshotPath>,
    folder: SnapshotPath,
    depth: usize,
    /// The depth of the first named folder on the way here. `find` lists every folder in that, and follows no symlink.
    outermost: Option<usize>,
}

struct List {
    paths: BTreeSet<SnapshotPath>,
    /// The depth of the listed path that the walk is within.
    within: Option<usize>,
}

impl Scope {
    /// An empty list stands for `/`.
    pub fn new(backed_up: &[SnapshotPath], chosen: &[SnapshotPath]) -> Self {
        let lists = [backed_up, chosen].map(|paths| List {
            paths: paths.iter().cloned().collect(),
            within: (paths.is_empty() || paths.contains(&SnapshotPath::root())).then_some(0),
        });
        Self { lists, gaps: BTreeSet::new(), folder: SnapshotPath::root(), depth: 0, outermost: None }
    }

    pub fn with_gaps(self, gaps: &[SnapshotPath]) -> Self {
        Self { gaps: gaps.iter().cloned().collect(), ..self }
    }

    /// Whether the backup was given the path of this entry of the current folder.
    pub fn is_named(&mut self, name: &[u8]) -> bool {
        self.folder.push(name);
        let is_named = self.lists[0].paths.contains(&self.folder);
        self.folder.pop();
        is_named
    }

    pub fn enter(&mut self, name: &[u8]) -> Role {
        let is_named = self.is_named(name);
        self.folder.push(name);
        self.depth += 1;
        self.outermost = self.outermost.or(is_named.then_some(self.depth));
        for list in &mut self.lists {
            list.within = list.within.or_else(|| list.paths.contains(&self.folder).then_some(self.depth));
        }
        // Paths sort as a walk meets them, so any that lies beneath this folder comes next.
        let leads_on = |list: &List| {
            list.paths.range(&self.folder..).next().is_some_and(|next| self.folder.contains(next))
        };
        if self.lists.iter().any(|list| list.within.is_none() && leads_on(list)) {
            Role::Above
        } else if self.outermost == Some(self.depth) {
            Role::Named
        } else if is_named {
            Role::NamedWithin
        } else if self.gaps.contains(&self.folder) {
            Role::LeftOut
        } else {
            Role::Within
        }
    }

    /// Whether the current folder was backed up whole, and is asked for whole.
    pub fn is_within(&self) -> bool {
        self.lists.iter().all(|list| list.within.is_some())
    }

    pub fn leave(&mut self) {
        for list in &mut self.lists {
            list.within.take_if(|depth| *depth == self.depth);
        }
        self.outermost.take_if(|depth| *depth == self.depth);
        self.folder.pop();
        self.depth -= 1;
    }
}
