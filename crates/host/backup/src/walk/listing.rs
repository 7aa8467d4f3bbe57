//! Pairs a directory's names with its stored entries, and deals them out in runs.

use std::sync::Arc;

use cairn_format::tree::Entry;

use super::{
    assembly::{Assembly, OpenRun},
    names::{Hint, Page},
    old::{OldListing, OldTrees, WholeLeaf},
    scope::Standing,
    scout::Territory,
    shelf,
};
use crate::folder::Folder;
use cairn_source::patterns::Progress;

/// The names that one job deals with.
const RUN_NAMES: usize = 64;
/// It gets no more once their stored entries have this much in xattrs.
const RUN_XATTR_BYTES: u64 = 256 << 10;

/// The names of a directory that no job has taken yet.
pub struct Listing<'a> {
    pub folder: Arc<Folder>,
    pub standing: Standing<'a>,
    pub progress: Progress,
    pub territory: Option<Arc<Territory<'a>>>,
    pub names: Page,
    /// If not, `names` is empty, or holds only those on the way to the paths asked for.
    pub is_listed: bool,
    pub old: OldListing,
    /// Whether `old` is from the last look. All its names are then dealt out, whether they are listed or not.
    pub was_saved: bool,
    pub assembly: Arc<Assembly<Box<Listing<'a>>>>,
    pub next_run: u64,
}

/// The names of one run.
pub enum Dealt {
    Names(Vec<Name>),
    /// Just those of a stored leaf. There is a hint for each if the folder was listed. See [`super::in_place`].
    Leaf(Vec<Hint>, Box<WholeLeaf>),
}

impl Dealt {
    pub fn len(&self) -> usize {
        match self {
            Self::Names(names) => names.len(),
            Self::Leaf(_, leaf) => leaf.entries.len(),
        }
    }
}

pub struct Name {
    pub name: Vec<u8>,
    pub hint: Hint,
    /// What the parent snapshot, or the last look, has under it.
    pub old: Option<Entry>,
    /// Failing that, a neighbour there that it may replace.
    pub similar: Option<Box<Entry>>,
}

impl Listing<'_> {
    fn next_name(&mut self, trees: &OldTrees) -> Option<Name> {
        let is_old_next = self.was_saved
            && self.old.peek(trees).is_some_and(|old| match self.names.peek() {
                Some(listed) => old < listed,
                None => self.names.is_finished(),
            });
        if is_old_next {
            let old = self.old.pop(trees)?;
            return Some(Name { name: old.name.clone(), hint: Hint::NONE, old: Some(old), similar: None });
        }
        let (name, hint) = self.names.pop()?;
        let old = self.old.take(trees, &name);
        let similar = if old.is_none() { self.old.similar(&name) } else { None };
        Some(Name { name, hint, old, similar })
    }

    /// Whether the next names are just those of the next stored leaf.
    fn is_at_whole_leaf(&mut self, trees: &OldTrees) -> bool {
        let Some((entries, next_leaf)) = self.old.peek_whole(trees) else { return false };
        if self.was_saved {
            return !self.is_listed;
        }
        let mut listed = self.names.ahead().map(|(name, _)| name);
        entries.iter().all(|entry| listed.next() == Some(&entry.name))
            && listed.next().map_or(self.names.is_last(), |next| next_leaf.is_some_and(|first| first <= next))
    }

    /// Also returns whether names are left for another run.
    pub fn deal(&mut self, trees: &OldTrees) -> (Dealt, OpenRun<Box<Self>>, bool) {
        let dealt = match self.is_at_whole_leaf(trees).then(|| self.old.take_whole()).flatten() {
            Some(leaf) => Dealt::Leaf(self.names.take_hints(leaf.entries.len()), leaf),
            None => Dealt::Names(self.deal_names(trees)),
        };
        // The builder must get the next leaf only after this one.
        let lately_read = self.old.take_lately_read();
        let has_more = !self.names.is_finished() || self.was_saved && self.old.peek(trees).is_some();
        let len = if let Dealt::Names(names) = &dealt { names.len() } else { 0 };
        let run = self.assembly.begin_run(self.next_run, len, lately_read, !has_more);
        self.next_run += 1;
        (dealt, run, has_more)
    }

    fn deal_names(&mut self, trees: &OldTrees) -> Vec<Name> {
        let mut names = Vec::with_capacity(self.names.len().min(RUN_NAMES));
        let mut xattr_bytes = 0;
        while names.len() < RUN_NAMES
            && xattr_bytes < RUN_XATTR_BYTES
            && !self.is_at_whole_leaf(trees)
            && let Some(name) = self.next_name(trees)
        {
            let stored = name.old.iter().chain(name.similar.as_deref());
            xattr_bytes += stored.map(|entry| shelf::bytes_of(&entry.xattrs)).sum::<u64>();
            names.push(name);
        }
        names
    }
}
