//! One backup, from its request to its snapshot.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cairn_changes::Sources;
use cairn_client::{
    Cluster, Options,
    passes::{self, Summary},
};
use cairn_content::{report::Observer, resume::Progress, store::cache};
use cairn_core::Result;
use cairn_env::OsDisk;
use cairn_format::keys::HostKeys;
use cairn_series::{Job, Series};
use cairn_source::trust::SettleTime;

use crate::{
    erased,
    pass::{Reading, cached_as},
    source::Source,
    tidying::Tidying,
    time_limit::TimeLimit,
};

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
    /// How long the backup may take by its job's hours. Its spot check keeps within that.
    pub time_left: Option<Duration>,
    /// It was asked to take the time that it needs, so earlier stops don't curb its spot check either.
    pub ignores_hours: bool,
    /// Reads the source and asks the index, but writes nothing to the cluster.
    pub dry_run: bool,
    /// See [`Options::verify_reuse`].
    pub verify_reuse: bool,
    /// Reads every file, whatever its timestamps say, and keeps nothing of earlier snapshots in the cache.
    pub reread: bool,
    /// Its spot check covers everything, however long that takes.
    pub checks_all: bool,
    /// The devices of file systems whose timestamps the user vouches for.
    pub trusted_devices: Vec<u64>,
    /// See [`cairn_source::trust::Trust::sharing_closed_folders`].
    pub shares_closed_folders: bool,
}

/// What tells the backups with this cache which inodes have changed.
pub fn sources_of_changes(cache_dir: &Path) -> Result<Sources> {
    Ok(Sources::new(&cache::folder_in(cache_dir).join("changes"), SettleTime::from_environment()?.0))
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
        && let Err(error) = erased::clear_cache(&cache_folder)
    {
        tracing::warn!(%error, folder = ?cache_folder, "the cache may still hold deleted files; remove it");
    }
    let cache_disk = OsDisk::at(&cache_folder)
        .inspect_err(|error| tracing::warn!(%error, folder = ?cache_folder, "going on without a cache"))
        .ok();
    let progress = (!request.dry_run && request.source.as_files().is_some()).then(|| {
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
    let cached_as = cached_as(request.series.source, request.job.is_import);
    let time_limit = TimeLimit::open(&cache_folder, cached_as, request.time_left, request.dry_run)
        .ignoring_stops(request.ignores_hours);
    let reading =
        Reading::new(cluster, request, &observer, cache_folder.clone(), progress.clone(), &time_limit);
    let erasures = (!request.dry_run).then(|| erased::list(cluster));
    let queue = cluster.queued_behind.subscribe();
    let is_queued = || !reading.follow_pass() && queue.has_changed().unwrap_or(false);
    let summary = tokio::select! {
        summary = passes::back_up(cluster, request.keys, options, &reading, interrupt) => summary,
        never = reading.stopwatch.run(is_queued) => match never {},
        never = time_limit.follow() => match never {},
    };
    match summary {
        Ok(_) => reading.note_commit(),
        Err(_) if observer.is_interrupted() => time_limit.note_interruption(observer.interruption().code),
        Err(_) => time_limit.note_failure(),
    }
    if let (Err(error), false) = (&summary, request.dry_run) {
        reading.note_failed_run(error).await;
    }
    progress.inspect(|progress| if summary.is_ok() { progress.discard() } else { progress.save() });
    let (tidying, source, is_saved) = (
        reading.tidying.lock().take().filter(|_| summary.is_ok()),
        request.source.clone(),
        summary.is_ok() && !request.dry_run,
    );
    let observer = observer.clone();
    let afterwards = move || {
        source.end_following(is_saved).iter().for_each(|miss| observer.journal_missed(miss));
        tidying.into_iter().for_each(Tidying::run);
    };
    cluster.env.blocking(afterwards).await;
    if summary.is_ok()
        && let Some(erasures) = erasures
        && let Err(error) = erased::clear_cache_if_due(erasures, &cache_folder).await
    {
        tracing::warn!(%error, folder = ?cache_folder, "the cache may hold erased files; the next backup looks again");
    }
    summary
}
