//! A trace buffer of our own, which gets each write that one disk completes.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

const EVENT: &str = "events/block/block_rq_complete";
/// For each core. It holds about 20,000 writes.
const BUFFER_KIB: &str = "1024";
/// The kernel gives a few pages of lines at a time.
const READ_BYTES: usize = 16 << 10;
/// A reader that can't keep up must still get back to its other work.
const MOST_READS: usize = 4096;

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
    let _ = fs::write(instance.join(EVENT).join("enable"), "0");
    for _ in 0..500 {
        match fs::remove_dir(instance) {
            Err(cause) if cause.kind() == ErrorKind::ResourceBusy => thread::sleep(Duration::from_millis(10)),
            _ => return,
        }
    }
}

impl Trace {
    /// `folder` is the instance to make, below `instances` in tracefs.
    pub fn start(folder: &Path, (major, minor): (u32, u32)) -> io::Result<Self> {
        fs::create_dir(folder)?;
        let instance = Instance(folder.into());
        let filter = format!("dev == {} && nr_sector > 0 && !(rwbs ~ \"R*\")", major << 20 | minor);
        fs::write(folder.join("buffer_size_kb"), BUFFER_KIB)?;
        // A line then holds no task's name, which any user could choose.
        fs::write(folder.join("options/context-info"), "0")?;
        fs::write(folder.join(EVENT).join("filter"), filter)?;
        let pipe =
            File::options().read(true).custom_flags(libc::O_NONBLOCK).open(folder.join("trace_pipe"))?;
        fs::write(folder.join(EVENT).join("enable"), "1")?;
        Ok(Self { pipe, text: Vec::new(), _instance: instance })
    }

    /// Gives `each` the sectors of every write so far. Returns whether it understood all that it read, which it doesn't
    /// when the kernel says that events were lost.
    pub fn drain(&mut self, mut each: impl FnMut(Range<u64>)) -> bool {
        let (mut block, mut is_whole) = ([0; READ_BYTES], true);
        for _ in 0..MOST_READS {
            match self.pipe.read(&mut block) {
                Ok(0) => break,
                Ok(len) => self.text.extend(&block[..len]),
                Err(cause) if cause.kind() == ErrorKind::Interrupted => continue,
                Err(cause) => return is_whole && cause.kind() == ErrorKind::WouldBlock,
            }
            let end = self.text.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            for line in String::from_utf8_lossy(&self.text[..end]).lines() {
                is_whole &= sectors_of(line).map(&mut each).is_some();
            }
            self.text.drain(..end);
        }
        is_whole
    }
}

/// Reads `block_rq_complete: 8,0 WS () 2048 + 16 be,0,4 [0]`. A write that failed counts too.
pub fn sectors_of(line: &str) -> Option<Range<u64>> {
    let (request, rest) = line.strip_prefix("block_rq_complete: ")?.split_once(") ")?;
    let (kind, mut words) = (request.split(' ').nth(1)?, rest.split(' '));
    let (first, count): (u64, u64) = (words.next()?.parse().ok()?, words.nth(1)?.parse().ok()?);
    // A command for the drive, such as one that asks about its health, has no sector, and the disk doesn't count it.
    let is_command = kind.starts_with('N') && (first == 0 || first == u64::MAX);
    if is_command { Some(0..0) } else { Some(first..first.checked_add(count)?) }
}

#[test]
fn writes_and_discards_have_sectors_and_a_loss_is_not_understood() {
    let of = |rest: &str| sectors_of(&format!("block_rq_complete: 8,0 {rest}"));
    assert_eq!(of("WS () 2048 + 16 be,0,4 [0]"), Some(2048..2064));
    assert_eq!(of("D () 8 + 8 [-5]"), Some(8..16));
    assert_eq!(of("NS () 8 + 8 [0]"), Some(8..16));
    assert_eq!(of("N (85 06) 18446744073709551615 + 1 [0]"), Some(0..0));
    assert_eq!(sectors_of("CPU:3 [LOST 12 EVENTS]"), None);
}
