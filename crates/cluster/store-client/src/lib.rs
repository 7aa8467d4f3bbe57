//! The store's client: it reads and writes immutable objects, erasure-coded over nodes. Backups, restores and the nodes'
//! own jobs all use it. Read [`Objects`] and [`ObjectWriter`] first.
//!
//! The store knows nothing of chunks or keys. The ledger says which objects to keep and where.

mod across_sites;
mod batches;
mod compare;
mod compared;
pub mod erasure;
mod gather;
mod health;
mod holders;
mod laggards;
mod located;
pub mod messages;
mod nearness;
mod objects;
mod pace;
mod parity;
mod ranges;
mod reads;
mod remains;
mod route;
mod scattered;
mod seal;
pub mod shard;
mod spread;
mod survey;
mod writer;

pub use self::{
    compared::{Compared, Scrutiny},
    located::Located,
    objects::Objects,
    pace::Pace,
    parity::Stripe,
    ranges::Ranges,
    scattered::Scattered,
    seal::Listing,
    shard::{MAX_OBJECT_BYTES, ShardHeader, encode as encode_shards},
    survey::Redundancy,
    writer::{ObjectWriter, SMALL_OBJECT_BYTES},
};
