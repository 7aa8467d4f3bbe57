//! A sorted map for the ledger's largest lists. Its rows stay packed in pages, and are unpacked only when they are read.
//!
//! Copies of a table share every page that neither has changed. So a copy costs nothing, and two copies are compared at the
//! cost of what differs between them. Where the pages end is no part of any format.

use std::{
    borrow::Cow,
    fmt,
    marker::PhantomData,
    ops::{Bound, RangeBounds},
    sync::Arc,
};

use cairn_core::{Result, envelope};
use imbl::{OrdMap, ordmap::DiffItem};
use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeMap};

use super::{
    packed::{self, Packed},
    rows::{self, Comparison, Rows, Value},
};

/// A change copies one page, and each page costs about 170 bytes of its own.
const MAX_PAGE_ROWS: usize = if cfg!(test) { 4 } else { 256 };
const MAX_PAGE_BYTES: usize = 8 << 10;
/// About this many bytes of rows go into one piece of a whole placement.
const PIECE_BYTES: usize = if cfg!(test) { 64 } else { 1 << 20 };
/// Stands in a page for a value that is [large](Packed::is_large).
const LARGE: &[u8] = &[];

pub(super) trait Key: Value + Copy + Ord {}

impl<T: Value + Copy + Ord> Key for T {}

#[derive(Clone)]
pub(super) struct Table<K, V> {
    /// Each page is listed under a key that lies at or before its first row, and after every row of the page before.
    pages: OrdMap<K, Arc<Page<K>>>,
    large: OrdMap<K, V>,
    len: usize,
}

#[derive(Clone, PartialEq, Eq)]
struct Page<K> {
    keys: Vec<K>,
    /// Where each row ends in `bytes`.
    ends: Vec<u32>,
    bytes: Vec<u8>,
}

impl<K: Key> Page<K> {
    fn new() -> Self {
        Self { keys: Vec::new(), ends: Vec::new(), bytes: Vec::new() }
    }

    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
    }

    fn row(&self, index: usize) -> (K, &[u8]) {
        (self.keys[index], &self.bytes[self.start(index)..self.ends[index] as usize])
    }

    fn rows(&self) -> impl Iterator<Item = (K, &[u8])> {
        (0..self.keys.len()).map(|index| self.row(index))
    }

    fn push(&mut self, (key, row): (K, &[u8])) {
        self.keys.push(key);
        self.bytes.extend_from_slice(row);
        self.ends.push(self.bytes.len() as u32);
    }

    /// A page of the rows in `parts`, with no room to spare.
    fn of(parts: &[(&Self, std::ops::Range<usize>)]) -> Self {
        let span = |page: &Self, rows: &std::ops::Range<usize>| page.start(rows.start)..page.start(rows.end);
        let count = parts.iter().map(|(_, rows)| rows.len()).sum();
        let bytes = Vec::with_capacity(parts.iter().map(|(page, rows)| span(page, rows).len()).sum());
        let mut new = Self { keys: Vec::with_capacity(count), ends: Vec::with_capacity(count), bytes };
        for (page, rows) in parts {
            let shift = (new.bytes.len() as u32).wrapping_sub(page.start(rows.start) as u32);
            new.keys.extend_from_slice(&page.keys[rows.clone()]);
            new.ends.extend(page.ends[rows.clone()].iter().map(|end| end.wrapping_add(shift)));
            new.bytes.extend_from_slice(&page.bytes[span(page, rows)]);
        }
        new
    }

    fn all(&self) -> (&Self, std::ops::Range<usize>) {
        (self, 0..self.keys.len())
    }

    /// Whether it has more than one `share`th of what a page may hold.
    fn exceeds(&self, share: usize) -> bool {
        self.keys.len() > MAX_PAGE_ROWS / share || self.bytes.len() > MAX_PAGE_BYTES / share
    }
}

