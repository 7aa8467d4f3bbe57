//! The open bugs of a cluster that is held at level 5, whose log is frozen.

use std::time::Duration;

use super::{erasure::revision_of, *};

const DAY: Duration = Duration::from_hours(24);

fn at_level_5() -> Bench {
    let mut bench = Bench::small();
    (bench.0.map.level, bench.0.map.client_level) = (Level::FIFTH, Level::FIFTH);
    bench
}

#[test]
#[should_panic(expected = "the killed erasure counts")]
fn at_level_5_a_revision_that_was_never_committed_is_not_adopted() {
    let mut old = at_level_5();
    let id = old.back_up(ALICE).1;
    let Command::Revise(killed) = old.prepare_revision(id, id) else { unreachable!() };
    let stray = revision_of(&old.0.snapshots.get(id).unwrap().record, id, killed.writer);
    old.admin(Command::Close(killed.writer));
    let new = old.recovered_from_notes(Vec::new(), &[(stray, killed.snapshots[0].object)]);
    assert!(new.0.snapshots.get(id).unwrap().record.revised_by().is_none(), "the killed erasure counts");
}

#[test]
#[should_panic(expected = "the rejected pack is offered")]
fn at_level_5_a_rejected_pack_is_not_offered_again() {
    let mut old = at_level_5();
    let pack = object(&old.back_up(ALICE).0, 0);
    old.admin(Command::Reject(vec![pack.id]));
    let new = old.recovered_from_notes(vec![pack], &[]);
    assert!(!new.0.packs.is_offered(pack.id), "the rejected pack is offered");
}

#[test]
#[should_panic(expected = "the lock is cut short")]
fn at_level_5_a_snapshot_keeps_the_longer_lock_that_it_was_forgotten_under() {
    let mut old = at_level_5();
    let id = old.back_up(ALICE).1;
    old.admin(Command::SetLock(DAY * 14));
    old.admin(Command::SetLock(Duration::ZERO));
    old.0.age = old.0.age.after(DAY * 13);
    old.admin(Command::Forget(vec![id]));
    old.0.age = old.0.age.after(DAY * 2);
    let mut new = old.recovered_from_notes(Vec::new(), &[]);
    new.admin(Command::Forget(vec![id]));
    assert!(new.0.discardable(Duration::ZERO).next().is_none(), "the lock is cut short");
}

#[test]
#[should_panic(expected = "the leaked key is let in again")]
fn at_level_5_an_earlier_release_gives_no_revoked_host_its_leaked_key_again() {
    let mut bench = at_level_5();
    bench.admin(Command::RevokeHost("alice".into()));
    let added = bench.run(Principal::Admin, Command::AddHosts(vec!["alice".into()]));
    assert!(added.is_err(), "the leaked key is let in again");
}

#[test]
#[should_panic(expected = "the flood has pushed Ann's read out")]
fn at_level_5_a_persons_listings_push_out_no_other_reads() {
    let (mut audit, path) = (Audit::default(), bytes::Bytes::from(vec![0; 10_000]));
    let read_by = |person: &str| {
        let (person, action, path) = (person.into(), "browse".into(), path.clone());
        let command = Command::NoteAccess { person, action, snapshot: None, path };
        Event { position: Position(1), time: Timestamp(1), command, snapshots: None }
    };
    for person in ["ann"].into_iter().chain(["bob"; 1000]) {
        audit.add(&Actor::Admin, read_by(person), Level::FIFTH);
    }
    assert!(
        audit.trails[&Actor::Admin].events.contains(&read_by("ann")),
        "the flood has pushed Ann's read out"
    );
}
