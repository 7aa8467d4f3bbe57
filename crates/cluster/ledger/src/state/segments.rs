//! The list of committed segments, whose union is the index.

use std::collections::BTreeMap;

use cairn_core::{Numbered, ObjectId, ObjectRef, Position, Principal, Result, SegmentRef, WriterId, ensure};
use imbl::{OrdMap, OrdSet};

use super::{Batch, Ledger};

/// A listed segment.
#[derive(Clone, Copy, Debug, PartialEq, Numbered)]
pub struct Listing {
    pub segment: SegmentRef,
    pub committed: Position,
    /// The last position that added any of its entries to the index. That is `committed`, unless the segment
    /// replaced others. Whoever has read the index up to here learns nothing from it.
    pub newest: Position,
    /// No earlier writer has a pack in it. This bounds the search when it has to be rebuilt.
    pub first_writer: WriterId,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Segments {
    #[serde(with = "super::cautious")]
    listed: OrdMap<ObjectId, Listing>,
    #[serde(with = "super::cautious")]
    by_position: OrdSet<(Position, ObjectId)>,
    /// Swapped out but pinned, each with the positions at which it was listed.
    pinned: BTreeMap<ObjectId, (SegmentRef, std::ops::Range<Position>)>,
    last_swap: Position,
    rewritten_entries: u64,
}

super::rows::rows!(Segments {
    placement { 1 listed: Rows, 2 by_position: Rows, 3 pinned: Rows, 4 last_swap: OneRow, 5 rewritten_entries: OneRow }
});

impl Segments {
    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// A listed segment.
    pub fn get(&self, id: ObjectId) -> Option<&SegmentRef> {
        self.listed.get(&id).map(|listing| &listing.segment)
    }

    pub fn listing(&self, id: ObjectId) -> Option<&Listing> {
        self.listed.get(&id)
    }

    /// The listed segments.
    pub fn iter(&self) -> impl Iterator<Item = &SegmentRef> {
        self.listed.values().map(|listing| &listing.segment)
    }

    /// The listed segments that were committed after `position`, oldest first.
    pub fn since(&self, position: Position) -> impl Iterator<Item = &Listing> {
        let newer = self.by_position.range((Position(position.0.saturating_add(1)), ObjectId(0))..);
        newer.map(|(_, id)| &self.listed[id])
    }

    /// The last position at which a segment left the list.
    pub fn last_swap(&self) -> Position {
        self.last_swap
    }

    /// How many entries the outputs of all swaps have held.
    pub fn rewritten_entries(&self) -> u64 {
        self.rewritten_entries
    }

    pub(super) fn count_written_by(&self, writer: WriterId) -> usize {
        let from_first = self.listed.range(ObjectId::new(writer, 0)..);
        from_first.take_while(|(id, _)| id.writer() == writer).count()
    }

    pub(super) fn is_kept(&self, id: ObjectId) -> bool {
        self.listed.contains_key(&id) || self.pinned.contains_key(&id)
    }

    pub(super) fn kept(&self) -> impl Iterator<Item = &SegmentRef> {
        self.iter().chain(self.pinned.values().map(|(segment, _)| segment))
    }

    pub(super) fn commit(&mut self, segment: SegmentRef, packs: &[ObjectRef], at: Position) {
        let first_writer = match segment.level {
            0 => segment.object.id.writer(),
            _ => packs.iter().map(|pack| pack.id.writer()).min().unwrap_or_default(),
        };
        self.listed.insert(segment.object.id, Listing { segment, committed: at, newest: at, first_writer });
        self.by_position.insert((at, segment.object.id));
    }

    fn unlist(&mut self, id: ObjectId, at: Position, pins: &[Position]) {
        if let Some(Listing { segment, committed, .. }) = self.listed.remove(&id) {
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
        self.writers.with_views().flat_map(|writer| writer.segments_pinned.iter().copied()).collect()
    }

    /// The segments that were listed at `position`. It fails unless this writer's pin still keeps them.
    pub fn segments_pinned_at(&self, writer: WriterId, position: Position) -> Result<Vec<SegmentRef>> {
        let is_pinned = self.writer(writer).is_some_and(|writer| writer.segments_pinned.contains(&position));
        ensure!(is_pinned, Unavailable, "writer {writer} has lost its view");
        let listed = self.segments.listed.values().filter(|listing| listing.committed <= position);
        let replaced = self.segments.pinned.values().filter(|(_, listed)| listed.contains(&position));
        Ok(listed.map(|listing| listing.segment).chain(replaced.map(|(segment, _)| *segment)).collect())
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
        let listings = || inputs.iter().map(|input| &self.segments.listed[input]);
        let newest = listings().map(|input| input.newest).max();
        let inherited = newest.zip(listings().map(|input| input.first_writer).min());
        let outputs: Vec<_> = batch.segments.iter().map(|output| output.object.id).collect();
        let pins = self.segment_pins();
        for &input in inputs {
            self.segments.unlist(input, self.position, &pins);
        }
        self.commit(id, batch);
        for output in outputs {
            if let Some((listing, inherited)) = self.segments.listed.get_mut(&output).zip(inherited) {
                (listing.newest, listing.first_writer) = inherited;
                self.segments.rewritten_entries += u64::from(listing.segment.entries);
            }
        }
        self.last_removal = self.position;
        Ok(())
    }
}
