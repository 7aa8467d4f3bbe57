//! A sorted map from object ids that wastes almost no memory. A large node has hundreds of millions of entries, and a
//! `BTreeMap` would leave half of each of its nodes empty, since ids mostly arrive in order.

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeBounds},
};

use cairn_core::ObjectId;

/// An insertion moves up to this many entries.
const PAGE_ENTRIES: usize = 256;
/// A page's room changes in steps of this many.
const STEP_ENTRIES: usize = 16;

type Page<T> = Vec<(ObjectId, T)>;

pub struct Entries<T> {
    /// Each holds the ids from its key up to the next page's. Only the first, whose key is 0, may be empty.
    pages: BTreeMap<ObjectId, Page<T>>,
    len: usize,
}

impl<T> Default for Entries<T> {
    fn default() -> Self {
        Self { pages: [(ObjectId(0), Vec::new())].into(), len: 0 }
    }
}

fn search<T>(page: &Page<T>, id: ObjectId) -> Result<usize, usize> {
    page.binary_search_by_key(&id, |(id, _)| *id)
}

impl<T> Entries<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, id: ObjectId) -> Option<&T> {
        let (_, page) = self.page(id);
        search(page, id).ok().map(|at| &page[at].1)
    }

    pub fn range(&self, ids: impl RangeBounds<ObjectId>) -> impl Iterator<Item = &(ObjectId, T)> {
        let (start, end) = (ids.start_bound().cloned(), ids.end_bound().cloned());
        let (&key, first) = self.page(match start {
            Bound::Included(id) | Bound::Excluded(id) => id,
            Bound::Unbounded => ObjectId(0),
        });
        let skipped = first.partition_point(|(id, _)| !(start, Bound::Unbounded).contains(id));
        let later = self.pages.range((Bound::Excluded(key), Bound::Unbounded)).flat_map(|(_, page)| page);
        first[skipped..].iter().chain(later).take_while(move |(id, _)| (Bound::Unbounded, end).contains(id))
    }

    /// Returns the value that it replaces.
    pub fn insert(&mut self, id: ObjectId, value: T) -> Option<T> {
        let (_, page) = self.page_mut(id);
        let at = match search(page, id) {
            Ok(at) => return Some(std::mem::replace(&mut page[at].1, value)),
            Err(at) => at,
        };
        if page.len() == page.capacity() {
            page.reserve_exact(STEP_ENTRIES);
        }
        page.insert(at, (id, value));
        if page.len() == PAGE_ENTRIES {
            let upper = page.split_off(PAGE_ENTRIES / 2);
            // A fresh copy frees the large block whole, for the next page that grows.
            let mut lower = Vec::with_capacity(page.len());
            lower.append(page);
            *page = lower;
            self.pages.insert(upper[0].0, upper);
        }
        self.len += 1;
        None
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<T> {
        let (&key, page) = self.page_mut(id);
        let (_, value) = page.remove(search(page, id).ok()?);
        if page.is_empty() && key != ObjectId(0) {
            self.pages.remove(&key);
        } else if page.capacity() - page.len() > STEP_ENTRIES.min(page.len()) {
            page.shrink_to_fit();
        }
        self.len -= 1;
        Some(value)
    }

    fn page(&self, id: ObjectId) -> (&ObjectId, &Page<T>) {
        self.pages.range(..=id).next_back().expect("the first page begins at 0")
    }

    fn page_mut(&mut self, id: ObjectId) -> (&ObjectId, &mut Page<T>) {
        self.pages.range_mut(..=id).next_back().expect("the first page begins at 0")
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig::with_cases(32))]

    #[test]
    fn it_agrees_with_a_btree(runs in proptest::collection::vec((0u64..2000, 0u64..700, 0u8..3), 1..20)) {
        let (mut entries, mut oracle) = (Entries::default(), BTreeMap::new());
        for (start, len, action) in runs {
            for id in (start..start + len).map(ObjectId) {
                assert_eq!(entries.get(id), oracle.get(&id));
                match action {
                    0 => assert_eq!(entries.remove(id), oracle.remove(&id)),
                    _ => assert_eq!(entries.insert(id, start), oracle.insert(id, start)),
                }
            }
            let ids = (Bound::Excluded(ObjectId(len)), Bound::Included(ObjectId(len + start)));
            assert!(entries.range(ids).copied().eq(oracle.range(ids).map(|(&id, &value)| (id, value))));
            assert!(entries.range(..).copied().eq(oracle.clone()));
            assert_eq!(entries.len(), oracle.len());
        }
    }
}
