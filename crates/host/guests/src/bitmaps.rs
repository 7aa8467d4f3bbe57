//! QEMU's dirty bitmaps, and when one may be trusted.
//!
//! Each backup adds a bitmap under a new name, just before its moment, and its snapshot notes that name. No bitmap is ever
//! cleared, and no name recurs. So the bitmap that the parent names marks at least all that was written since the parent's moment.

use std::path::Path;

use cairn_core::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    Order,
    image::Image,
    monitor::Monitor,
    open_files::Qemu,
    origin::Origin,
    tools::random,
    witness::{self, Witness},
};

const PREFIX: &str = "cairn-";
/// The disabled copy that an export shows.
const CHANGES: &str = "changes";
const FINEST_BYTES: u64 = 4096;
/// This keeps a bitmap within 64 MiB of QEMU's memory. Only a disk of more than 2 TiB gets a coarser one for it.
const MOST_BITS: u64 = 1 << 29;

/// The top of a disk's chain of images, as QEMU describes it.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Node {
    pub node_name: String,
    pub ro: bool,
    pub image: Image,
    #[serde(default)]
    dirty_bitmaps: Vec<Bitmap>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Bitmap {
    name: String,
    count: u64,
    recording: bool,
    busy: bool,
    inconsistent: bool,
}

/// What a snapshot keeps about a disk, for the next backup. One that can't be parsed counts as none.
#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    pub bitmap: String,
    #[serde(default)]
    pub witness: Witness,
    /// A digest of the size and the backing chain, which can change without marking anything.
    chain: String,
    /// A digest of the image file's timestamps, if the guest was stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<String>,
    /// The notes of 0.5.0 have none.
    #[serde(default)]
    pub origin: Option<Origin>,
}

/// Who may write to a disk.
#[derive(Clone, Copy, PartialEq)]
pub enum Writers {
    /// Only those who mark its bitmaps.
    AllMark,
    /// Other guests too, whose writes this QEMU doesn't see.
    Several,
    /// It is read-only for the guest, like a backing file.
    NotTheGuest,
}

pub struct Disk {
    /// Its file in the guest's folder of a snapshot.
    pub file_name: String,
    pub node: Node,
    /// The parent's note, if that is about the same chain.
    pub old: Option<Note>,
    pub new: Note,
    /// See [`crate::staging`].
    pub is_staged: bool,
    pub has_other_writers: bool,
}

impl Node {
    /// With their witnesses.
    pub fn bitmaps_of_cairn(&self) -> impl Iterator<Item = &str> {
        self.dirty_bitmaps.iter().map(|bitmap| &*bitmap.name).filter(|name| name.starts_with(PREFIX))
    }

    /// A bitmap and its witness count as one.
    pub fn count_bitmaps_of_cairn(&self) -> usize {
        self.bitmaps_of_cairn().filter(|name| witness::owner(name) == *name).count()
    }

    pub fn bytes_marked_in(&self, name: &str) -> Option<u64> {
        self.dirty_bitmaps.iter().find(|bitmap| bitmap.name == name).map(|bitmap| bitmap.count)
    }

    pub fn remove_bitmap(&self, monitor: &dyn Monitor, name: &str) -> Result<()> {
        monitor.call("block-dirty-bitmap-remove", json!({"node": self.node_name, "name": name})).map(drop)
    }
}

impl Disk {
    pub fn new(name: &str, node: Node, writers: Writers, order: &Order, qemu: &Qemu) -> Self {
        let (file_name, chain) = (format!("{name}.raw"), node.image.chain(writers, qemu));
        let old = order.notes.get(&file_name).and_then(|note| serde_json::from_str::<Note>(note).ok());
        let old = old.filter(|old| old.chain == chain && writers != Writers::Several);
        // The backup itself notices a cut that has lost data.
        let loses_data_at_cut =
            node.image.format == "qcow2" || qemu.find(&node.image.path()).is_some_and(|path| path.is_file());
        let witness = if loses_data_at_cut { Witness::Empty } else { Witness::MarksEnd };
        let origin = Some(Origin::of(&node, order, qemu));
        let new = Note { bitmap: prefix_of(order) + &random(), witness, chain, stamp: None, origin };
        Self { file_name, node, old, new, is_staged: false, has_other_writers: writers == Writers::Several }
    }

    /// Its entry among the guest's [`Origins`](crate::origin::Origins).
    pub fn origin(&self) -> Option<(String, Origin)> {
        Some((self.file_name.clone(), self.new.origin.clone()?))
    }

