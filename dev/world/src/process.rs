//! A simulated process: tasks that are paused and killed together.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    panic::AssertUnwindSafe,
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use cairn_core::{Principal, Result, Timestamp};
use cairn_env::{Disk, Endpoint, Env, Handler, Network, Payload, Runtime};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{task::AbortHandle, time::Instant};
use tracing::{Instrument, Span};

use crate::{Dice, Drive, World, network};

/// Every world begins on 1 January 2027.
const DAWN_MILLIS: u64 = 1_798_761_600_000;
const CORES: usize = 2;

#[derive(Default)]
struct State {
    crashed: bool,
    has_lost_power: bool,
    /// While paused, the tasks that have been held back.
    paused: Option<Vec<Waker>>,
    tasks: BTreeMap<u64, AbortHandle>,
    tasks_started: u64,
    handler: Option<Arc<dyn Handler>>,
    drives: Vec<Drive>,
    clock_skew_millis: i64,
    work_delay: Duration,
}

struct Shared {
    world: World,
    name: Arc<str>,
    principal: Principal,
    dice: Dice,
    span: Span,
    state: Mutex<State>,
}

/// One life of a process. Cheap to clone.
#[derive(Clone)]
pub struct Process(Arc<Shared>);

impl Process {
    pub const USUAL_WORK_DELAY: Duration = Duration::from_millis(1);

    pub(crate) fn new(world: World, name: &str, principal: Principal) -> Self {
        Self(Arc::new(Shared {
            dice: world.dice().fork(),
            world,
            name: name.into(),
            principal,
            span: tracing::error_span!(parent: None, "at", message = %name),
            state: Mutex::new(State { work_delay: Self::USUAL_WORK_DELAY, ..State::default() }),
        }))
    }

    pub fn name(&self) -> &Arc<str> {
        &self.0.name
    }

    pub fn principal(&self) -> Principal {
        self.0.principal
    }

    /// Where others call this process.
    pub fn endpoint(&self) -> Endpoint {
        let node = if let Principal::Node(node) = self.principal() { Some(node) } else { None };
        Endpoint { address: self.0.name.clone(), node }
    }

    /// Only tasks spawned through this are paused and killed with the process. The test itself may await
    /// calls made through it too.
    pub fn env(&self) -> Env {
        Env::new(Arc::new(self.clone()), Arc::new(self.clone()))
    }

    /// The drive's top folder, usable until this process dies.
    pub fn mount(&self, drive: &Drive) -> Arc<dyn Disk> {
        self.0.state.lock().drives.push(drive.clone());
        drive.mount()
    }

    /// Starts to answer calls.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        let _old = self.0.state.lock().handler.replace(handler);
    }

    /// Runs `task` in this process. The result is `None` if the process dies first.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let (send, result) = tokio::sync::oneshot::channel();
        self.spawn(Box::pin(task.map(|value| drop(send.send(value)))));
        result.map(Result::ok)
    }

    /// Like [`Process::run`], but as a program's `main`: its other tasks end with it.
    pub fn run_to_exit<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        main: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let process = self.clone();
        let exit = move |value| (!process.is_crashed()).then(|| process.crash()).map(|()| value);
        self.run(main.map(exit)).map(Option::flatten)
    }

    /// Like `SIGKILL`: no task runs again, and nothing that destructors do reaches a disk or the network.
    pub fn crash(&self) {
        let (tasks, drives, _handler) = {
            let mut state = self.0.state.lock();
            if std::mem::replace(&mut state.crashed, true) {
                return;
            }
            (std::mem::take(&mut state.tasks), state.drives.clone(), state.handler.take())
        };
        drives.iter().for_each(Drive::unmount);
        tasks.values().for_each(AbortHandle::abort);
    }

    /// Crashes, and loses what wasn't synced on the drives that it mounted. Calls to it fail, but not as refused.
    pub fn lose_power(&self) {
        self.0.state.lock().has_lost_power = true;
        self.crash();
        let drives = std::mem::take(&mut self.0.state.lock().drives);
        drives.iter().for_each(Drive::lose_power);
    }

    /// Like `SIGSTOP`. Its clocks run on, and requests wait for it.
    pub fn pause(&self) {
        self.0.state.lock().paused.get_or_insert_default();
    }

    pub fn resume(&self) {
        let held = self.0.state.lock().paused.take();
        held.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn is_crashed(&self) -> bool {
        self.0.state.lock().crashed
    }

    pub(crate) fn has_lost_power(&self) -> bool {
        self.0.state.lock().has_lost_power
    }

    pub fn is_paused(&self) -> bool {
        self.0.state.lock().paused.is_some()
    }

    /// Moves the wall clock forwards or backwards. Timers don't notice.
    pub fn jump_clock(&self, millis: i64) {
        self.0.state.lock().clock_skew_millis += millis;
    }

    /// Makes each piece of blocking work wait up to this long: a slow disk or a busy machine.
    pub fn set_work_delay(&self, most: Duration) {
        self.0.state.lock().work_delay = most;
    }

    pub(crate) fn world(&self) -> &World {
        &self.0.world
    }

    pub(crate) fn handler(&self) -> Option<Arc<dyn Handler>> {
        self.0.state.lock().handler.clone()
    }

    /// Whether the process may run now. If it is paused, `waker` is woken when it resumes.
    fn may_run(&self, waker: &Waker) -> bool {
        let mut state = self.0.state.lock();
        if let Some(held) = &mut state.paused {
            held.push(waker.clone());
        }
        !state.crashed && state.paused.is_none()
    }
}

