//! Adds the rows of a new tree. What it shares with the last one is passed over by its id. The nodes of a large tree's changes
//! don't stay in memory, so several threads read them.

use std::{
    collections::BTreeSet,
    io, iter,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use cairn_content::{
    folder::{PathHash, PathKey},
    limit::Limit,
    store::table::{Row, Table},
    totals::{Nodes, Pairs, add_difference, sum},
};
use cairn_format::{
    chunk::ChunkRef,
    series::Totals,
    tree::{Entry, Extent, Kind, Region},
};
use cairn_source::trust::spot_check::stripes_in;
use parking_lot::Mutex;

use super::{Index, SharedNodes, Tops, Tree, Ways, rows};
use crate::{
    forerunner::listing_of,
    pool::{Hand, Limits, Pool},
};

/// With more folders that have entries without stamps, nothing is followed.
const MOST_UNSTAMPED: Limit<usize> = Limit { usual: 500_000, small: 1000 };
/// While this many folders wait for a thread, each thread keeps those that it finds.
const MOST_WAITING: usize = 64;
const ROWS_AT_ONCE: usize = 1024;
/// So many folders take a few milliseconds, which repays one more thread.
const FOLDERS_PER_WAIT: Limit<usize> = Limit { usual: 64, small: 1 };

/// A folder of either tree, or of both.
struct Open {
    path: PathHash,
    pairs: Pairs,
    /// The nearest top at or above it.
    top: Arc<Top>,
    /// Of the files in the folder itself, so far.
    difference: Totals,
}

struct Top {
    above: Option<Arc<Top>>,
    listings: [Option<ChunkRef>; 2],
    is_followed: bool,
    /// Nothing is known of the stamps below it.
    is_newly_followed: bool,
    difference: Mutex<Totals>,
}

struct Advance<'a> {
    nodes: SharedNodes<'a>,
    stripe_bytes: u64,
    tops: &'a Tops,
    old: Option<&'a Tree>,
    /// These are read even where the trees are equal, to see which stamps are still lacking.
    again: Ways,
    table: Mutex<&'a mut Table>,
    unstamped: Mutex<Ways>,
    met: Mutex<Vec<Arc<Top>>>,
    waiting: AtomicUsize,
    failure: Mutex<Option<io::Error>>,
}

impl Index {
    /// After an error the index is empty.
    pub fn advance(
        &mut self,
        nodes: SharedNodes,
        root: ChunkRef,
        tops: &Tops,
        threads: Limits,
    ) -> io::Result<()> {
        let old = self.tree.take();
        let tree = self.add_rows(nodes, (old.as_ref(), root), tops, threads);
        self.tree = Some(tree.inspect_err(|_| self.discard())?);
        if old.is_none() {
            self.note.first_rows = self.table.rows();
        }
        Ok(())
    }

    fn add_rows(
        &mut self,
        nodes: SharedNodes,
        (old, root): (Option<&Tree>, ChunkRef),
        tops: &Tops,
        threads: Limits,
    ) -> io::Result<Tree> {
        let [mut followed, unfollowed] = [true, false].map(|which| {
            BTreeSet::from_iter(tops.iter().filter(|(_, is)| **is == which).map(|(top, _)| *top))
        });
        let mut again = Ways::default();
        if let Some(old) = old.filter(|_| !followed.is_empty()) {
            let newly_followed =
                followed.difference(&old.followed).chain(old.unfollowed.difference(&unfollowed));
            let unstamped = old.unstamped.iter().filter(|_| !self.has_advanced);
            self.add_ways_to(unstamped.chain(newly_followed).copied(), &mut again)?;
        }
        // Reading those folders again can only shorten their list, which is worth it once in a backup.
        let unstamped = old.iter().filter(|_| self.has_advanced).flat_map(|old| &old.unstamped);
        let unstamped = Mutex::new(unstamped.copied().collect());
        self.has_advanced |= !followed.is_empty();
        let (met, waiting, failure) = Default::default();
        let (stripe_bytes, table) = (self.note.stripe_bytes, Mutex::new(&mut self.table));
        let advance =
            Advance { nodes, stripe_bytes, tops, old, again, table, unstamped, met, waiting, failure };
        if let Some(first) = advance.enter(PathHash::root(), None, [old.map(|old| old.root), Some(root)]) {
            advance.waiting.store(1, Relaxed);
            Pool::run(first, threads, |hand| advance.work(&hand));
        }
        let (mut unstamped, met) = (advance.unstamped.into_inner(), advance.met.into_inner());
        advance.failure.into_inner().map_or_else(|| self.table.settle(), Err)?;
        met.iter().for_each(|top| self.differences.note(top.listings, *top.difference.lock()));
        let difference = met.first().map(|root| *root.difference.lock()).unwrap_or_default();
        let Totals { files, bytes } = sum(old.map(Tree::totals).unwrap_or_default(), difference);
        if unstamped.len() > MOST_UNSTAMPED.get() {
            (followed, unstamped) = Default::default();
        }
        Ok(Tree { root, files, bytes, followed, unstamped: Vec::from_iter(unstamped), unfollowed })
    }
}

