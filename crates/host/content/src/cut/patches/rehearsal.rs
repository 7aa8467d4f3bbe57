//! Tries a patch before it is stored, in case faulty memory has spoilt it. Nothing here does I/O.
//!
//! The host lacks the bases, so it follows the patch as a reader would, and compares each piece with the new content: literals
//! byte for byte, and copies by the base's signatures.

use cairn_format::tree::{Piece, follow_patch};

use super::matching::Base;
use crate::cut::signatures::hashing::{Signer, block_bytes};

/// Whether `script` is certain to give `new`. `bases` should be freshly read.
pub fn gives(signer: &Signer, script: &[u8], bases: &[Base], mut new: &[u8]) -> bool {
    let confirm = |piece: Piece| match piece {
        Piece::Literals(bytes) => (new.split_off(..bytes.len())? == bytes).then_some(()),
        Piece::Copy { base, range } => {
            let Base { row, signatures, .. } = &bases[base];
            let (start, len) = (range.start.checked_sub(row.head_bytes())?, block_bytes(row.doublings));
            let has_whole_blocks = start.is_multiple_of(len)
                && (range.len().is_multiple_of(len) || range.end == row.chunk_bytes());
            let blocks = new.split_off(..range.len())?.chunks(len);
            let mut pairs = signatures.get(start / len..)?.get(..blocks.len())?.iter().zip(blocks);
            let is_same =
                pairs.all(|(signature, block)| signature.hash == signer.hash_of(block, row.doublings));
            (has_whole_blocks && is_same).then_some(())
        }
    };
    let lengths = Vec::from_iter(bases.iter().map(|base| base.row.chunk_bytes()));
    follow_patch(script, &lengths, confirm).is_some() && new.is_empty()
}

#[test]
fn whichever_bit_flips_a_patch_passes_only_if_it_gives_the_content() {
    use bytes::Bytes;
    use cairn_format::tree::{Match, apply_patch, encode_patch};

    use super::matching::{
        Allowance, find,
        tests::{KEYS, base},
    };

    let noise = |seed: &[u8; 32], len: usize| {
        let mut bytes = vec![0; len];
        blake3::Hasher::new_keyed(seed).finalize_xof().fill(&mut bytes);
        bytes
    };
    let (signer, old) =
        (Signer::new(&KEYS.host), [noise(&[1; 32], 1000), [noise(&[2; 32], 800), vec![0; 500]].concat()]);
    let new = [&old[0][..600], b"changed", &old[1], &old[0][640..]].concat();
    let bases = [base(&signer, &old[0], 0), base(&signer, &old[1], 1)];
    let named = bases.each_ref().map(|base| (base.reference, base.row.content_bytes()));
    let matches = find(&signer, &bases.each_ref(), &new, new.len(), &mut Allowance::for_chunk(new.len()));
    let encode = |matches: &[Match]| encode_patch((&named[0].0, &new), &named, matches).to_vec();
    let (real, mut caught) = (old.map(Bytes::from), 0);
    let mut judge = |script: &[u8], matches: &[Match]| {
        let passes = gives(&signer, script, &bases, &new);
        let is_sound = apply_patch(script, &real, new.len() as u64).is_some_and(|bytes| bytes == new);
        assert!(is_sound || !passes, "{matches:?}");
        caught += usize::from(!is_sound);
        passes
    };
    let script = encode(&matches);
    assert!(matches.len() >= 2 && judge(&script, &matches));
    for bit in 0..script.len() * 8 {
        let mut flipped = script.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        judge(&flipped, &matches);
    }
    // The patch is then made of the wrong match, and agrees with it.
    for (number, bit) in (0..matches.len()).flat_map(|number| (0..13).map(move |bit| (number, bit))) {
        let mut flipped = matches.clone();
        match bit {
            12 => flipped[number].base ^= 1,
            _ => flipped[number].from ^= 1 << bit,
        }
        judge(&encode(&flipped), &flipped);
    }
    assert!(caught > (script.len() - 20) * 8);
}
