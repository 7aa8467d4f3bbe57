//! `cairn vm backup --qmp` of a real QEMU. The guest has no system, and QEMU's monitor writes in its place.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::Path,
    process::Command,
};

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};

use super::Team;
use crate::{
    command::{self, POLL, Process},
    load::{Actor, files, host},
    manifest::Manifest,
    record::Event,
};

const SECTOR_BYTES: usize = 512;
const SECTORS: usize = 20_000;

pub fn run(team: &Team) -> Result<()> {
    // The path of a socket must be short.
    let (actor, folder) = (team.enrol("hypervisor")?, tempfile::tempdir()?);
    let (folder, mut content) = (folder.path(), files::noise(SECTORS * SECTOR_BYTES));
    fs::write(folder.join("raw"), &content)?;
    command::run(
        Command::new("qemu-img").args(["convert", "-fraw", "-Oqcow2", "raw", "disk"]).current_dir(folder),
    )?;
    let mut guest = Guest::boot(folder)?;
    for _ in team.rounds() {
        (0..1 << fastrand::u8(..6)).try_for_each(|_| guest.write(&mut content, 12))?;
        if fastrand::u8(..8) == 0 {
            guest.io("flush")?;
            drop(guest);
            actor.recorder.note(Event::Fault("QEMU killed".into()))?;
            guest = Guest::boot(folder)?;
        }
        guest.back_up(&actor, &mut content)?;
        host::harm_cache(&actor, &actor.cache())?;
    }
    Ok(())
}

struct Guest<'a> {
    folder: &'a Path,
    monitor: BufReader<UnixStream>,
    _process: Process,
}

impl<'a> Guest<'a> {
    fn boot(folder: &'a Path) -> Result<Self> {
        let mut command = Command::new("qemu-system-x86_64");
        command.args("-nodefaults -display none -m 32 -device virtio-blk-pci,drive=disk".split(' '));
        command.args(["-drive", "file=disk,format=qcow2,id=disk,if=none"]);
        command.args([
            "-qmp",
            "unix:cairn.qmp,server=on,wait=off",
            "-qmp",
            "unix:audit.qmp,server=on,wait=off",
        ]);
        let mut process = Process::start(command.current_dir(folder))?;
        let monitor = loop {
            match UnixStream::connect(folder.join("audit.qmp")) {
                Ok(stream) => break BufReader::new(stream),
                Err(_) => ensure!(!process.wait_for(POLL)?, "QEMU didn't start"),
            }
        };
        let mut guest = Self { folder, monitor, _process: process };
        guest.call("qmp_capabilities", json!({})).map(|_| guest)
    }

    fn call(&mut self, command: &str, arguments: Value) -> Result<Value> {
        self.monitor
            .get_mut()
            .write_all(json!({"execute": command, "arguments": arguments}).to_string().as_bytes())?;
        for line in (&mut self.monitor).lines() {
            let mut answer: Value = serde_json::from_str(&line?)?;
            ensure!(answer.get("error").is_none(), "{command}: {answer}");
            if let Some(returned) = answer.get_mut("return") {
                return Ok(returned.take());
            }
        }
        bail!("QEMU has ended")
    }

    fn io(&mut self, command: &str) -> Result<()> {
        let said = self
            .call("human-monitor-command", json!({"command-line": format!("qemu-io disk \"{command}\"")}))?;
        ensure!(said == "", "{command}: {said}");
        Ok(())
    }

    fn write(&mut self, content: &mut [u8], most_sectors: usize) -> Result<()> {
        let sectors = fastrand::usize(1..=most_sectors);
        let (offset, len) = (fastrand::usize(..=SECTORS - sectors) * SECTOR_BYTES, sectors * SECTOR_BYTES);
        let stretch = &mut content[offset..][..len];
        fastrand::fill(stretch);
        fs::write(self.folder.join("noise"), stretch)?;
        self.io(&format!("write -q -s noise {offset} {len}"))
    }

    fn is_exported(&mut self) -> Result<bool> {
        Ok(self.call("query-block-exports", json!({}))? != json!([]))
    }

    /// Overwrites up to a third of the disk once the backup has taken its moment.
    fn back_up(&mut self, actor: &Actor, content: &mut [u8]) -> Result<()> {
        actor.recorder.note(Event::Running)?;
        let start = |options: &[&str]| {
            // A killed backup's export may not have been removed yet, and would pass for this one's.
            let was_exported = self.is_exported()?;
            let mut backup = actor.start_vm(content, options, self.folder)?;
            while !was_exported && !backup.running.process.wait_for(POLL / 4)? {
                if self.is_exported()? {
                    self.write(content, SECTORS / 3)?;
                    let (tag, digest) = (backup.tag.clone(), Manifest::of_stream(content).digest);
                    actor.recorder.note(Event::Overwritten { tag, digest })?;
                    break;
                }
            }
            Ok(backup)
        };
        host::back_up_by(actor, start).map(drop)
    }
}
