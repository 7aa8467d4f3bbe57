//! Nodes as they ship, on simulated machines.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_client::Cluster;
use cairn_collect::{Options, Progress};
use cairn_core::{Code, LedgerId, Level, NodeId, Principal, Result, SnapshotId, error};
use cairn_env::Endpoint;
use cairn_ledger::{Command, Ledger, NodeSpec, Outcome, Replica, Settings, messages::GetStatus};
use cairn_ledger_policy::Assess;
use cairn_node::{Config, DiskFolder, Entrance, Node};
use cairn_world::{Drive, Process, World};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use crate::{
    Host,
    miscoding::{Miscoding, WrongSlot},
};

/// How long a cluster without faults may take to do anything at all.
pub(crate) const PATIENCE: Duration = Duration::from_secs(600);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What a cluster is made from.
#[derive(Clone)]
pub struct Blueprint {
    pub nodes: usize,
    pub settings: Settings,
    /// How many drives each node has for its shards. With none, they share its own drive.
    pub disks: usize,
    /// Adjusts a node's settings at each start.
    pub configure: Arc<dyn Fn(&mut Config) + Send + Sync>,
}

impl Blueprint {
    pub fn new(nodes: usize) -> Self {
        let settings =
            Settings { code: Code::default_for(nodes), lease: Duration::from_secs(5), ..Settings::default() };
        Self { nodes, settings, disks: 0, configure: Arc::new(|_| {}) }
    }

    /// Nodes in the sites `dc1`, `dc2` and so on, so many in each, and then a witness.
    pub fn in_sites(sizes: &[usize], code: Code) -> Self {
        let sites = (1..).zip(sizes).flat_map(|(site, &size)| vec![format!("dc{site}"); size]);
        let sites = Vec::from_iter(sites);
        let mut blueprint = Self::new(sites.len() + 1);
        blueprint.settings.code = code;
        blueprint.configure = Arc::new(move |config| match sites.get(config.ledger.node.0 as usize - 1) {
            Some(site) => config.spec.domain = format!("{site}/{}", config.spec.name),
            None => config.spec.is_witness = true,
        });
        blueprint
    }

    /// What the ledger is first told of a node. The node itself tells its domain, but can't make itself a witness.
    fn invitation(&self, id: NodeId) -> NodeSpec {
        let mut config = Config::new(id, spec(id), seeds(1));
        (self.configure)(&mut config);
        NodeSpec { is_witness: config.spec.is_witness, ..spec(id) }
    }
}

/// A node's drives, and the latest life of its process.
#[derive(Clone)]
pub struct Machine {
    pub id: NodeId,
    pub drive: Drive,
    /// The drives for shards. Disk `n` is at the path `disk{n}`, from 0.
    pub disks: Vec<Drive>,
    pub process: Process,
    listed: watch::Sender<Vec<DiskFolder>>,
    retired: Arc<Mutex<Vec<usize>>>,
    node: Arc<OnceLock<Replica>>,
    /// It stands for SIGTERM.
    told_to_stop: Arc<Notify>,
}

impl Machine {
    /// Puts the drives that `is_listed` picks by number in the node's settings, until it restarts.
    pub fn list_disks(&self, is_listed: impl Fn(usize) -> bool) {
        let folder =
            |(number, drive)| DiskFolder { path: format!("disk{number}"), folder: self.process.mount(drive) };
        self.listed.send_replace(
            self.disks.iter().enumerate().filter(|(number, _)| is_listed(*number)).map(folder).collect(),
        );
    }

    /// Takes a drive out of the node's settings for good.
    pub fn retire_disk(&self, number: usize) {
        self.retired.lock().push(number);
        self.list_disks(|number| !self.retired.lock().contains(&number));
    }

    pub(crate) fn is_same_life(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.node, &other.node)
    }

    /// `None` until this life has loaded its log.
    pub fn replica(&self) -> Option<&Replica> {
        self.node.get()
    }
}

/// Cheap to clone. Node `n` is called `node{n}`, from 1.
#[derive(Clone)]
pub struct TestCluster {
    pub world: World,
    /// The admin's connection, from a process called `admin`.
    pub admin: Cluster,
    blueprint: Blueprint,
    machines: Arc<Mutex<Vec<Machine>>>,
    wrong_slot: WrongSlot,
}

fn spec(id: NodeId) -> NodeSpec {
    let name = format!("node{id}");
    NodeSpec { address: name.as_str().into(), domain: name.clone(), name, is_witness: false }
}

fn seeds(nodes: usize) -> Vec<Endpoint> {
    (1..=nodes as u32).map(|id| Endpoint { address: spec(NodeId(id)).address, node: None }).collect()
}

