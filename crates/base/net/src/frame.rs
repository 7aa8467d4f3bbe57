//! Frames: a fixed header, then a method name, a head and bulk bytes.

use std::{io, time::Duration};

use bytes::{Buf, BufMut, Bytes, buf::Limit};
use cairn_env::Payload;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};

use crate::budget::Lane;

/// How often a server that owes a reply shows that it is alive.
pub(crate) const ALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A peer that stops in the middle of a frame holds memory that others need. After this long it is cut off.
pub(crate) const STALL_LIMIT: Duration = Duration::from_secs(15);
/// The same for a large request, which by then is among those that trickle. Behind a deep queue, TCP may wait this long
/// to send a lost packet again.
const BULK_STALL_LIMIT: Duration = Duration::from_secs(45);
/// A request of which nothing has arrived for this long gives its room back. Its sender may be dead.
pub(crate) const PARKING_AFTER: Duration = Duration::from_secs(2);
/// No call has this number. A reply to it is a sign of life from a server that is waiting for the next frame, and its head
/// says how many it has read.
pub(crate) const RECEIPT: u64 = 0;
/// Up to this much is copied together, so that small frames share a TLS record and a system call.
const GATHER_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request = 1,
    /// The caller no longer wants the reply.
    Cancel = 2,
    Reply = 3,
    /// A reply whose head is an `Error`.
    Failure = 4,
    Alive = 5,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: Kind,
    pub call: u64,
    method_bytes: u8,
    head_bytes: u32,
    bulk_bytes: u32,
}

impl Header {
    const BYTES: usize = 18;

    fn decode(bytes: &[u8; Self::BYTES]) -> io::Result<Self> {
        let mut bytes = &bytes[..];
        let kind = match bytes.get_u8() {
            1 => Kind::Request,
            2 => Kind::Cancel,
            3 => Kind::Reply,
            4 => Kind::Failure,
            5 => Kind::Alive,
            _ => return Err(malformed("a frame of an unknown kind")),
        };
        let header = Self {
            kind,
            call: bytes.get_u64_le(),
            method_bytes: bytes.get_u8(),
            head_bytes: bytes.get_u32_le(),
            bulk_bytes: bytes.get_u32_le(),
        };
        let is_bare = matches!(kind, Kind::Cancel | Kind::Alive);
        let (method_limit, payload_limit) = if is_bare { (0, 0) } else { (u8::MAX, Payload::MAX_BYTES) };
        if header.method_bytes > method_limit || header.payload_bytes() > payload_limit {
            return Err(malformed("an oversized frame"));
        }
        Ok(header)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(self.kind as u8);
        out.put_u64_le(self.call);
        out.put_u8(self.method_bytes);
        out.put_u32_le(self.head_bytes);
        out.put_u32_le(self.bulk_bytes);
    }

    pub fn payload_bytes(&self) -> usize {
        (self.head_bytes as usize).saturating_add(self.bulk_bytes as usize)
    }

    pub fn bulk_bytes(&self) -> usize {
        self.bulk_bytes as usize
    }
}

pub(crate) fn malformed(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("it sent {what}"))
}

