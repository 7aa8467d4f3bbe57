//! Whether to compress a chunk, and how hard. `journal/compression.md` has the figures.

use std::cell::RefCell;

use cairn_core::Result;
use wide::u8x16;
use zstd::{
    bulk::Compressor,
    zstd_safe::{CParameter, ParamSwitch},
};

/// Below this, there are too few samples to call bytes random, and the compressor costs little.
const LEAST_RANDOM_BYTES: usize = 16 << 10;
/// Any value would do that text lacks. Random bytes have it once in 256.
const LANDMARK: u8 = 0xa7;
/// Random bytes go this far without a landmark in one chunk of 600.
const LONGEST_GAP_BYTES: usize = 3 << 10;
/// It shares only the word's size with the length of any page or sector, so the samples meet all parts of those.
const STRIDE_BYTES: usize = 136;
/// How many words tell text from other data.
const TEXT_SAMPLES: usize = 32;

/// The settings of zstd that this build uses. A reader needn't know which it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Level -1 takes two thirds of the time of `Quick`, and stores a fifth more.
    Fastest,
    /// Level 1, but it seeks matches in longer steps. It takes 70% of the time, and stores up to 7% more.
    Fast,
    /// Level 2 takes five sixths of the time. It stores as little of programs, tables and their dumps, but 4% more of prose
    /// and source code.
    Moderate,
    /// Level 3 with smaller tables, which stay in a core's cache and cost a new process few page faults.
    Quick,
    /// Level 5 stores a twentieth less, in well over twice the time.
    Thorough,
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
}

impl Effort {
    /// The usual effort for this content: text with few digits repays more than the rest. It depends on nothing else, so that another host can make the same bytes.
    pub fn suiting(content: &[u8]) -> Self {
        let words = content.as_chunks::<8>().0;
        let samples = words.iter().step_by((words.len() / TEXT_SAMPLES) | 1);
        let (mut bytes, mut digits) = (0, 0);
        for byte in samples.flatten() {
            if *byte == 0 {
                return Self::Moderate;
            }
            (bytes, digits) = (bytes + 1, digits + usize::from(byte.is_ascii_digit()));
        }
        if digits * 8 > bytes { Self::Moderate } else { Self::Quick }
    }

    pub(crate) fn compress(self, content: &[u8]) -> Result<Vec<u8>> {
        // Zero leaves a table's size to the level.
        let (level, hash_log, chain_log) = match self {
            Self::Fastest => (-1, 0, 0),
            Self::Fast => (1, 13, 0),
            Self::Moderate => (2, 0, 0),
            Self::Quick => (3, 14, 13),
            Self::Thorough => (5, 0, 0),
        };
        // With a step of its own, zstd would leave the literals uncoded.
        let (step, literals) =
            if self == Self::Fast { (2, ParamSwitch::Enable) } else { (0, ParamSwitch::Auto) };
        Ok(COMPRESSOR.with_borrow_mut(|zstd| {
            zstd.set_parameter(CParameter::TargetLength(step))?;
            zstd.set_parameter(CParameter::LiteralCompressionMode(literals))?;
            zstd.set_parameter(CParameter::CompressionLevel(level))?;
            zstd.set_parameter(CParameter::HashLog(hash_log))?;
            zstd.set_parameter(CParameter::ChainLog(chain_log))?;
            zstd.compress(content)
        })?)
    }
}

