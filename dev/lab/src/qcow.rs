//! A qcow2 image that QEMU's tools write to and export, for tests and benchmarks of `cairn backup --nbd`.

use std::{fs, os::unix::net::UnixStream, path::PathBuf, process::Command};

use anyhow::Result;

use crate::harness::{Client, Finished, Process, Signal, wait_for};

/// Where a snapshot has it.
pub const SAVED_AS: &str = "/guest/vda.raw";

/// It is the file `disk` in its folder.
pub struct Qcow {
    pub folder: PathBuf,
    /// The bitmap that the last successful backup began.
    pub bitmap: Option<String>,
}

impl Qcow {
    /// `script` makes the image.
    pub fn create(folder: PathBuf, script: &str) -> Result<Self> {
        fs::create_dir_all(&folder)?;
        let image = Self { folder, bitmap: None };
        image.sh(script).map(|_| image)
    }

    pub fn sh(&self, script: &str) -> Result<Finished> {
        Process::run(Command::new("bash").args(["-euo", "pipefail", "-c", script]).current_dir(&self.folder))?
            .ok()
    }

    /// Writes random bytes, by offset and length.
    pub fn write(&self, writes: &[(u64, usize)]) -> Result<()> {
        let (sources, mut commands) = (tempfile::tempdir_in(&self.folder)?, String::new());
        for (number, &(offset, len)) in writes.iter().enumerate() {
            let source = sources.path().join(number.to_string());
            fs::write(&source, crate::fleet::noise(fastrand::u64(..), len))?;
            commands +=
                &format!("write -q -s {} {offset} {len}\n", source.strip_prefix(&self.folder)?.display());
        }
        fs::write(self.folder.join("commands"), commands)?;
        self.sh("qemu-io -t unsafe -f qcow2 disk <commands >/dev/null").map(drop)
    }

    /// Gives `run` the command that backs the image up, while it is exported. The bitmaps move on if that succeeds.
    pub fn back_up(
        &mut self,
        host: &Client,
        run: impl FnOnce(&mut Command) -> Result<Finished>,
    ) -> Result<Finished> {
        self.back_up_as("guest", host, run)
    }

    /// The same, for a host with several images, each of which needs a job of its own.
    pub fn back_up_as(
        &mut self,
        job: &str,
        host: &Client,
        run: impl FnOnce(&mut Command) -> Result<Finished>,
    ) -> Result<Finished> {
        let (next, socket) = (format!("cairn-{:x}", fastrand::u64(..)), self.folder.join("socket"));
        self.sh(&format!("qemu-img bitmap --add -g 4096 disk {next}"))?;
        let bitmap = Vec::from_iter(self.bitmap.iter().map(|name| format!("--bitmap={name}")));
        let mut server = Command::new("qemu-nbd");
        let server = Process::start(
            server.args(["-r", "-t", "-k"]).arg(&socket).args(&bitmap).arg(self.folder.join("disk")),
        )?;
        wait_for("qemu-nbd", || Ok(UnixStream::connect(&socket).ok()))?;
        let uri = format!("nbd+unix:///?socket={}", socket.display());
        let mut command = host.command(&[
            "backup",
            "--json",
            &format!("--job={job}"),
            "--nbd",
            &uri,
            "--next-bitmap",
            &next,
            SAVED_AS,
        ]);
        let finished = run(command.args(&bitmap))?;
        // It only reads, and misses a gentler signal that comes just as it starts.
        server.signal(Signal::KILL);
        server.wait()?;
        fs::remove_file(socket)?;
        if let Some(spent) = if finished.code == Some(0) { self.bitmap.replace(next) } else { Some(next) } {
            self.sh(&format!("qemu-img bitmap --remove disk {spent}"))?;
        }
        Ok(finished)
    }

    /// Restores the snapshot, and compares it with an image in the folder.
    pub fn expect_restores(&self, host: &Client, snapshot: &str, image: &str) -> Result<Finished> {
        let target = tempfile::tempdir_in(&self.folder)?;
        let (restored, finished) = host.restore(snapshot, SAVED_AS.as_ref(), target.path())?;
        self.sh(&format!("qemu-img compare -F raw {image} '{}' >&2", restored.display())).map(|_| finished)
    }
}
