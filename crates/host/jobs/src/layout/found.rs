//! What `findmnt`, `lsblk`, `sfdisk`, `mdadm` and LVM say of this machine.

use std::{
    collections::BTreeMap,
    os::unix::fs::FileTypeExt,
    path::Path,
    process::{Command, Stdio},
};

use cairn_core::{Context, Result, ensure, error};
use serde::{Deserialize, de::DeserializeOwned};

#[derive(Default)]
pub struct Machine {
    /// Each comes after those that it lies in.
    pub mounts: Vec<Mount>,
    /// By their names in the kernel, such as `/dev/dm-0`.
    pub devices: BTreeMap<String, Device>,
    pub volumes: Vec<Volume>,
    /// The name of each physical volume's device, with its group.
    pub members: Vec<Member>,
}

#[derive(Deserialize)]
pub struct Mount {
    pub target: String,
    pub source: String,
    pub fstype: String,
    pub fsroot: String,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct Device {
    pub name: String,
    pub kname: String,
    #[serde(rename = "type")]
    pub kind: String,
    /// With a unit. It is only shown.
    pub size: String,
    pub fstype: Option<String>,
    pub uuid: Option<String>,
    pub label: Option<String>,
    children: Vec<Device>,
    #[serde(skip)]
    pub parents: Vec<String>,
    /// As `sfdisk` prints it.
    #[serde(skip)]
    pub partitions: Option<String>,
    /// As `mdadm` exports them.
    #[serde(skip)]
    pub array: BTreeMap<String, String>,
    #[serde(skip)]
    pub is_luks1: bool,
}

#[derive(Deserialize)]
pub struct Volume {
    pub lv_dm_path: String,
    pub vg_name: String,
    pub lv_name: String,
    /// It ends in `B`.
    pub lv_size: String,
    pub segtype: String,
    pub pool_lv: String,
}

#[derive(Deserialize)]
pub struct Member {
    pub pv_name: String,
    pub vg_name: String,
}

fn command(line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().unwrap_or_default());
    command.args(words).env("LC_ALL", "C").env("LVM_SUPPRESS_FD_WARNINGS", "1").stdin(Stdio::null());
    command
}

fn output_of(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let ended = command.output().context(|| format!("can't run {program}"))?;
    ensure!(
        ended.status.success(),
        Io,
        "{program} has failed: {}",
        String::from_utf8_lossy(&ended.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&ended.stdout).into())
}

/// The list at `pointer` in the JSON that a command prints.
fn list_of<T: DeserializeOwned>(line: &str, pointer: &str) -> Result<Vec<T>> {
    let all = serde_json::from_str(&output_of(&mut command(line))?);
    let list =
        all.and_then(|all: serde_json::Value| Vec::deserialize(all.pointer(pointer).unwrap_or_default()));
    list.map_err(|cause| error!(Io, "`{line}` printed something unexpected ({cause})"))
}

fn kernel_name(path: &str) -> Option<String> {
    let real = Path::new(path).canonicalize().ok().filter(|_| path.starts_with("/dev/"))?;
    real.metadata().ok()?.file_type().is_block_device().then(|| real.display().to_string())
}

impl Machine {
    /// `None` if nothing is mounted from a disk that this process can see.
    pub fn read() -> Result<Option<Self>> {
        let mut mounts: Vec<Mount> =
            list_of("findmnt --json --list --nofsroot -o TARGET,SOURCE,FSTYPE,FSROOT", "/filesystems")?;
        mounts.retain_mut(|mount| {
            kernel_name(&mount.source).map(|name| mount.source = name).is_some() || mount.fstype == "zfs"
        });
        // The kernel lists a bind mount after its origin.
        let mut seen = std::collections::BTreeSet::new();
        mounts.retain(|it| {
            (it.fsroot == "/" || it.fstype == "btrfs") && seen.insert((it.source.clone(), it.fsroot.clone()))
        });
        mounts.sort_by(|one, other| Path::new(&one.target).cmp(Path::new(&other.target)));
        if !mounts.iter().any(|mount| mount.target == "/" && mount.fstype != "zfs") {
            return Ok(None);
        }
        let mut machine = Self { mounts, ..Self::default() };
        let tops: Vec<Device> =
            list_of("lsblk --json --paths -o NAME,KNAME,TYPE,SIZE,FSTYPE,UUID,LABEL", "/blockdevices")?;
        tops.into_iter().try_for_each(|top| machine.add(top, None))?;
        if machine.devices.values().any(|device| device.kind == "lvm") {
            let fields = "lv_dm_path,vg_name,lv_name,lv_size,segtype,pool_lv";
            machine.volumes =
                list_of(&format!("lvs --reportformat json --units b -o {fields}"), "/report/0/lv")?;
            machine.members = list_of("pvs --reportformat json -o pv_name,vg_name", "/report/0/pv")?;
            machine.members.retain_mut(|it| kernel_name(&it.pv_name).map(|name| it.pv_name = name).is_some());
        }
        machine.describe_used_devices().map(|()| Some(machine))
    }

    fn add(&mut self, mut device: Device, parent: Option<&str>) -> Result<()> {
        let (name, children) = (device.kname.clone(), std::mem::take(&mut device.children));
        let parents = &mut self.devices.entry(name.clone()).or_insert(device).parents;
        parents.extend(parent.filter(|parent| !parents.iter().any(|known| known == parent)).map(Into::into));
        children.into_iter().try_for_each(|child| self.add(child, Some(&name)))
    }

    /// A hypervisor also has its guests' disks, which are none of its own layout.
    fn describe_used_devices(&mut self) -> Result<()> {
        let swaps =
            self.devices.values().filter(|device| device.is_own_swap()).map(|device| device.kname.clone());
        let sources = self.mounts.iter().map(|mount| mount.source.clone());
        let mut unseen =
            Vec::from_iter(sources.chain(swaps).chain(self.members.iter().map(|it| it.pv_name.clone())));
        while let Some(name) = unseen.pop() {
            let Some(Device { kind, parents, .. }) = self.devices.get(&name).cloned() else { continue };
            if kind.starts_with("raid") {
                let lines = output_of(command("mdadm --detail --export").arg(&name))?;
                let pairs = lines
                    .lines()
                    .filter_map(|line| line.split_once('='))
                    .map(|(key, value)| (key.into(), value.into()));
                self.devices.entry(name).or_default().array = pairs.collect();
            }
            for (name, parent) in self.devices.iter_mut().filter(|(name, _)| parents.contains(name)) {
                if kind == "part" && parent.partitions.is_none() {
                    parent.partitions = Some(output_of(command("sfdisk --dump").arg(name))?);
                }
                parent.is_luks1 |=
                    kind == "crypt" && output_of(command("cryptsetup isLuks --type luks1").arg(name)).is_ok();
            }
            unseen.extend(parents);
        }
        Ok(())
    }
}

impl Device {
    pub fn is_own_swap(&self) -> bool {
        let is_active = || {
            let swaps = std::fs::read_to_string("/proc/swaps").unwrap_or_default();
            swaps.lines().any(|line| line.split_whitespace().next() == Some(&self.kname))
        };
        self.fstype.as_deref() == Some("swap") && !self.kname.starts_with("/dev/zram") && is_active()
    }
}
