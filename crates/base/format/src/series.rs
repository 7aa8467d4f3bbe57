//! How users name a series of snapshots.

use cairn_core::SourceId;

/// The id tells apart the jobs of one name that cloned machines run.
pub fn is_called(wanted: &str, name: Option<&str>, source: SourceId) -> bool {
    name == Some(wanted) || short_id(source) == wanted
}

pub fn short_id(source: SourceId) -> String {
    format!("{:08x}", source.0 >> 32)
}
