//! Finds what new content has in common with some bases, by their signatures. Nothing here does I/O.
//!
//! It expects the block after the last one that matched, and rolls the filter along only after a miss.
//!
//! A match can't be checked, so each comparison of hashes that should fail may succeed, with a chance of 2^-80. A search
//! ends after [`FAILURES_PER_BLOCK`] of those for each block. If 2,000 hosts each searched 100 GB to that limit every night,
//! a year would have 1.14 * 10^15 of them, and a false match once in 1.06 billion years.

use std::borrow::Cow;

use cairn_format::{chunk::ChunkRef, tree::Match};

use crate::cut::signatures::{
    Row,
    hashing::{Hash, Roller, Signature, Signer, block_bytes, filter_of},
};

const FAILURES_PER_BLOCK: usize = 2;
/// A block that has moved further than this, two pages of a database, counts only if the next one's filter fits too.
const NEAR_BYTES: usize = 16 << 10;
/// How many blocks with like filters are tried at one offset.
const MOST_TRIES: usize = 8;
const NO_BLOCK: u32 = u32::MAX;

/// A stored chunk, as far as its signatures show it.
pub struct Base {
    pub reference: ChunkRef,
    pub row: Row,
    pub signatures: Vec<Signature>,
}

/// How many comparisons may still fail, in all the searches for one chunk.
pub struct Allowance(usize);

impl Allowance {
    /// It counts in the finest blocks, since a comparison of doubled ones spends more of it.
    pub fn for_chunk(len: usize) -> Self {
        Self(len * FAILURES_PER_BLOCK / block_bytes(0))
    }
}

#[derive(Clone, Copy)]
struct Block {
    base: usize,
    number: usize,
}

/// The blocks of all bases, by their filters.
struct Table {
    /// A bit for each filter.
    present: Box<[u64; 1024]>,
    /// By a filter's upper bits, the first link of a chain.
    heads: Box<[u32; 2048]>,
    /// The number of a base and of its block, and the next link.
    links: Vec<(u16, u16, u32)>,
}

impl Table {
    fn new(bases: &[Cow<[Signature]>]) -> Self {
        let links = Vec::with_capacity(bases.iter().map(|base| base.len()).sum());
        let mut table = Self { present: Box::new([0; _]), heads: Box::new([NO_BLOCK; _]), links };
        // Going backwards puts the best base first in each chain, and the start of a run of equal blocks.
        for (base, signatures) in bases.iter().enumerate().rev() {
            for (number, signature) in signatures.iter().enumerate().rev() {
                if number > 0 && signatures[number - 1] == *signature {
                    continue;
                }
                let filter = usize::from(signature.filter);
                table.present[filter / 64] |= 1 << (filter % 64);
                let next = std::mem::replace(&mut table.heads[filter >> 5], table.links.len() as u32);
                table.links.push((base as u16, number as u16, next));
            }
        }
        table
    }

    fn has(&self, filter: u16) -> bool {
        self.present[usize::from(filter) / 64] >> (filter % 64) & 1 == 1
    }

    fn near_filter(&self, filter: u16) -> impl Iterator<Item = Block> {
        let link = |number: u32| self.links.get(number as usize);
        std::iter::successors(link(self.heads[usize::from(filter) >> 5]), move |&&(.., next)| link(next))
            .map(|&(base, number, _)| Block { base: base.into(), number: number.into() })
    }
}

struct Search<'s> {
    signer: &'s Signer,
    new: &'s [u8],
    doublings: u8,
    block_bytes: usize,
    rows: Vec<Row>,
    signatures: Vec<Cow<'s, [Signature]>>,
}

