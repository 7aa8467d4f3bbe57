//! Jobs that read what is new or changed, other than directories.

use std::{
    io, mem,
    ops::Range,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStringExt,
    },
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_content::{
    folder::Folder,
    read::{OpenFile, Part, Wanted},
    report::Flaw,
};
use cairn_format::tree::{Entry, Extent, Kind, Stamp};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::{
    found::Found,
    job::{BigFile, Job, Sections, Slot},
    looks::Look,
    moment::{Birth, Moment},
    worker::Worker,
};
use crate::archives;
use cairn_source::{
    credentials::IsCredential,
    inspect::{self, Status},
};

const MOST_OPENINGS: u32 = 3;

/// Rough costs with a warm page cache, by which the pool grows.
const FILE_NANOSECONDS: u64 = 5000;
const BYTES_PER_NANOSECOND: u64 = 2;

fn wanted(Found { folder, name, status, standing, .. }: &Found, old: Option<Extent>) -> Wanted {
    let (file_type, follows_symlink) = (status.file_type, standing.follows_symlink);
    let stand_in = standing.stand_in().map(Into::into);
    Wanted { folder: folder.clone(), name: name.clone(), stand_in, file_type, follows_symlink, old }
}

impl<'a> Worker<'_, 'a> {
    /// A symlink or a special file.
    pub fn read_other(&self, found: Found, directory: BorrowedFd) -> Option<Entry> {
        let Found { folder, name, status, standing, old, .. } = found;
        let _subject = self.attend(&folder, &name);
        let full_path = || folder.location_of(&name).into_os_string().into_vec();
        let (xattrs, stamped) = self
            .read_xattrs(&folder, &name, &status, true, || inspect::xattrs_at(directory, &name, full_path));
        let kind = match status.special() {
            Some(special) => Ok(Kind::Special(special)),
            None => inspect::link_target(directory, &name).map(Kind::Symlink),
        };
        let kind = kind.map_err(|cause| self.unreadable(&folder, &name, standing, &status, cause)).ok()?;
        // These calls went by the name, which another file may have taken meanwhile.
        let now = Status::at(directory, standing.location(&name), standing.follows_symlink);
        if !now.is_ok_and(|now| now.stamp.inode == status.stamp.inode) {
            self.moves.note_escape(&folder, &name, status.stamp.inode);
            return None;
        }
        let entry = self.with_link_device(&folder, status.entry(name, kind, xattrs, stamped));
        self.note_saved(&folder, &status, &entry);
        Some(self.with_stamp_to_keep(entry, &status, old.as_ref()))
    }

    /// The stamp that an earlier backup saw. A later look's `old` is of this very pass.
    pub fn earlier_stamp(&self, old: Option<&Entry>) -> Option<Stamp> {
        old?.stamp.filter(|_| self.moves.look == Look::First)
    }

    fn with_stamp_to_keep(&self, entry: Entry, status: &Status, old: Option<&Entry>) -> Entry {
        let keep = |stamp| self.stages.trust.stamp_to_keep(status.device, stamp, self.earlier_stamp(old));
        Entry { stamp: entry.stamp.map(keep), ..entry }
    }

    /// Notes what a later look needs, to tell whether the file has moved.
    fn note_saved(&self, folder: &Arc<Folder>, status: &Status, entry: &Entry) {
        if let Some(live) = &self.stages.trust.live {
            live.note(status.stamp.ctime, || folder.path_of(&entry.name));
        }
        if entry.stamp.is_none() {
            self.moves.note_unstamped(folder, &entry.name, status.stamp);
        }
        if self.moves.may_have_moved(status.stamp.ctime) {
            self.moves.set_file_home(folder, &entry.name, status);
            let is_local_link =
                status.has_other_names && status.file_type.is_file() && !folder.ground().has_foreign_clock();
            // Another of its names may have been saved before this change.
            if is_local_link && !Moment::now().is_far_before(status.stamp.ctime) {
                if !self.moves.is_flawed(folder, &entry.name) {
                    self.moves.links.note_saved(folder, status, entry);
                }
                let birth = |open: Arc<OwnedFd>| self.moves.pass_start.birth_of(open.as_fd(), &entry.name);
                let is_old = folder.descriptor().map(birth) == Ok(Birth::Before);
                if !self.moves.links.note_changed(status, is_old) && self.moves.may_have_moved(status.mtime())
                {
                    self.flaw(folder, &entry.name, Flaw::NamesDiffer);
                }
                if self.moves.look == Look::First {
                    self.moves.note_disturbed(folder);
                }
            }
        }
        if folder.ground().has_foreign_clock() {
            self.moves.twins.note_saved(folder, &entry.name, status);
        }
        self.moves.note_caught(folder, status.stamp.inode);
    }

    fn finish(&mut self, found: &Found, file: &OpenFile<'a>, parts: Vec<io::Result<Part>>) -> Option<Entry> {
        let Found { folder, name, .. } = found;
        let _subject = self.attend(folder, name);
        let counted_bytes = parts.iter().flatten().map(|part| part.content.size()).sum();
        let finished = io::Result::from_iter(parts).and_then(|mut parts: Vec<Part>| {
            parts.sort_by_key(|part| part.range.start);
            file.finish(&mut self.outbox, &parts)
        });
        let (entry, flaw) = finished.map_err(|cause| self.abandon(found, counted_bytes, cause)).ok()?;
        if let Some(live) = self.stages.trust.live.as_ref().filter(|_| file.has_changed()) {
            live.note_changed(folder.path_of(name));
        }
        if matches!(flaw, Some(Flaw::ChangedWhileRead))
            && let Some(last) = self.keep_last_version(found, file.status(), counted_bytes)
        {
            return Some(last);
        }
        let is_torn = matches!(flaw, Some(Flaw::ChangedWhileRead));
        let may_be_mended =
            (is_torn || file.has_changed()) && self.note_database_that_changed(found, is_torn);
        if let Some(flaw) = flaw {
            if !(is_torn && may_be_mended) {
                self.flaw(folder, name, flaw);
            }
        } else if file.status().has_other_names && !found.standing.follows_symlink {
            self.readings.keep(folder, file.status(), &entry);
        }
        let versions = (found.old.as_ref().map(|old| &old.kind), &entry.kind);
        archives::note(self.stages, name, versions, || folder.path_of(name));
        self.stages.report.count(1, entry.size().saturating_sub(counted_bytes));
        self.note_saved(folder, file.status(), &entry);
        Some(self.with_stamp_to_keep(self.with_link_device(folder, entry), file.status(), found.old.as_ref()))
    }

    /// For a file that failed once it was open. A server may know nothing more of one that has been removed or renamed, and
    /// that is no flaw.
    fn abandon(&self, found: &Found, counted_bytes: u64, cause: io::Error) {
        let Found { folder, name, status, standing, .. } = found;
        self.stages.report.observer.counters().bytes.fetch_sub(counted_bytes, Relaxed);
        if IsCredential::is(&cause) {
            self.moves.note_caught(folder, status.stamp.inode);
            return self.scope.met.note_key(folder.path_of(name));
        }
        let is_gone = |directory: Arc<OwnedFd>| {
            let now = Status::fresh_at(directory.as_fd(), standing.location(name), standing.follows_symlink);
            matches!(now, Err(Errno::NOENT))
        };
        if !matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
            || !folder.descriptor().is_ok_and(is_gone)
        {
            return self.flaw(folder, name, cause.into());
        }
        if self.moves.look.reads_again() {
            // Its saved version may have been given up.
            self.moves.note_setback(folder, name);
        }
        self.unreadable(folder, name, *standing, status, Errno::NOENT);
    }

    /// The entry of a file that this pass has read already. What a symlink leads to may have to be more private.
    pub fn read_before(&self, found: &Found) -> Option<Entry> {
        let Found { folder, name, status, standing, .. } = found;
        let entry = (!standing.follows_symlink).then(|| self.readings.take(folder, name, status))??;
        self.note_database_if_fresh(found, status);
        self.stages.report.count(1, entry.size());
        self.note_saved(folder, status, &entry);
        Some(self.with_stamp_to_keep(self.with_link_device(folder, entry), status, None))
    }

    fn open_file(&self, found: &Found) -> Option<OpenFile<'a>> {
        if self.stages.report.is_stopped() {
            return None;
        }
        let Found { folder, name, status, standing, .. } = found;
        let _subject = self.attend(folder, name);
        let (before, file) = (Moment::now(), self.open_as_it_is(found));
        let has_stayed = |now: &Status| now.stamp.inode == status.stamp.inode && now.size >= status.size;
        if self.moves.look.reads_again() && !file.as_ref().is_ok_and(|file| has_stayed(file.status())) {
            // Its saved version may have been given up, and no other look would follow.
            self.moves.note_setback(folder, name);
        }
        let file = file.map_err(|cause| self.unreadable(folder, name, *standing, status, cause)).ok()?;
        self.stages.report.observer.counters().gauges.note_opened(status, found.old.as_ref());
        self.moves.rounds.note_opened(file.status(), before);
        self.note_database_if_fresh(found, file.status());
        if file.status().stamp.inode != status.stamp.inode {
            self.moves.note_escape(folder, name, status.stamp.inode);
        } else if file.status().stamp != status.stamp
            && !folder.ground().has_foreign_clock()
            && let Ok(directory) = folder.descriptor()
            && Moment::at(status.stamp.ctime).birth_of(directory.as_fd(), name) != Birth::Before
            && Status::of(directory.as_fd()).is_ok_and(|now| now.stamp != folder.status.stamp)
        {
            // It may only have got the number of the file that was seen.
            self.moves.note_disturbed(folder);
        }
        Some(file)
    }

    /// A server may answer for the path and not for the open file. So a status counts only if the path had it before too.
    fn open_as_it_is(&self, found: &Found) -> io::Result<OpenFile<'a>> {
        let mut before = found.status;
        for attempt in 1..=MOST_OPENINGS {
            let file =
                OpenFile::open(self.stages.reader, wanted(found, self.forerunners().old_extent(found)))?;
            let now = *file.status();
            let is_same = (now.stamp, now.mtime(), now.size) == (before.stamp, before.mtime(), before.size);
            // A log never rests. If it was a shorter file that was opened, the read will find that out.
            let is_growing = attempt == MOST_OPENINGS && now.size >= before.size;
            if is_same || is_growing || !found.folder.ground().has_foreign_clock() {
                return Ok(file);
            }
            before = now;
        }
        Err(io::Error::other("it was replaced each time that it was opened"))
    }

    fn read_part(&mut self, found: &Found, file: &OpenFile<'a>, range: Range<u64>) -> io::Result<Part> {
        let _subject = self.attend(&found.folder, &found.name);
        let part = file.read(&mut self.outbox, &mut self.buffer, range)?;
        self.stages.report.count(0, part.content.size());
        Ok(part)
    }

    pub fn read_pipe(&mut self, slot: Slot<'a>, found: Found) {
        let wanted = wanted(&found, found.old.as_ref().and_then(|old| old.kind.extent()));
        let content = self.stages.pipes.read(self.stages.reader, &mut self.outbox, wanted);
        let Found { folder, name, status, standing, .. } = found;
        let content = content.map_err(|cause| self.unreadable(&folder, &name, standing, &status, cause)).ok();
        self.stages.report.count(content.is_some().into(), 0);
        let entry = content.map(|content| status.entry(name, Kind::File(content), Vec::new(), false));
        self.with_tools(|tools| slot.fill(entry, tools));
    }

    pub fn read_small_file(&mut self, found: Found) -> Option<Entry> {
        let file = self.open_file(&found)?;
        self.hand.expect(FILE_NANOSECONDS + file.size() / BYTES_PER_NANOSECOND);
        let part = self.read_part(&found, &file, 0..file.size());
        self.finish(&found, &file, vec![part])
    }

    /// Reads a file on this thread, adds its size to `bytes`, and counts nothing in the snapshot's totals. `None` if it was torn,
    /// or `must_be_as_found` and isn't.
    pub fn read_whole(
        &mut self,
        found: &Found,
        must_be_as_found: bool,
        bytes: &mut u64,
    ) -> io::Result<Option<Entry>> {
        let Found { folder, name, status, .. } = found;
        let _subject = self.attend(folder, name);
        let file = self.open_as_it_is(found)?;
        if must_be_as_found && !file.status().is_unchanged_since(status) {
            return Ok(None);
        }
        *bytes += file.size();
        let mut parts = vec![file.read(&mut self.outbox, &mut self.buffer, file.range_from(0))?];
        while let Some(offset) = parts.last().map(|part| part.range.end).filter(|&end| end < file.size()) {
            if self.stages.report.is_stopped() || must_be_as_found && file.has_changed_by_now() {
                return Ok(None);
            }
            parts.push(file.read(&mut self.outbox, &mut self.buffer, file.range_from(offset))?);
        }
        let (entry, flaw) = file.finish(&mut self.outbox, &parts)?;
        match flaw {
            Some(Flaw::ChangedWhileRead) => return Ok(None),
            flaw => flaw.into_iter().for_each(|flaw| self.flaw(folder, name, flaw)),
        }
        self.note_saved(folder, file.status(), &entry);
        Ok(Some(self.with_stamp_to_keep(self.with_link_device(folder, entry), file.status(), None)))
    }

    pub fn open_big_file(&mut self, slot: Slot<'a>, found: Found<'a>) {
        let is_long = found.status.size > self.stages.cutter.chunker.section_bytes();
        let admitted = match is_long {
            true => self.line.enter(found.status.device, (slot, found)),
            false => Some(((slot, found), None)),
        };
        let Some(((slot, found), turn)) = admitted else { return };
        // Another of its names may have been read since the job was made.
        let entry = self.read_before(&found);
        let Some(file) = entry.is_none().then(|| self.open_file(&found)).flatten() else {
            self.pass_on(turn);
            return self.with_tools(|tools| slot.fill(entry, tools));
        };
        let state = Mutex::new(Sections { read: Vec::new(), unread_bytes: file.size(), slot: Some(slot) });
        self.read_section(Arc::new(BigFile { file, found, turn, state }), 0);
    }

    fn pass_on(&self, turn: Option<u64>) {
        if let Some((slot, found)) = turn.and_then(|device| self.line.leave(device)) {
            self.hand.push(Job::BigFile(slot, Box::new(found)));
        }
    }

    pub fn read_section(&mut self, big: Arc<BigFile<'a>>, offset: u64) {
        let file = &big.file;
        let is_futile =
            self.stages.report.is_stopped() || big.state.lock().read.last().is_some_and(|part| part.is_err());
        let range = if is_futile { offset..file.size() } else { file.range_from(offset) };
        let len = range.end - range.start;
        self.hand.expect(len.min(self.stages.cutter.chunker.section_bytes()) / BYTES_PER_NANOSECOND);
        if big.found.folder.ground().has_foreign_clock() {
            // A server answers several threads sooner than one.
            self.hand.note_wait();
        }
        // The next file may be another name of this one, and so needn't be read once this is done.
        let has_other_names = big.found.status.has_other_names;
        if range.end < file.size() {
            self.hand.push(Job::Section(big.clone(), range.end));
        } else if !has_other_names {
            self.pass_on(big.turn);
        }
        let part = (!is_futile).then(|| self.read_part(&big.found, file, range));
        let mut state = big.state.lock();
        state.read.extend(part);
        state.unread_bytes -= len;
        if state.unread_bytes > 0 {
            return;
        }
        let (slot, read) = (state.slot.take().expect("one section is the last"), mem::take(&mut state.read));
        drop(state);
        let entry = self.finish(&big.found, file, read);
        self.pass_on(big.turn.filter(|_| has_other_names));
        self.with_tools(|tools| slot.fill(entry, tools));
    }
}
