//! One backup's RBD snapshots, from their making to the removal of those before them.

use std::{collections::BTreeMap, ops::Range, path::Path};

use cairn_core::{Context, Result, ensure, error};
use cairn_nbd::client::{ALIGNMENT_BYTES, Address, Client};
use serde_json::json;

use super::{
    RbdImage,
    record::{self, Record},
    tool::{Info, Rbd, both, side_by_side},
};
use crate::{
    Export, Order,
    bitmaps::{Disk, Note, prefix_of},
    keeper::Backup,
    monitor::{Monitor, PATIENCE, nodes},
    origin::{Origin, Origins},
    scratch::Scratch,
    tools::{digest, random},
};

const MARKS: &str = "marks";
/// NBD's lengths have 32 bits.
const LONGEST_MARK_BYTES: u64 = 1 << 30;

struct Source {
    file_name: String,
    rbd: Rbd,
    has_lock: bool,
    /// The parent's note, with the id that its RBD snapshot has now.
    old: Option<(Note, u64)>,
    /// The name of the snapshot that is read.
    new: String,
    /// The ids of the snapshots that the backup rests on.
    relied_on: Vec<u64>,
}

pub struct Snapshots<'a> {
    order: &'a Order,
    scratch: &'a Scratch,
    sources: Vec<Source>,
    record: Record,
}

/// All that must be as it was for the difference from a snapshot to have every change. Without a lock it never recurs.
fn chain(info: &Info, snapshot_id: u64) -> String {
    if info.has_lock() { digest(&(&info.id, snapshot_id, info.size, info.parent())) } else { random() }
}

impl<'a> Snapshots<'a> {
    /// It fails if an image can't be reached, and changes nothing.
    pub fn find(images: BTreeMap<String, RbdImage>, order: &'a Order, scratch: &'a Scratch) -> Result<Self> {
        let found = side_by_side(images, |(disk, image)| {
            let (file_name, mut rbd) = (format!("{disk}.raw"), Rbd::of_guest(image, &order.guest.address));
            let (own, info) = both(|| rbd.snapshots(), || rbd.info());
            let (mut own, info) = (own?, info?);
            let has_lock = info.has_lock();
            rbd.image.id = Some(info.id);
            own.retain(|it| it.name.starts_with(&prefix_of(order)) && record::is_cairns(&it.name));
            let note = order.notes.get(&file_name).and_then(|note| serde_json::from_str::<Note>(note).ok());
            let old =
                note.and_then(|note| own.iter().find(|it| it.name == note.bitmap).map(|it| (note, it.id)));
            Ok((Source { file_name, rbd, has_lock, old, new: String::new(), relied_on: Vec::new() }, own))
        })?;
        let mut record = Record::of_job(order);
        record.add(
            found.iter().flat_map(|(source, own)| own.iter().map(|it| (&source.rbd.image, &*it.name))),
        )?;
        Ok(Self { order, scratch, sources: found.into_iter().map(|(source, _)| source).collect(), record })
    }

    pub fn count(&self) -> usize {
        self.sources.len()
    }

    /// Fails if an image's differences can't be trusted.
    pub fn check_has_locks(&self) -> Result<()> {
        let Some(Source { rbd, .. }) = self.sources.iter().find(|source| !source.has_lock) else {
            return Ok(());
        };
        Err(error!(
            Invalid,
            "Ceph may miss writes to {}; run `rbd feature enable {} exclusive-lock`",
            rbd.image,
            rbd.image.path()
        ))
    }

    /// Tells the backup why an image is always read whole.
    pub fn remark_on_locks(&self, backup: &mut Backup) {
        if !self.order.is_dry_run {
            self.check_has_locks()
                .context(|| "it is read whole")
                .unwrap_or_else(|cause| backup.remark(cause));
        }
    }

    pub fn follows_parent(&self) -> bool {
        self.sources.iter().all(|source| source.old.is_some())
    }

    /// Returns whether [`Self::take`] must follow. A late spot check reads the parent's own snapshots, and leaves the guest alone.
    pub fn prepare(&mut self) -> bool {
        if self.order.is_check && self.follows_parent() {
            self.sources
                .iter_mut()
                .for_each(|it| it.new.extend(it.old.iter().map(|(note, _)| &*note.bitmap)));
            return false;
        }
        // A backup without a parent can't tell which are of use, since it may fail and the next have one.
        if !self.order.notes.is_empty() && !self.order.is_dry_run {
            let is_parents =
                |name: &str| self.sources.iter().flat_map(|it| &it.old).any(|(note, _)| note.bitmap == name);
            // The removal after the commit reports what is left.
            let _ = self.record.remove(|name| !is_parents(name));
        }
        !self.sources.is_empty()
    }

    /// Makes a new snapshot of each image. Those of an earlier call go with the parent's.
    pub fn take(&mut self) -> Result<()> {
        self.sources.iter_mut().for_each(|source| source.new = record::new_name(self.order));
        let new = || self.sources.iter().map(|source| (&source.rbd.image, &*source.new));
        self.record.add(new())?;
        Record::of_unconfirmed(self.order, self.scratch).add(new())?;
        side_by_side(&self.sources, |source| source.rbd.add_snapshot(&source.new)).map(drop)
    }

    /// The same for images that nothing can pause. It fails if a program may be writing to one.
    pub fn take_at_rest(&mut self) -> Result<()> {
        self.check_is_at_rest(false)?;
        self.take()?;
        self.check_is_at_rest(true)
    }

