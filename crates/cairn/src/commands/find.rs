//! `cairn find`

use std::{collections::HashSet, pin::pin, sync::Arc, time::Duration};

use cairn_backup::series::job_name;
use cairn_client::ChunkReader;
use cairn_core::{Result, error};
use cairn_format::{series::is_called, snapshot::Private};
use cairn_ledger::{Lease, Role, Snapshot, Wholeness, queries::GetPosition};
use cairn_restore::read::{self, SnapshotPath, Version};
use cairn_source::patterns::Patterns;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::ls::{mtime_of, type_of};
use crate::{context::Context, exit::Exit, mirrors::ANY_ID, output, units};

/// Series are searched in batches that stay in memory. These share their round trips.
const SERIES_AT_ONCE: usize = 32;
const BATCHES_AT_ONCE: usize = 4;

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

/// One version of a file.
#[derive(Serialize)]
struct Found {
    path: String,
    host: String,
    job: String,
    r#type: &'static str,
    size: u64,
    mtime: String,
    first: String,
    last: String,
    /// The newest that has it.
    snapshot: String,
    snapshots: Vec<String>,
    gone: bool,
    /// The next snapshot may have it too: it couldn't be read there.
    unknown: bool,
}

#[derive(Default)]
struct Report {
    values: Vec<Found>,
    rows: Vec<[String; 9]>,
    problems: Vec<String>,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let patterns = Patterns::new(std::slice::from_ref(&args.pattern), &[] as &[&str])?;
    let patterns = patterns.filter(|_| !args.pattern.starts_with('!'));
    let patterns = patterns.ok_or_else(|| error!(Invalid, "write \\! for a name that begins with !"))?;
    let (patterns, ledger) = (Arc::new(patterns), context.ledger()?);
    // This puts the search in the audit record.
    Lease::open(&ledger, Role::Reader { snapshot: None }).await?.close().await?;
    let list = async || ledger.snapshots(args.host.clone(), ANY_ID).await;
    // Pinning would cost more than a small search does. Instead a search that collection has disturbed is made again.
    let Report { values, rows, problems } = loop {
        let listed = list().await?;
        let mut gone = HashSet::<_>::from_iter(listed.iter().map(|(snapshot, _)| snapshot.id));
        let report = search(&args, &patterns, context, listed).await?;
        if report.problems.is_empty() {
            break report;
        }
        list().await?.iter().for_each(|(snapshot, _)| _ = gone.remove(&snapshot.id));
        if gone.is_empty() {
            break report;
        }
    };
    if context.json() || !rows.is_empty() {
        let headings = ["PATH", "HOST", "JOB", "SIZE", "MODIFIED", "FIRST", "LAST", "SNAPSHOT", "NOTE"];
        context.print(&values, || output::table(headings, rows))?;
    } else {
        output::note("no snapshot that was searched has such a file");
    }
    problems.iter().for_each(|problem| output::note(&output::escape(problem)));
    Ok(if problems.is_empty() { Exit::Complete } else { Exit::Failed })
}

