//! Disks that are images of Ceph's RBD. An RBD snapshot holds each, and its difference from the parent's serves as the bitmap.
//! That survives a restart of the guest, and needs no scratch space. See `journal/ceph.md`.
//!
//! No snapshot's name recurs, and a difference is trusted only from the very snapshot that the parent has read, of the same
//! image with the same size and the same parent image (rule 51). What was read counts only if both still exist afterwards.

mod draft;
mod image;
mod moment;
mod record;
mod snapshots;
mod tool;

use std::collections::BTreeMap;

use cairn_core::{Context, Result, ensure};

pub use self::{
    draft::Draft,
    image::RbdImage,
    record::{Roll, drop_departed},
};
pub(crate) use self::{moment::resume, record::remove_unconfirmed, snapshots::Snapshots};
use self::{record::Record, tool::Rbd};
use crate::{
    Address, Guest, Moment, Order, Unreadable, agent, bitmaps,
    keeper::{Backup, Files},
    migration, origin,
    running::{self, Machine},
    scratch::Scratch,
    stopped,
};

/// The name of the one disk of a guest that is only an image.
const ONLY_DISK: &str = "disk";

/// By the names of the disks.
pub type Images = BTreeMap<String, RbdImage>;

/// Each image whose name fits the `pattern`, as a guest. One star stands for any text.
pub(crate) fn guests(pattern: &RbdImage) -> Result<Vec<Guest>> {
    let fits = |name: &String| match pattern.name.split_once('*') {
        Some((start, end)) => name.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => *name == pattern.name,
    };
    let guest = |name: String| {
        Guest::new(name.clone(), Address::Rbd { disks: [(ONLY_DISK.into(), pattern.sibling(name))].into() })
    };
    let names = Rbd::new(pattern.clone()).siblings()?.into_iter();
    Ok(names.filter(|name| fits(name) && !name.contains(draft::DRAFT)).map(guest).collect())
}

/// A lone image goes by its id, so a later one of its name inherits nothing. Several have only the name that they are given.
pub(crate) fn identity(disks: &Images) -> Result<Option<String>> {
    let only = disks.values().next().filter(|_| disks.len() == 1);
    only.map(|image| Ok(format!("rbd {}", Rbd::new(image.clone()).info()?.id))).transpose()
}

/// Keeps a running guest by snapshots if all its disks are on Ceph, and otherwise through its QEMU.
pub(crate) fn keep_running(
    machine: &dyn Machine,
    order: &Order,
    scratch: &Scratch,
    backup: &mut Backup,
) -> Result<()> {
    let found = machine.images_if_all_on_ceph(&order.skipped_disks).map(|images| {
        let found = Snapshots::find(images, order, scratch)?;
        found.check_has_locks().map(|()| found)
    });
    let mut snapshots = match found {
        Some(Ok(snapshots)) => snapshots,
        other => {
            let trouble = match other {
                _ if order.is_dry_run => Ok(()),
                Some(unreached) => unreached
                    .map(drop)
                    .context(|| "it is read through its QEMU, and so in full after a restart"),
                None => Record::of_job(order).remove(|_| true),
            };
            trouble.unwrap_or_else(|cause| backup.remark(cause));
            return running::keep(machine, order, scratch, backup);
        }
    };
    migration::ensure_settled(machine)?;
    let (files, mut unreadable) = machine.files(&order.skipped_disks)?;
    unreadable.extend(order.without_skipped(machine.unreadable()?));
    if !snapshots.follows_parent() && !order.is_dry_run {
        for node in machine.disks(&order.skipped_disks)?.values().map(|drive| &drive.node) {
            let own = node.bitmaps_of_cairn().filter(|name| name.starts_with(&bitmaps::prefix_of(order)));
            own.for_each(|name| _ = node.remove_bitmap(machine, name));
        }
    }
    let frozen =
        if snapshots.prepare() { moment::take(machine, &mut snapshots, order, scratch)? } else { Ok(false) };
    let thaw_again = || agent::thaw(machine, scratch).is_ok();
    running::repeating(running::THAW_AGAIN_EVERY, thaw_again, || {
        show(snapshots, (files, unreadable, frozen), order, scratch, backup)
    })?
}

/// Keeps images that no hypervisor speaks for.
pub(crate) fn keep_alone(
    mut disks: Images,
    order: &Order,
    scratch: &Scratch,
    backup: &mut Backup,
) -> Result<()> {
    disks.retain(|name, _| !order.skipped_disks.contains(name));
    ensure!(!disks.is_empty(), Invalid, "the guest has no disk");
    let mut snapshots = Snapshots::find(disks, order, scratch)?;
    snapshots.remark_on_locks(backup);
    if snapshots.prepare() {
        if snapshots.count() > 1 { snapshots.take_at_rest() } else { snapshots.take() }?;
    }
    show(snapshots, (Files::new(), Vec::new(), Ok(false)), order, scratch, backup)
}

fn show(
    mut snapshots: Snapshots,
    (files, unreadable, frozen): (Files, Vec<Unreadable>, Result<bool>),
    order: &Order,
    scratch: &Scratch,
    backup: &mut Backup,
) -> Result<()> {
    let ((daemon, line), socket) = (stopped::start_daemon(scratch)?, scratch.socket(stopped::SERVER));
    let (exports, origins) = snapshots.export(&line, &socket, false)?;
    origin::check_is_same_guest(order, &origins)?;
    let site = origin::site(order, &origins);
    let moment = Moment { socket, exports, files, unreadable, frozen, site, is_stopped: false };
    if !backup.read(&moment, |_, _| unreachable!("none of these disks is staged"))? {
        return Ok(());
    }
    drop(daemon);
    snapshots.confirm(backup)
}

/// Removes the snapshots of all of Cairn's series from the images, and returns how many there were.
pub(crate) fn drop_snapshots(images: Images, guest: &Guest) -> Result<usize> {
    images.into_values().try_fold(0, |count, image| {
        let rbd = Rbd::of_guest(image, &guest.address);
        let mut own = rbd.snapshots()?;
        own.retain(|snapshot| record::is_cairns(&snapshot.name));
        own.iter().try_for_each(|snapshot| rbd.remove_snapshot(&snapshot.name)).map(|()| count + own.len())
    })
}
