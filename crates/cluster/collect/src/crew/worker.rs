//! A node's side of a crew: it keeps the shares, and bears messages that are late or repeated.

use std::{collections::BTreeMap, marker::PhantomData, sync::Arc};

use bytes::Bytes;
use cairn_client::Cluster;
use cairn_core::{Principal, Result, WriterId, ensure, envelope, error};
use cairn_env::{Access, Disk, Router, Rpc, Task, rpc, sorter::Sorter, wire};
use cairn_ledger::Replica;
use futures::{FutureExt, future::Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    GiveWay, Roster, Share, Step, blame,
    bookmark::{Bookmarks, Kept},
    is_nearly_full,
    memory::{Line, Memory},
    parts::Parts,
    resume,
    share::BUFFER_BYTES,
    walk,
};

/// Names one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The coordinator's writer.
    run: WriterId,
    /// Random, so that an `Enlist` repeated after a restart doesn't put an empty share in the old one's place.
    token: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Enlist {
    pub run: WriterId,
    pub trace: bool,
}
rpc!(Enlist, "collect.enlist", Nodes, (Address, Kept));

/// The parcel travels as bulk.
#[derive(Serialize, Deserialize)]
pub struct Deliver {
    pub to: Address,
    /// Random. It tells a repeat from a new parcel.
    pub number: u64,
}
rpc!(Deliver, "collect.deliver", Nodes, ());

/// A part of a step that is too long for one message. It travels as bulk.
#[derive(Serialize, Deserialize)]
pub struct SendAhead {
    pub to: Address,
    pub number: u64,
    pub offset: u64,
}
rpc!(SendAhead, "collect.send_ahead", Nodes, ());

/// The step and its report travel as bulk.
#[derive(Serialize, Deserialize)]
pub struct Perform<S> {
    to: Address,
    number: u64,
    /// How much of the step was sent ahead.
    offset: u64,
    step: PhantomData<S>,
}

impl<S> Perform<S> {
    pub fn new(to: Address, number: u64, offset: u64) -> Self {
        Self { to, number, offset, step: PhantomData }
    }
}

impl<S: Step> Rpc for Perform<S> {
    const METHOD: &'static str = S::METHOD;
    const ACCESS: Access = Access::Nodes;
    type Reply = ();
}

struct Enlistment {
    address: Address,
    share: Arc<Share>,
    ahead: Parts,
    /// A repeat of the latest step waits for the first. Run anew, it would find its input gone and report
    /// that nothing is left to mark.
    latest_step: Option<(u64, Shared<Task<Result<Bytes>>>)>,
}

pub struct Worker {
    pub(super) cluster: Cluster,
    pub(super) replica: Replica,
    pub(super) scratch: Arc<dyn Disk>,
    pub(super) bookmarks: Bookmarks,
    /// What the coordinator said at the end of the last round.
    pub(super) last_word: Arc<Mutex<Vec<u8>>>,
    runs: Mutex<BTreeMap<WriterId, Enlistment>>,
    /// What the last round left for the next.
    remembered: Mutex<Option<Arc<Sorter<Line>>>>,
}

impl Worker {
    /// `scratch` is the worker's own folder, and is emptied of all but bookmarks.
    pub async fn start(
        cluster: Cluster,
        replica: Replica,
        scratch: Arc<dyn Disk>,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        let disk = scratch.clone();
        let bookmarks = cluster.env.blocking(move || Bookmarks::open(disk)).await?;
        let worker = Arc::new(Self {
            cluster,
            replica,
            scratch,
            bookmarks,
            last_word: Arc::default(),
            runs: Mutex::default(),
            remembered: Mutex::default(),
        });
        router.on(&worker, Self::enlist);
        router.on_bulk(&worker, Self::take_delivery);
        router.on_bulk(&worker, Self::take_part);
        worker.serve::<Roster>(router);
        worker.serve::<GiveWay>(router);
        worker.serve::<resume::Tidy>(router);
        worker.serve::<resume::Save>(router);
        worker.serve::<resume::Load>(router);
        worker.serve::<walk::Locate>(router);
        worker.serve::<walk::Walk>(router);
        worker.serve::<blame::FindMissing>(router);
        worker.serve::<blame::Climb>(router);
        worker.serve::<blame::WhichHit>(router);
        Ok(worker)
    }

    pub fn serve<S: Step>(self: &Arc<Self>, router: &mut Router) {
        router.on_bulk(self, Self::perform::<S>);
    }

