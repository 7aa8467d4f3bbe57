//! The signatures of [`super::hashing`] with AVX2 or AVX-512, which give the same bytes.
//!
//! That hash adds up `(a + high) * (b + low)` for each word's halves, with keys `a` and `b` of 64 bits. Multiplied out, `a * b` is
//! fixed, `high * low` is common to the three sums, and `a * low + b * high` needs only multiplications of 32 bits.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::hashing::{LEAST_BLOCK_BYTES, SIGNATURE_BYTES, WEIGHTS};

const WORDS: usize = LEAST_BLOCK_BYTES / 8;

/// There is one only on a processor with AVX2.
pub struct VectorKey {
    sums: [SumKey; 3],
    has_avx512: bool,
}

/// The halves of one sum's keys, in the order of the halves of words that they multiply.
struct SumKey {
    lower: [u32; 2 * WORDS],
    upper: [u32; 2 * WORDS],
    fixed: u64,
}

impl VectorKey {
    pub fn new(pairs: &[[[u64; 2]; 3]; WORDS], offsets: [u64; 3]) -> Option<Self> {
        let of_sum = |sum: usize| {
            let key = |at: usize| pairs[at / 2][sum][at % 2];
            let products = pairs.iter().map(|keys| keys[sum][0].wrapping_mul(keys[sum][1]));
            SumKey {
                lower: std::array::from_fn(|at| key(at) as u32),
                upper: std::array::from_fn(|at| (key(at) >> 32) as u32),
                fixed: products.fold(offsets[sum], u64::wrapping_add),
            }
        };
        let has_avx512 = is_x86_feature_detected!("avx512bw");
        is_x86_feature_detected!("avx2").then(|| Self { sums: std::array::from_fn(of_sum), has_avx512 })
    }

