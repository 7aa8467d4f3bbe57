//! A limit on bytes a second, shared by concurrent tasks.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// How much idle time may be made up for. It hides a round trip between one send and the next.
const CREDIT: Duration = Duration::from_millis(250);

pub struct Pace {
    bytes_per_second: u64,
    paid_until: Mutex<Instant>,
}

impl Pace {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), paid_until: Mutex::new(Instant::now()) }
    }

    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.bytes_per_second as f64 * time.as_secs_f64()) as usize
    }

    /// Waits until `bytes` more are within the limit.
    pub async fn admit(&self, bytes: usize) {
        let due = {
            let mut paid_until = self.paid_until.lock();
            let forfeited = paid_until.elapsed().saturating_sub(CREDIT);
            *paid_until += forfeited + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
            *paid_until
        };
        sleep_until(due).await;
    }
}
