//! Getting data back: reading a snapshot's tree, restoring it to a folder, and mounting it.

pub mod mount;
mod random;
pub mod read;
pub mod restore;
