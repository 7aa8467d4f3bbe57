//! Serves the ledger over Raft. Every node runs a [`LedgerService`], whether it votes or not.
//!
//! # Rule 20: A restarted voter may have an old disk
//!
//! It neither votes nor counts toward a quorum until enough of the other voters have shown it their terms and logs, and
//! it has caught up under a new term. `cairn-raft` does that. If a node proves that the ledger has gone back in time
//! all the same, the ledger halts until it is recovered. A backup, or a change that protects data, is confirmed without a
//! warning only once so many voters have synced it that it survives the promised number of old disks.
//!
//! A node that has only the placement uses its saved copy only once a voter has found that copy in its own history, or
//! to testify in a recovery. It neither leads nor gives a voter's digest until it has the catalog.

mod acknowledging;
mod admitting;
mod balancing;
mod changing;
mod comparing;
mod concern;
mod doubts;
mod enrolment;
mod floor;
mod guards;
mod halting;
mod large_packets;
mod lasting;
mod levels;
mod liveness;
mod long_replies;
mod machine;
mod majority;
mod openings;
mod outgrown;
mod overdue;
mod passing_on;
mod proposing;
mod queue;
mod reach;
mod requests;
mod restarts;
mod senders;
mod slowness;
mod succession;
mod supervision;
mod unmet;
mod unreadable;
mod voters;
mod vouching;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use cairn_core::{Error, LedgerId, Level, NodeId, Result};
use cairn_env::{Disk, Endpoint, Env, Router};
use cairn_ledger::{
    Ledger, Milestone, Replica,
    messages::{Report, ToLeader},
};
use cairn_ledger_policy::usage::Usage;
use cairn_raft::{EntryId, Genesis, Raft};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use self::{liveness::Liveness, machine::Applier};
pub use self::{
    restarts::{PrepareForTrust, TrustDisk},
    vouching::SURVEY_PATIENCE,
};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A node whose log has taken no write for this long has failed, and so can't hold up a change of voters.
const LOG_FAILURE_BORNE: Duration = Duration::from_secs(5);
/// Thousands of hosts that begin at once can hold the leader up for a second, and an election only sends them all to
/// the next one. So Raft's clock runs slower by one step for so many hosts.
const HOSTS_PER_SLOWDOWN: usize = 1000;
const MOST_SLOWDOWN: usize = 4;

#[derive(Clone, Debug)]
pub struct Settings {
    pub node: NodeId,
    /// Where the others reach this node.
    pub address: Arc<str>,
    /// Other nodes. With an empty disk they are all that this node knows.
    pub seeds: Vec<Endpoint>,
    /// The log is shortened once it has outgrown both this and a share of the state.
    pub log_bytes: usize,
    /// How long a voter that the others can spare is down before another node takes its seat. A restart shouldn't move it: a
    /// move costs an election and a copy of the state.
    pub voter_patience: Duration,
    /// This node leads only until another voter can, and runs none of the leader's jobs.
    pub is_witness: bool,
    /// How far this node saw the ledger come, if that was noted somewhere apart from its disk.
    pub seen: Option<Milestone>,
    /// The highest format level that this node supports. A test lowers it to stand for an older build.
    pub newest_level: Level,
    /// A longer reply is sent in parts of this size.
    pub part_bytes: usize,
    /// With more snapshots than this, only the voters keep the catalog. Until then it is cheap, and a recovery that has lost
    /// every voter can take it from any node that still runs. See `journal/placement-and-catalog.md`.
    pub snapshots_on_every_node: usize,
}

impl Settings {
    pub fn new(node: NodeId, address: Arc<str>, seeds: Vec<Endpoint>) -> Self {
        Self {
            node,
            address,
            seeds,
            log_bytes: 8 << 20,
            voter_patience: Duration::from_secs(120),
            is_witness: false,
            seen: None,
            newest_level: Level::NEWEST,
            part_bytes: 8 << 20,
            snapshots_on_every_node: 50_000,
        }
    }
}

/// Prepares the ledger's folder of a node of `ledger`, which then starts from that state. Do it once for each
/// of those nodes. A node never founds a ledger by itself, since its disk may merely have been emptied.
pub fn found(disk: Arc<dyn Disk>, ledger: &Ledger, node: NodeId) -> Result<()> {
    let voters = voters::choose(ledger.map(), &voters::Seats::default());
    let (index, state) = (ledger.position().0, ledger.encode().into());
    Genesis { ledger: ledger.id(), voters, index, state, level: ledger.level() }.found(disk, node)
}

