//! The drives and devices of a running QEMU.

use std::collections::BTreeSet;

use cairn_core::{Result, ensure, error};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    bitmaps::{Node, Writers},
    monitor::{Monitor, ask_for, nodes, query},
    stores::Unreadable,
};

/// The first release of QEMU whose NBD server has been seen to be safe beside other threads.
const FIRST_SAFE_WITH_IO_THREADS: u64 = 10;

/// One that has a medium.
pub struct Drive {
    /// Its own id, or else its device's, or else the name of its node.
    pub id: String,
    /// The id or the path of its device.
    device: String,
    has_own_id: bool,
    pub is_removable: bool,
    /// The first beneath any filters, since an image can be changed without those.
    pub node: Node,
}

impl Drive {
    /// Such a drive is saved only if the guest's definition calls it a disk.
    pub fn is_like_cd_rom(&self) -> bool {
        self.node.ro && self.is_removable
    }
}

/// No two have the same id.
pub fn drives(monitor: &dyn Monitor) -> Result<Vec<Drive>> {
    #[derive(Deserialize)]
    struct Listed {
        device: String,
        #[serde(default)]
        qdev: String,
        removable: bool,
        inserted: Option<Node>,
    }
    let drive = |Listed { device, qdev, removable, inserted }| {
        let node = inserted?;
        let ids =
            [&*device, qdev.trim_start_matches("/machine/peripheral/").split('/').next()?, &node.node_name];
        let id = ids.into_iter().find(|id| !id.is_empty())?.into();
        Some(Drive { id, device: qdev, has_own_id: !device.is_empty(), is_removable: removable, node })
    };
    let mut all = Vec::from_iter(query::<Vec<Listed>>(monitor, "query-block")?.into_iter().filter_map(drive));
    // QEMU keeps the ids of drives apart from those of devices, but not from the names of nodes.
    all.sort_by_key(|drive| (drive.is_like_cd_rom(), !drive.has_own_id));
    let mut taken = BTreeSet::new();
    for Drive { id, node, .. } in &mut all {
        if !taken.insert(id.clone()) {
            ensure!(
                taken.insert(node.node_name.clone()),
                Invalid,
                "two disks have the id {id}; give one another"
            );
            id.clone_from(&node.node_name);
        }
        while let Some(image) = node.image.take_filtered() {
            *node = beneath(monitor, &node.node_name)?;
            node.image = image;
        }
    }
    Ok(all)
}

/// The node that a filter passes its requests on to.
fn beneath(monitor: &dyn Monitor, filter: &str) -> Result<Node> {
    // Only the statistics tell of the nodes' links. They call the one beneath the parent.
    let all: Vec<Value> = ask_for(monitor, "query-blockstats", json!({"query-nodes": true}))?;
    let name =
        all.iter().find(|it| it["node-name"] == filter).and_then(|it| it["parent"]["node-name"].as_str());
    let found = nodes(monitor)?.into_iter().find(|node| Some(&*node.node_name) == name);
    found.ok_or_else(|| error!(Io, "QEMU lists nothing beneath the filter {filter}"))
}

/// One that was added to the machine, at its start or later.
pub struct Device {
    pub path: String,
    pub kind: String,
    id: Option<String>,
}

pub fn devices(monitor: &dyn Monitor) -> Result<Vec<Device>> {
    let children = |folder: &str| -> Result<Vec<Device>> {
        let child = |property: &Value| {
            let name = property["name"].as_str()?;
            let kind = property["type"].as_str()?.strip_prefix("child<")?.strip_suffix('>')?.into();
            let id = (!folder.ends_with("-anon")).then(|| name.into());
            Some(Device { path: format!("{folder}/{name}"), kind, id })
        };
        let listed = monitor.call("qom-list", json!({"path": folder}))?;
        Ok(listed.as_array().into_iter().flatten().filter_map(child).collect())
    };
    let mut all = Vec::new();
    // QEMU makes each of the two folders only for its first device.
    for folder in children("/machine")?.iter().filter(|child| child.path.starts_with("/machine/peripheral")) {
        all.extend(children(&folder.path)?);
    }
    Ok(all)
}

pub fn stores_without_drive(monitor: &dyn Monitor) -> Result<Vec<Unreadable>> {
    let store = |Device { path, kind, id }: Device| {
        if !kind.starts_with("vfio-pci") {
            return Ok(Unreadable::device(&kind, id.as_deref()));
        }
        let folder = monitor.call("qom-get", json!({"path": path, "property": "sysfsdev"}))?;
        let folder = folder.as_str().filter(|it| it.starts_with('/'));
        Ok(Unreadable::passed_through(id.as_ref().unwrap_or(&kind), folder))
    };
    devices(monitor)?.into_iter().map(store).filter_map(Result::transpose).collect()
}

impl Drive {
    /// Whether reading it over NBD could crash QEMU.
    pub fn needs_stage(&self, monitor: &dyn Monitor) -> Result<bool> {
        Ok(!query::<Vec<Value>>(monitor, "query-iothreads")?.is_empty()
            && query::<Value>(monitor, "query-version")?["qemu"]["major"].as_u64()
                < Some(FIRST_SAFE_WITH_IO_THREADS)
            && self.has_io_thread(monitor)?)
    }

    /// A SCSI disk uses that of its controller.
    fn has_io_thread(&self, monitor: &dyn Monitor) -> Result<bool> {
        let link = |path: &str, property: &str| -> Result<String> {
            let properties =
                if path.is_empty() { json!([]) } else { monitor.call("qom-list", json!({"path": path}))? };
            if !properties.as_array().into_iter().flatten().any(|it| it["name"] == property) {
                return Ok(String::new());
            }
            let target = monitor.call("qom-get", json!({"path": path, "property": property}))?;
            Ok(target.as_str().unwrap_or_default().into())
        };
        let bus = link(&self.device, "parent_bus")?;
        let controller = bus.rsplit_once('/').unwrap_or_default().0;
        Ok(!link(&self.device, "iothread")?.is_empty() || !link(controller, "iothread")?.is_empty())
    }

    /// It fails if the guest's writes pass QEMU's block layer by, since those are neither marked nor held back.
    pub fn writers(&self, monitor: &dyn Monitor, name: &str) -> Result<Writers> {
        let unless_shared = if self.node.ro { Writers::NotTheGuest } else { Writers::AllMark };
        if self.node.image.format == "qcow2" || self.device.is_empty() {
            return Ok(unless_shared);
        }
        let get = |property| monitor.call("qom-get", json!({"path": self.device, "property": property}));
        ensure!(
            self.node.ro || !matches!(get("type")?.as_str(), Some("scsi-block" | "scsi-generic")),
            Invalid,
            "QEMU can't hold {name}, which is a SCSI device that it passes through; leave it out with --skip-disk"
        );
        let is_shared = get("share-rw").map_or(!self.node.ro, |is_shared| is_shared != false);
        Ok(if is_shared { Writers::Several } else { unless_shared })
    }
}
