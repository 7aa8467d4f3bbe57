//! Talking to the ledger's leader, wherever it is.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{Build, ErrorCode, ErrorKind, NodeId, Position, Result, SnapshotId, ensure, error};
use cairn_env::{Backoff, Endpoint, Env};
use cairn_format::excerpt::Excerpts;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{fetching::Fetches, rehearsals::Rehearsals};
use cairn_ledger::{
    ClusterMap, Command, Confirmed, Link, Node, Outcome, Replica, Seen, Snapshot, Wholeness,
    asking::{Asked, Asking},
    fleet::GetSeries,
    map_pieces::{GetMapChanges, MapChanges, MapPieces},
    messages::{LeaderRpc, Routed, Submit, Submitted, ToLeader, WhoLeads},
    queries::{ListSnapshots, Only},
};

/// How long to try when no node has ever answered. The addresses are then most likely wrong.
const FIRST_CONTACT_PATIENCE: Duration = Duration::from_secs(10);
/// How long to try once the cluster is known to exist: long enough for all its machines to reboot.
pub const OUTAGE_PATIENCE: Duration = Duration::from_secs(300);
/// How long a reader's requests try once one of them has waited out an outage in vain: enough to find a leader that is back.
const SPENT_PATIENCE: Duration = Duration::from_secs(3);
/// How long a request may go unanswered before we ask around whether the leader has changed.
const FIRST_DOUBT: Duration = Duration::from_millis(250);
/// The longest pause between attempts. It bounds what a change of leader costs beyond the election.
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// How long requests go through another node after the leader couldn't be reached. Trying it again takes seconds.
const DETOUR: Duration = Duration::from_secs(60);
/// The pause after a node has said that it has no room for another connection. Each attempt costs it a handshake.
const CROWDED_PAUSE: Duration = Duration::from_secs(1);
const FRAGILE_BACKUP: &str = "the backup is saved, but too few of the ledger's voters are up, so it would be lost if some nodes came \
     back with old disks; it is safe once `cairn status` says healthy";

/// Finds the leader, retries through elections and outages, and keeps the newest map seen. Cheap to clone.
#[derive(Clone)]
pub struct LedgerClient {
    env: Env,
    known: Arc<Mutex<Known>>,
    /// Only a node's client has this.
    asking: Option<Asking>,
    node: Option<NodeId>,
    excerpts: Option<Arc<Excerpts>>,
    /// See [`Self::has_fragile_change`].
    fragile: Arc<AtomicBool>,
    /// See [`Self::waiting_once`].
    waits_once: bool,
    rehearsals: Option<Arc<Rehearsals>>,
    /// A node that has said that this client's ledger has been replaced.
    pub(crate) knows_successor: Arc<OnceLock<Node>>,
    /// When a backup last began to ask for a successor, with many nodes down.
    pub(crate) began_to_look: Arc<Mutex<Option<Instant>>>,
    /// Held while the leader is being asked for its next verdict on a slow node.
    pub(crate) listening: Arc<tokio::sync::Mutex<()>>,
    /// Only clients that ask in the same way share these.
    pub(crate) fetches: Arc<Fetches>,
}

/// What a request needs for as long as it awaits its answer.
pub(crate) struct Pending<'a> {
    /// The pieces of the map that the answer builds on.
    held: Arc<MapPieces>,
    /// Under a lock, the leader refuses a node's command that isn't noted here.
    _asked: Vec<Asked<'a>>,
}

struct Known {
    seeds: Vec<Endpoint>,
    /// The leader, or a node that passes requests on to it.
    leader: Option<Endpoint>,
    /// The last leader that couldn't be reached, and when.
    unreachable: Option<(Arc<str>, Instant)>,
    map: Option<Arc<ClusterMap>>,
    pieces: Arc<MapPieces>,
    position: Position,
    /// By earlier processes.
    seen_before: Seen,
    confirmed: Confirmed,
    has_answered: bool,
    /// Whether a request has run out of patience, and none has been served since.
    has_given_up: bool,
    /// Whom to ask while no leader is known. Requests that start together ask the same node.
    turn: usize,
}

