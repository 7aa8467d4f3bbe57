//! A guest's stores that Cairn can't read. Each is a flaw of the backup, unless it is skipped by its name.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};

use crate::tpm;

/// How the names of QEMU's devices begin that keep a guest's data without a drive.
const WITHOUT_DRIVE: [&str; 10] = [
    "vhost-user-blk",
    "vhost-user-scsi",
    "vhost-scsi",
    "virtio-pmem",
    "nvdimm",
    "spapr-nvdimm",
    "cxl-type3",
    "virtio-9p",
    "vhost-user-fs",
    "usb-host",
];
/// The classes of PCI devices that keep no data: network, display, multimedia, encryption and accelerators.
const WITHOUT_DATA: [&str; 5] = ["0x02", "0x03", "0x04", "0x10", "0x12"];
pub const FLOPPY: &str = "a writable floppy";

#[derive(Clone, Serialize, Deserialize)]
pub struct Unreadable {
    pub name: String,
    /// What it is, as in "a vhost-scsi-pci device".
    pub kind: String,
}

impl Unreadable {
    /// `None` unless devices of this type are such stores. One without an id is named after its type.
    pub fn device(kind: &str, id: Option<&str>) -> Option<Self> {
        if kind.starts_with("tpm-") {
            return Some(Self::foreign_tpm());
        }
        let is_store = WITHOUT_DRIVE.iter().any(|start| kind.starts_with(start));
        is_store
            .then(|| Self { name: id.unwrap_or(kind).into(), kind: format!("a device of the type {kind}") })
    }

    pub fn because(name: &str, kind: &str, cause: cairn_core::Error) -> Self {
        Self { name: name.into(), kind: format!("{kind} ({cause})") }
    }

    pub fn foreign_tpm() -> Self {
        Self { name: tpm::NAME.into(), kind: "a TPM whose state libvirt doesn't keep".into() }
    }

    /// A PCI device of the hypervisor with this folder in `/sys`, unless that shows it to keep no data.
    pub fn passed_through(name: &str, folder: Option<impl AsRef<Path>>) -> Option<Self> {
        // A part of a device, such as a virtual GPU, lies in the folder of the whole.
        let class = ["class", "../class"]
            .iter()
            .find_map(|file| fs::read_to_string(folder.as_ref()?.as_ref().join(file)).ok());
        let has_no_data = class.is_some_and(|class| WITHOUT_DATA.iter().any(|it| class.starts_with(it)));
        (!has_no_data).then(|| Self {
            name: name.into(),
            kind: "a PCI device of the hypervisor that may keep data".into(),
        })
    }

    pub fn beside_libvirts_disks(name: &str) -> Self {
        Self { name: name.into(), kind: "a drive that libvirt doesn't list as a disk".into() }
    }
}

#[test]
fn a_pci_device_is_a_store_unless_its_class_says_otherwise() {
    let sys = tempfile::tempdir().unwrap();
    for (device, class) in [("nvme", "0x010802\n"), ("gpu", "0x030000\n")] {
        fs::create_dir_all(sys.path().join(device).join("part")).unwrap();
        fs::write(sys.path().join(device).join("class"), class).unwrap();
    }
    let is_store = |device| Unreadable::passed_through("it", Some(sys.path().join(device))).is_some();
    assert_eq!(["nvme", "gpu", "gpu/part", "unseen"].map(is_store), [true, false, false, true]);
}
