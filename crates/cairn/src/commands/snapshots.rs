use std::collections::HashMap;

use cairn_backup::series::job_name;
use cairn_core::{Result, Timestamp};
use cairn_format::{
    series::is_called,
    snapshot::{Details, Private},
};
use cairn_ledger::{Snapshot, Wholeness};
use cairn_restore::read::SnapshotPath;
use serde::Serialize;

use crate::{
    context::Context,
    exit::Exit,
    host_labels::HostLabels,
    mirrors::{self, ANY_ID, FromMirror},
    output,
    snapshot_choice::path_parser,
    units,
};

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

#[derive(Serialize)]
struct Listed<'a> {
    id: String,
    host: &'a str,
    job: String,
    time: String,
    paths: Vec<String>,
    tags: &'a [String],
    files: u64,
    bytes: u64,
    flawed_files: u64,
    incomplete: bool,
    damaged: bool,
    imported: bool,
    /// Only a mirror lists such a one.
    #[serde(skip_serializing_if = "Option::is_none")]
    forgotten: Option<String>,
}

/// `details` is `None` if the record doesn't decrypt. One host's bad record mustn't hide the fleet's.
struct Found {
    host: String,
    snapshot: Snapshot,
    details: Option<Details>,
    /// The credential has the key, and yet it doesn't.
    is_unreadable: bool,
    job: Option<String>,
    wholeness: Wholeness,
    forgotten: Option<Timestamp>,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let mirror = args.from.open(context).await?;
    let all: Vec<_> = match &mirror {
        None => {
            let listed = context.ledger()?.snapshots(args.host.clone(), ANY_ID).await?;
            listed.into_iter().map(|(snapshot, wholeness)| (None, snapshot, wholeness)).collect()
        }
        Some(mirror) => {
            let rows = mirrors::snapshots(context, mirror, args.host.as_deref(), ANY_ID).await?;
            rows.into_iter().map(|row| (row.forgotten, row.into(), Wholeness::Whole)).collect()
        }
    };
    let labels = match &mirror {
        None => HostLabels::of_cluster(context).await?,
        Some(mirror) => HostLabels::of_mirror(context, mirror).await?,
    };
    let has_keys = context.credential()?.has_keys();
    cairn_core::ensure!(
        has_keys || args.tag.is_empty() && args.path.is_none(),
        Denied,
        "paths and tags are encrypted, and this credential has no key to them"
    );
    let (mut newer, mut found) = (HashMap::new(), Vec::new());
    for (forgotten, snapshot, wholeness) in all.into_iter().rev() {
        let keys = context.credential()?.keys_for(&snapshot.record);
        let (details, private) = keys.and_then(|keys| snapshot.record.open_all(&keys)).ok().unzip();
        let is_unreadable = details.is_none() && has_keys;
        let Private { job, .. } = private.flatten().unwrap_or_default();
        if args.job.as_ref().is_some_and(|wanted| !is_called(wanted, job.as_deref(), snapshot.record.source))
        {
            continue;
        }
        let newer: &mut usize = newer.entry((snapshot.host, snapshot.record.source)).or_default();
        if args.admits(details.as_ref()) && args.latest.is_none_or(|latest| *newer < latest) {
            *newer += 1;
            found.push(Found {
                host: labels.of(&snapshot).into(),
                snapshot,
                is_unreadable,
                details,
                job,
                wholeness,
                forgotten,
            });
        }
    }
    found.reverse();
    if context.json() {
        output::print_json(&found.iter().map(Found::listed).collect::<Vec<_>>())?;
    } else {
        output::print(&output::table(
            ["ID", "TIME", "HOST", "JOB", "SIZE", "PATHS", "NOTES"],
            found.iter().map(Found::row),
        ))?;
    }
    Ok(Exit::Complete)
}

impl Args {
    fn admits(&self, details: Option<&Details>) -> bool {
        let (paths, tags) = paths_and_tags(details);
        let covers = |wanted| {
            paths.iter().any(|path| SnapshotPath::parse(path).is_ok_and(|path| path.contains(wanted)))
        };
        self.tag.iter().all(|tag| tags.contains(tag)) && self.path.as_ref().is_none_or(covers)
    }
}

fn paths_and_tags(details: Option<&Details>) -> (&[Vec<u8>], &[String]) {
    details.map_or((&[], &[]), |details| (&details.paths, &details.tags))
}

impl Found {
    fn is_damaged(&self) -> bool {
        self.is_unreadable || self.wholeness == Wholeness::Damaged
    }

    fn job(&self) -> String {
        job_name(self.job.as_deref(), self.snapshot.record.source)
    }

    fn flawed_files(&self) -> u64 {
        self.details.as_ref().map_or(0, |details| details.flawed_files)
    }

    fn listed(&self) -> Listed<'_> {
        let (paths, tags) = paths_and_tags(self.details.as_ref());
        Listed {
            id: self.snapshot.id.to_string(),
            host: &self.host,
            job: self.job(),
            time: units::rfc3339(self.snapshot.record.time),
            paths: paths.iter().map(cairn_core::exact_text).collect(),
            tags,
            files: self.details.as_ref().map_or(0, |details| details.files),
            bytes: self.snapshot.bytes,
            flawed_files: self.flawed_files(),
            incomplete: self.flawed_files() > 0 || !self.snapshot.public().is_complete(),
            damaged: self.is_damaged(),
            imported: self.snapshot.record.is_import(),
            forgotten: self.forgotten.map(units::rfc3339),
        }
    }

    fn row(&self) -> [String; 7] {
        let (paths, tags) = paths_and_tags(self.details.as_ref());
        let mut notes: Vec<_> = tags.iter().map(output::escape).collect();
        notes.extend((self.flawed_files() > 0).then(|| format!("({} flawed files)", self.flawed_files())));
        notes.extend((self.snapshot.public().emptied_paths > 0).then(|| "(has lost data)".to_owned()));
        notes.extend(self.snapshot.record.is_import().then(|| "(imported)".to_owned()));
        notes.extend(self.forgotten.map(|_| "(forgotten)".to_owned()));
        notes.extend(self.is_damaged().then(|| "(DAMAGED)".to_owned()));
        [
            self.snapshot.id.to_string(),
            units::local_time(self.snapshot.record.time),
            output::escape(&self.host),
            output::escape(self.job()),
            units::bytes(self.snapshot.bytes),
            paths.iter().map(output::escape).collect::<Vec<_>>().join(" "),
            notes.join(" "),
        ]
    }
}