    pub fn sign(&self, blocks: &[[u8; LEAST_BLOCK_BYTES]], out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + blocks.len() * SIGNATURE_BYTES, 0);
        let out = out[start..].as_chunks_mut().0;
        // SAFETY: `new` has seen that the processor has these.
        unsafe {
            if self.has_avx512 {
                self.sign_with_avx512(blocks, out)
            } else {
                self.sign_with_avx2(blocks, out)
            }
        }
    }

    /// The keys stay in registers, and the four sums of a block are folded together.
    #[target_feature(enable = "avx512bw")]
    fn sign_with_avx512(&self, blocks: &[[u8; LEAST_BLOCK_BYTES]], out: &mut [[u8; SIGNATURE_BYTES]]) {
        let weights: [__m512i; 4] = transmute!(WEIGHTS);
        for (block, signature) in blocks.iter().zip(out) {
            let (words, bytes): ([__m512i; 2], [__m256i; 4]) = (transmute!(*block), transmute!(*block));
            let highs = [_mm512_srli_epi64::<32>(words[0]), _mm512_srli_epi64::<32>(words[1])];
            let common =
                _mm512_add_epi64(_mm512_mul_epu32(words[0], highs[0]), _mm512_mul_epu32(words[1], highs[1]));
            let sum_with = |key: &SumKey| {
                let (lower, upper): ([__m512i; 2], [__m512i; 2]) =
                    (transmute!(key.lower), transmute!(key.upper));
                let (mut wide, mut narrow) = (common, _mm512_setzero_si512());
                for at in 0..2 {
                    wide = _mm512_add_epi64(wide, _mm512_mul_epu32(lower[at], words[at]));
                    wide = _mm512_add_epi64(
                        wide,
                        _mm512_mul_epu32(_mm512_srli_epi64::<32>(lower[at]), highs[at]),
                    );
                    narrow = _mm512_add_epi32(narrow, _mm512_mullo_epi32(upper[at], words[at]));
                }
                let narrow = _mm512_add_epi32(narrow, _mm512_srli_epi64::<32>(narrow));
                _mm512_add_epi64(wide, _mm512_slli_epi64::<32>(narrow))
            };
            let mut filter = _mm512_setzero_si512();
            for at in 0..4 {
                filter =
                    _mm512_add_epi32(filter, _mm512_madd_epi16(_mm512_cvtepu8_epi16(bytes[at]), weights[at]));
            }
            // Only the lowest 16 bits of each 64 count from here on.
            let filter = _mm512_add_epi32(filter, _mm512_srli_epi64::<32>(filter));
            let [one, two, three] = &self.sums;
            let [first, second, third, filter] =
                add_up([sum_with(one), sum_with(two), sum_with(three), filter]);
            let upper_half = |sum: u64, key: &SumKey| u128::from(sum.wrapping_add(key.fixed) >> 32);
            let hash =
                upper_half(first, one) << 64 | upper_half(second, two) << 32 | upper_half(third, three);
            signature
                .copy_from_slice(&(hash << 16 | u128::from(filter as u16)).to_le_bytes()[..SIGNATURE_BYTES]);
        }
    }

    #[target_feature(enable = "avx2")]
    fn sign_with_avx2(&self, blocks: &[[u8; LEAST_BLOCK_BYTES]], out: &mut [[u8; SIGNATURE_BYTES]]) {
        for (block, signature) in blocks.iter().zip(out) {
            let bits = self.hash(block) << 16 | u128::from(filter(block));
            signature.copy_from_slice(&bits.to_le_bytes()[..SIGNATURE_BYTES]);
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn hash(&self, block: &[u8; LEAST_BLOCK_BYTES]) -> u128 {
        let words: [__m256i; 4] = transmute!(*block);
        let (mut highs, mut common) = (words, _mm256_setzero_si256());
        for at in 0..4 {
            highs[at] = _mm256_srli_epi64::<32>(words[at]);
            common = _mm256_add_epi64(common, _mm256_mul_epu32(words[at], highs[at]));
        }
        let mut bits = 0;
        for key in &self.sums {
            let (lower, upper): ([__m256i; 4], [__m256i; 4]) = (transmute!(key.lower), transmute!(key.upper));
            let (mut wide, mut narrow) = (common, _mm256_setzero_si256());
            for at in 0..4 {
                wide = _mm256_add_epi64(wide, _mm256_mul_epu32(lower[at], words[at]));
                wide =
                    _mm256_add_epi64(wide, _mm256_mul_epu32(_mm256_srli_epi64::<32>(lower[at]), highs[at]));
                narrow = _mm256_add_epi32(narrow, _mm256_mullo_epi32(upper[at], words[at]));
            }
            let narrow = _mm256_slli_epi64::<32>(_mm256_add_epi32(narrow, _mm256_srli_epi64::<32>(narrow)));
            let sum = _mm256_add_epi64(wide, narrow);
            let sum = _mm_add_epi64(_mm256_castsi256_si128(sum), _mm256_extracti128_si256::<1>(sum));
            let sum = _mm_cvtsi128_si64(_mm_add_epi64(sum, _mm_unpackhi_epi64(sum, sum))) as u64;
            bits = bits << 32 | u128::from(sum.wrapping_add(key.fixed) >> 32);
        }
        bits
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn filter(block: &[u8; LEAST_BLOCK_BYTES]) -> u16 {
    let (bytes, weights): ([__m128i; 8], [__m256i; 8]) = (transmute!(*block), transmute!(WEIGHTS));
    let mut sum = _mm256_setzero_si256();
    for at in 0..8 {
        sum = _mm256_add_epi16(sum, _mm256_mullo_epi16(_mm256_cvtepu8_epi16(bytes[at]), weights[at]));
    }
    let sum = _mm_add_epi16(_mm256_castsi256_si128(sum), _mm256_extracti128_si256::<1>(sum));
    let sum = _mm_add_epi16(sum, _mm_srli_si128::<8>(sum));
    let sum = _mm_add_epi16(sum, _mm_srli_si128::<4>(sum));
    _mm_cvtsi128_si32(_mm_add_epi16(sum, _mm_srli_si128::<2>(sum))) as u16
}

/// The sum of each vector's eight words.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_up([a, b, c, d]: [__m512i; 4]) -> [u64; 4] {
    let ab = _mm512_add_epi64(_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
    let cd = _mm512_add_epi64(_mm512_unpacklo_epi64(c, d), _mm512_unpackhi_epi64(c, d));
    // Its quarters hold `a` and `b` twice, and then `c` and `d` twice.
    let all = _mm512_add_epi64(_mm512_shuffle_i64x2::<0x44>(ab, cd), _mm512_shuffle_i64x2::<0xee>(ab, cd));
    let all =
        _mm512_add_epi64(_mm512_shuffle_i64x2::<0x08>(all, all), _mm512_shuffle_i64x2::<0x0d>(all, all));
    transmute!(_mm512_castsi512_si256(all))
}

/// The tests of [`super::hashing`] compare the widest way with the plain one.
#[test]
fn both_widths_give_the_same_signatures() {
    let pairs = [[[(); 2]; 3]; WORDS].map(|sums| sums.map(|keys| keys.map(|()| fastrand::u64(..))));
    let Some(widest) = VectorKey::new(&pairs, [1, 2, u64::MAX]) else { return };
    let blocks = [(); 200].map(|()| std::array::from_fn(|_| fastrand::u8(..)));
    let (mut wide, mut narrow) = (Vec::new(), Vec::new());
    widest.sign(&blocks, &mut wide);
    VectorKey { has_avx512: false, ..widest }.sign(&blocks, &mut narrow);
    assert_eq!(wide, narrow);
}
