//! Reading chunks by name, wherever they lie now.

mod plan;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{ChunkId, Error, ErrorKind, Place, Position, Result, error};
use cairn_env::Outage;
use cairn_format::{
    chunk::{self, Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};
use cairn_ledger::queries::GetPosition;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

pub use self::plan::MAX_GAP_BYTES;
use self::plan::Read;
use crate::Cluster;

/// Long enough for a node's process to be restarted.
const PATIENCE: Duration = Duration::from_secs(60);
/// The stored bytes that one reader may be fetching or decoding at once.
const IN_FLIGHT_BYTES: u32 = 32 << 20;
/// What the smallest read counts for, which bounds how many are under way.
const LEAST_READ_BYTES: u32 = 32 << 10;

/// Finds, fetches and verifies chunks in batches. Cheap to clone; clones share one bound on memory.
///
/// A read answers for every chunk, in the order asked, and fails as a whole only if the index can't be
/// asked, or a later build wrote one of them. A chunk is `Unavailable` if silent nodes may hold a good copy, and otherwise `NotFound` or `Corrupt`.
#[derive(Clone)]
pub struct ChunkReader(Arc<Shared>);

struct Shared {
    cluster: Cluster,
    position: Mutex<Position>,
    in_flight: Semaphore,
    outage: Mutex<Outage>,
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
    /// Why a copy couldn't be judged, since the chunk was last located.
    silence: Option<Error>,
    outcome: Option<Result<T>>,
}

impl<T> Search<T> {
    fn is_open(&self) -> bool {
        !matches!(self.outcome, Some(Ok(_)))
    }

    fn note(&mut self, place: Place, outcome: Result<T>) {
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

    /// Waits for silent nodes for about `patience`, in all.
    pub fn with_patience(cluster: &Cluster, position: Position, patience: Duration) -> Self {
        Self(Arc::new(Shared {
            cluster: cluster.clone(),
            position: position.into(),
            in_flight: Semaphore::new(IN_FLIGHT_BYTES as usize),
            outage: Outage::new(patience).into(),
        }))
    }

    pub async fn read(&self, keys: &HostKeys, references: &[ChunkRef]) -> Result<Vec<Result<Chunk>>> {
        let ids: Vec<_> = references.iter().map(|reference| reference.id).collect();
        let (keys, references) = (*keys, references.to_vec());
        self.read_with(&ids, move |number, stored| Chunk::open(&keys, &references[number], &stored)).await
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
        let open = Arc::new(open);
        let search = |&id| Search { id, untried: Vec::new(), bad: Vec::new(), silence: None, outcome: None };
        let mut searches: Vec<Search<T>> = ids.iter().map(search).collect();
        let (mut has_refreshed, mut has_waited) = (false, false);
        while !searches.is_empty() {
            self.locate(&mut searches).await?;
            self.0.cluster.env.step("reader.located").await;
            let had_copies = searches.iter().any(|search| search.is_open() && !search.untried.is_empty());
            self.try_copies(&mut searches, &open).await;
            if !searches.iter().any(Search::is_open) {
                if has_waited {
                    self.0.outage.lock().end();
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
            let present = self.0.cluster.ledger.ask(GetPosition).await?;
            let mut position = self.0.position.lock();
            (*position, has_refreshed) = (present.max(*position), true);
        }
        let mut outcomes: Vec<_> = searches.into_iter().map(Search::finish).collect();
        let errors = outcomes.iter_mut().filter_map(|outcome| outcome.as_mut().err());
        let undecodable: Vec<_> = errors.filter(|error| error.is_undecodable()).collect();
        if !undecodable.is_empty() {
            let level = self.0.cluster.ledger.refresh_map().await?.client_level;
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

    /// The stored bytes at these very places. It makes one attempt, and asks no index.
    pub async fn read_places(&self, places: &[Place]) -> Vec<Result<Bytes>> {
        self.fetch_in_order(places, |_, stored| Ok(stored), Opening::Inline).await
    }

    /// Like [`ChunkReader::read_places`], passing `open` the number of each place and its bytes.
    pub async fn read_places_with<T: Send + 'static>(
        &self,
        places: &[Place],
        open: impl Open<T>,
    ) -> Vec<Result<T>> {
        self.fetch_in_order(places, open, Opening::Compute).await
    }

    async fn fetch_in_order<T: Send + 'static>(
        &self,
        places: &[Place],
        open: impl Open<T>,
        opening: Opening,
    ) -> Vec<Result<T>> {
        let mut outcomes =
            self.fetch_all(places.iter().copied().zip(0..).collect(), &Arc::new(open), opening).await;
        outcomes.sort_unstable_by_key(|(_, number, _)| *number);
        outcomes.into_iter().map(|(_, _, outcome)| outcome).collect()
    }

    /// Pauses, unless this outage has used up our patience.
    pub(crate) async fn wait(&self) -> bool {
        let Some(pause) = self.0.outage.lock().pause(Instant::now()) else { return false };
        sleep(pause).await;
        true
    }

    async fn locate<T>(&self, searches: &mut [Search<T>]) -> Result<()> {
        let open: Vec<_> = searches.iter_mut().filter(|search| search.is_open()).collect();
        let ids: Vec<_> = open.iter().map(|search| search.id).collect();
        let position = *self.0.position.lock();
        let located = loop {
            match self.0.cluster.index.locate(position, &ids).await {
                Err(error) if error.is(ErrorKind::Unavailable) && self.wait().await => {}
                located => break located?,
            }
        };
        for (search, mut places) in open.into_iter().zip(located) {
            places.retain(|place| !search.bad.contains(place));
            (search.untried, search.silence) = (places, None);
        }
        Ok(())
    }

    /// Reads each chunk's first copy, then the second of those that failed, and so on.
    async fn try_copies<T: Send + 'static>(&self, searches: &mut [Search<T>], open: &Arc<impl Open<T>>) {
        loop {
            let next_copy = |(number, search): (usize, &mut Search<T>)| {
                (search.is_open() && !search.untried.is_empty()).then(|| (search.untried.remove(0), number))
            };
            let copies: Vec<_> = searches.iter_mut().enumerate().filter_map(next_copy).collect();
            if copies.is_empty() {
                return;
            }
            for (place, number, outcome) in self.fetch_all(copies, open, Opening::Compute).await {
                searches[number].note(place, outcome);
            }
        }
    }

    /// The outcome for each numbered place, in no particular order.
    async fn fetch_all<T: Send + 'static>(
        &self,
        places: Vec<(Place, usize)>,
        open: &Arc<impl Open<T>>,
        opening: Opening,
    ) -> Vec<(Place, usize, Result<T>)> {
        let mut outcomes = Vec::with_capacity(places.len());
        let mut reads = plan::merge(places);
        while !reads.is_empty() {
            let fetch = |read| self.0.cluster.env.spawn(self.clone().fetch(read, open.clone(), opening));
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
        open: Arc<impl Open<T>>,
        opening: Opening,
    ) -> (Read, Result<Vec<Result<T>>>) {
        let Shared { cluster, in_flight, .. } = &*self.0;
        let len = read.range.end - read.range.start;
        if len > IN_FLIGHT_BYTES || read.range.end > read.pack.len {
            let refusal = error!(Corrupt, "the index names a place that pack {} can't have", read.pack.id);
            return (read, Err(refusal));
        }
        let _room = in_flight.acquire_many(len.max(LEAST_READ_BYTES)).await;
        let bytes = match cluster.objects.read(read.pack, read.range.clone()).await {
            Ok(bytes) => bytes,
            Err(error) => return (read, Err(error)),
        };
        let open_all = move || {
            let open = |&(place, number): &(Place, usize)| {
                let start = (place.offset - read.range.start) as usize;
                open(number, bytes.slice(start..start + place.range().len()))
            };
            let opened = read.chunks.iter().map(open).collect();
            (read, Ok(opened))
        };
        match opening {
            Opening::Inline => open_all(),
            Opening::Compute => cluster.env.compute(open_all).await,
        }
    }
}
