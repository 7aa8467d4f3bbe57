//! The leader's care of space: it keeps the sizes that placement needs, evens out the fill, and dissolves empty groups.

mod standstill;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Level, NodeId, Principal};
use cairn_ledger::{ClusterMap, Command, Group, Ledger, Node};
use cairn_ledger_policy::{
    balance::Plan,
    usage::{Loads, Usage},
};
use tokio::time::{Instant, sleep};

use self::standstill::Standstills;
use crate::{LedgerService, requests::REPORT_LIFE};

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
/// Planning for a thousand nodes takes a while. The pause is this many times as long.
const REST_PER_PLAN: u32 = 10;
/// Within this time of a move's end, its old node has removed the shards and said so, and the next move has begun.
const BETWEEN_MOVES: Duration = Duration::from_secs(10);
/// An empty group may be just what the next writer needs, so most are left for this long.
const TIDY_EVERY: Duration = Duration::from_secs(3600);
/// Those that don't fit the code are of no more use. They may stand in the way of a drain, or lower what `status` says
/// that the data bears.
const TIDY_MISFITS_EVERY: Duration = Duration::from_secs(2);
/// Backups wait for moves that get anywhere, however slowly. After this long without a byte, they are refused.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(300);

impl LedgerService {
    /// Runs while this node leads.
    pub(crate) async fn keep_balancing(&self) {
        let (mut tidied, mut tidied_misfits) = (Instant::now(), Instant::now());
        // The last leader may have been between two moves, and this one plans none until the nodes have reported.
        let mut making_room_until = Instant::now() + REPORT_LIFE * 2;
        let (mut last_room, mut last_progress) = (Vec::new(), Instant::now());
        let mut standstills = Standstills::default();
        loop {
            let began = Instant::now();
            let ledger = self.replica.read().clone();
            let mut usage = self.usage_now(&ledger);
            let room = room_being_filled(ledger.map(), &usage);
            if room != last_room {
                last_progress = began;
            }
            if !room.is_empty() && began - last_progress < LONGEST_STANDSTILL {
                making_room_until = making_room_until.max(began + BETWEEN_MOVES);
            }
            last_room = room;
            usage.is_making_room = began < making_room_until;
            let taken_back = {
                let liveness = self.liveness.lock();
                standstills.take_back(ledger.map(), |node| liveness.report(node, REPORT_LIFE))
            };
            usage.stuck_pairs = standstills.stuck_pairs();
            let usage = Arc::new(usage);
            *self.usage.lock() = usage.clone();
            let mut commands = Vec::new();
            if ledger.level() >= Level::FLOOR && ledger.recovery().is_none() {
                let is_tidying = restart_if_over(&mut tidied, TIDY_EVERY);
                if is_tidying {
                    commands.extend(self.sample_growth(&ledger, &usage));
                }
                if is_tidying || restart_if_over(&mut tidied_misfits, TIDY_MISFITS_EVERY) {
                    commands.extend(dissolve(&ledger, is_tidying));
                    commands.extend(narrow(&ledger));
                }
                if !taken_back.is_empty() {
                    tracing::warn!(moves = ?taken_back, "moves stand still, so they are taken back; check the network");
                    commands.push(Command::MoveSlots(taken_back));
                } else if Plan::may_have_moves(ledger.map(), &usage) {
                    commands.extend(self.env.blocking(move || even_out(&ledger, &usage)).await);
                }
            }
            let pause = SHORTEST_PAUSE.max(began.elapsed() * REST_PER_PLAN);
            for command in commands {
                // A small batch may be over before the next look.
                if matches!(command, Command::MoveSlots(_)) {
                    making_room_until = Instant::now() + pause + BETWEEN_MOVES;
                    Arc::make_mut(&mut self.usage.lock()).is_making_room = true;
                }
                // What fails is planned again.
                let _ = self.propose(Principal::Node(self.settings.node), command).await;
            }
            sleep(pause).await;
        }
    }

    pub(crate) fn usage_now(&self, ledger: &Ledger) -> Usage {
        let liveness = self.liveness.lock();
        let report = |node: &Node| Some((node.id, liveness.report(node.id, REPORT_LIFE)?));
        // A group counts as large as any node says, and a dead one can't take back what it said before a collection.
        Usage::of(ledger.map(), ledger.map().members().filter(|node| node.up).filter_map(report))
    }

    fn sample_growth(&self, ledger: &Ledger, usage: &Usage) -> Option<Command> {
        let (map, loads) = (ledger.map(), Loads::of(ledger.map(), usage));
        // Every group has some node that reports its size, unless more are silent than its parity.
        let silent = map.storage_nodes().filter(|node| usage.node(node.id).is_none()).count();
        (silent <= map.settings.code.parity.into() && ledger.growth().is_due(self.env.wall_clock()))
            .then(|| Command::NoteStored(loads.total_bytes()))
    }
}

/// The nodes with room that are taking slots over from others, each with its free bytes.
fn room_being_filled(map: &ClusterMap, usage: &Usage) -> Vec<(NodeId, Option<u64>)> {
    let slots = map.groups.iter().flat_map(|group| &group.slots);
    let moving = slots.filter(|slot| slot.filling.is_some() && !slot.previous.is_empty());
    let takers: BTreeSet<NodeId> = moving.map(|slot| slot.node).collect();
    let roomy = takers.into_iter().filter(|&id| map.node(id).is_some_and(Node::takes_writes));
    roomy.map(|id| (id, usage.node(id).map(|node| node.free_bytes))).collect()
}

fn restart_if_over(timer: &mut Instant, period: Duration) -> bool {
    let is_over = timer.elapsed() >= period;
    if is_over {
        *timer = Instant::now();
    }
    is_over
}

/// Writers are never made to let go of their groups for this.
fn even_out(ledger: &Ledger, usage: &Usage) -> Option<Command> {
    let granted: BTreeSet<_> = ledger.granted_groups().collect();
    let moves = Plan::of(ledger.map(), usage, |group| !granted.contains(&group.id)).next_batch();
    (!moves.is_empty()).then_some(Command::MoveSlots(moves))
}

fn dissolve(ledger: &Ledger, is_any_due: bool) -> Option<Command> {
    let code = ledger.settings().code;
    let is_due = |group: &&Group| is_any_due || group.is_too_wide(code) || group.code().parity < code.parity;
    let mut due: Vec<_> = ledger.map().standing_groups().filter(is_due).map(|group| group.id).collect();
    let empty = (!due.is_empty()).then(|| ledger.empty_groups())?;
    due.retain(|group| empty.contains(group));
    (!due.is_empty()).then_some(Command::Dissolve(due))
}

fn narrow(ledger: &Ledger) -> Option<Command> {
    let is_due = ledger.map().standing_groups().any(|group| group.is_too_wide(ledger.settings().code));
    let groups = Vec::from_iter(is_due.then(|| ledger.groups_to_narrow())?);
    (!groups.is_empty()).then_some(Command::Narrow(groups))
}
