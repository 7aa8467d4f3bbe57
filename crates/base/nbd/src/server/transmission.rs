//! Answering a connection's requests, many at once and in any order.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use cairn_core::{Result, ensure, error};
use tokio::{
    io::{self, AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{sleep, timeout},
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
const RESERVED_BYTES: u32 = 2 << 20;
/// A larger read that has waited this long for shared room is answered in pieces of that size.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(1);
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

enum Reply {
    /// Its head, and the data that follows it.
    Whole((Vec<u8>, Bytes)),
    InPieces(Request),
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
    let reserved_room = Arc::new(Semaphore::new(RESERVED_BYTES as usize));
    let receiving = async {
        while let Some(request) = next_request(&mut from).await? {
            let bytes = if request.command == command::READ { request.len.get() } else { 0 };
            let bytes = bytes.clamp(LEAST_REQUEST_BYTES, MAX_PAYLOAD_BYTES);
            let take = async |room: Arc<Semaphore>, bytes| {
                room.acquire_many_owned(bytes).await.expect("it is never closed")
            };
            let own = take(own_room.clone(), bytes).await;
            let reserve = async {
                if bytes > RESERVED_BYTES {
                    sleep(WAIT_FOR_ROOM).await;
                }
                take(reserved_room.clone(), bytes.min(RESERVED_BYTES)).await
            };
            let room = tokio::select! {
                biased;
                reserved = reserve => [own, reserved],
                shared = take(shared_room.clone(), bytes) => [own, shared],
            };
            let is_too_large = room[1].num_permits() < bytes as usize && is_valid_read(&*export, request);
            let (export, send) = (export.clone(), send.clone());
            while tasks.try_join_next().is_some() {}
            tasks.spawn(async move {
                let reply = match is_too_large {
                    true => Reply::InPieces(request),
                    false => {
                        Reply::Whole(encode(answer(&*export, terms, request).await, terms, request, true))
                    }
                };
                let _ = send.send((reply, room));
            });
        }
        // The replies that are under way are still sent.
        drop(send);
        Result::<()>::Ok(())
    };
    let sending = async {
        while let Some((reply, _room)) = replies.recv().await {
            match reply {
                Reply::Whole(reply) => write(&mut to, reply).await?,
                Reply::InPieces(request) => write_in_pieces(&mut to, &*export, terms, request).await?,
            }
        }
        Ok(())
    };
    tokio::try_join!(receiving, sending).map(drop)
}

async fn write(to: &mut (impl AsyncWrite + Unpin), (head, body): (Vec<u8>, Bytes)) -> Result<()> {
    let sent = timeout(PATIENCE, to.write_all_buf(&mut Buf::chain(&head[..], body))).await;
    Ok(sent.map_err(|_| error!(Unavailable, "it has left a reply unread for {PATIENCE:?}"))??)
}

fn is_valid_read(export: &impl Export, Request { offset, len, .. }: Request) -> bool {
    len <= MAX_PAYLOAD_BYTES
        && offset.get().checked_add(len.get().into()).is_some_and(|end| end <= export.size())
}

/// Reads each piece once the one before it has been sent.
async fn write_in_pieces(
    to: &mut (impl AsyncWrite + Unpin),
    export: &impl Export,
    terms: Terms,
    whole: Request,
) -> Result<()> {
    for start in (0..whole.len.get()).step_by(RESERVED_BYTES as usize) {
        let (offset, rest) = (whole.offset + u64::from(start), whole.len.get() - start);
        let piece = Request { offset, len: rest.min(RESERVED_BYTES).into(), ..whole };
        let answer = answer(export, terms, piece).await;
        let is_last = rest <= RESERVED_BYTES || matches!(answer, Answer::Refusal(..));
        // A simple reply has one head, so the protocol leaves only the connection's end to tell of a later error.
        let reply = match (answer, start == 0 || terms.has_structured_replies) {
            (Answer::Data(bytes), false) => (Vec::new(), bytes),
            (Answer::Refusal(_, cause), false) => return Err(error!(Io, "a read failed midway: {cause}")),
            (answer, _) => encode(answer, terms, piece, is_last),
        };
        write(to, reply).await?;
        if is_last {
            break;
        }
    }
    Ok(())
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
fn encode(
    answer: Answer,
    terms: Terms,
    Request { cookie, offset, .. }: Request,
    is_last: bool,
) -> (Vec<u8>, Bytes) {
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
        flags: if is_last { reply::FLAG_DONE } else { 0 }.into(),
        kind: kind.into(),
        cookie,
        len: ((fields.len() + body.len()) as u32).into(),
    };
    ([head.as_bytes(), &fields].concat(), body)
}
