//! Backing up: [`backup`] gives files to the loop in [`passes`], which commits the snapshot.
//!
//! A pass has [`stages`]. The [`walk`] finds what has changed since the parent snapshot, and builds the new tree. It
//! asks [`read`] for each changed file, which gives the bytes to [`cut`], which gives chunks to the [`store`]. Each
//! knows only those after it in this list, and all tell the [`report`] how they fare.

mod access;
mod coverage;
mod cut;
mod folder;
mod mount_points;
mod profile;
mod read;
mod report;
mod resume;
pub mod series;
mod similar_names;
mod stages;
mod store;
#[cfg(test)]
mod tests;
mod walk;

use std::{
    collections::BTreeSet,
    fs::Metadata,
    io::Read,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileTypeExt, MetadataExt},
    },
    path::{Component, Path, PathBuf},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

pub use cairn_client::passes::Summary;
use cairn_client::{
    Cluster, Options, Totals,
    passes::{self, Attempt},
};
use cairn_core::{Error, Result, SourceId, WriterId, ensure};
use cairn_env::{Env, OsDisk, limits};
use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    snapshot::{Details, Private, Public},
    surroundings::{Link, Surroundings, View},
};
use cairn_ledger::{Figures, Profile};
pub use cairn_source::{
    filter::Filter, guarded, patterns::Patterns, selection::names_a_descriptor, stand_ins::StandIns,
};
use cairn_source::{
    mounts::{self, Mounts, Role, Table},
    selection::Selection,
    trust::{SettleTime, Trust},
    unchanged::Lists,
    watch,
};
use parking_lot::Mutex;

pub use self::report::{Counters, Flaw, LeftOut, Observer, Shortage};
pub use self::walk::Streams;
use self::{
    coverage::Met,
    cut::{
        Days,
        signatures::{self, Signatures},
    },
    mount_points::Ways,
    profile::Stopwatch,
    read::{Limits, Pipes},
    resume::Progress,
    stages::{Setup, Stages},
    store::{
        Remote,
        cache::{self, FileCache},
    },
    walk::Scope,
};
use crate::series::{Job, Layout, Series, Survey};

/// Every node keeps a snapshot's record in memory. Any further views are restored as copies.
const MOST_VIEWS_BYTES: usize = 512 << 10;
/// More than a walk's threads, their deputies and their helpers take.
const MOST_TASKS: u64 = 128;

/// What to back up.
pub struct Source {
    paths: Vec<PathBuf>,
    kind: SourceKind,
}

enum SourceKind {
    Files(Box<Files>),
    Stream(Mutex<Streams>),
}

struct Files {
    selection: Selection,
    filter: Filter,
    stand_ins: StandIns,
    mounts: Arc<Mounts>,
    ways: Ways,
    met: Met,
    /// The local mounts that had nothing to save when the backup began. Once one has gone, that can't be told.
    bare_mounts: BTreeSet<PathBuf>,
}

impl Files {
    fn layout(&self, table: &Table) -> Layout {
        Layout {
            exact: self.filter.exact.clone(),
            met: self.met.mount_points().collect(),
            ..self.ways.layout(table, &self.selection, &self.stand_ins)
        }
    }

    /// Whether the paths and the options let the walk into this mount.
    fn leads_into(&self, point: &Path) -> bool {
        let is_excluded = |folder: &Path| {
            self.filter.patterns.as_ref().zip(folder.parent().zip(folder.file_name())).is_some_and(
                |(patterns, (above, name))| {
                    let above = patterns.reach(above.iter().skip(1).map(OsStrExt::as_bytes));
                    patterns.rules(&above, name.as_bytes()).exclude(true)
                },
            )
        };
        self.ways.paths().any(|path| {
            let mut way = point.ancestors().take_while(|above| *above != path);
            path.starts_with(point)
                || point.starts_with(path) && !self.filter.one_file_system && !way.any(is_excluded)
        })
    }

