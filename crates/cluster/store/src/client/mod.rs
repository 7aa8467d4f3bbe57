//! The side of the store that talks to nodes. Backups, restores and the nodes' own jobs all use it.

mod across_sites;
mod batches;
mod compare;
mod compared;
mod gather;
mod health;
mod holders;
mod laggards;
mod located;
mod nearness;
mod objects;
mod parity;
mod reads;
mod remains;
mod route;
mod scattered;
mod seal;
mod spread;
mod survey;
mod writer;

pub use self::{
    compared::{Compared, Scrutiny},
    objects::Objects,
    scattered::Scattered,
    seal::Listing,
    survey::Redundancy,
    writer::{ObjectWriter, SMALL_OBJECT_BYTES},
};
pub(crate) use self::{located::Located, parity::Stripe};
