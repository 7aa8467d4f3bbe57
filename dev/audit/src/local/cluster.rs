//! Nodes at 4+2 on this machine, formed as `docs/deploy.md` says. Each is a child process behind a relay.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};

use super::{machine::Volume, relay::Relay};
use crate::{
    command::{Process, Running},
    disk::swap_for_empty,
    outage::Outage,
    record::{Ending, Margin},
};

/// The longest that `docs/reference/disks.md` allows for noticing a dead disk.
pub const DISK_NOTICE: Duration = Duration::from_secs(3);
/// For whatever the cluster has to do by itself, on a store of a few hundred megabytes.
const PATIENCE: Duration = Duration::from_secs(180);
const FAKETIME: &str = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1";
const FIRST_GROUP: u32 = 62_000;

#[derive(Clone, Copy)]
pub struct Shape {
    pub nodes: usize,
    pub racks: usize,
    /// Each node's folders for shards, if it has any apart from `data`.
    pub disks: usize,
}

/// What few clusters need.
#[derive(Default)]
pub struct Setup {
    pub init_options: Vec<String>,
    /// The nodes split the index and the ledger as those of a large store do.
    pub acts_large: bool,
    /// Each node gets its [`Volume`]s and a group id. The process must be isolated.
    pub has_machines: bool,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    /// Nodes that have been drained, and that no further fault touches.
    pub leaving: Vec<Node>,
    pub cairn: PathBuf,
    pub dir: PathBuf,
    disks: usize,
    nodes_made: usize,
    setup: Setup,
}

pub struct Node {
    pub name: String,
    pub rack: usize,
    pub dir: PathBuf,
    pub disks: Vec<PathBuf>,
    pub relay: Relay,
    /// The binary that its next start runs.
    pub cairn: PathBuf,
    /// How wrong its clock is from its next start, as `faketime` takes it.
    pub clock_shift: Option<&'static str>,
    /// The group id under which it runs, by which a cut knows its calls.
    pub group: Option<u32>,
    pub address: SocketAddr,
    pub log: PathBuf,
    acts_large: bool,
    process: Option<Process>,
    /// One for its folder and one for its disks, so that it keeps a journal. They come after the process, to be dropped last.
    pub volumes: Vec<Volume>,
}

/// The part of `cairn status` that decides what happens next. An earlier release leaves some of it out.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Health {
    pub healthy: bool,
    pub halted: bool,
    pub recovering: bool,
    pub leader: Option<String>,
    pub level: u32,
    pub client_level: u32,
    pub bears: Option<Margin>,
    pub lost_packs: u64,
    pub nodes: Vec<Member>,
    pub sites: Vec<Site>,
}

#[derive(Debug, Deserialize)]
pub struct Site {
    pub loss: String,
}

#[derive(Debug, Deserialize)]
pub struct Member {
    pub name: String,
    pub state: String,
    pub role: Option<String>,
    #[serde(default)]
    pub disks: Vec<serde_json::Value>,
}

impl Health {
    pub fn state_of(&self, node: &str) -> Option<&str> {
        self.nodes.iter().find(|member| member.name == node).map(|member| member.state.as_str())
    }

    pub fn is_voter(&self, node: &str) -> bool {
        self.nodes.iter().any(|member| member.name == node && member.role.as_deref() != Some("follower"))
    }
}

#[derive(Deserialize)]
struct Invitation {
    token: String,
}

impl Cluster {
    pub fn create(cairn: &Path, dir: &Path, shape: Shape, lease: &str) -> Result<Self> {
        let cluster = Self::create_with(cairn, dir, shape, lease, Setup::default())?;
        cluster.until_healthy().map(|_| cluster)
    }

    /// It may not be healthy yet, and one that awaits a fill won't be before that.
    pub fn create_with(cairn: &Path, dir: &Path, shape: Shape, lease: &str, setup: Setup) -> Result<Self> {
        fs::create_dir(dir)?;
        let (cairn, dir) = (cairn.to_owned(), std::path::absolute(dir)?);
        let mut cluster =
            Self { nodes: vec![], leaving: vec![], cairn, dir, disks: shape.disks, nodes_made: 0, setup };
        let first = cluster.plan_node(0)?;
        let mut init = Command::new(&cluster.cairn);
        init.args(["--json", "init", "--code", "4+2", "--lease", lease]).args(first.description());
        init.args(&cluster.setup.init_options);
        let (ending, _) =
            Running::start(init.arg("--dir").arg(&first.dir).arg("--out").arg(cluster.admin()))?
                .finish::<IgnoredAny>()?;
        ensure!(ending == Ending::Succeeded, "init: {ending:?}");
        cluster.launch(first)?;
        cluster.until("the first node leads", |health| health.leader.is_some())?;
        (1..shape.nodes).try_for_each(|number| cluster.add_node(number % shape.racks))?;
        set(&cluster.admin(), "nodes", cluster.addresses())?;
        let has_joined = |member: &Member| !matches!(member.state.as_str(), "invited" | "down");
        cluster.until("all have joined", |health| {
            health.nodes.len() == shape.nodes && health.nodes.iter().all(has_joined)
        })?;
        Ok(cluster)
    }

