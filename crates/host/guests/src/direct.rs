//! A guest that is reached through its QMP socket.
//!
//! QEMU is handed its scratch images and its listening socket as descriptors, so it may run as any user, and in a chroot.

use std::{
    collections::BTreeMap,
    fs::File,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
    time::Duration,
};

use cairn_core::{Context, Result, error};
use serde_json::{Value, json};

use crate::{
    bitmaps::Disk,
    drives::{Drive, devices, drives, stores_without_drive},
    hold,
    monitor::{Line, Monitor, add_node_on, query},
    running::{Hold, Machine},
    scratch::Scratch,
    stores::Unreadable,
};

pub const AGENT_PORT: &str = "org.qemu.guest_agent.0";

pub struct Direct(pub Line);

impl Monitor for Direct {
    fn call_with(&self, command: &str, arguments: Value, file: Option<BorrowedFd>) -> Result<Value> {
        self.0.call_with(command, arguments, file)
    }

    fn user(&self) -> Option<u32> {
        Some(std::fs::metadata(format!("/proc/{}", self.process().ok()?)).ok()?.uid())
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
}

impl Machine for Direct {
    fn disks(&self, skipped: &[String]) -> Result<BTreeMap<String, Drive>> {
        let wanted =
            drives(self)?.into_iter().filter(|drive| !drive.is_like_cd_rom() && !skipped.contains(&drive.id));
        Ok(wanted.map(|drive| (drive.id.clone(), drive)).collect())
    }

    fn unreadable(&self) -> Result<Vec<Unreadable>> {
        stores_without_drive(self)
    }

    fn add_small_node(&self, file: File, node: Value) -> Result<()> {
        add_node_on(self, file.as_fd(), node)
    }

    fn process(&self) -> Result<u64> {
        Ok(self.0.peer()?.into())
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
        let line = Line::connect(&Path::new(&format!("/proc/{}/cwd", self.process()?)).join(path), patience)
            .context(|| format!("can't connect to the guest's agent at {path:?}"))?;
        line.reset_parser()?;
        line.ask(command, json!({}), None, patience)
    }

    fn prepare<'a>(&'a self, disks: &'a [Disk], scratch: &'a Scratch) -> Result<Hold<'a>> {
        hold::prepare(self, disks, scratch)
    }

    fn release(&self, scratch: &Scratch) -> Result<()> {
        hold::release(self, scratch)
    }
}
