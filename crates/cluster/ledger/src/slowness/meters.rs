//! What a node measures of itself: for each part, the time that it has taken and the work that it has done.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Part;

/// Totals since the node started, so that a lost report loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    pub uptime: Duration,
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
        let total = &mut self.state.lock().totals[part as usize];
        (total.time, total.work) = (total.time + time, total.work + work);
    }

    /// Requests that overlap on one device count their time once. A long queue thus says nothing against a device:
    /// in a busy cluster the whole backlog gathers at whichever is slowest, if only by a little.
    pub fn begin(&self, part: Part, device: u64) -> Busy<'_> {
        let key = (part as usize, device);
        self.state.lock().busy.entry(key).or_insert((0, Instant::now())).0 += 1;
        Busy { meters: self, key, work: 0 }
    }

    pub fn read(&self) -> Readings {
        let (State { totals, busy }, now) = (&mut *self.state.lock(), Instant::now());
        for (&(part, _), (_, since)) in busy {
            totals[part].time += now - std::mem::replace(since, now);
        }
        Readings { uptime: now - self.started, totals: totals.to_vec() }
    }
}

impl Busy<'_> {
    pub fn finish(mut self, work: u64) {
        self.work = work;
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        let State { totals, busy } = &mut *self.meters.state.lock();
        let (total, (requests, since)) =
            (&mut totals[self.key.0], busy.get_mut(&self.key).expect("it began"));
        total.work += self.work;
        *requests -= 1;
        if *requests == 0 {
            total.time += since.elapsed();
            busy.remove(&self.key);
        }
    }
}
