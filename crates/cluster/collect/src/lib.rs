//! Collection: frees what no snapshot needs. It runs inside the cluster and needs no keys.
//!
//! Each node runs a [`Collector`]. [`collect`] asks the cluster for a round.

mod assessment;
mod batches;
mod collection;
mod collector;
mod crew;

pub use collection::{Options, Phase, Progress};
pub use collector::{Collector, collect};
