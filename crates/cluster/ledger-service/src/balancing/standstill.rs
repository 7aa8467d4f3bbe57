//! Taking back the moves that get nowhere, as when two nodes can't reach each other. A node's slots are filled all at once,
//! so one such move would hold up all its others. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::NodeId;
use cairn_env::Backoff;
use cairn_ledger::{ClusterMap, SlotMove, messages::NodeReport};
use cairn_ledger_policy::domains::Domains;
use tokio::time::Instant;

/// A node that has failed to get some shards, and gets no others for this long, stands still.
const PATIENCE: Duration = Duration::from_secs(40);
/// Each new try may cost the cluster its `healthy` for a minute, but the fault may have been a passing one. So the pause
/// between tries doubles from the first of these to the second.
const SHORTEST_PAUSE: Duration = Duration::from_secs(300);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Standstills {
    /// How many shards each node lacks, and since when.
    lacking: BTreeMap<NodeId, (u64, Instant)>,
    /// By giver and taker: when a move was last taken back, for how long no other is tried, and the later pauses.
    pauses: BTreeMap<(NodeId, NodeId), (Instant, Duration, Backoff)>,
}

impl Standstills {
    pub fn stuck_pairs(&self) -> BTreeSet<(NodeId, NodeId)> {
        self.pauses.keys().copied().filter(|&pair| self.is_stuck(pair)).collect()
    }

    fn is_stuck(&self, pair: (NodeId, NodeId)) -> bool {
        self.pauses.get(&pair).is_some_and(|(since, pause, _)| since.elapsed() < *pause)
    }

    /// Several slots may be taken back at once, which is one try.
    fn pause(&mut self, pair: (NodeId, NodeId)) {
        let is_new_try = !self.is_stuck(pair);
        let first = (Instant::now(), Duration::ZERO, Backoff::new(SHORTEST_PAUSE, LONGEST_PAUSE));
        let (since, pause, backoff) = self.pauses.entry(pair).or_insert(first);
        *since = Instant::now();
        if is_new_try {
            *pause = backoff.next_pause();
        }
    }

    /// The moves that undo those of a node that stands still. A slot goes back only to a node that may keep it.
    pub fn take_back<'a>(
        &mut self,
        map: &ClusterMap,
        report_of: impl Fn(NodeId) -> Option<&'a NodeReport>,
    ) -> Vec<SlotMove> {
        let now = Instant::now();
        self.pauses.retain(|_, (since, ..)| now - *since < LONGEST_PAUSE * 2);
        let lack = |node: NodeId| {
            let count = report_of(node)?.missing_shards.filter(|&count| count > 0)?;
            let known = self.lacking.get(&node).copied().filter(|&(known, _)| known == count);
            Some((node, known.unwrap_or((count, now))))
        };
        self.lacking = map.members().filter_map(|node| lack(node.id)).collect();
        let stands_still = |node| self.lacking.get(&node).is_some_and(|&(_, since)| now - since >= PATIENCE);
        let (mut moves, domains) = (Vec::new(), std::cell::LazyCell::new(|| Domains::of(map)));
        for group in map.standing_groups() {
            let back = (0..).zip(&group.slots).find_map(|(at, slot)| {
                let (taker, giver) = (slot.node, *slot.previous.first()?);
                let is_due = slot.filling.is_some()
                    && stands_still(taker)
                    && report_of(taker).is_some_and(|report| report.stuck_groups.contains(&group.id))
                    && map.active().any(|node| node.id == giver && node.up)
                    // A slot that has been taken back isn't taken back in turn.
                    && !self.is_stuck((taker, giver))
                    && domains.allows(group.code(), &Vec::from_iter(group.nodes()), taker, giver);
                is_due.then_some(SlotMove { group: group.id, slot: at, from: Some(taker), to: giver })
            });
            moves.extend(back);
        }
        for (taker, giver) in moves.iter().filter_map(|step| step.from.map(|from| (from, step.to))) {
            self.pause((giver, taker));
            self.lacking.remove(&taker);
        }
        moves
    }
}

#[test]
fn a_move_that_stood_still_is_soon_tried_again_and_then_ever_less_often() {
    cairn_world::World::run(0, async |_| {
        let (mut standstills, mut minutes) = (Standstills::default(), [0; 6]);
        for minutes in &mut minutes {
            (0..2).for_each(|_| standstills.pause((NodeId(1), NodeId(2))));
            while !standstills.stuck_pairs().is_empty() {
                tokio::time::sleep(Duration::from_secs(60)).await;
                *minutes += 1;
            }
        }
        assert_eq!(minutes, [5, 10, 20, 40, 60, 60]);
    });
}
