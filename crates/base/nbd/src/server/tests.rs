//! Clients that are old, hasty or broken. The command's tests use QEMU and libnbd.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    task::JoinHandle,
    time::Instant,
};
use zerocopy::{FromBytes, IntoBytes};

use super::*;
use crate::protocol::{
    OptionReply, OptionRequest, Request, SimpleReply, StructuredReply, command, errno, magic, option,
    option_reply, reply,
};

const SIZE: u64 = 1 << 40;
const DAMAGED_OFFSET: u64 = 77;
const FAR_DAMAGED_OFFSET: u64 = 1 << 30;
const READ_TIME: Duration = Duration::from_secs(1);

/// Each read gives its offset's lowest byte.
#[derive(Default)]
struct Slow {
    read_bytes: AtomicU64,
}

impl Export for Slow {
    fn name(&self) -> &str {
        "disk"
    }

    fn size(&self) -> u64 {
        SIZE
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Bytes> {
        self.read_bytes.fetch_add(len.into(), Relaxed);
        sleep(READ_TIME).await;
        cairn_core::ensure!(![DAMAGED_OFFSET, FAR_DAMAGED_OFFSET].contains(&offset), Corrupt, "damaged");
        Ok(vec![offset as u8; len as usize].into())
    }

    async fn seek(&self, range: Range<u64>, wants_hole: bool) -> Result<Option<u64>> {
        Ok((!wants_hole).then_some(range.start))
    }
}

struct Client {
    stream: DuplexStream,
    export: Arc<Slow>,
    server: JoinHandle<Result<()>>,
}

fn option_of(option: u32, len: u32, data: &[u8]) -> Vec<u8> {
    [OptionRequest { magic: magic::OPTION.into(), option: option.into(), len: len.into() }.as_bytes(), data]
        .concat()
}

/// Its offset is also its cookie.
fn request_of(command: u16, offset: u64, len: u32) -> Vec<u8> {
    let (magic, command, offset) = (magic::REQUEST.into(), command.into(), offset.into());
    Request { magic, flags: 0.into(), command, cookie: offset, offset, len: len.into() }.as_bytes().into()
}

impl Client {
    async fn greeted() -> Self {
        Self::sharing(Semaphore::new(ALL_IN_FLIGHT_BYTES).into()).await
    }

    async fn sharing(room: Arc<Semaphore>) -> Self {
        let ((stream, other), export) = (tokio::io::duplex(64 << 10), Arc::<Slow>::default());
        let (from, to) = tokio::io::split(other);
        let mut client =
            Self { stream, server: tokio::spawn(converse(from, to, export.clone(), room)), export };
        client.receive::<[u8; 18]>().await;
        client.send(&3u32.to_be_bytes()).await;
        client
    }

    async fn transmitting() -> Self {
        Self::greeted().await.choose_export().await
    }

    /// It uses the oldest option, and so gets simple replies.
    async fn choose_export(mut self) -> Self {
        self.send(&option_of(option::EXPORT_NAME, 4, b"disk")).await;
        assert_eq!(self.receive::<[u8; 10]>().await[..8], SIZE.to_be_bytes());
        self
    }

