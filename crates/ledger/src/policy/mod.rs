//! Which nodes to use for what. The leader runs this before it proposes a command, and the log holds only the
//! result, so any release may change it.

pub mod domains;
pub mod groups;
pub mod slots;

use cairn_core::{NodeId, Principal, Result, ensure};

use crate::{ClusterMap, Command, Decision, Ledger, NodeState, Role};

/// The decision that `command` needs, if any. An error refuses the command.
///
/// `opening` counts the writers that are proposed and not yet in `ledger`, so that they don't all get one group.
pub fn decide(ledger: &Ledger, by: Principal, command: &Command, opening: u64) -> Result<Option<Decision>> {
    let map = ledger.map();
    let mut decision = Decision::default();
    match command {
        Command::Open { role: Role::Reader { .. }, .. } => {}
        Command::Open { .. } | Command::OpenBackup { .. } => {
            let is_job = matches!(command, Command::Open { role: Role::Maintenance, .. });
            // A writer opens even when no group can be had, and asks again with `Grant`.
            let turn = ledger.last_writer().0 + 1 + opening;
            decision.groups = groups::grant(map, turn, &[], is_job).unwrap_or_default();
        }
        Command::Grant { writer, avoid } => {
            let is_job = ledger.writer_to_place(by, *writer)?.role == Role::Maintenance;
            decision.groups = groups::grant(map, writer.0, avoid, is_job)?;
        }
        Command::Spread { writer, avoid } => {
            let is_job = ledger.writer_to_place(by, *writer)?.role == Role::Maintenance;
            decision.groups = groups::spread(map, writer.0, avoid, is_job)?;
        }
        Command::AddNode(spec) => {
            let mut map = map.clone();
            if let (_, true) = map.admit_node(spec.clone())? {
                decision.moves = slots::widen(&map, |_| true);
                decision.index_servers = Some(index_servers(map));
            }
        }
        Command::SetNodeHealth { node, up, full } => {
            let mut map = map.clone();
            map.set_health(*node, *up, *full)?;
            decision.moves = slots::widen(&map, |_| true);
        }
        Command::Drain(node) => decision = drain(map.clone(), *node)?,
        Command::Evacuate(node) => decision.moves = slots::evacuate(map, *node),
        Command::SplitRanges { bits } => {
            let mut map = map.clone();
            map.halve_ranges_to(*bits)?;
            decision.index_servers = Some(index_servers(map));
        }
        _ => return Ok(None),
    }
    Ok(Some(decision))
}

fn drain(mut map: ClusterMap, id: NodeId) -> Result<Decision> {
    let has_run = map.node(id).is_some_and(|node| node.state != NodeState::Invited);
    map.begin_leaving(id)?;
    if !has_run {
        return Ok(Decision::default());
    }
    let moves = slots::evacuate(&map, id);
    let held = map.groups.iter().filter(|group| group.nodes().any(|node| node == id)).count();
    let remaining = map.members().filter(|node| node.state == NodeState::Active).count();
    ensure!(
        remaining >= map.settings.code.width() && moves.len() == held,
        Invalid,
        "no other node is up and free to take the shards of node {id} under code {}; add a node first",
        map.settings.code
    );
    Ok(Decision { moves, index_servers: Some(index_servers(map)), ..Decision::default() })
}

/// Level 1's choice still serves. To change it, write another here and leave that one alone.
fn index_servers(mut map: ClusterMap) -> Vec<Vec<NodeId>> {
    map.assign_ranges();
    map.range_servers
}
