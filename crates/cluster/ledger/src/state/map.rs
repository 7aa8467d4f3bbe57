//! Nodes and groups: what a client needs to find anything.

use std::sync::Arc;

use cairn_core::{
    Code, GroupId, LedgerId, Level, NodeId, Numbered, Position, Result, check_domain, check_name, ensure,
    error,
};
use cairn_env::Endpoint;
use serde::{Deserialize, Serialize};

use super::{Counting, Settings};
use crate::slowness::Part;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct ClusterMap {
    pub ledger: LedgerId,
    /// Rises with every change.
    pub version: u64,
    pub settings: Settings,
    /// Node `n` is at index `n - 1`. Removed nodes stay, so that ids never recur.
    pub nodes: Vec<Node>,
    /// Group `n` is at index `n`.
    pub groups: Vec<Group>,
    /// Index servers split the id space into `2^range_bits` ranges.
    pub range_bits: u8,
    /// The index servers of each of those ranges.
    pub range_servers: Vec<Vec<NodeId>>,
    /// What nodes may write. It never falls.
    #[serde(default)]
    pub level: Level,
    /// What clients may write, since hosts read each other's chunks. It is never above `level`.
    #[serde(default)]
    pub client_level: Level,
    /// The code has been changed, and some packs may still be under an earlier one.
    #[serde(default)]
    pub is_recoding: bool,
    /// What "most of the members" means.
    #[n(11)]
    pub counting: Counting,
}

super::rows::rows!(ClusterMap {
    placement {
        1 ledger: OneRow,
        2 version: OneRow,
        3 settings: Rows,
        4 nodes: Rows,
        5 groups: Rows,
        6 range_bits: OneRow,
        7 range_servers: Rows,
        8 level: OneRow,
        9 client_level: OneRow,
        10 is_recoding: OneRow,
        11 counting: OneRow,
    }
});

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct NodeSpec {
    pub name: String,
    pub address: Arc<str>,
    /// Nodes that may fail together share a domain. From level 2 it may be `rack/server`.
    pub domain: String,
    /// From level 5. It only votes: it holds no shards, serves no index and runs no jobs.
    #[n(4)]
    pub is_witness: bool,
}

impl NodeSpec {
    /// Stands for the address of a node that nobody remembers. Nothing can listen there.
    pub const NO_ADDRESS: &str = "127.0.0.1:0";

    /// The outer level of its domain.
    pub fn rack(&self) -> &str {
        self.domain.split_once('/').map_or(&self.domain, |(rack, _)| rack)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    Active,
    Draining,
    Removed,
    /// It has an id for its certificate, but has never started.
    Invited,
    /// It was drained while it was down, and counts as having no shards. If it returns, it is draining again.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Node {
    pub id: NodeId,
    pub spec: NodeSpec,
    pub state: NodeState,
    pub up: bool,
    pub full: bool,
    /// Why it is far slower than its peers. It is used only where no other node will do (rule 31).
    #[serde(default)]
    pub slow: Option<Part>,
}

impl Node {
    /// Whether it may be given slots, index ranges and work. A witness never may.
    pub fn is_active(&self) -> bool {
        self.state == NodeState::Active && !self.spec.is_witness
    }

    pub fn takes_writes(&self) -> bool {
        self.is_active() && self.up && !self.full
    }

    pub fn endpoint(&self) -> Endpoint {
        Endpoint { address: self.spec.address.clone(), node: Some(self.id) }
    }
}

/// Shard `i` of each of the group's objects lies in slot `i`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Numbered)]
pub struct Group {
    pub id: GroupId,
    pub data_shards: u8,
    /// It may gain slots of parity. It has none once it is dissolved.
    pub slots: Vec<Slot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Numbered)]
pub struct Slot {
    pub node: NodeId,
    /// Set while `node` may lack shards: it counts once it is filled as of this position.
    pub filling: Option<Position>,
    /// Nodes that held the slot before. They keep and serve its shards until it is filled.
    pub previous: Vec<NodeId>,
    /// It was added as parity, and moved on before it was ever filled. So its previous holders lack shards too.
    #[serde(default)]
    pub was_never_filled: bool,
}

impl Slot {
    pub fn new(node: NodeId, filling: Option<Position>) -> Self {
        Self { node, filling, previous: Vec::new(), was_never_filled: false }
    }

    /// The nodes that may have this slot's shard, likeliest first.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        std::iter::once(self.node).chain(self.previous.iter().copied())
    }
}

impl Group {
    pub fn code(&self) -> Code {
        Code { data: self.data_shards, parity: (self.slots.len() as u8).saturating_sub(self.data_shards) }
    }

    /// Whether it has ended, after its last object had gone.
    pub fn is_dissolved(&self) -> bool {
        self.slots.is_empty()
    }

    /// Whether it is wider than `code`, or has more data shards. Only a change of the code leaves such groups.
    pub fn is_too_wide(&self, code: Code) -> bool {
        self.data_shards > code.data || self.slots.len() > code.width()
    }

    pub fn is_on(&self, data_shards: u8, nodes: &[NodeId]) -> bool {
        self.data_shards == data_shards && self.nodes().eq(nodes.iter().copied())
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.slots.iter().map(|slot| slot.node)
    }

    /// The slot whose shards the node must keep, as its present or previous holder.
    pub fn slot_of(&self, node: NodeId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.holders().any(|holder| holder == node))
    }
}

