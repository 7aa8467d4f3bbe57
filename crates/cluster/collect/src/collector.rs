//! A node's part in collection. Every node marks and copies; the leader coordinates.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{ErrorKind, NodeId, Principal, Result, error};
use cairn_env::{Access, Backoff, Disk, Router};
use cairn_ledger::{Command, Ledger, Replica, messages::GetStatus, queries::GetLostChunks, waits::Purpose};
use cairn_mark::Worker;
use cairn_reader::Cluster;
use cairn_upkeep::{
    clock::ReadClock,
    recoding,
    tasks::{self, Runner, Task},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    assessment::{self, Assessment, LostChunks},
    caller::{Collect, Report},
    collection::{self, Attempt, Collection, Ending, Notices, Options, Progress},
    inspection::{self, Inspect, Inspected, Inspection},
    schedule,
};

/// A job fails after this many attempts in a row that got nowhere. With their pauses, they take about a minute.
const MAX_ATTEMPTS: u32 = 12;
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));
/// No attempt is given up sooner for lack of nodes, since a short lease makes no machine restart faster.
const SHORTEST_WAIT_FOR_NODES: Duration = Duration::from_secs(60);
/// A new leader waits this long for the caller of an interrupted round to ask again, with its own options.
const RESUME_DELAY: Duration = Duration::from_secs(5);
/// The same for a round that has a bookmark. Leaders may be changing often, and a late caller loses little.
const BOOKMARK_DELAY: Duration = Duration::from_secs(1);
/// Packs that stay lost for this long get a round. Disks that were only unplugged or reset may be back sooner.
const LASTING_LOSS: Duration = Duration::from_secs(5 * 60);
/// How often to look whether there is room now for what is left of lost packs. It doubles after each round that doesn't end the wait.
const ROOM_PAUSES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(30 * 60)];

/// Every job first finishes a round that was interrupted.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// If another job began that round, a new one follows. The old one's marks may keep snapshots that were forgotten
    /// before this job was asked for.
    OwnRound,
    AnyRound,
    /// This node has a bookmark. If it was away when that round ended, there is nothing to do.
    OnlyResume,
}

#[derive(Default)]
struct Job {
    figures: watch::Sender<Progress>,
    notices: Notices,
}

impl tasks::Kind for Job {
    const NAME: &'static str = "collection";
    const CANCELLED_BY: Access = Access::Managers;
    const NEEDS_CALLER: bool = false;
}

impl tasks::Progress for Job {
    fn describe(&self) -> String {
        format!("{:?}", self.figures.borrow().phase).to_lowercase()
    }
}

pub struct Collector {
    cluster: Cluster,
    replica: Replica,
    worker: Arc<Worker<Collection>>,
    endings: watch::Sender<Option<Ending>>,
    runner: Arc<Runner>,
    /// Overlapping rounds are safe, but would make each other start over.
    turn: tokio::sync::Mutex<()>,
    /// Held during each assessment, which pins the snapshots that were listed when it began.
    assessing: tokio::sync::Mutex<()>,
    lost_chunks: LostChunks,
    /// By all the jobs that this node has led. Copies out of lost packs may heal snapshots.
    copied_bytes: AtomicU64,
}

impl Collector {
    /// `scratch` is a folder of its own, which it empties of all but bookmarks.
    pub async fn start(
        cluster: Cluster,
        replica: Replica,
        runner: Arc<Runner>,
        scratch: Arc<dyn Disk>,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        Worker::<Assessment>::start(
            cluster.clone(),
            replica.clone(),
            scratch.clone(),
            assessment::steps(),
            router,
        )
        .await?;
        let steps = inspection::steps();
        Worker::<Inspection>::start(cluster.clone(), replica.clone(), scratch.clone(), steps, router).await?;
        let worker =
            Worker::start(cluster.clone(), replica.clone(), scratch, collection::steps(), router).await?;
        let (turn, assessing, endings, lost_chunks, copied_bytes) = Default::default();
        let collector = Arc::new(Self {
            cluster,
            replica,
            worker,
            runner,
            turn,
            assessing,
            endings,
            lost_chunks,
            copied_bytes,
        });
        collector.runner.on_leader(router, &collector, Self::serve);
        collector.runner.on_leader(router, &collector, Self::inspect);
        collector.runner.on_leader(router, &collector, Self::tell_lost_chunks);
        router
            .on(&collector, |collector, _, ReadClock| async move { Ok(collector.cluster.env.wall_clock()) });
        collector.cluster.env.spawn_heavy(collector.clone().lead_when_elected()).detach();
        Ok(collector)
    }

    async fn lead_when_elected(self: Arc<Self>) {
        loop {
            self.replica.until_leader_is(true).await;
            let duties = async {
                tokio::join!(
                    self.resume(),
                    self.collect_after_losses(),
                    schedule::follow(&self.cluster.ledger, &self.replica, || self
                        .collect_unasked(Goal::OwnRound)),
                    recoding::keep_recoding(
                        &self.replica,
                        &self.cluster.ledger,
                        &self.cluster.objects,
                        || self.collect_unasked(Goal::OwnRound)
                    ),
                    assessment::keep_assessing(
                        &self.cluster,
                        &self.replica,
                        &self.assessing,
                        &self.lost_chunks,
                        &self.copied_bytes
                    )
                )
            };
            tokio::select! {
                biased;
                () = self.replica.until_leader_is(false) => {}
                _ = duties => {}
            }
        }
    }

