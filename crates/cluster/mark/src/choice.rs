//! Which nodes a new run leaves out, and whether it goes on from a bookmark. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{LedgerId, NodeId, Timestamp, WriterId};

use crate::{
    bookmark::{Kept, Label},
    roster::MAX_WORKERS,
};

/// Enough for a process to restart, however little there is to lose.
const SHORTEST_WAIT: Duration = Duration::from_secs(3);
/// A machine that is away for longer isn't just rebooting.
const LONGEST_WAIT: Duration = Duration::from_secs(30 * 60);

/// How well a node suits a run, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It holds part of a bookmark, which can't be resumed without it.
    HasMarks,
    Sound,
    Doubtful,
}

/// The nodes that may become workers, in their given order: all that have marks, and the best others up to a full roster.
pub fn shortlist<T>(nodes: Vec<T>, standing: impl Fn(&T) -> Standing) -> Vec<T> {
    let with_marks = nodes.iter().filter(|node| standing(node) == Standing::HasMarks).count();
    let mut numbered: Vec<_> = nodes.into_iter().enumerate().collect();
    numbered.sort_by_key(|(_, node)| standing(node));
    numbered.truncate(MAX_WORKERS.max(with_marks));
    numbered.sort_by_key(|&(number, _)| number);
    numbered.into_iter().map(|(_, node)| node).collect()
}

/// What a node that is up has said of itself.
pub struct Applicant {
    pub unreachable: Vec<NodeId>,
    /// How its disk failed an earlier attempt at this job.
    pub disk_failure: Option<String>,
}

#[derive(Debug, PartialEq)]
pub enum Unfit {
    CutOffFrom(NodeId),
    Disk(String),
}

/// The nodes to leave out, so that the others all reach each other and have disks that work. It never takes all.
pub fn leave_out(applicants: &BTreeMap<NodeId, Applicant>) -> BTreeMap<NodeId, Unfit> {
    let mut broken = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for (&node, applicant) in applicants {
        for &other in applicant.unreachable.iter().filter(|other| applicants.contains_key(other)) {
            broken.entry(node).or_default().insert(other);
            broken.entry(other).or_default().insert(node);
        }
    }
    // The end with more broken paths is the likelier cause. If they have as many, either would read and write
    // without the other's shards, so both go.
    let cut_off = broken.iter().filter_map(|(&node, others)| {
        let other = others.iter().find(|other| broken[other].len() <= others.len())?;
        Some((node, Unfit::CutOffFrom(*other)))
    });
    let mut unfit: BTreeMap<_, _> = cut_off.collect();
    if unfit.len() == applicants.len() {
        unfit.pop_first();
    }
    let failed = applicants.iter().filter(|(node, _)| !unfit.contains_key(node));
    let failed: Vec<_> =
        failed.filter_map(|(&node, it)| Some((node, Unfit::Disk(it.disk_failure.clone()?)))).collect();
    // Where every disk is full, each had better have its small part to hold.
    if unfit.len() + failed.len() < applicants.len() {
        unfit.extend(failed);
    }
    unfit
}

#[derive(Debug, PartialEq)]
pub enum Resumption<'a> {
    Resume(&'a Label),
    /// For this worker.
    Wait(NodeId),
    StartOver,
}

/// The node that can load this worker's part of a bookmark. A deputy stands in only for a worker that doesn't answer, since
/// one that answers without the bookmark may have heard that the round is over.
pub fn holder(answers: &BTreeMap<NodeId, Kept>, label: &Label, worker: NodeId) -> Option<NodeId> {
    match answers.get(&worker) {
        Some(kept) => kept.labels.contains(label).then_some(worker),
        None => {
            answers.iter().find(|(_, kept)| kept.copies.contains(&(label.id, worker))).map(|(&node, _)| node)
        }
    }
}

/// Drops what a node has kept of rounds whose end it has missed, and another has heard. `run` is the one that begins.
pub fn drop_ended(answers: &mut BTreeMap<NodeId, Kept>, run: WriterId) {
    let ended_by = answers.values().filter_map(|kept| kept.ended_by).filter(|&other| other < run).max();
    answers.values_mut().for_each(|kept| kept.labels.retain(|label| Some(label.id.run) > ended_by));
}

/// A bookmark counts only if every one of its parts has a [`holder`]. A node that isn't in `answers` is silent, and may return
/// if it is one of the cluster's `nodes`. That is worth a wait, since its deputy would have twice the work from then on.
pub fn judge<'a>(
    answers: &'a BTreeMap<NodeId, Kept>,
    ledger: LedgerId,
    nodes: &[NodeId],
    now: Timestamp,
) -> Resumption<'a> {
    let may_return = |worker: &NodeId| !answers.contains_key(worker) && nodes.contains(worker);
    let newest = |is_hopeful: bool| {
        let is_whole = |label: &&Label| {
            let has_part = |worker: &NodeId| {
                holder(answers, label, *worker).is_some() || (is_hopeful && may_return(worker))
            };
            label.ledger == ledger && label.workers.iter().all(has_part)
        };
        answers.values().flat_map(|kept| &kept.labels).filter(is_whole).max_by_key(|label| label.id)
    };
    let awaited = newest(true).and_then(|label| {
        // It goes by the wall clock, so that a change of leader doesn't begin the wait anew.
        let patience = (SHORTEST_WAIT + label.worked * 2).min(LONGEST_WAIT);
        let is_recent = now.since(label.taken).max(label.taken.since(now)) < patience;
        label.workers.iter().copied().find(may_return).filter(|_| is_recent)
    });
    awaited
        .map(Resumption::Wait)
        .or_else(|| newest(false).map(Resumption::Resume))
        .unwrap_or(Resumption::StartOver)
}

