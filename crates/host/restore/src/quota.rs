//! Telling a quota from a full disk. A full disk stops the restore, but one customer's quota mustn't cost the others
//! their files.

use std::os::fd::AsFd;

use cairn_core::{Error, ErrorCode, ErrorKind, error};

use super::folder::Folder;

/// Turns a lack of room in `folder` into a failure of the one file, if a quota may be the cause. XFS reports a project's
/// quota just as it does a full disk.
pub fn blame_quota(error: Error, folder: Option<&Folder>) -> Error {
    let has_project =
        |folder: &Folder| cairn_sys::project_of(folder.as_fd()).is_ok_and(|project| project != 0);
    if let Some(aside) = folder.and_then(Folder::aside).filter(|_| error.is(ErrorKind::Full)) {
        aside.stop_if_holding();
    }
    if error.code != ErrorCode::DiskQuota && !(error.is(ErrorKind::Full) && folder.is_some_and(has_project)) {
        return error;
    }
    error!(
        Io,
        "{error}: a quota may be used up, as a file needs room beside the one that it replaces; raise it, and restore again"
    )
}
