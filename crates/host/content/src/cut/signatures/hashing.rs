//! The signature of one block: a filter that can be rolled along, and a keyed hash. Nothing here does I/O.
//!
//! Only the hash decides whether two blocks are equal. It is Thorup's pair-multiply-shift ("High Speed Hashing for
//! Integers and Strings", section 3.5), three times over with independent keys. That is strongly universal: any two
//! blocks that were chosen without the key agree in its 80 bits with a chance of 2^-80. It is no cryptographic hash, and
//! its values give the key away, so they are encrypted before they are written.
//!
//! The signature of a doubled block follows from those of its halves, so the log can be made smaller without the files.
//! Each doubling adds 2^-80 to the chance, and halves the number of comparisons.

use cairn_format::keys::Key;

/// Halving it would save an eighth of the bytes that are sent, and double the cache.
pub const LEAST_BLOCK_BYTES: usize = 128;
/// That makes 8 KiB, a database's page. Larger blocks would save little over whole chunks.
pub const MOST_DOUBLINGS: u8 = 6;
pub const SIGNATURE_BYTES: usize = 2 + HASH_BYTES;
const HASH_BYTES: usize = 10;

/// The filter is the block as a polynomial in this number, modulo 2^16.
const FACTOR: u16 = 0x9e3d;
pub const WEIGHTS: [u16; LEAST_BLOCK_BYTES] = {
    let (mut weights, mut at) = ([0; LEAST_BLOCK_BYTES], 0);
    while at < LEAST_BLOCK_BYTES {
        weights[at] = FACTOR.wrapping_pow((LEAST_BLOCK_BYTES - 1 - at) as u32);
        at += 1;
    }
    weights
};

pub type Hash = [u8; HASH_BYTES];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Signature {
    pub filter: u16,
    pub hash: Hash,
}

impl Signature {
    pub fn to_bytes(self) -> [u8; SIGNATURE_BYTES] {
        let mut bytes = [0; SIGNATURE_BYTES];
        bytes[..2].copy_from_slice(&self.filter.to_le_bytes());
        bytes[2..].copy_from_slice(&self.hash);
        bytes
    }

    pub fn from_bytes(&[low, high, ref hash @ ..]: &[u8; SIGNATURE_BYTES]) -> Self {
        Self { filter: u16::from_le_bytes([low, high]), hash: *hash }
    }
}

pub fn block_bytes(doublings: u8) -> usize {
    LEAST_BLOCK_BYTES << doublings
}

/// The filter of a block. Here and below, a short one counts as if it were filled up with zeros.
pub fn filter_of(block: &[u8], doublings: u8) -> u16 {
    const SHIFT: u16 = FACTOR.wrapping_pow(LEAST_BLOCK_BYTES as u32);
    let mut pieces = block.chunks(LEAST_BLOCK_BYTES);
    (0..1 << doublings).fold(0, |filter: u16, _| {
        let terms = pieces.next().unwrap_or_default().iter().zip(&WEIGHTS);
        let own = terms.fold(0u16, |sum, (&byte, weight)| sum.wrapping_add(weight.wrapping_mul(byte.into())));
        filter.wrapping_mul(SHIFT).wrapping_add(own)
    })
}

/// Moves a block's filter on by one byte.
#[derive(Clone, Copy)]
pub struct Roller(u16);

impl Roller {
    pub fn new(doublings: u8) -> Self {
        Self(FACTOR.wrapping_pow(block_bytes(doublings) as u32))
    }

    pub fn roll(self, filter: u16, leaving: u8, entering: u8) -> u16 {
        let change = u16::from(entering).wrapping_sub(self.0.wrapping_mul(leaving.into()));
        filter.wrapping_mul(FACTOR).wrapping_add(change)
    }
}

/// The key for strings of so many words of eight bytes.
struct HashKey<const WORDS: usize> {
    pairs: [[[u64; 2]; 3]; WORDS],
    offsets: [u64; 3],
}

impl<const WORDS: usize> HashKey<WORDS> {
    fn draw(next: &mut impl FnMut() -> u64) -> Self {
        let pairs = [[[(); 2]; 3]; WORDS].map(|lanes| lanes.map(|pair| pair.map(|()| next())));
        Self { pairs, offsets: [next(), next(), next()] }
    }

    #[inline]
    fn hash(&self, words: &[[u8; 8]]) -> Hash {
        let mut sums = self.offsets;
        for (word, lanes) in words[..WORDS].iter().zip(&self.pairs) {
            let word = u64::from_le_bytes(*word);
            let (low, high) = (word & 0xffff_ffff, word >> 32);
            for (sum, [first, second]) in sums.iter_mut().zip(lanes) {
                *sum = sum.wrapping_add(first.wrapping_add(high).wrapping_mul(second.wrapping_add(low)));
            }
        }
        // Only the upper half of each sum is uniform.
        let bits = sums.iter().fold(0, |bits: u128, sum| bits << 32 | u128::from(sum >> 32));
        *bits.to_le_bytes().first_chunk().expect("a hash is shorter")
    }
}

pub struct Signer {
    #[cfg(target_arch = "x86_64")]
    vectors: Option<super::vectors::VectorKey>,
    for_bytes: HashKey<{ LEAST_BLOCK_BYTES / 8 }>,
    for_halves: [HashKey<3>; MOST_DOUBLINGS as usize],
}

