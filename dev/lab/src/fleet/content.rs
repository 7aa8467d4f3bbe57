//! Seeded bytes that compress as real files do.

use std::{io::Write, sync::LazyLock};

use fastrand::Rng;

#[derive(Clone, Copy)]
pub enum Content {
    /// Source and settings: words of uneven frequency. About 3 to 1 under zstd.
    Text,
    /// Programs and database pages: records, some repeated, with random fields. About 2 to 1.
    Binary,
    /// Timestamped lines. About 5 to 1.
    Log,
    /// Already compressed.
    Media,
}

/// Phrases, since real text repeats runs of words and not only single ones.
static PHRASES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut rng = Rng::with_seed(0);
    let words: Vec<Vec<u8>> =
        (0..4096).map(|_| (0..rng.usize(2..10)).map(|_| rng.lowercase() as u8).collect()).collect();
    let mut phrase = || {
        (0..rng.usize(1..5))
            .map(|_| words[zipf(&mut rng, words.len())].clone())
            .collect::<Vec<_>>()
            .join(&b' ')
    };
    (0..16_384).map(|_| phrase()).collect()
});

/// A rank below `count`, drawn with a chance of about 1/rank.
pub fn zipf(rng: &mut Rng, count: usize) -> usize {
    ((count as f64 + 1.0).powf(rng.f64()) as usize - 1).min(count - 1)
}

impl Content {
    pub fn bytes(self, rng: &mut Rng, len: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(len + 256);
        let mut seconds = rng.u32(..1 << 30);
        let phrase = |rng: &mut Rng, among| &PHRASES[zipf(rng, among)];
        while bytes.len() < len {
            match self {
                Self::Text => {
                    bytes.extend(phrase(rng, PHRASES.len()));
                    bytes.extend(
                        *[&b" "[..], b"_", b"(", b");\n\t", b" = ", b",\n"].get(rng.usize(..6)).expect("six"),
                    );
                }
                Self::Binary => {
                    bytes.extend(phrase(rng, 512));
                    bytes.extend((rng.u64(..) >> rng.u32(8..48)).to_le_bytes());
                }
                Self::Log => {
                    seconds += rng.u32(..3);
                    write!(bytes, "{seconds} INFO worker[{}] status=200 ", rng.u8(..16))
                        .expect("memory takes any write");
                    bytes.extend(phrase(rng, 256));
                    bytes.push(b'\n');
                }
                Self::Media => {
                    bytes.resize(len, 0);
                    rng.fill(&mut bytes);
                }
            }
        }
        bytes.truncate(len);
        bytes
    }
}

/// `len` bytes that don't compress, the same for the same seed.
pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    Content::Media.bytes(&mut Rng::with_seed(seed), len)
}