async fn search(
    args: &Args,
    patterns: &Arc<Patterns>,
    context: &Context,
    mut listed: Vec<(Snapshot, Wholeness)>,
) -> Result<Report> {
    let (cluster, credential, is_json) = (context.cluster()?, context.credential()?, context.json());
    let (position, now) = (cluster.ledger.ask(GetPosition).await?, cluster.env.wall_clock());
    listed.retain(|(snapshot, _)| args.since.is_none_or(|since| now.since(snapshot.record.time) <= since));
    let series_of = |(snapshot, _): &(Snapshot, Wholeness)| (snapshot.host, snapshot.record.source);
    listed.sort_by_key(series_of);
    // Trees under different keys have nothing in common, so a rotation begins another search.
    let key_of = |(snapshot, _): &(Snapshot, Wholeness)| {
        credential.keys_for(&snapshot.record).ok().map(|keys| keys.host)
    };
    let series: Vec<_> =
        listed.chunk_by(|a, b| series_of(a) == series_of(b) && key_of(a) == key_of(b)).collect();
    let reader = ChunkReader::for_a_command(&cluster, position);
    let search_batch = async |batch: &[&[(Snapshot, Wholeness)]]| {
        let (mut report, mut trees, mut searched) = (Report::default(), Vec::new(), Vec::new());
        for series in batch {
            let (keys, source) = (credential.keys_for(&series[0].0.record)?, series[0].0.record.source);
            let (mut name, mut roots, mut snapshots, mut flaws) = (None, Vec::new(), Vec::new(), Vec::new());
            for listed @ (snapshot, _) in *series {
                match snapshot.record.open_all(&keys) {
                    Ok((details, private)) => {
                        let Private { job, contents, .. } = private.unwrap_or_default();
                        let flawed =
                            contents.flaws.iter().filter_map(|flaw| SnapshotPath::parse(&flaw.path).ok());
                        flaws.push(Vec::from_iter(flawed));
                        name = job.or(name);
                        roots.push(details.root);
                        snapshots.push(listed);
                    }
                    Err(cause) => {
                        report.problems.push(format!("can't search snapshot {}: {cause}", snapshot.id))
                    }
                }
            }
            if args.job.as_ref().is_none_or(|job| is_called(job, name.as_deref(), source)) {
                trees.push((keys, roots));
                searched.push((job_name(name.as_deref(), source), snapshots, flaws));
            }
        }
        let (reader, patterns) = (reader.clone(), patterns.clone());
        let histories =
            cluster.env.spawn(async move { read::search(&reader, &patterns, &trees).await }).await?;
        for ((job, snapshots, flaws), history) in searched.iter().zip(histories) {
            for version in &history.versions {
                let next = version.snapshots.end;
                let damaged =
                    history.unreadable.iter().filter(|(at, ..)| *at == next).map(|(_, folder, _)| folder);
                let mut unread = damaged.chain(flaws.get(next).into_iter().flatten());
                let is_unknown = version.is_gone && unread.any(|unread| unread.contains(&version.path));
                report.add(version, is_unknown, job, snapshots, is_json);
            }
            report.problems.extend(history.unreadable.iter().map(|(at, folder, cause)| {
                format!("can't search all of {folder} from snapshot {} on: {cause}", snapshots[*at].0.id)
            }));
        }
        Result::<_>::Ok((report, !searched.is_empty()))
    };
    let mut reports =
        pin!(stream::iter(series.chunks(SERIES_AT_ONCE)).map(search_batch).buffered(BATCHES_AT_ONCE));
    let (mut all, mut has_searched) = (Report::default(), false);
    while let Some((report, is_wanted)) = reports.try_next().await? {
        has_searched |= is_wanted;
        all.values.extend(report.values);
        all.rows.extend(report.rows);
        all.problems.extend(report.problems);
    }
    cairn_core::ensure!(
        has_searched || args.job.is_none(),
        NoSuchSnapshot,
        "that job has no snapshot to search; see `cairn job list`"
    );
    Ok(all)
}

impl Report {
    fn add(
        &mut self,
        version: &Version,
        is_unknown: bool,
        job: &str,
        series: &[&(Snapshot, Wholeness)],
        is_json: bool,
    ) {
        let (Version { path, entry, is_gone, .. }, run) = (version, &series[version.snapshots.clone()]);
        let (first, last) = (&run[0].0.record, &run[run.len() - 1].0.record);
        let best = run.iter().rfind(|(_, wholeness)| *wholeness != Wholeness::Damaged);
        let snapshot = best.unwrap_or(&run[run.len() - 1]).0.id.to_string();
        if is_json {
            return self.values.push(Found {
                path: path.to_json(),
                host: last.host.clone(),
                job: job.into(),
                r#type: type_of(entry).0,
                size: entry.size(),
                mtime: mtime_of(entry).to_string(),
                first: units::rfc3339(first.time),
                last: units::rfc3339(last.time),
                snapshot,
                snapshots: run.iter().map(|(snapshot, _)| snapshot.id.to_string()).collect(),
                gone: *is_gone && !is_unknown,
                unknown: is_unknown,
            });
        }
        let note = match series.get(version.snapshots.end) {
            Some((next, _)) if is_unknown => format!("unreadable on {}", units::local_time(next.record.time)),
            Some((next, _)) if *is_gone => format!("gone by {}", units::local_time(next.record.time)),
            Some(_) => "changed".into(),
            None => "current".into(),
        };
        let modified = cairn_core::Timestamp(mtime_of(entry).as_millisecond().max(0) as u64);
        self.rows.push([
            format!("{path}{}", if type_of(entry).1 == 'd' { "/" } else { "" }),
            output::escape(&last.host),
            output::escape(job),
            units::bytes(entry.size()),
            units::local_time(modified),
            units::local_time(first.time),
            units::local_time(last.time),
            snapshot,
            note + if best.is_none() { " (DAMAGED)" } else { "" },
        ]);
    }
}
