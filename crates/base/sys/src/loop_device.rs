//! Calls of `linux/loop.h`.

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, BorrowedFd},
    path::PathBuf,
};

const LOOP_SET_FD: libc::Ioctl = 0x4c00;
const LOOP_SET_STATUS64: libc::Ioctl = 0x4c04;
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4c82;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// Other programs may take a free device first.
const ATTEMPTS: u32 = 100;

/// `struct loop_info64`.
#[repr(C)]
struct Info([u64; 5], [u32; 4], [u8; 160], [u64; 2]);

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// Returns the open device and its path. It is detached again once nothing has it open or mounted.
pub fn attach_to_loop_device(image: BorrowedFd) -> io::Result<(File, PathBuf)> {
    let control = File::open("/dev/loop-control")?;
    let attach = || {
        // SAFETY: the request has no argument.
        let number = checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = PathBuf::from(format!("/dev/loop{number}"));
        let device = File::options().read(true).write(true).open(&path)?;
        // SAFETY: the argument is a descriptor.
        checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_SET_FD, image.as_raw_fd()) })?;
        io::Result::Ok((device, path))
    };
    let is_taken = |cause: &io::Error| matches!(cause.raw_os_error(), Some(libc::EBUSY | libc::ENXIO));
    let attached = (1..ATTEMPTS).map(|_| attach()).find(|attached| !attached.as_ref().is_err_and(is_taken));
    let (device, path) = attached.unwrap_or_else(attach)?;
    let info = Info([0; 5], [0, 0, 0, LO_FLAGS_AUTOCLEAR], [0; 160], [0; 2]);
    // SAFETY: that is the request's layout, and the kernel only reads it.
    checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_SET_STATUS64, &raw const info) })?;
    Ok((device, path))
}
