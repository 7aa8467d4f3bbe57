//! One round of collection, as its coordinator sees it.
//!
//! The round keeps one invariant: *every marked chunk in a victim has a copy, read or written by this round,
//! in a pack that it relies on*. Marks only grow, and a visited tree has all its descendants marked. So it
//! does no harm that a root of the first mark is forgotten meanwhile, and a later mark needs to walk only new
//! trees and to rescue only new marks.

use std::sync::Arc;

use cairn_client::Cluster;
use cairn_core::{Error, Result, error};
use cairn_ledger::{Lease, PackSet, Replica, View, messages::GetStatus};
use tokio::{sync::watch, time::Instant};

use super::{
    Attempt, Phase, Progress,
    fading::{NoteCurrent, NoteFading},
    fence::Fence,
    notes::{Notes, Stage},
    room,
    survey::Tally,
    victims::{self, Candidate},
};
use crate::{
    assessment,
    crew::{Crew, GiveWay, Join, Stretch, is_nearly_full},
};

pub struct Round<'a> {
    pub cluster: &'a Cluster,
    pub replica: &'a Replica,
    pub progress: &'a watch::Sender<Progress>,
    pub lease: &'a Lease,
    pub attempt: &'a mut Attempt,
    pub crew: Crew,
    /// Pinned by `lease`, and never older than the roots that have been marked.
    pub view: Arc<View>,
    pub notes: Notes,
    /// Set once its mark has ended.
    pub fence: Option<Fence<'a>>,
    /// When this attempt began, if it follows an interruption.
    pub calm_since: Option<Instant>,
    /// A dry run takes none.
    pub next_bookmark: Option<Instant>,
    pub has_unsaved_work: bool,
    /// Whether going on from a bookmark would only meet the same failure.
    pub is_spoilt: bool,
}

impl Round<'_> {
    pub async fn run(&mut self) -> Result<()> {
        self.begin_or_resume().await?;
        self.progress.send_modify(|progress| progress.epoch = self.view.epoch);
        self.set_pace().await?;
        loop {
            self.notes.stage = match self.notes.stage.clone() {
                Stage::MarkNewest => self.mark_newest().await?,
                Stage::Mark => self.mark_first().await?,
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

    pub fn enter(&self, phase: Phase) {
        self.progress.send_modify(|progress| progress.phase = phase);
    }

    pub async fn set_pace(&mut self) -> Result<()> {
        let reports = self.cluster.ledger.ask(GetStatus).await?.reports;
        let has_time = !self.attempt.is_cramped && !reports.values().any(is_nearly_full);
        self.crew.perform(&GiveWay(has_time)).await.map(drop)
    }

    async fn mark_newest(&mut self) -> Result<Stage> {
        self.enter(Phase::Marking);
        self.mark().await?;
        self.crew.perform(&NoteCurrent).await?;
        self.crew.add_roots(&self.view.roots).await?;
        Ok(Stage::Mark)
    }

    async fn mark_first(&mut self) -> Result<Stage> {
        self.enter(Phase::Marking);
        self.mark().await?;
        self.crew.perform(&NoteFading).await?;
        self.cluster.env.step("collect.marked").await;
        Ok(Stage::Tally(self.crew.stretches()))
    }

    /// Walks until no tree is left, of the roots that this attempt or an earlier one has added.
    pub async fn mark(&mut self) -> Result<()> {
        loop {
            let wave = self.crew.walk(self.view.position, self.stint()).await?;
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

    async fn explain(&self, cause: Error) -> Result<Error> {
        Ok(match assessment::name_broken(self.cluster, self.replica).await? {
            Some(names) => error!(
                Invalid,
                "collection stopped, since a tree can't be read ({cause}). It belongs to {names}. Back that data \
                 up again to heal it, or drop what is named with `cairn forget`"
            ),
            None => error!(Stale, "a tree went away during the mark ({cause})"),
        })
    }

    async fn tally(&mut self, stretches: Vec<Stretch>) -> Result<Stage> {
        self.enter(Phase::Choosing);
        let join = Join { view: self.view.clone(), stretches, stint: self.stint() };
        let rest = self.crew.perform(&Tally(join)).await?.concat();
        self.has_unsaved_work = true;
        if !rest.is_empty() {
            return Ok(Stage::Tally(rest));
        }
        self.notes.victims = self.choose().await?;
        if !self.attempt.options.dry_run {
            return Ok(Stage::TakeBatch);
        }
        self.progress.send_modify(|progress| {
            note_retired(progress, self.notes.victims.iter());
            progress.bytes_copied += self.notes.victims.iter().map(|victim| victim.live_bytes).sum::<u64>();
        });
        Ok(Stage::Done)
    }

    async fn choose(&mut self) -> Result<Vec<Candidate>> {
        let nominate = &self.notes.nominate;
        let nominees = self.crew.perform(nominate).await?;
        let bytes_live = nominees.iter().map(|part| part.live_bytes).sum();
        let target = nominate.target;
        let mut victims = self.cluster.env.compute(move || victims::choose(nominees, target)).await;
        victims::spare_unless_wider(
            &mut victims,
            room::data_shards(&self.cluster.ledger.ask(GetStatus).await?),
        );
        let chosen: PackSet = victims.iter().map(|victim| victim.pack.id).collect();
        let losses = {
            let ledger = self.replica.read();
            self.notes.chosen_after_loss = ledger.snapshots().last_loss();
            nominate.needless_losses(&ledger)
        };
        victims.splice(..0, losses.into_iter().filter(|loss| !chosen.contains(&loss.pack.id)));
        self.progress.send_modify(|progress| {
            (progress.bytes_live, progress.packs_chosen) =
                (bytes_live, progress.packs_retired + victims.len() as u64);
        });
        Ok(victims)
    }
}

pub fn note_retired<'a>(progress: &mut Progress, victims: impl Iterator<Item = &'a Candidate>) {
    for victim in victims {
        progress.packs_retired += 1;
        progress.bytes_freed += u64::from(victim.pack.len);
    }
}
