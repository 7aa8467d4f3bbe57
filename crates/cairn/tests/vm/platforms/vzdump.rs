//! Stands in for Proxmox VE. It calls the plug-in in the order of Proxmox's tasks, and holds disks as Proxmox's QEMU does.
//!
//! With `CAIRN_PROXMOX_PERL`, the modules in those folders take the place of the stand-ins for Proxmox's own.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use cairn_lab::harness::{Client, Process, wait_for};
use serde_json::{Map, Value, json};

use super::nights::{DISK_BYTES, DISKS, Platform, members};
use crate::rig::{MIB, Rig, has};

const BITMAP: &str = "snapshot-access:cairn";
/// It has the writes during a backup.
const BACKGROUND: &str = "background";
const MARK_BYTES: u64 = 4 * MIB;

/// The plug-in, in one process of a node.
pub struct PlugIn {
    perl: Child,
    answers: BufReader<ChildStdout>,
}

impl PlugIn {
    fn start(rig: &Rig, node: &Client) -> Result<Self> {
        let own = Path::new(env!("CARGO_MANIFEST_DIR"));
        let (tests, shipped) = (own.join("tests/vm/platforms"), own.join("../../packaging/proxmox"));
        let proxmox = std::env::var_os("CAIRN_PROXMOX_PERL").unwrap_or(tests.join("stand-ins").into());
        let mut perl = Command::new("perl");
        perl.arg("-T")
            .args(std::env::split_paths(&proxmox).chain([shipped]).map(|it| format!("-I{}", it.display())));
        perl.arg(tests.join("relay.pl"))
            .envs(node.command(&[]).get_envs().filter_map(|(name, it)| Some((name, it?))));
        perl.env("PATH", format!("{}:/usr/bin:/bin", rig.folder.join("bin").display()));
        perl.env("CAIRN_PROXMOX_DIR", rig.folder.join("pve"));
        perl.stderr(fs::File::options().create(true).append(true).open(rig.folder.join("task.log"))?);
        let mut perl = perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        Ok(Self { answers: BufReader::new(perl.stdout.take().context("no pipe")?), perl })
    }

    fn send(&mut self, call: &Value) -> Result<()> {
        Ok(writeln!(self.perl.stdin.as_ref().context("no pipe")?, "{call}")?)
    }

    fn receive(&mut self) -> Result<Value> {
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        let answer: Value = serde_json::from_str(&line).context("the plug-in has ended")?;
        answer.get("results").cloned().with_context(|| answer["error"].to_string())
    }

    /// Takes `provider`, `storage` or `container`, the method and its arguments. Returns the list of results.
    pub fn call(&mut self, call: Value) -> Result<Value> {
        self.send(&call).and_then(|()| self.receive())
    }
}

impl Drop for PlugIn {
    fn drop(&mut self) {
        let _ = self.perl.wait();
    }
}

struct Daemon {
    process: Process,
    monitor: BufReader<UnixStream>,
}

impl Daemon {
    fn start(rig: &Rig) -> Result<Self> {
        let mut command = Command::new("qemu-storage-daemon");
        command.args(["--chardev=socket,id=m,path=monitor,server=on,wait=on", "--monitor=m"]);
        command.arg("--nbd-server=addr.type=unix,addr.path=nbd").current_dir(&rig.folder);
        command.args((0..DISKS).map(|disk| {
            format!("--blockdev=qcow2,node-name=drive-scsi{disk},discard=unmap,file.driver=file,file.filename={disk}.qcow2")
        }));
        let process = Process::start(&mut command)?;
        let monitor = wait_for("the monitor", || Ok(UnixStream::connect(rig.folder.join("monitor")).ok()))?;
        let mut daemon = Self { process, monitor: BufReader::new(monitor) };
        daemon.call("qmp_capabilities", json!({})).map(|_| daemon)
    }

