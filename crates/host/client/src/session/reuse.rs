//! The books of reuse (rules 8-10 and 18): the writer's epoch, and the packs that it relies on. No I/O.
//!
//! # Rule 8: A remembered chunk counts only while its pack is offered
//!
//! Whatever a client remembers beyond its parent's contents names a pack. It counts only if that pack is offered as of
//! the writer's epoch, and if the parent or an ancestor remembered it. A file that a stopped backup had read counts
//! only under the same stamp (rule 28), and only if the index names, for each chunk, a pack in which that backup wrote
//! or verified it.
//!
//! # Rule 10: A writer pins what it has reused before it changes epoch
//!
//! To move to a newer epoch, a writer discards the answers that are in flight, pins each pack that it has reused so
//! far, and acknowledges the epoch.

use cairn_core::{ChunkId, Epoch, ObjectId};
use cairn_ledger::{Acknowledgement, PackSet};
use rustc_hash::FxHashSet;

/// How many ids each of the two generations of recent chunks holds, about 2 MB. A chunk that recurs later
/// than that costs a lookup.
const RECENT_CHUNKS: usize = 50_000;

pub(super) struct Reuse {
    epoch: Epoch,
    /// The packs reused, and those written.
    relied_on: PackSet,
    /// The packs reused since the last acknowledgement.
    unpinned: PackSet,
    /// Chunks that are held, or that will be by the time of the commit.
    recent: FxHashSet<ChunkId>,
    older: FxHashSet<ChunkId>,
}

impl Reuse {
    pub(super) fn new(epoch: Epoch) -> Self {
        let (relied_on, unpinned, recent, older) = Default::default();
        Self { epoch, relied_on, unpinned, recent, older }
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Takes up packs that were offered as of `asked_in`. It refuses if the writer has moved on since: the
    /// collector has then been told that it relies on no victim but those pinned.
    #[must_use]
    pub(super) fn adopt(&mut self, asked_in: Epoch, packs: impl Iterator<Item = ObjectId>) -> bool {
        if asked_in != self.epoch {
            return false;
        }
        for pack in packs {
            if self.relied_on.insert(pack) {
                self.unpinned.insert(pack);
            }
        }
        true
    }

    /// The writer's own packs need no pin, since only settled writers' packs are collected.
    pub(super) fn note_written(&mut self, pack: ObjectId) {
        self.relied_on.insert(pack);
    }

    /// The acknowledgement must be committed before the next is made, or the session must fail.
    pub(super) fn move_to(&mut self, epoch: Epoch) -> Acknowledgement {
        self.epoch = epoch;
        Acknowledgement { epoch, pins: std::mem::take(&mut self.unpinned) }
    }

    pub(super) fn relied_on(&self) -> &PackSet {
        &self.relied_on
    }

    /// Whether this is the first that the session remembers of the chunk. If so, the caller must see to it.
    pub(super) fn meet(&mut self, id: ChunkId) -> bool {
        if self.recent.len() >= RECENT_CHUNKS {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(id) && !self.older.contains(&id)
    }
}

#[test]
fn an_answer_in_flight_across_an_acknowledgement_is_refused() {
    let mut reuse = Reuse::new(Epoch(1));
    assert!(reuse.adopt(Epoch(1), [ObjectId(7)].into_iter()));
    assert_eq!(reuse.move_to(Epoch(2)).pins, [ObjectId(7)].into());
    assert!(!reuse.adopt(Epoch(1), [ObjectId(8)].into_iter()));
    assert!(reuse.adopt(Epoch(2), [ObjectId(7), ObjectId(9)].into_iter()));
    assert_eq!(reuse.move_to(Epoch(3)).pins, [ObjectId(9)].into());
}
