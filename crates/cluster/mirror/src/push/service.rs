//! A node's part in mirroring. Every node sends; the leader coordinates, and follows the schedules.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{ErrorCode, ErrorKind, LedgerId, Principal, Result, error};
use cairn_env::{Backoff, Disk, Router};
use cairn_ledger::{Command, Ledger, MirrorSchedule, Replica};
use cairn_mark::{Enlistment, Steps, Worker};
use cairn_reader::Cluster;
use cairn_upkeep::{
    clock::agreed_time,
    tasks::{self, Runner, Task},
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    Options, Phase, Progress,
    attempt::{Aim, Attempt},
    caller::{Push, PushWithNewOptions},
    compare::{Absorb, Compare, ReportNeeds},
    identity,
    job::{Connect, Load, Pushing, ReadHeaders, WriteLayer},
    reach::is_cut_off,
    reserve,
    revocations::{TellMirrors, Untold},
    send::SendChunks,
};
use crate::{Access, Address, Buckets, Site};

/// A push fails after this many attempts in a row that got nowhere. With their pauses, they take about a minute.
const MAX_ATTEMPTS: u32 = 10;
const MAX_ATTEMPTS_WHEN_FULL: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_secs(15);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), LONGEST_PAUSE);
/// How long the schedule waits after a failure, and the longest that it trusts the wall clock not to have been corrected.
const LONGEST_NAP: Duration = Duration::from_secs(600);
const REVOCATION_POLL: Duration = Duration::from_secs(1);
/// Someone waits for a revocation.
const TELLING_PATIENCE: Duration = Duration::from_secs(30);
/// Every node keeps the reason for a failure.
const MAX_REASON_BYTES: usize = 500;

#[derive(Default)]
pub(super) struct Job {
    url: std::sync::OnceLock<String>,
    pub figures: watch::Sender<Progress>,
}

impl tasks::Kind for Job {
    const NAME: &'static str = "push";
    const CANCELLED_BY: cairn_env::Access = cairn_env::Access::Admin;
    const NEEDS_CALLER: bool = true;
}

impl tasks::Progress for Job {
    fn describe(&self) -> String {
        let phase = format!("{:?}", self.figures.borrow().phase).to_lowercase();
        self.url.get().map_or_else(String::new, |url| format!("{url}: {phase}"))
    }
}

/// The progress, and the outcome once there is one.
pub(super) type Report = (Progress, Option<Result<()>>);

pub(super) async fn report(task: Task<Job>) -> Result<Report> {
    let outcome = task.outcome_so_far().await;
    Ok((task.progress.figures.borrow().clone(), outcome))
}

pub struct Pusher {
    pub(super) cluster: Cluster,
    pub(super) replica: Replica,
    /// The cluster's first ledger, if it was filled from a mirror.
    pub(super) founding: Option<LedgerId>,
    pub(super) buckets: Arc<dyn Buckets>,
    pub(super) runner: Arc<Runner>,
    /// The pushes that this node has delegated, by their ids. Each lasts only as long as its task, since it may hold keys.
    pub(super) orders: Mutex<BTreeMap<u64, std::sync::Weak<(Options, u32)>>>,
    /// By address. Overlapping pushes to one are safe, but only one of them could commit.
    turns: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<()>>>>,
}

impl Pusher {
    /// It empties `scratch` of all but bookmarks.
    pub async fn start(
        cluster: Cluster,
        replica: Replica,
        founding: Option<LedgerId>,
        buckets: Arc<dyn Buckets>,
        runner: Arc<Runner>,
        scratch: Arc<dyn Disk>,
        router: &mut Router,
    ) -> Result<()> {
        let steps = Steps::<Pushing>::default()
            .with::<Connect>()
            .with::<ReadHeaders>()
            .with::<Absorb>()
            .with::<Load>()
            .with::<Compare>()
            .with::<ReportNeeds>()
            .with::<SendChunks>()
            .with::<WriteLayer>();
        Worker::start(cluster.clone(), replica.clone(), scratch, steps, router).await?.equip(buckets.clone());
        let pusher = Arc::new(Self {
            cluster,
            replica,
            founding,
            buckets,
            runner,
            orders: Mutex::default(),
            turns: Mutex::default(),
        });
        pusher.runner.on_leader(router, &pusher, Self::serve);
        pusher
            .runner
            .on_leader(router, &pusher, |pusher, peer, PushWithNewOptions(push)| pusher.serve(peer, push));
        pusher.runner.on_leader(router, &pusher, Self::tell_mirrors);
        pusher.runner.on_leader(router, &pusher, Self::list_mirrors);
        pusher.runner.on_leader(router, &pusher, Self::give_order);
        router.on(&pusher, Self::try_mirror);
        router.on(&pusher, Self::push_for_leader);
        pusher.cluster.env.spawn(pusher.clone().lead_when_elected()).detach();
        Ok(())
    }

