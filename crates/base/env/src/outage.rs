//! How long to wait for nodes that are silent.

use std::time::Duration;

use tokio::time::Instant;

const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// One for all of a client's batches. If each had its own patience, a restore with a thousand batches on dead
/// nodes would wait a thousand times.
pub struct Outage {
    patience: Duration,
    waited: Duration,
    last_failure: Option<Instant>,
}

impl Outage {
    pub fn new(patience: Duration) -> Self {
        Self { patience, waited: Duration::ZERO, last_failure: None }
    }

    /// Notes a failure, and says how long to pause before the next attempt, or to give up.
    pub fn pause(&mut self, now: Instant) -> Option<Duration> {
        // After a long quiet this is another outage, or this process was frozen and the nodes may be fine.
        let since_last = self.last_failure.replace(now).map(|last| now - last);
        self.waited = match since_last {
            Some(gap) if gap < self.patience => self.waited + gap,
            _ => Duration::ZERO,
        };
        (self.waited < self.patience).then(|| (self.waited / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }

    /// Leaves the time since the last failure out of the count, because it went on waiting for something else.
    pub fn excuse(&mut self, now: Instant) {
        self.last_failure = self.last_failure.map(|_| now);
    }

    /// Notes that waiting helped.
    pub fn end(&mut self) {
        self.last_failure = None;
    }
}

#[test]
fn patience_is_spent_once_for_each_outage() {
    let (mut outage, start) = (Outage::new(Duration::from_secs(10)), Instant::now());
    let mut waits_at = |seconds| outage.pause(start + Duration::from_secs(seconds)).is_some();
    assert_eq!([0, 5, 9, 10, 11, 15, 100].map(&mut waits_at), [true, true, true, false, false, false, true]);
}
