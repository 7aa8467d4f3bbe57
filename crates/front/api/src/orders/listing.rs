//! How far each order has come.

use std::cmp::Ordering;

use cairn_core::{Result, SnapshotId, Timestamp, ensure};
use cairn_env::Access;
use cairn_format::keys::Keyring;
use cairn_ledger::{
    Actor, Assignment, Lapse, OrderId, Stage,
    ordering::{ListOrders, ListedOrder},
};
use cairn_orders::Subject;
use serde::Serialize;
use utoipa::ToSchema;

use super::has_orders;
use crate::{Call, host_labels::HostLabels, json::as_text};

#[derive(Serialize, ToSchema)]
#[schema(as = Order)]
pub struct Listed {
    pub id: String,
    /// `restore`, `run`, `test` or `accept-loss`.
    pub kind: &'static str,
    /// `None` if the credential can't read it.
    pub job: Option<String>,
    pub paths: Vec<String>,
    pub options: Vec<&'static str>,
    pub by: String,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub placed: Timestamp,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub expires: Timestamp,
    pub state: State,
    pub percent: u8,
    /// It goes by the pace so far, and is `None` until there is one.
    pub seconds_left: Option<u64>,
    pub hosts: Vec<HostsPart>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = OrderState)]
pub enum State {
    Open,
    /// Every host has done it.
    Done,
    /// It is over, and some hosts have failed or refused.
    Failed,
    Cancelled,
    Revoked,
    Expired,
}

#[derive(Serialize, ToSchema)]
pub struct HostsPart {
    pub host: String,
    pub state: HostState,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<SnapshotId>,
    /// The snapshot that the host made for the order. That of a restore has what was there before.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub saved: Option<SnapshotId>,
    pub files: u64,
    pub bytes: u64,
    /// Zero if it isn't known.
    pub bytes_total: u64,
    pub reason: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// The host hasn't fetched the order.
    Unseen,
    Waiting,
    Running,
    /// It had begun, and has stopped reporting. It carries on when it is back.
    Silent,
    Done,
    Failed,
    Refused,
    /// The order lapsed before the host began.
    Dropped,
}

impl State {
    pub fn name(self) -> &'static str {
        ["open", "done", "failed", "cancelled", "revoked", "expired"][self as usize]
    }
}

impl HostState {
    pub fn name(self) -> &'static str {
        ["unseen", "waiting", "running", "silent", "done", "failed", "refused", "dropped"][self as usize]
    }
}

impl Listed {
    /// How many hosts are in each state, as in `3 running, 17 done`.
    pub fn counts(&self) -> String {
        let mut counts = std::collections::BTreeMap::<_, usize>::new();
        self.hosts.iter().for_each(|it| *counts.entry(it.state).or_default() += 1);
        Vec::from_iter(counts.iter().map(|(state, count)| format!("{count} {}", state.name()))).join(", ")
    }
}

/// Oldest first.
pub async fn list(call: &Call, id: Option<OrderId>) -> Result<Vec<Listed>> {
    let credential = call.credential()?;
    credential.require(Access::Monitors)?;
    let (orders, now) =
        if has_orders(call).await? { call.ledger()?.ask(ListOrders(id)).await? } else { Default::default() };
    ensure!(id.is_none() || !orders.is_empty(), NotFound, "there is no such order; see `cairn order list`");
    let hosts = HostLabels::of_cluster(call).await?;
    Ok(orders
        .iter()
        .map(|order| listed(order, now, |it| hosts.keyring_of(credential, it.task.host)))
        .collect())
}

