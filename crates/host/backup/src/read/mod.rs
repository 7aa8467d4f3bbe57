//! The Read stage: gets the bytes of new and changed files, devices and pipes, and hands them to the Cut stage.
//!
//! It takes a [`Wanted`] file from the walk, and gives back its entry. It knows where holes are, and whether a file held
//! still. It knows nothing of listings, chunks or patches.

mod file;
mod pipe;
mod reader;

pub use self::{
    file::{OpenFile, Part},
    pipe::Pipes,
    reader::{Reader, Wanted},
};