    /// Whether this node holds part of a round that may be resumed.
    pub async fn has_bookmark(&self) -> bool {
        !self.kept().await.labels.is_empty()
    }

    pub fn last_word<T: serde::de::DeserializeOwned>(&self) -> Option<T> {
        cairn_core::envelope::decode(&self.last_word.lock(), "the end of a round").ok()
    }

    async fn kept(&self) -> Kept {
        let bookmarks = self.bookmarks.clone();
        self.cluster.env.blocking(move || bookmarks.kept()).await
    }

    async fn enlist(self: Arc<Self>, _: Principal, Enlist { run, trace }: Enlist) -> Result<(Address, Kept)> {
        let kept = self.kept().await;
        let mut runs = self.runs.lock();
        let enlistment = runs.entry(run).or_insert_with(|| {
            let address = Address { run, token: self.cluster.env.random() };
            let name = format!("{run}-{:x}", address.token);
            let memory = if trace { Memory::default() } else { self.memory(&name) };
            let share = Share::new(&self, run, &name, trace, memory);
            let worker = self.clone();
            let discharge = async move {
                worker.replica.until(|ledger| ledger.is_settled(run)).await;
                worker.cluster.env.clone().blocking(move || worker.discharge(run)).await;
            };
            self.cluster.env.spawn(discharge).detach();
            Enlistment { address, share: Arc::new(share), ahead: Parts::default(), latest_step: None }
        });
        Ok((enlistment.address, kept))
    }

    /// After a loss every tree is read, since the round must stop if one can't be. A node that is short of space
    /// keeps no lists.
    fn memory(&self, name: &str) -> Memory {
        if self.replica.report(|report| is_nearly_full(report)) {
            let forgotten = self.remembered.lock().take();
            self.cluster.env.blocking(move || drop(forgotten)).detach();
            return Memory::default();
        }
        let earlier =
            self.remembered.lock().clone().filter(|_| self.replica.read().packs().lost().is_empty());
        Memory::new(earlier, Sorter::new(self.scratch.clone(), format!("{name}-lists"), BUFFER_BYTES))
    }

    /// It blocks: dropping a share removes its files.
    fn discharge(&self, run: WriterId) {
        let ended = self.runs.lock().remove(&run);
        if let Some(lists) = ended.and_then(|ended| ended.share.memory.bequeath()) {
            let _earlier = self.remembered.lock().replace(lists);
        }
    }

    fn with<T>(&self, address: Address, act: impl FnOnce(&mut Enlistment) -> Result<T>) -> Result<T> {
        let mut runs = self.runs.lock();
        let enlistment = runs.get_mut(&address.run).filter(|enlistment| enlistment.address == address);
        act(enlistment.ok_or_else(|| error!(Stale, "it has lost its marks, most likely in a restart"))?)
    }

    async fn take_delivery(
        self: Arc<Self>,
        _: Principal,
        request: Deliver,
        bulk: Bytes,
    ) -> Result<((), Bytes)> {
        let share = self.with(request.to, |enlistment| Ok(enlistment.share.clone()))?;
        let take_in = move || share.take_in(request.number, envelope::decode(&bulk, "a parcel")?);
        self.cluster.env.compute(take_in).await?;
        Ok(((), Bytes::new()))
    }

    async fn take_part(
        self: Arc<Self>,
        _: Principal,
        request: SendAhead,
        bulk: Bytes,
    ) -> Result<((), Bytes)> {
        self.with(request.to, |enlistment| {
            enlistment.ahead.add(request.number, request.offset, bulk);
            Ok(((), Bytes::new()))
        })
    }

    async fn perform<S: Step>(
        self: Arc<Self>,
        _: Principal,
        request: Perform<S>,
        bulk: Bytes,
    ) -> Result<((), Bytes)> {
        let report = self.with(request.to, |Enlistment { share, ahead, latest_step, .. }| {
            latest_step.take_if(|(number, _)| *number < request.number);
            let (number, report) = latest_step.get_or_insert_with(|| {
                let (share, ahead) = (share.clone(), std::mem::take(ahead));
                let work = async move {
                    let step: S =
                        wire::decode(&ahead.complete(request.number, request.offset, bulk)?, S::METHOD)?;
                    Ok(wire::encode(&step.run(share).await?).into())
                };
                (request.number, self.cluster.env.spawn(work).shared())
            });
            ensure!(*number == request.number, Stale, "step {} is over", request.number);
            Ok(report.clone())
        })?;
        Ok(((), report.await?))
    }
}
