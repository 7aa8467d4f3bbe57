//! Finding which snapshots hold a file, and when it changed.

use std::{collections::HashSet, pin::pin, sync::Arc, time::Duration};

use cairn_core::{Result, SnapshotId, Timestamp, ensure, error};
use cairn_format::{series::is_called, snapshot::Private};
use cairn_ledger::{
    FillStage, Role, Snapshot, Wholeness,
    queries::{GetMirroring, GetPosition},
};
use cairn_ledger_client::Lease;
use cairn_reader::ChunkReader;
use cairn_series::job_name;
use cairn_snapshot::read::{self, SnapshotPath, Version};
use cairn_source::patterns::{Patterns, normal_forms};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{
    Call,
    host_labels::HostLabels,
    json::as_text,
    ls::{FileType, mtime_of},
    mirrors::ANY_ID,
};

/// Series are searched in batches that stay in memory. These share their round trips.
const SERIES_AT_ONCE: usize = 32;
const BATCHES_AT_ONCE: usize = 4;

#[derive(Clone, Default)]
pub struct Request {
    /// A name or a path, as a backup's excludes are written.
    pub pattern: String,
    pub host: Option<String>,
    pub job: Option<String>,
    /// Only in the snapshots that were made in this long before now.
    pub since: Option<Duration>,
    /// Only in the snapshots that were made at this time or later.
    pub not_before: Timestamp,
    /// The caller names the `host` in the audit record. Otherwise the search is recorded as one that may have read any.
    /// It takes a credential that may watch the fleet.
    pub is_audited_by_caller: bool,
}

#[derive(Default)]
pub struct Report {
    pub found: Vec<Found>,
    /// What couldn't be searched, in words.
    pub problems: Vec<String>,
}

/// One version of a file.
#[derive(Serialize, ToSchema)]
pub struct Found {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub path: SnapshotPath,
    pub host: String,
    pub job: String,
    pub r#type: FileType,
    pub size: u64,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub mtime: jiff::Timestamp,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub first: Timestamp,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub last: Timestamp,
    /// The newest that has it, of those that aren't damaged if there are any.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub snapshot: SnapshotId,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Vec<String>)]
    pub snapshots: Vec<SnapshotId>,
    pub gone: bool,
    /// The next snapshot may have it too: it couldn't be read there.
    pub unknown: bool,
    /// The time of the series' next snapshot. `None` if this version is the current one.
    #[serde(skip)]
    pub next: Option<Timestamp>,
    /// All snapshots that have it are damaged.
    #[serde(skip)]
    pub is_damaged: bool,
}

pub async fn find(call: &Call, request: &Request) -> Result<Report> {
    // A name that came from a Mac has its accents decomposed, and keyboards give them composed.
    let (folders, name) = request.pattern.split_at(request.pattern.rfind('/').map_or(0, |slash| slash + 1));
    let spellings = normal_forms(name).into_iter().filter(|form| form != name).chain([name.into()]);
    let patterns =
        Patterns::new(&Vec::from_iter(spellings.map(|name| format!("{folders}{name}"))), &[] as &[&str])?;
    let patterns = patterns.filter(|_| !request.pattern.starts_with('!'));
    let patterns = patterns.ok_or_else(|| error!(Invalid, "write \\! for a name that begins with !"))?;
    let (patterns, ledger) = (Arc::new(patterns), call.ledger()?);
    // The lease puts the search in the audit record, and is refused while a fill has yet to copy the snapshots.
    if !request.is_audited_by_caller || ledger.ask(GetMirroring).await?.0.fill == Some(FillStage::Copying) {
        Lease::open(&ledger, Role::Reader { snapshot: None }).await?.close().await?;
    }
    call.doubt_list_unless_current().await?;
    let list = || ledger.snapshots(request.host.clone(), ANY_ID);
    // Pinning would cost more than a small search does. Instead a search that collection has disturbed is made again.
    loop {
        let listed = list().await?;
        let mut gone = HashSet::<_>::from_iter(listed.iter().map(|(snapshot, _)| snapshot.id));
        let report = search(request, &patterns, call, listed).await?;
        if report.problems.is_empty() {
            return Ok(report);
        }
        list().await?.iter().for_each(|(snapshot, _)| _ = gone.remove(&snapshot.id));
        if gone.is_empty() {
            return Ok(report);
        }
    }
}

