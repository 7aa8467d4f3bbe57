//! The list of committed segments, whose union is the index.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{ObjectId, Position, Principal, Result, SegmentRef, WriterId, ensure};
use serde::{Deserialize, Serialize};

use super::{Batch, Ledger};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Segments {
    /// Each with the position that committed it.
    listed: BTreeMap<ObjectId, (SegmentRef, Position)>,
    by_position: BTreeSet<(Position, ObjectId)>,
    /// Swapped out but pinned, each with the positions at which it was listed.
    pinned: BTreeMap<ObjectId, (SegmentRef, std::ops::Range<Position>)>,
    last_swap: Position,
}

impl Segments {
    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// A listed segment.
    pub fn get(&self, id: ObjectId) -> Option<&SegmentRef> {
        self.listed.get(&id).map(|(segment, _)| segment)
    }

    /// The listed segments.
    pub fn iter(&self) -> impl Iterator<Item = &SegmentRef> {
        self.listed.values().map(|(segment, _)| segment)
    }

    /// The listed segments that were committed after `position`, oldest first, each with its position.
    pub fn since(&self, position: Position) -> impl Iterator<Item = (Position, &SegmentRef)> {
        let newer = self.by_position.range((Position(position.0.saturating_add(1)), ObjectId(0))..);
        newer.map(|(position, id)| (*position, &self.listed[id].0))
    }

    /// The last position at which a segment left the list.
    pub fn last_swap(&self) -> Position {
        self.last_swap
    }

    pub(super) fn is_kept(&self, id: ObjectId) -> bool {
        self.listed.contains_key(&id) || self.pinned.contains_key(&id)
    }

    pub(super) fn kept(&self) -> impl Iterator<Item = &SegmentRef> {
        self.iter().chain(self.pinned.values().map(|(segment, _)| segment))
    }

    pub(super) fn commit(&mut self, segment: SegmentRef, at: Position) {
        self.listed.insert(segment.object.id, (segment, at));
        self.by_position.insert((at, segment.object.id));
    }

    fn unlist(&mut self, id: ObjectId, at: Position, pins: &[Position]) {
        if let Some((segment, committed)) = self.listed.remove(&id) {
            self.by_position.remove(&(committed, id));
            if pins.iter().any(|pin| (committed..at).contains(pin)) {
                self.pinned.insert(id, (segment, committed..at));
            }
            self.last_swap = at;
        }
    }

    /// Lets go of what no pin holds any more, and says whether there was any.
    pub(super) fn release(&mut self, pins: &[Position]) -> bool {
        let before = self.pinned.len();
        self.pinned.retain(|_, (_, listed)| pins.iter().any(|pin| listed.contains(pin)));
        self.pinned.len() < before
    }
}

impl Ledger {
    pub(super) fn segment_pins(&self) -> Vec<Position> {
        self.writers.values().flat_map(|writer| writer.segments_pinned.iter().copied()).collect()
    }

    pub(super) fn swap(
        &mut self,
        by: Principal,
        id: WriterId,
        inputs: &[ObjectId],
        outputs: Vec<SegmentRef>,
    ) -> Result<()> {
        let writer = self.open_writer(by, id)?;
        if outputs.first().is_some_and(|output| writer.has_committed(output)) {
            return Ok(());
        }
        let batch = Batch { packs: Vec::new(), segments: outputs };
        writer.check(&batch)?;
        ensure!(
            inputs.iter().all(|&input| self.segments.get(input).is_some()),
            Stale,
            "another consolidation has replaced some of these segments"
        );
        let pins = self.segment_pins();
        for &input in inputs {
            self.segments.unlist(input, self.position, &pins);
        }
        self.commit(id, batch);
        self.last_removal = self.position;
        Ok(())
    }
}
