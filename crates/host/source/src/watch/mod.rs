//! The service that records which sectors are written, and the questions that a backup asks it.
//!
//! It watches a [`disk`] from the first question about it. The kernel's [`trace`] gives each write, and the [`record`]
//! keeps when. On LVM, RAID and dm-crypt a write is traced before it lands, and is among the [`open_writes`] until then.
//! Before every answer, the sectors seen must equal the disk's own count. The record is in memory only, so
//! whatever goes wrong, the answer is that nothing is known to be unwritten.
//!
//! With it, a backup reads only the written parts of a large file on ext4 and XFS. It is off by default, because it adds a
//! little to every write, and can't see writes beneath the mount. Turn it on with `cairn watch-writes --sectors` where
//! large files such as databases change in place. See `journal/changed-extents.md`.

mod disk;
mod open_writes;
mod record;
mod service;
pub mod trace;
mod watched;

use std::{
    io::{Read, Write},
    net::Shutdown,
    ops::Range,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::envelope;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::{record::Mark, service::Service};

/// In one question.
pub const MOST_RANGES: usize = 1 << 16;
const MOST_MESSAGE_BYTES: u64 = 256 << 20;
const PATIENCE: Duration = Duration::from_secs(30);

/// Where the service listens.
pub fn socket() -> PathBuf {
    std::env::var_os("CAIRN_WRITES_SOCKET").map_or("/run/cairn-writes/socket".into(), PathBuf::from)
}

/// Each connection carries one. The service may be of another release than the backup, so only add variants.
#[derive(Serialize, Deserialize)]
struct Request {
    /// That of a file system. Ranges are in bytes from its start.
    device: u64,
    question: Question,
}

#[derive(Serialize, Deserialize)]
enum Question {
    Mark,
    Unwritten(Mark, Vec<Range<u64>>),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Mark(Mark),
    Unwritten(Vec<Vec<Range<u64>>>),
}

/// Every write that lands from now on comes after this mark.
pub fn mark(socket: &Path, device: u64) -> Option<Mark> {
    if let Answer::Mark(mark) = ask(socket, device, Question::Mark)? { Some(mark) } else { None }
}

/// For each range, its parts that nothing was written to after `mark`, counted from its own start.
pub fn unwritten(
    socket: &Path,
    device: u64,
    mark: Mark,
    ranges: Vec<Range<u64>>,
) -> Option<Vec<Vec<Range<u64>>>> {
    let answer = ask(socket, device, Question::Unwritten(mark, ranges))?;
    if let Answer::Unwritten(parts) = answer { Some(parts) } else { None }
}

fn ask(socket: &Path, device: u64, question: Question) -> Option<Answer> {
    let mut service = UnixStream::connect(socket).ok()?;
    service.set_write_timeout(Some(PATIENCE)).ok()?;
    service.write_all(&envelope::encode(&Request { device, question })).ok()?;
    service.shutdown(Shutdown::Write).ok()?;
    receive(&service)
}

/// A message that is cut short doesn't decode.
fn receive<T: DeserializeOwned>(stream: &UnixStream) -> Option<T> {
    stream.set_read_timeout(Some(PATIENCE)).and(stream.set_write_timeout(Some(PATIENCE))).ok()?;
    let mut bytes = Vec::new();
    stream.take(MOST_MESSAGE_BYTES).read_to_end(&mut bytes).ok()?;
    envelope::decode(&bytes, "a message about writes").ok()
}
