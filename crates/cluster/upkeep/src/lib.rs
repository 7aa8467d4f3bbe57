//! Keyless jobs that keep the ledger tidy: salvage after crashed backups, and the expiry of snapshots.

pub mod clock;
pub mod retention;
pub mod salvage;
