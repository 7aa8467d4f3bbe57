//! Orders for hosts, and how far each host has come. The ledger only carries them: a host checks the signature itself.
//!
//! A successor begins without orders, and the terms name their ledger. So a recovery or a fill ends them all.

use bytes::Bytes;
use cairn_core::{
    HostId, LedgerId, Numbered, Principal, Result, SnapshotId, Timestamp, ensure, error, numbered,
};
use cairn_format::{series::Totals, snapshot::MAX_NOTE_BYTES};
use imbl::OrdMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Ledger;

/// Past either of these, the oldest order that is over makes room.
const MAX_ORDERS: usize = 256;
const MAX_TASKS: usize = 30_000;
/// A certificate and a signature take about 500 bytes, and the simulator's proof repeats the terms.
const MAX_PROOF_BYTES: usize = 64 << 10;
const DIGEST_BYTES: usize = blake3::OUT_LEN;

/// It is drawn at random.
pub type OrderId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OrderKind {
    Restore,
    Run,
    Test,
    AcceptLoss,
}

/// What an operator signs.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Terms {
    pub ledger: LedgerId,
    pub id: OrderId,
    pub kind: OrderKind,
    /// No host begins at or after this time.
    pub expires: Timestamp,
    /// These three are a restore's options.
    pub deletes: bool,
    pub skips_saving: bool,
    pub overwrites_open_files: bool,
    /// The [digest](Task::digest) of each task. A host thus checks its own without seeing the others.
    pub digests: Bytes,
}

/// One host's part of an order.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Task {
    pub host: HostId,
    /// Only an order to run a job has none.
    pub snapshot: Option<SnapshotId>,
    /// The job's name and the chosen paths, as an encrypted note.
    pub subject: Bytes,
    /// The size of the snapshot's files. It is only shown.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct NewOrder {
    pub terms: Terms,
    /// The signer's certificate and signature.
    pub proof: Bytes,
    /// How many hosts may work on it at once.
    pub at_once: u32,
    /// The first goes first.
    pub tasks: Vec<Task>,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Order {
    pub terms: Terms,
    pub proof: Bytes,
    pub at_once: u32,
    pub by: Principal,
    pub placed: Timestamp,
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// The host hasn't fetched it yet.
    #[default]
    Unseen,
    /// The host waits for its turn.
    Ready,
    Running,
    Done,
    Failed,
    /// The host has done nothing, as it doesn't take this order.
    Refused,
}

/// What a host says of its task.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct TaskNote {
    pub stage: Stage,
    pub done: Totals,
    /// The snapshot that it has made for the order. That of a restore has what was there before.
    pub saved: Option<SnapshotId>,
    /// Why it failed or refused, encrypted.
    pub reason: Bytes,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Assignment {
    pub task: Task,
    /// Its place in the order's list.
    pub rank: u32,
    pub note: TaskNote,
    pub began: Option<Timestamp>,
    /// When the note came.
    pub heard: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Orders {
    #[serde(with = "super::cautious")]
    all: OrdMap<OrderId, Order>,
    #[serde(with = "super::cautious")]
    assignments: OrdMap<(OrderId, HostId), Assignment>,
}

super::rows::rows!(Orders { placement {} catalog { 1 all: Rows, 2 assignments: Rows } });

impl OrderKind {
    pub const ALL: [Self; 4] = [Self::Restore, Self::Run, Self::Test, Self::AcceptLoss];

    pub fn name(self) -> &'static str {
        match self {
            Self::Restore => "restore",
            Self::Run => "run",
            Self::Test => "test",
            Self::AcceptLoss => "accept-loss",
        }
    }
}

impl Stage {
    pub fn has_ended(self) -> bool {
        self > Self::Running
    }
}

impl Task {
    pub fn digest(&self) -> [u8; DIGEST_BYTES] {
        blake3::hash(&numbered::canonical(self)).into()
    }
}

impl Terms {
    /// The same key signs the requests that nodes pass on, and none of those begins like this.
    pub fn message(&self) -> Vec<u8> {
        [b"cairn: an order for hosts\0", &self.digest()[..]].concat()
    }

    pub fn digest(&self) -> [u8; DIGEST_BYTES] {
        blake3::hash(&numbered::canonical(self)).into()
    }

    pub fn cover(&self, task: &Task) -> bool {
        self.digests.as_chunks().0.contains(&task.digest())
    }
}

impl NewOrder {
    /// Each host fetches the digests of all.
    pub const MAX_HOSTS: usize = 10_000;
}

impl Orders {
    pub fn iter(&self) -> impl Iterator<Item = &Order> {
        self.all.values()
    }

    pub fn get(&self, id: OrderId) -> Option<&Order> {
        self.all.get(&id)
    }

    pub fn assignment(&self, id: OrderId, host: HostId) -> Option<&Assignment> {
        self.assignments.get(&(id, host))
    }

    pub fn assignments(&self, id: OrderId) -> impl Iterator<Item = &Assignment> {
        self.assignments.range((id, HostId(0))..=(id, HostId(u32::MAX))).map(|(_, it)| it)
    }

    fn remove(&mut self, id: OrderId) {
        for host in Vec::from_iter(self.assignments(id).map(|it| it.task.host)) {
            self.assignments.remove(&(id, host));
        }
        self.all.remove(&id);
    }
}

/// Why the hosts that haven't ended an order may no longer begin it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lapse {
    Cancelled,
    /// Its signer's credential was revoked, or has expired.
    Revoked,
    /// This alone lets a host that is at work go on.
    Expired,
}

