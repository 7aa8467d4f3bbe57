//! Root may read and write anything, so it must not go wherever another user points it.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File, Metadata},
    io,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
    sync::LazyLock,
};

use rustix::{
    fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC},
    io::Errno,
    process::geteuid,
};

use crate::inspect::{self, Status};

/// The kernel's limit too.
const MOST_LINKS: usize = 40;
/// What a user namespace shows for an owner outside it, such as the machine's root.
const UNMAPPED_UID: u32 = 65_534;

/// Fails if `path` leads through a symlink that another user can have put there.
pub fn check_links(path: &Path) -> io::Result<()> {
    resolve(path, |_, _| Ok(())).map(drop)
}

/// The same for a path that has been opened. It also fails unless the way that it has checked ends at that very file, since a
/// symlink may have been there only for the moment of the opening.
pub fn check_opened(path: &Path, opened: &Status) -> io::Result<()> {
    let last = resolve(path, |_, _| Ok(()))?;
    let is_it =
        !geteuid().is_root() || last.is_some_and(|found| (found.dev(), found.ino()) == opened.identity());
    is_it.then_some(()).ok_or_else(|| io::Error::other("it was replaced while its symlink was followed"))
}

/// Fails if another user can put anything in the folder `path`, or can put another in its place. It needn't exist.
pub fn check_folder(path: &Path) -> io::Result<()> {
    let refusal = |folder: &Path| io::Error::other(format!("another user can write to {folder:?}"));
    let last = resolve(path, |folder, found| is_guarded(found).then_some(()).ok_or_else(|| refusal(folder)))?;
    if last.is_some_and(|found| is_open_to_others(&found)) { Err(refusal(path)) } else { Ok(()) }
}

/// Calls `pass` for each folder on the way. `None` if `path` leads nowhere, or if the caller isn't root, and so has no
/// rights to lend. Each step starts from the open folder before it, so no rename can change the way behind it.
fn resolve(path: &Path, pass: impl Fn(&Path, &Metadata) -> io::Result<()>) -> io::Result<Option<Metadata>> {
    if !geteuid().is_root() {
        return Ok(None);
    }
    let backwards = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let (mut ahead, mut reached, mut links) = (backwards(&std::path::absolute(path)?), PathBuf::new(), 0);
    let open = |folder: BorrowedFd, name: &OsStr, flags| {
        inspect::open(folder, name.as_bytes(), flags | OFlags::PATH).map(File::from)
    };
    let mut here = open(CWD, "/".as_ref(), OFlags::empty())?;
    while let Some(name) = ahead.pop() {
        // Only asking for a folder wakes an automounter.
        let kind = if ahead.is_empty() { OFlags::empty() } else { OFlags::DIRECTORY };
        let step = match open(here.as_fd(), &name, OFlags::NOFOLLOW | kind) {
            Err(Errno::NOTDIR) => open(here.as_fd(), &name, OFlags::NOFOLLOW),
            step => step,
        };
        let mut next = match step {
            Err(Errno::NOENT | Errno::NOTDIR) => return Ok(None),
            step => step?,
        };
        let mut found = next.metadata()?;
        if found.is_symlink() {
            if !is_roots(&found) || !is_guarded(&here.metadata()?) {
                return Err(io::Error::other(format!(
                    "{:?} is a symlink that another user can have put there; name the path that it leads to",
                    reached.join(name)
                )));
            } else if links == MOST_LINKS {
                return Err(Errno::LOOP.into());
            }
            links += 1;
            if inspect::magic_number(here.as_fd()) != Some(PROC_SUPER_MAGIC as u32) {
                ahead
                    .extend(backwards(OsStr::from_bytes(&inspect::link_target(next.as_fd(), b"")?).as_ref()));
                continue;
            }
            // These may lead to what has no path, such as a pipe.
            next = open(here.as_fd(), &name, OFlags::empty())?;
            found = next.metadata()?;
        }
        if name == ".." {
            reached.pop();
        } else {
            reached.push(name);
        }
        found.is_dir().then(|| pass(&reached, &found)).transpose()?;
        here = next;
    }
    here.metadata().map(Some)
}

fn is_roots(found: &Metadata) -> bool {
    static MAPS_ALL: LazyLock<bool> = LazyLock::new(|| {
        fs::read_to_string("/proc/self/uid_map").map_or(true, |map| map.contains("4294967295"))
    });
    found.uid() == 0 || found.uid() == UNMAPPED_UID && !*MAPS_ALL
}

fn is_open_to_others(folder: &Metadata) -> bool {
    let mode = Mode::from_raw_mode(folder.mode());
    mode.contains(Mode::WOTH) || mode.contains(Mode::WGRP) && folder.gid() != 0
}

/// Whether no other user can replace root's names in it.
fn is_guarded(folder: &Metadata) -> bool {
    is_roots(folder)
        && (!is_open_to_others(folder) || Mode::from_raw_mode(folder.mode()).contains(Mode::SVTX))
}

#[test]
fn root_trusts_only_what_no_other_user_can_have_made() -> io::Result<()> {
    use std::os::unix::fs::{PermissionsExt, lchown, symlink};
    if !geteuid().is_root() {
        eprintln!("skipped: only root can make other users' files");
        return Ok(());
    }
    let top = tempfile::tempdir_in("/var/tmp")?;
    let at = |name: &str| top.path().join(name);
    ["own", "ann", "shared"].into_iter().try_for_each(|name| fs::create_dir(at(name)))?;
    for (link, target) in
        [("good", "own/../own"), ("hers", "own"), ("ann/roots", "../own"), ("chain", "./hers")]
    {
        symlink(target, at(link))?;
    }
    ["hers", "ann"].into_iter().try_for_each(|name| lchown(at(name), Some(2001), None))?;
    fs::set_permissions(at("shared"), PermissionsExt::from_mode(0o1777))?;
    let links = ["good/missing", "ann", "hers", "hers/below", "ann/roots", "chain"];
    assert_eq!(links.map(|name| check_links(&at(name)).is_ok()), [true, true, false, false, false, false]);
    check_links("/dev/stdin".as_ref())?;
    let folders = ["good", "shared/new", "shared", "ann/.cache/cairn", "hers"];
    assert_eq!(folders.map(|name| check_folder(&at(name)).is_ok()), [true, true, false, false, false]);
    Ok(())
}
