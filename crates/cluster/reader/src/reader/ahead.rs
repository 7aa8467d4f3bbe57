//! Reading a long sequence of chunks, such as a snapshot's, with few seeks.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{ChunkId, Error, Place, Result};
use cairn_env::Disk;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream, FuturesUnordered, TryReadyChunksError},
};

use super::{
    ChunkReader, Source,
    loan::Loan,
    schedule::Schedule,
    spool::Spool,
    visits::{Visited, Visitor},
};

/// The chunks that wait in memory. A client may take 64 MiB on one core, 128 MiB on two, and 256 MiB on more.
const LEAST_WINDOW_BYTES: u64 = 6 << 20;
const SMALL_WINDOW_BYTES: u64 = 24 << 20;
const WINDOW_BYTES: u64 = 88 << 20;
/// How many batches one question to the index covers, and how many questions are open.
const LOCATE_BATCHES: usize = 8;
const LOCATES_AT_ONCE: usize = 4;

/// Work that needs some chunks. A few megabytes of them at most.
pub trait Wants: Send + 'static {
    fn chunks(&self) -> Vec<ChunkId>;
    /// What it takes while it waits, without the chunks.
    fn memory_bytes(&self) -> usize;
}

pub struct Located<T> {
    pub batch: T,
    /// The best place of each of its chunks.
    pub places: Vec<Option<Place>>,
    /// The memory of the work that is being held back to be reordered. It comes out of the window.
    pub withheld_bytes: u64,
}

struct ReadAhead<T> {
    visitor: Visitor,
    located: BoxStream<'static, Result<Located<T>>>,
    schedule: Schedule<T>,
    /// `None` for a mirror.
    loan: Option<Loan>,
    visits: FuturesUnordered<cairn_env::Task<Visited>>,
    /// It is given once the batches before it have been.
    failure: Option<Error>,
}