/// Some earlier state of the ledger, if a stopped node's `disk` has one.
pub fn stored(disk: &dyn Disk) -> Result<Option<Ledger>> {
    cairn_raft::stored_state(disk)?.map(|state| Ledger::decode(&state)).transpose()
}

pub struct LedgerService {
    env: Env,
    settings: Settings,
    raft: Arc<Raft<Applier>>,
    replica: Replica,
    liveness: Mutex<Liveness>,
    /// As the last leader saw it.
    overdue: Mutex<liveness::Overdue>,
    /// The leader renews it a few times a second.
    usage: Mutex<Arc<Usage>>,
    /// Of the map with this version.
    map_pieces: Mutex<Option<(u64, Arc<cairn_ledger::map_pieces::MapPieces>)>>,
    under_way: proposing::UnderWay,
    changes: changing::Changes,
    acknowledging: acknowledging::Acknowledging,
    majority: majority::Majority,
    /// How far enough voters have synced for backups. Whoever holds this lock looks for all who wait.
    lasting: tokio::sync::Mutex<lasting::Lasting>,
    doubting: doubts::Doubting,
    openings: Mutex<openings::Openings>,
    last_comparison: comparing::LastComparison,
    long_replies: Mutex<long_replies::LongReplies>,
    /// Long replies are made one at a time, so that they take one core at most.
    turn_at_long_reply: tokio::sync::Mutex<()>,
    voters_down_since: Mutex<BTreeMap<NodeId, Instant>>,
    caught_up: watch::Sender<bool>,
    /// The lock keeps two recoveries from writing one draft.
    disk: Mutex<Arc<dyn Disk>>,
    /// A ledger that has replaced this node's without it.
    successor: OnceLock<LedgerId>,
    /// A recovery has had this node promise to take no more part in its ledger.
    is_sealed: AtomicBool,
    arriving: Mutex<succession::Arriving>,
    /// This node has been given a new ledger.
    has_successor: watch::Sender<bool>,
    /// Until when an outgrown voter refuses the calls of nodes that it doesn't know.
    awaits_deeds: Mutex<Option<outgrown::Deeds>>,
    is_any_gone: OnceLock<vouching::IsAnyGone>,
    /// Where a history of its own ended that this node has given up.
    pub given_up: Option<(LedgerId, cairn_core::Position)>,
}

impl LedgerService {
    /// Waits only for the disk, unless older nodes still run the store at a level that this build has left. Serve the router next, and [`LedgerService::caught_up`] follows.
    pub async fn start(
        env: Env,
        mut settings: Settings,
        disk: Arc<dyn Disk>,
        replica: Replica,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        floor::wait_for_older_nodes(&env, &settings, disk.clone()).await;
        if let Some(seen) = settings.seen.take() {
            let folder = disk.clone();
            let given_up = env.blocking(move || outgrown::read_given_up(&*folder)).await?;
            settings.seen = Some(seen).filter(|seen| !given_up.is_some_and(|end| seen.was_given_up(end)));
        }
        let Settings { node, address, seeds, log_bytes, seen, newest_level, .. } = settings.clone();
        let least_to_lead_alone = seen.as_ref().and_then(Milestone::least_to_lead_alone);
        let seen =
            seen.and_then(|seen| seen.entry.map(|(term, index)| (seen.ledger(), EntryId { term, index })));
        let folder = disk.clone();
        env.blocking(move || succession::take_up_successor(folder, node)).await?;
        let folder = disk.clone();
        let read =
            move || Result::<_>::Ok((levels::read_hold(&*folder)?, outgrown::read_given_up(&*folder)?));
        let (held, given_up) = env.blocking(read).await?;
        let folder = disk.clone();
        let replacement = env.blocking(move || succession::read_replacement(&*folder)).await?;
        let folder = disk.clone();
        let is_sealed = env.blocking(move || succession::is_sealed(&*folder)).await?;
        let folder = disk.clone();
        let acknowledging = env.blocking(move || acknowledging::Acknowledging::load(&*folder)).await;
        let members = acknowledging.noted_members();
        let raft_settings = cairn_raft::Settings {
            node,
            address,
            seeds,
            members,
            log_bytes,
            least_to_lead_alone,
            seen,
            newest_level,
        };
        replica.report(|report| report.version = cairn_core::Build::VERSION.into());
        replica.report(|report| report.support = cairn_ledger::level::Support { newest: newest_level, held });
        let raft = loop {
            let applier = Applier {
                replica: replica.clone(),
                snapshots_on_every_node: settings.snapshots_on_every_node,
            };
            match Raft::start(env.clone(), raft_settings.clone(), disk.clone(), applier, router).await {
                Err(_) if unreadable::set_aside(&env, &settings, &disk).await? => {}
                started => break started?,
            }
        };
        let (liveness, voters_down_since, caught_up, successor, has_successor) = Default::default();
        let service = Arc::new(Self {
            env,
            last_comparison: Default::default(),
            doubting: Default::default(),
            turn_at_long_reply: Default::default(),
            long_replies: long_replies::LongReplies::new(settings.part_bytes).into(),
            settings,
            raft,
            replica,
            liveness,
            overdue: Mutex::default(),
            usage: Mutex::default(),
            map_pieces: Mutex::default(),
            under_way: Default::default(),
            changes: Default::default(),
            acknowledging,
            majority: Default::default(),
            lasting: Default::default(),
            is_sealed: false.into(),
            openings: Mutex::default(),
            voters_down_since,
            caught_up,
            disk: Mutex::new(disk),
            successor,
            arriving: Mutex::default(),
            has_successor,
            awaits_deeds: Mutex::default(),
            is_any_gone: OnceLock::new(),
            given_up,
        });
        if let Some(replacement) = replacement {
            service.withdraw(replacement);
        }
        if is_sealed {
            service.leave_for_recovery();
        }
        service.route(router);
        router.on_bulk(&service, Self::try_link);
        service.env.spawn(service.clone().keep_supervising()).detach();
        service.env.spawn(service.clone().keep_checking_reach()).detach();
        service.env.spawn(service.clone().keep_trying_large_packets()).detach();
        service.env.spawn(service.clone().keep_reporting()).detach();
        service.env.spawn(service.clone().keep_acknowledging()).detach();
        service.env.spawn(service.clone().keep_meeting_members()).detach();
        service.env.spawn(service.clone().keep_metering()).detach();
        service.env.spawn(service.clone().keep_comparing()).detach();
        service.env.spawn(service.clone().halt_once_contradicted()).detach();
        service.env.spawn(service.clone().take_up_hold()).detach();
        service.env.spawn(service.clone().keep_showing_deeds()).detach();
        Ok(service)
    }

