//! Which units of the arena are in use. Nothing here allocates once it has been made.

use std::ops::Range;

/// A word has one bit for each unit of a huge page.
type Word = u128;
pub const UNITS_A_PAGE: usize = Word::BITS as usize;

#[derive(Clone, Copy, Default)]
struct Page {
    in_use: Word,
    /// The units that have been in use since the kernel last cleared the page.
    dirty: Word,
    was_used_since_trim: bool,
}

pub struct Units(Box<[Page]>);

/// For each page that `units` touch, its number and their bits in it.
fn bits(units: Range<usize>) -> impl Iterator<Item = (usize, Word)> {
    let pages =
        if units.is_empty() { 0..0 } else { units.start / UNITS_A_PAGE..units.end.div_ceil(UNITS_A_PAGE) };
    pages.map(move |page| {
        let first = page * UNITS_A_PAGE;
        let (below, above) =
            (units.start.saturating_sub(first), (first + UNITS_A_PAGE).saturating_sub(units.end));
        (page, Word::MAX << below & Word::MAX >> above)
    })
}

impl Units {
    pub fn new(pages: usize) -> Self {
        Self(vec![Page::default(); pages].into())
    }

    /// Takes the lowest `count` free units in a row. Returns the first, and how many from there on may be dirty.
    pub fn take(&mut self, count: usize) -> Option<(usize, usize)> {
        let mut first = 0;
        while let Some(obstacle) = self.last_in(first..first + count, |page| page.in_use)? {
            first = self.next_free(obstacle);
        }
        let last_dirty = self.last_in(first..first + count, |page| page.dirty)?;
        self.mark(first..first + count);
        Some((first, last_dirty.map_or(0, |last| last + 1 - first)))
    }

    pub fn give_back(&mut self, units: Range<usize>) {
        for (page, bits) in bits(units) {
            self.0[page].in_use &= !bits;
            self.0[page].was_used_since_trim = true;
        }
    }

    /// Makes `units` `count` long where they lie, if what follows them is free.
    pub fn resize(&mut self, units: Range<usize>, count: usize) -> bool {
        let end = units.start + count;
        let fits = self.last_in(units.end..end, |page| page.in_use) == Some(None);
        if fits {
            self.mark(units.end..end);
            self.give_back(end..units.end);
        }
        fits
    }

    /// Calls `clear` with each dirty page that has been free since the last trim. It says whether the page is now zero.
    pub fn trim(&mut self, mut clear: impl FnMut(usize) -> bool) {
        for (number, page) in self.0.iter_mut().enumerate() {
            let is_idle = !std::mem::take(&mut page.was_used_since_trim) && page.in_use == 0;
            if is_idle && page.dirty != 0 && clear(number) {
                page.dirty = 0;
            }
        }
    }

    fn mark(&mut self, units: Range<usize>) {
        for (page, bits) in bits(units) {
            self.0[page].in_use |= bits;
            self.0[page].dirty |= bits;
        }
    }

    /// The last of `units` whose bit is set in `word`. The outer `None` means that they reach beyond the arena.
    fn last_in(&self, units: Range<usize>, word: impl Fn(&Page) -> Word) -> Option<Option<usize>> {
        bits(units).try_fold(None, |last, (page, bits)| {
            let highest = (word(self.0.get(page)?) & bits).checked_ilog2();
            Some(highest.map(|bit| page * UNITS_A_PAGE + bit as usize).or(last))
        })
    }

    /// The first free unit from `unit` on, or the arena's end.
    fn next_free(&self, unit: usize) -> usize {
        let end = self.0.len() * UNITS_A_PAGE;
        let lowest = |(page, bits): (usize, Word)| {
            let free = !self.0[page].in_use & bits;
            (free != 0).then(|| page * UNITS_A_PAGE + free.trailing_zeros() as usize)
        };
        bits(unit..end).find_map(lowest).unwrap_or(end)
    }
}
