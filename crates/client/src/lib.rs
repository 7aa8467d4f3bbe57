//! What a backup or restore says to the cluster. It knows chunks and snapshots, and nothing of files.

mod cluster;
mod session;

pub use cluster::Cluster;
pub use session::{Offer, Options, Origin, Reread, Session, Totals};
