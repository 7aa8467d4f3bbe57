//! The part of `cairn check` that needs no key, spread over the nodes: does each pack have enough shards, and does its
//! header list what the index says it holds?
//!
//! The nodes only clear packs. Whatever they can't clear is a suspect, which the check then examines and judges itself.

use std::{ops::Range, sync::Arc};

use cairn_core::{ChunkId, Entry, ObjectId, Place, Result, WriterId, error};
use cairn_env::sorter::Sorter;
use cairn_ledger::{Replica, Role, leader_rpc};
use cairn_ledger_client::Lease;
use cairn_mark::{
    ENDLESS, Enlistment, GiveWay, Job, Join, Located, Methods, Saved, Scratch, Share, Step, Steps, Wave,
    methods,
};
use cairn_reader::Cluster;
use cairn_store_client::{Objects, Redundancy, messages::MAX_BATCH};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A check covers some of this many equal parts of the store.
pub const PARTS: u32 = 10_000;
/// Keeps a reply under a megabyte. With more, something is wrong with the nodes rather than with single packs.
const MOST_SUSPECTS: usize = 100_000;
/// For each worker. Enough to keep its share of the disks busy.
const HEADERS_AT_ONCE: usize = 32;

/// The part that a pack or a series falls in. Neighbouring numbers lie far apart.
pub fn part_of(number: u64) -> u32 {
    (((number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * u64::from(PARTS)) >> 32) as u32
}

/// Asks for the packs of these parts to be inspected. The inner error is that of a run that failed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inspect(pub Range<u32>);
leader_rpc!(Inspect, "collect.inspect", Trusted, Result<Inspected>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inspected {
    pub cleared_packs: u64,
    /// Those of the cleared packs that are short of shards.
    pub degraded_packs: u64,
    pub suspects: Vec<ObjectId>,
    /// The packs of this writer and later ones may have come too late to be inspected.
    pub first_late_writer: Option<WriterId>,
}

impl Inspected {
    pub fn add(&mut self, other: Self) {
        self.cleared_packs += other.cleared_packs;
        self.degraded_packs += other.degraded_packs;
        self.suspects.extend(other.suspects);
        self.first_late_writer = self.first_late_writer.into_iter().chain(other.first_late_writer).min();
    }
}

pub(crate) async fn inspect(cluster: &Cluster, replica: &Replica, parts: Range<u32>) -> Result<Inspected> {
    let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
    replica.reach(lease.opened().position).await;
    let may_write = |writer: &&cairn_ledger::Writer| !matches!(writer.role, Role::Reader { .. });
    let first_late_writer = replica.read().writers().find(may_write).map(|writer| writer.id);
    let view = Arc::new(lease.pin(false).await?);
    let mut run =
        Enlistment::for_one_run().begin::<Inspection>(cluster, replica, lease.writer(), &view).await?;
    run.perform(&GiveWay(true)).await?;
    let join = run.join(&view, run.stretches(), ENDLESS).await?;
    run.perform(&Gather(join, parts)).await?;
    let mut all = Inspected { first_late_writer, ..Inspected::default() };
    run.perform(&ReadHeaders).await?.into_iter().for_each(|report| all.add(report));
    lease.close().await?;
    check_suspects(&all).map(|()| all)
}

fn check_suspects(found: &Inspected) -> Result<()> {
    let too_many = || error!(Unavailable, "over {MOST_SUSPECTS} packs can't be read; see `cairn status`");
    (found.suspects.len() <= MOST_SUSPECTS).then_some(()).ok_or_else(too_many)
}

/// The index's entries for the packs that this worker is keeper of.
pub(crate) struct Inspection(Mutex<Sorter<Located>>);

impl Job for Inspection {
    const METHODS: Methods = methods!("inspect");
    const RECALLS_TREES: bool = false;
    type Records = Vec<Located>;

    fn new(scratch: &Scratch) -> Self {
        Self(scratch.set("entries").into())
    }

    fn take_in(&self, entries: Vec<Located>) -> Result<()> {
        self.0.lock().add(&entries)
    }

    fn for_each_set(&self, mut act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()> {
        act(&mut *self.0.lock())
    }
}

pub(crate) fn steps() -> Steps<Inspection> {
    Steps::default().with::<Gather>().with::<ReadHeaders>()
}

#[derive(Serialize, Deserialize)]
struct Gather(Join, Range<u32>);

impl Step<Inspection> for Gather {
    const NAME: &'static str = "sort the index by pack";
    type Report = ();

    async fn run(self, share: Arc<Share<Inspection>>) -> Result<()> {
        let Self(join, parts) = self;
        let joining = join.for_each_slice(&share, move |share, slice, parcels| {
            let table = share.table();
            for &Entry { chunk, place } in slice.entries() {
                if parts.contains(&part_of(place.pack.id.0)) && !table.is_lost(place.pack.id) {
                    let keeper = share.roster().keeper(place.pack.id);
                    parcels[keeper].job.push(Located { place: place.into(), id: chunk.0 });
                }
            }
            Ok(())
        });
        joining.await.map(drop)
    }
}

#[derive(Serialize, Deserialize)]
struct ReadHeaders;

impl Step<Inspection> for ReadHeaders {
    const NAME: &'static str = "read the packs' headers";
    type Report = Inspected;

    async fn run(self, share: Arc<Share<Inspection>>) -> Result<Inspected> {
        let (mut wave, mut found) = (Wave::take(&share, |share| &share.job.0).await?, Inspected::default());
        while let Some(page) = wave.next_page().await? {
            let entry = |it: Located| Entry { chunk: ChunkId(it.id), place: Place::from(it.place) };
            let entries = Vec::from_iter(page.into_iter().map(entry));
            // An entry that names a pack with the wrong group or length stands alone, and so isn't cleared.
            let packs =
                Vec::from_iter(entries.chunk_by(|a, b| a.place.pack == b.place.pack).map(<[_]>::to_vec));
            for lot in packs.chunks(MAX_BATCH) {
                found.add(share.pace.run(clear(&share.cluster.objects, lot.to_vec())).await?);
            }
            check_suspects(&found)?;
        }
        Ok(found)
    }
}

async fn clear(objects: &Objects, packs: Vec<Vec<Entry>>) -> Result<Inspected> {
    let shards = objects
        .count_shards(&Vec::from_iter(packs.iter().map(|entries| entries[0].place.pack)), false)
        .await?;
    let read = |(entries, shards): (Vec<Entry>, Redundancy)| async move {
        (entries[0].place.pack.id, shards, shards.is_readable() && lists_all(objects, &entries).await)
    };
    let mut reads = stream::iter(packs.into_iter().zip(shards)).map(read).buffered(HEADERS_AT_ONCE);
    let mut found = Inspected::default();
    while let Some((pack, shards, is_clear)) = reads.next().await {
        found.cleared_packs += u64::from(is_clear);
        found.degraded_packs += u64::from(is_clear && !shards.is_complete());
        found.suspects.extend((!is_clear).then_some(pack));
    }
    Ok(found)
}

async fn lists_all(objects: &Objects, entries: &[Entry]) -> bool {
    objects.read_pack_header(entries[0].place.pack).await.is_ok_and(|listed| {
        entries.iter().all(|entry| {
            let at = listed.binary_search_by_key(&entry.place, |listed| listed.entry.place);
            at.is_ok_and(|at| listed[at].entry == *entry)
        })
    })
}
