//! One disk that another program has exported.

use std::collections::BTreeMap;

use cairn_core::{Result, ensure};

use super::{Address, Disk, Disks, LARGEST_CLUSTER_BYTES, Moment};

#[derive(Clone, Debug)]
pub struct Export {
    /// Of its file in the snapshot.
    pub name: String,
    pub address: Address,
    /// It is used only if it was the parent's `next_bitmap`.
    pub bitmap: Option<String>,
    /// The name under which the export has that bitmap, if it is another.
    pub exported_as: Option<String>,
    /// The bitmap that records all changes from this backup's moment on.
    pub next_bitmap: Option<String>,
    /// Saves an export that has only the marked blocks. It is off because nothing then checks the bitmap, or frees overwritten
    /// blocks. Turn it on only where the rest of the disk can't be read. See `journal/image-layers.md`.
    pub is_marked_only: bool,
}

impl Disks for Export {
    fn open(&self, notes: &BTreeMap<String, String>) -> Result<Moment> {
        ensure!(
            self.bitmap.is_none() || self.bitmap != self.next_bitmap,
            Invalid,
            "--next-bitmap must be a new name, as a bitmap that is cleared loses the changes since older snapshots"
        );
        let trusted =
            self.bitmap.as_ref().filter(|&name| !name.is_empty() && notes.get(&self.name) == Some(name));
        ensure!(
            trusted.is_some() || !self.is_marked_only,
            Invalid,
            "no sound snapshot of this job names this bitmap, and only marked blocks can be read; back up without a bitmap"
        );
        let bitmap = trusted.map(|name| self.exported_as.as_ref().unwrap_or(name).clone());
        let note = self.next_bitmap.clone().unwrap_or_default();
        // NBD doesn't tell the format.
        let cluster_bytes = Some(LARGEST_CLUSTER_BYTES);
        let disk = Disk {
            name: self.name.clone(),
            address: self.address.clone(),
            bitmap,
            note,
            cluster_bytes,
            is_staged: false,
            // `qemu-nbd` serves one client at a time, unless it is told otherwise.
            takes_two_clients: false,
            // An export of the marked blocks alone is a view of one moment.
            may_change: !self.is_marked_only,
            is_encrypted: false,
        };
        Ok(Moment { disks: vec![disk], ..Moment::default() })
    }

    /// The second reading shows whether it held still.
    fn confirm(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn can_read_unmarked(&self) -> bool {
        !self.is_marked_only
    }
}
