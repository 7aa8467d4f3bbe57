//! Virtual machines under QEMU. A [`Keeper`] holds a [`Guest`]'s disks at one moment, and exports each over NBD with the
//! bitmap of what has changed since the parent snapshot.
//!
//! The keeper is a process of its own, so that the guest is thawed and released whatever becomes of the backup. Everything
//! here blocks, and nothing here knows the cluster.
//!
//! # Rule 51: A guest's bitmaps miss no write
//!
//! The new bitmap begins before the backup's moment, and the old one is copied after it. No bitmap is cleared, and no
//! name recurs. A bitmap is trusted only under the same backing chain, and beside its witness. What was read counts only if QEMU's jobs still
//! ran afterwards. Only the keeper changes a guest, and it undoes its changes when the backup is gone. It writes to an
//! image only through the QEMU that runs the guest, or where this machine alone has that image.

mod agent;
mod beside;
mod bitmaps;
mod definition;
mod direct;
mod drives;
mod empty_image;
mod folders;
mod guest;
mod hold;
mod image;
mod keeper;
mod libvirt;
mod migration;
mod monitor;
mod open_files;
mod origin;
mod pump;
mod relay;
mod resting;
mod running;
mod scratch;
mod staging;
mod stamps;
mod stopped;
mod stores;
mod tools;
mod tpm;
mod virsh;
mod witness;

pub use self::{
    beside::INTERNAL_SNAPSHOTS,
    guest::{Address, Guest, Hypervisor},
    keeper::{Export, Keeper, Moment, Order, drop_bitmaps, remove_leftovers, serve},
    libvirt::has_saved_memory,
    origin::{Saved, image_in},
    scratch::default_scratch,
    stores::Unreadable,
    tpm::{Offered, offer as offer_tpm},
};
