//! The state's rows, its sums, and what is derived from it.

use super::*;
use crate::state::rows::ROWS_ENCODED;

/// Every command of every test passes through this.
pub(super) fn check_step(before: &Ledger, after: &Ledger) {
    for earlier in [Some(before), None] {
        let mut placement = earlier.unwrap_or(&Ledger::default()).placement();
        placement.change_placement(&after.placement_changes(earlier)).unwrap();
        assert_eq!(placement, after.placement());
    }
    let sums = after.sums(None);
    assert_eq!(after.sums(Some((before, before.sums(None)))), sums);
    assert_eq!(after.placement().sums(None), Sums { catalog: 0, ..sums });
    for snapshot in after.snapshots.iter() {
        let (host, source) = (snapshot.host, snapshot.record.source);
        let last = after.snapshots.series(host, source).max_by_key(|snapshot| snapshot.record.precedence());
        assert_eq!(after.snapshots.last_begun(host, source), last);
    }
}

/// Lists snapshots without the commands, each of which the bench checks at length.
fn with_snapshots(count: u64) -> Bench {
    let mut bench = Bench::small();
    let (opened, id) = bench.back_up(BOB);
    let first = bench.0.snapshots.get(id).unwrap().clone();
    for number in 1000..1000 + count {
        let record = SnapshotRecord { source: SourceId(number), ..record(&opened) };
        let object = ObjectRef { id: ObjectId::new(WriterId(number), 0), ..first.object };
        bench.0.snapshots.list(Snapshot { id: record.id(), record, object, ..first.clone() });
    }
    bench
}

#[test]
fn the_sums_after_a_backup_read_as_few_rows_among_many_snapshots_as_among_few() {
    let rows_read = |count| {
        let mut bench = with_snapshots(count);
        let (before, sums) = (bench.0.clone(), bench.0.sums(None));
        bench.back_up(ALICE);
        ROWS_ENCODED.set(0);
        bench.0.sums(Some((&before, sums)));
        ROWS_ENCODED.get()
    };
    assert_eq!(rows_read(500), rows_read(1));
}

#[test]
fn a_wrong_row_changes_the_sum_of_its_own_half() {
    let ledger = with_snapshots(3).0;
    let (sums, snapshot) = (ledger.sums(None), ledger.snapshots.iter().next().unwrap());
    let differing = |damage: &dyn Fn(&mut Ledger)| {
        let mut damaged = ledger.clone();
        damage(&mut damaged);
        let theirs = damaged.sums(Some((&ledger, sums)));
        (theirs.placement != sums.placement, theirs.catalog != sums.catalog)
    };
    assert_eq!(
        differing(&|ledger| ledger.snapshots.records.remove(snapshot.object, snapshot.id)),
        (true, false)
    );
    assert_eq!(differing(&|ledger| drop(ledger.snapshots.unlist(snapshot.id))), (false, true));
}

#[test]
fn damaged_rows_cause_no_panic() {
    let rows = with_snapshots(1).0.placement_changes(None);
    let mut refused = 0;
    for at in 0..rows.len() {
        let mut flipped = rows.clone();
        flipped[at] ^= 0x55;
        for damaged in [&flipped, &rows[..at]] {
            refused += usize::from(Ledger::default().placement().change_placement(damaged).is_err());
        }
    }
    assert!(refused > rows.len());
}
