//! One run: its runtime, its clock and its verdict.

use std::{
    any::Any,
    fmt,
    hash::{Hash, Hasher},
    panic::{self, AssertUnwindSafe},
    sync::Arc,
    time::Duration,
};

use cairn_core::Principal;
use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use tokio::{sync::mpsc, time::Instant};
use tracing_subscriber::{
    EnvFilter,
    fmt::{format::Writer, time::FormatTime},
    util::SubscriberInitExt,
};

use crate::{Dice, Drive, Net, Process, steps::Steps};

/// A run that reaches this much virtual time is waiting for something that will never happen.
const TIME_LIMIT: Duration = Duration::from_secs(100 * 24 * 3600);
/// Virtual time stands still while any task is runnable, so a busy loop would hang the run.
const MAX_POLLS_PER_INSTANT: u32 = 2_000_000;

pub(crate) struct Shared {
    dice: Dice,
    began: Instant,
    net: Net,
    pub steps: Steps,
    trace: Mutex<FxHasher>,
    polls: Mutex<(Instant, u32)>,
    pub panics: mpsc::UnboundedSender<Box<dyn Any + Send>>,
}

/// The handle on a run. Cheap to clone.
#[derive(Clone)]
pub struct World(pub(crate) Arc<Shared>);

impl World {
    /// Runs `test` in a new world. A panic in it, or in any task of any process, fails the run.
    pub fn run<T>(seed: u64, test: impl AsyncFnOnce(World) -> T) -> T {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        let outcome = builder.build().expect("a runtime without I/O builds").block_on(async {
            let (panics, mut panicked) = mpsc::unbounded_channel();
            let (dice, began) = (Dice::new(seed), Instant::now());
            let world = Self(Arc::new(Shared {
                net: Net::new(dice.fork()),
                dice,
                began,
                steps: Steps::default(),
                trace: Mutex::default(),
                polls: Mutex::new((began, 0)),
                panics,
            }));
            let _log = EnvFilter::try_from_default_env().ok().map(|filter| {
                let log = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false);
                log.with_timer(VirtualTime(began)).with_test_writer().finish().set_default()
            });
            // A scenario's future is large, and each frame of `block_on` would hold a copy of it on the stack.
            let test = Box::pin(test(world.clone()));
            let test = async { tokio::time::timeout(TIME_LIMIT, test).await.expect("deadlock") };
            let outcome = tokio::select! {
                biased;
                Some(panic) = panicked.recv() => Err(panic),
                outcome = AssertUnwindSafe(test).catch_unwind() => outcome,
            };
            // Processes and hooks refer back to the world, which would otherwise never be freed.
            world.net().shut_down();
            world.0.steps.clear();
            outcome
        });
        outcome.unwrap_or_else(|panic| {
            eprintln!("the world with seed {seed} failed");
            panic::resume_unwind(panic)
        })
    }

    /// Starts a process. Its name is also its address. To restart one, crash it and start the name again.
    pub fn start(&self, name: &str, principal: Principal) -> Process {
        let process = Process::new(self.clone(), name, principal);
        self.net().attach(&process);
        process
    }

    /// A new, empty drive.
    pub fn drive(&self) -> Drive {
        Drive::new(self.0.dice.roll())
    }

    pub fn net(&self) -> &Net {
        &self.0.net
    }

    pub fn dice(&self) -> &Dice {
        &self.0.dice
    }

    /// Virtual time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.0.began.elapsed()
    }

    /// A hash of every call and step so far, with its time. Two runs of a seed agree on it.
    pub fn fingerprint(&self) -> u64 {
        self.0.trace.lock().finish()
    }

    pub(crate) fn record(&self, event: impl Hash) {
        (self.elapsed(), event).hash(&mut *self.0.trace.lock());
    }

    pub(crate) fn count_poll(&self, process: &str) {
        let (now, mut polls) = (Instant::now(), self.0.polls.lock());
        *polls = (now, if polls.0 == now { polls.1 + 1 } else { 0 });
        assert!(polls.1 < MAX_POLLS_PER_INSTANT, "{process} spins without ever waiting");
    }
}

struct VirtualTime(Instant);

impl FormatTime for VirtualTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:9.3}", self.0.elapsed().as_secs_f64())
    }
}