/// The matches are in order, and don't overlap. It gives up once more than `most_missed` bytes have no match.
pub fn find(
    signer: &Signer,
    bases: &[&Base],
    new: &[u8],
    most_missed: usize,
    allowance: &mut Allowance,
) -> Vec<Match> {
    let Some(doublings) = bases.iter().map(|base| base.row.doublings).max() else { return Vec::new() };
    let signatures = bases.iter().map(|base| {
        let own = Cow::Borrowed(&base.signatures[..]);
        (base.row.doublings..doublings).fold(own, |finer, done| signer.double(&finer, done).into())
    });
    let rows = bases.iter().map(|base| base.row).collect();
    let block_bytes = block_bytes(doublings);
    let search = Search { signer, new, doublings, block_bytes, rows, signatures: signatures.collect() };
    let (mut matches, mut table, mut spare) = (Vec::new(), None, most_missed);
    let (mut at, mut expected) = (0, Block { base: 0, number: 0 });
    let mut left_off = (at, expected);
    loop {
        while let Some(len) = search.fits(expected, at, allowance) {
            push(
                &mut matches,
                Match { range: at..at + len, base: expected.base, from: expected.number * block_bytes },
            );
            (at, expected.number) = (at + len, expected.number + 1);
        }
        if at + block_bytes > new.len() {
            return matches;
        }
        // A patch's literals stand in for blocks of a whole chunk, which goes on after them.
        if !search.rows[expected.base].is_patch() {
            left_off = (at, expected);
        }
        let table = table.get_or_insert_with(|| Table::new(&search.signatures));
        let Some((found_at, found)) = search.roll(table, at, left_off, spare, allowance) else {
            return matches;
        };
        let range = found_at..found_at + block_bytes;
        push(&mut matches, Match { range, base: found.base, from: found.number * block_bytes });
        spare -= found_at - at;
        (at, expected) = (found_at + block_bytes, Block { number: found.number + 1, ..found });
    }
}

fn push(matches: &mut Vec<Match>, found: Match) {
    match matches.last_mut() {
        Some(last)
            if (last.range.end, last.base, last.from + last.range.len())
                == (found.range.start, found.base, found.from) =>
        {
            last.range.end = found.range.end;
        }
        _ => matches.push(found),
    }
}

impl Search<'_> {
    /// The only place where hashes are compared.
    fn is_match(&self, block: Block, hash: &Hash, allowance: &mut Allowance) -> bool {
        let Some(left) = allowance.0.checked_sub(1 + usize::from(self.doublings)) else { return false };
        let is_match = self.signatures[block.base][block.number].hash == *hash;
        allowance.0 = if is_match { allowance.0 } else { left };
        is_match
    }

    /// The block's length, if the new content has it `at` this offset. A base's last block may be short.
    fn fits(&self, block: Block, at: usize, allowance: &mut Allowance) -> Option<usize> {
        let len = self.rows[block.base]
            .content_bytes()
            .saturating_sub(block.number * self.block_bytes)
            .min(self.block_bytes);
        let bytes = self.new.get(at..at + len).filter(|_| len > 0)?;
        self.is_match(block, &self.signer.hash_of(bytes, self.doublings), allowance).then_some(len)
    }

    /// `None` for a short block, or one beyond the end.
    fn filter(&self, block: Block) -> Option<u16> {
        let is_whole = (block.number + 1) * self.block_bytes <= self.rows[block.base].content_bytes();
        is_whole.then(|| self.signatures[block.base][block.number].filter)
    }

    /// The first match from `start` on, and at most `spare` bytes further. The block `expected` would have been at `origin`.
    fn roll(
        &self,
        table: &Table,
        start: usize,
        (origin, expected): (usize, Block),
        spare: usize,
        allowance: &mut Allowance,
    ) -> Option<(usize, Block)> {
        let (len, roller) = (self.block_bytes, Roller::new(self.doublings));
        let last = (self.new.len() - len).min(start + spare);
        let (mut filter, mut at) = (filter_of(&self.new[start..start + len], self.doublings), start);
        loop {
            if table.has(filter) {
                let in_place = Block { number: expected.number + (at - origin) / len, ..expected };
                let is_aligned = at > origin && (at - origin).is_multiple_of(len);
                if let Some(found) = self.block_at(table, at, filter, (in_place, is_aligned), allowance) {
                    return Some((at, found));
                }
                if allowance.0 <= self.doublings.into() {
                    return None;
                }
            }
            if at == last {
                return None;
            }
            filter = roller.roll(filter, self.new[at], self.new[at + len]);
            at += 1;
        }
    }

    /// Of equal blocks it takes the one that is in its old place, since that makes the shortest patch.
    #[inline(never)]
    fn block_at(
        &self,
        table: &Table,
        at: usize,
        filter: u16,
        (in_place, is_aligned): (Block, bool),
        allowance: &mut Allowance,
    ) -> Option<Block> {
        let (len, mut hash, mut next_filter) = (self.block_bytes, None, None);
        let others = table.near_filter(filter).take(MOST_TRIES);
        is_aligned.then_some(in_place).into_iter().chain(others).find(|&block| {
            if self.filter(block) != Some(filter) {
                return false;
            }
            let is_near = self.rows[block.base].is_patch()
                || block.base == in_place.base && block.number.abs_diff(in_place.number) * len <= NEAR_BYTES;
            let mut goes_on = || {
                let next = || Some(filter_of(self.new.get(at + len..at + 2 * len)?, self.doublings));
                let next = *next_filter.get_or_insert_with(next);
                next.is_some() && next == self.filter(Block { number: block.number + 1, ..block })
            };
            let own = || self.signer.hash_of(&self.new[at..at + len], self.doublings);
            (is_near || goes_on()) && self.is_match(block, hash.get_or_insert_with(own), allowance)
        })
    }
}

