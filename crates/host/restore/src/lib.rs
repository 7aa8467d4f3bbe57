//! Getting data back: reading a snapshot's tree, restoring it to a folder, and mounting it.

pub mod mount;
pub mod read;
pub mod restore;
