//! A node's side of a job's runs: it keeps the shares, and bears messages that are late or repeated.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cairn_core::{ErrorKind, NodeId, Principal, Result, WriterId, ensure, envelope, error};
use cairn_env::{Disk, Endpoint, Router, Task, sorter::Sorter, wire};
use cairn_ledger::{Replica, messages::TryLink};
use cairn_reader::Cluster;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all},
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{
    bookmark::{Bookmarks, Kept},
    calls::call,
    coordinator::GiveWay,
    deputy,
    job::Job,
    memory::{Line, Memory},
    messages::{Deliver, Enlist, Enlisted, Fetch, For, NoteEnd, Perform, Probe, SendAhead},
    pace::is_nearly_full,
    parts::Parts,
    resume,
    roster::{Roster, ShareId},
    sets::Scratch,
    share::{Lasting, Share, Step},
    table, walk,
};

/// What a probe carries. Some paths lose only large packets, and this fills several jumbo frames.
static FILLER: [u8; 32 << 10] = [0; _];

/// Takes an encoded step, and gives its encoded report.
type Performer<J> = fn(Arc<Share<J>>, Bytes) -> BoxFuture<'static, Result<Bytes>>;

/// The steps that a worker can perform. It starts with those of marking itself.
pub struct Steps<J: Job>(BTreeMap<&'static str, Performer<J>>);

impl<J: Job> Default for Steps<J> {
    fn default() -> Self {
        Self(BTreeMap::new())
            .with::<Roster>()
            .with::<GiveWay>()
            .with::<resume::Tidy>()
            .with::<resume::Save>()
            .with::<resume::Load>()
            .with::<deputy::CopyBookmark>()
            .with::<table::MakeTable>()
            .with::<table::TakeTable>()
            .with::<walk::Locate>()
            .with::<walk::Walk>()
    }
}

impl<J: Job> Steps<J> {
    #[must_use]
    pub fn with<S: Step<J>>(mut self) -> Self {
        let performer: Performer<J> = |share, step| {
            async move { Ok(wire::encode(&wire::decode::<S>(&step, S::NAME)?.run(share).await?).into()) }
                .boxed()
        };
        assert!(self.0.insert(S::NAME, performer).is_none(), "two steps are called {:?}", S::NAME);
        self
    }
}

struct Run<J: Job> {
    id: ShareId,
    share: Arc<Share<J>>,
    ahead: Parts,
    /// A repeat of the latest step waits for the first. Run anew, it would find its input gone and report
    /// that nothing is left to mark.
    latest_step: Option<(u64, Shared<Task<Result<Bytes>>>)>,
}

pub struct Worker<J: Job> {
    cluster: Cluster,
    replica: Replica,
    disk: Arc<dyn Disk>,
    steps: Steps<J>,
    lasting: Arc<Lasting>,
    runs: Mutex<BTreeMap<WriterId, Run<J>>>,
    /// The children that the last run left for the next.
    remembered: Mutex<Option<Arc<Sorter<Line>>>>,
}

impl<J: Job> Worker<J> {
    /// It empties the folder `disk` of all but bookmarks. Workers may share a folder, if only one job takes bookmarks.
    pub async fn start(
        cluster: Cluster,
        replica: Replica,
        disk: Arc<dyn Disk>,
        steps: Steps<J>,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        let folder = disk.clone();
        let bookmarks = cluster.env.blocking(move || Bookmarks::open(folder)).await?;
        let (last_word, disk_failure, equipment) = Default::default();
        let lasting = Arc::new(Lasting { bookmarks, last_word, disk_failure, equipment });
        let (runs, remembered) = Default::default();
        let worker = Arc::new(Self { cluster, replica, disk, steps, lasting, runs, remembered });
        router.on(&worker, Self::enlist);
        router.on(&worker, Self::probe);
        router.on(&worker, Self::note_end);
        router.on_bulk(&worker, Self::take_delivery);
        router.on_bulk(&worker, Self::take_part);
        router.on_bulk(&worker, Self::perform);
        router.on_bulk(&worker, Self::fetch);
        Ok(worker)
    }

    /// Gives the job's steps something that only this node has. Call it before the router serves.
    pub fn equip(&self, equipment: impl Send + Sync + 'static) {
        self.lasting.equipment.get_or_init(|| Box::new(equipment));
    }

    /// Whether this node holds part of a run that may be resumed.
    pub async fn has_bookmark(&self) -> bool {
        !self.kept().await.labels.is_empty()
    }

    /// What the coordinator said when it last discarded the bookmarks.
    pub fn last_word<T: DeserializeOwned>(&self) -> Option<T> {
        envelope::decode(&self.lasting.last_word.lock(), "the end of a run").ok()
    }

    async fn kept(&self) -> Kept {
        let bookmarks = self.lasting.bookmarks.clone();
        self.cluster.env.blocking(move || bookmarks.kept()).await
    }

    async fn enlist(self: Arc<Self>, _: Principal, request: For<J, Enlist>) -> Result<Enlisted> {
        let (run, kept) = (request.0.run, self.kept().await);
        let mut runs = self.runs.lock();
        let enlisted = runs.entry(run).or_insert_with(|| {
            let id = ShareId { run, token: self.cluster.env.random() };
            let scratch = Scratch { disk: self.disk.clone(), prefix: format!("{run}-{:x}", id.token) };
            let (cluster, replica, memory) =
                (self.cluster.clone(), self.replica.clone(), self.memory(&scratch));
            let share = Share::new(cluster, replica, run, self.lasting.clone(), &scratch, memory);
            let worker = self.clone();
            let ending = async move {
                worker.replica.until(|ledger| ledger.is_settled(run)).await;
                worker.cluster.env.clone().blocking(move || worker.end(run)).await;
            };
            self.cluster.env.spawn(ending).detach();
            Run { id, share: Arc::new(share), ahead: Parts::default(), latest_step: None }
        });
        Ok(Enlisted { share: enlisted.id, kept, disk_failure: self.lasting.disk_failure.lock().clone() })
    }

    async fn note_end(self: Arc<Self>, _: Principal, request: For<J, NoteEnd>) -> Result<()> {
        let bookmarks = self.lasting.bookmarks.clone();
        self.cluster.env.blocking(move || bookmarks.note_end(request.0.0)).await
    }

    async fn probe(self: Arc<Self>, _: Principal, request: For<J, Probe>) -> Result<Vec<NodeId>> {
        let env = &self.cluster.env;
        let probes = request.0.0.into_iter().map(|(node, endpoint): (NodeId, Endpoint)| async move {
            let answer = call(env, &endpoint, &TryLink { reply_bytes: 0 }, Bytes::from_static(&FILLER)).await;
            answer.is_err_and(|error| error.is(ErrorKind::Unavailable)).then_some(node)
        });
        Ok(join_all(probes).await.into_iter().flatten().collect())
    }

    /// After a loss every tree is read, since the round must stop if one can't be. A node that is short of space
    /// keeps no lists.
    fn memory(&self, scratch: &Scratch) -> Memory {
        if !J::RECALLS_TREES || self.replica.report(|report| is_nearly_full(report)) {
            if let Some(forgotten) = self.remembered.lock().take() {
                self.cluster.env.blocking(move || drop(forgotten)).detach();
            }
            return Memory::default();
        }
        let earlier =
            self.remembered.lock().clone().filter(|_| self.replica.read().packs().lost().is_empty());
        Memory::new(earlier, scratch.set("lists"))
    }

    /// It blocks: dropping a share removes its files.
    fn end(&self, run: WriterId) {
        let ended = self.runs.lock().remove(&run);
        if let Some(lists) = ended.and_then(|ended| ended.share.memory.keep_for_next_run()) {
            let _earlier = self.remembered.lock().replace(lists);
        }
    }

    fn with<T>(&self, id: ShareId, act: impl FnOnce(&mut Run<J>) -> Result<T>) -> Result<T> {
        let mut runs = self.runs.lock();
        let run = runs.get_mut(&id.run).filter(|run| run.id == id);
        act(run.ok_or_else(|| error!(Stale, "it has lost its marks, most likely in a restart"))?)
    }

    async fn take_delivery(
        self: Arc<Self>,
        _: Principal,
        request: For<J, Deliver>,
        bulk: Bytes,
    ) -> Result<((), Bytes)> {
        let Deliver { to, number } = request.0;
        let share = self.with(to, |run| Ok(run.share.clone()))?;
        share.compute(move |share| share.take_in(number, envelope::decode(&bulk, "a parcel")?)).await?;
        Ok(((), Bytes::new()))
    }

    async fn fetch(self: Arc<Self>, _: Principal, request: For<J, Fetch>, _: Bytes) -> Result<((), Bytes)> {
        let (Fetch { id, offset }, bookmarks) = (request.0, self.lasting.bookmarks.clone());
        cairn_env::serving::reserve_reply(deputy::PART_BYTES).await;
        let part = self.cluster.env.blocking(move || bookmarks.part(id, offset, deputy::PART_BYTES)).await?;
        Ok(((), part.into()))
    }

    async fn take_part(
        self: Arc<Self>,
        _: Principal,
        request: For<J, SendAhead>,
        bulk: Bytes,
    ) -> Result<((), Bytes)> {
        let SendAhead { to, number, offset } = request.0;
        self.with(to, |run| {
            run.ahead.add(number, offset, bulk);
            Ok(((), Bytes::new()))
        })
    }

    async fn perform(
        self: Arc<Self>,
        _: Principal,
        request: For<J, Perform>,
        bulk: Bytes,
    ) -> Result<((), Bytes)> {
        let Perform { to, number, offset, name } = request.0;
        let performer = self.steps.0.get(name.as_str()).copied();
        let performer =
            performer.ok_or_else(|| error!(Newer, "this build has no step {name:?}; upgrade Cairn"))?;
        let report = self.with(to, |Run { share, ahead, latest_step, .. }| {
            latest_step.take_if(|(latest, _)| *latest < number);
            let (latest, report) = latest_step.get_or_insert_with(|| {
                let (share, ahead) = (share.clone(), std::mem::take(ahead));
                let work = async move { performer(share, ahead.complete(number, offset, bulk)?).await };
                (number, self.cluster.env.spawn_heavy(work).shared())
            });
            ensure!(*latest == number, Stale, "step {number} is over");
            Ok(report.clone())
        })?;
        Ok(((), report.await?))
    }
}
