//! What a node measures of itself: for each part, the time that it has taken and the work that it has done.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Part, judge};

/// What a disk has done counts half once it has been busy for this long again. A slow disk gets little work, so its
/// record is measured in its own time.
const DISK_MEMORY: Duration = Duration::from_secs(10);
/// An idle disk could have written this much in the time that a lone write's sync takes.
const SYNC_BYTES: u64 = 3 << 20;

/// Totals since the node started, so that a lost report loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    pub uptime: Duration,
    pub processor_time: Duration,
    /// In the order of [`Part::ALL`].
    pub totals: Vec<Total>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Total {
    pub time: Duration,
    pub work: u64,
}

pub struct Meters {
    started: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    totals: [Total; Part::ALL.len()],
    /// For each part and device that is busy: how many requests it has, and up to when its time has been counted.
    busy: BTreeMap<(usize, u64), (usize, Instant)>,
    disks: BTreeMap<u64, Total>,
}

impl State {
    fn add(&mut self, (part, device): (usize, u64), time: Duration, work: u64, ends_idle: bool) {
        let total = &mut self.totals[part];
        (total.time, total.work) = (total.time + time, total.work + work);
        if part == Part::Disks as usize {
            let disk = self.disks.entry(device).or_default();
            (disk.time, disk.work) =
                (disk.time + time, disk.work + work + if ends_idle { SYNC_BYTES } else { 0 });
            if disk.time > 2 * DISK_MEMORY {
                (disk.time, disk.work) = (disk.time / 2, disk.work / 2);
            }
        }
    }
}

/// Keeps a device busy until it is dropped.
pub struct Busy<'a> {
    meters: &'a Meters,
    key: (usize, u64),
    work: u64,
}

impl Default for Meters {
    fn default() -> Self {
        Self { started: Instant::now(), state: Mutex::default() }
    }
}

impl Meters {
    pub fn note(&self, part: Part, time: Duration, work: u64) {
        self.state.lock().add((part as usize, 0), time, work, false);
    }

    /// Requests that overlap on one device count their time once. A long queue thus says nothing against a device:
    /// in a busy cluster the whole backlog gathers at whichever is slowest, if only by a little.
    pub fn begin(&self, part: Part, device: u64) -> Busy<'_> {
        let key = (part as usize, device);
        self.state.lock().busy.entry(key).or_insert((0, Instant::now())).0 += 1;
        Busy { meters: self, key, work: 0 }
    }

    pub fn read(&self, processor_time: Duration) -> Readings {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let busy = state.busy.iter_mut().map(|(&key, (_, since))| (key, now - std::mem::replace(since, now)));
        for (key, time) in busy.collect::<Vec<_>>() {
            state.add(key, time, 0, false);
        }
        Readings { uptime: now - self.started, processor_time, totals: state.totals.to_vec() }
    }

    /// The disks that are far slower than this node's others.
    pub fn slow_disks(&self) -> Vec<u64> {
        judge::slow_disks(&self.state.lock().disks)
    }
}

impl Busy<'_> {
    pub fn finish(mut self, work: u64) {
        self.work = work;
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        let mut state = self.meters.state.lock();
        let (requests, since) = state.busy.get_mut(&self.key).expect("it began");
        *requests -= 1;
        let (time, is_idle) = (std::mem::replace(since, Instant::now()).elapsed(), *requests == 0);
        if is_idle {
            state.busy.remove(&self.key);
        }
        state.add(self.key, time, self.work, is_idle);
    }
}
