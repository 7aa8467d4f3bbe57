//! The ledger's client. Everyone reads and changes the ledger through a [`LedgerClient`], most often on behalf of a writer
//! that a [`Lease`] keeps open.

mod changes;
mod client;
mod fetching;
mod lease;
mod level;
pub mod rehearsals;
mod successors;
mod verdicts;
mod views;

pub use client::{LedgerClient, OUTAGE_PATIENCE};
pub use lease::{Lease, unexpected};
