//! Saves what a pipe or socket that was named on the command line gives, as a file.

use std::{
    fs::File,
    io::{self, Read},
    os::fd::AsFd,
};

use cairn_format::tree::Content;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::reader::{Reader, Wanted};
use crate::{limit::Limit, report::Report, store::Outbox};
use cairn_source::inspect::{self, Status};

/// How often a wait for the writer looks whether the backup was stopped.
const PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
/// A writer that was started beside the backup has opened the pipe after this many pauses.
const PAUSES_FOR_A_WRITER: Limit<u32> = Limit { usual: 50, small: 1 };

/// The pipes that a backup has begun to read, over all its passes.
#[derive(Default)]
pub struct Pipes(Mutex<Vec<(u64, u64)>>);

impl Pipes {
    pub fn read<'a>(
        &self,
        reader: &'a Reader<'a>,
        outbox: &mut Outbox<'a>,
        wanted: Wanted,
    ) -> io::Result<Content> {
        let Wanted { folder, name, follows_symlink, old, .. } = wanted;
        let directory = folder.descriptor()?;
        let socket = inspect::inherited_socket(&Status::at(directory.as_fd(), &name, follows_symlink)?);
        let is_socket = socket.is_some();
        let file = File::from(
            socket.map_or_else(|| inspect::open_file(directory.as_fd(), &name, follows_symlink), Ok)?,
        );
        let status = Status::of(file.as_fd())?;
        if follows_symlink {
            cairn_source::guarded::check_opened(&folder.path_of(&name), &status)?;
        }
        let identity = status.identity();
        let mut begun = self.0.lock();
        if begun.contains(&identity) {
            return Err(io::Error::other("a pipe can't be read twice; run the backup again"));
        }
        begun.push(identity);
        drop(begun);
        cairn_sys::widen_pipe(file.as_fd());
        reader.read_stream(
            outbox,
            old,
            &mut Pipe { file, is_socket, has_had_writer: false, report: reader.report },
            true,
        )
    }
}

struct Pipe<'p> {
    file: File,
    /// A socket is shared with whoever started us, so unlike a pipe it can't be made not to block.
    is_socket: bool,
    has_had_writer: bool,
    report: &'p Report<'p>,
}

impl Read for Pipe<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut pauses = 0;
        while !self.report.is_stopped() {
            // A pipe that no writer has opened yet reads as ended, but `poll` doesn't report it.
            let is_ready = poll(&mut [PollFd::new(&self.file, PollFlags::IN)], Some(&PAUSE))? > 0;
            if self.is_socket && !is_ready {
                continue;
            }
            match self.file.read(buffer) {
                // `poll` doesn't report the end if the writer had gone before we opened the pipe.
                Ok(0) if self.has_had_writer => return Ok(0),
                Ok(0) if !is_ready && pauses == PAUSES_FOR_A_WRITER.get() => {
                    return Err(io::Error::other("no program writes to this pipe"));
                }
                Ok(0) if !is_ready => pauses += 1,
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                read => return read.inspect(|_| self.has_had_writer = true),
            }
        }
        Ok(0)
    }
}
