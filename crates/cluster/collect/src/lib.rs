//! Collection: frees what no snapshot needs. It runs inside the cluster and needs no keys.
//!
//! Each node runs a [`Collector`]. [`collect`] asks the cluster for a round.

mod assessment;
mod caller;
mod collection;
mod collector;
mod inspection;
mod schedule;

pub use caller::{Collect, Report, Update, collect};
pub use collection::{Options, Phase, Progress};
pub use collector::Collector;
pub use inspection::{Inspect, Inspected, PARTS, part_of};
