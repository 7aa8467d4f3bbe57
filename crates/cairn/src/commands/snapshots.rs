//! `cairn snapshots`

use cairn_api::snapshots::{self, Listed, Request};
use cairn_core::Result;
use cairn_snapshot::read::SnapshotPath;

use crate::{context::Context, exit::Exit, mirrors::FromMirror, output, snapshot_choice::path_parser, units};

#[derive(clap::Args)]
pub struct Args {
    /// Only this host's
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Only this job's
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// Only those that have this tag. May be repeated
    #[arg(long)]
    tag: Vec<String>,
    /// Only those made of this path, or of a folder above it
    #[arg(long, value_parser = path_parser())]
    path: Option<SnapshotPath>,
    /// Only the newest N of each job
    #[arg(long, value_name = "N")]
    latest: Option<usize>,
    #[command(flatten)]
    from: FromMirror,
}

pub async fn run(Args { host, job, tag, path, latest, from }: Args, context: &Context) -> Result<Exit> {
    let request = Request { host, job, tags: tag, path, latest, mirror: from.mirror };
    let listed = snapshots::list(context, &request).await?;
    let headings = ["ID", "TIME", "HOST", "JOB", "SIZE", "PATHS", "NOTES"];
    context.print(&listed, || output::table(headings, listed.iter().map(row)))?;
    Ok(Exit::Complete)
}

fn row(snapshot: &Listed) -> [String; 7] {
    let mut notes: Vec<_> = snapshot.tags.iter().map(output::escape).collect();
    notes.extend((snapshot.flawed_files > 0).then(|| format!("({} flawed files)", snapshot.flawed_files)));
    notes.extend(snapshot.has_lost_data.then(|| "(has lost data)".to_owned()));
    notes.extend(snapshot.is_stale.then(|| "(may have old bytes)".to_owned()));
    notes.extend(snapshot.imported.then(|| "(imported)".to_owned()));
    notes.extend(snapshot.forgotten.map(|_| "(forgotten)".to_owned()));
    notes.extend(snapshot.damaged.then(|| "(DAMAGED)".to_owned()));
    [
        snapshot.id.to_string(),
        units::local_time(snapshot.time),
        output::escape(&snapshot.host),
        output::escape(&snapshot.job),
        units::bytes(snapshot.bytes),
        snapshot.paths.iter().map(output::escape).collect::<Vec<_>>().join(" "),
        notes.join(" "),
    ]
}
