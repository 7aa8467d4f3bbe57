//! Keeping snapshots from being forgotten or expired. Each operation replies with all the holds that there are then.

use cairn_core::{Result, SnapshotId, Timestamp, check_name, ensure};
use cairn_ledger::{Command, Hosts, NamedHold, keeping::GetRetention, queries::ListHosts};
use cairn_snapshot::read::Choice;
use serde::Serialize;

use crate::{Call, json::as_text};

/// For a name that is known, it adds to that hold.
#[derive(Clone)]
pub struct Add {
    pub name: String,
    /// Ids, or their beginnings.
    pub ids: Vec<String>,
    /// All snapshots of this host: also its later ones, and those that were forgotten and are still stored.
    pub host: Option<String>,
}

#[derive(Serialize)]
pub struct Hold {
    pub name: String,
    #[serde(serialize_with = "as_text")]
    pub since: Timestamp,
    pub hosts: Vec<String>,
    #[serde(serialize_with = "as_text")]
    pub snapshots: Vec<SnapshotId>,
}

pub async fn add(call: &Call, Add { name, ids, host }: Add) -> Result<Vec<Hold>> {
    check_name(&name)?;
    ensure!(!ids.is_empty() || host.is_some(), Invalid, "name a snapshot or a host to hold");
    let ledger = call.ledger()?;
    let mut snapshots = Vec::new();
    for id in ids {
        let choice: Choice = id.parse()?;
        ensure!(choice != Choice::Latest, Invalid, "give an id from `cairn snapshots`");
        snapshots.push(choice.find(&ledger, None).await?);
    }
    ledger.submit(Command::AddHold { name, host, snapshots }).await?;
    list(call).await
}

pub async fn release(call: &Call, name: String) -> Result<Vec<Hold>> {
    let ledger = call.ledger()?;
    let is_known = ledger.ask(GetRetention).await?.holds.0.contains_key(&name);
    ensure!(is_known, NoSuchHold, "no hold is called {name:?}; see `cairn hold list`");
    ledger.submit(Command::ReleaseHold(name)).await?;
    list(call).await
}

pub async fn list(call: &Call) -> Result<Vec<Hold>> {
    let ledger = call.ledger()?;
    let (holds, hosts) = (ledger.ask(GetRetention).await?.holds.0, ledger.ask(ListHosts).await?);
    let name_of = |id| hosts.iter().find(|host| host.id == id).map_or(Hosts::ADMIN, |host| &host.name);
    let hold = |(name, hold): (&String, &NamedHold)| Hold {
        name: name.clone(),
        since: hold.since,
        hosts: hold.hosts.iter().map(|&id| name_of(id).into()).collect(),
        snapshots: hold.snapshots.iter().copied().collect(),
    };
    Ok(holds.iter().map(hold).collect())
}
