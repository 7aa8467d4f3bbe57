//! Safe forms of the Linux calls that neither the standard library nor `rustix` wraps. New `unsafe` code belongs here.

#![allow(unsafe_code)]

pub mod btrfs;
mod descriptors;
mod extents;
pub mod file_map;
mod pages;
pub mod probe;

pub use self::{
    descriptors::inherited,
    extents::{SYNC_FIRST, extents},
    pages::{cached_or_evicted_bytes, start_write_back, start_write_back_of, uncached},
};

/// What this process has had the disks read.
pub fn sectors_read() -> i64 {
    sectors_read_by(libc::RUSAGE_SELF)
}

pub fn sectors_read_by_thread() -> i64 {
    sectors_read_by(libc::RUSAGE_THREAD)
}

fn sectors_read_by(who: libc::c_int) -> i64 {
    // SAFETY: zeros are a valid `rusage`, and the call writes only that.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(who, &mut usage);
        usage.ru_inblock as _
    }
}
