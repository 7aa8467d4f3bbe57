//! What a server has in RAM for the ranges that it serves.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use cairn_core::{IdRange, ObjectId, Place, Position, WriterId};
use cairn_ledger::Listing;

use super::{coverage::Coverage, recent::Recent, slice::Slice, slicer::within, table::Table};
use crate::{
    messages::Item,
    segment::{self, Key, prefix_of},
};

/// One range.
pub(super) struct Served {
    pub range: IdRange,
    pub coverage: Coverage,
    pub recent: Recent,
    /// By each table's range, widest first, and its segment.
    pub tables: BTreeMap<(IdRange, ObjectId), Arc<Table>>,
    slices: BTreeMap<ObjectId, Slice>,
    /// Backups after this writer have brought all their claims in this range here, since this node has been its first
    /// server for as long as they were open.
    pub knows_claims_after: Option<WriterId>,
    /// Where `coverage.visible` stood when a caller last gave up waiting for it.
    pub gave_up_at: Option<Position>,
}

/// What RAM says about a batch of keys, each named by its index.
#[derive(Default)]
pub(super) struct Probe {
    pub found: Vec<(usize, Place)>,
    /// Tables that may hold a key.
    pub to_read: Vec<(Arc<Table>, usize)>,
}

impl Served {
    pub fn new(range: IdRange, seed: u64) -> Self {
        let (coverage, recent) = (Coverage::new(range), Recent::new(seed));
        let (tables, slices) = Default::default();
        Self { range, coverage, recent, tables, slices, knows_claims_after: None, gave_up_at: None }
    }

    /// Whether it has made no progress since a caller gave up on it. Later callers then don't wait.
    pub fn is_stalled(&self) -> bool {
        self.gave_up_at == Some(self.coverage.visible)
    }

    /// Takes this range's part of a delta or a sliced segment from sorted items that include it.
    pub fn add_items(&mut self, listing: &Listing, items: &[Item]) {
        let (id, items) = (listing.segment.object.id, within(items, self.range));
        if !self.coverage.note_loaded(listing) || items.is_empty() {
            return;
        }
        if listing.segment.level == 0 {
            items.iter().for_each(|&(key, place)| self.recent.insert(id, Key::from_be_bytes(key), place));
        } else {
            self.slices.insert(id, Slice::new(items));
        }
    }

    pub fn add_table(&mut self, listing: &Listing, table: &Arc<Table>) {
        if self.coverage.note_loaded(listing) {
            self.tables.insert((table.range, listing.segment.object.id), table.clone());
        }
    }

    /// Forgets a table that failed a read, so that it is fetched again.
    pub fn drop_table(&mut self, table: &Arc<Table>) {
        for ((_, id), _) in self.tables.extract_if(.., |_, held| Arc::ptr_eq(held, table)) {
            self.coverage.note_lost(id);
        }
    }

    /// Drops what has been replaced, and says whether there was any.
    pub fn release(&mut self) -> bool {
        let any = self.coverage.release();
        if any {
            self.tables.retain(|&(_, id), _| self.coverage.holds(id));
            self.slices.retain(|&id, _| self.coverage.holds(id));
            self.recent.retain(|id| self.coverage.holds(id));
        }
        any
    }

    /// The indexes of those of the sorted keys that lie in this range.
    pub fn stretch(&self, keys: &[Key]) -> Range<usize> {
        segment::stretch(keys, self.range, |&key| prefix_of(key))
    }

    /// The sizes of the tables' ranges, each once.
    fn table_bits(&self) -> impl Iterator<Item = u8> {
        let from = |bits| {
            let first = self.tables.range((IdRange { bits, index: 0 }, ObjectId(0))..).next();
            first.map(|((range, _), _)| range.bits)
        };
        std::iter::successors(from(0), move |bits| from(bits + 1))
    }

    /// Looks up those of the sorted keys that lie in this range.
    pub fn probe(&self, keys: &[Key], probe: &mut Probe) {
        for at in self.stretch(keys) {
            let sliced = self.slices.values().flat_map(|slice| slice.places_of(keys[at]));
            probe.found.extend(self.recent.places_of(keys[at]).chain(sliced).map(|place| (at, place)));
        }
        let mut tests = Vec::with_capacity(keys.len());
        // A range of a large index has hundreds of tables, and a request has keys for only a few.
        for bits in self.table_bits() {
            let mut rest = self.stretch(keys);
            while !rest.is_empty() {
                let range =
                    IdRange { bits, index: (prefix_of(keys[rest.start]) >> 32 >> (32 - bits)) as u32 };
                let end =
                    rest.start + segment::stretch(&keys[rest.clone()], range, |&key| prefix_of(key)).end;
                for (_, table) in self.tables.range((range, ObjectId(0))..=(range, ObjectId(u64::MAX))) {
                    tests.extend((rest.start..end).map(|at| (table, at, table.filter_block(keys[at]))));
                }
                rest.start = end;
            }
        }
        // Each block is a cache miss. In a loop this short, the processor waits for dozens at once.
        std::hint::black_box(tests.iter().fold(0, |sum, (.., block)| sum ^ block.first_word()));
        tests.retain(|&(_, at, block)| block.may_hold(keys[at]));
        probe.to_read.extend(tests.into_iter().map(|(table, at, _)| (table.clone(), at)));
    }
}
