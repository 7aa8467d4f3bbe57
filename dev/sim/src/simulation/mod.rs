//! One seed: draw a cluster, run a workload under a storm of faults, heal, and audit.

mod audit;
mod bare_quorum;
mod catastrophe;
mod census;
mod destruction;
mod disaster;
mod excuses;
mod faults;
mod going_back;
mod good_news;
mod guarding;
mod journals;
mod lameness;
mod mid_round;
mod minority;
mod outage;
mod recovery;
mod rising;
mod sites;
mod strain;
mod unequal;
mod watch;
mod wear;
mod workload;
mod wrong_parity;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use cairn_core::{ChunkId, Code, NodeId, Position};
use cairn_ledger::{Command, Policy, Settings};
use cairn_world::{Dice, Process, World};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{
    excuses::Excuses,
    good_news::Judge,
    guarding::{Guard, Vault},
    workload::Saved,
};
use crate::{Blueprint, Host, Machine, TestCluster};

/// How often each thing happened, by name.
pub type Tally = BTreeMap<&'static str, usize>;

/// What follows the storm.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Finale {
    RackLoss,
    LossBeyondParity,
    Recovery,
    Outage,
    MinorityCutOff,
    OldVoters,
    BareQuorum,
    SiteLoss,
}

/// What a seed has chosen for its run.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    nodes: usize,
    /// Nodes are dealt to the racks in turn.
    racks: u32,
    /// Set if the racks are two sites, with a witness beside them.
    sites: Option<sites::Sites>,
    /// For shards, on each node.
    disks: usize,
    /// What the nodes' sizes are drawn from, if they are unequal.
    sizes: Option<u64>,
    code: Code,
    lease: Duration,
    hosts: usize,
    storm_time: Duration,
    /// `None` in a calm run, where nothing may fail or start over (P5).
    fault_gap: Option<Duration>,
    /// Without collection during the storm, whatever was stored must be in the index afterwards (P3).
    collects: bool,
    /// The stored policy's count, if the cluster also expires and collects by itself.
    keep_last: Option<u32>,
    /// For how many days that expiry also keeps each day's first snapshot, unless that is left at its default.
    daily_floor: Option<u32>,
    /// Whether the storm brings more damage than the code bears.
    has_disaster: bool,
    finale: Option<Finale>,
    guard: Option<Guard>,
    /// Whether hosts also have thousands of tiny files and a huge one, which take other paths through the
    /// index and the store.
    has_crowds: bool,
    /// Whether the store begins with packs that are worth rewriting.
    is_worn: bool,
    /// Whether hosts put snapshots with old dates between their backups, into the same series.
    has_imports: bool,
    /// Whether the level rises during the storm.
    begins_at_floor: bool,
    /// Whether some of their backups read pipes, and so expire nothing.
    has_pipes: bool,
    /// Into how many ranges the index is split from the start, so that its servers fetch slices.
    range_bits: Option<u8>,
    /// Whether the nodes that don't vote give up the catalog after the first snapshot.
    splits_ledger: bool,
    log_bytes: usize,
    voter_patience: Duration,
}

impl Scenario {
    fn draw(seed: u64, dice: &Dice) -> Self {
        let one_of = |choices: &[u64]| choices[dice.below(choices.len())];
        let shapes = [
            (1, 1, 0),
            (2, 1, 1),
            (3, 1, 2),
            (3, 1, 2),
            (3, 2, 1),
            (4, 2, 1),
            (4, 1, 2),
            (5, 2, 2),
            (5, 3, 2),
            (6, 4, 2),
            (6, 4, 2),
            (7, 4, 2),
            (6, 2, 1),
            (7, 2, 2),
            (9, 4, 2),
        ];
        let (nodes, data, parity) = shapes[dice.below(shapes.len())];
        // Only a server with a small share of the index lets claims stand in for deltas.
        let nodes = if seed % 10 == 9 { nodes + 8 } else { nodes };
        let collects = dice.chance(0.75);
        let racks = if nodes >= 5 && dice.chance(0.6) { one_of(&[2, 3, 3, 3, 4]) as u32 } else { u32::MAX };
        let fault_gap = dice.chance(0.95).then(|| Duration::from_secs(one_of(&[1, 3, 6])));
        let has_disaster = dice.chance(0.2);
        let disks = one_of(&[0, 0, 0, 1, 2, 3]) as usize;
        let begins_at_floor = seed % 7 == 3;
        let finales = [
            (racks != u32::MAX).then_some(Finale::RackLoss),
            (nodes >= 6).then_some(Finale::LossBeyondParity),
            Some(Finale::Recovery),
            (disks > 0).then_some(Finale::Outage),
            None,
        ];
        let spare_finale = [Some(Finale::MinorityCutOff), Some(Finale::OldVoters), Some(Finale::BareQuorum)]
            [(seed / 4 % 3) as usize];
        let scenario = Self {
            nodes,
            racks,
            sites: None,
            disks,
            finale: finales[dice.below(finales.len())]
                .or(spare_finale)
                .filter(|_| fault_gap.is_some() && !has_disaster),
            code: Code { data, parity },
            lease: Duration::from_secs(one_of(&[2, 4, 10])),
            hosts: 2 + dice.below(3),
            storm_time: Duration::from_secs(one_of(&[15, 30, 45])),
            fault_gap,
            collects,
            keep_last: (collects && dice.chance(0.25)).then(|| 1 + dice.below(3) as u32),
            has_disaster,
            has_crowds: dice.chance(0.06),
            range_bits: (seed % 5 == 2 || seed % 5 == 4).then_some(3 + (seed / 5 % 5) as u8),
            is_worn: collects && seed % 17 == 5,
            has_imports: seed % 4 == 1,
            begins_at_floor,
            // Level 4 can store neither.
            has_pipes: seed % 3 == 2,
            daily_floor: (seed % 5 >= 3).then_some(0),
            splits_ledger: seed % 11 >= 4,
            log_bytes: one_of(&[1 << 10, 16 << 10, 8 << 20]) as usize,
            voter_patience: Duration::from_secs(one_of(&[3, 120])),
            sizes: dice.chance(0.5).then(|| dice.roll()),
            guard: dice.chance(0.3).then(|| match one_of(&[0, 0, 20, 200]) {
                0 => Guard::Hold,
                seconds => Guard::Lock(Duration::from_secs(seconds)),
            }),
        };
        if seed % 13 == 12 { scenario.over_sites(dice) } else { scenario }
    }

