//! The new ledger's nodes and groups, worked out from what the nodes hold.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use cairn_core::{Code, Error, GroupId, LedgerId, Level, NodeId, Position, Result, ensure};
use cairn_ledger::{ClusterMap, Group, Ledger, Node, NodeSpec, NodeState, Remnant, Settings, Slot};

use super::{
    clashes,
    survey::{Holding, Survey, Tally, gone_on_without},
};

/// Nodes that are away may know groups that no others do. So new groups begin this far on, and further by chance, in case
/// those nodes are recovered too. Every map carries the numbers in between, so there can't be many.
const LEAST_GROUP_GAP: u64 = 128;
const RANDOM_GROUP_GAP: u64 = 512;

pub struct Plan {
    /// Its nodes are up if they answered.
    pub ledger: Ledger,
    /// How many snapshots the lost ledger listed, if any node remembers it.
    pub listed_snapshots: Option<u64>,
    /// How many it kept, listed or not, if the node that remembers it best has only the placement.
    pub snapshots_of_placement: Option<u64>,
    pub shards: u64,
    /// The nodes' copies differ, and whatever any of them protects is kept.
    pub has_merged: bool,
    /// The hosts that need a new credential, since each side of a split has given them a key.
    pub rotated_apart: Vec<String>,
    /// No copy is shown to have all that the old ledger committed, so every snapshot is put on hold.
    pub may_lack_protections: bool,
    /// Besides, disks have gone back, or so many nodes are lost, that a snapshot may have left no trace.
    pub may_lack_snapshots: bool,
    /// The store never ran at the floor, so it may not have noted what a recovery must leave out. This implies
    /// `may_lack_snapshots`, which carries the doubt to the recovery's end.
    pub lacks_notes: bool,
    /// The drained nodes that become members again.
    pub taken_back: Vec<NodeSpec>,
    /// The names of the nodes whose drains it cancels.
    pub undrained: Vec<String>,
    /// Nothing is left of the mirrors' schedule.
    pub may_lack_mirrors: bool,
    /// Why it mustn't be carried out, if too few nodes answer.
    pub lack_of_nodes: Option<Error>,
}

/// A node holds this many shards of one slot.
struct Claim {
    node: NodeId,
    holding: Holding,
    shards: u64,
    /// They are all copies of snapshots' records, which outlast the narrowing of their group with their old headers.
    may_be_narrowed: bool,
}

impl Claim {
    /// How many slots its group must have, if the cluster keeps this many `copies` of a record.
    fn width(&self, copies: usize) -> usize {
        let Holding { code, slot, .. } = self.holding;
        if self.may_be_narrowed { code.width().min(copies).max(usize::from(slot) + 1) } else { code.width() }
    }
}

impl Plan {
    /// `settle` is given the settings as far as they are remembered or can be seen, and has the last word.
    pub fn draw(survey: &Survey, id: LedgerId, settle: impl FnOnce(&Settings) -> Settings) -> Result<Self> {
        Self::draw_with_gap(survey, id, settle, LEAST_GROUP_GAP + id.0 % RANDOM_GROUP_GAP)
    }

