//! What to consolidate next. No I/O.
//!
//! Segments hang in a tree of ranges, sixteen children to a node. Deltas are gathered into the root. Within a
//! node, segments of like size are merged. A node that is full is merged and pushed down to its children. So no
//! job is large, however large the index, and a chunk is in at most a few segments on each level.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{IdRange, ObjectId, SegmentRef};
use serde::{Deserialize, Serialize};

use crate::{
    MAX_SEGMENT_ENTRIES,
    segment::{in_lots, weight},
    server::SHARED_BITS,
    union::POOL_ENTRIES,
};

/// A node has two to this power children.
const CHILD_BITS: u8 = 4;
/// A node with this many entries is pushed down. Three levels below the root then hold 8 billion.
pub(super) const NODE_ENTRIES: u64 = 2 << 20;
/// Merging takes this many segments of like size, so an entry is rewritten once as its segment grows that much.
const MERGE_WIDTH: usize = 4;
/// Below this, segments count as alike: merging them costs less than the commits for doing it.
const TINY_ENTRIES: u64 = 4096;
/// Bounds a swap in the ledger's log.
pub(super) const MAX_INPUTS: usize = 1 << 14;
/// Deltas are gathered once there are this many, or this many entries. Servers keep them in RAM till then.
pub(super) const GATHER_DELTAS: usize = 1024;
const GATHER_ENTRIES: u64 = 1 << 18;
/// They are also gathered when the first has waited this long, so that a quiet index has none.
pub(super) const GATHER_AFTER: Duration = Duration::from_secs(3);
/// Ranges are split beyond this: 30 MiB of a server's RAM, and a second or two to load.
const RANGE_ENTRIES: u64 = 16 << 20;
/// They are split beyond this while some node has none, since a few servers can't answer a whole fleet's lookups.
const SPREAD_ENTRIES: u64 = 1 << 20;
/// More ranges than this to a node spread the load no better.
const RANGES_PER_NODE: usize = 8;

/// Index servers leave a backlog of more deltas than this to be gathered, and read their ranges of the result.
/// The more ranges there are, the more servers each read every delta, until slicers do that for them.
pub(crate) fn delta_backlog_limit(range_bits: u8) -> usize {
    (16 * GATHER_DELTAS) >> range_bits.min(SHARED_BITS)
}

