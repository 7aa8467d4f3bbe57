//! Replaces or removes a file, unless somebody has written to it since the last look, or still can.
//!
//! Linux has no conditional rename. So these first take the file from its name, then judge the one that they really took, and
//! put that back if it is to be kept. Meanwhile it has a [name of passage](super::passage).

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use cairn_core::escape;
use cairn_snapshot::approach::path_of;
use cairn_source::{
    inspect::{Status, magic_number},
    trust::FileSystem,
};
use rustix::{
    fs::{self, AtFlags, Mode, OFlags, RenameFlags},
    io::{Errno, Result},
    process::geteuid,
};

use super::passage;

/// Leaves room for a suffix within the 255 bytes that a name may have.
const KEPT_NAME_BYTES: usize = 200;
/// For an SQLite log or database that has made way, and for a version that a program saved while it was being replaced.
pub(super) const ASIDE: &str = ".aside";
pub(super) const TWIN: &str = ".twin";

/// File systems whose timestamps aren't trusted, but which only this kernel writes to: FAT, exFAT, ntfs3, JFS, bcachefs,
/// ReiserFS, NILFS, HFS+, UDF and MINIX 3.
const OTHER_LOCAL: [u32; 10] = [
    0x4d44,
    0x2011_bab0,
    0x7366_746e,
    0x3153_464a,
    0xca45_1a4e,
    0x5265_4973,
    0x3434,
    0x482b,
    0x1501_3346,
    0x4d5a,
];

const IN_USE: &str = "left as it is, since a program has it open for writing; stop that, and try again";
pub(super) const RESCUED: &str = "it was saved while it was being replaced; one version is kept as ";
const NO_FREE_NAMES: &str = "not restored, as this file system can't give a name without the risk of replacing a new file; \
                             restore a copy, or let the restore replace files";

/// Says whether the file that has a name at this moment is to stay.
pub type Keeps<'a> = &'a dyn Fn(&Status) -> bool;

/// Whether a file has been written to or replaced since it was `seen`. A rename moves the ctime, and FUSE may give each name its
/// own inode, so neither counts.
pub fn differs(seen: Option<Status>, now: &Status) -> bool {
    seen.is_none_or(|seen| {
        (seen.file_type, seen.size, seen.mtime()) != (now.file_type, now.size, now.mtime())
    })
}

/// Whether [`ensure_unused`] asks there, as it does unless the folder is known to lie on a share or FUSE. NFS and SMB refuse a
/// lease whenever the server has lent them none.
pub fn knows_writers(folder: BorrowedFd) -> bool {
    FileSystem::of(folder) != FileSystem::Unknown
        || magic_number(folder).is_none_or(|magic| OTHER_LOCAL.contains(&magic))
}

/// Fails unless the kernel says that no program can write to the file, whose later writes would be lost with it.
pub fn ensure_unused(folder: BorrowedFd, name: &[u8]) -> io::Result<()> {
    if !knows_writers(folder) {
        return Ok(());
    }
    ensure_no_writer(folder, name, Status::at(folder, name, false))
}

/// The same where the kernel is known to answer, for a file that has just been `found`.
pub fn ensure_no_writer(folder: BorrowedFd, name: &[u8], found: Result<Status>) -> io::Result<()> {
    let answer = match found
        .and_then(|found| found.file_type.is_file().then(|| open_for_lease(folder, name)).transpose())
    {
        Ok(Some(file)) => cairn_sys::has_writers(file),
        Ok(None) | Err(Errno::NOENT) => Ok(false),
        // Somebody has a lease to write.
        Err(Errno::WOULDBLOCK) => Ok(true),
        Err(errno) => Err(errno.into()),
    };
    match answer {
        Ok(false) => Ok(()),
        Ok(true) => Err(io::Error::other(IN_USE)),
        Err(cause) => {
            let remedy = match Errno::from_io_error(&cause) {
                Some(Errno::INVAL) => "set the sysctl fs.leases-enable to 1",
                _ => "restore as its owner or as root",
            };
            Err(io::Error::other(format!(
                "left as it is, since it can't be told whether a program has it open for writing ({cause}); \
                 move it away, {remedy}, or use --overwrite always"
            )))
        }
    }
}

/// A file of our own that we may not read is readable for a moment, unless that could show or matter under another name.
fn open_for_lease(folder: BorrowedFd, name: &[u8]) -> Result<OwnedFd> {
    let flags = OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    match fs::openat(folder, name, flags | OFlags::NOFOLLOW, Mode::empty()) {
        Err(Errno::ACCESS) => {}
        opened => return opened,
    }
    let handle = fs::openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let (found, path) = (fs::fstat(&handle)?, path_of(handle.as_fd()));
    let (mode, kind) = (Mode::from_raw_mode(found.st_mode), fs::FileType::from_raw_mode(found.st_mode));
    if !kind.is_file()
        || found.st_uid != geteuid().as_raw()
        || found.st_nlink > 1
        || mode.contains(Mode::SGID)
    {
        return Err(Errno::ACCESS);
    }
    fs::chmod(&path, mode | Mode::RUSR)?;
    let opened = fs::open(&path, flags, Mode::empty());
    fs::chmod(&path, mode).and(opened)
}

