//! Keeps a snapshot that has lost something from taking the place of one that has it. No I/O.
//!
//! Nodes can't see paths, but each loss puts a [`Hold`] in every snapshot from the night that it was found until it is mended or
//! accepted. So a later snapshot has lost nothing that an earlier one has if the earlier one has all of its holds. That stays true
//! of a snapshot whatever becomes of those that it names. See `journal/expiry-and-losses.md`.

use std::collections::{BTreeMap, BTreeSet};

use cairn_format::series::Hold;

use super::rules::Dated;

/// Where each night loses something else, no snapshot is as good as any other, and without a limit none would ever expire.
const MOST_SETS_OF_LOSSES: usize = 16;

/// The parts of one history that a rule must be applied to. They name snapshots by their places in it, oldest first.
pub struct Selections {
    /// Of each snapshot, by number.
    losses: Vec<BTreeSet<usize>>,
    /// The snapshots that name all their losses. A record below level 3 only counts them.
    candid: Vec<usize>,
    /// The snapshots without any loss. And for each of the latest sets of losses, the snapshots that have no others.
    as_good: Vec<Vec<usize>>,
}

impl Selections {
    pub fn of(history: &[&Dated]) -> Self {
        let mut numbers = BTreeMap::new();
        let mut number = |&Hold { snapshot, since }: &Hold| {
            let next = numbers.len();
            *numbers.entry((snapshot, since)).or_insert(next)
        };
        let losses: Vec<BTreeSet<_>> =
            history.iter().map(|snapshot| snapshot.holds().iter().map(&mut number).collect()).collect();
        let (none, mut seen) = (BTreeSet::new(), BTreeSet::new());
        let latest = losses.iter().rev().filter(|set| !set.is_empty() && seen.insert(*set));
        let names_all = |&at: &usize| history[at].emptied_paths == 0 || !losses[at].is_empty();
        let candid = Vec::from_iter((0..history.len()).filter(names_all));
        let within = |set| candid.iter().copied().filter(|&at| losses[at].is_subset(set)).collect();
        let as_good = latest.take(MOST_SETS_OF_LOSSES).chain([&none]).map(within).collect();
        Self { losses, candid, as_good }
    }

    /// All that `rule` picks from the whole history, or from any selection.
    pub fn pick(&self, rule: impl Fn(&[usize]) -> Vec<usize>) -> BTreeSet<usize> {
        let mut picked = BTreeSet::from_iter(rule(&Vec::from_iter(0..self.losses.len())));
        // However many sets of losses there are, whatever a picked snapshot lacks keeps a history of its own.
        for loss in BTreeSet::from_iter(picked.iter().flat_map(|&at| &self.losses[at])) {
            let without = self.candid.iter().copied().filter(|&at| !self.losses[at].contains(loss));
            picked.extend(rule(&Vec::from_iter(without)));
        }
        picked.extend(self.as_good.iter().flat_map(|selection| rule(selection)));
        picked
    }
}
