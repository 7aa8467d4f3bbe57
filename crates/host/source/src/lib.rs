//! What a host's file systems hold, and how far their word can be taken. This crate knows nothing of the session or
//! the cluster.
//!
//! A [`selection`] of paths and a [`filter`] say what is wanted, [`mounts`] says what is mounted below those paths,
//! and [`trust`] says whether a file that looks unchanged need be read. Of one that has changed, [`unchanged`] finds the
//! ranges that needn't be, on some file systems with the help of a service that keeps [`watch`].

#![forbid(unsafe_code)]

pub mod aside;
pub mod credentials;
pub mod device;
pub mod device_writes;
pub mod filter;
pub mod guarded;
pub mod inspect;
pub mod live;
pub mod mounts;
pub mod own_keys;
pub mod page_cache;
pub mod patterns;
pub mod prefetch;
pub mod seal;
pub mod selection;
pub mod spindle;
pub mod sqlite;
pub mod stand_ins;
pub mod trust;
pub mod unchanged;
pub mod watch;
