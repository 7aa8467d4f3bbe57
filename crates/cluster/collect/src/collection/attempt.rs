//! One attempt at a round, from stage to stage.
//!
//! An attempt that fails leaves its last bookmark, and the next goes on from there, on whichever node leads by then.
//! It inherits only what no fault can make untrue: the children of trees, the entries of segments, and which bytes
//! were copied where. It never inherits a fence. So it condemns, drains and marks anew under a writer of its own, and
//! checks there that the packs it relies on are still offered.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Error, ErrorKind, Result, error};
use cairn_ledger::{
    Ledger, Replica, Role, Settings,
    successors::{WhoMayKnowMore, check_list_is_whole},
};
use cairn_ledger_client::Lease;
use cairn_reader::Cluster;
use cairn_upkeep::clock::agreed_time;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    bookmarks,
    erasure::Erasure,
    grace,
    nominate::Nominate,
    notes::{Notes, Stage},
    progress::{Ending, Options, Progress},
    round::{Attempt, Round},
    unpushed, uploads,
};

/// Finishes the round that was interrupted, or else runs a new one. Returns the ticket of the job that began it.
pub async fn collect(
    cluster: &Cluster,
    replica: &Replica,
    attempt: &mut Attempt,
    progress: &watch::Sender<Progress>,
) -> Result<u64> {
    replica.read().check_not_recovering()?;
    // The leader would refuse to retire anything. But what is left of lost packs is worth copying all the same.
    if !attempt.options.dry_run && replica.read().harmful_loss().is_none() {
        let tell =
            |waiting: &Error| _ = attempt.notices.lock().insert(replica.node(), waiting.message.clone());
        check_list_is_whole(&cluster.ledger.ask(WhoMayKnowMore).await?).inspect_err(tell)?;
    }
    if purges_uploads(&replica.read(), attempt.options) {
        let patience = replica.read().settings().lease;
        let _ = timeout(patience, replica.until(|ledger| !has_salvage_due(ledger))).await;
    }
    if !attempt.options.dry_run {
        let grace = attempt.options.grace(&replica.read().settings().policy);
        uploads::recode(cluster, replica, grace).await?;
    }
    let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
    let outcome = tokio::select! {
        biased;
        outcome = run(cluster, replica, &lease, attempt, progress) => outcome,
        error = lease.lost() => Err(error),
    };
    let closed = lease.close().await;
    outcome.and_then(|ticket| closed.map(|()| ticket))
}

