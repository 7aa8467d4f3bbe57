//! A name that the walk or a scout has found, and has yet to read.

use std::sync::Arc;

use cairn_content::folder::Folder;
use cairn_format::tree::Entry;
use cairn_source::inspect::Status;

use super::scope::Standing;

/// A name that takes more than a `stat`.
pub struct Found<'a> {
    pub folder: Arc<Folder>,
    pub name: Vec<u8>,
    pub status: Status,
    pub old: Option<Entry>,
    /// See [`super::listing::Name::similar`].
    pub similar: Option<Box<Entry>>,
    pub standing: Standing<'a>,
}
