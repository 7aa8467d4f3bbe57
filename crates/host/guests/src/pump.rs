//! Carries one connection of the relay. It takes QEMU's replies whether or not the backup does.
//!
//! The replies pass through a pipe, so the kernel moves their pages and this process copies nothing. Only what a stalled backup
//! leaves goes to memory, and that is no more than it has asked for at once.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, ErrorKind, Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    time::{Duration, Instant},
};

use cairn_nbd::protocol::{Request, StructuredReply, command, magic};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::Errno,
    net::sockopt::set_socket_send_buffer_size,
    pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice},
};
use zerocopy::FromBytes;

const PIPE_BYTES: usize = 1 << 20;
/// For so long QEMU may wait for a backup that is merely busy.
const PATIENCE: Duration = Duration::from_millis(20);
/// QEMU sends each reply by itself, and waking for each costs more than all else that is done with 4 KiB. So while many are
/// awaited, the pump pauses for as long as QEMU takes to send this much. Its socket holds a third more.
const TAKEN_BYTES: usize = 128 << 10;
const PAUSES: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(2)];
/// The backup is woken only for this much, for the last of the replies, or if a pause has brought none.
const GATHERED_BYTES: usize = 384 << 10;
/// A pause that has brought this much may have kept QEMU waiting, and isn't followed by another.
const FULL_SOCKET_BYTES: usize = 192 << 10;

pub struct Pump<'a> {
    backup: &'a UnixStream,
    qemu: &'a UnixStream,
    pipe_out: File,
    pipe_in: File,
    /// At most one of these two has any replies.
    piped_bytes: usize,
    backlog: VecDeque<u8>,
    requests: Vec<u8>,
    is_asking: bool,
    /// About what QEMU has yet to send. It decides only when the pump pauses.
    awaited_bytes: usize,
    /// Whether the replies in the pipe wait for more, and not for the backup.
    is_gathering: bool,
    pause: Duration,
    /// Until then QEMU isn't read.
    rests_until: Option<Instant>,
}

impl<'a> Pump<'a> {
    pub fn new(backup: &'a UnixStream, qemu: &'a UnixStream) -> io::Result<Self> {
        backup.set_nonblocking(true).and(qemu.set_nonblocking(true))?;
        let (pipe_out, pipe_in) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        // Smaller buffers only cost time.
        let _ = (fcntl_setpipe_size(&pipe_in, PIPE_BYTES), set_socket_send_buffer_size(backup, PIPE_BYTES));
        Ok(Self {
            backup,
            qemu,
            pipe_out: pipe_out.into(),
            pipe_in: pipe_in.into(),
            piped_bytes: 0,
            backlog: VecDeque::new(),
            requests: Vec::new(),
            is_asking: true,
            awaited_bytes: 0,
            is_gathering: false,
            pause: PAUSES[0],
            rests_until: None,
        })
    }

    /// Runs until QEMU has hung up.
    pub fn run(&mut self) -> io::Result<()> {
        loop {
            let rest = self.rests_until.and_then(|end| end.checked_duration_since(Instant::now()));
            let [has_requests, has_replies] =
                self.wait(rest.or(self.is_gathering.then_some(Duration::ZERO)))?;
            self.pass_requests(has_requests);
            let is_rested = || self.rests_until.is_none_or(|end| end <= Instant::now());
            if (has_replies || self.is_gathering && is_rested()) && self.take_replies()? == Some(0) {
                return Ok(());
            }
            self.pass_replies()?;
        }
    }

    /// Gives the backup the replies that are left, however long that takes.
    pub fn finish(mut self) -> io::Result<()> {
        self.empty_pipe()?;
        self.backup.set_nonblocking(false)?;
        self.backup.write_all(self.backlog.make_contiguous())
    }

    fn is_stalled(&self) -> bool {
        !self.is_gathering && self.piped_bytes + self.backlog.len() > 0
    }

    /// Returns whether the backup, and whether QEMU, may have something to read.
    fn wait(&self, rest: Option<Duration>) -> io::Result<[bool; 2]> {
        let wanted = |reads, writes| {
            let mut flags = PollFlags::empty();
            flags.set(PollFlags::IN, reads);
            flags.set(PollFlags::OUT, writes);
            flags
        };
        let has_replies = self.is_stalled();
        let ends = [
            (self.backup, wanted(self.is_asking && self.requests.is_empty(), has_replies)),
            (self.qemu, wanted(rest.is_none(), !self.requests.is_empty())),
        ];
        // A socket that has hung up would end every wait, even if nothing is wanted of it.
        let mut watched = Vec::from_iter(
            ends.iter().filter(|(_, flags)| !flags.is_empty()).map(|(end, flags)| PollFd::new(end, *flags)),
        );
        match poll(&mut watched, rest.and_then(|rest| rest.try_into().ok()).as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(cause) => return Err(cause.into()),
        }
        let mut found = watched.iter().map(|end| !end.revents().difference(PollFlags::OUT).is_empty());
        Ok(ends.map(|(_, flags)| {
            !flags.is_empty() && found.next() == Some(true) && flags.contains(PollFlags::IN)
        }))
    }

