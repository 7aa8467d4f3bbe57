//! One node, put together from an [`Env`] and a [`Disk`]: the ledger service, the store, an index server and
//! the cluster's jobs, behind one gate. It does no I/O of its own, so the simulator runs it as it ships.

mod contact;
mod entrance;
pub mod invitations;
pub mod remains;
mod roll_call;

use std::{
    convert::Infallible,
    future,
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_collect::Collector;
use cairn_core::{Context, Error, ErrorKind, NodeId, Principal, Result, ensure, error};
use cairn_env::{Disk, Endpoint, Env, Handler, Payload, Router, Rpc};
use cairn_index::{Consolidator, IndexServer};
pub use cairn_ledger::genesis;
use cairn_ledger::{ClusterMap, Command, Ledger, Milestone, NodeSpec, NodeState, Replica, Role};
use cairn_ledger_client::{LedgerClient, rehearsals::WhichOrigin};
use cairn_ledger_service::{self as service, LedgerService};
use cairn_mirror::{Buckets, Filler, push::Pusher};
use cairn_reader::{ClosedPacks, Cluster, ReadByName};
use cairn_recovery::{ForgottenNote, RosterNote, Witness};
use cairn_store_client::{Objects, Redundancy, messages::Read};
pub use cairn_store_disk::DiskFolder;
use cairn_store_node::Store;
use cairn_upkeep::{salvage, tasks::Runner};
use futures::future::{BoxFuture, join_all};

use crate::{contact::Contact, invitations::Invitations};
pub use crate::{entrance::Entrance, roll_call::RollCall};

/// The folders of a node's disk.
pub const LEDGER_FOLDER: &str = "ledger";
pub const STORE_FOLDER: &str = "store";
pub const INDEX_FOLDER: &str = "index";
pub const MARKS_FOLDER: &str = "marks";
pub const FORGOTTEN_FOLDER: &str = "forgotten";
pub const HOSTS_FOLDER: &str = "hosts";

/// How long to wait after the ledger couldn't be told of this node.
const REGISTER_PAUSE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct Config {
    pub spec: NodeSpec,
    /// From its certificate. It keeps the nodes of a cluster apart from those of one that was filled from its mirror.
    pub founding: u64,
    pub ledger: service::Settings,
    pub store: cairn_store_disk::Options,
    /// Without them the node takes no part in mirroring.
    pub buckets: Option<Arc<dyn Buckets>>,
    /// Whether the index gets as many ranges as the nodes allow, however small it is.
    pub splits_index_fully: bool,
}

impl Config {
    /// `seeds` are where the node finds the cluster when its disk is empty. There must be at least one.
    pub fn new(id: NodeId, spec: NodeSpec, seeds: Vec<Endpoint>) -> Self {
        Self {
            ledger: service::Settings::new(id, spec.address.clone(), seeds),
            spec,
            founding: 0,
            store: Default::default(),
            buckets: None,
            splits_index_fully: false,
        }
    }

    fn own_endpoint(&self) -> Endpoint {
        Endpoint { address: self.spec.address.clone(), node: Some(self.ledger.node) }
    }
}

/// Prepares the disk of one of the nodes that [`genesis`] lists. Any other node starts from an empty disk.
pub fn found(disk: &dyn Disk, genesis: &Ledger, node: NodeId) -> Result<()> {
    service::found(disk.folder(LEDGER_FOLDER)?, genesis, node)
}

pub struct Node {
    env: Env,
    disk: Arc<dyn Disk>,
    config: Config,
    replica: Replica,
    ledger: LedgerClient,
    ledger_service: Arc<LedgerService>,
    witness: Arc<Witness>,
    roll_call: Arc<RollCall>,
    contact: Arc<Contact>,
    /// What is served from the start, since it doesn't answer from a replica that may be behind.
    early_routes: Arc<Router>,
    /// Everything else, from when the replica has caught up (P6).
    other_routes: OnceLock<Arc<Router>>,
}

impl Node {
    /// Loads the ledger's log. Next, open the [`Entrance`] to the node, and call [`Node::run`].
    pub async fn start(env: Env, disk: Arc<dyn Disk>, config: Config) -> Result<Arc<Self>> {
        let replica = Replica::new(config.ledger.node);
        let mut seeds = config.ledger.seeds.clone();
        // An only node that has moved is the one place where its cluster can be found.
        if seeds.iter().all(|seed| seed.address != config.spec.address) {
            seeds.push(config.own_endpoint());
        }
        let ledger = LedgerClient::of_node(env.clone(), seeds, &replica);
        let mut early_routes = Router::default();
        Invitations::serve(config.founding, &mut early_routes);
        early_routes
            .on(&Arc::new((config.founding, replica.clone())), async |node, _, question: WhichOrigin| {
                Ok(question.answer(node.0, &node.1.read()))
            });
        let roll_call = RollCall::serve(&env, replica.clone(), &mut early_routes);
        let folder = folder(&env, &disk, LEDGER_FOLDER).await?;
        let ledger_service = LedgerService::start(
            env.clone(),
            service::Settings { is_witness: config.spec.is_witness, ..config.ledger.clone() },
            folder,
            replica.clone(),
            &mut early_routes,
        )
        .await?;
        let objects = Objects::new(env.clone(), ledger.clone());
        let objects = objects.surveying_within(cairn_ledger_service::SURVEY_PATIENCE);
        ledger_service.survey_with(Box::new(move |packs| {
            let objects = objects.clone();
            Box::pin(async move {
                let is_gone = |(found, named): (&Redundancy, &cairn_core::ObjectRef)| {
                    found.may_be_gone() || found.header.is_some_and(|header| header.object.len != named.len)
                };
                objects
                    .count_shards(&packs, false)
                    .await
                    .is_ok_and(|found| found.iter().zip(&packs).any(is_gone))
            })
        }));
        let witness = Witness::serve(
            config.founding,
            config.spec.clone(),
            replica.clone(),
            ledger_service.clone(),
            &mut early_routes,
        );
        let other_routes = OnceLock::new();
        Ok(Arc::new(Self {
            env,
            disk,
            config,
            replica,
            ledger,
            ledger_service,
            witness,
            roll_call,
            contact: Arc::default(),
            early_routes: early_routes.into(),
            other_routes,
        }))
    }

    /// Catches up, opens the other services and runs their jobs. It ends only if the disk can't be loaded, the
    /// ledger can't be followed, or another process runs as this node.
    pub async fn run(self: Arc<Self>) -> Result<Infallible> {
        tokio::select! {
            biased;
            error = self.ledger_service.run() => Err(error),
            Err(error) = self.keep_registering() => Err(error),
            error = self.meet_twin() => Err(error),
            never = self.contact.keep(&self.ledger_service) => match never {},
            ended = self.clone().serve() => ended,
        }
    }

    async fn serve(self: Arc<Self>) -> Result<Infallible> {
        let Self { env, disk, config, replica, ledger, .. } = &*self;
        let mut cluster = Cluster::over(ledger.clone());
        // Collection and salvage store what they read, and have no key to verify it.
        cluster.objects = cluster.objects.cross_checking();
        let mut routes = Router::default();
        ClosedPacks::serve(&cluster, &mut routes);
        let store_folder = folder(env, disk, STORE_FOLDER).await?;
        let store = Store::open(
            env.clone(),
            replica.clone(),
            ledger.clone(),
            store_folder,
            cairn_store_disk::Options { given_up: self.ledger_service.given_up, ..config.store.clone() },
            &mut routes,
        )
        .await?;

        self.ledger_service.remove_given_up(|writers| store.disks().remove_writers(writers)).await?;

        let watched =
            async |name| folder(env, disk, name).await.map(|it| store.disks().watch_beside_home(it));

        self.ledger_service.replayed().await;
        let forgotten =
            ForgottenNote::load(env, watched(FORGOTTEN_FOLDER).await?, store.disks().clone()).await;
        let roster = RosterNote::load(env, watched(HOSTS_FOLDER).await?, store.disks().clone()).await;
        self.witness.note_loaded(store.disks().clone(), forgotten.clone(), roster.clone());

        self.caught_up().await;
        self.ledger_service.migrated().await;
        let _closing = env.spawn(self.close_earlier_jobs());
        let runner = Runner::serve(env.clone(), replica.clone(), &mut routes);
        Collector::start(
            cluster.clone(),
            replica.clone(),
            runner.clone(),
            watched(MARKS_FOLDER).await?,
            &mut routes,
        )
        .await?;
        if let Some(buckets) = config.buckets.clone() {
            let scratch = watched(MARKS_FOLDER).await?;
            Filler::serve(cluster.clone(), buckets.clone(), runner.clone(), &mut routes);
            let founding = (config.founding != 0).then_some(cairn_core::LedgerId(config.founding));
            Pusher::start(
                cluster.clone(),
                replica.clone(),
                founding,
                buckets,
                runner.clone(),
                scratch,
                &mut routes,
            )
            .await?;
        }
        let (objects, index_folder) = (&cluster.objects, watched(INDEX_FOLDER).await?);
        let index =
            IndexServer::start(replica.clone(), ledger.clone(), objects.clone(), index_folder, &mut routes);
        let consolidator = Consolidator::start(
            replica.clone(),
            ledger.clone(),
            objects.clone(),
            self.config.splits_index_fully,
            &mut routes,
        );
        let _jobs = [
            env.spawn(index.run()),
            env.spawn(consolidator.run()),
            env.spawn(store.run()),
            env.spawn(forgotten.follow(replica.clone())),
            env.spawn(roster.follow(replica.clone())),
            env.spawn(salvage::run(objects.clone(), replica.clone(), ledger.clone())),
        ];
        assert!(self.other_routes.set(routes.into()).is_ok(), "a node runs once");
        tracing::info!(position = replica.read().position().0, "caught up and serving");

        // Keeps this node's own calls on a current map, without asking the leader for it.
        let mut version = 0;
        loop {
            version = ledger.learn_map(self.map_after(version).await).version;
        }
    }

    /// Call it before any job starts. The copies that an earlier process's jobs left uncommitted would otherwise take room for a
    /// lease, beside those of each new attempt. If a close fails, the lease still ends that writer.
    fn close_earlier_jobs(&self) -> impl Future<Output = ()> + use<> {
        let (me, client) = (Principal::Node(self.replica.node()), self.ledger.clone());
        let ledger = self.replica.read();
        let own = ledger.writers().filter(|writer| writer.owner == me && writer.role == Role::Maintenance);
        let writers = Vec::from_iter(own.map(|writer| writer.id));
        async move {
            join_all(writers.into_iter().map(|writer| client.submit(Command::Close(writer)))).await;
        }
    }

    /// Waits until the replica has all that was committed before this node started.
    pub async fn caught_up(&self) {
        self.ledger_service.caught_up().await;
    }

    /// Waits until the replica's map is newer than `version`.
    pub async fn map_after(&self, version: u64) -> ClusterMap {
        self.replica.until(|ledger| ledger.map().version > version).await;
        self.replica.read().map().clone()
    }

    /// Waits until `cairn recover` has given this node a new ledger, or it has given up an old one. Its process must then start again.
    pub async fn succeeded(&self) {
        self.ledger_service.succeeded().await;
    }

    /// Call it just before the process stops, while the node still runs. It spares the others an election's wait.
    pub async fn leave(&self) {
        self.ledger_service.leave().await;
    }

    /// How far this node has seen the ledger come.
    pub fn milestone(&self) -> Milestone {
        self.ledger_service.milestone()
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    pub fn ledger(&self) -> &LedgerClient {
        &self.ledger
    }

    /// The method of that name, if this node serves it by now.
    pub fn method(&self, name: &str) -> Option<&'static str> {
        self.early_routes.method(name).or_else(|| self.other_routes.get()?.method(name))
    }

    /// Fails if this process is a clone of a node that runs.
    async fn keep_registering(&self) -> Result<()> {
        loop {
            match self.register().await {
                Ok(None) => return Ok(()),
                Ok(Some(other)) => return Err(already_running(&other)),
                Err(error) => tracing::warn!(%error, "can't register with the cluster"),
            }
            tokio::time::sleep(REGISTER_PAUSE).await;
        }
    }

    /// Ends once another process answers as this node at this node's own address. That one may start later.
    async fn meet_twin(&self) -> Error {
        while !self.roll_call.finds_other_at(&self.env, &self.config.own_endpoint()).await {
            tokio::time::sleep(REGISTER_PAUSE).await;
        }
        already_running(&self.config.spec)
    }

    /// Makes an invited node a member, and tells the ledger of a changed address or domain. If another process
    /// runs as this node, it changes nothing, and returns what the ledger knows of that one.
    async fn register(&self) -> Result<Option<NodeSpec>> {
        let map = self.ledger.refresh_map().await?;
        let id = self.replica.node();
        let known = map.node(id).ok_or_else(|| error!(NotFound, "the ledger has no node {id}"))?;
        // The ledger finds a node by its name, so under another one this would add a second node.
        let spec = NodeSpec { name: known.spec.name.clone(), ..self.config.spec.clone() };
        if known.spec.address != spec.address {
            if self.roll_call.finds_other_at(&self.env, &known.endpoint()).await {
                return Ok(Some(known.spec.clone()));
            }
            tracing::warn!(old = %known.spec.address, new = %spec.address, "this node's address has changed");
        }
        if known.state == NodeState::Invited || known.spec != spec {
            self.ledger.submit(Command::AddNode(spec)).await?;
        }
        Ok(None)
    }

    /// The gate. Revoked or expired credentials and removed nodes get no further, whatever they ask.
    fn routes_for(&self, peer: Principal, method: &str) -> Result<&Arc<Router>> {
        self.replica.read().admit_at(peer, self.env.wall_clock())?;
        self.ledger_service.give_way_if_outgrown(peer, method)?;
        if self.early_routes.method(method).is_some() {
            return Ok(&self.early_routes);
        }
        self.other_routes
            .get()
            .ok_or_else(|| error!(Unavailable, "node {} is catching up", self.config.spec.name))
    }
}

impl Handler for Node {
    fn handle(&self, peer: Principal, method: &str, request: Payload) -> BoxFuture<'static, Result<Payload>> {
        match self.routes_for(peer, method) {
            Ok(routes) if [Read::METHOD, ReadByName::METHOD].contains(&method) && !peer.is_trusted() => {
                let (service, contact, routes) =
                    (self.ledger_service.clone(), self.contact.clone(), routes.clone());
                let (env, replica, method) = (self.env.clone(), self.replica.clone(), method.to_owned());
                Box::pin(async move {
                    ensure!(
                        contact.is_recent().await,
                        Unavailable,
                        "node {} is cut off from the ledger",
                        replica.node()
                    );
                    replica.read().admit_at(peer, env.wall_clock())?;
                    service.check_enrolled(peer).await?;
                    routes.handle(peer, &method, request).await.map_err(as_told_to_caller)
                })
            }
            Ok(routes) if !self.replica.read().has_enrolled(peer) => {
                let (service, routes, method) =
                    (self.ledger_service.clone(), routes.clone(), method.to_owned());
                Box::pin(async move {
                    service.check_enrolled(peer).await?;
                    routes.handle(peer, &method, request).await.map_err(as_told_to_caller)
                })
            }
            Ok(routes) => {
                let reply = routes.handle(peer, method, request);
                Box::pin(async move { reply.await.map_err(as_told_to_caller) })
            }
            Err(refusal) => Box::pin(future::ready(Err(refusal))),
        }
    }
}

fn already_running(NodeSpec { name, address, .. }: &NodeSpec) -> Error {
    error!(
        Invalid,
        "node {name} is already running at {address}, so this folder is a copy of its own; stop the other first to move \
         the node here, or see `cairn node invite` to add a node in a new folder"
    )
}

/// A removed node may not know that yet, and is refused by the peers that it asks on a caller's behalf. The caller should
/// try another node, and not take that refusal for its own.
fn as_told_to_caller(error: Error) -> Error {
    if error.is(ErrorKind::Removed) { Error::new(ErrorKind::Unavailable, error.message) } else { error }
}

async fn folder(env: &Env, disk: &Arc<dyn Disk>, name: &'static str) -> Result<Arc<dyn Disk>> {
    let disk = disk.clone();
    env.blocking(move || disk.folder(name)).await.context(|| format!("can't open data/{name}"))
}

#[test]
fn a_caller_is_not_refused_for_the_removal_of_the_node_that_it_asked() {
    let told =
        [ErrorKind::Removed, ErrorKind::Denied].map(|kind| as_told_to_caller(Error::new(kind, "")).kind);
    assert_eq!(told, [ErrorKind::Unavailable, ErrorKind::Denied]);
}