    async fn send(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    async fn receive<T: FromBytes + IntoBytes>(&mut self) -> T {
        let mut frame = T::new_zeroed();
        self.stream.read_exact(frame.as_mut_bytes()).await.unwrap();
        frame
    }

    async fn expect_end(self, cause: &str) {
        let error = timeout(Duration::from_secs(100), self.server).await.unwrap().unwrap().unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hundred_reads_wait_together_and_are_answered_though_the_client_has_said_goodbye() {
    let (mut client, began) = (Client::transmitting().await, Instant::now());
    client.send(&Vec::from_iter((100..200).flat_map(|offset| request_of(command::READ, offset, 3)))).await;
    client.send(&request_of(command::DISC, 0, 0)).await;
    for _ in 0..100 {
        let cookie = client.receive::<SimpleReply>().await.cookie.get();
        assert_eq!(client.receive::<[u8; 3]>().await, [cookie as u8; 3]);
    }
    assert!(began.elapsed() < 2 * READ_TIME);
    client.server.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_wrong_request_gets_an_error_and_the_connection_goes_on() {
    let mut client = Client::transmitting().await;
    for (request, expected) in [
        ([request_of(command::WRITE, 0, 5000), vec![1; 5000]].concat(), errno::EPERM),
        (request_of(command::TRIM, 0, 1), errno::EPERM),
        (request_of(command::READ, SIZE - 1, 2), errno::EINVAL),
        (request_of(command::READ, u64::MAX, 2), errno::EINVAL),
        (request_of(command::READ, 0, u32::MAX), errno::EINVAL),
        (request_of(command::BLOCK_STATUS, 0, 1), errno::EINVAL),
        (request_of(999, 0, 1), errno::EINVAL),
        (request_of(command::READ, DAMAGED_OFFSET, 1), errno::EIO),
        (request_of(command::READ, SIZE - 1, 1), 0),
    ] {
        client.send(&request).await;
        assert_eq!(client.receive::<SimpleReply>().await.error, expected);
    }
    assert_eq!(client.receive::<u8>().await, 0xff);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_option_is_refused_and_the_handshake_goes_on() {
    let mut client = Client::greeted().await;
    for (option, data, expected) in [
        (option::STARTTLS, &b""[..], option_reply::ERR_UNSUP),
        (option::GO, b"\0\0\0\x05other\0\0", option_reply::ERR_UNKNOWN),
        (option::GO, b"\xff\xff\xff\xffdisk", option_reply::ERR_INVALID),
        (option::GO, b"\0\0\0\0\0\x02\0", option_reply::ERR_INVALID),
        (option::SET_META_CONTEXT, b"\0\0\0\0\0\0\0\0", option_reply::ERR_INVALID),
        (option::LIST_META_CONTEXT, b"\0\0\0\0\xff\xff\xff\xff", option_reply::ERR_INVALID),
        (option::STRUCTURED_REPLY, b"", option_reply::ACK),
    ] {
        client.send(&option_of(option, data.len() as u32, data)).await;
        let reply = client.receive::<OptionReply>().await;
        client.stream.read_exact(&mut vec![0; reply.len.get() as usize]).await.unwrap();
        assert_eq!(reply.kind, expected, "{data:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stalls_or_sends_nonsense_is_dropped_with_the_reason() {
    for (is_transmitting, bytes, cause) in [
        (false, Vec::new(), "handshake took"),
        (false, vec![7; 16], "else than an option"),
        (false, option_of(option::GO, u32::MAX, b""), "an option of 4294967295 bytes"),
        (false, option_of(option::EXPORT_NAME, 5, b"other"), "another export"),
        (true, vec![7; 28], "else than a request"),
        (true, vec![7; 27], "request unfinished"),
        (true, request_of(command::WRITE, 0, 1), "request unfinished"),
        (true, request_of(command::WRITE, 0, u32::MAX), "a write of"),
    ] {
        let mut client = if is_transmitting { Client::transmitting().await } else { Client::greeted().await };
        client.send(&bytes).await;
        client.expect_end(cause).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_may_rest_but_one_that_never_reads_takes_bounded_memory_and_time() {
    let mut client = Client::transmitting().await;
    sleep(Duration::from_secs(86_400)).await;
    client.send(&request_of(command::READ, 0, 1 << 20).repeat(1000)).await;
    let export = client.export.clone();
    client.expect_end("reply unread").await;
    assert_eq!(export.read_bytes.load(Relaxed), u64::from(MAX_PAYLOAD_BYTES));
}

#[tokio::test(start_paused = true)]
async fn clients_that_have_stopped_reading_hold_up_no_other() {
    let (room, mut stalled) = (Arc::new(Semaphore::new(ALL_IN_FLIGHT_BYTES)), Vec::new());
    for _ in 0..4 {
        let mut client = Client::sharing(room.clone()).await.choose_export().await;
        client.send(&request_of(command::READ, 0, 1 << 20).repeat(100)).await;
        stalled.push(client);
    }
    sleep(2 * READ_TIME).await;
    let mut guest = Client::sharing(room).await.choose_export().await;
    guest.send(&request_of(command::READ, 5, 1).repeat(20)).await;
    for _ in 0..20 {
        assert_eq!((guest.receive::<SimpleReply>().await.error.get(), guest.receive::<u8>().await), (0, 5));
    }
    assert!(!stalled.iter().any(|client| client.server.is_finished()), "it waited until others were dropped");
}

#[tokio::test(start_paused = true)]
async fn a_large_read_comes_in_pieces_while_others_hold_the_shared_room() {
    let (len, began) = (5 << 20, Instant::now());
    let mut simple = Client::sharing(Semaphore::new(0).into()).await.choose_export().await;
    simple.send(&[DAMAGED_OFFSET, 5].map(|offset| request_of(command::READ, offset, len)).concat()).await;
    let mut bytes = vec![0; len as usize];
    let answered = async {
        assert_eq!(simple.receive::<SimpleReply>().await.error, errno::EIO);
        assert_eq!(simple.receive::<SimpleReply>().await.error, 0);
        simple.stream.read_exact(&mut bytes).await.unwrap();
    };
    timeout(20 * READ_TIME, answered).await.expect("it waits for the others");
    assert!(bytes.iter().all(|&byte| byte == 5) && began.elapsed() < 20 * READ_TIME);
    // A simple reply can't tell of an error once its data has begun.
    simple.send(&request_of(command::READ, FAR_DAMAGED_OFFSET - (2 << 20), len)).await;
    simple.stream.read_to_end(&mut bytes).await.unwrap();
    simple.expect_end("damaged").await;

    let mut client = Client::sharing(Semaphore::new(0).into()).await;
    client.send(&option_of(option::STRUCTURED_REPLY, 0, b"")).await;
    client.receive::<OptionReply>().await;
    let mut client = client.choose_export().await;
    for (start, last) in [(5, reply::OFFSET_DATA), (FAR_DAMAGED_OFFSET - (4 << 20), reply::ERROR)] {
        client.send(&request_of(command::READ, start, len)).await;
        for (piece, kind) in [(0, reply::OFFSET_DATA), (1, reply::OFFSET_DATA), (2, last)] {
            let head = client.receive::<StructuredReply>().await;
            assert_eq!((head.kind.get(), head.flags == reply::FLAG_DONE), (kind, piece == 2));
            let mut body = vec![0; head.len.get() as usize];
            client.stream.read_exact(&mut body).await.unwrap();
            assert!(kind == reply::ERROR || body[..8] == (start + (piece << 21)).to_be_bytes());
        }
    }
}
