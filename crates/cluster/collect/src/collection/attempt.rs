//! One attempt at a round, and its bookmarks.
//!
//! An attempt that fails leaves its last bookmark, and the next goes on from there, on whichever node leads by then.
//! It inherits only what no fault can make untrue: the children of trees, the entries of segments, and which bytes
//! were copied where. It never inherits a fence. So it condemns, drains and marks anew under a writer of its own, and
//! checks there that the packs it relies on are still offered.

use std::{sync::Arc, time::Duration};

use cairn_client::Cluster;
use cairn_core::{ErrorKind, Result};
use cairn_ledger::{Lease, Replica, Role};
use cairn_upkeep::clock::agreed_time;
use tokio::{sync::watch, time::Instant};

use super::{Ending, Options, Progress, fading, notes::Notes, round::Round, schedule, survey::Nominate};
use crate::crew::{Crew, ENDLESS};

/// What a job hands from one attempt to the next.
pub struct Attempt {
    pub ticket: u64,
    pub options: Options,
    pub is_retry: bool,
    /// Whether an earlier attempt ran out of space.
    pub is_cramped: bool,
    /// Set by an attempt that leaves a newer bookmark than it found.
    pub has_advanced: bool,
}

/// Finishes the round that was interrupted, or else runs a new one. Returns the ticket of the job that began it.
pub async fn collect(
    cluster: &Cluster,
    replica: &Replica,
    attempt: &mut Attempt,
    progress: &watch::Sender<Progress>,
) -> Result<u64> {
    replica.read().check_not_recovering()?;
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
    let Options { grace, dry_run } = attempt.options;
    replica.reach(lease.opened().position).await;
    let (unsettled, settings) = {
        let ledger = replica.read();
        (ledger.writers().map(|writer| writer.id).collect(), ledger.settings().clone())
    };
    let target = lease.opened().grant.as_ref().map_or(settings.code, |grant| grant.wide.code());
    let grace = grace.or(settings.policy.grace).unwrap_or(Options::DEFAULT_GRACE);
    let now = agreed_time(&cluster.ledger).await?;
    let nominate = Nominate { collector: lease.writer(), unsettled, now, grace, target };

    let view = Arc::new(lease.pin(false).await?);
    let (crew, was_interrupted) = if dry_run {
        (Crew::enlist(cluster, lease.writer(), &view, false).await?, false)
    } else {
        Crew::muster(cluster, lease.writer(), &view).await?
    };
    let calm_since = (was_interrupted || attempt.is_retry).then(Instant::now);
    let first_stint = schedule::stint(calm_since.map(|_| Duration::ZERO), Duration::ZERO);
    let mut round = Round {
        cluster,
        replica,
        progress,
        lease,
        notes: Notes::new(attempt.ticket, nominate),
        attempt,
        crew,
        view,
        fence: None,
        calm_since,
        next_bookmark: (!dry_run).then(|| Instant::now() + first_stint),
        has_unsaved_work: false,
        is_spoilt: false,
    };
    let outcome = round.run().await;
    let is_interrupted = outcome.as_ref().is_err_and(|error| {
        matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Stale | ErrorKind::Fenced)
            && !round.is_spoilt
    });
    if !is_interrupted && !dry_run {
        round.attempt.has_advanced = false;
        let Notes { ticket, retired, .. } = round.notes;
        let ending = Ending { ticket, progress: progress.borrow().without_deeds(0), retired };
        round.crew.discard_bookmarks(outcome.is_ok().then_some(ending)).await;
    }
    outcome.map(|()| round.notes.ticket)
}

impl Round<'_> {
    pub async fn begin_or_resume(&mut self) -> Result<()> {
        // Later attempts leave newer roots to the fence, or the first mark would chase the backups for ever.
        let Some(notes) = self.crew.load().await? else {
            self.replica.reach(self.view.position).await;
            let (snapshots, view) = (self.replica.read().snapshots().clone(), self.view.clone());
            let newest = self.cluster.env.compute(move || fading::newest_roots(&snapshots, &view)).await;
            return self.crew.add_roots(&newest).await;
        };
        self.notes = notes;
        self.notes.drop_retired(&self.replica.read());
        let victims_left = self.notes.victims.len() + self.notes.batch.victims.len();
        let saved = self.notes.progress.without_deeds(victims_left);
        self.progress.send_modify(|progress| *progress = saved.after(progress));
        tracing::info!(phase = %saved.phase, "collection goes on from its last bookmark");
        self.cluster.env.step("collect.resumed").await;
        Ok(())
    }

    /// Call it only between steps that have succeeded, and with all that they reported in the notes.
    pub async fn bookmark_if_due(&mut self) -> Result<()> {
        if !self.has_unsaved_work || !self.stint().is_zero() {
            return Ok(());
        }
        let (began, now) = (Instant::now(), agreed_time(&self.cluster.ledger).await?);
        self.notes.progress = *self.progress.borrow();
        if self.crew.save(&self.notes, now).await? {
            (self.attempt.has_advanced, self.has_unsaved_work) = (true, false);
            tracing::debug!(phase = %self.notes.progress.phase, time = ?began.elapsed(), "took a bookmark");
            self.cluster.env.step("collect.bookmarked").await;
        }
        let calm = self.calm_since.map(|since| since.elapsed());
        self.next_bookmark = Some(Instant::now() + schedule::stint(calm, began.elapsed()));
        Ok(())
    }

    pub fn stint(&self) -> Duration {
        self.next_bookmark.map_or(ENDLESS, |due| due.saturating_duration_since(Instant::now()))
    }
}