#[cfg(test)]
mod tests {
    use super::{Resumption::*, *};
    use crate::bookmark::BookmarkId;

    const LEDGER: LedgerId = LedgerId(1);
    const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
    const HOUR: u64 = 3_600_000;

    /// Of nodes 1 and 2, a minute into a round that began at one o'clock.
    fn label(step: u64) -> Label {
        let (id, workers) = (BookmarkId { run: WriterId(5), step }, vec![NodeId(1), NodeId(2)]);
        Label {
            id,
            ledger: LEDGER,
            workers,
            range_bits: 1,
            worked: Duration::from_secs(60),
            taken: Timestamp(HOUR + 60_000),
        }
    }

    fn answers(steps: &[&[u64]]) -> BTreeMap<NodeId, Kept> {
        let kept = |steps: &&[u64]| Kept {
            labels: steps.iter().copied().map(label).collect(),
            was_interrupted: true,
            ..Kept::default()
        };
        (1..).map(NodeId).zip(steps.iter().map(kept)).collect()
    }

    fn left_out(count: u32, broken: &[(u32, u32)], full: &[u32]) -> Vec<u32> {
        let applicant = |node| Applicant {
            unreachable: broken.iter().filter(|(from, _)| *from == node).map(|(_, to)| NodeId(*to)).collect(),
            disk_failure: full.contains(&node).then(String::new),
        };
        leave_out(&(1..=count).map(|node| (NodeId(node), applicant(node))).collect())
            .keys()
            .map(|node| node.0)
            .collect()
    }

    #[test]
    fn the_likely_cause_is_left_out_but_never_everyone() {
        assert_eq!(left_out(5, &[(1, 4), (2, 4), (3, 4)], &[]), [4]);
        assert_eq!(left_out(5, &[(2, 3)], &[5]), [2, 3, 5]);
        assert_eq!(left_out(2, &[(1, 2)], &[1]), [2]);
        assert!(left_out(3, &[(1, 9)], &[1, 2, 3]).is_empty());
    }

    #[test]
    fn the_shortlist_is_one_roster_with_every_holder_of_marks() {
        let standing = |node: &usize| match node {
            0 => Standing::Doubtful,
            999 => Standing::HasMarks,
            _ => Standing::Sound,
        };
        assert!(shortlist((0..1000).collect(), standing).into_iter().eq((1..MAX_WORKERS).chain([999])));
        assert_eq!(shortlist(vec![0, 1, 2], standing), [0, 1, 2]);
    }

    proptest::proptest! {
        #[test]
        fn those_that_stay_reach_each_other(broken in proptest::collection::vec((1..=6u32, 1..=6u32), 0..20)) {
            let broken: Vec<_> = broken.into_iter().filter(|(from, to)| from != to).collect();
            let out = left_out(6, &broken, &[]);
            assert!(out.len() < 6 && broken.iter().all(|(from, to)| out.contains(from) || out.contains(to)));
        }
    }

    #[test]
    fn it_takes_the_newest_bookmark_that_every_worker_has() {
        let now = Timestamp(9 * HOUR);
        assert_eq!(judge(&answers(&[&[1, 2], &[1, 2], &[]]), LEDGER, &NODES, now), Resume(&label(2)));
        assert_eq!(judge(&answers(&[&[1, 2], &[1]]), LEDGER, &NODES, now), Resume(&label(1)));
        assert_eq!(judge(&answers(&[&[2, 3], &[1]]), LEDGER, &NODES, now), StartOver);
        assert_eq!(judge(&answers(&[&[1], &[1]]), LedgerId(2), &NODES, now), StartOver);
    }

    #[test]
    fn a_deputy_stands_in_after_the_wait_and_only_for_a_worker_that_does_not_answer() {
        let (mut answers, late) = (answers(&[&[1, 2]]), Timestamp(9 * HOUR));
        answers.get_mut(&NodeId(1)).unwrap().copies.push((label(1).id, NodeId(2)));
        assert_eq!(judge(&answers, LEDGER, &NODES, label(2).taken), Wait(NodeId(2)));
        assert_eq!(judge(&answers, LEDGER, &NODES, late), Resume(&label(1)));
        assert_eq!(judge(&answers, LEDGER, &NODES[..1], label(2).taken), Resume(&label(1)));
        answers.insert(NodeId(2), Kept::default());
        assert_eq!(judge(&answers, LEDGER, &NODES, late), StartOver);
    }

    #[test]
    fn the_wait_for_a_worker_is_in_proportion_to_the_work_and_ends_whatever_the_clock_says() {
        let answers = answers(&[&[1]]);
        let verdicts =
            [HOUR + 180_000, HOUR + 185_000, 0].map(|now| judge(&answers, LEDGER, &NODES, Timestamp(now)));
        assert_eq!(verdicts, [Wait(NodeId(2)), StartOver, StartOver]);
        assert_eq!(judge(&answers, LEDGER, &NODES[..1], label(1).taken), StartOver, "node 2 was removed");
    }
}
