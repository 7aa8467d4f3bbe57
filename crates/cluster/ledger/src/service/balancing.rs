//! The leader's care of space: it keeps the sizes that placement needs, evens out the fill, and dissolves empty groups.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Level, Principal};
use tokio::time::{Instant, sleep};

use super::{LedgerService, requests::REPORT_LIFE};
use crate::{
    ClusterMap, Command, Group, Ledger, Node,
    policy::{
        balance::Plan,
        usage::{Loads, Usage},
    },
};

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
/// Planning for a thousand nodes takes a while. The pause is this many times as long.
const REST_PER_PLAN: u32 = 10;
/// Within this time of a move's end, its old node has removed the shards and said so, and the next move has begun.
const BETWEEN_MOVES: Duration = Duration::from_secs(10);
/// An empty group may be just what the next writer needs, so most are left for this long.
const TIDY_EVERY: Duration = Duration::from_secs(3600);
/// Those of an earlier, wider code are of no more use, and may stand in the way of a drain.
const TIDY_TOO_WIDE_EVERY: Duration = Duration::from_secs(5);

impl LedgerService {
    /// Runs while this node leads.
    pub(super) async fn keep_balancing(&self) {
        let (mut tidied, mut tidied_too_wide) = (Instant::now(), Instant::now());
        // The last leader may have been between two moves, and this one plans none until the nodes have reported.
        let mut making_room_until = Instant::now() + REPORT_LIFE * 2;
        loop {
            let began = Instant::now();
            let ledger = self.replica.read().clone();
            if is_moving_to_room(ledger.map()) {
                making_room_until = making_room_until.max(began + BETWEEN_MOVES);
            }
            let mut usage = self.usage_now(&ledger);
            usage.is_making_room = began < making_room_until;
            let usage = Arc::new(usage);
            *self.usage.lock() = usage.clone();
            let mut commands = Vec::new();
            if ledger.level() > Level::FIRST && ledger.recovery().is_none() {
                let is_tidying = restart_if_over(&mut tidied, TIDY_EVERY);
                if is_tidying {
                    commands.extend(self.sample_growth(&ledger, &usage));
                }
                if is_tidying || restart_if_over(&mut tidied_too_wide, TIDY_TOO_WIDE_EVERY) {
                    commands.extend(dissolve(&ledger, is_tidying));
                }
                if Plan::may_have_moves(ledger.map(), &usage) {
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

    fn usage_now(&self, ledger: &Ledger) -> Usage {
        let liveness = self.liveness.lock();
        let report = |node: &Node| Some((node.id, liveness.report(node.id, REPORT_LIFE)?));
        Usage::of(ledger.map(), ledger.map().members().filter_map(report))
    }

    fn sample_growth(&self, ledger: &Ledger, usage: &Usage) -> Option<Command> {
        let (map, loads) = (ledger.map(), Loads::of(ledger.map(), usage));
        // Every group has some node that reports its size, unless more are silent than its parity.
        let silent = map.members().filter(|node| usage.node(node.id).is_none()).count();
        (silent <= map.settings.code.parity.into() && ledger.growth().is_due(self.env.wall_clock()))
            .then(|| Command::NoteStored(map.nodes.iter().map(|node| loads.bytes(node.id)).sum()))
    }
}

fn is_moving_to_room(map: &ClusterMap) -> bool {
    let mut slots = map.groups.iter().flat_map(|group| &group.slots).filter(|slot| slot.filling.is_some());
    slots.any(|slot| !slot.previous.is_empty() && map.node(slot.node).is_some_and(Node::takes_writes))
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
    let is_due = |group: &&Group| is_any_due || group.is_too_wide(code);
    let mut due: Vec<_> = ledger.map().standing_groups().filter(is_due).map(|group| group.id).collect();
    let empty = (!due.is_empty()).then(|| ledger.empty_groups())?;
    due.retain(|group| empty.contains(group));
    (!due.is_empty()).then_some(Command::Dissolve(due))
}
