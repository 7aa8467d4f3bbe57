//! A node's side of the store: it serves its shards, and keeps them in step with the ledger.

mod ages;
mod allowance;
mod arrivals;
mod copies;
mod digests;
mod evacuate;
mod journals;
mod known_digests;
mod parity;
mod put;
mod quota;
mod read;
mod repair;
mod repeats;
mod staging;
mod sweep;

use std::{sync::Arc, time::Duration};

use cairn_core::{Context, Principal, Result, WriterId, ensure};
use cairn_env::{Disk, Env, Router};
use cairn_ledger::Replica;
use cairn_ledger_client::LedgerClient;
use cairn_store_client::Objects;
use cairn_store_disk::{Disks, Options};
use parking_lot::Mutex;

use self::{
    allowance::Sources, arrivals::Arrivals, copies::Copies, known_digests::Digests, parity::Verifier,
    staging::Staging, sweep::Sweeper,
};

/// How long a request waits for the replica. A node that lags further is as good as down.
const REPLICA_PATIENCE: Duration = Duration::from_secs(3);

pub struct Store {
    env: Env,
    replica: Replica,
    ledger: LedgerClient,
    objects: Objects,
    options: Options,
    disks: Arc<Disks>,
    copies: Arc<Copies>,
    digests: Digests,
    verifier: Verifier,
    sources: Sources,
    staging: Staging,
    sweeper: Sweeper,
    /// The last writer whose shards another node has listed here.
    last_listed_writer: Mutex<WriterId>,
    arrivals: Arrivals,
    ages: ages::ReadersAges,
    uncommitted: quota::Uncommitted,
}

impl Store {
    /// Loads the shards. `disk` is the store's own folder. Requests are refused until [`Self::run`].
    pub async fn open(
        env: Env,
        replica: Replica,
        ledger: LedgerClient,
        disk: Arc<dyn Disk>,
        options: Options,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        let (scrubbed, unproved) = tokio::sync::mpsc::channel(1);
        let disks = Disks::open(env.clone(), replica.clone(), options.clone(), disk, scrubbed)
            .await
            .context(|| "loading the shards")?;
        let sources = Sources::new(options.disks.borrow().len());
        let store = Arc::new(Self {
            objects: Objects::new(env.clone(), ledger.clone()),
            copies: Copies::open(&env, disks.home.clone(), options.disks.clone()).await,
            staging: Staging::new(&env),
            digests: Digests::default(),
            verifier: Verifier::default(),
            sources,
            sweeper: Sweeper::default(),
            last_listed_writer: Mutex::default(),
            arrivals: Default::default(),
            ages: Default::default(),
            uncommitted: Default::default(),
            env,
            replica,
            ledger,
            options,
            disks,
        });
        store.env.spawn(store.clone().compare_scrubbed(unproved)).detach();
        router.on_bulk(&store, Self::put);
        router.on_bulk(&store, Self::stage);
        router.on_bulk(&store, Self::read);
        router.on_bulk(&store, Self::read_for_repair);
        router.on_bulk(&store, Self::read_trees);
        router.on_bulk(&store, Self::read_for_host);
        router.on_bulk(&store, Self::rebuild_shard);
        router.on_bulk(&store, Self::sum_shards);
        router.on(&store, Self::count_upload);
        router.on(&store, Self::digest);
        router.on(&store, Self::rebuilt_digest);
        router.on(&store, Self::verify_parity);
        router.on(&store, Self::mend_parity);
        router.on(&store, Self::note_agreement);
        router.on(&store, Self::progress);
        router.on(&store, Self::survey);
        router.on(&store, Self::seal);
        router.on(&store, Self::list_written);
        router.on(&store, Self::await_sweep);
        Ok(store)
    }

    pub fn disks(&self) -> &Arc<Disks> {
        &self.disks
    }

    /// Serves, sweeps and repairs, for ever. The replica must have caught up since this process
    /// started: that is what keeps a seal across restarts.
    pub async fn run(self: Arc<Self>) {
        self.replica.until(|ledger| ledger.is_initialised()).await;
        self.disks.begin_first_life().await;
        let _jobs = [
            self.env.spawn(self.clone().evacuate()),
            self.env.spawn(self.clone().evacuate_if_failed()),
            self.env.spawn(self.clone().finish_verifying()),
            self.env.spawn(self.clone().watch_for_found_packs()),
        ];
        loop {
            // These start over in each life, since what they have learnt of the disks no longer holds.
            let life = self.disks.life();
            let repair = self.clone().rescue_journals_before(self.clone().repair(life));
            let _jobs = [self.env.spawn(self.clone().sweep()), self.env.spawn(repair)];
            self.disks.until_after_life(life).await;
        }
    }

    /// Refuses every request until the node has caught up (P6), and those of revoked peers.
    fn admit(&self, peer: Principal) -> Result<()> {
        let node = self.replica.node();
        ensure!(self.disks.life() > 0, Unavailable, "node {node} is catching up");
        self.replica.read().admit(peer)
    }
}
