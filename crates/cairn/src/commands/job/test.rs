//! `cairn job test`. Nodes have no keys, so a host tests its own jobs, or the admin anyone's.

use std::collections::HashMap;

use cairn_core::{ErrorKind, Result, SnapshotId, ensure};
use cairn_env::Access;
use cairn_format::{series::Totals, snapshot::seal_note};
use cairn_ledger::{Command, TestRestore};
use cairn_restore::read::{Pinned, restore_sample};

use super::{found::Found, tables::test_result};
use crate::{context::Context, exit::Exit, output::escape, units};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Only this job, by its name or id
    pub job: Option<String>,
    /// How many jobs to test, of those that were tested longest ago
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    jobs: u32,
    /// How many files of each
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    files: u32,
    /// The most to read of those files
    #[arg(long, value_name = "BYTES", default_value = "256MiB", value_parser = units::parse_bytes)]
    size: u64,
}

pub async fn run(args: Args, mut jobs: Vec<Found>, host: Option<String>, context: &Context) -> Result<Exit> {
    let credential = context.credential()?;
    ensure!(credential.may(Access::Writers), Denied, "only a host or the admin may record a test restore");
    ensure!(args.size > 0, Invalid, "a test of 0 bytes would show nothing; raise --size");
    let (ledger, cluster) = (context.ledger_of_third_level().await?, context.cluster()?);
    let mut snapshots = ledger.snapshots(host, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    snapshots.sort_by_key(|(snapshot, _)| snapshot.record.time);
    let newest: HashMap<_, _> =
        snapshots.iter().map(|(its, _)| ((its.host, its.record.source), its.id)).collect();
    jobs.retain(|job| args.job.is_some() || !job.listed.job.is_dismissed);
    jobs.sort_by_key(|job| job.listed.job.test.as_ref().map(|test| test.time));
    let due = jobs.iter().filter_map(|job| Some((job, *newest.get(&(job.listed.host, job.listed.source))?)));

    let mut tests = Vec::new();
    for (job, snapshot) in due.take(args.jobs as usize) {
        let pinned = match Pinned::open(&cluster, snapshot, |record| credential.keys_for(record)).await {
            // It has expired since it was listed.
            Err(error) if error.is(ErrorKind::NotFound) => continue,
            pinned => pinned,
        };
        let sample = async {
            let pinned = pinned?;
            let restored =
                restore_sample(&pinned.tree, Totals { files: args.files.into(), bytes: args.size }).await;
            pinned.release().await;
            restored
        };
        let (restored, failure) = match sample.await {
            Ok(restored) => (restored, None),
            Err(error) => {
                (Totals::default(), Some(seal_note(&job.keys, ledger.env().random(), &error.message)))
            }
        };
        let test = TestRestore { time: ledger.env().wall_clock(), snapshot, restored, failure };
        ledger.submit(Command::NoteTest(test.clone())).await?;
        tests.push((job, test));
    }
    ensure!(!tests.is_empty(), NoSuchSnapshot, "there is no snapshot to test; see `cairn job list`");
    let value = |(job, test): &(&Found, _)| serde_json::json!({ "host": job.host, "job": job.name(), "test": job.test_to_json(test) });
    let line = |(job, test): &(&Found, _)| {
        format!("{} {}: {}\n", escape(&job.host), escape(job.name()), test_result(job, test))
    };
    context.print(&Vec::from_iter(tests.iter().map(value)), || tests.iter().map(line).collect())?;
    let failed = tests.iter().filter(|(_, test)| test.failure.is_some()).count();
    ensure!(
        failed == 0,
        Corrupt,
        "test restores that failed: {failed}; see `cairn status` and `cairn check`"
    );
    Ok(Exit::Complete)
}
