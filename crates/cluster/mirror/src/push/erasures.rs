//! Bringing an erasure, or its undoing, to every mirror.
//!
//! Each gets a push that sends only the new versions of the snapshots that it has. That adds and expires nothing, so a copy that
//! was made once stays what it is. Readers and fills go by the manifest alone.

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::{Principal, Result, SnapshotId};
use cairn_ledger::{Ledger, leader_rpc};
use cairn_ledger_client::LedgerClient;
use serde::{Deserialize, Serialize};

use super::{Options, Progress, Pusher, identity, push, revocations::remnant_of};
use crate::{Access, SnapshotRow};

/// Marks a push that only revises.
#[derive(Clone, Serialize, Deserialize)]
pub struct Revising {
    /// What the ledger knows the mirror by.
    pub(super) name: String,
    /// [`Progress::only_in_mirror`] is of this host.
    host: String,
}

impl Revising {
    pub(super) fn only_in_mirror(&self, ledger: &Ledger, rows: &[SnapshotRow]) -> BTreeSet<SnapshotId> {
        let hosts = remnant_of(ledger, rows);
        let meant = hosts.host_meant(Principal::Admin, &self.host);
        let own = rows.iter().filter(|row| meant == Some(hosts.owner_of(row.host, &row.record)));
        // An erasure can't revise one that is merely pinned.
        let is_revisable = |id| ledger.snapshots().is_listed(id) || ledger.snapshots().in_trash(id).is_some();
        own.map(|row| row.record.id()).filter(|&id| !is_revisable(id)).collect()
    }
}

/// Asks for the mirrors that have had a push, or are getting their first.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListMirrors;
leader_rpc!(ListMirrors, "mirror.list", Admin, Vec<Listed>);

#[derive(Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    /// The ledger knows it to have every erasure so far.
    pub has_all_revisions: bool,
    /// The cluster is a rehearsal, and mustn't change this mirror.
    pub is_originals: bool,
}

/// Without `access` the leader uses its own keys.
pub async fn revise(
    ledger: &LedgerClient,
    name: &str,
    host: &str,
    access: Option<Access>,
) -> Result<Progress> {
    let revising = Some(Revising { name: name.into(), host: host.into() });
    push(ledger, Options { access, revising, ..Options::to(identity::address_in(name)?) }, |_| {}).await
}

impl Pusher {
    pub(super) async fn list_mirrors(self: Arc<Self>, _: Principal, _: ListMirrors) -> Result<Vec<Listed>> {
        // A first push that ends meanwhile is in the ledger by then.
        let under_way = self.pushes_under_way();
        self.catch_up().await?;
        let ledger = self.replica.read();
        let mut names = ledger.known_mirrors();
        names.extend(under_way);
        let describe = |name: String| Listed {
            has_all_revisions: ledger.mirror_has_all_revisions(&name),
            is_originals: ledger.mirror_is_originals(&name),
            name,
        };
        Ok(names.into_iter().map(describe).collect())
    }
}
