//! What one worker keeps for one run.
//!
//! A mark is only the first eight bytes of an id. A collision then keeps a dead chunk, about one in three
//! billion at full scale, and can never lose a live one. Visited trees keep their whole ids, since a
//! collision there would skip a subtree.

use std::{
    any::Any,
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use cairn_core::{ErrorKind, IdRange, Result, WriterId};
use cairn_env::sorter::{Record, Sorter};
use cairn_ledger::Replica;
use cairn_reader::Cluster;
use parking_lot::{Mutex, RwLock};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    bookmark::Bookmarks,
    calls,
    job::{Job, Parcel},
    marks::Marks,
    memory::Memory,
    pace::Pace,
    records::{Located, TreeId},
    roster::Roster,
    sets::{PAGE_RECORDS, Saved, Scratch, Search},
    table::PackTable,
};

/// Work that every worker does on its own share.
pub trait Step<J: Job>: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells it from the job's other steps, and completes "waiting for node n5 to ...".
    const NAME: &'static str;
    type Report: Serialize + DeserializeOwned + Send;

    fn run(self, share: Arc<Share<J>>) -> impl Future<Output = Result<Self::Report>> + Send;
}

/// What a node keeps from one run to the next.
pub struct Lasting {
    pub bookmarks: Bookmarks,
    /// What the coordinator said at the end of the last run.
    pub last_word: Mutex<Vec<u8>>,
    /// The last run in which the disk failed a set, and how.
    pub disk_failure: Mutex<Option<(WriterId, String)>>,
    pub equipment: OnceLock<Box<dyn Any + Send + Sync>>,
}

/// Use the sets, the job's too, only inside [`Share::compute`]: they may wait for the disk.
pub struct Share<J: Job> {
    pub cluster: Cluster,
    pub replica: Replica,
    pub job: J,
    pub pace: Pace,
    /// The marks that have arrived since [`Share::absorb_new_marks`].
    pub new_marks: RwLock<Sorter<u64>>,
    pub marks: RwLock<Marks>,
    pub(crate) run: WriterId,
    pub(crate) lasting: Arc<Lasting>,
    pub(crate) memory: Memory,
    pub(crate) trees: Search<TreeId>,
    /// The trees to read, in the packs that this worker is keeper of.
    pub(crate) located: Mutex<Sorter<Located>>,
    pub(crate) table: Mutex<Option<Arc<PackTable>>>,
    roster: OnceLock<Roster>,
    /// What became of each parcel, by its number.
    parcels: Mutex<BTreeMap<u64, Result<()>>>,
}

impl<J: Job> Share<J> {
    pub(crate) fn new(
        cluster: Cluster,
        replica: Replica,
        run: WriterId,
        lasting: Arc<Lasting>,
        scratch: &Scratch,
        memory: Memory,
    ) -> Self {
        Self {
            pace: Pace::new(cluster.env.clone(), replica.clone()),
            cluster,
            replica,
            job: J::new(scratch),
            new_marks: scratch.set("new-marks").into(),
            marks: Marks::new(scratch).into(),
            run,
            lasting,
            memory,
            trees: scratch.search("trees"),
            located: scratch.set("located").into(),
            table: Mutex::default(),
            roster: OnceLock::new(),
            parcels: Mutex::default(),
        }
    }

    /// Always in the same order. The pattern names every field, so that a new set can't be left out of bookmarks.
    pub(crate) fn for_each_set(&self, mut act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()> {
        #[rustfmt::skip]
        let Self {
            trees, located, new_marks, marks, job,
            cluster: _, replica: _, pace: _, run: _, lasting: _, memory: _, table: _, roster: _, parcels: _,
        } = self;
        act(&mut *trees.arrived.lock())?;
        act(&mut *trees.seen.lock())?;
        act(&mut *located.lock())?;
        act(&mut *marks.write())?;
        act(&mut *new_marks.write())?;
        job.for_each_set(act)
    }

    pub(crate) fn learn_roster(&self, roster: Roster) {
        self.roster.get_or_init(|| roster);
    }

    pub fn roster(&self) -> &Roster {
        self.roster.get().expect("the roster is a run's first step")
    }

    /// Whether this is the worker with that number in the roster.
    pub fn is_worker(&self, number: usize) -> bool {
        self.roster().workers[number].node == self.replica.node()
    }

    /// This worker's ids, in ranges of at least `bits` bits.
    pub fn own_ranges(&self, bits: u8) -> Vec<IdRange> {
        let ranges = IdRange::ALL.split(bits.max(self.roster().range_bits));
        ranges.filter(|range| self.is_worker(self.roster().owner(*range.prefixes().start()))).collect()
    }

    /// What [`crate::Worker::equip`] was given.
    pub fn equipment<T: 'static>(&self) -> &T {
        self.lasting
            .equipment
            .get()
            .and_then(|any| any.downcast_ref())
            .expect("the job's worker was equipped")
    }