impl<K: Key, V: Packed> Table<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.packed(key).is_some()
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.borrow(key).map(Cow::into_owned)
    }

    /// As [`Table::get`], but a large value isn't copied.
    pub fn borrow(&self, key: &K) -> Option<Cow<'_, V>> {
        self.row(key).map(Row::value)
    }

    /// For a reader that needs only some of the value.
    pub fn row(&self, key: &K) -> Option<Row<'_, V>> {
        self.packed(key).map(|bytes| self.to_row(key, bytes))
    }

    pub fn rows(&self, range: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (K, Row<'_, V>)> {
        let (start, end) = (range.start_bound().cloned(), range.end_bound().cloned());
        let first_page = match start {
            Bound::Included(key) | Bound::Excluded(key) => {
                Some(self.pages.get_prev(&key).map_or(key, |it| *it.0))
            }
            Bound::Unbounded => None,
        };
        let pages = self.pages.range((first_page.map_or(Bound::Unbounded, Bound::Included), end));
        pages.flat_map(move |(_, page)| {
            let first = page.keys.partition_point(|key| !(start, Bound::Unbounded).contains(key));
            let last = page.keys.partition_point(|key| (Bound::Unbounded, end).contains(key));
            (first..last)
                .map(move |index| page.row(index))
                .map(|(key, bytes)| (key, self.to_row(&key, bytes)))
        })
    }

    pub fn range(&self, range: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (K, V)> {
        self.rows(range).map(|(key, row)| (key, row.value().into_owned()))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = K> {
        self.pages.values().flat_map(|page| &page.keys).copied()
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = V> {
        self.range(..).map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        if value.is_large() {
            if self.large.insert(key, value).is_none() {
                self.set(key, Some(LARGE));
            }
        } else {
            self.take_large(&key);
            self.set(key, Some(&packed::pack(&value)));
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let old = self.take_large(key).or_else(|| self.get(key))?;
        self.set(*key, None);
        Some(old)
    }

    /// Lets `change` add, alter or remove the value.
    pub fn update<T>(&mut self, key: K, change: impl FnOnce(&mut Option<V>) -> T) -> T {
        let mut value = self.take_large(&key).or_else(|| self.get(&key));
        let result = change(&mut value);
        match value {
            Some(value) => self.insert(key, value),
            None => self.set(key, None),
        }
        result
    }

    /// Alters the value, if there is one.
    pub fn alter<T>(&mut self, key: K, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        self.update(key, |value| value.as_mut().map(change))
    }

    /// The rows that differ `later`, in order, each with its value before and after.
    pub fn changes_to<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = Change<'a, K, V>> {
        let rows_of = move |side: usize| {
            let pages = self.pages.diff(&later.pages).filter_map(move |change| sides(change).1[side]);
            pages.flat_map(|page| page.rows())
        };
        let in_pages = rows_of(0).merge_join_by(rows_of(1), |old, new| old.0.cmp(&new.0));
        let in_pages = in_pages.filter_map(|rows| match rows {
            EitherOrBoth::Both((key, old), (_, new)) => (old != new).then_some((key, [Some(old), Some(new)])),
            EitherOrBoth::Left((key, old)) => Some((key, [Some(old), None])),
            EitherOrBoth::Right((key, new)) => Some((key, [None, Some(new)])),
        });
        let still_large =
            self.large.diff(&later.large).map(sides).filter(|(_, values)| values.iter().all(Option::is_some));
        let all = in_pages.merge_by(still_large.map(|(key, _)| (key, [Some(LARGE); 2])), |a, b| a.0 < b.0);
        let unpack =
            |table: &'a Self, key, bytes: Option<_>| bytes.map(|bytes| table.to_row(&key, bytes).value());
        let changes =
            all.map(move |(key, [old, new])| (key, unpack(self, key, old), unpack(later, key, new)));
        changes.filter(|(_, old, new)| old != new)
    }

    fn packed(&self, key: &K) -> Option<&[u8]> {
        let (_, page) = self.pages.get_prev(key)?;
        page.keys.binary_search(key).ok().map(|index| page.row(index).1)
    }

    fn to_row<'a>(&'a self, key: &K, bytes: &'a [u8]) -> Row<'a, V> {
        if bytes.is_empty() { Row::Large(&self.large[key]) } else { Row::Packed(bytes) }
    }

    /// A removal from the map would copy its nodes even if it lacked the key.
    fn take_large(&mut self, key: &K) -> Option<V> {
        self.large.contains_key(key).then(|| self.large.remove(key))?
    }

    /// Replaces the key's page by one that has this row, or none.
    fn set(&mut self, key: K, row: Option<&[u8]>) {
        let mut added = Page::new();
        row.into_iter().for_each(|row| added.push((key, row)));
        let Some((&listed, page)) = self.pages.get_prev(&key).or_else(|| self.pages.get_next(&key)) else {
            self.len += added.keys.len();
            return self.pages.extend(row.map(|_| (key, Arc::new(Page::of(&[added.all()])))));
        };
        let found = page.keys.binary_search(&key);
        if found.ok().map(|index| page.row(index).1) == row {
            return;
        }
        let (before, after) = found.map_or_else(|index| (index, index), |index| (index, index + 1));
        let new = Page::of(&[(page, 0..before), added.all(), (page, after..page.keys.len())]);
        self.len = self.len + new.keys.len() - page.keys.len();
        if key < listed {
            self.pages.remove(&listed);
        }
        self.place(listed.min(key), new);
    }

    /// Splits a page that has grown too large, and joins a small one to the page before it.
    fn place(&mut self, listed: K, page: Page<K>) {
        let count = page.keys.len();
        if count > 1 && page.exceeds(1) {
            self.pages.insert(listed, Arc::new(Page::of(&[(&page, 0..count / 2)])));
            self.pages.insert(page.keys[count / 2], Arc::new(Page::of(&[(&page, count / 2..count)])));
        } else if count == 0 {
            self.pages.remove(&listed);
        } else if !page.exceeds(4)
            && let Some((&earlier, before)) = self.pages.range(..listed).next_back()
            && !before.exceeds(2)
        {
            let joined = Page::of(&[before.all(), page.all()]);
            self.pages.remove(&listed);
            self.pages.insert(earlier, Arc::new(joined));
        } else {
            self.pages.insert(listed, Arc::new(page));
        }
    }

    /// Writes the rows from `first` on, for [`Stored::append`], until `out` has `enough` bytes. Returns the key that comes next.
    pub fn write_from(&self, first: Bound<K>, enough: usize, out: &mut Vec<u8>) -> Option<K> {
        for (key, row) in self.rows((first, Bound::Unbounded)) {
            match row {
                _ if out.len() >= enough => return Some(key),
                Row::Packed(row) => packed::put(out, &(key, packed::Raw(row))),
                Row::Large(value) => {
                    packed::put(out, &(key, packed::Raw(LARGE), packed::Raw(&rows::encode(value))))
                }
            }
        }
        None
    }
}

/// A key, and its value before and after.
pub(super) type Change<'a, K, V> = (K, Option<Cow<'a, V>>, Option<Cow<'a, V>>);

fn sides<'a, K: Copy, V>(change: DiffItem<'a, 'a, K, V>) -> (K, [Option<&'a V>; 2]) {
    match change {
        DiffItem::Add(&key, new) => (key, [None, Some(new)]),
        DiffItem::Remove(&key, old) => (key, [Some(old), None]),
        DiffItem::Update { old: (&key, old), new: (_, new) } => (key, [Some(old), Some(new)]),
    }
}

/// A value as its table holds it.
pub(super) enum Row<'a, V> {
    Packed(&'a [u8]),
    Large(&'a V),
}

impl<'a, V: Packed> Row<'a, V> {
    pub fn value(self) -> Cow<'a, V> {
        match self {
            Self::Packed(bytes) => Cow::Owned(V::unpack(bytes)),
            Self::Large(value) => Cow::Borrowed(value),
        }
    }

    /// What [`Packed::pack`] has put first.
    pub fn head<H: Deserialize<'a>>(self) -> H {
        let Self::Packed(mut bytes) = self else { unreachable!("no value that has a head is large") };
        packed::take(&mut bytes)
    }
}

