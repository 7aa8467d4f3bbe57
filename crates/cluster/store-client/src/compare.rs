//! Finding out whether packs hold certain bytes, without fetching them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cairn_core::{Level, ObjectRef, Place, Result, ensure};
use cairn_ledger::ClusterMap;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{Objects, located::Located, objects::endpoint};
use crate::{
    Ranges, erasure,
    messages::{Digest, GetDigest, GetRebuiltDigest, MAX_DIGEST_PARTS},
};

const REQUESTS_AT_ONCE: usize = 64;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A second node is asked to rebuild parts if the first takes this long.
const REBUILD_PATIENCE: Duration = Duration::from_secs(3);

/// The share of one place that lies in one data shard.
struct Part {
    number: usize,
    range: (u32, u32),
    expected: Digest,
}

impl Objects {
    /// For each place, whether its nodes say that it holds the bytes that `expected` gives for its number. `false`
    /// proves nothing: too many nodes may be away, or the bytes next to it may differ. `expected` runs on another thread.
    pub async fn compare(
        &self,
        places: Vec<Place>,
        expected: impl FnMut(usize) -> Option<Vec<u8>> + Send + 'static,
    ) -> Vec<bool> {
        let mut matches = vec![false; places.len()];
        let Some(newest) = places.iter().map(|place| place.pack.group).max() else { return matches };
        let Ok(map) = self.map_with(newest).await else { return matches };
        let layout = map.clone();
        let shards = self.env.compute(move || split(&layout, &places, expected)).await;
        shards.values().flat_map(|(_, parts)| parts).for_each(|part| matches[part.number] = true);
        let mut asks = Vec::new();
        for (&(_, slot), (pack, parts)) in &shards {
            for parts in parts.chunks(MAX_DIGEST_PARTS) {
                let map = &map;
                asks.push(async move { (parts, self.shard_matches(map, *pack, slot, parts).await) });
            }
        }
        let mut answers = stream::iter(asks).buffer_unordered(REQUESTS_AT_ONCE);
        while let Some((parts, is_match)) = answers.next().await {
            parts.iter().for_each(|part| matches[part.number] &= is_match);
        }
        matches
    }

    /// Whether the shards that hold a place lie on nodes that are well, as far as is known.
    pub fn is_at_hand(&self, Place { pack, offset, len }: Place) -> bool {
        let Some(map) = self.ledger.known_map() else { return true };
        let Some(group) =
            map.group(pack.group).filter(|group| group.data_shards > 1 && !group.is_dissolved())
        else {
            return true;
        };
        let (at, end) =
            (Located { map: &map, group, object: pack }, offset.saturating_add(len).min(pack.len));
        erasure::locate(group.code(), pack.len, offset.min(end)..end)
            .all(|(slot, _)| !self.is_doubtful(at, slot))
    }

    /// Ranges of a data shard, back to back, for a node that will vouch for them to hosts. What it rebuilds must agree with one
    /// more shard, if there is one (rule 27).
    pub async fn read_to_vouch(&self, object: ObjectRef, slot: u8, ranges: Ranges) -> Result<Bytes> {
        let map = self.map_with(object.group).await?;
        let at = Located::new(&map, object);
        ensure!(!at.group.is_dissolved(), NotFound, "object {} has been collected", object.id);
        ensure!(slot < at.group.data_shards, Invalid, "object {} has no data shard {slot}", object.id);
        Ok(self.for_a_host().cross_checking().gather(at, &[slot], ranges).await?.remove(0))
    }

    async fn shard_matches(&self, map: &ClusterMap, object: ObjectRef, slot: u8, parts: &[Part]) -> bool {
        let Some(group) = map.group(object.group) else { return false };
        // Of plain copies, all hosts ask about the same one, and it is the one that a restore reads.
        let slot = if group.data_shards == 1 {
            self.preference(Located { map, group, object }, &[slot])[0]
        } else {
            slot
        };
        let request = GetDigest { object, slot, parts: parts.iter().map(|part| part.range).collect() };
        let bytes = parts.iter().map(|part| (part.range.1 - part.range.0) as usize).sum();
        let expected = Digest::of_all(parts.iter().map(|part| part.expected));
        for node in
            group.slots[usize::from(slot)].holders().filter(|&node| !self.health.is_suspect(map, node))
        {
            let (asked, awaited) = (Instant::now(), self.health.await_from(node, 0));
            let is_late = async {
                while !self.health.may_hedge(&[node], asked, group.data_shards.into(), bytes) {
                    sleep(CHECK_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                digest = async { self.env.call(&endpoint(map, node)?, &request).await } => if let Ok(digest) = digest {
                    awaited.note_answered();
                    return digest == expected;
                },
                _ = self.ledger.until_verdict(map, [node]) => {}
                () = is_late => self.health.note_overtaken(node, asked),
            }
        }
        // One node rebuilds the parts for all hosts, each of which would otherwise download them `k` times over.
        let request = &GetRebuiltDigest(request);
        let ask = |to| async move { self.env.call(&to, request).await };
        let rebuilding = self.ask_a_holder(object, REBUILD_PATIENCE, false, "rebuild a part of", ask);
        group.data_shards > 1
            && map.level >= Level::EIGHTH
            && rebuilding.await.is_ok_and(|digest| digest == expected)
    }
}

/// The parts in each data shard, in order. Places with no expected bytes have none.
fn split(
    map: &ClusterMap,
    places: &[Place],
    mut expected: impl FnMut(usize) -> Option<Vec<u8>>,
) -> BTreeMap<(ObjectKey, u8), (ObjectRef, Vec<Part>)> {
    let mut shards: BTreeMap<_, (ObjectRef, Vec<Part>)> = BTreeMap::new();
    for (number, &Place { pack, offset, len }) in places.iter().enumerate() {
        let end = offset.checked_add(len).filter(|&end| end <= pack.len);
        // An index entry may outlive its group, or name one that it never lay in.
        let group = map.group(pack.group).filter(|group| !group.is_dissolved());
        let (Some(group), Some(end)) = (group, end) else { continue };
        let Some(bytes) = expected(number).filter(|bytes| bytes.len() == len as usize) else { continue };
        let mut rest = &bytes[..];
        for (slot, range) in erasure::locate(group.code(), pack.len, offset..end) {
            let share;
            (share, rest) = rest.split_at(range.len());
            let part = Part { number, range: (range.start, range.end), expected: Digest::of(share) };
            shards.entry(((pack.id, pack.group, pack.len), slot)).or_insert((pack, Vec::new())).1.push(part);
        }
    }
    shards.values_mut().for_each(|(_, parts)| parts.sort_by_key(|part| part.range));
    shards
}

/// All that an index entry says of its pack, since a forged entry may differ in any of it.
type ObjectKey = (cairn_core::ObjectId, cairn_core::GroupId, u32);
