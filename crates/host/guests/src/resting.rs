//! Disks that the guest's QEMU doesn't have open. A storage daemon of Cairn's own exports them, and locks no image.

use std::{
    fs::{self, File},
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::Command,
};

use cairn_core::{Context, Result, ensure, error};
use cairn_source::trust::FileSystem;
use serde_json::{Value, json};

use crate::{
    Export, Order,
    bitmaps::{Disk, Node, Writers},
    definition::{DefinedDisk, Layer, Place},
    libvirt::Domain,
    monitor::{Line, Monitor, query},
    open_files::{self, Qemu},
    origin::Origins,
    scratch::Scratch,
    stamps,
    tools::{self, Daemon},
    witness,
};

const MONITOR: &str = "monitor";
const SERVER: &str = "stopped";
const FORMATS_WITH_BACKING: [&str; 4] = ["qcow", "qcow2", "qed", "vmdk"];

fn start_daemon(scratch: &Scratch) -> Result<(Daemon, Line)> {
    let (mut command, errors) = (Command::new("qemu-storage-daemon"), tools::capture()?);
    // Unless it waits, its main thread may accept the client while another is taking the monitor over, and then lose a command.
    command.args(["--chardev", "socket,id=monitor,fd=0,server=on,wait=on", "--monitor", "monitor"]);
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

fn path_of(domain: &Domain, layer: &Layer) -> Result<String> {
    match &layer.place {
        Place::Path(path) => Ok(path.clone()),
        Place::Volume { pool, name } => {
            Ok(domain.virsh.run(&["vol-path", "--pool", pool, "--vol", name])?.trim_end().into())
        }
        Place::Other => {
            Err(error!(Invalid, "an encrypted or remote disk is saved only while its guest runs"))
        }
    }
}

/// Whether its image is known not to exist.
pub fn is_missing(domain: &Domain, disk: &DefinedDisk) -> bool {
    path_of(domain, &disk.layers[0]).is_ok_and(|path| fs::exists(path).is_ok_and(|exists| !exists))
}

fn describe(domain: &Domain, layers: &[Layer], is_chain_ended: bool) -> Result<Value> {
    let path = path_of(domain, &layers[0])?;
    let is_file = fs::metadata(&path).context(|| format!("can't find {path:?}"))?.is_file();
    let file = match is_file {
        true => json!({"driver": "file", "filename": path}),
        // This machine's cache wouldn't show what another has written.
        false => json!({"driver": "host_device", "filename": path, "cache": {"direct": true}}),
    };
    let mut node = json!({"driver": layers[0].format, "file": file, "read-only": true, "force-share": true});
    if layers.len() > 1 {
        node["backing"] = describe(domain, &layers[1..], is_chain_ended)?;
    } else if is_chain_ended && FORMATS_WITH_BACKING.contains(&&*layers[0].format) {
        node["backing"] = Value::Null;
    }
    Ok(node)
}

fn open(domain: &Domain, line: &Line, disk: &DefinedDisk) -> Result<Node> {
    let open = || {
        let (mut node, name) =
            (describe(domain, &disk.layers, disk.is_chain_ended)?, format!("disk-{}", tools::random()));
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

/// Whether no other QEMU can be running a guest from it. A lock doesn't show that, since those of devices and of many
/// shares don't reach other machines, and QEMU can be told to take none.
fn is_ours_alone(image: &Path) -> bool {
    use FileSystem::{Local, Memory, Overlay, Zfs};
    let is_local = |open: File| matches!(FileSystem::of(open.as_fd()), Local(_) | Zfs | Overlay | Memory);
    let serves_nfs = fs::read_to_string("/proc/fs/nfsd/threads")
        .map_or_else(|cause| cause.kind() != std::io::ErrorKind::NotFound, |count| count.trim() != "0");
    image.is_file() && File::open(image).is_ok_and(is_local) && !serves_nfs && !open_files::may_be_open(image)
}

/// This locks the image while it runs, which takes some milliseconds.
fn change_bitmap(node: &Node, options: &[&str], name: &str) -> Result<()> {
    let mut command = Command::new("qemu-img");
    command.args(["bitmap", "-f", "qcow2"]).args(options).arg(node.image.path()).arg(name);
    let modified = fs::metadata(node.image.path())?.modified()?;
    tools::run(command)?;
    // The guest's bytes are no newer for this, and a stale copy mustn't seem so. Only the owner and root may set it.
    let _ = File::open(node.image.path()).and_then(|image| image.set_modified(modified));
    Ok(())
}

/// Adds the disk's new bitmap, if that is needed and safe. Returns whether it has.
fn add_bitmap(disk: &Disk, order: &Order) -> bool {
    let Disk { node, new, .. } = disk;
    // An empty one is as good as new. Two jobs would otherwise touch a template in turns for ever.
    let is_needed = disk.trusted().is_none_or(|name| node.bytes_marked_in(name) != Some(0));
    if !is_needed || order.is_dry_run || !node.image.can_keep_bitmaps() || !is_ours_alone(&node.image.path())
    {
        return false;
    }
    disk.unused(order).for_each(|name| _ = change_bitmap(node, &["--remove"], name));
    let (fine, coarse) = (disk.granularity().to_string(), witness::COARSE_BYTES.to_string());
    change_bitmap(node, &["--add", "-g", &fine], &new.bitmap).is_ok()
        && change_bitmap(node, &["--add", "-g", &coarse, "--disable"], &witness::of(&new.bitmap)).is_ok()
}

fn stamp_of(files: &[PathBuf]) -> Result<String> {
    files.iter().map(|path| stamps::of_image(path)).collect()
}

pub struct Resting<'a> {
    order: &'a Order,
    scratch: &'a Scratch,
    /// It is started for the first disk.
    daemon: Option<(Daemon, Line)>,
    pub exports: Vec<Export>,
    pub origins: Origins,
    /// Each export's name in the snapshot, its files, and their stamp from before they were read.
    stamps: Vec<(String, Vec<PathBuf>, String)>,
}

impl<'a> Resting<'a> {
    pub fn new(order: &'a Order, scratch: &'a Scratch) -> Self {
        Self {
            order,
            scratch,
            daemon: None,
            exports: Vec::new(),
            origins: Origins::new(),
            stamps: Vec::new(),
        }
    }

    /// For a disk of a stopped guest.
    pub fn add(&mut self, domain: &Domain, defined: &DefinedDisk) -> Result<()> {
        self.export(domain, defined, &defined.target, Writers::AllMark, Qemu::daemon)
    }

    /// For one that a running guest will get. Until then, another guest may be running from it.
    pub fn add_for_next_start(&mut self, domain: &Domain, defined: &DefinedDisk, name: &str) -> Result<()> {
        let is_in_use = open_files::may_be_open(path_of(domain, &defined.layers[0])?.as_ref());
        let writers = if is_in_use { Writers::Several } else { Writers::AllMark };
        self.export(domain, defined, name, writers, |process| Qemu::with_id(process.into()))
    }

    pub fn check_unchanged(&self) -> Result<()> {
        for (_, files, before) in &self.stamps {
            ensure!(stamp_of(files)? == *before, Io, "{:?} changed while it was read", files[0]);
        }
        Ok(())
    }

    /// The names in the snapshot of those that [`Self::check_unchanged`] would fail for.
    pub fn changed(&self) -> Vec<String> {
        let changed =
            self.stamps.iter().filter(|(_, files, before)| stamp_of(files).ok().as_ref() != Some(before));
        changed.map(|(name, ..)| name.clone()).collect()
    }

    fn export(
        &mut self,
        domain: &Domain,
        defined: &DefinedDisk,
        name: &str,
        writers: Writers,
        qemu_of: fn(u32) -> Qemu,
    ) -> Result<()> {
        let (order, socket) = (self.order, self.scratch.socket(SERVER));
        let (daemon, line) = match &mut self.daemon {
            Some(started) => &*started,
            none => &*none.insert(start_daemon(self.scratch)?),
        };
        let look = || -> Result<Disk> {
            let node = open(domain, line, defined)?;
            Ok(Disk::new(name, node, writers, order, &qemu_of(daemon.0.id())))
        };
        let mut disk = look()?;
        self.origins.extend(disk.origin());
        let files = disk.node.image.files();
        ensure!(
            files.len() == 1 || !defined.is_chain_ended,
            Invalid,
            "the header of {} names {:?}, which its definition doesn't; it is saved only while its guest runs",
            defined.target,
            files[1]
        );
        let mut before = stamp_of(&files)?;
        // An image that is untouched since the parent isn't written to, and goes on with the parent's bitmap.
        if let Some(old) = disk.old.clone().filter(|old| old.stamp.as_ref() == Some(&before)) {
            (disk.new.bitmap, disk.new.witness, disk.new.stamp) = (old.bitmap, old.witness, old.stamp);
            self.exports.push(disk.export((line, &socket), &disk.node.node_name, Some(&[]))?);
        } else {
            // The daemon would go on looking for the list of bitmaps where it was.
            line.call("blockdev-del", json!({"node-name": disk.node.node_name}))?;
            let added = (!domain.definition.is_running && add_bitmap(&disk, order)).then_some(disk.new);
            // The daemon must read the image's tables and bitmaps after the stamp is taken.
            before = stamp_of(&files)?;
            disk = look()?;
            // A device's stamp counts no other machine's writes.
            disk.has_other_writers |= !files.iter().all(|path| path.is_file());
            // Where none was added the parent's bitmap goes on if it is empty. Otherwise one name would stand for two
            // states, and an image that went back to a copy from between them would seem unchanged.
            let empty = disk.trusted().filter(|name| disk.node.bytes_marked_in(name) == Some(0));
            if let Some(next) = added.or(empty.and(disk.old.clone())) {
                (disk.new.bitmap, disk.new.witness) = (next.bitmap, next.witness);
            }
            disk.new.stamp = (!disk.has_other_writers).then(|| before.clone());
            let changes = disk.trusted();
            let changes = changes.as_ref().map(std::slice::from_ref);
            self.exports.push(disk.export((line, &socket), &disk.node.node_name, changes)?);
        }
        // The backup itself finds out whether other writers have changed it.
        self.stamps.extend((writers != Writers::Several).then_some((disk.file_name, files, before)));
        Ok(())
    }
}

/// Returns how many there were.
pub fn drop_bitmaps(domain: &Domain, scratch: &Scratch) -> Result<usize> {
    ensure!(
        !domain.definition.is_running,
        Invalid,
        "QEMU has closed the paused guest's images; resume it first"
    );
    let ((_daemon, line), mut count) = (start_daemon(scratch)?, 0);
    for defined in &domain.definition.disks {
        let node = open(domain, &line, defined)?;
        line.call("blockdev-del", json!({"node-name": node.node_name}))?;
        let path = node.image.path();
        ensure!(
            node.bitmaps_of_cairn().next().is_none() || is_ours_alone(&path),
            Invalid,
            "another machine or program may be using {path:?}; run this where the guest is running. If it runs nowhere, \
             you can also run `qemu-img bitmap --remove` on that image for each of: {}",
            Vec::from_iter(node.bitmaps_of_cairn()).join(", ")
        );
        node.bitmaps_of_cairn().try_for_each(|name| change_bitmap(&node, &["--remove"], name))?;
        count += node.count_bitmaps_of_cairn();
    }
    Ok(count)
}
