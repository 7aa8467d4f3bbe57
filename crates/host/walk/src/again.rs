//! What a later look does with each name. It reads only what the looks before it have missed, and keeps what
//! they saved unless that has turned up elsewhere.

use std::sync::atomic::Ordering::Relaxed;

use cairn_content::{folder::Folder, report::Flaw};
use cairn_format::tree::{Entry, Kind};
use rustix::fs::FileType;

use super::{
    identity::{Identity, Saved, numbers_by_file},
    job::SMALL_FILE_BYTES,
    looks::Look,
    moment::Birth,
    names::Hint,
    old::OldListing,
    sight::{Seen, Sight, Site},
    worker::Worker,
};
use cairn_source::inspect::{self, Status};

/// From this look on, large files that were created during the backup are left to the recheck and the sweep after it.
/// They could arrive faster than they are read.
const LOOKS_FOR_NEW_FILES: u32 = 4;

pub enum Verdict<'a> {
    /// The name's entry, if it is to have one.
    Settled(Option<Entry>),
    /// Reads it. The entry is what the last look has of the same folder, or the version that a file succeeds.
    Read(Seen<'a>, Option<Entry>),
}

impl<'a> Worker<'_, 'a> {
    /// `is_listed` is false if the folder hasn't changed, so that its names are those of the last look.
    pub fn judge_again(
        &mut self,
        site: &Site<'_, 'a>,
        is_listed: bool,
        name: &[u8],
        hint: Hint,
        old: Option<Entry>,
    ) -> Verdict<'a> {
        if let Some(entry) = self.moves.databases.take_replacement(site.folder, name) {
            return Verdict::Settled(entry);
        }
        if old.as_ref().is_some_and(|old| self.keeps(site, old, hint)) {
            return Verdict::Settled(old);
        }
        if self.moves.look == Look::Round {
            return self.judge_in_round(site, is_listed, name, hint, old);
        }
        if self.moves.look == Look::Finish {
            return old.map_or(Verdict::Settled(None), |old| self.judge_successor(site, hint, old));
        }
        let folder = site.folder;
        let Some(old) = old else {
            let sight = (!self.moves.is_flawed(folder, name)).then(|| self.see_again(site, name, hint));
            return match sight {
                Some(Sight::Seen(seen)) => self.judge_arrival(site, name, seen),
                Some(Sight::MountPoint) => Verdict::Settled(Some(self.mount_point(site, name))),
                Some(Sight::Gone) => {
                    self.moves.note_escape(folder, name, hint.inode);
                    Verdict::Settled(None)
                }
                Some(Sight::LeftOut | Sight::Own | Sight::Key) | None => Verdict::Settled(None),
            };
        };
        let old = self.moves.saved(folder, old);
        let way = old.is_folder().then(|| self.moves.way_into(folder, name, site.guided.is_some())).flatten();
        // A named device or pipe is saved as a file, and must not be read twice.
        if way.is_none() && !is_listed || !old.is_folder() && site.standing.child(name).is_named() {
            if self.is_due_for_recheck(folder, &old)
                && let Sight::Seen(seen) = self.see(site, name, hint)
                && old.differs_from(&seen.status)
            {
                let cannot_tell = || folder.ground().has_foreign_clock() && !numbers_by_file(site.directory);
                if seen.standing.is_named()
                    && (!old.is(folder, site.directory, &seen.status, self.moves.pass_start) || cannot_tell())
                {
                    self.moves.note_named_file_replaced();
                }
                return self.read_again(site, old, seen);
            }
            return Verdict::Settled(Some(old.entry));
        }
        let sight = self.see_again(site, name, hint);
        if is_listed && old.is_folder() {
            self.moves.set_departed(folder, name, matches!(sight, Sight::Gone));
        }
        let seen = match sight {
            Sight::Seen(seen) => seen,
            Sight::Gone if is_listed => {
                if hint.inode != 0 && old.stamp.is_none_or(|stamp| stamp.inode != hint.inode) {
                    self.moves.note_escape(folder, name, hint.inode);
                }
                return Verdict::Settled(self.judge_departure(folder, old));
            }
            Sight::Gone if self.moves.has_departed(folder, name) => return Verdict::Settled(Some(old.entry)),
            Sight::Gone => return self.keep_for_now(site, old),
            Sight::LeftOut | Sight::Own | Sight::Key | Sight::MountPoint => {
                return Verdict::Settled(Some(old.entry));
            }
        };
        let subject = self.attend(folder, name);
        let is_the_same = old.is(folder, site.directory, &seen.status, self.moves.pass_start);
        drop(subject);
        if is_the_same {
            if self.is_due_for_recheck(folder, &old)
                && (old.differs_from(&seen.status) || self.may_be_look_alike(site, name, &seen.status))
            {
                return self.read_again(site, old, seen);
            }
            let must_enter = old.is_folder()
                && (way == Some(true) || self.moves.has_changed(Some(folder), name, old.stamp, &seen.status));
            return match must_enter {
                true => Verdict::Read(seen, Some(old.entry)),
                false => Verdict::Settled(Some(old.entry)),
            };
        }
        // No rename can have done that. What was saved is hidden or unmounted, and so can't turn up elsewhere.
        if old.is_mount() || inspect::is_mount_point(site.directory, name) {
            return Verdict::Settled(Some(self.keep_out_of_reach(folder, old)));
        }
        if is_listed { self.judge_replacement(site, old, seen) } else { self.keep_for_now(site, old) }
    }

    /// Keeps everything as it is, but for a successor that is still the same file and has been written to, and for hard links.
    fn judge_successor(&self, site: &Site<'_, 'a>, hint: Hint, old: Entry) -> Verdict<'a> {
        let (folder, old) = (site.folder, self.moves.saved(site.folder, old));
        let name = &old.entry.name;
        let is_the_same = |seen: &Seen| {
            let _subject = self.attend(folder, name);
            old.is(folder, site.directory, &seen.status, self.moves.pass_start)
                || !old.is_folder() && old.may_have_become(folder, &seen.status)
        };
        if (self.moves.leads_to_successor(folder, name) || old.is_folder() && self.moves.links.has_any())
            && !self.moves.is_flawed(folder, name)
            && let Sight::Seen(seen) = self.see(site, name, hint)
            && is_the_same(&seen)
        {
            if old.is_folder() {
                return Verdict::Read(seen, Some(old.entry));
            }
            // One that has shrunk has been begun anew.
            let has_gone_on = old.differs_from(&seen.status) && seen.status.size >= old.entry.size();
            if seen.status.file_type == FileType::RegularFile && has_gone_on {
                if seen.status.size > old.entry.size() {
                    self.moves.rounds.set_put_off(folder, name, false);
                }
                return self.displace(folder, old.entry, true, seen);
            }
        }
        Verdict::Settled(Some(self.version_of_other_name(site, hint, &old.entry).unwrap_or(old.entry)))
    }

    /// The version that is to take this one's place. Numbers are used again, so the name must still lead to that inode, and the
    /// file must have had it all along.
    fn version_of_other_name(&self, site: &Site<'_, 'a>, hint: Hint, old: &Entry) -> Option<Entry> {
        let (folder, name) = (site.folder, &old.name[..]);
        let (ctime, latest) = self.moves.links.later_than(folder, old)?;
        if self.moves.is_flawed(folder, name) {
            return None;
        }
        let Sight::Seen(Seen { status, standing }) = self.see(site, name, hint) else { return None };
        let _subject = self.attend(folder, name);
        let born = inspect::birth_and_mtime(site.directory, standing.location(name)).ok()?.0?;
        let is_that_file = old.hard_link.is_some_and(|link| (link.device, link.inode) == status.identity())
            && !standing.follows_symlink
            && born < self.moves.pass_start.time()
            && ctime <= status.stamp.ctime;
        is_that_file.then(|| {
            let bytes = &self.stages.report.observer.counters().bytes;
            bytes.fetch_add(latest.size().wrapping_sub(old.size()), Relaxed);
            latest
        })
    }

    /// A file that has been named, as for changing while it was read, isn't read again.
    fn is_due_for_recheck(&self, folder: &Folder, old: &Saved) -> bool {
        self.moves.look == Look::Recheck
            && matches!(old.entry.kind, Kind::File(_))
            && !self.moves.is_flawed(folder, &old.entry.name)
    }

    /// Whether another file with the same size and mtime may have taken this one's name. A server that gives the mtime
    /// for a ctime, and numbers its inodes by path, shows that only in the folder's stamp, or for a whole tree in that of a
    /// folder above.
    fn may_be_look_alike(&self, site: &Site, name: &[u8], status: &Status) -> bool {
        let has_changed = |folder: &Folder| self.moves.has_changed_on_server(folder);
        // A tree that moves after the first recheck has begun was met in its old place too, so its files are twins.
        let may_be_in_other_tree = || {
            (self.moves.rechecks == 1 || self.moves.twins.may_have_twin(site.folder, name, status))
                && site.folder.chain().any(has_changed)
        };
        site.folder.ground().has_foreign_clock()
            && (status.stamp.ctime <= status.mtime() && has_changed(site.folder) || may_be_in_other_tree())
            && !self.stages.trust.is_vouched_for(status.device)
            && !numbers_by_file(site.directory)
    }

    /// What was saved may have been copied elsewhere before it was overwritten, so giving it up is a setback. A local file
    /// that has grown is spared that, or every log would start the search again.
    fn read_again(&self, site: &Site, old: Saved, seen: Seen<'a>) -> Verdict<'a> {
        if seen.status.file_type != FileType::RegularFile {
            return Verdict::Settled(Some(old.entry));
        }
        let has_grown = seen.status.size > old.entry.size()
            && old.stamp.is_some_and(|stamp| stamp.inode == seen.status.stamp.inode)
            && !site.folder.ground().has_foreign_clock();
        if !has_grown && seen.status.size != old.entry.size() {
            self.moves.note_successor(site.folder, &old.entry.name);
        }
        self.displace(site.folder, old.entry, has_grown, seen)
    }

    /// In a recheck, the saved version offers its regions and signatures, as the parent's does in the first look.
    fn displace(&self, folder: &Folder, old: Entry, is_old_safe: bool, seen: Seen<'a>) -> Verdict<'a> {
        let is_file = seen.status.file_type == FileType::RegularFile && matches!(old.kind, Kind::File(_));
        let forerunner = (is_file && self.moves.look.reads_again()).then(|| old.clone());
        self.give_up(folder, old, is_old_safe);
        Verdict::Read(seen, forerunner)
    }

    fn see_again(&self, site: &Site<'_, 'a>, name: &[u8], hint: Hint) -> Sight<'a> {
        self.moves.note_sought(site.folder, site.directory, name);
        let sight = self.see(site, name, hint);
        if matches!(sight, Sight::Gone) {
            self.moves.note_missed(site.folder, name);
        }
        sight
    }

    /// The name leads elsewhere, though its folder wasn't listed.
    fn keep_for_now(&self, site: &Site, old: Saved) -> Verdict<'a> {
        if !site.standing.is_wanted {
            // That folder is only on the way to a named path, so no look will search it for this one.
            return Verdict::Settled(Some(self.keep_out_of_reach(site.folder, old)));
        }
        self.moves.note_missed(site.folder, &old.entry.name);
        self.moves.note_disturbed(site.folder);
        Verdict::Settled(Some(old.entry))
    }

    /// Keeps what can't be looked at again, and names it if a file may have moved into it unseen.
    fn keep_out_of_reach(&self, folder: &Folder, old: Saved) -> Entry {
        // No file moves from one mount to another, so one that held still until its turn is whole.
        let is_whole = old.border.is_some_and(|border| border.is_mount && !border.has_server)
            && !self.moves.has_seen_change_in(folder, &old.entry.name);
        if old.is_folder() && !is_whole {
            self.flaw(folder, &old.entry.name, Flaw::WentAway);
        }
        old.entry
    }

    /// A name that the last look didn't have.
    fn judge_arrival(&self, site: &Site, name: &[u8], seen: Seen<'a>) -> Verdict<'a> {
        // In a folder that has moved, each file is saved anew, since the folder's old copy will be dropped.
        let is_saved = || site.was_saved && self.is_saved_elsewhere(site.folder, name, &seen.status);
        let is_too_late = || {
            self.is_too_late_for(&seen.status)
                && self.moves.new_since.birth_of(site.directory, name) == Birth::After
        };
        if seen.status.file_type != FileType::Directory && (is_saved() || is_too_late()) {
            self.moves.note_caught(site.folder, seen.status.stamp.inode);
            return Verdict::Settled(None);
        }
        Verdict::Read(seen, None)
    }

    fn is_too_late_for(&self, new_file: &Status) -> bool {
        ![self.moves.look, self.moves.last_look].contains(&Look::Recheck)
            && self.moves.number >= LOOKS_FOR_NEW_FILES
            && new_file.size > SMALL_FILE_BYTES
    }

    fn is_saved_elsewhere(&self, folder: &Folder, name: &[u8], status: &Status) -> bool {
        Identity::of(folder, status).is_some_and(|file| self.moves.has_home_elsewhere(folder, name, file))
    }

    /// A name that is gone stays in the snapshot, unless its file is there under another.
    fn judge_departure(&self, folder: &Folder, old: Saved) -> Option<Entry> {
        if old.is_mount() {
            return Some(self.keep_out_of_reach(folder, old));
        }
        let has_moved = match old.is_folder() {
            true => self.moves.has_folder_moved(folder, &old),
            false => !self.moves.claim_file_home(folder, &old),
        };
        if !has_moved {
            return Some(old.entry);
        }
        self.give_up(folder, old.entry, true);
        None
    }

    /// A name that now leads to something else. The snapshot has room for only one of the two.
    fn judge_replacement(&self, site: &Site, old: Saved, seen: Seen<'a>) -> Verdict<'a> {
        let (folder, name, status) = (site.folder, &old.entry.name[..], &seen.status);
        let is_old_safe = !old.is_folder() && !self.moves.claim_file_home(folder, &old);
        // A new version waits for the recheck, or a file that is replaced all the time would be a setback in each look.
        let may_wait = self.moves.look != Look::Recheck;
        let is_new_version = || {
            old.may_have_become(folder, status)
                || match self.moves.new_since.birth_of(site.directory, name) {
                    Birth::Before => false,
                    Birth::After => true,
                    // It counts as new if it doesn't last until the next look.
                    Birth::Unknown(time) => self.moves.put_off(folder, name, (status.stamp.inode, time)),
                }
        };
        let is_file = status.file_type != FileType::Directory;
        let is_new_saved = is_file && self.is_saved_elsewhere(folder, name, status);
        let is_new_safe = is_new_saved || is_file && may_wait && is_new_version();
        if !is_old_safe && !is_new_saved {
            self.moves.release_file_home(folder, &old);
            if is_file && !may_wait {
                self.moves.note_successor(folder, name);
            }
        }
        if is_new_safe && !is_old_safe {
            self.moves.note_caught(folder, status.stamp.inode);
            return Verdict::Settled(Some(old.entry));
        }
        self.displace(folder, old.entry, is_old_safe, seen)
    }

    fn give_up(&self, folder: &Folder, old: Entry, is_saved_elsewhere: bool) {
        let (name, is_folder) = (old.name.clone(), matches!(old.kind, Kind::Directory(_)));
        // What a folder held when it was saved may have left it before it was saved again.
        if self.take_out(old) || !is_saved_elsewhere && !is_folder {
            self.moves.note_setback(folder, &name);
        }
    }

    /// Takes an entry, and all below it, out of the snapshot's totals. Returns whether anything was below it.
    pub fn take_out(&self, old: Entry) -> bool {
        let (counters, mut had_names) = (self.stages.report.observer.counters(), false);
        if matches!(old.kind, Kind::Directory(_)) {
            self.moves.note_folder_given_up();
        }
        let (mut listings, mut next) = (Vec::new(), Some(old));
        loop {
            match next.map(|entry| entry.kind) {
                Some(Kind::Directory(top)) => listings.push(OldListing::new(Some(top))),
                Some(Kind::File(content)) => {
                    counters.files.fetch_sub(1, Relaxed);
                    counters.bytes.fetch_sub(content.size(), Relaxed);
                }
                Some(_) => {}
                None => drop(listings.pop()),
            }
            let Some(listing) = listings.last_mut() else { return had_names };
            next = listing.pop(self.old_trees);
            had_names |= next.is_some();
        }
    }
}
