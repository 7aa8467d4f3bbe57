//! Finds what new content has in common with some bases, of which only signatures are known. Nothing here does I/O.

use cairn_core::envelope::Envelope;
use cairn_format::{chunk::ChunkRef, tree::Match};
use rustc_hash::FxHashMap;

const ENVELOPE: Envelope = Envelope { name: "signature", magic: *b"CRNG", version: 1 };
const FACTOR: u32 = 0x9e37_79b1;

fn block_bytes() -> usize {
    static BYTES: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *BYTES.get_or_init(|| {
        std::env::var("CAIRN_SIGNATURE_BLOCK").ok().and_then(|text| text.parse().ok()).unwrap_or(512)
    })
}

/// A chunk's signature: a rolling and a strong hash of each block.
pub struct Base {
    pub reference: ChunkRef,
    pub len: usize,
    /// What it takes when it is compressed.
    pub stored_bytes: usize,
    blocks: Vec<([u8; 4], [u8; 8])>,
    numbers: FxHashMap<u32, usize>,
}

fn rolling(block: &[u8]) -> u32 {
    block.iter().fold(0, |hash, &byte| hash.wrapping_mul(FACTOR).wrapping_add(byte.into()))
}

fn strong(base: &ChunkRef, block: &[u8]) -> [u8; 8] {
    *blake3::keyed_hash(&base.key.0, block).as_bytes().first_chunk().expect("a hash is longer")
}

pub fn sign(reference: &ChunkRef, content: &[u8], stored_bytes: usize) -> Vec<u8> {
    let sign = |block| (rolling(block).to_le_bytes(), strong(reference, block));
    ENVELOPE.encode(&(
        content.len(),
        stored_bytes,
        content.chunks_exact(block_bytes()).map(sign).collect::<Vec<_>>(),
    ))
}

impl Base {
    pub fn open(reference: ChunkRef, signature: &[u8]) -> Option<Self> {
        let (len, stored_bytes, blocks): (_, _, Vec<([u8; 4], _)>) = ENVELOPE.decode(signature).ok()?;
        let numbers =
            blocks.iter().enumerate().rev().map(|(n, block)| (u32::from_le_bytes(block.0), n)).collect();
        Some(Self { reference, len, stored_bytes, blocks, numbers })
    }
}

/// The matches are in order, and don't overlap.
pub fn find(bases: &[&Base], new: &[u8]) -> Vec<Match> {
    let size = block_bytes();
    let leaving = FACTOR.wrapping_pow(size as u32);
    let (mut matches, mut at, mut hash) = (Vec::<Match>::new(), 0, None);
    while let Some(block) = new.get(at..at + size) {
        let is_there = |&(base, number): &(usize, usize)| {
            bases[base]
                .blocks
                .get(number)
                .is_some_and(|known| known.1 == strong(&bases[base].reference, block))
        };
        if let Some(last) = matches.last_mut()
            && last.range.end == at
            && is_there(&(last.base, (last.from + last.range.len()) / size))
        {
            at += size;
            last.range.end = at;
            continue;
        }
        let weak = hash.take().unwrap_or_else(|| rolling(block));
        let mut places =
            bases.iter().enumerate().filter_map(|(n, base)| Some((n, *base.numbers.get(&weak)?)));
        if let Some((base, number)) = places.find(is_there) {
            matches.push(Match { range: at..at + size, base, from: number * size });
            at += size;
        } else {
            let rolled = weak.wrapping_mul(FACTOR).wrapping_sub(leaving.wrapping_mul(new[at].into()));
            hash = new.get(at + size).map(|&next| rolled.wrapping_add(next.into()));
            at += 1;
        }
    }
    matches
}
