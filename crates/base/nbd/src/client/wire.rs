//! A connection on which no wait is endless.

use std::{
    io::{self, BufRead, BufReader, ErrorKind, Read, Write},
    net::{TcpStream, ToSocketAddrs},
    os::unix::net::UnixStream,
    time::{Duration, Instant},
};

use cairn_core::{Error, Result, ensure, error};
use zerocopy::{FromBytes, IntoBytes};

use super::address::Server;

/// The most that a message or a name of the server's may take.
const MAX_TEXT_BYTES: u32 = 128 << 10;

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

pub struct Wire {
    stream: BufReader<Box<dyn Stream>>,
    pub patience: Duration,
    /// The socket's own timeout would let a server that drips bytes go on for ever. It is set when the first wait begins.
    deadline: Option<Instant>,
}

impl Wire {
    pub fn connect(server: &Server, patience: Duration) -> io::Result<Self> {
        let stream: Box<dyn Stream> = match server {
            Server::Unix(path) => {
                let stream = UnixStream::connect(path)?;
                stream.set_read_timeout(Some(patience)).and(stream.set_write_timeout(Some(patience)))?;
                Box::new(stream)
            }
            Server::Tcp(host) => {
                let mut stream = Err(io::Error::from(ErrorKind::NotFound));
                for address in host.to_socket_addrs()? {
                    stream = stream.or_else(|_| TcpStream::connect_timeout(&address, patience));
                }
                let stream = stream?;
                stream.set_read_timeout(Some(patience)).and(stream.set_write_timeout(Some(patience)))?;
                stream.set_nodelay(true)?;
                Box::new(stream)
            }
        };
        Ok(Self { stream: BufReader::with_capacity(128 << 10, stream), patience, deadline: None })
    }

    /// Gives the server its whole time for the next answer.
    pub fn renew_patience(&mut self) {
        self.deadline = None;
    }

    pub fn send(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.get_mut().write_all(bytes).map_err(|cause| self.explain(cause))
    }

    pub fn fill(&mut self, mut bytes: &mut [u8]) -> Result<()> {
        while !bytes.is_empty() {
            let is_late = self.stream.buffer().is_empty() && {
                let now = Instant::now();
                now > *self.deadline.get_or_insert(now + self.patience)
            };
            match if is_late { Err(ErrorKind::TimedOut.into()) } else { self.stream.read(bytes) } {
                Ok(0) => return Err(self.explain(ErrorKind::BrokenPipe.into())),
                Ok(len) => bytes = &mut bytes[len..],
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(self.explain(cause)),
            }
        }
        Ok(())
    }

    pub fn receive<T: FromBytes + IntoBytes>(&mut self) -> Result<T> {
        match T::read_from_prefix(self.stream.buffer()).map(|(frame, _)| frame).ok() {
            Some(frame) => {
                self.stream.consume(size_of::<T>());
                Ok(frame)
            }
            None => self.receive_after(&[]),
        }
    }

    /// A frame whose first bytes have been received already.
    pub fn receive_after<T: FromBytes + IntoBytes>(&mut self, first: &[u8]) -> Result<T> {
        let mut frame = T::new_zeroed();
        frame.as_mut_bytes()[..first.len()].copy_from_slice(first);
        self.fill(&mut frame.as_mut_bytes()[first.len()..]).map(|()| frame)
    }

    pub fn receive_text(&mut self, len: u32) -> Result<Vec<u8>> {
        ensure!(len <= MAX_TEXT_BYTES, Io, "the server broke the protocol with a message of {len} bytes");
        let mut bytes = vec![0; len as usize];
        self.fill(&mut bytes).map(|()| bytes)
    }

    fn explain(&self, cause: io::Error) -> Error {
        match cause.kind() {
            ErrorKind::WouldBlock | ErrorKind::TimedOut => {
                error!(Io, "the server didn't answer within {:?}", self.patience)
            }
            ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                error!(Io, "the server closed the connection")
            }
            _ => cause.into(),
        }
    }
}

/// Fails unless the server kept a rule. `breach` says what it sent instead.
pub fn demand(is_kept: bool, breach: &str) -> Result<()> {
    if is_kept { Ok(()) } else { Err(broken(breach)) }
}

pub fn broken(breach: &str) -> Error {
    error!(Io, "the server broke the protocol with {breach}")
}
