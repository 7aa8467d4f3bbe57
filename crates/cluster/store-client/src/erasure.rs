//! The erasure code. An object is cut into `k` equal stretches, its data shards, and byte `i` of each parity
//! shard depends only on byte `i` of those. So any range of a shard can be rebuilt by itself.

use std::ops::Range;

use bytes::Bytes;
use cairn_core::Code;
use rusty_erasure::Coder;

/// The length of each shard of an object. The last data shards are padded with zeros.
pub fn shard_len(code: Code, object_len: u32) -> u32 {
    object_len.div_ceil(code.data.into())
}

/// The data shards that hold `range` of an object, each with its part of it.
pub fn locate(code: Code, object_len: u32, range: Range<u32>) -> impl Iterator<Item = (u8, Range<u32>)> {
    let len = u64::from(shard_len(code, object_len));
    (0..code.data).filter_map(move |slot| {
        let within = |offset: u32| u64::from(offset).saturating_sub(u64::from(slot) * len).min(len) as u32;
        let part = within(range.start)..within(range.end);
        (!part.is_empty()).then_some((slot, part))
    })
}

/// Computes parity for a code with more than one data shard. A parity row doesn't depend on how many others
/// there are, so a group can gain slots without any shard being rewritten.
pub struct Parity(Coder);

impl Parity {
    pub fn new(code: Code) -> Self {
        rusty_erasure::compat::reed_solomon_erasure_matrix(code.data.into(), code.parity.max(1).into())
            .and_then(rusty_erasure::coder)
            .map(Self)
            .expect("a code is far narrower than the field")
    }

    pub fn encode(&self, data: &[&[u8]], parity: &mut [&mut [u8]]) {
        if !parity.is_empty() {
            self.0.encode(data, parity).expect("the stretches have one length");
        }
    }
}

/// Rebuilds a stretch of shard `slot` from the same stretch of `k` others, given by slot.
pub fn rebuild(code: Code, sources: &[Option<Bytes>], slot: u8) -> Bytes {
    let first = sources.iter().flatten().next().expect("there are k sources");
    if code.data == 1 {
        return first.clone();
    }
    let mut rebuilt = vec![0; first.len()];
    let sources: Vec<_> = sources.iter().map(Option::as_deref).collect();
    let Parity(coder) = Parity::new(code);
    coder.recover(&sources, &[slot.into()], &mut [&mut rebuilt]).expect("there are k sources of one length");
    rebuilt.into()
}

/// Adds stretches of up to `len` bytes in the code's field.
pub fn sum<'a>(len: usize, stretches: impl Iterator<Item = &'a Bytes>) -> Bytes {
    let mut sum = vec![0; len];
    stretches.for_each(|stretch| sum.iter_mut().zip(&stretch[..]).for_each(|(sum, byte)| *sum ^= byte));
    sum.into()
}

/// The stretch of shard `slot`, from among `sources` if it is there.
pub fn read_or_rebuild(code: Code, sources: &[Option<Bytes>], slot: u8) -> Bytes {
    sources[usize::from(slot)].clone().unwrap_or_else(|| rebuild(code, sources, slot))
}

/// Ways to choose `k` of the `pieces`, such that each piece is left out of one if there are more than `k`.
pub fn choices(code: Code, pieces: &[Option<Bytes>]) -> impl Iterator<Item = Vec<Option<Bytes>>> {
    let (slots, k) = (present(pieces), usize::from(code.data));
    let count = if slots.len() > k { slots.len() } else { usize::from(slots.len() == k) };
    (0..count).map(move |first| only(pieces, slots.iter().copied().cycle().skip(first).take(k)))
}

/// Compares the same stretch of some shards, given by slot, and names the parity shards that contradict the rest. That
/// takes more than `k` that agree, all the data shards among them. `None` if they disagree and there is no such
/// majority. Up to `k` shards never disagree, and plain copies all count as data.
pub fn wrong_parity(code: Code, pieces: &[Option<Bytes>]) -> Option<Vec<u8>> {
    let (slots, k) = (present(pieces), usize::from(code.data));
    if slots.len() <= k {
        return Some(Vec::new());
    }
    let is_parity = |slot: u8| k > 1 && slot >= code.data;
    // Where data shards are missing, parity stands in for them, and the wrong shard may be among those that do.
    let stand_ins = slots[..k].iter().copied().filter(|&slot| is_parity(slot));
    std::iter::once(None).chain(stand_ins.map(Some)).find_map(|left_out| {
        let sources = only(pieces, slots.iter().copied().filter(|&slot| Some(slot) != left_out).take(k));
        let differs = |&slot: &u8| {
            let at = usize::from(slot);
            sources[at].is_none() && pieces[at] != Some(rebuild(code, &sources, slot))
        };
        let wrong: Vec<u8> = slots.iter().copied().filter(differs).collect();
        (slots.len() - wrong.len() > k && wrong.iter().all(|&slot| is_parity(slot))).then_some(wrong)
    })
}

