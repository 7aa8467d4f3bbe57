//! The ledger: all that needs one order. Read [`Ledger`] and [`Command`] first.
//!
//! [`Ledger`] is a pure state machine. Each node keeps a [`Replica`] of it. Everyone changes it through a
//! [`LedgerClient`], most often on behalf of a writer that a [`Lease`] keeps open.

pub mod admission;
pub mod asking;
pub mod changes;
mod client;
mod condition;
pub mod digests;
mod effects;
pub mod fleet;
mod genesis;
pub mod keeping;
pub mod lasting;
mod lease;
pub mod level;
pub mod map_pieces;
mod margin;
pub mod messages;
mod node_report;
mod pack_list;
pub mod policy;
pub mod queries;
pub mod rehearsals;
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

pub use client::{LedgerClient, OUTAGE_PATIENCE};
pub use condition::{NodeCondition, PackCondition};
pub use genesis::genesis;
pub use lease::{Lease, unexpected};
pub use margin::Margin;
pub use pack_list::PackList;
pub use replica::Replica;
pub use sites::SiteLoss;
pub use state::*;
