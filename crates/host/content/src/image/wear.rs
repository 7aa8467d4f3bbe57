//! Which partly overwritten chunks are stored again, and when. `journal/sweeping-by-age.md` has the figures.
//!
//! Each section is looked at once a week. A chunk that has lost a block since the last look gets the number of that look, which
//! recurs after 56 days. Only then is the rest of it stored again, since by then the least of it is left.

use cairn_core::ChunkId;
use cairn_format::tree::{BlockChunk, Layer, Slot, Sweep};
use cairn_source::trust::Stripes;
use rustc_hash::FxHashMap;

use super::{batch::Section, blocks::Blocks, old::Chain};

/// The weekly looks at a section that fall to one backup. They are consecutive in their cycle.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Looks(u8);

impl Looks {
    pub fn at(stripes: Stripes, offset: u64) -> Self {
        let is_due = |&week: &u8| stripes.is_due_in_week(week, offset);
        Self((0..Sweep::WEEKS).filter(is_due).map(|week| 1 << week).sum())
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    fn include(self, sweep: Sweep) -> bool {
        matches!(sweep, Sweep::InWeek(week) if self.0 >> week & 1 == 1)
    }

    /// The last look before these. If they are all, any will do.
    fn previous(self) -> Sweep {
        Sweep::InWeek((self.0.rotate_right(1) & !self.0).trailing_zeros() as u8 % Sweep::WEEKS)
    }
}

/// What a look at the parent's version of a section has found.
#[derive(Default)]
pub struct Wear {
    /// For each of its chunks, whether the rest of it is stored again now.
    pub is_renewed: Vec<bool>,
    /// For the chunks that have lost blocks.
    sweeps: FxHashMap<ChunkId, Sweep>,
    /// Whether its layers must become one, to say so or to let go of a chunk.
    pub must_flatten: bool,
}

impl Wear {
    /// `known` is the whole `chain` as one layer.
    pub fn of(known: &Layer, chain: &Chain, section: &Section) -> Self {
        let chunks = &known.map.chunks;
        let mut wear = Self { is_renewed: vec![false; chunks.len()], ..Self::default() };
        if section.looks.is_empty() {
            return wear;
        }
        let mut shown = vec![Blocks::default(); chunks.len()];
        for slot in &known.map.slots {
            if let Slot::Data { chunk, block } = *slot {
                shown[usize::from(chunk)].insert(block.into()..usize::from(block) + 1);
            }
        }
        for ((chunk, shown), is_renewed) in chunks.iter().zip(shown).zip(&mut wear.is_renewed) {
            let (live, all) = (shown.count(), usize::from(chunk.blocks));
            if live < all {
                let is_new = chunk.sweep == Sweep::Unplanned;
                let sweep = if is_new { section.looks.previous() } else { chunk.sweep };
                // A restore would read most of such a chunk in vain.
                *is_renewed = section.looks.include(sweep) || section.has_turn && live * 2 < all;
                wear.must_flatten |= is_new || *is_renewed;
                wear.sweeps.insert(chunk.reference.id, sweep);
            }
        }
        // A lower layer keeps the chunks that an upper one hides.
        wear.must_flatten |= chain.listed_chunks() > chunks.len();
        wear
    }

    /// Notes it in the chunks of the section's new and only layer. Those that were found whole get the sweep of a `new` one.
    pub fn note_in(&self, chunks: &mut [BlockChunk], new: Sweep) {
        chunks.iter_mut().for_each(|it| it.sweep = self.sweeps.get(&it.reference.id).copied().unwrap_or(new));
    }
}
