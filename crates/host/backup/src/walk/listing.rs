//! Pairs a directory's names with its stored entries, and deals them out in runs.

use std::sync::Arc;

use cairn_format::tree::Entry;

use super::{
    assembly::{Assembly, OpenRun},
    names::{Hint, Page},
    old::{OldListing, OldTrees},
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

    /// Also returns whether names are left for another run.
    pub fn deal(&mut self, trees: &OldTrees) -> (Vec<Name>, OpenRun<Box<Self>>, bool) {
        let mut names = Vec::with_capacity(self.names.len().min(RUN_NAMES));
        let mut xattr_bytes = 0;
        while names.len() < RUN_NAMES
            && xattr_bytes < RUN_XATTR_BYTES
            && let Some(name) = self.next_name(trees)
        {
            let stored = name.old.iter().chain(name.similar.as_deref());
            xattr_bytes += stored.map(|entry| shelf::bytes_of(&entry.xattrs)).sum::<u64>();
            names.push(name);
        }
        if names.is_empty() {
            // The old node for an empty directory is reusable too.
            self.old.peek(trees);
        }
        let has_more = !self.names.is_finished() || self.was_saved && self.old.peek(trees).is_some();
        let run = self.assembly.begin_run(self.next_run, names.len(), self.old.take_lately_read(), !has_more);
        self.next_run += 1;
        (names, run, has_more)
    }
}
