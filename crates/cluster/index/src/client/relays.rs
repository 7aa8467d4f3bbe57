//! Whether a process asks index servers itself, or through a relay. No I/O.
//!
//! A connection costs a handshake and about 0.1 MiB at each end, and a backup of a few thousand chunks has a question for
//! every server. So in a large cluster it sends them to one node, which has connections to all. A small backup does so
//! in a middling cluster too, through a node that it calls anyway.

use std::collections::BTreeSet;

use cairn_core::NodeId;
use cairn_ledger::{ClusterMap, Node};

/// In a cluster of up to this many nodes, connections to all cost less than a second hop for every lookup.
const MOST_NODES_WITHOUT_RELAYS: usize = 48;
/// In a larger one, a process that needs more servers than this turns to a relay.
const MOST_DIRECT_SERVERS: usize = 24;
/// One node in this many is a relay. Each has a connection to every server, so they are few.
const NODES_PER_RELAY: usize = 32;

/// A handshake costs the nodes as much as relaying about this many questions.
const ROUNDS_THROUGH_NEIGHBOUR: usize = 4;

pub(super) struct Relays {
    /// A node that this process has to connect to in any case.
    pub neighbour: Option<NodeId>,
    rounds: usize,
    /// The servers that this process has had questions for, until they are too many.
    servers: BTreeSet<NodeId>,
    /// Random, so that hosts spread over the relays and each stays with its own.
    turn: u64,
}

impl Relays {
    pub fn new(turn: u64) -> Self {
        Self { neighbour: None, rounds: 0, servers: BTreeSet::new(), turn }
    }

    /// The relay for questions to these servers, if they need one.
    pub fn choose<'a>(
        &mut self,
        map: &'a ClusterMap,
        servers: impl ExactSizeIterator<Item = NodeId>,
        is_shunned: impl Fn(NodeId) -> bool,
    ) -> Option<&'a Node> {
        let is_prompt = |node: &&Node| node.up && node.slow.is_none() && !is_shunned(node.id);
        // In a narrower cluster the backup's shards go to most servers anyway. In a large one, every node would
        // soon have connections to all.
        let is_middling =
            (MOST_DIRECT_SERVERS + 1..=MOST_NODES_WITHOUT_RELAYS).contains(&map.storage_nodes().count());
        self.rounds += 1;
        if is_middling && self.rounds <= ROUNDS_THROUGH_NEIGHBOUR && servers.len() > 1 {
            return map.node(self.neighbour?).filter(is_prompt);
        }
        if self.servers.len() <= MOST_DIRECT_SERVERS {
            self.servers.extend(servers);
        }
        if self.servers.len() <= MOST_DIRECT_SERVERS
            || map.storage_nodes().count() <= MOST_NODES_WITHOUT_RELAYS
        {
            return None;
        }
        // The first nodes are the likeliest to be voters, which have enough to do.
        let relays: Vec<_> = map.storage_nodes().skip(NODES_PER_RELAY / 2).step_by(NODES_PER_RELAY).collect();
        let (before, after) = relays.split_at((self.turn % relays.len() as u64) as usize);
        after.iter().chain(before).copied().find(is_prompt)
    }
}
