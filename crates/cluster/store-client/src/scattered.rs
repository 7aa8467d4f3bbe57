//! Reading many ranges of one object, with one request for each shard that they lie in.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use cairn_core::{Result, ensure};
use futures::future::try_join_all;

use super::{Objects, located::Located};
use crate::{Ranges, erasure};

/// Parts of an object or a shard that have been read, by their offsets.
pub struct Scattered(BTreeMap<u32, Bytes>);

impl FromIterator<(u32, Bytes)> for Scattered {
    fn from_iter<I: IntoIterator<Item = (u32, Bytes)>>(parts: I) -> Self {
        Self(parts.into_iter().collect())
    }
}

impl Scattered {
    /// `bytes` are those of `ranges`, back to back.
    pub(super) fn of(ranges: &Ranges, mut bytes: Bytes) -> Self {
        Self(ranges.iter().map(|range| (range.start, bytes.split_to(range.len()))).collect())
    }

    /// `shards` are the same `columns` of each data shard.
    pub(super) fn of_columns(columns: &Ranges, shard_len: u32, shards: Vec<Bytes>) -> Self {
        let in_object = |(slot, bytes): (u32, Bytes)| {
            Self::of(columns, bytes)
                .0
                .into_iter()
                .map(move |(offset, part)| (slot * shard_len + offset, part))
        };
        Self((0..).zip(shards).flat_map(in_object).collect())
    }

    /// `range` must be among what was asked for. It is copied only if it came in several parts.
    pub fn get(&self, range: Range<u32>) -> Bytes {
        let (mut parts, mut at) = (Vec::new(), range.start);
        while at < range.end {
            let (&start, bytes) = self.0.range(..=at).next_back().expect("the range was read");
            let part = bytes.slice((at - start) as usize..bytes.len().min((range.end - start) as usize));
            assert!(!part.is_empty(), "the range was read");
            at += part.len() as u32;
            parts.push(part);
        }
        join(parts)
    }
}

/// By slot, what is wanted of each shard, and what has been read of it.
type Wanted = BTreeMap<u8, Ranges>;
type Shards = BTreeMap<u8, Scattered>;

impl Objects {
    pub(super) async fn read_scattered(&self, at: Located<'_>, ranges: &Ranges) -> Result<Scattered> {
        ensure!(!at.group.is_dissolved(), NotFound, "object {} has been collected", at.object.id);
        let (code, len) = (at.group.code(), at.object.len);
        let shard_len = erasure::shard_len(code, len);
        let mut parts: BTreeMap<u8, Vec<Range<u32>>> = BTreeMap::new();
        for (slot, part) in ranges.iter().flat_map(|range| erasure::locate(code, len, range)) {
            parts.entry(slot).or_default().push(part);
        }
        let wanted: Wanted =
            parts.into_iter().map(|(slot, parts)| (slot, parts.into_iter().collect())).collect();
        let slots: Vec<u8> = wanted.keys().copied().collect();
        self.find_near_site(at.map, ranges.len()).await;
        // Nearly all of an object is read as one, so that a node that fails costs only one more shard.
        let shards = if code.data > 1 && !ranges.is_empty() && ranges.len() >= (len - len / 16) as usize {
            let whole = Ranges::from(0..shard_len);
            let gathered = self.gather(at, &slots, whole.clone()).await?;
            slots
                .into_iter()
                .zip(gathered)
                .map(|(slot, bytes)| (slot, Scattered::of(&whole, bytes)))
                .collect()
        } else if let Some(Ok(shards)) = self.read_round_suspects(at, &wanted).await {
            shards
        } else {
            self.read_each(at, &wanted).await?
        };
        let in_object = |(slot, shard): (u8, Scattered)| {
            shard.0.into_iter().map(move |(offset, bytes)| (u32::from(slot) * shard_len + offset, bytes))
        };
        Ok(Scattered(
            shards.into_iter().filter(|(slot, _)| wanted.contains_key(slot)).flat_map(in_object).collect(),
        ))
    }

    async fn read_each(&self, at: Located<'_>, wanted: &Wanted) -> Result<Shards> {
        let reads = wanted.iter().map(|(&slot, ranges)| async move {
            let bytes = self.gather(at, &[slot], ranges.clone()).await?.remove(0);
            Ok((slot, Scattered::of(ranges, bytes)))
        });
        try_join_all(reads).await.map(Shards::from_iter)
    }

    /// To rebuild a range, the same range of `k` shards is needed. Each of those is asked once, for that and for
    /// what is wanted of it anyway. `None` if nothing needs rebuilding, or `k` shards aren't enough for this reader.
    async fn read_round_suspects(&self, at: Located<'_>, wanted: &Wanted) -> Option<Result<Shards>> {
        let code = at.group.code();
        let mut sources = self.sources(at, &wanted.keys().copied().collect::<Vec<_>>());
        sources.truncate(code.data.into());
        let avoided: Vec<u8> = wanted.keys().copied().filter(|slot| !sources.contains(slot)).collect();
        if code.data == 1 || self.cross_checks || avoided.is_empty() {
            return None;
        }
        let shared: Ranges = avoided.iter().flat_map(|slot| wanted[slot].iter()).collect();
        let nodes = avoided.iter().map(|&slot| at.group.slots[usize::from(slot)].node);
        self.health.note_detour(nodes, sources.len() - avoided.len(), shared.len());
        let with_shared = |slot| {
            (slot, wanted.get(&slot).into_iter().flat_map(Ranges::iter).chain(shared.iter()).collect())
        };
        Some(self.read_each(at, &sources.into_iter().map(with_shared).collect()).await.map(|mut shards| {
            // Joining the ranges first would copy nearly all that was read.
            let part = |slot, range: Range<u32>| {
                let pieces =
                    (0..code.width() as u8).map(|source| Some(shards.get(&source)?.get(range.clone())));
                (range.start, erasure::rebuild(code, &Vec::from_iter(pieces), slot))
            };
            let rebuild = |slot| (slot, shared.iter().map(|range| part(slot, range)).collect());
            let rebuilt = Vec::from_iter(avoided.into_iter().map(rebuild));
            shards.extend(rebuilt);
            shards
        }))
    }
}

fn join(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
}
