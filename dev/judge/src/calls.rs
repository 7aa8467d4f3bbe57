//! The ways to write that have no safe form in a library.

#![allow(unsafe_code)]

use std::{
    ffi::CString,
    fs::File,
    io,
    os::{
        fd::{AsRawFd, FromRawFd},
        unix::ffi::OsStrExt,
    },
    path::Path,
    ptr::null_mut,
};

use io_uring::{IoUring, opcode, types::Fd};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

pub const BLOCK_BYTES: usize = 4096;

/// It suits direct I/O.
#[repr(align(4096))]
pub struct Block(pub [u8; BLOCK_BYTES]);

fn checked(result: impl Into<i64>) -> io::Result<i64> {
    Some(result.into()).filter(|&result| result >= 0).ok_or_else(io::Error::last_os_error)
}

/// The first block of a file, which nothing may truncate.
pub struct Mapping(usize);

impl Mapping {
    pub fn of(file: &File) -> io::Result<Self> {
        // SAFETY: the kernel chooses the address.
        let start = unsafe {
            mmap(null_mut(), BLOCK_BYTES, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED, file, 0)
        };
        Ok(Self(start?.expose_provenance()))
    }

    pub fn store(&self, value: u64) {
        // SAFETY: the mapping is there, and no reference points into it.
        unsafe { std::ptr::with_exposed_provenance_mut::<u64>(self.0).write_volatile(value) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: as above.
        let _ = unsafe { munmap(std::ptr::with_exposed_provenance_mut(self.0), BLOCK_BYTES) };
    }
}

/// A context of Linux's older asynchronous I/O. Ending one is slow, so it is kept.
pub struct Aio(libc::c_ulong);

impl Aio {
    pub fn new() -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: the call writes one word.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) }).map(|_| Self(context))
    }

    pub fn write(&self, file: &File, block: &Block) -> io::Result<()> {
        const WRITE: u64 = 1;
        // These are a little-endian `struct iocb` and `struct io_event`.
        let (what, address) =
            (WRITE | (file.as_raw_fd() as u64) << 32, block.0.as_ptr().expose_provenance() as u64);
        let (request, mut event) = ([0, 0, what, address, BLOCK_BYTES as u64, 0, 0, 0], [0i64; 4]);
        // SAFETY: the request has ended before its block does, and the second call writes one event.
        unsafe {
            checked(libc::syscall(libc::SYS_io_submit, self.0, 1usize, [request.as_ptr()].as_ptr()))?;
            while checked(libc::syscall(
                libc::SYS_io_getevents,
                self.0,
                1usize,
                1usize,
                &raw mut event,
                0usize,
            ))
            .is_err_and(|cause| cause.kind() == io::ErrorKind::Interrupted)
            {}
        }
        if event[2] < 0 { Err(io::Error::from_raw_os_error(-event[2] as i32)) } else { Ok(()) }
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        // SAFETY: no request is under way.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

pub fn write_by_ring(file: &File, block: &Block) -> io::Result<()> {
    let mut ring = IoUring::new(1)?;
    let request = opcode::Write::new(Fd(file.as_raw_fd()), block.0.as_ptr(), BLOCK_BYTES as u32).build();
    // SAFETY: the request has ended before its block does.
    unsafe { ring.submission().push(&request) }.expect("the ring is empty");
    while ring.submit_and_wait(1).is_err_and(|cause| cause.kind() == io::ErrorKind::Interrupted) {}
    let result = ring.completion().next().expect("the write has ended").result();
    if result < 0 { Err(io::Error::from_raw_os_error(-result)) } else { Ok(()) }
}

/// Makes the first block of `to` share that of `from`.
pub fn clone_block(from: &File, to: &File) -> io::Result<()> {
    let (src_fd, src_length) = (from.as_raw_fd().into(), BLOCK_BYTES as u64);
    let range = libc::file_clone_range { src_fd, src_offset: 0, src_length, dest_offset: 0 };
    // SAFETY: the kernel only reads the request.
    checked(unsafe { libc::ioctl(to.as_raw_fd(), libc::FICLONERANGE, &range) }).map(drop)
}

/// Opens a file for writing as an NFS server does. `volume` is any folder of its volume.
pub fn open_by_handle(volume: &File, path: &Path) -> io::Result<File> {
    const ROOM: usize = 128;
    // This is a `struct file_handle`, which begins with its room.
    let (mut handle, mut mount) = ([ROOM as u32; 2 + ROOM / 4], 0);
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the kernel keeps to the room, and the descriptor is new.
    unsafe {
        checked(libc::syscall(
            libc::SYS_name_to_handle_at,
            libc::AT_FDCWD,
            path.as_ptr(),
            &raw mut handle,
            &raw mut mount,
            0,
        ))?;
        let flags = libc::O_WRONLY | libc::O_CLOEXEC;
        let opened = checked(libc::syscall(
            libc::SYS_open_by_handle_at,
            volume.as_raw_fd(),
            &raw const handle,
            flags,
        ))?;
        Ok(File::from_raw_fd(opened as _))
    }
}

/// Opens a file for writing as `xfs_fsr` does.
pub fn open_by_xfs_handle(volume: &File, file: &File) -> io::Result<File> {
    /// `struct xfs_fsop_handlereq`.
    #[repr(C)]
    struct Request {
        file: i32,
        path: usize,
        flags: i32,
        given: *mut [u8; 128],
        given_len: u32,
        taken: *mut [u8; 128],
        taken_len: *mut u32,
    }
    let [to_handle, open] = [106, 107].map(|number| libc::_IOWR::<Request>(b'X'.into(), number));
    cairn_sys::xfs::file_system_id(std::os::fd::AsFd::as_fd(volume))?;
    let (mut handle, mut len) = ([0; 128], 0);
    let (given, taken_len, flags) = (&raw mut handle, &raw mut len, libc::O_WRONLY | libc::O_CLOEXEC);
    let mut request =
        Request { file: file.as_raw_fd(), path: 0, flags, given, given_len: 0, taken: given, taken_len };
    // SAFETY: the volume is XFS, that is the request's layout, a handle has 24 bytes, and the descriptor is new.
    unsafe {
        checked(libc::ioctl(file.as_raw_fd(), to_handle, &raw mut request))?;
        request.given_len = *taken_len;
        Ok(File::from_raw_fd(checked(libc::ioctl(volume.as_raw_fd(), open, &raw mut request))? as _))
    }
}

/// Has XFS write its inodes to their places and empty its log, by freezing it for a moment. It leaves other volumes alone.
pub fn empty_xfs_log(volume: &File) {
    if cairn_sys::xfs::file_system_id(std::os::fd::AsFd::as_fd(volume)).is_ok() {
        for freeze_or_thaw in [119, 120].map(|number| libc::_IOWR::<libc::c_int>(b'X'.into(), number)) {
            // SAFETY: neither request uses its argument.
            checked(unsafe { libc::ioctl(volume.as_raw_fd(), freeze_or_thaw, 0usize) }).unwrap();
        }
    }
}
