//! Requests to index servers, and among the nodes that consolidate.

use cairn_core::{ChunkId, Epoch, IdRange, NodeId, Place, Position, Principal, Result, SegmentRef, WriterId};
use cairn_env::{Access, Rpc, rpc};
pub use cairn_store_client::messages::Suspect;
use serde::{Deserialize, Serialize};

pub use crate::consolidate::Job;

/// The most ids in one request. It bounds how long a server holds its locks.
pub const MAX_BATCH: usize = 4096;

/// What a backup is told of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It lies in a pack that is offered for reuse.
    Present(Place),
    /// Another backup means to upload it. Put it off and ask again, and upload it if that goes on for long.
    Claimed,
    Absent,
}

/// The part that every question to an index server has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    /// The first halves of the ids, in ascending order.
    pub keys: Vec<[u8; 16]>,
    /// The answers should reflect every commit up to here.
    pub position: Position,
    /// No other server is left to ask, so wait for a range that is still loading.
    pub is_last_resort: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Answers<T> {
    /// One for each key. `None` if this server can't speak for its range.
    pub answers: Vec<Option<T>>,
    pub map_version: u64,
    /// Another writer waits for a chunk that the caller has claimed.
    pub contended: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Lookup {
    pub question: Question,
    pub writer: WriterId,
    pub epoch: Epoch,
    pub claim: bool,
}
rpc!(Lookup, "index.lookup", Writers, Answers<Answer>, frozen);

/// Asks for every place in a live pack, lost packs last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Locate(pub Question);
rpc!(Locate, "index.locate", Readers, Answers<Vec<Place>>, frozen);

/// A request that a node can pass on to an index server, with the methods of the two hops.
pub trait Query: Rpc + Clone {
    const RELAY: &'static str;
    const RELAYED: &'static str;
}

impl Query for Lookup {
    const RELAY: &'static str = "index.relay_lookups";
    const RELAYED: &'static str = "index.relayed_lookup";
}

impl Query for Locate {
    const RELAY: &'static str = "index.relay_locates";
    const RELAYED: &'static str = "index.relayed_locate";
}

/// The most queries in one [`Relay`]. Their keys take up to 8 MiB.
pub const MAX_RELAYED: usize = 128;

/// Has a node pass each query on to its server. The reply has `None` for each that got no answer.
#[derive(Serialize, Deserialize)]
pub struct Relay<Q>(pub Vec<(NodeId, Q)>);

impl<Q: Query> Rpc for Relay<Q> {
    const METHOD: &'static str = Q::RELAY;
    const ACCESS: Access = Q::ACCESS;
    const IS_FROZEN: bool = true;
    type Reply = Vec<Option<Q::Reply>>;
}

/// A query, and who asked it. That is only the relay's word, but a node that lied could do no more than make claims.
#[derive(Serialize, Deserialize)]
pub struct Relayed<Q>(pub Principal, pub Q);

impl<Q: Query> Rpc for Relayed<Q> {
    const METHOD: &'static str = Q::RELAYED;
    const ACCESS: Access = Access::Nodes;
    const IS_FROZEN: bool = true;
    type Reply = Q::Reply;
}

/// The most ids in one [`Search`]. Each may read every segment, so it takes more than the other requests.
pub const MAX_SEARCH: usize = 1 << 16;

/// Like [`Locate`], but any node can answer, as it reads the segments. That is slow, so it is the last resort.
#[derive(Serialize, Deserialize)]
pub struct Search(pub Vec<ChunkId>);
rpc!(Search, "index.search", Readers, Vec<Vec<Place>>);

/// An entry as index servers keep it, with the first half of its id.
pub type Item = ([u8; 16], Place);

/// The most segments in one [`GetSlices`].
pub const MAX_SLICES: usize = 1024;

/// Asks for each segment's entries in these ranges, which must be in order. Any node can answer.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetSlices {
    pub segments: Vec<SegmentRef>,
    pub ranges: Vec<IdRange>,
}
rpc!(GetSlices, "index.slices", Nodes, Vec<Result<Vec<Item>>>, frozen);

/// Has a node carry out one job of consolidation. The reply is a position after its swap.
#[derive(Serialize, Deserialize)]
pub struct Consolidate(pub Job);
rpc!(Consolidate, "index.consolidate", Trusted, Position);
