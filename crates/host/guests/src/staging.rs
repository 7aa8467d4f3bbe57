//! Shows a disk that QEMU's NBD server can't safely read, because it has an I/O thread. See `journal/io-threads.md`.
//!
//! The export is then of a sparse scratch file, the *stage*, which no I/O thread serves. The backup zeroes the blocks that it
//! wants there, and so marks them in a bitmap. A job of QEMU's copies what that marks from the view to the same file.

use std::{fs::File, os::fd::AsFd};

use cairn_core::{Result, ensure, error};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    monitor::{Monitor, add_node_on, node_names, nodes, query, wait_until},
    scratch::Scratch,
    tools::random,
};

/// Of the node that the job reads, before the name of its view. QEMU lets no job read the view itself, as it is another's target.
const SOURCE: &str = "cairn-of-";
/// Disks are read in turn, so one id will do. It lacks the prefix of the jobs that a release cancels.
const JOB: &str = "copy-for-cairn";
/// Of the node that the job writes to.
const COPY: &str = "cairn-copy-";
const SHOWN: &str = "cairn-stage-";
/// The bitmap of what is still to be copied. The export, the view and the source each have one.
const WANTED: &str = "wanted";
/// QEMU copies no less at a time.
const COPIED_BYTES: u64 = 64 << 10;

pub struct Stage {
    /// The node to export.
    pub shown: String,
    view: String,
    source: String,
    copy: String,
    file: File,
    disk_bytes: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Job {
    id: String,
    status: String,
    current_progress: u64,
    error: Option<String>,
}

impl Stage {
    pub fn add(monitor: &dyn Monitor, view: &str, disk_bytes: u64, scratch: &Scratch) -> Result<Self> {
        let (source, [copy, shown]) =
            (format!("{SOURCE}{view}"), [COPY, SHOWN].map(|it| format!("{it}{}", random())));
        let file = scratch.create_file(&shown)?;
        file.set_len(disk_bytes)?;
        // Without rules, this filter only passes reads on. Adding `raw` or another filter above an I/O thread crashes QEMU 7.2.
        let above_view = json!({"driver": "blkdebug", "node-name": source, "image": view, "read-only": true, "force-share": true});
        monitor.call("blockdev-add", above_view)?;
        for name in [&copy, &shown] {
            let node = json!({"driver": "raw", "node-name": name, "discard": "unmap"});
            add_node_on(monitor, file.as_fd(), node)?;
        }
        let add = |node: &str| {
            action(
                "block-dirty-bitmap-add",
                json!({"node": node, "name": WANTED, "granularity": COPIED_BYTES}),
            )
        };
        monitor.call("transaction", json!({"actions": [add(&source), add(&shown), add(view)]}))?;
        Ok(Self { shown, view: view.into(), source, copy, file, disk_bytes })
    }

    /// What was read from the stage counts only once this has passed [`Scratch::check_written`].
    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn empty(&self) -> Result<()> {
        Ok(self.file.set_len(0).and_then(|()| self.file.set_len(self.disk_bytes))?)
    }

    /// Empties the stage, and copies to it the `bytes` that the backup has zeroed since the last call.
    pub fn fill(&self, monitor: &dyn Monitor, scratch: &Scratch, bytes: u64) -> Result<()> {
        self.empty()?;
        monitor.call("block-dirty-bitmap-clear", json!({"node": self.view, "name": WANTED}))?;
        let copied_bytes = self.copy_marked(monitor, scratch, &self.shown)?;
        ensure!(
            copied_bytes >= bytes,
            Io,
            "QEMU left out some of the guest's disk from its copy in the scratch folder"
        );
        // The job looks at the view's map, and then at the live disk's. So it takes for zeros what the guest zeroes between
        // the two. Whatever the guest has overwritten meanwhile is now in the view itself, where nothing changes it.
        self.copy_marked(monitor, scratch, &self.view).map(drop)
    }