    async fn lead_when_elected(self: Arc<Self>) {
        loop {
            self.replica.until_leader_is(true).await;
            tokio::select! {
                biased;
                () = self.replica.until_leader_is(false) => {}
                () = self.follow_all() => {}
            }
        }
    }

    /// Each schedule has a task of its own, so that a change to one interrupts no other mirror's push.
    async fn follow_all(self: &Arc<Self>) {
        let mut followed = Vec::new();
        loop {
            let schedules = Vec::from_iter(self.replica.read().mirroring().schedules().cloned());
            followed.retain(|(schedule, _)| schedules.contains(schedule));
            for schedule in &schedules {
                if followed.iter().all(|(known, _)| known != schedule) {
                    let (pusher, own) = (self.clone(), schedule.clone());
                    let task = self.cluster.env.spawn(async move { pusher.follow(&own).await });
                    followed.push((schedule.clone(), task));
                }
            }
            self.replica.until(|ledger| ledger.mirroring().schedules().ne(&schedules)).await;
        }
    }

    async fn serve(self: Arc<Self>, _: Principal, Push { ticket, options }: Push) -> Result<Report> {
        report(self.runner.start(ticket, |job| self.clone().push(options, job))).await
    }

    /// A new leader may have yet to apply what its caller has just committed.
    pub(super) async fn catch_up(&self) -> Result<()> {
        self.cluster.ledger.refresh_map().await?;
        self.replica.reach(self.cluster.ledger.position()).await;
        Ok(())
    }

    pub(super) fn pushes_under_way(&self) -> Vec<String> {
        let turns = self.turns.lock();
        turns.iter().filter(|(_, turn)| turn.try_lock().is_err()).map(|(name, _)| name.clone()).collect()
    }

    async fn tell_mirrors(self: Arc<Self>, peer: Principal, request: TellMirrors) -> Result<Vec<Untold>> {
        let lent = request.0.filter(|_| peer == Principal::Admin);
        self.catch_up().await?;
        let (urls, mirroring) = {
            let ledger = self.replica.read();
            (ledger.known_mirrors(), ledger.mirroring().clone())
        };
        let tell = async |url: String| {
            let is_watched = mirroring.url.as_ref() == Some(&url) || mirroring.schedule_of(&url).is_some();
            let told = timeout(TELLING_PATIENCE, self.tell(&url, lent.clone())).await;
            let error = told.unwrap_or_else(|_| Err(error!(Unavailable, "it doesn't answer"))).err()?;
            Some(Untold { url, is_watched, reason: error.message })
        };
        Ok(join_all(urls.into_iter().map(tell)).await.into_iter().flatten().collect())
    }

    pub(super) fn access_to(&self, address: &Address, lent: Option<Access>) -> Result<Option<Access>> {
        if lent.is_some() || !matches!(address, Address::S3 { .. }) {
            return Ok(lent);
        }
        self.buckets.own_access()?.map(Some).ok_or_else(|| {
            let leader = self.replica.name_of(self.replica.node());
            error!(Invalid, "node {leader} has no keys to S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for every node, or for `cairn mirror push`")
        })
    }

