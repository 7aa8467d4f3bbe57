//! Telling the mirrors of a revocation at once. A cluster that is filled from one would otherwise let the credential in.
//!
//! A push may take days, so the word goes in a note of its own, which the next push removes.

use cairn_core::Result;
use cairn_env::wire;
use cairn_ledger::{Ledger, LedgerClient, Remnant, Replica, leader_rpc};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use crate::{Access, Name, Site, SnapshotRow};

/// Only the admin may lend keys.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TellMirrors(pub Option<Access>);
leader_rpc!(TellMirrors, "mirror.tell", Managers, Vec<Untold>);

#[derive(Serialize, Deserialize)]
pub struct Untold {
    pub url: String,
    /// It is the one that `cairn status` shows. Any other may be a copy that was made once.
    pub is_watched: bool,
    pub reason: String,
}

/// Has the leader note in each mirror who has been revoked. Without `access` it uses its own keys.
pub async fn tell_mirrors(ledger: &LedgerClient, access: Option<Access>) -> Result<Vec<Untold>> {
    ledger.ask(TellMirrors(access)).await
}

pub(super) async fn tell(site: &Site, replica: &Replica, is_watched: bool) -> Result<()> {
    let lacks_pushes = || cairn_core::error!(NotFound, "it has no manifest, so it may not be mounted");
    let manifest = site.newest().await?.ok_or_else(lacks_pushes)?;
    let (is_own, is_inherited, first_event, needs_rows) = {
        let ledger = replica.copy();
        let oldest = ledger.audit().trails.values().filter_map(|trail| trail.events.front());
        (
            manifest.ledger == ledger.id(),
            ledger.lineage().predecessors.contains(&manifest.ledger),
            oldest.map(|event| event.position).min(),
            !ledger.unnoted_departures().is_empty(),
        )
    };
    if !is_own && !is_inherited {
        return Ok(());
    }
    // A drill knows the mirrors of the cluster that it was filled from, and mustn't write to them. It watches none, and
    // only a recovery keeps the audit record.
    if !is_own && !is_watched {
        let pushed = site.remnant(&manifest).await?.position;
        let is_recovered = first_event.is_some_and(|first| first <= pushed);
        cairn_core::ensure!(is_recovered, Denied, "an earlier cluster wrote it, and this may be a drill");
    }
    let rows = site.rows(if needs_rows { &manifest.snapshots } else { &[] }).try_concat().await?;
    let mut remnant = remnant_of(&replica.copy(), &rows);
    remnant.note_manifest(&site.address.to_string(), manifest.number);
    site.create(Name::Revocation(remnant.position), vec![wire::encode(&remnant).into()]).await
}

/// What a new cluster takes over: the credentials that were issued and revoked, the rules and holds, and the size of a chunk.
pub(super) fn remnant_of(ledger: &Ledger, snapshots: &[SnapshotRow]) -> Remnant {
    let mut remnant =
        Remnant { tombstones: Default::default(), mirroring: Default::default(), ..ledger.remnant() };
    ledger.add_rules_by_series(&mut remnant);
    ledger.add_former_hosts(&mut remnant, snapshots.iter().map(|row| &row.record));
    let old = std::mem::take(&mut remnant.map);
    (remnant.map.ledger, remnant.map.settings, remnant.map.client_level) =
        (old.ledger, old.settings, old.client_level);
    remnant
}
