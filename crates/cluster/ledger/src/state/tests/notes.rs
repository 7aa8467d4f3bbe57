//! What a successor knows if it has only the nodes' notes and the objects on their disks.

use std::time::Duration;

use super::{erasure::revision_of, *};

const ADMIN: Principal = Principal::Admin;
const DAY: Duration = Duration::from_hours(24);

impl Bench {
    /// The disks have these packs, every record that is kept, and the `leftovers`.
    pub(super) fn recovered_from_notes(
        &self,
        packs: Vec<ObjectRef>,
        leftovers: &[(SnapshotRecord, ObjectRef)],
    ) -> Self {
        let (map, tombstones) = (self.0.map().clone(), self.0.tombstones());
        let mut remnant =
            Remnant { map, tombstones, hosts: self.0.hosts.without_jobs(), ..Remnant::default() };
        remnant.replace_protections(self.0.protections());
        let halted = Ledger::succeeding(remnant, &Inventory::default(), self.0.last_writer).unwrap();
        let mut new =
            Self(Ledger::succeeding(halted.remnant(), &halted.inventory(), self.0.last_writer).unwrap());
        let kept = self.0.snapshots.kept().map(|it| (it.record.clone(), it.object));
        let snapshots = kept.chain(leftovers.to_vec()).map(|(record, object)| (record, object, 0)).collect();
        let (writer, batch) =
            (new.open(ADMIN, Role::Maintenance).writer, Batch { packs, segments: Vec::new() });
        new.admin(Command::Adopt {
            writer,
            adoption: Adoption { batch, snapshots, first: ObjectId(0), next: None },
        });
        new
    }
}

#[test]
fn a_revision_that_was_never_committed_is_not_adopted() {
    let mut old = Bench::small();
    let [done, undone] = [ALICE, BOB].map(|host| old.back_up(host).1);
    let Command::Revise(mut first) = old.prepare_revision(done, done) else { unreachable!() };
    first.is_last = false;
    let (writer, object) = (first.writer, first.snapshots[0].object);
    let stray = revision_of(&old.0.snapshots.get(undone).unwrap().record, undone, writer);
    old.admin(Command::Revise(first));
    old.admin(Command::Close(writer));
    let new = old
        .recovered_from_notes(Vec::new(), &[(stray, ObjectRef { id: ObjectId::new(writer, 1), ..object })]);
    assert_eq!(
        [done, undone].map(|id| new.0.snapshots.get(id).unwrap().record.revised_by()),
        [Some(writer), None]
    );
}

#[test]
fn a_rejected_pack_is_not_offered_again_even_once_it_is_retired() {
    let mut old = Bench::small();
    let packs = [ALICE, BOB].map(|host| object(&old.back_up(host).0, 0));
    old.admin(Command::Reject(vec![packs[0].id]));
    for _ in 0..2 {
        let new = old.recovered_from_notes(packs.into(), &[]);
        assert_eq!(packs.map(|pack| new.0.packs.is_offered(pack.id)), [false, true]);
        old.0.packs.retire(packs[0].id.writer(), &[packs[0].id]);
    }
}

#[test]
fn a_snapshot_keeps_the_longer_lock_that_it_was_forgotten_under() {
    let mut old = Bench::small();
    let [locked, free] = [ALICE, BOB].map(|host| old.back_up(host).1);
    old.admin(Command::SetLock(DAY * 14));
    old.admin(Command::SetLock(Duration::ZERO));
    old.0.age = old.0.age.after(DAY * 13);
    old.admin(Command::Forget(vec![locked]));
    old.0.age = old.0.age.after(DAY * 2);
    let mut new = old.recovered_from_notes(Vec::new(), &[]);
    new.admin(Command::Forget(vec![locked, free]));
    assert_eq!(Vec::from_iter(new.0.discardable(Duration::ZERO)), [free]);
    new.0.age = new.0.age.after(DAY * 12);
    new.purge();
    assert!(new.0.snapshots.trash.len() == 0 && new.0.kept_locks.undeleted.is_empty());
}

#[test]
fn a_purged_pack_that_a_returning_node_brings_is_not_charged() {
    let mut old = Bench::small();
    let opened = old.back_up(ALICE).0;
    let mut new = Bench(Ledger::succeeding(old.0.remnant(), &old.0.inventory(), old.0.last_writer).unwrap());
    let writer = new.open(ADMIN, Role::Maintenance).writer;
    let batch = Batch { packs: vec![object(&opened, 0), object(&opened, 7)], segments: Vec::new() };
    let adoption = Adoption { batch, snapshots: Vec::new(), first: ObjectId(0), next: None };
    new.admin(Command::Adopt { writer, adoption });
    assert_eq!(new.0.charges.of(ALICE.host()), old.0.charges.of(ALICE.host()));
}

#[test]
fn locks_and_rejections_from_before_level_6_are_noted_once_it_is_reached() {
    let mut old = Bench::small();
    (old.0.map.level, old.0.map.client_level) = (Level::FIFTH, Level::FIFTH);
    let [(opened, locked), (_, free)] = [ALICE, BOB].map(|host| old.back_up(host));
    let pack = object(&opened, 0);
    old.admin(Command::Reject(vec![pack.id]));
    old.admin(Command::SetLock(DAY * 14));
    old.admin(Command::SetLock(Duration::ZERO));
    old.0.age = old.0.age.after(DAY * 13);
    old.admin(Command::Forget(vec![locked]));
    old.admin(Command::RaiseLevel { level: Level::SIXTH, client_level: Level::SIXTH });
    old.0.age = old.0.age.after(DAY * 2);
    let mut new = old.recovered_from_notes(vec![pack], &[]);
    new.admin(Command::Forget(vec![locked, free]));
    let discardable = Vec::from_iter(new.0.discardable(Duration::ZERO));
    assert_eq!((discardable, new.0.packs.is_offered(pack.id)), (vec![free], false));
}
