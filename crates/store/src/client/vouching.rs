//! Asking whether other hosts have vouched for stored chunks, and vouching for them.

use std::collections::BTreeMap;

use cairn_core::{ChunkId, Place};
use futures::future::join_all;

use super::{Objects, objects::endpoint};
use crate::messages::Vouch;

impl Objects {
    /// For each copy, whether enough hosts have vouched for it. With `has_read`, this host does so first.
    pub async fn vouch(&self, copies: &[(ChunkId, Place)], has_read: bool) -> Vec<bool> {
        let mut packs: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        for (number, (_, place)) in copies.iter().enumerate() {
            packs.entry((place.pack.id, place.pack.group)).or_default().push(number);
        }
        let mut asks = Vec::new();
        for (&(pack, group), numbers) in &packs {
            let chunk = |&number: &usize| {
                let (id, place) = copies[number];
                (*id.0.first_chunk().expect("an id has 32 bytes"), place.offset, place.len)
            };
            let request = Vouch { pack, chunks: numbers.iter().map(chunk).collect(), has_read };
            asks.push(async move {
                let map = self.map_with(group).await.ok()?;
                let node = map.group(group)?.nodes().next()?;
                self.env.call(&endpoint(&map, node).ok()?, &request).await.ok()
            });
        }
        let mut vouched = vec![false; copies.len()];
        for (numbers, answers) in packs.values().zip(join_all(asks).await) {
            numbers.iter().zip(answers.unwrap_or_default()).for_each(|(&number, is)| vouched[number] = is);
        }
        vouched
    }
}
