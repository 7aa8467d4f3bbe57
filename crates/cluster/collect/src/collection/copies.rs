//! What becomes of each copy of one marked chunk (rules 11, 14 and 18). No I/O.

use cairn_core::{Entry, ObjectId, Place};

/// What the ledger says of a copy's pack. The better copy to keep sorts later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Lost,
    Victim,
    Offered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// This copy must stay, or be carried forward.
    Keep,
    /// It may go once the other has been read and found equal. Nodes have no keys, so if the two differ they
    /// can't tell which one a hostile host forged, and both stay.
    DuplicateOf(Place),
    /// It lies in a lost pack, and may go once the other has been read.
    ReplacedBy(Place),
    /// It lies in a lost pack, and so does any other. It is carried forward if it can be read.
    Irreplaceable,
}

/// The fate of each of the `copies` of a marked chunk.
///
/// Among equal standings the newest pack wins, so that duplicates die together in old packs, and a copy that
/// was carried forward wins over its source.
pub fn fates(
    copies: &[Entry],
    standing: impl Fn(ObjectId) -> Standing,
) -> impl Iterator<Item = (&Entry, Fate)> {
    copies.iter().map(move |copy| {
        let is_lost = standing(copy.place.pack.id) == Standing::Lost;
        let rivals = copies.iter().filter(|other| is_lost || other.place.len == copy.place.len);
        let ranked = rivals.map(|other| (standing(other.place.pack.id), other.place));
        let fate = match ranked.max().expect("a copy is its own rival") {
            (Standing::Lost, _) => Fate::Irreplaceable,
            (_, best) if is_lost => Fate::ReplacedBy(best),
            (_, best) if best == copy.place => Fate::Keep,
            (_, best) => Fate::DuplicateOf(best),
        };
        (copy, fate)
    })
}

#[cfg(test)]
mod tests {
    use cairn_core::{ChunkId, GroupId, ObjectRef};

    use super::{Fate::*, Standing::*, *};

    fn copy(standing: Standing, pack: u64, offset: u32, len: u32) -> (Standing, Place) {
        let pack = ObjectRef { id: ObjectId(pack), group: GroupId(0), len: 1000 };
        (standing, Place { pack, offset, len })
    }

    fn fates(all: &[(Standing, Place)]) -> Vec<Fate> {
        let copies: Vec<_> = all.iter().map(|&(_, place)| Entry { chunk: ChunkId([0; 32]), place }).collect();
        let standing = |pack| all.iter().find(|(_, place)| place.pack.id == pack).unwrap().0;
        super::fates(&copies, standing).map(|(_, fate)| fate).collect()
    }

    #[test]
    fn a_pack_that_holds_a_chunk_twice_keeps_one_of_them() {
        let all = [copy(Victim, 1, 0, 10), copy(Victim, 1, 10, 10)];
        assert_eq!(fates(&all), [DuplicateOf(all[1].1), Keep]);
    }

    #[test]
    fn an_offered_copy_beats_a_newer_victim_unless_its_bytes_must_differ() {
        let all = [copy(Offered, 1, 0, 10), copy(Victim, 2, 0, 10), copy(Victim, 3, 0, 11)];
        assert_eq!(fates(&all), [Keep, DuplicateOf(all[0].1), Keep]);
    }

    #[test]
    fn a_lost_pack_is_never_counted_as_a_copy() {
        let all = [copy(Victim, 1, 0, 10), copy(Lost, 2, 0, 10)];
        assert_eq!(fates(&all), [Keep, ReplacedBy(all[0].1)]);
        assert_eq!(fates(&[all[1], copy(Lost, 3, 0, 10)]), [Irreplaceable; 2]);
    }
}
