//! What level 4 changed, and what a successor keeps.

use std::time::Duration;

use cairn_core::OperatorRole;

use super::*;

const ADMIN: Principal = Principal::Admin;
const DAY: Duration = Duration::from_secs(86_400);

fn operator(name: &str, role: OperatorRole) -> Command {
    Command::AddOperator(OperatorSpec { nonce: 1, name: name.into(), role, folder: None, valid_for: None })
}

impl Bench {
    pub(super) fn admin(&mut self, command: Command) -> Outcome {
        self.run(ADMIN, command).unwrap()
    }

    fn wait(&mut self, time: Duration) {
        self.0.age = self.0.age.after(time);
    }

    fn enrol(&mut self, name: &str) -> Principal {
        let Outcome::Hosts(hosts) = self.admin(Command::AddHosts(vec![name.into()])) else { panic!() };
        Principal::Host { id: hosts[0].0, credential: hosts[0].1 }
    }

    fn appoint(&mut self, name: &str) -> Principal {
        let Outcome::Operator(operator) = self.admin(operator(name, OperatorRole::Manage)) else { panic!() };
        operator
    }

    /// It has yet to adopt anything.
    pub(super) fn successor(&self, id: u64) -> Self {
        let mut remnant = self.0.remnant();
        remnant.note_inherited();
        remnant.predecessors.insert(std::mem::replace(&mut remnant.map.ledger, LedgerId(id)));
        Self(Ledger::succeeding(remnant, &self.0.inventory(), self.0.last_writer).unwrap())
    }

    fn adopt(&mut self, packs: Vec<ObjectRef>) {
        let writer = self.open(ADMIN, Role::Maintenance).writer;
        let batch = Batch { packs, segments: Vec::new() };
        let adoption = Adoption { batch, snapshots: Vec::new(), first: ObjectId(0), next: None };
        self.admin(Command::Adopt { writer, adoption });
    }
}

#[test]
fn undeleting_and_forgetting_again_keeps_the_longer_lock() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    bench.admin(Command::SetLock(DAY * 14));
    bench.admin(Command::SetLock(Duration::ZERO));
    bench.wait(DAY * 13);
    bench.admin(Command::Forget(vec![id]));
    bench.wait(DAY * 2);
    bench.admin(Command::Undelete(vec![id]));
    bench.admin(Command::Forget(vec![id]));
    bench.wait(DAY * 11);
    assert_eq!(bench.0.discardable(Duration::ZERO).count(), 0);
    bench.wait(DAY);
    assert_eq!(bench.0.discardable(Duration::ZERO).count(), 1);
}

#[test]
fn only_a_reader_that_reads_on_may_pin_what_is_in_the_trash() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    bench.admin(Command::Forget(vec![id]));
    let (open, read_on) = (
        Command::Open { nonce: 77, role: Role::Reader { snapshot: Some(id) } },
        Command::ReadOn { nonce: 78, snapshot: id },
    );
    assert_eq!(bench.run(ALICE, open), Err(ErrorKind::NotFound));
    assert_eq!(bench.run(BOB, read_on.clone()), Err(ErrorKind::NotFound));
    bench.run(ALICE, read_on.clone()).unwrap();
    bench.admin(Command::Discard { grace: Duration::ZERO });
    assert!(bench.0.snapshots.get_kept(id).is_some());
    // What is merely pinned may be half collected.
    assert_eq!(bench.run(ADMIN, read_on), Err(ErrorKind::NotFound));
}

#[test]
fn a_reused_name_has_nothing_of_its_former_host() {
    let mut bench = Bench::small();
    bench.0.map.level = Level::FOURTH;
    let (opened, _) = bench.back_up(ALICE);
    let running = bench.open(ALICE, BACKUP).writer;
    bench.admin(Command::RemoveHost("alice".into()));
    assert!(bench.0.writer(running).unwrap().closed.is_some());
    assert_eq!(
        bench.run(ADMIN, operator("former", OperatorRole::Restore(ALICE.host()))),
        Err(ErrorKind::Invalid)
    );
    bench.admin(Command::SetQuota { host: "alice".into(), bytes: Some(1) });
    bench.admin(Command::Discard { grace: Duration::ZERO });

    let newcomer = bench.enrol("alice");
    assert!(bench.0.charges.of(newcomer.host()) == 0 && bench.0.quota_of(newcomer).is_none());
    assert!(bench.0.admit(ALICE).is_err());
    let usage = crate::queries::Query::answer(&crate::keeping::GetUsage, &bench.0, ADMIN).unwrap();
    let charged = |name| usage.iter().find(|host| host.name == name).map(|host| host.stored_bytes);
    assert_eq!([charged("alice"), charged("alice (former)")], [Some(0), Some(1)]);
    let (own, _) = bench.back_up(newcomer);
    // As a fill from a mirror would find them.
    let hosts = [&opened, &own].map(|opened| bench.0.recall_host(&record(opened)));
    assert_eq!(hosts, [Some(ALICE.host()), Some(newcomer.host())]);
}

