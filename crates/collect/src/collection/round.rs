//! One round of collection, as its coordinator sees it.
//!
//! The round keeps one invariant: *every marked chunk in a victim has a copy, read or written by this round,
//! in a pack that it relies on*. Marks only grow, and a visited tree has all its descendants marked. So it
//! does no harm that a root of the first mark is forgotten meanwhile, and a later mark needs to walk only new
//! trees and to rescue only new marks.
//!
//! Nothing of a round is durable but its commits. One that fails is begun again, and finds the copies that it
//! had made as duplicates.

use std::sync::Arc;

use cairn_client::Cluster;
use cairn_core::{Code, ObjectId, Result, error};
use cairn_ledger::{Lease, PackSet, Replica, Role, View, messages::GetStatus};
use tokio::sync::watch;

use super::{
    Options, Phase, Progress,
    carry::Carry,
    fence::Fence,
    plan::{Plan, Scope},
    survey::{Nominate, Tally},
    victims::{self, Candidate, Condition},
};
use crate::{
    assessment,
    clock::agreed_time,
    crew::{Crew, GiveWay, is_nearly_full},
};

/// A batch's copies may take this share of the free space. Backups go on meanwhile, and need the rest.
const ROOM_DIVISOR: u64 = 4;
/// Space comes back at least this often, however much is free.
const MAX_BATCH_BYTES: u64 = 1 << 40;
/// A member gets at least this much to empty, since each ends with a pack that isn't full.
const MIN_PORTION_BYTES: u64 = 64 << 20;

struct Round<'a> {
    cluster: &'a Cluster,
    replica: &'a Replica,
    progress: &'a watch::Sender<Progress>,
    lease: &'a Lease,
    crew: Crew,
}

/// Runs a round. `is_cramped` says that an earlier attempt ran out of space.
pub async fn collect(
    cluster: &Cluster,
    replica: &Replica,
    options: Options,
    is_cramped: bool,
    progress: &watch::Sender<Progress>,
) -> Result<()> {
    replica.read().check_not_recovering()?;
    let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
    let outcome = tokio::select! {
        biased;
        outcome = run(cluster, replica, &lease, options, is_cramped, progress) => outcome,
        error = lease.lost() => Err(error),
    };
    outcome.and(lease.close().await)
}

async fn run(
    cluster: &Cluster,
    replica: &Replica,
    lease: &Lease,
    options: Options,
    mut is_cramped: bool,
    progress: &watch::Sender<Progress>,
) -> Result<()> {
    replica.reach(lease.opened().position).await;
    let (unsettled, settings) = {
        let ledger = replica.read();
        (ledger.writers().map(|writer| writer.id).collect(), ledger.settings().clone())
    };
    let target = lease.opened().grant.as_ref().map_or(settings.code, |grant| grant.wide.code());
    let grace = options.grace.or(settings.policy.grace).unwrap_or(Options::DEFAULT_GRACE);
    let now = agreed_time(&cluster.ledger).await?;
    let nominate = Nominate { collector: lease.writer(), unsettled, now, grace, target };

    let mut view = Arc::new(lease.pin(false).await?);
    let crew = Crew::enlist(cluster, lease.writer(), &view, false).await?;
    let mut round = Round { cluster, replica, progress, lease, crew };
    progress.send_modify(|progress| (progress.phase, progress.epoch) = (Phase::Marking, view.epoch));
    round.set_pace(is_cramped).await?;
    round.mark(&view).await?;
    cluster.env.step("collect.marked").await;
    let mut victims = round.choose(&view, &nominate).await?;
    if options.dry_run {
        progress.send_modify(|progress| {
            note_retired(progress, victims.iter());
            progress.bytes_copied += victims.iter().map(|victim| victim.live_bytes).sum::<u64>();
        });
        return Ok(());
    }
    loop {
        let room_bytes = if std::mem::take(&mut is_cramped) { 0 } else { round.room_bytes(target).await? };
        round.retire(view, victims::next_batch(&mut victims, room_bytes)).await?;
        if victims.is_empty() {
            return Ok(());
        }
        round.set_pace(is_cramped).await?;
        view = Arc::new(lease.pin(false).await?);
    }
}

