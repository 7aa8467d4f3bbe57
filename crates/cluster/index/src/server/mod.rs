//! The index server: answers for the ranges that the map gives this node, from soft state.

mod claims;
mod coverage;
mod direct;
mod filter;
mod loader;
mod reads;
mod recent;
mod relay;
mod served;
mod slice;
mod slicer;
mod table;

use std::{cmp::Reverse, collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use cairn_core::{ErrorKind, Place, Position, Principal, Result, ensure};
use cairn_env::{Disk, Router};
use cairn_ledger::{Replica, messages::Contend, slowness::Part};
use cairn_ledger_client::LedgerClient;
use cairn_store_client::Objects;
use futures::future::OptionFuture;
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::{Instant, sleep, timeout_at},
};

pub(crate) use self::slice::SHARED_BITS;
use self::{
    claims::Claims,
    loader::{ALERT_FOR, Loader},
    served::{Probe, Served},
    slicer::Slicer,
};
pub use self::{
    claims::LONGEST_CLAIM,
    coverage::{Coverage, Failure},
};
use crate::{
    Answer, live_places,
    messages::{Answers, Locate, Lookup, MAX_BATCH, MAX_SEARCH, Question, Relayed, Search},
    read::Segments,
    segment::Key,
};

/// How long a request waits for the replica to reach the caller's position. A node that lags more is cut off.
const LEDGER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a lookup waits in all. Past this, uploading again is cheaper than waiting.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);
/// How long a locate waits in all. It is enough to load a range from nothing.
const LOCATE_PATIENCE: Duration = Duration::from_secs(5);
/// The least time between a server's reports of contention. It is half a heartbeat's, so each heartbeat has the news.
const CONTENTION_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the memory that searches of the segments take.
const SEARCHES_AT_ONCE: usize = 4;
/// So many lookups for each core read tables at once. Each takes threads, and hundreds of those would leave no time on the cores
/// for any other request. A restore's questions don't wait among them.
const READING_LOOKUPS_A_CORE: usize = 8;
/// A batch must wait for a thread, which on a busy machine takes as long as this many reads of a slow SSD.
const BATCH_OVERHEAD_BLOCKS: u64 = 8;
/// A server with at most one range in this many fetches a delta only when a request needs it.
const SMALL_SHARE_DIVISOR: usize = 4;

#[derive(Default)]
struct State {
    /// The version of the map that gave this node `ranges`. Zero until the server runs.
    map_version: u64,
    /// How far the ranges have followed the ledger.
    position: Position,
    ranges: Vec<Served>,
}

impl State {
    fn serves_small_share(&self) -> bool {
        self.ranges
            .first()
            .is_some_and(|first| self.ranges.len() * SMALL_SHARE_DIVISOR <= 1 << first.range.bits)
    }
}

pub struct IndexServer {
    replica: Replica,
    segments: Segments,
    disk: Arc<dyn Disk>,
    /// Taken before the replica's lock, never after.
    state: RwLock<State>,
    /// Signals a change of `state`.
    progress: watch::Sender<()>,
    /// Wakes the loader.
    attention: Notify,
    last_asked: Mutex<Option<Instant>>,
    /// A request has needed the segments that are fetched on demand, as far as they were committed by here.
    demanded: Mutex<Position>,
    slicer: Arc<Slicer>,
    damaged_files: Mutex<BTreeSet<String>>,
    claims: Mutex<Claims>,
    /// Signals that a lookup has met a claim.
    contention: Notify,
    searches: Semaphore,
    reading_lookups: Semaphore,
    /// In the map of this version.
    groups_out_of_reach: Mutex<(u64, BTreeSet<cairn_core::GroupId>)>,
}

/// What the loaded segments say about a batch of keys, each named by its index.
struct Findings {
    /// The stretches of keys that were searched, each with the position up to which that was complete.
    searched: Vec<(Range<usize>, Position)>,
    places: Vec<(usize, Place)>,
}

