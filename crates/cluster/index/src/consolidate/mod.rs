//! Consolidation (rule 17). The leader plans small jobs, and any node carries them out.
//!
//! Nothing depends on the plan being the only one: a job changes the index in one ledger step that names its
//! exact inputs, so of two jobs over one segment the second is refused, and leaves only garbage.
//!
//! # Rule 17: Consolidation leaves no hole
//!
//! A job writes its outputs, checks them against its inputs, and only then swaps them in. Long readers pin a version of
//! the list of segments.

mod merge;
mod plan;
mod planner;
mod rebuild;
mod rejected;
mod worker;

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::{ObjectId, Position, Principal, Result};
use cairn_env::Router;
use cairn_ledger::{
    Replica,
    messages::{Routed, ToLeader},
};
use cairn_ledger_client::LedgerClient;
use cairn_store_client::Objects;
use parking_lot::Mutex;
pub(crate) use plan::delta_backlog_limit;
pub use plan::{Job, range_bits};
use tokio::sync::Notify;

use self::{planner::Planner, worker::Worker};
use crate::{
    messages::{Consolidate, Suspect},
    read::Segments,
};

pub struct Consolidator {
    replica: Replica,
    segments: Segments,
    /// Listed segments that someone couldn't read.
    suspects: Mutex<BTreeSet<ObjectId>>,
    suspicion: Notify,
    splits_fully: bool,
}

impl Consolidator {
    pub fn start(
        replica: Replica,
        ledger: LedgerClient,
        objects: Objects,
        splits_fully: bool,
        router: &mut Router,
    ) -> Arc<Self> {
        let segments = Segments::new(&ledger, &objects);
        let consolidator = Arc::new(Self {
            replica,
            segments,
            suspects: Mutex::default(),
            suspicion: Notify::new(),
            splits_fully,
        });
        router.on(&consolidator, Self::work);
        router.on(&consolidator, Self::suspect);
        consolidator
    }

    /// Plans for as long as this node leads, each time that it does.
    pub async fn run(self: Arc<Self>) {
        loop {
            self.replica.until_leader_is(true).await;
            tokio::select! {
                biased;
                () = self.replica.until_leader_is(false) => {}
                () = Planner::run(&self) => {}
                () = self.watch_rejected() => {}
            }
        }
    }

    async fn work(self: Arc<Self>, _: Principal, Consolidate(job): Consolidate) -> Result<Position> {
        Worker::run(&self.segments, &self.replica, job).await?;
        Ok(self.segments.ledger.position())
    }

    async fn suspect(self: Arc<Self>, peer: Principal, call: ToLeader<Suspect>) -> Result<Routed<()>> {
        let (ledger, Suspect(id)) = (self.replica.read(), call.request.clone());
        if !self.replica.is_leader() {
            return Ok(Routed::Redirect(None));
        }
        call.check_ledger(ledger.id())?;
        ledger.admit(peer)?;
        if ledger.segments().get(id).is_some() && self.suspects.lock().insert(id) {
            self.suspicion.notify_one();
        }
        Ok(Routed::Served(()))
    }
}
