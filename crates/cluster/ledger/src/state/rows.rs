//! The state as a set of rows, so that two states can be compared at the cost of what differs between them.
//!
//! A row has a *path*, which is the numbers of the fields that lead to it and then its key, and a value. Every field belongs
//! to one of two halves. The *placement* is what any node needs to serve, sweep, repair and judge access. The *catalog* is
//! the rest: snapshots, jobs and the audit record. `docs/reference/formats/ledger.md` has the bytes.

use std::collections::BTreeMap;

use cairn_core::{Error, Result, envelope, error, numbered};
use imbl::{OrdMap, OrdSet, Vector, ordmap, ordset};
use serde::{Serialize, de::DeserializeOwned};

use super::shared::Shared;

pub(super) const ROW: &str = "a row of the ledger";
/// The last byte of a value says how the rest is encoded. The first form is far quicker, and fits unless an added field is set.
const BY_POSITION: u8 = 0;
const BY_NUMBER: u8 = 1;

/// For each half, the sum of its rows' hashes. Replicas that have the same rows have the same sums, however they came by them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sums {
    pub placement: u128,
    pub catalog: u128,
}

/// What is made of the rows that differ.
pub(super) enum Output<'a> {
    Sums(&'a mut Sums),
    /// The placement's new rows, for [`put_all`].
    Changes(&'a mut Vec<u8>),
    /// The same for a whole placement of level 8, whose tables go in pieces, with their rows still packed.
    Pieces(&'a mut Vec<u8>),
}

pub(super) struct Comparison<'a> {
    output: Output<'a>,
    path: Vec<u8>,
    is_in_catalog: bool,
    /// The earlier state is a default that stands for no rows at all.
    is_from_nothing: bool,
}

impl<'a> Comparison<'a> {
    pub fn run<T: Rows + Default>(earlier: Option<&T>, later: &T, output: Output<'a>) {
        let mut comparison =
            Self { output, path: Vec::new(), is_in_catalog: false, is_from_nothing: earlier.is_none() };
        match earlier {
            Some(earlier) => earlier.compare(later, &mut comparison),
            None => T::default().compare(later, &mut comparison),
        }
    }

    pub fn field(&mut self, number: u8, compare: impl FnOnce(&mut Self)) {
        self.path.push(number);
        compare(self);
        self.path.pop();
    }

    pub fn field_of_catalog(&mut self, number: u8, compare: impl FnOnce(&mut Self)) {
        if matches!(self.output, Output::Sums(_)) {
            let was_in_catalog = std::mem::replace(&mut self.is_in_catalog, true);
            self.field(number, compare);
            self.is_in_catalog = was_in_catalog;
        }
    }

    pub fn takes_pieces(&self) -> bool {
        matches!(self.output, Output::Pieces(_))
    }

    pub fn piece(&mut self, piece: &[u8]) {
        if let Output::Pieces(bytes) = &mut self.output {
            write_parts(bytes, &self.path, piece);
        }
    }

    pub fn row<V: Serialize>(&mut self, key: &impl Serialize, old: Option<&V>, new: Option<&V>) {
        #[cfg(test)]
        ROWS_ENCODED.set(ROWS_ENCODED.get() + 1);
        let fields = self.path.len();
        self.path.extend(envelope::encode(key));
        match &mut self.output {
            Output::Changes(bytes) | Output::Pieces(bytes) => write_row(bytes, &self.path, new),
            Output::Sums(sums) => {
                let hash = |value| {
                    let mut row = Vec::with_capacity(1024);
                    write_row(&mut row, &self.path, Some(value));
                    u128::from_le_bytes(
                        *blake3::hash(&row).as_bytes().first_chunk().expect("it has 32 bytes"),
                    )
                };
                let sum = if self.is_in_catalog { &mut sums.catalog } else { &mut sums.placement };
                *sum = sum.wrapping_sub(old.map_or(0, hash)).wrapping_add(new.map_or(0, hash));
            }
        }
        self.path.truncate(fields);
    }
}

#[cfg(test)]
thread_local!(pub(super) static ROWS_ENCODED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

/// A row that has gone has an empty value.
fn write_row(bytes: &mut Vec<u8>, path: &[u8], value: Option<&impl Serialize>) {
    write_parts(bytes, path, &value.map_or_else(Vec::new, encode));
}

fn write_parts(bytes: &mut Vec<u8>, path: &[u8], value: &[u8]) {
    for part in [path, value] {
        bytes.extend((part.len() as u32).to_le_bytes());
        bytes.extend(part);
    }
}

/// Applies what [`Output::Changes`] got.
pub(super) fn put_all(state: &mut impl Rows, mut bytes: &[u8]) -> Result<()> {
    fn split(bytes: &[u8]) -> Result<(&[u8], &[u8])> {
        let (len, rest) = bytes.split_first_chunk().ok_or_else(malformed)?;
        rest.split_at_checked(u32::from_le_bytes(*len) as usize).ok_or_else(malformed)
    }
    while !bytes.is_empty() {
        let (path, rest) = split(bytes)?;
        let (value, rest) = split(rest)?;
        state.put(path, value)?;
        bytes = rest;
    }
    Ok(())
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let by_position = envelope::encode_exactly(value).map(|bytes| (bytes, BY_POSITION));
    let (mut bytes, form) = by_position.unwrap_or_else(|| (numbered::encode(value), BY_NUMBER));
    bytes.push(form);
    bytes
}

pub(super) fn decode<V: DeserializeOwned>(value: &[u8]) -> Result<Option<V>> {
    match value {
        [] => Ok(None),
        [bytes @ .., BY_POSITION] => envelope::decode(bytes, ROW).map(Some),
        [bytes @ .., BY_NUMBER] => numbered::decode(bytes, ROW).map(Some),
        _ => Err(malformed()),
    }
}

pub(super) fn malformed() -> Error {
    error!(Corrupt, "{ROW} is malformed")
}

pub(super) trait Value: Clone + PartialEq + Serialize + DeserializeOwned {}

impl<T: Clone + PartialEq + Serialize + DeserializeOwned> Value for T {}

/// A part of the state that has many rows.
pub(super) trait Rows: Clone {
    fn compare(&self, later: &Self, comparison: &mut Comparison);

    /// Sets or removes the row that has this path below `self`.
    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()>;

    fn without_catalog(&self) -> Self {
        self.clone()
    }
}

/// A field that is a single row. It has none while it has its default, so a build that lacks the field has the same sums.
pub(super) struct OneRow;

impl OneRow {
    pub fn compare<V: Value + Default>(old: &V, new: &V, comparison: &mut Comparison) {
        if old != new {
            let [old, new] = [old, new].map(|value| (*value != V::default()).then_some(value));
            comparison.row(&(), old, new);
        }
    }

    pub fn put<V: Value + Default>(field: &mut V, _: &[u8], value: &[u8]) -> Result<()> {
        decode(value).map(|value| *field = value.unwrap_or_default())
    }

    pub fn without_catalog<V: Clone>(field: &V) -> V {
        field.clone()
    }
}

/// The settings always have their row, since their defaults may differ between builds.
impl Rows for super::Settings {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        let old = Some(self).filter(|_| !comparison.is_from_nothing);
        if old != Some(later) {
            comparison.row(&(), old, Some(later));
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        OneRow::put(self, path, value)
    }
}

/// Implements [`Rows`] for a struct. It must name every field, so whoever adds one decides which half it belongs to. Give a
/// field its stored number, and `Rows` if it is a table or `OneRow` if not.
macro_rules! rows {
    ($name:ident {
        placement { $($number:literal $field:tt: $kind:ident),* $(,)? }
        $(catalog { $($catalog_number:literal $catalog_field:tt: $catalog_kind:ident),* $(,)? })?
        $(unstored { $($unstored:ident),* })?
    }) => {
        impl $crate::state::rows::Rows for $name {
            fn compare(&self, later: &Self, comparison: &mut $crate::state::rows::Comparison) {
                use $crate::state::rows as kinds;
                $(comparison.field($number, |it| kinds::$kind::compare(&self.$field, &later.$field, it));)*
                $($(comparison.field_of_catalog($catalog_number, |it| {
                    kinds::$catalog_kind::compare(&self.$catalog_field, &later.$catalog_field, it)
                });)*)?
            }

            fn put(&mut self, path: &[u8], value: &[u8]) -> cairn_core::Result<()> {
                match (path, value) {
                    $(([$number, rest @ ..], value) => $crate::state::rows::$kind::put(&mut self.$field, rest, value),)*
                    _ => Err($crate::state::rows::malformed()),
                }
            }

            #[allow(clippy::init_numbered_fields, reason = "the macro serves tuple structs too")]
            fn without_catalog(&self) -> Self {
                Self {
                    $($field: $crate::state::rows::$kind::without_catalog(&self.$field),)*
                    $($($catalog_field: Default::default(),)*)?
                    $($($unstored: Default::default(),)*)?
                }
            }
        }
    };
}
pub(super) use rows;

impl<T: Rows> Rows for Shared<T> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        if !self.is_shared_with(later) {
            T::compare(self, later, comparison);
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        T::put(self, path, value)
    }
}

impl<K: Value + Ord, V: Value> Rows for OrdMap<K, V> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        for change in self.diff(later) {
            match change {
                ordmap::DiffItem::Add(key, new) => comparison.row(key, None, Some(new)),
                ordmap::DiffItem::Update { old, new } => comparison.row(old.0, Some(old.1), Some(new.1)),
                ordmap::DiffItem::Remove(key, old) => comparison.row(key, Some(old), None),
            }
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        match (envelope::decode(path, ROW)?, decode(value)?) {
            (key, Some(value)) => self.insert(key, value),
            (key, None) => self.remove(&key),
        };
        Ok(())
    }
}

