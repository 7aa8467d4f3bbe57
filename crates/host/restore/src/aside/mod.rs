//! Keeps what a restore replaces or deletes until all of the snapshot has been read, since any of it may be the last copy of
//! a file that is damaged in the store. See `journal/setting-aside.md`.
//!
//! Each folder that loses a file gets a closed folder of its own, so no rename crosses a mount or a quota's border, and
//! whoever backs up or restores that folder meets it. The [names in there](record) are the only record, so no kill or power
//! cut can leave the record behind the files. The folders above get an empty one, which leads the next restore there.
//!
//! What can't be set aside [stops](Aside::stop) the pass. All is then put back, and the restore verifies first.

mod claims;
mod ending;
mod leftovers;
mod maker;
mod putting_back;
mod record;
mod tops;

use std::{
    collections::{HashMap, HashSet},
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use cairn_core::{Result, ensure, escape};
use cairn_snapshot::{approach::path_of, read::Role};
pub use cairn_source::aside::is_closed_folder;
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustix::{
    fs::{self, AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, Timespec, Timestamps, UTIME_OMIT},
    io::Errno,
    process::geteuid,
};

pub use self::{
    ending::Ending,
    leftovers::Leftovers,
    record::{Outline, Reason},
    tops::Tops,
};
use crate::{
    displace::{self, Keeps},
    folder::Folder,
    place::{NameInFolder, Place},
    progress::Progress,
    sqlite,
};

/// A rename between folders takes a step for each folder above, and the next restore keeps each of those open.
const DEEPEST: usize = 100;
const STOPPED: &str = "the restore must verify first";

pub struct Aside {
    /// Of each closed folder.
    name: Vec<u8>,
    /// Whether the target itself is restored, and not only paths below it.
    is_whole_target: bool,
    progress: Arc<Progress>,
    is_stopped: AtomicBool,
    held_bytes: AtomicU64,
    /// The free space of each device, when it was first asked.
    first_free_bytes: Mutex<HashMap<u64, u64>>,
    folders: Mutex<Folders>,
    /// A folder's inode chooses the one that is held while its closed folder is made. It is taken before any other lock.
    making: [Mutex<()>; 31],
    /// The files that the pass has added. They stay if it fails.
    pub added: AtomicU64,
    /// Those and the folders that it has made, if `--overwrite` would have a second pass spare them.
    pub made: Mutex<HashSet<Outline>>,
}

#[derive(Default)]
struct Folders {
    /// Those that have a closed folder, by device and inode.
    by_identity: HashMap<(u64, u64), Holder>,
    /// The SQLite databases of which a log has been taken.
    without_log: HashSet<NameInFolder>,
    /// Some of the snapshot can't be read, so there will be no others.
    is_damaged: bool,
}

struct Holder {
    place: Arc<Place>,
    /// The folders in it that `--delete` has emptied. They go at the end, with their own closed folders.
    emptied: Vec<Box<[u8]>>,
}

impl Aside {
    pub fn new(unique_number: u64, is_whole_target: bool, progress: Arc<Progress>) -> Self {
        let (is_stopped, held_bytes, first_free_bytes, folders, making, added, made) = Default::default();
        let name = maker::closed_name(unique_number);
        Self {
            name,
            is_whole_target,
            progress,
            is_stopped,
            held_bytes,
            first_free_bytes,
            folders,
            making,
            added,
            made,
        }
    }

    /// Ends the pass. The error is for the step that couldn't be taken, and is never reported.
    pub fn stop(&self) -> io::Error {
        self.is_stopped.store(true, Relaxed);
        io::Error::other(STOPPED)
    }

    pub fn ensure_goes_on(&self) -> Result<()> {
        ensure!(!self.is_stopped.load(Relaxed), Io, "{STOPPED}");
        Ok(())
    }

    /// If nothing has been set aside yet, the pass goes on, and only adds files.
    pub fn note_damage(&self) {
        self.folders.lock().is_damaged = true;
        self.stop_if_holding();
    }

    pub fn stop_if_holding(&self) {
        if !self.folders.lock().by_identity.is_empty() {
            self.stop();
        }
    }

    /// Other programs are left half of a disk's free space, if letting the old files go would give them that.
    pub fn note_free_space(&self, device: u64, free_bytes: u64) {
        let first = *self.first_free_bytes.lock().entry(device).or_insert(free_bytes);
        if free_bytes < first / 2 && self.held_bytes.load(Relaxed) > free_bytes {
            self.stop();
        }
    }

    /// Whether the folder is restored, and doesn't only lead to what is.
    fn restores(&self, folder: &Place) -> bool {
        folder.role != Role::Above || folder.parent.is_none() && self.is_whole_target
    }

    pub fn holds_in(&self, folder: &Folder) -> bool {
        self.folders.lock().by_identity.contains_key(&folder.entered().identity)
    }

    /// Whether a part of this SQLite database may have been taken from the folder, other than the one that is to be added.
    pub fn may_hold_part_of(&self, folder: &Folder, (database, added): (&[u8], usize)) -> bool {
        let (identity, folders) = (folder.entered().identity, self.folders.lock());
        folders.by_identity.contains_key(&identity)
            && (added > 0 || folders.without_log.contains(&(identity, database.into())))
    }

    /// Gives `draft` the `name` of the file `old`, and says whether it has. If not, the draft may be gone.
    pub fn replace(
        &self,
        folder: &Folder,
        draft: &[u8],
        name: &[u8],
        old: Option<Status>,
        keeps: Option<Keeps>,
    ) -> io::Result<bool> {
        let closed = self.prepare(folder, name, old)?;
        let ours = Outline::of(&Status::at(folder.as_fd(), draft, false)?);
        let record = &record::name(Reason::Replaced(ours), name)[..];
        move_to_free(folder.as_fd(), draft, closed, record).map_err(|_| self.stop())?;
        let swap = || fs::renameat_with(closed, record, folder, name, RenameFlags::EXCHANGE);
        let verdict = match swap() {
            Ok(()) => match self.may_go(folder, closed, record, keeps) {
                Ok(true) => return Ok(true),
                verdict => {
                    // If this fails, the old file is rescued below.
                    let _ = swap();
                    verdict
                }
            },
            Err(Errno::NOENT) if move_to_free(closed, record, folder.as_fd(), name).is_ok() => {
                return Ok(true);
            }
            Err(errno) => Err(self.unless_forbidden(errno)),
        };
        if !Status::at(closed, record, false).is_ok_and(|found| Outline::of(&found) == ours) {
            return Err(self.rescue(folder, closed, record, name));
        }
        fs::unlinkat(closed, record, AtFlags::empty()).map_err(|_| self.stop())?;
        verdict
    }

    /// Gives a file its name again, after [`Self::replace`] has given that to a placeholder.
    pub fn give_back(&self, folder: &Folder, name: &[u8]) -> io::Result<()> {
        let placeholder = Outline::of(&Status::at(folder.as_fd(), name, false)?);
        let record = record::name(Reason::Replaced(placeholder), name);
        Ok(fs::renameat(self.closed_in(folder)?, record, folder, name)?)
    }

    /// Takes `name` from anything but a folder, and says whether it has.
    pub fn take(
        &self,
        folder: &Folder,
        name: &[u8],
        reason: Reason,
        keeps: Option<Keeps>,
    ) -> io::Result<bool> {
        let closed = self.prepare(folder, name, Some(Status::at(folder.as_fd(), name, false)?))?;
        if let (database, 1..) = sqlite::split(name) {
            self.folders.lock().without_log.insert((folder.entered().identity, database.into()));
        }
        let record = &record::name(reason, name)[..];
        move_to_free(folder.as_fd(), name, closed, record).map_err(|errno| self.unless_forbidden(errno))?;
        match self.may_go(folder, closed, record, keeps) {
            Ok(true) => Ok(true),
            verdict if move_to_free(closed, record, folder.as_fd(), name).is_ok() => verdict,
            _ => Err(self.rescue(folder, closed, record, name)),
        }
    }

    /// Has the end remove a folder whose files have all been taken.
    pub fn take_folder(&self, folder: &Folder, name: &[u8]) -> io::Result<()> {
        self.closed_in(folder)?;
        let mut folders = self.folders.lock();
        let holder = folders.by_identity.get_mut(&folder.entered().identity);
        holder.expect("it has a closed folder").emptied.push(name.into());
        Ok(())
    }

    /// Records something about a name that holds no file to be put back.
    pub fn note(&self, folder: &Folder, name: &[u8], reason: Reason) -> io::Result<()> {
        let closed = self.closed_in(folder).map_err(|_| self.stop())?;
        match fs::mknodat(closed, record::name(reason, name), FileType::RegularFile, Mode::RUSR, 0) {
            Ok(()) | Err(Errno::EXIST) => Ok(()),
            Err(_) => Err(self.stop()),
        }
    }

    /// Records the parts of an SQLite database before any of them changes, so that later rows can be told from them.
    pub fn note_database(&self, folder: &Folder, database: &[u8]) -> io::Result<()> {
        for name in sqlite::names_of(database) {
            match Status::at(folder.as_fd(), &name, false) {
                Err(Errno::NOENT | Errno::NAMETOOLONG) => {}
                found => self.note(folder, &name, Reason::Seen(Outline::of(&found?)))?,
            }
        }
        Ok(())
    }

    /// A file that is open for writing mustn't leave its name even for a moment.
    fn prepare<'a>(
        &self,
        folder: &'a Folder,
        name: &[u8],
        old: Option<Status>,
    ) -> io::Result<BorrowedFd<'a>> {
        if !folder.knows_writers() || old.is_some_and(|old| old.file_type.is_dir()) {
            return Err(self.stop());
        }
        if let Some(old) = old.filter(|_| !folder.ignores_writers()) {
            displace::ensure_no_writer(folder.as_fd(), name, Ok(old))?;
        }
        self.closed_in(folder)
    }

    /// Judges the file that has really been taken, which no program can open any more.
    fn may_go(
        &self,
        folder: &Folder,
        closed: BorrowedFd,
        record: &[u8],
        keeps: Option<Keeps>,
    ) -> io::Result<bool> {
        let taken = Status::at(closed, record, false)?;
        // This comes first. Once the last writer has gone, the status is final.
        let unused =
            (!folder.ignores_writers()).then(|| displace::ensure_no_writer(closed, record, Ok(taken)));
        let is_kept = keeps.map(|keeps| Status::at(closed, record, false).map(|now| keeps(&now)));
        if taken.file_type.is_dir() || is_kept.transpose()? == Some(true) {
            return Ok(false);
        }
        unused.transpose()?;
        self.held_bytes.fetch_add(taken.allocated_bytes, Relaxed);
        Ok(true)
    }

    /// Gives somebody's work a lasting name beside its own. If even that fails, nothing may be discarded.
    fn rescue(&self, folder: &Folder, closed: BorrowedFd, record: &[u8], name: &[u8]) -> io::Error {
        let twin = displace::twin_of(name);
        match move_to_free(closed, record, folder.as_fd(), &twin) {
            Ok(()) => io::Error::other(format!("{}{}", displace::RESCUED, escape(&twin))),
            Err(_) => self.stop(),
        }
    }

    /// Any other failure may be due to setting aside.
    fn unless_forbidden(&self, errno: Errno) -> io::Error {
        match errno {
            Errno::ACCESS | Errno::PERM | Errno::NOENT | Errno::BUSY | Errno::ROFS => errno.into(),
            _ => self.stop(),
        }
    }

    fn closed_in<'a>(&self, folder: &'a Folder) -> io::Result<BorrowedFd<'a>> {
        if folder.closed.get().is_none() {
            self.make_closed(folder)?;
            let _ = folder.closed.set(open_closed(folder.as_fd(), &self.name).map_err(|_| self.stop())?.0);
        }
        Ok(folder.closed.get().expect("it was just set").as_fd())
    }

    fn make_closed(&self, folder: &Folder) -> io::Result<()> {
        if self.holds_in(folder) {
            return Ok(());
        }
        if self.folders.lock().is_damaged || folder.place.depth > DEEPEST || !folder.knows_writers() {
            return Err(self.stop());
        }
        if folder.entered().is_locked {
            return Err(Errno::PERM.into());
        }
        self.progress.must_tidy.send_replace(true);
        let lacks_one = |above: &&Arc<Place>| {
            above.entered.get().is_some_and(|entered| {
                entered.identity.0 == folder.entered().identity.0
                    && !self.folders.lock().by_identity.contains_key(&entered.identity)
                    && self.restores(above)
            })
        };
        let upwards = std::iter::successors(folder.place.parent.as_ref(), |place| place.parent.as_ref());
        for above in Vec::from_iter(upwards.take_while(lacks_one)).into_iter().rev() {
            // Where none is allowed, the next restore finds the one below when it enters that folder.
            if let Ok(above) = folder.other(above)
                && !above.entered().is_locked
            {
                let make = || {
                    let _no_other_change_of_mode = above.entered().is_shut.lock();
                    quietly(above.as_fd(), || self.make_one(&above))
                };
                match self.add_holder(&above, make) {
                    Ok(()) | Err(Errno::ACCESS | Errno::PERM | Errno::ROFS | Errno::NOTSUP) => {}
                    Err(_) => return Err(self.stop()),
                }
            }
        }
        self.add_holder(folder, || self.make_one(folder)).map_err(|errno| self.unless_forbidden(errno))
    }

    /// Has one thread `make` the closed folder. That takes long, so threads in other folders go on meanwhile.
    fn add_holder(
        &self,
        folder: &Folder,
        make: impl FnOnce() -> rustix::io::Result<()>,
    ) -> rustix::io::Result<()> {
        let identity = folder.entered().identity;
        let _turn = self.making[identity.1 as usize % self.making.len()].lock();
        if self.holds_in(folder) {
            return Ok(());
        }
        make()?;
        let mut folders = self.folders.lock();
        folders.by_identity.insert(identity, Holder { place: folder.place.clone(), emptied: Vec::new() });
        // Whoever has met damage meanwhile may have found no holder, and so not have stopped the pass.
        if folders.is_damaged { Err(Errno::CANCELED) } else { Ok(()) }
    }

    fn make_one(&self, folder: &Folder) -> rustix::io::Result<()> {
        fs::mkdirat(folder, &self.name, Mode::RWXU)?;
        if folder.is_anothers() {
            return fs::unlinkat(folder, &self.name, AtFlags::REMOVEDIR).and(Err(Errno::AGAIN));
        }
        let made = Status::at(folder.as_fd(), &self.name, false);
        // A file system may give everything one owner and mode, and a default ACL may take our own rights away.
        if made.is_ok_and(|made| made.uid() == geteuid().as_raw() && made.permissions() & 0o777 == 0o700) {
            return Ok(());
        }
        fs::unlinkat(folder, &self.name, AtFlags::REMOVEDIR).and(Err(Errno::NOTSUP))
    }
}