    pub fn add_node(&mut self, rack: usize) -> Result<()> {
        let node = self.plan_node(rack)?;
        let description = node.description();
        let witness = (rack == super::sites::WITNESS_RACK).then_some("--witness");
        let invite: Vec<_> = ["node", "invite"]
            .into_iter()
            .chain(witness)
            .chain(description.iter().map(String::as_str))
            .collect();
        // A token is void once the leader has changed, and the guide then says to invite the name again.
        let join = || {
            let Invitation { token } = self.succeed(&invite)?;
            self.succeed::<IgnoredAny>(&["node", "join", &token, "--dir", &node.dir.to_string_lossy()])
        };
        join().or_else(|_| join())?;
        self.launch(node)
    }

    fn plan_node(&mut self, rack: usize) -> Result<Node> {
        self.nodes_made += 1;
        let name = format!("node{}", self.nodes_made);
        let (dir, has_machines) = (self.dir.join(&name), self.setup.has_machines);
        let (log, folders) =
            (dir.with_extension("log"), [dir.clone(), self.dir.join(format!("{name}-disks"))]);
        let volumes =
            folders.iter().filter(|_| has_machines).map(|it| Volume::create(it)).collect::<Result<_>>()?;
        let dir = if has_machines { dir.join("node") } else { dir };
        let disks = (0..self.disks).map(|disk| dir.join("disks").join(disk.to_string())).collect();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        let relay = Relay::start(listener, behind_relay(address));
        Ok(Node {
            name,
            rack,
            dir,
            disks,
            relay,
            cairn: self.cairn.clone(),
            clock_shift: None,
            group: has_machines.then_some(FIRST_GROUP + self.nodes_made as u32),
            address,
            log,
            acts_large: self.setup.acts_large,
            process: None,
            volumes,
        })
    }

    fn launch(&mut self, mut node: Node) -> Result<()> {
        let settings = node.dir.join("node.toml");
        set(&settings, "listen", behind_relay(node.address).to_string())?;
        if let [_, for_disks] = &node.volumes[..] {
            std::os::unix::fs::symlink(&for_disks.0, node.dir.join("disks"))?;
        }
        if !node.disks.is_empty() {
            node.disks.iter().try_for_each(fs::create_dir_all)?;
            set(&settings, "disks", toml::Value::try_from(&node.disks)?)?;
        }
        node.start()?;
        self.nodes.push(node);
        Ok(())
    }

    /// The node's successor may not be up yet, and the plan then gives up redundancy.
    pub fn drain(&self, node: &str) -> Result<()> {
        self.succeed::<IgnoredAny>(&["node", "drain", node, "--yes"]).map(drop)
    }

    /// Kills every node at once, and waits until they have mended.
    pub fn restart_all(&mut self) -> Result<()> {
        let outage = Outage::begin();
        self.nodes.iter_mut().try_for_each(Node::kill)?;
        self.nodes.iter_mut().try_for_each(Node::start)?;
        drop(outage);
        self.until_healthy().map(drop)
    }

    pub fn admin(&self) -> PathBuf {
        self.dir.join("admin.toml")
    }

    /// Starts a command as the admin.
    pub fn start(&self, arguments: &[&str]) -> Result<Running> {
        self.start_as(&self.admin(), &self.dir.join("cache"), arguments)
    }

    pub fn start_as(&self, credential: &Path, cache: &Path, arguments: &[&str]) -> Result<Running> {
        let mut command = Command::new(&self.cairn);
        command.arg("--json").arg("--config").arg(credential).arg("--cache-dir").arg(cache);
        Running::start(command.args(arguments))
    }

    pub fn succeed<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<T> {
        match self.start(arguments)?.finish()? {
            (Ending::Succeeded, Some(output)) => Ok(output),
            (ending, _) => bail!("{arguments:?}: {ending:?}"),
        }
    }

    /// Returns the new host's credential.
    pub fn enrol(&self, host: &str) -> Result<PathBuf> {
        let credential = self.dir.join(format!("{host}.toml"));
        self.succeed::<IgnoredAny>(&["host", "add", host, "--out", &credential.to_string_lossy()])?;
        Ok(credential)
    }

    /// Copies a credential of the cluster that this one replaces, and puts the new addresses in it.
    pub fn readdress(&self, credential: &Path) -> Result<PathBuf> {
        let copy = self.dir.join(credential.file_name().context("a credential is a file")?);
        fs::copy(credential, &copy)?;
        set(&copy, "nodes", self.addresses()).map(|()| copy)
    }

    fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address.to_string()).collect()
    }

    /// Returns the last status, healthy or not.
    pub fn await_health(&self, patience: Duration) -> Result<Health> {
        self.watch(patience, |health| health.healthy)
    }

    pub fn until_healthy(&self) -> Result<Health> {
        // `healthy` doesn't wait for a node that is only invited.
        let is_up = |health: &Health, node: &Node| health.state_of(&node.name) == Some("up");
        self.until("it is healthy", |health| {
            health.healthy && self.nodes.iter().all(|node| is_up(health, node))
        })
    }

    pub fn until(&self, what: &str, holds: impl Fn(&Health) -> bool) -> Result<Health> {
        let health = self.watch(PATIENCE, &holds)?;
        ensure!(holds(&health), "it never came to pass that {what}: {health:?}");
        Ok(health)
    }

    fn watch(&self, patience: Duration, holds: impl Fn(&Health) -> bool) -> Result<Health> {
        let started = Instant::now();
        loop {
            let health: Health = self.start(&["status"])?.finish()?.1.unwrap_or_default();
            if holds(&health) || started.elapsed() >= patience {
                return Ok(health);
            }
            sleep(Duration::from_millis(100));
        }
    }
}

/// The relay holds the same port on the usual loopback address, which keeps others from choosing it.
fn behind_relay(address: SocketAddr) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::new(127, 0, 0, 2), address.port()))
}

fn set(file: &Path, setting: &str, value: impl Into<toml::Value>) -> Result<()> {
    let mut settings: toml::Table = toml::from_str(&fs::read_to_string(file)?)?;
    settings.insert(setting.into(), value.into());
    // A running node may read it at any moment. The copy has the file's mode.
    let draft = file.with_extension("new");
    fs::copy(file, &draft)?;
    fs::write(&draft, toml::to_string(&settings)?)?;
    Ok(fs::rename(draft, file)?)
}

impl Node {
    /// As `init` and `node invite` take it.
    fn description(&self) -> [String; 3] {
        [self.name.clone(), format!("--address={}", self.address), format!("--domain=rack{}", self.rack)]
    }

    /// Changes a setting in its `node.toml`.
    pub fn set(&self, setting: &str, value: impl Into<toml::Value>) -> Result<()> {
        set(&self.dir.join("node.toml"), setting, value).and_then(|()| self.sync())
    }

    /// Empties every folder that may hold its shards. It must not be running.
    pub fn lose_shards(&self) -> Result<()> {
        let store = Some(self.dir.join("data/store")).filter(|store| store.exists());
        self.disks.iter().chain(&store).try_for_each(|disk| swap_for_empty(disk))
    }

    pub fn start(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.cairn);
        command.env("CAIRN_ACT_LARGE", if self.acts_large { "1" } else { "0" });
        if let Some(group) = self.group {
            command.gid(group);
        }
        if let Some(shift) = self.clock_shift {
            ensure!(Path::new(FAKETIME).exists(), "install faketime");
            command.envs([
                ("LD_PRELOAD", FAKETIME),
                ("FAKETIME", shift),
                ("DONT_FAKE_MONOTONIC", "1"),
                ("NO_FAKE_STAT", "1"),
            ]);
        }
        self.sync()?;
        self.process = Some(Process::start(command.args(["node", "--dir"]).arg(&self.dir).stderr(log))?);
        Ok(())
    }

    pub fn process_id(&mut self) -> Result<i32> {
        self.process.as_mut().context("the node isn't running")?.id()
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        let process = self.process.as_mut().context("the node isn't running")?;
        ensure!(!process.has_ended()?, "{} ended by itself; see {:?}", self.name, self.log);
        process.signal(signal)
    }

    pub fn id(&mut self) -> Result<i32> {
        self.process.as_mut().context("the node isn't running")?.id()
    }

    /// Keeps a power cut from undoing what the audit has done to its files.
    pub fn sync(&self) -> Result<()> {
        self.volumes.iter().try_for_each(Volume::sync)
    }

    /// On volumes of its own, this is a power cut.
    pub fn kill(&mut self) -> Result<()> {
        self.signal(Signal::KILL)?;
        self.process = None;
        self.volumes.iter().try_for_each(Volume::cut_power)
    }

    /// Stops it in order, as for a reboot.
    pub fn stop(&mut self) -> Result<()> {
        self.signal(Signal::TERM)?;
        let has_ended = self.process.take().context("the node isn't running")?.wait_for(PATIENCE)?;
        ensure!(has_ended, "{} didn't stop; see {:?}", self.name, self.log);
        Ok(())
    }

    pub fn has_journalled_shards(&self) -> bool {
        let mut files = fs::read_dir(self.dir.join("data/store/journal")).into_iter().flatten().flatten();
        files.any(|file| file.metadata().is_ok_and(|it| it.len() > 0))
    }
}
