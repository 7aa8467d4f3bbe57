//! Compares folders with the parent snapshot, in rounds that take a whole level of the tree if they can.
//!
//! Each round [sweeps](super::sweep) the disk. The fewer there are, the nearer each one's blocks lie to each other.

use std::{
    mem,
    os::fd::AsFd,
    path::PathBuf,
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
};

use cairn_content::{access, folder::Folder, limit::Limit};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{FileType, OFlags};

use super::{
    Scout,
    fetch::Changes,
    in_order,
    layout::{self, Layout},
    unlisted::{PAGE_BYTES, Unlisted},
};
use crate::{
    forerunner::{Forerunners, listing_of},
    found::Found,
    names::Page,
    old::OldListing,
    sight::{self, Seen, Site},
};

/// The large folders of a round have this size in all. Their names stay in memory during it.
const ROUND_BYTES: Limit<u64> = Limit { usual: 8 << 20, small: 64 << 10 };
/// About what a name takes in its folder, and how many names a folder of one block has.
const NAME_BYTES: u64 = 48;
const LEAST_NAMES: u64 = 24;
/// How many folders the scout holds. Each takes some 500 bytes, and a backup on two cores has half the memory.
const MOST_FOLDERS: Limit<usize> = Limit { usual: 96_000, small: 480 };
const MOST_FOLDERS_ON_TWO_CORES: Limit<usize> = Limit { usual: 12_000, small: 60 };
/// A round may always find this many, so that it gets on. Only a very deep tree so comes to twice the limit, and what
/// lies deeper still is left to the walk.
const LEAST_ROOM: Limit<usize> = Limit { usual: 1000, small: 5 };

/// The folders that the scout has found, and not yet examined.
pub struct Frontier<'a> {
    /// The first by path is last, so that a batch covers what the walk comes to next.
    unlisted: Vec<Unlisted<'a>>,
    /// Last night's, and what has been learnt tonight.
    layouts: (Layout, Layout),
    layout_path: Option<PathBuf>,
    /// It then learns only a part of the layout.
    is_guided: bool,
    /// How many names it has examined.
    pub names: u64,
    /// The inodes of the folders that the walk finished before this batch. Only their subfolders are still of interest.
    walked_folders: FxHashSet<u64>,
}

impl<'a> Frontier<'a> {
    pub fn new(top: Unlisted<'a>) -> Self {
        Self {
            is_guided: top.guide.is_some(),
            unlisted: vec![top],
            layouts: Default::default(),
            layout_path: None,
            names: 0,
            walked_folders: FxHashSet::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unlisted.is_empty()
    }

    pub fn begin_batch(&mut self, walked_folders: FxHashSet<u64>) {
        self.walked_folders = walked_folders;
        self.unlisted.iter_mut().for_each(|each| each.is_swept = false);
    }

    fn take_round(&mut self, most_names: u64) -> Vec<Unlisted<'a>> {
        let (mut names, mut large_bytes) = (0, 0);
        let has_room = |next: &&Unlisted| {
            let has_room = names < most_names && large_bytes < ROUND_BYTES.get();
            let bytes = next.folder.status.size.min(PAGE_BYTES.get() as u64);
            names += (bytes.saturating_sub(4096) / NAME_BYTES) + LEAST_NAMES;
            large_bytes += if next.is_large() { bytes } else { 0 };
            has_room
        };
        let count = self.unlisted.iter().rev().take_while(has_room).count();
        let round = self.unlisted.split_off(self.unlisted.len() - count);
        self.unlisted.shrink_to_fit();
        round
    }
}