#[test]
fn a_victim_that_a_backup_has_pinned_is_not_charged_beside_its_copy() {
    let mut bench = Bench::small();
    let victim = object(&bench.back_up(ALICE).0, 0).id;
    let (reuser, copier) = (bench.open(BOB, BACKUP), bench.open(NODE, Role::Maintenance));
    bench.run(NODE, Command::Charge(vec![(object(&copier, 0).id, ALICE.host(), 1)])).unwrap();
    bench.run(NODE, checkpoint(&copier)).unwrap();
    let (collector, epoch) = bench.condemn(victim);
    let acknowledge = Some(Acknowledgement { epoch, pins: [victim].into() });
    bench
        .run(BOB, Command::Checkpoint { writer: reuser.writer, batch: Batch::default(), acknowledge })
        .unwrap();
    bench.run(NODE, Command::Mark { collector, epoch }).unwrap();
    bench.run(NODE, Command::Retire { collector, epoch, survivors: None }).unwrap();
    assert!(bench.0.packs.is_withdrawn(victim));
    assert_eq!(bench.0.charges.of(ALICE.host()), 1);
}

#[test]
fn a_recovery_charges_nothing_that_was_free_and_spares_the_uploads_that_it_cuts_short() {
    let mut bench = Bench::small();
    let (old, _) = bench.back_up(ALICE);
    // As if it were from before level 3.
    bench.0.charges = Charges::default();
    let running = bench.open(BOB, BACKUP);
    let mut successor = bench.successor(10);
    successor.adopt(vec![object(&old, 0), object(&running, 0)]);
    assert_eq!([ALICE, BOB].map(|host| successor.0.charges.of(host.host())), [0, 1]);
    let is_in_grace =
        |opened: &Opened| successor.0.packs.of_writer(opened.writer).unwrap().salvaged.is_some();
    assert_eq!([&old, &running].map(is_in_grace), [false, true]);
}

#[test]
fn two_successors_of_one_ledger_share_no_numbers_and_no_credentials() {
    let bench = Bench::small();
    let [mut drill, mut real] = [0x1234_5678, 0x2345_6789].map(|id| bench.successor(id));
    let issue = |it: &mut Bench| {
        it.admin(Command::RevokeHost("bob".into()));
        [
            it.enrol("test"),
            super::enrolments::principal(&it.credential_for("bob", 1, false)),
            it.appoint("ann"),
        ]
    };
    let (drills, reals) = (issue(&mut drill), issue(&mut real));
    for peer in drills {
        assert!(
            drill.0.has_enrolled(peer) && !real.0.has_enrolled(peer) && !bench.0.has_enrolled(peer),
            "{peer:?}"
        );
    }
    assert!(reals.into_iter().chain([ALICE]).all(|peer| real.0.has_enrolled(peer)));
    assert_ne!(drill.0.last_writer, real.0.last_writer);
}

#[test]
fn a_successor_at_level_2_gives_no_operators_id_again() {
    let mut bench = Bench::small();
    let mut copy = Bench(bench.0.clone());
    let lost = bench.appoint("ann");
    copy.0.map.level = Level::SECOND;
    let mut successor = copy.successor(10);
    successor.0.map.level = Level::FOURTH;
    assert_ne!(successor.appoint("bob"), lost);
    assert!(!successor.0.has_enrolled(lost));
}

