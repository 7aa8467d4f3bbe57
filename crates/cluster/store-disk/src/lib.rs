//! A node's disks. [`Disks`] knows which disk holds a shard and which takes the next, and a [`ShardStore`] keeps the shards
//! of one disk.
//!
//! # The order of locks
//!
//! - The disks' `changing`, then their list, then a shard store's catalog. The replica is taken under `changing` alone.
//! - The disks' `placing`, then their list, then a disk's backlog or catalog.
//! - A shard store's `tidying`, then its `head`, then its catalog, its roll of volumes or its journal's `has_failed` and `state`.
//!   Its `reads` come before its catalog. Its `queue` is held alone, and never across a write.

pub mod disks;
mod options;
#[cfg(test)]
mod samples;
pub mod shard_store;

pub use disks::Disks;
pub use options::{DiskFolder, DiskSite, Options};
pub use shard_store::ShardStore;
