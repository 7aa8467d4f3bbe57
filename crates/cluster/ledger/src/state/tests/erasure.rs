//! Revisions, and the former versions that they leave in the trash.

use std::time::Duration;

use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    revision::Revision,
    snapshot::{Details, Public},
};

use super::*;

const ADMIN: Principal = Principal::Admin;
const KEY: Key = Key([1; 32]);

pub(super) fn revision_of(record: &SnapshotRecord, of: SnapshotId, writer: WriterId) -> SnapshotRecord {
    let keys = HostKeys::derive(&KEY, &record.host);
    let root = ChunkRef::of_data(&keys, &writer.0.to_le_bytes());
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let revision = Some(Revision::new(&KEY, of, writer, root.id));
    let public = Public { revision, is_numbered: true, ..Public::default() };
    SnapshotRecord { root: root.id, ..record.clone() }.with_additions(
        &keys,
        &details,
        &public,
        &Default::default(),
    )
}

impl Bench {
    /// Opens an erasure's writer, and returns the command that would end it.
    pub(super) fn prepare_revision(&mut self, id: SnapshotId, made_from: SnapshotId) -> Command {
        let opened = self.open(ADMIN, Role::Backup { source: ERASURE_SOURCE });
        let (old, writer) = (&self.0.snapshots.get_kept(id).unwrap().record, opened.writer);
        let (record, object) = (revision_of(old, id, writer), object(&opened, 0));
        let snapshots = vec![RevisedSnapshot { record, object, bytes: 0, replaces: old.digest(), made_from }];
        let checked_loss = opened.last_loss;
        Command::Revise(
            Revisions { writer, snapshots, checked_loss, is_last: true, ..Revisions::default() }.into(),
        )
    }

    pub(super) fn purge(&mut self) {
        self.run(ADMIN, Command::Discard { grace: Duration::ZERO }).unwrap();
    }
}

fn successor_of(remnant: Remnant, inventory: &Inventory) -> Ledger {
    Ledger::succeeding(remnant, inventory, WriterId(100)).unwrap()
}

/// The writer of each listed snapshot's revision, and how much is in the trash.
fn shape(ledger: &Ledger) -> (Vec<Option<WriterId>>, usize) {
    let listed = Vec::from_iter(ledger.snapshots.iter().map(|it| it.record.revised_by()));
    assert_eq!(
        [listed.len(), ledger.snapshots.kept().count()],
        [ledger.snapshots.count(), ledger.records().count()]
    );
    (listed, ledger.snapshots.forgotten().count())
}

#[test]
fn a_revision_counts_only_while_what_it_was_made_from_is_a_root_and_assessed() {
    let mut bench = Bench::small();
    let (first, id) = bench.back_up(ALICE);
    let [erasure, rival] = [(); 2].map(|()| bench.prepare_revision(id, id));
    for _repeat in 0..2 {
        bench.run(ADMIN, erasure.clone()).unwrap();
    }
    assert_eq!(bench.run(ADMIN, rival), Err(ErrorKind::Stale));
    let former = record(&first).former_id();
    assert_eq!(bench.run(ADMIN, Command::Undelete(vec![former])), Err(ErrorKind::NotFound));

    bench.run(NODE, Command::MarkLost(vec![object(&first, 0).id])).unwrap();
    let undo = bench.prepare_revision(id, former);
    assert_eq!([ALICE, NODE].map(|by| bench.run(by, undo.clone()).unwrap_err()), [ErrorKind::Denied; 2]);
    assert_eq!(bench.run(ADMIN, undo.clone()), Err(ErrorKind::Stale));
    bench.run(NODE, Command::Assess { loss: bench.0.last_loss(), damaged: vec![former] }).unwrap();
    let mut too_late = Bench(bench.0.clone());
    too_late.purge();
    assert_eq!(too_late.run(ADMIN, undo.clone()), Err(ErrorKind::Stale));
    bench.run(ADMIN, undo).unwrap();
    assert!(bench.0.snapshots.damaged().contains(&id));
}

#[test]
fn a_host_cannot_pass_its_record_off_as_a_revision() {
    let mut bench = Bench::small();
    let opened = bench.open(BOB, BACKUP);
    let mut command = finish(&opened);
    let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
    *snapshot = revision_of(snapshot, SnapshotId(7), opened.writer);
    assert_eq!([KEY, Key([2; 32])].map(|admin| snapshot.is_forged_revision(&admin)), [false, true]);
    assert_eq!(bench.run(BOB, command), Err(ErrorKind::Denied));
}