impl Known {
    fn unreachable(&self) -> Option<Arc<str>> {
        self.unreachable.clone().filter(|(_, since)| since.elapsed() < DETOUR).map(|(address, _)| address)
    }

    /// The node to ask in this turn: each seed, and then each node that is up.
    fn contact(&self, turn: usize) -> Endpoint {
        let members = self.map.iter().flat_map(|map| map.members().filter(|node| node.up));
        let mut contacts: Vec<_> =
            self.seeds.iter().cloned().chain(members.map(|node| node.endpoint())).collect();
        contacts.swap_remove(turn % contacts.len())
    }
}

impl LedgerClient {
    /// Makes no call yet. There must be at least one seed.
    pub fn new(env: Env, seeds: Vec<Endpoint>) -> Self {
        assert!(!seeds.is_empty(), "a client needs the address of a node");
        let known = Known {
            seeds,
            leader: None,
            unreachable: None,
            map: None,
            pieces: Arc::default(),
            position: Position(0),
            seen_before: Seen::default(),
            confirmed: Confirmed::default(),
            has_answered: false,
            has_given_up: false,
            turn: 0,
        };
        Self {
            env,
            known: Arc::new(Mutex::new(known)),
            fragile: Arc::default(),
            listening: Arc::default(),
            fetches: Arc::default(),
            knows_successor: Arc::default(),
            began_to_look: Arc::default(),
            asking: None,
            node: None,
            waits_once: false,
            rehearsals: None,
            excerpts: None,
        }
    }

    /// The client of a node's own jobs. The node confirms their commands to the leader.
    pub fn of_node(env: Env, seeds: Vec<Endpoint>, replica: &Replica) -> Self {
        Self { asking: Some(replica.asking().clone()), node: Some(replica.node()), ..Self::new(env, seeds) }
    }

    /// The node whose client this is, if any.
    pub fn node(&self) -> Option<NodeId> {
        self.node
    }

    /// The client of a credential that can read only these.
    pub fn limited_to(self, excerpts: Option<Excerpts>) -> Self {
        Self { excerpts: excerpts.map(Arc::new), ..self }
    }

    /// A client whose requests share one patience for each outage. A restore makes many requests one after another.
    pub fn waiting_once(self) -> Self {
        Self { waits_once: true, fetches: Arc::default(), ..self }
    }

    /// A client that keeps out of [rehearsals](crate::rehearsals). A node's needn't, since its certificate does that.
    pub fn avoiding_rehearsals(self) -> Self {
        Self { rehearsals: Some(Arc::default()), fetches: Arc::default(), ..self }
    }

    pub fn excerpts(&self) -> Option<&Excerpts> {
        self.excerpts.as_deref()
    }

    /// Puts an excerpt's record in place of the one that this client has no key to. `None` if there is none.
    pub fn as_readable(&self, snapshot: Snapshot) -> Option<Snapshot> {
        let Some(excerpts) = self.excerpts() else { return Some(snapshot) };
        Some(Snapshot { record: excerpts.records.get(&snapshot.id)?.clone(), ..snapshot })
    }

    pub fn env(&self) -> &Env {
        &self.env
    }

    pub fn seeds(&self) -> Vec<Endpoint> {
        self.known.lock().seeds.clone()
    }

    /// Commits a command. After `Unavailable` it may or may not have been committed.
    pub async fn submit(&self, command: Command) -> Result<Outcome> {
        match command.is_change() {
            true => Box::pin(self.change(vec![command])).await,
            false if matches!(command, Command::Pin { .. } | Command::Mark { .. }) => {
                Box::pin(self.submit_for_view(command)).await
            }
            false => self.submit_linked(command, None).await,
        }
    }

