//! Pauses that double between the attempts at something.

use std::time::Duration;

use cairn_core::{ErrorKind, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { next: first, longest }
    }

    pub fn next_pause(&mut self) -> Duration {
        let doubled = self.longest.min(self.next.saturating_mul(2));
        std::mem::replace(&mut self.next, doubled)
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep(self.next_pause()).await;
    }

    /// Repeats an attempt that fails as `Unavailable`, at most `retries` times.
    pub async fn retry<T>(mut self, retries: u32, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        for _ in 0..retries {
            match attempt().await {
                Err(error) if error.is(ErrorKind::Unavailable) => self.wait().await,
                settled => return settled,
            }
        }
        attempt().await
    }
}

#[test]
fn pauses_double_up_to_the_longest() {
    let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
    assert_eq!([(); 5].map(|()| backoff.next_pause().as_secs()), [1, 2, 4, 5, 5]);
}
