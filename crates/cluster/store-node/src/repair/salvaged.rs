//! Noticing the packs that salvage has committed without this node's shard (rule 5).
//!
//! Every other pack is committed only once all its nodes have stored their shards, so a node that has lost nothing has no other
//! reason to look for missing ones.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{GroupId, ObjectId, WriterId};
use tokio::time::sleep;

use crate::Store;

/// Gathers the changes of a busy ledger into few looks.
const PAUSE: Duration = Duration::from_millis(100);
/// After more writers than this, as when a recovery skips numbers, a whole pass of repair looks instead.
const MOST_NEW_WRITERS: usize = 1 << 16;

impl Store {
    /// It must begin before the first pass of repair, which sees all that was committed until then.
    pub(crate) fn watch_for_salvaged_packs(self: Arc<Self>) -> impl Future<Output = ()> {
        // The writers that weren't settled at the last look, each with the number of its packs that have been looked for.
        let (mut watched, mut last_writer) = {
            let ledger = self.replica.read();
            (BTreeMap::from_iter(ledger.writers().map(|writer| (writer.id, 0))), ledger.last_writer())
        };
        async move {
            loop {
                let ledger = self.replica.copy();
                let is_lacking = |(pack, group): (ObjectId, GroupId)| {
                    let is_here = |node| node == self.replica.node();
                    ledger.map().group(group).is_some_and(|group| group.nodes().any(is_here))
                        && self.disks.sound(pack).is_none()
                };
                let news = last_writer.0 + 1..=ledger.last_writer().0;
                if news.clone().nth(MOST_NEW_WRITERS).is_some() {
                    self.disks.gaps.note();
                } else {
                    watched.extend(news.map(|id| (WriterId(id), 0)));
                }
                watched.retain(|&writer, seen| {
                    let salvaged = ledger.packs().of_writer(writer).filter(|packs| packs.salvaged.is_some());
                    let count = salvaged.map_or(0, |packs| packs.count());
                    if std::mem::replace(seen, count) != count
                        && ledger.packs().written_by(writer).any(is_lacking)
                    {
                        self.disks.gaps.note();
                    }
                    !ledger.is_settled(writer)
                });
                let position = ledger.position();
                last_writer = ledger.last_writer();
                drop(ledger);
                sleep(PAUSE).await;
                self.replica.until(|ledger| ledger.position() != position).await;
            }
        }
    }
}