    async fn serve(self: Arc<Self>, peer: Principal, request: Collect) -> Result<Report> {
        if let Options { grace: Some(grace), dry_run: false, .. } = request.options {
            self.replica.read().settings().policy.check_may_spare_only(peer, grace)?;
        }
        let (ticket, job) = (request.ticket, self.job(request, Goal::OwnRound));
        let outcome = job.outcome_so_far().await;
        let retired = self.ending_of(ticket).map(|ending| ending.retired).unwrap_or_default();
        let (mut waits, mut notices) =
            (Vec::new(), Vec::from_iter(job.progress.notices.lock().values().cloned()));
        for wait in self.replica.waits().named() {
            let Purpose::Collection(to) = wait.purpose else { continue };
            let name = self.replica.name_of(wait.node);
            if self.replica.read().map().node(wait.node).is_some_and(|node| !node.up) {
                notices.push(format!("waiting for node {name}, which is down, to {to}"));
            }
            waits.push(format!("node {name} to {to}"));
        }
        let progress = *job.progress.figures.borrow();
        Ok(Report { job: job.run, progress, outcome, retired, waits, notices, can_purge: true })
    }

    async fn tell_lost_chunks(
        self: Arc<Self>,
        peer: Principal,
        request: GetLostChunks,
    ) -> Result<Option<Vec<u64>>> {
        let ledger = self.replica.read();
        ledger.admit(peer)?;
        Ok(self.lost_chunks.answer(&ledger, &request))
    }

    async fn inspect(self: Arc<Self>, _: Principal, request: Inspect) -> Result<Result<Inspected>> {
        Ok(inspection::inspect(&self.cluster, &self.replica, request.0).await)
    }

    fn ending_of(&self, ticket: u64) -> Option<Ending> {
        [*self.endings.borrow(), self.worker.last_word()]
            .into_iter()
            .flatten()
            .find(|end| end.ticket == ticket)
    }

    fn job(self: &Arc<Self>, request: Collect, goal: Goal) -> Task<Job> {
        let collector = self.clone();
        self.runner.start(request.ticket, |job: Arc<Job>| async move {
            let outcome = collector.clone().run(request, goal, job.clone()).await;
            collector.copied_bytes.fetch_add(job.figures.borrow().bytes_copied, Relaxed);
            outcome
        })
    }

    async fn run(self: Arc<Self>, request: Collect, goal: Goal, job: Arc<Job>) -> Result<()> {
        let (progress, notices, mut backoff) = (&job.figures, job.notices.clone(), BACKOFF);
        let _collecting = (!request.options.dry_run).then(|| self.replica.note_collecting());
        let _turn = self.turn.lock().await;
        // An admin forgets a damaged snapshot and then collects. Beside the assessment of that loss, the round would keep it.
        if goal == Goal::OwnRound && self.replica.read().snapshots().has_pinned() {
            drop(self.assessing.lock().await);
        }
        let (Collect { ticket, options }, mut failures) = (request, 0);
        let mut attempt = Attempt {
            ticket,
            options,
            is_retry: false,
            only_resumes: goal == Goal::OnlyResume,
            is_takeover: goal != Goal::OwnRound,
            is_cramped: false,
            has_advanced: false,
            enlistment: Default::default(),
            notices,
            broken: Default::default(),
            endings: self.endings.clone(),
        };
        loop {
            // Another leader or job may have finished this job's round, and a second would take as long again.
            if let Some(ending) = self.ending_of(ticket) {
                progress.send_modify(|progress| *progress = ending.progress.after(progress));
                return Ok(());
            }
            let (nodes_up, began) = (nodes_up(&self.replica.read()), Instant::now());
            match collection::collect(&self.cluster, &self.replica, &mut attempt, progress).await {
                Ok(begun_by) if begun_by != ticket && goal == Goal::OwnRound => failures = 0,
                Ok(_) => {
                    let Progress { epoch, packs_retired, bytes_freed, bytes_copied, .. } = *progress.borrow();
                    tracing::info!(%epoch, packs_retired, bytes_freed, bytes_copied, options.dry_run, "collected");
                    return Ok(());
                }
                Err(error) if attempt.broken.take_news() => {
                    tracing::warn!(%error, "collection goes on with what broken snapshots can't need");
                }
                Err(error)
                    if error.is(ErrorKind::Unavailable) && self.lacks_nodes(&nodes_up, began).await =>
                {
                    tracing::error!(%error, "collection failed");
                    return Err(error!(
                        Unavailable,
                        "more nodes are down than the code bears; start them, or run `cairn node drain` for those \
                         that are gone for good ({error})"
                    ));
                }
                Err(error) => {
                    failures = if std::mem::take(&mut attempt.has_advanced) { 1 } else { failures + 1 };
                    let is_halted = self.replica.read().is_halted();
                    if is_halted || error.is(ErrorKind::Invalid) || failures == MAX_ATTEMPTS {
                        tracing::error!(%error, "collection failed");
                        return Err(error);
                    }
                    tracing::warn!(%error, "collection was interrupted, and tries again");
                    attempt.is_retry = true;
                    attempt.is_cramped |= error.is(ErrorKind::Full);
                }
            }
            progress.send_modify(|progress| {
                *progress =
                    if options.dry_run { Progress::default() } else { Progress::default().after(progress) }
            });
            if failures <= 1 {
                backoff = BACKOFF;
            }
            backoff.wait().await;
        }
    }

