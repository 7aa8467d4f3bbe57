//! Answering a connection's requests, many at once and in any order.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use cairn_core::{Result, ensure, error};
use tokio::{
    io::{self, AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
    time::timeout,
};
use zerocopy::{FromZeros, IntoBytes};

use super::{
    Export,
    handshake::{ALLOCATION_ID, Terms},
};
use crate::protocol::{
    Descriptor, MAX_PAYLOAD_BYTES, Request, SimpleReply, StructuredReply, command, context, errno, magic,
    reply,
};

/// What the shortest request counts for among the bytes in flight. So a connection has 128 under way at most.
const LEAST_REQUEST_BYTES: u32 = 256 << 10;
/// A connection may have this much in flight whatever the others hold, so clients that stall don't stop a guest.
const RESERVED_BYTES: usize = 2 << 20;
/// How long a client may take over the rest of a request, or over one reply. Between requests it may rest for ever.
const PATIENCE: Duration = Duration::from_secs(60);
/// A block status ends early after so many ranges, and the client asks for the rest.
const MAX_DESCRIPTORS: usize = 1024;
/// QEMU drops the connection after an error that takes over 1,000 bytes.
const MAX_MESSAGE_BYTES: usize = 900;

enum Answer {
    Done,
    Data(Bytes),
    Status(Vec<Descriptor>),
    Refusal(u32, String),
}

struct Reply {
    head: Bytes,
    body: Bytes,
    _room: [OwnedSemaphorePermit; 2],
}

/// `shared_room` bounds the bytes that are in flight on all connections, beyond what is reserved for each.
pub async fn serve(
    mut from: impl AsyncBufRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    export: Arc<impl Export>,
    terms: Terms,
    shared_room: Arc<Semaphore>,
) -> Result<()> {
    let ((send, mut replies), mut tasks) = (mpsc::unbounded_channel(), JoinSet::new());
    let own_room = Arc::new(Semaphore::new(MAX_PAYLOAD_BYTES as usize));
    let reserved_room = Arc::new(Semaphore::new(RESERVED_BYTES));
    let receiving = async {
        while let Some(request) = next_request(&mut from).await? {
            let bytes = if request.command == command::READ { request.len.get() } else { 0 };
            let take = async |room: Arc<Semaphore>| {
                let taken =
                    room.acquire_many_owned(bytes.clamp(LEAST_REQUEST_BYTES, MAX_PAYLOAD_BYTES)).await;
                taken.expect("it is never closed")
            };
            let own = take(own_room.clone()).await;
            let _room = tokio::select! {
                biased;
                reserved = take(reserved_room.clone()) => [own, reserved],
                shared = take(shared_room.clone()) => [own, shared],
            };
            let (export, send) = (export.clone(), send.clone());
            while tasks.try_join_next().is_some() {}
            tasks.spawn(async move {
                let (head, body) = encode(answer(&*export, terms, request).await, terms, request);
                let _ = send.send(Reply { head: head.into(), body, _room });
            });
        }
        // The replies that are under way are still sent.
        drop(send);
        Result::<()>::Ok(())
    };
    let sending = async {
        while let Some(Reply { head, body, _room }) = replies.recv().await {
            let sent = timeout(PATIENCE, to.write_all_buf(&mut Buf::chain(head, body))).await;
            sent.map_err(|_| error!(Unavailable, "it has left a reply unread for {PATIENCE:?}"))??;
        }
        Ok(())
    };
    tokio::try_join!(receiving, sending).map(drop)
}

/// `None` once the client has ended the session.
async fn next_request(from: &mut (impl AsyncBufRead + Unpin)) -> Result<Option<Request>> {
    if from.fill_buf().await?.is_empty() {
        return Ok(None);
    }
    let rest = async {
        let mut request = Request::new_zeroed();
        from.read_exact(request.as_mut_bytes()).await?;
        ensure!(request.magic == magic::REQUEST, Invalid, "it sent something else than a request");
        if request.command == command::WRITE {
            ensure!(request.len <= MAX_PAYLOAD_BYTES, Invalid, "it sent a write of {} bytes", request.len);
            io::copy_buf(&mut from.take(request.len.get().into()), &mut io::sink()).await?;
        }
        Ok((request.command != command::DISC).then_some(request))
    };
    timeout(PATIENCE, rest)
        .await
        .map_err(|_| error!(Unavailable, "it has left a request unfinished for {PATIENCE:?}"))?
}

async fn answer(export: &impl Export, terms: Terms, request: Request) -> Answer {
    let (offset, len) = (request.offset.get(), request.len.get());
    let refuse = |errno, message: &str| Answer::Refusal(errno, message.into());
    let end = offset.checked_add(len.into()).filter(|&end| end <= export.size());
    let answered = match (request.command.get(), end) {
        (command::WRITE | command::TRIM | command::WRITE_ZEROES, _) => {
            return refuse(errno::EPERM, "this export is read-only");
        }
        (command::READ | command::BLOCK_STATUS, None) => {
            return refuse(errno::EINVAL, "that range goes past the export's end");
        }
        (command::READ, _) if len > MAX_PAYLOAD_BYTES => {
            return refuse(errno::EINVAL, "read at most 32 MiB at once");
        }
        (command::READ, _) if len == 0 => return Answer::Done,
        (command::FLUSH, _) => return Answer::Done,
        (command::READ, _) => export.read(offset, len).await.map(Answer::Data),
        (command::BLOCK_STATUS, Some(end)) if terms.has_allocation && len > 0 => {
            let most = if request.flags.get() & command::FLAG_REQ_ONE == 0 { MAX_DESCRIPTORS } else { 1 };
            describe(export, offset..end, most).await.map(Answer::Status)
        }
        _ => return refuse(errno::EINVAL, "that command is unknown, empty, or wasn't negotiated"),
    };
    answered.unwrap_or_else(|error| {
        tracing::error!("can't read {len} bytes at offset {offset}: {error}");
        refuse(errno::EIO, &error.to_string())
    })
}

/// The first holes and stretches of data in `range`.
async fn describe(
    export: &impl Export,
    Range { mut start, end }: Range<u64>,
    most: usize,
) -> Result<Vec<Descriptor>> {
    let (mut descriptors, mut is_hole) = (Vec::new(), true);
    while start < end && descriptors.len() < most {
        let next = export.seek(start..end, !is_hole).await?.unwrap_or(end);
        if next > start {
            let flags = if is_hole { context::STATE_HOLE | context::STATE_ZERO } else { 0 };
            descriptors.push(Descriptor { len: ((next - start) as u32).into(), flags: flags.into() });
        }
        (start, is_hole) = (next, !is_hole);
    }
    Ok(descriptors)
}

/// A reply's head, and the data that follows it.
fn encode(answer: Answer, terms: Terms, Request { cookie, offset, .. }: Request) -> (Vec<u8>, Bytes) {
    if !terms.has_structured_replies {
        let (error, body) = match answer {
            Answer::Data(bytes) => (0, bytes),
            Answer::Refusal(errno, _) => (errno, Bytes::new()),
            Answer::Done | Answer::Status(_) => (0, Bytes::new()),
        };
        let head = SimpleReply { magic: magic::SIMPLE_REPLY.into(), error: error.into(), cookie };
        return (head.as_bytes().into(), body);
    }
    let (kind, fields, body) = match answer {
        Answer::Done => (reply::NONE, Vec::new(), Bytes::new()),
        Answer::Data(bytes) => (reply::OFFSET_DATA, offset.as_bytes().into(), bytes),
        Answer::Status(descriptors) => (
            reply::BLOCK_STATUS,
            ALLOCATION_ID.to_be_bytes().into(),
            Bytes::copy_from_slice(descriptors.as_bytes()),
        ),
        Answer::Refusal(errno, mut message) => {
            message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
            let fields = [&errno.to_be_bytes()[..], &(message.len() as u16).to_be_bytes()].concat();
            (reply::ERROR, fields, message.into())
        }
    };
    let head = StructuredReply {
        magic: magic::STRUCTURED_REPLY.into(),
        flags: reply::FLAG_DONE.into(),
        kind: kind.into(),
        cookie,
        len: ((fields.len() + body.len()) as u32).into(),
    };
    ([head.as_bytes(), &fields].concat(), body)
}
