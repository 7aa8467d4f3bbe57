//! What is asked of a collection, and what it reports.

use std::{fmt, ops::AddAssign, time::Duration};

use cairn_core::Epoch;
use serde::{Deserialize, Serialize};

use super::victims::Candidate;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Options {
    /// How long the uploads of a crashed backup are spared. `None` is what the policy says.
    pub grace: Option<Duration>,
    /// Stops after choosing the victims, and reports what retiring them would do.
    pub dry_run: bool,
    /// Rewrites every pack that has garbage, however new or little that is.
    #[serde(default)]
    pub purge: bool,
}

impl Options {
    /// How long the round spares forgotten snapshots, and the uploads of crashed backups.
    pub fn grace(&self, policy: &cairn_ledger::Policy) -> Duration {
        self.grace.unwrap_or(policy.grace())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Waiting,
    Marking,
    Choosing,
    Copying,
    Draining,
    Rescuing,
    Sweeping,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Waiting => "waiting to start",
            Self::Marking => "marking what snapshots need",
            Self::Choosing => "choosing packs",
            Self::Copying => "copying live chunks forward",
            Self::Draining => "waiting for backups to acknowledge",
            Self::Rescuing => "marking new snapshots",
            Self::Sweeping => "freeing space",
        })
    }
}

/// Bytes are those of packs, before parity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub phase: Phase,
    pub epoch: Epoch,
    pub trees_marked: u64,
    /// A chunk counts once for each distinct tree that lists it.
    pub references_marked: u64,
    /// What the snapshots need, at the first mark.
    pub bytes_live: u64,
    pub packs_chosen: u64,
    pub packs_retired: u64,
    /// Victims that a running backup pins. The next round gets them.
    pub packs_pinned: u64,
    /// Victims that hold a needed chunk that can't be read.
    pub packs_unreadable: u64,
    /// The length of the retired packs.
    pub bytes_freed: u64,
    pub bytes_copied: u64,
    pub backups_evicted: u64,
    /// Packs whose garbage is due to be erased, and that the round couldn't choose: there were too many, or they are
    /// lost, or their writer is yet to be settled.
    #[serde(default)]
    pub packs_deferred: u64,
    /// Snapshots that were forgotten before the round began, and whose chunks it kept for a writer that pins them.
    #[serde(default)]
    pub snapshots_pinned: u64,
    /// Nodes that haven't confirmed that they removed the packs which were retired last.
    #[serde(default)]
    pub nodes_unswept: u64,
}

impl Progress {
    /// Whether the round left nothing behind that it was to erase.
    pub fn is_thorough(&self) -> bool {
        self.packs_pinned + self.packs_unreadable + self.packs_deferred + self.snapshots_pinned == 0
    }

    /// Adds what an attempt that was cut short had got done.
    #[must_use]
    pub fn after(mut self, earlier: &Self) -> Self {
        self.packs_chosen += earlier.packs_retired;
        self.packs_retired += earlier.packs_retired;
        self.bytes_freed += earlier.bytes_freed;
        self.bytes_copied += earlier.bytes_copied;
        self.backups_evicted += earlier.backups_evicted;
        self
    }

    pub(super) fn add_retired(&mut self, retired: Retired) {
        self.packs_retired += retired.packs;
        self.bytes_freed += retired.bytes;
    }

    /// Leaves out what [`Progress::after`] adds, so that a round that resumes doesn't count it twice.
    pub(crate) fn without_totals(self, victims_left: usize) -> Self {
        let packs_chosen = victims_left as u64;
        Self { packs_chosen, packs_retired: 0, bytes_freed: 0, bytes_copied: 0, backups_evicted: 0, ..self }
    }
}

/// What a round has retired, under all the leaders that it has had.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Retired {
    pub packs: u64,
    pub bytes: u64,
}

impl Retired {
    pub(super) fn of<'a>(victims: impl Iterator<Item = &'a Candidate>) -> Self {
        victims.fold(Self::default(), |sum, victim| Self {
            packs: sum.packs + 1,
            bytes: sum.bytes + u64::from(victim.pack.len),
        })
    }
}

impl AddAssign for Retired {
    fn add_assign(&mut self, more: Self) {
        (self.packs, self.bytes) = (self.packs + more.packs, self.bytes + more.bytes);
    }
}

/// How a round ended.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ending {
    /// Of the job that began it.
    pub ticket: u64,
    pub progress: Progress,
    pub retired: Retired,
}
