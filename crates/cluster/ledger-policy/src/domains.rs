//! The planner that spreads groups over failure domains again. No I/O.
//!
//! A group is *crowded* if one domain has more of its slots than it has parity, so that losing that domain loses its
//! objects. That comes of writing while a domain is down or full, and of moving slots out of one.
//!
//! A node's domain may have two levels, as in `rack1/server2`. Where the racks are too few for a code, the servers count.

use std::{cmp::Reverse, collections::BTreeMap};

use cairn_core::{Code, NodeId};

use super::usage::{Loads, Usage};
use cairn_ledger::{ClusterMap, Group, Node, NodeSpec, SlotMove};

/// How many of `members` share the node's rack, and how many its server.
pub fn crowding(map: &ClusterMap, members: &[NodeId], node: &Node) -> (usize, usize) {
    let peers =
        members.iter().filter_map(|&id| map.node(id)).filter(|peer| peer.spec.rack() == node.spec.rack());
    peers.fold((0, 0), |(rack, server), peer| {
        (rack + 1, server + usize::from(peer.spec.domain == node.spec.domain))
    })
}

/// Orders the nodes that could join `members` in a group. Racks are evened out only as far as that crowds no server.
pub fn rank(map: &ClusterMap, members: &[NodeId], node: &Node, parity: u8) -> (bool, (usize, usize)) {
    let shares @ (_, server) = crowding(map, members, node);
    (server >= parity.max(1).into(), shares)
}

/// The active nodes, whether they are up or not, by rack and by server.
pub struct Domains<'a> {
    map: &'a ClusterMap,
    tiers: [Tier<'a>; 2],
}

/// One level of the domains.
struct Tier<'a> {
    map: &'a ClusterMap,
    domain: fn(&NodeSpec) -> &str,
    nodes: BTreeMap<&'a str, Vec<&'a Node>>,
    /// For each parity, the widest group that these domains can hold without crowding it.
    widest: [usize; Code::MAX_WIDTH],
}

impl<'a> Domains<'a> {
    pub fn of(map: &'a ClusterMap) -> Self {
        Self { map, tiers: [Tier::of(map, NodeSpec::rack), Tier::of(map, |spec| &spec.domain)] }
    }

    /// Whether these nodes could hold new objects so that they survive the loss of any one rack.
    pub fn can_bear_a_loss(&self) -> bool {
        self.tiers[0].can_bear_a_loss()
    }

    /// Whether this many voters could be placed so that most of them survive the loss of any one rack.
    pub fn can_seat(&self, voters: usize) -> bool {
        let most_in_one = voters.saturating_sub(1) / 2;
        let candidates = self.map.active().chain(self.map.witnesses()).map(|node| node.id);
        self.tiers[0].shares(candidates).into_values().map(|nodes| nodes.min(most_in_one)).sum::<usize>()
            >= voters
    }

    /// Like [`Self::can_bear_a_loss`], for any one server.
    pub fn can_bear_a_server(&self) -> bool {
        self.tiers[1].can_bear_a_loss()
    }

    /// The crowded groups that these nodes could hold better.
    pub fn crowded(&self) -> impl Iterator<Item = &'a Group> {
        let is_crowded = |group: &&Group| self.tier_for(group.code()).is_some_and(|tier| tier.crowds(group));
        self.map.standing_groups().filter(is_crowded)
    }

    /// Whether all data survives the loss of a domain, if new data can. After a change to a narrower code, no move may
    /// be able to spread the old groups, and they fall short until they have been rewritten.
    pub fn are_used_in_full(&self) -> bool {
        let promised = self.tier_for(self.map.settings.code);
        self.crowded().next().is_none()
            && promised.is_none_or(|tier| !self.map.standing_groups().any(|group| tier.crowds(group)))
    }

    /// Whether a group on `nodes` is no more crowded after a move than before.
    pub fn allows(&self, code: Code, nodes: &[NodeId], from: NodeId, to: NodeId) -> bool {
        self.tier_for(code).is_none_or(|tier| {
            let domain = tier.domain_of(to);
            domain == tier.domain_of(from)
                || nodes.iter().filter(|&&node| tier.domain_of(node) == domain).count() < code.parity.into()
        })
    }

    /// The fewest moves that end the crowding of the groups that `may_move`. Slots go from the fullest nodes to the
    /// emptiest. A group is left alone until all of its own moves and outages are over, and until enough nodes are up
    /// and have room to spread it in full.
    pub fn plan(&self, usage: &Usage, may_move: impl Fn(&Group) -> bool) -> Vec<SlotMove> {
        let is_up = |node| self.map.node(node).is_some_and(|node| node.up);
        let is_at_rest =
            |group: &Group| group.slots.iter().all(|slot| slot.filling.is_none() && is_up(slot.node));
        let (mut moves, mut loads) = (Vec::new(), None);
        for group in self.crowded().filter(|group| is_at_rest(group) && may_move(group)) {
            let loads = loads.get_or_insert_with(|| Loads::of(self.map, usage));
            for step in
                self.tier_for(group.code()).and_then(|tier| tier.spread(group, loads)).unwrap_or_default()
            {
                loads.note(step);
                moves.push(step);
            }
        }
        moves
    }

    /// A group that is spread over racks is spread over servers too.
    fn tier_for(&self, code: Code) -> Option<&Tier<'a>> {
        self.tiers.iter().find(|tier| tier.can_spread(code))
    }
}