#[test]
fn a_fill_takes_in_what_was_protected_after_the_cluster_was_made_for_it() {
    let mut old = Bench::small();
    let keep_last = |keep_last| Command::SetPolicy(Policy { keep_last, ..Policy::default() });
    old.admin(keep_last(1));
    let ann = old.appoint("ann");
    let mut genesis = Bench::small().0;
    genesis.map.ledger = LedgerId(10);
    let mut new = Bench(genesis.awaiting_fill(old.0.remnant(), old.0.last_writer).unwrap());
    let later = old.enrol("later");
    for command in [
        keep_last(30),
        Command::SetLock(DAY),
        Command::RevokeHost("bob".into()),
        Command::RevokeOperator("ann".into()),
        Command::AddHold { name: "case".into(), host: Some("later".into()), snapshots: Vec::new() },
    ] {
        old.admin(command);
    }
    let inherit = Command::Inherit(old.0.remnant().into());
    new.admin(inherit.clone());
    assert_eq!((new.0.settings().policy.keep_last, new.0.lock.period), (30, DAY));
    assert_eq!(new.0.holds(), old.0.holds());
    assert_eq!([ALICE, later, BOB, ann].map(|peer| new.0.admit(peer).is_ok()), [true, true, false, false]);
    // A fill that is run again undoes nothing that the admin has done since.
    new.admin(Command::ReleaseHold("case".into()));
    new.admin(inherit);
    assert!(new.0.holds().0.is_empty());
}

#[test]
fn a_recovery_does_not_end_over_a_damaged_snapshot_in_the_trash_until_it_is_given_up() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    bench.admin(Command::Forget(vec![id]));
    let mut new = bench.successor(10);
    new.adopt(Vec::new());
    new.run(NODE, Command::Assess { loss: new.0.snapshots.last_loss(), damaged: vec![id] }).unwrap();
    let may_end = |it: &Bench| it.0.check_recovery_may_end().is_ok();
    assert!(!may_end(&new));
    let mut later = Bench(new.0.clone());
    later.wait(DAY);
    assert!(may_end(&later));

    new.admin(Command::Undelete(vec![id]));
    new.admin(Command::Forget(vec![id]));
    assert!(may_end(&new));
    new.admin(Command::AddHold { name: "case".into(), host: Some("alice".into()), snapshots: Vec::new() });
    new.wait(DAY);
    assert!(!may_end(&new));
}

#[test]
fn a_host_refuses_an_earlier_generation_and_keeps_to_the_later_one() {
    let old = Bench::small();
    let new = old.successor(10);
    let seen_of = |it: &Bench| Seen::new(it.0.id(), Position(0), it.0.map.version);
    let seen = seen_of(&new).and(seen_of(&old));
    assert!(seen.check(&old.0).is_err() && seen.check(&new.0).is_ok());
}

#[test]
fn a_host_refuses_a_ledger_that_lacks_its_last_snapshot_however_far_that_has_come() {
    let mut bench = Bench::small();
    let mut image = Bench(bench.0.clone());
    let (mut confirmed, (_, id)) = (Confirmed::default(), bench.back_up(ALICE));
    confirmed.note(bench.0.id(), id);
    (0..5).for_each(|_| _ = image.back_up(BOB));
    assert!(confirmed.check(&image.0).is_err() && confirmed.check(&image.successor(10).0).is_ok());
    for command in [Command::Forget(vec![id]), Command::Discard { grace: Duration::ZERO }] {
        bench.admin(command);
        assert!(confirmed.check(&bench.0).is_ok());
    }
}

#[test]
fn a_node_that_was_drained_stays_refused_by_a_filled_cluster() {
    let mut old = Bench::small();
    old.0.map.nodes[1].state = NodeState::Removed;
    let mut remnant = old.0.remnant();
    // As in a mirror.
    remnant.map.nodes.clear();
    let new = Bench::small().0.awaiting_fill(remnant, old.0.last_writer).unwrap();
    assert!(new.admit(Principal::Node(NodeId(2))).is_err());
    assert_eq!(Vec::from_iter(new.map.members().map(|node| node.id.0)), [3, 4, 5]);
    assert!(new.map.range_servers.iter().flatten().all(|&node| new.map.is_active(node)));
}

#[test]
fn a_reused_name_is_listed_once_and_stays_under_its_hold() {
    let mut bench = Bench::small();
    bench.0.map.level = Level::FOURTH;
    bench.admin(Command::RemoveHost("alice".into()));
    bench.admin(Command::AddHold { name: "case".into(), host: Some("alice".into()), snapshots: Vec::new() });
    let newcomer = bench.enrol("alice");
    let hosts = crate::queries::Query::answer(&crate::queries::ListHosts, &bench.0, ADMIN).unwrap();
    let namesakes = hosts.iter().filter(|host| host.name == "alice").map(|host| host.id);
    assert_eq!(Vec::from_iter(namesakes), [newcomer.host()]);
    let (_, id) = bench.back_up(newcomer);
    assert!(bench.run(ADMIN, Command::Forget(vec![id])).is_err());
}

