use std::collections::BTreeSet;

use cairn_core::{ErrorKind, GroupId, Place, WriterId};
use proptest::{collection::vec, prelude::*, sample::Index};

use super::*;

/// The `number`th of a series of realistic entries, 120 to a pack.
pub fn numbered(number: u32) -> Entry {
    let id = ObjectId::new(WriterId(7 + u64::from(number / 12_000)), number / 120 % 100);
    let pack = ObjectRef { id, group: GroupId(3), len: (8 << 20) + number / 120 };
    let place = Place { pack, offset: number % 120 * 67_000, len: 30_000 + number % 50_000 };
    Entry { chunk: ChunkId(blake3::hash(&number.to_le_bytes()).into()), place }
}

pub fn set_of(entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
    let mut entries = entries.into_iter().collect();
    normalise(&mut entries);
    entries
}

pub fn stored(entries: &[Entry], range: IdRange, level: u8) -> (SegmentRef, Vec<u8>) {
    let draft = Draft::new(entries, range);
    let id = ObjectId::new(WriterId(7), 99);
    let object = ObjectRef { id, group: GroupId(1), len: draft.len() as u32 };
    (draft.reference(object, level), draft.encode(id).concat())
}

/// Entries with every field at any value, mixed with ones that repeat and ones that share a chunk.
fn any_set() -> impl Strategy<Value = Vec<Entry>> {
    let wild = any::<([u8; 32], u64, [u32; 4])>().prop_map(|(id, pack, [group, pack_len, offset, len])| {
        let pack = ObjectRef { id: ObjectId(pack), group: GroupId(group), len: pack_len };
        Entry { chunk: ChunkId(id), place: Place { pack, offset, len } }
    });
    let common = (0..40u32, 0..3u32).prop_map(|(a, b)| Entry { place: numbered(b).place, ..numbered(a) });
    vec(prop_oneof![wild, common], 0..150).prop_map(set_of)
}

/// The union as consolidation makes it: from stored bytes to stored bytes.
fn union(a: &(SegmentRef, Vec<u8>), b: &(SegmentRef, Vec<u8>)) -> (SegmentRef, Vec<u8>) {
    let entries = [a, b].into_iter().flat_map(|(segment, bytes)| decode(segment, bytes).unwrap());
    stored(&set_of(entries), IdRange::ALL, 1)
}

proptest! {
    #[test]
    fn union_is_commutative_associative_and_idempotent(sets in [any_set(), any_set(), any_set()]) {
        let [a, b, c] = sets.each_ref().map(|set| stored(set, IdRange::ALL, 1));
        assert_eq!(union(&a, &b), union(&b, &a));
        assert_eq!(union(&union(&a, &b), &c), union(&a, &union(&b, &c)));
        assert_eq!(union(&a, &a), a);
        let (segment, bytes) = union(&a, &b);
        let expected: BTreeSet<_> = sets[0].iter().chain(&sets[1]).copied().collect();
        assert_eq!(decode(&segment, &bytes).unwrap(), Vec::from_iter(expected));
    }

    #[test]
    fn any_changed_or_missing_byte_is_refused(set in any_set(), at: Index, flip in 1u8..) {
        let (segment, mut bytes) = stored(&set, IdRange::ALL, 0);
        let at = at.index(bytes.len());
        assert!(decode(&segment, &bytes[..at]).unwrap_err().is(ErrorKind::Corrupt));
        bytes[at] ^= flip;
        assert!(decode(&segment, &bytes).unwrap_err().is(ErrorKind::Corrupt));
        let by_blocks = Header::decode(&segment, &bytes).and_then(|header| read(&header, &bytes, IdRange::ALL));
        assert!(by_blocks.unwrap_err().is(ErrorKind::Corrupt));
    }

    /// A host can give any header a right checksum and name.
    #[test]
    fn a_made_up_header_never_panics(set in any_set(), at: Index, value: u8) {
        let (mut segment, mut bytes) = stored(&set, IdRange::ALL, 0);
        let sum_at = Header::len(segment.entries) as usize - 4;
        bytes[at.index(sum_at)] = value;
        let sum = cairn_core::envelope::checksum(&bytes[..sum_at]);
        bytes[sum_at..sum_at + 4].copy_from_slice(&sum.to_le_bytes());
        segment.hash = blake3::hash(&bytes[..sum_at + 4]).into();
        if let Ok(entries) = decode(&segment, &bytes) {
            assert!(entries.iter().map(|entry| entry.chunk).eq(set.iter().map(|entry| entry.chunk)));
        }
    }

    #[test]
    fn a_range_is_read_from_its_own_blocks(count in 0..6000u32, outer in 0..3u8, inner in 0..12u8, id: [u8; 32]) {
        let (outer, inner) = (IdRange::of(&ChunkId(id), outer), IdRange::of(&ChunkId(id), inner));
        let all = set_of((0..count).map(numbered));
        let (segment, bytes) = stored(within(&all, outer), outer, 1);
        let read = read(&Header::decode(&segment, &bytes).unwrap(), &bytes, inner).unwrap();
        let expected: Vec<_> = all.into_iter().filter(|e| outer.contains(&e.chunk) && inner.contains(&e.chunk)).collect();
        assert_eq!(within(&read, inner), expected);
        assert!(read.len() < expected.len() + 800);
    }
}

fn read(header: &Header, bytes: &[u8], range: IdRange) -> Result<Vec<Entry>> {
    let (blocks, body) = (header.blocks_of(range), &bytes[Header::len(header.layout.entries) as usize..]);
    let (heads, tails) = (header.layout.heads(blocks.clone()), header.layout.tails(blocks.clone()));
    header.layout.decode(blocks, &body[heads], &body[tails])
}

#[test]
fn entries_out_of_order_or_out_of_range_are_refused() {
    let set = set_of((0..100).map(numbered));
    let reversed: Vec<_> = set.iter().rev().copied().collect();
    for (segment, bytes) in
        [stored(&reversed, IdRange::ALL, 0), stored(&set, IdRange { bits: 1, index: 0 }, 0)]
    {
        assert!(decode(&segment, &bytes).unwrap_err().is(ErrorKind::Corrupt));
    }
}

#[test]
fn the_widest_full_segment_fits_an_object() {
    let layout = Layout::widest(MAX_SEGMENT_ENTRIES as u32);
    assert!(
        Header::len(layout.entries) as usize + layout.body_bytes() <= cairn_store_client::MAX_OBJECT_BYTES
    );
}

#[test]
fn ids_that_share_a_prefix_are_still_cut_into_segments() {
    let template = numbered(0);
    let crowded = (0..=MAX_SEGMENT_ENTRIES as u32)
        .map(|offset| Entry { place: Place { offset, ..template.place }, ..template });
    let set = set_of(crowded.chain((1..100).map(numbered)));
    let drafts = Draft::cut(&set, IdRange::ALL);
    assert!(drafts.iter().flat_map(|draft| draft.read_back().unwrap()).eq(set));
}

#[test]
fn version_1_keeps_its_bytes() {
    let (segment, bytes) = stored(&set_of((0..1000).map(numbered)), IdRange::ALL, 0);
    assert_eq!((bytes.len(), &blake3::Hash::from(segment.hash).to_hex()[..16]), (37_501, "f33ae0ef1d004194"));
}