    pub(crate) async fn submit_linked(&self, command: Command, link: Option<Link>) -> Result<Outcome> {
        let snapshot =
            if let Command::Finish { snapshot, .. } = &command { Some(snapshot.id()) } else { None };
        let opens_backup = matches!(command, Command::OpenBackup { .. });
        let (request, pending) = self.request_for(&[], command, link);
        let submitted = match snapshot {
            Some(_) => Box::pin(self.unless_replaced(self.ask(request))).await?,
            None => self.ask(request).await?,
        };
        if submitted.is_fragile {
            tracing::warn!("{FRAGILE_BACKUP}");
        }
        let outcome = self.learn_outcome(pending, submitted)?;
        if opens_backup {
            self.begin_to_look_for_successor();
        }
        if let (Some(snapshot), Some(map)) = (snapshot, self.known_map()) {
            self.known.lock().confirmed.note(map.ledger, snapshot);
        }
        Ok(outcome)
    }

    pub(crate) async fn submit_for_no_lists(&self, command: Command) -> Result<Outcome> {
        let (request, pending) = self.request_for(&[], command, None);
        self.learn_outcome(pending, self.ask(Submit { omits_lists: true, ..request }).await?)
    }

    /// The one way to make a request for `command`, and for the `earlier` ones that go with it.
    pub(crate) fn request_for(
        &self,
        earlier: &[Command],
        command: Command,
        link: Option<Link>,
    ) -> (Submit, Pending<'_>) {
        let (map_version, held) = (self.known_map().map_or(0, |map| map.version), self.map_pieces());
        let note = |command| Some(self.asking.as_ref()?.begin(command));
        let _asked = earlier.iter().chain([&command]).filter_map(note).collect();
        let (build, held_pieces) = (Build::this(), Some(held.names()));
        (
            Submit { command, map_version, build, link, held_pieces, omits_lists: false },
            Pending { held, _asked },
        )
    }

    pub(crate) fn learn_outcome(&self, pending: Pending, submitted: Submitted) -> Result<Outcome> {
        if let Some(changes) = submitted.map_changes {
            self.learn_changes(&pending.held, changes)?;
        }
        if let Some(map) = submitted.map {
            self.learn_map(map);
        }
        self.learn_position(submitted.position);
        submitted.outcome
    }

    /// Whether this client has made a change that protects data, and that old disks could still undo. See [`cairn_ledger::lasting`].
    pub fn has_fragile_change(&self) -> bool {
        self.fragile.load(Relaxed)
    }

    /// The same client for one of several callers, whose fragile changes set `fragile`, and no other caller's flag.
    pub fn noting_fragile_changes_in(self, fragile: Arc<AtomicBool>) -> Self {
        Self { fragile, ..self }
    }

    pub(crate) fn note_protection(&self, is_lasting: bool) {
        self.fragile.fetch_or(!is_lasting, Relaxed);
    }

    /// A position at or after every command that this client has committed.
    pub fn position(&self) -> Position {
        self.known.lock().position
    }

    pub fn learn_position(&self, position: Position) {
        let mut known = self.known.lock();
        known.position = known.position.max(position);
    }

    /// A host's requests are refused by a ledger that is behind this.
    pub fn seen(&self) -> Seen {
        let known = self.known.lock();
        let now = known.map.as_ref().map(|map| Seen::new(map.ledger, known.position, map.version));
        known.seen_before.clone().and(now.unwrap_or_default())
    }

    /// Takes up what an earlier process had [`seen`](Self::seen).
    pub fn recall(&self, seen: Seen) {
        self.known.lock().seen_before = seen;
    }

    /// A host's requests are refused by a ledger that lacks its snapshot in this.
    pub fn confirmed(&self) -> Confirmed {
        self.known.lock().confirmed.clone()
    }

    pub fn recall_confirmed(&self, confirmed: Confirmed) {
        self.known.lock().confirmed = confirmed;
    }

