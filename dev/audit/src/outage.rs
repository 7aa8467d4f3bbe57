//! Whether the audit has kept most nodes down for longer than it meant to, as it may on an overloaded machine.
//!
//! `status` waits 15 seconds for a leader, and a command without a cache 10 for any node. They must outlast an outage of the
//! planned length, and rightly give up in a much longer one.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The longest that is drawn is five seconds.
const OVERRUN: Duration = Duration::from_secs(7);

static OUTAGES: Mutex<Outages> = Mutex::new(Outages { began: None, last_overrun_ended: None });

struct Outages {
    /// Of the one that is in force.
    began: Option<Instant>,
    last_overrun_ended: Option<Instant>,
}

impl Outages {
    fn is_overrunning(&self, now: Instant) -> bool {
        self.began.is_some_and(|began| now - began > OVERRUN)
    }

    fn end(&mut self, now: Instant) {
        if self.is_overrunning(now) {
            self.last_overrun_ended = Some(now);
        }
        self.began = None;
    }

    fn has_overrun_between(&self, start: Instant, now: Instant) -> bool {
        self.is_overrunning(now) || self.last_overrun_ended > Some(start)
    }
}

/// It lasts from the first kill until it is dropped, after the last start.
pub struct Outage(());

impl Outage {
    pub fn begin() -> Self {
        OUTAGES.lock().began = Some(Instant::now());
        Self(())
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        OUTAGES.lock().end(Instant::now());
    }
}

pub fn has_overrun_since(start: Instant) -> bool {
    OUTAGES.lock().has_overrun_between(start, Instant::now())
}

#[test]
fn only_a_command_that_met_an_overlong_outage_gets_another_try() {
    let zero = Instant::now();
    let at = |seconds| zero + Duration::from_secs(seconds);
    let mut outages = Outages { began: Some(at(0)), last_overrun_ended: None };
    outages.end(at(6));
    assert!(!outages.has_overrun_between(at(1), at(16)));
    outages.began = Some(at(20));
    assert!(!outages.has_overrun_between(at(10), at(25)) && outages.has_overrun_between(at(21), at(36)));
    outages.end(at(40));
    assert!(outages.has_overrun_between(at(30), at(45)) && !outages.has_overrun_between(at(41), at(56)));
}