impl<'a> Tier<'a> {
    fn of(map: &'a ClusterMap, domain: fn(&NodeSpec) -> &str) -> Self {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for node in map.active() {
            nodes.entry(domain(&node.spec)).or_default().push(node);
        }
        let widest = std::array::from_fn(|parity| nodes.values().map(|nodes| nodes.len().min(parity)).sum());
        Self { map, domain, nodes, widest }
    }

    /// Whether one domain has more of the group's slots than its parity.
    fn crowds(&self, group: &Group) -> bool {
        self.shares(group.nodes()).values().any(|&share| share > group.code().parity.into())
    }

    fn domain_of(&self, node: NodeId) -> Option<&'a str> {
        self.map.node(node).map(|node| (self.domain)(&node.spec))
    }

    fn can_bear_a_loss(&self) -> bool {
        let (code, nodes) = (self.map.settings.code, self.nodes.values().map(Vec::len).sum::<usize>());
        let data = nodes.saturating_sub(code.parity.into()).clamp(1, code.data.into()) as u8;
        self.can_spread(Code { data, ..code })
    }

    fn spread(&self, group: &Group, loads: &Loads) -> Option<Vec<SlotMove>> {
        let parity = usize::from(group.code().parity);
        let (mut nodes, mut moves): (Vec<NodeId>, _) = (group.nodes().collect(), Vec::new());
        loop {
            let shares = self.shares(nodes.iter().copied());
            let share = |domain: &str| shares.get(domain).copied().unwrap_or(0);
            let is_crowded = |&slot: &usize| self.domain_of(nodes[slot]).is_some_and(|d| share(d) > parity);
            let Some(slot) =
                (0..nodes.len()).filter(is_crowded).min_by_key(|&slot| Reverse(loads.rank(nodes[slot])))
            else {
                return Some(moves);
            };
            let is_free = |node: &&&Node| {
                node.takes_writes()
                    && !nodes.contains(&node.id)
                    && group.slot_of(node.id).is_none()
                    && loads.fits(node.id, group.id)
            };
            let roomy =
                self.nodes.iter().filter(|(domain, _)| share(domain) < parity).flat_map(|(_, nodes)| nodes);
            let rank = |node: &&&Node| (crowding(self.map, &nodes, node), loads.rank(node.id));
            let to = roomy.filter(is_free).min_by_key(rank)?.id;
            let from = Some(std::mem::replace(&mut nodes[slot], to));
            moves.push(SlotMove { group: group.id, slot: slot as u8, from, to });
        }
    }

    fn can_spread(&self, code: Code) -> bool {
        self.widest.get(usize::from(code.parity)).is_some_and(|&widest| widest >= code.width())
    }

    /// How many of these nodes each domain has.
    fn shares(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeMap<&'a str, usize> {
        let mut shares = BTreeMap::new();
        nodes
            .filter_map(|node| self.domain_of(node))
            .for_each(|domain| *shares.entry(domain).or_default() += 1);
        shares
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, Position};
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::groups;
    use cairn_ledger::Slot;

    fn cluster(code: &str, racks: &[u8]) -> ClusterMap {
        let mut map = ClusterMap::default();
        map.settings.code = code.parse().unwrap();
        for (number, rack) in racks.iter().enumerate() {
            let name = format!("node{number}");
            map.admit_node(NodeSpec {
                address: name.as_str().into(),
                domain: format!("rack{rack}"),
                name,
                is_witness: false,
            })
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

    #[test]
    fn groups_are_spread_over_the_servers_where_the_racks_are_too_few() {
        let mut map = cluster("4+2", &[0; 7]);
        for (node, domain) in map.nodes.iter_mut().zip(["b/2", "b/2", "b/3", "b/3", "a/1", "a/1", "a/1"]) {
            node.spec.domain = domain.into();
        }
        for turn in 0..7 {
            let nodes = groups::grant(&map, turn, &[], false).unwrap().remove(0).nodes;
            let shares = Domains::of(&map).tiers[1].shares(nodes.into_iter());
            assert_eq!(Vec::from_iter(shares.into_values()), [2, 2, 2]);
        }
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
                    let slots = layout.nodes.iter().map(|&node| Slot::new(node, None));
                    let (id, data_shards) = (GroupId(map.groups.len() as u32), layout.data_shards);
                    map.groups.push(Group { id, data_shards, slots: slots.collect() });
                }
            }
            let domains = Domains::of(&map);
            let excess = |group: &Group| -> usize {
                domains.tiers[0].shares(group.nodes()).values().map(|share| share.saturating_sub(group.code().parity.into())).sum()
            };
            let (moves, can_bear) = (domains.plan(&Usage::default(), |_| true), domains.can_bear_a_loss());
            assert_eq!(moves.len(), domains.crowded().map(excess).sum::<usize>());

            map.move_slots(&moves, Position(1));
            map.groups.iter_mut().flat_map(|group| &mut group.slots).for_each(|slot| slot.filling = None);
            assert_eq!(Domains::of(&map).plan(&Usage::default(), |_| true), []);
            for group in map.groups.iter().filter(|group| can_bear && group.code().parity == map.settings.code.parity) {
                assert!(map.margin_of(group, |_| cairn_ledger::NodeCondition::Whole).unwrap().domains > 0, "{group:?}");
            }
        }
    }
}