    /// Whether an attempt that began with `were_up` failed for lack of the others, and they stay away for time enough
    /// for a restart. The map alone can't tell: it counts a moving slot as away when either of its nodes is, though
    /// every shard may be readable. So an attempt that a node's failure interrupted proves nothing.
    async fn lacks_nodes(&self, were_up: &[NodeId], began: Instant) -> bool {
        let rest = SHORTEST_WAIT_FOR_NODES.saturating_sub(began.elapsed());
        let patience = self.replica.read().settings().lease.max(rest);
        let is_worth_a_retry =
            |ledger: &Ledger| !ledger.has_data_out_of_reach() || nodes_up(ledger) != were_up;
        timeout(patience, self.replica.until(is_worth_a_retry)).await.is_err()
    }

    /// A failure has been logged, and there is nobody else to tell.
    async fn collect_unasked(self: &Arc<Self>, goal: Goal) -> Option<Progress> {
        let request = Collect { ticket: self.cluster.env.random(), options: Options::default() };
        let job = self.job(request, goal);
        job.outcome().await.ok().map(|()| *job.progress.figures.borrow())
    }

    /// A round copies what is left of lost packs, and that mustn't wait for a schedule or an admin. Until it has, backups leave
    /// the room for that.
    async fn collect_after_losses(self: &Arc<Self>) {
        let (mut dealt_with, mut pause) = (None, ROOM_PAUSES[0]);
        loop {
            let is_news = self.replica.until(|ledger| ledger.harmful_loss() > dealt_with);
            if timeout(pause, is_news).await.is_ok() {
                // After a round's first fence the copies may all have been made, and a new leader mustn't stop backups for
                // those. One that has only been elected again keeps its claim.
                let ledger = self.replica.copy();
                let is_untouched = ledger.epoch() == ledger.snapshots().last_loss();
                if is_untouched {
                    self.claim_room_for_loss(ledger).await;
                }
                let is_overdue = !is_untouched && self.replica.claimed_bytes() > 0;
                let has_ended = self.replica.until(|ledger| ledger.harmful_loss().is_none());
                if timeout(if is_overdue { ROOM_PAUSES[0] } else { LASTING_LOSS }, has_ended).await.is_ok() {
                    continue;
                }
                (dealt_with, pause) = (self.replica.read().harmful_loss(), ROOM_PAUSES[0]);
            } else if self.has_room_for_claim().await {
                pause = (pause * 2).min(ROOM_PAUSES[1]);
            } else {
                continue;
            }
            self.collect_unasked(Goal::OwnRound).await;
        }
    }

    /// Only a mark can tell how much is left. Until then the lost packs count in full.
    async fn claim_room_for_loss(&self, ledger: Ledger) {
        let Ok(status) = self.cluster.ledger.ask(GetStatus).await else { return };
        let lost_bytes = self.cluster.env.compute(move || collection::lost_bytes(&ledger, &status)).await;
        self.replica.claim_room(lost_bytes);
    }

    async fn has_room_for_claim(&self) -> bool {
        let bytes = self.replica.claimed_bytes();
        let is_due =
            bytes > 0 && !self.replica.is_collecting() && self.replica.read().harmful_loss().is_some();
        is_due
            && (self.cluster.ledger.ask(GetStatus).await)
                .is_ok_and(|status| collection::has_room_for_remnants(&status, bytes))
    }

    /// Takes over a round that an earlier leader left with a bookmark, or with packs condemned.
    async fn resume(self: &Arc<Self>) {
        let collector = self.replica.read().collection().map(|round| round.collector);
        if let Some(collector) = collector {
            // Backups may reuse its victims again at once. Should this fail, its lease runs out.
            let _ = self.cluster.ledger.submit(Command::Close(collector)).await;
        }
        let delay = match (self.worker.has_bookmark().await, collector) {
            (true, _) => BOOKMARK_DELAY,
            (false, Some(_)) => RESUME_DELAY,
            (false, None) => return,
        };
        let _collecting = self.replica.note_collecting();
        sleep(delay).await;
        if !self.runner.has_begun::<Job>() {
            self.collect_unasked(if collector.is_some() { Goal::AnyRound } else { Goal::OnlyResume }).await;
        }
    }
}

fn nodes_up(ledger: &Ledger) -> Vec<NodeId> {
    ledger.map().members().filter(|node| node.up).map(|node| node.id).collect()
}
