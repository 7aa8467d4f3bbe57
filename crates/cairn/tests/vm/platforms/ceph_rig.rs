//! A Ceph of one monitor and one daemon on loopback, and a guest of libvirt whose disks are its images.

use std::{fs, net::Ipv4Addr, process::Command};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::{Client, Process};
use serde_json::Value;

use super::nights::{DISK_BYTES, DISKS, Platform, members};
use crate::{
    libvirt::Libvirt,
    rig::{HELD, KIB, Rig, bytes_read, has},
};

pub const TARGETS: [&str; DISKS] = ["vda", "vdb"];
const SECRET: &str = "5b1c7e0e-52a1-4f0f-9c55-3d0c5ac1a000";

/// It keeps its data in memory, and has the pool `vms`.
pub struct Ceph {
    _daemons: [Process; 2],
    address: Ipv4Addr,
}

impl Ceph {
    /// Every later command of the rig finds it through `CEPH_CONF`.
    pub fn start(rig: &mut Rig) -> Result<Option<Self>> {
        if !has("ceph-mon ceph-osd rbd qemu-storage-daemon")? {
            return Ok(None);
        }
        // On an address of its own, nothing takes its ports.
        let (address, folder) = (
            Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)),
            rig.folder.join("ceph"),
        );
        let (path, conf) = (folder.display(), folder.join("ceph.conf"));
        fs::create_dir(&folder)?;
        let settings = format!(
            "[global]\nfsid = {SECRET}\nmon host = v2:{address}:3300\npublic addr = {address}\ncluster addr = {address}
            ms bind msgr1 = false\nkeyring = {path}/keyring\nrun dir = {path}\ncrash dir = {path}\nadmin socket =
            log file = /dev/null\nmon cluster log file = /dev/null\nmon data = {path}/mon\nmon data avail crit = 0
            osd data = {path}/osd\nosd objectstore = memstore\nosd pool default size = 1\nosd crush chooseleaf type = 0
            paxos propose interval = 0.01\npaxos min wait = 0.001\n[mon]\npublic addr = v2:{address}:3300\n"
        );
        fs::write(&conf, settings.replace("\n            ", "\n"))?;
        rig.host.variables.push(("CEPH_CONF".into(), conf.display().to_string()));
        let daemon = |program: &str, id: &str| {
            rig.sh(&format!("mkdir ceph/{program}; ceph-{program} --mkfs -i {id}"))?;
            let mut command = Command::new("setpriv");
            Process::start(
                command
                    .args(["--pdeathsig=KILL", &format!("ceph-{program}"), "-f", "-i", id, "-c"])
                    .arg(&conf),
            )
        };
        rig.sh("ceph-authtool -C ceph/keyring -g -n mon. --cap mon 'allow *'
            for name in client.admin osd.0; do ceph-authtool ceph/keyring -g -n $name --cap mon 'allow *' --cap osd 'allow *'; done")?;
        let monitor = daemon("mon", "a")?;
        rig.sh("ceph osd create; ceph osd pool create vms 4")?;
        Ok(Some(Self { _daemons: [monitor, daemon("osd", "0")?], address }))
    }
}

/// The names of the image's snapshots.
pub fn snapshots(rig: &Rig, image: &str) -> Result<Vec<String>> {
    Ok(rig
        .sh(&format!("rbd snap ls vms/{image} --format json | jq -r '.[].name'"))?
        .lines()
        .map(Into::into)
        .collect())
}

/// Two members share one libvirt, so a migration is a new QEMU under the other's credential.
pub struct OnCeph {
    pub libvirt: Libvirt,
    _ceph: Ceph,
    other: Client,
    restores: u32,
}

