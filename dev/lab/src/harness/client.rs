//! Running `cairn` with one credential.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use serde_json::Value;

use super::{Finished, Hooks, Process, wait_for};
use crate::manifest::Manifest;

#[derive(Clone)]
pub struct Client {
    pub binary: PathBuf,
    pub config: PathBuf,
    /// Holds the credentials of the hosts that this client adds, and restores while they are compared.
    pub scratch: PathBuf,
    pub cache: PathBuf,
    pub hooks: Option<Hooks>,
    pub variables: Vec<(String, String)>,
}

impl Client {
    pub fn new(binary: &Path, config: &Path, scratch: &Path) -> Self {
        let (binary, config, cache) = (binary.into(), config.into(), scratch.join("cache"));
        Self { binary, config, scratch: scratch.into(), cache, hooks: None, variables: Vec::new() }
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(args).env("CAIRN_CONFIG", &self.config).env("CAIRN_CACHE_DIR", &self.cache);
        command.envs(self.hooks.iter().map(|hooks| ("CAIRN_STEP_HOOKS", &hooks.0)));
        command.envs(self.variables.iter().cloned());
        command
    }

    /// Runs a command, whatever its exit code.
    pub fn run(&self, args: &[&str]) -> Result<Finished> {
        Process::run(&mut self.command(args))
    }

    /// Runs a command that must succeed, with `--json`.
    pub fn json(&self, args: &[&str]) -> Result<Value> {
        Process::run(self.command(args).arg("--json"))?.ok()?.json()
    }

    /// Enrols a host. This client must be the admin.
    pub fn add_host(&self, name: &str) -> Result<Self> {
        let folder = self.scratch.join("hosts").join(name);
        std::fs::create_dir_all(&folder)?;
        let config = folder.join("host.toml");
        if !config.exists() {
            Process::run(self.command(&["host", "add", name, "--out"]).arg(&config))?.ok()?;
        }
        Ok(Self { config, cache: folder.join("cache"), ..self.clone() })
    }

    pub fn start_backup(&self, path: &Path, options: &[&str]) -> Result<Process> {
        Process::start(self.command(&["backup", "--json"]).arg(path).args(options))
    }

    /// Makes a backup that must succeed, and returns what it printed.
    pub fn backup(&self, path: &Path) -> Result<Value> {
        self.start_backup(path, &[])?.wait()?.ok()?.json()
    }

    /// Makes a backup that must succeed, and returns the snapshot's id.
    pub fn snapshot(&self, path: &Path) -> Result<String> {
        self.start_backup(path, &[])?.wait()?.snapshot()
    }

    /// Restores below `folder` with an empty cache. Returns where `source` now is.
    pub fn restore(&self, snapshot: &str, source: &Path, folder: &Path) -> Result<(PathBuf, Finished)> {
        let (cold, target) = (Self { cache: folder.join("cache"), ..self.clone() }, folder.join("target"));
        let finished = Process::run(cold.command(&["restore", snapshot]).arg(&target))?.ok()?;
        Ok((target.join(source.strip_prefix("/")?), finished))
    }

    /// What `source` restores to from an empty cache.
    pub fn restored(&self, snapshot: &str, source: &Path) -> Result<Manifest> {
        let folder = tempfile::tempdir_in(&self.scratch)?;
        Manifest::of(&self.restore(snapshot, source, folder.path())?.0)
    }

    /// Fails unless the snapshot restores to exactly what `source` holds now.
    pub fn expect_restores(&self, snapshot: &str, source: &Path) -> Result<()> {
        Manifest::of(source)?.expect_same(&self.restored(snapshot, source)?)
    }

    /// Waits until `cairn status --json` satisfies `condition`, and returns it.
    pub fn wait_for_status(&self, what: &str, condition: impl Fn(&Value) -> bool) -> Result<Value> {
        let mut last = Value::Null;
        let found = wait_for(what, || {
            last = self.run(&["status", "--json"])?.json().unwrap_or_default();
            Ok((!last.is_null() && condition(&last)).then(|| last.clone()))
        });
        found.map_err(|error| error.context(format!("the last status was {last}")))
    }

    pub fn wait_healthy(&self) -> Result<Value> {
        self.wait_for_status("a healthy cluster", |status| status["healthy"] == true)
    }

    /// The highest format level that any node knows the cluster to be at.
    pub fn level(&self) -> Result<u64> {
        Ok(self.json(&["level"])?["level"].as_u64().unwrap_or_default())
    }

    /// Waits until the cluster is at the newest level.
    pub fn wait_upgraded(&self) -> Result<()> {
        wait_for("the level to rise", || {
            Ok(self.level().is_ok_and(|level| level == u64::from(cairn_core::Level::NEWEST.0)).then_some(()))
        })
    }

    /// The same for the newest level that its nodes support, which may be of an earlier release.
    pub fn wait_at_own_level(&self) -> Result<()> {
        let has_risen = |shown: &Value| {
            shown["nodes"]
                .as_array()
                .is_some_and(|all| all.iter().all(|node| node["supports"] == shown["level"]))
        };
        wait_for("the level to rise", || Ok(self.json(&["level"]).ok().filter(has_risen).map(drop)))
    }

    /// Waits until no backup is open or awaits salvage.
    pub fn wait_settled(&self) -> Result<Value> {
        self.wait_for_status("all writers to settle", |status| status["unsettled_writers"] == 0)
    }
}