    fn call(&mut self, command: &str, arguments: Value) -> Result<Value> {
        writeln!(self.monitor.get_ref(), "{}", json!({"execute": command, "arguments": arguments}))?;
        for line in (&mut self.monitor).lines() {
            let answer: Value = serde_json::from_str(&line?)?;
            ensure!(answer.get("error").is_none(), "{command}: {answer}");
            if let Some(result) = answer.get("return") {
                return Ok(result.clone());
            }
        }
        bail!("the daemon has ended")
    }

    fn bitmap(&mut self, verb: &str, node: &str, name: &str) -> Result<()> {
        let mut arguments = json!({"node": node, "name": name});
        if verb == "add" {
            (arguments["granularity"], arguments["persistent"]) = (json!(MARK_BYTES), json!(name == BITMAP));
        }
        self.call(&format!("block-dirty-bitmap-{verb}"), arguments).map(drop)
    }

    fn export(&mut self, name: &str, node: &str, bitmaps: Value) -> Result<()> {
        let export = json!({"type": "nbd", "id": name, "name": name, "node-name": node, "writable": true, "bitmaps": bitmaps});
        self.call("block-export-add", export).map(drop)
    }

    fn end_export(&mut self, name: &str) -> Result<()> {
        self.call("block-export-del", json!({"id": name, "mode": "hard"}))?;
        let is_gone = |all: Value| !all.to_string().contains(&format!("\"id\":\"{name}\""));
        wait_for("the export's end", || {
            Ok(is_gone(self.call("query-block-exports", json!({}))?).then_some(()))
        })
    }
}

/// A cluster of two nodes, with the virtual machine 100.
pub struct Proxmox {
    daemon: Option<Daemon>,
    pub plug_in: PlugIn,
    nodes: [Client; 2],
    pub config: String,
    pub uid: String,
    pub time: u64,
    pub archive: String,
    /// What the plug-in has asked for last, by device.
    pub asked: Value,
    is_held: bool,
    pub rig: Rig,
}

impl Proxmox {
    pub fn start() -> Result<Option<Self>> {
        let (true, Some(rig)) = (has("perl qemu-storage-daemon")?, Rig::start()?) else { return Ok(None) };
        if !rustix::process::geteuid().is_root() {
            eprintln!("skipped: Proxmox runs as root");
            return Ok(None);
        }
        rig.sh(&format!("mkdir -p bin pve/qemu-server; ln -s {:?} bin/cairn", rig.host.binary))?;
        (0..DISKS).try_for_each(|disk| {
            rig.sh(&format!("qemu-img create -f qcow2 {disk}.qcow2 {DISK_BYTES}")).map(drop)
        })?;
        let nodes = members(&rig)?;
        Ok(Some(Self {
            daemon: Some(Daemon::start(&rig)?),
            plug_in: PlugIn::start(&rig, &nodes[0])?,
            nodes,
            config: "name: web\nscsi0: local:0\nscsi1: local:1\nvmgenid: 1\n".into(),
            uid: "first".into(),
            time: 1_800_000_000,
            archive: String::new(),
            asked: Value::Null,
            is_held: false,
            rig,
        }))
    }

    fn daemon(&mut self) -> &mut Daemon {
        self.daemon.as_mut().expect("the guest runs")
    }

    /// Runs the script while the images, with their bitmaps, are at rest.
    pub fn meanwhile(&mut self, script: &str) -> Result<()> {
        let mut daemon = self.daemon.take().context("the guest runs")?;
        let _ = daemon.call("quit", json!({}));
        daemon.process.wait()?.ok()?;
        self.rig.sh(script)?;
        self.daemon = Some(Daemon::start(&self.rig)?);
        Ok(())
    }

    pub fn begin_task(&mut self, vmid: u32, kind: &str) -> Result<()> {
        self.time += 1;
        self.plug_in.call(json!(["provider", "job_init", self.time]))?;
        let named =
            self.plug_in.call(json!(["provider", "backup_init", vmid.to_string(), kind, self.time]))?;
        self.archive = format!("backup/{}", named[0]["archive-name"].as_str().context("no name")?);
        Ok(())
    }

