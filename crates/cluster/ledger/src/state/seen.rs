//! How far a host has seen its cluster's ledger come.
//!
//! Nodes halt a ledger that they know to have gone back. But an old image of a node may be a whole cluster by itself,
//! and then only its hosts can tell.

use std::collections::BTreeSet;

use cairn_core::{LedgerId, Position, Result, SnapshotId, ensure};
use serde::{Deserialize, Serialize};

use super::{ClusterMap, Ledger, Lineage};

/// The default has seen nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    ledger: LedgerId,
    position: Position,
    /// An old image's position rises too, as it runs. Its map seldom changes.
    map_version: u64,
    /// The ledgers that it saw before a recovery.
    replaced: BTreeSet<LedgerId>,
}

impl Seen {
    pub fn new(ledger: LedgerId, position: Position, map_version: u64) -> Self {
        Self { ledger, position, map_version, replaced: BTreeSet::new() }
    }

    /// Adds what was seen at the same time or later.
    pub fn and(mut self, later: Self) -> Self {
        self.replaced.extend(later.replaced);
        if later.ledger == self.ledger {
            self.position = self.position.max(later.position);
            self.map_version = self.map_version.max(later.map_version);
        } else if later.ledger != LedgerId::default()
            && !self.is_successor_of(later.ledger, later.map_version)
        {
            self.replaced.extend(Some(self.ledger).filter(|&ledger| ledger != LedgerId::default()));
            (self.ledger, self.position, self.map_version) =
                (later.ledger, later.position, later.map_version);
        }
        self
    }

    /// Refuses a ledger that is behind this. One that was never seen is welcome, unless its generation is earlier.
    pub fn check(&self, ledger: &Ledger) -> Result<()> {
        let is_short = ledger.position() < self.position || ledger.map().version < self.map_version;
        refuse_if(
            ledger.id() == self.ledger && is_short || self.is_successor_of(ledger.id(), ledger.map().version),
        )
    }

    pub fn has_used(&self, ledger: LedgerId) -> bool {
        self.ledger == ledger && ledger != LedgerId::default() || self.replaced.contains(&ledger)
    }

    pub fn has_later_map_than(&self, map: &ClusterMap) -> bool {
        map.ledger == self.ledger && map.version < self.map_version
            || self.is_successor_of(map.ledger, map.version)
    }

    fn is_successor_of(&self, ledger: LedgerId, map_version: u64) -> bool {
        self.replaced.contains(&ledger)
            || Lineage::generation_of_map(map_version) < Lineage::generation_of_map(self.map_version)
    }
}

/// A host's last snapshot in each of the ledgers that it has used lately, oldest first. Other hosts' backups can take an old
/// image past any position, but never give it this snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Confirmed(Vec<(LedgerId, SnapshotId)>);

impl Confirmed {
    /// Room for a few drills beside the cluster in use.
    const MAX_LEDGERS: usize = 8;

    pub fn note(&mut self, ledger: LedgerId, snapshot: SnapshotId) {
        self.0.retain(|&(other, _)| other != ledger);
        self.0.drain(..self.0.len().saturating_sub(Self::MAX_LEDGERS - 1));
        self.0.push((ledger, snapshot));
    }

    /// Refuses a ledger that has confirmed a snapshot, and has since neither kept nor forgotten it.
    pub fn check(&self, ledger: &Ledger) -> Result<()> {
        let is_unknown = |id| ledger.snapshots.get_kept(id).is_none() && !ledger.tombstones.may_have_had(id);
        refuse_if(self.0.iter().find(|(own, _)| *own == ledger.id()).is_some_and(|&(_, id)| is_unknown(id)))
    }
}

fn refuse_if(is_older: bool) -> Result<()> {
    ensure!(
        !is_older,
        Denied,
        "the node that answers has an older ledger than this host has seen, so it was probably started from an \
         old image or copy; stop that node, or if it is all that is left, the admin must run `cairn recover` with \
         --anew"
    );
    Ok(())
}

#[test]
fn a_ledger_that_is_behind_or_replaced_is_refused_and_a_recovered_one_is_not() {
    let ledger = |id, position, map_version| {
        let mut ledger = Ledger { position: Position(position), ..Ledger::default() };
        (ledger.map.ledger, ledger.map.version) = (LedgerId(id), map_version);
        ledger
    };
    let takes = |seen: &Seen| {
        [ledger(1, 9, 5), ledger(1, 8, 5), ledger(1, 99, 4), ledger(2, 1, 1)]
            .map(|it| seen.check(&it).is_ok())
    };
    assert_eq!(takes(&Seen::default()), [true; 4]);
    let first = Seen::new(LedgerId(1), Position(9), 5);
    let seen =
        Seen::default().and(first.clone()).and(Seen::new(LedgerId(1), Position(3), 3)).and(Seen::default());
    assert_eq!(takes(&seen), [true, false, false, true]);
    assert_eq!(
        takes(&seen.and(Seen::new(LedgerId(2), Position(1), 1)).and(first)),
        [false, false, false, true]
    );
}