impl TestCluster {
    /// Founds a cluster, and waits until it is healthy.
    pub async fn start(world: &World, blueprint: Blueprint) -> Self {
        Self::start_at(Level::NEWEST, world, blueprint).await
    }

    /// As a release of that level would have founded it. From below the floor it has migrated by the end.
    pub async fn start_at(level: Level, world: &World, blueprint: Blueprint) -> Self {
        let cluster = Self::start_from(|genesis| genesis.founded_at(level), world, blueprint);
        cluster.until_healthy().await;
        cluster
    }

    /// `change` makes its first state from that of a new cluster. It doesn't wait for the nodes.
    pub fn start_from(change: impl FnOnce(Ledger) -> Ledger, world: &World, blueprint: Blueprint) -> Self {
        let ids = || (1..=blueprint.nodes as u32).map(NodeId);
        let ledger = LedgerId(world.dice().roll());
        let genesis = cairn_node::genesis(
            ledger,
            blueprint.settings.clone(),
            ids().map(|id| blueprint.invitation(id)).collect(),
        );
        let genesis = change(genesis.expect("the settings are valid"));
        let admin = Cluster::connect(world.start("admin", Principal::Admin).env(), seeds(blueprint.nodes));
        let cluster = Self {
            world: world.clone(),
            admin,
            blueprint: blueprint.clone(),
            machines: Arc::default(),
            wrong_slot: Arc::default(),
        };
        for id in ids() {
            let drive = world.drive();
            cairn_node::found(&*drive.mount(), &genesis, id).expect("a new drive works");
            cluster.boot(id, drive, cluster.new_disks());
        }
        cluster
    }

    /// A node that fails exits, and one that is given a new ledger starts again, as a real one does.
    fn boot(&self, id: NodeId, drive: Drive, disks: Vec<Drive>) {
        let process = self.world.start(&spec(id).name, Principal::Node(id));
        let mut machines = self.machines.lock();
        let mut config = Config::new(id, spec(id), seeds(machines.len().max(self.blueprint.nodes)));
        (self.blueprint.configure)(&mut config);
        let listed = watch::Sender::default();
        config.store.disks = listed.subscribe();
        let retired = machines.get(id.0 as usize - 1).map(|old| old.retired.clone()).unwrap_or_default();
        let machine = Machine {
            id,
            drive,
            disks,
            process: process.clone(),
            listed,
            retired,
            node: Arc::default(),
            told_to_stop: Arc::default(),
        };
        machine.list_disks(|number| !machine.retired.lock().contains(&number));
        let site = machine.clone();
        config.store.site.folder_at = Some(Arc::new(move |path| {
            let drive = site.disks.get(path.strip_prefix("disk")?.parse::<usize>().ok()?)?;
            Some(site.process.mount(drive))
        }));
        match machines.get_mut(id.0 as usize - 1) {
            Some(old) => *old = machine.clone(),
            None => machines.push(machine.clone()),
        }
        let (cluster, entrance) = (self.clone(), Entrance::new());
        process.serve(Arc::new(Miscoding { node: entrance.clone(), slot: self.wrong_slot.clone() }));
        let life = async move {
            let Machine { drive, process, node: loaded, told_to_stop, .. } = &machine;
            let serve = async {
                let node = Node::start(process.env(), process.mount(drive), config).await?;
                loaded.get_or_init(|| node.replica().clone());
                entrance.open(node.clone());
                tokio::select! {
                    biased;
                    failed = node.clone().run() => match failed? {},
                    () = node.succeeded() => Result::<()>::Ok(()),
                    () = told_to_stop.notified().then(|()| node.leave()) => Err(error!(Interrupted, "it was told to stop")),
                }
            };
            match serve.await {
                Ok(()) => cluster.restart(id),
                Err(error) => {
                    tracing::warn!(%error, "the node exits");
                    process.crash();
                }
            }
        };
        process.env().spawn(life).detach();
    }

    /// Runs `work`, during which the packs that hosts write have wrong bytes in this slot, under sound checksums.
    pub async fn with_wrong_shards<T>(&self, slot: u8, work: impl Future<Output = T>) -> T {
        *self.wrong_slot.lock() = Some(slot);
        let outcome = work.await;
        *self.wrong_slot.lock() = None;
        outcome
    }

    pub fn machine(&self, id: NodeId) -> Machine {
        self.machines.lock()[id.0 as usize - 1].clone()
    }

    pub fn machines(&self) -> Vec<Machine> {
        self.machines.lock().clone()
    }

    pub(crate) fn has_witness(&self) -> bool {
        self.machines().iter().any(|machine| self.blueprint.invitation(machine.id).is_witness)
    }