    /// Returns the backup's size.
    pub fn end_task(&mut self, vmid: u32, kind: &str, is_saved: bool) -> Result<Value> {
        if is_saved {
            self.plug_in.call(json!([
                "storage",
                "update_volume_attribute",
                {},
                "cairn",
                self.archive,
                "notes",
                "web"
            ]))?;
        }
        let ended =
            self.plug_in.call(json!(["provider", "backup_cleanup", vmid, kind, u8::from(is_saved), {}]))?;
        self.plug_in.call(json!(["provider", "backup_handle_log_file", vmid, "/nowhere"]))?;
        self.plug_in.call(json!(["provider", "job_cleanup"]))?;
        Ok(ended[0]["stats"]["archive-size"].clone())
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.rig.folder.join("task.log")).unwrap_or_default()
    }

    pub fn list(&mut self, vmid: Option<&str>) -> Result<Vec<Value>> {
        let listed = self.plug_in.call(json!(["storage", "list_volumes", "cairn", {}, vmid, ["backup"]]))?;
        listed[0].as_array().cloned().context("no list")
    }

    pub fn plan(&mut self) -> Result<()> {
        fs::write(self.rig.folder.join("pve/qemu-server/100.conf"), &self.config)?;
        self.begin_task(100, "qemu")?;
        ensure!(
            self.plug_in.call(json!(["provider", "backup_get_mechanism", "100", "qemu"]))? == json!(["nbd"])
        );
        let sizes = Map::from_iter(devices().map(|device| (device, json!({"size": DISK_BYTES}))));
        self.asked =
            self.plug_in.call(json!(["provider", "backup_vm_query_incremental", "100", sizes]))?[0].take();
        Ok(())
    }

    pub fn hold_and_save(&mut self) -> Result<()> {
        let volumes: Map<_, _> =
            devices().map(|device| Ok((device.clone(), self.hold(&device)?))).collect::<Result<_>>()?;
        self.is_held = true;
        let info =
            json!({"guest-uid": self.uid, "cluster-id": "c", "firewall-config": "# \u{c3}\u{a9}\u{ff}\n"});
        self.plug_in.send(&json!(["provider", "backup_vm", "100", self.config, volumes, info]))
    }

    /// Returns what Proxmox tells the provider of the device.
    fn hold(&mut self, device: &str) -> Result<Value> {
        let (scratch, socket) = (format!("{device}.scratch"), self.rig.folder.join("nbd"));
        // Proxmox copies in large clusters too. QEMU 7.2 gives the live disk's bytes for a read that runs past a copy's end.
        self.rig.sh(&format!("qemu-img create -f qcow2 -o cluster_size=2M {scratch} {DISK_BYTES}"))?;
        let (wants_old, daemon) = (self.asked[device] == "use", self.daemon());
        let is_reused = wants_old && daemon.bitmap("enable", device, BITMAP).is_ok();
        if !is_reused {
            let _ = daemon.bitmap("remove", device, BITMAP);
            daemon.bitmap("add", device, BITMAP)?;
        }
        daemon.bitmap("add", device, BACKGROUND)?;
        daemon.bitmap("disable", device, BITMAP)?;
        let mut filter = json!({
            "driver": "copy-before-write", "node-name": format!("{device}-cbw"), "file": device, "discard": "unmap",
            "target": {"driver": "qcow2", "file": {"driver": "file", "filename": scratch}},
        });
        let bitmap = json!({"node": device, "name": BITMAP});
        if is_reused {
            filter["bitmap"] = bitmap.clone();
        }
        let view = format!("{device}-view");
        daemon.call("blockdev-add", filter)?;
        daemon.call(
            "blockdev-add",
            json!({"driver": "snapshot-access", "node-name": view, "file": format!("{device}-cbw")}),
        )?;
        daemon.export(device, &view, json!([bitmap]))?;
        let mode = if is_reused { "reuse" } else { "new" };
        Ok(json!({"size": DISK_BYTES, "bitmap-mode": mode, "bitmap-name": BITMAP, "nbd-path": socket}))
    }

    /// Unlike Proxmox's, a new bitmap isn't full after a failure. The plug-in must not count on that.
    fn release(&mut self, device: &str, is_saved: bool) -> Result<()> {
        let daemon = self.daemon();
        daemon.end_export(device)?;
        for node in ["view", "cbw"] {
            daemon.call("blockdev-del", json!({"node-name": format!("{device}-{node}")}))?;
        }
        daemon.bitmap("enable", device, BITMAP)?;
        if is_saved {
            daemon.bitmap("clear", device, BITMAP)?;
        }
        daemon.call(
            "block-dirty-bitmap-merge",
            json!({"node": device, "target": BITMAP, "bitmaps": [BACKGROUND]}),
        )?;
        daemon.bitmap("remove", device, BACKGROUND)
    }
}

