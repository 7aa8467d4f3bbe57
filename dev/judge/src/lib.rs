//! Judges whatever claims to know what has changed on a volume.
//!
//! A [`Tree`] changes files in each of the [`WAYS`], by a seed. A [`Picture`] holds all that a backup saves of each inode,
//! so two of them say what has really changed. [`judge`] compares that with a source's answer. A [`Scratch`] is a volume to
//! do this on, and a [`Watcher`] runs the journal's service for it. All of this needs root, and panics if it fails.

mod calls;
mod picture;
mod scratch;
mod tree;
mod verdict;
mod ways;

pub use self::{
    picture::Picture,
    scratch::{Scratch, SecretlyOff, Watcher},
    tree::Tree,
    verdict::{Job, Verdict, judge, wait_a_tick},
    ways::{WAYS, Way},
};