/// Whether samples of `content` show neither a repetition nor a bias, so that compressing it would be in vain. A wrong answer
/// costs only space or time.
///
/// The words behind each landmark show a repeated stretch, since that has the same landmarks wherever it lies. Words at even
/// steps show padding, which has no landmarks, and bytes that are more frequent than others.
pub(crate) fn looks_random(content: &[u8]) -> bool {
    if content.len() < LEAST_RANDOM_BYTES {
        return false;
    }
    let (mut seen, mut last) = ([0u16; 4096], 0);
    let mut is_new = |word: &[u8; 8], salt: u64| {
        let hash = (u64::from_le_bytes(*word) ^ salt).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mark = (hash >> 36) as u16 | 1;
        std::mem::replace(&mut seen[(hash >> 52) as usize], mark) != mark
    };
    for (block, start) in content.as_chunks().0.iter().zip((0..).step_by(64)) {
        let mut found = landmarks(block);
        while found != 0 {
            let at = start + found.trailing_zeros() as usize;
            if content[at..].first_chunk().is_some_and(|word| !is_new(word, 0)) {
                return false;
            }
            (last, found) = (at, found & (found - 1));
        }
        if start > last + LONGEST_GAP_BYTES {
            return false;
        }
    }
    let mut counts = [0u32; 256];
    for word in content.chunks(STRIDE_BYTES).filter_map(<[u8]>::first_chunk) {
        // The salt keeps a landmark's word from passing for a repetition of itself.
        if !is_new(word, 1) {
            return false;
        }
        word.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    }
    let samples: u64 = counts.iter().map(|&count| u64::from(count)).sum();
    let equal_pairs: u64 = counts.iter().map(|&count| u64::from(count).pow(2)).sum::<u64>() - samples;
    // The second term is four standard deviations.
    equal_pairs * 256 <= samples * (samples + 90)
}

/// A bit for each byte that is a landmark.
#[inline]
fn landmarks(block: &[u8; 64]) -> u64 {
    let (quarters, mut bits) = (block.as_chunks().0, 0);
    for at in [0, 1, 2, 3] {
        bits |= (u8x16::new(quarters[at]).cmp_eq(u8x16::splat(LANDMARK)).move_mask() as u64) << (16 * at);
    }
    bits
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEN: usize = 64 << 10;

    fn noise(seed: usize) -> Vec<u8> {
        let mut bytes = vec![0; LEN];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }

    /// The share of 100 chunks of this shape that is stored needlessly, because they looked random.
    fn lost(shape: impl Fn(&mut Vec<u8>, usize)) -> f64 {
        let mut lost = 0;
        for seed in 0..100 {
            let mut content = noise(seed);
            shape(&mut content, seed);
            let gain = LEN.saturating_sub(Effort::Quick.compress(&content).unwrap().len());
            lost += if looks_random(&content) { gain } else { 0 };
        }
        lost as f64 / (100 * LEN) as f64
    }

    #[test]
    fn nearly_all_random_chunks_skip_the_compressor() {
        assert!((0..200).filter(|&seed| looks_random(&noise(seed))).count() >= 194);
    }

    #[test]
    fn skipping_costs_under_half_a_percent_of_repeated_padded_or_biased_noise() {
        let mut losses = Vec::new();
        for len in [16, 100, 512, 1000, 4096, 8191, LEN / 2] {
            losses.push(lost(|bytes, _| (len..LEN).for_each(|at| bytes[at] = bytes[at - len])));
        }
        for len in [512, 1000, 4096, 8191] {
            losses.push(lost(|bytes, seed| bytes.copy_within(..len, LEN - len - seed % (LEN / 2 - len + 1))));
        }
        for (page, padding) in [(512, 32), (4096, 64), (8192, 300), (20_480, 700)] {
            losses.push(lost(|bytes, seed| {
                (0..LEN).filter(|at| (at + seed * 8) % page < padding).for_each(|at| bytes[at] = 0)
            }));
        }
        for values in [64, 200, 224] {
            losses.push(lost(|bytes, _| bytes.iter_mut().for_each(|byte| *byte %= values)));
        }
        // The upper bytes of measurements, between lower ones that are noise.
        losses.push(lost(|bytes, _| bytes.iter_mut().step_by(8).for_each(|byte| *byte &= 1)));
        assert!(losses.iter().all(|&lost| lost < 0.005), "{losses:?}");
    }

    #[test]
    fn prose_gets_more_effort_than_tables_and_dumps() {
        assert_eq!(Effort::suiting("4711\t2026-03-01\tpaid\n".repeat(999).as_bytes()), Effort::Moderate);
        assert_eq!(Effort::suiting("Grüße, мир\n".repeat(5000).as_bytes()), Effort::Quick);
        assert_eq!(
            Effort::suiting(&Vec::from_iter((0..9000u32).flat_map(u32::to_le_bytes))),
            Effort::Moderate
        );
    }
}