#[test]
fn a_successor_lists_the_revision_whichever_copy_it_is_made_from() {
    let mut bench = Bench::small();
    let id = bench.back_up(ALICE).1;
    let (before, erasure) = (bench.0.clone(), bench.prepare_revision(id, id));
    bench.run(ADMIN, erasure).unwrap();
    for in_trash in [1, 0] {
        let expected = (vec![Some(bench.0.last_writer)], in_trash);
        for (base, other) in [(&before, &bench.0), (&bench.0, &before)] {
            let mut successor = successor_of(base.remnant(), &base.inventory());
            successor.inherit(&other.remnant(), &other.inventory(), Timestamp(9));
            assert_eq!(shape(&successor).0, expected.0);
        }
        let (mut remnant, mut inventory) = (bench.0.remnant(), bench.0.inventory());
        inventory.catch_up(&mut remnant, bench.0.inventory_of_placement(), Timestamp(9));
        assert_eq!(shape(&successor_of(remnant, &inventory)), expected);
        bench.purge();
    }
}

#[test]
fn a_fill_keeps_a_lock_that_outlasts_the_policys() {
    let (mut old, day) = (Bench::small(), Duration::from_hours(24));
    let (_, id) = old.back_up(ALICE);
    let record = old.0.snapshots.get(id).unwrap().record.clone();
    old.admin(Command::SetLock(day * 14));
    old.admin(Command::SetLock(Duration::ZERO));
    old.0.age = old.0.age.after(day * 13);
    old.admin(Command::Forget(vec![id]));
    old.0.age = old.0.age.after(day * 2);
    let mut remnant = old.0.remnant();
    old.0.add_locks_of_trash(&mut remnant);
    let mut new = Bench(Bench::small().0.awaiting_fill(remnant, old.0.last_writer).unwrap());
    let (opened, forgotten) = (new.open(ADMIN, Role::Maintenance), Some(Timestamp(0)));
    let row =
        MirroredSnapshot { record, object: object(&opened, 0), bytes: 0, host: ALICE.host(), forgotten };
    new.admin(Command::FillSnapshots { writer: opened.writer, snapshots: vec![row] });
    assert_eq!(
        new.0.snapshots.trash.get(&id).unwrap().locked_until,
        old.0.snapshots.trash.get(&id).unwrap().locked_until
    );
}

#[test]
#[should_panic(expected = "a revision that was never committed passes for the snapshot")]
fn a_host_refuses_another_version_than_the_one_in_force() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    let erasure = bench.prepare_revision(id, id);
    bench.run(ADMIN, erasure).unwrap();
    let listed = bench.0.snapshots.get(id).unwrap().clone();
    listed.check_answers(&(id..=id), None).unwrap();
    let other = Snapshot { record: revision_of(&listed.record, id, WriterId(99)), ..listed };
    assert!(
        other.check_answers(&(id..=id), None).is_err(),
        "a revision that was never committed passes for the snapshot"
    );
}

#[test]
fn a_host_is_told_of_its_own_erasures_and_the_oldest_notices_make_room() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    for number in 0..5 {
        let Command::Revise(mut revisions) = bench.prepare_revision(id, id) else { unreachable!() };
        revisions.paths_for_host = vec![number; 300 << 10].into();
        bench.run(ADMIN, Command::Revise(revisions)).unwrap();
    }
    let told = |host: Principal| Vec::from_iter(bench.0.erasure_notices(host.host()));
    assert_eq!(Vec::from_iter(told(ALICE).iter().map(|notice| notice.paths[0])), [2, 3, 4]);
    assert!(told(ALICE).iter().all(|notice| bench.0.snapshots.get_kept(notice.former).is_some()));
    assert!(told(BOB).is_empty());
}

#[test]
fn an_erasure_is_final_only_when_none_of_its_former_versions_is_left() {
    use crate::queries::Query;

    let mut bench = Bench::small();
    let [held, free] = [(); 2].map(|()| bench.back_up(ALICE).1);
    bench.run(ADMIN, Command::AddHold { name: "case".into(), host: None, snapshots: vec![held] }).unwrap();
    // Only the last batch's notice stays.
    for (id, paths) in [(held, ""), (free, "paths")] {
        let Command::Revise(mut revisions) = bench.prepare_revision(id, id) else { unreachable!() };
        revisions.paths_for_host = paths.into();
        bench.run(ADMIN, Command::Revise(revisions)).unwrap();
    }
    let is_final = |bench: &Bench| crate::versions::ListErasures.answer(&bench.0, ALICE).unwrap()[0].1;
    bench.purge();
    assert!(!is_final(&bench));
    bench.run(ADMIN, Command::ReleaseHold("case".into())).unwrap();
    assert!(!is_final(&bench));
    bench.purge();
    assert!(is_final(&bench));
}
