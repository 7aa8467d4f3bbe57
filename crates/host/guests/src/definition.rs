//! Reads libvirt's description of a guest.

use cairn_core::{Result, error};
use roxmltree::{Document, Node};
use serde_json::Value;

use crate::{
    direct::AGENT_PORT,
    stores::{FLOPPY, Unreadable},
    tpm::{Source, Tpm},
};

/// The parts of `<os>` that name a file of the hypervisor which the guest boots. Each is saved under that name.
const BOOT_FILES: [&str; 4] = ["dtb", "initrd", "kernel", "shim"];

pub struct Definition {
    pub name: String,
    pub is_running: bool,
    pub has_agent: bool,
    pub has_io_threads: bool,
    /// The variables of its UEFI firmware.
    pub nvram: Option<Variables>,
    /// The path of a flash image that has both its firmware and those variables.
    pub writable_firmware: Option<String>,
    /// Each with its path.
    pub boot_files: Vec<(&'static str, String)>,
    /// Only one that libvirt emulates. Any other is among the other stores.
    pub tpm: Option<Tpm>,
    /// Without CD-ROMs and floppies.
    pub disks: Vec<DefinedDisk>,
    /// With those of CD-ROMs and floppies.
    pub disk_aliases: Vec<String>,
    /// Likewise.
    pub targets: Vec<String>,
    /// Of all its devices.
    pub drive_addresses: Vec<DriveAddress>,
    /// What holds data besides the disks, under the names that it has while the guest runs.
    pub other_stores: Vec<Unreadable>,
}

pub enum Variables {
    At(Place),
    /// libvirt 9.0 chooses their file at each start, and names it only while the guest runs.
    Unnamed,
}

pub struct DefinedDisk {
    pub target: String,
    /// The id of its device in a running QEMU.
    pub alias: String,
    /// From the top down, as far as the definition gives them.
    pub layers: Vec<Layer>,
    /// Whether the definition says that there are no others, whatever the last one's header names.
    pub is_chain_ended: bool,
    /// The guest starts without it if it is missing.
    pub is_optional: bool,
    /// Its `<disk>`, without the address and the boot order, which another disk may have in another definition.
    xml_without_place: String,
    /// With the XML of that address.
    drive_address: Option<(DriveAddress, String)>,
}

/// The kind of bus, and the place on it.
pub type DriveAddress = [Option<String>; 5];

impl DefinedDisk {
    /// Its `<disk>` for another definition. libvirt derives a drive's missing address from its name, even if that one is taken.
    pub fn xml_for(&self, other: &Definition) -> String {
        let mut xml = self.xml_without_place.clone();
        let free =
            self.drive_address.as_ref().filter(|(address, _)| !other.drive_addresses.contains(address));
        if let Some(((_, address), end)) = free.zip(xml.rfind("</disk>")) {
            xml.insert_str(end, address);
        }
        xml
    }
}

fn drive_address(drive: Node) -> Option<(DriveAddress, String)> {
    let address = child(drive, "address").filter(|it| it.attribute("type") == Some("drive"))?;
    let [controller, bus, target, unit] =
        ["controller", "bus", "target", "unit"].map(|it| address.attribute(it));
    // A `<hostdev>` names no bus.
    let kind = attribute(drive, "target", "bus").or(drive.attribute("type"));
    let xml = drive.document().input_text()[address.range()].into();
    Some(([kind, controller, bus, target, unit].map(|it| it.map(Into::into)), xml))
}

/// `xml` with the files that `other` boots, and their command line, in place of its own.
pub fn with_boot_files_of(xml: &str, other: &str) -> Result<String> {
    let places = |text| -> Result<Vec<_>> {
        let document = parse_xml(text)?;
        let parts = child(document.root_element(), "os").into_iter().flat_map(|os| os.children());
        let is_booted = |it: &Node| it.has_tag_name("cmdline") || BOOT_FILES.contains(&it.tag_name().name());
        Ok(parts.filter(is_booted).map(|it| it.range()).collect())
    };
    let mut changed = xml.to_owned();
    places(xml)?.into_iter().rev().for_each(|own| changed.replace_range(own, ""));
    let end = child(parse_xml(&changed)?.root_element(), "os").map(|os| os.range().end);
    if let Some(end) = end.and_then(|end| changed[..end].strip_suffix("</os>").map(str::len)) {
        changed.insert_str(end, &String::from_iter(places(other)?.into_iter().map(|place| &other[place])));
    }
    Ok(changed)
}

pub struct Layer {
    pub format: String,
    pub place: Place,
    /// What tells its source from any other.
    source: Vec<Option<String>>,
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
        let (os, is_running) = (child(root, "os"), root.has_attribute("id"));
        let in_os = |name| child(os?, name);
        let path_in = |part: Node| part.text().filter(|path| path.starts_with('/')).map(String::from);
        let nvram = in_os("nvram").and_then(|it| match child(it, "source") {
            Some(_) => Some(layer(it).place),
            None => path_in(it).map(Place::Path),
        });
        let has_variables = os.and_then(|os| os.attribute("firmware")) == Some("efi")
            && in_os("loader").and_then(|it| it.attribute("stateless")) != Some("yes");
        let is_writable =
            |it: &Node| it.attribute("type") == Some("pflash") && it.attribute("readonly") != Some("yes");
        let drives = devices().filter(|device| device.has_tag_name("disk"));
        Ok(Self {
            name: child(root, "name").and_then(|it| it.text()).unwrap_or_default().into(),
            is_running,
            has_agent: devices().any(is_agent),
            has_io_threads: root.children().any(|child| child.has_tag_name("iothreads")),
            nvram: nvram.map(Variables::At).or((has_variables && !is_running).then_some(Variables::Unnamed)),
            writable_firmware: in_os("loader").filter(is_writable).and_then(path_in),
            boot_files: BOOT_FILES
                .into_iter()
                .filter_map(|name| Some((name, path_in(in_os(name)?)?)))
                .collect(),
            targets: drives
                .clone()
                .filter_map(|drive| Some(attribute(drive, "target", "dev")?.into()))
                .collect(),
            drive_addresses: devices().filter_map(|device| Some(drive_address(device)?.0)).collect(),
            tpm: devices().find_map(emulated_tpm),
            disks: devices().filter(is_disk).map(disk).collect(),
            disk_aliases: drives
                .filter_map(|drive| Some(attribute(drive, "alias", "name")?.into()))
                .collect(),
            other_stores: other_devices(devices()).chain(stores_in_options(root)).collect(),
        })
    }

