//! A guest's stores that Cairn can't read. Each is a flaw of the backup, unless it is skipped by its name.

use serde::{Deserialize, Serialize};

/// How the names of QEMU's devices begin that keep a guest's data without a drive.
const WITHOUT_DRIVE: [&str; 7] =
    ["vhost-user-blk", "vhost-user-scsi", "vhost-scsi", "virtio-pmem", "nvdimm", "spapr-nvdimm", "cxl-type3"];

#[derive(Clone, Serialize, Deserialize)]
pub struct Unreadable {
    pub name: String,
    /// What it is, as in "a vhost-scsi-pci device".
    pub kind: String,
}

impl Unreadable {
    /// `None` unless devices of this type are such stores. One without an id is named after its type.
    pub fn device(kind: &str, id: Option<&str>) -> Option<Self> {
        let is_store = WITHOUT_DRIVE.iter().any(|start| kind.starts_with(start));
        is_store
            .then(|| Self { name: id.unwrap_or(kind).into(), kind: format!("a device of the type {kind}") })
    }

    pub fn beside_libvirts_disks(name: &str) -> Self {
        Self { name: name.into(), kind: "a drive that libvirt doesn't list as a disk".into() }
    }
}
