//! Changing the names in one folder of the target.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{Arc, LazyLock, OnceLock, atomic::Ordering::Relaxed},
};

use cairn_core::escape;
use cairn_format::{acl::DEFAULT_ACL, flags::LOCKING};
use cairn_snapshot::approach::path_of;
use cairn_snapshot::read::Role;
use cairn_source::inspect::{Status, flags_of};
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags},
    io::Errno,
    process::geteuid,
};

use super::{
    abandoned::{has_ended, maker_of},
    aside::{self, Aside, Reason},
    attributes::nfs4_acl_of,
    caution::Clearance,
    detour,
    displace::{self, Keeps},
    durable::FileSystem,
    flags,
    names::{self, Claim, Names},
    old::Old,
    passage,
    place::{Entered, Place},
    sqlite,
    target::{Target, open_path},
};

/// The restore's process id and a number follow.
const DRAFT_PREFIX: &str = ".cairn-draft-";
pub const FOLDER_IN_THE_WAY: &str = "a folder that isn't empty is in the way";
/// For a rename, the kernel goes through all the folders above, and holds up every other lookup meanwhile. Below this depth,
/// a link and a removal cost less.
const DEEPEST_RENAME: usize = 256;
pub const NAME_IS_TAKEN: &str = "the target takes this name for another one, or it was made meanwhile";

/// An open folder that has been entered.
pub struct Folder {
    target: Arc<Target>,
    pub place: Arc<Place>,
    fd: OwnedFd,
    /// Whatever is made in such a folder starts with an ACL that the snapshot never had.
    pub has_default_acl: bool,
    /// Its [closed folder](aside), once something has gone there.
    pub closed: OnceLock<OwnedFd>,
    knows_writers: OnceLock<bool>,
}

/// How a folder was reached.
#[derive(Default)]
struct Way {
    /// See [`Entered::detour`].
    detour: Option<Vec<u8>>,
    is_behind_link: bool,
}

impl AsFd for Folder {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl Folder {
    pub fn new(target: Arc<Target>, place: Arc<Place>, fd: OwnedFd) -> Self {
        let has_default_acl = fs::fgetxattr(&fd, DEFAULT_ACL, &mut [0u8; 0]).is_ok()
            || nfs4_acl_of(fd.as_fd()).is_some_and(|acl| acl.is_inheritable());
        Self { target, place, fd, has_default_acl, closed: OnceLock::new(), knows_writers: OnceLock::new() }
    }

    /// Opens another folder that has been entered.
    pub fn other(&self, place: &Arc<Place>) -> io::Result<Self> {
        self.target.folder(place, Some(self))
    }

    pub fn aside(&self) -> Option<&Aside> {
        self.target.aside.get()
    }

    /// Whether another restore is at work here.
    pub fn is_anothers(&self) -> bool {
        self.target.caution().leftovers.claims.is_anothers(self.as_fd())
    }

    /// For a change that couldn't be taken back.
    pub fn ensure_verified(&self) -> io::Result<()> {
        self.aside().map_or(Ok(()), |aside| Err(aside.stop()))
    }

    /// See [`displace::knows_writers`].
    pub fn knows_writers(&self) -> bool {
        *self.knows_writers.get_or_init(|| displace::knows_writers(self.as_fd()))
    }

    pub fn ignores_writers(&self) -> bool {
        self.target.caution().ignores_writers
    }

    pub fn entered(&self) -> &Entered {
        self.place.entered.get().expect("only an entered folder is opened")
    }

    pub fn enter_root(target: &Arc<Target>, root: &Arc<Place>) -> io::Result<Self> {
        Self::new(target.clone(), root.clone(), open_path(target.as_fd(), b"")?).survey(
            target.is_new,
            Way::default(),
            true,
        )
    }

    /// Like [`Self::enter_root`], but it changes nothing.
    pub fn find_root(target: &Arc<Target>, root: &Arc<Place>) -> io::Result<Option<Self>> {
        let find = || {
            Self::new(target.clone(), root.clone(), open_path(target.as_fd(), b"")?).survey(
                false,
                Way::default(),
                false,
            )
        };
        (!target.is_new).then(find).transpose()
    }

