//! The tasks and threads that take batches from a walk to the target.

use std::{
    collections::{HashSet, VecDeque},
    io, mem,
    sync::Arc,
};

use bytes::Bytes;
use cairn_client::Wants;
use cairn_core::{Result, error};
use cairn_env::Task;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{
    Problem, Progress,
    attributes::Restorer,
    folder::Folder,
    place::Place,
    plan::{Batch, Closing, Folders, Link, Planner},
    rounds::Rounds,
    source::{Batches, Source, Steps},
    target::Target,
    write::{Done, Tools, Worker},
};
use crate::read::{Scope, Step};

/// More threads than this only contend for the file system's locks.
const MAX_WRITERS: usize = 16;
/// Batches whose chunks wait for a thread, so that none is ever idle.
const BATCHES_IN_RESERVE: usize = 2;
/// The batches that are started and not yet closed, without their content. Most of them wait for a sync.
const PLANNED_BYTES: usize = 8 << 20;
/// How many batches of copies are under way.
const COPIES_AT_ONCE: usize = 64;

pub struct Pool<S> {
    source: S,
    tools: Tools,
    root: Arc<Place>,
    /// Counts the batches that hold content. It is closed when the restore has failed, so that no more begin.
    in_flight: Arc<Semaphore>,
    writers: Semaphore,
    rounds: Rounds,
}

type Writing = Task<Result<Vec<Problem>>>;

/// A batch that has been started.
struct Started {
    writing: Writing,
    problems: Vec<Problem>,
    links: Vec<Link>,
    closings: Vec<Closing>,
    _planned: OwnedSemaphorePermit,
}

impl<S: Source> Pool<S> {
    pub fn new(source: S, target: Arc<Target>, progress: Arc<Progress>) -> io::Result<Arc<Self>> {
        let root = Place::root();
        Folder::enter_root(&target, &root)?;
        let writers = (2 * source.env().cores()).min(MAX_WRITERS);
        Ok(Arc::new(Self {
            tools: Tools { target, restorer: Restorer::current(), progress },
            root,
            in_flight: Semaphore::new(writers + BATCHES_IN_RESERVE).into(),
            writers: Semaphore::new(writers),
            // One round is written while the one before is synced.
            rounds: Rounds::new(PLANNED_BYTES / 2),
            source,
        }))
    }

    /// `steps` are those of a walk from `/`.
    pub async fn run(
        self: Arc<Self>,
        steps: Steps,
        scope: Scope,
        mut report: impl FnMut(Problem),
    ) -> Result<()> {
        let (send, mut batches) = mpsc::unbounded_channel();
        let pool = self.clone();
        let starting = self.source.env().spawn(async move {
            let started = pool.clone().start_batches(steps, scope, send).await;
            pool.rounds.finish();
            started
        });
        let mut outcome = Ok(());
        while let Some(Started { writing, problems, links, closings, _planned }) = batches.recv().await {
            // After a failure this only waits for the batches under way, so that each removes its drafts.
            let written = writing.await;
            let close = async || {
                problems.into_iter().chain(written?).for_each(&mut report);
                self.link(links, &mut report).await?;
                if !closings.is_empty() {
                    self.work(|worker| worker.close(closings))
                        .await?
                        .problems
                        .into_iter()
                        .for_each(&mut report);
                }
                Ok(())
            };
            if outcome.is_ok() {
                outcome = close().await;
            }
            if outcome.is_err() {
                self.in_flight.close();
                self.rounds.finish();
                batches.close();
            }
        }
        outcome.and(starting.await)
    }

