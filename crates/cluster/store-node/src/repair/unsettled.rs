//! Finding the objects that unsettled writers have stored but not committed. The ledger doesn't list them, yet
//! their writers count on them, and so does salvage.
//!
//! Each peer is asked once about each writer, so a long backup makes no more work. That is enough because a
//! writer confirms any object that a peer stores after it was asked: see [`cairn_store_client::messages::Stored`].

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId, ObjectId, WriterId};
use cairn_ledger::{Group, Ledger, Node};
use futures::future::join_all;

use super::duties::Duty;
use crate::Store;

/// A writer, and a group that it was given.
type Granted = (WriterId, GroupId);

pub struct Unsettled {
    node: NodeId,
    /// The grants under which this node may lack shards, each with the peers that have yet to list theirs.
    unasked: BTreeMap<Granted, BTreeSet<NodeId>>,
    lacking: BTreeMap<ObjectId, Duty>,
}

impl Unsettled {
    /// A node that starts, or loses a disk, can't tell which shards it had acknowledged.
    pub fn at_start(ledger: &Ledger, node: NodeId) -> Self {
        let mut unsettled = Self { node, unasked: BTreeMap::new(), lacking: BTreeMap::new() };
        unsettled.suspect(ledger, |_| true);
        unsettled
    }

    /// Takes in the slots that have moved here since they were granted, and lets go of settled writers, whose
    /// objects are in the ledger if they count.
    pub fn follow(&mut self, ledger: &Ledger) {
        let node = self.node;
        self.suspect(ledger, |granted| granted.nodes().all(|member| member != node));
        self.unasked.retain(|&(writer, _), _| !ledger.is_settled(writer));
        self.lacking.retain(|id, _| !ledger.is_settled(id.writer()));
        // A peer that has left the group, or is gone, may never answer.
        for (&(_, group), peers) in &mut self.unasked {
            let group = ledger.map().group(group).expect("groups are never removed");
            peers.retain(|&peer| group.slot_of(peer).is_some() && !ledger.map().is_gone(peer));
        }
    }

    fn suspect(&mut self, ledger: &Ledger, is_suspect: impl Fn(&Group) -> bool) {
        for writer in ledger.writers() {
            for granted in writer.groups.iter().filter(|granted| is_suspect(granted)) {
                let group = ledger.map().group(granted.id).expect("groups are never removed");
                let is_in = |group: &Group| group.nodes().any(|member| member == self.node);
                // A node that is giving its slot away is counted on for what the writer had sent it.
                if is_in(group) || (is_in(granted) && group.slot_of(self.node).is_some()) {
                    let holders = group.slots.iter().flat_map(|slot| slot.holders());
                    let peers = holders.filter(|&holder| holder != self.node);
                    self.unasked.entry((writer.id, group.id)).or_insert_with(|| peers.collect());
                }
            }
        }
    }

    /// Asks the peers that are up. One that fails is asked nothing more until the next search.
    pub async fn search(&mut self, store: &Store) {
        let is_due = |node: &&Node| node.up && self.unasked.values().any(|peers| peers.contains(&node.id));
        let peers: Vec<Node> = store.replica.read().map().nodes.iter().filter(is_due).cloned().collect();
        for (peer, answers) in
            peers.iter().zip(join_all(peers.iter().map(|peer| self.ask(store, peer))).await)
        {
            for (granted, lacking) in answers {
                self.unasked.entry(granted).or_default().remove(&peer.id);
                self.lacking.extend(lacking.into_iter().map(|duty| (duty.id, duty)));
            }
        }
    }

    async fn ask(&self, store: &Store, peer: &Node) -> Vec<(Granted, Vec<Duty>)> {
        let mut answers = Vec::new();
        for (&(writer, group), peers) in &self.unasked {
            if !peers.contains(&peer.id) {
                continue;
            }
            let Ok(mut shards) = store.objects.list_written(peer, writer).await else { break };
            let ledger = store.replica.read().id();
            shards.retain(|shard| {
                (shard.ledger, shard.object.group) == (ledger, group)
                    && store.disks.sound(shard.object.id).is_none()
            });
            answers.push(((writer, group), shards.into_iter().map(Duty::from).collect()));
        }
        answers
    }

    /// Whether [`Self::lacking`] is complete.
    pub fn is_searched(&self) -> bool {
        self.unasked.values().all(BTreeSet::is_empty)
    }

    pub fn lacking(&self) -> impl Iterator<Item = Duty> {
        self.lacking.values().copied()
    }

    /// The object is mended, or has too few shards. If more are on their way, its writer will fail to confirm it.
    pub fn forget(&mut self, id: ObjectId) {
        self.lacking.remove(&id);
    }
}
