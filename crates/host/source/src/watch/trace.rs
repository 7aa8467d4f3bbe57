//! A trace buffer of our own, which gets each write to one device.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

const PLAIN_EVENTS: &[Event] = &[Event::Completed];
/// They are switched on in this order, so that no write is seen to begin and never to end.
const STACKED_EVENTS: &[Event] = &[Event::PieceCompleted, Event::Queued];
/// For each core and kind of event. It holds about 20,000 writes.
const BUFFER_KIB: usize = 1024;
/// A queued write's line ends with its task's name, in which any user can put line breaks. No line of the kernel's own
/// is as short as such a name with its bracket.
const TASK_NAME_BYTES: usize = 16;
/// The kernel gives a few pages of lines at a time.
const READ_BYTES: usize = 16 << 10;
/// A reader that can't keep up must still get back to its other work.
const MOST_READS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// A plain disk has written these sectors.
    Completed,
    /// A stacked device has been given a write.
    Queued,
    /// Such a write, or a piece of one, has ended.
    PieceCompleted,
}

impl Event {
    fn name(self) -> &'static str {
        match self {
            Self::Completed => "block_rq_complete",
            Self::Queued => "block_bio_queue",
            Self::PieceCompleted => "block_bio_complete",
        }
    }
}

pub struct Trace {
    pipe: File,
    /// What has been read of the next line.
    text: Vec<u8>,
    /// It can be removed only once the pipe is closed, so it comes after it.
    _instance: Instance,
}

struct Instance(PathBuf);

impl Drop for Instance {
    fn drop(&mut self) {
        remove(&self.0);
    }
}

/// A process that is being started has a copy of the pipe for a moment, and the kernel removes no instance in use.
pub fn remove(instance: &Path) {
    let _ = fs::write(instance.join("events/enable"), "0");
    for _ in 0..500 {
        match fs::remove_dir(instance) {
            Err(cause) if cause.kind() == ErrorKind::ResourceBusy => thread::sleep(Duration::from_millis(10)),
            _ => return,
        }
    }
}

impl Trace {
    /// `folder` is the instance to make, below `instances` in tracefs.
    pub fn start(folder: &Path, (major, minor): (u32, u32), is_stacked: bool) -> io::Result<Self> {
        fs::create_dir(folder)?;
        let instance = Instance(folder.into());
        let filter = format!("dev == {} && nr_sector > 0 && !(rwbs ~ \"R*\")", major << 20 | minor);
        let events = if is_stacked { STACKED_EVENTS } else { PLAIN_EVENTS };
        fs::write(folder.join("buffer_size_kb"), (BUFFER_KIB * events.len()).to_string())?;
        if is_stacked {
            // A write may end on another core than it began on, and the default clock differs between cores.
            fs::write(folder.join("trace_clock"), "mono")?;
        }
        // A line then begins with no task's name, which any user could choose.
        fs::write(folder.join("options/context-info"), "0")?;
        let pipe =
            File::options().read(true).custom_flags(libc::O_NONBLOCK).open(folder.join("trace_pipe"))?;
        for event in events.iter().map(|event| folder.join("events/block").join(event.name())) {
            fs::write(event.join("filter"), &filter)?;
            fs::write(event.join("enable"), "1")?;
        }
        Ok(Self { pipe, text: Vec::new(), _instance: instance })
    }

    /// Gives `each` every event so far, with its sectors. Returns whether it understood all that it read, which it doesn't
    /// when the kernel says that events were lost.
    pub fn drain(&mut self, mut each: impl FnMut(Event, Range<u64>)) -> bool {
        let (mut block, mut is_whole) = ([0; READ_BYTES], true);
        for _ in 0..MOST_READS {
            match self.pipe.read(&mut block) {
                Ok(0) => break,
                Ok(len) => self.text.extend(&block[..len]),
                Err(cause) if cause.kind() == ErrorKind::Interrupted => continue,
                Err(cause) => return is_whole && cause.kind() == ErrorKind::WouldBlock,
            }
            let end = self.text.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            for line in
                self.text[..end].split(|&byte| byte == b'\n').filter(|line| line.len() > TASK_NAME_BYTES)
            {
                let event = event_of(&String::from_utf8_lossy(line));
                is_whole &= event.map(|(event, sectors)| each(event, sectors)).is_some();
            }
            self.text.drain(..end);
        }
        is_whole
    }
}

/// Reads `block_rq_complete: 8,0 WS () 2048 + 16 be,0,4 [0]` or `block_bio_queue: 253,0 WS 2048 + 16 [mariadbd]`.
/// A write that failed counts too.
pub fn event_of(line: &str) -> Option<(Event, Range<u64>)> {
    let (name, rest) = line.split_once(": ")?;
    let event = *PLAIN_EVENTS.iter().chain(STACKED_EVENTS).find(|event| event.name() == name)?;
    let (kind, rest) = rest.split_once(' ')?.1.split_once(' ')?;
    let mut words = if event == Event::Completed { rest.split_once(") ")?.1 } else { rest }.split(' ');
    let (first, count): (u64, u64) = (words.next()?.parse().ok()?, words.nth(1)?.parse().ok()?);
    // A command for the drive, such as one that asks about its health, has no sector, and the disk doesn't count it.
    let is_command = event == Event::Completed && kind.starts_with('N') && (first == 0 || first == u64::MAX);
    Some((event, if is_command { 0..0 } else { first..first.checked_add(count)? }))
}

#[test]
fn writes_and_discards_have_sectors_and_a_loss_is_not_understood() {
    let of = |rest: &str| Some(event_of(&format!("block_rq_complete: 8,0 {rest}"))?.1);
    assert_eq!(of("WS () 2048 + 16 be,0,4 [0]"), Some(2048..2064));
    assert_eq!(of("D () 8 + 8 [-5]"), Some(8..16));
    assert_eq!(of("NS () 8 + 8 [0]"), Some(8..16));
    assert_eq!(of("N (85 06) 18446744073709551615 + 1 [0]"), Some(0..0));
    assert_eq!(event_of("block_bio_queue: 253,0 NS 0 + 8 [a) 1 + 1 ]"), Some((Event::Queued, 0..8)));
    assert_eq!(event_of("block_bio_complete: 9,0 W 8 + 8 [0]"), Some((Event::PieceCompleted, 8..16)));
    assert_eq!(event_of("CPU:3 [LOST 12 EVENTS]"), None);
}
