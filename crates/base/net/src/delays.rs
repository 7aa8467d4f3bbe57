//! How long a peer may be silent, judged by how late the others have been.
//!
//! On a slow or distant link, or a machine that is short of processor time, every peer falls silent now and then.
//! Giving them up would only send the same bytes again. A peer that is frozen or dead is silent while the others are
//! prompt, and is given up as soon as on a sound network.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// All times here are in checks, which are [`crate::frame::ALIVE_INTERVAL`] apart.
const FEWEST_CHECKS: u32 = 6;
const MOST_CHECKS: u32 = 120;
/// Until some peer has answered there is nothing to compare with, and a round trip may take seconds.
const FIRST_CHECKS: u32 = 20;
/// TCP doubles its wait after each loss, so the longest silences are several times the usual ones.
const CHECKS_PER_LATE_CHECK: u32 = 6;
/// How long a late answer counts, and a peer that has said nothing.
const MEMORY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Delays(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// When each peer was last heard, and how late it has been.
    peers: FxHashMap<Arc<str>, (Instant, Peak)>,
    /// On a slow link a few connections may take it all, while the rest fall silent. So any one frame that
    /// trickles counts, and it shows such a link before the first loss does.
    trickle: Peak,
}

/// The most checks within [`MEMORY`], and when.
#[derive(Default)]
struct Peak(Option<(u32, Instant)>);

impl Peak {
    fn get(&self) -> u32 {
        self.0.filter(|(_, at)| at.elapsed() < MEMORY).map_or(0, |(checks, _)| checks)
    }

    fn note(&mut self, checks: u32) {
        if checks >= self.get() {
            self.0 = Some((checks.min(MOST_CHECKS), Instant::now()));
        }
    }
}

impl Delays {
    /// Notes that a peer has spoken, on any connection, after `silent_checks` in which it owed an answer.
    pub fn note(&self, address: &Arc<str>, silent_checks: u32, trickled_checks: u32) {
        let (mut known, now) = (self.0.lock(), Instant::now());
        known.trickle.note(trickled_checks);
        let (heard, late) = known.peers.entry(address.clone()).or_insert((now, Peak::default()));
        *heard = now;
        // The peer's timer and ours have the same period, so missing one check means nothing.
        late.note(silent_checks.saturating_sub(1));
    }

    pub fn was_heard_since(&self, address: &str, since: Instant) -> bool {
        self.0.lock().peers.get(address).is_some_and(|(heard, _)| *heard > since)
    }

    /// After how many silent checks to give up a peer. Its own record counts only if there is no other.
    ///
    /// A handshake needs several round trips, and each waits behind all that our other connections have queued on the
    /// link. That queue is there at once, long before any answer is late, so the first sign of a trickle counts.
    pub fn limit(&self, address: &str, is_handshake: bool) -> u32 {
        let Known { peers, trickle } = &*self.0.lock();
        if peers.is_empty() {
            return FIRST_CHECKS;
        }
        let others =
            peers.iter().filter(|(other, (heard, _))| ***other != *address && heard.elapsed() < MEMORY);
        let mut late: Vec<u32> = others.map(|(_, (_, late))| late.get()).collect();
        late.sort_unstable();
        let usual = late.get(late.len() / 2).copied().or(peers.get(address).map(|(_, late)| late.get()));
        let trickle = if is_handshake { trickle.get() } else { trickle.get().saturating_sub(1) / 2 };
        (FEWEST_CHECKS + CHECKS_PER_LATE_CHECK * usual.unwrap_or(0).max(trickle)).min(MOST_CHECKS)
    }
}

/// Counts the checks for which one frame has kept arriving. A frame that waits for a busy server doesn't count.
#[derive(Default)]
pub(crate) struct Trickle {
    has_moved: AtomicBool,
    checks: AtomicU32,
}

impl Trickle {
    pub fn note_progress(&self) {
        self.has_moved.store(true, Relaxed);
    }

    pub fn note_end(&self) {
        self.has_moved.store(false, Relaxed);
        self.checks.store(0, Relaxed);
    }

    pub fn check(&self) -> u32 {
        let moved = self.has_moved.swap(false, Relaxed).into();
        self.checks.fetch_add(moved, Relaxed) + moved
    }
}

#[test]
fn patience_grows_only_when_most_other_peers_are_late_or_the_link_is_slow() {
    let (delays, peers) = (Delays::default(), ["a", "b", "c", "d"].map(Arc::<str>::from));
    assert_eq!(delays.limit("a", false), FIRST_CHECKS);
    peers.iter().for_each(|peer| delays.note(peer, 1, 2));
    assert_eq!(delays.limit("a", false), FEWEST_CHECKS);
    assert_eq!(delays.limit("a", true), FEWEST_CHECKS + 2 * CHECKS_PER_LATE_CHECK);
    delays.note(&peers[0], 5, 0);
    delays.note(&peers[1], 5, 0);
    assert_eq!(delays.limit("a", false), FEWEST_CHECKS);
    delays.note(&peers[2], 4, 0);
    delays.note(&peers[2], 0, 0);
    assert_eq!(delays.limit("a", false), FEWEST_CHECKS + 3 * CHECKS_PER_LATE_CHECK);
    delays.note(&peers[3], 0, 11);
    assert_eq!(delays.limit("a", false), FEWEST_CHECKS + 5 * CHECKS_PER_LATE_CHECK);
}
