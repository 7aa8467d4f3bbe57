//! The stages that mark for the first time, and choose a round's victims (rule 11).

use cairn_core::Result;
use cairn_ledger::{PackSet, messages::GetStatus};
use cairn_mark::Stretch;

use super::{
    lifetimes::{self, EndLayer, LAST_LAYER, Roots},
    notes::Stage,
    progress::{Phase, Retired},
    room,
    round::Round,
    tally::Tally,
    unpushed,
    victims::{self, Candidate},
};

impl Round<'_> {
    /// The roots of the first mark that go to this layer.
    pub async fn roots_of(&mut self, layer: usize) -> Roots {
        if self.roots.is_empty() {
            self.replica.reach(self.view.position).await;
            let (ledger, view, now) =
                (self.replica.read().clone(), self.view.clone(), self.notes.nominate.erasure.now);
            self.roots =
                self.cluster.env.compute(move || lifetimes::roots_by_layer(&ledger, &view, now)).await;
        }
        self.attempt.broken.others(&std::mem::take(&mut self.roots[layer]))
    }

    pub async fn mark_layer(&mut self, layer: usize) -> Result<Stage> {
        self.enter(Phase::Marking);
        self.mark().await?;
        self.coordinator.perform(&EndLayer(layer)).await?;
        for next in layer + 1..=LAST_LAYER {
            let roots = self.roots_of(next).await;
            if !roots.is_empty() {
                self.coordinator.add_roots(&roots).await?;
                return Ok(Stage::Mark(next));
            }
        }
        self.cluster.env.step("collect.marked").await;
        Ok(Stage::Tally(self.coordinator.stretches()))
    }

    pub async fn tally(&mut self, stretches: Vec<Stretch>) -> Result<Stage> {
        self.enter(Phase::Choosing);
        let join = self.coordinator.join(&self.view, stretches, self.budget()).await?;
        let rest = self.coordinator.perform(&Tally(join)).await?.concat();
        self.has_unsaved_work = true;
        if !rest.is_empty() {
            return Ok(Stage::Tally(rest));
        }
        self.notes.victims = self.choose().await?;
        if !self.attempt.options.dry_run {
            return Ok(Stage::TakeBatch);
        }
        self.progress.send_modify(|progress| {
            progress.add_retired(Retired::of(self.notes.victims.iter()));
            progress.bytes_copied += self.notes.victims.iter().map(|victim| victim.live_bytes).sum::<u64>();
        });
        Ok(Stage::Done)
    }

    async fn choose(&mut self) -> Result<Vec<Candidate>> {
        let nominate = &self.notes.nominate;
        let mut nominees = self.coordinator.perform(nominate).await?;
        let mut remnants = Vec::from_iter(nominees.iter_mut().flat_map(|part| part.remnants.drain(..)));
        let bytes_live = nominees.iter().map(|part| part.live_bytes).sum();
        let mut packs_deferred = nominees.iter().map(|part| part.deferred).sum();
        let (target, status) = (nominate.target, self.cluster.ledger.ask(GetStatus).await?);
        let spare_bytes = if nominate.is_purge { i64::MIN } else { room::spare_bytes(&status) };
        let mut chosen =
            self.cluster.env.compute(move || victims::choose(nominees, target, spare_bytes)).await;
        if !room::suffices_for_wear(&status) {
            chosen.worn.clear();
        }
        let is_for_space = self.attempt.options.grace.is_some();
        let worn: PackSet = chosen.worn.iter().map(|pack| pack.pack.id).collect();
        let mut victims = unpushed::keep_apart(chosen, nominate.first_unpushed, is_for_space);
        victims::spare_unless_wider(&mut victims, room::data_shards(&status));
        let chosen: PackSet = victims.iter().map(|victim| victim.pack.id).collect();
        let losses = {
            let ledger = self.replica.read();
            self.notes.chosen_after_loss = ledger.snapshots().last_loss();
            let losses = nominate.needless_losses(&ledger);
            // Nobody can say what garbage a pack holds while the index has omitted it.
            if nominate.erasure.is_due(None) {
                let is_going = |pack| losses.binary_search_by_key(&pack, |loss| loss.pack.id).is_ok();
                packs_deferred += ledger.packs().omitted().filter(|&pack| !is_going(pack)).count() as u64;
            }
            losses
        };
        victims.splice(..0, losses.into_iter().filter(|loss| !chosen.contains(&loss.pack.id)));
        // A worker's replica may be ahead, and our view must have all of a victim's entries.
        victims.retain(|&Candidate { pack, .. }| {
            !nominate.spared.contains(&pack.id.writer()) || self.view.packs.is_withdrawn(pack.id)
        });
        let ledger = self.replica.read().clone();
        victims.retain(|victim| !self.attempt.broken.may_need(&ledger, &self.view, victim.pack.id));
        self.progress.send_modify(|progress| {
            progress.packs_deferred = packs_deferred;
            (progress.bytes_live, progress.packs_chosen) =
                (bytes_live, progress.packs_retired + victims.len() as u64);
        });
        if victims.iter().any(|victim| worn.contains(&victim.pack.id)) {
            self.cluster.env.step("collect.worn_chosen").await;
        }
        // One that the assessment has found needless is a victim already.
        let is_needless = |victim: &&Candidate| victim.condition == victims::Condition::Needless;
        let needless: PackSet = victims.iter().filter(is_needless).map(|victim| victim.pack.id).collect();
        remnants.retain(|remnant| !needless.contains(&remnant.pack.id));
        victims.extend(remnants);
        Ok(victims)
    }
}
