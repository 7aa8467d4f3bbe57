//! What a push sends, keeps and drops. No I/O.
//!
//! After a push, no listed snapshot needs a pack that is dated as unneeded. So a pack's date is never earlier than that
//! of a forgotten snapshot which needs it, and dropping both by one delay leaves every remaining snapshot whole (rule 38).
//!
//! # Rule 38: No snapshot in a mirror outlasts its chunks
//!
//! A pack is dated as unneeded only by a push that could read every tree of every listed snapshot. A snapshot is dated
//! by the first push that finds it forgotten. A push that can't read a tree clears every pack's date. A snapshot that
//! is locked or held past its delay is marked. Only the ledger that wrote a manifest, or a successor that has had all
//! its snapshots, may write the next.
//!
//! A fill lists each snapshot under its row's host, and puts a forgotten one in the trash. It takes over the
//! protections and that list before any backup runs. A snapshot is read, or trusted as a parent, only once all its
//! packs have come. Nothing is pushed or forgotten until the fill's check has a verdict, and nothing expires or is
//! collected until the check has passed.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{Entry, Place, SegmentRef, SnapshotId, Timestamp};

use crate::{Condition, PackRow, SnapshotRow};

/// Time enough to notice that snapshots were forgotten by mistake or malice, also over a holiday.
pub const DEFAULT_DELAY: Duration = Duration::from_secs(14 * 24 * 3600);
/// A pack is replaced once less than this share of it is needed. That sends at most a third of the garbage again.
const SPARSE_DIVISOR: u32 = 4;
/// What a pack's header takes for each chunk.
pub const LISTING_BYTES: u32 = 40;
/// What it takes besides.
const HEADER_BYTES: u32 = 21;

/// A readable copy of a chunk in the cluster.
#[derive(Clone, Copy)]
pub struct Offer {
    pub entry: Entry,
    pub is_from_host: bool,
}

pub fn source_of(entry: &Entry) -> u32 {
    entry.place.pack.id.writer().0 as u32
}

/// Whether it holds nothing but what is needed.
pub fn is_all_needed(pack: &PackRow, needed_bytes: u32) -> bool {
    needed_bytes.saturating_add(HEADER_BYTES) >= pack.len
}

/// Whether to send this copy, given the mirror's.
///
/// What a node has copied forward is the chunk that the mirror has, if it is as long and a push has seen its original. That is why
/// repacking sends nothing.
/// What another host has uploaded may differ, and without a key nobody can tell which of the two is forged.
pub fn is_lacking(offer: &Offer, held: &[(Entry, Condition)], is_marked: bool) -> bool {
    let is_same = |(entry, condition): &(Entry, Condition)| {
        *condition == Condition::Sound
            && entry.place.len == offer.entry.place.len
            && (!offer.is_from_host || entry.place.pack.group.0 == source_of(&offer.entry))
    };
    // A forgotten snapshot may need what a damaged pack had.
    let is_wanted = is_marked || held.iter().any(|(_, condition)| *condition == Condition::Damaged);
    is_wanted && !held.iter().any(is_same)
}

/// Whether the mirror has a copy that is as long as this one, and none that was taken from this one's writer.
pub fn may_be_other(offered: &Entry, held: &[(Entry, Condition)]) -> bool {
    let sources = || alike(offered.place.len, held).map(|place| place.pack.group.0);
    sources().next().is_some() && sources().all(|source| source != source_of(offered))
}

/// The mirror's sound copies of this length.
pub fn alike(len: u32, held: &[(Entry, Condition)]) -> impl Iterator<Item = Place> {
    let sound = held.iter().filter(|(_, condition)| *condition == Condition::Sound);
    sound.map(|(entry, _)| entry.place).filter(move |place| place.len == len)
}

/// Whether a marked chunk keeps its copy in a pack of this condition needed.
pub fn relies_on(condition: Condition, held: &[(Entry, Condition)], is_offered: bool) -> bool {
    condition == Condition::Sound || !(is_offered || held.iter().any(|(_, other)| *other == Condition::Sound))
}

/// Whether the mirror must lack one of the cluster's copies of this length. Collection keeps two only if they differ, so
/// one may be forged, and once they are repacked nothing tells which the mirror has.
pub fn has_fewer(len: u32, offered: impl Iterator<Item = u32>, held: &[(Entry, Condition)]) -> bool {
    alike(len, held).count() < offered.filter(|&other| other == len).count()
}

/// Carries a date from a manifest of the time `then` to one of `now`. Only the time that has `passed` by the ledger's age
/// counts towards the delay, so a wrong clock neither hastens an expiry nor puts it off.
pub fn redate(date: Timestamp, then: Timestamp, passed: Duration, now: Timestamp) -> Timestamp {
    Timestamp(now.0.saturating_sub((then.since(date) + passed).as_millis() as u64))
}

