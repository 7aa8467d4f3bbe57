//! A host whose members share many guests.

use cairn_format::{series::JobMark, snapshot::Public};

use super::{
    jobs::{apply, sealed_with},
    *,
};
use crate::queries::{ListSnapshots, Only, Query};

const POOL: HostId = HostId(1);
const JOB: SourceId = SourceId(1 << 60);

fn at_level(level: Level) -> Ledger {
    let mut ledger = Bench::small().0;
    (ledger.map.level, ledger.map.client_level) = (level, level);
    ledger
}

fn as_admin(ledger: &mut Ledger, command: Command) {
    ledger
        .apply(Position(ledger.position.0 + 1), Proposal::new(Principal::Admin, Timestamp(0), command))
        .unwrap();
}

fn add_member(ledger: &mut Ledger, name: &str, number: u32) {
    let number = HostMember::FIRST_NUMBER + number;
    as_admin(ledger, Command::AddHostMember { host: "alice".into(), name: name.into(), number });
}

/// Its record is padded with `padding` bytes.
fn save(
    ledger: &mut Ledger,
    source: u64,
    subject: Option<u64>,
    padding: usize,
) -> Result<SnapshotId, ErrorKind> {
    let (source, intent) =
        (SourceId(source), Intent { name: Some(JOB), record_bytes: padding as u64, ..Intent::default() });
    let Outcome::Opened(opened) =
        apply(ledger, 0, Command::OpenBackup { nonce: ledger.position.0, source, intent })?
    else {
        panic!()
    };
    let mut command = finish(&opened);
    let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
    let public =
        Public { job: subject.map(|subject| JobMark { name: Some(JOB), subject }), ..Public::default() };
    (snapshot.source, snapshot.sealed) =
        (source, [&sealed_with(&public)[..], &vec![0; padding]].concat().into());
    let id = snapshot.id();
    apply(ledger, 0, command).map(|_| id)
}

#[test]
fn each_member_gives_its_pool_room_for_more_records_from_level_8() {
    for (level, fitting) in [(Level::SEVENTH, 31), (Level::EIGHTH, 95)] {
        let mut ledger = at_level(level);
        // A machine that gets a new credential counts once, and one that has gone still counts.
        (0..2).for_each(|number| add_member(&mut ledger, "hv1", number));
        as_admin(&mut ledger, Command::RevokeHostMember { host: "alice".into(), name: "hv1".into() });
        let saved = (0..200).take_while(|&guest| save(&mut ledger, guest, None, 1 << 20).is_ok());
        assert_eq!(saved.count(), fitting);
    }
}

#[test]
fn a_pool_remembers_the_runs_of_more_guests_than_one_machine_may_have() {
    let mut ledger = at_level(Level::EIGHTH);
    add_member(&mut ledger, "hv1", 0);
    for source in (0..4200).map(SourceId) {
        let failure =
            Command::NoteFailure { source, writer: None, label: "guest".into(), reason: "why".into() };
        apply(&mut ledger, 0, failure).unwrap();
    }
    assert_eq!(ledger.hosts.jobs.of_host(POOL).count(), 4200);
}

#[test]
fn a_guest_is_told_only_of_the_series_that_may_be_its_own() {
    let mut ledger = at_level(Level::EIGHTH);
    let saved = [(1, Some(7)), (1, Some(7)), (2, Some(8)), (3, Some(7)), (4, None)];
    let ids = saved.map(|(source, subject)| save(&mut ledger, source, subject, 0).unwrap());
    let listed = |only| {
        let page = ListSnapshots { host: None, ids: SnapshotId(0)..=SnapshotId(u64::MAX), only }
            .answer(&ledger, ALICE);
        let listed = Vec::from_iter(page.unwrap().snapshots.into_iter().map(|(snapshot, _)| snapshot.id));
        ids.map(|id| listed.contains(&id))
    };
    assert_eq!(listed(None), [true; 5]);
    assert_eq!(listed(Some(Only::Subject(7))), [true, true, false, true, true]);
    assert_eq!(listed(Some(Only::Series(SourceId(2)))), [false, false, true, false, false]);
}
