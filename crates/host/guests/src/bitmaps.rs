//! QEMU's dirty bitmaps, and when one may be trusted.
//!
//! Each backup adds a bitmap under a new name, just before its moment, and its snapshot notes that name. No bitmap is ever
//! cleared, and no name recurs. So the bitmap that the parent names marks at least all that was written since the parent's moment.

use std::path::{Path, PathBuf};

use cairn_core::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    Order,
    monitor::Monitor,
    stamps,
    tools::{digest, random},
};

const PREFIX: &str = "cairn-";
/// The disabled copy that an export shows.
const CHANGES: &str = "changes";
/// QEMU lists the image beneath one of these as if it were a backing file.
const FILTERS: [&str; 2] = ["copy-on-read", "throttle"];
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

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Image {
    filename: String,
    pub format: String,
    pub virtual_size: u64,
    cluster_size: Option<u64>,
    #[serde(default)]
    format_specific: Value,
    backing_image: Option<Box<Image>>,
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
    /// A digest of the size and the backing chain, which can change without marking anything.
    chain: String,
    /// A digest of the image file's timestamps, if the guest was stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<String>,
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
}

impl Image {
    /// Where an image's header doesn't name its backing file as QEMU has opened it, QEMU describes the whole chain in JSON.
    pub fn path(&self) -> PathBuf {
        let described =
            self.filename.strip_prefix("json:").and_then(|it| serde_json::from_str::<Value>(it).ok());
        let mut layers = std::iter::successors(described.as_ref(), |layer| layer.get("file"));
        layers.find_map(|layer| layer["filename"].as_str()).unwrap_or(&self.filename).into()
    }

    pub fn can_keep_bitmaps(&self) -> bool {
        self.format == "qcow2" && self.format_specific["data"]["compat"] != "0.10"
    }

    fn filtered(&self) -> Option<&Self> {
        self.backing_image.as_deref().filter(|_| FILTERS.contains(&&*self.format))
    }

    fn cluster_bytes(&self) -> Option<u64> {
        self.filtered().map_or(self.cluster_size.filter(|_| self.format == "qcow2"), Self::cluster_bytes)
    }

    /// Nothing writes to a backing file while it is one, so a new timestamp there means other bytes.
    fn chain(&self, writers: Writers, qemus_folder: &Path) -> String {
        if let Some(filtered) = self.filtered() {
            return filtered.chain(writers, qemus_folder);
        }
        let describe = |image: &Image| {
            let stamp = stamps::of_base(&qemus_folder.join(image.path()));
            (image.path(), image.format.clone(), image.virtual_size, stamp)
        };
        let first = if writers == Writers::NotTheGuest { Some(self) } else { self.backing_image.as_deref() };
        let below = std::iter::successors(first, |it| it.backing_image.as_deref());
        digest(&(
            self.path(),
            self.virtual_size,
            writers == Writers::Several,
            Vec::from_iter(below.map(describe)),
        ))
    }
}

impl Node {
    pub fn bitmaps_of_cairn(&self) -> impl Iterator<Item = &str> {
        self.dirty_bitmaps.iter().map(|bitmap| &*bitmap.name).filter(|name| name.starts_with(PREFIX))
    }

    pub fn bytes_marked_in(&self, name: &str) -> Option<u64> {
        self.dirty_bitmaps.iter().find(|bitmap| bitmap.name == name).map(|bitmap| bitmap.count)
    }

    pub fn remove_bitmap(&self, monitor: &dyn Monitor, name: &str) -> Result<()> {
        monitor.call("block-dirty-bitmap-remove", json!({"node": self.node_name, "name": name})).map(drop)
    }
}

impl Disk {
    pub fn new(name: &str, node: Node, writers: Writers, order: &Order, qemus_folder: &Path) -> Self {
        let (file_name, chain) = (format!("{name}.raw"), node.image.chain(writers, qemus_folder));
        let old = order.notes.get(&file_name).and_then(|note| serde_json::from_str::<Note>(note).ok());
        let old = old.filter(|old| old.chain == chain && writers != Writers::Several);
        Self {
            file_name,
            node,
            old,
            new: Note { bitmap: prefix_of(order) + &random(), chain, stamp: None },
            is_staged: false,
        }
    }

    pub fn granularity(&self) -> u64 {
        self.node.image.virtual_size.div_ceil(MOST_BITS).next_power_of_two().max(FINEST_BYTES)
    }

    /// The bitmap of all that was written since the parent's moment.
    pub fn trusted(&self) -> Option<&str> {
        let name = &self.old.as_ref()?.bitmap;
        let is_sound = |it: &Bitmap| it.name == *name && it.recording && !it.inconsistent && !it.busy;
        self.node.dirty_bitmaps.iter().any(is_sound).then_some(name)
    }

    /// The bitmaps that earlier backups of this series have left. Another series of the guest has its own.
    pub fn earlier(&self, order: &Order) -> impl Iterator<Item = &str> {
        let prefix = prefix_of(order);
        self.node.bitmaps_of_cairn().filter(move |name| name.starts_with(&prefix))
    }

    /// Those of them that no backup will use. One without a parent can't tell, since it may fail and the next have one.
    pub fn useless(&self, order: &Order) -> impl Iterator<Item = &str> {
        self.earlier(order).filter(|name| !order.notes.is_empty() && Some(*name) != self.trusted())
    }

    /// The action of a transaction that begins the new bitmap.
    pub fn add_bitmap(&self) -> Value {
        json!({"type": "block-dirty-bitmap-add", "data": {
            "node": self.node.node_name, "name": self.new.bitmap, "granularity": self.granularity(),
            "persistent": self.node.image.can_keep_bitmaps() && !self.node.ro,
        }})
    }

    /// Exports the node `view`, which shows the disk at the moment. With `changes`, the export also has the union of those
    /// bitmaps. The copy lies on the view, and so goes when that does.
    pub fn export(
        &self,
        monitor: &dyn Monitor,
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
            name,
            bitmap: changes.map(|_| CHANGES.into()),
            note: json!(self.new).to_string(),
            cluster_bytes: self.node.image.cluster_bytes(),
            is_staged: self.is_staged,
        })
    }
}

fn prefix_of(order: &Order) -> String {
    format!("{PREFIX}{:016x}-", order.series)
}
