//! A disk's chain of images, as QEMU describes it.

use std::path::PathBuf;

use serde::Deserialize;
use serde_json::Value;

use crate::{
    bitmaps::Writers,
    monitor::parse_deep,
    open_files::Qemu,
    stamps,
    tools::{digest, random},
};

/// QEMU lists the image beneath one of these as if it were a backing file.
const FILTERS: [&str; 4] = ["compress", "copy-on-read", "preallocate", "throttle"];

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Image {
    filename: String,
    pub format: String,
    pub virtual_size: u64,
    cluster_size: Option<u64>,
    #[serde(default)]
    encrypted: bool,
    #[serde(default)]
    format_specific: Value,
    backing_image: Option<Box<Image>>,
    #[serde(default)]
    pub snapshots: Vec<InternalSnapshot>,
}

#[derive(Deserialize)]
pub struct InternalSnapshot {
    pub name: String,
}

impl Image {
    /// Where an image's header doesn't name its backing file as QEMU has opened it, QEMU describes the whole chain in JSON.
    pub fn path(&self) -> PathBuf {
        let described = self.filename.strip_prefix("json:").map(|it| parse_deep(it.as_bytes()));
        let mut layers = std::iter::successors(described.as_ref(), |layer| layer.get("file"));
        layers.find_map(|layer| layer["filename"].as_str()).unwrap_or(&self.filename).into()
    }

    /// Its path, and then those of the data file or the extents that its header names.
    pub fn files(&self) -> Vec<PathBuf> {
        let (path, details) = (self.path(), &self.format_specific["data"]);
        let extents = details["extents"].as_array().into_iter().flatten().map(|extent| &extent["filename"]);
        let others = extents.chain([&details["data-file"]]).filter_map(Value::as_str).map(PathBuf::from);
        std::iter::once(path.clone()).chain(others.filter(|other| *other != path)).collect()
    }

    /// A data file is made to be written without its image, which marks nothing. So there a bitmap must end with its QEMU.
    pub fn can_keep_bitmaps(&self) -> bool {
        let details = &self.format_specific["data"];
        // QEMU gives this field for every data file, even one that the header doesn't name.
        self.format == "qcow2" && details["compat"] != "0.10" && details["data-file-raw"].is_null()
    }

    /// What lies beneath it, if it is only a filter.
    pub fn take_filtered(&mut self) -> Option<Self> {
        self.backing_image.take_if(|_| FILTERS.contains(&&*self.format)).map(|image| *image)
    }

    /// Whether it or an image beneath it is.
    pub fn is_encrypted(&self) -> bool {
        std::iter::successors(Some(self), |it| it.backing_image.as_deref()).any(|it| it.encrypted)
    }

    pub fn cluster_bytes(&self) -> Option<u64> {
        self.cluster_size.filter(|_| self.format == "qcow2")
    }

    /// Nothing writes to a backing file while it is one, so a new timestamp there means other bytes.
    pub fn chain(&self, writers: Writers, qemu: &Qemu) -> String {
        let describe = |image: &Image| {
            (image.path(), image.format.clone(), image.virtual_size, image.stamp_as_base(qemu))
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

    /// An image that can't be stamped, such as one on the network, has changed.
    fn stamp_as_base(&self, qemu: &Qemu) -> String {
        let stamp = |path: PathBuf| qemu.find(&path).and_then(|found| stamps::of_base(&found));
        self.files().into_iter().map(|path| stamp(path).unwrap_or_else(random)).collect()
    }
}
