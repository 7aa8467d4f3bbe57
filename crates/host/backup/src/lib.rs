//! Backing up: [`backup`] gives a [`Source`] to the loop in [`cairn_client::passes`], which asks for each [`pass`] and commits the
//! snapshot.
//!
//! In a pass, [`cairn_walk`] finds what has changed since the parent snapshot, and builds the new tree. It hands each changed
//! file to [`cairn_content`]. [`cairn_series`] chooses the parent, and judges what the new tree has lost.

mod erased;
mod mount_points;
mod pass;
mod run;
mod source;
#[cfg(test)]
mod tests;
mod tidying;
mod time_limit;

pub use cairn_client::passes::Summary;
pub use cairn_source::{
    filter::Filter, guarded, own_keys::OwnKeys, patterns::Patterns, selection::names_a_descriptor,
    stand_ins::StandIns,
};

pub use self::{
    run::{Request, backup, sources_of_changes},
    source::Source,
};
