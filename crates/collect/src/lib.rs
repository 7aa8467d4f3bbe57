//! Jobs that run inside the cluster and need no keys.
//!
//! Each node runs a [`Collector`]. [`collect`] asks the cluster for a round, and [`retention`] expires
//! snapshots.

mod assessment;
mod batches;
mod clock;
mod collection;
mod collector;
mod crew;
mod recoding;
pub mod recovery;
pub mod retention;
pub mod salvage;
pub mod sorter;

pub use collection::{Options, Phase, Progress};
pub use collector::{Collector, collect};
