//! A seeded, deterministic world for tests. Read [`World`], [`Process`] and [`Drive`] first.
//!
//! Everything runs on one thread, in virtual time, so a seed always gives the same run. Set `RUST_LOG` to see
//! each process's log with the virtual time.
//!
//! ```
//! use cairn_core::{NodeId, Principal};
//! use cairn_world::World;
//!
//! World::run(7, async |world| {
//!     let drive = world.drive();
//!     let node = world.start("server:1", Principal::Node(NodeId(1)));
//!     node.mount(&drive).replace("greeting", b"hello").unwrap();
//!     node.lose_power();
//!
//!     let node = world.start("server:1", Principal::Node(NodeId(1)));
//!     assert_eq!(node.mount(&drive).read("greeting").unwrap().unwrap(), b"hello");
//! });
//! ```

mod arm;
mod content;
mod dice;
mod drive;
mod hang;
mod network;
mod process;
mod steps;
mod world;

pub use arm::Cost;
pub use dice::Dice;
pub use drive::{Drive, Image};
pub use hang::HungRead;
pub use network::{Link, Net, Weather};
pub use process::Process;
pub use steps::Stop;
pub use world::World;
