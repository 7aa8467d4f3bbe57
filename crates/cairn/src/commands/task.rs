//! `cairn task`

use std::time::Duration;

use cairn_api::tasks::{self, Task};
use cairn_core::Result;

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Subcommand)]
pub enum Args {
    /// List the tasks that are running, or waiting for their turn
    List,
    /// Stop a task. What it has done is kept, and a schedule starts it again
    Cancel { id: String },
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let tasks = match args {
        Args::List => tasks::list(context).await?,
        Args::Cancel { id } => tasks::cancel(context, &id).await?,
    };
    let row = |Task { id, kind, age_seconds, progress }: &Task| {
        [id.clone(), kind.clone(), units::duration(Duration::from_secs(*age_seconds)), progress.clone()]
    };
    context.print(&tasks, || output::table(["TASK", "KIND", "AGE", "PROGRESS"], tasks.iter().map(row)))?;
    Ok(Exit::Complete)
}