    /// Makes or finds a folder in this one. A folder that is there stays. A symlink is followed above what was
    /// asked for, and wherever the backup would have followed it. Anything else makes way, if it `may_replace` that.
    pub fn enter(&self, child: &Arc<Place>, may_replace: bool) -> io::Result<Self> {
        let name = checked(&child.name)?;
        let (mut is_new, mut is_shut, mut kind) = (true, false, FileType::Directory);
        let make = || fs::mkdirat(self, name, Mode::RWXU);
        let make_in_open = || {
            self.allow_changes();
            make()
        };
        match make().or_else(|errno| if errno == Errno::ACCESS { make_in_open() } else { Err(errno) }) {
            Ok(()) => {}
            Err(Errno::EXIST) => {
                let found = self.handle(name)?;
                let stat = fs::fstat(&found)?;
                let old_kind = FileType::from_raw_mode(stat.st_mode);
                self.claim_for_folder(name, old_kind.is_dir())?;
                is_new = makes_way(old_kind, child.role);
                if is_new && !may_replace {
                    return Err(io::Error::other(
                        "a file is in the way, and stays; move it away, or choose another --overwrite",
                    ));
                } else if is_new {
                    self.ensure_verified()?;
                    self.allow_changes();
                    self.remove(name, None, &self.clear(name)?)?;
                    make()?;
                } else if old_kind.is_dir()
                    && !child.is_above()
                    && may_replace
                    && !self.entered().is_behind_link
                {
                    is_shut = stat.st_mode & 0o700 == 0o500;
                    // If it stays closed, each file that then can't be restored is named.
                    let _ = (!is_shut).then(|| unlock(found.as_fd()));
                } else {
                    kind = old_kind;
                }
            }
            Err(errno) => return Err(errno.into()),
        }
        self.entered().names.lock().add(name, 0);
        self.entered().is_changed.fetch_or(is_new, Relaxed);
        let (folder, way) = self.open_child(child, kind)?;
        folder.survey(is_new, way, true).inspect(|folder| *folder.entered().is_shut.lock() = is_shut)
    }

    /// A restore that ends early leaves the folder open, so this waits until something in it is to change.
    pub fn allow_changes(&self) {
        let mut is_shut = self.entered().is_shut.lock();
        if std::mem::take(&mut *is_shut) {
            let _ = unlock(self.as_fd());
        }
    }

    /// Like [`Self::enter`], but it changes nothing. `None` if that would make a new folder.
    pub fn find(&self, child: &Arc<Place>) -> io::Result<Option<Self>> {
        let kind = match fs::statat(self, checked(&child.name)?, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(None),
            found => FileType::from_raw_mode(found?.st_mode),
        };
        let find = || self.open_child(child, kind).and_then(|(folder, way)| folder.survey(false, way, false));
        (!makes_way(kind, child.role)).then(find).transpose()
    }

    fn open_child(&self, child: &Arc<Place>, kind: FileType) -> io::Result<(Self, Way)> {
        let caution = self.target.caution();
        if kind.is_symlink() && caution.refuses_links {
            return Err(io::Error::other("it is a symlink now"));
        }
        let detour = (!kind.is_dir()).then(|| detour::resolve(self.target.as_fd(), &child.route_from(0).0));
        let route = detour.as_ref().and_then(|resolved| resolved.as_deref().ok());
        let is_doubtful = kind.is_symlink() && caution.doubts_link(self.target.as_fd(), child, route);
        if is_doubtful && child.role == Role::NamedWithin {
            return Err(io::Error::other(
                "it is a symlink, and may lead to other data; remove it, or make it the target, with --strip-prefix",
            ));
        }
        let detour = self.target.writable_way_to(child).cloned().or(detour.transpose()?);
        let fd = match &detour {
            Some(route) => open_path(self.target.as_fd(), route)?,
            None => open_path(self.as_fd(), &child.name)?,
        };
        let is_behind_link = is_doubtful || self.entered().is_behind_link;
        Ok((Self::new(self.target.clone(), child.clone(), fd), Way { detour, is_behind_link }))
    }

