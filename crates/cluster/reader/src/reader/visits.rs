//! Carries out the visits that a [`Schedule`](super::schedule::Schedule) plans, from the nodes and from the spool.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::Result;
use cairn_env::Task;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Semaphore, oneshot},
    time::Instant,
};

use super::{
    ChunkReader,
    schedule::{Visit, Wanted},
    spool::{Spool, Spooled},
};

pub struct Visited {
    pub slots: Vec<u64>,
    /// What it found for each.
    pub stored: Result<Vec<Result<Bytes>>>,
    /// What it asked the nodes for, and how long that took.
    pub fetched_bytes: u64,
    pub took: Duration,
}

pub struct Visitor {
    tools: Arc<Tools>,
    /// By slot. Each answers once the visit that fetched its chunk has ended.
    spooled: FxHashMap<u64, oneshot::Receiver<Spooled>>,
}

struct Tools {
    reader: ChunkReader,
    spool: Option<Arc<Spool>>,
    /// Bounds the memory of the chunks that are on their way to the spool.
    spooling: Semaphore,
    most_spooling_bytes: u32,
    /// More memory for those.
    borrowed: Arc<Semaphore>,
}

impl Visitor {
    pub fn new(reader: ChunkReader, most_spooling_bytes: u32, borrowed: Arc<Semaphore>) -> Self {
        let (spool, spooling) = (reader.spool.clone(), Semaphore::new(most_spooling_bytes as usize));
        Self {
            tools: Tools { reader, spool, spooling, most_spooling_bytes, borrowed }.into(),
            spooled: FxHashMap::default(),
        }
    }

    pub fn spool_capacity(&self) -> u64 {
        self.tools.spool.as_ref().map_or(0, |spool| spool.capacity())
    }

    /// Lets so much more be on its way from the nodes.
    pub fn widen(&self, bytes: usize) {
        self.tools.reader.in_flight.add_permits(bytes);
    }

    pub fn start(&mut self, visit: Visit) -> Task<Visited> {
        let earlier = visit.due.iter().map(|wanted| self.spooled.remove(&wanted.slot)).collect();
        let promise = |wanted: &Wanted| {
            let (tell, spooled) = oneshot::channel();
            self.spooled.insert(wanted.slot, spooled);
            tell
        };
        let (promises, tools) = (visit.to_spool.iter().map(promise).collect(), self.tools.clone());
        self.tools.reader.env().spawn(async move { tools.visit(visit, earlier, promises).await })
    }
}

impl Tools {
    /// `earlier` has an item for each chunk that is due, and `promises` one for each that is to be spooled.
    async fn visit(
        &self,
        Visit { due, to_spool, needs_copying }: Visit,
        earlier: Vec<Option<oneshot::Receiver<Spooled>>>,
        promises: Vec<oneshot::Sender<Spooled>>,
    ) -> Visited {
        let found = self.take_from_spool(earlier).await;
        let missing =
            Vec::from_iter(due.iter().zip(&found).filter_map(|(it, found)| found.is_none().then_some(it)));
        let kept = missing.len();
        let chunks = Vec::from_iter(missing.into_iter().chain(&to_spool).map(|it| (it.id, it.place)));
        let [fetched_bytes, spooling_bytes] = [&chunks[..], &chunks[kept..]].map(|chunks| {
            chunks.iter().filter_map(|(_, place)| *place).map(|it| u64::from(it.len)).sum::<u64>()
        });
        let _room = tokio::select! {
            biased;
            own = self.spooling.acquire_many(spooling_bytes.min(self.most_spooling_bytes.into()) as u32) => own,
            borrowed = self.borrowed.acquire_many(spooling_bytes.try_into().unwrap_or(u32::MAX)) => borrowed,
        };
        let keep = move |number, stored: Bytes| {
            Ok(if needs_copying && number < kept { stored.to_vec().into() } else { stored })
        };
        let began = Instant::now();
        let fetched = self.reader.read_located(chunks, keep).await;
        let took = began.elapsed();
        let stored = async {
            let mut fetched = fetched?;
            if let Some(spool) = self.spool.clone().filter(|_| !promises.is_empty()) {
                let later = fetched.split_off(kept);
                let spooled = self.reader.env().compute(move || spool.put(&later)).await;
                promises.into_iter().zip(spooled).for_each(|(promise, spooled)| _ = promise.send(spooled));
            }
            let mut fetched = fetched.into_iter();
            Ok(found.into_iter().filter_map(|found| found.map(Ok).or_else(|| fetched.next())).collect())
        };
        Visited {
            slots: due.iter().map(|wanted| wanted.slot).collect(),
            stored: stored.await,
            fetched_bytes,
            took,
        }
    }

    async fn take_from_spool(&self, earlier: Vec<Option<oneshot::Receiver<Spooled>>>) -> Vec<Option<Bytes>> {
        let mut chunks = Vec::with_capacity(earlier.len());
        for spooled in earlier {
            chunks.push(if let Some(spooled) = spooled { spooled.await.ok().flatten() } else { None });
        }
        match self.spool.clone().filter(|_| chunks.iter().any(Option::is_some)) {
            // Hundreds of visits may begin at once, and each would otherwise get a thread.
            Some(spool) => self.reader.env().compute(move || spool.take(&chunks)).await,
            None => vec![None; chunks.len()],
        }
    }
}
