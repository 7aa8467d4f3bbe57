//! A file that is written through a shared mapping, as a database's is. Only the first write to a clean page moves
//! its timestamps, and on `tmpfs` not even that.

#![allow(unsafe_code)]

use std::{ffi::c_void, fs, path::Path, ptr};

use anyhow::Result;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::files;

const LEN: usize = 8192;

pub struct Mapped(*mut c_void);

impl Mapped {
    /// A file that is there already keeps its owner.
    pub fn open(path: &Path) -> Result<Self> {
        if !fs::metadata(path).is_ok_and(|about| about.len() == LEN as u64) {
            // With a hole it would not be the one chunk that the manifest expects.
            fs::write(path, files::noise(LEN))?;
        }
        let file = fs::File::options().read(true).write(true).open(path)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no other mapping is replaced.
        Ok(Self(unsafe { mmap(ptr::null_mut(), LEN, access, MapFlags::SHARED, &file, 0)? }))
    }

    /// Reads first, since a page that came in by a read can be written without another fault.
    pub fn scribble(&mut self) {
        // SAFETY: the byte is within the mapping, and nothing shortens the file.
        unsafe {
            let byte = self.0.cast::<u8>().add(fastrand::usize(..LEN));
            byte.write_volatile(byte.read_volatile() ^ fastrand::u8(1..));
        }
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        // SAFETY: it was mapped with this length, and no reference into it exists.
        let _ = unsafe { munmap(self.0, LEN) };
    }
}
