//! A node's side of the store: it serves its shards, and keeps them in step with the ledger.

mod evacuate;
mod lanes;
mod put;
mod read;
mod repair;
mod scrub;
mod space;
mod staging;
mod sweep;

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_core::{Context, ObjectId, Principal, Result, WriterId, error};
use cairn_env::{Disk, Env, Router};
use cairn_ledger::{LedgerClient, Replica};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::{lanes::Lanes, space::Space, staging::Staging, sweep::Sweeper};
use crate::{Objects, Shelf};

/// How long a request waits for the replica. A node that lags further is as good as down.
const REPLICA_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct Options {
    /// The most that shards may take. The default is the whole disk.
    pub capacity_bytes: Option<u64>,
    /// How fast repair may write shards. It reads `k` times as much from other nodes.
    pub repair_bytes_per_second: u64,
    /// How long it takes to read and check every shard once.
    pub scrub_period: Duration,
    /// How long a node may be down before others take its slots. A reboot shouldn't move terabytes.
    pub evacuate_after: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            repair_bytes_per_second: 128 << 20,
            scrub_period: Duration::from_secs(14 * 24 * 3600),
            evacuate_after: Duration::from_secs(30 * 60),
        }
    }
}

pub struct Store {
    env: Env,
    replica: Replica,
    ledger: LedgerClient,
    objects: Objects,
    options: Options,
    disk: Arc<dyn Disk>,
    shelf: Arc<Shelf>,
    staging: Staging,
    space: Space,
    lanes: Lanes,
    sweeper: Sweeper,
    /// The last writer that had opened when this node began to serve. Until then, unset.
    last_earlier_writer: OnceLock<WriterId>,
    /// The last writer whose shards another node has listed here.
    last_listed_writer: Mutex<WriterId>,
    /// The shards that have failed a checksum since this node started.
    rotten: Mutex<BTreeSet<ObjectId>>,
    rot_found: Notify,
}

impl Store {
    /// Loads the shards on `disk`, which is the store's own folder. Requests are refused until [`Self::run`].
    pub async fn open(
        env: Env,
        replica: Replica,
        ledger: LedgerClient,
        disk: Arc<dyn Disk>,
        options: Options,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        let shelf = Shelf::open(&env, disk.clone()).await.context(|| "loading the shards")?;
        let store = Arc::new(Self {
            objects: Objects::new(env.clone(), ledger.clone()),
            staging: Staging::open(&env, disk.clone()).await?,
            space: Space::open(&env, disk.clone(), shelf.clone(), options.capacity_bytes).await?,
            lanes: Lanes::default(),
            sweeper: Sweeper::default(),
            last_earlier_writer: OnceLock::new(),
            last_listed_writer: Mutex::default(),
            rotten: Mutex::default(),
            rot_found: Notify::new(),
            env,
            replica,
            ledger,
            options,
            disk,
            shelf,
        });
        router.on_bulk(&store, Self::put);
        router.on_bulk(&store, Self::stage);
        router.on_bulk(&store, Self::read);
        router.on(&store, Self::survey);
        router.on(&store, Self::seal);
        router.on(&store, Self::list_written);
        router.on(&store, Self::await_sweep);
        Ok(store)
    }

    pub fn shelf(&self) -> &Arc<Shelf> {
        &self.shelf
    }

    /// Serves, sweeps, repairs and scrubs, for ever. The replica must have caught up since this process
    /// started: that is what keeps a seal across restarts.
    pub async fn run(self: Arc<Self>) {
        self.replica.until(|ledger| ledger.is_initialised()).await;
        let last_writer = self.replica.read().last_writer();
        self.last_earlier_writer.set(last_writer).expect("a store runs once");
        let _jobs = [
            self.env.spawn(self.clone().sweep()),
            self.env.spawn(self.clone().repair()),
            self.env.spawn(self.clone().scrub()),
            self.env.spawn(self.clone().evacuate()),
        ];
        self.space.keep_reporting(&self.replica).await;
    }

    /// Refuses every request until the node has caught up (P6), and those of revoked peers.
    fn admit(&self, peer: Principal) -> Result<()> {
        let node = self.replica.node();
        self.last_earlier_writer.get().ok_or_else(|| error!(Unavailable, "node {node} is catching up"))?;
        self.replica.read().admit(peer)
    }

    /// Whether this process may have missed shards of `writer` that its predecessor acknowledged.
    fn opened_earlier(&self, writer: WriterId) -> bool {
        self.last_earlier_writer.get().is_none_or(|&last| writer <= last)
    }
}