#[test]
fn a_merge_keeps_what_the_other_side_undeleted_but_not_what_this_side_forgot() {
    let mut old = Bench::small();
    let [undeleted, forgotten] = [ALICE, BOB].map(|host| old.back_up(host).1);
    old.admin(Command::Forget(vec![undeleted]));
    let mut new = old.successor(10);
    new.adopt(Vec::new());
    new.admin(Command::Forget(vec![forgotten]));
    old.admin(Command::Undelete(vec![undeleted]));
    new.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0));
    assert_eq!([undeleted, forgotten].map(|id| new.0.snapshots.get(id).is_some()), [true, false]);
}

#[test]
fn a_merge_loses_no_snapshot_that_one_side_has_purged_and_the_other_lists() {
    let mut old = Bench::small();
    let ids @ [undeleted, listed, trashed] = [ALICE, BOB, ALICE].map(|host| old.back_up(host).1);
    // Both sides know of this undelete, so it doesn't outweigh a later forgetting.
    old.admin(Command::Forget(vec![undeleted, listed, trashed]));
    old.admin(Command::Undelete(vec![listed]));
    let mut new = old.successor(10);
    new.adopt(Vec::new());
    new.admin(Command::Forget(vec![listed]));
    new.admin(Command::Discard { grace: Duration::ZERO });
    old.admin(Command::Undelete(vec![undeleted]));

    let mut lost = old.0.inventory();
    lost.drop_purged(&old.0.remnant(), new.0.id(), &new.0.tombstones(), Timestamp(0));
    let in_trash = BTreeSet::from_iter(lost.trash.iter().map(|old| old.snapshot.id));
    assert_eq!(in_trash, [undeleted, listed].into(), "if only a note is left of the side that purged");

    new.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0));
    let place = |id| (new.0.snapshots.get(id).is_some(), new.0.snapshots.trash.contains_key(&id));
    assert_eq!(ids.map(place), [(true, false), (false, true), (false, false)]);
}

#[test]
fn a_merge_keeps_the_longer_rules_of_a_job_under_its_name_or_its_series() {
    for has_run_before in [false, true] {
        let (mut old, scope) = (Bench::small(), Scope::Job(ALICE.host(), SourceId(1)));
        let keep_last = |scope, keep_last| Command::SetRules {
            scope,
            rules: Some(Rules { keep_last, ..Rules::default() }),
        };
        old.admin(keep_last(Scope::Fleet, 1));
        if has_run_before {
            old.back_up(ALICE);
            old.admin(keep_last(scope, 2));
        }
        let mut new = old.successor(10);
        let intent = Intent { name: Some(SourceId(77)), ..Intent::default() };
        old.run(ALICE, Command::OpenBackup { nonce: 9, source: SourceId(1), intent }).unwrap();
        old.back_up(ALICE);
        old.admin(keep_last(scope, 100));
        new.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0));
        assert_eq!(new.0.retention().rules_for(scope).keep_last, 100);
    }
}

#[test]
fn a_merge_keeps_a_rejected_pack_for_as_long_as_the_other_side_would_have() {
    let mut old = Bench::small();
    let pack = object(&old.back_up(ALICE).0, 0);
    let mut new = old.successor(10);
    new.adopt(vec![pack]);
    new.wait(DAY * 100);
    old.admin(Command::SetLock(DAY * 14));
    old.admin(Command::Reject(vec![pack.id]));
    old.wait(DAY * 4);
    new.0.inherit(&old.0.remnant(), &old.0.inventory(), Timestamp(0));
    new.wait(DAY * 9);
    assert!(new.0.is_kept_by_lock(pack.id));
    new.wait(DAY);
    assert!(!new.0.is_kept_by_lock(pack.id));
}

#[test]
fn a_made_up_length_is_refused_wherever_it_stands() {
    let mut bench = Bench::small();
    bench.back_up(ALICE);
    bench.appoint("ann");
    let (state, remnant) = (
        cairn_core::envelope::encode(&(&bench.0, level4::Additions::of(&bench.0))),
        cairn_env::wire::encode(&bench.0.remnant()),
    );
    let huge = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x3f];
    // In the wire's format a struct says how long it is, so there the bytes are overwritten.
    let forged = |bytes: &[u8], at: usize, over: usize| {
        [&bytes[..at], &huge, bytes.get(at + over..).unwrap_or_default()].concat()
    };
    let of_state = (0..state.len()).filter(|&at| {
        cairn_core::envelope::decode::<(Ledger, level4::Additions)>(&forged(&state, at, 1), "").is_err()
    });
    let of_remnant = (0..remnant.len())
        .filter(|&at| cairn_env::wire::decode::<Remnant>(&forged(&remnant, at, huge.len()), "").is_err());
    assert!(of_state.count() > 0 && of_remnant.count() > 0);
}

