//! Sets up each pass over the source that [`passes`] asks for, and makes the record's additions from the last.

use std::{
    path::PathBuf,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use cairn_client::{
    Cluster, Totals,
    passes::{self, Attempt, Parent},
};
use cairn_content::{
    cut::{
        Days,
        signatures::{self, Signatures},
    },
    image::{Disproofs, Errand, LateCheck, Opened, Outset},
    profile::Stopwatch,
    read::{Limits, Pipes},
    report::{Counters, Observer},
    resume::Progress,
    stages::Setup,
    store::{Remote, cache::FileCache},
    thin_images::Recorded,
};
use cairn_core::{Error, Level, Result, SourceId, Timestamp, WriterId};
use cairn_format::{
    series,
    snapshot::{Details, Private, Public, seal_note},
    surroundings::Surroundings,
};
use cairn_ledger::{Figures, Profile, Snapshot};
use cairn_series::Survey;
use cairn_source::{
    trust::{Budget, SettleTime, SpotCheck, Trust},
    unchanged::Lists,
    watch,
};
use cairn_walk::Guidance;
use parking_lot::Mutex;

use crate::{
    run::{Request, sources_of_changes},
    source::KeysBefore,
    tidying::Tidying,
    time_limit::TimeLimit,
};

/// Imports have their own part of the cache, so that they neither wait for the job's next backup nor slow it down.
pub fn cached_as(source: SourceId, is_import: bool) -> SourceId {
    SourceId(source.0 ^ u64::from(is_import))
}

/// What stays the same from one pass to the next.
pub struct Reading<'a> {
    cluster: &'a Cluster,
    request: &'a Request,
    observer: Arc<dyn Observer>,
    pub stopwatch: Stopwatch<'a>,
    last_pass: Mutex<Option<LastPass>>,
    /// What the last pass learnt of the machine and of its own tree, for the snapshot's record.
    findings: Mutex<(Surroundings, Survey)>,
    pub tidying: Mutex<Option<Tidying>>,
    cache_folder: PathBuf,
    pipes: Arc<Pipes>,
    progress: Option<Arc<Progress>>,
    time_limit: &'a TimeLimit,
    /// The last pass's, with the time that its snapshot bears.
    spot_check: Mutex<(SpotCheck, Timestamp)>,
}

/// What is noted of a backup that fails. It mustn't keep the session alive, since another pass may follow.
struct LastPass {
    attempt: Weak<Attempt>,
    writer: WriterId,
    totals: Totals,
}

impl<'a> Reading<'a> {
    pub fn new(
        cluster: &'a Cluster,
        request: &'a Request,
        observer: &'a Arc<dyn Observer>,
        cache_folder: PathBuf,
        progress: Option<Arc<Progress>>,
        time_limit: &'a TimeLimit,
    ) -> Self {
        let stopwatch = Stopwatch::start(&observer.counters().gauges);
        let (observer, (last_pass, findings, pipes, spot_check)) = (observer.clone(), Default::default());
        Self {
            cluster,
            request,
            observer,
            stopwatch,
            last_pass,
            findings,
            tidying: Mutex::default(),
            cache_folder,
            pipes,
            progress,
            time_limit,
            spot_check,
        }
    }

    /// Which of the `parent`'s stamps show that a file is unchanged.
    fn trust(&self, parent: Option<&Private>) -> Result<Trust> {
        let (request, earlier) = (self.request, parent.and_then(|parent| parent.surroundings.as_ref()));
        let trust =
            Trust::new(request.trusted_devices.clone(), &earlier.map(|it| it.encode()).unwrap_or_default())
                .checking(self.spot_check.lock().0.clone())
                .settling_for(SettleTime::from_environment()?)
                .sharing_closed_folders(request.shares_closed_folders);
        Ok(request.source.inform(trust))
    }

