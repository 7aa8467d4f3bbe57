//! Whether to verify a batch of compressed chunks by downloading them, or by compressing them again for a digest.
//!
//! A download takes a third of the processor's time, but it needs the link and the nodes, which a whole fleet may want at once.
//! So a batch is downloaded only if, at the pace of the last download, it would be here before the processor could have done
//! without. On a slow link, and whenever the nodes have a queue, hosts thus go back to digests by themselves.
//! `journal/reuse-by-digest.md` has the figures.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Up to this much content is always compressed again. That is over in a moment, and the first download could take long.
const FIRST_BYTES: usize = 8 << 20;
/// What a request costs beside its bytes, so that a small one doesn't make the link look slow.
const OVERHEAD_BYTES: usize = 256 << 10;
/// A download may take as long as compressing this much on one core, which is about a core's share of the content in memory.
const RIVAL_BYTES: f64 = (8 << 20) as f64;
const LEAST_ALLOWANCE: Duration = Duration::from_millis(25);
/// After a slow download, the next trial waits this many times as long.
const REST_FACTOR: u32 = 32;

#[derive(Default)]
pub(super) struct Downloads(Mutex<State>);

#[derive(Default)]
struct State {
    met_bytes: usize,
    queued_bytes: usize,
    /// The last download's time, over all bytes that were queued once it had begun.
    seconds_a_byte: Option<f64>,
    next_trial: Option<Instant>,
    compressing: Duration,
    /// The shortest wait for digests. A download may take that much longer, since neither way is without its round trip.
    round_trip: Option<Duration>,
}

/// It counts as under way until it is dropped.
pub(super) struct Download<'a> {
    downloads: &'a Downloads,
    bytes: usize,
    queued_bytes: usize,
    began: Instant,
}

impl Downloads {
    /// `None` if this much content should be compressed again instead.
    pub fn begin(&self, content_bytes: usize) -> Option<Download<'_>> {
        let (mut state, bytes, now) = (self.0.lock(), content_bytes + OVERHEAD_BYTES, Instant::now());
        state.met_bytes = state.met_bytes.saturating_add(content_bytes);
        let queued_bytes = state.queued_bytes + bytes;
        let allowance = state.compressing.max(LEAST_ALLOWANCE) + state.round_trip.unwrap_or_default();
        let is_prompt =
            state.seconds_a_byte.is_some_and(|pace| pace * queued_bytes as f64 <= allowance.as_secs_f64());
        let is_trial = state.queued_bytes == 0 && state.next_trial.is_none_or(|time| time <= now);
        (content_bytes > 0 && state.met_bytes > FIRST_BYTES && (is_prompt || is_trial)).then(|| {
            state.queued_bytes = queued_bytes;
            Download { downloads: self, bytes, queued_bytes, began: now }
        })
    }

    /// On a busy host both ways are slow, and digests are then no relief.
    pub fn note_digests(&self, content_bytes: usize, sealing: Duration, waiting: Duration) {
        let mut state = self.0.lock();
        state.round_trip = Some(state.round_trip.map_or(waiting, |least| least.min(waiting)));
        if content_bytes >= OVERHEAD_BYTES {
            state.compressing = sealing.mul_f64(RIVAL_BYTES / content_bytes as f64);
        }
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        let (mut state, time) = (self.downloads.0.lock(), self.began.elapsed());
        state.queued_bytes -= self.bytes;
        state.seconds_a_byte = Some(time.as_secs_f64() / self.queued_bytes as f64);
        state.next_trial = Some(Instant::now() + time * REST_FACTOR);
    }
}

#[tokio::test(start_paused = true)]
async fn as_many_batches_are_downloaded_at_once_as_arrive_in_time() {
    const BATCH: usize = 1 << 20;
    let downloads = Downloads::default();
    let round = async |millis| {
        let begun = Vec::from_iter((0..8).filter_map(|_| downloads.begin(BATCH)));
        tokio::time::sleep(Duration::from_millis(millis)).await;
        begun.len()
    };
    assert_eq!([round(1).await, round(6).await, round(4).await, round(800).await], [0, 1, 4, 8]);
    assert_eq!([round(26_000).await, round(100).await, round(1).await], [0, 1, 0]);
    downloads.note_digests(BATCH, Duration::from_millis(30), Duration::from_millis(70));
    assert_eq!(round(1).await, 3);
}
