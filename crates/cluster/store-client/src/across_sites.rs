//! Rebuilding a shard so that little crosses between sites.
//!
//! The code is linear, so a rebuilt shard is the sum of a *term* for each source, and one node in each site can add up its site's
//! terms. Rule 27 wants one more shard to agree with the sources. That is a sum too, the *residue*, which is zero if it does. So the
//! last site's part of the residue must equal the sum of the others', and its hash is enough to tell. Over two sites, one shard
//! crosses for each that is rebuilt.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;
use cairn_core::{Result, ensure};
use futures::future::try_join_all;

use super::{Located, Objects, objects::endpoint};
use crate::{
    erasure,
    messages::{Piece, RebuildShard, SumShards},
};

impl Objects {
    /// The slots to rebuild from, by site: `k + 1` of them, in as few other sites as can be. The last part is in another site if
    /// any is. `None` if this way gains nothing, or too few nodes are well.
    pub(super) fn parts_by_site(&self, at: Located<'_>, lacking: u8) -> Option<Vec<Vec<u8>>> {
        let here = at.map.domain_of(self.ledger.node().filter(|_| at.map.has_sites())?);
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for slot in self.preference(at, &[]) {
            if slot != lacking && !self.is_doubtful(at, slot) {
                sites.entry(at.map.domain_of(at.likeliest_holder(slot))).or_default().push(slot);
            }
        }
        let mut sites = Vec::from_iter(sites);
        sites.sort_by_key(|(site, slots)| (*site != here, Reverse(slots.len())));
        let mut needed = usize::from(at.group.data_shards) + 1;
        let take = |(_, mut slots): (_, Vec<u8>)| {
            slots.truncate(needed);
            needed -= slots.len();
            (!slots.is_empty()).then_some(slots)
        };
        let parts = Vec::from_iter(sites.into_iter().filter_map(take));
        (needed == 0).then_some(parts)
    }

    pub(super) async fn rebuild_from_sums(
        &self,
        at: Located<'_>,
        shard: RebuildShard,
        parts: Vec<Vec<u8>>,
    ) -> Result<Bytes> {
        let (len, sources, count) = (shard.header.payload_len() as usize, &parts.concat(), parts.len());
        let ask = async |(number, own): (usize, Vec<u8>)| {
            let node = at.likeliest_holder(own[self.env.random() as usize % own.len()]);
            // Of two parts, the hashes alone tell whether they are equal.
            let wants_residue = count > 2 && number + 1 < count;
            let request = SumShards { shard, sources: sources.clone(), own, wants_residue };
            let (hash, mut term) =
                self.env.call_bulk(&endpoint(at.map, node)?, &request, Bytes::new()).await?;
            let fits = term.len() == len * (1 + usize::from(wants_residue));
            ensure!(fits, Unavailable, "the answer of node {node} doesn't fit the request");
            let residue = term.split_off(len);
            Ok((hash, term, residue))
        };
        let answers = try_join_all(parts.into_iter().enumerate().map(ask)).await?;
        let add_up = move || {
            let expected = match &answers[..] {
                [(hash, ..), _] => *hash,
                _ => blake3::hash(&erasure::sum(len, answers.iter().map(|(_, _, residue)| residue))).into(),
            };
            let agrees = answers.last().is_some_and(|(hash, ..)| *hash == expected);
            ensure!(agrees, Corrupt, "the shards of object {} contradict each other", shard.header.object.id);
            Ok(erasure::sum(len, answers.iter().map(|(_, term, _)| term)))
        };
        self.env.compute(add_up).await
    }

    /// Answers a [`SumShards`].
    pub async fn sum_shards(&self, request: SumShards) -> Result<([u8; 32], Bytes)> {
        let SumShards { shard: RebuildShard { header, .. }, sources, own, wants_residue } = request;
        let map = self.map_with(header.object.group).await?;
        let at = Located::new(&map, header.object);
        let (code, len) = (at.group.code(), header.payload_len());
        let is_source = |slot: &u8| *slot != header.slot && sources.contains(slot);
        let distinct = (0..at.group.slots.len() as u8).filter(is_source).count();
        ensure!(
            code == header.code
                && [distinct, sources.len()] == [usize::from(code.data) + 1; 2]
                && own.iter().all(is_source),
            Unavailable,
            "this node's map has other slots for group {}",
            at.group.id
        );
        let zeros = &Bytes::from(vec![0; len as usize]);
        let read = async |slot: u8| match own.contains(&slot) {
            true => self.fetch(at, Piece { object: header.object, slot, ranges: (0..len).into() }).await,
            false => Ok(zeros.clone()),
        };
        let mut shards = try_join_all(sources.iter().copied().map(read)).await?;
        let add_up = move || {
            let (spare, mut pieces) = (shards.pop().expect("there are sources"), vec![None; code.width()]);
            sources.iter().zip(shards).for_each(|(&slot, shard)| pieces[usize::from(slot)] = Some(shard));
            let expected = erasure::rebuild(code, &pieces, sources[usize::from(code.data)]);
            let residue = erasure::sum(len as usize, [&expected, &spare].into_iter());
            let term = erasure::rebuild(code, &pieces, header.slot);
            (
                blake3::hash(&residue).into(),
                if wants_residue { [term, residue].concat().into() } else { term },
            )
        };
        Ok(self.env.compute(add_up).await)
    }
}
