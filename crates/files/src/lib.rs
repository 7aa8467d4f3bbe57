//! Linux file trees: how they are stored ([`tree`]), backed up and restored.

pub mod tree;