    /// Whoever has written to an image since it opened that has its lock. But a dead client keeps it until a snapshot `is_taken`.
    fn check_is_at_rest(&self, is_taken: bool) -> Result<()> {
        let check = |Source { rbd, has_lock, .. }: &Source| {
            let is_in_use = if *has_lock { is_taken && rbd.is_locked()? } else { rbd.is_open()? };
            ensure!(
                !is_in_use,
                Io,
                "a program may be writing to {}, so the guest's disks can't be saved at one moment; back the guest up where it runs",
                rbd.image
            );
            Ok(())
        };
        side_by_side(&self.sources, check).map(drop)
    }

    /// Has a storage daemon export each snapshot at `socket`, with its difference from the parent's as the bitmap.
    pub fn export(
        &mut self,
        daemon: &dyn Monitor,
        socket: &Path,
        is_stopped: bool,
    ) -> Result<(Vec<Export>, Origins)> {
        let order = self.order;
        let exported = side_by_side(&mut self.sources, |source| {
            let (Source { rbd, old, new, .. }, view) = (&*source, format!("rbd-{}", random()));
            let find_changes = || match old {
                Some((note, _)) if note.bitmap != *new => rbd.changes(&note.bitmap, new),
                _ => Ok(Vec::new()),
            };
            let ((listed, info), (opened, changes)) = both(
                || both(|| rbd.snapshots(), || rbd.info_at(new)),
                || both(|| source.open(daemon, &view), find_changes),
            );
            let id = listed?.iter().find(|it| it.name == *new).ok_or_else(|| removed(source))?.id;
            let info = info?;
            opened.context(|| {
                format!(
                    "QEMU can't open {}; check Ceph's health, and that qemu-block-extra is installed",
                    rbd.image
                )
            })?;
            let old_id = old.as_ref().filter(|(note, id)| note.chain == chain(&info, *id)).map(|(_, id)| *id);
            let changes = old_id.map(|_| changes).transpose()?;
            source.relied_on = [id].into_iter().chain(old_id).collect();
            let origin = Origin::on_ceph(order, &info.id, is_stopped);
            let note = Note::of_rbd_snapshot(source.new.clone(), chain(&info, id), origin.clone());
            let export = source.export((daemon, socket), &view, (note, info.size), changes)?;
            Ok((export, (source.file_name.clone(), origin)))
        })?;
        Ok(exported.into_iter().unzip())
    }

    /// Follows the last read. A snapshot that is being removed reads as zeros, and its difference lacks changes.
    pub fn confirm(mut self, backup: &mut Backup) -> Result<()> {
        side_by_side(&self.sources, |source| {
            let listed = source.rbd.snapshots()?;
            let is_there = |id: &u64| listed.iter().any(|it| it.id == *id);
            if source.relied_on.iter().all(is_there) { Ok(()) } else { Err(removed(source)) }
        })?;
        if self.order.is_dry_run {
            backup.confirm();
            return Ok(());
        }
        let is_new = |name: &str| self.sources.iter().any(|source| source.new == name);
        // A backup that says nothing more may still have committed, so then both snapshots stay until the next one.
        Record::of_unconfirmed(self.order, self.scratch).forget(|_, name| is_new(name))?;
        if backup.confirm()
            && let Err(cause) = self.record.remove(|name| !is_new(name))
        {
            backup.remark(cause);
        }
        Ok(())
    }
}

fn removed(source: &Source) -> cairn_core::Error {
    error!(Io, "Cairn's snapshot of {} was removed during the backup", source.rbd.image)
}

impl Source {
    /// Adds the node `view` for the snapshot that is read.
    fn open(&self, daemon: &dyn Monitor, view: &str) -> Result<()> {
        let mut options = self.rbd.image.node(&self.new);
        options["node-name"] = json!(view);
        if let Some(key) = &self.rbd.key {
            daemon.call(
                "object-add",
                json!({"qom-type": "secret", "id": view, "format": "base64", "data": key}),
            )?;
            options["key-secret"] = json!(view);
        }
        daemon.call("blockdev-add", options).map(drop)
    }

    fn export(
        &self,
        (daemon, socket): (&dyn Monitor, &Path),
        view: &str,
        (new, bytes): (Note, u64),
        changes: Option<Vec<Range<u64>>>,
    ) -> Result<Export> {
        let blank = format!("blank-{}", random());
        // QEMU marks a bitmap only for writes, so the changes are written to a disk that stores nothing.
        daemon.call("blockdev-add", json!({"driver": "null-co", "node-name": blank, "size": bytes}))?;
        let node = nodes(daemon)?.into_iter().find(|node| node.node_name == blank);
        let (node, file_name) = (
            node.ok_or_else(|| error!(Io, "QEMU doesn't list a disk that it has added"))?,
            self.file_name.clone(),
        );
        let disk =
            Disk { file_name, node, old: None, new, is_staged: false, has_other_writers: !self.has_lock };
        let Some(changes) = changes else { return disk.export(daemon, view, None) };
        daemon.call(
            "block-dirty-bitmap-add",
            json!({"node": blank, "name": MARKS, "granularity": disk.granularity()}),
        )?;
        daemon.call(
            "block-export-add",
            json!({"type": "nbd", "id": blank, "node-name": blank, "writable": true}),
        )?;
        let block = u64::from(ALIGNMENT_BYTES);
        let marks = changes.iter().flat_map(|change| {
            let end = change.end.next_multiple_of(block).min(bytes.next_multiple_of(512));
            let starts = (change.start / block * block..end).step_by(LONGEST_MARK_BYTES as usize);
            starts.map(move |start| start..end.min(start + LONGEST_MARK_BYTES))
        });
        Client::connect(&Address::unix(socket, &blank), &[], PATIENCE)?.zero(&Vec::from_iter(marks))?;
        disk.export(daemon, view, Some(&[MARKS]))
    }
}
