//! The shell around the protocol: calls, the disk, timers and the state machine.

mod applying;
mod leaving;
mod observing;
mod parts;
mod peers;
mod proposing;
mod status;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{Error, LedgerId, Level, NodeId, Result, error};
use cairn_env::{Disk, Endpoint, Env, Router};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, SetOnce, oneshot, watch},
    time::{Instant, sleep},
};

use self::parts::{Feed, PartFile};
pub use self::status::{Status, StatusBoard};
use crate::{
    log::{Content, Entry, EntryId, Index, Snapshot, Term},
    protocol::{Barrier, Protocol, Start, TICK},
    storage::{Loaded, Storage},
    voters::{Members, Voters},
};

const DISK_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A write that has taken this long may never end, and until it does the voter is no help to a quorum.
const SLOW_WRITE: Duration = Duration::from_secs(10);
/// One that has taken this long counts as failed until it ends. That costs a leader an election.
const HUNG_WRITE: Duration = Duration::from_secs(20);

/// The state that the log's commands change.
pub trait Machine: Send + Sync + 'static {
    type Output: Send + 'static;
    /// What an observer keeps of a large state. It must be cheap to clone, and its default is the empty state.
    type Part: Clone + Default + Send + Sync + 'static;

    /// Applies the commands that are new up to `through`, and returns an output for each, and if it is wanted, the change
    /// to the part. It fails, changing nothing, only if it can't read one.
    fn apply(
        &self,
        commands: &[(Index, Bytes)],
        through: Index,
        wants_change: bool,
    ) -> Result<(Vec<Self::Output>, Option<Bytes>)>;
    /// Until this ends, an observer asks for news no more often than in an idle cluster, so that commits cost it no requests.
    fn until_news_are_wanted(&self) -> impl Future<Output = ()> + Send;
    /// The state, and the index that it is as of. `None` if the machine has only the part.
    fn save(&self) -> Option<(Index, Bytes)>;
    /// Takes, in one step, the state that a saved one comes to after these commands.
    fn restore(&self, state: &[u8], commands: &[(Index, Bytes)], through: Index) -> Result<()>;

    /// Whether observers should be sent only the part.
    fn is_too_large_for_observers(&self) -> bool;
    fn part(&self) -> Self::Part;
    /// Tells apart two states that have one term and index, as after all voters have gone back in time.
    fn stamp(part: &Self::Part) -> u64;
    /// The change that makes this part from the empty one.
    fn encode_part(part: &Self::Part) -> Bytes;
    /// Refuses a damaged change. It adds to `passed` whichever states on the way [`Machine::keep_only`] must see.
    fn change_part(part: &mut Self::Part, change: &[u8], passed: &mut Vec<Self::Part>) -> Result<()>;
    /// Takes the last of these in place of its state. It is then given no command until it has been restored.
    fn keep_only(&self, passed: Vec<Self::Part>);

    /// The format level that a build must support to read this command. It may be one that this build doesn't.
    fn level_of_command(command: &[u8]) -> Level;
    fn level_of_state(state: &[u8]) -> Level;
    fn level_of_part(part: &Self::Part) -> Level;
}

fn level_of<M: Machine>(snapshot: Option<&Snapshot>, entries: &[Entry]) -> Level {
    let commands = entries.iter().filter_map(|entry| match &entry.content {
        Content::Command(command) => Some(M::level_of_command(command)),
        _ => None,
    });
    commands.chain(snapshot.map(|snapshot| M::level_of_state(&snapshot.state))).max().unwrap_or_default()
}

#[derive(Clone)]
pub struct Settings {
    pub node: NodeId,
    /// Where the others reach this node.
    pub address: Arc<str>,
    /// Nodes to ask while this one knows no better.
    pub seeds: Vec<Endpoint>,
    /// All nodes that its disk knows. Any of them may have taken a seat since, so a restarted voter asks them too.
    pub members: Members,
    /// The log is shortened once it has outgrown both this and a share of the last snapshot.
    pub log_bytes: usize,
    /// If its log of this ledger ends before this index, it waits for other voters, even if that log names none.
    pub least_to_lead_alone: Option<(LedgerId, Index)>,
    /// An entry of this ledger that the node has applied before, by a note that is apart from its log.
    pub seen: Option<(LedgerId, EntryId)>,
    /// The highest format level that this node supports.
    pub newest_level: Level,
}