/// A table's rows as a stored state has them from level 8. They are read without being unpacked.
pub(super) trait Stored {
    fn write(&self, out: &mut Vec<u8>);

    /// Adds what [`Stored::write`] gave. The keys must follow those that the table has.
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    fn clear(&mut self);

    /// At least as many bytes as most tables write.
    fn size_hint(&self) -> usize;
}

impl<K: Key, V: Packed> Stored for Table<K, V> {
    fn write(&self, out: &mut Vec<u8>) {
        self.write_from(Bound::Unbounded, usize::MAX, out);
    }

    fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        let mut appender = Appender::to(self);
        while !bytes.is_empty() {
            let (key, row): (K, &[u8]) = packed::try_take(&mut bytes)?;
            if !appender.may_add(key) {
                return Err(rows::malformed());
            }
            if row.is_empty() {
                let value = rows::decode(packed::try_take(&mut bytes)?)?.ok_or_else(rows::malformed)?;
                appender.table.large.insert(key, value);
            }
            appender.add(key, row);
        }
        Ok(())
    }

    fn clear(&mut self) {
        *self = Self::default();
    }

    fn size_hint(&self) -> usize {
        self.pages.values().map(|page| page.bytes.len()).sum::<usize>() + self.len * (size_of::<K>() + 8)
    }
}

