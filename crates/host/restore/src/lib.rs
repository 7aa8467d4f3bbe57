//! Getting data back: reading a snapshot's tree, restoring it to a folder, mounting it, and exporting a disk of it.

pub mod export;
pub mod mount;
mod random;
pub mod read;
pub mod restore;
