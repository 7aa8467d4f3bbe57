//! Virtual machines under QEMU. A [`Keeper`] holds a [`Guest`]'s disks at one moment, and exports each over NBD with the
//! bitmap of what has changed since the parent snapshot.
//!
//! The keeper is a process of its own, so that the guest is thawed and released whatever becomes of the backup. Everything
//! here blocks, and nothing here knows the cluster.

mod agent;
mod bitmaps;
mod definition;
mod direct;
mod drives;
mod guest;
mod keeper;
mod libvirt;
mod monitor;
mod relay;
mod running;
mod scratch;
mod staging;
mod stamps;
mod stopped;
mod tools;
mod virsh;

pub use self::{
    guest::{Address, Guest, Hypervisor},
    keeper::{Export, Keeper, Moment, Order, drop_bitmaps, remove_leftovers, serve},
    scratch::default_scratch,
};
