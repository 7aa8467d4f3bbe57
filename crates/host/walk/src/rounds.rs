//! Brings the tree up to date, again and again, until it is the tree of one instant.
//!
//! Each *round* asks the journal what has changed since the last, and goes over just that. Unlike the [search](super::looks), it
//! drops the names that have gone. So it counts only if no folder has changed between its start and that folder's turn, and it has
//! given up no overwritten version. Every name is then as it was when the journal was asked, and every file at least that new.
//! A round takes milliseconds, so that is soon the case.
//!
//! A large file that has only grown is *put off*, and read once after the last round. Whatever else a round can't judge so
//! simply, it leaves as it is, and the search takes over. See `journal/rounds.md`.

use std::{mem, sync::atomic::Ordering::Relaxed};

use cairn_changes::Inodes;
use cairn_content::folder::{Folder, PathHash, PathKey};
use cairn_format::tree::{Entry, Kind};
use cairn_source::inspect::{self, Status};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::{
    again::Verdict,
    found::Found,
    identity::Saved,
    job::SMALL_FILE_BYTES,
    looks::Look,
    moment::Moment,
    moves::MOST_ROWS,
    names::Hint,
    sight::{Seen, Sight, Site},
    worker::Worker,
};

/// What the rounds after the first may go over, in names. That takes about a second.
const MOST_WORK: u64 = 500_000;
/// Reading this much takes as long as listing a name.
const BYTES_PER_NAME: u64 = 512;

/// What the looks of one pass note for its rounds.
#[derive(Default)]
pub struct Rounds(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    /// The inodes of the entries without stamps, which the index of names lacks, each with its folder.
    unstamped: FxHashSet<(u64, PathKey)>,
    /// The files that this look has opened in the tick of their last change. Another write may have left no sign.
    unsure: Inodes,
    unsure_before: Inodes,
    put_off: FxHashSet<PathHash>,
    has_missed: bool,
    is_ruled_out: bool,
    names: u64,
    /// The work that had been done when the first round ended.
    free_work: Option<u64>,
    has_begun: bool,
}

/// What a round must visit, beside the changes since the last.
pub struct Agenda<'a> {
    pub unsure: &'a Inodes,
    /// The last round may not have reached all that it was told of.
    pub repeats_last: bool,
    pub unstamped: &'a FxHashSet<(u64, PathKey)>,
}

impl Rounds {
    pub fn note_unstamped(&self, folder: &Folder, inode: u64) {
        let notes = &mut *self.0.lock();
        notes.is_ruled_out |= notes.unstamped.len() >= MOST_ROWS;
        notes.unstamped.extend((!notes.is_ruled_out).then(|| (inode, folder.path_hash.key())));
    }

    /// `before` is from before the file was opened.
    pub fn note_opened(&self, status: &Status, before: Moment) {
        if before.may_precede(status.stamp.ctime) && !Moment::now().is_far_before(status.stamp.ctime) {
            self.0.lock().unsure.insert(status.stamp.inode);
        }
    }

    /// A name didn't lead where the look expected.
    pub fn note_missed(&self) {
        self.0.lock().has_missed = true;
    }

    pub fn count_names(&self, count: usize) {
        self.0.lock().names += count as u64;
    }

    pub fn set_put_off(&self, folder: &Folder, name: &[u8], is_put_off: bool) {
        let (path, put_off) = (folder.path_hash.of(name), &mut self.0.lock().put_off);
        let _ = if is_put_off { put_off.insert(path) } else { put_off.remove(&path) };
    }

    pub fn has_put_off(&self) -> bool {
        !self.0.lock().put_off.is_empty()
    }

    /// Ask after each look, with what the pass has read so far. The first round is free, since it follows a long look.
    pub fn allow_another(&mut self, bytes_read: u64) -> bool {
        let notes = self.0.get_mut();
        let work = notes.names + bytes_read / BYTES_PER_NAME;
        !notes.is_ruled_out && (!notes.has_begun || work - *notes.free_work.get_or_insert(work) < MOST_WORK)
    }

    pub fn begin(&mut self) -> Agenda<'_> {
        let notes = self.0.get_mut();
        let (repeats_last, unsure) = (mem::take(&mut notes.has_missed), mem::take(&mut notes.unsure));
        notes.unsure_before = if repeats_last { unsure | &notes.unsure_before } else { unsure };
        notes.has_begun = true;
        Agenda { unsure: &notes.unsure_before, repeats_last, unstamped: &notes.unstamped }
    }
}

