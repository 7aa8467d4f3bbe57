//! What a later look does with each name. It reads only what the looks before it have missed, and keeps what
//! they saved unless that has turned up elsewhere.

use std::sync::atomic::Ordering::Relaxed;

use cairn_format::tree::{Entry, Kind};
use rustix::fs::FileType;

use super::{
    job::SMALL_FILE_BYTES,
    moment::Birth,
    names::Hint,
    old::OldListing,
    sight::{Seen, Sight, Site},
    worker::Worker,
};
use crate::folder::Folder;
use cairn_source::inspect::Status;

/// From this look on, large files that were created during the backup are left to the next one. They could
/// arrive faster than they are read.
const LOOKS_FOR_NEW_FILES: u32 = 4;

pub enum Verdict<'a> {
    /// The name's entry, if it is to have one.
    Settled(Option<Entry>),
    /// Reads it. The entry is that of the same folder in the last look.
    Read(Seen<'a>, Option<Entry>),
}

fn is_folder(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Directory(_))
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
        let folder = site.folder;
        let Some(old) = old else {
            let sight = (!self.moves.is_flawed(folder, name)).then(|| self.see(site, name, hint));
            return match sight {
                Some(Sight::Seen(seen)) => self.judge_arrival(site, name, seen),
                Some(Sight::MountPoint) => Verdict::Settled(Some(self.mount_point(site, name))),
                Some(Sight::Gone) => {
                    self.moves.note_escape(folder, name, hint.inode);
                    Verdict::Settled(None)
                }
                Some(Sight::LeftOut | Sight::Own) | None => Verdict::Settled(None),
            };
        };
        let old_inode =
            old.stamp.map(|stamp| stamp.inode).or_else(|| self.moves.inode_of_unstamped(folder, name));
        let seems_the_same = !is_listed || old_inode == Some(hint.inode);
        let way = is_folder(&old).then(|| self.moves.way_into(folder, name)).flatten();
        // A named device or pipe is saved as a file, and must not be read twice.
        if way.is_none() && seems_the_same || !is_folder(&old) && site.standing.child(name).is_named() {
            return Verdict::Settled(Some(old));
        }
        let seen = match self.see(site, name, hint) {
            Sight::Seen(seen) => seen,
            Sight::Gone if is_listed => {
                if hint.inode != 0 {
                    self.moves.note_escape(folder, name, hint.inode);
                }
                return Verdict::Settled(self.judge_departure(folder, old, old_inode));
            }
            Sight::Gone => return self.keep_for_now(site, old),
            Sight::LeftOut | Sight::Own | Sight::MountPoint => return Verdict::Settled(Some(old)),
        };
        match self.is_the_same(&old, old_inode, &seen.status) {
            true if way.is_some_and(|must| must || self.moves.has_changed(&seen.status)) => {
                Verdict::Read(seen, Some(old))
            }
            true => Verdict::Settled(Some(old)),
            false if is_listed => self.judge_replacement(site, old, old_inode, seen),
            false => self.keep_for_now(site, old),
        }
    }

    /// The folder has changed since this look found it unchanged.
    fn keep_for_now(&self, site: &Site, old: Entry) -> Verdict<'a> {
        if site.standing.is_wanted {
            self.moves.note_disturbed(site.folder);
        }
        Verdict::Settled(Some(old))
    }

    fn is_the_same(&self, old: &Entry, old_inode: Option<u64>, status: &Status) -> bool {
        let looks_alike = old.mtime == status.mtime() && (is_folder(old) || old.size() == status.size);
        // A rename moves the ctime. Some file systems make up a new inode number for a file that they forgot.
        let has_stayed = !self.moves.may_have_moved(status.stamp.ctime);
        is_folder(old) == (status.file_type == FileType::Directory)
            && (old_inode == Some(status.stamp.inode)
                || looks_alike && has_stayed
                || is_folder(old) && old_inode.is_none())
    }

    /// A name that the last look didn't have.
    fn judge_arrival(&self, site: &Site, name: &[u8], seen: Seen<'a>) -> Verdict<'a> {
        let Status { file_type, size, .. } = seen.status;
        let is_too_late = self.moves.number >= LOOKS_FOR_NEW_FILES
            && size > SMALL_FILE_BYTES
            && self.moves.pass_start.birth_of(site.directory, name) == Birth::After;
        // A hard link that has been here all along was no arrival, unless its whole folder is one.
        let is_saved = site.was_saved && self.is_saved_elsewhere(site.folder, name, &seen.status);
        if file_type != FileType::Directory && (is_too_late || is_saved) {
            self.moves.note_caught(site.folder, seen.status.stamp.inode);
            return Verdict::Settled(None);
        }
        Verdict::Read(seen, None)
    }

    fn is_saved_elsewhere(&self, folder: &Folder, name: &[u8], status: &Status) -> bool {
        status.device == folder.status.device
            && self.moves.has_home_elsewhere(folder, name, status.stamp.inode)
    }

    /// A name that is gone stays in the snapshot, unless its file is there under another.
    fn judge_departure(&self, folder: &Folder, old: Entry, old_inode: Option<u64>) -> Option<Entry> {
        let Some(inode) = old_inode else { return Some(old) };
        let has_moved = match is_folder(&old) {
            true => self.moves.has_folder_moved(folder, &old.name, inode),
            false => !self.moves.claim_file_home(folder, &old.name, inode),
        };
        if !has_moved {
            return Some(old);
        }
        self.give_up(folder, old, true);
        None
    }

    /// A name that now leads to something else. The snapshot has room for only one of the two.
    fn judge_replacement(
        &self,
        site: &Site,
        old: Entry,
        old_inode: Option<u64>,
        seen: Seen<'a>,
    ) -> Verdict<'a> {
        let (folder, name) = (site.folder, &old.name[..]);
        let is_old_safe = !is_folder(&old)
            && old_inode.is_some_and(|inode| !self.moves.claim_file_home(folder, name, inode));
        let is_new_safe = seen.status.file_type != FileType::Directory
            && (self.is_saved_elsewhere(folder, name, &seen.status)
                || match self.moves.pass_start.birth_of(site.directory, name) {
                    Birth::Before => false,
                    Birth::After => true,
                    // A file that is replaced all the time would be a setback in every look.
                    Birth::Unknown(time) => self.moves.put_off(folder, name, (seen.status.stamp.inode, time)),
                });
        if is_new_safe && !is_old_safe {
            self.moves.note_caught(folder, seen.status.stamp.inode);
            return Verdict::Settled(Some(old));
        }
        self.give_up(folder, old, is_old_safe);
        Verdict::Read(seen, None)
    }

    /// Takes an entry, and all below it, out of the snapshot's totals.
    fn give_up(&self, folder: &Folder, old: Entry, is_saved_elsewhere: bool) {
        let (name, counters) = (old.name.clone(), self.stages.report.observer.counters());
        // What a folder held when it was saved may have left it before it was saved again.
        let mut is_setback = !is_saved_elsewhere && !is_folder(&old);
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
            let Some(listing) = listings.last_mut() else { break };
            next = listing.pop(self.old_trees);
            is_setback |= next.is_some();
        }
        if is_setback {
            self.moves.note_setback(folder, &name);
        }
    }
}
