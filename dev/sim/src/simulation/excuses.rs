//! When a command may fail. Within the promised limits a fault costs only time, so each failure needs a cause that the
//! documents name.

use std::{sync::atomic::Ordering, time::Duration};

use cairn_core::{Error, ErrorKind};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Run;

/// How long the cluster may take to learn that a fault has ended, and a command to give up.
const AFTERMATH: Duration = Duration::from_secs(30);

/// How long a node that was killed or cut off may take to serve again.
const RETURN: Duration = Duration::from_secs(5);

/// When the last fault of each kind ends.
#[derive(Default)]
pub struct Excuses {
    lack_of_space: Mutex<Option<Instant>>,
    evictions: Mutex<Option<Instant>>,
    /// Of any fault that can keep a process from the nodes that it needs.
    outage: Mutex<Option<Instant>>,
    /// Of a finale in which hosts go on backing up.
    finale: Mutex<Option<Instant>>,
}

fn extend(last: &Mutex<Option<Instant>>, end: Instant) {
    let mut last = last.lock();
    *last = Some(end).max(*last);
}

fn is_recent(last: &Mutex<Option<Instant>>) -> bool {
    last.lock().is_some_and(|end| Instant::now() < end + AFTERMATH)
}

impl Excuses {
    pub fn note_lack_of_space(&self, end: Instant) {
        extend(&self.lack_of_space, end);
    }

    pub fn note_evictions(&self, end: Instant) {
        extend(&self.evictions, end);
    }

    pub fn note_outage(&self, end: Instant) {
        extend(&self.outage, end);
    }

    /// Runs a story whose faults may keep hosts from the cluster.
    pub async fn during<T>(&self, story: impl Future<Output = T>) -> T {
        *self.finale.lock() = Some(Instant::now() + Duration::from_secs(86_400));
        let outcome = story.await;
        *self.finale.lock() = Some(Instant::now());
        outcome
    }
}

impl Run {
    /// Panics unless a command may fail so just now.
    pub(super) fn bear(&self, what: &str, error: &Error) {
        let is_recovering = self.is_recovering.load(Ordering::Relaxed);
        let says = |causes: &[&str]| causes.iter().any(|cause| error.message.contains(cause));
        let is_excused = match error.kind {
            ErrorKind::Full => is_recent(&self.excuses.lack_of_space),
            ErrorKind::Fenced => {
                is_recent(&self.excuses.evictions) || self.is_beyond_the_code() || is_recovering
            }
            // A command that has never had an answer soon gives up, since its addresses may be wrong. One that gives up
            // long after the faults has no such excuse.
            ErrorKind::Unavailable => {
                let is_soon = Instant::now() < self.storm_ends + AFTERMATH || is_recent(&self.excuses.finale);
                is_soon && says(&["can't reach the cluster"])
                    || is_recovering && says(&["is being recovered"])
                    || self.is_beyond_the_code()
            }
            ErrorKind::NotFound | ErrorKind::Corrupt | ErrorKind::Invalid => self.is_ruined(),
            ErrorKind::Denied => is_recovering && says(&["`cairn recover`", "another ledger"]),
            _ => false,
        };
        assert!(is_excused && self.scenario.fault_gap.is_some(), "{what} failed: {error:?}");
    }

    /// The simulation's readers hold a bare lease, and don't take another if a long fault ends it.
    pub(super) fn bear_in_reader(&self, what: &str, began: Instant, error: &Error) {
        let may_have_lapsed = began.elapsed() >= self.scenario.lease && self.had_outage_since(began);
        if !(error.is(ErrorKind::Fenced) && may_have_lapsed) {
            self.bear(what, error);
        }
    }

    /// Nor does a read of the segments wait for nodes to return.
    pub(super) fn bear_in_union(&self, what: &str, began: Instant, error: &Error) {
        if !(error.is(ErrorKind::Unavailable) && self.had_outage_since(began)) {
            self.bear_in_reader(what, began, error);
        }
    }

    fn had_outage_since(&self, began: Instant) -> bool {
        // A node that a fault has stopped is restarted at a random moment.
        let is_any_stopped = self.machines().iter().any(|machine| machine.process.is_crashed());
        self.scenario.fault_gap.is_some()
            && (is_any_stopped || self.excuses.outage.lock().is_some_and(|end| began < end + RETURN))
    }

    fn is_beyond_the_code(&self) -> bool {
        self.is_ruined() || self.cluster.ledger().position() < *self.outage_ends.lock()
    }
}
