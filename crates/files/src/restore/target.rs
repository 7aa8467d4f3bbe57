//! The only way that a restore touches the file system.
//!
//! Nothing outside the target can change, whatever is in it already: folders are reached from the target's
//! descriptor without following a symlink, names are single components, and an existing file is replaced by a
//! rename, never opened, as it may be a hard link to something outside.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags, ResolveFlags},
    io::Errno,
};

use super::attributes::DEFAULT_ACL;

/// The longest path that the kernel takes in one call, without its terminator.
const MAX_PATH_BYTES: usize = 4095;
const FOLDER_FLAGS: OFlags =
    OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// The folder that a restore writes beneath.
pub struct Target {
    root: OwnedFd,
    next_draft: AtomicU64,
}

impl Target {
    /// Creates the target if need be. `random` keeps this restore's drafts apart from any other's.
    pub fn open(path: &Path, random: u64) -> io::Result<Self> {
        std::fs::create_dir_all(path)?;
        let root = fs::open(path, FOLDER_FLAGS - OFlags::NOFOLLOW, Mode::empty())?;
        Ok(Self { root, next_draft: random.into() })
    }

    /// Opens the folder at a relative path, however long that is.
    pub fn folder(&self, path: &[u8]) -> io::Result<Folder<'_>> {
        let mut rest = if path.is_empty() { b"." } else { path };
        let mut reached: Option<OwnedFd> = None;
        loop {
            let end = match rest.get(..=MAX_PATH_BYTES) {
                Some(head) => head.iter().rposition(|&byte| byte == b'/').ok_or(Errno::NAMETOOLONG)?,
                None => rest.len(),
            };
            let fd = open_beneath(reached.as_ref().unwrap_or(&self.root).as_fd(), &rest[..end])?;
            let Some(more) = rest.get(end + 1..) else {
                let has_default_acl = fs::fgetxattr(&fd, DEFAULT_ACL, &mut [0u8; 0]).is_ok();
                return Ok(Folder { target: self, fd, has_default_acl });
            };
            (reached, rest) = (Some(fd), more);
        }
    }
}

fn open_beneath(from: BorrowedFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let confined = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
    match fs::openat2(from, path, FOLDER_FLAGS, Mode::empty(), confined) {
        // Kernels before 5.6 lack this call, and some container runtimes filter it out.
        Err(Errno::NOSYS | Errno::PERM) => open_stepwise(from, path),
        opened => opened,
    }
}

fn open_stepwise(from: BorrowedFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    path.split(|&byte| byte == b'/').try_fold(
        rustix::io::fcntl_dupfd_cloexec(from, 0)?,
        |fd, name| match name {
            b".." => Err(Errno::XDEV),
            _ => fs::openat(fd, name, FOLDER_FLAGS, Mode::empty()),
        },
    )
}

/// An open folder of the target.
pub struct Folder<'a> {
    target: &'a Target,
    fd: OwnedFd,
    /// Whatever is made in such a folder starts with an ACL that the snapshot never had.
    pub has_default_acl: bool,
}

