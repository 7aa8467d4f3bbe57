//! Keeps an import from taking the place of an earlier one that has a part which it lacks. That is no loss that anyone could
//! still mend, so nothing is flagged. Imports come in any order, so whichever of the two comes second names the other.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{SnapshotId, Timestamp};
use cairn_format::series::{MOST_EARLIER_IMPORTS, Part, Totals};

use super::Past;

/// Of each lasting part.
type Parts = BTreeMap<Vec<u8>, Totals>;

/// A series' imports on either side of a date, the nearest first.
#[derive(Clone, Default)]
pub(super) struct Imports {
    earlier: Vec<(SnapshotId, Parts)>,
    later: Vec<(SnapshotId, Parts)>,
}

fn lasting(parts: &[Part]) -> Parts {
    parts
        .iter()
        .filter(|part| !part.is_passing)
        .filter_map(|it| Some((it.path.clone(), it.totals?)))
        .collect()
}

fn lacks(parts: &Parts, (path, had): (&Vec<u8>, &Totals)) -> bool {
    parts.get(path).copied().unwrap_or_default().has_fallen_from(*had)
}

impl Imports {
    /// `history` is oldest first.
    pub fn around(date: Timestamp, history: &[&Past]) -> Self {
        let mut all = Self::default();
        for past in history.iter().filter(|Past { precedence: (is_backup, ..), .. }| !is_backup) {
            let side = if past.time <= date { &mut all.earlier } else { &mut all.later };
            side.push((past.id, lasting(&past.private.contents.parts)));
        }
        all.earlier.reverse();
        all
    }

    /// For a new import with these `parts`: the last one that has each part which it lacks, and those for which it is that one.
    pub fn paired_with(&self, parts: &[Part]) -> BTreeSet<SnapshotId> {
        let own = lasting(parts);
        // The last that has a part may itself have only a remnant of it.
        let mut best = own.clone();
        let fuller = self.earlier.iter().filter(|(_, theirs)| {
            let more = Vec::from_iter(theirs.iter().filter(|&part| lacks(&best, part)));
            best.extend(more.iter().map(|&(path, totals)| (path.clone(), *totals)));
            !more.is_empty()
        });
        let poorer = own.iter().map(|part| self.later.iter().take_while(|(_, it)| lacks(it, part)).count());
        let poorer = &self.later[..poorer.max().unwrap_or(0)];
        fuller.take(MOST_EARLIER_IMPORTS).chain(poorer).map(|(id, _)| *id).collect()
    }
}
