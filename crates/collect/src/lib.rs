//! Jobs that run inside the cluster and need no keys.

pub mod salvage;
pub mod sorter;
