//! A host with more jobs than the ledger keeps the runs of.

use std::time::Duration;

use cairn_format::keys::KeyId;

use super::{jobs::apply, *};
use crate::NewHost;

#[test]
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
    bench.0.age = bench.0.age.after(2 * period);
    assert_eq!(bench.0.retention().silent.len(), bench.0.max_jobs_of(HostId(1)) + 1, "all stop in the end");
}
