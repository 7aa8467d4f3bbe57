//! The process that has made a closed folder. The folder's name has its id, and the PID namespace in which that counts.

use std::{os::fd::BorrowedFd, sync::LazyLock};

use cairn_source::{aside, inspect::Status};
use rustix::process::{Pid, getpid};

use super::claims::Claims;
use crate::abandoned::has_ended;

/// The inode number of this process's PID namespace, or 0 without `/proc`.
static NAMESPACE: LazyLock<u32> =
    LazyLock::new(|| rustix::fs::stat("/proc/self/ns/pid").map_or(0, |found| found.st_ino as u32));

pub fn closed_name(unique_number: u64) -> Vec<u8> {
    aside::name(std::process::id(), unique_number << 32 | u64::from(*NAMESPACE))
}

/// `None` if the id is one of another namespace, and so says nothing here.
fn maker_of(name: &[u8]) -> Option<Pid> {
    let (process, _) = aside::parse(name).filter(|&(_, number)| number as u32 == *NAMESPACE)?;
    Pid::from_raw(process.try_into().ok()?)
}

pub fn is_own(name: &[u8]) -> bool {
    maker_of(name) == Some(getpid())
}

/// A restore in another namespace shows by its claim, which ends with it.
pub fn is_abandoned(folder: BorrowedFd, name: &[u8], claims: &Claims) -> bool {
    Status::at(folder, name, false).is_ok_and(|found| {
        found.file_type.is_dir()
            && maker_of(name)
                .map_or_else(|| !claims.is_anothers(folder), |pid| has_ended(pid, found.stamp.ctime))
    })
}