    fn find_bare_mounts(&self) -> BTreeSet<PathBuf> {
        let named = BTreeSet::from_iter(self.ways.paths().map(PathBuf::as_path));
        let is_bare = |point: &Path| {
            let holds_named = named.range(point..).next().is_some_and(|path| path.starts_with(point));
            let nearest = point.ancestors().find(|above| named.contains(above));
            !holds_named
                && !self.mounts.is_on_a_server(point)
                && !self.stand_ins.is_foreign(point)
                && nearest.is_some_and(|named| {
                    !self.filter.one_file_system
                        && !self.filter.excludes_folder(named, point)
                        && self.filter.finds_nothing_in(named, point)
                })
        };
        let rows = self.mounts.table().visible().filter(|row| row.role() == Role::Data);
        rows.map(|row| &row.point).filter(|point| is_bare(point)).cloned().collect()
    }

    /// Takes in what has come and gone while the walk ran. Unless the tree `held_still`, a file may have moved to a bare mount.
    fn look_back(&self, survey: &mut Survey, held_still: bool, report: &report::Report) {
        let (table, away) = (Table::read(), self.met.take_away());
        survey.look_again(
            &self.layout(&table),
            |point| table.is_automounted(point),
            |point| self.leads_into(point) && !(held_still && self.bare_mounts.contains(point)),
            &away,
        );
        let flaws = report.observer.first_flaws();
        for path in BTreeSet::from_iter(
            self.stand_ins
                .removed(&self.mounts)
                .chain(self.ways.unmounted_stand_ins(&table, &away).filter(|path| self.leads_into(path))),
        ) {
            if !flaws.iter().any(|flaw| flaw.path == path.as_os_str().as_bytes()) {
                report.flaw(
                    path,
                    std::io::Error::other("the snapshot that it is read from was removed or unmounted")
                        .into(),
                );
            }
        }
    }

    fn scope(&self, own_cache: Option<(u64, u64)>) -> Scope<'_> {
        Scope {
            selection: &self.selection,
            filter: &self.filter,
            mounts: &self.mounts,
            met: &self.met,
            own_cache,
        }
    }
}

impl Source {
    pub fn files(paths: &[PathBuf], filter: Filter) -> Result<Self> {
        Self::files_from(StandIns::default(), paths, filter)
    }

    pub fn files_from(stand_ins: StandIns, paths: &[PathBuf], filter: Filter) -> Result<Self> {
        Self::files_among(Mounts::read(mounts::PATIENCE), stand_ins, paths, filter)
    }

    fn files_among(
        mounts: Mounts,
        stand_ins: StandIns,
        paths: &[PathBuf],
        mut filter: Filter,
    ) -> Result<Self> {
        let (selection, paths) = Selection::of(paths, &stand_ins, &mut filter, &mounts)?;
        if let Some(patterns) = &mut filter.patterns {
            for (named, real) in &selection.links {
                let [named, real] = [named, real].map(|path| path.iter().skip(1).map(OsStrExt::as_bytes));
                patterns.add_link(named, real);
            }
        }
        let ways = Ways::of(&mounts, &selection, &paths, &stand_ins);
        let (met, bare_mounts) = Default::default();
        let mut files = Files { selection, filter, stand_ins, mounts: mounts.into(), ways, met, bare_mounts };
        files.bare_mounts = files.find_bare_mounts();
        Ok(Self { kind: SourceKind::Files(files.into()), paths })
    }

    /// A file at `path`, counted from `/`, with what `stream` gives. If that fails, no snapshot is saved.
    pub fn stream(path: &Path, stream: Box<dyn Read + Send>) -> Result<Self> {
        Self::streams(path, Streams::One(stream))
    }