    /// See [`unlock`]. It has its mode back afterwards.
    pub fn while_unlocked<T>(&self, change: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mode = Mode::from_raw_mode(fs::fstat(self)?.st_mode);
        unlock(self.as_fd())?;
        let changed = change();
        fs::chmod(path_of(self.as_fd()), mode)?;
        changed
    }

    fn claim_for_folder(&self, name: &[u8], is_folder: bool) -> io::Result<()> {
        let claim = self.entered().names.lock().claim(name);
        let mut is_ours = claim == Claim::Granted;
        if claim == Claim::Unlisted && is_folder {
            // Another program, or a restore of other paths, may have made this very folder since we looked.
            is_ours = self.lists(name)?;
        }
        if is_ours { Ok(()) } else { Err(io::Error::other(NAME_IS_TAKEN)) }
    }

    /// Whether it has a name of just this spelling.
    fn lists(&self, name: &[u8]) -> io::Result<bool> {
        let mut is_listed = false;
        names::list(self.as_fd(), |listed, _| is_listed |= listed == name)?;
        Ok(is_listed)
    }

    /// Its names, and those of its closed folders. If it `tidies`, it removes the drafts of restores that were killed.
    fn list(&self, tidies: bool) -> io::Result<(Names, Vec<Vec<u8>>)> {
        let (mut names, mut closed) = (Names::none(), Vec::new());
        let note = |name: &[u8], _| {
            if tidies && is_abandoned_draft(self.as_fd(), name) {
                let remove = || remove_draft(self.as_fd(), name);
                if remove() == Err(Errno::ACCESS) && !self.place.is_above() {
                    let _ = self.while_unlocked(|| Ok(remove()?));
                }
            }
            closed.extend(aside::is_closed_folder(name).then(|| name.to_vec()));
            names.add(name, 1);
        };
        match names::list(self.as_fd(), note) {
            Err(Errno::ACCESS | Errno::BADF) => Ok((Names::unknown(), closed)),
            listed => Ok(listed.map(|()| (names, closed))?),
        }
    }

    /// Notes what the folder holds before the restore adds to it.
    fn survey(self, is_new: bool, way: Way, tidies: bool) -> io::Result<Self> {
        let leftovers = &self.target.caution().leftovers;
        leftovers.claim(&self.target, self.as_fd(), &self.place, way.detour.is_some());
        // A new target is open to others from the start, and another restore may be filling it.
        let (mut names, closed) = match is_new && self.place.parent.is_some() {
            true => (Names::none(), Vec::new()),
            false => self.list(tidies)?,
        };
        if !closed.is_empty() && leftovers.settle(&self.target, self.as_fd(), &self.place, closed) {
            names = self.list(tidies)?.0;
        }
        let stat = fs::fstat(&self)?;
        let above = self.place.parent.as_ref().and_then(|parent| parent.entered.get());
        let file_system = above
            .filter(|above| above.identity.0 == stat.st_dev && above.file_system.is_worth_sharing())
            .map(|above| above.file_system.clone())
            .unwrap_or_else(|| FileSystem::new(self.as_fd(), self.target.syncs.clone()));
        let (identity, names) = ((stat.st_dev, stat.st_ino), names.into());
        let is_locked = !is_new && flags_of(self.as_fd()) & LOCKING != 0;
        let entered = Entered {
            is_new,
            is_locked,
            is_shut: false.into(),
            identity,
            detour: way.detour,
            is_behind_link: way.is_behind_link,
            file_system,
            names,
            is_changed: false.into(),
            has_databases: false.into(),
        };
        assert!(self.place.entered.set(entered).is_ok(), "a folder is entered once");
        Ok(self)
    }

