//! A cluster started by `cairn dev`, and the faults that can be done to it.

use std::{
    fs::{self, File},
    net::UdpSocket,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use serde::Deserialize;
use tempfile::TempDir;

use super::{Client, Hooks, Process, Signal, signal, wait_for};
use crate::manifest::disk_usage;

#[derive(Clone, Debug, clap::Args)]
pub struct ClusterSpec {
    /// How many node processes to start
    #[arg(long, default_value_t = 6)]
    pub nodes: usize,
    /// The erasure code [default: Cairn's own for that many nodes]
    #[arg(long)]
    pub code: Option<String>,
    /// How long a silent writer is kept open
    #[arg(long, default_value = "60s")]
    pub lease: String,
    /// The store's mean chunk size, in bytes
    #[arg(long)]
    pub chunk_size: Option<u32>,
    /// For the nodes and every client.
    #[arg(skip)]
    pub variables: Vec<(String, String)>,
    /// Further options of `cairn dev`.
    #[arg(skip)]
    pub options: Vec<String>,
}

impl ClusterSpec {
    pub fn nodes(nodes: usize) -> Self {
        Self {
            nodes,
            code: None,
            lease: "60s".into(),
            chunk_size: None,
            variables: Vec::new(),
            options: Vec::new(),
        }
    }

    pub fn lease(self, lease: &str) -> Self {
        Self { lease: lease.into(), ..self }
    }

    pub fn chunk_size(self, bytes: u32) -> Self {
        Self { chunk_size: Some(bytes), ..self }
    }
}

#[derive(Deserialize)]
struct Node {
    name: String,
    pid: u32,
    dir: PathBuf,
}

/// Nodes are numbered from 0. Dropping it kills every process and removes every file.
pub struct LocalCluster {
    admin: Client,
    spec: ClusterSpec,
    nodes: Vec<Node>,
    /// `cairn dev` and the nodes restarted by hand. Each leads a process group.
    children: Vec<Child>,
    /// `cairn dev` keeps other clusters off its ports by holding the same numbers in UDP. These take over once it is dead.
    reservations: Vec<UdpSocket>,
    root: PathBuf,
    removed: Option<TempDir>,
}

impl LocalCluster {
    /// Starts a cluster in the system's temporary folder.
    pub fn start(binary: impl AsRef<Path>, spec: ClusterSpec) -> Result<Self> {
        Self::start_in(&std::env::temp_dir(), binary.as_ref(), spec)
    }

    pub fn start_in(parent: &Path, binary: &Path, spec: ClusterSpec) -> Result<Self> {
        let root = tempfile::Builder::new().prefix("cairn-").tempdir_in(parent)?;
        let mut cluster = Self::start_at(root.path(), binary, spec)?;
        cluster.removed = Some(root);
        Ok(cluster)
    }

    /// Carries on with the cluster that `root` holds, if any. Its files stay when it is dropped.
    pub fn start_at(root: &Path, binary: &Path, spec: ClusterSpec) -> Result<Self> {
        let hooks = Hooks(root.join("hooks"));
        fs::create_dir_all(&hooks.0)?;
        let admin = Client {
            hooks: Some(hooks),
            variables: spec.variables.clone(),
            ..Client::new(binary, &root.join("cluster/admin.toml"), root)
        };
        let (nodes, children, reservations, removed) = Default::default();
        let mut cluster = Self { admin, spec, nodes, children, reservations, root: root.into(), removed };
        cluster.reopen()?;
        Ok(cluster)
    }

    /// Runs `cairn dev` on the cluster's folder. No node may be running.
    pub fn reopen(&mut self) -> Result<()> {
        let (dir, ready) = (self.path("cluster"), self.path("dev.out"));
        let ClusterSpec { nodes, code, lease, chunk_size, options, .. } = &self.spec;
        let mut dev = self.admin.command(&["dev", "--nodes", &nodes.to_string(), "--lease", lease, "--dir"]);
        dev.arg(&dir).args(code.iter().map(|code| format!("--code={code}")));
        dev.args(chunk_size.map(|bytes| format!("--chunk-size={bytes}")));
        self.launch(dev.args(options).stdout(File::create(&ready)?))?;
        wait_for("cairn dev to be ready", || {
            let ended = self.children.last_mut().expect("it was just launched").try_wait()?;
            ensure!(ended.is_none(), "cairn dev ended:\n{}", self.log());
            Ok(fs::read_to_string(&ready)?.lines().any(|line| line.starts_with("ready")).then_some(()))
        })?;
        self.nodes = serde_json::from_slice(&fs::read(dir.join("nodes.json"))?)?;
        Ok(())
    }

    fn launch(&mut self, command: &mut Command) -> Result<u32> {
        let log = File::options().create(true).append(true).open(self.path("log"))?;
        let child = command.stdin(Stdio::null()).stderr(log).process_group(0).spawn()?;
        let pid = child.id();
        self.children.push(child);
        Ok(pid)
    }

    pub fn admin(&self) -> &Client {
        &self.admin
    }

    pub fn host(&self, name: &str) -> Result<Client> {
        self.admin.add_host(name)
    }

    /// Shared by the nodes and by every client that comes from this cluster.
    pub fn hooks(&self) -> &Hooks {
        self.admin.hooks.as_ref().expect("a local cluster has hooks")
    }

    /// A path in the cluster's scratch folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// What `cairn dev` and the nodes have written to standard error.
    pub fn log(&self) -> String {
        let logs = self.nodes.iter().map(|node| node.dir.join("node.log")).chain([self.path("log")]);
        let text =
            |log: PathBuf| format!("== {}\n{}", log.display(), fs::read_to_string(&log).unwrap_or_default());
        logs.map(text).collect()
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn node_dir(&self, node: usize) -> &Path {
        &self.nodes[node].dir
    }

    pub fn node_name(&self, node: usize) -> &str {
        &self.nodes[node].name
    }

    pub fn node_pid(&self, node: usize) -> u32 {
        self.nodes[node].pid
    }

    pub fn node_with_pid(&self, pid: u32) -> Result<usize> {
        self.nodes.iter().position(|node| node.pid == pid).context("no node has that process id")
    }

    pub fn leader(&self) -> Result<usize> {
        let status = self.admin.json(&["status"])?;
        self.nodes.iter().position(|node| status["leader"] == node.name).context("the status names no leader")
    }

    /// Kills a node with SIGKILL, and waits until it is gone.
    pub fn kill(&self, node: usize) -> Result<()> {
        let pid = self.nodes[node].pid;
        // The id of a node that died earlier may belong to some other process by now.
        let is_ours =
            |fields: &Vec<String>| self.children.iter().any(|child| child.id().to_string() == fields[2]);
        if process_stat(pid).filter(is_ours).is_some() {
            signal(pid, Signal::KILL);
        }
        // A zombie whose other threads are still ending may yet hold its port and locks.
        let is_gone =
            || process_stat(pid).filter(is_ours).is_none_or(|fields| fields[0] == "Z" && fields[17] == "1");
        wait_for("a killed node to end", || Ok(is_gone().then_some(())))
    }

    pub fn freeze(&self, node: usize) {
        signal(self.nodes[node].pid, Signal::STOP);
    }

    pub fn thaw(&self, node: usize) {
        signal(self.nodes[node].pid, Signal::CONT);
    }

    /// Starts a node that was killed. It doesn't wait for it to serve.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.restart_with(node, &self.admin.binary.clone())
    }

    /// The same, with another build.
    pub fn restart_with(&mut self, node: usize, binary: &Path) -> Result<()> {
        let mut command = Client { binary: binary.into(), ..self.admin.clone() }.command(&["node", "--dir"]);
        self.nodes[node].pid = self.launch(command.arg(&self.nodes[node].dir).stdout(Stdio::null()))?;
        Ok(())
    }

    /// Stops every node, and starts them all with another build.
    pub fn upgrade(&mut self, binary: &Path) -> Result<()> {
        self.kill_all()?;
        self.admin.binary = binary.into();
        self.reopen()
    }

    /// Gives a killed node an empty disk.
    pub fn wipe(&self, node: usize) -> Result<()> {
        Ok(fs::remove_dir_all(self.data(node))?)
    }

    /// Copies a killed node's disk, for [`LocalCluster::roll_back`].
    pub fn save_disk(&self, node: usize) -> Result<()> {
        let image = self.path(&format!("disk-{node}"));
        let _ = fs::remove_dir_all(&image);
        Process::run(Command::new("cp").arg("-a").arg(self.data(node)).arg(image))?.ok().map(drop)
    }

    /// Gives a killed node the disk that was last saved.
    pub fn roll_back(&self, node: usize) -> Result<()> {
        self.wipe(node)?;
        Ok(fs::rename(self.path(&format!("disk-{node}")), self.data(node))?)
    }

    /// Kills every process at once. [`LocalCluster::reopen`] starts them again.
    pub fn kill_all(&mut self) -> Result<()> {
        let addresses: Vec<_> = self.nodes.iter().filter_map(|node| address_of(&node.dir)).collect();
        for child in &self.children {
            let _ = rustix::process::kill_process_group(Pid::from_child(child), Signal::KILL);
        }
        for child in &self.children {
            // Left unreaped, so that its id stays ours.
            let _ =
                waitid(WaitId::Pid(Pid::from_child(child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        }
        self.reservations.extend(addresses.iter().filter_map(|address| UdpSocket::bind(address).ok()));
        (0..self.nodes.len()).try_for_each(|node| self.kill(node))?;
        self.nodes.iter_mut().for_each(|node| node.pid = 0);
        self.children.drain(..).try_for_each(|mut child| Ok(child.wait().map(drop)?))
    }

    /// What all nodes hold on disk, their ledger and index files included.
    pub fn stored_bytes(&self) -> u64 {
        (0..self.nodes.len()).map(|node| disk_usage(&self.data(node))).sum()
    }

    /// The processor time that the running nodes have used.
    pub fn cpu(&self) -> Duration {
        (0..self.nodes.len()).map(|node| self.node_cpu(node)).sum()
    }

    pub fn node_cpu(&self, node: usize) -> Duration {
        cpu_of(self.node_pid(node))
    }

    pub fn resident_bytes(&self, node: usize) -> Result<u64> {
        let stats = process_stat(self.node_pid(node)).context("the node doesn't run")?;
        Ok(stats[21].parse::<u64>()? * rustix::param::page_size() as u64)
    }

    fn data(&self, node: usize) -> PathBuf {
        self.nodes[node].dir.join("data")
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let _ = self.kill_all();
        // The test runner shows this only for a test that failed.
        let log = self.log();
        let lines: Vec<&str> = log.lines().collect();
        if std::env::var_os("CAIRN_LAB_LOG").is_some() || std::thread::current().name() != Some("main") {
            eprintln!("{}", lines[lines.len().saturating_sub(200)..].join("\n"));
        }
    }
}

fn address_of(node_dir: &Path) -> Option<String> {
    let settings: toml::Table = fs::read_to_string(node_dir.join("node.toml")).ok()?.parse().ok()?;
    Some(settings.get("address")?.as_str()?.into())
}

/// The fields of `/proc/PID/stat` that follow the command's name.
fn process_stat(pid: u32) -> Option<Vec<String>> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}

/// The processor time that a process has used.
pub fn cpu_of(pid: u32) -> Duration {
    let stats = process_stat(pid).into_iter();
    let ticks: u64 = stats.flat_map(|fields| [11, 12].map(|at| fields[at].parse().unwrap_or(0))).sum();
    Duration::from_millis(ticks * 10)
}
