//! A handle on a cluster's services, and the reader of its chunks. Hosts and nodes both use them.

mod closed_packs;
mod cluster;
mod reader;
mod turn;

pub use closed_packs::{ClosedPacks, ReadByName};
pub use cluster::Cluster;
pub use reader::{ChunkReader, ChunkSource, Located, Open, Wants};
pub use turn::Ticket;
