//! The Cut stage: turns a file's bytes into an extent, and gives the new chunks to an outbox.
//!
//! It knows the bytes, the file's last version and who may read the file. It knows nothing of paths or file systems.
//! A [`FileCut`] gives a [`section`] for each range, which any thread may fill. The [`chunker`] says where chunks end,
//! [`sharing`] says how they are named, [`prints`] recognise the unchanged ones, and changed ones may become
//! [`patches`], by the [`signatures`] of the old ones.

mod chunker;
mod cutter;
mod days;
mod digest;
mod file;
mod old_content;
mod patches;
mod prints;
mod section;
pub mod sharing;
pub mod signatures;
mod stream;
mod zeros;

pub use self::{
    chunker::Chunker,
    cutter::Cutter,
    days::Days,
    file::FileCut,
    patches::{FilePatches, New, Patcher},
    section::{Section, fill},
    stream::{StreamCut, read_to_end},
    zeros::is_zero,
};