impl AsFd for Folder<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl Folder<'_> {
    /// Makes `name` a folder that we can fill. A folder that is there stays; anything else makes way.
    pub fn make_folder(&self, name: &[u8]) -> io::Result<()> {
        match fs::mkdirat(self, checked(name)?, Mode::RWXU) {
            Err(Errno::EXIST) => {}
            made => return Ok(made?),
        }
        let found = self.handle(name)?;
        let stat = fs::fstat(&found)?;
        let mode = Mode::from_raw_mode(stat.st_mode);
        if FileType::from_raw_mode(stat.st_mode) != FileType::Directory {
            fs::unlinkat(self, name, AtFlags::empty())?;
            fs::mkdirat(self, name, Mode::RWXU)?;
        } else if !mode.contains(Mode::RWXU) && stat.st_uid == rustix::process::geteuid().as_raw() {
            fs::chmod(path_of(found.as_fd()), mode | Mode::RWXU)?;
        }
        Ok(())
    }

    /// Makes a new file, and fails if the name is taken.
    pub fn create(&self, name: &[u8], mode: Mode) -> io::Result<std::fs::File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(fs::openat(self, checked(name)?, flags, mode)?.into())
    }

    /// Runs `make`, which must refuse a name that is taken, and leave nothing behind if it fails. If `name` is
    /// taken, it makes a draft that then replaces it.
    pub fn put<T>(&self, name: &[u8], make: impl Fn(&[u8]) -> io::Result<T>) -> io::Result<T> {
        match make(checked(name)?) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                let draft = self.draft_name();
                let made = make(&draft)?;
                self.publish(&draft, name).map(|()| made)
            }
            made => made,
        }
    }

    /// A name for a file that isn't whole yet.
    pub fn draft_name(&self) -> Vec<u8> {
        self.unique_name(".cairn-draft")
    }

    pub fn unique_name(&self, prefix: &str) -> Vec<u8> {
        format!("{prefix}-{:016x}", self.target.next_draft.fetch_add(1, Ordering::Relaxed)).into_bytes()
    }

    /// Gives a draft its real name, in place of a file or an empty folder. If that fails, the draft is removed.
    pub fn publish(&self, draft: &[u8], name: &[u8]) -> io::Result<()> {
        let rename = || fs::renameat(self, draft, self, checked(name)?);
        let renamed = match rename() {
            Err(Errno::ISDIR) => fs::unlinkat(self, name, AtFlags::REMOVEDIR).and_then(|()| rename()),
            renamed => renamed,
        };
        if renamed.is_err() {
            self.discard(draft);
        }
        match renamed {
            Err(Errno::NOTEMPTY) => Err(io::Error::other("a folder that isn't empty is in the way")),
            renamed => Ok(renamed?),
        }
    }

    /// Removes something that this restore made and couldn't finish. The failure to report is that first one.
    pub fn discard(&self, name: &[u8]) {
        let _ = fs::unlinkat(self, name, AtFlags::empty());
    }

    /// A handle on `name` itself, which opens no device and follows no symlink.
    pub fn handle(&self, name: &[u8]) -> io::Result<OwnedFd> {
        Ok(fs::openat(
            self,
            checked(name)?,
            OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
            Mode::empty(),
        )?)
    }
}

/// A path to exactly what a handle refers to, for the calls that refuse a handle.
pub fn path_of(handle: BorrowedFd) -> String {
    format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&handle))
}

/// The tree decoder refuses such names too. Confinement shouldn't rest on a check so far away.
fn checked(name: &[u8]) -> rustix::io::Result<&[u8]> {
    if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') { Err(Errno::INVAL) } else { Ok(name) }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::fs::symlink};

    use super::*;

    /// A target, and a file and a folder beside it that must not change.
    fn scene() -> (tempfile::TempDir, Target) {
        let scene = tempfile::tempdir().unwrap();
        let target = Target::open(&scene.path().join("target"), 0).unwrap();
        std::fs::create_dir_all(scene.path().join("outside/below")).unwrap();
        std::fs::write(scene.path().join("precious"), "kept").unwrap();
        (scene, target)
    }

    #[test]
    fn no_path_leads_out_of_the_target() {
        let (scene, target) = scene();
        symlink("../outside", scene.path().join("target/link")).unwrap();
        for path in ["link", "link/below", "..", "../outside"] {
            assert!(target.folder(path.as_bytes()).is_err(), "{path}");
            assert!(open_stepwise(target.root.as_fd(), path.as_bytes()).is_err(), "{path}");
        }
        let root = target.folder(b"").unwrap();
        for name in ["link/new", "../new", "..", ""] {
            assert!(root.create(name.as_bytes(), Mode::RWXU).is_err(), "{name}");
            assert!(root.make_folder(name.as_bytes()).is_err(), "{name}");
        }
        root.make_folder(b"link").unwrap();
        assert!(scene.path().join("target/link").symlink_metadata().unwrap().is_dir());
        assert!(open_stepwise(target.root.as_fd(), b"link").is_ok());
    }

    #[test]
    fn links_in_the_way_are_replaced_and_never_written_through() {
        let (scene, target) = scene();
        symlink("../precious", scene.path().join("target/soft")).unwrap();
        std::fs::hard_link(scene.path().join("precious"), scene.path().join("target/hard")).unwrap();
        let root = target.folder(b"").unwrap();
        for name in ["soft", "hard"] {
            root.put(name.as_bytes(), |name| root.create(name, Mode::RWXU)?.write_all(b"new")).unwrap();
            assert_eq!(std::fs::read(scene.path().join("target").join(name)).unwrap(), b"new");
        }
        assert_eq!(std::fs::read(scene.path().join("precious")).unwrap(), b"kept");
    }
}
