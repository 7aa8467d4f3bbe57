//! The hashes by which a backup recognises the blocks of an image.

use std::array;

use blake3::{
    IncrementCounter,
    platform::{Platform, words_from_le_bytes_32},
};

use super::BLOCK_BYTES;
use crate::keys::{HostKeys, Key};

/// A keyed hash of a block, by which a later backup recognises it.
pub type Print = [u8; 8];

/// The inputs that the widest vectors hash at once.
const LANES: usize = 16;
/// These flags are from BLAKE3's specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// A guest doesn't know this key, so a changed block keeps its print only by a chance of one in 2^64.
pub struct PrintKey(Key);

impl PrintKey {
    pub fn of(keys: &HostKeys) -> Self {
        Self(keys.host.derive("block print", &[]))
    }

    /// A short block counts as filled up with zeros.
    pub fn print(&self, block: &[u8]) -> Print {
        let mut hasher = blake3::Hasher::new_keyed(&self.0.0);
        let hash = hasher.update(block).update(&[0; BLOCK_BYTES][block.len()..]).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }

    /// The [`Self::print`] of each block. One block has only four of BLAKE3's leaves, and so fills a quarter of a vector.
    pub fn prints(&self, blocks: &[&[u8; BLOCK_BYTES]]) -> Vec<Print> {
        let (lots, rest) = blocks.as_chunks::<LANES>();
        lots.iter()
            .flat_map(|lot| self.side_by_side(lot))
            .chain(rest.iter().map(|block| self.print(*block)))
            .collect()
    }

    /// The library promises nothing of `Platform`, so a test compares this with its ordinary hash.
    fn side_by_side(&self, blocks: &[&[u8; BLOCK_BYTES]; LANES]) -> [Print; LANES] {
        type Values = [[u8; 32]; LANES];
        let (key, platform) = (words_from_le_bytes_32(&self.0.0), Platform::detect());
        let leaves = |number: usize| {
            let (inputs, mut values) =
                (blocks.map(|block| &block.as_chunks::<1024>().0[number]), Values::default());
            let (counter, out) = (number as u64, values.as_flattened_mut());
            platform.hash_many(
                &inputs,
                &key,
                counter,
                IncrementCounter::No,
                KEYED_HASH,
                CHUNK_START,
                CHUNK_END,
                out,
            );
            values
        };
        let parents = |left: Values, right: Values, flags: u8| {
            let pairs: [_; LANES] = array::from_fn(|lane| [left[lane], right[lane]]);
            let inputs = pairs
                .each_ref()
                .map(|pair| pair.as_flattened().first_chunk::<64>().expect("it is two values"));
            let (mut values, flags) = (Values::default(), flags | KEYED_HASH | PARENT);
            platform.hash_many(
                &inputs,
                &key,
                0,
                IncrementCounter::No,
                flags,
                0,
                0,
                values.as_flattened_mut(),
            );
            values
        };
        let roots = parents(parents(leaves(0), leaves(1), 0), parents(leaves(2), leaves(3), 0), ROOT);
        roots.map(|root| *root.first_chunk().expect("a hash is longer"))
    }
}

#[test]
fn blocks_have_the_same_prints_together_as_alone() {
    let (key, mut blocks) = (PrintKey(Key([7; 32])), vec![[0; BLOCK_BYTES]; 2 * LANES + 3]);
    blake3::Hasher::new().finalize_xof().fill(blocks.as_flattened_mut());
    let alone = Vec::from_iter(blocks.iter().map(|block| key.print(block)));
    assert_eq!(key.prints(&Vec::from_iter(&blocks)), alone);
}
