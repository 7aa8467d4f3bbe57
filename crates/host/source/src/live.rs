//! Finds the mounts that a job with snapshots of volumes has read live, and that no longer match those snapshots.
//!
//! See `journal/bugs/live-log-mount-ruins-saved-postgres.md`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use cairn_format::tree::Time;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// In nanoseconds. FAT stamps files in steps of two seconds, and exFAT in hundredths.
const COARSE_STEP: i128 = 2_000_000_000;
const FINE_STEP: i128 = 10_000_000;
/// In milliseconds, in case the clock is set back.
const MOST_WAITS: usize = 3000;

/// Waits for the next step of the timestamps, and returns it. Every earlier write has an earlier ctime, and no later one has.
pub fn await_next_step(is_coarse: bool) -> Time {
    let now = |clock| {
        let time = clock_gettime(clock);
        i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec)
    };
    let step = if is_coarse { COARSE_STEP } else { FINE_STEP };
    let next = (now(ClockId::Realtime).div_euclid(step) + 1) * step;
    for _ in (0..MOST_WAITS).take_while(|_| now(ClockId::RealtimeCoarse) < next) {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    Time { seconds: next.div_euclid(1_000_000_000) as i64, nanoseconds: next.rem_euclid(1_000_000_000) as _ }
}

pub struct LiveMounts {
    before_snapshots: Time,
    /// Each volume and mount by the path that it is saved under, with whether it must not have changed.
    parts: BTreeMap<PathBuf, bool>,
    /// Those that have, each with the first path that showed it.
    changed: Mutex<BTreeMap<PathBuf, PathBuf>>,
}

impl LiveMounts {
    pub fn new(before_snapshots: Time, parts: BTreeMap<PathBuf, bool>) -> Self {
        Self { before_snapshots, parts, changed: Mutex::default() }
    }

    /// Call for each file and folder that is read.
    pub fn note(&self, ctime: Time, path: impl FnOnce() -> PathBuf) {
        if ctime >= self.before_snapshots {
            self.note_changed(path());
        }
    }

    /// Call for each file that has changed while it was read.
    pub fn note_changed(&self, path: PathBuf) {
        if let Some((mount, true)) = path.ancestors().find_map(|above: &Path| self.parts.get_key_value(above))
        {
            self.changed.lock().entry(mount.clone()).or_insert(path);
        }
    }

    pub fn changed(&self) -> BTreeMap<PathBuf, PathBuf> {
        self.changed.lock().clone()
    }
}
