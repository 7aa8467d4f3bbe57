//! Reading chunks by name, wherever they lie now.

mod ahead;
mod loan;
mod plan;
mod schedule;
mod shortcuts;
mod source;
mod spool;
#[cfg(test)]
mod tests;
mod visits;
mod ways;

use std::{borrow::Cow, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{ChunkId, Entry, Error, ErrorKind, Place, Position, Result, error};
use cairn_env::{Env, Outage};
use cairn_format::{
    chunk::{self, Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};
use cairn_ledger::queries::GetPosition;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

pub use self::{
    ahead::{Located, Wants},
    source::ChunkSource,
};
use self::{plan::Read, source::Source, spool::Spool};
use crate::{Cluster, closed_packs};

/// Long enough for a node's process to be restarted.
const PATIENCE: Duration = Duration::from_secs(60);
/// As long as a command waits for the ledger. A node's job tries again later, but a restore would call files damaged.
const PATIENCE_OF_A_COMMAND: Duration = Duration::from_secs(300);
/// A ledger that takes longer to answer was out of service.
const LEDGER_OUTAGE: Duration = Duration::from_secs(2);
/// The stored bytes that one reader may be fetching or decoding at once.
const IN_FLIGHT_BYTES: u32 = 36 << 20;
/// A long read is decoded by several cores, in lots of about this size.
const LOT_BYTES: u64 = 2 << 20;
/// So few chunks, such as a patch and its bases, are opened by the task that fetched them.
const INLINE_CHUNKS: usize = 5;
/// What the smallest read counts for, which bounds how many are under way.
const LEAST_READ_BYTES: u32 = 32 << 10;
/// How many chunks that didn't open are read from all shards at once, and how many times its length each counts for.
const RETRIES_AT_ONCE: usize = 32;
const RETRY_FACTOR: u32 = 16;
/// The length of a read that no two chunks share.
const SINGLY: u64 = 0;

/// Finds, fetches and verifies chunks in batches. Cheap to clone; clones share one bound on memory.
///
/// A read answers for every chunk, in the order asked, and fails as a whole only if the index can't be
/// asked, or a later build wrote one of them. A chunk is `Unavailable` if silent nodes may hold a good copy, and otherwise `NotFound` or `Corrupt`.
#[derive(Clone)]
pub struct ChunkReader {
    shared: Arc<Shared>,
    in_flight: Arc<Semaphore>,
    spool: Option<Arc<Spool>>,
    outage: Arc<Mutex<Outage>>,
    /// See [`Self::patient_with_each_read`].
    waits_anew: bool,
    shortcuts: shortcuts::Shortcuts,
}

struct Shared {
    env: Env,
    source: Source,
    position: Mutex<Position>,
    patience: Duration,
    ways: Mutex<ways::Ways>,
}

/// Verifies and decodes a stored chunk, given its number in the batch.
pub trait Open<T>: Fn(usize, Bytes) -> Result<T> + Send + Sync + 'static {}
impl<T, F: Fn(usize, Bytes) -> Result<T> + Send + Sync + 'static> Open<T> for F {}

/// Where chunks are opened. Handing a small read to another thread costs more than the read.
#[derive(Clone, Copy)]
enum Opening {
    Inline,
    Compute,
}

/// The search for one chunk.
struct Search<T> {
    id: ChunkId,
    /// The copies that are worth a try, best first.
    untried: Vec<Place>,
    bad: Vec<Place>,
    /// The copies whose reads lacked shards, perhaps only beneath the chunks that they were read with.
    short: Vec<Place>,
    /// Why a copy couldn't be judged, since the chunk was last located.
    silence: Option<Error>,
    outcome: Option<Result<T>>,
}

impl<T> Search<T> {
    fn new(id: ChunkId, untried: Vec<Place>) -> Self {
        Self { id, untried, bad: Vec::new(), short: Vec::new(), silence: None, outcome: None }
    }

    fn is_open(&self) -> bool {
        !matches!(self.outcome, Some(Ok(_)))
    }

    fn note(&mut self, place: Place, outcome: Result<T>) {
        let lacks_shards = |error: &Error| matches!(error.kind, ErrorKind::NotFound | ErrorKind::Unavailable);
        if outcome.as_ref().is_err_and(lacks_shards) && !self.short.contains(&place) {
            self.short.push(place);
        }
        match outcome {
            Err(error) if error.is(ErrorKind::Unavailable) => self.silence = Some(error),
            Err(error) => {
                self.bad.push(place);
                // A copy that is too new may be sound, so the loss of another copy doesn't outweigh it.
                if !matches!(&self.outcome, Some(Err(known)) if known.is_undecodable() && !error.is_undecodable())
                {
                    self.outcome = Some(Err(error));
                }
            }
            found => self.outcome = Some(found),
        }
    }

    fn finish(self) -> Result<T> {
        match (self.outcome, self.silence) {
            (Some(Ok(found)), _) => Ok(found),
            (_, Some(error)) | (Some(Err(error)), None) => Err(error),
            (None, None) => Err(error!(NotFound, "chunk {} is in no live pack", self.id)),
        }
    }
}

impl ChunkReader {
    /// Reads chunks that were committed at or before `position`.
    pub fn new(cluster: &Cluster, position: Position) -> Self {
        Self::with_patience(cluster, position, PATIENCE)
    }

    /// The same for a restore, or whatever else a user has asked to read.
    pub fn for_a_command(cluster: &Cluster, position: Position) -> Self {
        Self::with_patience(
            &Cluster::over(cluster.ledger.clone().waiting_once()),
            position,
            PATIENCE_OF_A_COMMAND,
        )
    }

    /// Waits for silent nodes for about `patience`, in all.
    pub fn with_patience(cluster: &Cluster, position: Position, patience: Duration) -> Self {
        let (env, source) = (cluster.env.clone(), Source::Cluster(Box::new(cluster.clone())));
        Self::over(Arc::new(Shared {
            env,
            source,
            position: position.into(),
            patience,
            ways: Mutex::default(),
        }))
    }

    /// The source does all the waiting.
    pub fn of_source(env: Env, source: Arc<dyn ChunkSource>) -> Self {
        let (source, patience) = (Source::Other(source), Duration::ZERO);
        Self::over(Arc::new(Shared {
            env,
            source,
            position: Mutex::default(),
            patience,
            ways: Mutex::default(),
        }))
    }

    pub fn env(&self) -> &Env {
        &self.shared.env
    }

    /// A reader with a bound on memory of its own.
    fn over(shared: Arc<Shared>) -> Self {
        let (in_flight, outage) =
            (Semaphore::new(IN_FLIGHT_BYTES as usize), Mutex::new(Outage::new(shared.patience)));
        Self {
            shared,
            in_flight: in_flight.into(),
            spool: None,
            outage: outage.into(),
            waits_anew: false,
            shortcuts: Arc::default(),
        }
    }

    /// The same reader, for a mount or an export. It outlives outages, so a read that has waited in vain takes nothing from the next.
    pub fn patient_with_each_read(self) -> Self {
        Self { waits_anew: true, ..self }
    }

    fn for_one_read(&self) -> Cow<'_, Self> {
        if !self.waits_anew {
            return Cow::Borrowed(self);
        }
        let outage = Mutex::new(Outage::new(self.shared.patience)).into();
        Cow::Owned(Self { outage, waits_anew: false, ..self.clone() })
    }

    pub async fn read(&self, keys: &HostKeys, references: &[ChunkRef]) -> Result<Vec<Result<Chunk>>> {
        let ids: Vec<_> = references.iter().map(|reference| reference.id).collect();
        let (keys, references) = (*keys, references.to_vec());
        self.read_with(&ids, move |number, stored| Chunk::open(&keys, &references[number], &stored)).await
    }

    /// Like [`ChunkReader::read`], for a caller that has some of the places from [`ChunkReader::best_places`]. They may
    /// be out of date.
    pub async fn read_at(
        &self,
        keys: &HostKeys,
        references: &[ChunkRef],
        places: Vec<Option<Place>>,
    ) -> Result<Vec<Result<Chunk>>> {
        let search = |(chunk, place): (&ChunkRef, Option<_>)| Search::new(chunk.id, Vec::from_iter(place));
        let mut searches: Vec<_> = references.iter().zip(places).map(search).collect();
        let reader = self.for_one_read();
        if searches.iter().any(|search| search.untried.is_empty()) {
            reader.locate(&mut searches, false).await?;
        }
        let opening = if references.len() <= INLINE_CHUNKS { Opening::Inline } else { Opening::Compute };
        let (keys, references) = (*keys, references.to_vec());
        reader
            .search(searches, move |number, stored| Chunk::open(&keys, &references[number], &stored), opening)
            .await
    }

    /// Where the best copy of each chunk lies now.
    pub async fn best_places(&self, ids: &[ChunkId]) -> Result<Vec<Option<Place>>> {
        Ok(self
            .for_one_read()
            .places_of(ids)
            .await?
            .into_iter()
            .map(|places| places.first().copied())
            .collect())
    }

    pub async fn read_one(&self, keys: &HostKeys, reference: ChunkRef) -> Result<Chunk> {
        self.read(keys, &[reference]).await?.pop().expect("there is an answer for each chunk")
    }

    /// The children of tree chunks. This takes no key.
    pub async fn read_children(&self, ids: &[ChunkId]) -> Result<Vec<Result<Vec<(ChunkKind, ChunkId)>>>> {
        let named = ids.to_vec();
        self.read_with(ids, move |number, stored| chunk::children_of(&named[number], &stored)).await
    }

    /// Passes `open` the number of each id and its stored bytes, and those of another copy if it refuses them.
    pub async fn read_with<T: Send + 'static>(
        &self,
        ids: &[ChunkId],
        open: impl Open<T>,
    ) -> Result<Vec<Result<T>>> {
        let mut searches: Vec<_> = ids.iter().map(|&id| Search::new(id, Vec::new())).collect();
        let reader = self.for_one_read();
        reader.locate(&mut searches, false).await?;
        reader.search(searches, open, Opening::Compute).await
    }

    /// Like [`ChunkReader::read_with`], for chunks that were located a while ago. `open` must be cheap.
    async fn read_located<T: Send + 'static>(
        &self,
        chunks: Vec<(ChunkId, Option<Place>)>,
        open: impl Open<T>,
    ) -> Result<Vec<Result<T>>> {
        let search = |(id, place): (_, Option<_>)| Search::new(id, place.into_iter().collect());
        self.search(chunks.into_iter().map(search).collect(), open, Opening::Inline).await
    }

    async fn search<T: Send + 'static>(
        &self,
        mut searches: Vec<Search<T>>,
        open: impl Open<T>,
        opening: Opening,
    ) -> Result<Vec<Result<T>>> {
        let open = Arc::new(open);
        if let Source::Cluster(cluster) = &self.shared.source
            && let Some(excerpts) = cluster.ledger.excerpts()
        {
            for (number, search) in searches.iter_mut().enumerate() {
                if let Some(stored) = excerpts.trees.get(&search.id).filter(|_| search.is_open()) {
                    search.outcome = Some(open(number, stored.clone()));
                }
            }
        }
        let (mut has_refreshed, mut has_waited) = (false, false);
        while !searches.is_empty() {
            self.shared.env.step("reader.located").await;
            let had_copies = searches.iter().any(|search| search.is_open() && !search.untried.is_empty());
            self.try_copies(&mut searches, &open, opening, self.read_bytes()).await;
            if !searches.iter().any(Search::is_open) {
                if has_waited {
                    self.outage.lock().end();
                }
                break;
            }
            if has_refreshed {
                let is_silent = searches.iter().any(|search| search.is_open() && search.silence.is_some());
                if !had_copies || (is_silent && !self.wait().await) {
                    break;
                }
                has_waited |= is_silent;
            }
            // Collection may have moved these chunks since they were located. It commits the new copy before it
            // retires the old, so the present position shows one.
            self.catch_up().await?;
            has_refreshed = true;
            self.locate(&mut searches, true).await?;
        }
        // A pack with too few shards still has the chunks that lie in those that are left.
        if searches.len() > 1
            && matches!(self.shared.source, Source::Cluster(_))
            && searches.iter().any(Search::is_open)
        {
            searches.iter_mut().for_each(|search| search.untried = std::mem::take(&mut search.short));
            self.try_copies(&mut searches, &open, opening, SINGLY).await;
        }
        let mut outcomes: Vec<_> = searches.into_iter().map(Search::finish).collect();
        let errors = outcomes.iter_mut().filter_map(|outcome| outcome.as_mut().err());
        let undecodable: Vec<_> = errors.filter(|error| error.is_undecodable()).collect();
        if !undecodable.is_empty() {
            let level = match &self.shared.source {
                Source::Cluster(cluster) => cluster.ledger.refresh_map().await?.client_level,
                Source::Other(source) => source.client_level(),
            };
            for error in undecodable {
                *error = error.clone().judged_at(level);
                // Callers take a chunk that fails for one that is lost.
                if error.is(ErrorKind::Newer) {
                    return Err(error.clone());
                }
            }
        }
        Ok(outcomes)
    }

    /// The stored bytes at these very places. It makes one attempt, and asks no index. Only nodes and the admin can read
    /// closed packs so.
    pub async fn read_places(&self, places: &[Place]) -> Vec<Result<Bytes>> {
        self.fetch_in_order(places, &[], |_, stored| Ok(stored), Opening::Inline).await
    }

    /// Like [`ChunkReader::read_places`], but for any caller, and passing `open` the number of each entry and its bytes.
    pub async fn read_entries<T: Send + 'static>(
        &self,
        entries: &[Entry],
        open: impl Open<T>,
    ) -> Vec<Result<T>> {
        let (ids, places): (Vec<_>, Vec<_>) = entries.iter().map(|entry| (entry.chunk, entry.place)).unzip();
        self.fetch_in_order(&places, &ids, open, Opening::Compute).await
    }

    async fn fetch_in_order<T: Send + 'static>(
        &self,
        places: &[Place],
        ids: &[ChunkId],
        open: impl Open<T>,
        opening: Opening,
    ) -> Vec<Result<T>> {
        let mut outcomes = self
            .fetch_all(
                places.iter().copied().zip(0..).collect(),
                &ids.into(),
                &Arc::new(open),
                opening,
                self.read_bytes(),
            )
            .await;
        outcomes.sort_unstable_by_key(|(_, number, _)| *number);
        outcomes.into_iter().map(|(_, _, outcome)| outcome).collect()
    }

    /// Pauses, unless this outage has used up our patience.
    pub async fn wait(&self) -> bool {
        let Some(pause) = self.outage.lock().pause(Instant::now()) else { return false };
        sleep(pause).await;
        true
    }

    /// Repeats a step that fails as `Unavailable`, for as long as this reader would wait for a chunk.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(
        &self,
        mut step: impl FnMut() -> F,
    ) -> Result<T> {
        let mut has_waited = false;
        loop {
            match step().await {
                Err(error) if error.is(ErrorKind::Unavailable) && self.wait().await => {
                    self.catch_up().await?
                }
                outcome => {
                    if has_waited && outcome.is_ok() {
                        self.outage.lock().end();
                    }
                    return outcome;
                }
            }
            has_waited = true;
        }
    }

    /// Moves on to the ledger's present position. That waits out an outage of the whole cluster, after which the nodes
    /// are owed the rest of our patience to load their disks.
    async fn catch_up(&self) -> Result<()> {
        let Source::Cluster(cluster) = &self.shared.source else { return Ok(()) };
        let asked = Instant::now();
        let present = cluster.ledger.ask(GetPosition).await?;
        if asked.elapsed() > LEDGER_OUTAGE {
            self.outage.lock().excuse(Instant::now());
        }
        let mut position = self.shared.position.lock();
        *position = present.max(*position);
        Ok(())
    }

    fn position(&self) -> Position {
        *self.shared.position.lock()
    }

    /// The copies of each chunk, best first.
    async fn places_of(&self, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let position = self.position();
        match &self.shared.source {
            Source::Cluster(cluster) if self.is_in_a_hurry() => {
                self.patiently(|| cluster.index.locate_in_a_hurry(position, ids)).await
            }
            Source::Cluster(cluster) => self.patiently(|| cluster.index.locate(position, ids)).await,
            Source::Other(source) => self.patiently(|| source.locate(ids)).await,
        }
    }

    async fn locate<T>(&self, searches: &mut [Search<T>], have_failed: bool) -> Result<()> {
        let open: Vec<_> = searches.iter_mut().filter(|search| search.is_open()).collect();
        let ids: Vec<_> = open.iter().map(|search| search.id).collect();
        let located = match &self.shared.source {
            Source::Other(source) if have_failed => self.patiently(|| source.locate_all(&ids)).await?,
            _ => self.places_of(&ids).await?,
        };
        for (search, mut places) in open.into_iter().zip(located) {
            places.retain(|place| !search.bad.contains(place));
            (search.untried, search.silence) = (places, None);
        }
        Ok(())
    }

    /// Reads each chunk's first copy, then the second of those that failed, and so on.
    async fn try_copies<T: Send + 'static>(
        &self,
        searches: &mut [Search<T>],
        open: &Arc<impl Open<T>>,
        opening: Opening,
        read_bytes: u64,
    ) {
        let ids = &searches.iter().map(|search| search.id).collect::<Arc<[_]>>();
        loop {
            let next_copy = |(number, search): (usize, &mut Search<T>)| {
                (search.is_open() && !search.untried.is_empty()).then(|| (search.untried.remove(0), number))
            };
            let copies: Vec<_> = searches.iter_mut().enumerate().filter_map(next_copy).collect();
            if copies.is_empty() {
                return;
            }
            let mut refused = Vec::new();
            for (place, number, outcome) in self.fetch_all(copies, ids, open, opening, read_bytes).await {
                match outcome {
                    Err(error) if error.is_undecodable() => refused.push((place, number, error)),
                    outcome => searches[number].note(place, outcome),
                }
            }
            let retry = |(place, number, refusal)| async move {
                let entry = Entry { chunk: ids[number], place };
                (place, number, self.try_other_shards(entry, number, open).await.unwrap_or(Err(refusal)))
            };
            let mut retries = stream::iter(refused).map(retry).buffer_unordered(RETRIES_AT_ONCE);
            while let Some((place, number, outcome)) = retries.next().await {
                searches[number].note(place, outcome);
            }
        }
    }

    /// A chunk that doesn't open may have come from a wrong shard under sound checksums, which the other shards make up
    /// for (rule 27). `None` if they don't.
    async fn try_other_shards<T: Send + 'static>(
        &self,
        entry @ Entry { place, .. }: Entry,
        number: usize,
        open: &Arc<impl Open<T>>,
    ) -> Option<Result<T>> {
        let Source::Cluster(cluster) = &self.shared.source else { return None };
        let open = open.clone();
        let _room =
            self.in_flight.acquire_many(place.len.saturating_mul(RETRY_FACTOR).min(IN_FLIGHT_BYTES)).await;
        let variants = match cluster.objects.read_variants(place.pack, place.range()).await {
            Err(error) if error.is(ErrorKind::Denied) => {
                closed_packs::read_variants(cluster, entry, self.position()).await
            }
            variants => variants,
        };
        match variants {
            Ok(variants) => {
                let first_to_open = move || variants.into_iter().find_map(|stored| open(number, stored).ok());
                cluster.env.compute(first_to_open).await.map(Ok)
            }
            Err(error) => error.is(ErrorKind::Unavailable).then_some(Err(error)),
        }
    }

    /// How much of a pack one read may cover.
    fn read_bytes(&self) -> u64 {
        // With a node down, a part of one of collection's large packs can cost the disks as much as all of it.
        let reads_whole_packs = self.spool.is_some() && matches!(self.shared.source, Source::Cluster(_));
        if reads_whole_packs { IN_FLIGHT_BYTES.into() } else { plan::READ_BYTES }
    }

    /// The outcome for each numbered place, in no particular order. `ids` has the chunk of each number, or is empty.
    async fn fetch_all<T: Send + 'static>(
        &self,
        places: Vec<(Place, usize)>,
        ids: &Arc<[ChunkId]>,
        open: &Arc<impl Open<T>>,
        opening: Opening,
        read_bytes: u64,
    ) -> Vec<(Place, usize, Result<T>)> {
        let mut outcomes = Vec::with_capacity(places.len());
        let mut reads = plan::merge(places, read_bytes);
        while !reads.is_empty() {
            let fetch =
                |read| self.shared.env.spawn(self.clone().fetch(read, ids.clone(), open.clone(), opening));
            for (read, fetched) in join_all(std::mem::take(&mut reads).into_iter().map(fetch)).await {
                let chunks = read.chunks.iter().copied();
                match fetched {
                    Ok(opened) => {
                        outcomes.extend(chunks.zip(opened).map(|((place, n), chunk)| (place, n, chunk)))
                    }
                    // The damage may lie under only one of the chunks.
                    Err(error) if error.is(ErrorKind::Corrupt) && read.chunks.len() > 1 => {
                        reads.extend(chunks.map(|(place, number)| Read::single(place, number)));
                    }
                    Err(error) => outcomes.extend(chunks.map(|(place, n)| (place, n, Err(error.clone())))),
                }
            }
        }
        outcomes
    }

    async fn fetch<T: Send + 'static>(
        self,
        read: Read,
        ids: Arc<[ChunkId]>,
        open: Arc<impl Open<T>>,
        opening: Opening,
    ) -> (Read, Result<Vec<Result<T>>>) {
        let ranges = || read.chunks.iter().map(|(place, _)| place.range());
        if read.bytes > IN_FLIGHT_BYTES.into() || ranges().any(|range| range.end > read.pack.len) {
            let refusal = error!(Corrupt, "the index names a place that pack {} can't have", read.pack.id);
            return (read, Err(refusal));
        }
        let _room = self.in_flight.acquire_many((read.bytes as u32).max(LEAST_READ_BYTES)).await;
        let fetched = match &self.shared.source {
            Source::Cluster(cluster) => {
                match cluster.objects.read_ranges(read.pack, &ranges().collect()).await {
                    Err(error) if error.is(ErrorKind::Denied) && !ids.is_empty() => {
                        let entry = |&(place, number): &(Place, usize)| Entry { chunk: ids[number], place };
                        closed_packs::read(
                            cluster,
                            &Vec::from_iter(read.chunks.iter().map(entry)),
                            self.position(),
                        )
                        .await
                    }
                    fetched => fetched,
                }
            }
            Source::Other(source) => source.read(read.pack, &ranges().collect()).await,
        };
        let scattered = match fetched {
            Ok(scattered) => scattered,
            Err(error) => return (read, Err(error)),
        };
        let open_lot = |lot: &[(Place, usize)]| {
            let stored: Vec<_> =
                lot.iter().map(|(place, number)| (*number, scattered.get(place.range()))).collect();
            let open = open.clone();
            move || stored.into_iter().map(|(number, stored)| open(number, stored)).collect::<Vec<_>>()
        };
        let opened = match opening {
            Opening::Inline => open_lot(&read.chunks)(),
            Opening::Compute => {
                let lots = read
                    .chunks
                    .chunks(read.chunks.len().div_ceil(read.bytes.div_ceil(LOT_BYTES).max(1) as usize));
                join_all(lots.map(|lot| self.shared.env.compute(open_lot(lot))))
                    .await
                    .into_iter()
                    .flatten()
                    .collect()
            }
        };
        (read, Ok(opened))
    }
}
