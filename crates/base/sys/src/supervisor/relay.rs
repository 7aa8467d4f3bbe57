//! Passes the worker's output on. Whoever reads a pipe or a socket waits for its end, so the worker mustn't have it open.

use std::{
    io::{self, PipeReader, PipeWriter},
    os::fd::{AsFd, BorrowedFd},
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{FileType, fstat},
    io::{Errno, ioctl_fionread, read, retry_on_intr, write},
    stdio,
};

pub struct Relay {
    /// `None` once either side has closed.
    from: Option<PipeReader>,
    /// Both, if they are one pipe, so that their lines stay in order.
    pub carries_output: bool,
    carries_errors: bool,
    /// Whether something that the worker wrote wasn't delivered.
    pub has_failed: bool,
}

impl Relay {
    /// Each comes with the end that the worker writes to. A terminal or a file needs none.
    pub fn of_output() -> io::Result<Vec<(Self, PipeWriter)>> {
        let identity = |stream: BorrowedFd| {
            let found = fstat(stream).ok()?;
            let kind = FileType::from_raw_mode(found.st_mode);
            matches!(kind, FileType::Fifo | FileType::Socket).then_some((found.st_dev, found.st_ino))
        };
        let (output, errors) = (identity(stdio::stdout()), identity(stdio::stderr()));
        let streams = output.into_iter().chain(errors.filter(|_| errors != output));
        let relay = |stream| {
            let (from, inlet) = io::pipe()?;
            let (carries_output, carries_errors) = (output == Some(stream), errors == Some(stream));
            Ok((Self { from: Some(from), carries_output, carries_errors, has_failed: false }, inlet))
        };
        streams.map(relay).collect()
    }

    /// For the worker.
    pub fn redirect_into(&self, inlet: &PipeWriter) -> io::Result<()> {
        if self.carries_output {
            stdio::dup2_stdout(inlet)?;
        }
        if self.carries_errors {
            stdio::dup2_stderr(inlet)?;
        }
        Ok(())
    }

    pub fn source(&self) -> Option<BorrowedFd<'_>> {
        self.from.as_ref().map(AsFd::as_fd)
    }

    /// Passes on what has been written so far. `is_ready` says that `poll` has named the source, which is at its end if it is empty.
    pub fn pass_on(&mut self, is_ready: bool) {
        let Some(from) = &self.from else { return };
        let mut bytes = vec![0; ioctl_fionread(from).unwrap_or(0) as usize];
        if !bytes.is_empty() {
            let passed = read(from, &mut bytes).and_then(|len| self.deliver(&bytes[..len]));
            self.has_failed = passed.is_err();
        }
        // After a failure, the worker's next write fails as it would have without a relay.
        if self.has_failed || is_ready && bytes.is_empty() {
            self.from = None;
        }
    }

    fn deliver(&self, mut bytes: &[u8]) -> Result<(), Errno> {
        let to = if self.carries_output { stdio::stdout() } else { stdio::stderr() };
        while !bytes.is_empty() {
            match retry_on_intr(|| write(to, bytes)) {
                Err(Errno::AGAIN) => _ = poll(&mut [PollFd::new(&to, PollFlags::OUT)], None),
                written => bytes = &bytes[written?..],
            }
        }
        Ok(())
    }
}
