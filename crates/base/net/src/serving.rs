//! The serving side of one connection: reads requests, runs each as a task, and writes the replies.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use cairn_core::{Principal, Result, error};
use cairn_env::{Handler, Intake, Payload, serving};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Notify, mpsc, watch},
    task::AbortHandle,
    time::{Instant, timeout},
};

use crate::{
    budget::{ConnectionBudget, Flow, Lane, PROMPT_FRAME, Reservation},
    delays::Trickle,
    frame::{self, ALIVE_INTERVAL, Body, FrameWriter, Header, Kind, PARKING_AFTER, RECEIPT, STALL_LIMIT},
    tls::Stream,
};

/// No new request is started while this much of the replies waits for the caller to read it.
const UNSENT_BYTES: usize = 16 << 20;

struct Outgoing {
    kind: Kind,
    call: u64,
    payload: Payload,
    exchange: Option<Arc<Exchange>>,
    made: Instant,
}

/// One request, and the memory that it holds until its reply is written.
struct Exchange {
    _request_room: Reservation,
    replies: Arc<Flow>,
    reply_room: Mutex<Option<Reservation>>,
}

impl serving::Exchange for Exchange {
    fn connection_age(&self) -> std::time::Duration {
        self.replies.opened.elapsed()
    }

    fn reserve_reply(&self, bytes: usize) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            // Handlers that waited for more room while they held some could all wait for each other.
            drop(self.reply_room.lock().take());
            let room = self.replies.reserve(Lane::of(bytes), bytes).await;
            *self.reply_room.lock() = Some(room);
        })
    }
}

/// Frames on their way to the writer. Each reply keeps its reservation until written, which bounds the queue.
#[derive(Clone)]
struct Outbox {
    frames: mpsc::UnboundedSender<Outgoing>,
    unsent_bytes: watch::Sender<usize>,
}

impl Outbox {
    fn reply(&self, call: u64, reply: Result<Payload>, exchange: Arc<Exchange>) {
        let failure = |error| (Kind::Failure, crate::failure::encode(&error));
        let (kind, payload) = match reply {
            Ok(payload) if payload.size() <= Payload::MAX_BYTES => (Kind::Reply, payload),
            Ok(payload) => failure(error!(Invalid, "a reply of {} bytes is too large", payload.size())),
            Err(error) => failure(error),
        };
        self.unsent_bytes.send_modify(|bytes| *bytes += payload.size());
        let _ = self.frames.send(Outgoing {
            kind,
            call,
            payload,
            exchange: Some(exchange),
            made: Instant::now(),
        });
    }
}

struct Serving {
    peer: Principal,
    handler: Arc<dyn Handler>,
    budget: ConnectionBudget,
    intake: Arc<Mutex<Intake>>,
    outbox: Outbox,
    /// The reader and the writer share one task, so a call is listed here before its reply is written.
    running: Mutex<FxHashMap<u64, AbortHandle>>,
    /// A frame is waiting for memory or is being read.
    receiving: AtomicBool,
    frames_read: AtomicU64,
    trickle: Trickle,
    /// A frame has arrived since we last wrote one.
    owes_answer: AtomicBool,
    arrived: Notify,
}

/// Serves until the connection breaks. Requests still running then are cancelled.
pub(crate) async fn serve(
    stream: Stream,
    peer: Principal,
    handler: Arc<dyn Handler>,
    budget: ConnectionBudget,
    intake: Arc<Mutex<Intake>>,
) -> io::Result<Infallible> {
    let (frames, queue) = mpsc::unbounded_channel();
    let serving = Serving {
        peer,
        handler,
        budget,
        intake,
        outbox: Outbox { frames, unsent_bytes: watch::Sender::new(0) },
        running: Mutex::default(),
        receiving: false.into(),
        frames_read: 0.into(),
        trickle: Trickle::default(),
        owes_answer: false.into(),
        arrived: Notify::new(),
    };
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        never = serving.show_life() => match never {},
        ended = serving.write_replies(writer, queue) => ended,
        ended = serving.read_requests(reader) => ended,
    }
}

impl Serving {
    async fn read_requests(&self, mut stream: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let mut unsent_bytes = self.outbox.unsent_bytes.subscribe();
        loop {
            self.receiving.store(false, Relaxed);
            let header = frame::read_header(&mut stream).await?;
            self.receiving.store(true, Relaxed);
            self.frames_read.fetch_add(1, Relaxed);
            self.owes_answer.store(true, Relaxed);
            self.arrived.notify_one();
            match header.kind {
                Kind::Request => {}
                Kind::Cancel => {
                    self.running.lock().remove(&header.call).inspect(|task| task.abort());
                    continue;
                }
                _ => return Err(frame::malformed("a reply to a server")),
            }
            drop(unsent_bytes.wait_for(|&bytes| bytes < UNSENT_BYTES).await);
            let (body, exchange) = self.receive(&mut stream, header).await?;
            let (method, request) = body.split();
            let (handler, peer, outbox) = (self.handler.clone(), self.peer, self.outbox.clone());
            let task = tokio::spawn(async move {
                let method = String::from_utf8_lossy(&method).into_owned();
                let handling = async { handler.handle(peer, &method, request).await };
                outbox.reply(header.call, serving::within(exchange.clone(), handling).await, exchange);
            });
            if let Some(earlier) = self.running.lock().insert(header.call, task.abort_handle()) {
                earlier.abort();
                return Err(frame::malformed("two requests with one number"));
            }
        }
    }

