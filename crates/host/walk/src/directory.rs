//! Jobs that list a directory, and compare its names with the parent snapshot or with the last look.

use std::{io, mem, os::fd::AsFd, path::Path, sync::Arc};

use cairn_content::{access, folder::Folder, report::LeftOut};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Entry, Stamp},
};
use rustix::{fs::FileType, io::Errno};

use super::{
    again::Verdict,
    assembly::{Assembly, OpenRun, Target},
    forerunner::listing_of,
    found::Found,
    guide::Guide,
    identity::{Border, numbers_by_file},
    job::{Job, SMALL_FILE_BYTES, Slot},
    listing::{Dealt, Listing, Name},
    looks::Look,
    moment::{Birth, Moment},
    names::Page,
    old::OldListing,
    scope::Standing,
    scout::Territory,
    sight::{self, Seen, Sight, Site},
    worker::Worker,
};
use cairn_source::{
    filter::is_part_of_mirror,
    guarded,
    inspect::{Status, check_has_true_names},
    mounts::lie_in_one_mount,
    patterns::Progress,
    spindle::Spindle,
};

/// The rough cost of a name with a warm page cache, by which the pool grows.
const NAME_NANOSECONDS: u64 = 1200;

/// A directory that was just opened.
struct Opened {
    folder: Arc<Folder>,
    names: Page,
    is_listed: bool,
    /// Its names are those that are stored.
    is_unchanged: bool,
    /// Whether its stored listing can be guided, as far as its path and its volume tell.
    can_be_guided: bool,
}

/// What is stored of a folder.
struct Stored {
    exists: bool,
    /// As the last look found it.
    stamp: Option<Stamp>,
    /// See [`Folder::is_in_place`].
    is_in_place: bool,
}