    /// The newest map seen, fetched if there is none.
    pub async fn map(&self) -> Result<Arc<ClusterMap>> {
        match self.known_map() {
            Some(map) => Ok(map),
            None => self.refresh_map().await,
        }
    }

    pub fn known_leader(&self) -> Option<Endpoint> {
        self.known.lock().leader.clone()
    }

    pub fn known_map(&self) -> Option<Arc<ClusterMap>> {
        self.known.lock().map.clone()
    }

    pub(crate) async fn fetch_map(&self) -> Result<Arc<ClusterMap>> {
        let held = self.map_pieces();
        self.learn_changes(&held, self.ask(GetMapChanges(held.names())).await?)
    }

    fn learn_changes(&self, held: &MapPieces, changes: MapChanges) -> Result<Arc<ClusterMap>> {
        let (pieces, map) = held.changed(changes)?;
        self.keep_pieces(pieces);
        Ok(self.learn_map(map))
    }

    /// Those of the map that was last fetched.
    pub fn map_pieces(&self) -> Arc<MapPieces> {
        self.known.lock().pieces.clone()
    }

    /// They may be an earlier process's. They only shorten the next fetch, and never stand in for it.
    pub fn keep_pieces(&self, pieces: MapPieces) {
        self.known.lock().pieces = pieces.into();
    }

    /// Passes a failure to decode stored bytes through [`cairn_core::Error::judged_at`].
    pub async fn judge_newer<T>(&self, outcome: Result<T>) -> Result<T> {
        let error = match outcome {
            Err(error) if error.is_undecodable() => error,
            outcome => return outcome,
        };
        // The level never falls, so one that is fetched after the bytes is at least the one they were written at.
        let level = self.refresh_map().await?.client_level;
        Err(error.judged_at(level))
    }

    /// Keeps the map if it is the newest seen, and returns the newest.
    pub fn learn_map(&self, map: ClusterMap) -> Arc<ClusterMap> {
        let newest = &mut self.known.lock().map;
        newest.take_if(|known| known.version < map.version);
        newest.get_or_insert_with(|| Arc::new(map)).clone()
    }

    /// The snapshots that this credential may see, of one host or all, oldest first.
    pub async fn snapshots(
        &self,
        host: Option<String>,
        ids: RangeInclusive<SnapshotId>,
    ) -> Result<Vec<(Snapshot, Wholeness)>> {
        self.snapshots_where(ListSnapshots { host, ids, only: None }, |_| true).await
    }

    /// Some of the caller's own snapshots, likewise. An [`Only::Subject`] may bring others with it.
    pub async fn own_snapshots(&self, only: Option<Only>) -> Result<Vec<(Snapshot, Wholeness)>> {
        let is_wanted =
            |it: &Snapshot| !matches!(only, Some(Only::Series(source)) if source != it.record.source);
        self.snapshots_where(
            ListSnapshots { host: None, ids: SnapshotId(0)..=SnapshotId(u64::MAX), only },
            is_wanted,
        )
        .await
    }

    /// As [`Self::snapshots`], but it holds only one page of those that aren't wanted.
    pub async fn snapshots_where(
        &self,
        ListSnapshots { host, mut ids, only }: ListSnapshots,
        is_wanted: impl Fn(&Snapshot) -> bool,
    ) -> Result<Vec<(Snapshot, Wholeness)>> {
        let mut snapshots = Vec::new();
        loop {
            let page = self.ask(ListSnapshots { host: host.clone(), ids: ids.clone(), only }).await?;
            page.snapshots
                .iter()
                .try_for_each(|(snapshot, _)| snapshot.check_answers(&ids, host.as_deref()))?;
            let readable = |(snapshot, wholeness)| Some((self.as_readable(snapshot)?, wholeness));
            snapshots.extend(
                page.snapshots.into_iter().filter_map(readable).filter(|(snapshot, _)| is_wanted(snapshot)),
            );
            let Some(next) = page.next else { break };
            ensure!(next > *ids.start(), Corrupt, "the node that leads lists snapshots in a circle; stop it");
            ids = next..=*ids.end();
        }
        // By when they began: a run that overran commits after a later one, and yet has the older files.
        snapshots.sort_by_key(|(snapshot, _)| snapshot.committed);
        cairn_ledger::sort_by_age(&mut snapshots, |(snapshot, _)| &snapshot.record);
        Ok(snapshots)
    }

