//! A handle on a cluster's services, and the reader of its chunks. Hosts and nodes both use them.

mod cluster;
mod reader;
mod turn;

pub use cluster::Cluster;
pub use reader::{ChunkReader, ChunkSource, Located, Open, Wants};
pub use turn::Ticket;
