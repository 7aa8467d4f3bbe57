use std::collections::BTreeSet;

use super::*;

#[test]
fn the_use_of_groups_follows_only_what_changed_and_agrees_with_a_full_pass() {
    let (mut bench, mut used) = (Bench::new(&["a", "b", "c", "d", "e", "f"], "1+2"), GroupUse::default());
    let empty = bench.0.clone();
    let assert_agrees = |ledger: &Ledger, used: &GroupUse| {
        for id in (0..20).map(cairn_core::GroupId) {
            let expected = ledger.packs().writers().filter(|(_, packs)| packs.groups().any(|it| it == id));
            assert!(used.writers_in(&BTreeSet::from([id])).eq(expected.map(|(writer, _)| writer)));
            assert_eq!(ledger.has_data_in(&[id].into(), used), ledger.groups_in_use().any(|it| it == id));
        }
    };
    for _ in 0..10 {
        bench.back_up(ALICE);
        assert_eq!(used.follow(&bench.0), 1);
        assert_agrees(&bench.0, &used);
    }
    assert_eq!(used.follow(&empty), 10);
    assert_agrees(&empty, &used);
}
