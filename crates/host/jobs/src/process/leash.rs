//! Lets a job end its command from outside, since the thread that owns a silent one is stuck reading it.

use std::{
    io::PipeWriter,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, Signal, kill_process};

use super::Attendance;
use crate::Listener;

const POLL: Duration = Duration::from_millis(20);

/// For commands that run one after another.
#[derive(Clone)]
pub struct Leash {
    state: Arc<Mutex<State>>,
    pub(super) attendance: Attendance,
    /// Hears the commands' messages.
    pub(super) listener: Arc<dyn Listener>,
}

#[derive(Default)]
pub struct State {
    /// No command starts any more.
    pub is_cut: bool,
    /// Of the command that runs.
    pub process: Option<Pid>,
    /// Closing this has its guard end its process group.
    pub lifeline: Option<PipeWriter>,
}

impl State {
    pub fn end_process(&mut self) {
        if let (None, Some(process)) = (self.lifeline.take(), self.process) {
            let _ = kill_process(process, Signal::TERM);
        }
    }
}

impl Leash {
    /// A little more than a command gets between SIGTERM and SIGKILL.
    pub(super) const PATIENCE: Duration = Duration::from_secs(6);

    pub fn new(attendance: Attendance, listener: Arc<dyn Listener>) -> Self {
        Self { state: Arc::default(), attendance, listener }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Ends the command that runs, waits for that, and lets no other start.
    pub async fn end_command(&self) {
        {
            let mut state = self.state();
            state.is_cut = true;
            state.end_process();
        }
        let began = Instant::now();
        while self.state().process.is_some() && began.elapsed() < Self::PATIENCE {
            tokio::time::sleep(POLL).await;
        }
    }
}