fn present(pieces: &[Option<Bytes>]) -> Vec<u8> {
    (0..).zip(pieces).filter(|(_, piece)| piece.is_some()).map(|(slot, _)| slot).collect()
}

fn only(pieces: &[Option<Bytes>], slots: impl Iterator<Item = u8>) -> Vec<Option<Bytes>> {
    let mut chosen = vec![None; pieces.len()];
    slots.map(usize::from).for_each(|slot| chosen[slot].clone_from(&pieces[slot]));
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::tests::content;

    #[test]
    fn one_wrong_shard_is_named_only_if_it_is_parity_and_outvoted_and_some_choice_avoids_it() {
        for (data, parity) in [(1, 1), (1, 2), (2, 1), (4, 2), (3, 3), (8, 3)] {
            let (code, k) = (Code { data, parity }, usize::from(data));
            let mut right: Vec<_> =
                content(k * 50).chunks(50).map(|shard| Some(shard.to_vec().into())).collect();
            right.resize(code.width(), None);
            let right: Vec<_> =
                (0..data + parity).map(|slot| Some(read_or_rebuild(code, &right, slot))).collect();
            assert_eq!(wrong_parity(code, &right), Some(Vec::new()));
            let lacking = || (0..code.width()).map(Some).chain([None]);
            for (wrong, missing) in
                (0..code.width()).flat_map(|wrong| lacking().map(move |slot| (wrong, slot)))
            {
                let mut pieces = right.clone();
                pieces[wrong] = Some(content(51).slice(1..));
                missing.into_iter().for_each(|slot| pieces[slot] = None);
                let count = present(&pieces).len();
                let expected = match () {
                    () if missing == Some(wrong) || count <= k => Some(Vec::new()),
                    () => (k > 1 && wrong >= k && count > k + 1).then(|| vec![wrong as u8]),
                };
                assert_eq!(
                    wrong_parity(code, &pieces),
                    expected,
                    "{code}, {wrong} wrong, {missing:?} missing"
                );
                assert!(count <= k || choices(code, &pieces).any(|choice| choice[wrong].is_none()));
            }
        }
    }

    /// Nodes with different CPUs hold shards of one object. The length leaves a tail after every vector width.
    #[test]
    fn every_allowed_code_is_the_same_on_each_kernel_and_bears_its_full_loss() {
        const LEN: usize = 255;
        let (object, widest) = (content(Code::MAX_WIDTH * LEN), Code::MAX_WIDTH as u8);
        for code in (2..widest).flat_map(|data| (1..=widest - data).map(move |parity| Code { data, parity }))
        {
            let (k, m) = (usize::from(code.data), usize::from(code.parity));
            let data: Vec<_> = object.chunks(LEN).take(k).collect();
            let shards_by = |coder: Parity| {
                let mut parity = vec![0xff; m * LEN];
                coder.encode(&data, &mut parity.chunks_mut(LEN).collect::<Vec<_>>());
                [data.concat(), parity].concat()
            };
            let shards = shards_by(Parity::new(code));
            let names = ["scalar", "ssse3", "avx2", "gfni", "neon"];
            for kernels in names.into_iter().filter_map(rusty_erasure::kernels_named) {
                let matrix = rusty_erasure::compat::reed_solomon_erasure_matrix(k, m).unwrap();
                assert!(shards_by(Parity(Coder::with_kernels(matrix, kernels).unwrap())) == shards, "{code}");
            }
            let mut sources: Vec<_> = shards.chunks(LEN).map(|shard| Some(shard.to_vec().into())).collect();
            sources[..m].fill(None);
            for slot in [0, m - 1] {
                assert!(rebuild(code, &sources, slot as u8) == shards[slot * LEN..][..LEN], "{code}");
            }
        }
    }
}
