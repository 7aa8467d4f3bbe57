//! Which chunks must leave the victims. Members join their marks against the index, and send each move to the
//! member that empties that victim.

use std::sync::Arc;

use cairn_core::{ChunkId, Entry, ObjectId, Result};
use cairn_ledger::View;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::copies::{Fate, Standing, fates};
use crate::{
    crew::{FlatPlace, Parcel, Share, Slice, Step, for_each_slice},
    sorter::Record,
};

/// One marked copy in a victim, and its fate. Moves sort into the order in which they are carried out.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, FromBytes, IntoBytes, Immutable,
)]
#[repr(C)]
pub struct Move {
    /// The victim's rank in its batch, and then the offset in it.
    order: u64,
    chunk: [u8; 32],
    from: FlatPlace,
    fate: u64,
    other: FlatPlace,
}

impl Record for Move {
    fn key(&self) -> u64 {
        self.order
    }
}

impl Move {
    fn new(rank: u32, entry: &Entry, fate: Fate) -> Self {
        let (fate, other) = match fate {
            Fate::Keep => (0, entry.place),
            Fate::DuplicateOf(other) => (1, other),
            Fate::ReplacedBy(other) => (2, other),
            Fate::Irreplaceable => (3, entry.place),
        };
        let order = u64::from(rank) << 32 | u64::from(entry.place.offset);
        Self { order, chunk: entry.chunk.0, from: entry.place.into(), fate, other: other.into() }
    }

    pub fn entry(&self) -> Entry {
        Entry { chunk: ChunkId(self.chunk), place: self.from.into() }
    }

    pub fn fate(&self) -> Fate {
        match self.fate {
            0 => Fate::Keep,
            1 => Fate::DuplicateOf(self.other.into()),
            2 => Fate::ReplacedBy(self.other.into()),
            _ => Fate::Irreplaceable,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    AllMarks,
    /// Only the chunks first marked since the last plan, which dealt with the others.
    NewMarks,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub view: Arc<View>,
    /// In the order to copy them in, each with the member that empties it.
    pub victims: Vec<(ObjectId, usize)>,
    pub scope: Scope,
}

impl Step for Plan {
    const METHOD: &'static str = "collect.plan";
    type Report = ();

    async fn run(self, share: Arc<Share>) -> Result<()> {
        let Self { view, victims, scope } = self;
        if scope == Scope::AllMarks {
            share.compute(Share::absorb_new_marks).await?;
        }
        let has_marks = share.compute(move |share| {
            let mut marks =
                if scope == Scope::AllMarks { share.marks.write() } else { share.new_marks.write() };
            marks.sort();
            !marks.is_empty()
        });
        if !has_marks.await {
            return Ok(());
        }
        let victims: FxHashMap<_, _> =
            (0..).zip(victims).map(|(rank, (pack, member))| (pack, (rank, member))).collect();
        let lost = view.packs.lost().clone();
        let plan = move |share: &Share, slice: Slice, parcels: &mut [Parcel]| {
            let mut marks = slice.marks_in(&share.marks.read())?;
            if scope == Scope::NewMarks {
                let old = std::mem::replace(&mut marks, slice.marks_in(&share.new_marks.read())?);
                marks.retain(|mark| old.binary_search(mark).is_err());
            }
            let standing = |pack| match pack {
                _ if lost.contains(&pack) => Standing::Lost,
                _ if victims.contains_key(&pack) => Standing::Victim,
                _ => Standing::Offered,
            };
            for (entry, fate) in slice.marked(&marks).flat_map(|copies| fates(copies, standing)) {
                if let Some(&(rank, member)) = victims.get(&entry.place.pack.id) {
                    parcels[member].moves.push(Move::new(rank, entry, fate));
                }
            }
            Ok(())
        };
        for_each_slice(&share, view, plan).await?;
        share.compute(Share::absorb_new_marks).await
    }
}