    async fn start_batches(
        self: Arc<Self>,
        steps: Steps,
        scope: Scope,
        batches: mpsc::UnboundedSender<Started>,
    ) -> Result<()> {
        let (send_folders, folders) = mpsc::unbounded_channel();
        let (send_entered, mut entered) = mpsc::unbounded_channel();
        let _entering = self.source.env().spawn(self.clone().enter_folders(folders, send_entered));
        let planned = plan(Planner::new(self.root.clone(), scope), steps.map_ok(Work::Step));
        let mut fetched = self.source.fetch(Box::pin(planned.map_ok(move |mut batch| {
            let _ = send_folders.send(mem::take(&mut batch.folders));
            Batch { awaits_folders: true, ..batch }
        })));
        let planned = Arc::new(Semaphore::new(PLANNED_BYTES));
        loop {
            let next = tokio::select! {
                biased;
                () = batches.closed() => None,
                next = fetched.try_next() => next?,
            };
            let Some((mut batch, stored)) = next else { return Ok(()) };
            let memory_bytes = batch.memory_bytes().min(PLANNED_BYTES);
            let hurry = (planned.available_permits() < memory_bytes).then(|| self.rounds.hurry());
            let room = planned.clone().acquire_many_owned(memory_bytes as u32).await;
            drop(hurry);
            self.rounds.add(memory_bytes);
            let (links, closings) = (mem::take(&mut batch.links), mem::take(&mut batch.closings));
            let mut problems = Vec::new();
            if batch.awaits_folders {
                problems = entered.recv().await.expect("each batch's folders are entered")?;
            }
            let (writing, _planned) =
                (self.start_writing(batch, stored).await?, room.expect("it is never closed"));
            if let Err(mpsc::error::SendError(unwanted)) =
                batches.send(Started { writing, problems, links, closings, _planned })
            {
                // Aborted, it would let go of its draft on another thread, perhaps after the process has exited.
                let _ = unwanted.writing.await;
            }
        }
    }

    /// Makes each batch's folders while its chunks are on their way.
    async fn enter_folders(
        self: Arc<Self>,
        mut batches: mpsc::UnboundedReceiver<Folders>,
        entered: mpsc::UnboundedSender<Result<Vec<Problem>>>,
    ) {
        while let Some(folders) = batches.recv().await {
            let mut done = Ok(Done::default());
            if !folders.is_empty() {
                done = self.work(|worker| worker.enter_folders(folders)).await;
            }
            let has_failed = done.is_err();
            if entered.send(done.map(|done| done.problems)).is_err() || has_failed {
                return;
            }
        }
    }

    async fn start_writing(self: &Arc<Self>, batch: Batch, stored: Vec<Result<Bytes>>) -> Result<Writing> {
        let room =
            self.in_flight.clone().acquire_owned().await.map_err(|_| error!(Io, "the restore has failed"))?;
        Ok(self.source.env().spawn(self.clone().write_batch(batch, stored, room)))
    }

    async fn write_batch(
        self: Arc<Self>,
        batch: Batch,
        stored: Vec<Result<Bytes>>,
        room: OwnedSemaphorePermit,
    ) -> Result<Vec<Problem>> {
        let written = self.write_drafts(batch, stored).await;
        let Done { mut problems, ready, .. } = written.inspect_err(|_| self.rounds.finish())?;
        drop(room);
        // The batch holds no content now, so later ones are written while the disk is waited for.
        let waiting = ready.iter().filter(|(_, ready)| !ready.is_durable);
        let mut file_systems: Vec<_> =
            waiting.filter_map(|(to, _)| Some(to.folder.entered.get()?.file_system.clone())).collect();
        file_systems.dedup_by(|a, b| Arc::ptr_eq(a, b));
        if !file_systems.is_empty() {
            tokio::select! {
                biased;
                () = self.tools.progress.until_interrupted() => self.tools.progress.ensure_wanted()?,
                () = self.rounds.until_round_ends() => {}
            }
        }
        for file_system in file_systems {
            file_system.sync_all(self.source.env()).await?;
        }
        if !ready.is_empty() {
            let _turn = self.writers.acquire().await;
            problems.extend(self.work(|worker| worker.publish(ready)).await?.problems);
        }
        Ok(problems)
    }

