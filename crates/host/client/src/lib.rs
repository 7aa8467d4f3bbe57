//! What a backup or restore says to the cluster. It knows chunks and snapshots, and nothing of files.

pub mod passes;
mod session;
mod waits;

pub use cairn_reader::{ChunkReader, ChunkSource, Cluster, Located, Open, Wants};
pub use session::{Draft, Life, Nature, Offer, Options, Origin, Reread, Session, Totals};
pub use waits::{Stopwatch, Waits};
