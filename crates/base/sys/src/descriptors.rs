//! Descriptors that are known only by their number.

use std::os::fd::{FromRawFd, OwnedFd, RawFd};

/// A copy of the descriptor, if this process was started with it. All that it opens itself close on `exec`.
pub fn inherited(number: RawFd) -> Option<OwnedFd> {
    // SAFETY: both calls fail for a number that isn't open, and nothing else owns the copy.
    unsafe {
        let copy = (libc::fcntl(number, libc::F_GETFD) == 0)
            .then(|| libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 3))?;
        (copy >= 0).then(|| OwnedFd::from_raw_fd(copy))
    }
}
