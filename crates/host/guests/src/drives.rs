//! The drives of a running QEMU.

use cairn_core::{Result, ensure};
use serde::Deserialize;
use serde_json::json;

use crate::{
    bitmaps::{Node, Writers},
    monitor::{Monitor, query},
};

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
