//! The journal of changed inodes, which `cairn watch-writes` keeps in memory, and the questions that a backup asks it.
//!
//! The [`Service`] follows a volume from the first question about it. ext4 and XFS name each inode that they change in the
//! kernel's [`trace`], and the service's history keeps when. A program never waits for the service: if that falls behind,
//! the kernel drops events and counts them, and the journal has a gap.
//!
//! Three checks guard against a kernel that behaves otherwise than the tested ones. The journal answers for a kind of file system
//! only after a test with many kinds of change. The service sees that nobody has changed the trace's settings. And every scan is
//! compared with it. The backup makes the test, so that the service needs no privileges.

mod events;
mod history;
pub(crate) mod misses;
pub mod page;
pub mod probe;
mod proof;
mod service;
mod trace;

use std::{
    io::{Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::envelope;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::{misses::Miss, service::Service};
use crate::{
    Inodes, Why,
    volume::{Kind, Volume},
};

const MOST_MESSAGE_BYTES: u64 = 64 << 20;
const PATIENCE: Duration = Duration::from_secs(30);
/// A scan allows for an event that came this long before its change, so that it reports no miss falsely.
const LONGEST_LEAD: Duration = Duration::from_secs(300);

/// Where the service listens.
pub fn socket() -> PathBuf {
    cairn_source::watch::socket().with_added_extension("journal")
}

/// A moment in one run of the journal, which follows one mount of one volume.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    run: u64,
    /// In microseconds, by the service's own clock.
    time: i64,
}

impl Mark {
    pub(crate) fn less(self, span: Duration) -> Self {
        Self { time: self.time.saturating_sub(span.as_micros().try_into().unwrap_or(i64::MAX)), ..self }
    }

    /// `None` if they are of different runs.
    pub(crate) fn earlier(self, other: Self) -> Option<Self> {
        (self.run == other.run).then(|| Self { time: self.time.min(other.time), ..self })
    }
}

/// Each connection carries one. The service may be of another release than the backup, so only add variants.
#[derive(Serialize, Deserialize)]
struct Request {
    volume: Identity,
    /// The backup has made it for the test.
    is_scratch: bool,
    question: Question,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Identity {
    device: u64,
    kind: Kind,
    mount: u64,
}

#[derive(Serialize, Deserialize)]
enum Question {
    /// With a mark after which the volume is known to have named every inode anew.
    Mark(Option<Mark>),
    /// The test that began with this mark has ended, and whether it was passed.
    Tested(Mark, bool),
    Since(Mark),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Mark(Marked),
    Named(Named),
    Refused(Why),
}

#[derive(Serialize, Deserialize)]
struct Marked {
    mark: Mark,
    is_proven: bool,
    /// The latest mark after which XFS is known to have named every inode anew.
    renewed: Option<Mark>,
}

/// The inodes that the kernel has named since a mark.
#[derive(Serialize, Deserialize)]
pub(crate) struct Named {
    inodes: Inodes,
    /// The end of the latest gap and its cause, if that lies after the mark.
    gap: Option<(i64, Why)>,
}

impl Named {
    pub fn whole(self) -> Result<Inodes, Why> {
        self.gap.map_or(Ok(self.inodes), |(_, why)| Err(why))
    }
}

/// The journal of one volume, as a backup sees it.
pub(crate) struct Journal<'a> {
    pub socket: &'a Path,
    pub volume: &'a Volume,
    pub is_scratch: bool,
}

impl Journal<'_> {
    pub fn ensure_service(&self) -> Result<(), Why> {
        self.socket.exists().then_some(()).ok_or(Why::NoService)
    }

    /// Every change that ends after this call is named after the mark, or at most a settle time before it. To spare a sync, the
    /// mark may lie back by `slack`, or as far as an `earlier` one.
    pub fn proven_mark(&self, earlier: Option<Mark>, slack: Duration) -> Result<Mark, Why> {
        let mut marked = self.mark(earlier)?;
        if !marked.is_proven {
            proof::test_each_way(self.socket, self.volume.kind)?;
            marked = Some(self.mark(earlier)?).filter(|marked| marked.is_proven).ok_or(Why::LateStart)?;
        }
        let Marked { mark, renewed, .. } = marked;
        if self.volume.kind != Kind::Xfs {
            return Ok(mark);
        }
        // XFS names an inode only once between two writes of its log. A busy volume has lately shown one.
        match renewed.filter(|renewed| earlier.is_some() || renewed.time > mark.less(slack).time) {
            Some(renewed) => Ok(renewed),
            None => self.volume.sync().map(|()| mark),
        }
    }

    fn mark(&self, earlier: Option<Mark>) -> Result<Marked, Why> {
        if let Answer::Mark(marked) = self.ask(Question::Mark(earlier))? {
            Ok(marked)
        } else {
            Err(Why::NoService)
        }
    }

    pub fn since(&self, mark: Mark) -> Result<Named, Why> {
        if let Answer::Named(named) = self.ask(Question::Since(mark))? {
            Ok(named)
        } else {
            Err(Why::NoService)
        }
    }

    /// For a scan to compare with. `None` if there has been a gap since the mark.
    pub fn all_since(&self, mark: Mark) -> Option<Inodes> {
        let Named { inodes, gap } = self.since(mark.less(LONGEST_LEAD)).ok()?;
        gap.is_none_or(|(end, _)| end <= mark.time).then_some(inodes)
    }

    fn ask(&self, question: Question) -> Result<Answer, Why> {
        let Volume { device, kind, mount, .. } = *self.volume;
        let request = envelope::encode(&Request {
            volume: Identity { device, kind, mount },
            is_scratch: self.is_scratch,
            question,
        });
        let exchange = || {
            let mut service = UnixStream::connect(self.socket).ok()?;
            service.set_write_timeout(Some(PATIENCE)).ok()?;
            service.write_all(&request).and_then(|()| service.shutdown(Shutdown::Write)).ok()?;
            receive(&service, PATIENCE)
        };
        match exchange().ok_or(Why::NoService)? {
            Answer::Refused(why) => Err(why),
            answer => Ok(answer),
        }
    }
}

/// A message that is cut short doesn't decode.
fn receive<T: DeserializeOwned>(stream: &UnixStream, patience: Duration) -> Option<T> {
    stream.set_read_timeout(Some(patience)).and(stream.set_write_timeout(Some(patience))).ok()?;
    let mut bytes = Vec::new();
    stream.take(MOST_MESSAGE_BYTES).read_to_end(&mut bytes).ok()?;
    envelope::decode(&bytes, "a message about changes").ok()
}
