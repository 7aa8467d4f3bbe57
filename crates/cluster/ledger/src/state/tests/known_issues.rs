//! Open bugs that take a large fleet on the real programs.

use std::time::Duration;

use cairn_format::keys::KeyId;

use super::{jobs::apply, *};
use crate::NewHost;

#[test]
#[should_panic(expected = "a job has stopped as its host is readmitted")]
fn no_job_of_a_crowded_host_has_stopped_when_the_host_is_readmitted() {
    let (mut bench, period) = (Bench::small(), Duration::from_secs(100));
    let rules = Some(Rules { end_after: period, ..Rules::default() });
    bench.admin(Command::SetRules { scope: Scope::Fleet, rules });
    let mut ledger = bench.0;
    for job in 1..=ledger.max_jobs_of(HostId(1)) as u64 + 1 {
        let source = SourceId(job);
        let open = Command::OpenBackup { nonce: job, source, intent: Intent::default() };
        let Ok(Outcome::Opened(opened)) = apply(&mut ledger, job, open) else { panic!("it opens") };
        let mut command = finish(&opened);
        let Command::Finish { snapshot, .. } = &mut command else { unreachable!() };
        snapshot.source = source;
        apply(&mut ledger, job, command).unwrap();
    }
    let mut bench = Bench(ledger);
    bench.admin(Command::RevokeHost("alice".into()));
    bench.0.age = bench.0.age.after(10 * period);
    let host = NewHost { name: "alice".into(), key: KeyId::new([7; 16]), rotate: false, note_key: None };
    bench.admin(Command::EnrolHosts(vec![host]));
    assert!(bench.0.retention().silent.is_empty(), "a job has stopped as its host is readmitted");
}

#[test]
#[should_panic(expected = "the successor disowns a snapshot of the last push")]
fn a_push_after_a_recovery_is_not_refused_because_more_was_forgotten_than_the_ledger_remembers() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    let pushed = Pushed { manifest: 7, began: Timestamp(0), position: bench.0.position, left_out: 0 };
    bench.run(NODE, Command::NotePush { url: "url".into(), outcome: Ok(pushed) }).unwrap();
    bench.admin(Command::Forget(vec![id]));
    bench.admin(Command::Discard { grace: Duration::ZERO });
    let manifest = (bench.0.id(), 7);
    let disowns =
        |bench: &Bench| !bench.successor(10).0.never_had_of("url", manifest, [id].into_iter()).is_empty();
    assert!(!disowns(&bench), "it knows what the ledger remembers");
    (0..1 << 17).for_each(|other| bench.0.note_forgotten(SnapshotId(other)));
    assert!(!disowns(&bench), "the successor disowns a snapshot of the last push");
}
