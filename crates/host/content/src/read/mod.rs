//! The Read stage: gets the bytes of new and changed files, devices and pipes, and hands them to the Cut stage.
//!
//! It takes a [`Wanted`] file from the walk, and gives back its entry. It knows where holes are, and whether a file held
//! still. It knows nothing of listings, chunks or patches.

mod blocks;
mod content;
mod credentials;
mod fetch;
mod file;
mod heads;
mod pace;
mod pipe;
mod reader;
mod reserve;
mod spot_check;
mod stream;
mod sweep;
mod unchanged;

pub use self::{
    file::{OpenFile, Part},
    heads::HEAD_BYTES,
    pace::{Pace, Tab},
    pipe::Pipes,
    reader::{Limits, Reader, Wanted},
};
