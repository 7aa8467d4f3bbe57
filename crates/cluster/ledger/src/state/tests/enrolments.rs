//! A host is its enrolment, whatever becomes of its name.

use cairn_format::{
    chunk::Chunk,
    keys::{HostKeys, Key, KeyId, Owner},
    snapshot::{Details, Private, Public},
};

use super::*;

const ADMIN: Principal = Principal::Admin;

pub(super) fn principal(host: &Host) -> Principal {
    Principal::Host { id: host.id, credential: host.credential }
}

fn sealed(opened: &Opened, owner: Option<Owner>) -> SnapshotRecord {
    let keys = HostKeys::derive_for(&Key([1; 32]), &opened.host, owner);
    let root = Chunk::tree(&keys, Vec::new(), Default::default()).reference;
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let public = Public { is_numbered: true, ..Public::default() };
    record(opened).with_additions(&keys, &details, &public, &Private::default())
}

impl Bench {
    pub(super) fn credential_for(&mut self, name: &str, key: u8, rotate: bool) -> Host {
        let wanted = NewHost { name: name.into(), key: KeyId::new([key; 16]), rotate, note_key: None };
        let Outcome::Enrolled(mut hosts) = self.admin(Command::EnrolHosts(vec![wanted])) else { panic!() };
        hosts.remove(0)
    }

    fn back_up_naming(&mut self, host: &Host, owner: Option<Owner>) -> Result<SnapshotRecord, ErrorKind> {
        let opened = self.open(principal(host), BACKUP);
        let (mut command, record) = (finish(&opened), sealed(&opened, owner));
        let Command::Finish { snapshot, .. } = &mut command else { panic!() };
        *snapshot = record.clone();
        self.run(principal(host), command).map(|_| record)
    }

    fn end_recovery(mut self) -> Self {
        self.0.recovery = None;
        self
    }

    fn lets_in(&self, host: &Host) -> bool {
        self.0.admit(principal(host)).is_ok() && self.0.has_enrolled(principal(host))
    }
}

#[test]
fn a_record_must_name_its_own_host_and_one_of_its_keys() {
    let mut bench = Bench::small();
    let (web, db) = (bench.credential_for("web", 1, false), bench.credential_for("db", 2, false));
    let own = web.owners().last();
    let with_key_of_db = own.map(|own| Owner { key: db.enrolment.id, ..own });
    for claim in [None, db.owners().last(), with_key_of_db] {
        assert_eq!(bench.back_up_naming(&web, claim), Err(ErrorKind::Denied));
    }
    bench.back_up_naming(&web, own).unwrap();
    // An earlier release would write a credential with the key of the name.
    assert_eq!(bench.run(ADMIN, Command::AddHosts(vec!["web".into()])), Err(ErrorKind::Invalid));
}

#[test]
fn only_a_rotation_or_a_revocation_gives_a_known_host_another_key() {
    let mut bench = Bench::small();
    let first = bench.credential_for("alice", 1, false);
    assert_eq!((principal(&first), &first.enrolment), (ALICE, &Enrolment::default()));
    let rotated = bench.credential_for("alice", 2, true);
    assert_eq!(bench.credential_for("alice", 2, true), rotated);
    assert_eq!(bench.credential_for("alice", 3, false), rotated);
    bench.admin(Command::RevokeHost("alice".into()));
    let readmitted = bench.credential_for("alice", 4, false);
    let keys = Vec::from_iter(readmitted.owners().map(|owner| owner.key.map(|key| key.random[0])));
    assert_eq!(keys, [None, Some(2), Some(4)]);
    assert_eq!([&first, &rotated, &readmitted].map(|host| bench.lets_in(host)), [false, false, true]);
}