#[derive(Clone, Copy)]
pub struct Clock {
    pub now: Timestamp,
    pub delay: Duration,
    /// Whether the delay may begin for anything.
    pub may_date: bool,
}

impl Clock {
    pub fn keeps(self, since: Option<Timestamp>) -> bool {
        since.is_none_or(|since| self.now.since(since) < self.delay)
    }

    /// The date of something that the cluster has let go of.
    pub fn dated(self, since: Option<Timestamp>) -> Option<Timestamp> {
        since.or(self.may_date.then_some(self.now))
    }

    /// `listed` are those of the cluster's snapshots that the mirror now has. One that is protected must have been marked.
    pub fn snapshots(
        self,
        old: Vec<SnapshotRow>,
        mut listed: BTreeMap<SnapshotId, SnapshotRow>,
        is_protected: impl Fn(SnapshotId) -> bool,
    ) -> Vec<SnapshotRow> {
        for row in old {
            listed
                .entry(row.record.digest())
                .or_insert(SnapshotRow { forgotten: self.dated(row.forgotten), ..row });
        }
        listed
            .into_values()
            .filter(|row| self.keeps(row.forgotten) || is_protected(row.record.digest()))
            .collect()
    }

    /// `needed_bytes` is only a lower bound unless `is_certain`, since some tree couldn't be read. Its snapshot may have
    /// been undeleted, so any pack may then be needed, also one that has a date.
    pub fn pack(
        self,
        mut row: PackRow,
        needed_bytes: u32,
        is_certain: bool,
        purges: bool,
    ) -> Option<PackRow> {
        row.unneeded = self.dated(row.unneeded).filter(|_| needed_bytes == 0 && is_certain);
        let enough = if purges { row.len.saturating_sub(HEADER_BYTES) } else { row.len / SPARSE_DIVISOR };
        if is_certain && row.condition == Condition::Sound && (1..enough).contains(&needed_bytes) {
            row.condition = Condition::Sparse;
        }
        self.keeps(row.unneeded).then_some(row)
    }
}

pub fn entries_in(layers: &[Vec<SegmentRef>]) -> u64 {
    layers.iter().flatten().map(|segment| u64::from(segment.entries)).sum()
}