    /// A backup reads through a symlink, device or pipe that it is given, so its snapshot has a plain file in that
    /// place. Putting that file there would destroy the name, and leave what it leads to as it is.
    pub fn ensure_plain(&self, name: &[u8]) -> io::Result<()> {
        let kind = match fs::statat(self, checked(name)?, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(()),
            found => match FileType::from_raw_mode(found?.st_mode) {
                FileType::RegularFile | FileType::Directory => return Ok(()),
                FileType::Symlink if sqlite::is_placeholder(self.as_fd(), name) => return Ok(()),
                FileType::Symlink => "symlink",
                FileType::BlockDevice | FileType::CharacterDevice => "device",
                _ => "pipe or socket",
            },
        };
        Err(io::Error::other(format!(
            "not restored: the target has a {kind} here. Move it away first, or write through it with `cairn dump`, \
             which verifies the snapshot before it overwrites a disk"
        )))
    }

    /// Runs `make` with a name that nothing has.
    pub fn draft<T>(&self, make: impl FnOnce(&[u8]) -> rustix::io::Result<T>) -> io::Result<(T, DraftName)> {
        if self.entered().is_locked {
            return Err(io::Error::other(
                "not restored: its folder is locked; run `chattr -ia` on that first",
            ));
        }
        self.allow_changes();
        let number = self.target.unique_number();
        let is_covered = self.entered().file_system.covers_new_files();
        let made = make(&draft_name(number))?;
        self.entered().is_changed.store(true, Relaxed);
        Ok((
            made,
            DraftName {
                target: self.target.clone(),
                place: self.place.clone(),
                number,
                is_covered,
                is_published: false,
            },
        ))
    }

    pub fn create(&self, mode: Mode, chattr_flags: u32) -> io::Result<(File, DraftName)> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let (file, name) = self.draft(|name| fs::openat(self, name, flags, mode).map(File::from))?;
        flags::prepare(file.as_fd(), chattr_flags);
        Ok((file, name))
    }

    /// Whether what was `found` there only [holds the place](sqlite::is_placeholder) of a database. Any restore replaces that.
    pub fn has_placeholder(&self, name: &[u8], found: &Status) -> bool {
        found.file_type.is_symlink() && sqlite::is_placeholder(self.as_fd(), name)
    }

    /// A handle on `name` itself, which opens no device and follows no symlink.
    pub fn handle(&self, name: &[u8]) -> io::Result<OwnedFd> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(fs::openat(self, checked(name)?, flags, Mode::empty())?)
    }

    /// Fails with `EEXIST` if `to` is taken.
    fn rename_to_free(&self, from: &[u8], to: &[u8]) -> rustix::io::Result<()> {
        // The lock keeps our own threads apart.
        displace::rename_to_free(self.as_fd(), from, to, || self.entered().names.lock())
    }

    /// Gives a file a new name that begins like `name`, and returns that.
    pub fn rename_beside(&self, from: &[u8], name: &[u8], suffix: &str) -> io::Result<Vec<u8>> {
        let kept = displace::name_beside(name, suffix, self.target.unique_number());
        self.allow_changes();
        self.rename_to_free(from, checked(&kept)?)?;
        Ok(kept)
    }

    /// See [`Caution::clear`](super::caution::Caution::clear).
    fn clear(&self, name: &[u8]) -> io::Result<Clearance> {
        self.target
            .caution()
            .clear(&self.place, name)
            .map_err(|objection| io::Error::other(objection.message))
    }

    /// Removes anything but a folder, and says whether it has. If it was `seen`, it must still be so.
    pub fn remove(&self, name: &[u8], seen: Option<Option<Status>>, _: &Clearance) -> io::Result<bool> {
        if let Some(aside) = self.aside() {
            return aside.take(self, name, Reason::Deleted, None);
        }
        if seen.is_none() && (self.ignores_writers() || !self.knows_writers()) {
            return Ok(fs::unlinkat(self, name, AtFlags::empty()).map(|()| true)?);
        }
        displace::remove(self.as_fd(), name, &|now| seen.is_some_and(|seen| displace::differs(seen, now)))
    }

    pub fn remove_folder(&self, name: &[u8], _: &Clearance) -> io::Result<()> {
        match self.aside() {
            Some(aside) => aside.take_folder(self, name),
            None => Ok(fs::unlinkat(self, name, AtFlags::REMOVEDIR)?),
        }
    }

    /// Whether the restore has made it, and no other user can put a file there.
    fn is_ours_alone(&self) -> bool {
        let is_closed = |found: fs::Stat| found.st_uid == geteuid().as_raw() && found.st_mode & 0o022 == 0;
        self.entered().is_new && fs::fstat(self).is_ok_and(is_closed)
    }

    /// Replaces a file or an empty folder.
    fn rename_over(&self, from: &[u8], to: &[u8]) -> io::Result<()> {
        let rename = || fs::renameat(self, from, self, to);
        let renamed = match rename() {
            Err(Errno::ISDIR) => fs::unlinkat(self, to, AtFlags::REMOVEDIR).and_then(|()| rename()),
            renamed => renamed,
        };
        Ok(renamed?)
    }
}

