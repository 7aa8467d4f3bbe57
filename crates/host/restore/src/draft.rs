//! A file that gets its real name only once all its bytes are there, and durable.

use std::{
    fs::File,
    io,
    os::fd::AsFd,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32},
    },
};

use cairn_core::{Context, Error, ErrorKind, Result, error};
use cairn_format::tree::{Entry, Time};
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustix::fs::Mode;

use super::{
    attributes::{Made, Restorer},
    durable::WRITE_BACK_BYTES,
    filling::Filling,
    folder::{DraftName, Folder},
    plan::{Destination, Original},
    quota::blame_quota,
};

/// A file that is written in several stretches, or that lacks some.
pub struct Draft {
    pub destination: Destination,
    /// The kernel lets one thread at a time write to a file, and has the others spin. Here they sleep.
    state: Mutex<State>,
    /// The first part that is compared with the target sets it for all.
    pub course: OnceLock<Course>,
    /// Whether a part that was checked isn't in the old file.
    pub differs: AtomicBool,
    /// How many parts in a row the old file had nothing of.
    pub missed_parts: AtomicU32,
}

#[derive(PartialEq)]
pub enum Course {
    Write,
    /// The old file, which has this status, seems unchanged. No part is written until all are known to be there or not.
    Check(Status),
    Spare,
}

#[derive(Default)]
struct State {
    file: Option<(File, DraftName)>,
    covered_bytes: u64,
    written_bytes: u64,
    has_bytes: bool,
    /// Why the first of the missing bytes couldn't be read, and how many are missing.
    damage: Option<(Error, u64)>,
    failure: Option<Error>,
}

/// A draft whose every stretch has arrived. Only one thread gets it: a second would publish an empty file.
pub struct Covered(State);

/// A draft that lacks only its name. The less it takes, the more drafts share a sync.
pub struct Ready {
    pub draft: DraftName,
    pub name: Box<[u8]>,
    pub mtime: Time,
    pub original: Option<Arc<Original>>,
    /// Its entry, if that has `chattr`'s `i` or `a`.
    pub to_lock: Option<Box<Entry>>,
    /// If not, its file system must be synced first.
    pub is_durable: bool,
    /// Whether it got all its attributes. It is published either way.
    pub adorned: io::Result<()>,
}

impl Ready {
    /// Gives a new file, symlink or special file its attributes. `file` is `None` for the last two.
    pub fn new(
        file: Option<File>,
        draft: DraftName,
        to: &Destination,
        folder: &Folder,
        restorer: &Restorer,
    ) -> Result<Self> {
        let Destination { entry, original, .. } = to;
        let adorn = |made: Made| {
            let (Made::Open(file) | Made::Handle(file)) = made;
            let adorned = restorer.adorn_new(made, entry, folder);
            // Without a mark, any further names become copies.
            original.as_ref().and_then(|_| Status::of(file).ok()).inspect(|file| to.note_file(file));
            adorned
        };
        let (adorned, is_durable) = match file {
            Some(file) => (adorn(Made::Open(file.as_fd())), close(file, &draft, folder)?),
            None => (adorn(Made::Handle(folder.handle(&draft.name())?.as_fd())), true),
        };
        let to_lock = (restorer.locks(entry) != 0).then(|| entry.clone().into());
        Ok(Self {
            draft,
            name: entry.name[..].into(),
            mtime: entry.mtime,
            original: original.clone(),
            to_lock,
            is_durable,
            adorned,
        })
    }

    /// For a further name of a file that has been restored.
    pub fn link(draft: DraftName, entry: &Entry) -> Self {
        let (name, mtime) = (entry.name[..].into(), entry.mtime);
        Self { draft, name, mtime, original: None, to_lock: None, is_durable: true, adorned: Ok(()) }
    }
}

/// Returns whether the file is durable.
fn close(file: File, draft: &DraftName, folder: &Folder) -> Result<bool> {
    folder.entered().file_system.close(file, draft.is_covered).context(|| "not restored")
}

impl State {
    /// The file gets its length first. XFS allocates ahead of a file that grows, and would so fill its holes.
    fn take_file(&mut self, folder: &Folder, entry: &Entry) -> io::Result<(File, DraftName)> {
        if let Some(opened) = self.file.take() {
            return Ok(opened);
        }
        let (file, name) = folder.create(Mode::RUSR | Mode::WUSR, entry.flags())?;
        file.set_len(entry.size()).map(|()| (file, name))
    }
}

impl Draft {
    pub fn new(destination: Destination) -> Self {
        Self {
            destination,
            state: Mutex::default(),
            course: OnceLock::new(),
            differs: false.into(),
            missed_parts: 0.into(),
        }
    }

    /// Hands the draft over if that was the last stretch to arrive. Any failure but a full target is kept for
    /// [`Draft::finish`].
    pub fn write(&self, folder: Result<&Folder>, filling: Filling) -> Result<Option<Covered>> {
        let mut state = self.state.lock();
        if state.failure.is_none() {
            let mut write = |folder: &Folder| {
                let opened = state.take_file(folder, &self.destination.entry)?;
                let before = state.written_bytes;
                state.written_bytes += filling.data_bytes();
                let is_due = before / WRITE_BACK_BYTES < state.written_bytes / WRITE_BACK_BYTES;
                let (file, _) = state.file.insert(opened);
                filling.write_to(file)?;
                if is_due {
                    folder.entered().file_system.start_sync(file);
                }
                Ok(())
            };
            match folder.and_then(|folder| write(folder).map_err(|error| blame_quota(error, Some(folder)))) {
                Err(error) if error.is(ErrorKind::Full) => return Err(error),
                // Its space may be what the next file needs.
                Err(error) => (state.failure, state.file) = (Some(error), None),
                Ok(()) => {}
            }
        }
        state.has_bytes |= filling.data_bytes() > 0;
        if let Some((error, bytes)) = filling.damage {
            state.damage.get_or_insert((error, 0)).1 += bytes;
            self.destination.note_damaged();
        }
        state.covered_bytes += filling.len;
        let is_covered = state.covered_bytes == self.destination.entry.size();
        Ok(is_covered.then(|| Covered(std::mem::take(&mut *state))))
    }

    /// A damaged file is kept under a name that says so, unless a guard must know of every name beforehand.
    pub fn finish(
        &self,
        Covered(mut state): Covered,
        folder: &Folder,
        restorer: &Restorer,
        is_guarded: bool,
    ) -> Result<Ready> {
        let entry = &self.destination.entry;
        let damage = state.damage.take();
        match (state.failure.take(), &damage) {
            (Some(failure), _) => return Err(failure),
            (None, Some((cause, _))) if !state.has_bytes => {
                return Err(error!(Corrupt, "not restored: {cause}"));
            }
            (None, Some((cause, missing_bytes))) if is_guarded => {
                return Err(error!(
                    Corrupt,
                    "not restored, as {missing_bytes} bytes are missing; restore a copy to get the rest: {cause}"
                ));
            }
            _ => {}
        }
        let (file, name) = state.take_file(folder, entry)?;
        if let Some((cause, missing_bytes)) = damage {
            close(file, &name, folder)?;
            let name = name.publish_beside(folder, &entry.name, ".damaged")?;
            return Err(error!(
                Corrupt,
                "{missing_bytes} bytes are missing, and the rest is saved as {name}: {cause}"
            ));
        }
        Ready::new(Some(file), name, &self.destination, folder, restorer)
    }
}