impl Advance<'_> {
    /// `None` if there is nothing to learn there.
    fn enter(
        &self,
        path: PathHash,
        above: Option<&Arc<Top>>,
        listings: [Option<ChunkRef>; 2],
    ) -> Option<Open> {
        // A top that is gone is now followed if the folder above it is.
        let was_unfollowed = self.old.is_some_and(|old| old.unfollowed.contains(&path.key()));
        let top = match (self.tops.get(&path.key()), above) {
            (None, Some(above)) if !was_unfollowed => above.clone(),
            (is_followed, _) => {
                let is_followed =
                    is_followed.copied().unwrap_or(above.is_some_and(|above| above.is_followed));
                let is_newly_followed =
                    is_followed && self.old.is_none_or(|old| !old.followed.contains(&path.key()));
                let (above, difference) = (above.cloned(), Mutex::default());
                let top = Arc::new(Top { above, listings, is_followed, is_newly_followed, difference });
                self.met.lock().push(top.clone());
                top
            }
        };
        let reads_all = top.is_newly_followed || self.again.contains(&path.key());
        let kinds = listings.map(|listing| listing.map(Kind::Directory));
        let pairs = || Pairs::of(kinds.each_ref().map(Option::as_ref), !reads_all);
        (reads_all || listings[0] != listings[1]).then(|| Open {
            path,
            pairs: pairs(),
            top,
            difference: Totals::default(),
        })
    }

    fn work(&self, hand: &Hand<Open>) {
        let (mut rows, mut folders) = (Vec::new(), 0usize);
        while let Some(first) = hand.pop() {
            self.waiting.fetch_sub(1, Relaxed);
            let mut open = vec![first];
            while let Some(folder) = open.last_mut() {
                match self.next_subfolder(folder, &mut rows) {
                    Ok(Some(below)) if self.waiting.load(Relaxed) < MOST_WAITING => {
                        self.waiting.fetch_add(1, Relaxed);
                        hand.push(below);
                    }
                    Ok(Some(below)) => open.push(below),
                    Ok(None) => {
                        for top in iter::successors(Some(&folder.top), |top| top.above.as_ref()) {
                            let mut difference = top.difference.lock();
                            *difference = sum(*difference, folder.difference);
                        }
                        folders += 1;
                        folders.is_multiple_of(FOLDERS_PER_WAIT.get()).then(|| hand.note_wait());
                        open.pop();
                    }
                    Err(cause) => {
                        self.failure.lock().get_or_insert(cause);
                        open.clear();
                    }
                }
            }
        }
        if let Err(cause) = self.hand_in(&mut rows) {
            self.failure.lock().get_or_insert(cause);
        }
    }

    fn hand_in(&self, rows: &mut Vec<Row>) -> io::Result<()> {
        let mut table = self.table.lock();
        rows.drain(..).try_for_each(|row| table.add(row))
    }

    /// Takes in the folder's entries up to one that must be entered.
    fn next_subfolder(&self, folder: &mut Open, rows: &mut Vec<Row>) -> io::Result<Option<Open>> {
        if self.failure.lock().is_some() {
            return Ok(None);
        }
        let key = folder.path.key();
        while let Some(pair) = folder.pairs.next(self.nodes).ok_or_else(unreadable)? {
            let [old, new] = pair.each_ref().map(Option::as_ref);
            add_difference(&mut folder.difference, [old, new].map(|entry| entry.map(|entry| &entry.kind)));
            match new {
                Some(new) if new.stamp.is_some() => self.add_stamped(key, old, new, rows)?,
                Some(_) if folder.top.is_followed => {
                    let mut unstamped = self.unstamped.lock();
                    (unstamped.len() <= MOST_UNSTAMPED.get()).then(|| unstamped.insert(key));
                }
                _ => {}
            }
            if rows.len() >= ROWS_AT_ONCE {
                self.hand_in(rows)?;
            }
            let listings = [old, new].map(|entry| entry.and_then(listing_of));
            if let Some(entry) = new.or(old).filter(|_| listings != [None, None]) {
                let path = folder.path.of(&entry.name);
                rows.extend(listings[0].is_none().then(|| rows::folder(path.key(), key)));
                if let Some(below) = self.enter(path, Some(&folder.top), listings) {
                    return Ok(Some(below));
                }
            }
        }
        Ok(None)
    }

    /// Adds only the rows that `old`, which had the same path, hasn't brought.
    fn add_stamped(
        &self,
        folder: PathKey,
        old: Option<&Entry>,
        new: &Entry,
        rows: &mut Vec<Row>,
    ) -> io::Result<()> {
        let inode_of = |entry: &Entry| entry.stamp.map(|stamp| stamp.inode);
        let (Some(inode), old) = (inode_of(new), old.filter(|old| inode_of(old) == inode_of(new))) else {
            return Ok(());
        };
        let stripes = |entry: &Entry| match &entry.kind {
            Kind::File(content) => stripes_in(content.size(), self.stripe_bytes),
            _ => 0,
        };
        let (before, now) = (old.map(stripes), stripes(new));
        if before.is_none_or(|before| before == 0 && now > 0) {
            rows.push(rows::name(inode, folder, now > 0));
        }
        rows.extend((before.unwrap_or(0).max(1)..now).map(|stripe| rows::stripe(inode, stripe, folder)));
        if let Some(file) = new.kind.extent().filter(|_| old.is_none_or(|old| old.kind != new.kind)) {
            let days = days_of_patches(self.nodes, file).ok_or_else(unreadable)?;
            rows.extend(days.into_iter().flatten().map(|day| rows::patched(day, folder)));
        }
        Ok(())
    }
}

/// The earliest and the latest first day of the file's patches, if it has any. A day far ahead expires too.
fn days_of_patches(nodes: Nodes, file: Extent) -> Option<Option<[u32; 2]>> {
    let (mut ahead, mut days) = (vec![Region::from(file)], None);
    while let Some(region) = ahead.pop() {
        if let Some(node) = region.node() {
            ahead.extend(region.parts(&nodes(node)?).ok()?);
        } else if let Some(day) = region.patch.map(|patch| patch.history.first_day) {
            days = Some(days.map_or([day; 2], |[first, last]: [u32; 2]| [first.min(day), last.max(day)]));
        }
    }
    Some(days)
}

fn unreadable() -> io::Error {
    io::Error::other("a saved listing can't be read")
}