    /// Sends a request to the leader, again and again until one serves or refuses it.
    pub async fn ask<R: LeaderRpc>(&self, request: R) -> Result<R::Reply> {
        let ledger = self.known_map().map(|map| map.ledger);
        let mut request =
            ToLeader { seen: self.seen(), confirmed: self.confirmed(), ..ToLeader::new(ledger, request) };
        let (mut waited, mut was_redirected) = (Duration::ZERO, false);
        let mut backoff = Backoff::new(Duration::from_millis(5), LONGEST_PAUSE);
        let (mut lack_of_nodes, mut strangers) = (None, Vec::new());
        loop {
            let began = Instant::now();
            let (target, turn) = {
                let known = self.known.lock();
                request.unreachable = known.unreachable();
                (known.leader.clone().unwrap_or_else(|| known.contact(known.turn)), known.turn)
            };
            if request.unreachable.is_some() && request.signed.is_none() {
                request.signed = request.sign(&self.env);
            }
            let reply = tokio::select! {
                biased;
                reply = self.call(&target, &request) => reply,
                leader = self.hear_of_leader_other_than(&target, request.unreachable.as_deref()) => Ok(Routed::Redirect(Some(leader))),
            };
            let (leader, cause) = match reply {
                Ok(Routed::Served(reply)) => {
                    self.known.lock().unreachable.take_if(|(address, _)| *address == target.address);
                    self.known.lock().has_given_up = false;
                    self.note_answer(Some(target));
                    return Ok(reply);
                }
                Ok(Routed::Long { .. }) => unreachable!("`call` fetches the parts"),
                Ok(Routed::Redirect(leader)) => {
                    self.note_answer(leader.clone());
                    (leader, "it has no leader, so too few of its voters are up".to_owned())
                }
                // It is the leader that makes a crowd of hosts take turns, so they don't go round it.
                Err(error) if error.code == ErrorCode::Crowded => {
                    self.note_answer(None);
                    sleep(CROWDED_PAUSE).await;
                    (None, error.message)
                }
                // The leader has held the request for a while. The nodes may only be rebooting.
                Err(error) if error.code == ErrorCode::TooFewNodes => {
                    if lack_of_nodes.replace(error.clone()).is_none() {
                        tracing::warn!("waiting for the cluster: {error}");
                    }
                    self.note_answer(Some(target.clone()));
                    (None, error.message)
                }
                Err(error) if error.is(ErrorKind::Unavailable) => {
                    let mut known = self.known.lock();
                    if known.leader.take_if(|leader| *leader == target).is_some() {
                        known.unreachable = Some((target.address.clone(), Instant::now()));
                    }
                    (None, error.message)
                }
                // Another cluster may have the address of a node that has left this one.
                Err(error) if error.code == ErrorCode::WrongCluster => {
                    let mut known = self.known.lock();
                    known.leader.take_if(|leader| *leader == target);
                    strangers.push(target.clone());
                    if !known.has_answered
                        && known.seeds.iter().all(|seed| seed.node.is_some() || strangers.contains(seed))
                        && known.turn + 1 >= known.seeds.len()
                    {
                        return Err(error);
                    }
                    (None, error.message)
                }
                Err(error) => return Err(error),
            };
            {
                let mut known = self.known.lock();
                if known.contact(turn) == target {
                    known.turn = known.turn.max(turn + 1);
                }
            }
            let pause = backoff.next_pause();
            // One redirect is the usual way to the leader. Two in a row may be going round in circles.
            if std::mem::replace(&mut was_redirected, leader.is_some()) || leader.is_none() {
                // A node holds a request during an election, and that counts towards the pause.
                sleep_until(began + pause).await;
            }
            // Capped, so that time in which this process was frozen doesn't count as the cluster's outage.
            waited += began.elapsed().min(Duration::from_secs(5));
            let patience = match *self.known.lock() {
                Known { has_given_up: true, .. } if self.waits_once => SPENT_PATIENCE,
                Known { has_answered: true, .. } => OUTAGE_PATIENCE,
                _ => FIRST_CONTACT_PATIENCE,
            };
            if waited >= patience {
                self.known.lock().has_given_up = true;
                lack_of_nodes.map_or(Ok(()), Err)?;
                return Err(error!(
                    NoCluster,
                    "can't reach the cluster: {cause}; check that its nodes are running and that the addresses \
                     in the credential file are right"
                ));
            }
        }
    }

