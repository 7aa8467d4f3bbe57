//! A server's own ext4, in a sparse file.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use cairn_lab::harness::{Client, Process, Watcher};

/// For what a server of any size has beside its share of the files.
const SPARE_BYTES: u64 = 1 << 30;
const SPARE_INODES: usize = 50_000;

pub struct Volume {
    pub top: PathBuf,
    /// The service that follows it.
    service: Option<Watcher>,
}

impl Volume {
    pub fn new(folder: &Path, files: usize, bytes: u64) -> Result<Self> {
        let (image, top) = (folder.join("volume"), folder.join("files"));
        fs::create_dir_all(&top)?;
        File::create(&image)?.set_len(bytes + SPARE_BYTES)?;
        let inodes = (files + files / 5 + SPARE_INODES).to_string();
        Process::run(Command::new("mkfs.ext4").args(["-q", "-m0", "-Jsize=256", "-N", &inodes]).arg(&image))?
            .ok()?;
        let mut attach = Command::new("losetup");
        let device =
            Process::run(attach.args(["--find", "--show", "--direct-io=on"]).arg(image))?.ok()?.stdout;
        let mounted = Process::run(
            Command::new("mount").args(["-o", "noinit_itable,discard", device.trim()]).arg(&top),
        );
        // The device then goes with its last user.
        Process::run(Command::new("losetup").args(["-d", device.trim()]))?.ok()?;
        mounted?.ok().map(|_| Self { top, service: None })
    }

    /// Starts the service for this volume alone, and has the host ask it.
    pub fn follow(&mut self, host: &mut Client) -> Result<()> {
        let service = Watcher::follow(&host.binary, &self.top.with_file_name(""), &self.top)?;
        host.variables.push(("CAIRN_WRITES_SOCKET".into(), service.socket.display().to_string()));
        self.service = Some(service);
        Ok(())
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.service = None;
        let _ = Process::run(Command::new("umount").arg("-l").arg(&self.top));
    }
}