impl<'w, 'a> Scout<'w, 'a> {
    pub(super) fn scan_round(&self, frontier: &mut Frontier<'a>, most_names: u64, changes: &Mutex<Changes>) {
        let held = frontier.unlisted.len();
        let mut round = frontier.take_round(most_names);
        if let Some(cache) = self.stages.parent.cache.filter(|_| frontier.layout_path.is_none()) {
            let path = frontier.layout_path.insert(layout::path(cache, &round[0].folder));
            frontier.layouts.0 = Layout::load(path).unwrap_or_default();
            // One sweep costs less than one for each level, but the kernel must have room for it all.
            if frontier.layouts.0.names <= most_names {
                self.read_xfs_inodes(&round[0], &mem::take(&mut frontier.layouts.0.chunks));
            }
        }
        let unswept =
            round.iter_mut().filter_map(|each| (!mem::replace(&mut each.is_swept, true)).then_some(each));
        self.sweep(unswept.collect(), &frontier.layouts.0, &mut frontier.layouts.1);

        // Some room is left for the levels below. Once the rest is taken, the later folders wait for another round.
        let most_folders =
            if self.busy_threads > 2 { MOST_FOLDERS.get() } else { MOST_FOLDERS_ON_TWO_CORES.get() };
        let room = AtomicIsize::new(LEAST_ROOM.get().max(most_folders.saturating_sub(held) * 2 / 3) as isize);
        let names = Mutex::new(&mut frontier.names);
        let mut round = Vec::from_iter(round.into_iter().map(|each| (Some(each), Vec::new())));
        in_order(self.waiting_threads, round.iter_mut().rev(), |(unfinished, below)| {
            let may_go_on = |_: &mut _| room.load(Relaxed) > 0 && !changes.lock().is_full();
            let Some(mut each) = unfinished.take_if(may_go_on) else { return };
            // While this is held, the folder isn't opened anew for each question.
            let _open = each.folder.descriptor();
            let Some(mut listing) = self.list(&mut each) else { return };
            let on_folder = |found| {
                below.extend((held < 2 * most_folders).then(|| self.enter(&each, &found)).flatten());
                room.fetch_sub(1, Relaxed) > 1
            };
            let is_walked = frontier.walked_folders.contains(&each.folder.status.stamp.inode);
            let listed = listing.0.len();
            let examined =
                each.at(|site| self.examine(site, &mut listing, (!is_walked).then_some(changes), on_folder));
            **names.lock() += (listed - listing.0.len()) as u64;
            if examined.is_some() && !listing.0.is_finished() {
                (each.is_swept, each.listing) = (listing.0.len() > 0, Some(listing));
                *unfinished = Some(each);
            }
        });
        for (unfinished, below) in round {
            frontier.unlisted.extend(unfinished.into_iter().chain(below.into_iter().rev()));
        }
        let is_complete = frontier.unlisted.is_empty() && !self.stages.report.is_stopped();
        if let Some(path) = frontier.layout_path.as_ref().filter(|_| is_complete && !frontier.is_guided) {
            let (_, mut layout) = mem::take(&mut frontier.layouts);
            layout.names = frontier.names;
            layout.save(path);
        }
    }

    /// It stops once `on_folder` returns false.
    fn examine(
        &self,
        site: &Site<'_, 'a>,
        (names, old_listing): &mut (Page, OldListing),
        changes: Option<&Mutex<Changes>>,
        mut on_folder: impl FnMut(Found<'a>) -> bool,
    ) {
        while let Some((name, hint)) = names.pop() {
            let old = old_listing.take(self.old_trees, &name);
            let similar = if old.is_none() { old_listing.similar(&name) } else { None };
            old_listing.take_lately_read();
            let Some(seen) = self.see(site, &name, hint) else { continue };
            let Seen { standing, status } = seen;
            let is_folder = status.file_type == FileType::Directory;
            if !is_folder && sight::is_unchanged(self.stages, site, &name, &seen, old.as_ref()) {
                continue;
            }
            let found = Found { folder: site.folder.clone(), name, status, old, similar, standing };
            if is_folder {
                if !on_folder(found) {
                    return;
                }
            } else if let Some(changes) = changes {
                self.note_change(site, &found, changes)
            }
        }
    }

    pub(super) fn forerunners(&self) -> Forerunners<'w, 'a> {
        Forerunners { following: self.following, is_first_look: true }
    }

    fn enter(&self, Unlisted { progress, guide, .. }: &Unlisted, found: &Found<'a>) -> Option<Unlisted<'a>> {
        let Found { folder: above, name, standing, old, .. } = found;
        // A full opening would have XFS read the folder now, out of order.
        let flags = standing.folder_flags() | OFlags::PATH;
        let (folder, ()) = Folder::open(Some(above), name, standing.stand_in(), flags, |_| Ok(())).ok()?;
        let descriptor =
            folder.descriptor().ok().filter(|_| folder.status.identity() == found.status.identity())?;
        let ground = self.stages.trust.folder(&above.ground(), name, descriptor.as_fd(), &folder.status);
        folder.ground.get_or_init(|| ground);
        folder.public_before.get_or_init(|| {
            access::was_public_folder(self.stages.trust, above, old.as_ref(), &folder.status)
        });
        let xattrs =
            match old.as_ref().filter(|old| self.stages.trust.is_unchanged(&ground, &folder.status, old)) {
                Some(old) => old.xattrs.clone(),
                None => folder.xattrs().ok()?,
            };
        folder.public.get_or_init(|| {
            access::is_public_folder(self.stages.trust, above, &folder, &xattrs, standing.may_be_detour())
        });
        if !standing.follows_symlink || access::is_own_name(above, name, &folder.status) {
            folder.close_when_idle();
        }
        let progress = self.scope.filter.patterns.as_ref().map(|patterns| patterns.enter(progress, name));
        let (old, is_others) = self.forerunners().old_listing(found);
        folder.has_others_listing.get_or_init(|| is_others);
        let guide = guide.clone().filter(|_| old.is_some() && old == found.old.as_ref().and_then(listing_of));
        Some(Unlisted::new(folder, *standing, progress.unwrap_or_default(), (old, guide)))
    }
}