async fn run(
    cluster: &Cluster,
    replica: &Replica,
    lease: &Lease,
    attempt: &mut Attempt,
    progress: &watch::Sender<Progress>,
) -> Result<u64> {
    let dry_run = attempt.options.dry_run;
    let nominate = rules_for(cluster, replica, lease, attempt.options).await?;

    let mut view = lease.pin(false).await?;
    if dry_run {
        let ledger = replica.read();
        let due: BTreeSet<_> = ledger.discardable(attempt.options.grace(&ledger.settings().policy)).collect();
        view.roots.retain(|(id, _)| !due.contains(id));
    }
    let view = Arc::new(view);
    let uses_bookmarks = !dry_run && attempt.broken.is_empty();
    let (coordinator, was_interrupted) = if !uses_bookmarks {
        (attempt.enlistment.begin(cluster, replica, lease.writer(), &view).await?, false)
    } else {
        attempt
            .enlistment
            .resume(cluster, replica, lease.writer(), &view, || agreed_time(&cluster.ledger))
            .await?
    };
    if attempt.only_resumes && !was_interrupted {
        coordinator.discard_bookmarks(None::<Ending>).await;
        return Ok(attempt.ticket);
    }
    attempt.only_resumes = false;
    for (&node, why) in &attempt.enlistment.left_out {
        let notice = format!("node {} is left out of the round, since {why}", replica.name_of(node));
        attempt.notices.lock().insert(node, notice);
    }
    let calm_since = (was_interrupted || attempt.is_retry).then(Instant::now);
    let first_budget = bookmarks::budget(calm_since.map(|_| Duration::ZERO), Duration::ZERO);
    let mut round = Round {
        cluster,
        replica,
        progress,
        lease,
        notes: Notes::new(attempt.ticket, nominate),
        attempt,
        coordinator,
        view,
        roots: Vec::new(),
        fence: None,
        calm_since,
        next_bookmark: uses_bookmarks.then(|| Instant::now() + first_budget),
        has_unsaved_work: false,
        rests: false,
        is_spoilt: false,
    };
    let outcome = match round.coordinator.load::<Notes>().await {
        // Whoever began that round may have cancelled it, so only a caller that asks for the same may finish it.
        Ok(Some(notes)) if notes.nominate.grace < round.notes.nominate.grace => {
            if round.attempt.is_takeover {
                // Its caller may yet come, and go on from this bookmark.
                return Ok(round.attempt.ticket);
            }
            round.is_spoilt = true;
            Err(error!(Stale, "the round that was interrupted had a shorter grace period, and is given up"))
        }
        Ok(notes) => round.run(notes).await.and_then(|()| round.attempt.broken.verdict()),
        Err(error) => Err(error),
    };
    // Whoever began the round goes by its ending, also if another job has finished it.
    let is_anothers_purge = round.notes.nominate.is_purge && round.notes.ticket != round.attempt.ticket;
    if is_anothers_purge || purges_uploads(&replica.read(), round.attempt.options) {
        let missed = packs_salvaged_since(&replica.read(), &round.notes.nominate);
        progress.send_modify(|progress| progress.packs_deferred = progress.packs_deferred.max(missed));
    }
    let is_interrupted = outcome.as_ref().is_err_and(|error| {
        matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Stale | ErrorKind::Fenced)
            && !round.is_spoilt
    });
    if !is_interrupted && !dry_run {
        round.attempt.has_advanced = false;
        let Notes { ticket, retired, .. } = round.notes;
        let ending = Ending { ticket, progress: progress.borrow().without_totals(0), retired };
        let ending = outcome.is_ok().then_some(ending);
        // The coordinator needn't be one of the workers, which hear of the end next.
        round.attempt.endings.send_modify(|last| *last = ending.or(*last));
        round.coordinator.discard_bookmarks(ending).await;
    }
    outcome.map(|()| round.notes.ticket)
}

/// Whether the round is to leave nothing of crashed backups.
fn purges_uploads(ledger: &Ledger, options: Options) -> bool {
    options.purge && !options.dry_run && options.grace(&ledger.settings().policy).is_zero()
}

/// A salvager's own copies count too, until it has closed.
fn has_salvage_due(ledger: &Ledger) -> bool {
    let is_salvager = |id| ledger.packs().of_writer(id).is_some_and(|packs| packs.salvaged.is_some());
    ledger.writers().any(|writer| writer.closed.is_some() && writer.is_backup() || is_salvager(writer.id))
}

/// What the round has spared of backups that have since turned out to have crashed. Before its salvage, nobody knows
/// how many packs such a backup has, so it counts as one.
fn packs_salvaged_since(ledger: &Ledger, rules: &Nominate) -> u64 {
    let salvaged = ledger.packs().salvaged_writers().filter(|(writer, packs)| {
        let is_new_copy = packs.host.is_none() && *writer > rules.collector;
        rules.spared.contains(writer) || is_new_copy
    });
    let awaiting = ledger.writers().filter(|writer| writer.closed.is_some() && writer.is_backup());
    let awaiting = awaiting.filter(|writer| rules.spared.contains(&writer.id));
    salvaged.map(|(_, packs)| packs.count()).sum::<u64>() + awaiting.count() as u64
}