    /// Copies what the bitmap of that node marks, and clears it. Returns how many bytes that was.
    fn copy_marked(&self, monitor: &dyn Monitor, scratch: &Scratch, node: &str) -> Result<u64> {
        let Self { source, copy, disk_bytes, .. } = self;
        let bytes = marked_bytes(monitor, node)?;
        if bytes == 0 {
            return Ok(0);
        }
        // The job can't be stopped, and guests' own images may need the room that it would take.
        scratch.check_spare(bytes, *disk_bytes)?;
        let wanted = json!({"node": node, "name": WANTED});
        // A job that finalizes itself may do so in the middle of a pause of the guest, which crashes QEMU 7.2.
        let job = json!({
            "job-id": JOB, "device": source, "target": copy, "sync": "incremental", "bitmap": WANTED,
            "auto-finalize": false, "auto-dismiss": false,
        });
        let actions = [
            action(
                "block-dirty-bitmap-merge",
                json!({"node": source, "target": WANTED, "bitmaps": [wanted]}),
            ),
            action("block-dirty-bitmap-clear", wanted),
            action("blockdev-backup", job),
        ];
        monitor.call("transaction", json!({"actions": actions}))?;
        let job =
            wait_for_job(monitor)?.ok_or_else(|| error!(Io, "QEMU stopped copying the guest's disk"))?;
        match job.error {
            Some(reason) => {
                Err(error!(Io, "QEMU can't copy the guest's disk to the scratch folder: {reason}"))
            }
            None => Ok(job.current_progress),
        }
    }
}

fn marked_bytes(monitor: &dyn Monitor, node_name: &str) -> Result<u64> {
    let node = nodes(monitor)?.into_iter().find(|node| node.node_name == node_name);
    let bytes = node.and_then(|node| node.bytes_marked_in(WANTED));
    bytes.ok_or_else(|| error!(Io, "QEMU stopped holding the guest's disk"))
}

fn find_job(monitor: &dyn Monitor) -> Result<Option<Job>> {
    Ok(query::<Vec<Job>>(monitor, "query-jobs")?.into_iter().find(|job| job.id == JOB))
}

/// How far it has come, unless it is done, has failed or is gone.
fn progress(job: &Option<Job>) -> Option<u64> {
    job.as_ref()
        .filter(|job| !["pending", "concluded"].contains(&&*job.status))
        .map(|job| job.current_progress)
}

/// Removes the job once it has ended. It is never cancelled, as it would then finalize itself.
fn wait_for_job(monitor: &dyn Monitor) -> Result<Option<Job>> {
    let mut job = find_job(monitor)?;
    while let before @ Some(_) = progress(&job) {
        wait_until("QEMU to copy the guest's disk", || {
            job = find_job(monitor)?;
            Ok(progress(&job) != before)
        })?;
    }
    if let Some(job) = &job {
        if job.status == "pending" {
            monitor.call("job-finalize", json!({"id": JOB}))?;
        }
        monitor.call("job-dismiss", json!({"id": JOB}))?;
    }
    Ok(job)
}

fn action(kind: &str, data: Value) -> Value {
    json!({"type": kind, "data": data})
}

/// Removes whatever there is of any stage, around a `release` that ends the hold and the exports.
pub fn remove_around(monitor: &dyn Monitor, release: impl FnOnce() -> Result<()>) -> Result<()> {
    // Ending the hold during a copy can crash QEMU too. But the guest is released whatever becomes of the stages.
    let had_none = remove(monitor, false) == Ok(false);
    release()?;
    if had_none { Ok(()) } else { remove(monitor, true).map(drop) }
}

/// Returns whether there was any. Their exported nodes can go only once the guest `is_released`.
fn remove(monitor: &dyn Monitor, is_released: bool) -> Result<bool> {
    let mut names = node_names(monitor)?;
    names.retain(|name| [SOURCE, COPY, SHOWN].iter().any(|prefix| name.starts_with(prefix)));
    if names.is_empty() {
        return Ok(false);
    }
    wait_for_job(monitor)?;
    let delete = |name: &str| monitor.call("blockdev-del", json!({"node-name": name}));
    for name in names.iter().filter(|name| is_released || !name.starts_with(SHOWN)) {
        delete(name)?;
        // If libvirt's backup was ended first, it had to leave its view behind. QEMU refuses this while the view is in use.
        if let Some(view) = name.strip_prefix(SOURCE).and_then(|view| view.strip_suffix("-format")) {
            let _ = delete(&format!("{view}-format")).and_then(|_| delete(&format!("{view}-storage")));
        }
    }
    Ok(true)
}
