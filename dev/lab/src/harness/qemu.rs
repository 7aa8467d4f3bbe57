//! A guest that has disks but no system. `qemu-io` writes in its place.

use std::{
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::Path,
    process::Command,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{Process, wait_for};

/// Dropping it kills QEMU.
pub struct Qemu {
    process: Process,
    line: Mutex<BufReader<UnixStream>>,
}

impl Qemu {
    /// Each image becomes a drive whose id is the image's name, without its format. Cairn's monitor is `NAME.qmp`.
    pub fn boot(folder: &Path, name: &str, images: &[&str], options: &[&str]) -> Result<Qemu> {
        let mut command = Command::new("setpriv");
        command.args([
            "--pdeathsig=KILL",
            "qemu-system-x86_64",
            "-nodefaults",
            "-display",
            "none",
            "-m",
            "32",
        ]);
        // A monitor that doesn't wait can lose the first command of a client that comes as it starts.
        for (ending, waits) in [("qmp", "off"), ("test", "on")] {
            command.arg("-qmp").arg(format!("unix:{name}.{ending},server=on,wait={waits}"));
        }
        for file in images {
            let (id, format) = file.rsplit_once('.').context("an image's name ends with its format")?;
            command.arg("-drive").arg(format!("file={file},format={format},id={id},if=none,discard=unmap"));
            command.arg("-device").arg(format!("virtio-blk-pci,drive={id}"));
        }
        let process = Process::start(command.args(options).current_dir(folder))?;
        let socket = folder.join(format!("{name}.test"));
        let line = wait_for("QEMU's monitor", || Ok(UnixStream::connect(&socket).ok()))?;
        line.set_read_timeout(Some(std::time::Duration::from_secs(90)))?;
        let qemu = Self { process, line: BufReader::new(line).into() };
        qemu.call("qmp_capabilities", json!({}))?;
        Ok(qemu)
    }

    pub fn call(&self, command: &str, arguments: Value) -> Result<Value> {
        let mut line = self.line.lock();
        line.get_mut()
            .write_all(json!({"execute": command, "arguments": arguments}).to_string().as_bytes())?;
        for answer in (&mut *line).lines() {
            let answer: Value = serde_json::from_str(&answer?)?;
            ensure!(answer.get("error").is_none(), "{command}: {answer}");
            if let Some(returned) = answer.get("return") {
                return Ok(returned.clone());
            }
        }
        anyhow::bail!("QEMU has ended")
    }

    pub fn human(&self, line: &str) -> Result<String> {
        Ok(self
            .call("human-monitor-command", json!({"command-line": line}))?
            .as_str()
            .unwrap_or_default()
            .into())
    }

    /// Runs commands of `qemu-io` on the drive, as if the guest had sent them, and flushes.
    pub fn io(&self, drive: &str, commands: &[&str]) -> Result<()> {
        for command in commands.iter().chain(&["flush"]) {
            let said = self.human(&format!("qemu-io {drive} \"{command}\""))?;
            ensure!(said.is_empty(), "{command}: {said}");
        }
        Ok(())
    }

    /// Those of all its nodes. A witness is listed only if its bitmap has gone.
    pub fn bitmaps(&self) -> Result<Vec<String>> {
        let nodes = self.call("query-named-block-nodes", json!({"flat": true}))?;
        let lists =
            nodes.as_array().into_iter().flatten().filter_map(|node| node["dirty-bitmaps"].as_array());
        let names = Vec::from_iter(lists.flatten().filter_map(|bitmap| bitmap["name"].as_str()));
        let stands_alone = |name: &&&str| name.strip_suffix("-witness").is_none_or(|it| !names.contains(&it));
        Ok(names.iter().filter(stands_alone).map(ToString::to_string).collect())
    }

    /// Whether it has no job, export, scratch node or descriptor of a backup's.
    pub fn is_released(&self) -> Result<bool> {
        let lists =
            ["query-jobs", "query-block-exports", "query-fdsets"].map(|it| self.call(it, json!({})).ok());
        let nodes = self.call("query-named-block-nodes", json!({"flat": true}))?.to_string();
        Ok(lists.iter().all(|list| *list == Some(json!([]))) && !nodes.contains("/dev/fdset"))
    }

    pub fn cpu(&self) -> std::time::Duration {
        super::cluster::cpu_of(self.process.pid())
    }

    pub fn quit(self) -> Result<()> {
        let _ = self.call("quit", json!({}));
        self.process.wait()?.ok().map(drop)
    }
}