    async fn write_drafts(self: &Arc<Self>, batch: Batch, stored: Vec<Result<Bytes>>) -> Result<Done> {
        let Batch { chunks, writes, .. } = batch;
        let _turn = self.writers.acquire().await;
        let (pool, keys) = (self.clone(), *self.source.keys());
        let opened =
            chunks.into_iter().zip(stored).map(move |(chunk, stored)| pool.source.open(chunk, &stored?));
        self.work(move |worker| worker.write(&keys, writes, opened)).await
    }

    /// Where a file's names can't be linked, the first is restored as a copy, and the others are tried against that.
    async fn link(self: &Arc<Self>, mut links: Vec<Link>, report: &mut impl FnMut(Problem)) -> Result<()> {
        for is_last_try in [false, true] {
            if links.is_empty() {
                break;
            }
            let Done { problems, unlinked, .. } = self.work(|worker| worker.link(links)).await?;
            problems.into_iter().for_each(&mut *report);
            let (mut seen, copies) = (HashSet::new(), unlinked.into_iter());
            let (copies, others) =
                copies.partition(|link| is_last_try || seen.insert(Arc::as_ptr(&link.original).addr()));
            links = others;
            let (mut writing, _hurry) =
                (VecDeque::new(), (!Vec::is_empty(&copies)).then(|| self.rounds.hurry()));
            let mut outcome = self.start_copies(copies, &mut writing, report).await;
            for batch in writing {
                outcome =
                    outcome.and(batch.await.map(|problems| problems.into_iter().for_each(&mut *report)));
            }
            outcome?;
        }
        Ok(())
    }

    /// Copies come from the store. The file that was restored may be unreadable, or a user's to change by now.
    async fn start_copies(
        self: &Arc<Self>,
        copies: Vec<Link>,
        writing: &mut VecDeque<Writing>,
        report: &mut impl FnMut(Problem),
    ) -> Result<()> {
        if copies.is_empty() {
            return Ok(());
        }
        let pool = self.clone();
        let work = stream::iter(copies).flat_map(move |link| {
            let pieces = pool.source.steps_of(link.destination.entry.clone()).skip(1);
            stream::iter([Ok(Work::Copy(link))]).chain(pieces.map_ok(Work::Step))
        });
        let mut fetched =
            self.source.fetch(plan(Planner::new(self.root.clone(), Scope::new(&[], &[])), work));
        while let Some((batch, stored)) = fetched.try_next().await? {
            writing.push_back(self.start_writing(batch, stored).await?);
            if writing.len() > COPIES_AT_ONCE
                && let Some(oldest) = writing.pop_front()
            {
                oldest.await?.into_iter().for_each(&mut *report);
            }
        }
        Ok(())
    }

    fn work(
        self: &Arc<Self>,
        job: impl FnOnce(&mut Worker) -> Result<()> + Send + 'static,
    ) -> Task<Result<Done>> {
        let pool = self.clone();
        self.source.env().blocking(move || Worker::run(&pool.tools, |worker| job(worker)))
    }
}

enum Work {
    Step(Step),
    /// The steps of its pieces follow.
    Copy(Link),
}

fn plan(planner: Planner, work: impl Stream<Item = Result<Work>> + Send + 'static) -> Batches {
    let next = |state: Option<(Planner, BoxStream<'static, Result<Work>>)>| async {
        let Some((mut planner, mut work)) = state else { return Ok(None) };
        while let Some(next) = work.try_next().await? {
            match next {
                Work::Copy(link) => planner.push_copy(link),
                Work::Step(step) => {
                    if let Some(batch) = planner.push(step) {
                        return Ok(Some((batch, Some((planner, work)))));
                    }
                }
            }
        }
        Ok(Some((planner.finish(), None)))
    };
    stream::try_unfold(Some((planner, work.boxed())), next).boxed()
}
