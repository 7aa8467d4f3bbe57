//! Reading an object's bytes for a node that will vouch for them without a key, and then let the object go (rule 27).
//!
//! A data shard that is wrong under a sound checksum shows only beside the parity. So this reads the same stretches of
//! more than `k` shards, even where the data shards are all there.

use cairn_core::{Error, ErrorKind, ObjectRef, Result, ensure};

use super::{Objects, Scattered, Stripe, located::Located};
use crate::{MAX_OBJECT_BYTES, Ranges, erasure};

/// Comparing this much of each shard costs less than handing it to another thread.
const INLINE_BYTES: usize = 16 << 10;

/// Ranges of an object, and how the shards that could be read bear on them.
pub struct Compared {
    pub bytes: Scattered,
    /// Whether more shards agree on them than it takes to read them. A plain copy is whole by itself.
    pub is_confirmed: bool,
    /// Whether every shard was read, and none contradicts them.
    pub is_unanimous: bool,
}

/// How many shards to compare while they agree.
#[derive(Clone, Copy, PartialEq)]
pub enum Scrutiny {
    OneSpare,
    AllShards,
}

impl Objects {
    /// Fails as `Corrupt` if the shards contradict each other, unless a majority shows that only parity is wrong.
    pub async fn read_compared(
        &self,
        object: ObjectRef,
        ranges: &Ranges,
        scrutiny: Scrutiny,
    ) -> Result<Compared> {
        let is_within = ranges.span().end <= object.len && object.len as usize <= MAX_OBJECT_BYTES;
        ensure!(is_within, Corrupt, "object {} has no range {:?}", object.id, ranges.span());
        let mut map = self.map_with(object.group).await?;
        loop {
            match self.compare_at(Located::new(&map, object), ranges, scrutiny).await {
                Err(error) => map = self.map_after(error, &map, object.group).await?,
                compared => return compared,
            }
        }
    }

    async fn compare_at(&self, at: Located<'_>, ranges: &Ranges, scrutiny: Scrutiny) -> Result<Compared> {
        ensure!(!at.group.is_dissolved(), NotFound, "object {} has been collected", at.object.id);
        let (code, len) = (at.group.code(), at.object.len);
        let (k, data_slots) = (usize::from(code.data), Vec::from_iter(0..code.data));
        let parts = ranges.iter().flat_map(|range| erasure::locate(code, len, range));
        let columns: Ranges = parts.map(|(_, part)| part).collect();
        let mut slots = self.preference(at, &data_slots);
        if scrutiny == Scrutiny::OneSpare {
            slots.truncate(k + 1);
        }
        let (pieces, wrong) = loop {
            let Stripe { pieces, .. } = self.read_slots(at, slots.clone(), &columns, true).await;
            let judge = {
                let pieces = pieces.clone();
                move || erasure::wrong_parity(code, &pieces)
            };
            let wrong = if columns.len() <= INLINE_BYTES { judge() } else { self.env.compute(judge).await };
            if slots.len() == code.width() || (wrong.is_some() && pieces.iter().flatten().count() > k) {
                break (pieces, wrong);
            }
            slots = (0..code.width() as u8).collect();
        };
        let contradiction = || format!("the shards of object {} contradict each other", at.object.id);
        let (mut pieces, wrong) =
            (pieces, wrong.ok_or_else(|| Error::new(ErrorKind::Corrupt, contradiction()))?);
        wrong.into_iter().for_each(|slot| pieces[usize::from(slot)] = None);
        let agreeing = pieces.iter().flatten().count();
        let shards = if agreeing >= k {
            data_slots.iter().map(|&slot| erasure::read_or_rebuild(code, &pieces, slot)).collect()
        } else {
            // This goes round rotten blocks, or else says why the object can't be read.
            self.gather(at, &data_slots, columns.clone()).await?
        };
        Ok(Compared {
            bytes: Scattered::of_columns(&columns, erasure::shard_len(code, len), shards),
            is_confirmed: agreeing > k || k == 1,
            is_unanimous: agreeing == code.width(),
        })
    }
}
