//! What one member of a crew remembers, and what members send each other.
//!
//! A mark is only the first eight bytes of an id. A collision then keeps a dead chunk, about one in three
//! billion at full scale, and can never lose a live one. Visited trees keep their whole ids, since a
//! collision there would skip a subtree.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use cairn_client::Cluster;
use cairn_core::{ObjectId, Result, WriterId};
use cairn_env::{
    Disk, Env,
    sorter::{Record, Sorter},
};
use cairn_ledger::Replica;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    Roster, Worker,
    bookmark::{Bookmarks, Saved},
    memory::{Line, Memory},
    pace::Pace,
    records::{FlatEntry, Located, Reference, TreeId},
};
use crate::collection::{Move, Usage};

/// What each set may hold in RAM before it spills. A share has twelve.
pub(super) const BUFFER_BYTES: usize = 32 << 20;
/// How many records are taken out of a set at a time.
pub const PAGE_RECORDS: usize = 1 << 16;

/// Records for the member that owns them.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub trees: Vec<TreeId>,
    pub located: Vec<Located>,
    pub lines: Vec<Line>,
    pub marks: Vec<u64>,
    pub references: Vec<Reference>,
    pub hits: Vec<u64>,
    pub usage: Vec<Usage>,
    pub moves: Vec<Move>,
}

impl Parcel {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// One member's part of a breadth-first search.
pub struct Search<T: Record> {
    pub arrived: Mutex<Sorter<T>>,
    pub seen: Mutex<Sorter<T>>,
}

/// The records that had arrived when a wave began.
pub struct Wave<T: Record> {
    records: Arc<Sorter<T>>,
    next_key: Option<u64>,
    from: fn(&Share) -> &Mutex<Sorter<T>>,
}

impl<T: Record> Wave<T> {
    pub async fn take(share: &Arc<Share>, from: fn(&Share) -> &Mutex<Sorter<T>>) -> Self {
        Self {
            records: Arc::new(share.compute(move |share| from(share).lock().take()).await),
            next_key: Some(0),
            from,
        }
    }

    pub async fn next_page(&mut self, env: &Env) -> Result<Option<Vec<T>>> {
        let Some(key) = self.next_key else { return Ok(None) };
        let records = self.records.clone();
        let (page, next_key) = env.compute(move || records.page(key, PAGE_RECORDS)).await?;
        self.next_key = next_key;
        Ok(Some(page))
    }

    /// Leaves `undone`, and the pages that haven't been taken, for the next wave. Says whether there are any.
    pub async fn put_back(mut self, share: &Arc<Share>, mut undone: Vec<T>) -> Result<bool> {
        let (from, mut is_unfinished) = (self.from, false);
        loop {
            if !undone.is_empty() {
                is_unfinished = true;
                share.compute(move |share| from(share).lock().add(&undone)).await?;
            }
            let Some(page) = self.next_page(&share.cluster.env).await? else { return Ok(is_unfinished) };
            undone = page;
        }
    }
}

impl<T: Record> Search<T> {
    /// Those of the sorted `records` that are new. From now on they count as seen.
    pub fn unseen(&self, mut records: Vec<T>) -> Result<Vec<T>> {
        let mut seen = self.seen.lock();
        seen.sort();
        let known = seen.find(&records.iter().map(Record::key).collect::<Vec<_>>())?;
        records.retain(|record| known.binary_search(record).is_err());
        seen.add(&records)?;
        Ok(records)
    }
}

/// Use the sets only inside [`Share::compute`]: they may wait for the disk.
pub struct Share {
    pub cluster: Cluster,
    pub replica: Replica,
    pub(super) run: WriterId,
    pub(super) bookmarks: Bookmarks,
    pub(super) last_word: Arc<Mutex<Vec<u8>>>,
    pub trace: bool,
    pub pace: Pace,
    pub memory: Memory,
    roster: OnceLock<Roster>,
    /// What became of each parcel, by its number.
    parcels: Mutex<BTreeMap<u64, Result<()>>>,
    pub trees: Search<TreeId>,
    /// The trees to read, in the packs that this member is keeper of.
    pub located: Mutex<Sorter<Located>>,
    /// The marks that have arrived since [`Share::absorb_new_marks`].
    pub new_marks: RwLock<Sorter<u64>>,
    pub marks: RwLock<Sorter<u64>>,
    /// Those of the first mark that no newest snapshot needs.
    pub fading: RwLock<Sorter<u64>>,
    /// Filled only when tracing.
    pub references: Mutex<Sorter<Reference>>,
    /// Chunks that are missing, and the trees above them.
    pub hits: Search<u64>,
    /// For the packs that this member is keeper of.
    pub usage: Mutex<FxHashMap<ObjectId, Usage>>,
    /// For the victims that this member empties.
    pub moves: Mutex<Sorter<Move>>,
    /// The copies of the unmarked chunks that lie in victims, in case a later mark reaches them.
    pub doomed: Mutex<Sorter<FlatEntry>>,
}

impl Share {
    pub(super) fn new(worker: &Worker, run: WriterId, name: &str, trace: bool, memory: Memory) -> Self {
        fn set<T: Record>(scratch: &Arc<dyn Disk>, name: &str, part: &str) -> Sorter<T> {
            Sorter::new(scratch.clone(), format!("{name}-{part}"), BUFFER_BYTES)
        }
        let scratch = &worker.scratch;
        Self {
            cluster: worker.cluster.clone(),
            replica: worker.replica.clone(),
            run,
            bookmarks: worker.bookmarks.clone(),
            last_word: worker.last_word.clone(),
            pace: Pace::new(worker.replica.clone()),
            trace,
            memory,
            roster: OnceLock::new(),
            parcels: Mutex::default(),
            trees: Search {
                arrived: set(scratch, name, "trees").into(),
                seen: set(scratch, name, "visited").into(),
            },
            located: set(scratch, name, "located").into(),
            new_marks: set(scratch, name, "new-marks").into(),
            marks: set(scratch, name, "marks").into(),
            fading: set(scratch, name, "fading").into(),
            references: set(scratch, name, "references").into(),
            hits: Search {
                arrived: set(scratch, name, "new-hits").into(),
                seen: set(scratch, name, "hits").into(),
            },
            usage: Mutex::default(),
            moves: set(scratch, name, "moves").into(),
            doomed: set(scratch, name, "doomed").into(),
        }
    }

