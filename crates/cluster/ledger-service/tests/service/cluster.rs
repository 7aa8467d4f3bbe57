//! Nodes that run nothing but the ledger service.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{ErrorKind, LedgerId, Level, NodeId, Principal};
use cairn_env::{Endpoint, Router};
use cairn_ledger::{
    Command, NodeSpec, Outcome, Replica, Settings,
    messages::{GetStatus, Status},
    queries::ListHosts,
};
use cairn_ledger_client::LedgerClient;
use cairn_ledger_service::{self as service, LedgerService};
use cairn_world::{Drive, Process, World};
use tokio::time::{sleep, timeout};

pub const SECOND: Duration = Duration::from_secs(1);
pub const LEASE: Duration = Duration::from_secs(2);
pub const VOTER_PATIENCE: Duration = Duration::from_secs(60);

pub struct Node {
    pub drive: Drive,
    pub process: Process,
    pub replica: Replica,
}

pub struct Cluster {
    pub world: World,
    /// Node `n` is at index `n - 1`.
    pub nodes: Vec<Node>,
    pub admin: LedgerClient,
    /// These start as builds that support only level 1.
    pub old_builds: BTreeSet<NodeId>,
    /// These start at other addresses than the seeds have.
    pub new_addresses: BTreeMap<NodeId, Arc<str>>,
    log_bytes: usize,
}

pub fn address(node: NodeId) -> Arc<str> {
    format!("node{node}").into()
}

pub fn seeds() -> Vec<Endpoint> {
    (1..=6).map(NodeId).map(|node| Endpoint { address: address(node), node: Some(node) }).collect()
}

pub fn spec(node: NodeId) -> NodeSpec {
    NodeSpec {
        name: address(node).to_string(),
        address: address(node),
        domain: format!("rack{node}"),
        is_witness: false,
    }
}

impl Cluster {
    /// Its logs are shortened every few dozen commits.
    pub async fn found(world: World, count: u32) -> Self {
        Self::found_with_log_bytes(world, count, 2000).await
    }

    pub async fn found_with_log_bytes(world: World, count: u32, log_bytes: usize) -> Self {
        Self::found_at(Level::NEWEST, world, count, log_bytes).await
    }

    pub async fn found_at_floor(world: World, count: u32) -> Self {
        Self::found_at(Level::FLOOR, world, count, 2000).await
    }

    pub async fn found_at(level: Level, world: World, count: u32, log_bytes: usize) -> Self {
        let settings = Settings { lease: LEASE, ..Settings::default() };
        let ids = || (1..=count).map(NodeId);
        let ledger = cairn_ledger::genesis(LedgerId(7), settings, ids().map(spec).collect())
            .unwrap()
            .founded_at(level);
        let old_builds = ids().filter(|_| level == Level::FLOOR).collect();
        let admin = LedgerClient::new(world.start("admin", Principal::Admin).env(), seeds());
        let mut cluster =
            Self { world, nodes: Vec::new(), admin, old_builds, new_addresses: BTreeMap::new(), log_bytes };
        for node in ids() {
            let drive = cluster.world.drive();
            service::found(drive.mount(), &ledger, node).unwrap();
            cluster.nodes.push(cluster.boot(node, drive));
        }
        cluster.until_healthy().await;
        cluster
    }

    fn boot(&self, node: NodeId, drive: Drive) -> Node {
        self.boot_after(None, node, drive)
    }

    pub fn boot_after(&self, seen: Option<cairn_ledger::Milestone>, node: NodeId, drive: Drive) -> Node {
        let address = self.new_addresses.get(&node).cloned().unwrap_or_else(|| address(node));
        let process = self.world.start(&address, Principal::Node(node));
        let replica = Replica::new(node);
        let usual = service::Settings::new(node, address, seeds());
        let newest_level = if self.old_builds.contains(&node) { Level::FLOOR } else { Level::NEWEST };
        let settings = service::Settings {
            newest_level,
            log_bytes: self.log_bytes,
            voter_patience: VOTER_PATIENCE,
            seen,
            ..usual
        };
        let (env, disk, own, serving) =
            (process.env(), process.mount(&drive), replica.clone(), process.clone());
        let starting = async move {
            let mut router = Router::default();
            let error = match LedgerService::start(env, settings, disk, own, &mut router).await {
                Ok(service) => {
                    serving.serve(Arc::new(router));
                    service.run().await
                }
                Err(error) => error,
            };
            assert!(error.is(ErrorKind::Newer), "{error}");
            serving.crash();
        };
        process.env().spawn(starting).detach();
        Node { drive, process, replica }
    }

    pub fn node(&self, node: NodeId) -> &Node {
        &self.nodes[node.0 as usize - 1]
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.nodes.len() as u32).map(NodeId)
    }

    pub fn restart(&mut self, node: NodeId) {
        self.node(node).process.crash();
        self.nodes[node.0 as usize - 1] = self.boot(node, self.node(node).drive.clone());
    }

    /// Ends every fault, and restarts the nodes that are dead.
    pub fn heal(&mut self) {
        self.world.net().heal();
        for id in self.ids() {
            let process = &self.node(id).process;
            process.resume();
            process.set_work_delay(Duration::from_millis(1));
            if process.is_crashed() {
                self.restart(id);
            }
        }
    }

    pub async fn add_node(&mut self) -> NodeId {
        let node = NodeId(self.nodes.len() as u32 + 1);
        assert_eq!(self.admin.submit(Command::AddNode(spec(node))).await.unwrap(), Outcome::Node(node));
        self.nodes.push(self.boot(node, self.world.drive()));
        node
    }

    pub async fn status(&self) -> Status {
        self.admin.ask(GetStatus).await.unwrap()
    }

    pub async fn until(&self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        let waiting = async {
            loop {
                match self.status().await {
                    status if condition(&status) => return status,
                    _ => sleep(SECOND / 20).await,
                }
            }
        };
        timeout(SECOND * 30, waiting).await.unwrap_or_else(|_| panic!("waited in vain until {what}"))
    }

    pub async fn until_healthy(&self) -> Status {
        let is_healthy = |status: &Status| {
            let has_caught_up = |node| status.reports.get(&node).is_some_and(|report| report.caught_up);
            status.map.members().all(|node| node.up && has_caught_up(node.id))
        };
        self.until("all nodes had caught up", is_healthy).await
    }

    /// Commits a fact that [`Cluster::facts`] can read back.
    pub async fn commit(&self, fact: &str) {
        let committing = timeout(SECOND * 30, self.admin.submit(Command::AddHosts(vec![fact.into()])));
        committing.await.expect("the ledger commits").unwrap();
    }

    pub async fn facts(&self) -> Vec<String> {
        self.admin.ask(ListHosts).await.unwrap().into_iter().map(|host| host.name).collect()
    }

    /// Checks that every member reaches the same state.
    pub async fn assert_replicas_agree(&self) {
        let status = self.until_healthy().await;
        sleep(SECOND).await;
        let leaders = self.node(status.leader).replica.read().clone();
        for node in status.map.members() {
            assert!(*self.node(node.id).replica.read() == leaders, "node {} disagrees", node.id);
        }
    }
}
