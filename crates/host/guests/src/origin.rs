//! Keeps a stale copy of a guest, and another guest with its UUID, out of its series. Either would expire the real snapshots.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use cairn_core::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Order,
    bitmaps::{Node, Note},
    open_files::Qemu,
    tools::digest,
};

/// What a snapshot of the guest's series says of itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    pub machine: String,
    pub began: SystemTime,
    /// By the names of the disks' files.
    pub notes: BTreeMap<String, String>,
}

impl Saved {
    pub fn is_of_stopped_guest(&self) -> bool {
        noted(&self.notes).values().any(|origin| origin.is_stopped)
    }

    /// Release 0.5.0 noted none. A file that was written after its backup began is newer than what it saved.
    fn origins(&self) -> Origins {
        let (member, written) = (Some(self.machine.clone()), self.began.duration_since(UNIX_EPOCH).ok());
        let unnoted = Origin { member, written, ..Origin::default() };
        self.notes.keys().map(|name| (name.clone(), unnoted.clone())).chain(noted(&self.notes)).collect()
    }
}

/// Where a disk was saved from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Origin {
    guest: String,
    member: Option<String>,
    /// A digest that no two guests with one UUID have at once. Any number may share a read-only disk.
    place: Option<String>,
    /// The mtime of its image. Only a file has one.
    written: Option<Duration>,
    #[serde(default)]
    is_stopped: bool,
    /// A digest of its image's path. The notes of 0.7.0 have none.
    #[serde(default)]
    image: Option<String>,
}

impl Origin {
    pub fn of(node: &Node, order: &Order, qemu: &Qemu) -> Self {
        let (path, member) = (node.image.path(), order.member.clone());
        let (found, image) = (qemu.find(&path), Some(digest(&path.as_os_str())));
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
        Self { guest: order.guest.name.clone(), member, place, written, is_stopped: qemu.is_daemon, image }
    }
}

/// A digest of where the guest was found, which no two guests have at once.
pub fn site(order: &Order, own: &Origins) -> String {
    let address = match &order.guest.address {
        Address::Libvirt { uri } => digest(uri),
        Address::Qmp { socket } => digest(&socket.as_os_str()),
    };
    let places = BTreeSet::from_iter(own.values().filter_map(|disk| disk.place.as_ref()));
    digest(&(&order.member, address, places))
}

/// By the names of the disks' files in a snapshot.
pub type Origins = BTreeMap<String, Origin>;

fn origin_in(note: &str) -> Option<Origin> {
    serde_json::from_str::<Note>(note).ok()?.origin
}

fn noted(notes: &BTreeMap<String, String>) -> Origins {
    notes.iter().filter_map(|(name, note)| Some((name.clone(), origin_in(note)?))).collect()
}

/// What tells the image that the disk with this note was read from.
pub fn image_in(note: &str) -> Option<String> {
    origin_in(note)?.image
}

/// Those of the parent, and of the snapshots beside it. A forced backup has no notes, and heeds none.
fn latest(order: &Order) -> impl Iterator<Item = Origins> {
    let recent = order.recent.iter().filter(|_| !order.notes.is_empty());
    recent.map(Saved::origins).chain([noted(&order.notes)])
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
    for saved in latest(order) {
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

#[test]
fn a_copy_must_be_newer_than_a_backup_that_another_member_made_with_0_5_0() {
    let notes = BTreeMap::from([("vda.raw".into(), r#"{"bitmap":"cairn-1","chain":"2"}"#.into())]);
    let passes = |member: &str, written_second| {
        let began = UNIX_EPOCH + Duration::from_secs(100);
        let order = Order {
            guest: crate::Guest::new("g".into(), Address::Libvirt { uri: None }),
            scratch: "/".into(),
            series: 0,
            member: Some(member.into()),
            notes: notes.clone(),
            recent: vec![Saved { machine: "new".into(), began, notes: notes.clone() }],
            skipped_disks: Vec::new(),
            freezes: false,
            is_dry_run: false,
        };
        let own = Origin { written: Some(Duration::from_secs(written_second)), ..Origin::default() };
        check_is_current(&order, &[("vda.raw".into(), own)].into()).is_ok()
    };
    assert_eq!([passes("old", 99), passes("old", 101), passes("new", 99)], [false, true, true]);
}
