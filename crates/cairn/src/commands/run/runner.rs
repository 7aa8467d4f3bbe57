//! Runs one job. However it ends, its commands have ended, `after` has run and the cluster has been told.

use std::{collections::BTreeSet, ffi::OsString, os::unix::ffi::OsStringExt, path::Path};

use cairn_backup::Streams;
use cairn_core::{Error, ErrorCode, Result, ensure};
use cairn_volumes::{Plan, Snapshots};
use futures::future::{LocalBoxFuture, Shared};
use serde::Serialize;

use super::{
    dumps::{self, Names},
    file::{self, Job},
    shell::Script,
    turn,
};
use crate::{
    commands::backup::{self, Child, Leash, Report},
    context::Context,
    exit::Exit,
    logging,
};

/// From the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Saved,
    Incomplete,
    OutOfTime,
    Failed,
}

#[derive(Serialize)]
pub struct Outcome {
    pub job: String,
    pub result: Ending,
    pub reason: Option<String>,
    pub backup: Option<Report>,
}

/// Gives the reason, once the job must stop.
pub type Stop = Shared<LocalBoxFuture<'static, Error>>;

pub struct Runner<'a> {
    pub state_dir: &'a Path,
    pub context: &'a Context,
    pub stop: Stop,
    /// Holds the commands that end with the backup.
    pub leash: Leash,
}

impl Runner<'_> {
    pub async fn run(&self, mut job: Job) -> Outcome {
        let folders = [self.state_dir.into(), self.context.cache_dir()];
        let turn = async {
            let turn = if job.has_hooks() { turn::wait(&job.name, folders).await } else { None };
            // No service should be down, and no volume's snapshot fill up, while the job waits for other hosts.
            if job.before.is_some() || job.snapshot.is_some() {
                job.backup.cluster = match backup::wait_for_place(&job.backup, self.context).await {
                    Err(cause) if cause.code == ErrorCode::Stopped => return Err(cause),
                    // `before` may be what opens the way to the cluster.
                    kept => kept.ok(),
                };
            }
            Ok(turn)
        };
        let (saved, failures) = match self.unless_stopped(turn).await {
            Ok(_turn) => self.save_and_undo(&mut job).await,
            Err(cause) => (Err(self.note(&job, cause).await), Vec::new()),
        };
        let result = match &saved {
            _ if !failures.is_empty() => Ending::Failed,
            Ok((_, Exit::Complete)) => Ending::Saved,
            Ok(_) => Ending::Incomplete,
            Err(cause) if cause.code == ErrorCode::OutOfTime => Ending::OutOfTime,
            Err(_) => Ending::Failed,
        };
        let mut causes = saved.as_ref().err().into_iter().chain(&failures);
        let reason = causes.next().map(|cause| cause.message.clone());
        causes.for_each(logging::report_failure);
        Outcome { job: job.name, result, reason, backup: saved.ok().map(|(report, _)| report) }
    }

    /// Also returns what failed after the backup.
    async fn save_and_undo(&self, job: &mut Job) -> (Result<(Report, Exit)>, Vec<Error>) {
        let mut snapshots = Snapshots::new(self.state_dir);
        let (saved, unnoted) = match self.prepare(job, &mut snapshots).await {
            Ok(()) => (backup::save(&mut job.backup, self.context, self.stop.clone()).await, None),
            Err(cause) => (Err(cause.clone()), Some(cause)),
        };
        self.leash.end_command().await;
        (job.backup.stand_ins, job.backup.cluster) = Default::default();
        let removed = snapshots.remove();
        let undone =
            undo(&job.name, "after", &job.after, if saved.is_ok() { "saved" } else { "failed" }).await;
        let failures = Vec::from_iter([removed, undone].into_iter().filter_map(Result::err));
        // A service that `before` has stopped mustn't wait for a cluster that doesn't answer.
        for cause in unnoted.iter().chain(&failures) {
            backup::note_failure(&job.backup, self.context, cause).await;
        }
        (saved, failures)
    }

    /// Tells the cluster of a failure that the backup itself didn't meet.
    async fn note(&self, job: &Job, cause: Error) -> Error {
        backup::note_failure(&job.backup, self.context, &cause).await;
        cause
    }

    async fn unless_stopped<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            done = work => done,
            cause = self.stop.clone() => Err(cause),
        }
    }

    /// For what a silent share or a command may keep waiting.
    async fn on_a_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.unless_stopped(self.context.ledger()?.env().blocking(work)).await
    }

    async fn prepare(&self, job: &mut Job, snapshots: &mut Snapshots) -> Result<()> {
        let ready = async {
            if let Some(script) = &job.before {
                self.unless_stopped(Child::new("`before`", script.command(&job.name)).on(&self.leash).run())
                    .await?;
            }
            let (listed, filter) = self.on_a_thread(job.backup.reading_of_lists()).await?;
            job.backup.take_listed(listed, &filter)?;
            if let Some(snapshot) = &job.snapshot {
                let paths = job.backup.paths();
                let plan = self.on_a_thread(move || Plan::draw(&paths, &filter)).await?;
                job.backup.stand_ins = snapshots.make(plan, snapshot.size_bytes)?;
            }
            Ok(())
        };
        let ready: Result<()> = ready.await;
        if ready.is_err() {
            self.leash.end_command().await;
        }
        let script = job.snapshot.as_ref().map_or(&None, |snapshot| &snapshot.after);
        let resumed =
            undo(&job.name, "after_snapshot", script, if ready.is_ok() { "made" } else { "failed" }).await;
        ready.and(resumed)?;
        if let Some(dump) = &job.dump {
            job.backup.dumps = Some(self.dumps(&job.name, dump).await?);
        }
        Ok(())
    }

    async fn dumps(&self, job: &str, dump: &file::Dump) -> Result<Streams> {
        let child = |command| Child::new("`dump`", command).on(&self.leash);
        let Names::Many { start, end, .. } = &dump.names else {
            return Ok(Streams::One(Box::new(child(dump.script.command(job)))));
        };
        let mut items: BTreeSet<OsString> = dump.items.iter().map(Into::into).collect();
        if let Some(script) = &dump.lister {
            let lister = Child::new("`for_each_from`", script.command(job)).on(&self.leash);
            let listed = self.on_a_thread(|| lister.output()).await?;
            // A name that begins with `#`, or ends with a space, is a name like any other here.
            let separator = if listed.contains(&0) { 0 } else { b'\n' };
            let lines = listed.split(|&byte| byte == separator).filter(|item| !item.is_empty());
            items.extend(lines.map(|item| OsString::from_vec(item.into())));
        }
        ensure!(!items.is_empty(), Invalid, "there is nothing to dump, as `for_each_from` printed no item");
        let file = |item: OsString| {
            // The item is never part of the script, so nothing in it is run.
            let (mut command, name) = (dump.script.command(job), dumps::file_name(start, &item, end));
            command.arg(&item);
            let stream = dumps::unless_unfit(&name, child(command));
            (name, stream)
        };
        Ok(Streams::Many(items.into_iter().map(file).collect()))
    }
}

/// Runs a command that undoes `before`. It runs whatever has failed, and to its end.
async fn undo(job: &str, key: &str, script: &Option<Script>, result: &str) -> Result<()> {
    let Some(script) = script else { return Ok(()) };
    Child::until_remains_have_ended().await;
    let mut command = script.command(job);
    command.env("CAIRN_RESULT", result);
    Child::new(&format!("`{key}`"), command).run().await
}