/// Whether a file may go, which has been taken from its name, so that no program opens it any more.
fn may_go(folder: BorrowedFd, taken: &[u8], keeps: Keeps) -> io::Result<bool> {
    // This comes first. Once the last writer has gone, the status is final.
    let unused = ensure_unused(folder, taken);
    let found = Status::fresh_at(folder, taken, false)?;
    if found.file_type.is_dir() || keeps(&found) { Ok(false) } else { unused.map(|()| true) }
}

/// Gives somebody's work a lasting name beside its own, and returns the problem to report.
fn rescue(folder: BorrowedFd, taken: &[u8], name: &[u8]) -> io::Error {
    let twin = twin_of(name);
    let kept = if rename_to_free(folder, taken, &twin, || ()).is_ok() { &twin } else { taken };
    io::Error::other(format!("{RESCUED}{}", escape(kept)))
}

/// Gives `draft` the `name` of a file, and says whether it has. If not, the draft may be gone. `doomed` is the file
/// that the caller has seen there, and found fit to go.
///
/// Without `keeps`, only a writer protects the file. A plain rename then serves where names can't be swapped, as that
/// never leaves the name missing.
pub fn replace(
    folder: BorrowedFd,
    draft: &[u8],
    name: &[u8],
    doomed: Option<Status>,
    keeps: Option<Keeps>,
) -> io::Result<bool> {
    // The swaps show the draft under the real name for a moment, so they are only for a writer that has just come.
    ensure_unused(folder, name)?;
    if keeps.is_none() && !knows_writers(folder) {
        return Ok(fs::renameat(folder, draft, folder, name).map(|()| true)?);
    }
    let look = |name| Status::fresh_at(folder, name, false);
    let ours = look(draft)?;
    let passing = &passage::name_for(name, [&ours, doomed.as_ref().unwrap_or(&ours)])[..];
    // If this is refused, no name could be given back either, and nothing has changed yet.
    match keeps {
        Some(_) => take_free_name(folder, draft, passing).map_err(explain_taking)?,
        None => rename_to_free(folder, draft, passing, || ())?,
    }
    let swap = || fs::renameat_with(folder, passing, folder, name, RenameFlags::EXCHANGE);
    let is_ours = |found: Status| found.stamp.inode == ours.stamp.inode && !differs(Some(ours), &found);
    let replaced = match (swap(), keeps) {
        (Ok(()), _) => {
            let verdict = may_go(folder, passing, keeps.unwrap_or(&|_| false));
            let is_settled =
                matches!(verdict, Ok(true)) || swap().is_ok() && look(passing).is_ok_and(is_ours);
            if !is_settled {
                return Err(rescue(folder, passing, name));
            }
            verdict
        }
        (Err(_), Some(keeps)) => replace_in_steps(folder, passing, name, keeps),
        (Err(_), None) => fs::renameat(folder, passing, folder, name).map(|()| true).map_err(Into::into),
    };
    // If it stays, the next restore removes it.
    let _ = fs::unlinkat(folder, passing, AtFlags::empty());
    replaced
}

/// NFS and most FUSE file systems can't swap. A rename over the name would destroy a file that had just taken it, so the name
/// is missing for an instant. A kill just then leaves the old file beside it, under a name that no restore tidies away.
fn replace_in_steps(folder: BorrowedFd, draft: &[u8], name: &[u8], keeps: Keeps) -> io::Result<bool> {
    let aside = &twin_of(name)[..];
    let is_aside = match fs::renameat(folder, name, folder, aside) {
        Err(Errno::NOENT) => false,
        renamed => renamed.map(|()| true)?,
    };
    match take_free_name(folder, draft, name) {
        Ok(()) if !is_aside => Ok(true),
        Err(Errno::EXIST) if !is_aside => Ok(false),
        Ok(()) if matches!(may_go(folder, aside, keeps), Ok(true)) => {
            Ok(fs::unlinkat(folder, aside, AtFlags::empty()).map(|()| true)?)
        }
        Err(errno) if !is_aside || take_free_name(folder, aside, name).is_ok() => Err(errno.into()),
        _ => Err(rescue(folder, aside, name)),
    }
}

/// Takes `name` from a file, and says whether it has.
pub fn remove(folder: BorrowedFd, name: &[u8], keeps: Keeps) -> io::Result<bool> {
    ensure_unused(folder, name)?;
    let old = Status::fresh_at(folder, name, false)?;
    if old.file_type.is_dir() || keeps(&old) {
        return Ok(false);
    }
    let passing = &passage::name_for(name, [&old; 2])[..];
    let unlink = |name| Ok(fs::unlinkat(folder, name, AtFlags::empty()).map(|()| true)?);
    match fs::renameat(folder, name, folder, passing) {
        // A new name may need room, which only the removal makes.
        Err(Errno::NOSPC | Errno::DQUOT) => return unlink(name),
        renamed => renamed?,
    }
    match may_go(folder, passing, keeps) {
        Ok(true) => unlink(passing),
        verdict => take_free_name(folder, passing, name)
            .map_or_else(|_| Err(rescue(folder, passing, name)), |()| verdict),
    }
}

