//! A node's part in a fill: it does the pieces of work that the admin's process gives it, and commits its copies itself.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{ChunkId, LedgerId, ObjectId, Principal, Result, ensure};
use cairn_env::{Router, Task, rpc};
use cairn_format::chunk::ChunkKind;
use cairn_ledger::{Command, leader_rpc};
use cairn_reader::{ChunkSource, Cluster};
use cairn_upkeep::tasks::{self, Runner};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::sleep};

use super::{
    Filled,
    copier::{Copier, Pass, bytes_of, copy_packs, open_writer},
    end_step,
    plan::{Done, Work},
};
use crate::{Access, Address, Buckets, Mirror, PackRow, Site, manifest::is_damage};

/// A node drops the mirror, and the keys that it was lent, once it has had no work for this long.
const IDLE_LIFE: Duration = Duration::from_secs(30);
/// A tree may have 4 MiB, though most have a few kilobytes.
const TREES_AT_ONCE: usize = 256;

/// What one run of the fill copies from.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Source {
    /// Drawn by chance.
    pub run: u64,
    pub address: Address,
    pub lent: Option<Access>,
    /// The ledger and number of the manifest that the admin sees. A node may have another folder at that path.
    pub manifest: (LedgerId, u32),
    pub pass: Pass,
}

/// Without work, the node only opens the mirror.
#[derive(Serialize, Deserialize)]
pub(super) struct DoWork(pub Source, pub Option<Work>);
rpc!(DoWork, "mirror.fill", Admin, Option<Done>);

/// Keeps the fill among the leader's tasks. It fails once that task has been cancelled.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReportFill {
    pub run: u64,
    pub figures: Filled,
    pub is_over: bool,
}
leader_rpc!(ReportFill, "mirror.report_fill", Admin, ());

#[derive(Default)]
struct Reported {
    figures: Mutex<Filled>,
    is_over: Notify,
}

impl tasks::Kind for Reported {
    const NAME: &'static str = "fill";
    const CANCELLED_BY: cairn_env::Access = cairn_env::Access::Admin;
    const NEEDS_CALLER: bool = true;
}

impl tasks::Progress for Reported {
    fn describe(&self) -> String {
        let Filled { packs_left, jobs_left, .. } = *self.figures.lock();
        if packs_left == 0 {
            return "listing or checking the snapshots".into();
        }
        format!("{packs_left} packs are left, and the newest snapshots of {jobs_left} jobs")
    }
}

pub struct Filler {
    cluster: Cluster,
    buckets: Arc<dyn Buckets>,
    runner: Arc<Runner>,
    idle: Mutex<Option<Idle>>,
}

/// A worker between two pieces. To make one reads the mirror's list of snapshots.
struct Idle {
    run: u64,
    worker: Worker,
    _expiry: Task<()>,
}

impl Filler {
    pub fn serve(cluster: Cluster, buckets: Arc<dyn Buckets>, runner: Arc<Runner>, router: &mut Router) {
        let filler = Arc::new(Self { cluster, buckets, runner, idle: Mutex::default() });
        router.on(&filler, Self::work);
        filler.runner.on_leader(router, &filler, Self::hear_report);
    }

    async fn work(self: Arc<Self>, _: Principal, DoWork(source, work): DoWork) -> Result<Option<Done>> {
        let run = source.run;
        let idle = self.idle.lock().take_if(|idle| idle.run == run && work.is_some()).map(|idle| idle.worker);
        let worker = match idle {
            Some(worker) => worker,
            None => self.open(source).await?,
        };
        let done = match work {
            Some(work) => Some(worker.perform(work).await?),
            None => None,
        };
        let filler = self.clone();
        let _expiry = self.cluster.env.spawn(async move {
            sleep(IDLE_LIFE).await;
            filler.idle.lock().take();
        });
        *self.idle.lock() = Some(Idle { run, worker, _expiry });
        Ok(done)
    }

    async fn open(
        &self,
        Source { address, lent, manifest: (ledger, number), pass, .. }: Source,
    ) -> Result<Worker> {
        let needs_own = lent.is_none() && matches!(address, Address::S3 { .. });
        let access = if needs_own { self.buckets.own_access()? } else { lent };
        let site = Site::open(&self.cluster.env, self.buckets.clone(), &address, access, false).await?;
        let mirror = Mirror::open(site.for_a_command()).await?;
        let found = mirror.manifest();
        ensure!(
            found.ledger == ledger && found.number >= number,
            Invalid,
            "it finds another mirror at {address}"
        );
        Worker::new(&self.cluster, mirror, pass).await
    }

    async fn hear_report(self: Arc<Self>, _: Principal, report: ReportFill) -> Result<()> {
        let task = self.runner.start(report.run, |reported: Arc<Reported>| async move {
            reported.is_over.notified().await;
            Ok(())
        });
        *task.progress.figures.lock() = report.figures;
        if report.is_over {
            task.progress.is_over.notify_one();
        }
        task.outcome_so_far().await.unwrap_or(Ok(()))
    }
}

/// It runs on a node, or in the admin's process.
pub(super) struct Worker {
    cluster: Cluster,
    mirror: Arc<Mirror>,
    copier: Arc<Copier>,
}

impl Worker {
    pub async fn new(cluster: &Cluster, mirror: Arc<Mirror>, pass: Pass) -> Result<Self> {
        Ok(Self { cluster: cluster.clone(), copier: Copier::new(cluster, &mirror, pass).await?, mirror })
    }

    pub async fn perform(&self, work: Work) -> Result<Done> {
        match work {
            Work::Copy(packs) => self.copy(packs).await,
            Work::Survey(snapshot, root) => match self.packs_below(root).await {
                // Its packs are copied with the rest, and the check has the last word.
                Err(error) if is_damage(&error) => Ok(Done::Surveyed(snapshot, None)),
                packs => Ok(Done::Surveyed(snapshot, Some(packs?))),
            },
        }
    }

    async fn copy(&self, packs: Vec<PackRow>) -> Result<Done> {
        let output = open_writer(&self.cluster).await?;
        let (batch, damaged) = copy_packs(&self.copier, &output, &packs).await?;
        self.cluster.env.step("mirror.packs_copied").await;
        let sound = Vec::from_iter(packs.iter().map(|pack| pack.id).filter(|id| !damaged.contains(id)));
        let (writer, bytes) = (output.lease().writer(), bytes_of(&batch));
        end_step(&output, Command::FillPacks { writer, batch, sources: sound.clone() }).await?;
        Ok(Done::Copied { sound, damaged, bytes })
    }

    async fn packs_below(&self, root: ChunkId) -> Result<BTreeSet<ObjectId>> {
        let (reader, mut packs) = (self.mirror.reader(), BTreeSet::new());
        let (mut found, mut unread, mut seen) =
            (vec![(ChunkKind::Tree, root)], Vec::new(), FxHashSet::default());
        loop {
            let ids = Vec::from_iter(found.iter().map(|&(_, id)| id));
            for places in self.mirror.locate(&ids).await? {
                ensure!(!places.is_empty(), NotFound, "the mirror's index lacks a chunk");
                packs.insert(places[0].pack.id);
            }
            for (kind, id) in found.drain(..) {
                unread.extend((kind == ChunkKind::Tree && seen.insert(id)).then_some(id));
            }
            if unread.is_empty() {
                return Ok(packs);
            }
            let trees = unread.split_off(unread.len().saturating_sub(TREES_AT_ONCE));
            for children in reader.read_children(&trees).await? {
                found.extend(children?);
            }
        }
    }
}
