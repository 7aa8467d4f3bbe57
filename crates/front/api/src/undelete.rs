//! Bringing back forgotten snapshots.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{Result, SnapshotId, Timestamp, ensure};
use cairn_env::Access;
use cairn_ledger::{
    Command, Forgotten,
    team::{GetLock, ListForgotten},
};
use cairn_ledger_client::LedgerClient;
use serde::Serialize;

use crate::{
    Call, Topic,
    host_labels::HostLabels,
    hosts,
    json::{as_seconds, as_text},
};

#[derive(Clone)]
pub struct Request {
    /// Ids, or their beginnings.
    pub ids: Vec<String>,
    /// Only this host's. Without ids, that is all of them.
    pub host: Option<String>,
}

#[derive(Serialize)]
pub struct Undeleted {
    #[serde(serialize_with = "as_text")]
    pub undeleted: Vec<SnapshotId>,
}

/// A snapshot that can be brought back.
#[derive(Serialize)]
pub struct InTrash {
    #[serde(serialize_with = "as_text")]
    pub id: SnapshotId,
    pub host: String,
    #[serde(serialize_with = "as_text")]
    pub time: Timestamp,
    #[serde(serialize_with = "as_text")]
    pub forgotten: Timestamp,
    #[serde(rename = "locked_for_seconds", serialize_with = "as_seconds")]
    pub locked_for: Duration,
}

/// Of one host, or of all. Oldest first.
pub async fn list(call: &Call, host: Option<&str>) -> Result<Vec<InTrash>> {
    call.credential()?.require(Access::Monitors)?;
    let (ledger, trash, labels) = read_trash(call, host).await?;
    let now = ledger.ask(GetLock).await?.1;
    let listed = |old: &Forgotten| InTrash {
        id: old.snapshot.id,
        host: labels.of(&old.snapshot).into(),
        time: old.snapshot.record.time,
        forgotten: old.time,
        locked_for: now.until(old.locked_until),
    };
    Ok(trash.iter().map(listed).collect())
}

pub async fn undelete(call: &Call, request: Request) -> Result<Undeleted> {
    call.credential()?.require(Access::Managers)?;
    ensure!(
        !request.ids.is_empty() || request.host.is_some(),
        Invalid,
        "name a snapshot or a host to undelete"
    );
    let (ledger, trash, labels) = read_trash(call, request.host.as_deref()).await?;
    let mut ids = BTreeSet::new();
    for text in &request.ids {
        let matches = |old: &&Forgotten| old.snapshot.id.to_string().starts_with(&text.to_lowercase());
        let found: Vec<_> = trash.iter().filter(matches).map(|old| old.snapshot.id).collect();
        ensure!(
            !found.is_empty() && !text.is_empty(),
            NoSuchSnapshot,
            "no forgotten snapshot {text:?} can be brought back; `cairn undelete --list` shows those that can"
        );
        ensure!(found.len() == 1, Invalid, "{} snapshots begin with {text}; give more digits", found.len());
        ids.extend(found);
    }
    if request.ids.is_empty() {
        ids.extend(trash.iter().map(|old| old.snapshot.id));
        if let Some(host) = request.host.filter(|_| ids.is_empty()) {
            ids.extend(listed_though_removed(&ledger, host).await?);
        }
        ensure!(
            !ids.is_empty(),
            NoSuchSnapshot,
            "that host has no forgotten snapshot that can be brought back"
        );
    }
    ledger.submit(Command::Undelete(ids.iter().copied().collect())).await?;
    // The admin needs the new label to enrol the host again, and the likely guess may be another host's.
    for (old, new) in HostLabels::of_cluster(call).await?.taken_back_since(&labels) {
        call.note(Topic::NameReused, format!("{old} is now listed as {new}"));
    }
    Ok(Undeleted { undeleted: ids.into_iter().collect() })
}

async fn read_trash(call: &Call, host: Option<&str>) -> Result<(LedgerClient, Vec<Forgotten>, HostLabels)> {
    let ledger = call.ledger()?;
    let mut trash = ledger.ask(ListForgotten).await?;
    let labels = HostLabels::of_cluster(call).await?;
    trash.retain(|old| host.is_none_or(|host| labels.of(&old.snapshot) == host));
    cairn_ledger::sort_by_age(&mut trash, |old| &old.snapshot.record);
    Ok((ledger, trash, labels))
}

/// What a fill or a recovery has listed again of a removed host. To undelete that takes the removal back.
async fn listed_though_removed(ledger: &LedgerClient, name: String) -> Result<Vec<SnapshotId>> {
    let host = hosts::find(ledger, &name).await?;
    if !host.is_removed {
        return Ok(Vec::new());
    }
    let listed = ledger.snapshots(Some(name.clone()), SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    Ok(listed.iter().filter(|(it, _)| it.host == host.id).map(|(it, _)| it.id).collect())
}
