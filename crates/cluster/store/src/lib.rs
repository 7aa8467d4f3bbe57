//! The store: immutable objects, erasure-coded over nodes. Read [`Objects`] and [`ObjectWriter`] first,
//! then [`Store`], which is a node's side.
//!
//! It knows nothing of chunks or keys. The ledger says which objects to keep and where.
//!
//! # The order of locks
//!
//! - A store's `changing`, then its list of disks, then a shelf's catalog. The replica is taken under `changing` alone.
//! - A store's `placing`, then its list of disks, then a disk's backlog or catalog.
//! - A shelf's `tidying`, then its `head`, then its catalog, its roll of volumes or its journal's `has_failed` and `state`.
//!   Its `queue` is held alone, and never across a write.

mod client;
mod disks;
mod erasure;
pub mod messages;
mod node;
mod options;
mod pace;
mod ranges;
mod shard;
mod shelf;

pub use client::{
    Compared, Listing, ObjectWriter, Objects, Redundancy, SMALL_OBJECT_BYTES, Scattered, Scrutiny,
};
pub use disks::Disks;
pub use node::Store;
pub use options::{DiskFolder, DiskSite, Options};
pub use pace::Pace;
pub use ranges::Ranges;
pub use shard::{MAX_OBJECT_BYTES, ShardHeader, encode as encode_shards};
pub use shelf::Shelf;
