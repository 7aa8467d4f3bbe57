//! Takes out of a batch what the target has already. Everything here blocks.
//!
//! A file that is as the restore would make it stays. Any other is written anew, but each piece that lies at its offset in
//! the old file is read from there. See `journal/second-restores.md`.

use std::{
    mem,
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::error;
use cairn_format::keys::HostKeys;
use cairn_snapshot::read::Change;
use cairn_source::inspect::Status;

use super::{
    databases::Fate,
    draft::{Course, Draft},
    folder::FOLDER_IN_THE_WAY,
    names::{self, Claim},
    old::{Mark, Old, Overwrite},
    plan::{Batch, Destination, Link, Piece, Write},
    progress::{Notice, Problem},
    target::open_path,
    write::Worker,
};

/// A part has about two megabytes.
const PARTS_BEFORE_SAMPLING: u32 = 2;

impl Worker<'_> {
    /// With `may_check`, a long file that seems unchanged is only checked, and left for [`Self::conclude`].
    pub fn compare(&mut self, keys: &HostKeys, batch: &mut Batch, may_check: bool) {
        for write in &mut batch.writes {
            let is_part = self.meet_database(write.destination());
            if let Write::Whole(destination, _) = write {
                destination.is_part = is_part;
            }
        }
        batch.links.iter().for_each(|link| _ = self.meet_database(&link.destination));
        batch.writes.retain_mut(|write| match write {
            Write::Whole(destination, pieces) => self.needs_whole(keys, destination, pieces),
            Write::Part(draft, offset, pieces) => {
                let is_last =
                    *offset + pieces.iter().map(Piece::len).sum::<u64>() == draft.destination.entry.size();
                let needs_writing = self.needs_part(keys, draft, *offset, pieces, may_check);
                if is_last && matches!(draft.course.get(), Some(Course::Check(_))) {
                    batch.checked.push(draft.clone());
                }
                needs_writing
            }
        });
        batch.links.retain(|Link { destination, .. }| {
            let old = self.old(destination);
            !self.spares(old.as_ref(), destination)
        });
        batch.chunks = batch.writes.iter().flat_map(Write::chunks).collect();
    }

    /// Takes long files whose every part has been checked. Those that differ after all are left to be written.
    pub fn conclude(&mut self, checked: Vec<Arc<Draft>>) {
        for draft in checked {
            let (destination, old) = (&draft.destination, self.old(&draft.destination));
            let is_same = |old: &Old| draft.course.get() == Some(&Course::Check(old.status));
            let has_bytes = !draft.differs.load(Relaxed) && old.as_ref().is_some_and(is_same);
            if self.needs_writing(destination, old, has_bytes) {
                self.done.to_write.push(destination.clone());
            }
        }
    }

    /// A dry run's account of further names. It comes after that of the first ones.
    pub fn rehearse_links(&mut self, links: Vec<Link>) {
        for link in links {
            if !self.keeps_link(&link) {
                let old = self.old(&link.destination);
                let change = match &old {
                    None => Change::Added,
                    Some(old) if link.original.is(&old.status) => Change::Attributes,
                    Some(old) => change_of_body(old, &link.destination),
                };
                self.rehearse(&link.destination, old.as_ref(), change);
            }
        }
    }

    /// Whether the name leads to the restored file already.
    pub fn keeps_link(&mut self, Link { destination, original }: &Link) -> bool {
        let folder = destination.folder.is_old().then(|| self.folder(&destination.folder).ok()).flatten();
        let found = folder.and_then(|folder| Status::at(folder.as_fd(), &destination.entry.name, false).ok());
        let is_linked =
            found.is_some_and(|found| original.restored_names().any(|(_, mark)| mark == Mark::of(&found)));
        is_linked && self.claim(destination)
    }

    pub fn old(&mut self, Destination { folder, entry, .. }: &Destination) -> Option<Old> {
        let folder = folder.is_old().then(|| self.folder(folder))?.ok()?;
        // A dry run tells a file with other attributes from one with other bytes.
        if self.tools.wants_content() { Old::under(&folder, entry) } else { Old::find(&folder, &entry.name) }
    }

    fn spares(&mut self, old: Option<&Old>, destination: &Destination) -> bool {
        // Its further names may need the content.
        if self.tools.is_trial && destination.original.is_some() {
            return false;
        }
        let is_spared = old.is_some_and(|old| {
            self.tools.spares(&old.status, destination.entry.mtime)
                && !self
                    .folder(&destination.folder)
                    .is_ok_and(|it| it.has_placeholder(&destination.entry.name, &old.status))
        });
        // It uses the name up, so that no file whose name the target takes for the same replaces it.
        let names = destination.folder.entered.get().map(|entered| &entered.names);
        let is_spared = is_spared
            && names.is_none_or(|names| names.lock().claim(&destination.entry.name) != Claim::Spent);
        if is_spared {
            self.tools.progress.skipped.fetch_add(1, Relaxed);
            self.tools.databases.note(&destination.folder, &destination.entry.name, Fate::Spared);
        }
        is_spared
    }

    /// Whether it has further names or is a part of a database. A stopped restore may have left the others out.
    fn has_companions(&self, Destination { folder, entry, original, .. }: &Destination) -> bool {
        self.tools.overwrite.may_spare()
            && (original.is_some() || self.tools.databases.has(folder, &entry.name))
    }

    /// A file that seems to be the snapshot's is compared first, if it has companions.
    fn spares_unread(&mut self, old: Option<&Old>, destination: &Destination) -> bool {
        let may_be_ours =
            self.has_companions(destination) && old.is_some_and(|old| self.judge(destination, old).is_none());
        !may_be_ours && self.spares(old, destination)
    }

    fn needs_whole(&mut self, keys: &HostKeys, destination: &Destination, pieces: &mut [Piece]) -> bool {
        let old = self.old(destination);
        if self.spares_unread(old.as_ref(), destination) {
            return false;
        }
        let has_bytes = old.as_ref().is_some_and(|old| self.finds_all(keys, old, 0, pieces));
        self.needs_writing(destination, old, has_bytes)
    }

    fn needs_part(
        &mut self,
        keys: &HostKeys,
        draft: &Draft,
        offset: u64,
        pieces: &mut [Piece],
        may_check: bool,
    ) -> bool {
        let (destination, old) = (&draft.destination, self.old(&draft.destination));
        let course = draft.course.get_or_init(|| match &old {
            _ if self.spares_unread(old.as_ref(), destination) => Course::Spare,
            // A dry run tells a file with other attributes from one with other bytes.
            Some(old)
                if may_check
                    && self
                        .judge(destination, old)
                        .is_none_or(|change| change == Change::Attributes && self.tools.is_dry) =>
            {
                Course::Check(old.status)
            }
            _ => {
                let change = old.as_ref().map_or(Change::Added, |old| change_of_body(old, destination));
                self.rehearse(destination, old.as_ref(), change);
                Course::Write
            }
        });
        match course {
            Course::Check(status) if !draft.differs.load(Relaxed) => {
                let is_same = old
                    .is_some_and(|old| old.status == *status && self.finds_all(keys, &old, offset, pieces));
                draft.differs.fetch_or(!is_same, Relaxed);
            }
            Course::Write if self.tools.wants_content() => {
                old.inspect(|old| self.find_some(keys, old, draft, offset, pieces));
                return true;
            }
            _ => {}
        }
        false
    }

    /// The same as [`Self::finds_all`], for a file that is written anyway. Where the old one has long had nothing to give, as
    /// after ransomware, two pieces stand for each part until one is found.
    fn find_some(&self, keys: &HostKeys, old: &Old, draft: &Draft, offset: u64, pieces: &mut [Piece]) {
        if self.tools.overwrite == Overwrite::Always || pieces.is_empty() {
            return;
        }
        let is_there = |number: usize| {
            let start = offset + pieces[..number].iter().map(Piece::len).sum::<u64>();
            pieces[number].region().is_none_or(|region| old.has(keys, start, region))
        };
        let samples = [pieces.len() / 2, pieces.len() - 1];
        // A trial would take a piece that is passed over, and that the store has lost, for damage.
        let may_sample = !self.tools.is_trial && draft.missed_parts.load(Relaxed) >= PARTS_BEFORE_SAMPLING;
        if may_sample && !samples.into_iter().any(is_there) {
            return;
        }
        self.finds_all(keys, old, offset, pieces);
        match pieces.iter().any(|piece| matches!(piece, Piece::Present(_))) {
            true => draft.missed_parts.store(0, Relaxed),
            false => _ = draft.missed_parts.fetch_add(1, Relaxed),
        }
    }

    /// Marks the pieces that the old file has in their places. Returns whether that is all of them.
    fn finds_all(&self, keys: &HostKeys, old: &Old, mut offset: u64, pieces: &mut [Piece]) -> bool {
        if self.tools.overwrite == Overwrite::Always {
            return false;
        }
        let mut has_all = true;
        old.expect(offset + pieces.iter().map(Piece::len).sum::<u64>());
        for piece in pieces {
            let range = offset..offset + piece.len();
            if matches!(piece, Piece::Hole(_)) {
                has_all = has_all && old.has_zeros(range.clone());
            } else if piece.region().is_some_and(|region| old.has(keys, offset, region)) {
                *piece = Piece::Present(mem::replace(piece, Piece::Hole(0)).into());
            } else {
                has_all = false;
            }
            offset = range.end;
        }
        has_all
    }

    /// What differs, other than a file's pieces.
    fn judge(&mut self, destination: &Destination, old: &Old) -> Option<Change> {
        let (folder, entry) = (self.folder(&destination.folder).ok(), &destination.entry);
        match folder.filter(|folder| self.tools.overwrite != Overwrite::Always && old.has_body(folder, entry))
        {
            Some(folder) => {
                (!old.has_attributes(&folder, entry, &self.tools.restorer)).then_some(Change::Attributes)
            }
            None => Some(change_of_body(old, destination)),
        }
    }

    /// Keeps the old file if nothing differs. A dry run notes the change in place of making it.
    fn needs_writing(&mut self, destination: &Destination, old: Option<Old>, has_bytes: bool) -> bool {
        let change = match &old {
            None => Change::Added,
            Some(old) if !has_bytes => change_of_body(old, destination),
            Some(old) => match self.judge(destination, old) {
                None if self.keep(destination, old) => return false,
                change => change.unwrap_or(Change::Attributes),
            },
        };
        if self.has_companions(destination) && self.spares(old.as_ref(), destination) {
            return false;
        }
        self.rehearse(destination, old.as_ref(), change);
        self.tools.wants_content()
    }

    /// In a dry run, notes the change, or the failure that a restore would meet.
    fn rehearse(&mut self, destination: &Destination, old: Option<&Old>, change: Change) {
        if !self.tools.is_dry {
            return;
        }
        let mut has_names = false;
        if !self.tools.removes_folders
            && old.is_some_and(|old| old.status.file_type.is_dir())
            && let Ok(folder) = self.folder(&destination.folder)
            && let Ok(in_the_way) = open_path(folder.as_fd(), &destination.entry.name)
        {
            let _ = names::list(in_the_way.as_fd(), |name, _| has_names |= !matches!(name, b"." | b".."));
        }
        if has_names {
            let (path, error) = (destination.path(), error!(Io, "{FOLDER_IN_THE_WAY}"));
            return self.done.notices.push(Notice::Problem(Problem { path, error }));
        }
        if let Some(old) = old.filter(|_| change == Change::Attributes) {
            destination.note_file(&old.status);
        }
        let Destination { folder, entry, .. } = destination;
        if self.tools.databases.note(folder, &entry.name, Fate::Planned(change)).is_some() {
            self.plan_file(folder, &entry.name, change);
        }
    }

    /// It refuses a file that stands for another of the snapshot's too.
    fn keep(&mut self, destination: &Destination, old: &Old) -> bool {
        if old.status.has_other_names && !self.tools.kept_inodes.lock().insert(old.status.identity()) {
            return false;
        }
        // Whoever wrote it may not have synced it. If that fails, a new file may fare better.
        if let Some((file, entered)) = old.file.as_ref().zip(destination.folder.entered.get())
            && entered.file_system.sync_singly(file.as_fd()).is_err()
        {
            return false;
        }
        let is_kept = self.claim(destination);
        if is_kept {
            destination.note_file(&old.status);
            self.tools.progress.bytes.fetch_add(old.file.as_ref().map_or(0, |_| old.status.size), Relaxed);
        }
        is_kept
    }

    /// Counts a name as restored, unless the restore has used it under another spelling.
    fn claim(&mut self, destination: &Destination) -> bool {
        let names = destination.folder.entered.get().map(|entered| &entered.names);
        let is_granted =
            names.is_some_and(|names| names.lock().claim(&destination.entry.name) == Claim::Granted);
        if is_granted {
            destination.note_restored();
            self.tools.databases.note(&destination.folder, &destination.entry.name, Fate::Unchanged);
            self.tools.progress.files.fetch_add(1, Relaxed);
            self.tools.progress.unchanged.fetch_add(1, Relaxed);
        }
        is_granted
    }
}

fn change_of_body(old: &Old, destination: &Destination) -> Change {
    if old.is_of_kind(&destination.entry) { Change::Content } else { Change::Type }
}
