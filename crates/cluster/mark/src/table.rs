//! The live packs of a view, numbered from zero, so that a job can keep what it knows of them in arrays.
//!
//! Neighbours in the index lie in unrelated packs. So a join asks about a pack for every entry, and each question misses
//! the processor's caches. Here it misses once.

use std::sync::Arc;

use cairn_core::{ObjectId, Position, Result, envelope};
use cairn_env::wire;
use cairn_ledger::{PackSet, Packs, View};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    coordinator::Coordinator,
    job::Job,
    share::{Share, Step},
};

/// One word has a bit for each of this many consecutive ids.
const WORD_IDS: u64 = u64::BITS as u64;

/// All that a join needs to know of the packs.
#[derive(Serialize, Deserialize)]
struct Bitmaps {
    /// The words that have a live pack, in order, each after its own number.
    live: Vec<(u64, u64)>,
    lost: PackSet,
}

impl Bitmaps {
    fn of(packs: &Packs) -> Self {
        let mut live: Vec<(u64, u64)> = Vec::new();
        for (ObjectId(id), _) in packs.iter() {
            match live.last_mut() {
                Some((word, bits)) if *word == id / WORD_IDS => *bits |= 1 << (id % WORD_IDS),
                _ => live.push((id / WORD_IDS, 1 << (id % WORD_IDS))),
            }
        }
        // A writer's packs come group by group.
        live.sort();
        live.dedup_by(|(word, bits), (earlier, merged)| {
            *merged |= if word == earlier { *bits } else { 0 };
            word == earlier
        });
        Self { live, lost: packs.lost().clone() }
    }

    fn digest(&self) -> [u8; 32] {
        blake3::hash(&envelope::encode(self)).into()
    }
}

pub struct PackTable {
    bitmaps: Bitmaps,
    /// Each word's bits, and the number of its first pack.
    words: FxHashMap<u64, (u64, u32)>,
    count: u32,
}

impl PackTable {
    fn new(bitmaps: Bitmaps) -> Self {
        let (mut words, mut count) = (FxHashMap::default(), 0u32);
        words.reserve(bitmaps.live.len());
        for &(word, bits) in &bitmaps.live {
            words.insert(word, (bits, count));
            count += bits.count_ones();
        }
        Self { bitmaps, words, count }
    }

    pub fn count(&self) -> usize {
        self.count as usize
    }

    /// `None` if the pack isn't live.
    #[inline]
    pub fn number(&self, ObjectId(id): ObjectId) -> Option<u32> {
        let (&(bits, first), bit) = (self.words.get(&(id / WORD_IDS))?, 1u64 << (id % WORD_IDS));
        (bits & bit != 0).then(|| first + (bits & (bit - 1)).count_ones())
    }

    /// In the order of their numbers.
    pub fn packs(&self) -> impl Iterator<Item = ObjectId> + Send {
        self.bitmaps.live.iter().flat_map(|&(word, bits)| {
            let set = (0..WORD_IDS).filter(move |bit| bits >> bit & 1 != 0);
            set.map(move |bit| ObjectId(word * WORD_IDS + bit))
        })
    }

    pub fn is_lost(&self, pack: ObjectId) -> bool {
        self.bitmaps.lost.contains(&pack)
    }
}

impl<J: Job> Coordinator<J> {
    /// Has each worker make the table of this view from its own replica. A pack that it took for dead would lose its
    /// chunks, so one whose table differs from ours in any way is sent ours (rule 22).
    pub(crate) async fn share_table(&mut self, view: &Arc<View>) -> Result<()> {
        if self.table_at == Some(view.position) {
            return Ok(());
        }
        let (position, view) = (view.position, view.clone());
        let summarise = move || {
            let bitmaps = Bitmaps::of(&view.packs);
            (bitmaps.digest(), bitmaps)
        };
        let (digest, bitmaps) = self.env.compute(summarise).await;
        let has_table = self.perform(&MakeTable { position, digest }).await?;
        if has_table.contains(&false) {
            self.env.step("collect.table_sent").await;
            self.steps_taken += 1;
            let step = bytes::Bytes::from(wire::encode(&TakeTable(bitmaps)));
            let lacking = self.roster.members().zip(has_table).filter(|(_, has_table)| !has_table);
            try_join_all(lacking.map(|(peer, _)| self.perform_on::<TakeTable>(peer, step.clone()))).await?;
        }
        self.table_at = Some(position);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct MakeTable {
    position: Position,
    digest: [u8; 32],
}

impl<J: Job> Step<J> for MakeTable {
    const NAME: &'static str = "list the packs";
    type Report = bool;

    async fn run(self, share: Arc<Share<J>>) -> Result<bool> {
        share.replica.reach(self.position).await;
        let make = move |share: &Share<J>| {
            let bitmaps = share.replica.views().packs_at(self.position).map(|packs| Bitmaps::of(&packs));
            let table = bitmaps.filter(|bitmaps| bitmaps.digest() == self.digest).map(PackTable::new);
            let has_table = table.is_some();
            *share.table.lock() = table.map(Arc::new);
            Ok(has_table)
        };
        share.compute(make).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct TakeTable(Bitmaps);

impl<J: Job> Step<J> for TakeTable {
    const NAME: &'static str = "take the list of packs";
    type Report = ();

    async fn run(self, share: Arc<Share<J>>) -> Result<()> {
        let table = share.compute(|_| Ok(PackTable::new(self.0))).await?;
        *share.table.lock() = Some(Arc::new(table));
        Ok(())
    }
}

#[test]
fn just_the_live_packs_have_numbers_and_those_are_their_places_in_order() {
    let live = vec![(0, 1 << 63 | 1), (1, 0b110), (1 << 40, u64::MAX)];
    let table = PackTable::new(Bitmaps { live, lost: PackSet::new() });
    assert!(table.packs().map(|pack| table.number(pack)).eq((0..68).map(Some)));
    assert_eq!(
        [1, 63, 64, 65, 128].map(|id| table.number(ObjectId(id))),
        [None, Some(1), None, Some(2), None]
    );
}
