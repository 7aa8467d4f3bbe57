//! Finds what new content has in common with some bases. Nothing here does I/O.

use cairn_format::{chunk::Chunk, tree::Match};

/// A match that is found by its hash has at least this many bytes. Shorter ones in text are mostly chance.
const HASHED_BYTES: usize = 16;
/// A base is indexed at each multiple of this.
const STRIDE_BYTES: usize = 8;
/// After bytes that were overwritten in place, a match is worth a step from this length on.
const RESUMED_BYTES: usize = 6;

/// Enough for the strides of the longest chunk.
const STRIDES_MASK: u32 = (1 << 20) - 1;

/// A chunk, ready to be searched.
pub struct Base {
    pub chunk: Chunk,
    /// What it takes when it is compressed.
    pub stored_bytes: usize,
    /// By hash, a number of strides beneath more bits of that hash. Its length is a power of two.
    slots: Vec<u32>,
}

impl Base {
    pub fn new(chunk: Chunk, stored_bytes: usize) -> Self {
        let content = &chunk.content;
        let mut slots = vec![0; (2 * content.len() / STRIDE_BYTES).next_power_of_two()];
        let mask = slots.len() - 1;
        // Going backwards leaves the start of a run of equal bytes, which gives the longest match.
        for strides in (0..content.len().saturating_sub(HASHED_BYTES) / STRIDE_BYTES).rev() {
            let hash = hash(content, strides * STRIDE_BYTES);
            slots[hash as usize & mask] = hash & !STRIDES_MASK | strides as u32;
        }
        Self { chunk, stored_bytes, slots }
    }

    /// Where bytes with this hash probably are.
    fn offset_of(&self, hash: u32) -> Option<usize> {
        let strides = self.slots[hash as usize & (self.slots.len() - 1)] ^ (hash & !STRIDES_MASK);
        (strides <= STRIDES_MASK).then_some(strides as usize * STRIDE_BYTES)
    }
}

fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("the caller leaves room"))
}

fn hash(bytes: &[u8], at: usize) -> u32 {
    let mixed = word(bytes, at).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32) ^ word(bytes, at + 8);
    (mixed.wrapping_mul(0xc2b2_ae3d_27d4_eb4f) >> 32) as u32
}

/// How many bytes both begin with.
fn common_start(a: &[u8], b: &[u8]) -> usize {
    let (mut len, most) = (0, a.len().min(b.len()));
    while len + 8 <= most {
        let difference = word(a, len) ^ word(b, len);
        if difference != 0 {
            return len + difference.trailing_zeros() as usize / 8;
        }
        len += 8;
    }
    len + (len..most).take_while(|&at| a[at] == b[at]).count()
}

/// The matches are in order, and don't overlap. Of two equal ones, that in the earlier base is taken.
pub fn find(bases: &[&Base], new: &[u8]) -> Vec<Match> {
    let (mut matches, mut at) = (Vec::<Match>::new(), 0);
    while at + HASHED_BYTES <= new.len() {
        let found_in = |base: usize, from: usize| {
            let len = bases[base].chunk.content.get(from..).map_or(0, |old| common_start(old, &new[at..]));
            Match { range: at..at + len, base, from }
        };
        let resumed = matches.last().map(|last| found_in(last.base, last.from + at - last.range.start));
        let mut found = resumed.filter(|found| found.range.len() >= RESUMED_BYTES);
        if found.is_none() {
            let (hash, mut least) = (hash(new, at), HASHED_BYTES);
            for (number, base) in bases.iter().enumerate() {
                if let Some(longer) = base.offset_of(hash).map(|from| found_in(number, from))
                    && longer.range.len() >= least
                {
                    least = longer.range.len() + 1;
                    found = Some(longer);
                }
            }
        }
        match found {
            Some(found) => {
                at = found.range.end;
                push_extended(&mut matches, &bases[found.base].chunk.content, new, found);
            }
            // Longer steps hurry through new content. They are odd, so they still meet the base's stride.
            None => at += ((at - matches.last().map_or(0, |last| last.range.end)) >> 5).min(16) | 1,
        }
    }
    matches
}

/// Grows a match backwards, also over the chance matches that were taken before it was found.
fn push_extended(matches: &mut Vec<Match>, base: &[u8], new: &[u8], mut found: Match) {
    let before = base[..found.from].iter().rev().zip(new[..found.range.start].iter().rev());
    // The limit keeps the work in proportion where content repeats itself.
    let start = found.range.start - before.take(1024).take_while(|(a, b)| a == b).count();
    while matches.pop_if(|last| last.range.start >= start).is_some() {}
    let start = start.max(matches.last().map_or(0, |last| last.range.end));
    found.from -= found.range.start - start;
    found.range.start = start;
    matches.push(found);
}

#[cfg(test)]
mod tests {
    use cairn_format::{
        keys::{HostKeys, Key},
        tree::{apply_patch, encode_patch},
    };
    use proptest::{collection::vec, prelude::any, proptest, sample::Index};

    use super::*;

    const KEYS: HostKeys = HostKeys { fleet: Key([1; 32]), host: Key([2; 32]) };

    proptest! {
        /// Two letters make content that repeats itself, and 256 make content that doesn't.
        #[test]
        fn a_patch_gives_back_the_content_and_costs_only_its_edits(
            old in vec(any::<u8>(), 200..4000),
            mask in proptest::sample::select(vec![0, 1, 255]),
            split: Index,
            edits in vec((any::<Index>(), 0usize..40, vec(any::<u8>(), 0..40)), 0..5),
        ) {
            let old: Vec<u8> = old.iter().map(|byte| byte & mask).collect();
            let mut new = old.clone();
            for (at, removed, inserted) in &edits {
                let at = at.index(new.len());
                new.splice(at..(at + removed).min(new.len()), inserted.iter().copied());
            }
            let halves = <[&[u8]; 2]>::from(old.split_at(split.index(old.len())));
            let [a, b] = halves.map(|half| Base::new(Chunk::data(&KEYS, half.to_vec().into()), 0));
            let named = [&a, &b].map(|base| (base.chunk.reference, base.chunk.content.len()));
            let patch = encode_patch((&named[0].0, &new), &named, &find(&[&a, &b], &new));
            assert_eq!(apply_patch(&patch, &[a.chunk.content, b.chunk.content], new.len() as u64).unwrap(), new);
            assert!(mask != 255 || patch.len() < 200 + 150 * edits.len(), "{} bytes", patch.len());
        }
    }
}
