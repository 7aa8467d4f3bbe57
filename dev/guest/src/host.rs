//! A guest that is enrolled in a cluster.

use std::{fs, net::SocketAddr, ops::Deref, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process};
use serde_json::Value;

use crate::{Image, Machine};

/// The cluster runs outside, at full speed, and outlives the guest's power cuts.
pub struct Host {
    machine: Machine,
    /// Runs `cairn` outside, with the guest's credential.
    pub outside: Client,
    pub cluster: LocalCluster,
}

impl Host {
    /// Installs `binary` as `/usr/bin/cairn`, and its credential where the package has it. `None` if the test is skipped.
    pub fn boot(binary: impl AsRef<Path>, disks: usize) -> Result<Option<Self>> {
        let Some(image) = Image::find()? else { return Ok(None) };
        let cluster = LocalCluster::start(&binary, ClusterSpec::nodes(1).lease("10m"))?;
        let outside = cluster.host("guest")?;
        let credential = fs::read_to_string(&outside.config)?;
        let machine = Machine::boot(image, disks, &ports_in(&credential)?)?;
        // Most of a debug build is its symbols, and copying is slow in the guest.
        Process::run(
            Command::new("strip").arg(binary.as_ref()).arg("-o").arg(machine.share().join("cairn")),
        )?
        .ok()?;
        fs::write(machine.share().join("credential.toml"), credential)?;
        machine.sh(
            "install /share/cairn /usr/bin; install -Dm 600 -t /etc/cairn /share/credential.toml; sync",
        )?;
        Ok(Some(Self { machine, outside, cluster }))
    }

    /// Runs the jobs of `/etc/cairn/jobs.toml`, which must end with the code `exit`. Returns the first one's outcome.
    pub fn run_jobs(&self, exit: i32) -> Result<Value> {
        let ended = self.run("cairn run --json")?;
        ensure!(ended.code == exit, "the jobs should exit with {exit}: {ended:#?}");
        Ok(serde_json::from_str::<Value>(&ended.stdout)?[0].take())
    }

    /// The content of a file in the latest snapshot.
    pub fn saved(&self, path: &str) -> Result<String> {
        Ok(self.outside.run(&["dump", "latest", path])?.ok()?.stdout)
    }
}

impl Deref for Host {
    type Target = Machine;

    fn deref(&self) -> &Machine {
        &self.machine
    }
}

fn ports_in(credential: &str) -> Result<Vec<u16>> {
    let credential: toml::Table = credential.parse()?;
    let nodes =
        credential.get("nodes").and_then(toml::Value::as_array).context("the credential lists no nodes")?;
    nodes.iter().map(|node| Ok(node.as_str().unwrap_or_default().parse::<SocketAddr>()?.port())).collect()
}