    /// Waits for room for a request, and reads it.
    async fn receive(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        header: Header,
    ) -> io::Result<(Body, Arc<Exchange>)> {
        let (ConnectionBudget { requests, replies, largest_request_bytes }, bytes) =
            (&self.budget, header.payload_bytes());
        if bytes > *largest_request_bytes {
            return Err(frame::malformed("an oversized request"));
        }
        let lane = Lane::of(header.bulk_bytes());
        let mut room = requests.reserve(lane, bytes).await;
        let (mut body, mut began) = (Body::new(header), Instant::now());
        let mut last_progress = began;
        let mut on_progress = |arrived_bytes: usize| {
            self.trickle.note_progress();
            if lane == Lane::Bulk {
                let (mut intake, now) = (self.intake.lock(), Instant::now());
                // A long gap is a host that was paused, or a wait for room, and says little of our link.
                intake.time += (now - std::mem::replace(&mut last_progress, now)).min(PROMPT_FRAME);
                intake.bytes += arrived_bytes as u64;
            }
        };
        while room.is_prompt() && !body.is_full() {
            if let Ok(filled) = timeout(PROMPT_FRAME / 4, body.fill(stream, &mut on_progress)).await {
                filled?;
            } else if began.elapsed() > PROMPT_FRAME.mul_f64(body.filled_bytes() as f64 / bytes as f64) {
                let paused = Instant::now();
                requests.demote(&mut room, body.filled_bytes()).await;
                began += paused.elapsed();
            }
        }
        while !body.is_full() {
            if let Ok(arrived) = timeout(PARKING_AFTER, body.read_some(stream)).await {
                on_progress(arrived?);
                continue;
            }
            let cost = (requests.park(&mut room, body.filled_bytes()))
                .ok_or_else(|| io::Error::other("its request has stalled, and so have too many others"))?;
            on_progress(body.read_some(stream).await?);
            requests.unpark(&mut room, cost).await;
        }
        self.trickle.note_end();
        requests.note_crossed(&room, began.elapsed());
        let exchange =
            Exchange { _request_room: room, replies: replies.clone(), reply_room: Mutex::default() };
        Ok((body, Arc::new(exchange)))
    }

    async fn write_replies(
        &self,
        stream: impl AsyncWrite + Unpin,
        mut queue: mpsc::UnboundedReceiver<Outgoing>,
    ) -> io::Result<Infallible> {
        let mut writer = FrameWriter::new(stream, STALL_LIMIT);
        loop {
            let outgoing = queue.recv().await.expect("the outbox holds a sender");
            let mut sent_bytes = 0;
            if outgoing.exchange.is_some() {
                self.running.lock().remove(&outgoing.call);
                sent_bytes = outgoing.payload.size();
            }
            self.owes_answer.store(false, Relaxed);
            writer.write(outgoing.kind, outgoing.call, "", outgoing.payload).await?;
            if let Some(room) = outgoing.exchange.and_then(|exchange| exchange.reply_room.lock().take()) {
                self.budget.replies.note_crossed(&room, outgoing.made.elapsed());
            }
            self.outbox.unsent_bytes.send_if_modified(|bytes| {
                *bytes -= sent_bytes;
                *bytes + sent_bytes >= UNSENT_BYTES
            });
            if queue.is_empty() {
                writer.flush().await?;
            }
        }
    }

    /// Speaks unasked while the caller waits. A ping would be stuck behind the requests that we aren't reading.
    async fn show_life(&self) -> Infallible {
        loop {
            self.arrived.notified().await;
            loop {
                tokio::time::sleep(ALIVE_INTERVAL).await;
                let is_busy = self.receiving.load(Relaxed) || !self.running.lock().is_empty();
                if !is_busy && !self.owes_answer.load(Relaxed) {
                    break;
                }
                let (kind, call, payload) = if self.receiving.load(Relaxed) {
                    (Kind::Alive, self.trickle.check().into(), Payload::default())
                } else {
                    let head = self.frames_read.load(Relaxed).to_le_bytes().to_vec().into();
                    (Kind::Reply, RECEIPT, Payload { head, ..Payload::default() })
                };
                let alive = Outgoing { kind, call, payload, exchange: None, made: Instant::now() };
                let _ = self.outbox.frames.send(alive);
            }
        }
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        self.running.get_mut().values().for_each(AbortHandle::abort);
    }
}
