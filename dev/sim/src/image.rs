//! An image of a process's memory, as a hypervisor takes one of a virtual machine.
//!
//! A running task can't be copied. So the image is a twin that runs beside the process from its start: it draws the
//! same random numbers, and each call that both make is made once. To take the image is to pause the twin, and to go
//! back to it is to kill the process and resume the twin. Should the two drift apart before that, they stand for
//! clones of one machine, which the cluster must bear as well.

use std::{sync::Arc, time::Duration};

use cairn_core::{Result, Timestamp};
use cairn_env::{Endpoint, Env, Network, Payload, Runtime};
use cairn_world::{Dice, Process};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Two equal calls are one if they are this close in time.
const TOGETHER: Duration = Duration::from_millis(20);

/// A call that one twin has made, and the other has yet to.
struct Call {
    side: usize,
    made: Instant,
    request: (Endpoint, &'static str, Payload),
    reply: Shared<BoxFuture<'static, Result<Payload>>>,
}

/// `None` once the image has been taken.
type Unmatched = Arc<Mutex<Option<Vec<Call>>>>;

pub struct Twins {
    /// The original, and its image.
    pub processes: [Process; 2],
    unmatched: Unmatched,
}

impl Twins {
    /// Also returns the environments in which the two must run.
    pub fn new(processes: [Process; 2], seed: u64) -> (Self, [Env; 2]) {
        let unmatched = Arc::new(Mutex::new(Some(Vec::new())));
        let envs = [0, 1].map(|side| {
            let process = processes[side].clone();
            process.set_work_delay(Duration::ZERO);
            let twin = Arc::new(Twin { side, process, dice: Dice::new(seed), unmatched: unmatched.clone() });
            Env::new(twin.clone(), twin)
        });
        (Self { processes, unmatched }, envs)
    }

    pub fn take_image(&self) {
        self.processes[1].pause();
        *self.unmatched.lock() = None;
    }

    /// What the original has sent may still arrive.
    pub fn go_back(&self) {
        self.processes[0].crash();
        self.processes[1].resume();
    }
}

struct Twin {
    side: usize,
    process: Process,
    dice: Dice,
    unmatched: Unmatched,
}

impl Network for Twin {
    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        request: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        let mut unmatched = self.unmatched.lock();
        let Some(calls) = &mut *unmatched else { return self.process.call(to, method, request) };
        calls.retain(|call| call.made.elapsed() <= TOGETHER);
        let is_same = |Call { side, request: (other_to, other_method, other), .. }: &Call| {
            *side != self.side
                && (other_to, *other_method, &other.head, &other.bulk)
                    == (to, method, &request.head, &request.bulk)
        };
        if let Some(at) = calls.iter().position(is_same) {
            return calls.remove(at).reply.boxed();
        }
        let reply = self.process.call(to, method, request.clone()).shared();
        let request = (to.clone(), method, request);
        calls.push(Call { side: self.side, made: Instant::now(), request, reply: reply.clone() });
        reply.boxed()
    }
}

impl Runtime for Twin {
    fn random(&self) -> u64 {
        self.dice.roll()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.process.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.process.spawn_blocking(work);
    }

    fn wall_clock(&self) -> Timestamp {
        self.process.wall_clock()
    }

    fn cores(&self) -> usize {
        self.process.cores()
    }

    fn step(&self, name: &'static str) -> BoxFuture<'static, ()> {
        self.process.step(name)
    }
}
