//! Erasing paths from all of a host's snapshots.

mod mirrors;

use std::time::Duration;

use cairn_core::{Error, ErrorCode, Result, SnapshotId, Timestamp, escape};
use cairn_erase::{Eraser, Report};
use cairn_ledger::{team::ListOperators, versions::ListVersions};
use cairn_snapshot::read::{Choice, Pinned, SnapshotPath};
use serde::Serialize;

use crate::{
    Call, Topic,
    json::{as_seconds, as_text},
};

#[derive(Clone)]
pub struct Request {
    pub host: String,
    pub paths: Vec<SnapshotPath>,
    pub dry_run: bool,
}

/// What an erasure has done, or its undoing.
#[derive(Serialize)]
pub struct Erased {
    pub dry_run: bool,
    pub host: String,
    pub paths: Vec<String>,
    /// The second views that went with them.
    pub views: Vec<String>,
    /// Those that have changed, oldest first.
    pub snapshots: Vec<Changed>,
    pub bytes_stored_whole: u64,
    pub unfinished: Vec<Unfinished>,
    pub is_complete: bool,
    /// What keeps the data in the cluster for now.
    pub pending: Option<Pending>,
}

#[derive(Serialize)]
pub struct Changed {
    #[serde(serialize_with = "as_text")]
    pub id: SnapshotId,
    #[serde(serialize_with = "as_text")]
    pub time: Timestamp,
    pub is_forgotten: bool,
    pub files: u64,
    pub bytes: u64,
}

#[derive(Serialize)]
pub struct Unfinished {
    #[serde(serialize_with = "as_text")]
    pub id: SnapshotId,
    pub reason: String,
}

/// An erasure that can still be undone.
#[derive(Serialize)]
pub struct Pending {
    pub paths: Vec<String>,
    pub snapshots: u64,
    #[serde(serialize_with = "as_text")]
    pub erased: Timestamp,
    #[serde(rename = "grace_left_seconds", serialize_with = "as_seconds")]
    pub grace_left: Duration,
    #[serde(rename = "locked_for_seconds", serialize_with = "as_seconds")]
    pub locked_for: Duration,
    pub holds: Vec<String>,
}

pub async fn erase(call: &Call, request: &Request) -> Result<Erased> {
    let (eraser, host) = (eraser(call, request).await?, escape(&request.host));
    // A snapshot that the list lacks may come back with the paths.
    call.doubt_list_unless_current().await?;
    let on_wait = |count| {
        call.inform(
            Topic::Erasure,
            format!("waiting for {count} running backups of {host}, to erase from those too"),
        )
    };
    let report = match eraser.erase(request.dry_run, on_wait).await {
        Err(error) if error.code == ErrorCode::NoSuchPath => {
            for Unfinished { id, reason } in
                mirrors::revise(call, request).await?.what_stays(call, &eraser, &Report::default()).await
            {
                call.warn(
                    Topic::Erasure,
                    format!("snapshot {id} may still hold some of it: {}", escape(reason)),
                );
            }
            return Err(error);
        }
        report => report?,
    };
    for (path, target) in &report.pointers {
        if !SnapshotPath::parse(target).is_ok_and(|to| eraser.paths().iter().any(|path| path.contains(&to))) {
            let target = escape(target);
            call.warn(Topic::Symlink, format!("in some snapshots {path} leads to {target}, which stays"));
        }
    }
    for (origin, views) in &report.shared {
        let (count, first) = (views.len(), views.first().expect("it was noted for a view"));
        call.warn(
            Topic::Erasure,
            format!("{origin} may be shared, so it stays at {count} other mount points, such as {first}; add with --path those that should go"),
        );
    }
    if report.is_outrun {
        let warning = match report.is_still_saved {
            true => format!("{host} keeps saving these paths; delete them there, and run this again"),
            false => format!(
                "each backup of {host} builds on erased data before this has rewritten it; pause them, and run this again"
            ),
        };
        call.warn(Topic::Erasure, warning);
    }
    if let count @ 1.. = report.unfinished_backups.len() {
        call.warn(
            Topic::Erasure,
            format!("{count} backups of {host} left no snapshot, and may go on and save these paths; run this again once they have ended"),
        );
    }
    if !report.changed.is_empty() {
        warn_of_folder_credentials(call, &request.host).await?;
    }
    let revised = mirrors::revise(call, request).await?;
    let only_in_mirrors = revised.what_stays(call, &eraser, &report).await;
    let mut erased = reply(request, eraser.paths(), report);
    erased.unfinished.extend(only_in_mirrors);
    erased.is_complete &= revised.are_all_told && erased.unfinished.is_empty();
    erased.is_complete &= request.dry_run || mirrors::are_all_known(call).await?;
    erased.pending =
        list(call, &request.host).await?.into_iter().find(|pending| pending.paths == erased.paths);
    Ok(erased)
}