/// One node's Raft. A node that isn't a voter observes what the voters commit.
pub struct Raft<M: Machine> {
    env: Env,
    settings: Settings,
    storage: Arc<Storage>,
    machine: M,
    state: Mutex<State<M::Output>>,
    /// `None` until an observer may need it, and while the machine has only the part. Its lock is held alone.
    feed: Mutex<Option<Feed<M>>>,
    /// See [`Raft::saved_part`]. Its lock is held alone.
    saved_part: Mutex<Option<M::Part>>,
    /// An observer needs the feed, though the state is no longer large.
    feed_wanted: Notify,
    /// The last index that anybody has waited for.
    awaited: watch::Sender<Index>,
    room: Semaphore,
    has_write: Notify,
    commit: watch::Sender<Index>,
    applied: watch::Sender<Index>,
    replayed: SetOnce<()>,
    /// Why the machine can go no further. The node then takes no more part.
    stopped: SetOnce<Error>,
    status: StatusBoard,
    /// How long a tick lasts.
    tick: Mutex<Duration>,
}

struct State<O> {
    protocol: Protocol,
    /// Unknown on an empty disk, until a peer names it.
    ledger: Option<LedgerId>,
    /// What peers say of themselves, which is fresher than the log.
    addresses: Members,
    /// From the settings, for the nodes of which nothing else is known.
    first_addresses: Members,
    /// The term that `proposals` and `reads` were made in, while this node still leads in it.
    leading: Option<Term>,
    gathered: Vec<(Bytes, oneshot::Sender<O>)>,
    last_batch: Instant,
    proposals: VecDeque<(EntryId, oneshot::Sender<O>)>,
    reads: VecDeque<(u64, oneshot::Sender<Index>)>,
    responses: Vec<(Barrier, oneshot::Sender<()>)>,
    disk_failure: Option<Error>,
    writing_since: Option<Instant>,
    /// It was offered commits that don't follow on from those that its machine has.
    has_met_fork: bool,
    last_applied: EntryId,
    has_only_part: bool,
    /// The machine is taking in a saved state, which may take many seconds.
    is_restoring: bool,
    /// The part has turned out to be wrong.
    must_fetch_part: bool,
    /// Its ledger has been replaced, so it calls nobody and answers nobody.
    has_withdrawn: bool,
    /// The leader and voters, as this node was last told while it observed.
    hearsay: (Option<Endpoint>, Arc<Voters>),
    /// When each observer last called.
    observers: BTreeMap<NodeId, Instant>,
    /// This node observes these only for want of others.
    slow_nodes: Vec<Endpoint>,
}

impl<O> State<O> {
    fn endpoint(&self, node: NodeId) -> Option<Endpoint> {
        let listed = || self.protocol.log().voters().address(node).or_else(|| self.hearsay.1.address(node));
        Some(Endpoint {
            address: self.addresses.get(&node).or_else(listed).or(self.first_addresses.get(&node))?.clone(),
            node: Some(node),
        })
    }

    fn has_working_disk(&self, patience: Duration) -> bool {
        self.disk_failure.is_none() && self.writing_since.is_none_or(|since| since.elapsed() < patience)
    }

    fn is_observing(&self) -> bool {
        !self.protocol.is_voting() || self.protocol.leader().is_none()
    }
}