impl Runtime for Process {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let mut state = self.0.state.lock();
        if state.crashed {
            return;
        }
        state.tasks_started += 1;
        let (process, number) = (self.clone(), state.tasks_started);
        drop(state);
        let supervised = async move {
            let gated = poll_fn(|cx| {
                process.world().count_poll(process.name());
                if process.may_run(cx.waker()) { task.poll_unpin(cx) } else { Poll::Pending }
            });
            // A process that died in mid-poll sees its disk fail, which no real one lives to see.
            if let Err(panic) = AssertUnwindSafe(gated).catch_unwind().await
                && !process.is_crashed()
            {
                let _ = process.world().0.panics.send(panic);
            }
            process.0.state.lock().tasks.remove(&number);
        };
        let abort = tokio::spawn(supervised.instrument(self.0.span.clone())).abort_handle();
        self.0.state.lock().tasks.insert(number, abort);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let (most, drives) = {
            let state = self.0.state.lock();
            (state.work_delay, state.drives.clone())
        };
        let backlog = drives.iter().filter_map(Drive::free_at).max().map(|free_at| free_at - Instant::now());
        let delay = self.0.dice.up_to(most) + backlog.unwrap_or_default();
        let work = move |()| match drives.iter().find_map(Drive::armed_hang) {
            Some(hang) => hang.run(work),
            None => work(),
        };
        self.spawn(Box::pin(network::wait(delay).map(work)));
    }

    fn wall_clock(&self) -> Timestamp {
        let true_millis = DAWN_MILLIS + self.world().elapsed().as_millis() as u64;
        Timestamp(true_millis.saturating_add_signed(self.0.state.lock().clock_skew_millis))
    }

    fn random(&self) -> u64 {
        self.0.dice.roll()
    }

    fn spare_bytes(&self) -> usize {
        64 << 20
    }

    fn cores(&self) -> usize {
        CORES
    }

    fn step(&self, name: &'static str) -> BoxFuture<'static, ()> {
        let process = self.clone();
        Box::pin(async move {
            process.world().reach_step(&process, name).await;
            // A hook may have paused or crashed the process, which must then go no further.
            poll_fn(|cx| if process.may_run(cx.waker()) { Poll::Ready(()) } else { Poll::Pending }).await;
        })
    }
}

impl Network for Process {
    /// Nothing in the simulator forges this.
    fn sign(&self, message: &[u8]) -> Option<Vec<u8>> {
        Some(cairn_core::envelope::encode(&(self.principal(), message)))
    }

    fn signer(&self, message: &[u8], proof: &[u8]) -> Option<Principal> {
        let (principal, signed): (_, Vec<u8>) = cairn_core::envelope::decode(proof, "a signature").ok()?;
        (signed == message).then_some(principal)
    }

    fn intake(&self) -> cairn_env::Intake {
        self.world().net().intake(self.name())
    }

    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        request: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        Box::pin(network::call(self.clone(), to.clone(), method, request))
    }
}
