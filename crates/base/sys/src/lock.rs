//! A file's lock that ends with its holder.
//!
//! An `flock` lasts until every copy of its descriptor is closed. A child that another thread is starting has a copy until it
//! runs its program, and a [`crate::probe`] keeps one for as long as its server is silent.

use std::{
    fs::{File, TryLockError},
    io,
    ops::Deref,
    os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
    sync::{Mutex, MutexGuard, PoisonError},
};

use crate::supervisor;

static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

/// Those of all [`Lockable`] files. They stay open while this is held.
pub(crate) fn descriptors() -> MutexGuard<'static, Vec<RawFd>> {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A file that is unlocked when it is dropped, and that no probe keeps open.
pub struct Lockable(File);

impl Lockable {
    /// If this process has a [`supervisor`], that holds the lock, so that it ends even if this process can't.
    pub fn try_lock(&self) -> Result<(), TryLockError> {
        supervisor::try_lock(self.0.as_fd(), self.0.as_raw_fd()).unwrap_or_else(|| self.0.try_lock())
    }

    /// Claims a byte until the file is closed, unless another opening has claimed it. Of two that ask at once, both may be
    /// refused. It takes only a read lock, so the file may be a folder.
    pub fn claim_byte(&self, offset: u32) -> io::Result<bool> {
        self.mark_byte(offset)?;
        let is_alone = !is_byte_marked(self.0.as_fd(), offset)?;
        if !is_alone {
            lock_byte(self.0.as_fd(), libc::F_OFD_SETLK, libc::F_UNLCK, offset)?;
        }
        Ok(is_alone)
    }

    /// Marks a byte until the file is closed. Any number of openings may mark the same one.
    pub fn mark_byte(&self, offset: u32) -> io::Result<()> {
        lock_byte(self.0.as_fd(), libc::F_OFD_SETLK, libc::F_RDLCK, offset).map(drop)
    }
}

/// Whether an opening of the file other than this one has marked the byte.
pub fn is_byte_marked(file: BorrowedFd, offset: u32) -> io::Result<bool> {
    Ok(lock_byte(file, libc::F_OFD_GETLK, libc::F_WRLCK, offset)? != libc::F_UNLCK)
}

/// Returns the kind of lock that the call leaves in its argument.
fn lock_byte(
    file: BorrowedFd,
    command: libc::c_int,
    kind: libc::c_int,
    offset: u32,
) -> io::Result<libc::c_int> {
    // SAFETY: zeros are a valid `flock`, the descriptor is open, and the call writes only that `flock`.
    unsafe {
        let mut lock: libc::flock = std::mem::zeroed();
        (lock.l_type, lock.l_start, lock.l_len) = (kind as _, offset as _, 1);
        match libc::fcntl(file.as_raw_fd(), command, &mut lock) {
            0 => Ok(libc::c_int::from(lock.l_type)),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl From<File> for Lockable {
    fn from(file: File) -> Self {
        descriptors().push(file.as_raw_fd());
        Self(file)
    }
}

impl Deref for Lockable {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Lockable {
    fn drop(&mut self) {
        self.0.unlock().ok();
        supervisor::unlock(self.0.as_raw_fd());
        descriptors().retain(|&descriptor| descriptor != self.0.as_raw_fd());
    }
}

#[test]
fn a_lock_ends_with_its_holder_though_a_copy_of_the_descriptor_lives_on() {
    let file = rustix::fs::memfd_create("lock", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    let open = || File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
    let held = Lockable::from(open());
    held.lock().unwrap();
    let _childs_copy = held.try_clone().unwrap();
    assert!(open().try_lock().is_err());
    drop(held);
    open().try_lock().unwrap();
}
