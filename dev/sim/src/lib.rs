//! The code that ships, as a whole cluster inside a [`cairn_world::World`].
//!
//! [`TestCluster`] and [`Host`] are for writing one scenario by hand. [`simulate`] draws a cluster, a workload
//! and a storm of faults from a seed, and checks every promise.

mod cluster;
mod host;
mod image;
mod miscoding;
mod recovery;
mod simulation;
mod tree;

pub use cairn_world::World;
pub use cluster::{Blueprint, Machine, TestCluster};
pub use host::{Backup, Host};
pub use image::Twins;
pub use simulation::{Tally, features_of, simulate};
pub use tree::Tree;
