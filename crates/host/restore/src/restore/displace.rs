//! Replaces or removes a file, unless somebody has written to it since the last look, or still can.
//!
//! Linux has no conditional rename. So these first take the file from its name, then judge the one that they really took, and
//! put that back if it is to be kept.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::fd::BorrowedFd,
};

use cairn_core::escape;
use cairn_source::{inspect::Status, trust::FileSystem};
use rustix::{
    fs::{self, AtFlags, Mode, OFlags, RenameFlags},
    io::{Errno, Result},
};

/// Leaves room for a suffix within the 255 bytes that a name may have.
const KEPT_NAME_BYTES: usize = 200;

pub const IN_USE: &str = "left as it is, since a program has it open for writing; stop that, and try again";

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Done,
    /// The name has the file that it had.
    Kept,
    /// The same, since a program's later writes would be lost with it.
    InUse,
    /// Somebody's work has the draft's name, and needs a [`rescue`].
    Stranded,
}

/// Gives what is stranded a name beside its own, and returns the problem to report.
pub fn rescue(folder: BorrowedFd, draft: &[u8], name: &[u8]) -> io::Error {
    let twin = name_beside(name, ".twin", RandomState::new().hash_one(draft));
    let kept = if rename_to_free(folder, draft, &twin, || ()).is_ok() { &twin } else { draft };
    io::Error::other(format!(
        "it was saved while it was being replaced; one version is kept as {}",
        escape(kept)
    ))
}

/// Whether a file has been written to or replaced since it was `seen`. A rename moves the ctime, and FUSE may give each name its
/// own inode, so neither counts.
pub fn differs(seen: Option<Status>, now: &Status) -> bool {
    seen.is_none_or(|seen| {
        (seen.file_type, seen.size, seen.mtime()) != (now.file_type, now.size, now.mtime())
    })
}

/// Judges a file that has been taken from its name, so that no program opens it any more.
fn judge(folder: BorrowedFd, taken: &[u8], keeps: &dyn Fn(&Status) -> bool) -> Outcome {
    // This comes first. Once the last writer has gone, the status is final.
    let is_in_use = has_writers(folder, taken);
    match Status::fresh_at(folder, taken, false) {
        Ok(found) if !found.file_type.is_dir() && !keeps(&found) => {
            if is_in_use {
                Outcome::InUse
            } else {
                Outcome::Done
            }
        }
        _ => Outcome::Kept,
    }
}

fn has_writers(folder: BorrowedFd, name: &[u8]) -> bool {
    // NFS and SMB refuse a lease whenever the server has lent them none.
    if FileSystem::of(folder) == FileSystem::Unknown
        || !Status::at(folder, name, false).is_ok_and(|it| it.file_type.is_file())
    {
        return false;
    }
    let flags = OFlags::NOFOLLOW | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    match fs::openat(folder, name, flags, Mode::empty()) {
        Ok(file) => cairn_sys::has_writers(file),
        // Somebody has a lease to write.
        Err(errno) => errno == Errno::WOULDBLOCK,
    }
}

/// Gives `draft` the `name` of a file. Unless it is stranded, the caller then removes whatever has the name `draft`.
pub fn replace(
    folder: BorrowedFd,
    draft: &[u8],
    name: &[u8],
    keeps: &dyn Fn(&Status) -> bool,
) -> Result<Outcome> {
    // A kill between the two swaps would leave it under the draft's name, so those are only for a writer that has just come.
    if has_writers(folder, name) {
        return Ok(Outcome::InUse);
    }
    let swap = || fs::renameat_with(folder, draft, folder, name, RenameFlags::EXCHANGE);
    let identity =
        |name| Status::fresh_at(folder, name, false).map(|it| (it.stamp.inode, it.size, it.mtime()));
    let ours = identity(draft)?;
    if swap().is_err() {
        return replace_in_steps(folder, draft, name, keeps);
    }
    let outcome = judge(folder, draft, keeps);
    let is_settled = outcome == Outcome::Done || swap().is_ok() && identity(draft) == Ok(ours);
    Ok(if is_settled { outcome } else { Outcome::Stranded })
}