#[test]
fn a_merge_keeps_namesakes_apart_and_both_go_on() {
    let mut old = Bench::small();
    let mut recovered = old.successor(7).end_recovery();
    let hosts = [old.credential_for("web", 1, false), recovered.credential_for("web", 2, false)];
    let theirs = old.back_up_naming(&hosts[0], hosts[0].owners().last()).unwrap();
    let mut merged = recovered.successor(8);
    // A recovery may meet one ledger's copy more than once.
    (0..2).for_each(|_| merged.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0)));
    let mut merged = merged.end_recovery();
    assert_eq!(hosts.each_ref().map(|host| merged.0.hosts.label_of(host.id)), ["web-2", "web"]);
    assert_eq!(merged.0.hosts.iter().count(), 4);
    assert_eq!(merged.0.snapshots.get(theirs.id()).unwrap().host, hosts[0].id);
    for host in &hosts {
        assert_eq!(merged.back_up_naming(host, host.owners().last()).unwrap().host, "web");
    }
}

#[test]
fn a_merge_keeps_the_keys_of_both_sides_and_writes_with_that_of_the_credential_which_counts() {
    let mut old = Bench::small();
    let mut recovered = old.successor(7).end_recovery();
    old.credential_for("alice", 1, true);
    let later = recovered.credential_for("alice", 2, true);
    for (base, other) in [(&old, &recovered), (&recovered, &old)] {
        let mut merged = base.successor(8);
        merged.0.inherit(&other.0.remnant(), &other.0.inventory(), Timestamp(0));
        let keys = &merged.0.hosts.get(later.id).unwrap().enrolment.later_keys;
        assert_eq!(*keys, [1, 2].map(|key| KeyId::new([key; 16])));
        assert!(merged.lets_in(&later));
    }
}

#[test]
fn records_alone_bring_back_hosts_with_their_numbers_keys_and_earlier_revocations() {
    let mut lost = Bench::small();
    let mut records = Vec::new();
    let mut enrol = |lost: &mut Bench, name, key, rotate| {
        let host = lost.credential_for(name, key, rotate);
        records.push((host.id, lost.back_up_naming(&host, host.owners().last()).unwrap()));
        host
    };
    let (leaked, rotated) = (enrol(&mut lost, "web", 1, false), enrol(&mut lost, "web", 2, true));
    let (alice, former) = (enrol(&mut lost, "alice", 3, false), enrol(&mut lost, "db", 4, false));
    lost.admin(Command::RemoveHost("db".into()));
    let newcomer = enrol(&mut lost, "db", 5, false);
    assert_ne!(former.id, newcomer.id);

    lost.0.hosts = Hosts::default();
    let mut new = lost.successor(7);
    for (host, record) in &records {
        assert_eq!(new.0.recall_host(record), Some(*host));
    }
    assert_eq!(
        [&leaked, &rotated, &alice, &newcomer].map(|host| new.lets_in(host)),
        [false, true, true, true]
    );
    assert_eq!(new.0.hosts.get(rotated.id).unwrap().enrolment, rotated.enrolment);
}

#[test]
fn a_record_that_names_no_key_never_goes_to_a_host_with_a_key_of_its_own() {
    let mut bench = Bench::small();
    let (opened, _) = bench.back_up(ALICE);
    bench.admin(Command::RemoveHost("alice".into()));
    let newcomer = bench.credential_for("alice", 1, false);
    assert_eq!(bench.0.recall_host(&record(&opened)), Some(ALICE.host()));

    bench.admin(Command::Undelete(vec![record(&opened).id()]));
    assert_eq!([ALICE.host(), newcomer.id].map(|id| bench.0.hosts.label_of(id)), ["alice-2", "alice"]);
    // An earlier release would derive its key from the label.
    assert_eq!(bench.run(ADMIN, Command::AddHosts(vec!["alice-2".into()])), Err(ErrorKind::Invalid));
}

