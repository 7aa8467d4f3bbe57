//! Putting back the entries of rejected packs that a rebuild couldn't read.
//!
//! Any other pack gets them back when it is found. A rejected one never is, and may have the last copy of a sound chunk.
//! The ledger goes on calling it omitted, which only makes collection wary, so each new leader does this once more.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{GroupId, ObjectId, Position, Result};
use cairn_ledger::Ledger;
use tokio::time::sleep;

use super::{Consolidator, Job, plan::MAX_INPUTS, worker::Worker};

/// As long as repair waits between its looks at other lost packs.
const PAUSE: Duration = Duration::from_secs(10);

/// A job that can't read the pack after all omits it anew, at a later position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Omission {
    pack: ObjectId,
    group: GroupId,
    at: Position,
}

fn omissions(ledger: &Ledger) -> impl Iterator<Item = Omission> {
    let packs = ledger.packs();
    let rejected = packs.omissions().filter(|&(pack, _)| ledger.stays_lost(pack));
    rejected.filter_map(|(pack, at)| Some(Omission { pack, group: packs.group_of(pack)?, at }))
}

impl Consolidator {
    pub(super) async fn watch_rejected(&self) {
        let mut undone = BTreeSet::new();
        loop {
            self.replica.until(|ledger| omissions(ledger).any(|omission| !undone.contains(&omission))).await;
            let all = BTreeSet::from_iter(omissions(&self.replica.read()));
            for lot in Vec::from_iter(&all - &undone).chunks(MAX_INPUTS) {
                match self.reindex_readable(lot).await {
                    Ok(reindexed) => undone.extend(reindexed),
                    Err(error) => tracing::debug!(%error, "can't index rejected packs yet"),
                }
            }
            undone.retain(|omission| all.contains(omission));
            sleep(PAUSE).await;
        }
    }

    /// It tries the headers first, so that a pack which is gone for good costs the ledger nothing.
    async fn reindex_readable(&self, lot: &[Omission]) -> Result<Vec<Omission>> {
        let (objects, mut readable) = (self.segments.objects.surveying_within(PAUSE), Vec::new());
        let packs = Vec::from_iter(lot.iter().map(|omission| (omission.pack, omission.group)));
        for (&omission, shards) in lot.iter().zip(objects.survey(&packs, false).await?) {
            if let Some(header) = shards.header
                && objects.read_pack_header(header.object).await.is_ok()
            {
                readable.push(omission);
            }
        }
        if !readable.is_empty() {
            let job = Job::Reindex(readable.iter().map(|omission| omission.pack).collect());
            Worker::run(&self.segments, &self.replica, job).await?;
        }
        Ok(readable)
    }
}
