//! `cairn find`

use std::time::Duration;

use cairn_api::{
    find::{self, Found, Report, Request},
    ls::FileType,
};
use cairn_core::{Result, Timestamp};

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Args)]
pub struct Args {
    /// A name or a path, as for --exclude: `report*.pdf`, `mail/cur/*` or `/home/ann/**`
    pattern: String,
    /// Only in this host's snapshots
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Only in this job's
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// Only in those made in this long before now
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    since: Option<Duration>,
}

pub async fn run(Args { pattern, host, job, since }: Args, context: &Context) -> Result<Exit> {
    let Report { found, problems } =
        find::find(context, &Request { pattern, host, job, since, ..Request::default() }).await?;
    if context.json() || !found.is_empty() {
        let headings = ["PATH", "HOST", "JOB", "SIZE", "MODIFIED", "FIRST", "LAST", "SNAPSHOT", "NOTE"];
        context.print(&found, || output::table(headings, found.iter().map(row)))?;
    } else {
        output::note("no snapshot that was searched has such a file");
    }
    problems.iter().for_each(|problem| output::note(&output::escape(problem)));
    Ok(if problems.is_empty() { Exit::Complete } else { Exit::Failed })
}

fn row(found: &Found) -> [String; 9] {
    let note = match found.next {
        Some(next) if found.unknown => format!("unreadable on {}", units::local_time(next)),
        Some(next) if found.gone => format!("gone by {}", units::local_time(next)),
        Some(_) => "changed".into(),
        None => "current".into(),
    };
    [
        format!("{}{}", found.path, if found.r#type == FileType::Directory { "/" } else { "" }),
        output::escape(&found.host),
        output::escape(&found.job),
        units::bytes(found.size),
        units::local_time(Timestamp(found.mtime.as_millisecond().max(0) as u64)),
        units::local_time(found.first),
        units::local_time(found.last),
        found.snapshot.to_string(),
        note + if found.is_damaged { " (DAMAGED)" } else { "" },
    ]
}
