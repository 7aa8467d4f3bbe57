//! The planner that spreads groups over failure domains again. No I/O.
//!
//! A group is *crowded* if one domain has more of its slots than it has parity, so that losing that domain loses its
//! objects. That comes of writing while a domain is down or full, and of moving slots out of one.

use std::{cmp::Reverse, collections::BTreeMap};

use cairn_core::{Code, NodeId};

use crate::{ClusterMap, Group, Node, NodeState, SlotMove};

/// The active nodes of each domain, whether they are up or not.
pub struct Domains<'a> {
    map: &'a ClusterMap,
    nodes: BTreeMap<&'a str, Vec<&'a Node>>,
}

impl<'a> Domains<'a> {
    pub fn of(map: &'a ClusterMap) -> Self {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for node in map.nodes.iter().filter(|node| node.state == NodeState::Active) {
            nodes.entry(node.spec.domain.as_str()).or_default().push(node);
        }
        Self { map, nodes }
    }

    /// Whether these nodes could hold new objects so that they survive the loss of any one domain.
    pub fn can_bear_a_loss(&self) -> bool {
        let (code, nodes) = (self.map.settings.code, self.nodes.values().map(Vec::len).sum::<usize>());
        let data = nodes.saturating_sub(code.parity.into()).clamp(1, code.data.into()) as u8;
        self.can_spread(Code { data, ..code })
    }

    /// The crowded groups that these nodes could hold better.
    pub fn crowded(&self) -> impl Iterator<Item = &'a Group> {
        self.map.groups.iter().filter(|group| {
            let code = group.code();
            self.shares(group.nodes()).values().any(|&share| share > code.parity.into())
                && self.can_spread(code)
        })
    }

    /// The fewest moves that end the crowding of the groups that `may_move`. Slots go from the nodes that have most
    /// to those that have fewest. A group is left alone until all of its own moves and outages are over, and until
    /// enough nodes are up and have room to spread it in full.
    pub fn plan(&self, may_move: impl Fn(&Group) -> bool) -> Vec<SlotMove> {
        let is_up = |node| self.map.node(node).is_some_and(|node| node.up);
        let is_at_rest =
            |group: &Group| group.slots.iter().all(|slot| slot.filling.is_none() && is_up(slot.node));
        let groups: Vec<_> = self.crowded().filter(|group| is_at_rest(group) && may_move(group)).collect();
        if groups.is_empty() {
            return Vec::new();
        }
        let mut loads = BTreeMap::<NodeId, usize>::new();
        self.map.groups.iter().flat_map(Group::nodes).for_each(|node| *loads.entry(node).or_default() += 1);
        let mut moves = Vec::new();
        for group in groups {
            for step in self.spread(group, &loads).unwrap_or_default() {
                loads.entry(step.from.expect("spreading adds no slot")).and_modify(|load| *load -= 1);
                *loads.entry(step.to).or_default() += 1;
                moves.push(step);
            }
        }
        moves
    }

    fn spread(&self, group: &Group, loads: &BTreeMap<NodeId, usize>) -> Option<Vec<SlotMove>> {
        let (parity, load) =
            (usize::from(group.code().parity), |node| loads.get(&node).copied().unwrap_or(0));
        let (mut nodes, mut moves): (Vec<NodeId>, _) = (group.nodes().collect(), Vec::new());
        loop {
            let shares = self.shares(nodes.iter().copied());
            let share = |domain: &str| shares.get(domain).copied().unwrap_or(0);
            let is_crowded =
                |&slot: &usize| self.map.domain_of(nodes[slot]).is_some_and(|d| share(d) > parity);
            let Some(slot) =
                (0..nodes.len()).filter(is_crowded).min_by_key(|&slot| Reverse(load(nodes[slot])))
            else {
                return Some(moves);
            };
            let is_free = |node: &&&Node| {
                node.up && !node.full && !nodes.contains(&node.id) && group.slot_of(node.id).is_none()
            };
            let roomy =
                self.nodes.iter().filter(|(domain, _)| share(domain) < parity).flat_map(|(_, nodes)| nodes);
            let to = roomy.filter(is_free).min_by_key(|node| (share(&node.spec.domain), load(node.id)))?.id;
            let from = Some(std::mem::replace(&mut nodes[slot], to));
            moves.push(SlotMove { group: group.id, slot: slot as u8, from, to });
        }
    }

    fn can_spread(&self, code: Code) -> bool {
        let room = self.nodes.values().map(|nodes| nodes.len().min(code.parity.into()));
        room.sum::<usize>() >= code.width()
    }

    /// How many of these nodes each domain has.
    fn shares(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeMap<&'a str, usize> {
        let mut shares = BTreeMap::new();
        nodes
            .filter_map(|node| self.map.domain_of(node))
            .for_each(|domain| *shares.entry(domain).or_default() += 1);
        shares
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, Position};
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::{NodeSpec, Slot, policy::groups};

    fn cluster(code: &str, racks: &[u8]) -> ClusterMap {
        let mut map = ClusterMap::default();
        map.settings.code = code.parse().unwrap();
        for (number, rack) in racks.iter().enumerate() {
            let name = format!("node{number}");
            map.admit_node(NodeSpec { address: name.as_str().into(), domain: format!("rack{rack}"), name })
                .unwrap();
        }
        map
    }

    #[test]
    fn a_layout_bears_a_domain_only_if_the_others_can_hold_the_data_shards() {
        let bears = |code, racks: &[u8]| Domains::of(&cluster(code, racks)).can_bear_a_loss();
        assert!(bears("4+2", &[0, 0, 1, 1, 2, 2]) && bears("4+2", &[0, 1, 2]) && bears("1+2", &[0, 0, 1]));
        assert!(!bears("4+2", &[0, 0, 0, 1, 1, 1]) && !bears("4+2", &[0, 0, 0, 0, 0, 1, 1, 2]));
        assert!(!bears("1+0", &[0, 1]) && !bears("1+2", &[0, 0, 0]) && !bears("4+2", &[0, 1]));
    }

    proptest! {
        /// The margin is worked out by other code than the planner's.
        #[test]
        fn one_plan_spreads_whatever_was_written_during_outages_with_the_fewest_moves(
            code in proptest::sample::select(&["1+2", "4+2", "8+3"][..]),
            racks in vec(0u8..5, 3..24),
            outages in vec(vec(1u32..24, 0..16), 1..8),
        ) {
            let mut map = cluster(code, &racks);
            for (turn, away) in (0..).zip(outages) {
                let away: Vec<_> = away.into_iter().map(NodeId).collect();
                for layout in groups::grant(&map, turn, &away, false).unwrap_or_default() {
                    let slots = layout.nodes.iter().map(|&node| Slot { node, filling: None, previous: vec![] });
                    let (id, data_shards) = (GroupId(map.groups.len() as u32), layout.data_shards);
                    map.groups.push(Group { id, data_shards, slots: slots.collect() });
                }
            }
            let domains = Domains::of(&map);
            let excess = |group: &Group| -> usize {
                domains.shares(group.nodes()).values().map(|share| share.saturating_sub(group.code().parity.into())).sum()
            };
            let (moves, can_bear) = (domains.plan(|_| true), domains.can_bear_a_loss());
            assert_eq!(moves.len(), domains.crowded().map(excess).sum::<usize>());

            map.move_slots(&moves, Position(1));
            map.groups.iter_mut().flat_map(|group| &mut group.slots).for_each(|slot| slot.filling = None);
            assert_eq!(Domains::of(&map).plan(|_| true), []);
            for group in map.groups.iter().filter(|group| can_bear && group.code().parity == map.settings.code.parity) {
                assert!(map.margin_of(group, |_| true).unwrap().domains > 0, "{group:?}");
            }
        }
    }
}
