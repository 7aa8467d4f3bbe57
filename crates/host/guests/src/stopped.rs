//! The backup of a guest that libvirt has shut off. A storage daemon of Cairn's own exports its disks.
//!
//! The daemon locks no image, so the guest can start meanwhile. That fails the backup.

use std::{os::fd::AsFd, process::Command};

use cairn_core::{Context, Result, ensure, error};
use serde_json::{Value, json};

use crate::{
    Moment, Order,
    bitmaps::{Disk, Node, Writers},
    definition::{DefinedDisk, Layer, Place},
    keeper::Backup,
    libvirt::Domain,
    monitor::{Line, Monitor, query},
    running::Machine,
    scratch::Scratch,
    stamps,
    tools::{self, Daemon},
};

const MONITOR: &str = "monitor";
const SERVER: &str = "stopped";

fn start_daemon(scratch: &Scratch) -> Result<(Daemon, Line)> {
    let (mut command, errors) = (Command::new("qemu-storage-daemon"), tools::capture()?);
    command.args(["--chardev", "socket,id=monitor,fd=0,server=on,wait=off", "--monitor", "monitor"]);
    command.args(["--nbd-server", "addr.type=fd,addr.str=1"]);
    let daemon = {
        let (monitor, server) = (scratch.listen(MONITOR)?, scratch.listen(SERVER)?);
        cairn_sys::launcher::spawn(command, [monitor.as_fd(), server.as_fd(), errors.as_fd()].map(Some))
    };
    let daemon =
        Daemon(daemon.context(|| "can't run qemu-storage-daemon, which reads a stopped guest's disks")?);
    let line = Line::to_monitor(&scratch.socket(MONITOR)).context(|| {
        format!("qemu-storage-daemon failed: {}", tools::one_line(&errors).unwrap_or_default())
    })?;
    Ok((daemon, line))
}

/// Ends the daemon that a killed keeper has left.
pub fn clear(scratch: &Scratch) {
    let _ = Line::to_monitor(&scratch.socket(MONITOR)).and_then(|line| line.call("quit", json!({})));
}

fn describe(domain: &Domain, layers: &[Layer]) -> Result<Value> {
    let path = match &layers[0].place {
        Place::Path(path) => path.clone(),
        Place::Volume { pool, name } => {
            domain.virsh.run(&["vol-path", "--pool", pool, "--vol", name])?.trim_end().into()
        }
        Place::Other => {
            return Err(error!(Invalid, "an encrypted or remote disk is saved only while its guest runs"));
        }
    };
    let is_file = std::fs::metadata(&path).context(|| format!("can't find {path:?}"))?.is_file();
    let file = json!({"driver": if is_file { "file" } else { "host_device" }, "filename": path});
    let mut node = json!({"driver": layers[0].format, "file": file, "read-only": true, "force-share": true});
    if layers.len() > 1 {
        node["backing"] = describe(domain, &layers[1..])?;
    }
    Ok(node)
}

fn open(domain: &Domain, line: &Line, disk: &DefinedDisk) -> Result<Node> {
    let open = || {
        let (mut node, name) = (describe(domain, &disk.layers)?, format!("disk-{}", tools::random()));
        node["node-name"] = json!(name);
        line.call("blockdev-add", node)?;
        let nodes: Vec<Node> = query(line, "query-named-block-nodes")?;
        nodes
            .into_iter()
            .find(|node| node.node_name == name)
            .ok_or_else(|| error!(Io, "QEMU doesn't list it"))
    };
    open().context(|| format!("can't open the disk {}", disk.target))
}

/// This locks the image while it runs, which takes some milliseconds.
fn change_bitmap(node: &Node, options: &[&str], name: &str) -> Result<()> {
    let mut command = Command::new("qemu-img");
    command.args(["bitmap", "-f", "qcow2"]).args(options).arg(node.image.path()).arg(name);
    tools::run(command).map(drop)
}

pub fn keep(domain: &Domain, order: &Order, scratch: &Scratch, backup: &mut Backup) -> Result<()> {
    let (_daemon, line) = start_daemon(scratch)?;
    let (mut exports, mut stamps) = (Vec::new(), Vec::new());
    for defined in domain.definition.disks.iter().filter(|disk| !order.skipped_disks.contains(&disk.target)) {
        let look = || {
            open(domain, &line, defined)
                .map(|node| Disk::new(&defined.target, node, Writers::AllMark, order, "/".as_ref()))
        };
        let mut disk = look()?;
        let path = disk.node.image.path();
        let mut before = stamps::of_image(&path)?;
        // An image that is untouched since the parent isn't written to, and goes on with the parent's bitmap.
        if let Some(old) = disk.old.clone().filter(|old| old.stamp.as_ref() == Some(&before)) {
            disk.new = old;
            exports.push(disk.export(&line, &disk.node.node_name, Some(&[]))?);
        } else {
            // Nor is one whose bitmap is empty. Two jobs would otherwise touch a template in turns for ever.
            let empty = disk.trusted().filter(|name| disk.node.bytes_marked_in(name) == Some(0));
            let (bitmap, needs_bitmap) = (empty.unwrap_or(&disk.new.bitmap).to_owned(), empty.is_none());
            // The daemon would go on looking for the list of bitmaps where it was.
            line.call("blockdev-del", json!({"node-name": disk.node.node_name}))?;
            // Another hypervisor may be running a guest on a shared device, and no lock would show that.
            if needs_bitmap && disk.node.image.can_keep_bitmaps() && path.is_file() && !order.is_dry_run {
                // An image may be read-only, or shared with a running guest. Without its bitmap it is just read whole next time.
                disk.useless(order).for_each(|name| _ = change_bitmap(&disk.node, &["--remove"], name));
                let _ = change_bitmap(&disk.node, &["--add", "-g", &disk.granularity().to_string()], &bitmap);
            }
            // The daemon must read the image's tables and bitmaps after the stamp is taken.
            before = stamps::of_image(&path)?;
            disk = look()?;
            (disk.new.bitmap, disk.new.stamp) = (bitmap, path.is_file().then(|| before.clone()));
            let changes = disk.trusted();
            exports.push(disk.export(
                &line,
                &disk.node.node_name,
                changes.as_ref().map(std::slice::from_ref),
            )?);
        }
        stamps.push((path, before));
    }
    ensure!(!exports.is_empty(), Invalid, "the guest has no disk");
    let moment =
        Moment { socket: scratch.socket(SERVER), exports, files: domain.files()?, frozen: Ok(false) };
    if backup.read(&moment, |_, _| unreachable!("none of these disks is staged"))? {
        ensure!(!domain.definition_now()?.is_running, Io, "the guest was started during its backup");
        for (path, before) in stamps {
            ensure!(stamps::of_image(&path)? == before, Io, "{path:?} changed while it was read");
        }
        // The old bitmap stays until the image next changes, since its removal would move the stamp.
        backup.confirm();
    }
    Ok(())
}

/// Returns how many there were.
pub fn drop_bitmaps(domain: &Domain, scratch: &Scratch) -> Result<usize> {
    let ((_daemon, line), mut count) = (start_daemon(scratch)?, 0);
    for defined in &domain.definition.disks {
        let node = open(domain, &line, defined)?;
        line.call("blockdev-del", json!({"node-name": node.node_name}))?;
        node.bitmaps_of_cairn().try_for_each(|name| change_bitmap(&node, &["--remove"], name))?;
        count += node.bitmaps_of_cairn().count();
    }
    Ok(count)
}
