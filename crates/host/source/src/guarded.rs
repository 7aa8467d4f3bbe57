//! Root may read and write anything, so it must not go wherever another user points it.

use std::{
    ffi::OsString,
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use rustix::{fs::Mode, io::Errno, process::geteuid};

/// The kernel's limit too.
const MOST_LINKS: usize = 40;
/// What a user namespace shows for an owner outside it, such as the machine's root.
const UNMAPPED_UID: u32 = 65_534;

/// Fails if `path` leads through a symlink that another user can have put there.
pub fn check_links(path: &Path) -> io::Result<()> {
    resolve(path, |_, _| Ok(())).map(drop)
}

/// Fails if another user can put anything in the folder `path`, or can put another in its place. It needn't exist.
pub fn check_folder(path: &Path) -> io::Result<()> {
    let refusal = |folder: &Path| io::Error::other(format!("another user can write to {folder:?}"));
    let last = resolve(path, |folder, found| is_guarded(found).then_some(()).ok_or_else(|| refusal(folder)))?;
    if last.is_some_and(|found| is_open_to_others(&found)) { Err(refusal(path)) } else { Ok(()) }
}

/// Calls `pass` for each folder on the way. `None` if `path` leads nowhere, or if the caller isn't root, and so has no
/// rights to lend.
fn resolve(path: &Path, pass: impl Fn(&Path, &Metadata) -> io::Result<()>) -> io::Result<Option<Metadata>> {
    if !geteuid().is_root() {
        return Ok(None);
    }
    let backwards = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let (mut ahead, mut reached, mut links) = (backwards(&std::path::absolute(path)?), PathBuf::new(), 0);
    while let Some(name) = ahead.pop() {
        if name == ".." {
            reached.pop();
            continue;
        }
        let next = reached.join(name);
        let found = match next.symlink_metadata() {
            Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(None);
            }
            found => found?,
        };
        if !found.is_symlink() {
            found.is_dir().then(|| pass(&next, &found)).transpose()?;
            reached = next;
        } else if !is_roots(&found) || !is_guarded(&reached.metadata()?) {
            return Err(io::Error::other(format!(
                "{next:?} is a symlink that another user can have put there; name the path that it leads to"
            )));
        } else if links == MOST_LINKS {
            return Err(Errno::LOOP.into());
        } else {
            ahead.extend(backwards(&fs::read_link(next)?));
            links += 1;
        }
    }
    reached.metadata().map(Some)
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
