use std::collections::{HashMap, hash_map::Entry};

use cairn_core::{Result, SnapshotId};
use cairn_files::read::SnapshotPath;
use cairn_format::snapshot::Details;
use cairn_ledger::{Snapshot, Wholeness};
use serde::Serialize;

use crate::{Exit, context::Context, output, snapshot_choice::path_parser, units};

#[derive(clap::Args)]
pub struct Args {
    /// Only this host's
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Only those that have this tag. May be repeated
    #[arg(long)]
    tag: Vec<String>,
    /// Only those made of this path, or of a folder above it
    #[arg(long, value_parser = path_parser())]
    path: Option<SnapshotPath>,
    /// Only the newest N of each host and set of paths
    #[arg(long, value_name = "N")]
    latest: Option<usize>,
}

#[derive(Serialize)]
struct Listed<'a> {
    id: String,
    host: &'a str,
    time: String,
    paths: Vec<std::borrow::Cow<'a, str>>,
    tags: &'a [String],
    files: u64,
    bytes: u64,
    flawed_files: u64,
    damaged: bool,
}

/// `details` is `None` if the record doesn't decrypt. One host's bad record mustn't hide the fleet's.
struct Found {
    snapshot: Snapshot,
    details: Option<Details>,
    wholeness: Wholeness,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let all = context.ledger()?.snapshots(args.host.clone(), SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    let (mut keys, mut newer, mut found) = (HashMap::new(), HashMap::new(), Vec::new());
    for (snapshot, wholeness) in all.into_iter().rev() {
        let keys = match keys.entry(snapshot.host) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(place) => *place.insert(context.credential()?.keys_of(&snapshot.record.host)?),
        };
        let details = snapshot.record.open(&keys).ok();
        let newer: &mut usize = newer.entry((snapshot.host, snapshot.record.source)).or_default();
        if args.admits(details.as_ref()) && args.latest.is_none_or(|latest| *newer < latest) {
            *newer += 1;
            found.push(Found { snapshot, details, wholeness });
        }
    }
    found.reverse();
    if context.json() {
        output::print_json(&found.iter().map(Found::listed).collect::<Vec<_>>())?;
    } else {
        output::print(&output::table(
            ["ID", "TIME", "HOST", "SIZE", "PATHS", "NOTES"],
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
        self.details.is_none() || self.wholeness == Wholeness::Damaged
    }

    fn flawed_files(&self) -> u64 {
        self.details.as_ref().map_or(0, |details| details.flawed_files)
    }

    fn listed(&self) -> Listed<'_> {
        let (paths, tags) = paths_and_tags(self.details.as_ref());
        Listed {
            id: self.snapshot.id.to_string(),
            host: &self.snapshot.record.host,
            time: units::rfc3339(self.snapshot.record.time),
            paths: paths.iter().map(|path| String::from_utf8_lossy(path)).collect(),
            tags,
            files: self.details.as_ref().map_or(0, |details| details.files),
            bytes: self.snapshot.bytes,
            flawed_files: self.flawed_files(),
            damaged: self.is_damaged(),
        }
    }

    fn row(&self) -> [String; 6] {
        let (paths, tags) = paths_and_tags(self.details.as_ref());
        let mut notes: Vec<_> = tags.iter().map(output::escape).collect();
        notes.extend((self.flawed_files() > 0).then(|| format!("({} flawed files)", self.flawed_files())));
        notes.extend(self.is_damaged().then(|| "(DAMAGED)".to_owned()));
        [
            self.snapshot.id.to_string(),
            units::local_time(self.snapshot.record.time),
            output::escape(&self.snapshot.record.host),
            units::bytes(self.snapshot.bytes),
            paths.iter().map(output::escape).collect::<Vec<_>>().join(" "),
            notes.join(" "),
        ]
    }
}
