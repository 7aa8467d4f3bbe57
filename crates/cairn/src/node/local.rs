//! A cluster on this machine, with a process for each node.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use cairn_core::{Context, Result, ensure, error};
use cairn_env::{OsRuntime, Runtime};
use cairn_ledger::{
    NodeSpec, Settings,
    messages::{GetStatus, Status},
};
use cairn_ledger_client::LedgerClient;
use cairn_ledger_policy::Assess;
use futures::future;
use serde_json::json;
use tokio::process::{Child, Command};

use super::{
    founding, process,
    settings::{NodeSettings, SETTINGS_FILE},
};
use crate::{credential::Credential, output, settings_file};

/// Below the range that Linux gives to outgoing connections, so that none takes a port while its node is down.
const PORTS: Range<u64> = 10_000..32_768;
const READY_POLL: Duration = Duration::from_millis(25);
const LOG_FILE: &str = "node.log";

/// The nodes die with this process, however it ends.
pub struct LocalCluster {
    pub admin_file: PathBuf,
    pub nodes: Vec<LocalNode>,
    is_new: bool,
    _ports: Vec<Reservation>,
}

pub struct LocalNode {
    pub name: String,
    dir: PathBuf,
    pub process: Child,
}

/// Keeps other local clusters off a port while its node is starting or dead. It holds the UDP port of that number,
/// which is as exclusive, and in nobody's way.
struct Reservation {
    port: u16,
    _socket: UdpSocket,
}

impl Reservation {
    fn take(port: u16) -> Option<Self> {
        Some(Self { port, _socket: UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()? })
    }

    fn of_node(dir: &Path) -> Option<Self> {
        Self::take(NodeSettings::load(dir).ok()?.address.0.parse::<SocketAddr>().ok()?.port())
    }
}

fn node_name(number: usize) -> String {
    format!("node{number}")
}

impl LocalCluster {
    /// Starts the cluster in `dir`. If there is none, it first makes one from `plan`, which gives a node count and
    /// settings, and from the `predecessor`.
    /// Any `disks` are dealt to the nodes in turn, in place of those that they have.
    pub async fn start(
        dir: &Path,
        disks: &[PathBuf],
        plan: impl FnOnce() -> (usize, Settings),
        predecessor: impl Future<Output = Result<Option<founding::Predecessor>>>,
    ) -> Result<Self> {
        let disks = super::disks::existing(disks).context(|| "--disks")?;
        let dir = std::path::absolute(dir).context(|| "--dir")?;
        let admin_file = dir.join("admin.toml");
        let is_new = !admin_file.exists();
        let mut ports = Vec::new();
        if is_new {
            let ((count, settings), predecessor) = (plan(), predecessor.await?);
            let node = |(index, port): (usize, u16)| {
                let name = node_name(index + 1);
                let address = format!("{}:{port}", Ipv4Addr::LOCALHOST).into();
                (
                    NodeSpec { name: name.clone(), address, domain: name.clone(), is_witness: false },
                    dir.join(name),
                )
            };
            ports = free_ports(count, OsRuntime::current().random())?;
            let nodes: Vec<_> = ports.iter().map(|reserved| reserved.port).enumerate().map(node).collect();
            founding::found(settings, &nodes, &admin_file, predecessor)?;
        }
        let names: Vec<_> =
            (1..).map(node_name).take_while(|name| dir.join(name).join(SETTINGS_FILE).exists()).collect();
        ensure!(
            !names.is_empty(),
            Invalid,
            "{} has an admin.toml but no node1; choose another folder",
            output::path(&dir)
        );
        // Otherwise nodes that are running already would answer for ours, and we would call that ready.
        for (index, name) in names.iter().enumerate() {
            let _lock = process::lock(&dir.join(name)).await?;
            if !disks.is_empty() {
                let dealt = disks.iter().skip(index).step_by(names.len()).cloned().collect();
                super::disks::replace(&dir.join(name), dealt)?;
            }
        }
        if !is_new {
            ports.extend(names.iter().filter_map(|name| Reservation::of_node(&dir.join(name))));
        }
        let nodes =
            names.iter().map(|name| LocalNode::spawn(name, dir.join(name))).collect::<Result<Vec<_>>>()?;
        Ok(Self { admin_file, nodes, is_new, _ports: ports })
    }

