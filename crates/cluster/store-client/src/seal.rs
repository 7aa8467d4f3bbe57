//! Asking nodes what they hold of a writer: to seal it (rule 5), or to repair its objects (rule 19).

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{NodeId, ObjectId, Position, Result, WriterId};
use cairn_ledger::{ClusterMap, Group, Node, Replica, Writer, waits::Purpose};
use futures::future::join_all;

use super::{Objects, objects::endpoint};
use crate::{
    ShardHeader,
    messages::{ListWritten, MAX_BATCH, Seal},
};

/// All that one node holds of a sealed writer.
#[derive(Clone, Debug)]
pub struct Listing {
    pub shards: BTreeMap<ObjectId, ShardHeader>,
    /// See [`crate::messages::Sealed::is_witness`].
    pub is_witness: bool,
}

impl Objects {
    /// Seals a closed writer on every node of its groups, and gives the listings of those that answered.
    pub async fn seal(&self, writer: &Writer, replica: &Replica) -> Result<BTreeMap<NodeId, Listing>> {
        let closed = writer.closed.expect("only a closed writer is sealed");
        let map = &self.ledger.refresh_map().await?;
        let nodes: BTreeSet<NodeId> =
            writer.groups.iter().flat_map(Group::nodes).filter(|&node| !map.is_gone(node)).collect();
        let listings = nodes.into_iter().map(|node| async move {
            let (purpose, sealing) =
                (Purpose::Salvage("list a dead backup's packs"), self.seal_on(map, node, writer, closed));
            replica.wait_on(node, purpose, sealing).await.map(|listing| (node, listing))
        });
        Ok(join_all(listings).await.into_iter().flatten().collect())
    }

    async fn seal_on(
        &self,
        map: &ClusterMap,
        node: NodeId,
        writer: &Writer,
        closed: Position,
    ) -> Result<Listing> {
        let mut listing = Listing { shards: BTreeMap::new(), is_witness: true };
        let mut from = Some(0);
        while let Some(start) = from {
            let request = Seal { ledger: map.ledger, writer: writer.id, closed, from: start };
            let page = self.env.call(&endpoint(map, node)?, &request).await?;
            from = next_page(start, &page.shards);
            listing.is_witness &= page.is_witness;
            listing.shards.extend(page.shards.into_iter().map(|header| (header.object.id, header)));
        }
        Ok(listing)
    }

    /// The shards that `node` holds of a writer, which may still be open.
    pub async fn list_written(&self, node: &Node, writer: WriterId) -> Result<Vec<ShardHeader>> {
        let (mut shards, mut from) = (Vec::new(), Some(0));
        while let Some(start) = from {
            let page = self.env.call(&node.endpoint(), &ListWritten { writer, from: start }).await?;
            from = next_page(start, &page);
            shards.extend(page);
        }
        Ok(shards)
    }
}

/// Where a listing goes on after the page that began at sequence number `start`.
fn next_page(start: u32, page: &[ShardHeader]) -> Option<u32> {
    let next = page.get(MAX_BATCH - 1)?.object.id.sequence() + 1;
    (start + 1..=ObjectId::MAX_SEQUENCE).contains(&next).then_some(next)
}