    pub(super) fn draw_with_gap(
        survey: &Survey,
        id: LedgerId,
        settle: impl FnOnce(&Settings) -> Settings,
        group_gap: u64,
    ) -> Result<Self> {
        let remnants = || survey.findings.values().flat_map(|said| &said.remnant);
        // The inventory is this copy's. A node without the catalog may know the rest of the same ledger further.
        let whole = survey.findings.values().filter_map(|said| said.copy()).max_by_key(|copy| copy.position);
        let suits_inventory = |it: &&Remnant| whole.is_none_or(|whole| whole.map.ledger == it.map.ledger);
        let newest = remnants().filter(suits_inventory).chain(whole).max_by_key(|remnant| remnant.position);
        let mut remnant = newest.cloned().unwrap_or_default();
        let noted_protections = survey.protections_beyond(newest);
        noted_protections.into_iter().for_each(|noted| remnant.replace_protections(noted.clone()));
        let mut inventory = survey.inventory.clone();
        if let Some((later, _)) = &survey.inventory_of_placement {
            inventory.catch_up(&mut remnant, later.clone(), survey.time);
        }
        remnant.inherited.extend(whole.map(|whole| (whole.map.ledger, whole.position)));
        remnant.position = remnants().map(|other| other.position).fold(remnant.position, Position::max);
        // The new generation must also follow one of which only a milestone is left.
        let milestones = survey.findings.values().flat_map(|said| &said.milestone);
        remnant.position = milestones.clone().map(|seen| seen.position).fold(remnant.position, Position::max);
        let tallies = || survey.findings.values().flat_map(|said| &said.holdings);
        // Shards of any other ledger came with a disk from another cluster, and are left alone.
        let is_kin =
            |(_, tally): &(&Holding, &Tally)| newest.is_none_or(|newest| newest.predates(tally.last_writer));
        remnant.predecessors.extend(remnants().map(|remnant| remnant.map.ledger));
        remnant.predecessors.extend(tallies().filter(is_kin).map(|(holding, _)| holding.ledger));
        // No shard names a ledger that the cluster was filled from, or one that stored nothing. But a mirror may.
        let kin =
            milestones.filter(|seen| seen.lineage().any(|ledger| remnant.predecessors.contains(&ledger)));
        remnant.predecessors.extend(Vec::from_iter(kin.flat_map(|seen| seen.lineage())));

        // Each ledger's nodes hold one story, so the newest copy of each is enough.
        let mut by_age: Vec<_> = remnants().collect();
        by_age.sort_by_key(|remnant| Reverse(remnant.position));
        by_age.dedup_by_key(|remnant| remnant.map.ledger);
        by_age.iter().skip(1).for_each(|older| remnant.tombstones.include(&older.tombstones));
        let notes = survey.findings.values().map(|said| &said.forgotten);
        let later = notes.filter(|note| whole.is_none_or(|copy| note.may_add_to(copy)));
        if let Some(note) = later.max_by_key(|note| note.position) {
            newest
                .into_iter()
                .for_each(|copy| inventory.drop_purged(copy, note.ledger, &note.tombstones, survey.time));
            let mut older = note.tombstones.clone();
            if newest.is_none_or(|copy| copy.position < note.position) {
                std::mem::swap(&mut older, &mut remnant.tombstones);
            }
            remnant.tombstones.include(&older);
        }

        let lacks_commits =
            !survey.is_after_handover && (survey.lacks_commits() || noted_protections.is_some());
        if lacks_commits {
            inventory.list_trash_again(&mut remnant);
        }

        for (other, _) in &survey.others {
            let Remnant { map, .. } = &mut remnant;
            if other.map.ledger == map.ledger {
                let is_removed = |id| other.map.node(id).is_some_and(|node| node.state == NodeState::Removed);
                map.nodes
                    .iter_mut()
                    .filter(|node| is_removed(node.id))
                    .for_each(|node| node.state = NodeState::Removed);
            }
            (map.level, map.client_level) =
                (map.level.max(other.map.level), map.client_level.max(other.map.client_level));
        }
        // The newest copy may be from before the level rose, as a former voter's is.
        if survey.has_roster_of(&remnant.predecessors) {
            remnant.map.level = remnant.map.level.max(Level::FIFTH);
        }

        let mut claims: BTreeMap<GroupId, Vec<Claim>> = BTreeMap::new();
        let Remnant { map, predecessors, .. } = &mut remnant;
        let taken_back = newest.map_or(Ok(Vec::new()), |newest| take_back_removed(map, survey, newest))?;
        let draining = map.nodes.iter().filter(|node| node.state == NodeState::Draining);
        let undrained = draining.map(|node| node.spec.name.clone()).collect();
        enrol_nodes(map, survey);
        for said in survey.findings.values().filter(|said| map.node(said.node).is_some_and(|node| node.up)) {
            for (&holding, tally) in
                said.holdings.iter().filter(|(held, _)| predecessors.contains(&held.ledger))
            {
                let may_be_narrowed = holding.code.data == 1 && tally.records == tally.shards;
                let claim = Claim { node: said.node, holding, shards: tally.shards, may_be_narrowed };
                claims.entry(holding.group).or_default().push(claim);
            }
        }
        ensure!(map.members().any(|node| node.up), Invalid, "only removed nodes answer; start the others");
        clashes::check(survey, |said, holding| {
            map.node(said.node).is_some_and(|node| node.up) && predecessors.contains(&holding.ledger)
        })?;
        let has_noted_setup = noted_protections.is_some_and(|noted| noted.setup.is_some());
        if newest.is_none() {
            // The disks may hold data of any level that the nodes have reached, and a hold may be older than that.
            map.level = survey.highest_level.max(Level::FLOOR);
        }
        let lacks_setup = newest.is_none() && !has_noted_setup;
        // From level 6 every node notes the setup, so a note without one is from before. With no note at all, only the
        // snapshots can tell, once they are adopted.
        let is_unmigrated = match newest {
            Some(_) => map.level < Level::FLOOR,
            None => lacks_setup && noted_protections.is_some(),
        };
        // Level 5 had erasures, and didn't note which were killed. No earlier level noted its rejections and longer locks
        // anywhere but in the ledger.
        let may_adopt_erasure = map.level >= Level::FIFTH;
        if lacks_setup {
            let telling = |claim: &&Claim| (!claim.may_be_narrowed, claim.holding.code.width());
            let widest = claims.values().flatten().max_by_key(telling).map(|claim| claim.holding.code);
            map.settings.code = widest.unwrap_or(Code::default_for(survey.findings.len()));
            map.client_level = map.level;
        }
        (map.ledger, map.settings) = (id, settle(&map.settings));

        let shards = claims.values().flatten().map(|claim| claim.shards).sum();
        map.groups.clear();
        let maps =
            || newest.into_iter().chain(survey.others.iter().map(|(other, _)| other)).map(|copy| &copy.map);
        let known =
            maps().map(|map| map.groups.len() as u32).chain(claims.keys().map(|group| group.0 + 1)).max();
        for id in (0..known.unwrap_or(0) + group_gap as u32).map(GroupId) {
            let remembered = maps().filter_map(|map| map.group(id)).find(|group| !group.is_dissolved());
            let group = regroup(map, id, remembered, claims.remove(&id).unwrap_or_default());
            map.groups.push(group);
        }
        let last_writer = tallies().map(|(_, tally)| tally.last_writer).max().unwrap_or_default();
        let listed_snapshots = whole.map(|_| inventory.snapshots.len() as u64);
        let mut ledger = Ledger::succeeding(remnant, &inventory, last_writer)?;
        survey.others.iter().for_each(|(other, inventory)| ledger.inherit(other, inventory, survey.time));
        ledger.rise_to_floor();
        survey.add_noted_hosts(&mut ledger);
        if let Some(electorate) = survey.electorate() {
            let silent = ledger.map().members().filter(|node| !node.up).map(|node| node.id);
            ledger.declare_gone(Vec::from_iter(silent.filter(|node| !electorate.nodes.contains_key(node))));
        }
        let may_lack_protections =
            lacks_commits || !survey.is_after_handover && !survey.has_heard_of_every_commit();
        if may_lack_protections {
            ledger.hold_everything(survey.time);
            ledger.await_snapshots(survey.inventory_of_placement.iter().flat_map(|(_, ids)| ids).copied());
        }
        let lacks_notes = is_unmigrated && (may_lack_protections || may_adopt_erasure);
        let may_lack_snapshots = lacks_notes
            || survey.has_gone_back()
            || may_lack_protections && !survey.has_every_record(&ledger)
            || survey.keeps_earlier_doubt(&ledger);
        ledger.set_may_lack_snapshots(may_lack_snapshots);
        let has_merged =
            survey.others.iter().any(|(other, _)| Some(other.map.ledger) != newest.map(|it| it.map.ledger));
        Ok(Self {
            rotated_apart: survey.rotated_apart(&ledger),
            ledger,
            listed_snapshots,
            snapshots_of_placement: survey.placement_ahead().map(|said| said.kept_snapshots),
            shards,
            has_merged,
            may_lack_protections,
            may_lack_snapshots,
            lacks_notes,
            taken_back,
            undrained,
            may_lack_mirrors: lacks_setup,
            lack_of_nodes: None,
        })
    }

