//! Questions about orders. The leader answers them by its own clock, so a host's clock has no say in whose turn it is.

use std::time::Duration;

use cairn_core::{HostId, Result, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::{Actor, Assignment, Lapse, Ledger, Order, OrderId, Stage, admission::Turn, leader_rpc};

/// A host that is at work says so this often, and one that waits so often.
pub const RUNNING_PULSE: Duration = Duration::from_secs(10);
pub const READY_PULSE: Duration = Duration::from_secs(60);
/// A host that hasn't fetched a new order keeps its place for two rounds of its timer.
const UNSEEN_PATIENCE: Duration = Duration::from_secs(150);

pub trait TimedQuery: crate::messages::LeaderRpc {
    fn answer(&self, ledger: &Ledger, host: HostId, now: Timestamp) -> Result<Self::Reply>;
}

impl Assignment {
    /// Whether its host takes a place, or is waited for. One that has fallen silent holds nobody up.
    pub fn is_live(&self, now: Timestamp) -> bool {
        now.since(self.heard)
            < match self.note.stage {
                Stage::Unseen => UNSEEN_PATIENCE,
                Stage::Ready => 3 * READY_PULSE,
                Stage::Running => 6 * RUNNING_PULSE,
                Stage::Done | Stage::Failed | Stage::Refused => Duration::ZERO,
            }
    }
}

/// The caller's tasks that haven't ended, oldest first. Lapsed ones come too, so that the host notes their end.
#[derive(Clone, Serialize, Deserialize)]
pub struct FetchOrders;
leader_rpc!(FetchOrders, "ledger.fetch_orders", Writers, Vec<Fetched>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    pub order: Order,
    pub assignment: Assignment,
    pub lapse: Option<Lapse>,
}

impl TimedQuery for FetchOrders {
    fn answer(&self, ledger: &Ledger, host: HostId, now: Timestamp) -> Result<Vec<Fetched>> {
        ledger.check_not_halted()?;
        let fetched = |order: &Order| {
            let (own, lapse) =
                (ledger.orders().assignment(order.terms.id, host)?, ledger.lapse_of(order, now));
            let is_news = !own.note.stage.has_ended()
                && (lapse != Some(Lapse::Expired) || own.note.stage > Stage::Unseen);
            is_news.then(|| Fetched { order: order.clone(), assignment: own.clone(), lapse })
        };
        let mut all = Vec::from_iter(ledger.orders().iter().filter_map(fetched));
        all.sort_by_key(|it| it.order.placed);
        Ok(all)
    }
}

/// Asks whether the caller may begin. It fails once the order has lapsed.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskOrderTurn(pub OrderId);
leader_rpc!(AskOrderTurn, "ledger.order_turn", Writers, Turn);

impl TimedQuery for AskOrderTurn {
    fn answer(&self, ledger: &Ledger, host: HostId, now: Timestamp) -> Result<Turn> {
        let (id, orders) = (self.0, ledger.orders());
        let found = orders.get(id).zip(orders.assignment(id, host));
        let (order, own) = found.ok_or_else(|| error!(NotFound, "order {id:08x} is gone"))?;
        ledger.lapse_of(order, now).map_or(Ok(()), |lapse| Err(lapse.error(id)))?;
        // A host that was told to go stays ahead of the others until it has begun, so no place is given twice.
        let is_ahead = |other: &&Assignment| {
            other.is_live(now)
                && other.rank != own.rank
                && (other.note.stage == Stage::Running || other.rank < own.rank)
        };
        let (ahead, places) =
            (orders.assignments(id).filter(is_ahead).count() as u64, u64::from(order.at_once));
        let ask_again_in = Duration::from_millis(500 * (ahead / places).pow(2)).min(READY_PULSE / 2);
        Ok(if ahead < places { Turn::Go } else { Turn::Wait { ahead, ask_again_in } })
    }
}

/// Every order, oldest first, with the leader's time. With an id it gives only that one.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListOrders(pub Option<OrderId>);
leader_rpc!(ListOrders, "ledger.orders", Monitors, (Vec<ListedOrder>, Timestamp));

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedOrder {
    pub order: Order,
    pub by: Actor,
    pub lapse: Option<Lapse>,
    /// They come in the order of the list, each with its host's name.
    pub assignments: Vec<(String, Assignment)>,
}

impl TimedQuery for ListOrders {
    fn answer(&self, ledger: &Ledger, _: HostId, now: Timestamp) -> Result<Self::Reply> {
        let listed = |order: &Order| {
            let named = |it: &Assignment| (ledger.hosts().name_of(it.task.host).to_owned(), it.clone());
            let mut assignments = Vec::from_iter(ledger.orders().assignments(order.terms.id).map(named));
            assignments.sort_by_key(|(_, it)| it.rank);
            let (by, lapse) = (ledger.actor(order.by), ledger.lapse_of(order, now));
            let mut order = order.clone();
            (order.proof, order.terms.digests) = Default::default();
            ListedOrder { order, by, lapse, assignments }
        };
        let wanted = ledger.orders().iter().filter(|order| self.0.is_none_or(|id| id == order.terms.id));
        let mut all = Vec::from_iter(wanted.map(listed));
        all.sort_by_key(|it| it.order.placed);
        Ok((all, now))
    }
}
