//! The store, as the stages of a pass see it.
//!
//! New chunks go through an [`Outbox`] to the [`Destination`]. The [`ParentSnapshot`] is read from the file [`cache`],
//! or else from there, and its [`Inventory`] finds what it holds under any name.

pub mod cache;
mod destination;
mod inventory;
mod outbox;
mod parent;
mod spool;
pub mod table;

pub use self::{
    destination::{Destination, Remote},
    inventory::Inventory,
    outbox::{Outbox, Outboxes},
    parent::ParentSnapshot,
    spool::Spool,
};
