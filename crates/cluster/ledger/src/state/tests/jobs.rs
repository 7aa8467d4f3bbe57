//! Jobs' outcomes, and the limits on a host.

use std::time::Duration;

use bytes::Bytes;
use cairn_format::snapshot::MAX_NOTE_BYTES;

use super::*;
use crate::fleet::{Age, Trouble};

const DAY_MS: u64 = 86_400_000;

fn open_backup(source: u64, intent: Intent) -> Command {
    Command::OpenBackup { nonce: source, source: SourceId(source), intent }
}

fn trouble(ledger: &Ledger) -> Trouble {
    ledger.fleet(Age { now: Timestamp(0), old_after: Duration::MAX })[0].1
}

fn failure(source: u64, writer: Option<WriterId>, reason: Bytes) -> Command {
    Command::NoteFailure { source: SourceId(source), writer, label: Bytes::new(), reason }
}

/// Skips the bench's copying and encoding, for tests that make large states.
pub(super) fn apply(ledger: &mut Ledger, time: u64, command: Command) -> Result<Outcome, ErrorKind> {
    let decision = decide(ledger, &command);
    let proposal = Proposal { decision, ..Proposal::new(ALICE, Timestamp(time), command) };
    ledger.apply(Position(ledger.position.0 + 1), proposal).map_err(|error| error.kind)
}

fn commit(ledger: &mut Ledger, time: u64, sealed: Bytes) -> Result<Outcome, ErrorKind> {
    let Outcome::Opened(opened) = apply(ledger, time, open_backup(1, Intent::default()))? else { panic!() };
    let mut command = finish(&opened);
    if let Command::Finish { snapshot, .. } = &mut command {
        snapshot.sealed = sealed;
    }
    apply(ledger, time, command)
}

#[test]
fn a_failure_outlives_another_jobs_success_and_a_recovery_until_it_is_dismissed() {
    let mut bench = Bench::small();
    let writer = bench.open(ALICE, Role::Backup { source: SourceId(2) }).writer;
    bench.run(NODE, Command::Close(writer)).unwrap();
    for _ in 0..2 {
        bench.run(ALICE, failure(2, Some(writer), "why".into())).unwrap();
    }
    bench.back_up(ALICE);
    let successor = Ledger::succeeding(
        bench.0.remnant(),
        &Inventory { jobs: bench.0.inventory().jobs, ..Default::default() },
        bench.0.last_writer,
    )
    .unwrap();
    for ledger in [&bench.0, &successor] {
        let runs = &ledger.hosts.jobs.get(HostId(1), SourceId(2)).unwrap().runs;
        assert!(trouble(ledger).failed.is_some() && runs.len() == 1 && runs[0].reason == "why");
    }
    let dismiss = Command::DismissJob { host: HostId(1), source: SourceId(2) };
    assert_eq!(bench.run(BOB, dismiss.clone()), Err(ErrorKind::Denied));
    bench.run(ALICE, dismiss).unwrap();
    assert_eq!(trouble(&bench.0), Trouble::default());
    bench.run(ALICE, failure(2, None, "again".into())).unwrap();
    assert!(trouble(&bench.0).failed.is_some());
}

#[test]
fn only_a_jobs_own_host_adds_figures_and_tests_and_a_recovery_keeps_them() {
    let mut bench = Bench::small();
    let (_, snapshot) = bench.back_up(ALICE);
    let record = bench.0.snapshots.get(snapshot).unwrap().record.clone();
    let job = |ledger: &Ledger| ledger.hosts.jobs.get(HostId(1), record.source).unwrap().clone();
    let before = job(&bench.0);
    let figures = Figures { millis: 7, cause: Some(Cause::Cluster), ..Figures::default() };
    let run = Command::NoteRun { source: record.source, writer: Some(record.writer), figures };
    let test = |bytes| {
        let failure = Some(vec![0; bytes].into());
        Command::NoteTest(TestRestore { time: Timestamp(0), snapshot, restored: Default::default(), failure })
    };
    bench.run(BOB, run.clone()).unwrap();
    assert_eq!(bench.run(BOB, test(1)), Err(ErrorKind::Denied));
    assert_eq!(bench.run(ALICE, test(MAX_NOTE_BYTES + 1)), Err(ErrorKind::Invalid));
    assert_eq!(job(&bench.0), before);

    bench.run(ALICE, run).unwrap();
    bench.run(ALICE, test(1)).unwrap();
    let inventory = Inventory { jobs: bench.0.inventory().jobs, ..Default::default() };
    let kept = job(&Ledger::succeeding(bench.0.remnant(), &inventory, bench.0.last_writer).unwrap());
    // Its snapshot was committed, so the failure that the host saw doesn't count.
    assert_eq!(kept.runs[0].figures.as_ref().map(|figures| (figures.millis, figures.cause)), Some((7, None)));
    assert!(kept.test.is_some_and(|test| test.failure.is_some()));
}