pub async fn undo(call: &Call, request: &Request) -> Result<Erased> {
    let eraser = eraser(call, request).await?;
    end_undo(call, request, eraser.paths(), eraser.undo(request.dry_run).await).await
}

/// The mirrors are told even if nothing was left to do here, since an earlier run may not have reached them.
async fn end_undo(
    call: &Call,
    request: &Request,
    paths: &[SnapshotPath],
    outcome: Result<Report>,
) -> Result<Erased> {
    let report = match outcome {
        Err(error) if !matches!(error.code, ErrorCode::NoSuchPath | ErrorCode::NoSuchSnapshot) => {
            return Err(error);
        }
        report => report,
    };
    let are_all_told = mirrors::revise(call, request).await?.are_all_told;
    let mut undone = reply(request, paths, report?);
    undone.is_complete &= are_all_told;
    Ok(undone)
}

/// Lets the admin read a former version by the id that a refused undo gave. `error` is why no snapshot has that id.
pub(crate) async fn open_former(
    call: &Call,
    choice: Choice,
    host: Option<&str>,
    error: Error,
) -> Result<Pinned> {
    let (credential, ids) = (call.credential()?, choice.ids());
    let is_meant =
        error.code == ErrorCode::NoSuchSnapshot && ids.start() == ids.end() && credential.admin().is_ok();
    let Some(host) = host.filter(|_| is_meant) else { return Err(error) };
    let page = call.ledger()?.ask(ListVersions { host: host.into(), first: *ids.start() }).await?;
    let found = page.versions.first().map(|version| &version.snapshot).filter(|it| ids.contains(&it.id));
    let Some((id, snapshot)) = found.and_then(|it| Some((it.id, it.former_of?))) else { return Err(error) };
    call.warn(
        Topic::Erasure,
        format!("{id} is a former version of snapshot {snapshot}, and may show erased paths"),
    );
    Pinned::open_former(&call.cluster()?, id, |record| credential.keys_for(record)).await
}

/// Takes damaged snapshots back to a version that is whole. The request's paths don't count.
pub async fn mend(call: &Call, request: &Request) -> Result<Erased> {
    let admin = call.credential()?.admin()?.key;
    let report = cairn_erase::mend(call.cluster()?, admin, request.host.clone(), request.dry_run).await;
    end_undo(call, request, &[], report).await
}

/// Oldest first.
pub async fn list(call: &Call, host: &str) -> Result<Vec<Pending>> {
    let admin = call.credential()?.admin()?.key;
    let listed = |pending: cairn_erase::Pending| Pending {
        paths: pending.paths.iter().map(SnapshotPath::to_json).collect(),
        snapshots: pending.snapshots,
        erased: pending.time,
        grace_left: pending.grace_left,
        locked_for: pending.locked_for,
        holds: pending.holds.into_iter().collect(),
    };
    Ok(cairn_erase::pending(&call.cluster()?, &admin, host).await?.into_iter().map(listed).collect())
}

async fn eraser(call: &Call, request: &Request) -> Result<Eraser> {
    let admin = call.credential()?.admin()?.key;
    let eraser = Eraser::new(call.cluster()?, admin, request.host.clone(), request.paths.clone())?;
    call.ledger()?.level_to_write().await?;
    Ok(eraser)
}

/// Such a credential has its own copy of the way into each snapshot, as that was when it was issued.
async fn warn_of_folder_credentials(call: &Call, host: &str) -> Result<()> {
    for (operator, own_host) in call.ledger()?.ask(ListOperators).await?.0 {
        if own_host == host && operator.spec.folder.is_some() && !operator.revoked {
            let name = escape(&operator.spec.name);
            call.warn(
                Topic::Erasure,
                format!("operator {name} still sees its folder as it was; revoke it, and add it again if it is needed"),
            );
        }
    }
    Ok(())
}

fn reply(request: &Request, paths: &[SnapshotPath], report: Report) -> Erased {
    let mut snapshots = Vec::from_iter(report.changed.into_iter().map(|(id, it)| Changed {
        id,
        time: it.time,
        is_forgotten: it.is_forgotten,
        files: it.totals.files,
        bytes: it.totals.bytes,
    }));
    snapshots.sort_by_key(|snapshot| snapshot.time);
    Erased {
        dry_run: request.dry_run,
        host: request.host.clone(),
        paths: paths.iter().map(SnapshotPath::to_json).collect(),
        views: report.views.iter().map(SnapshotPath::to_json).collect(),
        snapshots,
        bytes_stored_whole: report.bytes_stored_whole,
        is_complete: report.doubts.is_empty() && !report.is_outrun && report.unfinished_backups.is_empty(),
        unfinished: report
            .doubts
            .into_iter()
            .map(|(id, cause)| Unfinished { id, reason: cause.message })
            .collect(),
        pending: None,
    }
}
