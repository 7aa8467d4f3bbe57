//! Tells a backup which inodes of a volume may have changed since its parent, so that it needn't look at the others.
//!
//! | [`Source`] | File systems | What it costs |
//! |---|---|---|
//! | The [`journal`], which a service keeps from the kernel's trace events | ext4, XFS | The changes |
//! | A [`scan`] of the inodes on the device, against stored prints | ext4, XFS | The volume's inodes, read in order |
//! | The search of a subvolume's tree by generation | Btrfs | The changes |
//!
//! A backup calls [`Sources::begin`] for each volume, and keeps the [`Token`] with the snapshot. No stored state belongs to
//! one job or waits for a commit: each source remembers *when* an inode last changed, so it can answer for any token.
//!
//! # Rule 55: An inode goes unvisited only if its stamp can't have moved
//!
//! An inode that exists and isn't among the [`Changes`] has had the same stamp, and as a folder the same names, ever since
//! the parent began to read. A token's marks are taken before its backup reads anything, and before its volume's snapshot.
//! Any doubt about the journal means a scan, and any doubt about the scan means that the backup looks at every file.

#![forbid(unsafe_code)]

mod answer;
mod btrfs;
mod follower;
pub mod journal;
pub mod scan;
mod volume;

pub use self::{
    answer::{Changes, Inodes, MOST_INODES, Source, Why},
    follower::{Ask, Before, Follower, Round, Sources, Token},
    journal::Miss,
};

/// No other run, table or scan gets the same.
fn unique_number() -> u64 {
    getrandom::u64().expect("the kernel gives random numbers")
}

/// The bytes of a field at a fixed place in a block, whose length the caller has checked.
#[inline]
fn field<const N: usize>(block: &[u8], offset: usize) -> [u8; N] {
    *block[offset..].first_chunk().expect("the field lies within the block")
}
