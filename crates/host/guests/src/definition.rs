//! Reads libvirt's description of a guest.

use cairn_core::{Result, error};
use roxmltree::{Document, Node};

use crate::direct::AGENT_PORT;

pub struct Definition {
    pub is_running: bool,
    pub has_agent: bool,
    pub has_io_threads: bool,
    /// The file with the variables of its UEFI firmware.
    pub nvram: Option<String>,
    /// Without CD-ROMs and floppies.
    pub disks: Vec<DefinedDisk>,
}

pub struct DefinedDisk {
    pub target: String,
    /// The id of its device in a running QEMU.
    pub alias: String,
    /// From the top down, as far as the definition gives them. The last one's header names any others.
    pub layers: Vec<Layer>,
}

pub struct Layer {
    pub format: String,
    pub place: Place,
}

pub enum Place {
    Path(String),
    Volume {
        pool: String,
        name: String,
    },
    /// It takes libvirt to open it: it is on the network, encrypted, or a part of a file.
    Other,
}

pub fn parse_xml(xml: &str) -> Result<Document<'_>> {
    Document::parse(xml).map_err(|cause| error!(Io, "libvirt's XML makes no sense: {cause}"))
}

fn child<'a, 'x>(node: Node<'a, 'x>, name: &str) -> Option<Node<'a, 'x>> {
    node.children().find(|child| child.has_tag_name(name))
}

/// An attribute of the first child of that name.
pub fn attribute<'a>(node: Node<'a, '_>, name: &str, attribute: &str) -> Option<&'a str> {
    child(node, name)?.attribute(attribute)
}

impl Definition {
    pub fn parse(xml: &str) -> Result<Self> {
        let document = parse_xml(xml)?;
        let root = document.root_element();
        let devices = || child(root, "devices").into_iter().flat_map(|all| all.children());
        let is_agent = |device| {
            attribute(device, "target", "name") == Some(AGENT_PORT)
                && attribute(device, "target", "state") == Some("connected")
        };
        let is_disk = |device: &Node| {
            device.has_tag_name("disk") && !matches!(device.attribute("device"), Some("cdrom" | "floppy"))
        };
        let nvram = child(root, "os").and_then(|os| child(os, "nvram"));
        let nvram = nvram.and_then(|it| attribute(it, "source", "file").or(it.text()));
        Ok(Self {
            is_running: root.has_attribute("id"),
            has_agent: devices().any(is_agent),
            has_io_threads: root.children().any(|child| child.has_tag_name("iothreads")),
            nvram: nvram.filter(|path| path.starts_with('/')).map(String::from),
            disks: devices().filter(is_disk).map(disk).collect(),
        })
    }
}

fn disk(disk: Node) -> DefinedDisk {
    let layers = std::iter::successors(Some(disk), |above| {
        child(*above, "backingStore").filter(|below| below.has_attribute("type"))
    });
    DefinedDisk {
        target: attribute(disk, "target", "dev").unwrap_or_default().into(),
        alias: attribute(disk, "alias", "name").unwrap_or_default().into(),
        layers: layers.map(layer).collect(),
    }
}

fn layer(layer: Node) -> Layer {
    let source = |name| attribute(layer, "source", name).map(String::from);
    let is_plain = !layer.descendants().any(|it| it.has_tag_name("encryption") || it.has_tag_name("slices"));
    let place = match (source("file").or(source("dev")), source("pool").zip(source("volume"))) {
        (Some(path), _) if is_plain => Place::Path(path),
        (_, Some((pool, name))) if is_plain => Place::Volume { pool, name },
        _ => Place::Other,
    };
    // A format is never probed, since a guest can write any header to a raw disk.
    let format = attribute(layer, "driver", "type").or(attribute(layer, "format", "type")).unwrap_or("raw");
    Layer { format: format.into(), place }
}