impl OnCeph {
    /// The guest `g` runs. Only libvirt has the key of its user.
    pub fn start() -> Result<Option<Self>> {
        let Some(mut libvirt) = Libvirt::start()? else { return Ok(None) };
        let rig = &mut libvirt.rig;
        let Some(ceph @ Ceph { address, .. }) = Ceph::start(rig)? else { return Ok(None) };
        let [mut first, mut other] = members(rig)?;
        first.variables.push(("CAIRN_MACHINE".into(), "a".into()));
        other.variables.push(("CAIRN_MACHINE".into(), "b".into()));
        rig.host = first;
        let disk = |target| {
            format!(
                "<disk type='network'><driver name='qemu' type='raw' discard='unmap'/><target dev='{target}'/>\
                 <auth username='guest'><secret type='ceph' uuid='{SECRET}'/></auth>\
                 <source protocol='rbd' name='vms/{target}'><host name='{address}' port='3300'/></source></disk>"
            )
        };
        let xml = format!(
            "<domain type='qemu'><name>g</name><memory unit='MiB'>32</memory><os><type arch='x86_64'>hvm</type></os>\
             <devices>{}</devices></domain>",
            TARGETS.map(disk).concat()
        );
        fs::write(rig.folder.join("guest.xml"), xml)?;
        rig.sh(&format!(
            "for image in vda vdb; do rbd create vms/$image --size {DISK_BYTES}B; done
            echo '<secret><uuid>{SECRET}</uuid><usage type=\"ceph\"><name>guest</name></usage></secret>' >secret.xml
            ceph auth get-or-create-key client.guest mon 'profile rbd' osd 'profile rbd' | tr -d '\\n' >key
            virsh secret-define secret.xml; virsh secret-set-value {SECRET} --file key; virsh define guest.xml; virsh start g"
        ))?;
        Ok(Some(Self { libvirt, _ceph: ceph, other, restores: 0 }))
    }

    /// Runs the job `guests`, with these further lines.
    pub fn job(&self, lines: &str) -> Result<Command> {
        let rig = self.rig();
        let job = format!(
            "[[job]]\nname = 'guests'\nguests = 'libvirt'\nscratch = {:?}\n{lines}",
            rig.folder.join("scratch")
        );
        fs::write(rig.folder.join("jobs.toml"), job)?;
        let mut command = rig.host.command(&["run", "--json", "--jobs=jobs.toml", "--state-dir=state"]);
        command.current_dir(&rig.folder);
        Ok(command)
    }

    pub fn back_up(&self) -> Result<Value> {
        self.rig().back_up("g", &["--job=guests"])
    }

    pub fn counts(&self) -> Result<Vec<usize>> {
        TARGETS.iter().map(|image| Ok(snapshots(self.rig(), image)?.len())).collect()
    }
}

impl Platform for OnCeph {
    type Backup = Process;
    const HELD: &str = HELD;

    fn rig(&self) -> &Rig {
        &self.libvirt.rig
    }

    fn io(&mut self, disk: usize, commands: &[String]) -> Result<()> {
        let io = format!(
            "virsh qemu-monitor-command g --hmp qemu-io -d /machine/peripheral/virtio-disk{disk}/virtio-backend"
        );
        let script = commands.iter().map(|command| format!("{io} '\"{command}\"'\n"));
        self.rig().sh(&String::from_iter(script)).map(drop)
    }

    fn begin(&mut self) -> Result<Process> {
        Process::start(&mut self.rig().command("backup", "g", &["--job=guests"]))
    }

    fn end(&mut self, backup: Process) -> Result<Option<u64>> {
        let ended = backup.wait()?;
        // The keeper of a killed backup has this lock until it has cleared the guest.
        self.rig().sh("for folder in scratch/cairn-*; do flock 9 9<$folder || true; done")?;
        let counts = self.counts()?;
        if ended.code != Some(0) {
            ensure!(
                counts.iter().all(|count| (1..=2).contains(count)),
                "{counts:?} RBD snapshots after {ended:?}"
            );
            return Ok(None);
        }
        ensure!(counts == [1; DISKS] && ended.stderr.is_empty(), "{counts:?} RBD snapshots after {ended:?}");
        Ok(Some(bytes_read(&ended.json()?)))
    }

    fn migrate(&mut self) -> Result<()> {
        std::mem::swap(&mut self.libvirt.rig.host, &mut self.other);
        self.rig().sh("virsh destroy --graceful g; virsh start g").map(drop)
    }

    fn restore(&mut self) -> Result<Vec<Vec<u8>>> {
        self.restores += 1;
        let images = TARGETS.map(|target| format!("vms/{target}-{}", self.restores));
        let to = TARGETS.iter().zip(&images).map(|(target, image)| format!("--to={target}=rbd:{image}"));
        Process::run(self.rig().host.command(&["vm", "restore", "g"]).args(to))?.ok()?;
        let read = |image: &String| {
            self.rig()
                .sh(&format!("rm -f restored.raw; rbd export {image} restored.raw; rbd remove {image}"))?;
            fs::read(self.rig().folder.join("restored.raw")).context("nothing was exported")
        };
        images.iter().map(read).collect()
    }

    fn most_read_for_a_write(&self) -> u64 {
        72 * KIB
    }
}
