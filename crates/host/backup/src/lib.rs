//! Backing up: [`backup`] gives a [`Source`] to the loop in [`cairn_client::passes`], which asks for each [`pass`] and commits the
//! snapshot.
//!
//! A pass has [`stages`]. The [`walk`] finds what has changed since the parent snapshot, and builds the new tree. It
//! asks [`read`] for each changed file, which gives the bytes to [`cut`], which gives chunks to the [`store`]. Each
//! knows only those after it in this list, and all tell the [`report`] how they fare.

mod access;
mod archives;
mod coverage;
mod cut;
mod erased;
mod folder;
pub mod image;
mod mount_points;
mod pass;
mod profile;
mod read;
mod report;
mod resume;
mod run;
pub mod series;
pub mod similar_names;
mod source;
mod stages;
mod store;
#[cfg(test)]
mod tests;
mod thin_images;
mod time_limit;
mod walk;

pub use cairn_client::passes::Summary;
pub use cairn_source::{
    filter::Filter, guarded, own_keys::OwnKeys, patterns::Patterns, selection::names_a_descriptor,
    stand_ins::StandIns,
};

pub use self::{
    coverage::lists_all_mounts,
    report::{Counters, Flaw, LeftOut, Observer, Shortage},
    run::{Request, backup},
    source::Source,
    walk::Streams,
};