    /// Takes the admin's word that the nodes of these names are gone, and counts the others.
    pub(super) fn without(mut self, survey: &Survey, names: &[String]) -> Result<Self> {
        let gone = survey.silent_of(self.ledger.map(), names)?;
        self.lack_of_nodes = survey.check_most_answer(&self.ledger, &gone, names).err();
        self.ledger.declare_gone(gone);
        Ok(self)
    }
}

/// A drain took these nodes for dead, and only they have the backups that they confirmed meanwhile.
fn take_back_removed(map: &mut ClusterMap, survey: &Survey, newest: &Remnant) -> Result<Vec<NodeSpec>> {
    let mut taken_back = Vec::new();
    let gone_on = gone_on_without(newest, survey.findings.values());
    for said in survey.findings.values().filter(|said| gone_on.contains(&said.node)) {
        let Some(at) =
            map.nodes.iter().position(|node| (node.id, node.state) == (said.node, NodeState::Removed))
        else {
            continue;
        };
        let NodeSpec { name, address, .. } = &said.spec;
        ensure!(
            !map.nodes.iter().any(|node| node.state != NodeState::Removed && node.spec.name == *name),
            Invalid,
            "the drained node {name} at {address} may have backups that no other has, but another node has its name now; \
             give it a new name in its node.toml and restart it, or stop it to go on without what it holds"
        );
        map.nodes[at].state = NodeState::Active;
        taken_back.push(said.spec.clone());
    }
    Ok(taken_back)
}

