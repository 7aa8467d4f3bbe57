//! Small files beside a volume, which show that it has vanished or was cut short while the node was off. A ledger would show that too,
//! but a recovery may have none. Every call blocks.
//!
//! A volume's *tag* is made after it, and goes just before it. It says where the last snapshot's record in the volume ends. Only
//! records need that, since a check finds any pack that a snapshot lacks. A record is acknowledged only once the tag covers it.

use std::io;

use cairn_core::envelope::Envelope;
use cairn_env::Disk;

use crate::shard_store::volume::VolumeName;

pub const TAG: &str = ".expected";
/// Takes over from a tag that has shown a cut, since the volume may be tidied away before repair has ended.
pub const CUT: &str = ".cut";
const END: Envelope = Envelope { name: "note of a volume's length", magic: *b"CEND", version: 1 };

pub fn tag_name(volume: VolumeName) -> String {
    volume.file().replace(".volume", TAG)
}

/// Call it once the volume's first `end` bytes are durable.
pub fn note_end(folder: &dyn Disk, volume: VolumeName, end: u64) -> io::Result<()> {
    let tag = folder.open_or_create(&tag_name(volume))?;
    let is_first = tag.size()? == 0;
    tag.write_at(&END.wrap(&end.to_le_bytes()), 0)?;
    tag.sync()?;
    if is_first { folder.sync_dir() } else { Ok(()) }
}

/// A tag that is empty or can't be read says nothing.
pub fn noted_end(folder: &dyn Disk, volume: VolumeName) -> Option<u64> {
    let tag = folder.read(&tag_name(volume)).ok()??;
    Some(u64::from_le_bytes(END.open(&tag).ok()?.try_into().ok()?))
}

/// Returns the name of the file that says so.
pub fn note_cut(folder: &dyn Disk, volume: VolumeName) -> String {
    let name = volume.file().replace(".volume", CUT);
    // If this fails, the next start finds the cut again.
    if folder.open_or_create(&name).and_then(|_| folder.sync_dir()).is_ok() {
        let _ = folder.open(&tag_name(volume)).and_then(|tag| tag.set_size(0));
    }
    name
}
