//! What to do with a sealed writer's packs, given what its nodes said. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId, ObjectId, ObjectKind, ObjectRef};
use cairn_ledger::Group;
use cairn_store_client::Listing;

#[derive(Debug, Default, PartialEq)]
pub struct Plan {
    /// Packs at full width, which are adopted where they lie.
    pub adopt: Vec<ObjectRef>,
    /// Packs that can be read but lack shards, and that their writer may have counted on.
    pub copy: Vec<ObjectRef>,
    /// The same, but never acknowledged. Copying them only saves an upload.
    pub copy_if_room: Vec<ObjectRef>,
    /// Silent nodes could change the fate of another pack that may have been acknowledged.
    pub is_partial: bool,
}

/// `groups` are those that the writer was given, as they were then and as they are now. A node without a listing is silent.
///
/// A pack is acknowledged only once every node of its group has it. So one witness that lacks it settles the
/// matter, whereas a node that has restarted may just have lost its disk.
pub fn judge(
    groups: &[Group],
    listings: &BTreeMap<NodeId, Listing>,
    live_group: impl Fn(ObjectId) -> Option<GroupId>,
) -> Plan {
    let silent = |group: &Group| group.nodes().filter(|node| !listings.contains_key(node)).count();
    let witnesses = |group: &Group| -> Vec<&Listing> {
        group.nodes().filter_map(|node| listings.get(&node)).filter(|listing| listing.is_witness).collect()
    };
    // There may be a pack that only the silent nodes know of.
    let is_partial =
        groups.iter().any(|group| witnesses(group).is_empty() && silent(group) >= group.data_shards.into());
    let shards = listings.values().flat_map(|listing| listing.shards.values());
    let packs: BTreeSet<ObjectRef> = shards
        .filter(|shard| {
            shard.kind == ObjectKind::Pack && live_group(shard.object.id) != Some(shard.object.group)
        })
        .map(|shard| shard.object)
        .collect();
    let mut plan = Plan { is_partial, ..Plan::default() };
    for pack in packs {
        // A group appears more than once if its slots moved between grants.
        let versions = || groups.iter().filter(|group| group.id == pack.group);
        let Some(needed) = versions().next().map(|group| usize::from(group.data_shards)) else { continue };
        let filled_slots = |group: &Group| -> Vec<u8> {
            let holds = |(slot, node): &(u8, NodeId)| {
                let shard = listings.get(node).and_then(|listing| listing.shards.get(&pack.id));
                shard.is_some_and(|shard| shard.object == pack && shard.belongs(group, *slot))
            };
            (0..).zip(group.nodes()).filter(holds).map(|(slot, _)| slot).collect()
        };
        let found = versions().flat_map(filled_slots).collect::<BTreeSet<_>>().len();
        let may_have_acknowledged =
            |group: &&Group| witnesses(group).iter().all(|witness| witness.shards.contains_key(&pack.id));
        let hoped_for = versions().filter(may_have_acknowledged).map(silent).max();
        // A host that went back in time may have given two packs one name, which only one can keep (rule 26).
        let is_name_free =
            live_group(pack.id).is_none() && plan.adopt.last().is_none_or(|last| last.id != pack.id);
        match hoped_for {
            _ if is_name_free && versions().any(|group| filled_slots(group).len() == group.slots.len()) => {
                plan.adopt.push(pack)
            }
            Some(_) if found >= needed => plan.copy.push(pack),
            None if found >= needed => plan.copy_if_room.push(pack),
            Some(silent) if found + silent >= needed => plan.is_partial = true,
            _ => {}
        }
    }
    plan
}

#[cfg(test)]
mod tests {
    use cairn_core::LedgerId;
    use cairn_ledger::Slot;
    use cairn_store_client::ShardHeader;

    use super::*;

    const PACK: ObjectRef = ObjectRef { id: ObjectId(5), group: GroupId(0), len: 100 };

    /// One letter for each node of a 4+2 group: `H` holds the pack's shard, `L` lacks it, `-` is silent.
    /// Capitals are witnesses.
    fn judge_nodes(nodes: &str) -> Option<Plan> {
        let slots = (0..6).map(|node| Slot::new(NodeId(node), None)).collect();
        let group = Group { id: PACK.group, data_shards: 4, slots };
        let listing = |(slot, letter): (u8, char)| {
            let header = ShardHeader {
                ledger: LedgerId(1),
                object: PACK,
                kind: ObjectKind::Pack,
                code: group.code(),
                slot,
                is_closed: false,
            };
            let shards = letter.eq_ignore_ascii_case(&'h').then_some((PACK.id, header)).into_iter().collect();
            (NodeId(slot.into()), Listing { shards, is_witness: letter.is_uppercase() })
        };
        let listings = (0..).zip(nodes.chars()).filter(|(_, letter)| *letter != '-').map(listing).collect();
        Some(judge(std::slice::from_ref(&group), &listings, |_| None)).filter(|plan| !plan.is_partial)
    }

    #[test]
    fn readable_packs_are_adopted_or_copied() {
        assert_eq!(judge_nodes("HHhhhh").unwrap().adopt, [PACK]);
        assert_eq!(judge_nodes("HHHH--").unwrap().copy, [PACK]);
        assert_eq!(judge_nodes("HHHHll").unwrap().copy, [PACK]);
        assert_eq!(judge_nodes("HHHHHL").unwrap().copy_if_room, [PACK]);
    }

    #[test]
    fn only_a_witness_can_rule_out_what_silent_nodes_may_hold() {
        assert_eq!(judge_nodes("HHHLL-"), Some(Plan::default()));
        assert_eq!(judge_nodes("HHHll-"), None);
        assert_eq!(judge_nodes("L-----"), Some(Plan::default()));
        assert_eq!(judge_nodes("ll----"), None);
    }

    /// Every way for an acknowledged pack to meet silent nodes, restarts and lost disks.
    #[test]
    fn an_acknowledged_pack_is_dropped_only_if_more_disks_are_lost_than_the_code_bears() {
        for case in 0..4usize.pow(6) {
            let nodes: String = (0..6).map(|node| ['H', 'h', 'l', '-'][case >> (2 * node) & 3]).collect();
            let is_dropped =
                judge_nodes(&nodes).is_some_and(|plan| plan.adopt.is_empty() && plan.copy.is_empty());
            assert_eq!(is_dropped, nodes.matches('l').count() > 2, "{nodes}");
        }
    }
}
