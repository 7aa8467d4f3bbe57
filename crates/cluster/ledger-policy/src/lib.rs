//! Which nodes to use for what. The leader runs this before it proposes a command, and the log holds only the
//! result, so any release may change it.

#[cfg(test)]
mod applied;
pub mod balance;
pub mod capacity;
pub mod domains;
pub mod forecast;
pub mod groups;
mod health;
mod ring;
pub mod slots;
#[cfg(test)]
mod tests;
pub mod usage;

use cairn_core::{NodeId, Principal, Result, ensure};

pub use self::health::Assess;
use self::{forecast::Forecast, groups::Placer, usage::Usage};
use cairn_ledger::{ClusterMap, Command, Decision, Ledger, NodeState, Role, Writer};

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
            let Writer { role, groups, .. } = ledger.writer_to_place(by, *writer)?;
            let use_reserve = *role == Role::Maintenance;
            decision.groups = Placer { map, usage, avoid, use_reserve }.spread(writer.0, groups)?;
        }
        Command::AddNode(spec) => {
            let changes_site =
                map.has_sites() && map.named(&spec.name).is_some_and(|node| node.spec.rack() != spec.rack());
            let mut map = map.clone();
            let (_, is_new) = map.admit_node(spec.clone())?;
            if is_new || changes_site {
                decision.moves = slots::widen(&map, usage, |_| true);
                decision.index_servers = Some(map.choose_index_servers());
            }
        }
        // The newcomer would get the old one's id, and pass for its return with an empty disk.
        Command::InviteNode(spec) => {
            ensure!(
                !map.gone().any(|node| node.spec.name == spec.name),
                Invalid,
                "{} was given up, but its disks may yet bring back lost packs; give the new node another name",
                spec.name
            );
            return Ok(None);
        }
        Command::SetNodeHealth { node, up, full } => {
            let mut map = map.clone();
            map.set_health(*node, *up, *full)?;
            decision.moves = slots::widen(&map, usage, |_| true);
        }
        Command::Drain(node) => decision = drain(map.clone(), usage, *node)?,
        Command::Evacuate(node) if matches!(by, Principal::Node(_)) => {
            decision.moves = slots::evacuate_unasked(map, usage, *node)
        }
        Command::Evacuate(node) => decision.moves = slots::evacuate(map, usage, *node, false),
        Command::CancelDrain(node) => {
            let mut map = map.clone();
            map.stay(*node)?;
            decision.moves = slots::take_back(&map, *node);
            decision.index_servers = Some(map.choose_index_servers());
        }
        Command::SetCode(code) => return Forecast::of_code(map, usage, *code).map(|_| None),
        Command::SplitRanges { bits } => {
            let mut map = map.clone();
            map.halve_ranges_to(*bits)?;
            decision.index_servers = Some(map.choose_index_servers());
        }
        _ => return Ok(None),
    }
    Ok(Some(decision))
}

fn drain(mut map: ClusterMap, usage: &Usage, id: NodeId) -> Result<Decision> {
    let has_run = map.node(id).is_some_and(|node| node.state != NodeState::Invited);
    if !has_run {
        return map.begin_leaving(id).map(|()| Decision::default());
    }
    let Forecast { moves, .. } = Forecast::of_drain(&map, usage, id)?;
    map.begin_leaving(id)?;
    Ok(Decision { moves, index_servers: Some(map.choose_index_servers()), ..Decision::default() })
}