/// Leaves exactly the nodes that answered up. The others stay members, to be drained or brought back.
fn enrol_nodes(map: &mut ClusterMap, survey: &Survey) {
    // A node's note of the members may be newer than any copy of the ledger.
    let noted = survey.electorate().map(|electorate| &electorate.nodes);
    map.counting = survey.electorate().map_or(map.counting, |electorate| electorate.counting);
    let known = survey.findings.keys().chain(noted.into_iter().flat_map(|nodes| nodes.keys()));
    let last = known.max().map_or(0, |node| node.0);
    while map.nodes.len() < last as usize {
        add_forgotten_node(map);
    }
    for node in map.nodes.iter_mut().filter(|node| node.state != NodeState::Removed) {
        let said = survey.findings.get(&node.id);
        (node.up, node.full) = (said.is_some(), false);
        let spec = said.map(|said| &said.spec).or_else(|| noted?.get(&node.id));
        if let Some(spec) = spec {
            node.spec = spec.clone();
        }
        // A drain that was under way relied on groups that are about to be drawn anew.
        if spec.is_some() || node.state == NodeState::Draining {
            node.state = NodeState::Active;
        }
    }
    map.nodes.iter_mut().filter(|node| node.state == NodeState::Removed).for_each(|node| node.up = false);
}

/// A node that must have existed, though no remnant names it.
fn add_forgotten_node(map: &mut ClusterMap) -> NodeId {
    let id = NodeId(map.nodes.len() as u32 + 1);
    let name = format!("forgotten-{id}");
    let spec =
        NodeSpec { domain: name.clone(), name, address: NodeSpec::NO_ADDRESS.into(), is_witness: false };
    map.nodes.push(Node { id, spec, state: NodeState::Active, up: false, full: false, slow: None });
    id
}

/// Gives each slot to the node that has most of its shards. Other nodes that have some keep serving them until
/// that node is filled.
fn regroup(map: &mut ClusterMap, id: GroupId, remembered: Option<&Group>, mut claims: Vec<Claim>) -> Group {
    if remembered.is_none() && claims.is_empty() {
        return Group { id, data_shards: 1, slots: Vec::new() };
    }
    claims.sort_by_key(|claim| Reverse(claim.shards));
    let copies = Code { data: 1, parity: map.settings.code.parity };
    let code =
        claims.first().map(|claim| claim.holding.code).or(remembered.map(Group::code)).unwrap_or(copies);
    claims.retain(|claim| claim.holding.code.data == code.data);
    let remembered = remembered.filter(|group| group.data_shards == code.data);
    let widths = claims.iter().map(|claim| claim.width(copies.width()));
    let width = widths.chain(remembered.map(|group| group.slots.len())).max().unwrap_or(code.width());

    let (mut holders, mut seated) = (vec![None; width], BTreeSet::new());
    let claimed = claims.iter().map(|claim| (usize::from(claim.holding.slot), claim.node));
    let members = || map.members().map(|node| node.id);
    let recalled = remembered.into_iter().flat_map(|group| group.nodes().enumerate());
    let mut spares: Vec<_> = map.storage_nodes().collect();
    spares.sort_by_key(|node| !node.up);
    let anywhere = spares.iter().flat_map(|node| (0..width).map(|slot| (slot, node.id)));
    for (slot, node) in
        claimed.chain(recalled.filter(|(_, node)| members().any(|id| id == *node))).chain(anywhere)
    {
        if holders[slot].is_none() && seated.insert(node) {
            holders[slot] = Some(node);
        }
    }
    let slot = |(slot, node): (usize, Option<NodeId>)| {
        let node = node.unwrap_or_else(|| add_forgotten_node(map));
        let claimants = claims.iter().filter(|claim| usize::from(claim.holding.slot) == slot);
        let others: BTreeSet<_> = claimants.map(|claim| claim.node).filter(|&other| other != node).collect();
        let filling = (!others.is_empty()).then_some(Position(0));
        let was_never_filled = filling.is_some()
            && remembered.and_then(|group| group.slots.get(slot)).is_some_and(|old| old.was_never_filled);
        Slot { previous: Vec::from_iter(others), was_never_filled, ..Slot::new(node, filling) }
    };
    Group { id, data_shards: code.data, slots: holders.into_iter().enumerate().map(slot).collect() }
}
