//! Where a file's bytes lie, and which of them lie as they did before. Nothing here does I/O.

use std::{iter, ops::Range};

use serde::{Deserialize, Serialize};

/// About five million places. The rest of such a file is read.
pub const MOST_BYTES: usize = 64 << 20;

/// Where one stretch of a file lies.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Place {
    /// In the file.
    pub start: u64,
    pub len: u64,
    /// The address and generation of a Btrfs extent. Elsewhere they are zero, and stand for the whole device.
    pub extent: (u64, u64),
    /// Where in that extent the stretch begins.
    pub within: u64,
}

impl Place {
    pub fn end(&self) -> u64 {
        self.start + self.len
    }

    /// Where it begins on the disk.
    pub fn address(&self) -> u64 {
        self.extent.0.saturating_add(self.within)
    }

    fn cut_to(self, start: u64, end: u64) -> Self {
        Self { start, len: end - start, within: self.within + (start - self.start), ..self }
    }
}

/// A file's places, in its own order. Each row holds its differences from the one before, which are mostly small.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct List {
    rows: Vec<u8>,
    #[serde(skip)]
    last: Place,
}

/// How far a list has been gone through.
#[derive(Default)]
pub struct Cursor {
    at: usize,
    last: Place,
}

type Row = (u64, u64, [i64; 3]);

impl List {
    /// A place that overlaps the one before was listed while the file changed, and is left out. Returns whether there
    /// is room for more.
    pub fn push(&mut self, place: Place) -> bool {
        if let Some(gap) = place.start.checked_sub(self.last.end()).filter(|_| is_sound(&place)) {
            let Place { extent, within, .. } = self.last;
            let pairs = [(place.extent.0, extent.0), (place.extent.1, extent.1), (place.within, within)];
            let row: Row = (gap, place.len, pairs.map(|(new, old)| new.wrapping_sub(old) as i64));
            self.rows = postcard::to_extend(&row, std::mem::take(&mut self.rows)).expect("a vector grows");
            self.last = place;
        }
        self.rows.len() < MOST_BYTES
    }

    /// It ends at the first row that makes no sense.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let mut cursor = Cursor::default();
        iter::from_fn(move || self.next(&mut cursor))
    }

    fn next(&self, Cursor { at, last }: &mut Cursor) -> Option<Place> {
        let ((gap, len, [address, generation, within]), rest): (Row, _) =
            postcard::take_from_bytes(self.rows.get(*at..)?).ok()?;
        let extent =
            (last.extent.0.wrapping_add_signed(address), last.extent.1.wrapping_add_signed(generation));
        let (start, within) = (last.end().checked_add(gap)?, last.within.wrapping_add_signed(within));
        (*last, *at) =
            (Some(Place { start, len, extent, within }).filter(is_sound)?, self.rows.len() - rest.len());
        Some(*last)
    }

    /// The first offset from `offset` on that has a place.
    pub fn next_from(&self, cursor: &mut Cursor, offset: u64) -> Option<u64> {
        while cursor.last.end() <= offset {
            self.next(cursor)?;
        }
        Some(cursor.last.start.max(offset))
    }

    /// Adds to `found` where the bytes of `range` lie. With one cursor, the ranges must come in order.
    pub fn find(&self, cursor: &mut Cursor, range: &Range<u64>, found: &mut Vec<Place>) {
        loop {
            let (start, end) = (cursor.last.start.max(range.start), cursor.last.end().min(range.end));
            found.extend((start < end).then(|| cursor.last.cut_to(start, end)));
            if cursor.last.end() >= range.end || self.next(cursor).is_none() {
                return;
            }
        }
    }

    /// The stretches that lie at the same place in both lists.
    pub fn common(&self, other: &Self) -> impl Iterator<Item = Place> {
        let (mut ours, mut theirs) = (self.places().peekable(), other.places().peekable());
        iter::from_fn(move || {
            loop {
                let (one, two) = (*ours.peek()?, *theirs.peek()?);
                let _ = if one.end() <= two.end() { ours.next() } else { theirs.next() };
                let (start, end) = (one.start.max(two.start), one.end().min(two.end()));
                if start < end && one.cut_to(start, end) == two.cut_to(start, end) {
                    return Some(one.cut_to(start, end));
                }
            }
        })
    }
}

impl FromIterator<Place> for List {
    fn from_iter<I: IntoIterator<Item = Place>>(places: I) -> Self {
        let mut list = Self::default();
        places.into_iter().all(|place| list.push(place));
        list
    }
}

fn is_sound(place: &Place) -> bool {
    place.len > 0 && place.start.max(place.within).checked_add(place.len).is_some()
}

/// Adds a range that begins no earlier than the last one ends, and joins the two if they touch.
pub fn append(ranges: &mut Vec<Range<u64>>, range: Range<u64>) {
    match ranges.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

/// Whether `range` lies within one of `ranges`, which were joined by [`append`].
pub fn covers(ranges: &[Range<u64>], range: &Range<u64>) -> bool {
    let found = ranges.get(ranges.partition_point(|found| found.end <= range.start));
    found.is_some_and(|found| found.start <= range.start && range.end <= found.end)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn two_lists_share_exactly_the_bytes_that_lie_alike(rows: [Vec<(u8, u8, bool, bool)>; 2]) {
        let lists = rows.map(|rows| {
            let mut end = 0;
            List::from_iter(rows.into_iter().map(|(gap, len, is_new, is_moved)| {
                let (start, len) = (end + u64::from(gap % 3), u64::from(len % 9));
                end = start + len;
                Place { start, len, extent: (u64::MAX, is_new.into()), within: start + u64::from(is_moved) }
            }))
        });
        let bytes = |place: Place| (place.start..place.end()).map(move |at| place.cut_to(at, at + 1));
        let [one, two] = [0, 1].map(|which| Vec::from_iter(lists[which].places().flat_map(bytes)));
        let (mut cursor, mut found) = (Cursor::default(), Vec::new());
        (0..300).for_each(|step| lists[0].find(&mut cursor, &(step * 7..step * 7 + 4), &mut found));
        assert!(found.into_iter().flat_map(bytes).eq(one.iter().copied().filter(|byte| byte.start % 7 < 4)));
        let alike = one.into_iter().filter(|byte| two.contains(byte));
        assert!(lists[0].common(&lists[1]).flat_map(bytes).eq(alike));
    }

    #[test]
    fn any_rows_give_places_in_order(rows: Vec<u8>) {
        let list = List { rows, ..List::default() };
        assert!(list.common(&list).flat_map(|place| [place.start, place.end()]).is_sorted());
    }
}
