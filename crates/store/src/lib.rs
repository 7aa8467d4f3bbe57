//! The store: immutable objects, erasure-coded over nodes. Read [`Objects`] and [`ObjectWriter`] first.
//!
//! It knows nothing of chunks or keys. The ledger says which objects to keep and where.

mod client;
mod erasure;
pub mod messages;
mod pace;
mod shard;

pub use client::{ObjectWriter, Objects, Redundancy};
pub use shard::{MAX_OBJECT_BYTES, ShardHeader};