    pub fn granularity(&self) -> u64 {
        self.node.image.virtual_size.div_ceil(MOST_BITS).next_power_of_two().max(FINEST_BYTES)
    }

    /// The bitmap of all that was written since the parent's moment.
    pub fn trusted(&self) -> Option<&str> {
        let Note { bitmap: name, witness, .. } = self.old.as_ref()?;
        let is_sound = |it: &Bitmap| it.name == *name && it.recording && !it.inconsistent && !it.busy;
        let marked_in_witness = self.node.bytes_marked_in(&witness::of(name));
        let has_all_marks = match witness {
            Witness::None => false,
            Witness::Empty => marked_in_witness.is_some(),
            Witness::MarksEnd => marked_in_witness > Some(0),
        };
        (has_all_marks && self.node.dirty_bitmaps.iter().any(is_sound)).then_some(name)
    }

    /// The bitmaps that earlier backups of this series have left. Another series of the guest has its own.
    pub fn earlier(&self, order: &Order) -> impl Iterator<Item = &str> {
        let prefix = prefix_of(order);
        self.node.bitmaps_of_cairn().filter(move |name| name.starts_with(&prefix))
    }

    /// Those of them that this backup doesn't use.
    pub fn unused(&self, order: &Order) -> impl Iterator<Item = &str> {
        self.earlier(order).filter(|name| Some(witness::owner(name)) != self.trusted())
    }

    /// Those that no backup will use. One without a parent can't tell, since it may fail and the next have one.
    pub fn useless(&self, order: &Order) -> impl Iterator<Item = &str> {
        self.unused(order).filter(|_| !order.notes.is_empty())
    }

    /// The actions of a transaction that begin the new bitmap and its witness.
    pub fn add_bitmap(&self) -> [Value; 2] {
        let add = |name: &str, granularity: u64, is_disabled: bool| {
            json!({"type": "block-dirty-bitmap-add", "data": {
                "node": self.node.node_name, "name": name, "granularity": granularity, "disabled": is_disabled,
                "persistent": self.node.image.can_keep_bitmaps() && !self.node.ro,
            }})
        };
        let (name, fine) = (&self.new.bitmap, self.granularity());
        let of_witness = if self.new.witness == Witness::MarksEnd { fine } else { witness::COARSE_BYTES };
        [add(name, fine, false), add(&witness::of(name), of_witness, true)]
    }

    /// Exports the node `view`, which shows the disk at the moment. With `changes`, the export also has the union of those
    /// bitmaps. The copy lies on the view, and so goes when that does.
    pub fn export(
        &self,
        (monitor, socket): (&dyn Monitor, &Path),
        view: &str,
        changes: Option<&[&str]>,
    ) -> Result<crate::Export> {
        let name = format!("{PREFIX}{}", random());
        let mut export =
            json!({"type": "nbd", "id": name, "name": name, "node-name": view, "writable": self.is_staged});
        if let Some(bitmaps) = changes {
            let copy =
                json!({"node": view, "name": CHANGES, "granularity": self.granularity(), "disabled": true});
            // QEMU 7.2 crashes if it is asked to merge an empty list.
            let merges = bitmaps.iter().map(|name| {
                json!({"type": "block-dirty-bitmap-merge", "data": {
                    "node": view, "target": CHANGES, "bitmaps": [{"node": self.node.node_name, "name": name}],
                }})
            });
            let actions =
                std::iter::once(json!({"type": "block-dirty-bitmap-add", "data": copy})).chain(merges);
            monitor.call("transaction", json!({"actions": Vec::from_iter(actions)}))?;
            export["bitmaps"] = json!([CHANGES]);
        }
        monitor.call("block-export-add", export)?;
        Ok(crate::Export {
            file_name: self.file_name.clone(),
            socket: socket.into(),
            name,
            bitmap: changes.map(|_| CHANGES.into()),
            note: json!(self.new).to_string(),
            cluster_bytes: self.node.image.cluster_bytes(),
            is_staged: self.is_staged,
            may_change: self.has_other_writers,
            is_encrypted: self.node.image.is_encrypted(),
            internal_snapshots: self.node.image.snapshots.iter().map(|it| it.name.clone()).collect(),
        })
    }
}

fn prefix_of(order: &Order) -> String {
    format!("{PREFIX}{:016x}-", order.series)
}
