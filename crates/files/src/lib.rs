//! Linux file trees: how they are stored ([`tree`]), backed up and restored.

mod acl;
pub mod backup;
pub mod check;
pub mod mount;
pub mod read;
pub mod restore;
pub mod series;

pub use cairn_format::tree;
