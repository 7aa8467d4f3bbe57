//! Pairs a directory's names with its stored entries, and deals them out in runs.

use std::sync::Arc;

use cairn_content::{folder::Folder, stages::Stages};
use cairn_format::tree::{Branch, Entry};

use super::{
    assembly::{Assembly, OpenRun},
    guide::Guided,
    names::{Hint, Page},
    old::{OldListing, OldTrees, WholeLeaf},
    outline::Sketch,
    scope::Standing,
    scout::Territory,
    shelf,
};
use cairn_source::patterns::Progress;

/// The names that one job deals with.
const RUN_NAMES: usize = 64;
/// It gets no more once their stored entries have this much in xattrs.
const RUN_XATTR_BYTES: u64 = 256 << 10;

/// Or it passes over this many leaves.
const RUN_LEAVES: usize = 64;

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
    /// The folder is unchanged, so its names are taken from `old`.
    pub has_stored_names: bool,
    pub guided: Option<Guided>,
    pub assembly: Arc<Assembly<Box<Listing<'a>>>>,
    pub next_run: u64,
}

/// The names of one run.
pub enum Dealt {
    Names(Vec<Name>),
    /// Just those of a stored leaf. There is a hint for each if the folder was listed. See [`super::in_place`].
    Leaf(Vec<Hint>, Box<WholeLeaf>),
    /// Leaves that are kept whole by their sketches. See [`super::outline`].
    Unread(Vec<(Branch, Sketch)>),
}

impl Dealt {
    pub fn len(&self) -> usize {
        match self {
            Self::Names(names) => names.len(),
            Self::Leaf(_, leaf) => leaf.entries.len(),
            Self::Unread(leaves) => leaves.iter().map(|(_, sketch)| sketch.files.len()).sum(),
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
    fn deals_stored_names(&self) -> bool {
        self.was_saved || self.has_stored_names
    }

    fn next_name(&mut self, trees: &OldTrees) -> Option<Name> {
        let is_old_next = self.deals_stored_names()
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
        let deals_stored_names = self.deals_stored_names();
        let Some((entries, next_leaf)) = self.old.peek_whole(trees) else { return false };
        if deals_stored_names {
            return !self.is_listed;
        }
        let mut listed = self.names.ahead().map(|(name, _)| name);
        entries.iter().all(|entry| listed.next() == Some(&entry.name))
            && listed.next().map_or(self.names.is_last(), |next| next_leaf.is_some_and(|first| first <= next))
    }

    /// Whether the guide keeps all of the next stored leaf, and no other name belongs there.
    fn is_at_untouched_leaf(&mut self, stages: &Stages, trees: &OldTrees) -> bool {
        let deals_stored_names = self.deals_stored_names();
        let Some(Guided { guide, is_unlisted, .. }) = &self.guided else { return false };
        let Some((sketch, next_leaf)) = self.old.peek_sketch(trees) else { return false };
        let is_listed_so = || {
            let mut listed = self.names.ahead();
            sketch
                .files
                .iter()
                .all(|file| listed.next().is_some_and(|(_, hint)| guide.is_inode(hint, file.inode)))
                && listed
                    .next()
                    .map_or(self.names.is_last(), |(next, _)| next_leaf.is_some_and(|first| first <= next))
                && sketch.has_names(self.names.ahead().take(sketch.files.len()).map(|(name, _)| name))
        };
        sketch.files.iter().all(|&file| guide.spares(stages, file))
            && if self.is_listed { is_listed_so() } else { *is_unlisted && deals_stored_names }
    }

    /// Also returns whether names are left for another run.
    pub fn deal(&mut self, stages: &Stages, trees: &OldTrees) -> (Dealt, OpenRun<Box<Self>>, bool) {
        let mut unread = Vec::new();
        while unread.len() < RUN_LEAVES
            && self.is_at_untouched_leaf(stages, trees)
            && let Some((leaf, sketch)) = self.old.take_unread()
        {
            self.names.skip(sketch.files.len());
            unread.push((leaf, sketch));
        }
        let dealt = if !unread.is_empty() {
            Dealt::Unread(unread)
        } else if let Some(leaf) = self.is_at_whole_leaf(trees).then(|| self.old.take_whole()).flatten() {
            Dealt::Leaf(self.names.take_hints(leaf.entries.len()), leaf)
        } else {
            Dealt::Names(self.deal_names(stages, trees))
        };
        // The builder must get the next leaf only after this one.
        let lately_read = self.old.take_lately_read();
        let has_more = !self.names.is_finished() || self.deals_stored_names() && self.old.has_more(trees);
        let len = if let Dealt::Names(names) = &dealt { names.len() } else { 0 };
        let run = self.assembly.begin_run(self.next_run, len, lately_read, !has_more);
        self.next_run += 1;
        (dealt, run, has_more)
    }

    fn deal_names(&mut self, stages: &Stages, trees: &OldTrees) -> Vec<Name> {
        let mut names = Vec::with_capacity(self.names.len().min(RUN_NAMES));
        let mut xattr_bytes = 0;
        while names.len() < RUN_NAMES
            && xattr_bytes < RUN_XATTR_BYTES
            && !self.is_at_untouched_leaf(stages, trees)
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