    /// The same, or a folder of such files.
    pub fn streams(path: &Path, streams: Streams) -> Result<Self> {
        let absolute: PathBuf = Path::new("/").join(path).components().collect();
        let is_plain = |part| matches!(part, Component::Normal(_));
        ensure!(
            absolute.file_name().is_some() && absolute.components().skip(1).all(is_plain),
            Invalid,
            "{path:?} can't name a file in a snapshot; use a name such as dump.sql"
        );
        Ok(Self { paths: vec![absolute], kind: SourceKind::Stream(Mutex::new(streams)) })
    }

    /// Absolute, and sorted.
    pub fn paths(&self) -> Vec<Vec<u8>> {
        self.paths.iter().map(|path| path.as_os_str().as_bytes().to_vec()).collect()
    }

    fn layout(&self) -> Layout {
        if let SourceKind::Files(files) = &self.kind {
            files.layout(files.mounts.table())
        } else {
            Layout::default()
        }
    }

    fn roles(&self) -> Vec<(PathBuf, Role)> {
        let SourceKind::Files(files) = &self.kind else { return Vec::new() };
        let mut roles = files.mounts.roles(&self.paths);
        // A foreign folder has other content than a view of the folder that it stands for.
        let is_live = |path: &Path| !files.stand_ins.is_foreign(path);
        roles.retain(|(point, role)| {
            is_live(point) && !matches!(role, Role::View(origin) if !is_live(origin))
        });
        roles
    }

    /// Adds what the walk has covered. An import can't know what the program before it left out.
    fn complete(&self, found: Surroundings, is_import: bool) -> Surroundings {
        let SourceKind::Files(files) = &self.kind else { return found };
        let bytes = |path: &Path| path.as_os_str().as_bytes().to_vec();
        let links =
            files.selection.links.iter().map(|(named, real)| Link { named: bytes(named), real: bytes(real) });
        Surroundings {
            views: self.views(),
            omissions: files.filter.record().filter(|_| !is_import),
            coverage: files.met.coverage().filter(|_| !is_import),
            links: links.collect(),
            ..found
        }
    }

    fn views(&self) -> Vec<View> {
        let views = self.roles().into_iter().filter_map(|(point, role)| {
            let Role::View(origin) = role else { return None };
            let [path, origin] = [point, origin].map(|path| path.as_os_str().as_bytes().to_vec());
            Some(View { path, origin })
        });
        let mut bytes = 0;
        let fits = |view: &View| {
            bytes += view.path.len() + view.origin.len();
            bytes <= MOST_VIEWS_BYTES
        };
        views.take_while(fits).collect()
    }

    /// Whether a named path is a pipe or a socket, which may bring anything.
    pub fn has_pipe(&self) -> bool {
        let SourceKind::Files(files) = &self.kind else { return false };
        let local = || self.paths.iter().filter(|path| !files.mounts.is_on_a_server(path));
        let is_pipe = |found: Metadata| found.file_type().is_fifo() || found.file_type().is_socket();
        files.mounts.ensure_all_answer(local()).is_ok()
            && local().any(|path| path.metadata().is_ok_and(is_pipe))
    }

    /// The device of the file system that holds `path`. It fails rather than wait long for a server.
    pub fn device_of(&self, path: &Path) -> std::io::Result<u64> {
        match &self.kind {
            SourceKind::Files(files) => files.mounts.device_of(path),
            SourceKind::Stream(_) => Ok(0),
        }
    }

    /// Adds up the files' sizes without reading them. A stream has no size yet.
    pub fn measure_bytes(&self) -> Option<u64> {
        let SourceKind::Files(files) = &self.kind else { return None };
        let counters = Counters::default();
        let setup = Setup::new(HostKeys::new(Key([0; 32]), Key([0; 32])), 1 << 16, &counters);
        setup
            .run(|stages| walk::walk(stages, &files.scope(None), 2, &mut Survey::default(), |_, _| {}))
            .ok()?;
        Some(counters.bytes.load(Relaxed))
    }

