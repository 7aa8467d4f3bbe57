//! Choosing among a large upload's groups.
//!
//! An object waits for the slowest node of its group. A writer with one group would go at that node's pace for hours,
//! however idle the rest of the cluster.

use std::{sync::Arc, time::Duration};

use cairn_ledger::Group;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each time a group is passed over, it is taken to be this much quicker, so that a slow spell is forgotten.
const FORGIVENESS: f64 = 0.97;

/// What a failure adds to a group's time. It is tried again after a hundred objects or so.
const FAILURE: Duration = Duration::from_secs(5);

pub struct Spread(Vec<(Group, Arc<Mutex<Load>>)>);

#[derive(Default)]
struct Load {
    uploads: u32,
    /// How long its last object took. Unknown before the first.
    took: Option<Duration>,
}

/// An object on its way to a group.
pub struct Upload {
    load: Arc<Mutex<Load>>,
    began: Instant,
    is_stored: bool,
}

impl Spread {
    /// What `earlier` has learnt of a group holds for its successor on the same nodes.
    pub fn new(groups: Vec<Group>, earlier: Option<Self>) -> Self {
        let load = |group: &Group| {
            let mut known = earlier.iter().flat_map(|earlier| &earlier.0);
            known
                .find(|(old, _)| old.nodes().eq(group.nodes()))
                .map(|(_, load)| load.clone())
                .unwrap_or_default()
        };
        Self(groups.iter().map(|group| (group.clone(), load(group))).collect())
    }

    /// The usable group that should be done soonest with one more object.
    pub fn choose(&self, is_usable: impl Fn(&Group) -> bool) -> Option<(Group, Upload)> {
        // A group that hasn't been tried comes first, unless it is being tried.
        let wait = |load: &Load| match (load.took, load.uploads) {
            (Some(took), uploads) => (0, took * (uploads + 1)),
            (None, uploads) => (uploads, Duration::ZERO),
        };
        let usable = self.0.iter().filter(|(group, _)| is_usable(group));
        let (group, chosen) = usable.min_by_key(|(_, load)| wait(&load.lock()))?;
        chosen.lock().uploads += 1;
        for mut load in self.0.iter().map(|(_, load)| load.lock()).filter(|load| load.uploads == 0) {
            load.took = load.took.map(|took| took.mul_f64(FORGIVENESS));
        }
        Some((group.clone(), Upload { load: chosen.clone(), began: Instant::now(), is_stored: false }))
    }
}

impl Upload {
    pub fn note_stored(mut self) {
        self.is_stored = true;
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let mut load = self.load.lock();
        load.uploads -= 1;
        load.took = Some(self.began.elapsed() + if self.is_stored { Duration::ZERO } else { FAILURE });
    }
}