    /// The check ends at the time that this snapshot will bear, where the next one begins. The host's clock has no say.
    fn begin_spot_check(&self, attempt: &Attempt, totals: Option<series::Totals>) {
        let Request { reread, ref job, ref source, .. } = *self.request;
        let now = attempt.session.lease().opened().time;
        let has_checks = !job.is_import && !reread && source.can_be_read_again();
        let parent = attempt.session.parent().map(|parent| &parent.snapshot).filter(|_| has_checks);
        let check = |parent: &Snapshot| {
            if self.request.checks_all {
                return SpotCheck::between(Timestamp(0), now);
            }
            let time = parent.record.time;
            let mut position = parent.public().checked_until.or(self.time_limit.position_of(time));
            if let Some(images) = source.as_images() {
                // Under this name it is erased with the file cache.
                let note = self.cache_folder.join(format!("trees-{}.late", self.request.series.source));
                (*images.late_check.lock(), position) = LateCheck::open(note, time, position);
            }
            let (observer, began) = (self.observer.clone(), Instant::now());
            let progress = Box::new(move || {
                let Counters { files, bytes, .. } = observer.counters();
                (began.elapsed(), series::Totals { files: files.load(Relaxed), bytes: bytes.load(Relaxed) })
            });
            let speed = self.time_limit.speed();
            let budget = |time| Budget { time, speed, totals: totals.unwrap_or_default(), progress };
            SpotCheck::within(self.time_limit.budget().map(budget), position.unwrap_or(time), now)
        };
        *self.spot_check.lock() = (parent.map(check).unwrap_or_default(), now);
    }

    pub fn note_commit(&self) {
        let (check, time) = &*self.spot_check.lock();
        self.time_limit.note_commit(check, *time);
        if let Some(images) = self.request.source.as_images() {
            images.late_check.lock().close(*time);
            if !self.request.dry_run {
                images.disproofs.lock().note_commit();
            }
        }
    }

    /// The parent, if the pass may build on it. The source is told what its record says of images.
    fn take_parent(&self, attempt: &Attempt, record: Option<&(Details, Private)>) -> Option<Parent> {
        let Request { reread, ref source, .. } = *self.request;
        let pinned = attempt.session.parent().map(|parent| &parent.snapshot);
        if let Some((files, (_, private))) = source.as_files().zip(record) {
            *files.thin_images.lock() =
                Recorded { images: private.thin_images.clone(), may_lack_some: !private.has_all_thin_images };
            let earlier = private.surroundings.as_ref();
            *files.keys_before.lock() = Some(KeysBefore {
                has_no_credentials: earlier.is_some_and(|it| it.has_no_credentials),
                gaps: earlier.and_then(|it| Some(it.coverage.as_ref()?.gaps.iter().cloned().collect())),
            });
        }
        // Only images can build on layers, and they can build on nothing else.
        let has_images = record.is_some_and(|(_, private)| !private.disks.is_empty());
        if let Some(images) = source.as_images() {
            let is_same_series =
                pinned.is_some_and(|parent| parent.record.source == self.request.series.source);
            // Under this name it is erased with the file cache.
            let note = self.cache_folder.join(format!("trees-{}.missed", self.request.series.source));
            let is_read_only = self.request.dry_run && images.disks.errand() != Errand::Check;
            *images.disproofs.lock() = Disproofs::open(note, is_read_only).into();
            *images.outset.lock() = Outset {
                parent: record.cloned(),
                is_same_series,
                is_forced: reread,
                level: self.request.series.level,
                spot_check: self.spot_check.lock().0.clone(),
            };
        }
        attempt.parent().filter(|_| !reread && has_images == source.as_images().is_some())
    }

    fn days(&self, parent: Option<&Snapshot>) -> Days {
        let day = |time: Timestamp| (time.0 / 86_400_000) as u32;
        let today = day(self.cluster.env.wall_clock());
        // Imports are made one after another, however far apart their dates lie.
        let follows_import =
            self.request.job.is_import && parent.is_some_and(|parent| parent.record.is_import());
        let taken = parent.map_or(0, |parent| day(parent.record.time));
        Days { today, of_parent: if follows_import { today } else { taken } }
    }

    /// `false` until a pass has begun.
    pub fn follow_pass(&self) -> bool {
        let Some(pass) = &mut *self.last_pass.lock() else { return false };
        pass.totals = pass.attempt.upgrade().map_or(pass.totals, |attempt| attempt.session.totals());
        true
    }

    pub async fn note_failed_run(&self, error: &Error) {
        let (writer, totals) = self.last_pass.lock().take().map(|pass| (pass.writer, pass.totals)).unzip();
        let Some(figures) = passes::Source::figures(self, totals.unwrap_or_default()) else { return };
        let figures = Figures { cause: Some(passes::cause_of(error)), ..figures };
        passes::note_figures(&self.cluster.ledger, self.request.series.source, writer, figures).await;
    }
}

