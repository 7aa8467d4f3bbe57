//! One read that hangs, while the rest of its drive works.
//!
//! Blocking work otherwise runs from its beginning to its end at one instant. While a hang is armed, each piece of it gets a thread
//! instead, which can stop half way. The world stands still whenever that thread runs, so a seed still gives the same run.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::{Condvar, Mutex};

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Armed,
    Working,
    Hanging,
    Over,
}

#[derive(Default)]
pub(crate) struct Hang {
    stage: Mutex<Stage>,
    changed: Condvar,
    thread: Mutex<Option<JoinHandle<thread::Result<()>>>>,
}

/// The read goes on when this is dropped.
pub struct HungRead(pub(crate) Arc<Hang>);

impl Hang {
    pub fn is_armed(&self) -> bool {
        *self.stage.lock() == Stage::Armed
    }

    /// Returns once the work has ended, or hangs.
    pub fn run(self: Arc<Self>, work: Box<dyn FnOnce() + Send>) {
        let (hang, runtime, mut stage) = (self.clone(), tokio::runtime::Handle::current(), self.stage.lock());
        *stage = Stage::Working;
        *self.thread.lock() = Some(thread::spawn(move || {
            let _clock = runtime.enter();
            let outcome = catch_unwind(AssertUnwindSafe(work));
            let mut stage = hang.stage.lock();
            if *stage == Stage::Working {
                *stage = Stage::Armed;
                hang.changed.notify_all();
            }
            outcome
        }));
        self.changed.wait_while(&mut stage, |stage| *stage == Stage::Working);
        let has_ended = *stage == Stage::Armed;
        drop(stage);
        if has_ended {
            self.join();
        }
    }

    /// A read calls this, with no lock held.
    pub fn catch(&self) {
        let mut stage = self.stage.lock();
        if *stage == Stage::Working {
            *stage = Stage::Hanging;
            self.changed.notify_all();
            self.changed.wait_while(&mut stage, |stage| *stage == Stage::Hanging);
        }
    }

    fn join(&self) {
        let thread = self.thread.lock().take();
        if let Some(Err(panic)) = thread.map(|thread| thread.join().flatten()) {
            resume_unwind(panic);
        }
    }
}

impl HungRead {
    pub fn has_begun(&self) -> bool {
        *self.0.stage.lock() == Stage::Hanging
    }
}

impl Drop for HungRead {
    fn drop(&mut self) {
        *self.0.stage.lock() = Stage::Over;
        self.0.changed.notify_all();
        self.0.join();
    }
}
