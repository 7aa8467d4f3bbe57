//! All that a coordinator knows of its round. It goes into each bookmark, beside the workers' shares.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{Epoch, NodeId, ObjectId};
use cairn_ledger::{Ledger, PackSet};
use cairn_mark::Stretch;
use serde::{Deserialize, Serialize};

use super::{
    nominate::Nominate,
    plan::Scope,
    progress::{Progress, Retired},
    victims::Candidate,
};

#[derive(Serialize, Deserialize)]
pub struct Notes {
    /// Of the job that began the round.
    pub ticket: u64,
    pub nominate: Nominate,
    pub stage: Stage,
    /// Those that wait for a later batch, best first.
    pub victims: Vec<Candidate>,
    /// The last loss when they were chosen.
    pub chosen_after_loss: Epoch,
    pub batch: Batch,
    pub progress: Progress,
    pub retired: Retired,
    /// Of the remnants for which there was no room.
    pub uncopied_bytes: u64,
    /// Whether the remnants' `live_bytes` count only what can be read.
    pub are_remnants_measured: bool,
    /// The segments that the workers' extract stands for, once a plan has made it.
    pub extracted: Option<BTreeSet<ObjectId>>,
}

/// What comes next. A stage that joins lists the ids that it has yet to cover.
#[derive(Clone, Serialize, Deserialize)]
pub enum Stage {
    /// The walk from the roots of this layer.
    Mark(usize),
    Tally(Vec<Stretch>),
    TakeBatch,
    Plan(Scope, Vec<Stretch>),
    Carry(Scope),
    /// Condemn, drain and mark again; or retire, if this attempt has done that for just these victims.
    Fence,
    Done,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Batch {
    pub victims: Vec<Candidate>,
    pub relied_on: PackSet,
    /// The segments that earlier plans have read in full.
    pub joined: BTreeSet<ObjectId>,
    /// The segments that have been in every view of the plan under way.
    pub joining: BTreeSet<ObjectId>,
    /// Whether a tree has been visited since the last plan began.
    pub has_new_marks: bool,
    /// The nodes that are to get none of its copies.
    pub barred: Vec<NodeId>,
    pub copied_bytes: u64,
    /// Whether its first plan makes the extract.
    pub makes_extract: bool,
    /// Set for a batch that only measures remnants: how much of each has been read.
    pub readable_bytes: Option<BTreeMap<ObjectId, u64>>,
}

impl Batch {
    pub fn ids(&self) -> PackSet {
        self.victims.iter().map(|victim| victim.pack.id).collect()
    }
}

impl Notes {
    pub fn new(ticket: u64, nominate: Nominate) -> Self {
        let (victims, batch, progress, retired) = Default::default();
        Self {
            ticket,
            nominate,
            stage: Stage::Mark(0),
            victims,
            chosen_after_loss: Epoch(0),
            uncopied_bytes: 0,
            are_remnants_measured: false,
            extracted: None,
            batch,
            progress,
            retired,
        }
    }

    /// The bookmark may be older than its batch's retirement. That batch is then over, and may have relied on what has gone.
    pub fn drop_retired(&mut self, ledger: &Ledger) {
        let is_retired = |victim: &&Candidate| !ledger.packs().is_live(victim.pack.id);
        let retired = Retired::of(self.batch.victims.iter().filter(is_retired));
        self.retired += retired;
        if retired.packs > 0 {
            self.take_batch_anew();
        }
        self.victims.retain(|victim| !is_retired(&victim));
    }

    /// About how much the round has yet to copy.
    pub fn debt_bytes(&self) -> u64 {
        let victims = self.victims.iter().chain(&self.batch.victims);
        victims.map(|victim| victim.live_bytes).sum::<u64>().saturating_sub(self.batch.copied_bytes)
    }

    pub fn take_batch_anew(&mut self) {
        self.victims.splice(..0, std::mem::take(&mut self.batch).victims);
        self.stage = Stage::TakeBatch;
    }
}
