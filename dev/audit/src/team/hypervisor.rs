//! `cairn vm backup --qmp` of a real QEMU. The guest has no system, and QEMU's monitor writes in its place.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::Path,
    process::Command,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::Team;
use crate::{
    check::Claim,
    command::{self, POLL, Process},
    load::{Actor, files, host},
    manifest::Manifest,
    record::Event,
};

const SECTOR_BYTES: usize = 512;
const SECTORS: usize = 20_000;

pub fn plain(team: &Team) -> Result<()> {
    run(team, "hypervisor", Claim::RunningGuestRestores, "-device virtio-blk-pci,drive=disk")
}

/// Under an older QEMU, such a disk is copied to the scratch folder, and read there.
pub fn with_io_thread(team: &Team) -> Result<()> {
    let hardware = "-object iothread,id=io -device virtio-blk-pci,drive=disk,iothread=io";
    run(team, "iothread", Claim::ThreadedGuestRestores, hardware)
}

fn run(team: &Team, host: &str, claim: Claim, hardware: &str) -> Result<()> {
    // The path of a socket must be short.
    let (actor, folder) = (team.enrol(host)?, tempfile::tempdir()?);
    let (mut guest, mut content) = Guest::create(folder.path(), hardware)?;
    for _ in team.many_rounds() {
        guest.work(&mut content)?;
        if fastrand::u8(..8) == 0 {
            guest.io("flush")?;
            drop(guest);
            actor.recorder.note(Event::Fault("QEMU killed".into()))?;
            guest = Guest::boot(folder.path(), hardware)?;
        }
        guest.back_up(&actor, claim, &[], &mut content)?;
        host::harm_cache(&actor, &actor.cache())?;
    }
    Ok(())
}

pub struct Guest<'a> {
    folder: &'a Path,
    monitor: BufReader<UnixStream>,
    process: Process,
}

impl<'a> Guest<'a> {
    /// Also returns what its disk holds. `hardware` has QEMU's options, with a device for the drive `disk`.
    pub fn create(folder: &'a Path, hardware: &str) -> Result<(Self, Vec<u8>)> {
        let content = files::noise(SECTORS * SECTOR_BYTES);
        fs::write(folder.join("raw"), &content)?;
        command::run(
            Command::new("qemu-img").args(["convert", "-fraw", "-Oqcow2", "raw", "disk"]).current_dir(folder),
        )?;
        Ok((Self::boot(folder, hardware)?, content))
    }

    pub fn boot(folder: &'a Path, hardware: &str) -> Result<Self> {
        let mut command = Command::new("qemu-system-x86_64");
        command.args("-nodefaults -display none -m 32".split(' ')).args(hardware.split(' '));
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
        let mut guest = Self { folder, monitor, process };
        guest.call("qmp_capabilities", json!({})).map(|_| guest)
    }

    /// QEMU then stores the disk's bitmaps in the image.
    pub fn shut_down(mut self) -> Result<()> {
        self.process.signal(Signal::TERM)?;
        ensure!(self.process.wait_for(Duration::from_secs(120))?, "QEMU didn't end");
        Ok(())
    }

    pub fn work(&mut self, content: &mut [u8]) -> Result<()> {
        (0..1 << fastrand::u8(..6)).try_for_each(|_| self.write(content, 12))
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

    /// From a backup's moment on, a job of QEMU's keeps what the guest overwrites.
    fn is_held(&mut self) -> Result<bool> {
        Ok(self.call("query-block-jobs", json!({}))? != json!([]))
    }

    /// Overwrites up to a third of the disk once the backup has taken its moment.
    pub fn back_up(
        &mut self,
        actor: &Actor,
        claim: Claim,
        more: &[&str],
        content: &mut [u8],
    ) -> Result<Option<String>> {
        actor.recorder.note(Event::Running(claim))?;
        let start = |options: &[&str]| {
            // A killed backup's job may not have been removed yet, and would pass for this one's.
            let was_held = self.is_held()?;
            let mut backup = actor.start_vm(content, &[options, more].concat(), self.folder)?;
            while !was_held && !backup.running.process.wait_for(POLL / 4)? {
                if self.is_held()? {
                    self.write(content, SECTORS / 3)?;
                    let (tag, digest) = (backup.tag.clone(), Manifest::of_stream(content).digest);
                    actor.recorder.note(Event::Overwritten { tag, digest })?;
                    break;
                }
            }
            Ok(backup)
        };
        host::back_up_by(actor, start)
    }
}
