//! When each pack was first seen to hold a chunk that no snapshot needs. Collection erases such chunks by that date.

use cairn_core::{ObjectId, Timestamp, WriterId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{
    packed::{self, Packed},
    table::{Stored, Table},
};

/// For each writer, the sequence numbers of the packs that each round noted. No safety depends on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Garbage(Table<WriterId, Notes>);

type Notes = Vec<(Timestamp, RoaringBitmap)>;

impl Packed for Notes {
    fn pack(&self, out: &mut Vec<u8>) {
        packed::put_masks(out, self.iter().map(|(time, packs)| (time, packs)));
    }

    fn unpack(bytes: &[u8]) -> Self {
        packed::masks(bytes).map(|(time, packs)| (time, packs.to_bitmap())).collect()
    }

    fn is_large(&self) -> bool {
        packed::exceed_masks(self.iter().map(|(_, packs)| packs))
    }
}

super::rows::rows!(Garbage { placement { 1 0: Rows } });

impl Garbage {
    pub fn since(&self, pack: ObjectId) -> Option<Timestamp> {
        let noted = self.0.borrow(&pack.writer())?;
        noted.iter().find(|(_, packs)| packs.contains(pack.sequence())).map(|(time, _)| *time)
    }

    /// The first note of a pack stands.
    pub(super) fn note(&mut self, pack: ObjectId, time: Timestamp) {
        if self.since(pack).is_some() {
            return;
        }
        self.0.update(pack.writer(), |noted| {
            let noted = noted.get_or_insert_default();
            match noted.iter_mut().find(|(other, _)| *other == time) {
                Some((_, packs)) => drop(packs.insert(pack.sequence())),
                None => noted.push((time, [pack.sequence()].into())),
            }
        });
    }

    pub(super) fn table(&mut self) -> &mut dyn Stored {
        &mut self.0
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(ObjectId) -> bool) {
        for (writer, noted) in self.0.clone().range(..) {
            let packs = noted.iter().flat_map(|(_, packs)| packs).map(|n| ObjectId::new(writer, n));
            packs.filter(|&pack| !is_kept(pack)).for_each(|pack| self.remove(pack.writer(), &[pack]));
        }
    }

    /// The packs are all that writer's.
    pub(super) fn remove(&mut self, writer: WriterId, retired: &[ObjectId]) {
        self.0.update(writer, |noted| {
            noted.take_if(|noted| {
                noted.retain_mut(|(_, packs)| {
                    retired.iter().for_each(|pack| _ = packs.remove(pack.sequence()));
                    !packs.is_empty()
                });
                noted.is_empty()
            })
        });
    }
}

#[test]
fn the_first_note_stands_and_nothing_is_left_once_the_packs_are_gone() {
    let (mut garbage, packs) =
        (Garbage::default(), [1, 2].map(|sequence| ObjectId::new(WriterId(7), sequence)));
    garbage.note(packs[0], Timestamp(10));
    packs.iter().for_each(|&pack| garbage.note(pack, Timestamp(20)));
    assert_eq!(packs.map(|pack| garbage.since(pack)), [Some(Timestamp(10)), Some(Timestamp(20))]);
    garbage.remove(WriterId(7), &packs);
    assert_eq!(garbage, Garbage::default());
}