pub fn devices() -> impl Iterator<Item = String> {
    (0..DISKS).map(|disk| format!("drive-scsi{disk}"))
}

impl Platform for Proxmox {
    type Backup = ();
    const HELD: &str = "backup.pass_begins";

    fn rig(&self) -> &Rig {
        &self.rig
    }

    fn io(&mut self, disk: usize, commands: &[String]) -> Result<()> {
        let node = format!("drive-scsi{disk}{}", if self.is_held { "-cbw" } else { "" });
        self.daemon().export("guest", &node, json!([]))?;
        let commands = String::from_iter(commands.iter().map(|command| format!("-c '{command}' ")));
        self.rig.sh(&format!("qemu-io -f raw {commands} 'nbd+unix:///guest?socket=nbd'"))?;
        self.daemon().end_export("guest")
    }

    fn begin(&mut self) -> Result<()> {
        self.plan().and_then(|()| self.hold_and_save())
    }

    fn end(&mut self, (): ()) -> Result<Option<u64>> {
        let is_saved = self.plug_in.receive().inspect_err(|cause| eprintln!("{cause:#}")).is_ok();
        self.end_task(100, "qemu", is_saved)?;
        devices().try_for_each(|device| self.release(&device, is_saved))?;
        self.is_held = false;
        if !is_saved {
            return Ok(None);
        }
        // The task's log ends with a line such as "snapshot ... saved: 4 files, 64.0 MiB; read 8.0 MiB, ...".
        let log = self.log();
        let read =
            log.rsplit_once("; read ").and_then(|(_, rest)| rest.split_once(',')).context("no summary")?.0;
        Ok(Some(cairn_units::parse_bytes(&read.replace(' ', "")).map_err(anyhow::Error::msg)? / MIB * MIB))
    }

    fn migrate(&mut self) -> Result<()> {
        self.nodes.swap(0, 1);
        self.plug_in = PlugIn::start(&self.rig, &self.nodes[0])?;
        self.meanwhile("true")
    }

    fn restore(&mut self) -> Result<Vec<Vec<u8>>> {
        let (archive, plug_in) = (&self.archive, &mut self.plug_in);
        let mut call =
            |method: &str, device: &str| plug_in.call(json!(["provider", method, archive, device, {}]));
        ensure!(call("restore_get_mechanism", "")? == json!(["qemu-img", "qemu"]));
        let sizes = Map::from_iter(devices().map(|device| (device, json!({"size": DISK_BYTES}))));
        ensure!(call("restore_vm_init", "")? == json!([sizes]));
        ensure!(call("archive_get_guest_config", "")? == json!([self.config]));
        ensure!(call("archive_get_firewall_config", "")? == json!(["# \u{c3}\u{a9}\u{ff}\n"]));
        let (mut disks, mut path) = (Vec::new(), String::new());
        for device in devices() {
            path = call("restore_vm_volume_init", &device)?[0]["qemu-img-path"].to_string();
            self.rig.sh(&format!("test -f {path}; qemu-img convert -f raw -O raw {path} restored.raw"))?;
            disks.push(fs::read(self.rig.folder.join("restored.raw"))?);
            call("restore_vm_volume_cleanup", &device)?;
        }
        call("restore_vm_cleanup", "")?;
        self.rig.sh(&format!("test ! -e $(dirname $(dirname {path}))")).map(|_| disks)
    }

    fn most_read_for_a_write(&self) -> u64 {
        2 * MARK_BYTES
    }
}
