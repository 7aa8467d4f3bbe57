//! The databases of MariaDB and PostgreSQL: finding the [`Server`]s, saving a [`Base`] and the [`log`] of each, and the
//! way back ([`restore`]). Everything here blocks, so it needs a thread of its own.
//!
//! A base is one snapshot of one server, which [`layout`] describes. It stands alone. The newest snapshot of the log holds the
//! whole window, and [`keeping`] chooses the bases that expiry must spare for it. See `journal/databases.md`.
//!
//! # Rule 58: A database comes back exactly, or the restore says what it lacks
//!
//! A base names each database and table that it lacks. A log is replayed only from a base that was made while that log ran
//! unbroken, and only up to a time that it is known to reach. A restore loads and checks a copy under another name, and one
//! step in the server then swaps the two. Cairn frees no log but by its own slot, and only after the commit.

#![forbid(unsafe_code)]

mod base;
pub mod keeping;
pub mod layout;
pub mod log;
mod mariadb;
mod postgres;
pub mod registry;
pub mod restore;
mod servers;
mod state;
mod store;
mod work;

pub use self::{
    base::{Base, Findings, Settings},
    servers::{Found, Kind, Server, find},
    state::State,
    store::{Saved, Store},
};

/// By this machine's clock, which is also the servers'.
pub fn now() -> cairn_core::Timestamp {
    cairn_core::Timestamp(jiff::Timestamp::now().as_millisecond().max(0) as u64)
}

fn random_hex(bytes: usize) -> String {
    let mut random = vec![0; bytes];
    getrandom::fill(&mut random).expect("the kernel has randomness");
    hex::encode(random)
}

fn short_hash(bytes: impl AsRef<[u8]>) -> String {
    blake3::hash(bytes.as_ref()).to_hex()[..12].into()
}

/// It passes the servers' checks of a password's strength.
fn random_password() -> String {
    format!("Aa1-{}", random_hex(16))
}