    /// Kills the node if it is running, and starts it on the same drive.
    pub fn restart(&self, id: NodeId) {
        let machine = self.machine(id);
        machine.process.crash();
        self.boot(id, machine.drive, machine.disks);
    }

    /// Tells the node to stop, and waits until it has.
    pub async fn stop(&self, id: NodeId) {
        let Machine { told_to_stop, process, .. } = self.machine(id);
        told_to_stop.notify_one();
        while !process.is_crashed() {
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Starts one more node, on an empty drive. Add one at a time.
    pub async fn add_node(&self) -> Result<NodeId> {
        let id = NodeId(self.machines.lock().len() as u32 + 1);
        assert_eq!(
            self.admin.ledger.submit(Command::InviteNode(self.blueprint.invitation(id))).await?,
            Outcome::Node(id)
        );
        self.boot(id, self.world.drive(), self.new_disks());
        Ok(id)
    }

    /// Gives a node one more empty drive for shards, without a restart.
    pub fn add_disk(&self, id: NodeId) -> Drive {
        let (drive, machine) = (self.world.drive(), &mut self.machines.lock()[id.0 as usize - 1]);
        machine.disks.push(drive.clone());
        if !machine.process.is_crashed() {
            machine.list_disks(|_| true);
        }
        drive
    }

    fn new_disks(&self) -> Vec<Drive> {
        (0..self.blueprint.disks).map(|_| self.world.drive()).collect()
    }

    pub fn seeds(&self) -> Vec<Endpoint> {
        seeds(self.machines.lock().len())
    }

    /// The whole ledger, from the node that is furthest ahead, dead or alive. It takes no call.
    pub fn ledger(&self) -> Ledger {
        let machines = self.machines.lock();
        let copies = machines.iter().filter_map(Machine::replica).map(Replica::copy);
        copies.filter(Ledger::has_catalog).max_by_key(Ledger::position).unwrap_or_default()
    }

    /// A live node that believes that it leads.
    pub fn leader(&self) -> Option<Machine> {
        let leads = |machine: &Machine| {
            !machine.process.is_crashed() && machine.replica().is_some_and(Replica::is_leader)
        };
        self.machines().into_iter().find(leads)
    }

    /// Waits until `condition` holds, and panics if it takes too long.
    pub async fn until(&self, what: &str, mut condition: impl AsyncFnMut() -> bool) {
        let holds = async {
            while !condition().await {
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(PATIENCE, holds).await.is_err() {
            let status = timeout(Duration::from_secs(10), self.admin.ledger.ask(GetStatus)).await;
            let writers: Vec<_> = self.ledger().writers().cloned().collect();
            panic!("waited in vain until {what}\n{status:?}\n{writers:?}");
        }
    }

    pub async fn is_healthy(&self) -> bool {
        self.admin.ledger.ask(GetStatus).await.is_ok_and(|status| status.is_healthy())
    }

    pub async fn until_healthy(&self) {
        self.until("the cluster is healthy", async || self.is_healthy().await).await;
    }

    /// Makes a credential as `cairn host add` does, also for a host that is known.
    pub async fn enrol(&self, name: &str) -> Host {
        self.make_credential(name, false).await
    }

    /// As `cairn host rotate`.
    pub async fn rotate(&self, name: &str) -> Host {
        self.make_credential(name, true).await
    }

    async fn make_credential(&self, name: &str, rotate: bool) -> Host {
        let ledger = &self.admin.ledger;
        let key = cairn_format::keys::KeyId::new(u128::from(self.admin.env.random()).to_le_bytes());
        let command = Command::EnrolHosts(vec![cairn_ledger::NewHost {
            name: name.into(),
            key,
            rotate,
            note_key: None,
        }]);
        match ledger.submit(command).await {
            Ok(Outcome::Enrolled(hosts)) => Host::enrolled(self, &hosts[0]),
            refused => panic!("can't enrol {name}: {refused:?}"),
        }
    }

    /// Takes them out of the trash too, so that they may vanish in the middle of a round.
    pub async fn forget(&self, snapshots: Vec<SnapshotId>) -> Result<()> {
        let ledger = &self.admin.ledger;
        ledger.submit(Command::Forget(snapshots)).await?;
        ledger.submit(Command::Discard { grace: Duration::ZERO }).await?;
        Ok(())
    }

    /// One collection, with no grace period.
    pub async fn collect(&self) -> Result<Progress> {
        let options = Options { grace: Some(Duration::ZERO), ..Options::default() };
        cairn_collect::collect(&self.admin.ledger, options, |_| {}).await
    }
}
