//! Cairn, with its default settings.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result};
use cairn_lab::{
    harness::{Client, Finished, LocalCluster, Process, Watcher},
    manifest::Detail,
};

use super::{Backup, Source, Tool};

pub struct Cairn {
    admin: Client,
    cluster: Option<LocalCluster>,
    trusts_timestamps: bool,
    watcher: Option<Watcher>,
}

impl Cairn {
    pub fn local(cluster: LocalCluster) -> Self {
        Self {
            admin: cluster.admin().clone(),
            cluster: Some(cluster),
            trusts_timestamps: false,
            watcher: None,
        }
    }

    pub fn remote(binary: &Path, config: &Path, folder: &Path) -> Self {
        Self {
            admin: Client::new(binary, config, folder),
            cluster: None,
            trusts_timestamps: false,
            watcher: None,
        }
    }

    fn host(&self, name: &str) -> Client {
        let config = self.admin.scratch.join(format!("credentials/{name}.toml"));
        Client { config, cache: self.caches().join(name), ..self.admin.clone() }
    }
}

impl Tool for Cairn {
    fn enrol(&self, hosts: &[&str]) -> Result<()> {
        let names = self.admin.scratch.join("host-names");
        std::fs::write(&names, hosts.join("\n"))?;
        let mut import = self.admin.command(&["host", "import"]);
        Process::run(import.arg(names).arg("--out-dir").arg(self.admin.scratch.join("credentials")))?
            .ok()
            .map(drop)
    }

    fn upgrade(&mut self, binary: &Path) -> Result<()> {
        self.cluster.as_mut().context("only a local cluster can be upgraded")?.upgrade(binary)?;
        self.admin.binary = binary.into();
        self.admin.wait_upgraded()
    }

    fn prefill(&self, chunks: u64) -> Result<()> {
        prefill(&self.admin, chunks)
    }

    fn caches(&self) -> PathBuf {
        self.admin.scratch.join("caches")
    }

    fn trust_timestamps(&mut self, trusts: bool) {
        self.trusts_timestamps = trusts;
    }

    fn watch_writes(&mut self, volume: Option<&Path>) -> Result<()> {
        let (Client { binary, scratch, .. }, help) =
            (&self.admin, self.admin.run(&["watch-writes", "--help"])?);
        self.watcher = match volume {
            Some(volume) if help.stdout.contains("--only") => Some(Watcher::follow(binary, scratch, volume)?),
            None if help.code == Some(0) => Some(Watcher::start(binary, scratch)?),
            _ => None,
        };
        Ok(())
    }

    fn backup(&self, source: Source, _: u64) -> Result<Backup> {
        let trust = ["--trust-timestamps", source.path.to_str().context("the source's path isn't UTF-8")?];
        let options = if self.trusts_timestamps { &trust[..] } else { &[] };
        let mut backup = self.host(source.host).command(&["backup", "--json"]);
        backup.envs(self.watcher.iter().map(|watcher| ("CAIRN_WRITES_SOCKET", &watcher.socket)));
        run_backup(backup.arg(source.path).args(options))
    }

    fn back_up_list(&self, host: &str, list: &Path) -> Result<Backup> {
        run_backup(self.host(host).command(&["backup", "--json", "--files-from"]).arg(list))
    }

    fn back_up_output(&self, host: &str, command: &[&OsStr]) -> Result<Backup> {
        let words = ["backup", "--json", "--job", "output", "--stdin-from-command", "--"];
        run_backup(self.host(host).command(&words).args(command))
    }

    fn dump(&self, host: &str, snapshot: &str, file: Option<&Path>) -> Command {
        let mut dump = self.host(host).command(&["dump", snapshot]);
        dump.arg(file.unwrap_or("/stdin".as_ref()));
        dump
    }

    fn restore(&self, source: Source, snapshot: &str, folder: &Path) -> Result<(PathBuf, Finished)> {
        self.host(source.host).restore(snapshot, source.path, folder)
    }

    fn expire(&self, _: u64, snapshots: &[String]) -> Result<()> {
        Process::run(self.admin.command(&["forget"]).args(snapshots))?.ok()?;
        self.admin.json(&["gc", "--grace", "0s"]).map(drop)
    }

    fn expires_during_backups(&self) -> bool {
        true
    }

    fn detail(&self) -> Detail {
        Detail::Everything
    }

    fn stored_bytes(&self) -> u64 {
        self.cluster.as_ref().map_or(0, LocalCluster::stored_bytes)
    }

    fn server_cpu(&self) -> Duration {
        self.cluster.as_ref().map_or(Duration::ZERO, LocalCluster::cpu)
    }

    fn local_cluster(&mut self) -> Option<&mut LocalCluster> {
        self.cluster.as_mut()
    }
}

fn run_backup(backup: &mut Command) -> Result<Backup> {
    let process = Process::run(backup)?.ok()?;
    let snapshot = process.json()?["snapshot"].as_str().context("the backup named no snapshot")?.to_owned();
    Ok(Backup { snapshot, process })
}

/// Adds entries without chunk data to the index, from a process of its own, whose memory then goes.
fn prefill(admin: &Client, chunks: u64) -> Result<()> {
    let mut fill = Command::new(std::env::current_exe()?);
    Process::run(
        fill.args(["index", "fill", "--entries", &chunks.to_string(), "--config"]).arg(&admin.config),
    )?
    .ok()?;
    admin.wait_healthy().map(drop)
}
