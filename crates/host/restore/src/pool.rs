//! The tasks and threads that take batches from a walk to the target.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use cairn_core::{Result, error};
use cairn_env::Task;
use cairn_format::tree::Entry;
use cairn_snapshot::read::{Scope, Step, places_for_batch};
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{
    draft::Draft,
    place::Place,
    plan::{Batch, Closing, Destination, Link, Piece, Planner, Write},
    progress::{Notice, Problem},
    room::{Room, Taken},
    rounds::Rounds,
    source::{Batches, Source, Steps},
    write::{Done, Tools, Worker},
};

/// More threads than this only contend for the file system's locks.
const MAX_WRITERS: usize = 16;
/// Batches whose chunks wait for a thread, so that none is ever idle.
const BATCHES_IN_RESERVE: usize = 2;
/// The batches that are started and not yet closed, without their content. Most of them wait for a sync.
const PLANNED_BYTES_PER_THREAD: usize = 2 << 20;
const MOST_PLANNED_BYTES: usize = 16 << 20;
/// How many batches of late files are under way.
const LATE_AT_ONCE: usize = 64;

pub struct Pool<S> {
    source: S,
    tools: Arc<Tools>,
    root: Arc<Place>,
    /// Counts the batches that hold content. It is closed when the restore has failed, so that no more begin.
    in_flight: Arc<Semaphore>,
    writers: Semaphore,
    threads: usize,
    planned_bytes: usize,
    rounds: Rounds,
    on_disk: Room,
    /// The same until a batch's closings are done, since the drafts of what may be a database wait for those. Late batches
    /// don't count here, as the closings wait for them.
    unclosed: Room,
}

type Writing = Task<Result<Vec<Notice>>>;

/// A batch that has been started.
struct Started {
    writing: Writing,
    notices: Vec<Notice>,
    checked: Vec<Arc<Draft>>,
    links: Vec<Link>,
    closings: Vec<Closing>,
    _planned: OwnedSemaphorePermit,
    _unclosed: Taken,
}

impl<S: Source> Pool<S> {
    /// `top` is the entry of the folder that the target stands for.
    pub fn new(source: S, tools: Arc<Tools>, root: &Arc<Place>, top: Option<&Entry>) -> Result<Arc<Self>> {
        Worker::run(&tools, |worker| worker.enter_root(root, top))?;
        let threads = (2 * source.env().cores()).min(MAX_WRITERS);
        let planned_bytes = (threads * PLANNED_BYTES_PER_THREAD).min(MOST_PLANNED_BYTES);
        Ok(Arc::new(Self {
            tools,
            root: root.clone(),
            in_flight: Semaphore::new(threads + BATCHES_IN_RESERVE).into(),
            writers: Semaphore::new(threads),
            threads,
            planned_bytes,
            // One round is written while the one before is synced.
            rounds: Rounds::new(planned_bytes / 2),
            on_disk: Room::default(),
            unclosed: Room::default(),
            source,
        }))
    }