/// NFS and most FUSE file systems can't swap. A rename over the name would destroy a file that had just taken it, so the name
/// is missing for an instant. A kill just then leaves the old file beside it, under a name that no restore takes for a draft's.
fn replace_in_steps(
    folder: BorrowedFd,
    draft: &[u8],
    name: &[u8],
    keeps: &dyn Fn(&Status) -> bool,
) -> Result<Outcome> {
    let aside = &name_beside(name, ".twin", RandomState::new().hash_one(draft))[..];
    let is_aside = match fs::renameat(folder, name, folder, aside) {
        Err(Errno::NOENT) => false,
        renamed => renamed.map(|()| true)?,
    };
    let strand = || fs::renameat(folder, aside, folder, draft).map(|()| Outcome::Stranded);
    match take_free_name(folder, draft, name, || ()) {
        Ok(()) if !is_aside => Ok(Outcome::Done),
        Err(Errno::EXIST) if !is_aside => Ok(Outcome::Kept),
        Ok(()) if judge(folder, aside, keeps) == Outcome::Done => {
            fs::unlinkat(folder, aside, AtFlags::empty()).map(|()| Outcome::Done)
        }
        Ok(()) => strand(),
        Err(errno) if !is_aside || take_free_name(folder, aside, name, || ()).is_ok() => Err(errno),
        Err(_) => strand(),
    }
}

/// Takes `name` from a file. Nothing has the name `draft` yet.
pub fn remove(
    folder: BorrowedFd,
    draft: &[u8],
    name: &[u8],
    keeps: &dyn Fn(&Status) -> bool,
) -> Result<Outcome> {
    if has_writers(folder, name) {
        return Ok(Outcome::InUse);
    }
    match fs::renameat(folder, name, folder, draft) {
        // A new name may need room, which only the removal makes.
        Err(Errno::NOSPC | Errno::DQUOT) => {
            return fs::unlinkat(folder, name, AtFlags::empty()).map(|()| Outcome::Done);
        }
        renamed => renamed?,
    }
    match judge(folder, draft, keeps) {
        Outcome::Done => fs::unlinkat(folder, draft, AtFlags::empty()).map(|()| Outcome::Done),
        outcome => Ok(take_free_name(folder, draft, name, || ()).map_or(Outcome::Stranded, |()| outcome)),
    }
}

/// Like [`rename_to_free`], but it spares even a file that another program makes between those two calls, if the target has
/// hard links. That costs a file server one more change.
pub fn take_free_name<T>(folder: BorrowedFd, from: &[u8], to: &[u8], turn: impl FnOnce() -> T) -> Result<()> {
    match fs::renameat_with(folder, from, folder, to, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {}
        renamed => return renamed,
    }
    match fs::linkat(folder, from, folder, to, AtFlags::empty()) {
        Ok(()) => fs::unlinkat(folder, from, AtFlags::empty()),
        Err(Errno::EXIST) => Err(Errno::EXIST),
        Err(_) => rename_to_free(folder, from, to, turn),
    }
}

/// Fails with `EEXIST` if `to` is taken. NFS and most FUSE file systems need two calls for that, during which it holds a `turn`.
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

/// A name that begins like `name`.
pub(super) fn name_beside(name: &[u8], suffix: &str, unique_number: u64) -> Vec<u8> {
    let mut end = name.len().min(KEPT_NAME_BYTES);
    // Some targets refuse a name that ends in half a character.
    while end > 0 && name.get(end).is_some_and(|byte| byte & 0xc0 == 0x80) {
        end -= 1;
    }
    [&name[..end], format!("{suffix}-{unique_number:016x}").as_bytes()].concat()
}

#[test]
fn a_file_that_is_written_after_the_last_look_is_not_removed() -> io::Result<()> {
    let scene = tempfile::tempdir()?;
    let (open, mail) = (std::fs::File::open(&scene)?, scene.path().join("mail"));
    let folder = std::os::fd::AsFd::as_fd(&open);
    let remove_as = |seen| remove(folder, b"draft", b"mail", &|now| differs(Some(seen), now));
    super::tests::write_apart(&mail, "old");
    let stale = Status::at(folder, b"mail", false)?;
    super::tests::write_apart(&mail, "fresh");
    assert_eq!((remove_as(stale)?, std::fs::read(&mail)?), (Outcome::Kept, b"fresh".into()));
    assert_eq!(remove_as(Status::at(folder, b"mail", false)?)?, Outcome::Done);
    assert_eq!(std::fs::read_dir(&scene)?.count(), 0);
    Ok(())
}

/// A kill would leave it under the draft's name, and the next restore would remove it.
#[test]
fn a_file_that_is_open_for_writing_does_not_leave_its_name_even_for_a_moment() -> io::Result<()> {
    let scene = tempfile::tempdir()?;
    let (open, _log) = (std::fs::File::open(&scene)?, std::fs::File::create(scene.path().join("log"))?);
    let folder = std::os::fd::AsFd::as_fd(&open);
    std::fs::write(scene.path().join("draft"), "restored")?;
    let judged = |_: &Status| panic!("it was taken from its name");
    assert_eq!(replace(folder, b"draft", b"log", &judged)?, Outcome::InUse);
    assert_eq!(remove(folder, b"another draft", b"log", &judged)?, Outcome::InUse);
    Ok(())
}