#[test]
fn a_fill_keeps_each_rows_host_whatever_its_writer() {
    // The name is reused at level 4 on one side of a split, while the other side, whose writers are higher, goes on.
    let mut old = Bench::small();
    old.0.map.level = Level::FOURTH;
    let mut recovered = old.successor(7).end_recovery();
    let record = record(&recovered.back_up(ALICE).0);
    old.admin(Command::RemoveHost("alice".into()));
    old.admin(Command::AddHosts(vec!["alice".into()]));
    let mut merged = recovered.successor(8);
    merged.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0));
    let remnant = merged.0.remnant();
    assert_eq!(remnant.owner_of(ALICE.host(), &record), ALICE.host());

    let mut new = Bench(Bench::small().0.awaiting_fill(remnant, merged.0.last_writer).unwrap());
    let (opened, id) = (new.open(ADMIN, Role::Maintenance), record.id());
    let row = MirroredSnapshot {
        record,
        object: object(&opened, 0),
        bytes: 0,
        host: ALICE.host(),
        forgotten: None,
    };
    new.admin(Command::FillSnapshots { writer: opened.writer, snapshots: vec![row] });
    assert_eq!(new.0.hosts.label_of(new.0.snapshots.get(id).unwrap().host), "alice (former)");
}

#[test]
fn a_merge_gives_a_former_host_that_one_side_took_back_its_label_there() {
    for is_reused_before_split in [true, false] {
        let mut old = Bench::small();
        let (_, snapshot) = old.back_up(ALICE);
        let mut recovered = old.successor(7).end_recovery();
        old.admin(Command::RemoveHost("alice".into()));
        let newcomer = old.credential_for("alice", 1, false);
        if is_reused_before_split {
            recovered = old.successor(7).end_recovery();
        }
        old.admin(Command::Undelete(vec![snapshot]));
        let returned = old.credential_for("alice-2", 2, false);

        let mut merged = recovered.successor(8);
        merged.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0));
        let mut merged = merged.end_recovery();
        assert_eq!([returned.id, newcomer.id].map(|id| merged.0.hosts.label_of(id)), ["alice-2", "alice"]);
        merged.admin(Command::RevokeHost("alice-2".into()));
        assert_eq!([&returned, &newcomer].map(|host| merged.lets_in(host)), [false, true]);
    }
}

#[test]
fn an_enrollers_certificates_count_only_once_used_and_its_stock_ends_with_a_recovery() {
    let (mut bench, role) = (Bench::small(), cairn_core::OperatorRole::Enrol(0));
    let spec = OperatorSpec { nonce: 1, name: "robot".into(), role, folder: None, valid_for: None };
    let Outcome::Operator(robot @ Principal::Operator { id, .. }) = bench.admin(Command::AddOperator(spec))
    else {
        panic!()
    };
    let wanted = |names: std::ops::Range<u32>, issuer| {
        let key = KeyId { issuer, ..KeyId::new([1; 16]) };
        Command::EnrolHosts(
            names
                .map(|name| NewHost { name: name.to_string(), key, rotate: false, note_key: None })
                .collect(),
        )
    };
    let first =
        Principal::Host { id: bench.0.operators().get(id).unwrap().first_host.unwrap(), credential: 0 };
    bench.credential_for("of-the-admin", 2, false);
    assert!(bench.run(robot, wanted(0..1, 0)).is_err() && bench.run(robot, wanted(0..1001, id)).is_err());
    assert!(!bench.0.has_enrolled(first));
    bench.run(robot, wanted(0..999, id)).unwrap();
    assert!(bench.0.has_enrolled(first));
    let mut successor = bench.successor(2).end_recovery();
    assert!(successor.0.has_enrolled(first) && successor.run(robot, wanted(999..1000, id)).is_err());
    bench.run(robot, wanted(999..1000, id)).unwrap();
}

