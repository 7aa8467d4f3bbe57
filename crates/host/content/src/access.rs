//! Finds out whether every user of this host may read a file.

use std::{
    fs::File,
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStringExt,
    },
    sync::Arc,
};

use cairn_format::{
    acl::{self, ACCESS_ACL},
    tree::{Entry, Xattr},
};
use rustix::{
    fs::OFlags,
    io::{Errno, Result},
};

use crate::folder::Folder;
use cairn_source::{
    inspect::{self, Status},
    mounts::calls::timed,
    trust::{FileSystem, Trust},
};

const READ: u16 = 4;
const SEARCH: u16 = 1;

/// Who may read a file that is unchanged since the parent snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    Public,
    Closed,
    /// The parent may have saved it as public. Closing a folder moves the ctime of no file below it.
    NewlyClosed,
}

/// `old` is the file's entry in `folder`. With `follows_symlink`, its name may be a symlink to it.
pub fn of_unchanged(folder: &Arc<Folder>, old: &Entry, status: &Status, follows_symlink: bool) -> Access {
    if !allows_all(READ, old.permissions, acl_in(&old.xattrs)) {
        Access::Closed
    } else if follows_symlink && !is_own_name(folder, &old.name, status) {
        Access::NewlyClosed
    } else if folder.is_public() {
        Access::Public
    } else if folder.was_public() && !folder.ground().has_foreign_clock() {
        Access::NewlyClosed
    } else {
        Access::Closed
    }
}

/// A symlink may lead into a closed folder, so what one leads to counts as closed.
pub fn is_own_name(folder: &Arc<Folder>, name: &[u8], status: &Status) -> bool {
    let found = folder.descriptor().and_then(|open| Status::at(open.as_fd(), name, false));
    found.is_ok_and(|found| found.identity() == status.identity())
}

/// Whether the parent snapshot may have found a folder public. `old` is its entry there, unless it had another name.
/// A folder that was closed after the parent had saved its files is among the parent's unchecked inodes.
pub fn was_public_folder(trust: &Trust, above: &Folder, old: Option<&Entry>, status: &Status) -> bool {
    old.is_none_or(|old| {
        above.was_public()
            && (lets_all_enter(old.permissions, &old.xattrs) || trust.is_parents_unchecked(status))
    })
}

/// Whether everyone who reaches a folder may pass it.
pub fn lets_all_enter(permissions: u16, xattrs: &[Xattr]) -> bool {
    allows_all(SEARCH, permissions, acl_in(xattrs))
}

/// Whether everyone who reaches the file may read it. If we can't tell, they may not.
pub fn is_readable_by_all(file: &File, status: &Status) -> bool {
    let allows = |acl: Option<&[u8]>| allows_all(READ, status.permissions(), acl);
    // An ACL with more rules than this fails to be read.
    let mut acl = [MaybeUninit::uninit(); 4096];
    allows(None)
        && match timed(|| rustix::fs::fgetxattr(file, ACCESS_ACL, &mut acl).map(|(acl, _)| allows(Some(acl))))
        {
            Ok(is_allowed) => is_allowed,
            Err(errno) => matches!(errno, Errno::NODATA | Errno::NOTSUP | Errno::NOSYS),
        }
}

/// Whether everyone may reach what is in a folder. If a symlink may have led there, the folders that really are above
/// it count too.
pub fn is_public_folder(
    trust: &Trust,
    above: &Folder,
    folder: &Arc<Folder>,
    xattrs: &[Xattr],
    follows_symlink: bool,
) -> bool {
    let climb = || may_pass_down_to(folder.descriptor()?.as_fd(), folder, above);
    trust.shares_closed_folders
        || above.is_public()
            && trust.shows_access(&folder.ground())
            && lets_all_enter(folder.status.permissions(), xattrs)
            && (!follows_symlink || climb() == Ok(true))
}

/// Climbs from `start`, the descriptor of `folder`, until it meets `public` or `/`.
fn may_pass_down_to(start: BorrowedFd, folder: &Folder, public: &Folder) -> Result<bool> {
    let (mut reached, mut identity, mut path) = (None::<OwnedFd>, folder.status.identity(), folder.path());
    loop {
        let parent = inspect::open(reached.as_ref().map_or(start, AsFd::as_fd), b"..", OFlags::PATH)?;
        let status = Status::of(parent.as_fd())?;
        if [identity, public.status.identity()].contains(&status.identity()) {
            return Ok(true);
        }
        path.push("..");
        let xattrs = inspect::xattrs_at(parent.as_fd(), b".", || path.clone().into_os_string().into_vec())?;
        let may_hide_acl = FileSystem::of(parent.as_fd()) == FileSystem::Unknown;
        if may_hide_acl || !lets_all_enter(status.permissions(), &xattrs) {
            return Ok(false);
        }
        (reached, identity) = (Some(parent), status.identity());
    }
}

fn acl_in(xattrs: &[Xattr]) -> Option<&[u8]> {
    xattrs.iter().find(|xattr| xattr.name == ACCESS_ACL.as_bytes()).map(|xattr| &xattr.value[..])
}

/// The owner doesn't count, as they can give themselves any right.
fn allows_all(right: u16, permissions: u16, acl: Option<&[u8]>) -> bool {
    let allows = |rule: &acl::Rule| rule.rights & right != 0 || (rule.class == "user" && rule.id.is_none());
    permissions & right != 0
        && (permissions >> 3) & right != 0
        && acl.is_none_or(|acl| acl::rules(acl).is_some_and(|rules| rules.iter().all(allows)))
}
