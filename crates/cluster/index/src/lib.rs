//! The index: a grow-only set of (chunk, place) entries, stored as segments that the ledger lists.
//!
//! Backups add to it with [`write_delta`] and ask it through an [`IndexClient`]. [`Union`] reads it all.
//! Every node runs an [`IndexServer`], which answers for some ranges of ids, and a [`Consolidator`], which keeps
//! the segments few.

mod client;
mod consolidate;
pub mod messages;
pub mod portable;
mod read;
mod segment;
mod server;
mod union;
mod write;

use cairn_core::Place;
use cairn_ledger::Packs;

pub use self::{
    client::{IndexClient, Lookups, Patience},
    consolidate::{Consolidator, range_bits},
    messages::Answer,
    segment::MAX_SEGMENT_ENTRIES,
    server::{Coverage, Failure, IndexServer, LONGEST_CLAIM},
    union::Union,
    write::{write_delta, write_segments},
};

/// Those of a chunk's places that lie in live packs, each once, lost packs last.
fn live_places(packs: &Packs, mut places: Vec<Place>) -> Vec<Place> {
    places.retain(|place| packs.is_live(place.pack.id));
    places.sort_by_key(|place| (packs.lost().contains(&place.pack.id), *place));
    places.dedup();
    places
}