/// Renames by a call that fails if `to` exists. `ENOTSUP` means that the file system has no such call.
pub fn take_free_name(folder: BorrowedFd, from: &[u8], to: &[u8]) -> Result<()> {
    match fs::renameat_with(folder, from, folder, to, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {}
        renamed => return renamed,
    }
    match fs::linkat(folder, from, folder, to, AtFlags::empty()) {
        Ok(()) => fs::unlinkat(folder, from, AtFlags::empty()),
        // No rename puts a folder in the place of anything but an empty one.
        Err(_) if Status::at(folder, from, false)?.file_type.is_dir() => {
            rename_to_free(folder, from, to, || ())
        }
        Err(Errno::PERM | Errno::NOSYS | Errno::NOTSUP) => Err(Errno::NOTSUP),
        Err(errno) => Err(errno),
    }
}

/// For an error of [`take_free_name`].
pub fn explain_taking(errno: Errno) -> io::Error {
    if errno == Errno::NOTSUP { io::Error::other(NO_FREE_NAMES) } else { errno.into() }
}

/// Fails with `EEXIST` if `to` is taken. NFS and most FUSE file systems need two calls for that, during which it holds a `turn`.
/// It replaces a file that another program makes between them.
pub fn rename_to_free<T>(folder: BorrowedFd, from: &[u8], to: &[u8], turn: impl FnOnce() -> T) -> Result<()> {
    match fs::renameat_with(folder, from, folder, to, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
            let _turn = turn();
            match fs::statat(folder, to, AtFlags::SYMLINK_NOFOLLOW) {
                Err(Errno::NOENT) => fs::renameat(folder, from, folder, to),
                found => found.and(Err(Errno::EXIST)),
            }
        }
        renamed => renamed,
    }
}

pub(super) fn twin_of(name: &[u8]) -> Vec<u8> {
    random_name_beside(name, TWIN)
}

pub(super) fn random_name_beside(name: &[u8], suffix: &str) -> Vec<u8> {
    name_beside(name, suffix, RandomState::new().hash_one(name))
}

/// A name that begins like `name`.
pub(super) fn name_beside(name: &[u8], suffix: &str, unique_number: u64) -> Vec<u8> {
    [start_of(name, KEPT_NAME_BYTES), format!("{suffix}-{unique_number:016x}").as_bytes()].concat()
}

/// The name that a file had before a restore kept it beside that, and whether its end may be missing.
pub(super) fn former_name(name: &[u8]) -> Option<(&[u8], bool)> {
    let (rest, digits) = name.split_last_chunk::<16>()?;
    let rest = rest.strip_suffix(b"-").filter(|_| digits.iter().all(u8::is_ascii_hexdigit))?;
    let former = [ASIDE, TWIN].iter().find_map(|suffix| rest.strip_suffix(suffix.as_bytes()))?;
    (!former.is_empty()).then_some((former, former.len() + char::MAX_LEN_UTF8 > KEPT_NAME_BYTES))
}

/// Some targets refuse a name that has half a character.
pub(super) fn start_of(name: &[u8], most_bytes: usize) -> &[u8] {
    let mut end = name.len().min(most_bytes);
    while end > 0 && name.get(end).is_some_and(|byte| byte & 0xc0 == 0x80) {
        end -= 1;
    }
    &name[..end]
}

#[test]
fn a_file_that_is_written_after_the_last_look_is_not_removed() -> io::Result<()> {
    let scene = tempfile::tempdir()?;
    let (open, mail) = (std::fs::File::open(&scene)?, scene.path().join("mail"));
    let folder = open.as_fd();
    super::tests::write_apart(&mail, "old");
    let (stale, is_written) = (Status::at(folder, b"mail", false)?, std::cell::Cell::new(false));
    let keeps = |now: &Status| {
        if !is_written.replace(true) {
            super::tests::write_apart(&mail, "fresh");
        }
        differs(Some(stale), now)
    };
    assert_eq!((remove(folder, b"mail", &keeps)?, std::fs::read(&mail)?), (false, b"fresh".into()));
    assert!(remove(folder, b"mail", &|_| false)?);
    assert_eq!(std::fs::read_dir(&scene)?.count(), 0);
    Ok(())
}

#[test]
fn a_file_that_is_open_for_writing_does_not_leave_its_name_even_for_a_moment() -> io::Result<()> {
    let scene = tempfile::tempdir()?;
    let (open, _log) = (std::fs::File::open(&scene)?, std::fs::File::create(scene.path().join("log"))?);
    std::fs::write(scene.path().join("draft"), "restored")?;
    let judged = |_: &Status| panic!("it was taken from its name");
    for outcome in
        [replace(open.as_fd(), b"draft", b"log", None, Some(&judged)), remove(open.as_fd(), b"log", &judged)]
    {
        assert_eq!(outcome.unwrap_err().to_string(), IN_USE);
    }
    Ok(())
}
