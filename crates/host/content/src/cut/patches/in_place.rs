//! Lets a region that was overwritten in place keep its end. Nothing here does I/O.
//!
//! About one rewritten page in four makes or removes a cut. Following those would soon leave each base shared by two regions,
//! and a restore would open it for both.

use super::matching::Base;
use crate::cut::{
    is_zero,
    signatures::hashing::{Signer, block_bytes},
};

/// So many blocks are looked for in their old places, and so many of those must be there.
const PROBES: usize = 16;
const LEAST_FOUND: usize = 4;

/// The length of the first chunk of `ahead`, which begins where `base` did, and is longer. `by_content` searches for a cut.
/// A false match here could only move the cut.
pub fn cut(signer: &Signer, base: &Base, ahead: &[u8], by_content: impl FnOnce() -> usize) -> usize {
    let (old_len, block_bytes) = (base.row.content_bytes(), block_bytes(base.row.doublings));
    // Whether a chunk of `len` bytes has that block as far from its end as the base does. Zeros would fit anywhere.
    let has_block = |number: usize, len: usize| {
        len.checked_sub(old_len - number * block_bytes).is_some_and(|start| {
            let block = &ahead[start..len.min(start + block_bytes)];
            !is_zero(block) && signer.hash_of(block, base.row.doublings) == base.signatures[number].hash
        })
    };
    // The last block may be a single byte.
    let has_old_end = |len| (0..base.signatures.len()).rev().take(2).all(|number| has_block(number, len));
    if has_old_end(old_len) {
        return old_len;
    }
    let len = by_content();
    let found = (0..PROBES).filter(|probe| has_block(probe * base.signatures.len() / PROBES, old_len));
    if len == old_len || has_old_end(len) || found.count() < LEAST_FOUND { len } else { old_len }
}
