//! The connections whose callers haven't proved who they are. A full server drops the oldest of them for a new caller.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

/// Each gets this long. When a whole fleet connects at once, callers would otherwise drop each other before any got in.
const GRACE: Duration = Duration::from_secs(1);

/// By when each was accepted, and a number that tells apart those of one instant.
type Waiting = BTreeMap<(Instant, u64), oneshot::Sender<()>>;

#[derive(Default)]
pub struct Strangers {
    waiting: Arc<Mutex<Waiting>>,
    admitted: u64,
}

/// Its connection counts as a stranger's until this is dropped.
pub struct Stranger {
    waiting: Arc<Mutex<Waiting>>,
    key: (Instant, u64),
    dismissal: oneshot::Receiver<()>,
}

impl Strangers {
    pub fn admit(&mut self) -> Stranger {
        self.admitted += 1;
        let (key, (sender, dismissal)) = ((Instant::now(), self.admitted), oneshot::channel());
        self.waiting.lock().insert(key, sender);
        Stranger { waiting: self.waiting.clone(), key, dismissal }
    }

    /// Dismisses the oldest, once it has had its time. With none to dismiss, it never returns.
    pub async fn dismiss_oldest(&self) {
        loop {
            let oldest = self.waiting.lock().first_key_value().map(|(&key, _)| key);
            let Some(oldest) = oldest else { return std::future::pending().await };
            sleep_until(oldest.0 + GRACE).await;
            if self.waiting.lock().remove(&oldest).is_some() {
                return;
            }
        }
    }
}

impl Stranger {
    /// Does `work`, unless the connection is dismissed first.
    pub async fn unless_dismissed<T>(&mut self, work: impl Future<Output = T>) -> std::io::Result<T> {
        tokio::select! {
            biased;
            _ = &mut self.dismissal => Err(std::io::Error::other("another caller needs its place")),
            done = work => Ok(done),
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.waiting.lock().remove(&self.key);
    }
}