#[test]
fn the_fleets_jobs_come_once_each_over_several_pages() {
    use crate::{queries::Query, report::ListFleetJobs};
    let mut ledger = Bench::small().0;
    for source in 0..2100 {
        apply(&mut ledger, 1, failure(source, None, "first".into())).unwrap();
    }
    apply(&mut ledger, 2, failure(0, None, "second".into())).unwrap();
    let page = |after, since| {
        let age = Age { now: Timestamp(0), old_after: Duration::MAX };
        ListFleetJobs { after, since: Timestamp(since), age, end: None, with_revoked: false }
            .answer(&ledger, Principal::Admin)
            .unwrap()
    };
    let first = page(None, 9);
    let rest = page(first.last().map(|(_, last)| (last.host, last.source)), 9);
    assert!(!rest.is_empty() && first.iter().chain(&rest).map(|(_, job)| job.source.0).eq(0..2100));
    assert_eq!([&first, &page(None, 1)].map(|page| page[0].1.job.runs.len()), [1, 2]);
}

#[test]
fn a_crash_that_is_noticed_after_the_next_success_is_no_failure_but_damage_shows() {
    let mut bench = Bench::small();
    let crashed = bench.open(ALICE, BACKUP).writer;
    let (_, snapshot) = bench.back_up(ALICE);
    bench.run(NODE, Command::Close(crashed)).unwrap();
    assert_eq!(trouble(&bench.0), Trouble::default());
    bench.run(NODE, Command::Assess { loss: Epoch(0), damaged: vec![snapshot] }).unwrap();
    assert!(trouble(&bench.0).is_incomplete);
}

#[test]
fn a_job_is_overdue_by_its_own_rhythm() {
    for (days, last_quiet_day) in [(&[0, 1, 2][..], 3), (&[0, 7, 14], 24), (&[5, 5, 5], 99), (&[0, 2], 99)] {
        let mut ledger = Bench::small().0;
        days.iter().for_each(|day| drop(commit(&mut ledger, day * DAY_MS, Bytes::new()).unwrap()));
        let job = ledger.hosts.jobs.get(HostId(1), SourceId(1)).unwrap();
        let is_quiet = |day: &u64| !job.is_overdue(Timestamp(day * DAY_MS), Duration::from_secs(26 * 3600));
        assert_eq!((0..100).rfind(is_quiet), Some(last_quiet_day), "{days:?}");
    }
}

#[test]
fn a_job_with_a_schedule_is_overdue_within_a_few_periods_of_its_first_snapshot() {
    for (period, pause, last_quiet_hour) in [(1, 0, 3), (4, 0, 6), (24, 0, 36), (1, 14, 17)] {
        let mut ledger = Bench::small().0;
        let schedule = Some(JobSchedule { period_seconds: period * 3600, pause_seconds: pause * 3600 });
        let open = open_backup(1, Intent { schedule, ..Intent::default() });
        let Ok(Outcome::Opened(opened)) = apply(&mut ledger, 0, open) else { panic!() };
        apply(&mut ledger, 0, finish(&opened)).unwrap();
        let age = |hour: u64| Age { now: Timestamp(hour * 3_600_000), old_after: Duration::MAX };
        assert_eq!((0..100).rfind(|&hour| !ledger.fleet(age(hour))[0].1.is_old), Some(last_quiet_hour));
    }
}

#[test]
fn a_host_whose_only_job_is_weekly_is_late_only_when_that_job_is() {
    let last_quiet_hour = |schedule| {
        let mut ledger = Bench::small().0;
        let open = open_backup(1, Intent { schedule, ..Intent::default() });
        let Ok(Outcome::Opened(opened)) = apply(&mut ledger, 0, open) else { panic!() };
        apply(&mut ledger, 0, finish(&opened)).unwrap();
        let age = |hour: u64| Age { now: Timestamp(hour * 3_600_000), old_after: Duration::from_hours(26) };
        (0..300).rfind(|&hour| !ledger.fleet(age(hour))[0].1.is_old)
    };
    assert_eq!(
        last_quiet_hour(Some(JobSchedule { period_seconds: 7 * 86_400, pause_seconds: 0 })),
        Some(252)
    );
    assert_eq!(last_quiet_hour(None), Some(26));
}