#[cfg(test)]
pub mod tests {
    use bytes::Bytes;
    use cairn_format::{
        keys::{HostKeys, Key},
        tree::{apply_patch, encode_patch},
    };
    use proptest::{collection::vec, prelude::any, proptest, sample::Index};

    use super::*;

    pub const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));

    pub fn base(signer: &Signer, content: &[u8], doublings: u8) -> Base {
        let reference = ChunkRef::of_data(&KEYS, content);
        let blocks = content.chunks(block_bytes(doublings));
        Base {
            reference,
            row: Row::new(&reference.id, content.len(), content.len(), doublings),
            signatures: blocks.map(|block| signer.sign(block, doublings)).collect(),
        }
    }

    proptest! {
        /// Two letters make content that repeats itself, and 256 make content that doesn't.
        #[test]
        fn a_patch_gives_back_the_content_and_costs_only_the_blocks_around_its_edits(
            old in vec(any::<u8>(), 6000..12000),
            mask in proptest::sample::select(vec![0, 1, 255]),
            doublings in (0..2u8, 0..2u8),
            split: Index,
            edits in vec((any::<Index>(), 0usize..40, vec(any::<u8>(), 0..40)), 0..5),
        ) {
            let old: Vec<u8> = old.iter().map(|byte| byte & mask).collect();
            let mut new = old.clone();
            for (at, removed, inserted) in &edits {
                let at = at.index(new.len());
                new.splice(at..(at + removed).min(new.len()), inserted.iter().copied());
            }
            let (signer, halves) = (Signer::new(&KEYS.host), old.split_at(1 + split.index(old.len() - 1)));
            let bases = [&base(&signer, halves.0, doublings.0), &base(&signer, halves.1, doublings.1)];
            let named = bases.map(|base| (base.reference, base.row.content_bytes()));
            let matches = find(&signer, &bases, &new, new.len(), &mut Allowance::for_chunk(new.len()));
            let patch = encode_patch((&named[0].0, &new), &named, &matches);
            let contents = [halves.0, halves.1].map(Bytes::copy_from_slice);
            assert_eq!(apply_patch(&patch, &contents, new.len() as u64).unwrap(), new);
            let most = (3 * block_bytes(doublings.0.max(doublings.1)) + 50) * (edits.len() + 1);
            assert!(mask != 255 || patch.len() < most, "{} bytes", patch.len());
        }
    }

    /// The bound on false matches holds whatever the filter lets through.
    #[test]
    fn content_that_defeats_the_filter_ends_the_search_and_matches_nothing() {
        let (signer, new) = (Signer::new(&KEYS.host), vec![0; 64 << 10]);
        let mut base = base(&signer, &new, 0);
        base.signatures.iter_mut().zip(1u8..=255).for_each(|(signature, flip)| signature.hash[9] ^= flip);
        base.signatures[255..].iter_mut().for_each(|signature| signature.hash[0] ^= 1);
        let mut allowance = Allowance::for_chunk(new.len());
        assert_eq!(allowance.0, 1024);
        assert_eq!(find(&signer, &[&base], &new, new.len(), &mut allowance), []);
        assert_eq!(allowance.0, 0);
    }
}
