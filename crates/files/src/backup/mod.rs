//! Backing up: [`backup`] opens a session, makes a pass over the source and commits the snapshot.
//!
//! The pass is a [`walk`] or a [`stream`]. It takes what is unchanged from the [`parent`] snapshot, whose
//! trees the [`cache`] keeps at hand, cuts the rest into chunks ([`section`]), and gives those to the session.

mod cache;
mod chunker;
mod clock;
mod destination;
mod file;
mod filter;
mod folder;
mod inspect;
mod outbox;
mod parent;
mod pass;
mod section;
mod selection;
mod stream;
#[cfg(test)]
mod tests;
mod vouching;
mod walk;

use std::{
    io::Read,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Component, Path, PathBuf},
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_client::{Cluster, Options, Session, Totals};
use cairn_core::{ErrorKind, Result, SnapshotId, ensure, error};
use cairn_env::OsDisk;
use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    snapshot::Details,
};
use cairn_ledger::Wholeness;
use parking_lot::Mutex;

use self::{
    cache::FileCache,
    destination::Remote,
    pass::{Parent, Pass},
    selection::Selection,
    walk::Scope,
};
pub use self::{
    filter::{Filter, Patterns},
    pass::{Counters, Flaw, Observer},
};

/// Each pass keeps what the last one uploaded, so only a cluster in deep trouble uses these up.
const MOST_PASSES: u64 = 8;
/// Each walking thread holds about 2 MB of buffers.
const MOST_THREADS: usize = 16;

/// What to back up.
pub struct Source {
    paths: Vec<PathBuf>,
    kind: SourceKind,
}

enum SourceKind {
    Files(Selection, Filter),
    Stream(Mutex<Box<dyn Read + Send>>),
}

impl Source {
    pub fn files(paths: &[PathBuf], filter: Filter) -> Result<Self> {
        let paths = selection::resolve(paths)?;
        Ok(Self { kind: SourceKind::Files(Selection::of(&paths), filter), paths })
    }

    /// A file at `path`, counted from `/`, with what `stream` gives. If that fails, no snapshot is saved.
    pub fn stream(path: &Path, stream: Box<dyn Read + Send>) -> Result<Self> {
        let absolute: PathBuf = Path::new("/").join(path).components().collect();
        let is_plain = |part| matches!(part, Component::Normal(_));
        ensure!(
            absolute.file_name().is_some() && absolute.components().skip(1).all(is_plain),
            Invalid,
            "{path:?} can't name a file in a snapshot; use a name such as dump.sql"
        );
        Ok(Self { paths: vec![absolute], kind: SourceKind::Stream(Mutex::new(stream)) })
    }

    /// Adds up the files' sizes without reading them. A stream has no size yet.
    pub fn measure_bytes(&self) -> Option<u64> {
        let SourceKind::Files(selection, filter) = &self.kind else { return None };
        let counters = Counters::default();
        let pass = Pass::new(HostKeys { fleet: Key([0; 32]), host: Key([0; 32]) }, 1 << 16, &counters);
        walk::walk(&pass, &Scope { selection, filter, own_cache: None }, 2).ok()?;
        Some(counters.bytes.load(Relaxed))
    }

    /// Returns the snapshot's root.
    fn read(&self, pass: &Pass, cache_folder: Option<&Path>, cores: usize) -> Result<ChunkRef> {
        match &self.kind {
            SourceKind::Files(selection, filter) => {
                let own_cache =
                    cache_folder.and_then(|folder| folder.metadata().ok()).map(|own| (own.dev(), own.ino()));
                let most_threads = cores.clamp(2, MOST_THREADS) as u32;
                walk::walk(pass, &Scope { selection, filter, own_cache }, most_threads)
            }
            SourceKind::Stream(stream) => stream::save(pass, &self.paths[0], &mut **stream.lock()),
        }
    }
}

pub struct Request {
    pub source: Arc<Source>,
    pub keys: HostKeys,
    pub tags: Vec<String>,
    pub cache_dir: PathBuf,
    pub checkpoint_interval: Duration,
    pub limit_bytes_per_second: Option<u64>,
    /// Reads the source and asks the index, but writes nothing to the cluster.
    pub dry_run: bool,
    /// See [`Options::verify_reuse`].
    pub verify_reuse: bool,
    /// Reads every file, whatever its timestamps say.
    pub reread: bool,
}

/// What the cluster took. The observer's [`Counters`] describe the source.
pub struct Summary {
    /// Absent after a dry run.
    pub snapshot: Option<SnapshotId>,
    /// Over all passes. `retries` counts the passes made again too.
    pub totals: Totals,
}

