//! A disabled bitmap beside each of Cairn's, which shows whether that one has lost marks. There are two ways to lose them.
//!
//! libvirt gives a new overlay an empty bitmap under the name of each one that records, but has none for a disabled one.
//! And QEMU drops the marks past the cut when a disk is shrunk, though a volume keeps its bytes there.

use cairn_core::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{bitmaps::Disk, monitor::Monitor};

const SUFFIX: &str = "-witness";
/// It keeps one that marks nothing small.
pub const COARSE_BYTES: u64 = 1 << 30;
/// A node without content, and its bitmap.
const BLANK: &str = "cairn-blank";
const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Witness {
    /// The bitmaps of 0.5.0 have none.
    #[default]
    None,
    Empty,
    /// It marks the disk's last block.
    MarksEnd,
}

pub fn of(bitmap: &str) -> String {
    format!("{bitmap}{SUFFIX}")
}

/// The name of a witness's bitmap. Any other name stays as it is.
pub fn owner(name: &str) -> &str {
    name.strip_suffix(SUFFIX).unwrap_or(name)
}

/// No command sets a bit. So this writes to a node of the disk's size that keeps nothing, and merges that one's bitmap.
pub fn mark_end(monitor: &dyn Monitor, disk: &Disk) -> Result<()> {
    let size = disk.node.image.virtual_size;
    let write = format!("qemu-io {BLANK} \"write -q {} {SECTOR_BYTES}\"", size.saturating_sub(SECTOR_BYTES));
    let (node, target) = (&disk.node.node_name, of(&disk.new.bitmap));
    let steps = [
        ("blockdev-add", json!({"driver": "null-co", "node-name": BLANK, "size": size})),
        // With the same granularity, the merge would touch all of the witness's memory.
        (
            "block-dirty-bitmap-add",
            json!({"node": BLANK, "name": BLANK, "granularity": disk.granularity() / 2}),
        ),
        ("human-monitor-command", json!({"command-line": write})),
        (
            "block-dirty-bitmap-merge",
            json!({"node": node, "target": target, "bitmaps": [{"node": BLANK, "name": BLANK}]}),
        ),
    ];
    let marked =
        steps.into_iter().try_for_each(|(command, arguments)| monitor.call(command, arguments).map(drop));
    clear(monitor);
    marked
}

/// Removes what [`mark_end`] may have left.
pub fn clear(monitor: &dyn Monitor) {
    let _ = monitor.call("blockdev-del", json!({"node-name": BLANK}));
}