    /// Always in the same order. The pattern names every field, so that a new set can't be left out of bookmarks.
    pub(super) fn for_each_set(&self, mut act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()> {
        #[rustfmt::skip]
        let Self {
            trees, located, new_marks, marks, references, hits, moves, doomed,
            cluster: _, replica: _, run: _, bookmarks: _, last_word: _, trace: _, pace: _,
            memory: _, roster: _, parcels: _, usage: _,
            fading: _,
        } = self;
        act(&mut *trees.arrived.lock())?;
        act(&mut *trees.seen.lock())?;
        act(&mut *located.lock())?;
        act(&mut *new_marks.write())?;
        act(&mut *marks.write())?;
        act(&mut *references.lock())?;
        act(&mut *hits.arrived.lock())?;
        act(&mut *hits.seen.lock())?;
        act(&mut *moves.lock())?;
        act(&mut *doomed.lock())
    }

    pub(super) fn learn_roster(&self, roster: Roster) {
        self.roster.get_or_init(|| roster);
    }

    pub fn roster(&self) -> &Roster {
        self.roster.get().expect("the roster is a run's first step")
    }

    /// How much a member does at once. Backups keep the other cores.
    pub fn lanes(&self) -> usize {
        (self.cluster.env.cores() / 4).clamp(1, 4)
    }

    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let share = self.clone();
        self.cluster.env.compute(move || work(&share)).await
    }

    /// Has `fill` fill a parcel for each member, and delivers them.
    pub async fn route<T: Send + 'static>(
        self: &Arc<Self>,
        fill: impl FnOnce(&Self, &mut [Parcel]) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let filled = self.compute(|share| {
            let mut parcels = share.roster().parcels();
            fill(share, &mut parcels).map(|result| (parcels, result))
        });
        let (parcels, result) = filled.await?;
        self.roster().deliver(&self.cluster.env, parcels).await?;
        Ok(result)
    }

    pub(super) fn take_in(&self, number: u64, parcel: Parcel) -> Result<()> {
        self.parcels.lock().entry(number).or_insert_with(|| self.unpack(parcel)).clone()
    }

    fn unpack(&self, parcel: Parcel) -> Result<()> {
        self.trees.arrived.lock().add(&parcel.trees)?;
        self.located.lock().add(&parcel.located)?;
        self.memory.note(&parcel.lines);
        // A join reads the marks while other parcels arrive, and mustn't hold those up.
        if !parcel.marks.is_empty() {
            self.new_marks.write().add(&parcel.marks)?;
        }
        self.references.lock().add(&parcel.references)?;
        self.hits.arrived.lock().add(&parcel.hits)?;
        self.add_usage(parcel.usage);
        self.moves.lock().add(&parcel.moves)
    }

    pub(super) fn add_usage(&self, parts: Vec<Usage>) {
        let mut usage = self.usage.lock();
        for part in parts {
            usage.entry(part.pack.id).and_modify(|sum| sum.add(&part)).or_insert(part);
        }
    }

    pub fn absorb_new_marks(&self) -> Result<()> {
        let (new, mut marks) = (self.new_marks.write().take(), self.marks.write());
        if marks.is_empty() {
            *marks = new;
            return Ok(());
        }
        let mut next_key = Some(0);
        while let Some(key) = next_key {
            let page;
            (page, next_key) = new.page(key, PAGE_RECORDS)?;
            marks.add(&page)?;
        }
        marks.sort();
        Ok(())
    }
}