    async fn follow(self: &Arc<Self>, schedule: &MirrorSchedule) {
        let began =
            |ledger: &Ledger| ledger.mirroring().last_push_to(&schedule.url).map(|pushed| pushed.began);
        let is_urgent = |ledger: &Ledger| ledger.is_push_urgent(&schedule.url);
        loop {
            let last = began(&self.replica.read());
            let last = last.filter(|_| !is_urgent(&self.replica.read()));
            let Ok(now) = agreed_time(&self.cluster.ledger).await else {
                sleep(schedule.every.min(LONGEST_PAUSE)).await;
                continue;
            };
            // A date in the future says nothing, so it costs a whole interval.
            let wait = last.map_or(Duration::ZERO, |last| schedule.every.saturating_sub(now.since(last)));
            if !wait.is_zero() && last.is_some_and(|last| last <= now) {
                let _ = timeout(wait.min(LONGEST_NAP), self.until_urgent(is_urgent)).await;
                continue;
            }
            sleep(wait).await;
            let Ok(address) = schedule.url.parse() else { return std::future::pending().await };
            let options = Options::to(address);
            let before = self.replica.read().position();
            if self.runner.run(|job| self.clone().push(options, job)).await.is_err() {
                let news = self.until_urgent(|ledger| ledger.has_news_for_mirror(before));
                let _ = timeout(schedule.every.min(LONGEST_NAP), news).await;
            }
            self.replica.reach(self.cluster.ledger.position()).await;
        }
    }

    /// It looks now and then, since to look at each commit would cost too much.
    async fn until_urgent(&self, is_urgent: impl Fn(&Ledger) -> bool) {
        while !is_urgent(&self.replica.read()) {
            sleep(REVOCATION_POLL).await;
        }
    }

    async fn push(self: Arc<Self>, mut options: Options, job: Arc<Job>) -> Result<()> {
        options.is_namesake =
            options.revising.is_none() && self.is_namesake(&options.address, options.access.as_ref()).await;
        let (url, progress) = (job.url.get_or_init(|| options.name()).clone(), &job.figures);
        let turn = self.turns.lock().entry(identity::plain(&url).into()).or_default().clone();
        self.replica.reach(self.cluster.ledger.position()).await;
        options.delay_seen = options.delay_seen.or(self.replica.read().mirror_delay(&url));
        progress.send_modify(|progress| progress.delay_seen = options.delay_seen);
        let _turn = turn.lock().await;
        self.replica.reach(self.cluster.ledger.position()).await;
        let known = self.replica.read().known_mirror(&url);
        if options.revising.is_some() {
            // The first push that it waited for has failed.
            if known.manifest == 0 && known.id.is_none() {
                return Ok(());
            }
            options.access = self.open_known(&url, options.access.take()).await?.1;
        }
        if let Some(schedule) = self.replica.read().mirroring().schedule_of(&url) {
            options.bytes_per_second = options.bytes_per_second.or(schedule.bytes_per_second);
        }
        let least_manifest = if options.anew { 0 } else { known.manifest };
        let mut outcome = self.persist(options.clone(), least_manifest, progress).await;
        if outcome.as_ref().is_err_and(is_cut_off) {
            options.delay_seen = progress.borrow().delay_seen;
            outcome = self.delegate(options.clone(), least_manifest, progress).await.unwrap_or(outcome);
        }
        match &outcome {
            Ok(()) => {
                let Progress { manifest, snapshots, bytes_sent, .. } = *progress.borrow();
                tracing::info!(url, manifest, snapshots, bytes_sent, "pushed to the mirror");
            }
            // The admin has been asked, and nothing is wrong with the mirror.
            Err(error) if error.code == ErrorCode::NotConfirmed => {}
            // Only a whole push would clear the failure.
            Err(error) if options.revising.is_some() => {
                tracing::warn!(url, %error, "can't revise the mirror")
            }
            Err(error) => {
                tracing::error!(url, %error, "the push to the mirror failed");
                let reason = error.message[..error.message.floor_char_boundary(MAX_REASON_BYTES)].to_owned();
                // The lag shows the failure, even if this can't be said.
                let _ = self.cluster.ledger.submit(Command::NotePush { url, outcome: Err(reason) }).await;
            }
        }
        outcome
    }