impl Lapse {
    pub fn error(self, id: OrderId) -> cairn_core::Error {
        let why = match self {
            Self::Cancelled => "was cancelled",
            Self::Revoked => "was signed with a credential that no longer counts",
            Self::Expired => "has expired",
        };
        error!(Stopped, "order {id:08x} {why}")
    }
}

fn no_such_order(id: OrderId) -> cairn_core::Error {
    error!(NotFound, "there is no order {id:08x}; see `cairn order list`")
}

impl Ledger {
    #[track_caller]
    pub fn orders(&self) -> &Orders {
        assert!(self.has_catalog(), "this node lacks the catalog");
        &self.orders
    }

    pub fn lapse_of(&self, order: &Order, now: Timestamp) -> Option<Lapse> {
        match order.is_cancelled {
            true => Some(Lapse::Cancelled),
            false if self.admit_at(order.by, now).is_err() => Some(Lapse::Revoked),
            false => (now >= order.terms.expires).then_some(Lapse::Expired),
        }
    }

    /// The snapshots that hosts have yet to restore or test. Expiry spares them.
    pub(super) fn ordered_snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        // The ledger reads no clock, so the last backup tells the time.
        let now = self.hosts.iter().filter_map(|host| host.last_success).max().unwrap_or_default();
        let open = self.orders.iter().filter(move |order| self.lapse_of(order, now).is_none());
        open.flat_map(|order| self.orders.assignments(order.terms.id))
            .filter_map(|it| it.task.snapshot.filter(|_| !it.note.stage.has_ended()))
    }

    pub(super) fn place_order(&mut self, by: Principal, time: Timestamp, new: NewOrder) -> Result<()> {
        let NewOrder { terms, proof, at_once, tasks } = new;
        let id = terms.id;
        if let Some(known) = self.orders.get(id) {
            ensure!(known.terms == terms, Stale, "the id {id:08x} is taken; give the order again");
            return Ok(());
        }
        ensure!(
            terms.ledger == self.id(),
            Stale,
            "the cluster was recovered meanwhile; give the order again"
        );
        ensure!(
            (1..=NewOrder::MAX_HOSTS).contains(&tasks.len()),
            Invalid,
            "an order takes 1 to {} hosts; split the list",
            NewOrder::MAX_HOSTS
        );
        ensure!(
            at_once > 0
                && proof.len() <= MAX_PROOF_BYTES
                && tasks.iter().all(|task| task.subject.len() <= MAX_NOTE_BYTES)
                && tasks.iter().map(|task| task.host).all_unique()
                && tasks.iter().flat_map(Task::digest).eq(terms.digests.iter().copied()),
            Invalid,
            "the order is malformed"
        );
        ensure!(time < terms.expires, Invalid, "the order has expired already; check this machine's clock");
        for Task { host, snapshot, .. } in &tasks {
            ensure!(self.hosts.get(*host).is_some(), NotFound, "there is no host {host}");
            if let Some(id) = *snapshot {
                let is_listed = self.snapshots.get(id).is_some_and(|listed| listed.host == *host);
                ensure!(is_listed, Stale, "snapshot {id} has just been forgotten; give the order again");
            }
        }
        let mut orders = self.orders.clone();
        while orders.all.len() >= MAX_ORDERS || orders.assignments.len() + tasks.len() > MAX_TASKS {
            let is_over = |order: &&Order| {
                self.lapse_of(order, time).is_some()
                    || orders.assignments(order.terms.id).all(|it| it.note.stage.has_ended())
            };
            let oldest = orders.iter().filter(is_over).min_by_key(|order| order.placed).map(|it| it.terms.id);
            orders.remove(oldest.ok_or_else(|| {
                error!(Invalid, "too many orders are open; end some with `cairn order cancel`")
            })?);
        }
        for (task, rank) in tasks.into_iter().zip(0..) {
            let assignment = Assignment { task, rank, note: TaskNote::default(), began: None, heard: time };
            orders.assignments.insert((id, assignment.task.host), assignment);
        }
        orders.all.insert(id, Order { terms, proof, at_once, by, placed: time, is_cancelled: false });
        self.orders = orders;
        Ok(())
    }

    pub(super) fn cancel_order(&mut self, id: OrderId) -> Result<()> {
        self.orders.all.get_mut(&id).ok_or_else(|| no_such_order(id))?.is_cancelled = true;
        Ok(())
    }

    /// The first ending stands. A refusal tells a host that is at work to stop.
    pub(super) fn note_task(
        &mut self,
        by: Principal,
        time: Timestamp,
        id: OrderId,
        note: TaskNote,
    ) -> Result<()> {
        let found = self.orders.get(id).zip(self.orders.assignment(id, by.host()));
        let (order, known) = found.ok_or_else(|| no_such_order(id))?;
        ensure!(note.reason.len() <= MAX_NOTE_BYTES, Invalid, "the note of an order is too long");
        if known.note.stage.has_ended() {
            ensure!(note.stage.has_ended(), Stopped, "order {id:08x} has ended for this host");
            return Ok(());
        }
        let goes_on = [known.note.stage, note.stage] == [Stage::Running; 2];
        let lapse = self.lapse_of(order, time).filter(|&lapse| lapse != Lapse::Expired || !goes_on);
        if let Some(lapse) = lapse.filter(|_| !note.stage.has_ended()) {
            return Err(lapse.error(id));
        }
        let known = &mut self.orders.assignments[&(id, by.host())];
        known.began = known.began.or((note.stage == Stage::Running).then_some(time));
        (known.note, known.heard) = (note, time);
        Ok(())
    }
}
