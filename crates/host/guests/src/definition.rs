//! Reads libvirt's description of a guest.

use cairn_core::{Result, error};
use roxmltree::{Document, Node};
use serde_json::Value;

use crate::{direct::AGENT_PORT, stores::Unreadable};

pub struct Definition {
    pub is_running: bool,
    pub has_agent: bool,
    pub has_io_threads: bool,
    /// The variables of its UEFI firmware.
    pub nvram: Option<Place>,
    /// Without CD-ROMs and floppies.
    pub disks: Vec<DefinedDisk>,
    /// With those of CD-ROMs and floppies.
    pub disk_aliases: Vec<String>,
    /// What holds data besides the disks, under the names that it has while the guest runs.
    pub other_stores: Vec<Unreadable>,
}

pub struct DefinedDisk {
    pub target: String,
    /// The id of its device in a running QEMU.
    pub alias: String,
    /// From the top down, as far as the definition gives them.
    pub layers: Vec<Layer>,
    /// Whether the definition says that there are no others, whatever the last one's header names.
    pub is_chain_ended: bool,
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
        let nvram = nvram.and_then(|it| match child(it, "source") {
            Some(_) => Some(layer(it).place),
            None => it.text().filter(|path| path.starts_with('/')).map(|path| Place::Path(path.into())),
        });
        let drives = devices().filter(|device| device.has_tag_name("disk"));
        Ok(Self {
            is_running: root.has_attribute("id"),
            has_agent: devices().any(is_agent),
            has_io_threads: root.children().any(|child| child.has_tag_name("iothreads")),
            nvram,
            disks: devices().filter(is_disk).map(disk).collect(),
            disk_aliases: drives
                .filter_map(|drive| Some(attribute(drive, "alias", "name")?.into()))
                .collect(),
            other_stores: other_devices(devices()).chain(stores_in_options(root)).collect(),
        })
    }

    pub fn unreadable_nvram(&self) -> Option<Unreadable> {
        let kind = "a store of UEFI variables that is encrypted or on the network".into();
        (!matches!(self.nvram.as_ref()?, Place::Path(_))).then(|| Unreadable { name: "nvram".into(), kind })
    }
}

/// Persistent memory and SCSI devices of the hypervisor. A stopped guest's have no alias yet, unless its owner chose one.
fn other_devices<'a, 'x: 'a>(
    devices: impl Iterator<Item = Node<'a, 'x>>,
) -> impl Iterator<Item = Unreadable> {
    devices.filter_map(|device| {
        let (tag, model) = (device.tag_name().name(), device.attribute("model").unwrap_or_default());
        let is_alike =
            |it: &Node| it.has_tag_name(tag) && (tag != "memory" || it.attribute("model") == Some(model));
        let index = device.prev_siblings().skip(1).filter(is_alike).count().to_string();
        let number = attribute(device, "address", "slot").filter(|_| model == "nvdimm").unwrap_or(&index);
        let alias =
            |kind: &str| attribute(device, "alias", "name").map_or(format!("{kind}{number}"), Into::into);
        match (tag, device.attribute("type")) {
            ("memory", _) => Unreadable::device(model, Some(&alias(&model.replace('-', "")))),
            ("hostdev", Some("scsi" | "scsi_host")) => {
                Some(Unreadable::beside_libvirts_disks(&alias("hostdev")))
            }
            _ => None,
        }
    })
}

/// Those among the options that libvirt passes on to QEMU unread.
fn stores_in_options(root: Node) -> Vec<Unreadable> {
    let options = root.children().filter(|it| it.has_tag_name("commandline")).flat_map(|all| all.children());
    let words =
        Vec::from_iter(options.filter(|it| it.has_tag_name("arg")).filter_map(|it| it.attribute("value")));
    let store = |pair: &[&str]| {
        let json = serde_json::from_str::<Value>(pair[1]).unwrap_or_default();
        let get = |key: &str| {
            let plain = || pair[1].split(',').find_map(|part| part.strip_prefix(key)?.strip_prefix('='));
            json[key].as_str().or_else(plain)
        };
        match pair[0].strip_prefix('-')?.trim_start_matches('-') {
            "device" => match (get("driver").or(pair[1].split(',').next())?, get("drive")) {
                ("ide-cd" | "scsi-cd", _) => None,
                (_, Some(drive)) => Some(Unreadable::beside_libvirts_disks(drive)),
                (kind, None) => Unreadable::device(kind, get("id")),
            },
            "drive" if get("if") != Some("none") && get("media") != Some("cdrom") => {
                Some(Unreadable::beside_libvirts_disks(get("id").unwrap_or("drive")))
            }
            option @ ("hda" | "hdb" | "hdc" | "hdd" | "sd") => {
                Some(Unreadable::beside_libvirts_disks(option))
            }
            _ => None,
        }
    };
    words.windows(2).filter_map(store).collect()
}

fn disk(disk: Node) -> DefinedDisk {
    let layers = std::iter::successors(Some(disk), |above| {
        child(*above, "backingStore").filter(|below| below.has_attribute("type"))
    });
    DefinedDisk {
        target: attribute(disk, "target", "dev").unwrap_or_default().into(),
        alias: attribute(disk, "alias", "name").unwrap_or_default().into(),
        is_chain_ended: layers.clone().last().is_some_and(|last| child(last, "backingStore").is_some()),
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

#[test]
fn each_store_that_is_no_disk_is_found() {
    let definition = Definition::parse(
        r#"<domain xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>
        <os><nvram type='network'> <source protocol='nbd'/></nvram></os>
        <devices>
          <memory model='dimm'/><memory model='nvdimm'><address slot='1'/></memory><memory model='virtio-pmem'/>
          <hostdev type='usb'/><hostdev type='scsi'/>
        </devices>
        <q:commandline>
          <q:arg value='-drive'/><q:arg value='file=/a,if=none,id=fast'/><q:arg value='-device'/><q:arg value='nvme,drive=fast'/>
          <q:arg value='-drive'/><q:arg value='file=/b,media=cdrom'/><q:arg value='-device'/><q:arg value='e1000'/>
          <q:arg value='-device'/><q:arg value='{"driver": "vhost-user-blk-pci", "id": "far"}'/>
        </q:commandline></domain>"#,
    )
    .unwrap();
    let stores = definition.unreadable_nvram().into_iter().chain(definition.other_stores);
    let names = ["nvram", "nvdimm1", "virtiopmem0", "hostdev1", "fast", "far"];
    assert_eq!(Vec::from_iter(stores.map(|store| store.name)), names);
}