    /// Services beside the ledger's turn a request away without naming the leader, and the target may be the
    /// only node that we know.
    async fn call<R: LeaderRpc>(&self, target: &Endpoint, request: &ToLeader<R>) -> Result<Routed<R::Reply>> {
        let call = || self.env.call(target, request);
        // A backup's first questions change nothing, so only their answers need wait for the verdict on the node.
        let only_asks = [GetMapChanges::METHOD, GetSeries::METHOD].contains(&R::METHOD);
        let reply = match self.rehearsals.as_ref().map(|rehearsals| Box::pin(rehearsals.check(self, target)))
        {
            Some(check) if only_asks => futures::future::try_join(check, async { Ok(call().await) }).await?.1,
            Some(check) => {
                check.await?;
                call().await
            }
            None => call().await,
        };
        match reply? {
            Routed::Redirect(None) => {
                let leader = self.env.call(target, &WhoLeads).await.unwrap_or_default();
                Ok(Routed::Redirect(leader.filter(|leader| leader.address != target.address)))
            }
            long @ Routed::Long { .. } => long.fetch(&self.env, target, R::METHOD).await.map(Routed::Served),
            reply => Ok(reply),
        }
    }

    pub(crate) fn note_answer(&self, leader: Option<Endpoint>) {
        let mut known = self.known.lock();
        (known.leader, known.has_answered) = (leader, true);
    }

    /// Asks other nodes, ever less often, until one names another leader. A frozen node then costs a moment,
    /// not the time that the network takes to give up on it.
    async fn hear_of_leader_other_than(&self, target: &Endpoint, unreachable: Option<&str>) -> Endpoint {
        let is_news =
            |leader: &Endpoint| leader.address != target.address && Some(&*leader.address) != unreachable;
        let mut asked = FuturesUnordered::new();
        // A busy leader makes thousands of hosts doubt at once, and they mustn't all turn to one node.
        let (mut doubt, mut first_turn) = (FIRST_DOUBT, None);
        let mut timer = std::pin::pin!(sleep(doubt));
        loop {
            tokio::select! {
                biased;
                Some(answer) = asked.next() => match answer {
                    Ok(Some(leader)) if is_news(&leader) => return leader,
                    _ => {}
                },
                () = &mut timer => {
                    let turn = first_turn.get_or_insert_with(|| self.env.random() as u16 as usize);
                    // The target may be both the last seed and the first member.
                    let mut contacts = (0..3).map(|_| {
                        *turn += 1;
                        self.known.lock().contact(*turn)
                    });
                    if let Some(contact) = contacts.find(|contact| contact.address != target.address) {
                        asked.push(async move { self.env.call(&contact, &WhoLeads).await });
                    }
                    doubt = (doubt + doubt / 4).min(Duration::from_secs(5));
                    timer.as_mut().reset(Instant::now() + doubt);
                }
            }
        }
    }
}