#[test]
fn the_end_of_a_log_undeletes_only_the_forgetting_that_it_has_seen() {
    let mut behind = Bench::small();
    let (_, id) = behind.back_up(ALICE);
    let (forget, undelete) = (Command::Forget(vec![id]), Command::Undelete(vec![id]));
    let is_listed = |behind: &Bench, committed: &[&Command], tail: &[&Command]| {
        let mut newest = Bench(behind.0.clone());
        committed.iter().for_each(|&command| _ = newest.admin(command.clone()));
        let entries = (behind.0.position.0 + 1..)
            .zip(tail)
            .map(|(at, &command)| (Position(at), Some(Proposal::new(ADMIN, Timestamp(at), command.clone()))));
        let ((remnant, inventory), mut new) = (behind.0.remnant_after(entries), newest.successor(10));
        new.0.inherit(&remnant, &inventory, Timestamp(0));
        new.0.snapshots.get(id).is_some()
    };
    assert!(is_listed(&behind, &[&forget], &[&forget, &undelete]));
    behind.admin(forget.clone());
    assert!(is_listed(&behind, &[], &[&undelete]));
    // A deposed leader's log, which never had the second forgetting.
    let other = Command::SetLock(Duration::ZERO);
    assert!(!is_listed(&behind, &[&undelete, &forget], &[&undelete, &other, &other]));
}

#[test]
fn a_push_is_not_refused_because_more_was_forgotten_than_the_ledger_remembers() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    let pushed = Pushed { manifest: 7, began: Timestamp(0), position: bench.0.position, left_out: 0 };
    bench.run(NODE, Command::NotePush { url: "url".into(), outcome: Ok(pushed) }).unwrap();
    bench.admin(Command::Forget(vec![id]));
    bench.admin(Command::Discard { grace: Duration::ZERO });
    (0..1 << 17).for_each(|other| bench.0.note_forgotten(SnapshotId(other)));
    let unknown = |ledger, manifest| bench.0.never_had_of("url", (ledger, manifest), [id].into_iter()).len();
    // The others are pushes of a history that this ledger has lost, and of another ledger.
    assert_eq!([unknown(bench.0.id(), 7), unknown(bench.0.id(), 8), unknown(LedgerId(1), 7)], [0, 1, 1]);
}

#[test]
fn a_mirror_tells_apart_the_holders_of_a_name_that_was_reused_at_level_3() {
    for is_undeleted in [false, true] {
        let mut bench = Bench::small();
        bench.0.map.level = Level::THIRD;
        let (first, id) = bench.back_up(ALICE);
        bench.admin(Command::RemoveHost("alice".into()));
        if is_undeleted {
            bench.admin(Command::Undelete(vec![id]));
        }
        bench.admin(Command::Discard { grace: Duration::ZERO });
        let holder = bench.enrol("alice");
        let (second, _) = bench.back_up(holder);
        let (records, mut remnant) = ([record(&first), record(&second)], bench.0.remnant());
        bench.0.add_former_hosts(&mut remnant, records.iter());
        assert_eq!(
            records.each_ref().map(|it| remnant.owner_of(ALICE.host(), it) != ALICE.host()),
            [!is_undeleted, false]
        );
        let mut new = Bench::small().0.awaiting_fill(remnant, bench.0.last_writer).unwrap();
        assert_eq!(records.map(|it| new.recall_host(&it) == Some(holder.host())), [is_undeleted, true]);
    }
}

#[test]
fn only_those_who_may_read_backups_get_the_sealed_paths_of_customers() {
    use crate::{queries::Query, team};

    let (mut bench, path) = (Bench::small(), bytes::Bytes::from("sealed by 0.5.0"));
    let (manager, role) = (bench.appoint("ann"), OperatorRole::Restore(ALICE.host()));
    let folder = Some(path.clone());
    bench.admin(Command::AddOperator(OperatorSpec {
        nonce: 2,
        name: "cu".into(),
        role,
        folder,
        valid_for: None,
    }));
    bench.admin(Command::NoteAccess { person: "cu".into(), action: "search".into(), snapshot: None, path });
    let copies_for = |peer| {
        let answers = (team::GetAudit.answer(&bench.0, peer), team::ListOperators.answer(&bench.0, peer));
        format!("{answers:?}").matches("sealed by 0.5.0").count()
    };
    assert_eq!([ADMIN, manager].map(copies_for), [3, 0]);
}
