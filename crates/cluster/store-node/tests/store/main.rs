//! The store in the simulator, under crashes, power cuts and faulty disks.

mod changing;
mod cluster;
mod gaps;
mod journal;
mod links;
mod newer;
mod reading;
mod repairing;
mod shard_store;
mod stream;
mod sweeping;
mod writing;
