//! Which blocks a scan reads.

use std::ops::Range;

use cairn_format::tree::{BLOCK_BYTES, SECTION_BYTES};
use cairn_source::trust::Stripes;

use super::{
    batch::Section,
    blocks::Blocks,
    late_check::Unchecked,
    old::{Chain, OldImage},
    wear::{Looks, Wear},
};

pub enum Choice<'a> {
    /// The stripes only say which sections are looked at for their wear.
    All(Option<Stripes<'a>>),
    Marked,
    /// Also those that are to be stored again, and the stripes that are due unless they are checked later.
    /// A section belongs to the stripe in which it starts.
    MarkedAndDue {
        stripes: Stripes<'a>,
        old: OldImage<'a>,
        checks_later: bool,
    },
    UnmarkedIn(Range<u64>),
    UnmarkedOf(&'a Unchecked),
}

impl Choice<'_> {
    /// The whole sections among which it chooses.
    pub fn range(&self, disk_bytes: u64) -> Range<u64> {
        let Self::UnmarkedIn(Range { start, end }) = *self else { return 0..disk_bytes };
        start - start % SECTION_BYTES..disk_bytes.min(end.next_multiple_of(SECTION_BYTES))
    }

    /// Takes the sections in their order.
    pub fn choose(&mut self, Range { start, end }: Range<u64>, marked: Blocks) -> Section {
        let mut section = Section { start, len: end - start, marked, wanted: marked, ..Section::default() };
        match self {
            Self::All(stripes) => {
                (section.marked, section.wanted) = (section.all(), section.all());
                section.looks = stripes.map(|stripes| Looks::at(stripes, start)).unwrap_or_default();
            }
            Self::Marked => {}
            Self::MarkedAndDue { stripes, old, checks_later } => {
                (section.has_turn, section.looks) = (stripes.is_due_at(start), Looks::at(*stripes, start));
                if section.has_turn && !*checks_later {
                    section.wanted = section.all();
                } else if !section.looks.is_empty() {
                    want_renewed(&mut section, old);
                }
            }
            Self::UnmarkedIn(range) => {
                let [from, to] =
                    [range.start, range.end].map(|it| it.saturating_sub(start).min(section.len) as usize);
                let mut blocks = Blocks::default();
                blocks.insert(from / BLOCK_BYTES..to.div_ceil(BLOCK_BYTES));
                section.wanted = blocks.without(&marked);
            }
            Self::UnmarkedOf(blocks) => {
                section.wanted = blocks.get(&start).map(|it| it.without(&marked)).unwrap_or_default()
            }
        }
        section
    }

    /// The blocks for which a false report of zeros would cost more than a reading of the whole disk.
    pub fn believed(&self, section: &Section) -> Blocks {
        match self {
            Self::All(_) | Self::Marked | Self::MarkedAndDue { .. } => section.marked,
            Self::UnmarkedIn(_) => Blocks::default(),
            Self::UnmarkedOf(_) => section.wanted,
        }
    }
}

/// If the parent can't be read, saving the section finds that too.
fn want_renewed(section: &mut Section, old: &mut OldImage) {
    let Some(earlier) = old.section_at(section.start) else { return };
    let mut chain = Chain::of(earlier.extent);
    let Ok(known) = chain.flattened(old) else { return };
    let wear = Wear::of(&known, &chain, section);
    for (number, slot) in known.map.slots.iter().enumerate() {
        if slot.chunk().is_some_and(|chunk| wear.is_renewed[chunk]) {
            section.wanted.insert(number..number + 1);
        }
    }
    if !wear.must_flatten {
        section.looks = Looks::default();
    }
}