#[test]
fn a_backup_may_pin_only_a_listed_snapshot_of_its_own_host() {
    let mut bench = Bench::small();
    let [own, forgotten, foreign] = [ALICE, ALICE, BOB].map(|host| bench.back_up(host).1);
    bench.open(ALICE, Role::Reader { snapshot: Some(forgotten) });
    bench.run(Principal::Admin, Command::Forget(vec![forgotten])).unwrap();
    for (source, wanted, pinned) in [(102, own, Some(own)), (103, forgotten, None), (104, foreign, None)] {
        let command = open_backup(source, Intent { parent: Some(wanted), ..Intent::default() });
        let Ok(Outcome::Opened(opened)) = bench.run(ALICE, command) else { panic!() };
        assert_eq!(opened.parent.map(|parent| parent.snapshot.id), pinned);
    }
}

#[test]
fn a_host_that_has_filled_its_share_is_refused_before_it_uploads() {
    let mut bench = Bench::small();
    let sealed = Bytes::from(vec![0; 256 << 10]);
    let made = (0..1000).take_while(|_| commit(&mut bench.0, 0, sealed.clone()).is_ok()).count();
    assert_eq!((made, bench.0.writers().count()), (128, 0));
    bench.0.check_limits(BOB, &open_backup(1, Intent::default())).unwrap();
    let some: Vec<_> = bench.0.snapshots.iter().take(2).map(|snapshot| snapshot.id).collect();
    bench.0.forget(Timestamp(0), &some).unwrap();
    let large = Intent { record_bytes: 1 << 20, ..Intent::default() };
    assert_eq!(apply(&mut bench.0, 0, open_backup(1, large)), Err(ErrorKind::Invalid));
    commit(&mut bench.0, 0, sealed).unwrap();
}

#[test]
fn a_hosts_jobs_runs_notes_and_batches_are_bounded() {
    let mut bench = Bench::small();
    let long = Bytes::from(vec![0; MAX_NOTE_BYTES + 1]);
    assert_eq!(bench.run(ALICE, failure(1, None, long)), Err(ErrorKind::Invalid));
    let opened = bench.open(ALICE, BACKUP);
    let batch = Batch { packs: (2..70_000).map(|n| object(&opened, n)).collect(), ..batch(&opened) };
    let command = Command::Checkpoint { writer: opened.writer, batch, acknowledge: None };
    assert_eq!(bench.run(ALICE, command), Err(ErrorKind::Invalid));
    for (time, source) in (0..).zip((0..4200).chain([4199; 20])) {
        apply(&mut bench.0, time, failure(source, None, time.to_string().into())).unwrap();
    }
    let runs: Vec<_> = bench.0.hosts.jobs.of_host(HostId(1)).map(|(_, job)| job.runs.len()).collect();
    assert_eq!((runs.len(), runs.last()), (4096, Some(&8)));
}

#[test]
fn figures_that_come_with_the_snapshot_are_noted_with_its_run() {
    let mut bench = Bench::small();
    let mut command = finish(&bench.open(ALICE, BACKUP));
    let Command::Finish { figures, snapshot, .. } = &mut command else { unreachable!() };
    let sent = Some(Figures { millis: 7, profile: Some(Box::default()), ..Figures::default() });
    figures.clone_from(&sent);
    let source = snapshot.source;
    for _repeat in 0..2 {
        bench.run(ALICE, command.clone()).unwrap();
        let runs = &bench.0.hosts.jobs.get(HostId(1), source).unwrap().runs;
        assert_eq!(Vec::from_iter(runs.iter().map(|run| &run.figures)), [&sent]);
    }
}