    /// Returns if a pass is stuck in a mount that has fallen silent.
    async fn stall(&self, env: &Env, counters: &Counters) -> Error {
        match &self.kind {
            SourceKind::Files(files) => {
                let progress =
                    || [&counters.files, &counters.bytes_read].map(|counter| counter.load(Relaxed));
                files.mounts.stall(env, |point| files.leads_into(point), progress).await
            }
            _ => std::future::pending().await,
        }
    }

    /// Returns the snapshot's root.
    fn read(
        &self,
        stages: &Stages,
        cache_folder: Option<&Path>,
        cores: usize,
        survey: &mut Survey,
    ) -> Result<ChunkRef> {
        match &self.kind {
            SourceKind::Files(files) => {
                files.mounts.look_again(|_| false);
                // What an earlier pass has missed, this one may find.
                files.met.take_away();
                if files.mounts.has_servers() && limits::Limits::read(MOST_TASKS).spare_threads < MOST_TASKS {
                    files.mounts.ask_ahead(|point| files.leads_into(point));
                }
                let own_cache =
                    cache_folder.and_then(|folder| folder.metadata().ok()).map(|own| (own.dev(), own.ino()));
                let look_back =
                    |survey: &mut Survey, held_still| files.look_back(survey, held_still, stages.report);
                walk::walk(stages, &files.scope(own_cache), cores, survey, look_back)
            }
            SourceKind::Stream(stream) => {
                walk::save_streams(stages, &self.paths[0], &mut stream.lock(), survey)
            }
        }
    }
}

pub struct Request {
    pub source: Arc<Source>,
    pub keys: HostKeys,
    pub job: Job,
    pub series: Series,
    pub cache_dir: PathBuf,
    /// The most that the signatures of large files may take there. `None` is a share of the free space.
    pub base_cache_bytes: Option<u64>,
    pub checkpoint_interval: Duration,
    pub limit_bytes_per_second: Option<u64>,
    /// Counts all that is read of the source, whether it is cached or not.
    pub read_bytes_per_second: Option<u64>,
    /// Reads the source and asks the index, but writes nothing to the cluster.
    pub dry_run: bool,
    /// See [`Options::verify_reuse`].
    pub verify_reuse: bool,
    /// Reads every file, whatever its timestamps say, and keeps nothing of earlier snapshots in the cache.
    pub reread: bool,
    /// The devices of file systems whose timestamps the user vouches for.
    pub trusted_devices: Vec<u64>,
    /// See [`Trust::sharing_closed_folders`].
    pub shares_closed_folders: bool,
}

/// `interrupt` ends the backup early, with a checkpoint. From then on `observer` must say so too.
pub async fn backup(
    cluster: &Cluster,
    request: &Request,
    observer: Arc<dyn Observer>,
    interrupt: impl Future<Output = ()>,
) -> Result<Summary> {
    let intent = request.job.intent(&request.keys, &request.series)?;
    let cache_folder = cache::folder_in(&request.cache_dir);
    if request.reread
        && !request.dry_run
        && let Err(error) = cache::erase(&cache_folder).and(signatures::erase(&cache_folder))
    {
        tracing::warn!(%error, folder = ?cache_folder, "the cache may still hold deleted files; remove it");
    }
    let cache_disk = OsDisk::at(&cache_folder)
        .inspect_err(|error| tracing::warn!(%error, folder = ?cache_folder, "going on without a cache"))
        .ok();
    let progress = (!request.dry_run && matches!(request.source.kind, SourceKind::Files(_))).then(|| {
        Arc::new(Progress::new(
            &cache_folder,
            cached_as(request.series.source, request.job.is_import),
            &request.keys,
        ))
    });
    let options = Options {
        receipts: progress
            .clone()
            .map(|progress| Arc::new(move |copies: &[_]| progress.add_receipts(copies)) as _),
        checkpoint_interval: request.checkpoint_interval,
        limit_bytes_per_second: request.limit_bytes_per_second,
        cache: cache_disk.map(|disk| disk as _),
        dry_run: request.dry_run,
        verify_reuse: request.verify_reuse,
        intent,
        ..Options::new(request.series.source)
    };
    let reading = Reading {
        cluster,
        request,
        observer: observer.clone(),
        stopwatch: Stopwatch::start(&observer.counters().gauges),
        last_pass: Mutex::default(),
        surroundings: Mutex::default(),
        survey: Mutex::default(),
        cache_folder,
        pipes: Arc::default(),
        progress,
    };
    let queue = cluster.queued_behind.subscribe();
    let is_queued = || !reading.follow_pass() && queue.has_changed().unwrap_or(false);
    let summary = tokio::select! {
        summary = passes::back_up(cluster, request.keys, options, &reading, interrupt) => summary,
        never = reading.stopwatch.run(is_queued) => match never {},
    };
    if let (Err(error), false) = (&summary, request.dry_run) {
        reading.note_failed_run(error).await;
    }
    reading.progress.inspect(|progress| if summary.is_ok() { progress.discard() } else { progress.save() });
    summary
}

