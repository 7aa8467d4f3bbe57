//! Where files are cut into chunks.

use cairn_format::keys::HostKeys;
use fastcdc::v2020::{Normalization, cut_gear, select_masks};

/// A file is always cut at each multiple of this many mean chunks, so that its sections can be read on
/// several cores. Bytes inserted early in a file then cost about two chunks in each later section.
const SECTION_CHUNKS: u64 = 512;

/// FastCDC with a table that only the fleet knows.
pub struct Chunker {
    mean_bytes: usize,
    mask: u64,
    gear: [u64; 256],
    gear_shifted: [u64; 256],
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
        Self { mean_bytes, mask, gear, gear_shifted: gear.map(|value| value << 1) }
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
        let (least, mask) = (self.least_bytes(), self.mask);
        let most = self.max_bytes();
        cut_gear(bytes, least, least, most, mask, mask, mask << 1, mask << 1, &self.gear, &self.gear_shifted)
            .1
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
