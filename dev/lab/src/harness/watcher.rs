//! Runs `cairn watch-writes` with a socket and a mount of tracefs of its own. It traces only disks that it is asked about.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;

use super::{Process, Signal, wait_for};

pub struct Watcher {
    pub socket: PathBuf,
    tracing: PathBuf,
    service: Option<Process>,
}

impl Watcher {
    /// It records written sectors.
    pub fn start(cairn: &Path, folder: &Path) -> Result<Self> {
        Self::start_with(
            folder,
            Command::new(cairn).arg("watch-writes").env("CAIRN_RECORD_SECTORS", "1"),
            "writes",
        )
    }

    /// It keeps the journal of changes of one volume, as the package has it do.
    pub fn follow(cairn: &Path, folder: &Path, volume: &Path) -> Result<Self> {
        Self::start_with(
            folder,
            Command::new(cairn).args(["watch-writes", "--only"]).arg(volume),
            "writes.journal",
        )
    }

    /// The service makes the socket `last` once it is ready.
    fn start_with(folder: &Path, service: &mut Command, last: &str) -> Result<Self> {
        let (socket, tracing) = (folder.join("writes"), folder.join("tracing"));
        fs::create_dir(&tracing)?;
        Process::run(Command::new("mount").args(["-t", "tracefs", "tracefs"]).arg(&tracing))?.ok()?;
        let mut watcher = Self { socket, tracing, service: None };
        service.arg("--tracing").arg(&watcher.tracing).env("CAIRN_WRITES_SOCKET", &watcher.socket);
        watcher.service = Some(Process::start(service)?);
        wait_for("cairn watch-writes", || Ok(folder.join(last).exists().then_some(())))?;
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
