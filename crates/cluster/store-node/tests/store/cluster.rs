//! Nodes that run the ledger and the store, and nothing else.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{IdRange, LedgerId, NodeId, ObjectKind, ObjectRef, Principal, Result, SegmentRef, SourceId};
use cairn_env::{Endpoint, Router};
use cairn_ledger::{
    Batch, ClusterMap, Command, NodeSpec, Outcome, Replica, Role, Settings,
    messages::{GetStatus, Status},
};
use cairn_ledger_client::{Lease, LedgerClient};
use cairn_ledger_policy::Assess;
use cairn_ledger_service::{self as service, LedgerService};
use cairn_store_client::{ObjectWriter, Objects, Redundancy};
use cairn_store_disk::Options;
use cairn_store_node::Store;
use cairn_world::{Dice, Drive, Process, World};
use tokio::time::{sleep, timeout};

pub const SECOND: Duration = Duration::from_secs(1);
/// Makes shards that share volumes, and a pack that goes to the wide group.
pub const MEDIUM: usize = 300_000;
/// Makes shards that are freed by holes, under 4+2.
pub const LARGE: usize = 4_500_000;

pub struct Node {
    pub drive: Drive,
    pub process: Process,
}

pub struct Cluster {
    pub world: World,
    pub admin: LedgerClient,
    /// Node `n` is at index `n - 1`.
    nodes: Vec<Node>,
    options: Options,
}

/// An open writer.
pub struct Client {
    pub process: Process,
    pub lease: Lease,
    pub objects: Objects,
    pub writer: ObjectWriter,
}

fn endpoint(node: NodeId) -> Endpoint {
    Endpoint { address: format!("node{node}").into(), node: Some(node) }
}

fn spec(node: NodeId) -> NodeSpec {
    NodeSpec {
        name: format!("node{node}"),
        address: endpoint(node).address,
        domain: format!("rack{node}"),
        is_witness: false,
    }
}

fn seeds() -> Vec<Endpoint> {
    (1..=3).map(NodeId).map(endpoint).collect()
}

/// What the object of this length holds. Tests give each object a length of its own.
pub fn content(len: usize) -> Bytes {
    Dice::new(len as u64).bytes(len).into()
}

/// Runs a test on a new cluster, under a few seeds.
pub fn on_cluster(nodes: u32, code: &str, options: Options, test: impl AsyncFn(&mut Cluster)) {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let settings = Settings { code: code.parse().unwrap(), ..Settings::default() };
            let ids = || (1..=nodes).map(NodeId);
            let ledger = cairn_ledger::genesis(LedgerId(7), settings, ids().map(spec).collect()).unwrap();
            let admin = LedgerClient::new(world.start("admin", Principal::Admin).env(), seeds());
            let mut cluster = Cluster { world, admin, nodes: Vec::new(), options: options.clone() };
            for node in ids() {
                let drive = cluster.world.drive();
                service::found(drive.mount().folder("ledger").unwrap(), &ledger, node).unwrap();
                cluster.nodes.push(cluster.boot(node, drive));
            }
            cluster.until_healthy().await;
            test(&mut cluster).await;
        });
    }
}

impl Cluster {
    fn boot(&self, node: NodeId, drive: Drive) -> Node {
        let process = self.world.start(&endpoint(node).address, Principal::Node(node));
        let (env, disk, serving, mut options) =
            (process.env(), process.mount(&drive), process.clone(), self.options.clone());
        // A disk can belong to only one node.
        if node != NodeId(1) {
            options.disks = Options::default().disks;
        }
        let run = async move {
            let (mut router, replica) = (Router::default(), Replica::new(node));
            replica.report(|report| report.index_loaded = true);
            let settings = service::Settings::new(node, endpoint(node).address, seeds());
            let service = LedgerService::start(
                env.clone(),
                settings,
                disk.folder("ledger")?,
                replica.clone(),
                &mut router,
            )
            .await?;
            let ledger = LedgerClient::of_node(env.clone(), seeds(), &replica);
            let store =
                Store::open(env, replica, ledger, disk.folder("store")?, options, &mut router).await?;
            serving.serve(Arc::new(router));
            service.caught_up().await;
            store.run().await;
            Result::<()>::Ok(())
        };
        process.env().spawn(async { run.await.unwrap() }).detach();
        Node { drive, process }
    }

