//! The snapshots of a database's log stay few without a policy.

use cairn_format::{
    chunk::Chunk,
    keys::{HostKeys, Key},
    series::Comparison,
    snapshot::{Details, Private, Public},
};

use super::*;

const MINUTE_MS: u64 = 60_000;
/// The snapshot of this minute couldn't read its parent.
const ANEW: u64 = 40;

/// The bench's clock is its position, so this moves that on.
fn back_up_at(bench: &mut Bench, minute: u64, is_log: bool) -> SnapshotId {
    bench.0.position = Position(minute * MINUTE_MS);
    let (opened, keys) = (bench.open(ALICE, BACKUP), HostKeys::new(Key([1; 32]), Key([2; 32])));
    let root = Chunk::tree(&keys, Vec::new(), Default::default()).reference;
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let parent = bench.0.snapshots.series(HostId(1), SourceId(1)).next_back();
    let (with, spared) = parent
        .map(|it| (it.record.writer, Vec::from_iter((minute == ANEW).then_some(it.id))))
        .unwrap_or_default();
    let comparison = Some(Comparison { with, spared, ..Comparison::default() });
    let public = Public { is_log, comparison, is_numbered: true, ..Public::default() };
    let mut command = finish(&opened);
    let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
    *snapshot = snapshot.clone().with_additions(&keys, &details, &public, &Private::default());
    let id = snapshot.id();
    bench.run(ALICE, command).unwrap();
    id
}

fn minutes(bench: &Bench) -> Vec<u64> {
    bench.0.snapshots.series(HostId(1), SourceId(1)).map(|it| it.record.time.0 / MINUTE_MS).collect()
}

#[test]
fn only_the_newest_and_the_first_of_each_hour_and_day_stay() {
    let mut bench = Bench::small();
    back_up_at(&mut bench, 1, false);
    let held = [2, 3].map(|minute| back_up_at(&mut bench, minute, true))[1];
    let hold = Command::AddHold { name: "case".into(), host: None, snapshots: vec![held] };
    bench.run(Principal::Admin, hold).unwrap();
    for minute in (10..=130).step_by(10) {
        back_up_at(&mut bench, minute, true);
    }
    assert_eq!(minutes(&bench), [1, 2, 3, 30, 60, 110, 120, 130]);
    assert_eq!(bench.0.snapshots.trash_entries().count(), 0);

    for day in 1..=9 {
        for minute in [0, 1, 60] {
            back_up_at(&mut bench, day * 1440 + minute, true);
        }
    }
    let recent = [3, 4, 5, 6, 7, 8].map(|day| day * 1440).into_iter().chain([12_960, 12_961, 13_020]);
    assert_eq!(minutes(&bench), Vec::from_iter([1, 3].into_iter().chain(recent)));
    assert_eq!(bench.0.snapshots.trash_entries().count(), 4 + 2 + 8);
}
