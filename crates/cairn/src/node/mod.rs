//! Nodes on real machines: their folders, and founding, joining and running them.

pub mod disks;
pub mod founding;
mod labelled;
pub mod local;
mod metrics;
mod milestone;
pub mod placement;
pub mod process;

pub use cairn_api::nodes::settings;
