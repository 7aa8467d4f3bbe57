//! A set of the blocks of one section.

use std::{array, iter, ops::Range};

use cairn_format::tree::SECTION_BLOCKS;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blocks([u64; SECTION_BLOCKS / 64]);

impl Blocks {
    pub fn first(count: usize) -> Self {
        let mut blocks = Self::default();
        blocks.insert(0..count);
        blocks
    }

    pub fn insert(&mut self, mut range: Range<usize>) {
        while !range.is_empty() {
            let count = range.len().min(64 - range.start % 64);
            self.0[range.start / 64] |= u64::MAX >> (64 - count) << (range.start % 64);
            range.start += count;
        }
    }

    pub fn contains(&self, block: usize) -> bool {
        self.0[block / 64] >> (block % 64) & 1 == 1
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn without(&self, other: &Self) -> Self {
        Self(array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        self.0.into_iter().enumerate().flat_map(|(number, word)| {
            let rests = iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|&rest| rest != 0).map(move |rest| number * 64 + rest.trailing_zeros() as usize)
        })
    }

    /// This is stored in trees.
    pub fn hash(&self) -> u64 {
        let hash = blake3::hash(self.0.map(u64::to_le_bytes).as_flattened());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }
}