impl IndexServer {
    /// `disk` is a folder of the server's own. It declines every request until [`Self::run`] is under way.
    pub fn start(
        replica: Replica,
        ledger: LedgerClient,
        objects: Objects,
        disk: Arc<dyn Disk>,
        router: &mut Router,
    ) -> Arc<Self> {
        let server = Arc::new(Self {
            replica,
            segments: Segments::new(&ledger, &objects),
            disk,
            state: RwLock::default(),
            progress: watch::Sender::default(),
            attention: Notify::new(),
            last_asked: Mutex::default(),
            demanded: Mutex::default(),
            slicer: Arc::new(Slicer::new(Segments::new(&ledger, &objects))),
            damaged_files: Mutex::default(),
            claims: Mutex::new(Claims::new(ledger.env().random())),
            contention: Notify::new(),
            searches: Semaphore::new(SEARCHES_AT_ONCE),
            reading_lookups: Semaphore::new(READING_LOOKUPS_A_CORE * ledger.env().cores()),
            groups_out_of_reach: Mutex::default(),
        });
        router.on(&server, Self::lookup);
        router.on(&server, Self::locate);
        router.on(&server, |server, _, Relayed(asker, lookup)| server.lookup(asker, lookup));
        router.on(&server, |server, _, Relayed(asker, locate)| server.locate(asker, locate));
        router.on(&server, Self::relay::<Lookup>);
        router.on(&server, Self::relay::<Locate>);
        router.on(&server, Self::search);
        router.on(&server.slicer, Slicer::serve);
        server
    }

    /// Loads this node's ranges and keeps them current. Call it once the replica has caught up.
    pub async fn run(self: Arc<Self>) {
        tokio::join!(biased; Loader::run(self.clone()), self.slicer.run(), self.report_contention());
    }

    /// Tells the leader whose claims others wait for, and hears which of those writers have fallen silent.
    async fn report_contention(&self) {
        loop {
            self.contention.notified().await;
            let writers = Vec::from_iter(std::mem::take(&mut self.claims.lock().contended));
            if !writers.is_empty()
                && let Ok(silences) = self.segments.ledger.ask(Contend(writers.clone())).await
            {
                let mut claims = self.claims.lock();
                writers
                    .into_iter()
                    .zip(silences)
                    .for_each(|(writer, time)| claims.note_silence(writer, time));
            }
            sleep(CONTENTION_INTERVAL).await;
        }
    }

    async fn lookup(self: Arc<Self>, peer: Principal, request: Lookup) -> Result<Answers<Answer>> {
        let (Lookup { question, writer, epoch, claim }, deadline) =
            (request, Instant::now() + LOOKUP_PATIENCE);
        let (keys, arrival) = self.admit(peer, &question).await?;
        ensure!(self.replica.read().epoch() >= epoch, Unavailable, "this node hasn't applied epoch {epoch}");
        // A backup claims a chunk before it stores it. So for the few seconds until its delta is gathered, its claims say
        // whether that delta matters to a lookup. Where a claim is missing, the cost is a second upload.
        let is_lazy = claim && self.state.read().serves_small_share();
        let mut met = BTreeSet::new();
        let (mut answers, searched) = loop {
            let visible = |Served { coverage, knows_claims_after, .. }: &Served| {
                if !is_lazy {
                    return coverage.visible;
                }
                let claims = self.claims.lock();
                coverage.visible_but_for(|writer| {
                    !met.contains(&writer)
                        && (knows_claims_after.is_some_and(|after| writer > after)
                            || claims.has_claimed(writer))
                })
            };
            // Whoever waits for another's chunk must see that one's newest delta.
            let awaited = if met.is_empty() { question.position } else { arrival };
            let lags = |served @ Served { coverage, .. }: &Served| {
                let is_behind = || visible(served) < awaited || coverage.lacks_gathered(arrival);
                !served.is_stalled() && if coverage.is_warm { is_behind() } else { question.is_last_resort }
            };
            self.wait_for_ranges(&keys, arrival, deadline, lags).await;
            // Not knowing isn't "absent": of a range that it lacks, a server says only what it finds. The last one to be asked
            // may lag by the newest deltas, since uploading those few chunks again is cheaper than waiting.
            let reach = |served @ Served { coverage, .. }: &Served| {
                let (visible, may_lag) = (visible(served), question.is_last_resort && !coverage.is_hampered);
                (coverage.is_warm && (visible >= question.position || may_lag)).then_some(visible)
            };
            let Findings { searched, places } = self.find(&keys, reach, Some(&self.reading_lookups)).await?;
            let answers = self.offered(keys.len(), places);
            // A claim outlasts its upload by up to a minute, so only those on chunks that weren't found are worth a wait.
            if is_lazy && met.is_empty() {
                let missing = keys.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
                met = self.claims.lock().holders(missing.map(|(&key, _)| key));
                if !met.is_empty() {
                    continue;
                }
            }
            break (answers, searched);
        };

        let ledger = self.replica.read();
        let mut claims = match ledger.open_writer(peer, writer) {
            Err(error) if error.is(ErrorKind::Denied) => return Err(error),
            open => (claim && open.is_ok()).then(|| self.claims.lock()),
        };
        let mut turn = claims.as_mut().map(|claims| claims.turn(&ledger, writer));
        for (stretch, visible) in searched {
            for at in stretch {
                answers[at].get_or_insert_with(|| {
                    let is_free = turn.as_mut().is_none_or(|turn| turn.claim(keys[at], visible));
                    if is_free { Answer::Absent } else { Answer::Claimed }
                });
            }
        }
        let contended = turn.is_some_and(|turn| turn.is_contended);
        if claims.is_some_and(|claims| !claims.contended.is_empty()) {
            self.contention.notify_one();
        }
        Ok(Answers { answers, map_version: ledger.map().version, contended })
    }

