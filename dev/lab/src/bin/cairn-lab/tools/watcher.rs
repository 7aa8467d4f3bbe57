//! Runs `cairn watch-writes` with a socket and a mount of tracefs of its own. It traces only disks that it is asked about.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use cairn_lab::harness::{Process, Signal, wait_for};

pub struct Watcher {
    pub socket: PathBuf,
    tracing: PathBuf,
    service: Option<Process>,
}

impl Watcher {
    pub fn start(cairn: &Path, folder: &Path) -> Result<Self> {
        let (socket, tracing) = (folder.join("writes"), folder.join("tracing"));
        fs::create_dir(&tracing)?;
        Process::run(Command::new("mount").args(["-t", "tracefs", "tracefs"]).arg(&tracing))?.ok()?;
        let mut watcher = Self { socket, tracing, service: None };
        let mut service = Command::new(cairn);
        service
            .args(["watch-writes", "--tracing"])
            .arg(&watcher.tracing)
            .env("CAIRN_WRITES_SOCKET", &watcher.socket);
        watcher.service = Some(Process::start(&mut service)?);
        wait_for("cairn watch-writes", || Ok(watcher.socket.exists().then_some(())))?;
        Ok(watcher)
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        if let Some(service) = self.service.take() {
            service.signal(Signal::TERM);
            service.wait().iter().for_each(|finished| eprint!("{}", finished.stderr));
        }
        let _ = Process::run(Command::new("umount").arg(&self.tracing));
    }
}
