//! Tasks, blocking work, randomness and the wall clock.

use std::{
    future::Future,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{Result, Timestamp};
use futures::{
    FutureExt,
    future::{AbortHandle, Abortable, BoxFuture},
};
use tokio::sync::{Semaphore, oneshot};

use crate::{Endpoint, Intake, Network, Payload, Rpc, rpc};

/// What a process runs on.
pub trait Runtime: Send + Sync {
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// See [`Env::in_place`].
    fn in_place(&self, work: &mut dyn FnMut()) {
        work()
    }
    fn wall_clock(&self) -> Timestamp;
    /// Unpredictable in production; seeded in the simulator.
    fn random(&self) -> u64;
    fn cores(&self) -> usize;
    /// See [`Env::spare_memory`].
    fn spare_bytes(&self) -> usize {
        0
    }
    /// What all of the process's threads have used so far.
    fn processor_time(&self) -> Duration {
        Duration::ZERO
    }
    /// See [`Env::step`].
    fn step(&self, name: &'static str) -> BoxFuture<'static, ()>;
}

/// A task that is polled and dropped [in place](Env::in_place).
struct Heavy<T> {
    env: Env,
    task: Option<BoxFuture<'static, T>>,
}

impl<T> Future for Heavy<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Self { env, task } = self.get_mut();
        env.in_place(|| task.as_mut().expect("only dropping takes it").poll_unpin(context))
    }
}

impl<T> Drop for Heavy<T> {
    fn drop(&mut self) {
        self.env.in_place(|| self.task = None);
    }
}

/// One process's handle on the world. Cheap to clone.
#[derive(Clone)]
pub struct Env {
    runtime: Arc<dyn Runtime>,
    network: Arc<dyn Network>,
    cores: Arc<Semaphore>,
    spare_memory: Arc<Semaphore>,
    bytes_received: Arc<AtomicU64>,
}

impl Env {
    pub fn new(runtime: Arc<dyn Runtime>, network: Arc<dyn Network>) -> Self {
        let cores = Arc::new(Semaphore::new(runtime.cores()));
        let spare_memory = Arc::new(Semaphore::new(runtime.spare_bytes()));
        Self { runtime, network, cores, spare_memory, bytes_received: Arc::default() }
    }

    /// Starts a task that ends when its handle is dropped, unless it is detached.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (send, result) = oneshot::channel();
        let (abort, registration) = AbortHandle::new_pair();
        self.runtime
            .spawn(Box::pin(Abortable::new(task.map(|value| send.send(value)), registration).map(drop)));
        Task { result, abort: Some(abort) }
    }

    /// Like [`Env::spawn`], for a task that may compute for long between two waits, as over a whole view of the ledger.
    pub fn spawn_heavy<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.spawn(Heavy { env: self.clone(), task: Some(task.boxed()) })
    }

    /// Runs long work on this thread, and has another thread take over its other tasks meanwhile. Otherwise they would all
    /// wait, and so might every socket, since idle threads don't watch those.
    pub fn in_place<T>(&self, work: impl FnOnce() -> T) -> T {
        let (mut work, mut outcome) = (Some(work), None);
        self.runtime.in_place(&mut || outcome = work.take().map(|work| work()));
        outcome.expect("a runtime runs it once")
    }

    /// Runs work that waits for a disk. It starts at once, and finishes even if the handle is dropped.
    pub fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Task<T> {
        let (send, result) = oneshot::channel();
        self.runtime.spawn_blocking(Box::new(move || drop(send.send(work()))));
        Task { result, abort: None }
    }

    /// Runs work that keeps a core busy, at most one piece for each core.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let core = self.cores.clone().acquire_owned().await;
        self.blocking(move || {
            let _core = core;
            work()
        })
        .await
    }

    pub fn wall_clock(&self) -> Timestamp {
        self.runtime.wall_clock()
    }

    pub fn random(&self) -> u64 {
        self.runtime.random()
    }

    pub fn processor_time(&self) -> Duration {
        self.runtime.processor_time()
    }

    pub fn cores(&self) -> usize {
        self.runtime.cores()
    }

    /// Memory that all of the process's backups and restores may borrow while they wait for the nodes: a permit for each free byte, and
    /// how many there are in all.
    pub fn spare_memory(&self) -> (Arc<Semaphore>, usize) {
        (self.spare_memory.clone(), self.runtime.spare_bytes())
    }

    /// Marks the point just after a durable step, such as `"collect.condemned"`, where tests stop or kill
    /// the process. It does nothing in a release build.
    pub async fn step(&self, name: &'static str) {
        self.runtime.step(name).await;
    }

    pub async fn call<R: Rpc>(&self, to: &Endpoint, request: &R) -> Result<R::Reply> {
        Ok(self.call_bulk(to, request, Bytes::new()).await?.0)
    }

    /// A call with bulk bytes beside the request and the reply. They are never copied into a message.
    pub async fn call_bulk<R: Rpc>(
        &self,
        to: &Endpoint,
        request: &R,
        bulk: Bytes,
    ) -> Result<(R::Reply, Bytes)> {
        let head = rpc::encode::<R>(request);
        let reply = self.network.call(to, R::METHOD, Payload { head, bulk }).await?;
        self.bytes_received.fetch_add(reply.size() as u64, Relaxed);
        Ok((rpc::decode::<R, _>(&reply.head)?, reply.bulk))
    }

    pub fn network(&self) -> &dyn Network {
        &*self.network
    }

    pub fn intake(&self) -> Intake {
        self.network.intake()
    }

    /// In the replies to all calls so far.
    pub fn bytes_received(&self) -> u64 {
        self.bytes_received.load(Relaxed)
    }
}

/// A running task. Await it for its result.
#[must_use = "a task ends when its handle is dropped"]
pub struct Task<T> {
    result: oneshot::Receiver<T>,
    abort: Option<AbortHandle>,
}

impl<T> Task<T> {
    /// Lets the task run on by itself.
    pub fn detach(mut self) {
        self.abort = None;
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        // A task vanishes only with its process (a panic aborts it), so the waiter is about to go too.
        match self.result.poll_unpin(cx) {
            Poll::Ready(Ok(value)) => Poll::Ready(value),
            Poll::Ready(Err(_)) => {
                let (never, result) = oneshot::channel();
                std::mem::forget(never);
                self.result = result;
                Poll::Pending
            }
            Poll::Pending => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(abort) = &self.abort {
            abort.abort();
        }
    }
}