/// A node of 0.2.0 can't read such a record, and must pin the same parent as this build.
#[test]
fn a_record_that_claims_to_be_an_import_is_the_next_parent_at_level_2() {
    use cairn_format::{series::Comparison, snapshot::Public};

    let mut bench = Bench::small();
    (bench.0.map.level, bench.0.map.client_level) = (Level::SECOND, Level::SECOND);
    bench.0 = Ledger::decode(&bench.0.encode()).unwrap();
    bench.back_up(ALICE);
    let mut command = finish(&bench.open(ALICE, BACKUP));
    let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
    let comparison = Comparison { is_import: true, ..Comparison::default() };
    let public = cairn_core::envelope::encode(&(Public::default(), comparison));
    snapshot.sealed =
        [&b"cairn record\x03"[..], &(public.len() as u32).to_le_bytes(), &public].concat().into();
    assert!(snapshot.is_import());
    let id = snapshot.id();
    bench.run(ALICE, command).unwrap();
    assert_eq!(bench.open(ALICE, BACKUP).parent.map(|parent| parent.snapshot.id), Some(id));
}

const HOST: HostId = HostId(1);
const NAME: SourceId = SourceId(1 << 60);

fn run_named(bench: &mut Bench, source: u64) {
    bench.run(ALICE, open_backup(source, Intent { name: Some(NAME), ..Intent::default() })).unwrap();
}

fn set_keep_last(bench: &mut Bench, source: SourceId, count: Option<u32>) {
    let rules = count.map(|keep_last| Rules { keep_last, ..Rules::default() });
    bench.run(Principal::Admin, Command::SetRules { scope: Scope::Job(HOST, source), rules }).unwrap();
}

fn keep_last(ledger: &Ledger, source: u64) -> u32 {
    ledger.retention().rules_for(Scope::Job(HOST, SourceId(source))).keep_last
}

#[test]
fn rules_that_were_set_before_the_ledger_knew_a_jobs_name_cover_its_later_series() {
    let mut bench = Bench::small();
    bench.back_up(ALICE);
    set_keep_last(&mut bench, SourceId(1), Some(100));
    [1001, 1, 1002].into_iter().for_each(|source| run_named(&mut bench, source));
    assert_eq!([1, 1001, 1002].map(|source| keep_last(&bench.0, source)), [100; 3]);
    set_keep_last(&mut bench, SourceId(1002), None);
    assert_eq!(keep_last(&bench.0, 1), 0);
}

#[test]
fn a_job_that_makes_room_for_others_keeps_its_rules() {
    let mut bench = Bench::small();
    bench.back_up(ALICE);
    run_named(&mut bench, 1);
    set_keep_last(&mut bench, SourceId(1), Some(100));
    for source in 2..4200 {
        apply(&mut bench.0, source, failure(source, None, "why".into())).unwrap();
    }
    assert!(bench.0.hosts.jobs.get(HOST, SourceId(1)).is_none());
    assert_eq!(keep_last(&bench.0, 1), 100);
}

#[test]
fn rules_that_are_cleared_after_a_fill_stay_cleared() {
    let mut old = Bench::small();
    old.back_up(ALICE);
    run_named(&mut old, 1);
    set_keep_last(&mut old, SourceId(1), Some(2));
    let mut remnant = old.0.remnant();
    old.0.add_rules_by_series(&mut remnant);
    let mut new = Bench::small().0.awaiting_fill(remnant, old.0.last_writer).unwrap();
    assert_eq!(keep_last(&new, 1), 2);
    new.set_rules(Scope::Job(HOST, SourceId(1)), None).unwrap();
    new.job_mut(HOST, SourceId(2)).unwrap().name = Some(NAME);
    assert_eq!([1, 2].map(|source| keep_last(&new, source)), [0; 2]);
}

#[test]
fn a_series_has_not_stopped_while_it_runs_or_a_job_that_may_be_it_fails() {
    let mut bench = Bench::small();
    let (_, snapshot) = bench.back_up(ALICE);
    let rules = Some(Rules { end_after: Duration::from_secs(100), ..Rules::default() });
    bench.run(Principal::Admin, Command::SetRules { scope: Scope::Fleet, rules }).unwrap();
    let is_silent_after = |bench: &mut Bench, seconds| {
        bench.0.age = bench.0.age.after(Duration::from_secs(seconds));
        bench.0.retention().silent.contains(&(HOST, SourceId(1)))
    };
    assert!(is_silent_after(&mut bench, 100));
    bench.run(ALICE, failure(2, None, "no list".into())).unwrap();
    assert!(!is_silent_after(&mut bench, 50));
    bench.run(ALICE, Command::DismissJob { host: HostId(1), source: SourceId(2) }).unwrap();
    assert!(!is_silent_after(&mut bench, 49) && is_silent_after(&mut bench, 1));
    assert!(bench.0.retention().parents.is_empty());
    run_named(&mut bench, 1);
    assert!(!is_silent_after(&mut bench, 1000));
    assert_eq!(bench.0.retention().parents, [snapshot].into());
}