    /// Whether a disk of another definition has an image that one of these runs from.
    pub fn uses(&self, other: &DefinedDisk) -> bool {
        self.disks.iter().flat_map(|disk| &disk.layers).any(|layer| layer.source == other.layers[0].source)
    }
}

fn emulated_tpm(device: Node) -> Option<Tpm> {
    let backend = child(device, "backend")
        .filter(|it| device.has_tag_name("tpm") && it.attribute("type") == Some("emulator"))?;
    let source = match (attribute(backend, "source", "type"), attribute(backend, "source", "path")) {
        (Some("file"), Some(path)) => Source::File(path.into()),
        (_, Some(path)) => Source::Folder(path.into()),
        _ => Source::Libvirt,
    };
    Some(Tpm { is_version_1: backend.attribute("version") == Some("1.2"), source })
}

/// The folder in `/sys` of a PCI device that is passed through, or of a part of one.
fn folder_in_sys(device: Node) -> Option<String> {
    let address = child(child(device, "source")?, "address")?;
    if let Some(uuid) = address.attribute("uuid") {
        return Some(format!("/sys/bus/mdev/devices/{uuid}"));
    }
    let [domain, bus, slot, function] =
        ["domain", "bus", "slot", "function"].map(|part| address.attribute(part)?.strip_prefix("0x"));
    Some(format!("/sys/bus/pci/devices/{}:{}:{}.{}", domain?, bus?, slot?, function?))
}

