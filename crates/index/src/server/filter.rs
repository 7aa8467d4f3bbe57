//! A blocked Bloom filter. It may only ever say "absent".

use serde::{Deserialize, Serialize};

use crate::segment::Key;

/// About one false hit in 200. A lookup asks ten or so filters, and each false hit costs a block read.
const BITS_PER_KEY: usize = 12;

/// A key sets one bit in each word of one block, so a probe touches half a cache line.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[repr(align(32))]
struct Block([[u8; 4]; 8]);

#[derive(Serialize, Deserialize)]
pub(super) struct Filter(Vec<Block>);

impl Filter {
    pub fn sized_for(keys: usize) -> Self {
        Self(vec![Block::default(); (keys * BITS_PER_KEY).div_ceil(8 * size_of::<Block>()).max(1)])
    }

    /// Keys are hashes already. Their first bits name the range, so the later ones are used here.
    fn probe(&self, key: Key) -> (usize, [u32; 8]) {
        let block = (u64::from((key >> 40) as u32) * self.0.len() as u64) >> 32;
        (block as usize, std::array::from_fn(|word| 1 << ((key as u64) >> (5 * word) & 31)))
    }

    pub fn insert(&mut self, key: Key) {
        let (block, bits) = self.probe(key);
        for (word, bit) in self.0[block].0.iter_mut().zip(bits) {
            *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
        }
    }

    #[inline]
    pub fn may_hold(&self, key: Key) -> bool {
        let (block, bits) = self.probe(key);
        self.0[block]
            .0
            .iter()
            .zip(bits)
            .fold(0, |missing, (word, bit)| missing | bit & !u32::from_le_bytes(*word))
            == 0
    }
}

#[test]
fn it_holds_every_key_and_few_others() {
    use crate::segment::{key_of, tests::numbered};
    let key = |number| key_of(&numbered(number).chunk);
    let mut filter = Filter::sized_for(50_000);
    (0..50_000).for_each(|number| filter.insert(key(number)));
    assert!((0..50_000).all(|number| filter.may_hold(key(number))));
    assert!((50_000..100_000).filter(|&number| filter.may_hold(key(number))).count() < 400);
}