/// Call it before the first mark's view is pinned.
async fn rules_for(
    cluster: &Cluster,
    replica: &Replica,
    lease: &Lease,
    options: Options,
) -> Result<Nominate> {
    replica.reach(lease.opened().position).await;
    let (now, ledger) = (agreed_time(&cluster.ledger).await?, replica.read().clone());
    let Settings { code, policy, .. } = *ledger.settings();
    let grace = options.grace(&policy);
    let unsettled: Vec<_> = ledger.writers().map(|writer| writer.id).collect();
    let settling = ledger.writers().filter(|writer| writer.closed.is_some() || !writer.is_backup());
    let settling = settling.map(|writer| writer.id).collect();
    // A recovery that found no dates can't tell how old the garbage is.
    let has_lost_dates = !ledger.lineage().predecessors.is_empty()
        && ledger.last_collected().is_none()
        && *ledger.garbage() == Default::default();
    let judge = move || (grace::spared_writers(&ledger, now, grace), unpushed::first_writer(&ledger, now));
    let (mut spared, first_unpushed) = cluster.env.compute(judge).await;
    spared.extend(unsettled);
    Ok(Nominate {
        collector: lease.writer(),
        spared,
        settling,
        grace,
        erasure: Erasure::new(now, policy.collect_every, options.purge || has_lost_dates),
        is_purge: options.purge,
        note_garbage_as_of: (!options.dry_run).then_some(now),
        target: lease.opened().grant.as_ref().map_or(code, |grant| grant.wide.code()),
        first_unpushed,
    })
}

impl Round<'_> {
    async fn run(&mut self, bookmarked: Option<Notes>) -> Result<()> {
        self.begin_or_resume(bookmarked).await?;
        self.progress.send_modify(|progress| progress.epoch = self.view.epoch);
        self.set_pace().await?;
        loop {
            self.notes.stage = match self.notes.stage.clone() {
                Stage::Mark(layer) => self.mark_layer(layer).await?,
                Stage::Tally(stretches) => self.tally(stretches).await?,
                Stage::TakeBatch => self.take_batch().await?,
                Stage::Plan(scope, stretches) => self.plan(scope, stretches).await?,
                Stage::Carry(scope) => self.carry(scope).await?,
                // The ledger retires all that is condemned, so a victim that has left the batch means a new fence.
                Stage::Fence => {
                    match self.fence.take().filter(|fence| fence.is_around(&self.notes.batch.ids())) {
                        Some(fence) => self.retire(fence).await?,
                        None => self.raise_fence().await?,
                    }
                }
                Stage::Done => return Ok(()),
            };
            // With the fence up and the rescue done, a bookmark would only put off what it is meant to bring about.
            if !matches!((&self.notes.stage, &self.fence), (Stage::Done, _) | (Stage::Fence, Some(_))) {
                self.bookmark_if_due().await?;
            }
        }
    }

    async fn begin_or_resume(&mut self, bookmarked: Option<Notes>) -> Result<()> {
        // Later attempts leave newer roots to the fence, or the first mark would chase the backups for ever.
        let Some(notes) = bookmarked else {
            self.mark_lost_chunks().await?;
            let newest = self.roots_of(0).await;
            let snapshots = self.replica.read().snapshots().clone();
            let forgotten =
                self.view.roots.iter().filter(|&&(id, _)| !snapshots.is_listed(id)).count() as u64;
            self.progress.send_modify(|progress| progress.snapshots_pinned = forgotten);
            return self.coordinator.add_roots(&newest).await;
        };
        self.notes = notes;
        self.notes.drop_retired(&self.replica.read());
        let victims_left = self.notes.victims.len() + self.notes.batch.victims.len();
        let saved = self.notes.progress.without_totals(victims_left);
        self.progress.send_modify(|progress| *progress = saved.after(progress));
        tracing::info!(phase = %saved.phase, "collection goes on from its last bookmark");
        self.cluster.env.step("collect.resumed").await;
        self.retake_batch_if_cramped().await
    }
}
