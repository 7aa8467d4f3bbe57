//! Tries a patch before it is stored, in case faulty memory has spoilt it. Nothing here does I/O.
//!
//! The host lacks the bases, so it makes stand-ins: the new bytes where a match says that the base has them, and noise
//! elsewhere. If the base's signatures confirm those places, and the patch makes the right bytes of the stand-ins, it has
//! used nothing but those places, and makes the same of the real bases.

use bytes::Bytes;
use cairn_format::tree::{Match, apply_patch};

use super::matching::Base;
use crate::cut::signatures::hashing::{Signer, block_bytes};

/// What `script` will give, unless it relies on something that isn't confirmed. `bases` should be freshly read.
pub fn outcome(
    signer: &Signer,
    script: &[u8],
    bases: &[Base],
    matches: &[Match],
    new: &[u8],
) -> Option<Bytes> {
    let mut stand_ins =
        Vec::from_iter(bases.iter().map(|base| noise(&base.reference.key.0, base.row.content_bytes())));
    let place = |found: &Match| Some(found.from..found.from.checked_add(found.range.len())?);
    for found in matches {
        stand_ins.get_mut(found.base)?.get_mut(place(found)?)?.copy_from_slice(new.get(found.range.clone())?);
    }
    for found in matches {
        let (Base { row, signatures, .. }, place) = (&bases[found.base], place(found)?);
        let len = block_bytes(row.doublings);
        let blocks = stand_ins[found.base].chunks(len).enumerate().take(place.end.div_ceil(len));
        for (number, block) in blocks.skip(place.start / len) {
            signatures
                .get(number)
                .filter(|signature| signature.hash == signer.hash_of(block, row.doublings))?;
        }
    }
    apply_patch(script, &Vec::from_iter(stand_ins.into_iter().map(Bytes::from)), new.len() as u64)
}

fn noise(seed: &[u8; 32], len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new_keyed(seed).finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn whichever_bit_flips_a_patch_passes_only_if_it_gives_the_content() {
    use cairn_format::tree::encode_patch;

    use super::matching::{
        Allowance, find,
        tests::{KEYS, base},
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
        let passes = outcome(&signer, script, &bases, matches, &new).is_some_and(|bytes| bytes == new);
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