    /// `steps` are those of a walk from the folder that the target stands for.
    pub async fn run(
        self: Arc<Self>,
        planner: Planner,
        steps: Steps,
        mut report: impl FnMut(Notice),
    ) -> Result<()> {
        let compared = self.compare(plan(planner, steps.map_ok(Work::Step)), true);
        if self.tools.is_dry {
            return self.rehearse(compared, report).await;
        }
        let (send, mut batches) = mpsc::unbounded_channel();
        let pool = self.clone();
        let starting = self.source.env().spawn(async move {
            let started = pool.clone().start_batches(compared, send).await;
            pool.rounds.finish();
            started
        });
        let mut outcome = Ok(());
        while let Some(Started { writing, notices, checked, links, closings, _planned, _unclosed }) =
            batches.recv().await
        {
            // After a failure this only waits for the batches under way, so that each removes its drafts.
            let written = writing.await;
            let close = async || {
                notices.into_iter().chain(written?).for_each(&mut report);
                if !checked.is_empty() {
                    let conclude = |worker: &mut Worker| {
                        worker.conclude(checked);
                        Ok(())
                    };
                    let Done { to_write, .. } = self.finish(conclude, &mut report).await?;
                    self.write_late(to_write, &mut report).await?;
                }
                self.link(links, &mut report).await?;
                self.settle_databases(&closings, &mut report).await?;
                if !closings.is_empty() {
                    self.finish(|worker| worker.close(closings), &mut report).await?;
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
        if let Err(error) = outcome.and(starting.await) {
            let tools = self.tools.clone();
            self.source.env().blocking(move || Worker::narrow_open_folders(&tools)).await;
            return Err(error);
        }
        Ok(())
    }

    /// Sets `chattr`'s `i` and `a`, after which nothing can be changed.
    pub async fn lock(self: &Arc<Self>, mut report: impl FnMut(Notice)) -> Result<()> {
        let to_lock = mem::take(&mut *self.tools.to_lock.lock());
        self.finish(|worker| worker.lock(to_lock), &mut report).await.map(drop)
    }

    async fn rehearse(self: Arc<Self>, mut compared: Batches, mut report: impl FnMut(Notice)) -> Result<()> {
        while let Some(Batch { notices, checked, links, closings, .. }) = compared.try_next().await? {
            let rehearse = |worker: &mut Worker| {
                worker.conclude(checked);
                worker.rehearse_links(links);
                closings.into_iter().try_for_each(|closing| match closing {
                    Closing::Folder(place, _) => worker.settle_databases(&place, None),
                    other => worker.close(vec![other]),
                })
            };
            notices.into_iter().chain(self.work(rehearse).await?.notices).for_each(&mut report);
        }
        Ok(())
    }

    /// Fetches and verifies all that the target lacks, up to the first thing that can't be read. It writes nothing.
    pub async fn find_damage(self: Arc<Self>, planner: Planner, steps: Steps) -> Result<Option<Problem>> {
        let fetched = self.source.fetch(self.compare(plan(planner, steps.map_ok(Work::Step)), false));
        let judge = |(batch, stored)| {
            let pool = self.clone();
            self.source.env().blocking(move || {
                pool.tools.progress.ensure_wanted().map(|()| pool.first_loss(batch, stored))
            })
        };
        let mut verdicts = fetched.map_ok(judge).try_buffered(self.threads);
        while let Some(verdict) = verdicts.try_next().await? {
            if verdict.is_some() {
                return Ok(verdict);
            }
        }
        Ok(None)
    }

    fn first_loss(&self, batch: Batch, stored: Vec<Result<Bytes>>) -> Option<Problem> {
        let mut opened =
            batch.chunks.into_iter().zip(stored).map(|(chunk, stored)| self.source.open(chunk, &stored?));
        let in_file = batch.writes.iter().find_map(|write| {
            let (Write::Whole(_, pieces) | Write::Part(_, _, pieces)) = write;
            let error = pieces.iter().find_map(|piece| match piece {
                Piece::Lost(_, error) => Some(error.clone()),
                _ => piece.region()?.bytes(self.source.keys(), &mut opened).err(),
            });
            Some(Problem { error: error?, path: write.destination().path() })
        });
        in_file.or_else(|| {
            batch.closings.into_iter().find_map(|closing| match closing {
                Closing::LostEntries(folder, error) => Some(Problem { path: folder.path(), error }),
                Closing::Folder(..) | Closing::Reached(..) => None,
            })
        })
    }

    /// Enters each batch's folders, and then takes out of it what the target has already.
    fn compare(self: &Arc<Self>, batches: Batches, may_check: bool) -> Batches {
        let pool = self.clone();
        let enter = move |batch: Batch| {
            let is_needed = !batch.folders.is_empty();
            pool.clone().amend(batch, is_needed, |_, worker, batch| {
                worker.enter_folders(mem::take(&mut batch.folders))
            })
        };
        let pool = self.clone();
        let compare = move |batch: Batch| {
            let links = batch.links.iter().map(|link| &link.destination);
            let mut names = batch.writes.iter().map(|write| write.destination()).chain(links);
            let is_needed = pool.tools.is_dry || names.any(|name| name.folder.is_old());
            drop(names);
            pool.clone().amend(batch, is_needed, move |source, worker, batch| {
                worker.compare(source.keys(), batch, may_check);
                Ok(())
            })
        };
        // With `try_buffered`, a failure would overtake the batches before it.
        let comparing = batches.and_then(enter).map_ok(compare).map(|comparing| async { comparing?.await });
        comparing.buffered(self.threads).boxed()
    }

    async fn amend(
        self: Arc<Self>,
        mut batch: Batch,
        is_needed: bool,
        job: impl FnOnce(&S, &mut Worker, &mut Batch) -> Result<()> + Send + 'static,
    ) -> Result<Batch> {
        if !is_needed {
            return Ok(batch);
        }
        let env = self.source.env().clone();
        let amend = move || {
            let done = Worker::run(&self.tools, |worker| job(&self.source, worker, &mut batch))?;
            batch.notices.extend(done.notices);
            Ok(batch)
        };
        env.blocking(amend).await
    }

    async fn start_batches(
        self: Arc<Self>,
        compared: Batches,
        batches: mpsc::UnboundedSender<Started>,
    ) -> Result<()> {
        let mut fetched = self.source.fetch(compared);
        let planned = Arc::new(Semaphore::new(self.planned_bytes));
        loop {
            let next = tokio::select! {
                biased;
                () = batches.closed() => None,
                next = self.tools.progress.unless_interrupted(fetched.try_next()) => next?,
            };
            let Some((mut batch, stored)) = next else { return Ok(()) };
            let memory_bytes = batch.waiting_bytes().min(self.planned_bytes);
            let hurry = (planned.available_permits() < memory_bytes).then(|| self.rounds.hurry());
            let room = planned.clone().acquire_many_owned(memory_bytes as u32).await;
            drop(hurry);
            self.rounds.add(memory_bytes, batch.content_bytes);
            let (notices, checked) = (mem::take(&mut batch.notices), mem::take(&mut batch.checked));
            let (links, closings) = (mem::take(&mut batch.links), mem::take(&mut batch.closings));
            let free_bytes = self.free_bytes_for(&batch).await;
            let _unclosed = self.unclosed.take(&batch, free_bytes, &self.rounds).await;
            let (writing, _planned) =
                (self.start_writing(batch, stored, free_bytes).await?, room.expect("it is never closed"));
            if let Err(mpsc::error::SendError(unwanted)) =
                batches.send(Started { writing, notices, checked, links, closings, _planned, _unclosed })
            {
                // Aborted, it would let go of its draft on another thread, perhaps after the process has exited.
                let _ = unwanted.writing.await;
            }
        }
    }

    async fn start_writing(
        self: &Arc<Self>,
        batch: Batch,
        stored: Vec<Result<Bytes>>,
        free_bytes: u64,
    ) -> Result<Writing> {
        let on_disk = self.on_disk.take(&batch, free_bytes, &self.rounds).await;
        let room = self.in_flight.clone().acquire_many_owned(places_for_batch(batch.content_bytes)).await;
        let room = room.map_err(|_| error!(Io, "the restore has failed"))?;
        Ok(self.source.env().spawn(self.clone().write_batch(batch, stored, room, on_disk)))
    }

    /// The free space where the batch may replace files. Elsewhere, no rename would give any back.
    async fn free_bytes_for(&self, batch: &Batch) -> u64 {
        let old =
            batch.writes.iter().map(|write| &write.destination().folder).rfind(|folder| folder.is_old());
        let (Some(folder), target) = (old.cloned(), self.tools.target.clone()) else { return u64::MAX };
        let ask = move || {
            let folder = target.folder(&folder, None).ok()?;
            // FUSE may not know its size.
            let space = rustix::fs::fstatvfs(&folder).ok().filter(|space| space.f_blocks > 0)?;
            let free_bytes = space.f_bavail.saturating_mul(space.f_frsize);
            folder.aside().inspect(|aside| aside.note_free_space(folder.entered().identity.0, free_bytes));
            Some(free_bytes)
        };
        self.source.env().blocking(ask).await.unwrap_or(u64::MAX)
    }

    async fn write_batch(
        self: Arc<Self>,
        batch: Batch,
        stored: Vec<Result<Bytes>>,
        room: OwnedSemaphorePermit,
        _on_disk: Taken,
    ) -> Result<Vec<Notice>> {
        let written = self.write_drafts(batch, stored).await;
        let Done { mut notices, ready, .. } = written.inspect_err(|_| self.rounds.finish())?;
        drop(room);
        // The batch holds no content now, so later ones are written while the disk is waited for.
        let waiting = ready.iter().filter(|ready| !ready.is_durable);
        let mut file_systems: Vec<_> =
            waiting.filter_map(|ready| Some(ready.draft.place.entered.get()?.file_system.clone())).collect();
        file_systems.dedup_by(|a, b| Arc::ptr_eq(a, b));
        // Asked after the round, all but the first to wake would find its sync begun, and want another.
        let needed = Vec::from_iter(file_systems.iter().map(|file_system| file_system.next_sync()));
        if !file_systems.is_empty() {
            let sync = async {
                self.rounds.until_round_ends().await;
                for (file_system, needed) in file_systems.into_iter().zip(needed) {
                    file_system.sync_all(self.source.env(), needed).await?;
                }
                Result::<()>::Ok(())
            };
            tokio::select! {
                biased;
                () = self.tools.progress.until_interrupted() => self.tools.progress.ensure_wanted()?,
                synced = sync => synced?,
            }
        }
        if !ready.is_empty() {
            let _turn = self.writers.acquire().await;
            notices.extend(self.work(|worker| worker.publish(ready)).await?.notices);
        }
        Ok(notices)
    }

    async fn write_drafts(self: &Arc<Self>, batch: Batch, stored: Vec<Result<Bytes>>) -> Result<Done> {
        let Batch { chunks, writes, .. } = batch;
        if writes.is_empty() {
            return Ok(Done::default());
        }
        let _turn = self.writers.acquire().await;
        let pool = self.clone();
        let write = move |worker: &mut Worker| {
            let source = &pool.source;
            let opened = chunks.into_iter().zip(stored).map(|(chunk, stored)| source.open(chunk, &stored?));
            worker.write(source.keys(), writes, opened, |chunk| source.read_late(chunk))
        };
        self.work(write).await
    }

    /// Where a file's names can't be linked, the first is restored as a copy, and the others are tried against that.
    /// Copies come from the store. The file that was restored may be unreadable, or a user's to change by now.
    async fn link(self: &Arc<Self>, mut links: Vec<Link>, report: &mut impl FnMut(Notice)) -> Result<()> {
        for is_last_try in [false, true] {
            if links.is_empty() {
                break;
            }
            let Done { unlinked, .. } = self.finish(|worker| worker.link(links), report).await?;
            let (mut seen, copies) = (HashSet::new(), unlinked.into_iter());
            let (copies, others): (Vec<_>, _) =
                copies.partition(|link| is_last_try || seen.insert(Arc::as_ptr(&link.original).addr()));
            links = others;
            self.write_late(copies.into_iter().map(Link::into_copy).collect(), report).await?;
        }
        Ok(())
    }

    /// Does ahead of the closings, and on several threads, what takes most of their time. A folder's databases stay on one
    /// thread, since a snapshot may have that folder under two paths.
    async fn settle_databases(
        self: &Arc<Self>,
        closings: &[Closing],
        report: &mut impl FnMut(Notice),
    ) -> Result<()> {
        let (mut shares, mut folders) = (vec![Vec::new(); self.threads], HashMap::new());
        for closing in closings {
            let (place, reached) = match closing {
                Closing::Folder(place, _) => (place, None),
                Closing::Reached(place, name) => (place, Some(name)),
                Closing::LostEntries(..) => break,
            };
            if let Some(entered) = place.entered.get().filter(|it| it.has_databases.load(Relaxed)) {
                let next = folders.len() % self.threads;
                shares[*folders.entry(entered.identity).or_insert(next)]
                    .push((place.clone(), reached.cloned()));
            }
        }
        let start = |share: Vec<(Arc<Place>, Option<Vec<u8>>)>| {
            self.work(move |worker| {
                share
                    .iter()
                    .try_for_each(|(place, reached)| worker.settle_databases(place, reached.as_deref()))
            })
        };
        let mut outcome = Ok(());
        // After a failure too, so that no thread is at work when all is put back.
        for settling in Vec::from_iter(shares.into_iter().take(folders.len()).map(start)) {
            outcome = outcome.and(settling.await.map(|done| done.notices.into_iter().for_each(&mut *report)));
        }
        outcome
    }

    /// Restores files whose turn in the walk has passed.
    async fn write_late(
        self: &Arc<Self>,
        files: Vec<Destination>,
        report: &mut impl FnMut(Notice),
    ) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let (mut writing, _hurry) = (VecDeque::new(), self.rounds.hurry());
        let mut outcome = self.start_late(files, &mut writing, report).await;
        for batch in writing {
            outcome = outcome.and(batch.await.map(|notices| notices.into_iter().for_each(&mut *report)));
        }
        outcome
    }

    async fn start_late(
        self: &Arc<Self>,
        files: Vec<Destination>,
        writing: &mut VecDeque<Writing>,
        report: &mut impl FnMut(Notice),
    ) -> Result<()> {
        let pool = self.clone();
        let work = stream::iter(files).flat_map(move |file| {
            let pieces = pool.source.steps_of(file.entry.clone()).skip(1);
            stream::iter([Ok(Work::Late(file))]).chain(pieces.map_ok(Work::Step))
        });
        let planned = plan(Planner::new(self.root.clone(), None, Scope::new(&[], &[])), work);
        let mut fetched = self.source.fetch(self.compare(planned, false));
        while let Some((mut batch, stored)) =
            self.tools.progress.unless_interrupted(fetched.try_next()).await?
        {
            batch.notices.drain(..).for_each(&mut *report);
            let free_bytes = self.free_bytes_for(&batch).await;
            writing.push_back(self.start_writing(batch, stored, free_bytes).await?);
            if writing.len() > LATE_AT_ONCE
                && let Some(oldest) = writing.pop_front()
            {
                oldest.await?.into_iter().for_each(&mut *report);
            }
        }
        Ok(())
    }

    /// Runs a job, and reports its notices.
    async fn finish(
        self: &Arc<Self>,
        job: impl FnOnce(&mut Worker) -> Result<()> + Send + 'static,
        report: &mut impl FnMut(Notice),
    ) -> Result<Done> {
        let mut done = self.work(job).await?;
        done.notices.drain(..).for_each(report);
        Ok(done)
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
    Late(Destination),
}

fn plan(planner: Planner, work: impl Stream<Item = Result<Work>> + Send + 'static) -> Batches {
    let next = |state: Option<(Planner, BoxStream<'static, Result<Work>>)>| async {
        let Some((mut planner, mut work)) = state else { return Ok(None) };
        while let Some(next) = work.try_next().await? {
            match next {
                Work::Late(file) => planner.push_late(file),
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
