//! Asks the kernel whether a file is open for writing anywhere.

use std::{fs::File, io, os::fd::AsRawFd};

/// Linux's number for it, which `libc` doesn't export.
const F_SETSIG: libc::c_int = 10;

/// A writable shared mapping counts, also once its descriptor is closed. It says no if it can't tell: only
/// root and the file's owner may ask.
///
/// The kernel refuses a read lease on such a file. One that it grants is given back at once.
#[allow(unsafe_code)]
pub fn has_writer(file: &File) -> bool {
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    let control = |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
    // A writer that comes while we hold the lease raises a signal. SIGIO would kill us; SIGURG is ignored.
    if !control(F_SETSIG, libc::SIGURG) {
        return false;
    }
    if control(libc::F_SETLEASE, libc::F_RDLCK) {
        control(libc::F_SETLEASE, libc::F_UNLCK);
        return false;
    }
    io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock
}