/// Imports have their own part of the cache, so that they neither wait for the job's next backup nor slow it down.
fn cached_as(source: SourceId, is_import: bool) -> SourceId {
    SourceId(source.0 ^ u64::from(is_import))
}

/// What stays the same from one pass to the next.
struct Reading<'a> {
    cluster: &'a Cluster,
    request: &'a Request,
    observer: Arc<dyn Observer>,
    stopwatch: Stopwatch<'a>,
    last_pass: Mutex<Option<LastPass>>,
    /// What the last pass learnt of the machine.
    surroundings: Mutex<Surroundings>,
    /// And of its own tree.
    survey: Mutex<Survey>,
    cache_folder: PathBuf,
    pipes: Arc<Pipes>,
    progress: Option<Arc<Progress>>,
}

/// What is noted of a backup that fails. It mustn't keep the session alive, since another pass may follow.
struct LastPass {
    attempt: Weak<Attempt>,
    writer: WriterId,
    totals: Totals,
}

impl Reading<'_> {
    /// `false` until a pass has begun.
    fn follow_pass(&self) -> bool {
        let Some(pass) = &mut *self.last_pass.lock() else { return false };
        pass.totals = pass.attempt.upgrade().map_or(pass.totals, |attempt| attempt.session.totals());
        true
    }

    async fn note_failed_run(&self, error: &Error) {
        let (writer, totals) = self.last_pass.lock().take().map(|pass| (pass.writer, pass.totals)).unzip();
        let Some(figures) = passes::Source::figures(self, totals.unwrap_or_default()) else { return };
        let figures = Figures { cause: Some(passes::cause_of(error)), ..figures };
        passes::note_figures(&self.cluster.ledger, self.request.series.source, writer, figures).await;
    }
}