impl<M: Machine> Raft<M> {
    /// Loads the disk and serves the peers. Its tasks run for as long as the process.
    pub async fn start(
        env: Env,
        settings: Settings,
        disk: Arc<dyn Disk>,
        machine: M,
        router: &mut Router,
    ) -> Result<Arc<Self>> {
        let newest = settings.newest_level;
        let load = move || {
            Storage::load(disk.clone(), newest).map(|loaded| (PartFile::load(disk, loaded.ledger), loaded))
        };
        let ((part_file, follower), Loaded { storage, ledger, saved }) = env.blocking(load).await?;
        // It never leads from such a log. The cluster may have grown since, and if not, a recovery needs this node.
        if !saved.standing.is_witness && saved.log.voters().is_only(settings.node) {
            tracing::error!(
                "the ledger's log is damaged, so this node waits for other voters; if there are none, run `cairn recover`"
            );
        }
        let seeds = settings.seeds.iter().filter_map(|seed| Some((seed.node?, seed.address.clone())));
        let mut addresses: Members = seeds.collect();
        addresses.insert(settings.node, settings.address.clone());
        let contacts = addresses.keys().chain(settings.members.keys()).copied();
        let mut protocol = Protocol::new(settings.node, saved, contacts, env.random());
        if let Some((_, index)) = settings.least_to_lead_alone.filter(|&(id, _)| Some(id) == ledger) {
            protocol.lead_alone_only_from(index);
        }
        let state = State {
            protocol,
            ledger,
            addresses,
            first_addresses: settings.members.clone(),
            leading: None,
            gathered: Vec::new(),
            last_batch: Instant::now(),
            proposals: VecDeque::new(),
            reads: VecDeque::new(),
            responses: Vec::new(),
            disk_failure: None,
            writing_since: None,
            has_met_fork: false,
            last_applied: EntryId::default(),
            has_only_part: false,
            is_restoring: false,
            must_fetch_part: false,
            has_withdrawn: false,
            hearsay: Default::default(),
            observers: BTreeMap::new(),
            slow_nodes: Vec::new(),
        };
        let raft = Arc::new(Self {
            env,
            settings,
            storage: Arc::new(storage),
            machine,
            state: Mutex::new(state),
            feed: Mutex::new(None),
            saved_part: Mutex::new(None),
            feed_wanted: Notify::new(),
            awaited: watch::Sender::new(0),
            room: Semaphore::new(proposing::MAX_UNDER_WAY),
            has_write: Notify::new(),
            commit: watch::Sender::default(),
            applied: watch::Sender::default(),
            replayed: SetOnce::new(),
            stopped: SetOnce::new(),
            status: StatusBoard::default(),
            tick: Mutex::new(TICK),
        });
        router.on(&raft, Self::serve_peer);
        router.on(&raft, Self::serve_read_index);
        router.on(&raft, Self::serve_observer);
        raft.env.spawn(raft.clone().keep_time()).detach();
        raft.env.spawn(raft.clone().keep_saving()).detach();
        raft.env.spawn(raft.clone().keep_applying(follower)).detach();
        raft.env.spawn(part_file.keep(raft.clone())).detach();
        Ok(raft)
    }

    pub fn status(&self) -> &StatusBoard {
        &self.status
    }

    /// Makes all of the protocol's waits this many times as long. Safety doesn't depend on it.
    pub fn slow_clock(&self, times: u32) {
        *self.tick.lock() = TICK * times;
    }

    /// On the leader: waits until the machine has all that was committed before this call.
    pub async fn confirm(self: &Arc<Self>) -> Result<()> {
        self.reach(self.read_index().await?).await;
        Ok(())
    }

    /// On the leader: waits until a quorum has answered it. No disk is involved.
    pub async fn ping_quorum(self: &Arc<Self>) -> Result<()> {
        self.read_index().await.map(drop)
    }

    /// On the leader: moves to these voters once the new ones have caught up; with none, stays as it is.
    /// Another leader forgets the wish.
    pub fn want_voters(self: &Arc<Self>, wanted: Members) {
        self.drive(|state| {
            for (&node, address) in &wanted {
                // A voter that has moved says so itself, since the change may need its vote. Otherwise the wish is newest.
                if state.protocol.log().voters().address(node) != Some(address) && node != self.settings.node
                {
                    state.addresses.insert(node, address.clone());
                }
            }
            state.protocol.want_voters(wanted);
        });
    }

    /// On the leader: the nodes that have synced its log up to `index`.
    pub fn holders_of(&self, index: Index) -> Result<BTreeSet<NodeId>> {
        self.state.lock().protocol.holders_of(index).ok_or_else(|| self.not_leading())
    }

    /// On the leader: makes way for another voter.
    pub fn resign(self: &Arc<Self>) {
        self.drive(|state| state.protocol.resign());
    }

