//! Many packs' ids in little space.

use cairn_core::ObjectId;
use serde::{Deserialize, Serialize};

/// Each id as its distance from the one before. Packs that go together were mostly written together, so an id takes a
/// byte or two, where it would take seven by itself. The order is kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackList(Vec<i64>);

impl PackList {
    pub fn iter(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().scan(0u64, |id, &distance| {
            *id = id.wrapping_add_signed(distance);
            Some(ObjectId(*id))
        })
    }
}

impl FromIterator<ObjectId> for PackList {
    fn from_iter<I: IntoIterator<Item = ObjectId>>(packs: I) -> Self {
        let distance =
            |last: &mut u64, ObjectId(id)| Some(id.wrapping_sub(std::mem::replace(last, id)) as i64);
        Self(packs.into_iter().scan(0, distance).collect())
    }
}

#[test]
fn a_list_keeps_its_order_and_a_nights_victims_take_under_two_bytes_each() {
    use cairn_core::{WriterId, envelope};
    let odd = [5, u64::MAX, 0, 1 << 63, 5].map(ObjectId);
    assert!(PackList::from_iter(odd).iter().eq(odd));
    let of_writer = |writer| (0..200).step_by(20).map(move |n| ObjectId::new(WriterId(writer), n));
    let victims: PackList = (1_000_000..1_001_000).flat_map(of_writer).collect();
    assert!(envelope::encode(&victims).len() < 2 * 10_000);
}