/// How many bits the servers' ranges should have, for an index of this size.
pub fn range_bits(entries: u64, nodes: usize) -> u8 {
    let ranges = entries.div_ceil(RANGE_ENTRIES).min((nodes * RANGES_PER_NODE) as u64);
    let spread = (entries / SPREAD_ENTRIES).min(nodes as u64).checked_ilog2().unwrap_or(0);
    ranges.next_power_of_two().ilog2().max(spread) as u8
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Job {
    /// Replaces segments within `range` by their union, in segments whose ranges have at least `bits` bits.
    Merge { inputs: Vec<SegmentRef>, range: IdRange, bits: u8 },
    /// Rewrites each segment in which a sample finds many entries of retired packs.
    Purge(Vec<SegmentRef>),
    /// Replaces each segment that can't be read, from the headers of packs.
    Rebuild(Vec<SegmentRef>),
    /// Adds the entries of packs that were lost and are back. A rebuild meanwhile couldn't read them.
    Reindex(Vec<ObjectId>),
}

impl Job {
    pub(super) fn inputs(&self) -> impl Iterator<Item = ObjectId> {
        let (segments, packs): (&[SegmentRef], &[ObjectId]) = match self {
            Self::Merge { inputs, .. } | Self::Purge(inputs) | Self::Rebuild(inputs) => (inputs, &[]),
            Self::Reindex(packs) => (&[], packs),
        };
        segments.iter().map(|segment| segment.object.id).chain(packs.iter().copied())
    }

    pub(super) fn merge(inputs: &[SegmentRef], range: IdRange) -> Self {
        let is_large = entries_in(inputs) > MAX_SEGMENT_ENTRIES as u64;
        let bits = if is_large { (range.bits + CHILD_BITS).min(IdRange::MAX_BITS) } else { range.bits };
        Self::Merge { inputs: inputs.to_vec(), range, bits }
    }
}

fn entries_in(segments: &[SegmentRef]) -> u64 {
    segments.iter().map(weight).sum()
}

/// The jobs that a backlog of deltas calls for.
pub(super) fn gather(deltas: &[SegmentRef], enough: usize, is_overdue: bool) -> Vec<Job> {
    let is_due = |lot: &&[SegmentRef]| is_overdue || lot.len() >= enough || entries_in(lot) >= GATHER_ENTRIES;
    let lots = deltas.chunks(MAX_INPUTS).flat_map(|deltas| in_lots(deltas, NODE_ENTRIES));
    let job = |lot: &[SegmentRef]| match entries_in(lot) < NODE_ENTRIES / 2 {
        true => Job::Merge { inputs: lot.to_vec(), range: IdRange::ALL, bits: 0 },
        false => Job::merge(lot, IdRange::ALL),
    };
    lots.filter(is_due).map(job).collect()
}

/// The jobs that the other segments call for, those nearest the root first.
pub(super) fn merge(segments: impl Iterator<Item = SegmentRef>) -> Vec<Job> {
    let mut nodes: BTreeMap<IdRange, Vec<SegmentRef>> = BTreeMap::new();
    for segment in segments {
        nodes
            .entry(segment.range.widened(segment.range.bits / CHILD_BITS * CHILD_BITS))
            .or_default()
            .push(segment);
    }
    nodes.into_iter().flat_map(|(range, segments)| merge_node(range, segments)).collect()
}

fn merge_node(range: IdRange, mut segments: Vec<SegmentRef>) -> Vec<Job> {
    segments.sort_by_key(|segment| (segment.entries, segment.object.id));
    segments.truncate(MAX_INPUTS);
    if entries_in(&segments) >= NODE_ENTRIES && range.bits < IdRange::MAX_BITS {
        let full = in_lots(&segments, POOL_ENTRIES).filter(|lot| entries_in(lot) >= NODE_ENTRIES);
        return full.map(|lot| Job::merge(lot, range)).collect();
    }
    let is_worthwhile = |lot: &&[SegmentRef]| {
        let (entries, largest) = (entries_in(lot), weight(&lot[lot.len() - 1]));
        let is_alike = 2 * largest <= entries.max(2 * TINY_ENTRIES);
        is_alike && (lot.len() >= MERGE_WIDTH || entries + largest > MAX_SEGMENT_ENTRIES as u64)
    };
    let fitting = in_lots(&segments, MAX_SEGMENT_ENTRIES as u64).next().unwrap_or_default();
    let lot = (2..=fitting.len()).rev().map(|len| &fitting[..len]).find(is_worthwhile);
    lot.map(|lot| Job::merge(lot, range)).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, ObjectRef};

    use super::*;

    /// An index of uniform ids, as sizes only.
    #[derive(Default)]
    struct Model {
        segments: BTreeMap<ObjectId, SegmentRef>,
        last_id: u64,
        rewritten: u64,
    }

    impl Model {
        fn add(&mut self, range: IdRange, entries: u64, level: u8) {
            if entries > MAX_SEGMENT_ENTRIES as u64 {
                return range.split(range.bits + 1).for_each(|half| self.add(half, entries / 2, level));
            }
            self.last_id += 1;
            let object = ObjectRef { id: ObjectId(self.last_id), group: GroupId(0), len: 0 };
            self.segments.insert(
                object.id,
                SegmentRef { object, hash: [0; 32], range, entries: entries as u32, level },
            );
        }

        fn settle(&mut self) {
            loop {
                let (deltas, others): (Vec<_>, Vec<_>) = self.segments.values().partition(|s| s.level == 0);
                let jobs = [gather(&deltas, GATHER_DELTAS, true), merge(others.into_iter())].concat();
                if jobs.is_empty() {
                    return;
                }
                for job in jobs {
                    let Job::Merge { inputs, range, bits } = &job else {
                        unreachable!("only merges are planned")
                    };
                    assert!(entries_in(inputs) <= POOL_ENTRIES);
                    job.inputs().for_each(|input| assert!(self.segments.remove(&input).is_some()));
                    self.rewritten += entries_in(inputs);
                    range
                        .split(*bits)
                        .for_each(|part| self.add(part, entries_in(inputs) >> (bits - range.bits), 1));
                }
            }
        }

        /// Grows the index a gathering at a time. Returns the write amplification and the most segments that
        /// one id ever lay in.
        fn grow(entries: u64, at_once: u64) -> (f64, usize) {
            let (mut model, mut deepest) = (Self::default(), 0);
            for _ in 0..entries / at_once {
                model.add(IdRange::ALL, at_once, 0);
                model.settle();
                deepest = deepest.max(model.segments.values().filter(|s| s.range.index == 0).count());
            }
            let amplification = model.rewritten as f64 / entries as f64;
            println!(
                "{entries} by {at_once}: {amplification:.1}x, {deepest} deep, {} listed",
                model.segments.len()
            );
            (amplification, deepest)
        }
    }

    #[test]
    fn segments_and_rewrites_stay_bounded_as_the_index_grows() {
        for (entries, at_once) in [(16_000_000, 2_000), (100_000_000, 30_000), (6_000_000_000, 2_000_000)] {
            let (amplification, deepest) = Model::grow(entries, at_once);
            assert!(amplification < 8.0 && deepest <= 20);
        }
    }

    #[test]
    fn a_delta_that_claims_to_be_huge_blocks_no_other() {
        let mut model = Model::default();
        (0..10).for_each(|_| model.add(IdRange::ALL, 10, 0));
        model.segments.values_mut().step_by(2).for_each(|delta| delta.entries = u32::MAX);
        model.settle();
        assert!(model.segments.values().all(|segment| segment.level > 0));
    }

    #[test]
    fn ranges_follow_the_size_of_the_index() {
        let bits =
            [(2_000_000, 6), (16_000_000, 6), (100_000_000, 6), (6_000_000_000, 100), (6_000_000_000, 1)];
        assert_eq!(bits.map(|(entries, nodes)| range_bits(entries, nodes)), [0, 2, 3, 9, 3]);
        assert_eq!([range_bits(44_000_000, 40), range_bits(16_000_000, 1)], [5, 0]);
    }
}
