//! The seam between Cairn's logic and the world. Read [`Env`] and [`Disk`] first.
//!
//! Code that takes its tasks, randomness, wall clock, disk and network from here, and its timers from
//! `tokio::time`, runs unchanged in the simulator.

mod backoff;
mod direct;
mod disk;
pub mod limits;
mod os;
mod outage;
mod rpc;
mod runtime;
pub mod serving;
pub mod sorter;
pub mod wire;

pub use backoff::Backoff;
pub use disk::{Disk, File, Space, is_shortage};
pub use os::{OsDisk, OsRuntime};
pub use outage::Outage;
pub use rpc::{Access, Endpoint, Handler, Intake, Network, Payload, Router, Rpc};
pub use runtime::{Env, Runtime, Task};
