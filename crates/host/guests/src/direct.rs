//! A guest that is reached through its QMP socket.
//!
//! QEMU is handed its scratch images and its listening socket as descriptors, so it may run as any user, and in a chroot.

use std::{
    collections::BTreeMap,
    fs::File,
    os::fd::{AsFd, BorrowedFd},
    path::PathBuf,
    time::Duration,
};

use cairn_core::{Context, Result, error};
use serde_json::{Value, json};

use crate::{
    bitmaps::Disk,
    drives::{Drive, devices, drives, stores_without_drive},
    keeper::Files,
    monitor::{Line, Monitor, PATIENCE, add_node_on, node_names, query, wait_until},
    running::{Held, Hold, Listed, Machine, View},
    scratch::Scratch,
    staging,
    stores::Unreadable,
    tools,
};

/// Of the ids of the exports, jobs and nodes that Cairn adds.
const PREFIX: &str = "cairn-";
const SOCKET: &str = "nbd";
pub const AGENT_PORT: &str = "org.qemu.guest_agent.0";

pub struct Direct(pub Line);

impl Monitor for Direct {
    fn call_with(&self, command: &str, arguments: Value, file: Option<BorrowedFd>) -> Result<Value> {
        self.0.call_with(command, arguments, file)
    }
}

impl Direct {
    /// What `query-chardev` says of the device behind the agent's port.
    fn agents_device(&self) -> Result<Option<Value>> {
        for port in devices(self)?.iter().filter(|device| device.kind == "virtserialport") {
            let get = |property| self.call("qom-get", json!({"path": port.path, "property": property}));
            if get("name")? == AGENT_PORT {
                let (label, all) = (get("chardev")?, query::<Vec<Value>>(self, "query-chardev")?);
                return Ok(all.into_iter().find(|device| device["label"] == label));
            }
        }
        Ok(None)
    }

    fn add_view(&self, disk: &Disk, scratch: &Scratch) -> Result<View> {
        let id = format!("{PREFIX}{}", tools::random());
        let image = scratch.create_image(&id, disk.node.image.virtual_size)?;
        let node = json!({"driver": "qcow2", "node-name": id, "backing": disk.node.node_name});
        add_node_on(self, image.as_fd(), node)?;
        Ok(View { job: id.clone(), node: id, scratch_image: image })
    }

    fn own(&self, listing: &str) -> Result<Vec<String>> {
        let all: Vec<Listed> = query(self, listing)?;
        Ok(all.into_iter().map(|listed| listed.id).filter(|id| id.starts_with(PREFIX)).collect())
    }
}

impl Machine for Direct {
    fn disks(&self, skipped: &[String]) -> Result<BTreeMap<String, Drive>> {
        let wanted = drives(self)?.into_iter().filter(|drive| !skipped.contains(&drive.id));
        Ok(wanted.map(|drive| (drive.id.clone(), drive)).collect())
    }

    fn unreadable(&self) -> Result<Vec<Unreadable>> {
        stores_without_drive(self)
    }

    fn add_small_node(&self, file: File, node: Value) -> Result<()> {
        add_node_on(self, file.as_fd(), node)
    }

    fn folder(&self) -> Result<PathBuf> {
        self.0.peers_folder()
    }

    fn files(&self) -> Result<Files> {
        Ok(Files::new())
    }

    fn has_agent(&self) -> Result<bool> {
        Ok(self.agents_device()?.is_some_and(|device| device["frontend-open"] == true))
    }

    fn ask_agent(&self, command: &str, patience: Duration) -> Result<Value> {
        let device = self.agents_device()?.unwrap_or_default();
        let described = device["filename"].as_str().unwrap_or_default().trim_start_matches("disconnected:");
        let path = described.strip_prefix("unix:").and_then(|rest| Some(rest.rsplit_once(",server")?.0));
        let path =
            path.ok_or_else(|| error!(Invalid, "QEMU doesn't offer the guest's agent on a Unix socket"))?;
        let line = Line::connect(&self.folder()?.join(path), patience)
            .context(|| format!("can't connect to the guest's agent at {path:?}"))?;
        line.reset_parser()?;
        line.ask(command, json!({}), None, patience)
    }

    fn prepare<'a>(&'a self, disks: &'a [Disk], scratch: &'a Scratch) -> Result<Hold<'a>> {
        let name = format!("{PREFIX}{SOCKET}");
        self.0.ask("getfd", json!({"fdname": name}), Some(scratch.listen(SOCKET)?.as_fd()), PATIENCE)?;
        let started = self.call("nbd-server-start", json!({"addr": {"type": "fd", "data": {"str": name}}}));
        if started.is_err() {
            // With the socket open, `release` would take another program's server for Cairn's.
            self.call("closefd", json!({"fdname": name}))?;
        }
        started.context(|| "Cairn needs QEMU's one NBD server")?;
        let views = disks.iter().map(|disk| self.add_view(disk, scratch)).collect::<Result<Vec<_>>>()?;
        Ok(Box::new(move || {
            let copy = |(disk, view): (&Disk, &View)| {
                json!({"type": "blockdev-backup", "data": {
                    "job-id": view.job, "device": disk.node.node_name, "target": view.node, "sync": "none",
                }})
            };
            self.call("transaction", json!({"actions": Vec::from_iter(disks.iter().zip(&views).map(copy))}))?;
            Ok(Held { socket: scratch.socket(SOCKET), views })
        }))
    }

    fn release(&self, scratch: &Scratch) -> Result<()> {
        let has_own_server = || Line::connect(&scratch.socket(SOCKET), PATIENCE).is_ok();
        staging::remove_around(self, || {
            // This ends the exports too. Any of these may be ending by itself, so only the waits can fail.
            if !self.own("query-block-exports")?.is_empty() || has_own_server() {
                let _ = self.call("nbd-server-stop", json!({}));
            }
            wait_until("the exports to end", || Ok(self.own("query-block-exports")?.is_empty()))?;
            self.own("query-jobs")?.iter().for_each(|id| _ = self.call("job-cancel", json!({"id": id})));
            wait_until("the jobs to end", || Ok(self.own("query-jobs")?.is_empty()))
        })?;
        for name in node_names(self)?.iter().filter(|name| name.starts_with(PREFIX)) {
            self.call("blockdev-del", json!({"node-name": name}))?;
        }
        Ok(())
    }
}
