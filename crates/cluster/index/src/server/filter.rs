//! A blocked Bloom filter. It may only ever say "absent".

use serde::{Deserialize, Serialize};

use crate::segment::Key;

/// About one false hit in 200. A lookup asks ten or so filters, and each false hit costs a block read.
const BITS_PER_KEY: usize = 12;

/// A key sets one bit in each word of one block, so a probe touches half a cache line.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[repr(align(32))]
pub(super) struct Block([[u8; 4]; 8]);

#[derive(Serialize, Deserialize)]
pub(super) struct Filter(Vec<Block>);

impl Filter {
    pub fn sized_for(keys: usize) -> Self {
        Self(vec![Block::default(); (keys * BITS_PER_KEY).div_ceil(8 * size_of::<Block>()).max(1)])
    }

    /// Keys are hashes already. Their first bits name the range, so the later ones are used here.
    #[inline]
    fn index(&self, key: Key) -> usize {
        ((u64::from((key >> 40) as u32) * self.0.len() as u64) >> 32) as usize
    }

    pub fn insert(&mut self, key: Key) {
        let index = self.index(key);
        for (at, word) in self.0[index].0.iter_mut().enumerate() {
            *word = (u32::from_le_bytes(*word) | bit(key, at)).to_le_bytes();
        }
    }

    /// The only block that has a say on this key. Finding it doesn't touch its memory.
    #[inline]
    pub fn block(&self, key: Key) -> &Block {
        &self.0[self.index(key)]
    }
}

#[inline]
fn bit(key: Key, word: usize) -> u32 {
    1 << ((key as u64) >> (5 * word) & 31)
}

impl Block {
    #[inline]
    pub fn first_word(&self) -> u32 {
        u32::from_le_bytes(self.0[0])
    }

    #[inline]
    pub fn may_hold(&self, key: Key) -> bool {
        (0..8).fold(0, |missing, at| missing | bit(key, at) & !u32::from_le_bytes(self.0[at])) == 0
    }
}

#[test]
fn it_holds_every_key_and_few_others() {
    use crate::segment::{key_of, tests::numbered};
    let key = |number| key_of(&numbered(number).chunk);
    let mut filter = Filter::sized_for(50_000);
    (0..50_000).for_each(|number| filter.insert(key(number)));
    assert!((0..50_000).all(|number| filter.block(key(number)).may_hold(key(number))));
    assert!(
        (50_000..100_000).filter(|&number| filter.block(key(number)).may_hold(key(number))).count() < 400
    );
}