#[test]
fn a_night_of_retries_hides_no_rhythm() {
    let mut ledger = Bench::small().0;
    (0..5).for_each(|day| drop(commit(&mut ledger, day * DAY_MS, Bytes::new()).unwrap()));
    for retry in 0..20 {
        apply(&mut ledger, 5 * DAY_MS, failure(1, None, retry.to_string().into())).unwrap();
    }
    commit(&mut ledger, 5 * DAY_MS, Bytes::new()).unwrap();
    let job = ledger.hosts.jobs.get(HOST, SourceId(1)).unwrap();
    let is_overdue = |day| job.is_overdue(Timestamp(day * DAY_MS), Duration::from_secs(26 * 3600));
    assert_eq!(([6, 7].map(is_overdue), job.runs.len()), ([false, true], 8));
}

#[test]
fn a_job_is_not_old_while_its_runs_are_set_apart() {
    let mut ledger = Bench::small().0;
    for (day, source) in (0..).zip([1, 1, 1, 1, 2, 3, 4]) {
        let open = open_backup(source, Intent { name: Some(NAME), ..Intent::default() });
        let Ok(Outcome::Opened(opened)) = apply(&mut ledger, day * DAY_MS, open) else { panic!() };
        let mut command = finish(&opened);
        let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
        snapshot.source = SourceId(source);
        apply(&mut ledger, day * DAY_MS, command).unwrap();
    }
    let age = |day| Age { now: Timestamp(day * DAY_MS), old_after: Duration::from_secs(26 * 3600) };
    assert_eq!([7, 8].map(|day| ledger.fleet(age(day))[0].1.is_old), [false, true]);
}

#[test]
fn a_backup_learns_of_the_last_snapshot_of_level_1_that_had_anything() {
    use crate::{fleet::GetSeries, queries::Query};
    let mut bench = Bench::small();
    let mut command = finish(&bench.open(ALICE, BACKUP));
    let Command::Finish { bytes, snapshot, .. } = &mut command else { unreachable!() };
    *bytes = 100;
    let full = snapshot.id();
    bench.run(ALICE, command).unwrap();
    let (_, empty) = bench.back_up(ALICE);
    let found = GetSeries(SourceId(1)).answer(&bench.0, ALICE).unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(|snapshot| snapshot.id)), [full, empty]);
}

/// With a `subject`, its record has a mark.
fn save_named(bench: &mut Bench, source: u64, subject: Option<u64>) {
    use cairn_format::{series::JobMark, snapshot::Public};

    let open = open_backup(source, Intent { name: Some(NAME), label: "label".into(), ..Intent::default() });
    let Ok(Outcome::Opened(opened)) = bench.run(ALICE, open) else { panic!() };
    let mut command = finish(&opened);
    let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
    let job = subject.map(|subject| JobMark { name: Some(NAME), subject });
    (snapshot.source, snapshot.sealed) =
        (SourceId(source), sealed_with(&Public { job, ..Public::default() }));
    bench.run(ALICE, command).unwrap();
}

pub(super) fn sealed_with(public: &cairn_format::snapshot::Public) -> Bytes {
    let public = cairn_core::numbered::encode(public);
    [&b"cairn record\x05"[..], &(public.len() as u32).to_le_bytes(), &public].concat().into()
}

fn ending_after_100_seconds() -> Bench {
    let mut bench = Bench::small();
    let rules = Some(Rules { keep_last: 1, end_after: Duration::from_secs(100), ..Rules::default() });
    bench.run(Principal::Admin, Command::SetRules { scope: Scope::Fleet, rules }).unwrap();
    bench
}

fn successor_without_jobs(old: &Ledger) -> Ledger {
    let inventory = Inventory { jobs: Default::default(), ..old.inventory() };
    Ledger::succeeding(old.remnant(), &inventory, old.last_writer).unwrap()
}

