//! Tells the cluster of a file of jobs that can't be read. Its jobs would otherwise pass for stopped, and `--end-after` would
//! expire their snapshots.
//!
//! Nobody can tell which jobs such a file has, so the failure goes to a job that stands for the file.

use std::{
    fs::{self, DirBuilder},
    os::unix::{ffi::OsStrExt, fs::DirBuilderExt},
    path::{Path, PathBuf},
};

use cairn_core::{Error, ErrorCode, Result, envelope::checksum};
use cairn_ledger::Command;

use crate::{Files, Input, Job, Options, Runner, identity, save::Run};

pub struct FileOfJobs {
    stand_in: Job,
    /// A file of this name exists while the cluster may show a failure, so that other runs needn't ask.
    reminder: String,
    /// It lies in the first that can be written.
    folders: [PathBuf; 2],
}

impl FileOfJobs {
    pub fn new(path: &Path, folders: [PathBuf; 2], options: Options) -> Self {
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        let tag = format!("{:08x}", checksum(path.as_os_str().as_bytes()));
        let reminder = format!("unread-{tag}");
        let stand_in = Job {
            name: Some("file-of-jobs".into()),
            input: Input::Files(Files { paths: vec![path], ..Files::default() }),
            options: Options { tags: vec![tag], ..options },
            before: Vec::new(),
            after: Vec::new(),
            hours: None,
            every: None,
            has_unnamed_series: false,
        };
        Self { stand_in, reminder, folders }
    }

    pub async fn note_unread(&self, runner: &Runner<'_>, cause: &Error) {
        if runner.keys().is_err() {
            return;
        }
        // Without the reminder, the failure shows until someone dismisses it.
        let _ = self.folders.iter().find(|folder| {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
            made.and_then(|()| fs::write(folder.join(&self.reminder), [])).is_ok()
        });
        identity::note_failure(&Run::new(runner, &self.stand_in), cause).await;
    }

    /// Dismisses an earlier failure. If it can't, the next run tries again.
    pub async fn note_read(&self, runner: &Runner<'_>) {
        let dismiss = async |reminder: PathBuf| -> Result<()> {
            let source = identity::first_series_id(&Run::new(runner, &self.stand_in))?;
            let host = runner.connection.credential()?.principal()?.host();
            match runner.connection.ledger()?.submit(Command::DismissJob { host, source }).await {
                Err(cause) if cause.code != ErrorCode::NoSuchJob => Err(cause),
                _ => Ok(fs::remove_file(reminder)?),
            }
        };
        for reminder in self.folders.iter().map(|folder| folder.join(&self.reminder)).filter(|it| it.exists())
        {
            let _ = tokio::time::timeout(identity::PATIENCE_OF_A_JOB, dismiss(reminder)).await;
        }
    }
}