    /// Waits until the replica has what this node's own log can give it. That takes no other node.
    pub async fn replayed(&self) {
        self.raft.replayed().await;
    }

    /// Waits until the replica has all that was committed before this node started.
    pub async fn caught_up(&self) {
        self.caught_up.subscribe().wait_for(|&is| is).await.expect("this service holds the sender");
    }

    /// Migrates an old store, and then waits until the replica meets a commit that it can't apply. The node must exit once
    /// this ends.
    pub async fn run(&self) -> Error {
        tokio::select! {
            biased;
            error = self.raft.stopped() => error,
            error = self.migrate() => error,
        }
    }

    /// The node that leads, as far as this one knows.
    pub fn leader(&self) -> Option<Endpoint> {
        self.status().leader
    }

    fn status(&self) -> cairn_raft::Status {
        self.raft.status().now()
    }

    async fn keep_reporting(self: Arc<Self>) {
        self.raft.catch_up().await;
        self.halt_if_short_of_milestone().await;
        self.note_all_unmet();
        self.caught_up.send_replace(true);

        let mut log_worked = Instant::now();
        loop {
            self.note_down_voters();
            let thousands = self.replica.read().hosts().count() / HOSTS_PER_SLOWDOWN;
            self.raft.slow_clock((1 + thousands).min(MOST_SLOWDOWN) as u32);
            self.long_replies.lock().drop_unused();
            let log_failure = self.raft.disk_failure();
            if log_failure.is_none() {
                log_worked = Instant::now();
            }
            let log_failure = log_failure.filter(|_| log_worked.elapsed() > LOG_FAILURE_BORNE);
            let status = self.status();
            let (ledger, position) = {
                let ledger = self.replica.read();
                (Some(ledger.id()), ledger.position())
            };
            let readings = self.replica.meters().read(self.env.processor_time());
            let acknowledged = self.acknowledged();
            let report = self.replica.report(|report| {
                (report.readings, report.acknowledged) = (readings, acknowledged);
                (report.position, report.caught_up) = (position, !status.is_sidelined);
                report.log_failure = log_failure.map(|error| error.message);
                report.clone()
            });
            let reporting = async {
                if let Some(leader) = &status.leader {
                    // A report that is lost is made good by the next.
                    let request = ToLeader::new(ledger, Report(report));
                    let _ = timeout(REPORT_INTERVAL * 2, self.env.call(leader, &request)).await;
                }
            };
            tokio::select! {
                biased;
                _ = self.raft.status().until(|now| *now != status) => {}
                _ = futures::future::join(reporting, sleep(REPORT_INTERVAL)) => {}
            }
        }
    }
}
