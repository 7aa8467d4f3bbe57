//! Replaces or removes a file, unless somebody has written to it since the last look.
//!
//! Linux has no conditional rename. So these first take the file from its name, then judge the one that they really took, and
//! put that back if it is to be kept.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::fd::BorrowedFd,
};

use cairn_core::escape;
use cairn_source::inspect::Status;
use rustix::{
    fs::{self, AtFlags, RenameFlags},
    io::{Errno, Result},
};

/// Leaves room for a suffix within the 255 bytes that a name may have.
const KEPT_NAME_BYTES: usize = 200;

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Done,
    /// The name has the file that it had.
    Kept,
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

/// Gives `draft` the `name` of a file. `spare` is another name for a draft, which nothing has. Unless it is stranded, the
/// caller then removes whatever has the name `draft`.
pub fn replace(
    folder: BorrowedFd,
    [draft, spare]: [&[u8]; 2],
    name: &[u8],
    keeps: &dyn Fn(&Status) -> bool,
) -> Result<Outcome> {
    let swap = || fs::renameat_with(folder, draft, folder, name, RenameFlags::EXCHANGE);
    let look = |name| Status::fresh_at(folder, name, false);
    let may_go = |name| look(name).is_ok_and(|displaced| !displaced.file_type.is_dir() && !keeps(&displaced));
    let identity = |found: Status| (found.stamp.inode, found.size, found.mtime());
    let ours = identity(look(draft)?);
    if swap().is_ok() {
        if may_go(draft) {
            return Ok(Outcome::Done);
        }
        let is_back = swap().is_ok() && look(draft).map(identity) == Ok(ours);
        return Ok(if is_back { Outcome::Kept } else { Outcome::Stranded });
    }
    // NFS and most FUSE file systems can't swap. There a second name holds on to the file, so that the first is never missing.
    let is_held = fs::linkat(folder, name, folder, spare, AtFlags::empty()).is_ok();
    let renamed = fs::renameat(folder, draft, folder, name);
    if is_held && renamed.is_ok() && !may_go(spare) {
        return fs::renameat(folder, spare, folder, draft).map(|()| Outcome::Stranded);
    }
    if is_held {
        // If it stays, the next restore removes it as a draft.
        let _ = fs::unlinkat(folder, spare, AtFlags::empty());
    }
    renamed.map(|()| Outcome::Done)
}

/// Takes `name` from a file. Nothing has the name `draft` yet.
pub fn remove(
    folder: BorrowedFd,
    draft: &[u8],
    name: &[u8],
    keeps: &dyn Fn(&Status) -> bool,
) -> Result<Outcome> {
    match fs::renameat(folder, name, folder, draft) {
        // A new name may need room, which only the removal makes.
        Err(Errno::NOSPC | Errno::DQUOT) => {
            return fs::unlinkat(folder, name, AtFlags::empty()).map(|()| Outcome::Done);
        }
        renamed => renamed?,
    }
    if Status::fresh_at(folder, draft, false).is_ok_and(|taken| !keeps(&taken)) {
        return fs::unlinkat(folder, draft, AtFlags::empty()).map(|()| Outcome::Done);
    }
    Ok(rename_to_free(folder, draft, name, || ()).map_or(Outcome::Stranded, |()| Outcome::Kept))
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
    std::fs::write(&mail, "old")?;
    let stale = Status::at(folder, b"mail", false)?;
    std::fs::write(&mail, "fresh")?;
    assert_eq!((remove_as(stale)?, std::fs::read(&mail)?), (Outcome::Kept, b"fresh".into()));
    assert_eq!(remove_as(Status::at(folder, b"mail", false)?)?, Outcome::Done);
    assert_eq!(std::fs::read_dir(&scene)?.count(), 0);
    Ok(())
}
