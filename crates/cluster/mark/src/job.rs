//! What a job adds to marking: its own state on each worker, and its own records in each parcel.

use cairn_core::Result;
use cairn_ledger::waits::Purpose;
use cairn_reader::ChunkReader;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    memory::Line,
    records::{Located, TreeId},
    roster::Roster,
    sets::{Saved, Scratch},
};

/// The names of a job's requests. Parcels are in a frozen encoding, so a change to any record, step or parcel takes a
/// new name for `enlist`. During an upgrade, a run then has only workers of its coordinator's build.
pub struct Methods {
    pub enlist: &'static str,
    pub probe: &'static str,
    pub deliver: &'static str,
    pub send_ahead: &'static str,
    pub perform: &'static str,
    pub fetch: &'static str,
    pub note_end: &'static str,
}

/// Names the [`Methods`] of a job: `methods!("assess")`.
#[macro_export]
macro_rules! methods {
    ($job:literal) => {
        $crate::Methods {
            enlist: concat!($job, ".enlist"),
            probe: concat!($job, ".probe"),
            deliver: concat!($job, ".deliver"),
            send_ahead: concat!($job, ".send_ahead"),
            perform: concat!($job, ".perform"),
            fetch: concat!($job, ".fetch"),
            note_end: concat!($job, ".note_end"),
        }
    };
}

/// A job's state on one worker, for one run. Every method may wait for the disk.
pub trait Job: Sized + Send + Sync + 'static {
    const METHODS: Methods;
    /// Whether a tree's children may be recalled from the last run. If not, every tree is read.
    const RECALLS_TREES: bool;
    /// What a wait for one of its workers holds up.
    const PURPOSE: fn(&'static str) -> Purpose = Purpose::Collection;
    /// What its steps send from worker to worker.
    type Records: Default + PartialEq + Serialize + DeserializeOwned + Send + 'static;

    fn new(scratch: &Scratch) -> Self;

    fn take_in(&self, records: Self::Records) -> Result<()>;

    /// All that a bookmark must hold, always in the same order.
    fn for_each_set(&self, act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()>;

    /// The walk has visited the tree with this prefix.
    fn note_visit(_tree: u64, _children: impl Iterator<Item = u64>, _: &Roster, _: &mut [Parcel<Self>]) {}

    /// The walk can't read the tree with this prefix. The records are for its owner.
    fn note_unreadable(_tree: u64, _: &mut Self::Records) {}

    /// Where to look for the trees that the cluster has lost.
    fn spare_reader(&self) -> BoxFuture<'_, Option<ChunkReader>> {
        Box::pin(async { None })
    }
}

/// Records for the worker that owns them.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Parcel<J: Job> {
    pub(crate) marking: Marking,
    pub job: J::Records,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Marking {
    pub trees: Vec<TreeId>,
    pub located: Vec<Located>,
    pub lines: Vec<Line>,
    pub marks: Vec<u64>,
}

impl<J: Job> Parcel<J> {
    /// An empty one for each worker.
    pub(crate) fn for_each(roster: &Roster) -> Vec<Self> {
        roster.workers.iter().map(|_| Self { marking: Marking::default(), job: Default::default() }).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.marking == Marking::default() && self.job == Default::default()
    }
}
