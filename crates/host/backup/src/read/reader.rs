//! What the Read stage knows for a whole pass, and what it is asked for.

use std::sync::Arc;

use cairn_format::tree::Extent;
use rustix::fs::FileType;

use crate::{cut::Cutter, folder::Folder, report::Report};
use cairn_source::trust::Trust;

pub struct Reader<'a> {
    pub trust: &'a Trust,
    pub cutter: &'a Cutter<'a>,
    pub report: &'a Report<'a>,
}

/// A name whose content must be read.
pub struct Wanted {
    pub folder: Arc<Folder>,
    pub name: Vec<u8>,
    /// What the name was found to be.
    pub file_type: FileType,
    pub follows_symlink: bool,
    /// The parent's content that it most likely resembles.
    pub old: Option<Extent>,
}