impl Round<'_> {
    fn enter(&self, phase: Phase) {
        self.progress.send_modify(|progress| progress.phase = phase);
    }

    async fn set_pace(&mut self, is_cramped: bool) -> Result<()> {
        let reports = self.cluster.ledger.ask(GetStatus).await?.reports;
        let has_time = !is_cramped && !reports.values().any(is_nearly_full);
        self.crew.perform(&GiveWay(has_time)).await.map(drop)
    }

    /// Rule 14: a tree that can't be read stops the round, since anything may lie below it.
    async fn mark(&mut self, view: &View) -> Result<()> {
        let walked = self.crew.mark(view, |wave| {
            self.progress.send_modify(|progress| {
                progress.trees_marked += wave.trees;
                progress.references_marked += wave.references;
            });
        });
        let Some(cause) = walked.await?.unreadable else { return Ok(()) };
        let broken = assessment::name_broken(self.cluster, self.replica).await?;
        Err(match broken {
            Some(names) => error!(
                Invalid,
                "collection stopped, since a tree can't be read ({cause}). It belongs to {names}. Back that data \
                 up again to heal it, or drop what is named with `cairn forget`"
            ),
            None => error!(Stale, "a tree went away during the mark ({cause})"),
        })
    }

    async fn choose(&mut self, view: &Arc<View>, nominate: &Nominate) -> Result<Vec<Candidate>> {
        self.enter(Phase::Choosing);
        self.crew.perform(&Tally(view.clone())).await?;
        let nominees = self.crew.perform(nominate).await?;
        let bytes_live = nominees.iter().map(|part| part.live_bytes).sum();
        let target = nominate.target;
        let mut victims = self.cluster.env.compute(move || victims::choose(nominees, target)).await;
        let chosen: PackSet = victims.iter().map(|victim| victim.pack.id).collect();
        let losses = nominate.needless_losses(&self.replica.read());
        victims.splice(..0, losses.into_iter().filter(|loss| !chosen.contains(&loss.pack.id)));
        self.progress.send_modify(|progress| {
            (progress.bytes_live, progress.packs_chosen) =
                (bytes_live, progress.packs_retired + victims.len() as u64);
        });
        Ok(victims)
    }

    async fn room_bytes(&self, target: Code) -> Result<u64> {
        let reports = self.cluster.ledger.ask(GetStatus).await?.reports;
        let least_free = reports.values().map(|report| report.free_bytes).min().unwrap_or(0);
        let shard_bytes =
            (least_free / ROOM_DIVISOR).saturating_mul(reports.len() as u64) / target.width() as u64;
        Ok(shard_bytes.saturating_mul(target.data.into()).min(MAX_BATCH_BYTES))
    }

    /// Takes one batch through rules 11-15.
    async fn retire(&mut self, view: Arc<View>, mut batch: Vec<Candidate>) -> Result<()> {
        let (env, mut relied_on) = (&self.cluster.env, PackSet::new());
        self.enter(Phase::Copying);
        self.empty(view, &mut batch, Scope::AllMarks, &mut relied_on).await?;
        env.step("collect.copied").await;
        // The ledger retires all that is condemned, so a victim that the rescue can't empty means a new fence.
        let fence = loop {
            self.enter(Phase::Draining);
            let victims = batch.iter().map(|victim| victim.pack.id).collect();
            let fence = Fence::condemn(self.lease, self.replica, victims).await?;
            env.step("collect.condemned").await;
            let evicted = fence.drain().await?;
            self.progress.send_modify(|progress| {
                (progress.phase, progress.epoch) = (Phase::Rescuing, fence.epoch);
                progress.backups_evicted += evicted;
            });
            env.step("collect.drained").await;
            let view = Arc::new(fence.mark(&relied_on).await?);
            self.mark(&view).await?;
            env.step("collect.marked_again").await;
            let condemned = batch.len();
            self.empty(view, &mut batch, Scope::NewMarks, &mut relied_on).await?;
            env.step("collect.rescued").await;
            if batch.len() == condemned {
                break fence;
            }
        };
        let retired = fence.retire().await?;
        self.progress.send_modify(|progress| {
            note_retired(progress, batch.iter().filter(|victim| retired.contains(&victim.pack.id)));
            progress.packs_pinned += (batch.len() - retired.len()) as u64;
            progress.phase = Phase::Sweeping;
        });
        env.step("collect.retired").await;
        self.cluster.objects.wait_swept(self.cluster.ledger.position()).await
    }

    /// Restores the invariant for the marks in `scope`. A victim for which that fails leaves the batch.
    async fn empty(
        &mut self,
        view: Arc<View>,
        batch: &mut Vec<Candidate>,
        scope: Scope,
        relied_on: &mut PackSet,
    ) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let (position, chosen) = (view.position, batch.len());
        // The join can't see the chunks of a pack that the index has omitted. Only one that was chosen as a
        // needless loss, and that no backup can have reused since, may go.
        batch.retain(|&Candidate { pack, condition, .. }| {
            !view.packs.is_omitted(pack.id)
                || (condition == Condition::Lost && view.packs.lost().contains(&pack.id))
        });
        self.crew.perform(&Plan { view, victims: share_out(batch, self.crew.size()), scope }).await?;
        for carried in self.crew.perform(&Carry(position)).await? {
            relied_on.extend(carried.relied_on);
            batch.retain(|victim| !carried.stuck.contains(&victim.pack.id));
            self.progress.send_modify(|progress| progress.bytes_copied += carried.copied_bytes);
        }
        self.progress.send_modify(|progress| progress.packs_unreadable += (chosen - batch.len()) as u64);
        Ok(())
    }
}

fn note_retired<'a>(progress: &mut Progress, victims: impl Iterator<Item = &'a Candidate>) {
    for victim in victims {
        progress.packs_retired += 1;
        progress.bytes_freed += u64::from(victim.pack.len);
    }
}

/// Gives each member a stretch of the batch, so that neighbours stay neighbours.
fn share_out(batch: &[Candidate], members: usize) -> Vec<(ObjectId, usize)> {
    // A pack without live bytes may yet hold duplicates to compare.
    let work_bytes = |victim: &Candidate| victim.live_bytes + u64::from(victim.pack.len) / 16;
    let portion_bytes =
        (batch.iter().map(work_bytes).sum::<u64>() / members as u64 + 1).max(MIN_PORTION_BYTES);
    let shared_out = batch.iter().scan(0, |before_bytes, victim| {
        let member = (*before_bytes / portion_bytes) as usize;
        *before_bytes += work_bytes(victim);
        Some((victim.pack.id, member))
    });
    shared_out.collect()
}