    fn pass_requests(&mut self, has_more: bool) {
        if has_more {
            let mut piece = [0; 1024 * size_of::<Request>()];
            match unless_blocked(self.backup.read(&mut piece)) {
                Ok(None) => {}
                Ok(Some(len @ 1..)) => {
                    self.requests.extend_from_slice(&piece[..len]);
                    self.awaited_bytes += bytes_asked_for(&piece[..len]);
                }
                Ok(Some(0)) | Err(_) => {
                    self.is_asking = false;
                    let _ = self.qemu.shutdown(Shutdown::Write);
                }
            }
        }
        if !self.requests.is_empty() {
            // Once the relay is closed, requests go nowhere.
            let taken = unless_blocked(self.qemu.write(&self.requests)).unwrap_or(Some(self.requests.len()));
            self.requests.drain(..taken.unwrap_or(0));
        }
    }

    fn take_replies(&mut self) -> io::Result<Option<usize>> {
        let (is_stalled, has_paused) = (self.is_stalled(), self.rests_until.is_some());
        if is_stalled {
            self.empty_pipe()?;
        }
        let taken = splice(self.qemu, None, &self.pipe_in, None, PIPE_BYTES, SpliceFlags::NONBLOCK);
        let taken = unless_blocked(taken.map_err(Into::into))?;
        let len = taken.unwrap_or(0);
        (self.piped_bytes, self.awaited_bytes) =
            (self.piped_bytes + len, self.awaited_bytes.saturating_sub(len));
        if has_paused && self.awaited_bytes > 0 {
            let longer = if len < TAKEN_BYTES { 1.25 } else { 0.8 };
            self.pause = self.pause.mul_f32(longer).clamp(PAUSES[0], PAUSES[1]);
        }
        let awaits_more = len > 0 && self.awaited_bytes > 0;
        self.is_gathering = awaits_more && !is_stalled && self.piped_bytes < GATHERED_BYTES;
        let pause = self.pause.mul_f32((self.awaited_bytes as f32 / TAKEN_BYTES as f32).min(1.0));
        self.rests_until = (awaits_more && len < FULL_SOCKET_BYTES).then(|| Instant::now() + pause);
        if is_stalled {
            self.empty_pipe()?;
        } else {
            self.pass_replies()?;
            self.rests_until =
                if self.is_stalled() { Some(Instant::now() + PATIENCE) } else { self.rests_until };
        }
        Ok(taken)
    }

    fn pass_replies(&mut self) -> io::Result<()> {
        if !self.is_stalled() {
            return Ok(());
        }
        let passed = match (self.piped_bytes, self.backlog.as_slices().0) {
            (0, first) => self.backup.write(first).inspect(|&len| drop(self.backlog.drain(..len))),
            (len, _) => splice(&self.pipe_out, None, self.backup, None, len, SpliceFlags::NONBLOCK)
                .inspect(|len| self.piped_bytes -= len)
                .map_err(Into::into),
        };
        if unless_blocked(passed).is_err() {
            // The stream has a gap from here on, so the backup must get no more of it.
            let _ = self.backup.shutdown(Shutdown::Write);
            self.empty_pipe()?;
            self.backlog.clear();
        }
        if self.piped_bytes == 0 {
            self.rests_until = self.rests_until.filter(|end| *end <= Instant::now() + self.pause);
        }
        Ok(())
    }

    fn empty_pipe(&mut self) -> io::Result<()> {
        let mut bytes = vec![0; std::mem::take(&mut self.piped_bytes)];
        self.pipe_out.read_exact(&mut bytes).map(|()| self.backlog.extend(bytes))
    }
}

/// The bytes of the replies to those reads that lie whole in `piece`, if it begins with a request.
fn bytes_asked_for(piece: &[u8]) -> usize {
    let requests =
        piece.chunks_exact(size_of::<Request>()).filter_map(|it| Request::read_from_bytes(it).ok());
    let reads = requests.filter(|it| it.magic == magic::REQUEST && it.command == command::READ);
    reads.map(|read| size_of::<StructuredReply>() + size_of_val(&read.offset) + read.len.get() as usize).sum()
}

fn unless_blocked(moved: io::Result<usize>) -> io::Result<Option<usize>> {
    match moved {
        Err(cause) if matches!(cause.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        moved => moved.map(Some),
    }
}

#[test]
fn the_server_never_waits_for_a_backup_that_reads_nothing_and_that_later_gets_every_byte() {
    let ((mut backup, near), (far, mut qemu)) = (UnixStream::pair().unwrap(), UnixStream::pair().unwrap());
    let (mut replies, mut request) = (vec![0; 8 * PIPE_BYTES], [0; size_of::<Request>()]);
    // It asks for more than will come.
    let read = [&magic::REQUEST.to_be_bytes()[..], &[0; 20], &(9 * PIPE_BYTES as u32).to_be_bytes()].concat();
    assert!(bytes_asked_for(&read) > replies.len());
    blake3::Hasher::new().finalize_xof().fill(&mut replies);
    std::thread::spawn(move || {
        let mut pump = Pump::new(&near, &far)?;
        pump.run().and(pump.finish())
    });
    backup.write_all(&read).and_then(|()| qemu.read_exact(&mut request)).unwrap();
    assert_eq!(request[..], read);
    qemu.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut received = vec![0; 3 * PIPE_BYTES];
    replies[..4 * PIPE_BYTES].chunks(4100).try_for_each(|reply| qemu.write_all(reply)).unwrap();
    backup.read_exact(&mut received).unwrap();
    qemu.write_all(&replies[4 * PIPE_BYTES..]).unwrap();
    drop(qemu);
    backup.read_to_end(&mut received).unwrap();
    assert!(received == replies);
}
