//! Listing snapshots.

use std::collections::HashMap;

use cairn_core::{Result, SnapshotId, Timestamp, ensure};
use cairn_format::{series::is_called, snapshot::Private};
use cairn_ledger::Wholeness;
use cairn_mirror::Address;
use cairn_series::job_name;
use cairn_snapshot::read::SnapshotPath;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{
    Call,
    host_labels::HostLabels,
    json::as_text,
    mirrors::{self, ANY_ID},
    snapshot_choice::{awaited_check, found_stale},
};

/// A snapshot must pass all that are given.
#[derive(Clone, Default)]
pub struct Request {
    pub host: Option<String>,
    pub job: Option<String>,
    pub tags: Vec<String>,
    /// Only those made of this path, or of a folder above it.
    pub path: Option<SnapshotPath>,
    /// Only so many of each job's newest.
    pub latest: Option<usize>,
    /// List this mirror instead of the cluster.
    pub mirror: Option<Address>,
}

/// If its record doesn't decrypt, it has no paths, tags or files. One host's bad record mustn't hide the fleet's.
#[derive(Serialize, ToSchema)]
#[schema(as = Snapshot)]
pub struct Listed {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub id: SnapshotId,
    pub host: String,
    pub job: String,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub time: Timestamp,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Vec<String>)]
    pub paths: Vec<Vec<u8>>,
    pub tags: Vec<String>,
    pub files: u64,
    pub bytes: u64,
    pub flawed_files: u64,
    pub incomplete: bool,
    /// It lacks data, or the credential has the key and yet its record doesn't decrypt.
    pub damaged: bool,
    pub imported: bool,
    /// Only a mirror lists such a one.
    #[serde(serialize_with = "as_text", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub forgotten: Option<Timestamp>,
    /// It lacks much of what an earlier one had.
    #[serde(skip)]
    pub has_lost_data: bool,
    /// A spot check that followed its commit has found a difference.
    #[serde(skip)]
    pub is_stale: bool,
    /// The credential has its key.
    #[serde(skip)]
    pub can_open: bool,
}

/// Oldest first.
pub async fn list(call: &Call, request: &Request) -> Result<Vec<Listed>> {
    let mirror = mirrors::open_if_named(call, request.mirror.as_ref()).await?;
    let all: Vec<_> = match &mirror {
        None => {
            call.doubt_list_unless_current().await?;
            let listed = call.ledger()?.snapshots(request.host.clone(), ANY_ID).await?;
            listed.into_iter().map(|(snapshot, wholeness)| (None, snapshot, wholeness)).collect()
        }
        Some(mirror) => {
            let rows = mirrors::snapshots(call, mirror, request.host.as_deref(), ANY_ID).await?;
            rows.into_iter().map(|row| (row.forgotten, row.into(), Wholeness::Whole)).collect()
        }
    };
    let labels = match &mirror {
        None => HostLabels::of_cluster(call).await?,
        Some(mirror) => HostLabels::of_mirror(call, mirror).await?,
    };
    let has_keys = call.credential()?.has_keys();
    ensure!(
        has_keys || request.tags.is_empty() && request.path.is_none(),
        Denied,
        "paths and tags are encrypted, and this credential has no key to them"
    );
    let (mut newer, mut found, mut stale) = (HashMap::new(), Vec::new(), std::collections::HashSet::new());
    for (forgotten, snapshot, wholeness) in all.into_iter().rev() {
        let keys = call.credential()?.keys_for(&snapshot.record);
        let opened = keys.ok().map(|keys| snapshot.record.open_all(&keys));
        let can_open = opened.is_some();
        let is_unreadable = opened.as_ref().is_some_and(Result::is_err);
        let (details, private) = opened.and_then(Result::ok).unzip();
        let (private, source) = (private.flatten().unwrap_or_default(), snapshot.record.source);
        stale.extend(found_stale(&snapshot, &private).map(|writer| (snapshot.host, source, writer)));
        let is_stale = stale.contains(&(snapshot.host, source, snapshot.record.writer))
            && awaited_check(&snapshot, &private);
        let Private { job, .. } = private;
        if request.job.as_ref().is_some_and(|wanted| !is_called(wanted, job.as_deref(), source)) {
            continue;
        }
        let (paths, tags, files, flawed_files) =
            details.map(|it| (it.paths, it.tags, it.files, it.flawed_files)).unwrap_or_default();
        let newer: &mut usize = newer.entry((snapshot.host, source)).or_default();
        if request.admits(&paths, &tags) && request.latest.is_none_or(|latest| *newer < latest) {
            *newer += 1;
            found.push(Listed {
                id: snapshot.id,
                host: labels.of(&snapshot).into(),
                job: job_name(job.as_deref(), source),
                time: snapshot.record.time,
                paths,
                tags,
                files,
                bytes: snapshot.bytes,
                flawed_files,
                incomplete: flawed_files > 0 || is_stale || !snapshot.public().is_complete(),
                damaged: is_unreadable || wholeness == Wholeness::Damaged,
                imported: snapshot.record.is_import(),
                forgotten,
                can_open,
                is_stale,
                has_lost_data: snapshot.public().emptied_paths > 0,
            });
        }
    }
    found.reverse();
    Ok(found)
}

impl Request {
    fn admits(&self, paths: &[Vec<u8>], tags: &[String]) -> bool {
        let covers = |wanted| {
            paths.iter().any(|path| SnapshotPath::parse(path).is_ok_and(|path| path.contains(wanted)))
        };
        self.tags.iter().all(|tag| tags.contains(tag)) && self.path.as_ref().is_none_or(covers)
    }
}
