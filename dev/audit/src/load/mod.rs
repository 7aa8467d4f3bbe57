//! The actors that use the cluster. They never talk to each other, and judge nothing.

mod actor;
mod crash;
pub mod files;
pub mod guest;
pub mod host;
mod image;
mod keeper;
pub mod mapped;
pub mod nights;
pub mod probe;
pub mod rewinds;
pub mod seeding;
mod series;
pub mod stairs;
mod stream;

use std::{
    path::{Path, PathBuf},
    process::Command,
    thread::{self, sleep},
    time::{Duration, Instant},
};

pub use actor::{Actor, DISK_PATH, STREAM_NAME, WRITES_SOCKET};
use anyhow::{Result, bail};
pub use keeper::{Keeper, KeeperOptions};
use serde::de::DeserializeOwned;

use crate::{command::Running, outage, record::Ending};

/// For salvage and repair, which may have to wait for a fault to end.
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(Clone, clap::Args)]
pub struct Places {
    /// The binary under test
    #[arg(long)]
    pub cairn: PathBuf,
    /// Where the records go. Like --work, it must outlast the faults
    #[arg(long)]
    pub records: PathBuf,
    /// Where files are made and restored
    #[arg(long)]
    pub work: PathBuf,
    /// Where the hosts keep their caches, which may lose power
    #[arg(long)]
    pub caches: PathBuf,
    /// Leaves the hosts' settle time at its five minutes, in place of a second
    #[arg(long)]
    pub default_settle_time: bool,
}

impl Places {
    pub fn command(&self, credential: &Path, cache: &Path) -> Command {
        let mut command = Command::new(&self.cairn);
        command.arg("--json").arg("--config").arg(credential).arg("--cache-dir").arg(cache);
        // By default no file of a short run would be old enough to be skipped, or for a backup to carry on in it.
        match self.default_settle_time {
            true => command.env_remove("CAIRN_SETTLE_SECONDS"),
            false => command.env("CAIRN_SETTLE_SECONDS", "1"),
        };
        command
    }

    /// Runs a command with an empty cache, and again if the audit itself has kept it from the cluster for too long.
    pub fn ask<T: DeserializeOwned>(
        &self,
        credential: &Path,
        arguments: &[&str],
    ) -> Result<(Ending, Option<T>)> {
        loop {
            let (cache, began) = (tempfile::tempdir_in(&self.work)?, Instant::now());
            let (ending, output) =
                Running::start(self.command(credential, cache.path()).args(arguments))?.finish()?;
            if !(ending.has_code("no_cluster") && outage::has_overrun_since(began)) {
                return Ok((ending, output));
            }
        }
    }

    pub fn succeed<T: DeserializeOwned>(&self, credential: &Path, arguments: &[&str]) -> Result<T> {
        match self.ask(credential, arguments)? {
            (Ending::Succeeded, Some(output)) => Ok(output),
            (ending, _) => bail!("{arguments:?}: {ending:?}"),
        }
    }
}

/// What one host does, given its credential, for some time.
pub type Part = fn(&Places, &Path, Duration) -> Result<()>;

/// The first `large` hosts make large backups too.
pub fn hosts(places: &Places, credentials: &[PathBuf], large: usize, duration: Duration) -> Result<()> {
    let run = |(number, credential): (_, &PathBuf)| host::run(places, credential, number < large, duration);
    each_at_once(credentials.iter().enumerate(), run).map(drop)
}

/// Gives each item a thread.
pub fn each_at_once<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    job: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(seeded(|| job(item)))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a job panicked")).collect()
    })
}

/// Runs both, the second on a thread of its own.
pub fn both<T>(first: impl FnOnce() -> Result<T>, second: impl FnOnce() -> Result<()> + Send) -> Result<T> {
    thread::scope(|scope| {
        let second = scope.spawn(seeded(second));
        let first = first();
        second.join().expect("a job panicked").and(first)
    })
}

/// Has a new thread's draws follow from this one's, and so from the run's seed.
fn seeded<T>(job: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let seed = fastrand::u64(..);
    move || {
        fastrand::seed(seed);
        job()
    }
}

/// Gives up quietly: the check finds in the record what never happened.
pub fn wait_until(mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let started = Instant::now();
    while !is_done()? && started.elapsed() < PATIENCE {
        sleep(Duration::from_millis(400));
    }
    Ok(())
}

pub fn random_time(millis: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(fastrand::u64(millis))
}
