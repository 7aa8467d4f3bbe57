//! Keeps a stale copy of a guest, and another guest with its UUID, out of its series. Either would expire the real snapshots.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use cairn_core::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Order,
    bitmaps::{Node, Note},
    open_files::Qemu,
    tools::digest,
};

/// Where a disk was saved from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    guest: String,
    member: Option<String>,
    /// A digest that no two guests with one UUID have at once. Any number may share a read-only disk.
    place: Option<String>,
    /// The mtime of its image. Only a file has one.
    written: Option<Duration>,
}

impl Origin {
    pub fn of(node: &Node, order: &Order, qemu: &Qemu) -> Self {
        let (path, member) = (node.image.path(), order.member.clone());
        let found = qemu.find(&path);
        let file = found.as_ref().and_then(|it| it.metadata().ok()).filter(|it| it.is_file());
        let place = match order.guest.address {
            Address::Libvirt { .. } => Some(digest(&member)),
            Address::Qmp { .. } if node.ro => None,
            Address::Qmp { .. } => {
                let real = found.and_then(|it| it.canonicalize().ok()).unwrap_or(path);
                Some(digest(&(&member, real.as_os_str())))
            }
        };
        let written = file.and_then(|it| it.modified().ok()?.duration_since(UNIX_EPOCH).ok());
        Self { guest: order.guest.name.clone(), member, place, written }
    }
}

/// By the names of the disks' files in a snapshot.
pub type Origins = BTreeMap<String, Origin>;

fn noted(notes: &BTreeMap<String, String>) -> Origins {
    let origin = |note| serde_json::from_str::<Note>(note).ok()?.origin;
    notes.iter().filter_map(|(name, note)| Some((name.clone(), origin(note)?))).collect()
}

/// A guest may get another name or other disks. With both at once, nothing tells it from a clone.
pub fn check_is_same_guest(order: &Order, own: &Origins) -> Result<()> {
    let saved = noted(&order.notes);
    let Some(Origin { guest: other, .. }) = saved.values().next() else { return Ok(()) };
    let is_known = |disk: &Origin| disk.place.is_some() && saved.values().any(|it| it.place == disk.place);
    ensure!(
        *other == order.guest.name || own.values().any(is_known),
        Invalid,
        "it has the UUID of the guest {other:?} but other disks, and the two would expire each other's snapshots; give it a \
         UUID or a job of its own. If it is that guest, back it up once with --force"
    );
    Ok(())
}

/// Refuses a stopped guest that may be a copy which was left behind when the guest moved to another member.
pub fn check_is_current(order: &Order, own: &Origins) -> Result<()> {
    let Some(here) = &order.member else { return Ok(()) };
    // A copy that keeps the time may round it.
    let is_no_older = |(own, saved): (Duration, Duration)| {
        own.as_millis() >= saved.as_millis() || own == Duration::from_secs(saved.as_secs())
    };
    // A forced backup has no notes.
    let beside = order.notes_beside_parent.iter().filter(|_| !order.notes.is_empty());
    for saved in beside.chain([&order.notes]).map(noted) {
        let there = saved.values().find_map(|it| it.member.as_ref());
        let Some(there) = there.filter(|there| *there != here) else { continue };
        let times = Vec::from_iter(
            own.iter().filter_map(|(name, disk)| Some(disk.written.zip(saved.get(name)?.written))),
        );
        ensure!(
            !times.is_empty() && times.iter().all(|both| both.is_some_and(is_no_older)),
            Invalid,
            "its disks here may be older than those that the machine {there:?} has saved; if it has moved there, undefine it \
             here. If this is the copy to keep, start it, or back it up once with --force"
        );
    }
    Ok(())
}
