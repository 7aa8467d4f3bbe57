//! The drives of a running QEMU.

use std::collections::BTreeMap;

use cairn_core::{Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    bitmaps::{Node, Writers},
    monitor::{Monitor, query},
};

/// This release of QEMU made its NBD server safe beside other threads.
const FIRST_SAFE_WITH_IO_THREADS: u64 = 9;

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

/// Fails if reading one of the drives could crash QEMU. See `journal/bugs/backup-crashes-guest-with-io-thread.md`.
pub fn check_io_threads(monitor: &dyn Monitor, drives: &BTreeMap<String, Drive>) -> Result<()> {
    if query::<Vec<Value>>(monitor, "query-iothreads")?.is_empty()
        || query::<Value>(monitor, "query-version")?["qemu"]["major"].as_u64()
            >= Some(FIRST_SAFE_WITH_IO_THREADS)
    {
        return Ok(());
    }
    for (name, drive) in drives {
        ensure!(
            !drive.has_io_thread(monitor)?,
            Invalid,
            "the disk {name} has an I/O thread, and a QEMU before {FIRST_SAFE_WITH_IO_THREADS}.0 may crash while such a disk is \
             backed up; remove the `iothread` from the disk or its controller, upgrade QEMU, or back up the guest while it is off"
        );
    }
    Ok(())
}

impl Drive {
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
