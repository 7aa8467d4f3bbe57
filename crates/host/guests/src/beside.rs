//! What a guest of libvirt has beside the disks that it runs from. See `journal/a-guest-is-more-than-disks.md`.
//!
//! Each store that its present definition names, or the one for its next start, is saved, or named as unreadable.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::{
    Order,
    definition::{Definition, Place, Variables, with_boot_files_of},
    folders,
    keeper::Export,
    libvirt::Domain,
    resting::{self, Resting},
    stores::Unreadable,
    tpm,
};

const DEFINITION: &str = "definition.xml";
/// The name of the file that lists a guest's internal snapshots, which aren't saved.
pub const INTERNAL_SNAPSHOTS: &str = "unsaved-snapshots";
const MOST_READINGS: usize = 8;

/// All are by the names of their files in a snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Beside {
    pub files: BTreeMap<String, Vec<u8>>,
    /// The hypervisor's files that the guest boots. They are too large to pass on, and the guest can't change them.
    pub boot_files: BTreeMap<String, PathBuf>,
    /// Without those that the order skips.
    pub unreadable: Vec<Unreadable>,
}

impl Beside {
    /// The disks that the guest will get at its next start are added to `resting`.
    pub fn of(domain: &Domain, order: &Order, resting: &mut Resting) -> Result<Self> {
        // Without its password, a restored guest's console would be open to all.
        let mut xml = domain.run("dumpxml", &["--migratable", "--security-info"])?;
        let mut beside = Self::default();
        beside.add_state(domain);
        let mut boot_files = domain.definition.boot_files.clone();
        if domain.definition.is_running {
            let next_xml = domain.run("dumpxml", &["--inactive"])?;
            let next = Definition::parse(&next_xml)?;
            let new_disks = beside.add_next_start(domain, &next, order, resting);
            if let Some(end) = xml.rfind("</devices>") {
                xml.insert_str(end, &new_disks);
            }
            // QEMU has loaded those of this start, which may have been an installer's.
            if next.boot_files != boot_files {
                (xml, boot_files) = (with_boot_files_of(&xml, &next_xml)?, next.boot_files);
            }
        }
        for (name, path) in &boot_files {
            match File::open(path).context(|| format!("can't read {path:?}")) {
                Ok(_) => drop(beside.boot_files.insert(name.to_string(), path.into())),
                Err(cause) => {
                    beside.unreadable.push(Unreadable::because(name, "a file that the guest boots", cause))
                }
            }
        }
        beside.files.retain(|name, _| !order.skipped_disks.contains(name));
        beside.boot_files.retain(|name, _| !order.skipped_disks.contains(name));
        beside.files.insert(DEFINITION.into(), xml.into_bytes());
        Ok(Self { unreadable: order.without_skipped(beside.unreadable), ..beside })
    }

    /// Lets a restore say which it lacks.
    pub fn list_internal_snapshots(&mut self, exports: &[Export]) {
        let of_disk = |export: &Export| {
            let disk = export.file_name.trim_end_matches(".raw");
            String::from_iter(export.internal_snapshots.iter().map(|name| format!("{disk}: {name}\n")))
        };
        let list = String::from_iter(exports.iter().map(of_disk));
        self.files.extend((!list.is_empty()).then(|| (INTERNAL_SNAPSHOTS.into(), list.into_bytes())));
    }

    fn add_state(&mut self, domain: &Domain) {
        let Definition { name, nvram, writable_firmware, tpm, is_running, .. } = &domain.definition;
        let mut add =
            |name: &str, what: &str, found: Result<(PathBuf, PathBuf)>, may_be_unmade: bool| match found
                .and_then(|(path, folder)| read_state(&path, may_be_unmade.then_some(&folder)))
            {
                Ok(state) => self.files.extend(state.map(|state| (name.into(), state))),
                Err(cause) => self.unreadable.push(Unreadable::because(name, what, cause)),
            };
        let in_folder = |path: PathBuf| (path.clone(), path.parent().unwrap_or(&path).to_owned());
        if let Some(nvram) = nvram {
            let path = match nvram {
                Variables::At(Place::Path(path)) => Ok(path.into()),
                Variables::At(_) => Err(error!(Invalid, "it is encrypted or on the network")),
                Variables::Unnamed => {
                    folders::of_variables(&domain.virsh).map(|it| it.join(format!("{name}_VARS.fd")))
                }
            };
            add("nvram", "a store of UEFI variables", path.map(in_folder), !is_running);
        }
        if let Some(path) = writable_firmware {
            add("firmware", "a firmware that the guest can write to", Ok(in_folder(path.into())), false);
        }
        if let Some(tpm) = tpm {
            add(tpm::NAME, "the state of a TPM", tpm.locate(&domain.virsh, &domain.uuid), !is_running);
        }
    }

    /// Returns the XML of the disks that the saved definition must gain.
    fn add_next_start(
        &mut self,
        domain: &Domain,
        next: &Definition,
        order: &Order,
        resting: &mut Resting,
    ) -> String {
        let (live, mut new_disks) = (&domain.definition, String::new());
        for disk in next.disks.iter().filter(|disk| !live.uses(disk)) {
            let is_taken = live.targets.contains(&disk.target);
            let name = if is_taken { format!("{}-next", disk.target) } else { disk.target.clone() };
            let is_skipped = [&name, &disk.target].iter().any(|name| order.skipped_disks.contains(name));
            if is_skipped || disk.is_optional && resting::is_missing(domain, disk) {
                continue;
            }
            match resting.add_for_next_start(domain, disk, &name) {
                Ok(()) => new_disks.extend((!is_taken).then(|| disk.xml_for(live))),
                Err(cause) => self.unreadable.push(Unreadable::because(
                    &name,
                    "a disk for the guest's next start",
                    cause,
                )),
            }
        }
        // Their names go by their order, which may differ between the two.
        let count = |all: &[Unreadable], kind: &str| all.iter().filter(|it| it.kind == kind).count();
        let is_new = |store: &&Unreadable| {
            count(&next.other_stores, &store.kind) > count(&live.other_stores, &store.kind)
                && live.other_stores.iter().all(|it| it.name != store.name)
        };
        self.unreadable.extend(next.other_stores.iter().filter(is_new).cloned());
        new_disks
    }
}

/// Reads a small file. One that libvirt makes at the guest's first start is `None` before that, and has a `folder` above it.
/// Only if Cairn can see that one is the file not merely out of sight, as from a container.
fn read_state(path: &Path, folder: Option<&PathBuf>) -> Result<Option<Vec<u8>>> {
    let mut last = match (fs::read(path), folder) {
        (Err(cause), Some(folder)) if cause.kind() == io::ErrorKind::NotFound => {
            ensure!(
                folder.is_dir(),
                NotFound,
                "{folder:?} is missing; if the guest has never run, its first start mends that"
            );
            return Ok(None);
        }
        (read, _) => read.context(|| format!("can't read {path:?}"))?,
    };
    // The guest may write it in place.
    for _ in 0..MOST_READINGS {
        let next = fs::read(path).context(|| format!("can't read {path:?}"))?;
        if std::mem::replace(&mut last, next) == last {
            return Ok(Some(last));
        }
    }
    Err(error!(Io, "{path:?} keeps changing"))
}
