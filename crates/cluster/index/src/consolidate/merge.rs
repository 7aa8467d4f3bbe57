//! Merging segments, a range at a time, and checking that nothing was dropped (rule 17).

use std::{collections::BTreeSet, hash::BuildHasher};

use cairn_core::{Entry, IdRange, Result, SegmentRef, ensure};
use cairn_ledger::Replica;
use futures::{StreamExt, stream::FuturesOrdered};
use rustc_hash::FxBuildHasher;

use super::worker::{Worker, remove_dead};
use crate::{
    Union,
    read::is_damage,
    segment::{self, Draft},
    write::put,
};

/// How many ranges are merged and written while the next is read. Each takes up to 80 MiB.
const RANGES_AT_ONCE: usize = 2;

impl Worker<'_> {
    /// Replaces the inputs, but for small ones that can't be read, by their union.
    pub async fn merge(&self, mut inputs: Vec<SegmentRef>, range: IdRange, bits: u8) -> Result<()> {
        let mut union = Union::in_batches(self.segments.clone(), &inputs, range, bits);
        let (mut writes, mut outputs, mut entries_read) = (FuturesOrdered::new(), Vec::new(), 0);
        while let Some((range, entries)) = union.next_unmerged().await? {
            entries_read += entries.len() as u64;
            let (env, replica, writer) =
                (self.segments.env.clone(), self.replica.clone(), self.writer.clone());
            writes.push_back(self.segments.env.spawn(async move {
                let mut written = Vec::new();
                for draft in env.compute(move || draft_checked(&replica, entries, range)).await? {
                    written.push(put(&writer, &draft, 1).await?);
                    env.step("consolidate.output_stored").await;
                }
                Result::<_>::Ok(written)
            }));
            if writes.len() >= RANGES_AT_ONCE {
                outputs.extend(writes.next().await.expect("a write is under way")?);
            }
        }
        while let Some(written) = writes.next().await {
            outputs.extend(written?);
        }

        let left_out: BTreeSet<_> = union.unreadable.iter().map(|(segment, _)| segment.object.id).collect();
        inputs.retain(|input| !left_out.contains(&input.object.id));
        if let Some((_, error)) = union.unreadable.first().filter(|_| inputs.is_empty()) {
            return Err(error.clone());
        }
        let listed: u64 = inputs.iter().map(|input| u64::from(input.entries)).sum();
        let found = entries_read + union.void_entries;
        ensure!(
            found == listed,
            Corrupt,
            "consolidation read {found} entries from segments that list {listed}"
        );
        self.swap(&inputs, outputs).await?;
        // Damage is mended elsewhere. For the rest, failing makes the planner pause before it tries again.
        union
            .unreadable
            .into_iter()
            .map(|(_, error)| error)
            .find(|error| !is_damage(error))
            .map_or(Ok(()), Err)
    }
}

/// A sum that doesn't depend on the order of the entries.
fn digest(entries: &[Entry]) -> u64 {
    entries.iter().fold(0, |sum, entry| sum.wrapping_add(FxBuildHasher.hash_one(entry)))
}

/// Encodes the union of the entries of live packs, and decodes it again to see that each one is accounted for.
fn draft_checked(replica: &Replica, mut entries: Vec<Entry>, range: IdRange) -> Result<Vec<Draft>> {
    let expected = digest(&entries);
    let mut dropped = remove_dead(replica, &mut entries);
    segment::sort(&mut entries);
    dropped.extend(entries.array_windows().filter(|[a, b]| a == b).map(|[repeat, _]| *repeat));
    entries.dedup();
    let drafts = Draft::cut(&entries, range);
    drop(entries);
    let mut found = digest(&dropped);
    for draft in &drafts {
        found = found.wrapping_add(digest(&draft.read_back()?));
    }
    ensure!(
        found == expected,
        Corrupt,
        "index entries changed while they were merged; test this machine's memory"
    );
    Ok(drafts)
}