/// The devices that may keep data and aren't saved. A stopped guest's have no alias yet, unless its owner chose one.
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
            ("hostdev", Some("usb")) => Unreadable::device("usb-host", Some(&alias("hostdev"))),
            ("hostdev", Some("pci" | "mdev")) => {
                Unreadable::passed_through(&alias("hostdev"), folder_in_sys(device))
            }
            ("filesystem", _) => {
                Some(Unreadable { name: alias("fs"), kind: "a folder that the hypervisor shares".into() })
            }
            ("tpm", _) => emulated_tpm(device).is_none().then(Unreadable::foreign_tpm),
            ("disk", _) if device.attribute("device") == Some("floppy") => {
                let has_medium =
                    child(device, "source").is_some_and(|it| it.attributes().any(|it| it.name() != "index"));
                let name = attribute(device, "target", "dev")?.into();
                (has_medium && child(device, "readonly").is_none())
                    .then(|| Unreadable { name, kind: FLOPPY.into() })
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
                ("vfio-pci", None) => {
                    let host = get("host").map(|it| {
                        format!("/sys/bus/pci/devices/{}{it}", if it.len() < 12 { "0000:" } else { "" })
                    });
                    let folder = host.as_deref().or(get("sysfsdev"));
                    Unreadable::passed_through(get("id").unwrap_or("vfio-pci"), folder)
                }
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
    let mut xml_without_place = disk.document().input_text()[disk.range()].to_owned();
    for part in
        disk.children().rev().filter(|it| ["address", "alias", "boot"].contains(&it.tag_name().name()))
    {
        let [start, end] = [part.range().start, part.range().end].map(|at| at - disk.range().start);
        xml_without_place.replace_range(start..end, "");
    }
    DefinedDisk {
        xml_without_place,
        drive_address: drive_address(disk),
        is_optional: attribute(disk, "source", "startupPolicy") == Some("optional"),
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
    let source = ["file", "dev", "dir", "pool", "volume", "name", "path"].map(source).into();
    Layer { format: format.into(), place, source }
}

#[test]
fn each_store_that_is_no_disk_is_found() {
    let definition = Definition::parse(
        r#"<domain xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>
        <os><nvram type='network'> <source protocol='nbd'/></nvram></os>
        <devices>
          <memory model='dimm'/><memory model='nvdimm'><address slot='1'/></memory><memory model='virtio-pmem'/>
          <hostdev type='usb'/><hostdev type='scsi'/><hostdev type='pci'/><filesystem/><tpm><backend type='passthrough'/></tpm>
          <disk device='floppy'><source file='/a'/><target dev='fda'/></disk><disk device='floppy'><target dev='fdb'/></disk>
        </devices>
        <q:commandline>
          <q:arg value='-drive'/><q:arg value='file=/a,if=none,id=fast'/><q:arg value='-device'/><q:arg value='nvme,drive=fast'/>
          <q:arg value='-drive'/><q:arg value='file=/b,media=cdrom'/><q:arg value='-device'/><q:arg value='e1000'/>
          <q:arg value='-device'/><q:arg value='{"driver": "vhost-user-blk-pci", "id": "far"}'/>
        </q:commandline></domain>"#,
    )
    .unwrap();
    assert!(matches!(definition.nvram, Some(Variables::At(Place::Other))));
    let stores = definition.other_stores.into_iter();
    let names =
        ["nvdimm1", "virtiopmem0", "hostdev0", "hostdev1", "hostdev2", "fs0", "tpm", "fda", "fast", "far"];
    assert_eq!(Vec::from_iter(stores.map(|store| store.name)), names);
}