fn move_to_free(from: BorrowedFd, name: &[u8], to: BorrowedFd, new_name: &[u8]) -> rustix::io::Result<()> {
    fs::renameat_with(from, name, to, new_name, RenameFlags::NOREPLACE)
}

/// Whoever owns the folder above can put one of their own under that name.
fn open_closed(folder: BorrowedFd, name: &[u8]) -> io::Result<(OwnedFd, Status)> {
    let opened = open_any_closed(folder, name)?;
    (opened.1.uid() == geteuid().as_raw()).then_some(opened).ok_or_else(|| Errno::ACCESS.into())
}

fn open_any_closed(folder: BorrowedFd, name: &[u8]) -> io::Result<(OwnedFd, Status)> {
    let closed =
        fs::openat(folder, name, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let status = Status::of(closed.as_fd())?;
    Ok((closed, status))
}

/// Changes the names in a folder, also in a read-only one of our own, and leaves it its mode and time.
fn quietly<T>(folder: BorrowedFd, change: impl FnOnce() -> rustix::io::Result<T>) -> rustix::io::Result<T> {
    let before = Status::of(folder)?;
    let (path, mode) = (path_of(folder), Mode::from_raw_mode(before.permissions().into()));
    let is_opened = !mode.contains(Mode::RWXU)
        && before.uid() == geteuid().as_raw()
        && fs::chmodat(CWD, &path, mode | Mode::RWXU, AtFlags::empty()).is_ok();
    let changed = change();
    let time = Timespec { tv_sec: before.mtime().seconds, tv_nsec: before.mtime().nanoseconds.into() };
    let times =
        Timestamps { last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT }, last_modification: time };
    // Another user's folder takes no time from a restore either.
    let timed = match fs::utimensat(folder, c".", &times, AtFlags::empty()) {
        Err(Errno::PERM | Errno::ACCESS) => Ok(()),
        timed => timed,
    };
    if is_opened {
        fs::chmod(&path, mode)?;
    }
    changed.and_then(|changed| timed.map(|()| changed))
}
