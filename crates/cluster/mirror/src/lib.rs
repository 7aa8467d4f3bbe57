//! A second copy of the store, in a bucket or a folder. `docs/reference/formats/mirror.md` has the layout.
//!
//! A mirror has packs and an index of its own, so it doesn't care where the cluster keeps a chunk. Read [`Manifest`] first.
//! The nodes [`push`] to it, a [`Mirror`] reads it, and [`fill`] copies it into a new cluster. None of them needs a key.

mod bucket;
mod fill;
mod index;
mod manifest;
mod name;
mod patience;
pub mod push;
mod reader;
mod revised;
mod site;
mod unindexed;

pub use self::{
    bucket::{Access, Address, Bucket, Buckets, ObjectLock, Secret},
    fill::{Filled, Filler, as_task, fill, inherit_protections, note_checked, top_up},
    manifest::{Condition, Manifest, PackRow, Part, SnapshotRow},
    name::{Kind, Name},
    reader::Mirror,
    site::Site,
};