impl ChunkReader {
    /// Yields each batch in its turn, with the stored bytes of its chunks as [`ChunkReader::read_with`] finds them.
    /// They aren't verified. The batches stay with the stream, and are dropped with it.
    pub fn read_ahead<T: Wants>(
        &self,
        batches: impl Stream<Item = Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<(T, Vec<Result<Bytes>>)>> {
        self.read_located_ahead(self.locate_ahead(batches))
    }

    /// The same reader, but [`ChunkReader::read_ahead`] may keep chunks in a nameless file in `scratch`, so that it
    /// visits each pack once however far apart its chunks are wanted.
    pub async fn spooling_to(&self, scratch: Arc<dyn Disk>) -> Self {
        // With a window that is smaller than two packs, much of even a first backup would go through the file.
        if self.window_bytes() < SMALL_WINDOW_BYTES {
            return self.clone();
        }
        let name = format!("spool-{:016x}", self.env().random());
        let spool = self.env().blocking(move || Spool::new(scratch, name)).await;
        Self { spool: Some(spool.into()), ..self.clone() }
    }

    /// How many bytes of chunks [`ChunkReader::read_ahead`] keeps waiting.
    pub fn window_bytes(&self) -> u64 {
        // A mirror's reader keeps its part of the index in memory, where a cluster's asks the nodes.
        let is_of_mirror = matches!(self.shared.source, Source::Other(_));
        match self.shared.env.cores() {
            1 => LEAST_WINDOW_BYTES,
            2 if is_of_mirror => SMALL_WINDOW_BYTES / 3,
            2 => SMALL_WINDOW_BYTES,
            _ if is_of_mirror => WINDOW_BYTES / 2,
            _ => WINDOW_BYTES,
        }
    }

    /// The first half of [`ChunkReader::read_ahead`], for a caller that reorders its work by place.
    pub fn locate_ahead<T: Wants>(
        &self,
        batches: impl Stream<Item = Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<Located<T>>> {
        let reader = self.clone();
        let locate = move |lot| match lot {
            Ok(batches) => reader.clone().locate_batches(batches, None),
            Err(TryReadyChunksError(batches, failure)) => {
                reader.clone().locate_batches(batches, Some(failure))
            }
        };
        batches
            .try_ready_chunks(LOCATE_BATCHES)
            .map(locate)
            .buffered(LOCATES_AT_ONCE)
            .flat_map(stream::iter)
            .boxed()
    }

    /// The second half. It takes nothing from `located` after an error.
    pub fn read_located_ahead<T: Wants>(
        &self,
        located: BoxStream<'static, Result<Located<T>>>,
    ) -> BoxStream<'static, Result<(T, Vec<Result<Bytes>>)>> {
        // The walk that yields the batches mustn't queue behind a window of their content.
        let reader = Self { in_flight: Self::over(self.shared.clone()).in_flight, ..self.clone() };
        let loan = Loan::new(self.env());
        let ahead = ReadAhead {
            visitor: Visitor::new(reader, self.window_bytes() as u32 / 4, loan.free.clone()),
            loan: matches!(self.shared.source, Source::Cluster(_)).then_some(loan),
            located,
            schedule: Schedule::new(self.window_bytes()),
            visits: FuturesUnordered::new(),
            failure: None,
        };
        stream::try_unfold(ahead, |mut ahead| async { Ok(ahead.next().await?.map(|read| (read, ahead))) })
            .boxed()
    }

    async fn locate_batches<T: Wants>(
        self,
        batches: Vec<T>,
        failure: Option<Error>,
    ) -> Vec<Result<Located<T>>> {
        let wanted: Vec<_> = batches.iter().map(T::chunks).collect();
        let (env, ids) = (self.shared.env.clone(), wanted.concat());
        let mut places = match env.spawn(async move { self.best_places(&ids).await }).await {
            Ok(places) => places.into_iter(),
            Err(error) => return vec![Err(error)],
        };
        let located = batches.into_iter().zip(wanted).map(|(batch, ids)| {
            Ok(Located { batch, places: places.by_ref().take(ids.len()).collect(), withheld_bytes: 0 })
        });
        located.chain(failure.map(Err)).collect()
    }
}

impl<T: Wants> ReadAhead<T> {
    async fn next(&mut self) -> Result<Option<(T, Vec<Result<Bytes>>)>> {
        let (mut may_be_ready, mut is_waiting) = (true, false);
        loop {
            while let Some(visit) = self.schedule.next_visit(self.visitor.spool_capacity()) {
                self.visits.push(self.visitor.start(visit));
            }
            // Planning goes first, or a restore whose chunks are always ready would stop looking ahead.
            tokio::select! {
                biased;
                next = self.located.next(), if self.schedule.wants_batches() => self.take(next),
                Some(visited) = self.visits.next() => self.fill(visited, is_waiting)?,
                () = async {}, if may_be_ready => {
                    may_be_ready = false;
                    match self.schedule.pop() {
                        None => is_waiting = true,
                        popped => return Ok(popped),
                    }
                    continue;
                }
                else => {
                    assert!(self.schedule.is_empty(), "a batch waits for chunks that nobody reads");
                    return self.failure.take().map_or(Ok(None), Err);
                }
            }
            may_be_ready = true;
        }
    }

    /// Only a read that waits for the nodes gains by asking them for more.
    fn fill(
        &mut self,
        Visited { slots, stored, fetched_bytes, took }: Visited,
        was_awaited: bool,
    ) -> Result<()> {
        self.schedule.fill(&slots, stored?);
        if let Some(loan) = self.loan.as_mut().filter(|_| was_awaited)
            && let more @ 1.. = loan.note_awaited(fetched_bytes as usize, took)
        {
            self.visitor.widen(more);
            self.schedule.borrow_from(&loan.free);
        }
        Ok(())
    }

    fn take(&mut self, next: Option<Result<Located<T>>>) {
        let Some(Ok(Located { batch, places, withheld_bytes })) = next else {
            self.failure = next.and_then(Result::err);
            return self.schedule.complete();
        };
        let (memory_bytes, chunks) = (batch.memory_bytes() as u64, batch.chunks().into_iter().zip(places));
        self.schedule.lend(withheld_bytes);
        self.schedule.push(batch, memory_bytes, chunks.collect());
    }
}