    fn features(&self) -> impl Iterator<Item = &'static str> {
        let features = [
            ("seeds with a lock", matches!(self.guard, Some(Guard::Lock(_)))),
            ("seeds with sites", self.sites.is_some()),
            ("seeds with journals", self.disks > 0),
            ("seeds with worn packs", self.is_worn),
        ];
        features.into_iter().filter_map(|(feature, is_drawn)| is_drawn.then_some(feature))
    }

    /// With fewer nodes the ledger has one voter, whose disk only `cairn recover` can replace.
    fn bears_a_lost_disk(&self) -> bool {
        self.nodes >= 3 && self.code.parity > 0
    }

    fn blueprint(self) -> Blueprint {
        Blueprint {
            nodes: self.nodes,
            disks: self.disks,
            settings: Settings { code: self.code, lease: self.lease, ..Settings::default() },
            configure: Arc::new(move |config| {
                // The seeds that save their state most often also get their views in pages.
                if self.log_bytes < 16 << 10 {
                    config.ledger.part_bytes = 512;
                }
                (config.ledger.log_bytes, config.ledger.voter_patience) =
                    (self.log_bytes, self.voter_patience);
                if self.splits_ledger {
                    config.ledger.snapshots_on_every_node = 0;
                }
                config.spec.domain = format!("rack{}", self.rack(config.ledger.node));
                config.spec.is_witness = self.is_witness(config.ledger.node);
                config.store.capacity_bytes = self.capacity_bytes(config.ledger.node);
                config.store.scrub_period = Duration::from_secs(600);
            }),
        }
    }
}

#[derive(Clone)]
struct Run {
    cluster: TestCluster,
    scenario: Scenario,
    dice: Dice,
    hosts: Vec<Host>,
    storm_ends: Instant,
    notes: Arc<Notes>,
}

/// What a run keeps when a recovery gives it a new connection to the cluster.
struct Notes {
    /// The backups and restores under way.
    clients: Mutex<Vec<Process>>,
    /// Every backup that was started, in order.
    backups: Mutex<Vec<Saved>>,
    /// Nodes that are never to come back.
    destroyed: Mutex<Vec<NodeId>>,
    is_ruined: AtomicBool,
    /// Once a clock has jumped, no day is sure to be one of the last.
    has_wrong_clock: AtomicBool,
    /// The ledger's position at the end of an outage beyond the code, until which packs may be marked lost.
    outage_ends: Mutex<Position>,
    vault: Option<Vault>,
    excuses: Excuses,
    /// From the first step against the old ledger until a recovery has exited 0, and the backups beside it have ended.
    is_recovering: AtomicBool,
    /// The chunks of packs that lay beyond the code's reach during a recovery, which may have gone on without them.
    out_of_recovery: Mutex<BTreeSet<ChunkId>>,
    /// Each volume table that was rotted, with what it held afterwards.
    rotten_tables: Mutex<Vec<(String, Vec<u8>)>>,
    judge: Judge,
    tally: Mutex<Tally>,
}

impl Deref for Run {
    type Target = Notes;

    fn deref(&self) -> &Notes {
        &self.notes
    }
}

impl Run {
    fn is_stormy(&self) -> bool {
        Instant::now() < self.storm_ends
    }

    /// Whether data may rightly have been lost by now.
    fn is_ruined(&self) -> bool {
        self.is_ruined.load(Ordering::Relaxed)
    }

    fn ruin(&self) {
        self.is_ruined.store(true, Ordering::Relaxed);
    }

    /// Those that haven't been destroyed.
    fn machines(&self) -> Vec<Machine> {
        let destroyed = self.destroyed.lock();
        self.cluster.machines().into_iter().filter(|machine| !destroyed.contains(&machine.id)).collect()
    }

