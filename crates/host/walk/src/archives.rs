//! Notices new versions of compressed archives. One changed byte changes all that follows it there, so each is stored whole.

use std::path::PathBuf;

use cairn_content::stages::Stages;
use cairn_format::tree::Kind;

const SUFFIXES: [&str; 12] =
    [".gz", ".tgz", ".zst", ".tzst", ".xz", ".txz", ".bz2", ".lz4", ".lzo", ".zip", ".7z", ".rar"];
/// A smaller one isn't worth anybody's attention.
const LEAST_BYTES: u64 = 4 << 20;

/// Tells the observer if this file, which has just been read, is such an archive. A first backup has nothing to compare.
pub fn note(stages: &Stages, name: &[u8], (old, new): (Option<&Kind>, &Kind), path: impl Fn() -> PathBuf) {
    if let Some(extent) = new.extent().filter(|extent| extent.len >= LEAST_BYTES)
        && stages.parent.parent.is_some()
        && old != Some(new)
        && SUFFIXES.iter().any(|suffix| name.to_ascii_lowercase().ends_with(suffix.as_bytes()))
        // One that was only renamed costs nothing.
        && stages.inventory.inherited(extent.chunk.into_iter()).is_empty()
    {
        stages.report.observer.new_archive(&path(), extent.len);
    }
}
