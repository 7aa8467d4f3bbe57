//! The stages that take one batch of victims through rules 11-15.

use std::{sync::Arc, time::Duration};

use cairn_core::Result;
use cairn_ledger::{
    View,
    messages::{GetStatus, Status},
};
use cairn_mark::Stretch;
use tokio::time::{Instant, sleep};

use super::{
    carry::Carry,
    fence::Fence,
    notes::{Batch, Notes, Stage},
    plan::{BeginBatch, Plan, Scope},
    progress::{Phase, Retired},
    remnants, room,
    round::Round,
    victims::{self, Candidate, Condition},
};

/// A worker gets at least this much to empty, since each ends with a pack that isn't full.
const MIN_PORTION_BYTES: u64 = 64 << 20;
/// Reading a victim takes at least as long as copying this much. Otherwise one worker would get all the small ones.
const READ_BYTES: u64 = 64 << 10;
/// Nodes report twice in this time.
const REPORTS_PATIENCE: Duration = Duration::from_millis(500);

impl Round<'_> {
    pub async fn take_batch(&mut self) -> Result<Stage> {
        let is_cramped = std::mem::take(&mut self.attempt.is_cramped);
        self.notes.batch = match self.take_remnants(is_cramped).await? {
            Some(remnants) => remnants,
            None => self.take_victims(is_cramped).await?,
        };
        let Notes { batch, victims, extracted, .. } = &mut self.notes;
        batch.joined = extracted.clone().unwrap_or_default();
        // It may have been the disks of the marks that ran out of space.
        batch.makes_extract =
            extracted.is_none() && (!victims.is_empty() || batch.readable_bytes.is_some()) && !is_cramped;
        self.coordinator.perform(&BeginBatch).await?;
        Ok(self.begin_plan(Scope::AllMarks))
    }

    async fn take_victims(&mut self, is_cramped: bool) -> Result<Batch> {
        let status = self.cluster.ledger.ask(GetStatus).await?;
        let room_bytes = if is_cramped {
            0
        } else {
            room::bytes(&status, self.notes.nominate.target, &self.notes.victims)
        };
        // A node may have filled up since the victims were chosen.
        victims::spare_unless_wider(&mut self.notes.victims, room::data_shards(&status));
        let due = victims::count_due(&self.notes.victims);
        room::spare_what_would_grow(&mut self.notes.victims, &status, self.notes.nominate.target);
        let deferred = due - victims::count_due(&self.notes.victims);
        self.progress.send_modify(|progress| progress.packs_deferred += deferred);
        let ledger = self.replica.copy();
        let series = move || {
            ledger.snapshots().kept().map(|made| (made.object.id.writer(), made.record.source)).collect()
        };
        let series = self.cluster.env.compute(series).await;
        let remnants = Vec::from_iter(self.notes.victims.extract_if(.., |victim| victim.is_remnant()));
        let victims = victims::next_batch(&mut self.notes.victims, room_bytes, &series);
        self.notes.victims.extend(remnants);
        Ok(Batch { victims, ..Batch::default() })
    }

    /// Copies that were committed after the last bookmark are made again, so a run of crashes piles them up. Once that has
    /// halved the batch's room, the batch is taken anew. Its plan then finds those copies, and relies on them.
    pub async fn retake_batch_if_cramped(&mut self) -> Result<()> {
        let Notes { stage: Stage::Carry(Scope::AllMarks), batch, nominate, .. } = &self.notes else {
            return Ok(());
        };
        if batch.readable_bytes.is_some() {
            return Ok(());
        }
        let status = self.status_with_reports().await?;
        let is_cramped = match remnants::bytes_of(&batch.victims) {
            0 => {
                let bytes = batch.victims.iter().map(|victim| victim.live_bytes).sum::<u64>();
                room::bytes(&status, nominate.target, &batch.victims) < bytes / 2
            }
            // These have no margin, since nothing would give the reserve back.
            bytes => {
                let room = remnants::Room::find(&status, bytes);
                room.bytes < bytes || room.barred != batch.barred
            }
        };
        if is_cramped {
            self.notes.take_batch_anew();
        }
        Ok(())
    }

    /// A new leader has no reports at first, which would pass for no room.
    pub async fn status_with_reports(&self) -> Result<Status> {
        let began = Instant::now();
        loop {
            let status = self.cluster.ledger.ask(GetStatus).await?;
            let has_all = status.map.members().all(|node| !node.up || status.reports.contains_key(&node.id));
            if has_all || began.elapsed() > REPORTS_PATIENCE {
                return Ok(status);
            }
            sleep(REPORTS_PATIENCE / 10).await;
        }
    }

    /// A plan and its carrying restore the invariant for the marks in `scope`. A victim for which that fails leaves
    /// the batch.
    fn begin_plan(&mut self, scope: Scope) -> Stage {
        self.spare_omitted();
        let replica = self.replica;
        self.spare(|victim| replica.read().is_kept_by_lock(victim.pack.id));
        let (ledger, broken) = (replica.read().clone(), &self.attempt.broken);
        let mut needed = self.notes.batch.ids();
        needed.retain(|&pack| broken.may_need(&ledger, &self.view, pack));
        self.spare(|victim| needed.contains(&victim.pack.id) && !victim.is_remnant());
        let batch = &mut self.notes.batch;
        let has_marks = std::mem::take(&mut batch.has_new_marks) || scope == Scope::AllMarks;
        if batch.victims.is_empty() || !has_marks {
            return Stage::Carry(scope);
        }
        batch.joining = self.view.segments.iter().map(|segment| segment.object.id).collect();
        Stage::Plan(scope, self.coordinator.stretches())
    }

    /// The join can't see the chunks of a pack that the index has omitted. Only one that was chosen as a needless
    /// loss may go, and only if it has stayed lost. Once found, it gets entries that no plan has seen, for chunks that
    /// are old marks, and backups may reuse those. After any further loss it may have been found, or be the last copy.
    fn spare_omitted(&mut self) {
        let View { packs, last_loss, .. } = &*self.view.clone();
        let has_lost_more = *last_loss > self.notes.chosen_after_loss;
        let may_be_back = |pack| has_lost_more || !packs.lost().contains(&pack);
        self.spare(|victim @ &Candidate { pack, condition, .. }| match condition {
            Condition::Lost if victim.is_remnant() => false,
            Condition::Needless => may_be_back(pack.id),
            Condition::Lost => may_be_back(pack.id) || packs.is_omitted(pack.id),
            // One that was lost meanwhile isn't read, and its return would end the distrust of the copies that replace it.
            Condition::Sound | Condition::Narrowed | Condition::TooWide => {
                packs.is_omitted(pack.id) || packs.may_be_found(pack.id)
            }
        });
    }

    fn spare(&mut self, is_spared: impl Fn(&Candidate) -> bool) {
        let spared = self.notes.batch.victims.extract_if(.., |victim| is_spared(victim)).count();
        self.progress.send_modify(|progress| progress.packs_unreadable += spared as u64);
    }

    pub async fn plan(&mut self, scope: Scope, stretches: Vec<Stretch>) -> Result<Stage> {
        self.enter(scope.phase());
        // An earlier attempt may have begun this plan, with another view.
        self.spare_omitted();
        let mut join = self.coordinator.join(&self.view, stretches, self.budget()).await?;
        let batch = &mut self.notes.batch;
        let listed = join.segments.iter().map(|segment| segment.object.id);
        batch.joining = listed.filter(|segment| batch.joining.contains(segment)).collect();
        join.segments.retain(|segment| !batch.joined.contains(&segment.object.id));
        let victims = batch.victims.iter().map(|victim| victim.pack.id).collect();
        let portions = share_out(&batch.victims, self.coordinator.roster().size());
        let remnants = batch.victims.iter().filter(|it| it.is_remnant()).map(|it| it.pack.id).collect();
        let makes_extract = scope == Scope::AllMarks && batch.makes_extract;
        let later_victims = makes_extract.then(|| self.notes.victims.iter().map(|it| it.pack.id).collect());
        let reads_extract = scope == Scope::AllMarks && self.notes.extracted.is_some();
        if scope == Scope::AllMarks {
            self.cluster
                .env
                .step(if reads_extract { "collect.read_extract" } else { "collect.read_index" })
                .await;
        }
        let plan = Plan { join, victims, portions, scope, remnants, later_victims, reads_extract };
        let rest = self.coordinator.perform(&plan).await?.concat();
        self.has_unsaved_work = true;
        if !rest.is_empty() {
            return Ok(Stage::Plan(scope, rest));
        }
        batch.joined = std::mem::take(&mut batch.joining);
        if makes_extract {
            self.notes.extracted = Some(batch.joined.clone());
        }
        Ok(Stage::Carry(scope))
    }

    pub async fn carry(&mut self, scope: Scope) -> Result<Stage> {
        self.enter(scope.phase());
        let mut has_more = false;
        let (status, workers) = (self.cluster.ledger.ask(GetStatus).await?, self.coordinator.roster().size());
        let disks =
            status.reports.values().map(|report| report.disks.len().max(1)).sum::<usize>().max(workers);
        // Victims stay condemned until their rescue has ended, and the next lost disk takes more of remnants.
        let is_urgent = scope == Scope::NewMarks || remnants::bytes_of(&self.notes.batch.victims) > 0;
        let is_limited = !is_urgent && self.may_give_way(&status);
        let rate = self.deadline().bytes_per_second(self.notes.debt_bytes(), disks).filter(|_| is_limited);
        let carry = Carry {
            only_measures: self.notes.batch.readable_bytes.is_some(),
            disks: disks / workers,
            bytes_per_second: rate.map(|rate| rate / workers as u64),
            position: self.view.position,
            budget: self.budget(),
            barred: self.notes.batch.barred.clone(),
        };
        for carried in self.coordinator.perform(&carry).await? {
            self.has_unsaved_work |= !(carried.relied_on.is_empty() && carried.stuck.is_empty());
            self.has_unsaved_work |= !carried.readable_bytes.is_empty();
            for (pack, bytes) in carried.readable_bytes {
                *self.notes.batch.readable_bytes.get_or_insert_default().entry(pack).or_default() += bytes;
            }
            self.notes.batch.relied_on.extend(carried.relied_on);
            self.spare(|victim| carried.stuck.contains(&victim.pack.id));
            self.progress.send_modify(|progress| progress.bytes_copied += carried.copied_bytes);
            self.notes.batch.copied_bytes += carried.copied_bytes;
            has_more |= carried.has_more;
        }
        self.cluster.env.step("collect.carried").await;
        if has_more {
            return Ok(Stage::Carry(scope));
        }
        if let Some(readable_bytes) = self.notes.batch.readable_bytes.take() {
            self.note_measured(&readable_bytes);
            self.cluster.env.step("collect.remnants_measured").await;
            return Ok(Stage::TakeBatch);
        }
        self.notes.batch.victims.retain(|victim| !victim.is_remnant());
        self.lower_claim();
        self.cluster
            .env
            .step(if scope == Scope::AllMarks { "collect.copied" } else { "collect.rescued" })
            .await;
        Ok(Stage::Fence)
    }

    /// Rules 12 to 14, up to the rescue.
    pub async fn raise_fence(&mut self) -> Result<Stage> {
        let env = &self.cluster.env;
        self.enter(Phase::Draining);
        // A fence has to fit between two faults, and its work is only what backups have added meanwhile.
        if self.calm_since.is_some() {
            self.let_rest(false).await?;
        }
        let fence = Fence::condemn(self.lease, self.replica, self.notes.batch.ids()).await?;
        env.step("collect.condemned").await;
        let evicted = fence.drain().await?;
        self.progress.send_modify(|progress| {
            (progress.phase, progress.epoch) = (Phase::Rescuing, fence.epoch);
            progress.backups_evicted += evicted;
        });
        env.step("collect.drained").await;
        self.view = Arc::new(fence.mark().await?);
        fence.check(&self.view, &self.notes.batch.relied_on).inspect_err(|_| self.is_spoilt = true)?;
        if !self.attempt.broken.is_empty() {
            self.replica.reach(self.view.position).await;
        }
        self.coordinator.add_roots(&self.attempt.broken.others(&self.view.roots)).await?;
        self.mark().await?;
        env.step("collect.marked_again").await;
        self.fence = Some(fence);
        Ok(self.begin_plan(Scope::NewMarks))
    }

    /// Rule 15.
    pub async fn retire(&mut self, fence: Fence<'_>) -> Result<Stage> {
        let retired = fence.retire(self.notes.batch.relied_on.clone()).await?;
        let batch = std::mem::take(&mut self.notes.batch).victims;
        let retired = Retired::of(batch.iter().filter(|victim| retired.contains(&victim.pack.id)));
        self.progress.send_modify(|progress| {
            progress.add_retired(retired);
            progress.packs_pinned += batch.len() as u64 - retired.packs;
            progress.phase = Phase::Sweeping;
        });
        self.notes.retired += retired;
        self.has_unsaved_work = true;
        self.cluster.env.step("collect.retired").await;
        let unswept = self.cluster.objects.wait_swept(self.cluster.ledger.position(), self.replica).await;
        self.progress.send_modify(|progress| progress.nodes_unswept = unswept.len() as u64);
        for (node, error) in unswept {
            let notice =
                format!("node {} has yet to remove the retired packs: {error}", self.replica.name_of(node));
            tracing::warn!("{notice}");
            self.attempt.notices.lock().insert(node, notice);
        }
        if retired.packs > 0 {
            let ledger = self.replica.read();
            let notices = ledger.map().members().filter(|node| !node.up).map(|node| {
                let name = &node.spec.name;
                (
                    node.id,
                    format!(
                        "node {name} is down, and keeps its shards of the retired packs until it is back"
                    ),
                )
            });
            let notices = Vec::from_iter(notices);
            drop(ledger);
            self.attempt.notices.lock().extend(notices);
        }
        if self.notes.victims.is_empty() {
            return Ok(Stage::Done);
        }
        self.set_pace().await?;
        self.view = Arc::new(self.lease.pin(false).await?);
        Ok(Stage::TakeBatch)
    }
}