    /// For each of so many keys, its place in a pack that is offered now.
    fn offered(&self, keys: usize, mut places: Vec<(usize, Place)>) -> Vec<Option<Answer>> {
        let (mut answers, ledger) = (vec![None; keys], self.replica.read());
        // Newest pack first. That is the copy that collection keeps, so no backup pins one that is on its way out.
        places.sort_unstable_by_key(|&(at, place)| (at, Reverse(place.pack.id)));
        for (at, place) in places {
            if answers[at].is_none() && ledger.packs().is_offered(place.pack.id) {
                answers[at] = Some(Answer::Present(place));
            }
        }
        answers
    }

    async fn locate(
        self: Arc<Self>,
        peer: Principal,
        Locate(question): Locate,
    ) -> Result<Answers<Vec<Place>>> {
        let deadline = Instant::now() + LOCATE_PATIENCE;
        let (keys, arrival) = self.admit(peer, &question).await?;
        loop {
            // A pack is retired only after its chunks' new places were committed. So the answer is complete if
            // it includes all that precedes the last retirement, and no other follows before it is filtered.
            let retirement = self.replica.read().last_retirement();
            let needed = question.position.max(retirement);
            let is_complete = |coverage: &Coverage| coverage.is_warm && coverage.complete >= needed;
            // While segments are on nodes that are down, nobody knows every copy. Backups then store what they need
            // anew (rule 21), so those copies must be found without the segments.
            let is_partial = self.has_segments_out_of_reach();
            let is_ready = |coverage: &Coverage| {
                is_complete(coverage) || (is_partial && coverage.is_warm && coverage.visible >= needed)
            };
            let lags = |Served { coverage, .. }: &Served| {
                (!is_ready(coverage) || coverage.lacks_gathered(arrival))
                    && (coverage.is_warm || question.is_last_resort)
            };
            self.wait_for_ranges(&keys, arrival, deadline, lags).await;
            let reach = |Served { coverage, .. }: &Served| is_ready(coverage).then_some(coverage.complete);
            let findings = self.find(&keys, reach, None).await?;

            let ledger = self.replica.read();
            if ledger.last_retirement() == retirement {
                let mut places = vec![Vec::new(); keys.len()];
                findings.places.into_iter().for_each(|(at, place)| places[at].push(place));
                let mut answers = vec![None; keys.len()];
                for (stretch, complete) in findings.searched {
                    for at in stretch {
                        let places = live_places(ledger.packs(), std::mem::take(&mut places[at]));
                        let is_enough =
                            complete >= needed || places.iter().any(|p| ledger.is_in_reach(p.pack));
                        answers[at] = is_enough.then_some(places);
                    }
                }
                return Ok(Answers { answers, map_version: ledger.map().version, contended: false });
            }
        }
    }

    fn has_segments_out_of_reach(&self) -> bool {
        let ledger = self.replica.read();
        let mut known = self.groups_out_of_reach.lock();
        if known.0 != ledger.map().version {
            *known = (ledger.map().version, ledger.map().groups_out_of_reach());
        }
        !known.1.is_empty() && ledger.has_segments_in(&known.1)
    }