impl<K: Value + Ord> Rows for OrdSet<K> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        for change in self.diff(later) {
            match change {
                ordset::DiffItem::Add(key) => comparison.row(key, None, Some(&())),
                ordset::DiffItem::Remove(key) => comparison.row(key, Some(&()), None),
            }
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        match (envelope::decode(path, ROW)?, decode(value)?) {
            (key, Some(())) => self.insert(key),
            (key, None) => self.remove(&key),
        };
        Ok(())
    }
}

/// This looks at every entry, so it is for tables that are small or [`Shared`].
impl<K: Value + Ord, V: Value> Rows for BTreeMap<K, V> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        if self != later {
            let added = later.keys().filter(|key| !self.contains_key(key));
            for key in self.keys().chain(added).filter(|key| self.get(key) != later.get(key)) {
                comparison.row(key, self.get(key), later.get(key));
            }
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        match (envelope::decode(path, ROW)?, decode(value)?) {
            (key, Some(value)) => self.insert(key, value),
            (key, None) => self.remove(&key),
        };
        Ok(())
    }
}

/// An item's key is its index.
impl<V: Value> Rows for Vec<V> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        for index in (0..self.len().max(later.len())).filter(|&index| self.get(index) != later.get(index)) {
            comparison.row(&index, self.get(index), later.get(index));
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        match (envelope::decode::<usize>(path, ROW)?, decode(value)?) {
            (index, None) => self.truncate(index),
            (index, Some(value)) if index == self.len() => self.push(value),
            (index, Some(value)) => *self.get_mut(index).ok_or_else(malformed)? = value,
        }
        Ok(())
    }
}

/// It has the rows that a `Vec` would.
impl<V: Value> Rows for Vector<V> {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        if !self.ptr_eq(later) {
            let [earlier, later] = [self, later].map(|items| Vec::from_iter(items.iter().cloned()));
            earlier.compare(&later, comparison);
        }
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        match (envelope::decode::<usize>(path, ROW)?, decode(value)?) {
            (index, None) => self.truncate(index.min(self.len())),
            (index, Some(value)) if index == self.len() => self.push_back(value),
            (index, Some(value)) => *self.get_mut(index).ok_or_else(malformed)? = value,
        }
        Ok(())
    }
}