fn listed(
    ListedOrder { order, by, lapse, assignments }: &ListedOrder,
    now: Timestamp,
    keys_of: impl Fn(&Assignment) -> Keyring,
) -> Listed {
    let part = |(host, it): &(String, Assignment)| {
        let state = match it.note.stage {
            Stage::Done => HostState::Done,
            Stage::Failed => HostState::Failed,
            Stage::Refused => HostState::Refused,
            Stage::Running if it.is_live(now) => HostState::Running,
            Stage::Running => HostState::Silent,
            _ if lapse.is_some() && it.began.is_some() => HostState::Failed,
            _ if lapse.is_some() => HostState::Dropped,
            Stage::Ready => HostState::Waiting,
            Stage::Unseen => HostState::Unseen,
        };
        let hidden = || "only the host, the admin and those who read reasons can read why".into();
        let reason = (!it.note.reason.is_empty())
            .then(|| keys_of(it).open_note(&it.note.reason).unwrap_or_else(hidden));
        let is_lapse = lapse.is_some_and(|lapse| reason == Some(lapse.error(order.terms.id).message));
        HostsPart {
            host: host.clone(),
            state: if state == HostState::Refused && is_lapse { HostState::Dropped } else { state },
            snapshot: it.task.snapshot,
            saved: it.note.saved,
            files: it.note.done.files,
            bytes: it.note.done.bytes,
            bytes_total: it.task.bytes,
            reason,
        }
    };
    let hosts = Vec::from_iter(assignments.iter().map(part));
    let has = |states: &[HostState]| hosts.iter().any(|it| states.contains(&it.state));
    let has_all_ended = assignments.iter().all(|(_, it)| it.note.stage.has_ended());
    let state = match lapse {
        _ if hosts.iter().all(|it| it.state == HostState::Done) => State::Done,
        _ if has(&[HostState::Running]) => State::Open,
        Some(Lapse::Cancelled) => State::Cancelled,
        _ if has_all_ended && !has(&[HostState::Dropped]) => State::Failed,
        Some(Lapse::Revoked) => State::Revoked,
        Some(Lapse::Expired) => State::Expired,
        None => State::Open,
    };
    let (percent, [done, left]) = progress(&hosts);
    let began = assignments
        .iter()
        .filter_map(|(_, it)| it.began)
        .min()
        .filter(|_| state == State::Open && done > 0.0);
    let subject = assignments.first().and_then(|(_, it)| Subject::of(&it.task, &keys_of(it)));
    let (terms, (job, paths)) = (&order.terms, subject.map(|it| (it.job, it.paths)).unzip());
    Listed {
        id: format!("{:08x}", terms.id),
        kind: terms.kind.name(),
        job,
        paths: paths.unwrap_or_default(),
        options: options(terms),
        by: if let Actor::Operator(name) = by { name.clone() } else { "admin".into() },
        placed: order.placed,
        expires: terms.expires,
        state,
        percent,
        seconds_left: began.map(|began| (now.since(began).as_secs_f64() * left / done).ceil() as u64),
        hosts,
    }
}

/// The percentage, and the amounts that are done and still to do. What a host did before it failed doesn't count as done.
fn progress(hosts: &[HostsPart]) -> (u8, [f64; 2]) {
    // Hosts give these figures. Where sizes aren't known, each host counts for one.
    let (mut done, mut left, mut total) = (0.0, 0.0, 0.0);
    for it in hosts {
        let (size, so_far) = (it.bytes_total.max(1) as f64, it.bytes.min(it.bytes_total) as f64);
        total += size;
        match it.state.cmp(&HostState::Done) {
            Ordering::Less => (done, left) = (done + so_far, left + size - so_far),
            Ordering::Equal => done += size,
            Ordering::Greater => {}
        }
    }
    let is_done = hosts.iter().all(|it| it.state == HostState::Done);
    (if is_done { 100 } else { ((100.0 * done / total) as u8).min(99) }, [done, left])
}

pub(crate) fn options(terms: &cairn_ledger::Terms) -> Vec<&'static str> {
    let all = [
        (terms.deletes, "--delete"),
        (terms.skips_saving, "--no-save"),
        (terms.overwrites_open_files, "--overwrite always"),
    ];
    all.into_iter().filter_map(|(is_set, name)| is_set.then_some(name)).collect()
}

#[test]
fn only_an_order_that_every_host_has_done_is_at_100_percent() {
    let having_all_bytes = |state| {
        let (host, snapshot, saved, files, reason) = Default::default();
        HostsPart { host, state, snapshot, saved, files, bytes: 50, bytes_total: 50, reason }
    };
    for (state, percent) in [(HostState::Done, 100), (HostState::Silent, 99), (HostState::Failed, 50)] {
        assert_eq!(progress(&[HostState::Done, state].map(having_all_bytes)).0, percent);
    }
}
