//! Which guests there are, and how each is reached.

use std::{
    fs,
    path::{Path, PathBuf},
    str::FromStr,
};

use cairn_core::{Context, Result, ensure, error};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    monitor::{Line, Monitor},
    virsh::Virsh,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guest {
    /// Its folder in a snapshot.
    pub name: String,
    pub address: Address,
    pub uuid: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Address {
    /// `None` leaves the choice to `virsh`.
    Libvirt {
        uri: Option<String>,
    },
    Qmp {
        socket: PathBuf,
    },
}

/// Where a job finds its guests.
#[derive(Clone, Debug, PartialEq)]
pub enum Hypervisor {
    Libvirt {
        uri: Option<String>,
    },
    /// Each guest has a QMP socket in the folder, with its name between the prefix and the suffix.
    Sockets {
        folder: PathBuf,
        prefix: String,
        suffix: String,
    },
}

impl Guest {
    pub fn new(name: String, address: Address) -> Self {
        Self { name, address, uuid: None }
    }

    /// Asks the hypervisor for the guest's UUID, unless that is known.
    pub fn identified(mut self) -> Result<Self> {
        let name = &self.name;
        let is_plain = Path::new(name).file_name().is_some_and(|last| last == &**name);
        ensure!(
            is_plain,
            Invalid,
            "{name:?} can't name a guest's folder in a snapshot; use a name such as vps101"
        );
        match &mut self.address {
            Address::Libvirt { .. } if self.uuid.is_some() => {}
            Address::Libvirt { uri } => {
                let found = Virsh::new(uri).guests()?.into_iter().find(|guest| guest.name == *name);
                let unknown =
                    || error!(NotFound, "libvirt has no guest {name:?}; `virsh list --all` names them");
                return found.ok_or_else(unknown);
            }
            Address::Qmp { socket } => {
                *socket = std::path::absolute(&*socket)?;
                let answer = Line::to_monitor(socket)?.call("query-uuid", json!({}))?;
                // A guest that was given no UUID has one of zeros.
                let is_given = |uuid: &&str| uuid.contains(|digit| digit != '0' && digit != '-');
                self.uuid = answer["UUID"].as_str().filter(is_given).map(String::from);
            }
        }
        Ok(self)
    }

    /// What tells it from every other guest, also from a later one of the same name.
    pub fn identity(&self) -> &str {
        self.uuid.as_ref().unwrap_or(&self.name)
    }
}

impl Hypervisor {
    /// In the order of their names.
    pub fn guests(&self) -> Result<Vec<Guest>> {
        let mut guests = match self {
            Self::Libvirt { uri } => Virsh::new(uri).guests()?,
            Self::Sockets { folder, prefix, suffix } => {
                let entries = fs::read_dir(folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
                let guest = |entry: &fs::DirEntry| {
                    let name = entry
                        .file_name()
                        .to_string_lossy()
                        .strip_prefix(prefix)?
                        .strip_suffix(suffix)?
                        .into();
                    Some(Guest::new(name, Address::Qmp { socket: entry.path() }))
                };
                entries.context(|| format!("can't list {folder:?}"))?.iter().filter_map(guest).collect()
            }
        };
        guests.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(guests)
    }
}

impl FromStr for Hypervisor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "libvirt" || (text.starts_with("qemu") && text.contains(":///")) {
            return Ok(Self::Libvirt { uri: (text != "libvirt").then(|| text.into()) });
        }
        let sockets = || {
            let (folder, name) = text.split_at(text.rfind('/')? + 1);
            let (prefix, suffix) = name.split_once('*')?;
            Some(Self::Sockets { folder: folder.into(), prefix: prefix.into(), suffix: suffix.into() })
        };
        sockets().filter(|_| text.starts_with('/') && text.matches('*').count() == 1).ok_or(
            "write \"libvirt\", a local URI such as \"qemu:///system\", or QMP sockets such as \"/run/qemu/*.qmp\"",
        )
    }
}

#[test]
fn a_hypervisor_is_local_libvirt_or_a_pattern_with_one_star_in_its_last_name() {
    for good in ["libvirt", "qemu:///session", "qemu+unix:///system?socket=/s", "/run/vm-*.qmp", "/*"] {
        assert!(good.parse::<Hypervisor>().is_ok(), "{good}");
    }
    for bad in ["", "xen", "qemu+ssh://far/system", "run/*.qmp", "/run/*/qmp", "/run/*.*", "/run/a.qmp"] {
        assert!(bad.parse::<Hypervisor>().is_err(), "{bad}");
    }
}
