//! The order of a fill's work, and which snapshots that has made whole. No I/O.
//!
//! The newest snapshot of each job goes first, the latest of them before the others. Its trees are *surveyed* in the mirror,
//! which tells the packs that it needs. The other packs follow, the newest first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cairn_core::{ChunkId, ObjectId, SnapshotId};
use serde::{Deserialize, Serialize};

use super::PACKS_A_STEP;
use crate::PackRow;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Work {
    Survey(SnapshotId, ChunkId),
    Copy(Vec<PackRow>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Done {
    /// These packs have a copy of each of its chunks. `None` if the mirror can't tell, or lacks one.
    Surveyed(SnapshotId, Option<BTreeSet<ObjectId>>),
    /// The copies are committed.
    Copied { sound: Vec<ObjectId>, damaged: Vec<ObjectId>, bytes: u64 },
}

#[derive(Default)]
pub(super) struct Plan {
    unsurveyed: VecDeque<(SnapshotId, ChunkId)>,
    /// What the surveyed snapshots need, and nobody is copying yet.
    wanted: VecDeque<PackRow>,
    /// The packs that no survey has asked for.
    rest: BTreeMap<ObjectId, PackRow>,
    copied: BTreeSet<ObjectId>,
    /// The snapshots that wait for each pack, and for how many packs each of them waits.
    waiters: BTreeMap<ObjectId, Vec<SnapshotId>>,
    lacking: BTreeMap<SnapshotId, usize>,
    surveys_under_way: usize,
    copies_under_way: usize,
}

impl Plan {
    pub fn new(
        newest: VecDeque<(SnapshotId, ChunkId)>,
        packs: Vec<PackRow>,
        copied: BTreeSet<ObjectId>,
    ) -> Self {
        let rest = packs.into_iter().filter(|pack| !copied.contains(&pack.id)).map(|pack| (pack.id, pack));
        Self { unsurveyed: newest, rest: rest.collect(), copied, ..Self::default() }
    }

    pub fn packs_left(&self) -> usize {
        self.wanted.len() + self.rest.len() + self.copies_under_way
    }

    pub fn is_done(&self) -> bool {
        self.packs_left() + self.unsurveyed.len() + self.surveys_under_way == 0
    }

    /// The next piece for one of so many workers. `None` if there is nothing to do until another piece has ended.
    pub fn take(&mut self, workers: usize) -> Option<Work> {
        let share = |packs: usize| packs.div_ceil(workers).min(PACKS_A_STEP);
        let packs = if !self.wanted.is_empty() {
            Vec::from_iter(self.wanted.drain(..share(self.wanted.len())))
        } else if let Some((snapshot, root)) = self.unsurveyed.pop_front() {
            self.surveys_under_way += 1;
            return Some(Work::Survey(snapshot, root));
        } else if self.surveys_under_way == 0 && !self.rest.is_empty() {
            (0..share(self.rest.len())).filter_map(|_| Some(self.rest.pop_last()?.1)).collect()
        } else {
            return None;
        };
        self.copies_under_way += packs.len();
        Some(Work::Copy(packs))
    }

    /// For a piece that has failed.
    pub fn put_back(&mut self, work: Work) {
        match work {
            Work::Survey(snapshot, root) => {
                self.surveys_under_way -= 1;
                self.unsurveyed.push_front((snapshot, root));
            }
            Work::Copy(packs) => {
                self.copies_under_way -= packs.len();
                packs.into_iter().for_each(|pack| self.wanted.push_front(pack));
            }
        }
    }

    /// Returns the snapshots that are now whole. One that needs a damaged or unlisted pack never is.
    pub fn finish(&mut self, work: &Work, done: Done) -> Vec<SnapshotId> {
        match work {
            Work::Survey(..) => self.surveys_under_way -= 1,
            Work::Copy(packs) => self.copies_under_way -= packs.len(),
        }
        match done {
            Done::Surveyed(_, None) => {}
            Done::Surveyed(snapshot, Some(mut packs)) => {
                packs.retain(|pack| !self.copied.contains(pack));
                self.lacking.insert(snapshot, packs.len());
                for pack in packs {
                    self.wanted.extend(self.rest.remove(&pack));
                    self.waiters.entry(pack).or_default().push(snapshot);
                }
            }
            Done::Copied { sound, .. } => {
                for snapshot in sound.iter().filter_map(|pack| self.waiters.remove(pack)).flatten() {
                    self.lacking.entry(snapshot).and_modify(|packs| *packs -= 1);
                }
                self.copied.extend(sound);
            }
        }
        self.lacking.extract_if(.., |_, packs| *packs == 0).map(|(snapshot, _)| snapshot).collect()
    }
}

#[test]
fn the_newest_snapshots_go_first_and_are_whole_only_once_all_their_packs_have_come() {
    let needs = |snapshot: SnapshotId| match snapshot.0 {
        1 => Some(vec![2, 3, 0]),
        2 => Some(vec![3, 4]),
        3 => Some(vec![99]),
        4 => Some(vec![0]),
        _ => None,
    };
    let newest = (1..=5).map(|id| (SnapshotId(id), ChunkId([0; 32]))).collect();
    let mut plan =
        Plan::new(newest, (0..7).map(|id| PackRow::new(ObjectId(id), 1)).collect(), [ObjectId(0)].into());
    let mut story = Vec::new();
    while !plan.is_done() {
        let failed = plan.take(9).unwrap();
        plan.put_back(failed.clone());
        let work = plan.take(9).unwrap();
        assert_eq!(work, failed);
        let done = match &work {
            &Work::Survey(id, _) => {
                Done::Surveyed(id, needs(id).map(|packs| packs.into_iter().map(ObjectId).collect()))
            }
            Work::Copy(packs) => {
                story.extend(packs.iter().map(|pack| pack.id.0.to_string()));
                let (sound, damaged) = packs.iter().map(|pack| pack.id).partition(|id| id.0 != 4);
                Done::Copied { sound, damaged, bytes: 0 }
            }
        };
        story.extend(plan.finish(&work, done).iter().map(|snapshot| format!("whole:{}", snapshot.0)));
    }
    assert_eq!(story.join(" "), "2 3 whole:1 4 whole:4 6 5 1");
}