    async fn search(self: Arc<Self>, peer: Principal, Search(ids): Search) -> Result<Vec<Vec<Place>>> {
        ensure!(ids.len() <= MAX_SEARCH, Invalid, "search for up to {MAX_SEARCH} ids");
        ensure!(self.state.read().map_version > 0, Unavailable, "this node is still catching up");
        self.replica.read().admit(peer)?;
        let _turn = self.searches.acquire().await;
        direct::locate(&self.segments, &self.replica, &ids).await
    }

    /// Checks a question, and waits until this node knows all that the caller does. Returns the keys, and the
    /// position that the replica has then.
    async fn admit(&self, peer: Principal, question: &Question) -> Result<(Arc<[Key]>, Position)> {
        let keys = &question.keys;
        ensure!(
            keys.len() <= MAX_BATCH && keys.is_sorted(),
            Invalid,
            "ask for up to {MAX_BATCH} ids, in order"
        );
        ensure!(self.state.read().map_version > 0, Unavailable, "this node is still catching up");
        let was_alert =
            self.last_asked.lock().replace(Instant::now()).is_some_and(|at| at.elapsed() < ALERT_FOR);
        if !was_alert {
            self.attention.notify_one();
        }
        let reached =
            timeout_at(Instant::now() + LEDGER_PATIENCE, self.replica.reach(question.position)).await;
        ensure!(reached.is_ok(), Unavailable, "this node lags behind the ledger");
        let ledger = self.replica.read();
        ledger.admit(peer)?;
        Ok((keys.iter().copied().map(Key::from_be_bytes).collect(), ledger.position()))
    }

    /// Waits until no range that has one of the keys lags, or else marks those as stalled. If one still lags when the loader
    /// has followed the ledger to `arrival`, the loader is made to fetch all that it has put off.
    async fn wait_for_ranges(
        &self,
        keys: &[Key],
        arrival: Position,
        deadline: Instant,
        lags: impl Fn(&Served) -> bool,
    ) {
        let is_awaited = |served: &Served| {
            !served.stretch(keys).is_empty() && !served.coverage.is_hampered && lags(served)
        };
        let mut progress = self.progress.subscribe();
        let map_version = self.replica.read().map().version;
        let must_wait = |state: &State| {
            let lags = state.ranges.iter().any(is_awaited);
            if lags
                && state.position >= arrival
                && std::mem::replace(&mut *self.demanded.lock(), state.position) < state.position
            {
                self.attention.notify_one();
            }
            lags || state.map_version < map_version
        };
        while must_wait(&self.state.read()) {
            if timeout_at(deadline, progress.changed()).await.is_err() {
                for served in self.state.write().ranges.iter_mut().filter(|served| is_awaited(served)) {
                    served.gave_up_at = Some(served.coverage.visible);
                }
                return self.attention.notify_one();
            }
        }
    }

    /// Searches all that is loaded. The search of a range counts as complete if `reach` gives a position for it.
    async fn find(
        &self,
        keys: &Arc<[Key]>,
        reach: impl Fn(&Served) -> Option<Position>,
        queue: Option<&Semaphore>,
    ) -> Result<Findings> {
        let (mut probe, mut searched) = (Probe::default(), Vec::new());
        for served in &self.state.read().ranges {
            let stretch = served.stretch(keys);
            if !stretch.is_empty() {
                served.probe(keys, &mut probe);
                searched.extend(reach(served).map(|position| (stretch, position)));
            }
        }
        let Probe { mut found, to_read } = probe;
        if to_read.is_empty() {
            return Ok(Findings { searched, places: found });
        }
        let _turn = OptionFuture::from(queue.map(Semaphore::acquire)).await;
        let (busy, blocks) = (self.replica.meters().begin(Part::Ssd, 0), to_read.len());
        match reads::read_all(&self.segments.env, keys, to_read).await {
            Ok(places) => {
                busy.finish(blocks as u64 + BATCH_OVERHEAD_BLOCKS);
                found.extend(places);
                Ok(Findings { searched, places: found })
            }
            Err((table, error)) => {
                tracing::warn!(%error, table = table.name(), "fetching a damaged index table again");
                let mut state = self.state.write();
                self.damaged_files.lock().insert(table.name().to_owned());
                state.ranges.iter_mut().for_each(|served| served.drop_table(&table));
                self.attention.notify_one();
                Err(error)
            }
        }
    }
}