async fn search(
    request: &Request,
    patterns: &Arc<Patterns>,
    call: &Call,
    mut listed: Vec<(Snapshot, Wholeness)>,
) -> Result<Report> {
    let (cluster, credential) = (call.cluster()?, call.credential()?);
    let (position, now) = (cluster.ledger.ask(GetPosition).await?, cluster.env.wall_clock());
    listed.retain(|(snapshot, _)| request.since.is_none_or(|since| now.since(snapshot.record.time) <= since));
    listed.retain(|(snapshot, _)| snapshot.record.time >= request.not_before);
    let labels = HostLabels::of_cluster(call).await?;
    // A search pins nothing, so the nodes don't refuse it a host that has left the group.
    let count = listed.len();
    listed.retain(|(snapshot, _)| !labels.is_beyond(credential, snapshot.host));
    if let Some(host) = request.host.as_ref().filter(|_| listed.len() < count) {
        return Err(error!(Denied, "host {host:?} is not in this credential's group"));
    }
    let series_of = |(snapshot, _): &(Snapshot, Wholeness)| (snapshot.host, snapshot.record.source);
    listed.sort_by_key(series_of);
    let series: Vec<_> = listed.chunk_by(|a, b| series_of(a) == series_of(b)).collect();
    let reader = ChunkReader::for_a_command(&cluster, position);
    let search_batch = async |batch: &[&[(Snapshot, Wholeness)]]| {
        let (mut report, mut trees, mut searched) = (Report::default(), Vec::new(), Vec::new());
        for series in batch {
            let source = series[0].0.record.source;
            let (mut name, mut roots, mut snapshots, mut flaws) = (None, Vec::new(), Vec::new(), Vec::new());
            for listed @ (snapshot, _) in *series {
                let keys = credential.keys_for(&snapshot.record);
                match keys.and_then(|keys| Ok((keys, snapshot.record.open_all(&keys)?))) {
                    Ok((keys, (details, private))) => {
                        let Private { job, contents, .. } = private.unwrap_or_default();
                        let flawed =
                            contents.flaws.iter().filter_map(|flaw| SnapshotPath::parse(&flaw.path).ok());
                        // A record names only so many, and any path may be among the others.
                        let unnamed =
                            (details.flawed_files > contents.flaws.len() as u64).then(SnapshotPath::root);
                        flaws.push(Vec::from_iter(flawed.chain(unnamed)));
                        name = job.or(name);
                        roots.push((keys, details.root));
                        snapshots.push(listed);
                    }
                    Err(cause) => {
                        report.problems.push(format!("can't search snapshot {}: {cause}", snapshot.id))
                    }
                }
            }
            if request.job.as_ref().is_none_or(|job| is_called(job, name.as_deref(), source)) {
                trees.push(roots);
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
                report.found.push(Found::of(version, is_unknown, labels.of(&snapshots[0].0), job, snapshots));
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
        all.found.extend(report.found);
        all.problems.extend(report.problems);
    }
    ensure!(
        has_searched || request.job.is_none(),
        NoSuchSnapshot,
        "that job has no snapshot to search; see `cairn job list`"
    );
    Ok(all)
}

impl Found {
    fn of(
        version: &Version,
        is_unknown: bool,
        host: &str,
        job: &str,
        series: &[&(Snapshot, Wholeness)],
    ) -> Self {
        let (Version { path, entry, is_gone, .. }, run) = (version, &series[version.snapshots.clone()]);
        let (first, last) = (&run[0].0.record, &run[run.len() - 1].0.record);
        let best = run.iter().rfind(|(_, wholeness)| *wholeness != Wholeness::Damaged);
        Self {
            path: path.clone(),
            host: host.into(),
            job: job.into(),
            r#type: FileType::of(entry),
            size: entry.size(),
            mtime: mtime_of(entry),
            first: first.time,
            last: last.time,
            snapshot: best.unwrap_or(&run[run.len() - 1]).0.id,
            snapshots: run.iter().map(|(snapshot, _)| snapshot.id).collect(),
            gone: *is_gone && !is_unknown,
            unknown: is_unknown,
            next: series.get(version.snapshots.end).map(|(next, _)| next.record.time),
            is_damaged: best.is_none(),
        }
    }
}
