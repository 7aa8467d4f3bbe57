//! Keyless jobs that keep the ledger tidy: salvage after crashed backups, the expiry of snapshots, and changes of the code.
//! It also has the runner of the cluster's long [`tasks`].

pub mod clock;
pub mod hours;
pub mod recoding;
pub mod retention;
pub mod salvage;
pub mod tasks;
