//! The Network Block Device protocol, with its "fixed newstyle" handshake. It knows nothing of snapshots.

pub mod client;
pub mod protocol;
pub mod server;