    /// The packs of the view that is being joined.
    pub fn table(&self) -> Arc<PackTable> {
        self.table.lock().clone().expect("no join is made before every worker has the table")
    }

    /// How much a worker does at once. Backups keep the other cores.
    pub fn lanes(&self) -> usize {
        (self.cluster.env.cores() / 4).clamp(1, 4)
    }

    /// Says that every tree has been visited, so that the children which this run has noted are all there are.
    pub fn note_mark_ended(&self) {
        self.memory.note_mark_ended();
    }

    /// Runs work on the sets. If the disk fails it, the node says so when it is next enlisted.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let share = self.clone();
        self.cluster.env.compute(move || work(&share)).await.inspect_err(|error| {
            if matches!(error.kind, ErrorKind::Full | ErrorKind::Io) {
                *self.lasting.disk_failure.lock() = Some((self.run, error.message.clone()));
            }
        })
    }

    /// Has `fill` fill a parcel for each worker, and delivers them.
    pub async fn route<T: Send + 'static>(
        self: &Arc<Self>,
        fill: impl FnOnce(&Self, &mut [Parcel<J>]) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let filled = self.compute(|share| {
            let mut parcels = Parcel::for_each(share.roster());
            fill(share, &mut parcels).map(|result| (parcels, result))
        });
        let (parcels, result) = filled.await?;
        calls::deliver(&self.cluster.env, &self.replica, self.roster(), parcels).await?;
        Ok(result)
    }

    pub(crate) fn take_in(&self, number: u64, parcel: Parcel<J>) -> Result<()> {
        self.parcels.lock().entry(number).or_insert_with(|| self.unpack(parcel)).clone()
    }

    fn unpack(&self, Parcel { marking, job }: Parcel<J>) -> Result<()> {
        self.trees.arrived.lock().add(&marking.trees)?;
        self.located.lock().add(&marking.located)?;
        self.memory.note(&marking.lines);
        // A join reads the marks while other parcels arrive, and mustn't hold those up.
        if !marking.marks.is_empty() {
            self.new_marks.write().add(&marking.marks)?;
        }
        self.job.take_in(job)
    }

    /// Moves them to the first layer.
    pub fn absorb_new_marks(&self) -> Result<()> {
        self.absorb_new_marks_into(0)
    }

    pub fn absorb_new_marks_into(&self, layer: usize) -> Result<()> {
        let new = self.new_marks.write().take();
        self.marks.write().absorb(new, layer)
    }
}

/// The records that had arrived in a set when a wave began.
pub struct Wave<J: Job, T: Record> {
    share: Arc<Share<J>>,
    records: Arc<Sorter<T>>,
    next_key: Option<u64>,
    from: fn(&Share<J>) -> &Mutex<Sorter<T>>,
}

impl<J: Job, T: Record> Wave<J, T> {
    pub async fn take(share: &Arc<Share<J>>, from: fn(&Share<J>) -> &Mutex<Sorter<T>>) -> Result<Self> {
        let records = Arc::new(share.compute(move |share| Ok(from(share).lock().take())).await?);
        Ok(Self { share: share.clone(), records, next_key: Some(0), from })
    }

    pub async fn next_page(&mut self) -> Result<Option<Vec<T>>> {
        let Some(key) = self.next_key else { return Ok(None) };
        let records = self.records.clone();
        let (page, next_key) = self.share.compute(move |_| records.page(key, PAGE_RECORDS)).await?;
        self.next_key = next_key;
        Ok(Some(page))
    }

    /// Leaves `undone`, and the pages that haven't been taken, for the next wave. Says whether there are any.
    pub async fn put_back(mut self, mut undone: Vec<T>) -> Result<bool> {
        let (from, mut is_unfinished) = (self.from, false);
        loop {
            if !undone.is_empty() {
                is_unfinished = true;
                self.share.compute(move |share| from(share).lock().add(&undone)).await?;
            }
            let Some(page) = self.next_page().await? else { return Ok(is_unfinished) };
            undone = page;
        }
    }
}