fn explain_refusal(cause: io::Error) -> io::Error {
    match Errno::from_io_error(&cause) {
        Some(Errno::PERM) => {
            io::Error::other("it may not be replaced; if it is locked, run `chattr -ia` on it")
        }
        Some(Errno::NOTEMPTY) => io::Error::other(FOLDER_IN_THE_WAY),
        _ => cause,
    }
}

/// The name of something that the restore has made. Unless it is published, it is removed when this is dropped.
pub struct DraftName {
    target: Arc<Target>,
    pub place: Arc<Place>,
    number: u64,
    /// See [`FileSystem::close`].
    pub is_covered: bool,
    is_published: bool,
}

pub fn draft_name(number: u64) -> Vec<u8> {
    static PROCESS: LazyLock<u32> = LazyLock::new(std::process::id);
    format!("{DRAFT_PREFIX}{}-{number:016x}", *PROCESS).into_bytes()
}

impl DraftName {
    pub fn name(&self) -> Vec<u8> {
        draft_name(self.number)
    }

    /// Gives the draft its real name, unless the file that has that name at this moment is one to keep. Returns whether
    /// the name has the draft's content now. If that would overwrite another of the restore's files, it fails, and the
    /// draft is kept beside that one.
    pub fn publish(mut self, folder: &Folder, name: &[u8], keeps: Option<Keeps>) -> io::Result<bool> {
        let (draft, name) = (self.name(), checked(name)?);
        if folder.place.depth > DEEPEST_RENAME
            && fs::linkat(folder, &draft, folder, name, AtFlags::empty()).is_ok()
        {
            self.is_published = fs::unlinkat(folder, &draft, AtFlags::empty()).is_ok();
            return Ok(true);
        }
        let renamed = match keeps.map(|_| displace::take_free_name(folder.as_fd(), &draft, name)) {
            None => folder.rename_to_free(&draft, name),
            Some(Err(Errno::NOTSUP)) if folder.is_ours_alone() => folder.rename_to_free(&draft, name),
            Some(taken) => taken,
        };
        match renamed {
            Err(Errno::EXIST) => return self.publish_over(folder, name, None, keeps, None),
            renamed => renamed.map_err(displace::explain_taking)?,
        }
        self.is_published = true;
        Ok(true)
    }

