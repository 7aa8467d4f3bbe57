//! Whether a new crew goes on from a bookmark, given what the nodes have kept. No I/O.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{LedgerId, NodeId, Timestamp};

use super::bookmark::{Kept, Label};

/// Enough for a process to restart, however little there is to lose.
const SHORTEST_WAIT: Duration = Duration::from_secs(3);
/// A machine that is away for longer isn't just rebooting.
const LONGEST_WAIT: Duration = Duration::from_secs(30 * 60);

#[derive(Debug, PartialEq)]
pub enum Verdict<'a> {
    Resume(&'a Label),
    /// For this member.
    Wait(NodeId),
    StartOver,
}

/// A bookmark counts only if every one of its members has it. A node that isn't in `answers` is silent,
/// and may return if it is one of the cluster's `nodes`.
pub fn judge<'a>(
    answers: &'a BTreeMap<NodeId, Kept>,
    ledger: LedgerId,
    nodes: &[NodeId],
    now: Timestamp,
) -> Verdict<'a> {
    let is_possible = |label: &&Label| {
        let may_have_it =
            |member| answers.get(member).map_or(nodes.contains(member), |kept| kept.labels.contains(label));
        label.ledger == ledger && label.members.iter().all(may_have_it)
    };
    let labels = answers.values().flat_map(|kept| &kept.labels);
    let Some(label) = labels.filter(is_possible).max_by_key(|label| label.id) else {
        return Verdict::StartOver;
    };
    // It goes by the wall clock, so that a change of leader doesn't begin the wait anew.
    let patience = (SHORTEST_WAIT + label.worked * 2).min(LONGEST_WAIT);
    let is_recent = now.since(label.taken).max(label.taken.since(now)) < patience;
    match label.members.iter().find(|member| !answers.contains_key(member)) {
        None => Verdict::Resume(label),
        Some(&member) if is_recent => Verdict::Wait(member),
        Some(_) => Verdict::StartOver,
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::WriterId;

    use super::{super::bookmark::BookmarkId, Verdict::*, *};

    const LEDGER: LedgerId = LedgerId(1);
    const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
    const HOUR: u64 = 3_600_000;

    /// Of nodes 1 and 2, a minute into a round that began at one o'clock.
    fn label(step: u64) -> Label {
        let (id, members) = (BookmarkId { run: WriterId(5), step }, vec![NodeId(1), NodeId(2)]);
        Label {
            id,
            ledger: LEDGER,
            members,
            range_bits: 1,
            worked: Duration::from_secs(60),
            taken: Timestamp(HOUR + 60_000),
        }
    }

    fn answers(steps: &[&[u64]]) -> BTreeMap<NodeId, Kept> {
        let kept = |steps: &&[u64]| Kept {
            labels: steps.iter().copied().map(label).collect(),
            was_interrupted: true,
        };
        (1..).map(NodeId).zip(steps.iter().map(kept)).collect()
    }

    #[test]
    fn it_takes_the_newest_bookmark_that_every_member_has() {
        let now = Timestamp(9 * HOUR);
        assert_eq!(judge(&answers(&[&[1, 2], &[1, 2], &[]]), LEDGER, &NODES, now), Resume(&label(2)));
        assert_eq!(judge(&answers(&[&[1, 2], &[1]]), LEDGER, &NODES, now), Resume(&label(1)));
        assert_eq!(judge(&answers(&[&[2, 3], &[1]]), LEDGER, &NODES, now), StartOver);
        assert_eq!(judge(&answers(&[&[1], &[1]]), LedgerId(2), &NODES, now), StartOver);
    }

    #[test]
    fn the_wait_for_a_member_is_in_proportion_to_the_work_and_ends_whatever_the_clock_says() {
        let answers = answers(&[&[1]]);
        let verdicts =
            [HOUR + 180_000, HOUR + 185_000, 0].map(|now| judge(&answers, LEDGER, &NODES, Timestamp(now)));
        assert_eq!(verdicts, [Wait(NodeId(2)), StartOver, StartOver]);
        assert_eq!(judge(&answers, LEDGER, &NODES[..1], label(1).taken), StartOver, "node 2 was removed");
    }
}
