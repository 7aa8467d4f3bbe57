//! Reading a snapshot's tree, mounting it, and exporting a disk of it.

pub mod approach;
pub mod export;
pub mod mount;
mod random;
pub mod read;
pub mod users;
