//! The ledger: all that needs one order. Read [`Ledger`] and [`Command`] first.
//!
//! [`Ledger`] is a pure state machine. Each node keeps a [`Replica`] of it. Everyone changes it through a
//! [`LedgerClient`], most often on behalf of a writer that a [`Lease`] keeps open.

mod client;
mod condition;
mod digests;
pub mod fleet;
mod lease;
pub mod level;
mod margin;
pub mod messages;
pub mod policy;
pub mod queries;
mod replica;
pub mod service;
mod state;
pub mod waits;

pub use client::LedgerClient;
pub use condition::{NodeCondition, PackCondition};
pub use lease::{Lease, unexpected};
pub use margin::Margin;
pub use replica::Replica;
pub use state::*;