    /// Counts an event, and logs it.
    fn note(&self, event: &'static str) {
        tracing::info!("{event}");
        self.count(event);
    }

    /// Runs `story` while the judge follows the status.
    async fn judged(&self, story: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = story => {}
            () = good_news::watch_status(self) => {}
        }
    }

    fn count(&self, event: &'static str) {
        *self.tally.lock().entry(event).or_default() += 1;
    }
}

struct Replay(u64);

impl Drop for Replay {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("replay: RUST_LOG=info cargo run --profile sim -p cairn-sim -- --seed {}", self.0);
        }
    }
}

/// Some of what a seed draws, as its tally names it.
pub fn features_of(seed: u64) -> Vec<&'static str> {
    World::run(seed, async |world| Scenario::draw(seed, world.dice()).features().collect())
}

/// Runs a seed, and panics if it breaks a promise. Returns the run's fingerprint and what happened in it.
pub fn simulate(seed: u64) -> (u64, Tally) {
    let _on_failure = Replay(seed);
    World::run(seed, async |world| {
        let scenario = Scenario::draw(seed, world.dice());
        tracing::info!("{scenario:?}");
        let cluster = match scenario.begins_at_floor {
            true => TestCluster::start_held_at_floor(&world, scenario.blueprint()).await,
            false => TestCluster::start(&world, scenario.blueprint()).await,
        };
        if let Some(bits) = scenario.range_bits {
            cluster.admin.ledger.submit(Command::SplitRanges { bits }).await.expect("the cluster is healthy");
        }
        // Every third storm has one host more, which keeps going back in time.
        let host_count = scenario.hosts + usize::from(scenario.fault_gap.is_some() && seed.is_multiple_of(3));
        let names: Vec<_> = (1..=host_count).map(|number| format!("host{number}")).collect();
        let hosts = join_all(names.iter().map(|name| cluster.enrol(name))).await;
        for host in names.into_iter().filter(|_| scenario.has_imports) {
            let allow = Command::AllowImports { host, is_allowed: true };
            cluster.admin.ledger.submit(allow).await.expect("the cluster is healthy");
        }
        let vault = OptionFuture::from(scenario.guard.map(|guard| Vault::fill(&cluster, guard))).await;
        let scattered = OptionFuture::from(scenario.is_worn.then(|| wear::scatter(&hosts))).await;
        if let Some(keep_last) = scenario.keep_last {
            let (collect_every, grace) = (Some(Duration::from_secs(7)), Some(Duration::ZERO));
            let policy = Policy { keep_last, collect_every, grace, ..Policy::default() };
            for command in scenario
                .daily_floor
                .map(Command::SetDailyFloor)
                .into_iter()
                .chain([Command::SetPolicy(policy)])
            {
                cluster.admin.ledger.submit(command).await.expect("the cluster is healthy");
            }
        }
        let run = Arc::new(Run {
            cluster,
            scenario,
            dice: world.dice().fork(),
            hosts,
            storm_ends: Instant::now() + scenario.storm_time,
            notes: Arc::new(Notes {
                clients: Mutex::default(),
                backups: Mutex::new(Vec::from_iter(scattered)),
                destroyed: Mutex::default(),
                is_ruined: false.into(),
                has_wrong_clock: false.into(),
                outage_ends: Mutex::default(),
                vault,
                excuses: Excuses::default(),
                is_recovering: false.into(),
                out_of_recovery: Mutex::default(),
                rotten_tables: Mutex::default(),
                judge: Judge::new(&world),
                tally: Mutex::default(),
            }),
        });
        let story = async {
            run.judged(async {
                tokio::join!(biased; faults::storm(&run), workload::work(&run), watch::index(&run), mid_round::interfere(&run), rising::rise(&run));
                audit::end_storm(&run).await;
                match scenario.finale {
                    Some(Finale::RackLoss) => catastrophe::lose_a_rack(&run).await,
                    Some(Finale::LossBeyondParity) => catastrophe::lose_more_than_parity(&run).await,
                    Some(Finale::Recovery) => recovery::lose_the_ledger(&run).await,
                    Some(Finale::Outage) => outage::hide_disks(&run).await,
                    Some(Finale::MinorityCutOff) => Box::pin(minority::cut_off(&run)).await,
                    Some(Finale::OldVoters) => Box::pin(minority::return_with_old_disks(&run)).await,
                    Some(Finale::BareQuorum) => Box::pin(bare_quorum::restart_the_rest(&run)).await,
                    Some(Finale::SiteLoss) => Box::pin(sites::lose_each_site(&run)).await,
                    None => {}
                }
            })
            .await;
            let run = Run { cluster: run.cluster.reconnected(), ..Run::clone(&run) };
            run.judged(audit::audit(&run)).await;
            mid_round::until_jobs_end(&run).await;
        };
        tokio::select! {
            biased;
            () = story => {}
            () = watch::replicas(&run) => {}
        }
        let mut tally = run.tally.lock().clone();
        tally.extend(world.steps());
        tally.extend(scenario.features().map(|feature| (feature, 1)));
        tally.insert("simulated seconds", world.elapsed().as_secs() as usize);
        (world.fingerprint(), tally)
    })
}