    pub(super) async fn persist(
        &self,
        mut options: Options,
        least_manifest: u32,
        progress: &watch::Sender<Progress>,
    ) -> Result<()> {
        let Self { cluster, replica, buckets, .. } = self;
        options.access = self.access_to(&options.address, options.access.take())?;
        let site = Site::open(
            &cluster.env,
            buckets.clone(),
            &options.address,
            options.access.clone(),
            least_manifest == 0 && options.revising.is_none(),
        );
        let site = match site.await {
            Err(error) if error.is(ErrorKind::NotFound) => {
                Err(error!(NotFound, "{error}; mount it, or begin anew with `cairn mirror push --anew`"))
            }
            opened => opened,
        };
        let site = site?.limited(options.bytes_per_second);
        let mut attempt = Attempt {
            cluster,
            replica,
            founding: self.founding,
            site: &site,
            options: &options,
            progress,
            least_manifest,
            was_full: false,
            failed_senders: Mutex::default(),
            needs_all_that_was_left: false.into(),
        };
        let (mut enlistment, mut failures, mut least_left) = (Enlistment::default(), 0, u64::MAX);
        let (mut backoff, aim) = (BACKOFF, if options.revising.is_some() { Aim::Revise } else { Aim::Send });
        let mut can_make_room = true;
        loop {
            progress.send_modify(|it| {
                let delay_seen = it.delay_seen.or(options.delay_seen);
                *it = Progress { interruption: it.interruption.take(), delay_seen, ..Progress::default() }
            });
            site.patience.start_anew();
            let Err(error) = attempt.run(&mut enlistment, aim).await else { return Ok(()) };
            let Progress { phase, bytes_to_send, .. } = *progress.borrow();
            let is_full = Site::was_full(&error);
            if is_full && !std::mem::replace(&mut attempt.was_full, true) {
                match aim {
                    Aim::Revise => reserve::release(&site).await?,
                    _ => can_make_room = make_room(&attempt, &mut enlistment).await,
                }
                continue;
            }
            let has_advanced = phase == Phase::Sending && bytes_to_send < least_left;
            if has_advanced {
                (failures, least_left, backoff) = (0, bytes_to_send, BACKOFF);
            }
            failures += 1;
            let is_passing = matches!(
                error.kind,
                ErrorKind::Unavailable
                    | ErrorKind::Stale
                    | ErrorKind::Fenced
                    | ErrorKind::Full
                    | ErrorKind::Io
            );
            // The bucket has done its own retrying by then, so the address is most likely wrong.
            let never_answered = failures == 1 && phase == Phase::Waiting;
            if is_full && failures >= MAX_ATTEMPTS_WHEN_FULL {
                let advice = if can_make_room {
                    "or have it let go of forgotten snapshots with `cairn mirror push --purge` and a shorter --delay"
                } else {
                    "or raise its quota above what it holds, since it can't even record that a snapshot is to go"
                };
                return Err(error!(Full, "{error}; give the mirror more room, {advice}"));
            }
            if !is_passing || never_answered || failures == MAX_ATTEMPTS {
                return Err(error);
            }
            tracing::warn!(%error, "the push to the mirror was interrupted, and tries again");
            if !error.is(ErrorKind::Stale) {
                progress.send_modify(|progress| progress.interruption = Some(error.message));
            }
            backoff.wait().await;
        }
    }
}

/// One commit drops what has expired, and the sweep after the next removes it. False if there was no room even for that.
async fn make_room(attempt: &Attempt<'_>, enlistment: &mut Enlistment) -> bool {
    let making = async {
        reserve::release(attempt.site).await?;
        if attempt.run(enlistment, Aim::MakeRoom).await? {
            attempt.run(enlistment, Aim::MakeRoom).await?;
        }
        Result::<_>::Ok(())
    };
    let made = making.await.inspect_err(|error| tracing::warn!(%error, "can't make room in the mirror"));
    // Before new packs take it.
    if let Ok(Some(manifest)) = attempt.site.newest().await {
        reserve::set_aside(attempt.site, &manifest).await;
    }
    !made.is_err_and(|error| Site::was_full(&error))
}
