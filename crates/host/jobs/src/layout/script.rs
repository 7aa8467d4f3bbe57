//! Writes the commands that make a machine's partitions, arrays, volumes and file systems again.

use std::collections::{BTreeMap, BTreeSet};

use super::found::{Device, Machine, Mount};

const START: &str = r#"target=$1
shift
for disk; do
    if [ ! -b "$disk" ] || [ -n "$(wipefs "$disk")" ]; then
        echo "$disk is no empty disk, so nothing is changed. If all that it holds may go, run: wipefs --all $disk" >&2
        exit 1
    fi
done
part() {
    case $(realpath "$1") in *[0-9]) echo "$(realpath "$1")p$2" ;; *) echo "$(realpath "$1")$2" ;; esac
}
set -x
"#;

/// The boot loader's tools look for the ids in `/dev/disk`, and udev misses a change to a device that it has only just met.
const END: &str = "udevadm trigger --subsystem-match=block; udevadm settle";

struct Writer<'a> {
    machine: &'a Machine,
    lines: Vec<String>,
    /// The old disks, in the order of the script's arguments.
    disks: Vec<&'a Device>,
    /// How the script names each device that it has made.
    made: BTreeMap<&'a str, String>,
    /// The other things that it has made, such as groups and file systems.
    done: BTreeSet<String>,
    /// What a person has to make.
    left: Vec<String>,
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', r"'\''"))
}

/// The option with its value, or nothing.
fn option(name: &str, value: Option<&str>) -> String {
    value.map(|value| format!(" {}", quoted(&format!("{name}{value}")))).unwrap_or_default()
}

pub fn of(machine: &Machine) -> String {
    let (lines, disks, made, done, left) = Default::default();
    let mut writer = Writer { machine, lines, disks, made, done, left };
    // A loop device holds a file, which is restored like any other.
    let is_file = |mount: &&Mount| {
        machine.devices.get(&mount.source).is_some_and(|it| ["loop", "rom"].contains(&&*it.kind))
    };
    for mount in machine
        .mounts
        .iter()
        .filter(|mount| !is_file(mount) && !mount.target.starts_with("/var/lib/cairn-jobs/"))
    {
        if writer.mount(mount).is_none() {
            writer.left.push(format!("{} ({} on {})", mount.target, mount.fstype, mount.source));
        }
    }
    for device in machine.devices.values().filter(|device| device.is_own_swap()) {
        if writer.file_system(device).is_none() {
            writer.left.push(format!("the swap space on {}", device.name));
        }
    }
    let old = writer
        .disks
        .iter()
        .zip(1..)
        .map(|(disk, number)| format!("DISK{number} takes the place of {}, of {}", disk.name, disk.size));
    let usage = Vec::from_iter(
        ["usage: sh rebuild TARGET DISK...".to_owned()].into_iter().chain(old).map(|line| quoted(&line)),
    );
    let left = writer
        .left
        .iter()
        .map(|what| format!("echo {} >&2\n", quoted(&format!("make this by hand: {what}"))));
    format!(
        "#!/bin/sh\n# Cairn wrote this. It lays out empty disks as this machine's were, and mounts them below TARGET.\nset -eu\n\
         [ $# = {} ] || {{ printf '%s\\n' {} >&2; exit 2; }}\n{START}{}\n{END}\nset +x\n{}{}",
        writer.disks.len() + 1,
        usage.join(" "),
        writer.lines.join("\n"),
        String::from_iter(left),
        if writer.left.is_empty() { "" } else { "exit 3\n" }
    )
}

/// Each method gives `None` for what it can't make.
impl<'a> Writer<'a> {
    fn mount(&mut self, Mount { target, source, fsroot, .. }: &Mount) -> Option<()> {
        let device = self.file_system(self.machine.devices.get(source)?)?;
        let place = format!("\"$target\"{}", quoted(target));
        self.lines.push(format!("mkdir -p {place}"));
        if fsroot == "/" {
            self.lines.push(format!("mount {device} {place}"));
        } else {
            let (volume, above) = (quoted(fsroot), quoted(fsroot.rsplit_once('/')?.0));
            self.lines.push(format!(
                "mount {device} {place}\nmkdir -p {place}{above}\nbtrfs subvolume create {place}{volume}\numount {place}\n\
                 mount -o subvol={volume} {device} {place}"
            ));
        }
        Some(())
    }

    fn file_system(&mut self, device: &'a Device) -> Option<String> {
        let (kind, uuid, label) =
            (device.fstype.as_deref()?, device.uuid.as_deref()?, device.label.as_deref());
        let command = match kind {
            "ext2" | "ext3" | "ext4" | "btrfs" => {
                format!("mkfs.{kind} -q -U {}{}", quoted(uuid), option("-L", label))
            }
            "xfs" => format!("mkfs.xfs -q -m uuid={}{}", quoted(uuid), option("-L", label)),
            "f2fs" => format!("mkfs.f2fs -q -U {}{}", quoted(uuid), option("-l", label)),
            "vfat" => format!("mkfs.vfat -i {}{}", quoted(&uuid.replace('-', "")), option("-n", label)),
            "swap" => format!("mkswap -U {}{}", quoted(uuid), option("-L", label)),
            _ => return None,
        };
        let path = self.device(&device.kname)?;
        if self.done.insert(format!("file system {}", device.kname)) {
            self.lines.push(format!("{command} {path}"));
            let others = self
                .machine
                .devices
                .values()
                .filter(|it| kind == "btrfs" && it.uuid == device.uuid && it.kname != device.kname);
            self.left
                .extend(others.map(|other| format!("{} as a further device of Btrfs {uuid}", other.name)));
        }
        Some(path)
    }

