//! P3 and P4: what the keeper's dumps of the index held.

use std::collections::HashSet;

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
use crate::{
    manifest::ChunkPrefix,
    record::{Ending, Event, Record, is_solo},
};

/// A round may rightly miss a pack while its writer, or a restore that pins it, awaits eviction. The keeper waits for
/// evictions at least once in this many rounds.
pub const ROUNDS_TO_FREE: u32 = 4;

#[derive(PartialEq)]
enum Collection {
    MayRun,
    Over,
    OverSinceLastDump,
}

pub fn judge(record: &Record, facts: &Facts, verdict: &mut Verdict) {
    let mut dump = HashSet::<ChunkPrefix>::new();
    let mut collection = Collection::MayRun;
    let mut listed = HashSet::<&str>::new();
    // A `forget` that failed may still take effect later.
    let mut expired = HashSet::<&str>::new();
    let mut segments = 0;
    // Each with the number of rounds since.
    let mut discarded = Vec::<(&str, u32)>::new();
    for event in record {
        match event {
            Event::Started => (dump, collection) = (HashSet::new(), Collection::MayRun),
            Event::Collecting => collection = Collection::MayRun,
            Event::Discarded(snapshot) => discarded.push((snapshot, 0)),
            Event::Collected { ending: Ending::Succeeded, had_grace: false, .. } => {
                discarded.iter_mut().for_each(|(_, rounds)| *rounds += 1);
            }
            Event::Quiet => collection = Collection::Over,
            Event::Listed { host: None, snapshots } => {
                listed = snapshots.iter().map(|s| s.id.as_str()).collect()
            }
            Event::Forgetting(ids) => expired.extend(ids.iter().map(String::as_str)),
            Event::Dumped { added, removed } => {
                dump.extend(added);
                removed.iter().for_each(|chunk| _ = dump.remove(chunk));
                verdict.count("index dumps", 1);
                if collection == Collection::OverSinceLastDump {
                    verdict.expect(Claim::IndexOnlyGrows, removed.is_empty(), || describe(removed));
                } else if collection == Collection::Over {
                    collection = Collection::OverSinceLastDump;
                }
                for snapshot in listed.difference(&expired) {
                    judge_snapshot(snapshot, &dump, facts, verdict);
                }
                discarded
                    .retain(|&(snapshot, rounds)| !judge_discarded(snapshot, rounds, &dump, facts, verdict));
            }
            Event::AwaitedSalvage { stored } => {
                verdict.count("backups crashed after storing a pack", u64::from(!stored.is_empty()));
                for chunk in stored {
                    verdict.expect(Claim::StoredIsIndexed, dump.contains(chunk), || describe(&[*chunk]));
                }
            }
            Event::Emptied => {
                verdict.expect(Claim::GarbageGoes, dump.is_empty(), || format!("{} chunks stay", dump.len()));
            }
            Event::Status(status) => {
                if collection == Collection::OverSinceLastDump && status.segments < segments {
                    verdict.count("consolidations seen between collections", 1);
                }
                segments = status.segments;
            }
            _ => {}
        }
    }
}

fn judge_snapshot(snapshot: &str, dump: &HashSet<ChunkPrefix>, facts: &Facts, verdict: &mut Verdict) {
    let Some(sent) = facts.sent_as(snapshot) else { return };
    // Its own actor may have forgotten it since the keeper's listing.
    if is_solo(sent.host) && facts.expired.contains(snapshot) {
        return;
    }
    // Its manifest has the erased chunks too.
    if facts.erased.contains_key(snapshot) {
        return;
    }
    let missing: Vec<_> =
        sent.manifest.chunks.iter().filter(|ids| !ids.is_in(dump)).map(|ids| ids.shared).collect();
    verdict
        .expect(Claim::NeededIsIndexed, missing.is_empty(), || format!("{snapshot}: {}", describe(&missing)));
}

/// Says whether the matter is closed.
fn judge_discarded(
    snapshot: &str,
    rounds: u32,
    dump: &HashSet<ChunkPrefix>,
    facts: &Facts,
    verdict: &mut Verdict,
) -> bool {
    let Some(sent) = facts.sent_as(snapshot) else { return true };
    let is_gone = !sent.manifest.chunks.iter().any(|ids| ids.is_in(dump));
    let is_closed = is_gone || rounds >= ROUNDS_TO_FREE;
    if is_closed {
        verdict.expect(Claim::DiscardedGoes, is_gone, || snapshot.to_owned());
        verdict.count(
            "discarded snapshots that were gone after one collection",
            u64::from(is_gone && rounds <= 1),
        );
    }
    is_closed
}

fn describe(missing: &[ChunkPrefix]) -> String {
    format!("{} missing, such as {:016x}", missing.len(), missing[0])
}