#[test]
fn an_enrollers_repeat_gets_the_same_host_until_the_admin_has_touched_it() {
    let (mut bench, role) = (Bench::small(), cairn_core::OperatorRole::Enrol(0));
    let spec = OperatorSpec { nonce: 1, name: "robot".into(), role, folder: None, valid_for: None };
    let Outcome::Operator(robot @ Principal::Operator { id, .. }) = bench.admin(Command::AddOperator(spec))
    else {
        panic!()
    };
    let enrol = |bench: &mut Bench, name: &str, random| {
        let key = KeyId { issuer: id, ..KeyId::new([random; 16]) };
        let wanted = NewHost { name: name.into(), key, rotate: false, note_key: None };
        match bench.run(robot, Command::EnrolHosts(vec![wanted])) {
            Ok(Outcome::Enrolled(hosts)) => Some(hosts),
            _ => None,
        }
    };
    for (name, random) in ["revoked", "readmitted", "rotated", "removed"].into_iter().zip(1..) {
        let first = enrol(&mut bench, name, random).unwrap();
        assert_eq!(enrol(&mut bench, name, random), Some(first));
        assert_eq!(enrol(&mut bench, name, 9), None);
        match name {
            "rotated" => _ = bench.credential_for(name, 7, true),
            "removed" => _ = bench.admin(Command::RemoveHost(name.into())),
            _ => _ = bench.admin(Command::RevokeHost(name.into())),
        }
        if name == "readmitted" {
            bench.credential_for(name, 8, false);
        }
        assert_eq!(enrol(&mut bench, name, random), None, "{name}");
    }
}

#[test]
fn a_member_is_shut_out_alone_or_with_its_host_and_no_merge_lets_it_in_again() {
    let mut bench = Bench::small();
    let pool = bench.credential_for("pool", 1, false);
    let [left, right, unknown] = [1, 2, 3].map(|it| HostMember::FIRST_NUMBER + it);
    let admitted = |bench: &Bench| {
        [pool.credential, left, right, unknown]
            .map(|credential| bench.lets_in(&Host { credential, ..pool.clone() }))
    };
    for (name, number) in [("left", left), ("right", right)] {
        bench.admin(Command::AddHostMember { host: "pool".into(), name: name.into(), number });
    }
    let mut apart = bench.successor(7).end_recovery();
    assert_eq!([&bench, &apart].map(admitted), [[true, true, true, false]; 2]);
    bench.admin(Command::RevokeHostMember { host: "pool".into(), name: "left".into() });
    bench.0.include_hosts(apart.0.hosts());
    apart.0.include_hosts(bench.0.hosts());
    assert_eq!([&bench, &apart].map(admitted), [[true, false, true, false]; 2]);
    assert!(bench.0.remnant().has_revoked(Principal::Host { id: pool.id, credential: left }));
    bench.credential_for("pool", 2, true);
    assert_eq!(admitted(&bench), [false; 4]);
}

#[test]
fn an_earlier_release_gives_no_revoked_host_its_leaked_key_again() {
    let mut bench = Bench::small();
    bench.admin(Command::RevokeHost("alice".into()));
    assert_eq!(bench.run(ADMIN, Command::AddHosts(vec!["alice".into()])), Err(ErrorKind::Invalid));
}

#[test]
fn support_pins_no_snapshot_from_before_its_host_joined_the_group() {
    let (mut bench, role) = (Bench::small(), cairn_core::OperatorRole::Support(2));
    let (_, earlier) = bench.back_up(ALICE);
    let key = KeyId { group: 2, ..KeyId::new([1; 16]) };
    bench.admin(Command::EnrolHosts(vec![NewHost {
        name: "alice".into(),
        key,
        rotate: true,
        note_key: None,
    }]));
    let host = bench.0.hosts.named("alice").unwrap().clone();
    let later = bench.back_up_naming(&host, host.owners().last()).unwrap().id();
    bench.admin(Command::AddOperator(OperatorSpec {
        nonce: 1,
        name: "desk".into(),
        role,
        folder: None,
        valid_for: None,
    }));
    let refusals = [earlier, later].map(|id| {
        let open = Command::Open { nonce: id.0, role: Role::Reader { snapshot: Some(id) } };
        bench.run(Principal::Operator { id: 1, role }, open).err()
    });
    assert_eq!(refusals, [Some(ErrorKind::Denied), None]);
}

#[test]
fn readers_leave_a_host_its_places_for_backups() {
    let (mut bench, role) = (Bench::small(), Role::Reader { snapshot: None });
    assert!((5000..7000).any(|nonce| bench.0.open(ALICE, Timestamp(1), nonce, role, None, None).is_err()));
    bench.open(ALICE, BACKUP);
}