/// `interrupt` ends the backup early, with a checkpoint. From then on `observer` must say so too.
pub async fn backup(
    cluster: &Cluster,
    request: &Request,
    observer: Arc<dyn Observer>,
    interrupt: impl Future<Output = ()>,
) -> Result<Summary> {
    let paths: Vec<Vec<u8>> =
        request.source.paths.iter().map(|path| path.as_os_str().as_bytes().to_vec()).collect();
    let cache_folder = request.cache_dir.join("backup");
    let cache_disk = OsDisk::at(&cache_folder)
        .inspect_err(|error| tracing::warn!(%error, folder = ?cache_folder, "going on without a cache"))
        .ok();
    let mut options = Options {
        checkpoint_interval: request.checkpoint_interval,
        limit_bytes_per_second: request.limit_bytes_per_second,
        cache: cache_disk.map(|disk| disk as _),
        dry_run: request.dry_run,
        verify_reuse: request.verify_reuse,
        ..Options::new(request.keys.source(&paths))
    };
    let attempt = Attempt { cluster, request, observer, paths, cache_folder };
    let mut interrupt = pin!(interrupt);
    let (mut totals, mut passes) = (Totals::default(), 0);
    loop {
        let session = unless(&mut interrupt, Session::open(cluster, request.keys, options.clone())).await?;
        let remote = Arc::new(Remote::new(cluster, request.keys, session));
        let saved = unless(&mut interrupt, attempt.run(&remote)).await;
        if !matches!(saved, Ok(Some(_))) {
            // If this fails, the lease runs out and salvage does the same.
            let _ = tokio::time::timeout(ABANDON_PATIENCE, remote.session.abandon()).await;
        }
        totals += remote.session.totals();
        passes += 1;
        match saved {
            Ok(snapshot) => return Ok(Summary { snapshot, totals }),
            Err(cause) if !matches!(cause.kind, ErrorKind::Fenced | ErrorKind::Stale) => return Err(cause),
            Err(cause) if matches!(request.source.kind, SourceKind::Stream(_)) => {
                return Err(error!(
                    Fenced,
                    "{cause}, and a stream can't be read twice; run the backup again"
                ));
            }
            Err(cause) if passes == MOST_PASSES => {
                return Err(error!(Fenced, "gave up after {passes} attempts: {cause}; see `cairn status`"));
            }
            Err(cause) => tracing::info!(%cause, "checking the source again, as a new writer"),
        }
        totals.retries += 1;
        options.honour_claims = false;
    }
}

/// Enough for a last checkpoint, and little enough for someone who pressed Ctrl-C.
const ABANDON_PATIENCE: Duration = Duration::from_secs(10);

async fn unless<T>(interrupt: impl Future<Output = ()>, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        result = work => result,
        () = interrupt => Err(pass::interrupted()),
    }
}

/// What stays the same from one pass to the next.
struct Attempt<'a> {
    cluster: &'a Cluster,
    request: &'a Request,
    observer: Arc<dyn Observer>,
    paths: Vec<Vec<u8>>,
    cache_folder: PathBuf,
}

impl Attempt<'_> {
    async fn run(&self, remote: &Arc<Remote>) -> Result<Option<SnapshotId>> {
        let Request { keys, dry_run, reread, .. } = *self.request;
        let session = &remote.session;
        let parent = session.parent().filter(|_| !reread).and_then(|parent| {
            let root = parent.snapshot.record.open(&keys).ok()?.root;
            Some(Parent { root, is_whole: parent.wholeness == Wholeness::Whole })
        });
        let chunk_bytes = self.cluster.ledger.map().await?.settings.chunk_bytes;
        let (source, observer, destination) =
            (self.request.source.clone(), self.observer.clone(), remote.clone());
        let (folder, source_id, cores) =
            (self.cache_folder.clone(), keys.source(&self.paths), self.cluster.env.cores());
        let pass = move || -> Result<ChunkRef> {
            let cache = FileCache::of(&folder, source_id).ok();
            let mut pass = Pass::new(keys, chunk_bytes, &*observer);
            (pass.destination, pass.parent, pass.cache) = (Some(&*destination as _), parent, cache.as_ref());
            let root = source.read(&pass, Some(&folder), cores)?;
            if let Some(Err(error)) = cache.as_ref().filter(|_| !dry_run).map(|cache| cache.tidy(root)) {
                tracing::debug!(%error, "the file cache wasn't compacted");
            }
            Ok(root)
        };
        let root = self.cluster.env.blocking(pass).await?;
        remote.store_last_batch().await?;
        if dry_run {
            return session.flush().await.map(|()| None);
        }
        let Counters { files, bytes, flawed_files, .. } = self.observer.counters();
        let details = Details {
            root,
            paths: self.paths.clone(),
            tags: self.request.tags.clone(),
            files: files.load(Relaxed),
            bytes: bytes.load(Relaxed),
            flawed_files: flawed_files.load(Relaxed),
        };
        session.commit(&details).await.map(Some)
    }
}
