//! Bringing a mirror up to date.
//!
//! ```text
//! survey   find the newest manifest, what is damaged, and the packs that an interrupted push left
//! mark     the nodes mark what the listed snapshots need
//! compare  each node joins its marks against both indexes: what must be sent, and how much of each pack is needed
//! send     the keeper of each of the cluster's packs copies its chunks into new packs of the mirror
//! commit   a new layer of the index, the catalogue, and last the manifest
//! sweep    remove what neither this manifest nor the one before names
//! lock     now and then, extend the object lock of all that it names
//! ```

mod attempt;
mod caller;
mod compare;
mod delay;
mod erasures;
mod identity;
mod job;
mod listing;
mod locking;
mod namesakes;
mod ownership;
mod reach;
mod reserve;
mod revocations;
mod rules;
mod send;
mod service;
mod survey;

pub use self::{
    caller::{Options, Phase, Progress, push},
    erasures::{ListMirrors, Listed, revise},
    identity::address_in,
    revocations::{Untold, tell_mirrors},
    rules::DEFAULT_DELAY,
    service::Pusher,
};