    pub fn node(&self, node: NodeId) -> &Node {
        &self.nodes[node.0 as usize - 1]
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn restart(&mut self, node: NodeId) {
        self.node(node).process.crash();
        self.nodes[node.0 as usize - 1] = self.boot(node, self.node(node).drive.clone());
    }

    /// Restarts a node without its shards. Its ledger stays, so that any number may do so at once.
    pub fn lose_shards(&mut self, node: NodeId) {
        self.node(node).process.crash();
        for (path, _) in self.shard_files(node) {
            let (folders, name) = path.rsplit_once('/').unwrap();
            let folder = folders
                .split('/')
                .fold(self.node(node).drive.mount(), |disk, name| disk.folder(name).unwrap());
            folder.remove(name).unwrap();
        }
        self.restart(node);
    }

    pub async fn add_node(&mut self) {
        let node = NodeId(self.nodes.len() as u32 + 1);
        self.admin.submit(Command::AddNode(spec(node))).await.unwrap();
        self.nodes.push(self.boot(node, self.world.drive()));
        // Until the leader has heard from the node, it may take it for down.
        let survey =
            cairn_store_client::messages::Survey { objects: Vec::new(), verify: false, is_final: false };
        while self.admin.env().call(&endpoint(node), &survey).await.is_err() || !self.map().await.is_up(node)
        {
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// The files that hold or list shards on a node, with their sizes, the largest first.
    pub fn shard_files(&self, node: NodeId) -> Vec<(String, u64)> {
        let mut files = self.node(node).drive.files();
        files.retain(|(path, _)| path.starts_with("store/") && path.matches('/').count() > 1);
        files.sort_by_key(|(_, size)| std::cmp::Reverse(*size));
        files
    }

    pub fn stored_bytes(&self) -> u64 {
        let of_node = |node| {
            self.shard_files(node)
                .iter()
                .map(|(path, _)| self.node(node).drive.filled_bytes(path))
                .sum::<u64>()
        };
        (1..=self.nodes.len() as u32).map(NodeId).map(of_node).sum()
    }

    pub async fn client(&self, name: &str, role: Role, limit: Option<u64>) -> Client {
        let principal = match role {
            Role::Maintenance => Principal::Admin,
            _ => match self.admin.submit(Command::AddHosts(vec![name.into()])).await.unwrap() {
                Outcome::Hosts(hosts) => Principal::Host { id: hosts[0].0, credential: hosts[0].1 },
                outcome => panic!("{outcome:?}"),
            },
        };
        let process = self.world.start(name, principal);
        let ledger = LedgerClient::new(process.env(), seeds());
        let (lease, objects) =
            (Lease::open(&ledger, role).await.unwrap(), Objects::new(process.env(), ledger));
        Client { process, writer: ObjectWriter::new(&objects, &lease, limit), lease, objects }
    }

    pub async fn host(&self, name: &str) -> Client {
        self.client(name, Role::Backup { source: SourceId(1) }, None).await
    }

    pub async fn job(&self, name: &str) -> Client {
        self.client(name, Role::Maintenance, None).await
    }

    /// Live packs of a settled writer.
    pub async fn store(&self, lens: &[usize]) -> Vec<ObjectRef> {
        let job = self.job(&format!("job{}", self.world.dice().roll())).await;
        let mut packs = Vec::new();
        for &len in lens {
            packs.push(job.put(len).await.unwrap());
        }
        job.commit(&packs).await;
        job.lease.close().await.unwrap();
        packs
    }

    /// A reader that knows nothing of the nodes yet.
    pub fn objects(&self) -> Objects {
        Objects::new(self.admin.env().clone(), LedgerClient::new(self.admin.env().clone(), seeds()))
    }

    pub async fn map(&self) -> Arc<ClusterMap> {
        self.admin.refresh_map().await.unwrap()
    }

    /// The nodes of an object's group, by slot.
    pub async fn holders(&self, object: ObjectRef) -> Vec<NodeId> {
        self.map().await.group(object.group).unwrap().nodes().collect()
    }

    pub async fn assert_readable(&self, objects: &[ObjectRef]) {
        for (object, read) in objects.iter().zip(self.objects().read_many(objects).await) {
            assert!(read.unwrap() == content(object.len as usize), "object {} has changed", object.id);
        }
    }

    /// Waits until every slot of these objects holds a shard that passes its checksums.
    pub async fn until_complete(&self, objects: &[ObjectRef]) {
        let is_complete = async || {
            self.objects().count_shards(objects, true).await.unwrap().iter().all(Redundancy::is_complete)
        };
        until("the objects are complete", is_complete).await;
    }

    pub async fn status(&self) -> Status {
        self.admin.ask(GetStatus).await.unwrap()
    }

    pub async fn until_healthy(&self) {
        // The leader goes by reports, which lag behind whatever the test has just done.
        sleep(SECOND * 2).await;
        until("the cluster is healthy", async || self.status().await.is_healthy()).await;
    }
}

pub async fn until(what: &str, condition: impl AsyncFn() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(SECOND / 10).await;
        }
    };
    timeout(SECOND * 60, waiting).await.unwrap_or_else(|_| panic!("waited in vain until {what}"));
}

impl Client {
    pub async fn put(&self, len: usize) -> Result<ObjectRef> {
        self.writer.put(ObjectKind::Pack, len, |_| vec![content(len)]).await
    }

    /// Makes packs live. The store never looks inside the segment that the ledger asks for.
    pub async fn commit(&self, packs: &[ObjectRef]) -> ObjectRef {
        let object = self.writer.put(ObjectKind::Segment, 100, |_| vec![content(100)]).await.unwrap();
        let segment = SegmentRef { object, hash: [0; 32], range: IdRange::ALL, entries: 1, level: 0 };
        let batch = Batch { packs: packs.to_vec(), segments: vec![segment] };
        let checkpoint = Command::Checkpoint { writer: self.lease.writer(), batch, acknowledge: None };
        self.lease.ledger().submit(checkpoint).await.unwrap();
        object
    }
}