impl<'a> Worker<'_, 'a> {
    /// For a name that the guide doesn't keep.
    pub fn judge_in_round(
        &mut self,
        site: &Site<'_, 'a>,
        is_listed: bool,
        name: &[u8],
        hint: Hint,
        old: Option<Entry>,
    ) -> Verdict<'a> {
        let folder = site.folder;
        if site.was_saved && site.standing.is_wanted && site.guided.is_none() {
            return self.leave_to_search(folder, old);
        }
        let Some(old) = old.map(|old| self.moves.saved(folder, old)) else {
            return self.judge_new_name(site, name, hint);
        };
        let is_asked_for = site.standing.child(name).is_asked_for();
        // No listing or event tells what becomes of these.
        let is_special = is_asked_for || old.is_mount();
        if is_asked_for && !old.is_folder() {
            return self.leave_to_search(folder, Some(old.entry));
        }
        let is_absent = is_listed && hint.inode == 0;
        let seen = match if is_absent { Sight::Gone } else { self.see(site, name, hint) } {
            Sight::Seen(seen) => Some(seen),
            Sight::Gone => None,
            // It is the empty folder that stands for a mount.
            Sight::MountPoint if old.stamp.is_none() => return Verdict::Settled(Some(old.entry)),
            Sight::MountPoint | Sight::LeftOut | Sight::Own | Sight::Key => {
                return self.leave_to_search(folder, Some(old.entry));
            }
        };
        let is_the_same = |seen: &Seen| old.is(folder, site.directory, &seen.status, self.moves.pass_start);
        match seen {
            _ if old.stamp.is_none() => self.leave_to_search(folder, Some(old.entry)),
            Some(seen) if is_the_same(&seen) && old.is_folder() => Verdict::Read(seen, Some(old.entry)),
            Some(seen) if is_the_same(&seen) => self.judge_same_file(folder, old, seen),
            _ if is_special
                || self.moves.is_flawed(folder, name)
                || inspect::is_mount_point(site.directory, name) =>
            {
                self.leave_to_search(folder, Some(old.entry))
            }
            _ if !is_listed => {
                self.moves.note_missed(folder, name);
                self.moves.note_disturbed(folder);
                Verdict::Settled(Some(old.entry))
            }
            Some(seen) => self.replace(folder, old.entry, seen),
            None => {
                if !is_absent {
                    self.moves.note_escape(folder, name, hint.inode);
                }
                self.moves.rounds.set_put_off(folder, name, false);
                self.take_out(old.entry);
                Verdict::Settled(None)
            }
        }
    }

    fn judge_new_name(&mut self, site: &Site<'_, 'a>, name: &[u8], hint: Hint) -> Verdict<'a> {
        if self.moves.is_flawed(site.folder, name) {
            return Verdict::Settled(None);
        }
        match self.see(site, name, hint) {
            Sight::Seen(seen) if seen.standing.is_asked_for() => self.leave_to_search(site.folder, None),
            Sight::Seen(seen) => Verdict::Read(seen, None),
            Sight::MountPoint => Verdict::Settled(Some(self.mount_point(site, name))),
            Sight::Gone => {
                self.moves.note_escape(site.folder, name, hint.inode);
                Verdict::Settled(None)
            }
            Sight::LeftOut | Sight::Own | Sight::Key => Verdict::Settled(None),
        }
    }

    fn judge_same_file(&self, folder: &Folder, old: Saved, seen: Seen<'a>) -> Verdict<'a> {
        let (status, name, rounds) = (&seen.status, &old.entry.name, &self.moves.rounds);
        let is_file = status.file_type.is_file();
        let is_rewritten = is_file && old.differs_from(status);
        let is_touched = is_rewritten
            || old.stamp != Some(status.stamp)
            || rounds.0.lock().unsure_before.contains(status.stamp.inode);
        let has_grown = is_file && status.size > old.entry.size();
        if status.device != folder.status.device {
            self.leave_to_search(folder, Some(old.entry))
        } else if !is_touched || self.moves.is_flawed(folder, name) {
            // A file that has been named, as for changing while it was read, isn't read again.
            Verdict::Settled(Some(old.entry))
        } else if status.size <= SMALL_FILE_BYTES {
            if is_file && !has_grown {
                // The saved version may just have been copied to a folder that has had its turn.
                self.moves.note_disturbed(folder);
            }
            self.replace(folder, old.entry, seen)
        } else if has_grown && !status.has_other_names {
            rounds.set_put_off(folder, name, true);
            self.moves.note_successor(folder, name);
            Verdict::Settled(Some(old.entry))
        } else {
            self.leave_to_search(folder, Some(old.entry))
        }
    }

    /// A saved file offers its regions and signatures to the one that takes its name.
    fn replace(&self, folder: &Folder, old: Entry, seen: Seen<'a>) -> Verdict<'a> {
        let forerunner =
            (seen.status.file_type.is_file() && matches!(old.kind, Kind::File(_))).then(|| old.clone());
        self.moves.rounds.set_put_off(folder, &old.name, false);
        self.take_out(old);
        Verdict::Read(seen, forerunner)
    }

    pub fn may_keep_last_version(&self, status: &Status) -> bool {
        self.moves.look == Look::Round && status.file_type.is_file() && status.size <= SMALL_FILE_BYTES
    }

    /// For a torn reading. A round never gives up an intact version of the same file for that. It leaves the file to the next look.
    pub fn keep_last_version(&self, found: &Found, opened: &Status, counted_bytes: u64) -> Option<Entry> {
        let Found { folder, name, status, old, .. } = found;
        let last = old.as_ref().filter(|_| self.may_keep_last_version(status))?;
        self.moves.stamp_of(folder, last).filter(|stamp| stamp.inode == opened.stamp.inode)?;
        self.stages.report.count(1, last.size());
        self.stages.report.observer.counters().bytes.fetch_sub(counted_bytes, Relaxed);
        self.moves.note_missed(folder, name);
        self.moves.note_disturbed(folder);
        Some(last.clone())
    }

    fn leave_to_search(&self, folder: &Folder, old: Option<Entry>) -> Verdict<'a> {
        self.moves.rounds.0.lock().is_ruled_out = true;
        self.moves.note_disturbed(folder);
        Verdict::Settled(old)
    }
}