    /// The same for a name that is taken, perhaps by a file that has just been `seen` and cleared.
    pub fn publish_over(
        mut self,
        folder: &Folder,
        name: &[u8],
        seen: Option<Status>,
        keeps: Option<Keeps>,
        clearance: Option<Clearance>,
    ) -> io::Result<bool> {
        let (draft, name) = (self.name(), checked(name)?);
        let claim = folder.entered().names.lock().claim(name);
        let was_made_meanwhile = claim == Claim::Unlisted && folder.lists(name)?;
        // A snapshot may have one folder under two paths, as it has `/bin` and `/usr/bin`.
        if was_made_meanwhile && Old::are_alike(folder, [&draft, name]) {
            return Ok(true);
        }
        if claim != Claim::Granted && !(was_made_meanwhile && keeps.is_some()) {
            let kept = self.publish_beside(folder, name, displace::TWIN)?;
            return Err(io::Error::other(format!("{NAME_IS_TAKEN}, so it is saved as {kept}")));
        }
        let old = match seen.map_or_else(|| Status::at(folder.as_fd(), name, false), Ok) {
            Ok(old) if keeps.is_some_and(|keeps| keeps(&old)) => return Ok(false),
            Err(Errno::NOENT) => None,
            found => Some(found?),
        };
        clearance.map_or_else(|| folder.clear(name), Ok)?;
        let is_folder = old.is_some_and(|old| old.file_type.is_dir());
        let replaced = match folder.aside() {
            Some(aside) => aside.replace(folder, &draft, name, old, keeps),
            None if is_folder || keeps.is_none() && folder.ignores_writers() => {
                folder.rename_over(&draft, name).map(|()| true)
            }
            None => displace::replace(folder.as_fd(), &draft, name, old, keeps),
        };
        self.is_published = replaced.map_err(explain_refusal)?;
        Ok(self.is_published)
    }

    /// Gives the draft a new name that begins like `name`, and returns that.
    pub fn publish_beside(mut self, folder: &Folder, name: &[u8], suffix: &str) -> io::Result<String> {
        let kept = folder.rename_beside(&self.name(), name, suffix)?;
        self.is_published = true;
        Ok(escape(&kept).to_string())
    }
}

impl Drop for DraftName {
    fn drop(&mut self) {
        if !self.is_published
            && let Ok(folder) = self.target.folder(&self.place, None)
        {
            // The failure to report is the one that left the draft unfinished.
            let _ = fs::unlinkat(folder, self.name(), AtFlags::empty());
        }
    }
}

/// Whether what the target has under a folder's name is replaced by it.
pub fn makes_way(kind: FileType, role: Role) -> bool {
    match role {
        Role::Above => false,
        Role::Named | Role::NamedWithin => !kind.is_dir() && !kind.is_symlink(),
        Role::Within | Role::LeftOut => !kind.is_dir(),
    }
}

/// Lets us change a folder of our own. It gets its mode back when it is closed.
fn unlock(folder: BorrowedFd) -> rustix::io::Result<()> {
    let stat = fs::fstat(folder)?;
    let mode = Mode::from_raw_mode(stat.st_mode);
    if mode.contains(Mode::RWXU) || stat.st_uid != geteuid().as_raw() {
        return Ok(());
    }
    fs::chmod(path_of(folder), mode | Mode::RWXU)
}

/// An undo makes drafts of folders too. Those are empty.
pub fn remove_draft(folder: BorrowedFd, name: &[u8]) -> rustix::io::Result<()> {
    match fs::unlinkat(folder, name, AtFlags::empty()) {
        Err(Errno::ISDIR) => fs::unlinkat(folder, name, AtFlags::REMOVEDIR),
        removed => removed,
    }
}

pub fn is_draft(name: &[u8]) -> bool {
    name.starts_with(DRAFT_PREFIX.as_bytes()) || passage::is_one(name)
}

/// A restore on another machine may own it all the same. That one then names the file as a failure.
pub fn is_abandoned_draft(folder: BorrowedFd, name: &[u8]) -> bool {
    maker_of(name, DRAFT_PREFIX).is_some_and(|pid| {
        Status::at(folder, name, false).is_ok_and(|draft| has_ended(pid, draft.stamp.ctime))
    }) || passage::is_litter(folder, name)
}

/// The tree decoder refuses such names too. Confinement shouldn't rest on a check so far away.
fn checked(name: &[u8]) -> rustix::io::Result<&[u8]> {
    if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') { Err(Errno::INVAL) } else { Ok(name) }
}
