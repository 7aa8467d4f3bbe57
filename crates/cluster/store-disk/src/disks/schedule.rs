//! Sharing one disk between backups, restores and maintenance.
//!
//! Each purpose has a clock, which its requests advance by their cost divided by its weight. A request begins only
//! while its purpose's clock is less than one run ahead of every other purpose that is using the disk or waiting for
//! it. So a purpose that is alone has the whole disk, several share it by weight, and none starves.
//!
//! A purpose whose requests neither begin nor end, as when one hangs, holds back no other.
//!
//! A host sends its next pack only once all nodes have stored the last, so a disk that backups keep busy still has gaps.
//! Maintenance would fill each gap and run on into the next write. So backups keep their claim for a while after a write.

use std::{sync::Arc, time::Duration};

use cairn_core::Principal;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

/// A spinning disk could transfer this much in the time of one seek.
pub(super) const SEEK_BYTES: u64 = 1 << 20;
/// A write shares its seek with the rest of its batch.
const APPEND_BYTES: u64 = 64 << 10;
/// How far a purpose may get ahead, for each unit of its weight. Turns this long cost few seeks between them.
const RUN_BYTES: u64 = 4 << 20;
/// Up to this size, a request doesn't queue behind the larger ones of its purpose.
const SMALL_BYTES: usize = 256 << 10;
/// These bound a purpose's buffers and threads.
const SMALL_AT_ONCE: usize = 64;
const LARGE_UNITS: usize = 256;
/// A large write takes one unit for each of these. That lets one full batch gather while another is synced.
const WRITE_UNIT_BYTES: usize = 1 << 20;
/// Backups keep their claim for as long as their last write took, up to this.
const LONGEST_CLAIM: Duration = Duration::from_secs(2);
/// Batches are sized to take a fraction of this.
const STUCK_AFTER: Duration = Duration::from_secs(3);
const QUIET_AFTER: Duration = Duration::from_secs(2);

/// Why a disk is read or written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    Backup,
    /// Any read that a host or an admin waits for.
    Restore,
    /// Also moves between nodes.
    Repair,
    /// The repair of an object that one more failure would lose.
    Rescue,
    /// Also consolidation and salvage, and whatever else other nodes read.
    Collection,
    /// Also `check --read-data`.
    Scrub,
}

const PURPOSES: usize = 6;

impl Purpose {
    pub fn of_reader(peer: Principal) -> Self {
        if matches!(peer, Principal::Node(_)) { Self::Collection } else { Self::Restore }
    }

    pub fn of_repair(is_urgent: bool) -> Self {
        if is_urgent { Self::Rescue } else { Self::Repair }
    }

    /// Beside backups, repair gets a ninth of a disk, and all maintenance together a sixth. A rescue gets half.
    fn weight(self) -> u64 {
        match self {
            Self::Backup | Self::Restore | Self::Rescue => 16,
            Self::Repair => 2,
            Self::Collection | Self::Scrub => 1,
        }
    }

    /// Whether somebody waits for it, or data is at stake.
    pub(super) fn is_pressing(self) -> bool {
        matches!(self, Self::Backup | Self::Restore | Self::Rescue)
    }

