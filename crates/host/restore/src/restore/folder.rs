//! Changing the names in one folder of the target.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{Arc, LazyLock, atomic::Ordering::Relaxed},
};

use cairn_core::escape;
use cairn_format::{acl::DEFAULT_ACL, flags::LOCKING};
use cairn_source::inspect::{Status, flags_of};
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags},
    io::Errno,
    process::{Pid, geteuid},
};

use super::{
    abandoned::has_ended,
    attributes::nfs4_acl_of,
    detour,
    displace::{self, Outcome},
    durable::FileSystem,
    flags,
    names::{self, Claim, Names},
    old::Old,
    place::{Entered, Place},
    target::{Target, open_path, path_of},
};
use crate::read::Role;

/// The restore's process id and a number follow.
const DRAFT_PREFIX: &str = ".cairn-draft-";
pub const FOLDER_IN_THE_WAY: &str = "a folder that isn't empty is in the way";
const NAME_IS_TAKEN: &str = "the target takes this name for another one, or it was made meanwhile";

/// An open folder that has been entered.
pub struct Folder {
    target: Arc<Target>,
    pub place: Arc<Place>,
    fd: OwnedFd,
    /// Whatever is made in such a folder starts with an ACL that the snapshot never had.
    pub has_default_acl: bool,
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
        Self { target, place, fd, has_default_acl }
    }

    pub fn entered(&self) -> &Entered {
        self.place.entered.get().expect("only an entered folder is opened")
    }

    pub fn enter_root(target: &Arc<Target>, root: &Arc<Place>) -> io::Result<Self> {
        Self::new(target.clone(), root.clone(), open_path(target.as_fd(), b"")?).survey(
            target.is_new,
            None,
            true,
        )
    }

    /// Like [`Self::enter_root`], but it changes nothing.
    pub fn find_root(target: &Arc<Target>, root: &Arc<Place>) -> io::Result<Option<Self>> {
        let find = || {
            Self::new(target.clone(), root.clone(), open_path(target.as_fd(), b"")?)
                .survey(false, None, false)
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
                    return Err(io::Error::other("a file is in the way, and --overwrite keeps it"));
                } else if is_new {
                    self.allow_changes();
                    fs::unlinkat(self, name, AtFlags::empty())?;
                    make()?;
                } else if old_kind.is_dir() && !child.is_above() && may_replace {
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
        let (folder, detour) = self.open_child(child, kind)?;
        folder.survey(is_new, detour, true).inspect(|folder| *folder.entered().is_shut.lock() = is_shut)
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
        let find =
            || self.open_child(child, kind).and_then(|(folder, detour)| folder.survey(false, detour, false));
        (!makes_way(kind, child.role)).then(find).transpose()
    }

    /// Also gives the detour, if the name is a symlink's or a read-only view's.
    fn open_child(&self, child: &Arc<Place>, kind: FileType) -> io::Result<(Self, Option<Vec<u8>>)> {
        if kind.is_symlink() && self.target.refuses_links.load(Relaxed) {
            return Err(io::Error::other("it is a symlink now"));
        }
        if kind.is_symlink() && child.role == Role::NamedWithin {
            return Err(io::Error::other(
                "it is a symlink, and may lead to other data; remove it, or make it the target, with --strip-prefix",
            ));
        }
        let resolve = || detour::resolve(self.target.as_fd(), &child.route_from(0).0);
        let detour = (!kind.is_dir()).then(resolve).transpose()?;
        let detour = self.target.writable_way_to(child).cloned().or(detour);
        let fd = match &detour {
            Some(route) => open_path(self.target.as_fd(), route)?,
            None => open_path(self.as_fd(), &child.name)?,
        };
        Ok((Self::new(self.target.clone(), child.clone(), fd), detour))
    }

    /// See [`unlock`]. It has its mode back afterwards.
    pub fn while_unlocked(&self, change: impl FnOnce() -> rustix::io::Result<()>) -> rustix::io::Result<()> {
        let mode = Mode::from_raw_mode(fs::fstat(self)?.st_mode);
        unlock(self.as_fd())?;
        change().and(fs::chmod(path_of(self.as_fd()), mode))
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

    /// Notes what the folder holds before the restore adds to it. If it `tidies`, it removes the drafts of restores that
    /// were killed.
    fn survey(self, is_new: bool, detour: Option<Vec<u8>>, tidies: bool) -> io::Result<Self> {
        let mut names = Names::none();
        let mut note = |name: &[u8], _| {
            if tidies && is_abandoned_draft(self.as_fd(), name) {
                let _ = remove_draft(self.as_fd(), name);
            }
            names.add(name, 1);
        };
        // A new target is open to others from the start, and another restore may be filling it.
        match if is_new && self.place.parent.is_some() {
            Ok(())
        } else {
            names::list(self.as_fd(), &mut note)
        } {
            Err(Errno::ACCESS | Errno::BADF) => names = Names::unknown(),
            listed => listed?,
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
            detour,
            file_system,
            names,
            is_changed: false.into(),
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
                FileType::Symlink => "symlink",
                FileType::BlockDevice | FileType::CharacterDevice => "device",
                _ => "pipe or socket",
            },
        };
        Err(io::Error::other(format!(
            "not restored: the target has a {kind} here. Write through it with `cairn dump`, or move it away first"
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
    pub fn rename_beside(&self, from: &[u8], name: &[u8], suffix: &str) -> io::Result<String> {
        let kept = displace::name_beside(name, suffix, self.target.unique_number());
        self.allow_changes();
        self.rename_to_free(from, checked(&kept)?)?;
        Ok(escape(&kept).to_string())
    }

    /// Removes a file that was `seen` so, and says whether it has. The outer error means that nothing was changed.
    pub fn remove_unless_changed(
        &self,
        name: &[u8],
        seen: Option<Status>,
    ) -> rustix::io::Result<io::Result<bool>> {
        let draft = draft_name(self.target.unique_number());
        Ok(match displace::remove(self.as_fd(), &draft, name, &|now| displace::differs(seen, now))? {
            Outcome::Stranded => Err(displace::rescue(self.as_fd(), &draft, name)),
            Outcome::InUse => Err(io::Error::other(displace::IN_USE)),
            outcome => Ok(outcome == Outcome::Done),
        })
    }

    /// Replaces a file or an empty folder.
    fn rename_over(&self, from: &[u8], to: &[u8]) -> io::Result<()> {
        let rename = || fs::renameat(self, from, self, to);
        let renamed = match rename() {
            Err(Errno::ISDIR) => fs::unlinkat(self, to, AtFlags::REMOVEDIR).and_then(|()| rename()),
            renamed => renamed,
        };
        renamed.map_err(explain_refusal)
    }
}

fn explain_refusal(errno: Errno) -> io::Error {
    match errno {
        Errno::PERM => io::Error::other("it may not be replaced; if it is locked, run `chattr -ia` on it"),
        Errno::NOTEMPTY => io::Error::other(FOLDER_IN_THE_WAY),
        errno => errno.into(),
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
    pub fn publish(
        mut self,
        folder: &Folder,
        name: &[u8],
        keeps: Option<&dyn Fn(&Status) -> bool>,
    ) -> io::Result<bool> {
        let (draft, turn) = (self.name(), || folder.entered().names.lock());
        let rename = if keeps.is_some() { displace::take_free_name } else { displace::rename_to_free };
        match rename(folder.as_fd(), &draft, checked(name)?, turn) {
            Err(Errno::EXIST) => {
                let claim = folder.entered().names.lock().claim(name);
                let was_made_meanwhile = claim == Claim::Unlisted && folder.lists(name)?;
                // A snapshot may have one folder under two paths, as it has `/bin` and `/usr/bin`.
                if was_made_meanwhile && Old::are_alike(folder, [&self.name(), name]) {
                    return Ok(true);
                }
                if claim != Claim::Granted && !(was_made_meanwhile && keeps.is_some()) {
                    let kept = self.publish_beside(folder, name, ".twin")?;
                    return Err(io::Error::other(format!("{NAME_IS_TAKEN}, so it is saved as {kept}")));
                }
                match (Status::at(folder.as_fd(), name, false), keeps) {
                    (Ok(old), Some(keeps)) if keeps(&old) => return Ok(false),
                    (Ok(old), Some(keeps)) if !old.file_type.is_dir() => {
                        return self.replace_unless_kept(folder, name, keeps);
                    }
                    (Err(Errno::NOENT), Some(keeps)) => return self.replace_unless_kept(folder, name, keeps),
                    (Ok(_) | Err(Errno::NOENT), _) => folder.rename_over(&self.name(), name)?,
                    (Err(errno), _) => return Err(errno.into()),
                }
            }
            renamed => renamed?,
        }
        self.is_published = true;
        Ok(true)
    }

    fn replace_unless_kept(
        mut self,
        folder: &Folder,
        name: &[u8],
        keeps: &dyn Fn(&Status) -> bool,
    ) -> io::Result<bool> {
        let draft = self.name();
        // Whatever has the draft's name is removed when this is dropped.
        match displace::replace(folder.as_fd(), &draft, name, keeps).map_err(explain_refusal)? {
            Outcome::Stranded => {
                self.is_published = true;
                Err(displace::rescue(folder.as_fd(), &draft, name))
            }
            Outcome::InUse => Err(io::Error::other(displace::IN_USE)),
            outcome => Ok(outcome == Outcome::Done),
        }
    }

    /// Gives the draft a new name that begins like `name`, and returns that.
    pub fn publish_beside(mut self, folder: &Folder, name: &[u8], suffix: &str) -> io::Result<String> {
        let kept = folder.rename_beside(&self.name(), name, suffix)?;
        self.is_published = true;
        Ok(kept)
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
fn makes_way(kind: FileType, role: Role) -> bool {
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
    name.starts_with(DRAFT_PREFIX.as_bytes())
}

/// A restore on another machine may own it all the same. That one then names the file as a failure.
pub fn is_abandoned_draft(folder: BorrowedFd, name: &[u8]) -> bool {
    let owner = || {
        let (pid, number) =
            str::from_utf8(name.strip_prefix(DRAFT_PREFIX.as_bytes())?).ok()?.split_once('-')?;
        u64::from_str_radix(number, 16).ok().filter(|_| number.len() == 16)?;
        Pid::from_raw(pid.parse().ok().filter(|&pid| pid > 0)?)
    };
    owner().is_some_and(|pid| {
        Status::at(folder, name, false).is_ok_and(|draft| has_ended(pid, draft.stamp.ctime))
    })
}

/// The tree decoder refuses such names too. Confinement shouldn't rest on a check so far away.
fn checked(name: &[u8]) -> rustix::io::Result<&[u8]> {
    if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') { Err(Errno::INVAL) } else { Ok(name) }
}
