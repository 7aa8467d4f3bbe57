//! Which nodes to use for what. The leader runs this before it proposes a command, and the log holds only the
//! result, so any release may change it.

pub mod balance;
pub mod capacity;
pub mod domains;
pub mod groups;
pub mod slots;
#[cfg(test)]
mod tests;
pub mod usage;

use cairn_core::{NodeId, Principal, Result, ensure};

use self::{
    groups::Placer,
    usage::{Loads, Usage},
};
use crate::{ClusterMap, Command, Decision, Ledger, NodeState, Role};

/// The decision that `command` needs, if any. An error refuses the command.
///
/// `opening` counts the writers that are proposed and not yet in `ledger`, so that they don't all get one group.
pub fn decide(
    ledger: &Ledger,
    usage: &Usage,
    by: Principal,
    command: &Command,
    opening: u64,
) -> Result<Option<Decision>> {
    let map = ledger.map();
    let mut decision = Decision::default();
    match command {
        Command::Open { role: Role::Reader { .. }, .. } => {}
        Command::Open { .. } | Command::OpenBackup { .. } => {
            let use_reserve = matches!(command, Command::Open { role: Role::Maintenance, .. });
            // A writer opens even when no group can be had, and asks again with `Grant`.
            let turn = ledger.last_writer().0 + 1 + opening;
            decision.groups = Placer { map, usage, avoid: &[], use_reserve }.grant(turn).unwrap_or_default();
        }
        Command::Grant { writer, avoid } => {
            let use_reserve = ledger.writer_to_place(by, *writer)?.role == Role::Maintenance;
            decision.groups = Placer { map, usage, avoid, use_reserve }.grant(writer.0)?;
        }
        Command::Spread { writer, avoid } => {
            let use_reserve = ledger.writer_to_place(by, *writer)?.role == Role::Maintenance;
            decision.groups = Placer { map, usage, avoid, use_reserve }.spread(writer.0)?;
        }
        Command::AddNode(spec) => {
            let mut map = map.clone();
            if let (_, true) = map.admit_node(spec.clone())? {
                decision.moves = slots::widen(&map, usage, |_| true);
                decision.index_servers = Some(index_servers(map));
            }
        }
        Command::SetNodeHealth { node, up, full } => {
            let mut map = map.clone();
            map.set_health(*node, *up, *full)?;
            decision.moves = slots::widen(&map, usage, |_| true);
        }
        Command::Drain(node) => decision = drain(map.clone(), usage, *node)?,
        Command::Evacuate(node) => decision.moves = slots::evacuate(map, usage, *node, false),
        Command::SetCode(code) => {
            let (width, active) =
                (code.width(), map.nodes.iter().filter(|node| map.is_active(node.id)).count());
            ensure!(
                width <= active,
                Invalid,
                "code {code} is {width} nodes wide, and the cluster has {active}; add nodes first"
            );
            return Ok(None);
        }
        Command::SplitRanges { bits } => {
            let mut map = map.clone();
            map.halve_ranges_to(*bits)?;
            decision.index_servers = Some(index_servers(map));
        }
        _ => return Ok(None),
    }
    Ok(Some(decision))
}

fn drain(mut map: ClusterMap, usage: &Usage, id: NodeId) -> Result<Decision> {
    let has_run = map.node(id).is_some_and(|node| node.state != NodeState::Invited);
    map.begin_leaving(id)?;
    if !has_run {
        return Ok(Decision::default());
    }
    let moves = slots::evacuate(&map, usage, id, true);
    let widest =
        map.groups.iter().filter(|group| group.slot_of(id).is_some()).map(|group| group.slots.len()).max();
    let held = map.groups.iter().filter(|group| group.nodes().any(|node| node == id)).count();
    let remaining = map.members().filter(|node| node.state == NodeState::Active).count();
    ensure!(
        remaining < map.settings.code.width() || remaining >= widest.unwrap_or(0),
        Invalid,
        "some data is still under a code that is wider than the other nodes are many; wait until `cairn status` \
         shows none under an earlier code"
    );
    ensure!(
        remaining >= map.settings.code.width() && moves.len() == held,
        Invalid,
        "no other node is up and free to take the shards of node {id} under code {}; add a node first",
        map.settings.code
    );
    check_room_without(&map, usage, id)?;
    Ok(Decision { moves, index_servers: Some(index_servers(map)), ..Decision::default() })
}

/// A node that is down is let go regardless, since whatever can be rebuilt is a gain.
fn check_room_without(map: &ClusterMap, usage: &Usage, id: NodeId) -> Result<()> {
    let (loads, others) = (Loads::of(map, usage), || map.members().filter(|node| map.is_active(node.id)));
    let usable: Option<u64> = others().map(|node| Some(usage.node(node.id)?.usable_bytes)).sum();
    let needed = others().map(|node| loads.bytes(node.id)).sum::<u64>() + loads.bytes(id);
    let lacking =
        usable.filter(|_| usage.node(id).is_some()).map_or(0, |usable| needed.saturating_sub(usable));
    ensure!(
        lacking == 0 || loads.bytes(id) == 0,
        Full,
        "the other nodes lack {} MiB for the shards of node {id}; add a node or disks first",
        lacking.div_ceil(1 << 20)
    );
    Ok(())
}

/// Level 1's choice still serves. To change it, write another here and leave that one alone.
fn index_servers(mut map: ClusterMap) -> Vec<Vec<NodeId>> {
    map.assign_ranges();
    map.range_servers
}
