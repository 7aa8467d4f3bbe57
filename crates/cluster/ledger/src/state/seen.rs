//! How far a host has seen its cluster's ledger come.
//!
//! Nodes halt a ledger that they know to have gone back. But an old image of a node may be a whole cluster by itself,
//! and then only its hosts can tell.

use std::collections::BTreeSet;

use cairn_core::{LedgerId, Position, Result, ensure};
use serde::{Deserialize, Serialize};

use super::Ledger;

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
        } else if later.ledger != LedgerId::default() && !self.replaced.contains(&later.ledger) {
            self.replaced.extend(Some(self.ledger).filter(|&ledger| ledger != LedgerId::default()));
            (self.ledger, self.position, self.map_version) =
                (later.ledger, later.position, later.map_version);
        }
        self
    }

    /// Refuses a ledger that is behind this. One that was never seen comes from a recovery, and is welcome.
    pub fn check(&self, ledger: &Ledger) -> Result<()> {
        let is_short = ledger.position() < self.position || ledger.map().version < self.map_version;
        ensure!(
            !(ledger.id() == self.ledger && is_short || self.replaced.contains(&ledger.id())),
            Denied,
            "the node that answers has an older ledger than this host has seen, so it was probably started from an \
             old image or copy; stop that node, or if it is all that is left, the admin must run `cairn recover` with \
             --anew"
        );
        Ok(())
    }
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
