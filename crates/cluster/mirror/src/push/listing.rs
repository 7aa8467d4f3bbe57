//! Which snapshots a push marks, and so keeps whole.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{ChunkId, HostId, Result, SnapshotId, Timestamp, ensure};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{Forgotten, Ledger, Snapshot, View, Wholeness};

use super::{attempt::Aim, rules::Clock};
use crate::{
    SnapshotRow,
    revised::{Revised, hidden_by},
};

/// It goes by the digests of records, which are the snapshots' ids unless [an erasure](crate::revised) wrote them.
#[derive(Default)]
pub struct Listing {
    /// The cluster's snapshots that the next manifest lists as such.
    pub rows: BTreeMap<SnapshotId, SnapshotRow>,
    /// Those that the mirror doesn't have, not even as forgotten.
    pub new: BTreeSet<SnapshotId>,
    /// The roots of those whose delay is over, but that are held, or locked in the cluster's trash. Until then their date
    /// keeps their packs.
    pub protected: BTreeMap<SnapshotId, ChunkId>,
    pub left_out: u64,
}

impl Listing {
    /// It is `Stale` if an erasure has overtaken the view.
    pub fn of(ledger: &Ledger, view: &View, rows: &[SnapshotRow], clock: Clock, aim: Aim) -> Result<Self> {
        let revised = Revised::of(view, rows);
        let old: BTreeMap<_, _> = rows.iter().map(|row| (row.record.digest(), row.forgotten)).collect();
        // Says whether the mirror will have it.
        let add = |listing: &mut Self, snapshot: &Snapshot, date| {
            let (record, digest) = (&snapshot.record, snapshot.record.digest());
            if !old.contains_key(&digest) {
                if aim != Aim::MakeRoom && ledger.snapshots().wholeness(snapshot) == Wholeness::Whole {
                    ensure!(
                        revised.is_in_view(snapshot),
                        Stale,
                        "an erasure has changed a snapshot meanwhile"
                    );
                    listing.new.insert(digest);
                // An undo goes back to a tree that the mirror may have already.
                } else if revised.earlier_than(record).iter().all(|row| row.record.root != record.root) {
                    return Ok(false);
                }
            }
            listing.rows.insert(digest, row_of(snapshot, date));
            Ok(true)
        };
        let is_due = |row: &SnapshotRow| !clock.keeps(clock.dated(row.forgotten));
        let mut listing = Self::default();
        for snapshot in view.roots.iter().filter_map(|(id, _)| ledger.snapshots().get(*id)) {
            if aim == Aim::Revise && revised.versions_of(snapshot.id).is_empty() {
                continue;
            }
            if !add(&mut listing, &snapshot, None)? {
                listing.left_out += 1;
                // Any record that the mirror has may be the only one that restores.
                if let Some((&shown, hidden)) = revised.earlier_than(&snapshot.record).split_last() {
                    listing
                        .rows
                        .insert(shown.record.digest(), SnapshotRow { forgotten: None, ..shown.clone() });
                    hidden.iter().filter(|row| is_due(row)).for_each(|row| listing.protect(&row.record));
                }
            }
        }
        // A hold also covers what only the mirror still has.
        let numbers = listing.new_numbers(ledger, rows);
        for row in rows.iter().filter(|row| is_due(row) && !ledger.holds().0.is_empty()) {
            let host = numbers.get(&row.host).copied().unwrap_or(row.host);
            let is_held = ledger.holds().on(&Snapshot { host, ..row.clone().into() }).is_some();
            if is_held && !listing.marks(row.record.digest()) {
                listing.protect(&row.record);
            }
        }
        let is_protected = |it: &Forgotten| is_protected(ledger, it);
        let mut unsent = Vec::new();
        for forgotten in ledger.snapshots().forgotten() {
            let record = &forgotten.snapshot.record;
            match old.get(&record.digest()) {
                Some(&date) if !clock.keeps(clock.dated(date)) && is_protected(&forgotten) => {
                    listing.protect(record)
                }
                // What was erased before the mirror got the snapshot never goes there.
                None if !revised.earlier_than(record).is_empty() => unsent.push(forgotten),
                _ => {}
            }
        }
        let stays = |listing: &Self, row: &SnapshotRow| !is_due(row) || listing.marks(row.record.digest());
        // The mirror must stop showing what was erased from a forgotten snapshot, too. An undo needs the versions in between.
        unsent.sort_by_cached_key(|it| it.snapshot.record.revised_by());
        let (date, mut with_new_version) = (Some(clock.now), BTreeSet::new());
        for forgotten @ Forgotten { snapshot, .. } in &unsent {
            let hides_one = with_new_version.contains(&snapshot.lasting_id())
                || revised.earlier_than(&snapshot.record).iter().any(|row| stays(&listing, row));
            if !hides_one && !is_protected(forgotten) {
                continue;
            }
            if add(&mut listing, snapshot, date)? {
                with_new_version.insert(snapshot.lasting_id());
                if !clock.keeps(date) {
                    listing.protect(&snapshot.record);
                }
            } else if hides_one && snapshot.former_of.is_none() {
                listing.left_out += 1;
            }
        }
        // Only the latest version hides the earlier ones, so it goes last.
        for row in rows.iter().filter(|row| row.record.revision().is_some()) {
            let Some((&latest, earlier)) = revised.versions_of(row.record.id()).split_last() else {
                continue;
            };
            let hides_one =
                with_new_version.contains(&row.record.id()) || earlier.iter().any(|row| stays(&listing, row));
            if hides_one && !stays(&listing, latest) && hidden_by(latest, ledger).is_none() {
                listing.protect(&latest.record);
            }
        }
        Ok(listing)
    }

