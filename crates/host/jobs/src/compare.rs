//! Compares every file that the jobs would skip with its last snapshot, beside the backups and outside their hours.

use cairn_core::{Error, Result};
use futures::FutureExt;

use crate::{Files, Input, Job, Options, Runner};

impl Runner<'_> {
    /// Whether all are the same. It runs none of the jobs' commands, reads the live files, and saves nothing.
    pub async fn compare(&self, jobs: &[Job], stop: impl Future<Output = Error>) -> Result<bool> {
        let stop = stop.shared();
        for job in jobs {
            let Some(files) = job.files() else { continue };
            let trial = Job {
                input: Input::Files(Files { snapshot: None, ..files.clone() }),
                options: Options { dry_run: true, checks_all: true, ..job.options.clone() },
                before: Vec::new(),
                after: Vec::new(),
                ..job.clone()
            };
            self.listener.job_begins(job.label());
            if self.back_up(&trial, stop.clone()).await?.failed_checks > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