/// How many layers stay as they are. The others are merged with the `fresh` entries. Each layer is then over three times
/// the next, so a reader asks few, and an entry is rewritten a few times in its life.
pub fn layers_to_keep(layers: &[Vec<SegmentRef>], mut fresh: u64, entries_in_use: u64) -> usize {
    if entries_in(layers) > 2 * entries_in_use {
        return 0;
    }
    let mut kept = layers.len();
    while kept > 0 && entries_in(&layers[kept - 1..kept]) <= 3 * fresh {
        fresh += entries_in(&layers[kept - 1..kept]);
        kept -= 1;
    }
    kept
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cairn_core::{ChunkId, GroupId, HostId, ObjectId, ObjectRef, SourceId, WriterId};
    use cairn_format::snapshot::SnapshotRecord;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const LEN: u32 = 100;

    fn entry(chunk: u8, pack: ObjectId, source: u32, len: u32) -> Entry {
        let pack = ObjectRef { id: pack, group: GroupId(source), len: 0 };
        Entry { chunk: ChunkId([chunk; 32]), place: Place { pack, offset: 0, len } }
    }

    fn offer(writer: u64, is_from_host: bool, len: u32) -> Offer {
        Offer { entry: entry(0, ObjectId::new(WriterId(writer), 0), 0, len), is_from_host }
    }

    #[test]
    fn a_repacked_chunk_stays_and_another_hosts_copy_is_sent() {
        let held = [(entry(0, ObjectId(1), 7, LEN), Condition::Sound)];
        let offers =
            [offer(7, true, LEN), offer(9, false, LEN), offer(9, true, LEN), offer(9, false, LEN + 1)];
        assert_eq!(offers.map(|offer| is_lacking(&offer, &held, true)), [false, false, true, true]);
        assert!(!offers.iter().any(|offer| is_lacking(offer, &held, false)));
    }

    fn row(number: usize) -> SnapshotRow {
        let (writer, root) = (WriterId(number as u64), ChunkId([0; 32]));
        let record = SnapshotRecord {
            writer,
            host: "h".into(),
            source: SourceId(0),
            time: Timestamp(0),
            root,
            sealed: Default::default(),
        };
        SnapshotRow { record, host: HostId(1), bytes: 0, forgotten: None }
    }

    #[test]
    fn a_forgotten_row_follows_its_host_to_the_number_that_a_recovery_gave_it() {
        let under = |host, number| SnapshotRow { host: HostId(host), ..row(number) };
        let (mut old, listed) = ([under(1, 1), under(1, 2), under(2, 3)], under(70, 2));
        let rows = [(listed.record.id(), listed)].into();
        let listing = crate::push::listing::Listing { rows, ..Default::default() };
        listing.renumber_hosts(&cairn_ledger::Ledger::default(), &mut old);
        assert_eq!(old.map(|row| row.host.0), [70, 70, 2]);
    }

    proptest! {
        /// Each night any snapshots are listed, also ones that were forgotten before, and the cluster may have lost some
        /// chunks of those that the mirror has. Any of the others are protected, the wall clock jumps, and some pushes
        /// only make room.
        #[test]
        fn every_snapshot_that_a_mirror_lists_has_all_its_chunks(
            needs in vec(vec(0u8..40, 1..25), 8),
            nights in vec((any::<u8>(), 0u64..3, 0u64..4, vec(0u8..40, 0..3), any::<(bool, bool, bool, [u8; 3])>()), 1..25),
        ) {
            let (mut snapshots, mut packs) = (Vec::<SnapshotRow>::new(), Vec::<(PackRow, Vec<u8>)>::new());
            let mut then = Timestamp(0);
            for (night, (listed, step, delay, lost, (purges, sends, may_date, [a, b, wall]))) in nights.into_iter().enumerate() {
                let now = Timestamp(1000 + u64::from(wall));
                let dates = snapshots.iter_mut().flat_map(|row| &mut row.forgotten).chain(packs.iter_mut().flat_map(|(row, _)| &mut row.unneeded));
                dates.for_each(|date| *date = redate(*date, then, Duration::from_millis(step), now));
                then = now;
                let clock = Clock { now, delay: Duration::from_millis(delay), may_date };
                let find = |n: usize| snapshots.iter().find(|row| row.record.writer.0 == n as u64);
                let is_hit = |n: usize| needs[n].iter().any(|chunk| lost.contains(chunk));
                let listed: Vec<usize> = (0..8).filter(|&n| listed >> n & 1 == 1 && (find(n).is_some() || sends && !is_hit(n))).collect();
                let is_due = |n: usize| find(n).is_some_and(|row| !clock.keeps(clock.dated(row.forgotten)));
                let protected: Vec<usize> = (0..8).filter(|&n| (a & b) >> n & 1 == 1 && !listed.contains(&n) && is_due(n)).collect();
                let marked = [&listed[..], &protected].concat();
                // A lost chunk stands for a tree too, which hides what follows it.
                let is_certain = !marked.iter().any(|&n| is_hit(n));
                let visible = |n: usize| needs[n].split_inclusive(|chunk| lost.contains(chunk)).next().unwrap();
                let marks: BTreeSet<u8> = marked.iter().flat_map(|&n| visible(n)).copied().collect();
                let (mut sent, mut needed) = (Vec::new(), vec![0; packs.len()]);
                for &chunk in &marks {
                    let holders: Vec<_> = (0..packs.len()).filter(|&at| packs[at].1.contains(&chunk)).collect();
                    let held: Vec<_> = holders.iter().map(|&at| (entry(chunk, packs[at].0.id, 0, LEN), packs[at].0.condition)).collect();
                    let is_offered = sends && !lost.contains(&chunk);
                    sent.extend((is_offered && is_lacking(&offer(0, false, LEN), &held, true)).then_some(chunk));
                    for at in holders.into_iter().filter(|&at| relies_on(packs[at].0.condition, &held, is_offered)) {
                        needed[at] += LEN;
                    }
                }
                let judge = |((row, chunks), needed)| Some((clock.pack(row, needed, is_certain, purges)?, chunks));
                packs = packs.into_iter().zip(needed).filter_map(judge).collect();
                packs.push((PackRow::new(ObjectId(night as u64), sent.len() as u32 * LEN + HEADER_BYTES), sent));
                snapshots = clock.snapshots(snapshots, listed.iter().map(|&n| (row(n).record.id(), row(n))).collect(), |id| protected.iter().any(|&n| row(n).record.id() == id));

                prop_assert!(marked.iter().all(|&n| snapshots.iter().any(|row| row.record.writer.0 == n as u64)));
                prop_assert!(!may_date || snapshots.iter().filter(|row| row.forgotten.is_none()).count() == listed.len());
                for chunk in snapshots.iter().flat_map(|row| &needs[row.record.writer.0 as usize]) {
                    prop_assert!(packs.iter().any(|(_, chunks)| chunks.contains(chunk)));
                }
            }
        }
    }
}
