//! Counts a device's mounts in the kernel's log, which has those of every namespace. Its messages are numbered, so
//! none can be lost unnoticed.

use std::{
    fs::File,
    io::{ErrorKind, Read},
    os::unix::fs::OpenOptionsExt,
};

/// The kernel's limit.
const MESSAGE_BYTES: usize = 8192;

/// The number of the newest message.
pub fn position() -> Option<u64> {
    Some(messages()?.last()?.0)
}

/// A log of XFS that is replayed tells of a mount before, which may have been another machine's, and so counts too.
/// `None` if the log no longer reaches back to `position`.
pub fn mounts_after(position: u64, device: &str) -> Option<usize> {
    let messages = messages().filter(|all| all.first().is_some_and(|(number, _)| *number <= position + 1))?;
    let starts = [
        format!("XFS ({device}): Mounting "),
        format!("XFS ({device}): Starting recovery"),
        format!("EXT4-fs ({device}): mounted "),
    ];
    let later = messages.iter().filter(|(number, _)| *number > position);
    Some(later.filter(|(_, text)| starts.iter().any(|start| text.starts_with(start))).count())
}

/// Each read gives one, as in `5,1042,8123456,-;XFS (dm-0): Mounting V5 Filesystem`.
fn messages() -> Option<Vec<(u64, String)>> {
    let mut log = File::options().read(true).custom_flags(libc::O_NONBLOCK).open("/dev/kmsg").ok()?;
    let (mut buffer, mut messages) = ([0; MESSAGE_BYTES], Vec::new());
    loop {
        let message = match log.read(&mut buffer) {
            Ok(len) => String::from_utf8_lossy(&buffer[..len]),
            Err(cause) => return (cause.kind() == ErrorKind::WouldBlock).then_some(messages),
        };
        let (head, text) = message.split_once(';')?;
        messages.push((head.split(',').nth(1)?.parse().ok()?, text.into()));
    }
}