/// Gives each worker a stretch of the batch, so that neighbours stay neighbours. Says where each but the first begins.
fn share_out(batch: &[Candidate], workers: usize) -> Vec<u32> {
    // A pack without live bytes may yet hold duplicates to compare.
    let work_bytes = |victim: &Candidate| {
        victim.live_bytes
            + u64::from(victim.pack.len) / 16
            + if victim.live_bytes > 0 { READ_BYTES } else { 0 }
    };
    let portion_bytes =
        (batch.iter().map(work_bytes).sum::<u64>() / workers as u64 + 1).max(MIN_PORTION_BYTES);
    let (mut firsts, mut before_bytes) = (Vec::new(), 0);
    for (rank, victim) in (0..).zip(batch) {
        firsts.resize(((before_bytes / portion_bytes) as usize).min(workers - 1), rank);
        before_bytes += work_bytes(victim);
    }
    firsts
}

#[test]
fn many_small_victims_are_shared_out_like_a_few_large_ones() {
    use cairn_core::{Code, GroupId, HostId, ObjectId, ObjectRef};
    let victim = |len: u32| Candidate {
        pack: ObjectRef { id: ObjectId(0), group: GroupId(0), len },
        host: HostId(1),
        code: Code { data: 8, parity: 3 },
        condition: victims::Condition::Sound,
        live_bytes: u64::from(len) / 2,
        current_bytes: 0,
        is_due: false,
    };
    let batch = [vec![victim(600); 100_000], vec![victim(8 << 20); 1000]].concat();
    let firsts = share_out(&batch, 10);
    assert!(firsts.len() == 9 && firsts[0] < 20_000, "{firsts:?}");
}
