//! One round of collection, as its coordinator sees it.
//!
//! The round keeps one invariant: *every marked chunk in a victim has a copy, read or written by this round,
//! in a pack that it relies on*. Marks only grow, and a visited tree has all its descendants marked. So it
//! does no harm that a root of the first mark is forgotten meanwhile, and a later mark needs to walk only new
//! trees and to rescue only new marks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Error, NodeId, Result, error};
use cairn_ledger::{
    Replica, View,
    messages::{GetStatus, Status},
};
use cairn_ledger_client::Lease;
use cairn_mark::{Coordinator, ENDLESS, Enlistment, GiveWay, is_nearly_full};
use cairn_reader::Cluster;
use cairn_upkeep::clock::agreed_time;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::{
    bookmarks,
    broken::Broken,
    deadline::Deadline,
    fence::Fence,
    job::Collection,
    lifetimes::Roots,
    notes::Notes,
    progress::{Ending, Options, Phase, Progress},
};
use crate::assessment;

/// The latest trouble that a job has had with each node, for its caller to hear of.
pub type Notices = Arc<Mutex<BTreeMap<NodeId, String>>>;

/// What a job hands from one attempt to the next.
pub struct Attempt {
    pub ticket: u64,
    pub options: Options,
    pub is_retry: bool,
    /// It begins no round, unless most nodes say that one was interrupted.
    pub only_resumes: bool,
    /// Nobody has asked for it: a new leader has found a round unfinished.
    pub is_takeover: bool,
    /// Whether an earlier attempt ran out of space.
    pub is_cramped: bool,
    /// Set by an attempt that leaves a newer bookmark than it found.
    pub has_advanced: bool,
    pub enlistment: Enlistment,
    pub notices: Notices,
    pub broken: Broken,
    /// How the last round that this node coordinated has ended.
    pub endings: watch::Sender<Option<Ending>>,
}

pub struct Round<'a> {
    pub cluster: &'a Cluster,
    pub replica: &'a Replica,
    pub progress: &'a watch::Sender<Progress>,
    pub lease: &'a Lease,
    pub attempt: &'a mut Attempt,
    pub coordinator: Coordinator<Collection>,
    /// Pinned by `lease`, and never older than the roots that have been marked.
    pub view: Arc<View>,
    /// The view's roots by layer, once they have been sorted. Each is taken when its turn comes.
    pub roots: Vec<Roots>,
    pub notes: Notes,
    /// Set once its mark has ended.
    pub fence: Option<Fence<'a>>,
    /// When this attempt began, if it follows an interruption.
    pub calm_since: Option<Instant>,
    /// A dry run takes none.
    pub next_bookmark: Option<Instant>,
    pub has_unsaved_work: bool,
    /// Whether the workers have been told to rest beside backups.
    pub rests: bool,
    /// Whether going on from a bookmark would only meet the same failure.
    pub is_spoilt: bool,
}

impl Round<'_> {
    pub fn enter(&self, phase: Phase) {
        self.progress.send_modify(|progress| progress.phase = phase);
    }

    pub fn deadline(&self) -> Deadline {
        Deadline::new(self.replica.read().settings().policy.collect_every, self.coordinator.worked())
    }

    /// A store that is short of room needs the round more than its backups need the disks.
    pub fn may_give_way(&self, status: &Status) -> bool {
        !self.attempt.is_cramped && !status.reports.values().any(is_nearly_full)
    }

    pub async fn set_pace(&mut self) -> Result<()> {
        let status = self.cluster.ledger.ask(GetStatus).await?;
        self.let_rest(self.may_give_way(&status) && self.deadline().allows_rests()).await
    }

    pub async fn let_rest(&mut self, rests: bool) -> Result<()> {
        self.rests = rests;
        self.coordinator.perform(&GiveWay(rests)).await.map(drop)
    }

    /// Walks until no tree is left, of the roots that this attempt or an earlier one has added.
    pub async fn mark(&mut self) -> Result<()> {
        loop {
            let wave = self.coordinator.walk(self.view.position, self.budget()).await?;
            self.progress.send_modify(|progress| {
                progress.trees_marked += wave.trees;
                progress.references_marked += wave.references;
            });
            // Rule 14: anything may lie below that tree. It now counts as visited, so no bookmark may follow.
            if let Some(cause) = wave.unreadable {
                self.is_spoilt = true;
                return Err(self.explain(cause).await?);
            }
            self.notes.batch.has_new_marks |= wave.trees > 0;
            self.has_unsaved_work |= wave.trees > 0;
            if !wave.has_more {
                return Ok(());
            }
            self.bookmark_if_due().await?;
        }
    }

    async fn explain(&mut self, cause: Error) -> Result<Error> {
        let broken =
            assessment::find_broken(self.cluster, self.replica, &mut self.attempt.enlistment).await?;
        if broken.is_empty() {
            return Ok(error!(Stale, "a tree went away during the mark ({cause})"));
        }
        let ledger = self.replica.read();
        let error = error!(
            Invalid,
            "a tree can't be read ({cause}), so collection kept all that may lie below it. It belongs to {}. \
             Bring back any missing nodes and disks, or back that data up again to heal it. Failing that, restore what you \
             need of it, and then drop it and its host's other damaged snapshots with `cairn forget`; it goes once their grace \
             periods, locks and holds have ended",
            assessment::name(&ledger, &broken)
        );
        self.attempt.broken.note(&ledger, &broken, &error);
        Ok(error)
    }

    /// Call it only between steps that have succeeded, and with all that they reported in the notes.
    pub async fn bookmark_if_due(&mut self) -> Result<()> {
        if self.rests && !self.deadline().allows_rests() {
            self.cluster.env.step("collect.hurried").await;
            self.let_rest(false).await?;
        }
        if !self.has_unsaved_work || !self.budget().is_zero() {
            return Ok(());
        }
        let (began, now) = (Instant::now(), agreed_time(&self.cluster.ledger).await?);
        self.notes.progress = *self.progress.borrow();
        if self.coordinator.save(&self.notes, now).await? {
            (self.attempt.has_advanced, self.has_unsaved_work) = (true, false);
            tracing::debug!(phase = %self.notes.progress.phase, time = ?began.elapsed(), "took a bookmark");
            self.cluster.env.step("collect.bookmarked").await;
        }
        let calm = self.calm_since.map(|since| since.elapsed());
        self.next_bookmark = Some(Instant::now() + bookmarks::budget(calm, began.elapsed()));
        Ok(())
    }

    pub fn budget(&self) -> Duration {
        self.next_bookmark.map_or(ENDLESS, |due| due.saturating_duration_since(Instant::now()))
    }
}
