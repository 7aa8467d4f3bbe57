//! The drives of a running QEMU.

use cairn_core::{Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    bitmaps::{Node, Writers},
    monitor::{Monitor, query},
};

/// The first release of QEMU whose NBD server has been seen to be safe beside other threads.
const FIRST_SAFE_WITH_IO_THREADS: u64 = 10;

/// One that has a medium.
pub struct Drive {
    /// Its own id, or else its device's, or else the name of its node.
    pub id: String,
    /// The id or the path of its device.
    device: String,
    pub is_removable: bool,
    pub node: Node,
}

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
        Some(Drive { id, device: qdev, is_removable: removable, node })
    };
    Ok(query::<Vec<Listed>>(monitor, "query-block")?.into_iter().filter_map(drive).collect())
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
        if self.node.ro {
            return Ok(Writers::NotTheGuest);
        }
        if self.node.image.format == "qcow2" || self.device.is_empty() {
            return Ok(Writers::AllMark);
        }
        let get = |property| monitor.call("qom-get", json!({"path": self.device, "property": property}));
        ensure!(
            !matches!(get("type")?.as_str(), Some("scsi-block" | "scsi-generic")),
            Invalid,
            "QEMU can't hold {name}, which is a SCSI device that it passes through; leave it out with --skip-disk"
        );
        Ok(if get("share-rw").is_ok_and(|is_shared| is_shared == false) {
            Writers::AllMark
        } else {
            Writers::Several
        })
    }
}
