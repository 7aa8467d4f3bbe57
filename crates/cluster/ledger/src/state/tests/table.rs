//! A table behaves as a plain map does, whatever becomes of its pages.

use std::collections::BTreeMap;

use cairn_core::{Timestamp, envelope};
use proptest::prelude::*;
use roaring::RoaringBitmap;

use crate::state::{
    rows::{self, Comparison, Output, Sums},
    table::{Stored, Table},
};

type Value = Vec<(Timestamp, RoaringBitmap)>;
type Plain = BTreeMap<u8, Value>;

/// Some values are too wide to be packed.
fn steps() -> impl Strategy<Value = Vec<(u8, Option<Value>)>> {
    let sequences = prop_oneof![6 => 70_000..70_040u32, 1 => 68_000..72_000u32];
    let set =
        prop::collection::vec(sequences, 0..4).prop_map(|set| (Timestamp(1), RoaringBitmap::from_iter(set)));
    prop::collection::vec((0..60u8, prop::option::of(prop::collection::vec(set, 0..3))), 0..120)
}

fn take(steps: Vec<(u8, Option<Value>)>, table: &mut Table<u8, Value>, plain: &mut Plain) {
    for (key, value) in steps {
        assert_eq!(table.get(&key).as_ref(), plain.get(&key));
        match value {
            Some(value) => {
                table.insert(key, value.clone());
                plain.insert(key, value);
            }
            None if key % 2 == 0 => assert_eq!(table.remove(&key), plain.remove(&key)),
            None => assert_eq!(table.update(key, Option::take), plain.remove(&key)),
        }
        assert_eq!(table.len(), plain.len());
    }
}

fn sums<T: rows::Rows + Default>(earlier: Option<&T>, later: &T) -> Sums {
    let mut sums = Sums::default();
    Comparison::run(earlier, later, Output::Sums(&mut sums));
    sums
}

proptest! {
    #[test]
    fn a_table_reads_and_differs_as_a_map_does(first in steps(), then in steps(), from in 0..60u8, len in 0..30u8) {
        let (mut table, mut plain) = (Table::default(), Plain::new());
        take(first, &mut table, &mut plain);
        let (old_table, old_plain) = (table.clone(), plain.clone());
        take(then, &mut table, &mut plain);
        prop_assert_eq!(&Plain::from_iter(old_table.range(..)), &old_plain);
        let own = |(key, value): (&u8, &Value)| (*key, value.clone());
        prop_assert!(table.range(from..from + len).eq(plain.range(from..from + len).map(own)));
        prop_assert!(table.range(from..=from + len).rev().eq(plain.range(from..=from + len).rev().map(own)));
        let changed = (0..60).filter(|key| old_plain.get(key) != plain.get(key));
        prop_assert!(old_table.changes_to(&table).map(|(key, ..)| key).eq(changed));
        prop_assert_eq!(sums(Some(&old_table), &table), sums(Some(&old_plain), &plain));
    }

    #[test]
    fn a_table_is_stored_the_same_however_it_came_about(steps in steps()) {
        let (mut table, mut plain) = (Table::default(), Plain::new());
        take(steps, &mut table, &mut plain);
        prop_assert_eq!(envelope::encode(&table), envelope::encode(&plain));
        let decoded: Table<u8, Value> = envelope::decode(&envelope::encode(&plain), "test").unwrap();
        let (mut written, mut again, mut pieces) = (Vec::new(), Vec::new(), Vec::new());
        table.write(&mut written);
        decoded.write(&mut again);
        prop_assert_eq!(&written, &again);
        let (mut read, mut sent) = (Table::<u8, Value>::default(), Table::<u8, Value>::default());
        read.append(&written).unwrap();
        prop_assert!(plain.is_empty() || read.clone().append(&written).is_err(), "keys must rise");
        Comparison::run(None, &table, Output::Pieces(&mut pieces));
        rows::put_all(&mut sent, &pieces).unwrap();
        for other in [decoded, read, sent] {
            prop_assert_eq!(&Plain::from_iter(other.range(..)), &plain);
            prop_assert_eq!(&other, &table);
        }
    }
}
