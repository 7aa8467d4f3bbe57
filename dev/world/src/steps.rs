//! Hooks on the points that code marks with `Env::step`.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Process, World};

type Hook = Arc<dyn Fn(&Process, &'static str) + Send + Sync>;

struct Trap {
    step: String,
    reached: oneshot::Sender<Process>,
    released: oneshot::Receiver<()>,
}

#[derive(Default)]
pub(crate) struct Steps {
    counts: Mutex<BTreeMap<&'static str, usize>>,
    hooks: Mutex<Vec<Hook>>,
    traps: Mutex<Vec<Trap>>,
}

impl Steps {
    pub fn clear(&self) {
        self.hooks.lock().clear();
    }
}

/// Holds one task at a step until this is dropped.
pub struct Stop {
    reached: oneshot::Receiver<Process>,
    _release: oneshot::Sender<()>,
}

impl Stop {
    /// Waits for a task to arrive, and gives its process, to be paused or crashed if the test likes.
    pub async fn reached(&mut self) -> Process {
        (&mut self.reached).await.expect("the world outlives the test")
    }
}

impl World {
    /// Stops the next task, of any process, that reaches `step`. The process's other tasks run on.
    pub fn stop_at(&self, step: &str) -> Stop {
        let (reach, reached) = oneshot::channel();
        let (_release, released) = oneshot::channel();
        self.0.steps.traps.lock().push(Trap { step: step.to_owned(), reached: reach, released });
        Stop { reached, _release }
    }

    /// Calls `hook` at every step. If it pauses or crashes the process, that happens at the step exactly.
    pub fn on_step(&self, hook: impl Fn(&Process, &'static str) + Send + Sync + 'static) {
        self.0.steps.hooks.lock().push(Arc::new(hook));
    }

    /// How often each step has been reached.
    pub fn steps(&self) -> BTreeMap<&'static str, usize> {
        self.0.steps.counts.lock().clone()
    }

    pub(crate) async fn reach_step(&self, process: &Process, step: &'static str) {
        if process.is_crashed() {
            return;
        }
        tracing::debug!("step {step}");
        self.record((process.name(), step));
        let steps = &self.0.steps;
        *steps.counts.lock().entry(step).or_default() += 1;
        let hooks = steps.hooks.lock().clone();
        hooks.iter().for_each(|hook| hook(process, step));
        let trap =
            steps.traps.lock().extract_if(.., |trap| trap.step == step && !trap.reached.is_closed()).next();
        if let Some(trap) = trap {
            let _ = trap.reached.send(process.clone());
            let _ = trap.released.await;
        }
    }
}