impl<'a> Worker<'_, 'a> {
    /// `old` is the root of the parent snapshot, or of the last look.
    pub fn enter_root(&mut self, old: Option<ChunkRef>, target: Target<Box<Listing<'a>>>) -> io::Result<()> {
        let standing = self.scope.root();
        let seen =
            Seen { standing, status: Status::fresh_at(rustix::fs::CWD, standing.location(b"/"), true)? };
        let progress =
            self.scope.filter.patterns.as_ref().map(|patterns| patterns.start()).unwrap_or_default();
        let stored = Stored { exists: old.is_some(), stamp: None, is_in_place: old.is_some() };
        let opened = self.open_folder(None, b"/", &seen, &progress, stored)?;
        self.begin(opened, seen.standing, progress, old, target);
        Ok(())
    }

    /// Whether the first look may take a folder's names from the parent.
    fn has_stored_names(&self, above: &Folder, name: &[u8], seen: &Seen, stored: &Stored) -> bool {
        let is_spared =
            |guide: Arc<Guide>| !guide.must_list(above.path_hash.of(name).key(), seen.status.stamp.inode);
        self.moves.look == Look::First
            && above.is_guided.get() == Some(&true)
            && stored.is_in_place
            && stored.stamp == Some(seen.status.stamp)
            && seen.status.device == above.status.device
            && seen.standing.is_wanted
            && !seen.standing.is_asked_for()
            && self.following.guide_of(above.status.device).is_some_and(is_spared)
    }

    /// A file that is left out by its size has no entry, and can come to fit without a change to its folder. That folder is pinned.
    fn may_hide_shrunk_file(&self, above: Option<&Arc<Folder>>, name: &[u8], seen: &Seen) -> bool {
        let key = || above.map(|above| above.path_hash).unwrap_or_default().of(name).key();
        matches!(self.moves.look, Look::Round | Look::Recheck)
            && self.scope.filter.most_file_bytes.is_some()
            && seen.standing.is_wanted
            && self.following.guide_of(seen.status.device).is_some_and(|guide| guide.is_pinned(key()))
    }

    fn open_folder(
        &self,
        above: Option<&Arc<Folder>>,
        name: &[u8],
        seen: &Seen,
        progress: &Progress,
        stored: Stored,
    ) -> io::Result<Opened> {
        let Seen { standing, status: before } = *seen;
        let (was_saved, old_stamp) = (stored.exists && self.moves.look != Look::First, stored.stamp);
        let has_changed = match was_saved {
            true => self.moves.has_changed(above.map(|above| &**above), name, old_stamp, &before),
            false => !above.is_some_and(|above| self.has_stored_names(above, name, seen, &stored)),
        };
        let is_top = standing.selection.is_some()
            || standing.stand_in().is_some()
            || above.is_none_or(|above| above.status.device != before.device);
        let is_doubted = above.is_some_and(|above| above.doubts_stamps.get() == Some(&true));
        // A server's folder can change and keep its stamp, within a tick or behind a cache.
        let is_rechecked =
            self.moves.look == Look::Recheck && self.stages.trust.has_foreign_clock(before.device);
        let must_list =
            has_changed || is_doubted || is_rechecked || self.may_hide_shrunk_file(above, name, seen);
        let ctime = before.stamp.ctime;
        // Within the tick of its last change, another would leave the same ctime.
        let is_judged = must_list && standing.is_wanted;
        let is_past_by_our_clock =
            is_judged && (self.stages.trust.clock.has_left(ctime) || Moment::now().is_far_before(ctime));
        // A server's clock may be wrong. The first look would wait for each newer folder, so it leaves those to the next.
        let rest = if is_judged {
            self.stages.trust.rest_of_servers_tick(&before, is_past_by_our_clock)
        } else {
            std::time::Duration::ZERO
        };
        let is_tick_over = rest.is_zero() || self.moves.look != Look::First;
        if is_tick_over {
            std::thread::sleep(rest);
        }
        let path = || above.map_or("/".into(), |above| above.path_of(name));
        let (folder, (names, is_listed, is_unchanged)) =
            Folder::open(above, name, standing.stand_in(), standing.folder_flags(), |directory| {
                if is_top && standing.is_wanted {
                    let own = above.map(|above| above.path_hash).unwrap_or_default().of(name);
                    self.following.meet(directory, own.key(), path);
                }
                // A marker may have been written to, in a folder that is unchanged.
                Ok(match (must_list || !was_saved).then(|| self.scope.chosen_names(directory, standing)) {
                    // The stored names are those of the folder that was seen. Another may have taken its place unchanged.
                    Some(None) if !must_list && Status::of(directory)?.identity() == before.identity() => {
                        check_has_true_names(directory).map(|()| (Page::default(), false, true))?
                    }
                    Some(None) => {
                        check_has_true_names(directory)?;
                        if above
                            .is_none_or(|above| above.is_guided.get() != Some(&true) || !stored.is_in_place)
                        {
                            self.read_ahead.before_listing(directory, before.device);
                        }
                        (Page::first(directory)?, true, false)
                    }
                    Some(Some(chosen)) => {
                        standing.is_wanted.then(|| self.following.pin(&path()));
                        (if was_saved { Page::default() } else { chosen }, false, false)
                    }
                    None => (Page::default(), false, true),
                })
            })?;
        folder.is_in_place.get_or_init(|| stored.is_in_place);
        if standing.follows_symlink && standing.stand_in().is_none() && above.is_some() {
            guarded::check_opened(&folder.path(), &folder.status)?;
        }
        let below = above.map(|above| above.ground()).unwrap_or_default();
        let ground = self.stages.trust.folder(&below, name, folder.descriptor()?.as_fd(), &folder.status);
        folder.ground.get_or_init(|| ground);
        let changes_show =
            if ground.has_foreign_clock() { is_judged && is_tick_over } else { is_past_by_our_clock };
        let is_border = above.map_or(Ok(true), |above| self.note_border(above, &folder, standing))?;
        let is_top = (is_top || is_border) && standing.is_wanted;
        let can_be_guided = match is_top {
            true => self.following.note_top(&folder, folder.descriptor()?.as_fd()),
            false => {
                standing.is_wanted
                    && above.is_some_and(|above| above.is_guided.get() == Some(&true))
                    && !self.following.was_top(folder.path_hash.key())
            }
        };
        let is_detour = standing.follows_symlink || standing.stand_in().is_some();
        if is_detour && self.scope.mounts.was_hidden(folder.descriptor()?.as_fd()) {
            self.scope.met.note_away(folder.path());
        }
        if was_saved && ground.has_foreign_clock() {
            if above.is_some() && standing.is_wanted && old_stamp != Some(folder.status.stamp) {
                self.moves.note_change_on_server(&folder);
            }
            let may_hide_swap = has_changed && !numbers_by_file(folder.descriptor()?.as_fd());
            folder
                .doubts_stamps
                .get_or_init(|| self.moves.settle_doubt(&folder, may_hide_swap) || is_doubted);
        }
        // An automounter's folder differs too, since opening it mounts something. That costs one more look.
        let is_the_one_seen = folder.status.identity() == before.identity();
        if !is_the_one_seen {
            if let Some(above) = above {
                self.moves.note_escape(above, name, before.stamp.inode);
            }
            if was_saved {
                return Err(io::ErrorKind::NotFound.into());
            }
        }
        if standing.is_wanted && (is_listed || !must_list) {
            let held_still = (changes_show || !must_list) && folder.status.stamp == before.stamp;
            // An excluded folder may lead to a named path.
            let leads_on = standing.selection.is_some_and(|selection| !selection.children.is_empty());
            let unmatched = Progress::default();
            self.moves.watch(&folder, held_still, if leads_on { &unmatched } else { progress });
        } else {
            self.moves.note_entered(&folder, false);
        }
        if is_top && self.following.is_followed(folder.status.device) {
            // The watches say nothing of what lies below it.
            self.moves.note_entered(&folder, false);
        }
        if is_unchanged && standing.is_wanted && folder.status.stamp != before.stamp {
            // Its entry will have a stamp under which it wasn't listed.
            self.moves.note_disturbed(&folder);
        }
        if let Some(live) = self.stages.trust.live.as_ref().filter(|_| standing.is_wanted) {
            live.note(folder.status.stamp.ctime, || folder.path());
        }
        if is_listed {
            self.moves.crossings.note_listed(self.stages, &folder, standing);
            let held_still = changes_show && folder.status.stamp == before.stamp;
            if has_changed || !held_still {
                self.moves.note_listed(&folder, held_still, names.is_last());
            }
            let asked_for = standing.selection.iter().flat_map(|selection| selection.children.keys());
            for name in asked_for.filter(|name| self.moves.look == Look::First && names.lacks(name)) {
                self.flaw(&folder, name, Errno::NOENT.into());
            }
        }
        Ok(Opened {
            folder,
            names,
            is_listed,
            is_unchanged,
            can_be_guided: can_be_guided && stored.is_in_place && is_the_one_seen,
        })
    }

    /// Notes whether another device, mount or view begins at this folder. Returns whether one of the first two does.
    fn note_border(&self, above: &Arc<Folder>, folder: &Arc<Folder>, standing: Standing) -> io::Result<bool> {
        let (directory, name) = (above.descriptor()?, folder.name());
        let is_mount = folder.is_mount_root || self.scope.mounts.at(directory.as_fd(), name).is_some();
        let may_be_away = is_mount && !folder.is_mount_root && standing.stand_in().is_none();
        if may_be_away && lie_in_one_mount(directory.as_fd(), folder.descriptor()?.as_fd()) {
            self.scope.met.note_away(folder.path());
        }
        let is_link = standing.follows_symlink
            && Status::at(directory.as_fd(), name, false).is_ok_and(|it| it.file_type == FileType::Symlink);
        let (device, has_server) = (folder.status.device, folder.ground().has_foreign_clock());
        let is_served_subvolume = has_server && folder.status.stamp.inode == sight::SUBVOLUME_INODES[0];
        let inherited = above.served_subvolume.get().copied().filter(|_| !is_mount);
        if let Some(top) = (is_served_subvolume && !is_mount).then_some(folder.path_hash).or(inherited) {
            folder.served_subvolume.get_or_init(|| top);
        }
        if standing.is_wanted
            && sight::is_subvolume_stub(folder.descriptor()?.as_fd(), folder.status.stamp.inode)
        {
            self.scope.met.note_stub(|| folder.path());
        }
        let is_new_view = is_mount || is_link || standing.stand_in().is_some() || is_served_subvolume;
        folder.view.get_or_init(|| if is_new_view { self.moves.place_of(folder) } else { above.view() });
        let is_border = is_mount || device != above.status.device;
        if is_border {
            self.scope.met.note_entered(folder.path(), device);
        }
        self.moves.note_border(folder, is_border.then_some(Border { device, is_mount, has_server }));
        if is_mount && has_server && self.is_automounted(&folder.path()) {
            self.moves.keep_mounted(folder, folder.descriptor()?);
        }
        Ok(is_border)
    }

    fn is_automounted(&self, point: &Path) -> bool {
        self.scope
            .mounts
            .table()
            .rows()
            .iter()
            .any(|row| row.kind == "autofs" && point.starts_with(&row.point))
    }

    pub fn enter(&mut self, slot: Slot<'a>, found: Found<'a>, progress: Progress) {
        let (old_top, is_others) = self.forerunners().old_listing(&found);
        let Found { folder: above, name, status, old, standing, .. } = found;
        let stored = Stored {
            exists: old_top.is_some(),
            stamp: old.as_ref().and_then(|old| self.moves.stamp_of(&above, old)),
            is_in_place: above.is_in_place.get() == Some(&true)
                && old_top.is_some()
                && old_top == old.as_ref().and_then(listing_of),
        };
        let subject = self.attend_folder(&above, &name, &status);
        let opened =
            match self.open_folder(Some(&above), &name, &Seen { standing, status }, &progress, stored) {
                Ok(opened) => opened,
                Err(cause) => {
                    self.unreadable(&above, &name, standing, &status, cause);
                    let kept = old.filter(|_| self.moves.look != Look::First);
                    return self.with_tools(|tools| slot.fill(kept, tools));
                }
            };
        let (folder, status) = (&opened.folder, opened.folder.status);
        folder.has_others_listing.get_or_init(|| is_others);
        if cairn_source::aside::is_closed_folder(&name) {
            self.flaw(&above, &name, cairn_content::report::Flaw::SetAside);
        }
        folder
            .public_before
            .get_or_init(|| access::was_public_folder(self.stages.trust, &above, old.as_ref(), &status));
        let was_open = old.as_ref().is_some_and(|old| access::lets_all_enter(old.permissions, &old.xattrs));
        if !opened.is_listed && !opened.is_unchanged && standing.selection.is_none() {
            let reason = if standing.is_wanted { LeftOut::Tagged } else { LeftOut::Mounted };
            self.note_left_out(&above, &name, old_top, reason);
        }
        let is_unchanged = |old: &Entry| self.stages.trust.is_unchanged(&folder.ground(), &status, old);
        let earlier = self.earlier_stamp(old.as_ref());
        let old = old.filter(is_unchanged);
        let new_stamp = || self.stages.trust.stamp_to_keep(status.device, status.stamp, earlier);
        let stamp = old.as_ref().and_then(|old| old.stamp).unwrap_or_else(new_stamp);
        let (xattrs, stamped) = match old {
            Some(old) => (old.xattrs, true),
            None => self.read_xattrs(&above, &name, &status, standing.is_wanted, || folder.xattrs()),
        };
        // A folder on the way to a path can't be asked for its flags, so no later backup may take it from this one.
        let stamped = stamped && standing.is_wanted;
        folder.public.get_or_init(|| {
            access::is_public_folder(self.stages.trust, &above, folder, &xattrs, standing.may_be_detour())
        });
        if self.moves.look != Look::First
            && was_open
            && !access::lets_all_enter(status.permissions(), &xattrs)
        {
            self.note_closed_too_late(folder);
        }
        self.note_folder_saved(&above, &name, folder, stamped, old_top.is_none());
        let xattrs = self.shelf.keep(xattrs);
        let target = Target::Entry(
            slot,
            Box::new(move |kind| Entry {
                stamp: stamped.then_some(stamp),
                ..status.entry(name, kind, xattrs.take(), stamped)
            }),
        );
        drop(subject);
        self.begin(opened, standing, progress, old_top, target);
    }

    /// Names a folder on the night when its content drops out. `old` is its listing in the parent snapshot.
    fn note_left_out(&self, above: &Folder, name: &[u8], old: Option<ChunkRef>, reason: LeftOut) {
        let mut listing = OldListing::new(old);
        let mut saved = std::iter::from_fn(|| listing.pop(self.old_trees));
        let is_new_cache = old.is_none() && reason == LeftOut::Tagged;
        if self.moves.look == Look::First
            && (is_new_cache || saved.any(|entry| !self.scope.filter.is_marker(&entry.name)))
        {
            self.stages.report.observer.left_out(&above.path_of(name), reason);
        }
    }

    /// A later look saves the folder as closed, but keeps the shared chunks below it. The next backup must know that.
    fn note_closed_too_late(&self, folder: &Folder) {
        let trust = self.stages.trust;
        if trust.shows_access(&folder.ground()) && !trust.note_unchecked(&folder.status) {
            self.following.pin_all();
        }
    }

    fn note_folder_saved(
        &self,
        above: &Folder,
        name: &[u8],
        folder: &Arc<Folder>,
        stamped: bool,
        is_new: bool,
    ) {
        let (moves, status) = (self.moves, &folder.status);
        if !stamped {
            moves.note_unstamped(above, name, status.stamp);
        }
        let is_arrival = is_new && moves.look != Look::First;
        if is_arrival {
            moves.note_caught(above, status.stamp.inode);
        }
        // A new folder may have the inode of one that was removed, and would be taken for it.
        let is_newborn = || {
            folder.descriptor().is_ok_and(|own| moves.pass_start.birth_of(own.as_fd(), b".") != Birth::Before)
        };
        if moves.may_have_moved(status.stamp.ctime) && !is_newborn() {
            moves.set_folder_home(above, name, status, is_arrival);
        }
    }

    fn begin(
        &mut self,
        Opened { folder, names, is_listed, is_unchanged, can_be_guided }: Opened,
        standing: Standing<'a>,
        progress: Progress,
        old: Option<ChunkRef>,
        target: Target<Box<Listing<'a>>>,
    ) {
        // Closing a folder moves the stamp of nothing below it.
        let is_newly_closed = self.moves.look == Look::First && folder.was_public() && !folder.is_public();
        let guide = (can_be_guided && !is_newly_closed)
            .then(|| self.following.guide_of(folder.status.device))
            .flatten();
        folder.is_guided.get_or_init(|| guide.is_some());
        if folder.chain().nth(1).is_none_or(|above| above.status.device != folder.status.device) {
            let may_scout = self.moves.look == Look::First && !self.stages.only_counts();
            let open = folder.descriptor().ok().filter(|_| may_scout);
            let spindle = open.and_then(|open| Spindle::under(open.as_fd(), folder.status.device));
            let spindle = spindle.or((may_scout && self.stages.always_scouts).then(Spindle::imagined));
            let territory = |spindle| {
                Territory::new(spindle, folder.clone(), standing, progress.clone(), (old, guide.clone()))
            };
            self.territory = spindle.map(territory).map(Arc::new);
        }
        let (guided, assembly) = (
            guide.map(|guide| guide.in_folder(&folder, is_unchanged)),
            Assembly::new(target, self.shelf.clone()),
        );
        if self.following.is_followed(folder.status.device) {
            assembly.make_outlines();
        }
        // A sketch has no names, by which some files are due for a visit.
        let wants_sketches = guided.as_ref().is_some_and(|guided| !guided.is_pinned)
            && !standing.is_asked_for()
            && self.moves.look != Look::Finish;
        let parts = self.moves.databases.names_in(&folder);
        if let Some(Ok(descriptor)) = parts.as_ref().map(|_| folder.descriptor()) {
            let (folder, progress, directory) = (&folder, &progress, descriptor.as_fd());
            let site = Site {
                folder,
                descriptor: &descriptor,
                directory,
                standing,
                progress,
                was_saved: true,
                guided: None,
            };
            self.settle_databases(&site, old);
        }
        let (names, is_listed) = parts.map_or((names, is_listed), |parts| (parts, true));
        self.take_run(Box::new(Listing {
            territory: self.territory.clone(),
            guided,
            has_stored_names: is_unchanged,
            folder,
            standing,
            progress,
            names,
            is_listed,
            old: OldListing::new(old).with_sketches(wants_sketches),
            was_saved: old.is_some() && self.moves.look != Look::First,
            assembly,
            next_run: 0,
        }));
    }

    pub fn take_run(&mut self, mut listing: Box<Listing<'a>>) {
        let Listing { standing, is_listed, was_saved, .. } = *listing;
        let (folder, progress) = (listing.folder.clone(), listing.progress.clone());
        self.territory.clone_from(&listing.territory);
        self.note_waits(&folder);
        let descriptor = folder.descriptor().and_then(|open| {
            // A name may have left this page for one that is over.
            if listing.names.turn(open.as_fd())? && Status::of(open.as_fd())?.stamp != folder.status.stamp {
                self.moves.note_disturbed(&folder);
            }
            Ok(open)
        });
        let descriptor = descriptor.map_err(|cause| self.lost_folder(&folder, cause.into())).ok();
        if descriptor.is_none() {
            // Nobody could ask which of the parent's entries are stale, and the next backup would take them all for sound.
            listing.names = Page::default();
            listing.has_stored_names = false;
        }
        if self.stages.report.is_stopped() || self.old_trees.has_lost_node() {
            (listing.names, listing.was_saved, listing.has_stored_names) = (Page::default(), false, false);
        }
        let (dealt, mut run, has_more) = listing.deal(self.stages, self.old_trees);
        if listing.has_stored_names && listing.old.has_gap && !was_saved && !self.stages.report.is_stopped() {
            self.stages.report.fail(self.following.start_over());
        }
        let guided = listing.guided.clone();
        self.hand.expect(dealt.len() as u64 * NAME_NANOSECONDS);
        if self.moves.look == Look::Round {
            self.moves.rounds.count_names(dealt.len());
        }
        self.territory.as_ref().inspect(|territory| territory.note_walked(dealt.len()));
        if has_more && let Some(listing) = listing.assembly.clone().pace(listing.next_run, listing) {
            self.hand.push(Job::Run(listing));
        }
        let mut jobs = Vec::new();
        match &descriptor {
            Some(descriptor) => {
                let (folder, progress, directory) = (&folder, &progress, descriptor.as_fd());
                let site = Site {
                    folder,
                    descriptor,
                    directory,
                    standing,
                    progress,
                    was_saved,
                    guided: guided.as_ref(),
                };
                let names = match dealt {
                    Dealt::Names(names) => names,
                    Dealt::Leaf(hints, leaf) => {
                        let (compared, names) = self.compare(&site, leaf, &hints);
                        run.build_on(compared);
                        names
                    }
                    Dealt::Unread(leaves) => {
                        run.keep_unread(leaves);
                        Vec::new()
                    }
                };
                jobs = match self.moves.look {
                    Look::First => self.examine(&site, names, &mut run),
                    Look::Round | Look::Sweep | Look::Quick | Look::Recheck | Look::Finish => {
                        self.examine_again(&site, is_listed, names, &mut run)
                    }
                };
            }
            None => match dealt {
                Dealt::Names(names) => names.into_iter().for_each(|name| run.push(name.old)),
                Dealt::Leaf(_, leaf) => leaf.entries.into_iter().for_each(|old| run.push(Some(old))),
                Dealt::Unread(leaves) => run.keep_unread(leaves),
            },
        }
        self.territory.iter().filter(|_| !has_more).for_each(|territory| territory.note_finished(&folder));
        self.with_tools(|tools| run.close(tools));
        jobs.into_iter().rev().for_each(|job| self.hand.push(job));
    }

    /// Finishes what is quick, and returns jobs for the rest.
    fn examine(&mut self, site: &Site<'_, 'a>, mut names: Vec<Name>, run: &mut Run<'a>) -> Vec<Job<'a>> {
        self.stages.parent.doubt_lost_files(names.iter_mut().filter_map(|name| name.old.as_mut()));
        let (mut jobs, mut unread_files, mut unread_bytes) = (Vec::new(), 0, 0);
        self.read_inodes_ahead(site, names.iter().map(|name| name.hint));
        for Name { name, hint, old, similar } in names {
            if old.as_ref().is_some_and(|old| self.keeps(site, old, hint)) {
                run.push(old);
                continue;
            }
            let hint = old.as_ref().map_or(hint, |old| site.hint_for(old, hint));
            let seen = match self.see(site, &name, hint) {
                Sight::Seen(seen) => seen,
                Sight::LeftOut | Sight::Key => continue,
                Sight::Gone => {
                    self.moves.note_escape(site.folder, &name, hint.inode);
                    continue;
                }
                Sight::Own if is_part_of_mirror(site.directory, &name) => {
                    if name == b"manifests" {
                        self.stages.report.observer.left_out(&site.folder.path(), LeftOut::Mirror);
                    }
                    continue;
                }
                Sight::Own => {
                    self.note_left_out(site.folder, &name, old.as_ref().and_then(listing_of), LeftOut::Own);
                    continue;
                }
                Sight::MountPoint => {
                    self.note_left_out(
                        site.folder,
                        &name,
                        old.as_ref().and_then(listing_of),
                        LeftOut::Mounted,
                    );
                    run.push(Some(self.mount_point(site, &name)));
                    continue;
                }
            };
            let status = &seen.status;
            let is_file = status.file_type == FileType::RegularFile || seen.is_stream();
            let is_unchanged = sight::is_unchanged(self.stages, site, &name, &seen, old.as_ref());
            if is_unchanged && sight::fails_spot_check(self.stages, site, &name, &seen, old.as_ref()) {
                jobs.extend(self.read(site, name, seen, (None, None), run));
            } else if is_unchanged || (is_file && self.stages.only_counts()) {
                unread_files += u64::from(is_file);
                unread_bytes += if is_file { status.size } else { 0 };
                let digest = old.as_ref().and_then(|old| old.hard_link?.digest);
                // The stamps differ only in an import, whose unchanged listings would otherwise be sent again.
                let kept =
                    |old: Entry| Entry { stamp: old.stamp, ..status.entry(name, old.kind, old.xattrs, true) };
                run.push(
                    old.map(|old| self.with_link_device(site.folder, kept(old).with_link_digest(digest))),
                );
            } else {
                jobs.extend(self.read(site, name, seen, (old, similar), run));
            }
        }
        self.stages.report.count(unread_files, unread_bytes);
        jobs
    }

    fn examine_again(
        &mut self,
        site: &Site<'_, 'a>,
        is_listed: bool,
        names: Vec<Name>,
        run: &mut Run<'a>,
    ) -> Vec<Job<'a>> {
        let mut jobs = Vec::new();
        for Name { name, hint, old, .. } in names {
            // A folder that is new to this look has no names but those just found.
            match self.judge_again(site, is_listed || !site.was_saved, &name, hint, old) {
                Verdict::Settled(entry) => run.push(entry),
                Verdict::Read(seen, old) => jobs.extend(self.read(site, name, seen, (old, None), run)),
            }
        }
        jobs
    }

    /// Reads it now, or returns the job that will.
    fn read(
        &mut self,
        site: &Site<'_, 'a>,
        name: Vec<u8>,
        seen: Seen<'a>,
        (mut old, similar): (Option<Entry>, Option<Box<Entry>>),
        run: &mut Run<'a>,
    ) -> Option<Job<'a>> {
        let (is_stream, Seen { standing, status }) = (seen.is_stream(), seen);
        self.stages.trust.await_second_sight(self.earlier_stamp(old.as_ref()));
        // Only a folder may keep them, or a file that a round falls back on.
        let may_stay = self.may_keep_last_version(&status);
        let old_xattrs =
            old.as_mut().filter(|_| !may_stay).map(|old| mem::take(&mut old.xattrs)).unwrap_or_default();
        let found = Found { folder: site.folder.clone(), name, status, old, similar, standing };
        if status.file_type == FileType::RegularFile {
            self.note_waits(site.folder);
            if let Some(entry) = self.read_before(&found) {
                run.push(Some(entry));
                return None;
            }
        }
        let entry = match status.file_type {
            FileType::Directory => {
                let patterns = self.scope.filter.patterns.as_ref();
                let progress = patterns.map(|patterns| patterns.enter(site.progress, &found.name));
                let territory = self.territory.clone();
                return Some(Job::Directory(
                    run.reserve(),
                    Box::new(found),
                    self.shelf.keep(old_xattrs),
                    progress.unwrap_or_default(),
                    territory,
                ));
            }
            FileType::Fifo | FileType::Socket if is_stream => {
                return Some(Job::Pipe(run.reserve(), Box::new(found)));
            }
            FileType::RegularFile if status.size <= SMALL_FILE_BYTES => self.read_small_file(found),
            kind if kind == FileType::RegularFile || is_stream => {
                return Some(Job::BigFile(run.reserve(), Box::new(found)));
            }
            _ => self.read_other(found, site.directory),
        };
        run.push(entry);
        None
    }
}

type Run<'a> = OpenRun<Box<Listing<'a>>>;
