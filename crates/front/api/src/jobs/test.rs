//! Test restores. Nodes have no keys, so a host tests its own jobs, or the admin anyone's.

use std::collections::HashMap;

use cairn_core::{ErrorKind, Result, SnapshotId, ensure};
use cairn_env::Access;
use cairn_format::{keys::HostKeys, series::Totals, snapshot::seal_note};
use cairn_ledger::{Command, TestRestore};
use cairn_snapshot::read::{Pinned, restore_sample};
use serde::Serialize;

use super::{LAST_RUN_ONLY, Test, called, found};
use crate::Call;

#[derive(Clone)]
pub struct TestRequest {
    /// Only this job, by its name or id.
    pub job: Option<String>,
    /// How many jobs to test, of those that were tested longest ago.
    pub jobs: u32,
    /// How many files of each.
    pub files: u32,
    /// The most bytes to read of those files.
    pub size: u64,
}

impl TestRequest {
    pub const USUAL_SAMPLE: Totals = Totals { files: 100, bytes: 256 << 20 };
}

#[derive(Serialize)]
pub struct Tested {
    pub host: String,
    pub job: String,
    pub test: Test,
}

/// Restores a sample of some jobs' newest snapshots without writing it, and records each result, also a failure.
pub async fn test(call: &Call, host: Option<String>, request: &TestRequest) -> Result<Vec<Tested>> {
    let mut jobs = found::fetch(call, host.clone(), LAST_RUN_ONLY).await?;
    if let Some(job) = &request.job {
        jobs = called(jobs, job)?;
    }
    let credential = call.credential()?;
    ensure!(credential.may(Access::Writers), Denied, "only a host or the admin may record a test restore");
    ensure!(request.size > 0, Invalid, "a test of 0 bytes would show nothing; raise --size");
    ensure!(request.files > 0, Invalid, "a test of no files would show nothing");
    let ledger = call.ledger()?;
    let mut snapshots = ledger.snapshots(host, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    snapshots.sort_by_key(|(snapshot, _)| snapshot.record.time);
    let newest: HashMap<_, _> =
        snapshots.iter().map(|(its, _)| ((its.host, its.record.source), its.id)).collect();
    jobs.retain(|job| request.job.is_some() || !job.listed.job.is_dismissed);
    jobs.sort_by_key(|job| job.listed.job.test.as_ref().map(|test| test.time));
    let due = jobs.iter().filter_map(|job| Some((job, *newest.get(&(job.listed.host, job.listed.source))?)));

    let mut tests = Vec::new();
    for (job, snapshot) in due.take(request.jobs as usize) {
        let sample = Totals { files: request.files.into(), bytes: request.size };
        let test = match restore_and_note(call, snapshot, &job.keys, sample).await {
            // It has expired since it was listed.
            Err(error) if error.is(ErrorKind::NotFound) => continue,
            test => test?,
        };
        tests.push(Tested { host: job.host.clone(), job: job.name(), test: Test::of(job, &test) });
    }
    ensure!(!tests.is_empty(), NoSuchSnapshot, "there is no snapshot to test; see `cairn job list`");
    Ok(tests)
}

async fn restore_and_note(
    call: &Call,
    snapshot: SnapshotId,
    keys: &HostKeys,
    sample: Totals,
) -> Result<TestRestore> {
    let (credential, ledger) = (call.credential()?, call.ledger()?);
    let restored = match Pinned::open(&call.cluster()?, snapshot, |record| credential.keys_for(record)).await
    {
        Err(error) if error.is(ErrorKind::NotFound) => return Err(error),
        Err(error) => Err(error),
        Ok(pinned) => {
            let restored = restore_sample(&pinned.tree, sample).await;
            pinned.release().await;
            restored
        }
    };
    let failure = restored.as_ref().err().map(|error| seal_note(keys, ledger.env().random(), &error.message));
    let test = TestRestore {
        time: ledger.env().wall_clock(),
        snapshot,
        restored: restored.unwrap_or_default(),
        failure,
    };
    ledger.submit(Command::NoteTest(test.clone())).await.map(|_| test)
}
