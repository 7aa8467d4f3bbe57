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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::tests::content;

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
