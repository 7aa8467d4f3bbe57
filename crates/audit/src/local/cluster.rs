//! Nodes at 4+2 on this machine, each a child process behind a relay.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::relay::Relay;
use crate::{
    command::{POLL, Process, Running},
    record::Ending,
};

pub struct Cluster {
    pub nodes: Vec<Node>,
    cairn: PathBuf,
    dir: PathBuf,
}

pub struct Node {
    pub name: String,
    pub dir: PathBuf,
    pub relay: Relay,
    cairn: PathBuf,
    process: Option<Process>,
}

impl Cluster {
    pub fn create(cairn: &Path, dir: &Path, nodes: usize, lease: &str) -> Result<Self> {
        form(cairn, dir, nodes, lease)?;
        let nodes = (1..=nodes).map(|number| Node::adopt(cairn, dir, format!("node{number}")));
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, cairn: cairn.to_owned(), dir: dir.to_owned() })
    }

    pub fn admin(&self) -> PathBuf {
        self.dir.join("admin.toml")
    }

    pub fn ask<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<(Ending, Option<T>)> {
        self.ask_as(&self.admin(), &self.dir.join("cache"), arguments)
    }

    pub fn ask_as<T: DeserializeOwned>(
        &self,
        credential: &Path,
        cache: &Path,
        arguments: &[&str],
    ) -> Result<(Ending, Option<T>)> {
        let mut command = Command::new(&self.cairn);
        command.arg("--json").arg("--config").arg(credential).arg("--cache-dir").arg(cache);
        Running::start(command.args(arguments))?.finish()
    }

    /// Returns the new host's credential.
    pub fn enrol(&self, host: &str) -> Result<PathBuf> {
        let credential = self.dir.join(format!("{host}.toml"));
        let (ending, _) =
            self.ask::<IgnoredAny>(&["host", "add", host, "--out", &credential.to_string_lossy()])?;
        ensure!(ending == Ending::Succeeded, "can't enrol {host}: {ending:?}");
        Ok(credential)
    }
}

/// Has `cairn dev` make the nodes' folders, and stops it.
fn form(cairn: &Path, dir: &Path, nodes: usize, lease: &str) -> Result<()> {
    let log = dir.with_extension("log");
    let mut command = Command::new(cairn);
    command.args(["dev", "--nodes", &nodes.to_string(), "--code", "4+2", "--lease", lease, "--dir"]).arg(dir);
    let mut dev = Process::start(command.stdout(File::create(&log)?))?;
    while !fs::read_to_string(&log)?.lines().any(|line| line.starts_with("ready")) {
        ensure!(!dev.wait_for(POLL)?, "`cairn dev` ended before it was ready");
    }
    dev.signal(Signal::TERM)?;
    ensure!(dev.wait_for(Duration::from_secs(60))?, "`cairn dev` didn't stop");
    Ok(())
}

impl Node {
    fn adopt(cairn: &Path, cluster: &Path, name: String) -> Result<Self> {
        let dir = cluster.join(&name);
        let text = fs::read_to_string(dir.join("node.toml"))?;
        let settings: toml::Table = toml::from_str(&text)?;
        let address =
            settings.get("address").and_then(toml::Value::as_str).context("a node has no address")?;
        let address: SocketAddr = address.parse()?;
        // The relay holds the port on the node's old loopback address, which keeps others from choosing it.
        let listen = SocketAddr::from((Ipv4Addr::new(127, 0, 0, 2), address.port()));
        fs::write(dir.join("node.toml"), format!("listen = \"{listen}\"\n{text}"))?;
        let relay = Relay::start(TcpListener::bind(address)?, listen);
        let mut node = Self { name, dir, relay, cairn: cairn.to_owned(), process: None };
        node.start()?;
        Ok(node)
    }

    pub fn start(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.dir.join("node.log"))?;
        let mut command = Command::new(&self.cairn);
        self.process = Some(Process::start(command.args(["node", "--dir"]).arg(&self.dir).stderr(log))?);
        Ok(())
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        let process = self.process.as_mut().context("the node isn't running")?;
        ensure!(!process.has_ended()?, "{} ended by itself; see its node.log", self.name);
        process.signal(signal)
    }

    pub fn kill(&mut self) -> Result<()> {
        self.signal(Signal::KILL)?;
        self.process = None;
        Ok(())
    }
}
