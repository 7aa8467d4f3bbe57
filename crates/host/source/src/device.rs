//! Asks the kernel where things lie on a block device.

pub use cairn_sys::extents;

/// The kernel's name for a block device, such as `sda1`.
pub fn name(device: u64) -> Option<String> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let link = std::fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?;
    link.file_name()?.to_str().map(String::from)
}
