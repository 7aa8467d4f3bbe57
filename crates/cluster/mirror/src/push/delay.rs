//! How long a mirror keeps a snapshot that the cluster has forgotten.
//!
//! The manifest and the ledger both have the delay, since either may be lost or be behind, and the longer counts. Only a push
//! that names a delay shortens it, and that needs the admin's word if a snapshot would go at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{Level, Result, SnapshotId, Timestamp, error};
use cairn_ledger::{Command, Ledger};

use super::{
    attempt::Attempt,
    listing::is_protected,
    rules::{Clock, DEFAULT_DELAY},
};
use crate::{Manifest, SnapshotRow};

const HOSTS_NAMED: usize = 20;

impl Attempt<'_> {
    /// Returns this push's delay, once the ledger has it. The dates of the `rows` must be as of `now`.
    pub(super) async fn settle_delay(
        &self,
        old: &Manifest,
        rows: &[SnapshotRow],
        now: Timestamp,
    ) -> Result<Duration> {
        let (ledger, name) = (self.ledger()?, self.options.name());
        let recorded = ledger.mirror_delay(&name);
        let present = recorded.max((old.number > 0).then_some(old.delay)).unwrap_or(DEFAULT_DELAY);
        let delay = self.options.delay.unwrap_or(present);
        if delay < present && !self.options.may_drop {
            refuse_any(&name, &given_up(&ledger, rows, now, [present, delay]))?;
        }
        if recorded != Some(delay) && ledger.level() >= Level::EIGHTH {
            let (client, may_shorten) = (&self.cluster.ledger, self.options.delay.is_some());
            client.submit(Command::SetMirrorDelay { name, delay, may_shorten }).await?;
            self.replica.reach(client.position()).await;
        }
        Ok(delay)
    }

    /// A push may take days, and the admin may have lengthened the delay meanwhile to save what it is about to drop.
    pub(super) fn check_is_still(&self, delay: Duration) -> Result<()> {
        let ledger = self.replica.read();
        let may_differ = self.options.delay.is_some() && ledger.level() < Level::EIGHTH;
        match may_differ || ledger.mirror_delay(&self.options.name()) <= Some(delay) {
            true => Ok(()),
            false => Err(error!(Stale, "the mirror's delay was lengthened meanwhile")),
        }
    }
}

/// How many snapshots of each host the first delay keeps, and the second doesn't. One that only a hold on its whole host keeps
/// counts, since that may be all of an archive, and nobody is asked at the release.
fn given_up<'r>(
    ledger: &Ledger,
    rows: &'r [SnapshotRow],
    now: Timestamp,
    delays: [Duration; 2],
) -> BTreeMap<&'r str, u64> {
    let lock = ledger.lock().in_force(ledger.age());
    let [before, after] = delays.map(|delay| {
        let clock = Clock { now, delay: delay.max(lock), may_date: true };
        let kept = rows.iter().filter(|row| clock.keeps(clock.dated(row.forgotten)));
        BTreeMap::from_iter(kept.map(|row| (row.record.id(), &*row.record.host)))
    });
    let (snapshots, is_named) =
        (ledger.snapshots(), |id| ledger.holds().0.values().any(|hold| hold.snapshots.contains(&id)));
    let is_safe = |id| {
        snapshots.is_listed(id)
            || is_named(id)
            || snapshots.in_trash(id).is_some_and(|it| is_protected(ledger, &it))
    };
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
