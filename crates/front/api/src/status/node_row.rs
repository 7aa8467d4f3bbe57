//! One node, as the status shows it.

use cairn_ledger::{
    Node, NodeState,
    messages::{DiskReport, Status},
    slowness::Part,
};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct NodeRow {
    pub name: String,
    pub id: u32,
    pub address: String,
    pub domain: String,
    /// `invited`, `draining`, `down`, `failed`, `catching up`, `repairing`, `full` or `up`.
    pub state: &'static str,
    /// `leader`, `voter` or `follower`.
    pub role: &'static str,
    /// It only votes, and holds no shards.
    pub witness: bool,
    pub used_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    pub missing_shards: Option<u64>,
    pub version: Option<String>,
    pub ledger_differs: bool,
    #[schema(value_type = Option<String>)]
    pub slow: Option<Part>,
    /// Empty while the node is down.
    #[schema(value_type = Vec<Object>)]
    pub disks: Vec<DiskReport>,
}

impl NodeRow {
    pub(crate) fn all(status: &Status) -> Vec<Self> {
        let nodes = status
            .map
            .nodes
            .iter()
            .filter(|node| !matches!(node.state, NodeState::Removed | NodeState::Gone));
        nodes.map(|node| Self::of(node, status)).collect()
    }

    fn of(node: &Node, status: &Status) -> Self {
        let report = status.reports.get(&node.id).filter(|report| node.up || report.failure().is_some());
        let slots = || status.map.groups.iter().flat_map(|group| &group.slots);
        let is_filling = || slots().any(|slot| slot.node == node.id && slot.filling.is_some());
        let state = match report {
            _ if node.state == NodeState::Invited => "invited",
            _ if node.state == NodeState::Draining => "draining",
            None => "down",
            Some(report) if report.failure().is_some() => "failed",
            Some(report) if !report.caught_up || !report.index_loaded => "catching up",
            Some(report) if report.missing_shards != Some(0) || is_filling() => "repairing",
            Some(report)
                if (report.full || node.full && status.claimed_bytes > 0) && !node.spec.is_witness =>
            {
                "full"
            }
            Some(_) => "up",
        };
        let role = match node.id {
            id if id == status.leader => "leader",
            id if status.voters.contains(&id) => "voter",
            _ => "follower",
        };
        Self {
            name: node.spec.name.clone(),
            id: node.id.0,
            address: node.spec.address.to_string(),
            domain: node.spec.domain.clone(),
            state,
            role,
            witness: node.spec.is_witness,
            used_bytes: report.map(|report| report.used_bytes),
            free_bytes: report.map(|report| report.free_bytes),
            missing_shards: report.and_then(|report| report.missing_shards),
            version: report.map(|report| report.version.to_string()),
            ledger_differs: report.is_some_and(|report| report.differs),
            slow: node.slow.filter(|_| node.up),
            disks: report.map(|report| report.disks.clone()).unwrap_or_default(),
        }
    }
}