#[test]
fn a_series_has_not_stopped_while_its_name_may_run_on_its_machine() {
    for level in [Level::FOURTH, Level::FIFTH] {
        for (subjects, has_stopped) in [
            ([None, None], false),
            ([None, Some(1)], false),
            ([Some(1), Some(1)], false),
            ([Some(1), Some(2)], true),
        ] {
            let mut bench = ending_after_100_seconds();
            bench.0.map.client_level = level;
            for (source, subject) in (1..).zip(subjects) {
                bench.0.age = bench.0.age.after(Duration::from_secs(100));
                save_named(&mut bench, source, subject);
            }
            assert_eq!(bench.0.retention().silent.contains(&(HOST, SourceId(1))), has_stopped);
            bench.0.age = bench.0.age.after(Duration::from_secs(100));
            assert_eq!(bench.0.retention().silent.len(), 2);
        }
    }
}

#[test]
fn a_series_whose_runs_went_with_an_earlier_ledger_has_not_stopped() {
    let mut bench = ending_after_100_seconds();
    bench.0.age = bench.0.age.after(Duration::from_secs(1000));
    save_named(&mut bench, 1, Some(1));
    assert!(successor_without_jobs(&bench.0).retention().silent.is_empty());
}

#[test]
fn a_series_has_not_stopped_because_its_host_was_removed_and_taken_back() {
    let mut bench = ending_after_100_seconds();
    bench.0.age = bench.0.age.after(Duration::from_secs(1000));
    save_named(&mut bench, 1, Some(1));
    let (name, id) =
        (bench.0.hosts.name_of(HOST).into(), bench.0.snapshots.newest(HOST, SourceId(1)).unwrap().id);
    let clear = Command::SetRules { scope: Scope::Host(HOST), rules: None };
    for command in [Command::RemoveHost(name), Command::Undelete(vec![id]), clear] {
        bench.run(Principal::Admin, command).unwrap();
    }
    assert!(bench.0.retention().silent.is_empty());
}

#[test]
fn a_series_has_not_stopped_while_its_host_is_revoked_nor_just_afterwards() {
    let mut bench = ending_after_100_seconds();
    save_named(&mut bench, 1, Some(1));
    let name = bench.0.hosts.name_of(HOST).to_owned();
    let silent_after = |bench: &mut Bench, seconds| {
        bench.0.age = bench.0.age.after(Duration::from_secs(seconds));
        bench.0.retention().silent.len()
    };
    bench.run(Principal::Admin, Command::RevokeHost(name.clone())).unwrap();
    assert_eq!(silent_after(&mut bench, 1000), 0);
    let key = cairn_format::keys::KeyId::new([7; 16]);
    let host = crate::NewHost { name, key, rotate: false, note_key: None };
    bench.run(Principal::Admin, Command::EnrolHosts(vec![host])).unwrap();
    assert_eq!([99, 1].map(|seconds| silent_after(&mut bench, seconds)), [0, 1]);
}

#[test]
fn a_jobs_rules_outlast_the_catalog() {
    for subject in [None, Some(1)] {
        let mut bench = ending_after_100_seconds();
        save_named(&mut bench, 1, subject);
        set_keep_last(&mut bench, SourceId(1), Some(100));
        set_keep_last(&mut bench, SourceId(NAME.0 + 1), Some(200));
        // Without a mark it may be either job.
        assert_eq!(
            keep_last(&successor_without_jobs(&bench.0), 1),
            if subject.is_some() { 100 } else { 200 }
        );
    }
}

#[test]
fn a_job_with_several_feeders_is_flagged_until_it_is_confirmed() {
    use cairn_format::{series::Comparison, snapshot::Public};

    let mut bench = Bench::small();
    let is_mixed_after = [7, 7, 8, 8].map(|feeder| {
        let comparison = Some(Comparison { feeder: Some(feeder), ..Comparison::default() });
        let mut command = finish(&bench.open(ALICE, BACKUP));
        let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
        snapshot.sealed = sealed_with(&Public { comparison, ..Public::default() });
        bench.run(ALICE, command).unwrap();
        trouble(&bench.0).is_mixed
    });
    assert_eq!((is_mixed_after, trouble(&bench.0).is_incomplete), ([false, false, true, true], true));
    let confirm = || Command::ConfirmJob { host: HOST, source: SourceId(1) };
    assert_eq!(bench.run(BOB, confirm()).err(), Some(ErrorKind::Denied));
    bench.run(ALICE, confirm()).unwrap();
    assert_eq!(trouble(&bench.0), Trouble::default());
    assert_eq!(bench.0.retention().confirmed, [(HOST, SourceId(1))].into());
}
