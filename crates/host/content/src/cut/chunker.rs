//! Where files are cut into chunks.

use std::ops::Range;

use cairn_format::keys::HostKeys;
use fastcdc::v2020::{Normalization, select_masks};

/// A file is always cut at each multiple of this many mean chunks, so that its sections can be read on
/// several cores. Bytes inserted early in a file then cost about two chunks in each later section.
const SECTION_CHUNKS: u64 = 512;

/// Each byte's hash waits for the one before it, so this many stripes are searched side by side.
const LANES: usize = 4;
const STRIPE_BYTES: usize = 1024;
/// No mask has a bit above this one, so older bytes can't decide a cut.
const DECIDING_BYTES: usize = 48;

/// FastCDC with a table that only the fleet knows.
pub struct Chunker {
    mean_bytes: usize,
    mask: u64,
    gear: [u64; 256],
}

impl Chunker {
    /// `mean_bytes` is the store's setting: a power of two from 128 bytes to 1 MiB.
    pub fn new(keys: &HostKeys, mean_bytes: u32) -> Self {
        let mean_bytes = mean_bytes as usize;
        let mut table = [[0; 8]; 256];
        let mut stream = blake3::Hasher::new_keyed(&keys.fleet.derive("chunker", &[]).0).finalize_xof();
        stream.fill(table.as_flattened_mut());
        let gear = table.map(u64::from_le_bytes);
        let (mask, _) = select_masks(mean_bytes / 2, Normalization::Level0);
        Self { mean_bytes, mask, gear }
    }

    pub fn mean_bytes(&self) -> usize {
        self.mean_bytes
    }

    /// Only a chunk that ends where the data does is shorter.
    pub fn least_bytes(&self) -> usize {
        self.mean_bytes / 2
    }

    pub fn max_bytes(&self) -> usize {
        self.mean_bytes * 4
    }

    pub fn section_bytes(&self) -> u64 {
        self.mean_bytes as u64 * SECTION_CHUNKS
    }

    /// The length of the first chunk of `bytes`, which either holds [`Self::max_bytes`] or ends a section.
    pub fn cut(&self, bytes: &[u8]) -> usize {
        let (least, len) = (self.least_bytes(), bytes.len().min(self.max_bytes()));
        // FastCDC tests bytes in pairs, and so never an odd last one.
        let Some(searched) = bytes.get(least..len & !1) else { return len };
        let (blocks, _) = searched.as_chunks::<{ LANES * STRIPE_BYTES }>();
        for (block, start) in blocks.iter().zip((0..).step_by(LANES * STRIPE_BYTES)) {
            let stripe = |lane: usize| start + lane * STRIPE_BYTES;
            let hashes = std::array::from_fn(|lane| self.hash_before(searched, stripe(lane)));
            if let Some(clear) = self.bytes_without_cut(block, hashes) {
                let first_in = |lane| self.first_cut(searched, stripe(lane) + clear..stripe(lane + 1));
                return least + (0..LANES).find_map(first_in).expect("one of the stripes has a cut");
            }
        }
        self.first_cut(searched, blocks.as_flattened().len()..searched.len()).map_or(len, |at| least + at)
    }

    fn roll(&self, hash: u64, byte: u8) -> u64 {
        (hash << 1).wrapping_add(self.gear[usize::from(byte)])
    }

    fn hash_before(&self, bytes: &[u8], at: usize) -> u64 {
        bytes[at.saturating_sub(DECIDING_BYTES)..at].iter().fold(0, |hash, &byte| self.roll(hash, byte))
    }

    fn first_cut(&self, bytes: &[u8], range: Range<usize>) -> Option<usize> {
        let mut hash = self.hash_before(bytes, range.start);
        let is_cut = |&byte: &u8| {
            hash = self.roll(hash, byte);
            hash & self.mask == 0
        };
        bytes[range.clone()].iter().position(is_cut).map(|at| range.start + at)
    }

    /// If some stripe has a cut, how far all of them are known to have none.
    fn bytes_without_cut(
        &self,
        block: &[u8; LANES * STRIPE_BYTES],
        mut hashes: [u64; LANES],
    ) -> Option<usize> {
        const STEP: usize = 4;
        for step in 0..STRIPE_BYTES / STEP {
            for at in (0..STEP).map(|within| step * STEP + within) {
                for (lane, hash) in hashes.iter_mut().enumerate() {
                    *hash = self.roll(*hash, block[lane * STRIPE_BYTES + at]);
                    if *hash & self.mask == 0 {
                        return Some(step * STEP);
                    }
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use cairn_format::keys::Key;

    use super::*;

    fn lengths(admin: u8, host: &str, mean_bytes: u32) -> Vec<usize> {
        let chunker = Chunker::new(&HostKeys::derive(&Key([admin; 32]), host), mean_bytes);
        let mut bytes = vec![0; mean_bytes as usize * 400];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let mut rest = &bytes[..];
        std::iter::from_fn(|| Some(rest.split_off(..chunker.cut(rest))?.len()).filter(|&len| len > 0))
            .collect()
    }

    /// Other cuts would share nothing with what is already stored.
    #[test]
    fn golden_cut_points() {
        assert_eq!(lengths(7, "a", 64 << 10)[..6], [43810, 51218, 77398, 37380, 128997, 83082]);
    }

    #[test]
    fn the_cuts_are_those_of_the_fastcdc_crate_at_every_size_and_near_any_end() {
        let (mut rng, mut bytes) = (fastrand::Rng::with_seed(1), vec![0; 6 << 20]);
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes[1 << 20..][..300 << 10].fill(0);
        for mean_bytes in (7..=20).map(|bits| 1 << bits) {
            let chunker = Chunker::new(&HostKeys::derive(&Key([7; 32]), "a"), mean_bytes);
            let (least, most, mask) = (chunker.least_bytes(), chunker.max_bytes(), chunker.mask);
            let (gear, shifted) = (&chunker.gear, &chunker.gear.map(|value| value << 1));
            let check = |bytes: &[u8]| {
                let (_, len) = fastcdc::v2020::cut_gear(
                    bytes,
                    least,
                    least,
                    most,
                    mask,
                    mask,
                    mask << 1,
                    mask << 1,
                    gear,
                    shifted,
                );
                assert_eq!(chunker.cut(bytes), len, "{mean_bytes}");
                len
            };
            assert!(mask < 1 << DECIDING_BYTES);
            for _ in 0..((4 << 20) / mean_bytes).min(500) {
                let rest = &bytes[rng.usize(..2 << 20)..];
                let len = check(rest);
                [len, len + 1, len + 2, least + 1, rng.usize(..len)]
                    .iter()
                    .for_each(|&end| _ = check(&rest[..end]));
            }
        }
    }

    #[test]
    fn a_fleet_shares_its_cuts_and_another_fleet_has_others() {
        assert_eq!(lengths(7, "a", 4096), lengths(7, "b", 4096));
        assert_ne!(lengths(7, "a", 4096), lengths(8, "a", 4096));
    }

    #[test]
    fn the_mean_is_near_the_setting() {
        for mean_bytes in [128, 4096, 64 << 10] {
            assert!((360..440).contains(&lengths(7, "a", mean_bytes).len()));
        }
    }
}