impl ClusterMap {
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get((id.0 as usize).checked_sub(1)?)
    }

    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(id.0 as usize)
    }

    /// The groups that aren't dissolved.
    pub fn standing_groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(|group| !group.is_dissolved())
    }

    /// The nodes that have joined and haven't been removed.
    pub fn members(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| matches!(node.state, NodeState::Active | NodeState::Draining))
    }

    /// The members other than witnesses.
    pub fn storage_nodes(&self) -> impl Iterator<Item = &Node> {
        self.members().filter(|node| !node.spec.is_witness)
    }

    /// The storage nodes that aren't leaving, whether they are up or not.
    pub fn active(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_active())
    }

    /// The nodes that have been given up, but not yet removed.
    pub fn gone(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.state == NodeState::Gone)
    }

    /// Whether any slot is being filled.
    pub fn has_moves(&self) -> bool {
        self.groups.iter().flat_map(|group| &group.slots).any(|slot| slot.filling.is_some())
    }

    pub(super) fn node_mut(&mut self, id: NodeId) -> Result<&mut Node> {
        self.node(id).ok_or_else(|| error!(NotFound, "the cluster has no node {id}"))?;
        self.version += 1;
        Ok(&mut self.nodes[id.0 as usize - 1])
    }

    pub(super) fn init(
        &mut self,
        ledger: LedgerId,
        settings: Settings,
        nodes: Vec<NodeSpec>,
        at: Position,
    ) -> Result<()> {
        if self.ledger == LedgerId(0) {
            settings.check()?;
            // No log holds an `Init` that counts: a log begins with the state that it gave.
            let (level, client_level) = (Level::NEWEST, Level::NEWEST);
            let mut map = Self { ledger, settings, level, client_level, ..Self::default() };
            for node in nodes {
                map.add_node(node, at)?;
            }
            *self = map;
        }
        Ok(())
    }

    /// For a first state. The numbers up to `last` count as removed, so the certificates that have them stay refused.
    pub(super) fn number_nodes_after(&mut self, last: u32) {
        let ids =
            self.nodes.iter_mut().map(|node| &mut node.id).chain(self.range_servers.iter_mut().flatten());
        ids.for_each(|id| id.0 += last);
        let removed = |id| {
            let name = format!("earlier-{id}");
            let spec = NodeSpec {
                domain: name.clone(),
                name,
                address: NodeSpec::NO_ADDRESS.into(),
                is_witness: false,
            };
            Node { id: NodeId(id), spec, state: NodeState::Removed, up: false, full: false, slow: None }
        };
        self.nodes.splice(..0, (1..=last).map(removed));
    }

    /// Neither level falls, so a repeat does nothing.
    pub(super) fn raise_level(&mut self, level: Level, client_level: Level) {
        self.level = self.level.max(level);
        self.client_level = self.client_level.max(client_level.min(self.level));
        self.version += 1;
    }

    pub(super) fn change_settings(&mut self, change: impl FnOnce(&mut Settings)) {
        change(&mut self.settings);
        self.version += 1;
    }

    /// The member or invited node of that name.
    pub fn named(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.spec.name == name && node.state != NodeState::Removed)
    }

    pub(super) fn invite_node(&mut self, spec: NodeSpec) -> Result<NodeId> {
        check_name(&spec.name)?;
        if self.level >= Level::SECOND { check_domain(&spec.domain) } else { check_name(&spec.domain) }?;
        if let Some(node) = self.named(&spec.name) {
            ensure!(
                node.spec.is_witness == spec.is_witness,
                Invalid,
                "{} was invited with `witness = {}`; put that back in its node.toml, or drain it and invite it anew",
                spec.name,
                node.spec.is_witness
            );
            return Ok(node.id);
        }
        let id = NodeId(self.nodes.len() as u32 + 1);
        self.nodes.push(Node { id, spec, state: NodeState::Invited, up: false, full: false, slow: None });
        self.version += 1;
        Ok(id)
    }

    /// Adds or updates a node, and says whether it has only now become a member.
    pub fn admit_node(&mut self, spec: NodeSpec) -> Result<(NodeId, bool)> {
        let id = self.invite_node(spec.clone())?;
        let node = self.node_mut(id)?;
        node.spec = spec;
        let is_new = node.state == NodeState::Invited;
        if is_new {
            (node.state, node.up) = (NodeState::Active, true);
        }
        Ok((id, is_new))
    }

    /// A node that has never started holds nothing, so it is removed at once.
    pub fn begin_leaving(&mut self, id: NodeId) -> Result<()> {
        let node = self.node_mut(id)?;
        node.state = match node.state {
            NodeState::Invited => NodeState::Removed,
            NodeState::Active => NodeState::Draining,
            state => state,
        };
        Ok(())
    }

    /// Undoes [`Self::begin_leaving`].
    pub fn stay(&mut self, id: NodeId) -> Result<()> {
        let node = self.node_mut(id)?;
        let name = &node.spec.name;
        match node.state {
            NodeState::Active | NodeState::Draining => node.state = NodeState::Active,
            NodeState::Gone => {
                return Err(error!(
                    Invalid,
                    "{name} is taken to be gone; start it, and then cancel its drain"
                ));
            }
            NodeState::Invited | NodeState::Removed => {
                return Err(error!(Invalid, "{name} isn't a member; see `cairn node invite`"));
            }
        }
        Ok(())
    }

    pub(crate) fn set_slow(&mut self, id: NodeId, part: Option<Part>) -> Result<()> {
        self.node_mut(id)?.slow = part;
        Ok(())
    }

    pub fn set_health(&mut self, id: NodeId, up: bool, full: bool) -> Result<()> {
        let node = self.node_mut(id)?;
        (node.up, node.full) = (up, full);
        Ok(())
    }
}