    /// The snapshots of which it has a record that these rows lack.
    pub fn with_new_records(&self, old: &[SnapshotRow]) -> BTreeSet<SnapshotId> {
        let old = BTreeSet::from_iter(old.iter().map(|row| row.record.digest()));
        self.rows.iter().filter(|(digest, _)| !old.contains(digest)).map(|(_, row)| row.record.id()).collect()
    }

    fn protect(&mut self, record: &SnapshotRecord) {
        self.protected.insert(record.digest(), record.root);
    }

    pub fn marks(&self, digest: SnapshotId) -> bool {
        self.rows.contains_key(&digest) || self.protected.contains_key(&digest)
    }

    /// A recovery without a ledger may have given a host another number. The rows that only the mirror has follow the listed ones
    /// that had the same number, or their host couldn't find them.
    pub fn renumber_hosts(&self, ledger: &Ledger, old: &mut [SnapshotRow]) {
        let numbers = self.new_numbers(ledger, old);
        for row in old {
            row.host = numbers.get(&row.host).copied().unwrap_or(row.host);
        }
    }

    fn new_numbers(&self, ledger: &Ledger, old: &[SnapshotRow]) -> BTreeMap<HostId, HostId> {
        let unknown = old.iter().filter(|row| ledger.hosts().get(row.host).is_none());
        unknown.filter_map(|row| Some((row.host, self.rows.get(&row.record.digest())?.host))).collect()
    }

    pub fn roots(&self, are_new: bool) -> Vec<(SnapshotId, ChunkId)> {
        let listed = self.rows.iter().map(|(id, row)| (*id, row.record.root));
        let all = listed.chain(self.protected.iter().map(|(id, root)| (*id, *root)));
        all.filter(|(id, _)| self.new.contains(id) == are_new).collect()
    }
}

fn is_protected(ledger: &Ledger, forgotten: &Forgotten) -> bool {
    ledger.age() < forgotten.locked_until || ledger.holds().on(&forgotten.snapshot).is_some()
}

fn row_of(snapshot: &Snapshot, forgotten: Option<Timestamp>) -> SnapshotRow {
    SnapshotRow { record: snapshot.record.clone(), host: snapshot.host, bytes: snapshot.bytes, forgotten }
}

#[test]
fn the_version_that_hides_an_erased_path_stays_as_long_as_an_earlier_one() {
    use std::time::Duration;

    use cairn_core::{SourceId, WriterId};
    use cairn_format::{
        chunk::ChunkRef,
        keys::{HostKeys, Key},
        revision::Revision,
        snapshot::{Details, Public},
    };

    let admin = Key([1; 32]);
    let keys = HostKeys::derive(&admin, "web");
    let root = ChunkRef::of_data(&keys, b"without the path");
    let first = SnapshotRecord {
        writer: WriterId(1),
        host: "web".into(),
        source: SourceId(0),
        time: Timestamp(0),
        root: ChunkId([0; 32]),
        sealed: Default::default(),
    };
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let revision = Some(Revision::new(&admin, first.id(), WriterId(2), root.id));
    let public = Public { revision, is_numbered: true, ..Public::default() };
    let revised = SnapshotRecord { root: root.id, ..first.clone() }.with_additions(
        &keys,
        &details,
        &public,
        &Default::default(),
    );
    let view = View {
        position: Default::default(),
        epoch: Default::default(),
        last_loss: Default::default(),
        segments: Vec::new(),
        packs: Default::default(),
        roots: Vec::new(),
        spared: Default::default(),
        packs_ticket: None,
    };
    let clock = Clock { now: Timestamp(100), delay: Duration::from_millis(10), may_date: true };
    // The revision's own delay is over.
    let stays_if_the_first_is_of = |date| {
        let rows = [(&first, date), (&revised, 0)].map(|(record, date)| SnapshotRow {
            record: record.clone(),
            host: HostId(1),
            bytes: 0,
            forgotten: Some(Timestamp(date)),
        });
        Listing::of(&Ledger::default(), &view, &rows, clock, Aim::Send).unwrap().marks(revised.digest())
    };
    assert_eq!([95, 0].map(stays_if_the_first_is_of), [true, false]);
}
