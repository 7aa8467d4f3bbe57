//! Holds a guest's disks through QEMU's monitor alone.

use std::os::fd::AsFd;

use cairn_core::{Context, Result};
use serde_json::json;

use crate::{
    bitmaps::Disk,
    monitor::{Monitor, add_node_on, node_names, query, wait_until},
    relay,
    running::{Held, Hold, Listed, View},
    scratch::Scratch,
    staging, tools,
};

/// Of the ids of the exports, jobs and nodes that Cairn adds.
const PREFIX: &str = "cairn-";
const SOCKET: &str = "nbd";

pub fn prepare<'a>(monitor: &'a dyn Monitor, disks: &'a [Disk], scratch: &'a Scratch) -> Result<Hold<'a>> {
    let name = format!("{PREFIX}{SOCKET}");
    monitor.call_with("getfd", json!({"fdname": name}), Some(scratch.listen(SOCKET)?.as_fd()))?;
    let started = monitor.call("nbd-server-start", json!({"addr": {"type": "fd", "data": {"str": name}}}));
    if started.is_err() {
        // With the socket open, `release` would take another program's server for Cairn's.
        monitor.call("closefd", json!({"fdname": name}))?;
    }
    started.context(|| "Cairn needs QEMU's one NBD server")?;
    let views = disks.iter().map(|disk| add_view(monitor, disk, scratch)).collect::<Result<Vec<_>>>()?;
    Ok(Box::new(move || {
        let copy = |(disk, view): (&Disk, &View)| {
            json!({"type": "blockdev-backup", "data": {
                "job-id": view.job, "device": disk.node.node_name, "target": view.node, "sync": "none",
            }})
        };
        monitor
            .call("transaction", json!({"actions": Vec::from_iter(disks.iter().zip(&views).map(copy))}))?;
        Ok(Held { socket: scratch.socket(SOCKET), views })
    }))
}

pub fn release(monitor: &dyn Monitor, scratch: &Scratch) -> Result<()> {
    let has_own_server = || relay::is_listening(&scratch.socket(SOCKET));
    staging::remove_around(monitor, || {
        // This ends the exports too. Any of these may be ending by itself, so only the waits can fail.
        if !own(monitor, "query-block-exports")?.is_empty() || has_own_server() {
            let _ = monitor.call("nbd-server-stop", json!({}));
        }
        wait_until("the exports to end", || Ok(own(monitor, "query-block-exports")?.is_empty()))?;
        own(monitor, "query-jobs")?.iter().for_each(|id| _ = monitor.call("job-cancel", json!({"id": id})));
        wait_until("the jobs to end", || Ok(own(monitor, "query-jobs")?.is_empty()))
    })?;
    for name in node_names(monitor)?.iter().filter(|name| name.starts_with(PREFIX)) {
        monitor.call("blockdev-del", json!({"node-name": name}))?;
    }
    Ok(())
}

fn add_view(monitor: &dyn Monitor, disk: &Disk, scratch: &Scratch) -> Result<View> {
    let id = format!("{PREFIX}{}", tools::random());
    let image = scratch.create_image(&id, disk.node.image.virtual_size)?;
    let node = json!({"driver": "qcow2", "node-name": id, "backing": disk.node.node_name});
    add_node_on(monitor, image.as_fd(), node)?;
    Ok(View { job: id.clone(), node: id, scratch_image: image })
}

fn own(monitor: &dyn Monitor, listing: &str) -> Result<Vec<String>> {
    let all: Vec<Listed> = query(monitor, listing)?;
    Ok(all.into_iter().map(|listed| listed.id).filter(|id| id.starts_with(PREFIX)).collect())
}