    /// Do this on every voter that runs, before [`Raft::trust_disk`] on any. It may cost an election.
    pub fn prepare_for_trust(self: &Arc<Self>) -> Start {
        self.drive(|state| state.protocol.prepare_for_trust())
    }

    /// Lets that process vote once a bare quorum has answered it. That is safe only if its disk isn't old.
    pub fn trust_disk(self: &Arc<Self>, start: Start) {
        self.drive(|state| state.protocol.trust_disk(start));
    }

    /// Waits until the machine meets a commit that it can't apply. The node has then stopped voting, and must exit.
    pub async fn stopped(&self) -> Error {
        self.stopped.wait().await.clone()
    }

    /// The ledger that this node's disk belongs to.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.state.lock().ledger
    }

    /// The end of this node's own log, and the voters there. `None` if it may have lost entries to an empty or damaged disk.
    pub fn whole_log(&self) -> Option<(EntryId, Arc<Voters>)> {
        let report = self.state.lock().protocol.report();
        report.is_witness.then_some((report.last, report.voters))
    }

    /// Takes no more part, for as long as the process runs. Says whether that is news.
    pub fn withdraw(&self) -> bool {
        !std::mem::replace(&mut self.state.lock().has_withdrawn, true)
    }

    /// Withdraws, and has the next start fetch the ledger from the others. It blocks on the disk.
    pub fn discard_log(&self) -> Result<()> {
        self.withdraw();
        self.storage.discard()
    }

    /// Has an observer that keeps only the part fetch all of that again.
    pub fn distrust_part(&self) {
        let mut state = self.state.lock();
        state.must_fetch_part = state.has_only_part;
    }

    pub fn last_applied(&self) -> EntryId {
        self.state.lock().last_applied
    }

    /// The entries of this node's log after `index`, committed or not, each with its command if it has one.
    pub fn log_after(&self, index: Index) -> Vec<(Index, Option<Bytes>)> {
        let state = self.state.lock();
        let log = state.protocol.log();
        if index + 1 < log.first_index() {
            return Vec::new();
        }
        let command = |entry: &Entry| {
            if let Content::Command(command) = &entry.content { Some(command.clone()) } else { None }
        };
        (index + 1..).zip(log.entries_from(index + 1).map(command)).collect()
    }

    /// Why this node can't save its log, for as long as it can't.
    pub fn disk_failure(&self) -> Option<Error> {
        self.state.lock().disk_failure.clone()
    }

    async fn read_index(self: &Arc<Self>) -> Result<Index> {
        let (tell, index) = oneshot::channel();
        self.drive(|state| state.reads.extend(state.protocol.begin_read().map(|round| (round, tell))));
        index.await.map_err(|_| self.not_leading())
    }

    async fn reach(&self, index: Index) {
        self.awaited.send_modify(|awaited| *awaited = index.max(*awaited));
        self.applied.subscribe().wait_for(|&applied| applied >= index).await.expect("we hold the sender");
    }

    fn is_loading(&self, state: &State<M::Output>) -> bool {
        state.is_restoring || !self.replayed.initialized()
    }

    fn not_leading(&self) -> Error {
        error!(Unavailable, "node {} doesn't lead the ledger now", self.settings.node)
    }

    /// Changes the state, and then does whatever the change calls for.
    fn drive<T>(self: &Arc<Self>, change: impl FnOnce(&mut State<M::Output>) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let calls = state.protocol.poll_calls().into_iter();
        self.release_waiters(&mut state);
        self.publish(&state);
        if state.protocol.has_write() {
            self.has_write.notify_one();
        }
        let calls: Vec<_> = calls.map(|call| (state.endpoint(call.receipt.to), call)).collect();
        let ledger = state.ledger.filter(|_| !state.has_withdrawn);
        drop(state);
        for (to, call) in calls.into_iter().filter(|_| !self.stopped.initialized()) {
            self.env.spawn(self.clone().call_peer(ledger, to, call)).detach();
        }
        result
    }

    fn release_waiters(&self, state: &mut State<M::Output>) {
        let State { protocol, leading, gathered, proposals, reads, responses, disk_failure, .. } = state;
        let term = (protocol.leader() == Some(self.settings.node)).then(|| protocol.term());
        if std::mem::replace(leading, term) != term {
            proposals.retain(|(id, _)| id.index <= protocol.commit() && protocol.log().holds(*id));
            gathered.clear();
            reads.clear();
        }
        let confirmed = if reads.is_empty() { 0 } else { protocol.confirmed_read_round() };
        while let Some((_, tell)) = reads.pop_front_if(|(round, _)| *round <= confirmed) {
            let _ = tell.send(protocol.commit());
        }
        for (_, tell) in responses.extract_if(.., |(barrier, _)| protocol.is_saved(*barrier)) {
            let _ = tell.send(());
        }
        if disk_failure.is_some() {
            responses.clear();
        }
    }

    fn publish(&self, state: &State<M::Output>) {
        let (protocol, me) = (&state.protocol, self.settings.node);
        self.commit.send_if_modified(|commit| std::mem::replace(commit, protocol.commit()) != *commit);
        let applied = *self.applied.borrow();
        let voters = if applied > protocol.commit() { &state.hearsay.1 } else { protocol.log().voters() };
        let told_leader = || state.hearsay.0.clone().filter(|leader| leader.node != Some(me));
        let status = Status {
            leader: protocol.leader().map_or_else(told_leader, |leader| state.endpoint(leader)),
            leading: state.leading.filter(|_| {
                !state.has_only_part && protocol.established_at().is_some_and(|at| at <= applied)
            }),
            voters: voters.clone(),
            are_voters_settled: protocol.are_voters_settled(),
            is_sidelined: voters.contains(me)
                && !(protocol.is_voting() && state.has_working_disk(SLOW_WRITE)),
            is_observing: state.is_observing(),
            is_contradicted: protocol.is_contradicted() || state.has_met_fork,
        };
        let is_leading = status.leading.is_some();
        if self.status.post(status).leading.is_none() && is_leading {
            tracing::info!(term = protocol.term(), "this node leads the ledger");
        }
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            self.drive(|state| {
                // It was dismissed while it was away, and would stand for election for ever.
                let is_dismissed = state.protocol.is_voting()
                    && !self.status.now().voters.contains(self.settings.node)
                    && state.protocol.leader().is_none();
                // As the leader it would serve nobody meanwhile.
                if self.is_loading(state) {
                    state.protocol.hold_back();
                }
                if state.disk_failure.is_none() && !is_dismissed {
                    state.protocol.tick();
                }
            });
            let tick = *self.tick.lock();
            sleep(tick).await;
        }
    }

    async fn fail_once_hung(self: &Arc<Self>) -> Infallible {
        sleep(HUNG_WRITE).await;
        tracing::error!("this node can't vote while a write to the ledger's log hangs");
        self.drive(|state| {
            state.protocol.handle_hung_write();
            state.disk_failure = Some(error!(Io, "a write to the ledger's log hangs"));
        });
        std::future::pending().await
    }

    async fn keep_saving(self: Arc<Self>) {
        loop {
            let next = {
                let mut state = self.state.lock();
                let next = state.ledger.and_then(|ledger| Some((ledger, state.protocol.poll_write()?)));
                state.writing_since = next.is_some().then(Instant::now);
                next
            };
            let Some((ledger, write)) = next else {
                self.has_write.notified().await;
                continue;
            };
            let storage = self.storage.clone();
            let save = move || {
                storage.raise_level(ledger, level_of::<M>(write.snapshot.as_ref(), &write.record.entries))?;
                storage.write(ledger, &write)
            };
            let failure = tokio::select! {
                biased;
                saved = self.env.blocking(save) => saved.err(),
                never = self.fail_once_hung() => match never {},
            };
            if failure.is_none() {
                self.env.step("raft.saved").await;
            }
            self.drive(|state| {
                match &failure {
                    None => state.protocol.handle_written(),
                    Some(_) => state.protocol.handle_write_failure(),
                }
                if let (Some(error), None) = (&failure, &state.disk_failure) {
                    tracing::error!(%error, "this node can't vote until its disk works again");
                }
                state.disk_failure.clone_from(&failure);
            });
            if failure.is_some() {
                sleep(DISK_RETRY_PAUSE).await;
            }
        }
    }
}