    /// What maintenance has handed to the kernel can't be overtaken, so it gets fewer. A repair that has the disk to itself
    /// fills the disk's own queue, which shortens the seeks.
    fn large_reads_at_once(self, is_quiet: bool) -> usize {
        match self {
            Self::Repair if is_quiet => 32,
            _ if self.is_pressing() => 16,
            _ => 4,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Work {
    Read { bytes: usize, seeks: usize },
    Write { bytes: usize },
}

#[derive(Clone, Copy, Default)]
struct Share {
    clock: u64,
    /// The requests that have begun, or wait only for other purposes.
    requests: usize,
    claimed_until: Option<Instant>,
    /// When one of its requests last began or ended.
    moved_at: Option<Instant>,
    /// How many of its requests have begun and not ended.
    begun: usize,
}

impl Share {
    /// When it counts as stuck, unless it moves.
    fn stuck_at(&self) -> Option<Instant> {
        self.moved_at.filter(|_| self.begun > 0).map(|at| at + STUCK_AFTER)
    }

    fn is_stuck(&self) -> bool {
        self.stuck_at().is_some_and(|at| at <= Instant::now())
    }
}

#[derive(Default)]
struct Shares {
    all: Mutex<[Share; PURPOSES]>,
    changed: Notify,
    /// When a pressing request last joined.
    pressed_at: Mutex<Option<Instant>>,
}

/// Until when the disk is kept for backups that have no request just now. Other pressing work never waits for those.
fn claim(shares: &[Share]) -> Option<Instant> {
    let is_idle = |purpose: Purpose| shares[purpose as usize].requests == 0;
    let is_free = is_idle(Purpose::Backup) && is_idle(Purpose::Restore) && is_idle(Purpose::Rescue);
    shares[Purpose::Backup as usize].claimed_until.filter(|&until| is_free && Instant::now() < until)
}

fn slowest_clock(shares: &[Share], is_claimed: bool) -> Option<u64> {
    let claimant = is_claimed.then(|| &shares[Purpose::Backup as usize]);
    shares
        .iter()
        .filter(|share| share.requests > 0 && !share.is_stuck())
        .chain(claimant)
        .map(|share| share.clock)
        .min()
}

struct Lane {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

pub struct Schedule {
    lanes: [Lane; PURPOSES],
    shares: Arc<Shares>,
}

/// The right to use the disk, until it is dropped.
pub struct Turn {
    shares: Arc<Shares>,
    purpose: Purpose,
    joined: Instant,
    has_begun: bool,
    _place: OwnedSemaphorePermit,
}

impl Turn {
    pub fn purpose(&self) -> Purpose {
        self.purpose
    }
}

impl Default for Schedule {
    fn default() -> Self {
        let lane = |_| Lane {
            small: Arc::new(Semaphore::new(SMALL_AT_ONCE)),
            large: Arc::new(Semaphore::new(LARGE_UNITS)),
        };
        Self { lanes: std::array::from_fn(lane), shares: Arc::default() }
    }
}

impl Schedule {
    /// Waits for a turn at the disk.
    pub async fn enter(&self, purpose: Purpose, work: Work) -> Turn {
        let (bytes, overhead_bytes, units) = match work {
            Work::Read { bytes, seeks } => (
                bytes,
                seeks as u64 * SEEK_BYTES,
                LARGE_UNITS / purpose.large_reads_at_once(self.shares.is_quiet()),
            ),
            Work::Write { bytes } => (bytes, APPEND_BYTES, bytes.div_ceil(WRITE_UNIT_BYTES).min(LARGE_UNITS)),
        };
        let lane = &self.lanes[purpose as usize];
        let (lane, units) = if bytes <= SMALL_BYTES { (&lane.small, 1) } else { (&lane.large, units) };
        let place = lane.clone().acquire_many_owned(units as u32).await.expect("a lane is never closed");
        let mut turn = self.shares.join(purpose, place);
        loop {
            let changed = self.shares.changed.notified();
            match self.shares.try_charge(purpose, bytes as u64 + overhead_bytes) {
                Ok(()) => {
                    turn.has_begun = true;
                    return turn;
                }
                Err(Some(until)) => drop(timeout_at(until, changed).await),
                Err(None) => changed.await,
            }
        }
    }
}

impl Shares {
    fn is_quiet(&self) -> bool {
        self.pressed_at.lock().is_none_or(|at| at.elapsed() > QUIET_AFTER)
    }

    fn join(self: &Arc<Self>, purpose: Purpose, place: OwnedSemaphorePermit) -> Turn {
        if purpose.is_pressing() {
            *self.pressed_at.lock() = Some(Instant::now());
        }
        let mut all = self.all.lock();
        match slowest_clock(&*all, claim(&*all).is_some()) {
            // Time spent idle earns no credit.
            Some(slowest) => all[purpose as usize].clock = all[purpose as usize].clock.max(slowest),
            None if all.iter().all(|share| share.requests == 0) => *all = Default::default(),
            None => {}
        }
        all[purpose as usize].requests += 1;
        Turn { shares: self.clone(), purpose, joined: Instant::now(), has_begun: false, _place: place }
    }

    /// A refusal names the time at which a claim ends or a purpose gets stuck, since that may end it.
    fn try_charge(&self, purpose: Purpose, cost_bytes: u64) -> Result<(), Option<Instant>> {
        let mut all = self.all.lock();
        let claim = claim(&*all);
        let slowest = slowest_clock(&*all, claim.is_some()).unwrap_or(all[purpose as usize].clock);
        if all[purpose as usize].clock >= slowest + RUN_BYTES {
            let stuck = all.iter().filter(|share| !share.is_stuck()).filter_map(Share::stuck_at);
            return Err(stuck.chain(claim).min());
        }
        let share = &mut all[purpose as usize];
        share.clock = share.clock.max(slowest) + cost_bytes / purpose.weight();
        (share.begun, share.moved_at) = (share.begun + 1, Some(Instant::now()));
        self.changed.notify_waiters();
        Ok(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut all = self.shares.all.lock();
        let slowest = slowest_clock(&*all, false);
        let share = &mut all[self.purpose as usize];
        share.requests -= 1;
        if self.has_begun {
            // Time spent stuck earns no credit.
            share.clock = share.clock.max(slowest.unwrap_or(0));
            (share.begun, share.moved_at) = (share.begun - 1, Some(Instant::now()));
        }
        let until = Instant::now() + self.joined.elapsed().min(LONGEST_CLAIM);
        share.claimed_until = share.claimed_until.max(Some(until));
        if share.requests == 0 {
            self.shares.changed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_world::World;
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// How many requests each purpose gets through in a minute, on a disk that does a hundred a second.
    fn served<const N: usize>(askers: [(Purpose, usize); N]) -> [u32; N] {
        World::run(0, async |_| {
            let (schedule, arm, counts) =
                (Schedule::default(), tokio::sync::Mutex::new(()), Mutex::new([0; N]));
            let ask = async |number: usize| {
                loop {
                    let _turn =
                        schedule.enter(askers[number].0, Work::Read { bytes: 1 << 20, seeks: 1 }).await;
                    let _arm = arm.lock().await;
                    sleep(Duration::from_millis(10)).await;
                    counts.lock()[number] += 1;
                }
            };
            let all = (0..N).flat_map(|number| (0..askers[number].1).map(move |_| number)).map(ask);
            timeout(Duration::from_secs(60), join_all(all)).await.unwrap_err();
            counts.into_inner()
        })
    }

    #[test]
    fn purposes_share_a_disk_by_weight_and_never_leave_it_idle() {
        let [alone] = served([(Purpose::Scrub, 1)]);
        let shares = served([(Purpose::Backup, 300), (Purpose::Repair, 300), (Purpose::Scrub, 2)]);
        for (share, weight) in shares.into_iter().zip([16, 2, 1]) {
            assert!(share.abs_diff(alone * weight / 19) < alone / 50, "{shares:?} of {alone}");
        }
        let [rescue, backup] = served([(Purpose::of_repair(true), 300), (Purpose::Backup, 300)]);
        assert!(rescue.abs_diff(backup) < alone / 50, "{rescue}, {backup}");
        let [restore, backup] = served([(Purpose::Restore, 2), (Purpose::Backup, 300)]);
        assert!(
            restore.abs_diff(backup) < alone / 50 && restore + backup >= alone - 1,
            "{restore}, {backup}"
        );
    }

    /// How many writes a host gets through in a minute if it pauses after each, and how many reads a repair does.
    fn beside_a_host(pause: Duration, repairs: usize) -> [u32; 2] {
        World::run(0, async |_| {
            let (schedule, arm, counts) =
                (Schedule::default(), tokio::sync::Mutex::new(()), Mutex::new([0; 2]));
            let ask = async |number: usize| {
                let (purpose, work, millis, pause) = match number {
                    0 => (Purpose::Backup, Work::Write { bytes: 16 << 20 }, 80, pause),
                    _ => (Purpose::Repair, Work::Read { bytes: 1 << 20, seeks: 1 }, 10, Duration::ZERO),
                };
                loop {
                    let held = (schedule.enter(purpose, work).await, arm.lock().await);
                    sleep(Duration::from_millis(millis)).await;
                    drop(held);
                    counts.lock()[number.min(1)] += 1;
                    sleep(pause).await;
                }
            };
            timeout(Duration::from_secs(60), join_all((0..=repairs).map(ask))).await.unwrap_err();
            counts.into_inner()
        })
    }

    #[test]
    fn repair_keeps_out_of_the_gaps_between_a_busy_hosts_writes_but_not_out_of_long_pauses() {
        let gap = Duration::from_millis(20);
        let ([alone, _], [beside, repaired]) = (beside_a_host(gap, 0), beside_a_host(gap, 50));
        assert!(beside > alone * 7 / 8 && repaired > alone / 2, "{beside} of {alone}, and {repaired}");
        let [_, repaired] = beside_a_host(Duration::from_secs(1), 50);
        assert!(repaired > 4000, "{repaired}");
    }

    #[test]
    fn a_write_that_hangs_holds_up_no_reads() {
        World::run(0, async |_| {
            let schedule = Schedule::default();
            let _hung = schedule.enter(Purpose::Backup, Work::Write { bytes: 1 << 20 }).await;
            for purpose in [Purpose::Restore, Purpose::Collection] {
                for _ in 0..1000 {
                    let read = schedule.enter(purpose, Work::Read { bytes: 1 << 20, seeks: 1 });
                    assert!(timeout(2 * STUCK_AFTER, read).await.is_ok());
                }
            }
        });
    }

    #[test]
    fn work_that_was_paid_for_in_advance_delays_the_next_until_backups_have_had_their_share() {
        World::run(0, async |_| {
            let (schedule, batch) = (Schedule::default(), Work::Write { bytes: 16 << 20 });
            let removal = || schedule.enter(Purpose::Collection, Work::Read { bytes: 0, seeks: 10 });
            let _backup = schedule.enter(Purpose::Backup, batch).await;
            drop(removal().await);
            assert!(timeout(Duration::from_secs(1), removal()).await.is_err());
            for _ in 0..8 {
                drop(schedule.enter(Purpose::Backup, batch).await);
            }
            assert!(timeout(Duration::from_secs(1), removal()).await.is_ok());
        });
    }
}
