//! The ledger: all that needs one order. Read [`Ledger`] and [`Command`] first.
//!
//! [`Ledger`] is a pure state machine. Each node keeps a [`Replica`] of it. The requests that read and change it are
//! declared here too. `cairn-ledger-client` sends them, and `cairn-ledger-policy` makes the leader's choices.

pub mod admission;
pub mod asking;
pub mod changes;
mod condition;
pub mod digests;
pub mod fleet;
mod genesis;
pub mod keeping;
pub mod lasting;
pub mod level;
pub mod map_pieces;
mod margin;
pub mod messages;
mod node_report;
mod pack_list;
pub mod queries;
mod replica;
pub mod report;
mod single_lock;
mod sites;
pub mod slowness;
mod state;
pub mod successors;
pub mod team;
mod to_leader;
pub mod versions;
pub mod views;
pub mod waits;

pub use condition::{NodeCondition, PackCondition};
pub use genesis::genesis;
pub use margin::Margin;
pub use pack_list::PackList;
pub use replica::Replica;
pub use sites::SiteLoss;
pub use state::*;