    /// Makes a device with all beneath it, and returns a word for its path.
    fn device(&mut self, name: &str) -> Option<String> {
        let device = self.machine.devices.get(name)?;
        if let Some(path) = self.made.get(name) {
            return Some(path.clone());
        }
        let path = match &*device.kind {
            "disk" | "mpath" => {
                self.disks.push(device);
                format!("\"${{{}}}\"", self.disks.len())
            }
            "part" => {
                let number =
                    &device.name[device.name.trim_end_matches(|it: char| it.is_ascii_digit()).len()..];
                format!("\"$(part {} {number})\"", self.device(device.parents.first()?)?)
            }
            "crypt" => self.encrypted(device)?,
            "lvm" => self.volume(device)?,
            kind if kind.starts_with("raid") => self.array(device)?,
            _ => return None,
        };
        if let Some(table) = &device.partitions {
            // The new disk has another name, and may be larger.
            let rows =
                table.lines().filter(|row| !row.starts_with("device:") && !row.starts_with("last-lba:"));
            let rows = quoted(&Vec::from_iter(rows).join("\n"));
            self.lines.push(format!(
                "printf '%s\\n' {rows} | sfdisk --quiet --wipe-partitions always {path}\nudevadm settle"
            ));
        }
        self.made.insert(&device.kname, path.clone());
        Some(path)
    }

    fn array(&mut self, device: &'a Device) -> Option<String> {
        let detail = |key: &str| device.array.get(key).map(String::as_str);
        let count: usize = detail("MD_DEVICES")?.parse().ok()?;
        // Firmware keeps the others.
        let metadata = detail("MD_METADATA").filter(|version| version.contains('.'))?;
        let mut members =
            device.parents.iter().take(count).map(|name| self.device(name)).collect::<Option<Vec<_>>>()?;
        members.resize(count, "missing".into());
        let (host, name) = detail("MD_NAME").and_then(|name| name.split_once(':')).unzip();
        let options = [
            ("--level=", detail("MD_LEVEL")),
            ("--metadata=", Some(metadata)),
            ("--uuid=", detail("MD_UUID")),
            ("--homehost=", host),
            ("--name=", name),
        ];
        let (path, options) =
            (quoted(&device.kname), String::from_iter(options.map(|(name, value)| option(name, value))));
        self.lines.push(format!(
            "mdadm --create {path} --run --raid-devices={count}{options} {}",
            members.join(" ")
        ));
        Some(path)
    }

    /// The script asks for a passphrase, and the old keys aren't saved.
    fn encrypted(&mut self, device: &'a Device) -> Option<String> {
        let outer = self.machine.devices.get(device.parents.first()?)?;
        let uuid = quoted(outer.uuid.as_deref().filter(|_| outer.fstype.as_deref() == Some("crypto_LUKS"))?);
        let (path, name) = (self.device(&outer.kname)?, quoted(device.name.rsplit('/').next()?));
        let version = if outer.is_luks1 { 1 } else { 2 };
        self.lines.push(format!(
            "cryptsetup luksFormat --type luks{version} --uuid {uuid} {path}\ncryptsetup open {path} {name}"
        ));
        Some(quoted(&device.name))
    }

    fn volume(&mut self, device: &'a Device) -> Option<String> {
        let Machine { volumes, members, devices, .. } = self.machine;
        let volume = volumes.iter().find(|volume| volume.lv_dm_path == device.name)?;
        let (group, name, size) = (quoted(&volume.vg_name), quoted(&volume.lv_name), quoted(&volume.lv_size));
        if !self.done.contains(&format!("group {group}")) {
            let names = members
                .iter()
                .filter(|member| member.vg_name == volume.vg_name)
                .map(|member| &member.pv_name);
            let paths = names
                .map(|name| Some((self.device(name)?, devices.get(name)?.uuid.as_deref()?)))
                .collect::<Option<Vec<_>>>()?;
            self.lines.extend(paths.iter().map(|(path, uuid)| {
                format!("pvcreate --yes --norestorefile --uuid {} {path}", quoted(uuid))
            }));
            self.lines.push(format!(
                "vgcreate {group} {}",
                Vec::from_iter(paths.into_iter().map(|(path, _)| path)).join(" ")
            ));
            self.done.insert(format!("group {group}"));
        }
        let shape = match &*volume.segtype {
            "thin" => {
                let pool =
                    volumes.iter().find(|it| it.vg_name == volume.vg_name && it.lv_name == volume.pool_lv)?;
                let (pool, pool_size) = (quoted(&pool.lv_name), quoted(&pool.lv_size));
                if self.done.insert(format!("pool {group} {pool}")) {
                    self.lines.push(format!(
                        "lvcreate --yes --type thin-pool --size {pool_size} --name {pool} {group}"
                    ));
                }
                format!("--thinpool {pool} --virtualsize {size}")
            }
            "linear" | "striped" => format!("--size {size}"),
            "raid1" => format!("--type raid1 --size {size}"),
            _ => return None,
        };
        self.lines.push(format!("lvcreate --yes {shape} --name {name} {group}"));
        Some(quoted(&device.name))
    }
}
