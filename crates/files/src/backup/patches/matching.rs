//! Finds what new content has in common with some bases. Nothing here does I/O.

use cairn_format::{chunk::Chunk, tree::Match};

/// A match that is found by its hash has at least this many bytes. Shorter ones in text are mostly chance.
const HASHED_BYTES: usize = 16;
/// A base is indexed at each multiple of this.
const STRIDE_BYTES: usize = 8;
/// After bytes that were overwritten in place, a match is worth a step from this length on.
const RESUMED_BYTES: usize = 6;

/// A chunk, ready to be searched.
pub struct Base {
    pub chunk: Chunk,
    /// What it takes when it is compressed.
    pub stored_bytes: usize,
    /// Offsets by hash. Its length is a power of two.
    offsets: Vec<u32>,
}

impl Base {
    pub fn new(chunk: Chunk, stored_bytes: usize) -> Self {
        let content = &chunk.content;
        let mut offsets = vec![0; (2 * content.len() / STRIDE_BYTES).next_power_of_two()];
        let mask = offsets.len() - 1;
        // Going backwards leaves the start of a run of equal bytes, which gives the longest match.
        for at in (0..content.len().saturating_sub(HASHED_BYTES)).step_by(STRIDE_BYTES).rev() {
            offsets[hash(&content[at..]) & mask] = at as u32;
        }
        Self { chunk, stored_bytes, offsets }
    }
}

fn hash(bytes: &[u8]) -> usize {
    let start = u128::from_le_bytes(*bytes.first_chunk().expect("the caller leaves room"));
    let mixed = (start as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32) ^ (start >> 64) as u64;
    (mixed.wrapping_mul(0xc2b2_ae3d_27d4_eb4f) >> 40) as usize
}

fn common_start(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).take_while(|(a, b)| a == b).count();
    words * 8 + a[words * 8..].iter().zip(&b[words * 8..]).take_while(|(a, b)| a == b).count()
}

/// The matches are in order, and don't overlap.
pub fn find(bases: &[&Base], new: &[u8]) -> Vec<Match> {
    let (mut matches, mut at) = (Vec::<Match>::new(), 0);
    while at + HASHED_BYTES <= new.len() {
        let try_at = |base: usize, from: usize, least: usize| {
            let len = common_start(bases[base].chunk.content.get(from..)?, &new[at..]);
            (len >= least).then_some(Match { range: at..at + len, base, from })
        };
        let resumed = matches
            .last()
            .and_then(|last| try_at(last.base, last.from + at - last.range.start, RESUMED_BYTES));
        let found = resumed.or_else(|| {
            let hash = hash(&new[at..]);
            let offset_in = |base: &Base| base.offsets[hash & (base.offsets.len() - 1)] as usize;
            let each =
                bases.iter().enumerate().filter_map(|(n, base)| try_at(n, offset_in(base), HASHED_BYTES));
            each.max_by_key(|found| found.range.end)
        });
        match found {
            Some(found) => {
                at = found.range.end;
                push_extended(&mut matches, &bases[found.base].chunk.content, new, found);
            }
            // Longer steps hurry through new content. They are odd, so they still meet the base's stride.
            None => at += ((at - matches.last().map_or(0, |last| last.range.end)) >> 8).min(16) | 1,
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