impl Signer {
    pub fn new(key: &Key) -> Self {
        let mut stream = blake3::Hasher::new_keyed(&key.0).finalize_xof();
        let mut next = || {
            let mut word = [0; 8];
            stream.fill(&mut word);
            u64::from_le_bytes(word)
        };
        let for_bytes = HashKey::draw(&mut next);
        Self {
            #[cfg(target_arch = "x86_64")]
            vectors: super::vectors::VectorKey::new(&for_bytes.pairs, for_bytes.offsets),
            for_bytes,
            for_halves: std::array::from_fn(|_| HashKey::draw(&mut next)),
        }
    }

    /// Appends the signature of each block of `content`.
    pub fn sign_all(&self, content: &[u8], doublings: u8, out: &mut Vec<u8>) {
        #[cfg(target_arch = "x86_64")]
        let content = self.vectors.as_ref().filter(|_| doublings == 0).map_or(content, |vectors| {
            let (blocks, rest) = content.as_chunks();
            vectors.sign(blocks, out);
            rest
        });
        let blocks = content.chunks(block_bytes(doublings));
        blocks.for_each(|block| out.extend_from_slice(&self.sign(block, doublings).to_bytes()));
    }

    pub fn sign(&self, block: &[u8], doublings: u8) -> Signature {
        Signature { filter: filter_of(block, doublings), hash: self.hash_of(block, doublings) }
    }

    pub fn hash_of(&self, block: &[u8], doublings: u8) -> Hash {
        if let Some(fewer) = doublings.checked_sub(1) {
            let (first, second) = block.split_at(block.len().min(block_bytes(fewer)));
            return self.hash_of_halves(self.hash_of(first, fewer), self.hash_of(second, fewer), fewer);
        }
        if block.len() == LEAST_BLOCK_BYTES {
            return self.for_bytes.hash(block.as_chunks().0);
        }
        let mut filled = [0; LEAST_BLOCK_BYTES];
        filled[..block.len()].copy_from_slice(block);
        self.for_bytes.hash(filled.as_chunks().0)
    }

    fn hash_of_halves(&self, first: Hash, second: Hash, doublings: u8) -> Hash {
        let mut both = [0; 24];
        both[..HASH_BYTES].copy_from_slice(&first);
        both[HASH_BYTES..2 * HASH_BYTES].copy_from_slice(&second);
        self.for_halves[usize::from(doublings)].hash(both.as_chunks().0)
    }

    /// From the signatures of a chunk's blocks, those of blocks that are twice as long.
    pub fn double(&self, signatures: &[Signature], doublings: u8) -> Vec<Signature> {
        let shift = Roller::new(doublings).0;
        let join = |halves: &[Signature]| {
            let (first, second) = (halves[0], halves.get(1).copied());
            let second = second.unwrap_or_else(|| self.sign(&[], doublings));
            Signature {
                filter: first.filter.wrapping_mul(shift).wrapping_add(second.filter),
                hash: self.hash_of_halves(first.hash, second.hash, doublings),
            }
        };
        signatures.chunks(2).map(join).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::{collection::vec, prelude::any, proptest};

    use super::*;

    fn sign_all(signer: &Signer, content: &[u8], doublings: u8) -> Vec<Signature> {
        content.chunks(block_bytes(doublings)).map(|block| signer.sign(block, doublings)).collect()
    }

    proptest! {
        #[test]
        fn signing_many_blocks_gives_what_signing_each_would(key: [u8; 32], content in vec(any::<u8>(), 0..1000), doublings in 0..2u8) {
            let (signer, mut all) = (Signer::new(&Key(key)), Vec::new());
            signer.sign_all(&content, doublings, &mut all);
            assert_eq!(all, Vec::from_iter(sign_all(&signer, &content, doublings).into_iter().flat_map(Signature::to_bytes)));
        }

        #[test]
        fn doubling_and_rolling_give_what_signing_would(content in vec(any::<u8>(), 1..3000), doublings in 0..4u8) {
            let signer = Signer::new(&Key([1; 32]));
            let doubled = signer.double(&sign_all(&signer, &content, doublings), doublings);
            assert_eq!(doubled, sign_all(&signer, &content, doublings + 1));
            let len = block_bytes(doublings);
            for bytes in content.windows(len + 1).take(20) {
                let rolled = Roller::new(doublings).roll(filter_of(&bytes[..len], doublings), bytes[0], bytes[len]);
                assert_eq!(rolled, filter_of(&bytes[1..], doublings));
            }
        }
    }

    /// The bound counts on all 80 bits, whichever bit of the block differs.
    #[test]
    fn any_one_bit_changes_each_bit_of_the_hash_for_about_half_the_keys() {
        const KEYS: u32 = 200;
        let signers: Vec<_> = (0..KEYS).map(|key| Signer::new(&Key([key as u8; 32]))).collect();
        let (zeros, mut seen) = ([0; 2 * LEAST_BLOCK_BYTES], HashSet::new());
        for bit in (0..zeros.len() * 8).filter(|bit| bit % 32 == 0 || bit % 32 == 31) {
            let (mut block, mut changes) = (zeros, [0; HASH_BYTES * 8]);
            block[bit / 8] ^= 1 << (bit % 8);
            for signer in &signers {
                let (before, after) = (signer.hash_of(&zeros, 1), signer.hash_of(&block, 1));
                assert!(seen.insert(after));
                for (at, count) in changes.iter_mut().enumerate() {
                    *count += u32::from((before[at / 8] ^ after[at / 8]) >> (at % 8) & 1);
                }
            }
            assert!(changes.iter().all(|count| (KEYS / 4..KEYS * 3 / 4).contains(count)), "{changes:?}");
        }
    }
}