impl passes::Source for Reading<'_> {
    fn can_be_read_again(&self) -> bool {
        self.request.source.can_be_read_again()
    }

    async fn await_turn(&self) {
        if let Some(images) = self.request.source.as_images() {
            images.disks.await_turn().await;
        }
    }

    fn cached_trees(&self) -> Option<passes::CachedTrees> {
        let (folder, source) =
            (self.cache_folder.clone(), cached_as(self.request.series.source, self.request.job.is_import));
        let cache = std::sync::LazyLock::new(move || FileCache::of(&folder, source).ok());
        Some(Arc::new(move |tree| cache.as_ref()?.get(tree)))
    }

    fn interruption(&self) -> Error {
        self.observer.interruption()
    }

    fn figures(&self, totals: Totals) -> Option<Figures> {
        let (request, counters) = (self.request, self.observer.counters());
        let paced = request.limit_bytes_per_second.map_or(0, |limit| totals.bytes_sent * 1000 / limit.max(1));
        let mut read = *counters.gauges.read.lock();
        if request.reread {
            read.forced = std::mem::take(&mut read.new);
        }
        let (spent, bytes_read) =
            (self.stopwatch.spent(Duration::from_millis(paced)), counters.bytes_read.load(Relaxed));
        let lines = Vec::from_iter(request.source.volume_reports().iter().map(ToString::to_string));
        let changes = (!lines.is_empty() && request.series.level >= Level::EIGHTH)
            .then(|| seal_note(&request.keys, self.cluster.env.random(), &lines.join("\n")));
        // An import is no run of its job.
        (!request.job.is_import).then(|| Figures {
            millis: self.stopwatch.began.elapsed().as_millis() as u64,
            bytes: counters.bytes.load(Relaxed),
            bytes_uploaded: totals.uploaded.sum(),
            cause: None,
            is_sequel: false,
            profile: Some(Box::new(Profile { spent, bytes_read, read, changes })),
        })
    }

    async fn additions(&self, attempt: &Attempt, details: &Details) -> Result<(Public, Private)> {
        let Request { keys, ref job, ref series, .. } = *self.request;
        let (opened, flaws) = (attempt.session.lease().opened(), self.observer.first_flaws());
        let (surroundings, mut survey) = std::mem::take(&mut *self.findings.lock());
        if survey.has_declined(opened.time) {
            survey.listed = series.backups(&self.cluster.ledger).await?;
        }
        let found = (&survey, surroundings);
        let (mut public, mut private) =
            job.additions(&keys, series, (opened.writer, opened.time), details, found, flaws);
        self.observer.losses(&private.contents.losses);
        if let Some(images) = self.request.source.as_images() {
            let parent = attempt.session.parent().map(|parent| &parent.snapshot);
            let opened = Opened { writer: opened.writer, time: opened.time, parent };
            images
                .describe(
                    (&self.cluster.ledger, &keys),
                    (series.source, series.level),
                    opened,
                    (&mut public, &mut private),
                )
                .await?;
        }
        let recorded = self.request.source.as_files().map(|files| files.thin_images.lock().clone());
        let has_all_thin_images = recorded.as_ref().is_some_and(|it| !it.may_lack_some);
        let thin_images = recorded.unwrap_or_default().images;
        let checked_until =
            self.spot_check.lock().0.position_if_behind().filter(|_| series.level >= Level::SEVENTH);
        let public = Public { checked_until, ..public };
        Ok((public, Private { thin_images, has_all_thin_images, ..private }))
    }

    async fn read(&self, attempt: &Arc<Attempt>) -> Result<Details> {
        let Request { keys, dry_run, reread, base_cache_bytes, read_bytes_per_second, .. } = *self.request;
        let (writer, totals) = (attempt.session.lease().writer(), Totals::default());
        *self.last_pass.lock() = Some(LastPass { attempt: Arc::downgrade(attempt), writer, totals });
        let remote = Arc::new(Remote::new(attempt.clone(), self.observer.clone()));
        let pinned = attempt.session.parent().map(|parent| &parent.snapshot);
        let record = pinned.and_then(|parent| parent.record.open_all(&keys).ok());
        let record = record.map(|(details, private)| (details, private.unwrap_or_default()));
        let parents_totals =
            record.as_ref().map(|(it, _)| series::Totals { files: it.files, bytes: it.bytes });
        self.begin_spot_check(attempt, parents_totals);
        let parent = self.take_parent(attempt, record.as_ref());
        let map = self.cluster.ledger.map().await?;
        self.cluster.env.step("backup.pass_begins").await;
        let chunk_bytes = map.settings.chunk_bytes;
        let (source, observer, destination) =
            (self.request.source.clone(), self.observer.clone(), remote.clone());
        let (folder, source_id, cores) = (
            self.cache_folder.clone(),
            cached_as(self.request.series.source, self.request.job.is_import),
            self.cluster.env.cores(),
        );
        let (pipes, progress) = (self.pipes.clone(), self.progress.clone());
        let mut survey = self.request.series.survey(&keys, &self.request.job, source.layout(), pinned);
        let (trust, days) = (self.trust(record.map(|(_, private)| private).as_ref())?, self.days(pinned));
        if self.request.checks_all && !trust.has_parents_privileges() {
            // This pass would compare nothing, while the job's own backups go on skipping files.
            self.observer.counters().failed_checks.fetch_add(1, Relaxed);
        }
        if let Some(files) = source.as_files() {
            *files.guidance.lock() = Some(Guidance {
                sources: sources_of_changes(&self.request.cache_dir)?,
                backup: writer.0,
                parent_backup: pinned.map_or(0, |parent| parent.record.writer.0),
                parent_files: parents_totals.map(|totals| totals.files),
                is_dry_run: dry_run,
            });
        }
        let is_import = self.request.job.is_import;
        let has_patches = base_cache_bytes != Some(0) && source.as_images().is_none();
        let parent_source = pinned.map(|parent| cached_as(parent.record.source, parent.record.is_import()));
        let follows_erasure = pinned.is_some_and(|parent| parent.record.revision().is_some());
        // Counting the totals brings the parent's listings into the cache, even if nothing is taken from them.
        let must_clean = reread || (parent.is_some() && (follows_erasure || days.is_cleaning_due()));
        let pass = move || -> Result<_> {
            let _reading = observer.counters().gauges.for_source.join();
            let cache = FileCache::of(&folder, source_id).ok();
            let options = signatures::Options {
                cache_folder: &folder,
                source: source_id,
                parent_source,
                limit_bytes: base_cache_bytes,
                chunk_bytes,
                is_read_only: dry_run,
            };
            let signatures = has_patches.then(|| Signatures::open(&keys, options)).and_then(|opened| {
                opened.inspect_err(|error| tracing::debug!(%error, "no patches are made")).ok()
            });
            if base_cache_bytes == Some(0) && !dry_run {
                signatures::erase(&folder).ok();
            }
            let mut setup = Setup::new(keys, chunk_bytes, &*observer);
            (setup.destination, setup.parent, setup.cache) =
                (Some(&*destination as _), parent, cache.as_ref());
            (setup.trust, setup.pipes) = (trust, pipes);
            // This takes up what an earlier pass of this run had read.
            setup.progress = progress.as_deref().inspect(|progress| progress.save());
            setup.limits = Limits { cores, bytes_per_second: read_bytes_per_second };
            (setup.signatures, setup.days) = (signatures.as_ref(), days);
            let lists = setup.lists.insert(Lists::new(&folder, watch::socket(), source_id, dry_run));
            if must_clean {
                lists.remove_abandoned();
            }
            let root = setup.run(|stages| source.read(stages, Some(&folder), cores, &mut survey))?;
            // A late spot check compacts the cache in place of its backup, since no snapshot waits for it.
            let is_bulky =
                source.as_images().is_some_and(|it| it.reports().iter().all(|disk| !disk.has_late_check))
                    && cache.as_ref().is_some_and(FileCache::has_grown_by_a_quarter);
            let is_late_check = source.as_images().is_some_and(|it| it.disks.errand() == Errand::Check);
            let kept =
                if is_late_check { parent.map(|parent| parent.root) } else { (!dry_run).then_some(root) };
            let surroundings = source.complete(setup.trust.record(), is_import);
            drop(setup);
            let tidying =
                cache.zip(kept).map(|(cache, root)| Tidying::of(cache, root, must_clean || is_bulky));
            Ok((root, surroundings, survey, tidying))
        };
        let (root, surroundings, survey, tidying) = tokio::select! {
            read = self.cluster.env.blocking(pass) => read?,
            error = self.request.source.stall(&self.cluster.env, self.observer.counters()) => return Err(error),
        };
        *self.findings.lock() = (surroundings, survey);
        *self.tidying.lock() = tidying;
        remote.store_last_batch().await?;
        if let Some(images) = self.request.source.as_images() {
            attempt.session.flush().await?;
            images.disks.note_stored();
        }
        let Counters { files, bytes, flawed_files, .. } = self.observer.counters();
        Ok(Details {
            root,
            paths: self.request.job.paths.clone(),
            tags: self.request.job.all_tags(),
            files: files.load(Relaxed),
            bytes: bytes.load(Relaxed),
            flawed_files: flawed_files.load(Relaxed),
        })
    }
}