/// Fails a read or write that stalls or meets the end of the stream.
async fn advance(limit: Duration, transfer: impl Future<Output = io::Result<usize>>) -> io::Result<()> {
    match timeout(limit, transfer).await?? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

pub(crate) async fn read_header(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Header> {
    let mut bytes = [0; Header::BYTES];
    stream.read_exact(&mut bytes).await?;
    Header::decode(&bytes)
}

/// The method and payload that follow a header, as far as they have arrived.
pub(crate) struct Body {
    header: Header,
    bytes: Limit<Vec<u8>>,
}

impl Body {
    pub fn new(header: Header) -> Self {
        let len = usize::from(header.method_bytes) + header.payload_bytes();
        Self { header, bytes: Vec::with_capacity(len).limit(len) }
    }

    pub fn filled_bytes(&self) -> usize {
        self.bytes.get_ref().len()
    }

    pub fn is_full(&self) -> bool {
        !self.bytes.has_remaining_mut()
    }

    /// Reads the rest, and tells `on_progress` of each lot of bytes. Cancelling this loses no bytes.
    pub async fn fill(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        mut on_progress: impl FnMut(usize),
    ) -> io::Result<()> {
        while !self.is_full() {
            on_progress(self.read_some(stream).await?);
        }
        Ok(())
    }

    /// Returns how many bytes came. Cancelling this loses none.
    pub async fn read_some(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<usize> {
        let is_bulk_request =
            self.header.kind == Kind::Request && Lane::of(self.header.bulk_bytes()) == Lane::Bulk;
        let limit = if is_bulk_request { BULK_STALL_LIMIT } else { STALL_LIMIT };
        let before = self.filled_bytes();
        advance(limit, stream.read_buf(&mut self.bytes)).await?;
        Ok(self.filled_bytes() - before)
    }

    /// Call it once the body is filled.
    pub fn split(self) -> (Bytes, Payload) {
        let mut bulk = Bytes::from(self.bytes.into_inner());
        let method = bulk.split_to(self.header.method_bytes.into());
        let head = bulk.split_to(self.header.head_bytes as usize);
        (method, Payload { head, bulk })
    }
}

pub(crate) async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    header: Header,
    on_progress: impl Fn(usize),
) -> io::Result<(Bytes, Payload)> {
    let mut body = Body::new(header);
    body.fill(stream, on_progress).await?;
    Ok(body.split())
}

pub(crate) struct FrameWriter<W> {
    stream: W,
    stall_limit: Duration,
    gathered: Vec<u8>,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(stream: W, stall_limit: Duration) -> Self {
        Self { stream, stall_limit, gathered: Vec::new() }
    }

    /// The frame may wait for the next [`FrameWriter::flush`]. Its payload is at most [`Payload::MAX_BYTES`].
    pub async fn write(&mut self, kind: Kind, call: u64, method: &str, payload: Payload) -> io::Result<()> {
        let header = Header {
            kind,
            call,
            method_bytes: method.len().try_into().expect("method names are short"),
            head_bytes: payload.head.len() as u32,
            bulk_bytes: payload.bulk.len() as u32,
        };
        header.encode(&mut self.gathered);
        self.gathered.extend(method.as_bytes());
        let payload = payload.head.chain(payload.bulk);
        if self.gathered.len() + payload.remaining() > GATHER_BYTES {
            return self.write_gathered(payload).await;
        }
        self.gathered.put(payload);
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.write_gathered(Bytes::new()).await?;
        timeout(self.stall_limit, self.stream.flush()).await?
    }

    async fn write_gathered(&mut self, then: impl Buf) -> io::Result<()> {
        let mut bytes = Buf::chain(&self.gathered[..], then);
        while bytes.has_remaining() {
            advance(self.stall_limit, self.stream.write_buf(&mut bytes)).await?;
        }
        self.gathered.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn block_on<T>(work: impl Future<Output = T>) -> T {
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(work)
    }

    fn encode(method: &str, payload: Payload) -> Vec<u8> {
        let mut writer = FrameWriter::new(Vec::new(), STALL_LIMIT);
        block_on(async { writer.write(Kind::Request, 7, method, payload).await.and(writer.flush().await) })
            .unwrap();
        writer.stream
    }

    fn decode(mut bytes: &[u8]) -> io::Result<(Bytes, Payload)> {
        block_on(async {
            let header = read_header(&mut bytes).await?;
            read_body(&mut bytes, header, |_| {}).await
        })
    }

    #[test]
    fn the_layout_is_fixed() {
        let frame = encode("m", Payload { head: "hh".into(), bulk: "bbb".into() });
        assert_eq!(frame, b"\x01\x07\0\0\0\0\0\0\0\x01\x02\0\0\0\x03\0\0\0mhhbbb");
    }

    proptest! {
        #[test]
        fn a_frame_is_read_back_whole_or_not_at_all(head: Vec<u8>, len in 0..40_000usize, cut: prop::sample::Index) {
            let frame = encode("method", Payload { head: head.clone().into(), bulk: vec![9; len].into() });
            let (method, payload) = decode(&frame).unwrap();
            assert!(method == "method" && payload.head == head && payload.bulk == vec![9; len]);
            assert!(decode(&frame[..cut.index(frame.len())]).is_err());
        }

        #[test]
        fn no_header_asks_for_more_than_the_limit(kind in 0..7u8, mut bytes: [u8; Header::BYTES], shift in 0..8u32) {
            (bytes[0], bytes[13], bytes[17]) = (kind, bytes[13] >> shift, bytes[17] >> shift);
            assert!(Header::decode(&bytes).map_or(0, |header| header.payload_bytes()) <= Payload::MAX_BYTES);
        }
    }
}