impl passes::Source for Reading<'_> {
    fn can_be_read_again(&self) -> bool {
        !matches!(self.request.source.kind, SourceKind::Stream(_))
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
        // An import is no run of its job.
        (!request.job.is_import).then(|| Figures {
            millis: self.stopwatch.began.elapsed().as_millis() as u64,
            bytes: counters.bytes.load(Relaxed),
            bytes_uploaded: totals.uploaded.sum(),
            cause: None,
            profile: Some(Box::new(Profile { spent, bytes_read, read })),
        })
    }

    async fn additions(&self, attempt: &Attempt, details: &Details) -> Result<(Public, Private)> {
        let Request { keys, ref job, ref series, .. } = *self.request;
        let (opened, flaws) = (attempt.session.lease().opened(), self.observer.first_flaws());
        let mut survey = std::mem::take(&mut *self.survey.lock());
        if survey.has_declined(opened.time) {
            survey.listed = series.backups(&self.cluster.ledger).await?;
        }
        let found = (&survey, self.surroundings.lock().clone());
        let (public, private) =
            job.additions(&keys, series, (opened.writer, opened.time), details, found, flaws);
        self.observer.losses(&private.contents.losses);
        Ok((public, private))
    }

    async fn read(&self, attempt: &Arc<Attempt>) -> Result<Details> {
        let Request { keys, dry_run, reread, base_cache_bytes, read_bytes_per_second, .. } = *self.request;
        let (writer, totals) = (attempt.session.lease().writer(), Totals::default());
        *self.last_pass.lock() = Some(LastPass { attempt: Arc::downgrade(attempt), writer, totals });
        let remote = Arc::new(Remote::new(attempt.clone(), self.observer.clone()));
        let parent = attempt.parent().filter(|_| !reread);
        let map = self.cluster.ledger.map().await?;
        self.cluster.env.step("backup.pass_begins").await;
        let (chunk_bytes, level) = (map.settings.chunk_bytes, map.client_level);
        let (source, observer, destination) =
            (self.request.source.clone(), self.observer.clone(), remote.clone());
        let (folder, source_id, cores) = (
            self.cache_folder.clone(),
            cached_as(self.request.series.source, self.request.job.is_import),
            self.cluster.env.cores(),
        );
        let taken = attempt.session.parent().map_or(0, |parent| parent.snapshot.record.time.0);
        let earlier =
            attempt.session.parent().and_then(|parent| parent.snapshot.record.open_all(&keys).ok()?.1);
        let uptime = earlier.and_then(|it| it.surroundings).map(|it| it.encode()).unwrap_or_default();
        let mut trust = Trust::new(self.request.trusted_devices.clone(), &uptime)
            .at_level(level)
            .settling_for(SettleTime::from_environment()?)
            .sharing_closed_folders(self.request.shares_closed_folders);
        if let SourceKind::Files(files) = &source.kind {
            trust = trust.reading(&files.stand_ins);
        }
        let (pipes, progress) = (self.pipes.clone(), self.progress.clone());
        let pinned = attempt.session.parent().map(|parent| &parent.snapshot);
        let mut survey = self.request.series.survey(&keys, &self.request.job, source.layout(), pinned);
        let day = |milliseconds: u64| (milliseconds / 86_400_000) as u32;
        let today = day(self.cluster.env.wall_clock().0);
        // Imports are made one after another, however far apart their dates lie.
        let follows_import =
            self.request.job.is_import && pinned.is_some_and(|parent| parent.record.is_import());
        let days = Days { today, of_parent: if follows_import { today } else { day(taken) } };
        let is_import = self.request.job.is_import;
        let has_patches = base_cache_bytes != Some(0);
        let parent_source = pinned.map(|parent| cached_as(parent.record.source, parent.record.is_import()));
        // Counting the totals brings the parent's listings into the cache, even if nothing is taken from them.
        let must_clean = reread || (parent.is_some() && days.is_cleaning_due());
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
            (setup.level, setup.limits) = (level, Limits { cores, bytes_per_second: read_bytes_per_second });
            (setup.signatures, setup.days) = (signatures.as_ref(), days);
            let lists = setup.lists.insert(Lists::new(&folder, watch::socket(), source_id, dry_run));
            if must_clean {
                lists.remove_abandoned();
            }
            let root = setup.run(|stages| source.read(stages, Some(&folder), cores, &mut survey))?;
            if let Some(Err(error)) =
                cache.as_ref().filter(|_| !dry_run).map(|cache| cache.tidy(root, must_clean))
            {
                tracing::debug!(%error, "the file cache wasn't compacted");
            }
            Ok((root, source.complete(setup.trust.record(), is_import), survey))
        };
        let (root, surroundings, survey) = tokio::select! {
            read = self.cluster.env.blocking(pass) => read?,
            error = self.request.source.stall(&self.cluster.env, self.observer.counters()) => return Err(error),
        };
        (*self.surroundings.lock(), *self.survey.lock()) = (surroundings, survey);
        remote.store_last_batch().await?;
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