    /// Waits until every node serves, and writes `nodes.json`. Fails if a node ends first.
    pub async fn ready(&mut self) -> Result<Status> {
        let admin = Credential::load(&self.admin_file)?;
        let ledger = LedgerClient::new(admin.env()?, admin.seeds());
        let is_new = self.is_new;
        let serving = async {
            loop {
                // A reopened cluster may have lost data, and must still come up for its owner to look at it.
                match ledger.ask(GetStatus).await {
                    Ok(status) if is_new && check_disks(&status).is_err() => {
                        return check_disks(&status).map(|()| status);
                    }
                    Ok(status)
                        if status.is_healthy()
                            || (!is_new || status.summary.recovering) && is_serving(&status) =>
                    {
                        return Ok(status);
                    }
                    Err(error) if !error.is(cairn_core::ErrorKind::Unavailable) => return Err(error),
                    _ => tokio::time::sleep(READY_POLL).await,
                }
            }
        };
        let status = tokio::select! {
            status = serving => status?,
            (error, ..) = future::select_all(self.nodes.iter_mut().map(|node| Box::pin(node.failure()))) => {
                return Err(error);
            }
        };
        let entry = |node: &LocalNode| json!({ "name": node.name, "pid": node.process.id(), "dir": node.dir.to_string_lossy() });
        let list = serde_json::Value::from_iter(self.nodes.iter().map(entry));
        settings_file::write_private(&self.admin_file.with_file_name("nodes.json"), &format!("{list:#}\n"))?;
        Ok(status)
    }

    /// Kills the nodes, which loses nothing that they acknowledged, and waits until they are gone.
    pub async fn stop(mut self) {
        future::join_all(self.nodes.iter_mut().map(|node| node.process.kill())).await;
    }
}

fn check_disks(status: &Status) -> Result<()> {
    let mut disks = status.reports.values().flat_map(|report| &report.disks);
    disks
        .find_map(|disk| Some(error!(Io, "can't use {}: {}", disk.path, disk.problem.as_ref()?)))
        .map_or(Ok(()), Err)
}

/// A halted ledger serves no better for any wait.
fn is_serving(status: &Status) -> bool {
    status.summary.halted
        || status.map.members().all(|node| {
            status.reports.get(&node.id).is_some_and(|report| {
                report.failure().is_some() || node.up && report.caught_up && report.index_loaded
            })
        })
}

impl LocalNode {
    fn spawn(name: &str, dir: PathBuf) -> Result<Self> {
        let spawn = || {
            let log = fs::File::options().create(true).append(true).open(dir.join(LOG_FILE))?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["node", "--end-with-parent", &std::process::id().to_string(), "--dir"]).arg(&dir);
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()
        };
        let process = spawn().context(|| format!("can't start {name}"))?;
        Ok(Self { name: name.into(), dir, process })
    }

    /// Waits for the process to end, and says why it did.
    pub async fn failure(&mut self) -> cairn_core::Error {
        let status =
            self.process.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
        let log = self.dir.join(LOG_FILE);
        let text = fs::read_to_string(&log).unwrap_or_default();
        let cause = text.lines().next_back().and_then(|line| line.strip_prefix("error: ")).unwrap_or(&status);
        error!(Io, "{} stopped ({cause}); see {}", self.name, output::path(&log))
    }
}

/// `draw` picks where the search begins.
fn free_ports(count: usize, draw: u64) -> Result<Vec<Reservation>> {
    let span = PORTS.end - PORTS.start;
    let first = draw % span;
    let candidates = (0..span).map(|step| (PORTS.start + (first + step) % span) as u16);
    let ports: Vec<_> = candidates
        .filter_map(Reservation::take)
        .filter(|reserved| TcpListener::bind((Ipv4Addr::LOCALHOST, reserved.port)).is_ok())
        .take(count)
        .collect();
    ensure!(ports.len() == count, Io, "can't find {count} free ports on {}", Ipv4Addr::LOCALHOST);
    Ok(ports)
}

#[test]
fn two_clusters_that_start_at_once_get_different_ports() -> Result<()> {
    let (first, second) = (free_ports(6, 7)?, free_ports(6, 7)?);
    assert!(first.iter().all(|taken| second.iter().all(|other| other.port != taken.port)));
    Ok(())
}
