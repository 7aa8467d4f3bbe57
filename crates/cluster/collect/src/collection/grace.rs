//! Which crashed backups' uploads a round spares, so that the next attempt needn't send them again. No I/O.
//!
//! A backup that needs several nights is a run of failed attempts, each of which reuses the packs of all before it.
//! So their packs stay or go together, and the grace counts from the last attempt that stored any.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{Timestamp, WriterId};
use cairn_ledger::Ledger;

/// Each attempt earns another period of grace, so that a weekend's pause doesn't undo a fortnight's work. This many
/// at most, so that a backup which has been given up is gone within a week.
const MOST_PERIODS: usize = 7;

/// The attempts at a series since its last snapshot, or at any of a host's series that have none yet. A first backup without a
/// job's name is another series whenever its paths change, and reuses the earlier attempts' packs all the same.
#[derive(Default)]
struct Unfinished {
    writers: Vec<WriterId>,
    /// The other writers have copied packs of these, and have the same date.
    of_hosts: usize,
    salvaged: BTreeSet<Timestamp>,
}

pub fn spared_writers(ledger: &Ledger, now: Timestamp, grace: Duration) -> BTreeSet<WriterId> {
    // A date far ahead came from a wrong clock, and mustn't keep garbage until then.
    let is_within = |time: Timestamp, period| now.since(time).max(time.since(now)) < period;
    let (mut spared, mut unfinished) = (BTreeSet::new(), BTreeMap::<_, Unfinished>::new());
    let run_of = |(host, source)| (host, ledger.snapshots().series(host, source).next().map(|_| source));
    for (writer, packs) in ledger.packs().salvaged_writers() {
        let Some(salvaged) = packs.salvaged else { continue };
        spared.extend(is_within(salvaged, grace).then_some(writer));
        if let Some(series) = ledger.unfinished_series_of(writer) {
            let series = unfinished.entry(run_of(series)).or_default();
            series.writers.push(writer);
            series.of_hosts += usize::from(packs.host.is_some());
            series.salvaged.insert(salvaged);
        }
    }
    let under_way: BTreeSet<_> = ledger.writers().filter_map(|writer| writer.series()).map(run_of).collect();
    for (id, series) in unfinished {
        // Of some attempts only copies may be left, and a recovery gives several the same date.
        let attempts = series.of_hosts.max(series.salvaged.len());
        let period = grace.saturating_mul(attempts.min(MOST_PERIODS) as u32);
        if series.salvaged.iter().any(|&time| is_within(time, period))
            || (under_way.contains(&id) && !grace.is_zero())
        {
            spared.extend(series.writers);
        }
    }
    spared
}
