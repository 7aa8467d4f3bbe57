//! How long a mirror keeps a snapshot that the cluster has forgotten.
//!
//! The manifest and the ledger both have the delay, since either may be lost or be behind, and the longer counts. Only a push
//! that names a delay shortens it, and that needs the admin's word if a snapshot would go at once. It never undoes a
//! longer delay that was set after it began.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{Level, Result, SnapshotId, Timestamp, error};
use cairn_ledger::{Command, Ledger};

use super::{
    attempt::Attempt,
    identity,
    rules::{Clock, DEFAULT_DELAY},
};
use crate::{Manifest, SnapshotRow};

const HOSTS_NAMED: usize = 20;

impl Attempt<'_> {
    /// Whether the ledger's record of this address is that of another mirror than the one whose id was `found`.
    pub(super) fn is_swapped(&self, found: Option<u64>) -> bool {
        let ledger = self.replica.read();
        let known = ledger.known_mirror(&self.options.name()).id;
        ledger.level() >= Level::EIGHTH && known.is_some() && known != found
    }

    /// Whether another command has lengthened the delay since this push began, or recorded its own.
    fn is_lengthened(&self, ledger: &Ledger) -> bool {
        let seen = self.progress.borrow().delay_seen;
        ledger.level() >= Level::EIGHTH && seen.is_some() && ledger.mirror_delay(&self.options.name()) > seen
    }

    /// Has the ledger know a swapped mirror by its address, before anything is decided by its delay. A command that sets the
    /// address's delay during the push then sets this mirror's. Returns its id.
    pub(super) async fn take_address(&self, found: Option<u64>) -> Result<u64> {
        let (ledger, name) = (self.ledger()?, self.options.name());
        let (of_address, is_lengthened) = (ledger.mirror_delay(&name), self.is_lengthened(&ledger));
        let mut own = identity::known_elsewhere(&ledger, &name, found);
        // Also if this push fails, the next must take an empty folder for one that isn't mounted.
        own.manifest = own.manifest.max(1);
        if is_lengthened || ledger.mirroring().schedule_of(&name).is_some() {
            own.delay = own.delay.max(of_address);
        }
        let id = identity::record(self.site, &name, found, own, &self.cluster.ledger, self.replica).await?;
        if !is_lengthened {
            self.progress.send_modify(|progress| progress.delay_seen = Some(own.delay.unwrap_or_default()));
        }
        Ok(id)
    }

    /// Returns this push's delay. The ledger then has it, unless the mirror is yet to take the address, whose delay it then
    /// starts with. The dates of the `rows` must be as of `now`.
    pub(super) async fn settle_delay(
        &self,
        old: &Manifest,
        found: Option<u64>,
        rows: &[SnapshotRow],
        now: Timestamp,
    ) -> Result<Duration> {
        let (ledger, name) = (self.ledger()?, self.options.name());
        let (is_swapped, is_lengthened) = (self.is_swapped(found), self.is_lengthened(&ledger));
        let of_address = ledger.mirror_delay(&name);
        let present = of_address.max((old.number > 0).then_some(old.delay)).unwrap_or(DEFAULT_DELAY);
        let least = of_address.filter(|_| is_lengthened).unwrap_or_default();
        let delay = self.options.delay.unwrap_or(present).max(least);
        if delay < present && !self.options.may_drop {
            refuse_any(&name, &given_up(&ledger, rows, now, [present, delay]))?;
        }
        if ledger.level() >= Level::EIGHTH {
            self.progress.send_modify(|it| _ = it.delay_seen.get_or_insert(of_address.unwrap_or_default()));
        }
        if !is_swapped {
            self.record_delay(delay, self.options.delay.is_some()).await?;
        }
        Ok(delay)
    }

    /// The ledger must know this mirror by its address.
    pub(super) async fn record_delay(&self, delay: Duration, may_shorten: bool) -> Result<()> {
        let (ledger, name) = (self.ledger()?, self.options.name());
        if ledger.level() < Level::EIGHTH {
            return Ok(());
        }
        let is_last_word = !self.is_lengthened(&ledger);
        if ledger.mirror_delay(&name) != Some(delay) {
            let (client, may_shorten) = (&self.cluster.ledger, may_shorten && is_last_word);
            client.submit(Command::SetMirrorDelay { name, delay, may_shorten }).await?;
            self.replica.reach(client.position()).await;
        }
        if is_last_word {
            self.progress.send_modify(|progress| progress.delay_seen = Some(delay));
        }
        Ok(())
    }

    /// A push may take days, and the admin may have lengthened the delay meanwhile to save what it is about to drop.
    pub(super) fn check_is_still(&self, delay: Duration) -> Result<()> {
        let seen = self.progress.borrow().delay_seen;
        let ledger = self.replica.read();
        let may_differ = self.options.delay.is_some() && ledger.level() < Level::EIGHTH;
        match may_differ || ledger.mirror_delay(&self.options.name()) <= seen.max(Some(delay)) {
            true => Ok(()),
            false => Err(error!(Stale, "the mirror's delay was lengthened meanwhile")),
        }
    }
}

/// How many snapshots of each host the first delay keeps, and the second doesn't. One that only the lock or a hold on its whole
/// host keeps counts, since that may be all of an archive, and nobody is asked when those end.
fn given_up<'r>(
    ledger: &Ledger,
    rows: &'r [SnapshotRow],
    now: Timestamp,
    delays: [Duration; 2],
) -> BTreeMap<&'r str, u64> {
    let [before, after] = delays.map(|delay| {
        let clock = Clock { now, delay, may_date: true };
        let kept = rows.iter().filter(|row| clock.keeps(clock.dated(row.forgotten)));
        BTreeMap::from_iter(kept.map(|row| (row.record.id(), &*row.record.host)))
    });
    let (snapshots, is_named) =
        (ledger.snapshots(), |id| ledger.holds().0.values().any(|hold| hold.snapshots.contains(&id)));
    let is_safe = |id| snapshots.is_listed(id) || is_named(id);
    let mut counts = BTreeMap::new();
    for (_, host) in before.into_iter().filter(|(id, _)| !after.contains_key(id) && !is_safe(*id)) {
        *counts.entry(host).or_default() += 1;
    }
    counts
}

fn refuse_any(name: &str, counts: &BTreeMap<&str, u64>) -> Result<()> {
    if counts.is_empty() {
        return Ok(());
    }
    let mut hosts =
        Vec::from_iter(counts.iter().take(HOSTS_NAMED).map(|(host, count)| format!("{count} of {host}")));
    hosts.extend(
        (counts.len() > HOSTS_NAMED)
            .then(|| format!("the rest of {} more hosts", counts.len() - HOSTS_NAMED)),
    );
    Err(error!(
        NotConfirmed,
        "with that delay {name} would drop {} forgotten snapshots, which may have no other copy: {}; pass --yes to do so",
        counts.values().sum::<u64>(),
        hosts.join(", ")
    ))
}

/// Each has a row for every version.
pub(super) fn ids_in<'r>(rows: impl IntoIterator<Item = &'r SnapshotRow>) -> BTreeSet<SnapshotId> {
    rows.into_iter().map(|row| row.record.id()).collect()
}