/// Adds rows at a table's end, a page at a time. The table has them all once this is dropped.
struct Appender<'a, K: Key, V: Packed> {
    table: &'a mut Table<K, V>,
    page: Page<K>,
    last: Option<K>,
}

impl<'a, K: Key, V: Packed> Appender<'a, K, V> {
    fn to(table: &'a mut Table<K, V>) -> Self {
        // The last page may be listed under a key that has gone, but never under one after its rows.
        let last = table.keys().next_back();
        Self { table, page: Page::new(), last }
    }

    fn may_add(&self, key: K) -> bool {
        self.last < Some(key)
    }

    fn add(&mut self, key: K, row: &[u8]) {
        if self.page.keys.len() == MAX_PAGE_ROWS || self.page.bytes.len() + row.len() > MAX_PAGE_BYTES {
            self.end_page();
        }
        self.page.push((key, row));
        self.last = Some(key);
    }

    /// A key may come in any order, though that is slower.
    fn insert(&mut self, key: K, value: V) {
        if self.may_add(key) && !value.is_large() {
            return self.add(key, &packed::pack(&value));
        }
        self.end_page();
        self.table.insert(key, value);
        self.last = self.last.max(Some(key));
    }

    fn end_page(&mut self) {
        if let Some(&first) = self.page.keys.first() {
            self.table.len += self.page.keys.len();
            self.table.pages.insert(first, Arc::new(Page::of(&[self.page.all()])));
            self.page.keys.clear();
            self.page.ends.clear();
            self.page.bytes.clear();
        }
    }
}

impl<K: Key, V: Packed> Drop for Appender<'_, K, V> {
    fn drop(&mut self) {
        self.end_page();
    }
}

impl<K: Key, V: Packed> Extend<(K, V)> for Table<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, rows: I) {
        let mut appender = Appender::to(self);
        rows.into_iter().for_each(|(key, value)| appender.insert(key, value));
    }
}

impl<K: Key, V: Packed> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut table = Self::default();
        table.extend(rows);
        table
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { pages: OrdMap::new(), large: OrdMap::new(), len: 0 }
    }
}

impl<K: Key, V: Packed> PartialEq for Table<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.changes_to(other).next().is_none()
    }
}

impl<K: Key + fmt::Debug, V: Packed + fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.range(..)).finish()
    }
}

/// On the wire, and below level 8, it is a plain map.
impl<K: Key, V: Packed> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.rows(..).try_for_each(|(key, row)| map.serialize_entry(&key, &*row.value()))?;
        map.end()
    }
}

impl<'de, K: Key, V: Packed> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Entries<K, V>(PhantomData<(K, V)>);

        impl<'de, K: Key, V: Packed> de::Visitor<'de> for Entries<K, V> {
            type Value = Table<K, V>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a map")
            }

            fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
                std::iter::from_fn(|| map.next_entry::<K, V>().transpose()).collect()
            }
        }

        deserializer.deserialize_map(Entries(PhantomData))
    }
}

/// It has the rows that a plain map would. A path without a key has a piece of the whole table.
impl<K: Key, V: Packed> Rows for Table<K, V> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        if !comparison.takes_pieces() {
            let changes = self.changes_to(later);
            return changes.for_each(|(key, old, new)| comparison.row(&key, old.as_deref(), new.as_deref()));
        }
        let mut next = later.keys().next();
        while let Some(first) = next {
            let mut piece = Vec::new();
            next = later.write_from(Bound::Included(first), PIECE_BYTES, &mut piece);
            comparison.piece(&piece);
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        if path.is_empty() {
            return self.append(value);
        }
        match (envelope::decode(path, rows::ROW)?, rows::decode(value)?) {
            (key, Some(value)) => self.insert(key, value),
            (key, None) => drop(self.remove(&key)),
        }
        Ok(())
    }
}
