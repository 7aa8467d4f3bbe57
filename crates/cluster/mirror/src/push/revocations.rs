//! Telling the mirrors of a revocation at once. A fill from one would otherwise take that back.
//!
//! A push may take days, so the word goes in a note of its own, which the next push removes.

use cairn_core::{Result, ensure};
use cairn_env::wire;
use cairn_ledger::{Command, LOST_LEDGER_HOLD, Ledger, Remnant, leader_rpc};
use cairn_ledger_client::LedgerClient;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use super::{Pusher, attempt::Attempt, ownership::Owner};
use crate::{Access, Name, Site, SnapshotRow, manifest::is_damage};

/// Only the admin may lend keys.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TellMirrors(pub Option<Access>);
leader_rpc!(TellMirrors, "mirror.tell", Managers, Vec<Untold>);

#[derive(Serialize, Deserialize)]
pub struct Untold {
    pub url: String,
    /// It is one that `cairn status` shows. Any other may be a copy that was made once.
    pub is_watched: bool,
    pub reason: String,
}

/// Has the leader note in each mirror who has been revoked. Without `access` it uses its own keys.
pub async fn tell_mirrors(ledger: &LedgerClient, access: Option<Access>) -> Result<Vec<Untold>> {
    ledger.ask(TellMirrors(access)).await
}

impl Pusher {
    /// `name` is what the ledger knows the mirror by.
    pub(super) async fn tell(&self, name: &str, lent: Option<Access>) -> Result<()> {
        let (site, _) = self.open_known(name, lent).await?;
        let newest = site.newest().await?;
        // Without a manifest, its first push has copied the hosts already, and may be about to commit.
        ensure!(
            newest.is_some() || self.replica.read().known_mirror(name).manifest == 0,
            NotFound,
            "it has no manifest, so it may not be mounted"
        );
        let owner_at = |manifest| Owner::of(&site, manifest, &self.replica, self.founding);
        let manifest = newest.unwrap_or_default();
        match owner_at(&manifest).await? {
            // No fill from it knows this cluster's credentials.
            Owner::Stranger => return Ok(()),
            owner => owner.refusal(&site.address, false).map_or(Ok(()), Err)?,
        }
        let needs_rows = {
            let ledger = self.replica.copy();
            !ledger.unnoted_departures().is_empty() || ledger.holds().0.contains_key(LOST_LEDGER_HOLD)
        };
        let rows = site.rows(if needs_rows { &manifest.snapshots } else { &[] }).try_concat().await?;
        write_note(&site, name, manifest.number, remnant_of(&self.replica.copy(), &rows)).await?;
        // A take-over looks for notes after its commit. So either it finds this one, or this finds its manifest.
        match site.newest_from(manifest.number + 1).await? {
            Some(later) => owner_at(&later).await?.refusal(&site.address, false).map_or(Ok(()), Err),
            None => Ok(()),
        }
    }
}

impl Attempt<'_> {
    /// Takes in a note that the original left while a take-over was committing, and passes it on in a note of this cluster's.
    /// Every push of a filled cluster looks, since the take-over may have been killed just then.
    pub(super) async fn take_in_late_note(&self, manifest: u32, rows: &[SnapshotRow]) -> Result<()> {
        let Self { cluster, replica, site, .. } = *self;
        if self.founding.is_none() {
            return Ok(());
        }
        let own = self.ledger()?.remnant();
        // A bucket that forbids removal keeps every note, and the original's last one has all that its others do.
        let mut positions = site.revocations().await?;
        positions.retain(|&position| replica.read().is_of_earlier_generation(position));
        if let Some(&position) = positions.last() {
            let note = match site.note(position).await {
                Err(error) if is_damage(&error) => None,
                note => note?,
            };
            let is_late = |it: &Remnant| replica.read().can_take_in(it) && own.may_learn_from(it);
            if let Some(note) = note.filter(is_late) {
                cluster.ledger.submit(Command::TakeOverMirror(Some(note.into()))).await?;
                replica.reach(cluster.ledger.position()).await;
                let remnant = remnant_of(&self.ledger()?, rows);
                return write_note(site, &self.options.name(), manifest, remnant).await;
            }
        }
        Ok(())
    }
}

async fn write_note(site: &Site, name: &str, manifest: u32, mut remnant: Remnant) -> Result<()> {
    remnant.note_manifest(name, manifest);
    site.env.step("mirror.noting").await;
    site.create(Name::Revocation(remnant.position), vec![wire::encode(&remnant).into()]).await
}

/// What a new cluster takes over: the credentials that were issued and revoked, the rules and holds, and the size of a chunk.
pub(super) fn remnant_of(ledger: &Ledger, snapshots: &[SnapshotRow]) -> Remnant {
    let mut remnant =
        Remnant { tombstones: Default::default(), mirroring: Default::default(), ..ledger.remnant() };
    ledger.add_rules_by_series(&mut remnant);
    ledger.add_locks_of_trash(&mut remnant);
    ledger.add_former_hosts(&mut remnant, snapshots.iter().map(|row| &row.record));
    ledger.await_no_unsent_trash(&mut remnant, snapshots.iter().map(|row| &row.record));
    let old = std::mem::take(&mut remnant.map);
    (remnant.map.ledger, remnant.map.settings, remnant.map.client_level) =
        (old.ledger, old.settings, old.client_level);
    remnant
}
