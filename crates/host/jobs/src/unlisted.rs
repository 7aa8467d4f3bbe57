//! Tells the cluster of a failed job of guests where no guest's series would hear of it. The guests that have moved to this
//! machine, or whose turn didn't come, would otherwise pass for stopped, and `--end-after` would expire their snapshots.
//!
//! The failure goes to a job that stands for this machine's guests. It has no snapshot, so it counts for all of the host's series.

use cairn_core::{Error, Result};
use cairn_ledger::{
    Command,
    fleet::{Age, ListJobs},
};

use crate::{Files, Input, Job, Options, identity, save::Run};

fn stand_in(job: &Job) -> Job {
    Job {
        name: Some("list-of-guests".into()),
        input: Input::Files(Files::default()),
        options: Options { tags: vec![job.label().into()], ..job.options.clone() },
        every: None,
        has_unnamed_series: false,
        ..job.clone()
    }
}

pub async fn note_failure(run: &Run<'_>, cause: &Error) {
    identity::note_own_failure(&Run::new(run.runner, &stand_in(run.job)), cause).await;
}

/// If it can't, the next run tries again.
pub async fn dismiss_failure(run: &Run<'_>) {
    let dismiss = async || -> Result<()> {
        let source = identity::first_series_id(&Run::new(run.runner, &stand_in(run.job)))?;
        let ledger = run.runner.connection.ledger()?;
        let age = Age { now: ledger.env().wall_clock(), old_after: Default::default() };
        let page = ledger.ask(ListJobs { host: None, first: source, age }).await?;
        if let Some(listed) = page.first().filter(|it| it.source == source && !it.job.is_dismissed) {
            ledger.submit(Command::DismissJob { host: listed.host, source }).await?;
        }
        Ok(())
    };
    if !run.job.options.dry_run {
        let _ = tokio::time::timeout(identity::PATIENCE_OF_A_JOB, dismiss()).await;
    }
}
