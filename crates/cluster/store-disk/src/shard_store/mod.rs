//! The shards on one disk. They are appended to volumes, many to a sync, so that a spinning disk seldom seeks.

mod catalog;
mod entries;
mod failures;
mod files;
mod hung_reads;
mod log;
mod owner;
mod reading;
mod scrubbing;
mod volume;

use std::{
    io,
    ops::RangeBounds,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, Level, ObjectId, Result, error};
use cairn_env::{Disk, Env};
use cairn_store_client::{Ranges, ShardHeader};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use self::{
    catalog::{Catalog, Home},
    files::{FOLDERS, Files},
    hung_reads::Reads,
    log::Log,
    owner::Queue,
    reading::{Body, Source},
};
pub use self::{
    failures::{from_io, is_refused_folder, remove_if_there, unless_damaged},
    log::Journals,
    owner::{AMPLE_BYTES, LONGEST_LINGER},
    scrubbing::{Lap, Stretch},
    volume::VolumeName,
};

/// Hides the seeks of a restart. Each folder's names are in memory meanwhile.
const FOLDERS_AT_ONCE: usize = 4;
/// Beyond this many rotten shards, ever fewer are logged. A dead disk has millions.
const ROTTEN_LOGGED: usize = 100;

pub struct ShardStore {
    env: Env,
    folder: Arc<dyn Disk>,
    catalog: Arc<Mutex<Catalog>>,
    files: Arc<Files>,
    log: Log,
    queue: Mutex<Queue>,
    load_failure: OnceLock<Error>,
    pub reads: Reads,
    /// The folder of the volumes, for those reads. Its calls don't count as the disk's.
    unwatched_volumes: OnceLock<Arc<dyn Disk>>,
}

impl ShardStore {
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> Result<Arc<Self>> {
        Self::open_with(env, disk, None).await
    }

    /// The same, for a disk whose journals lie in `home`, the store's own folder.
    pub async fn open_with(env: &Env, disk: Arc<dyn Disk>, home: Option<Arc<dyn Disk>>) -> Result<Arc<Self>> {
        let catalog = Arc::<Mutex<Catalog>>::default();
        let (log_env, log_catalog, folder) = (env.clone(), catalog.clone(), disk.clone());
        let open = move || {
            let journals = home.map_or(Ok(None), |home| Journals::open_if_usable(&*home)).map_err(from_io)?;
            let load_failure = OnceLock::new();
            // A disk that fails its syncs can still be read.
            let enter = |parent: &dyn Disk, name: &str| match parent.folder(name) {
                Err(error) if !cairn_env::is_shortage(&error) => {
                    let Ok(folder) = parent.existing_folder(name) else { return Err(error) };
                    load_failure.get_or_init(|| from_io(error));
                    Ok(folder)
                }
                folder => folder,
            };
            let files = Arc::new(Files::open(&*disk, enter).map_err(from_io)?);
            let log = Log::open(log_env, enter(&*disk, "volumes").map_err(from_io)?, journals, log_catalog)?;
            Result::<_>::Ok((files, log, load_failure))
        };
        let ((files, log, load_failure), queue) = (env.blocking(open).await?, Mutex::default());
        let shard_store = Arc::new(Self {
            env: env.clone(),
            folder,
            catalog,
            files,
            log,
            queue,
            load_failure,
            reads: Reads::default(),
            unwatched_volumes: OnceLock::new(),
        });
        let load = |number| shard_store.blocking(move |shard_store| shard_store.load_files(number));
        let mut loads = stream::iter(0..FOLDERS).map(load).buffered(FOLDERS_AT_ONCE);
        while let Some(loaded) = loads.next().await {
            loaded?;
        }
        drop(loads);
        Ok(shard_store)
    }

    /// Has shards read through `disk`, which is the same folder as the one that was opened.
    pub async fn read_through(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Result<()> {
        let volumes = self.env.blocking(move || disk.existing_folder("volumes")).await.map_err(from_io)?;
        self.unwatched_volumes.get_or_init(|| volumes);
        Ok(())
    }

    fn volumes_to_read(&self) -> &dyn Disk {
        self.unwatched_volumes.get().map_or(self.log.folder(), |volumes| &**volumes)
    }

    /// Counts the shards of the [reads](Self::reads) that are older than `limit` as rotten, so that they are rebuilt. It says
    /// whether there were few enough for that.
    pub fn give_up_reads(&self, limit: u32) -> bool {
        self.reads.give_up(limit, |object| {
            if self.catalog.lock().note_rotten(object).is_some() {
                tracing::warn!(%object, "a read of a shard hangs, so the shard counts as rotten");
            }
        })
    }

    /// Ends once a read of one of these shards has been given up, unless the shard has been stored anew since.
    pub async fn until_hung(&self, shards: &[ObjectId]) {
        loop {
            let given_up = self.reads.next_given_up();
            if self
                .reads
                .hung_shards()
                .iter()
                .any(|id| shards.contains(id) && !self.catalog.lock().is_sound(*id))
            {
                return;
            }
            given_up.await;
        }
    }

    /// Writes a rebuilt shard over its rotten self, which takes no room. It says whether the shard could be found for that.
    pub async fn overwrite(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<bool> {
        self.blocking(move |shard_store| shard_store.log.overwrite(header, &body)).await.map_err(from_io)
    }

    fn load_files(&self, folder: usize) -> Result<()> {
        let (headers, synced) = self.files.load(folder)?;
        if let Err(error) =
            headers.into_iter().map(|header| self.list_file(header)).fold(synced, io::Result::and)
        {
            self.load_failure.get_or_init(|| from_io(error));
        }
        Ok(())
    }

    /// Set if the shard store has files or folders that it couldn't make durable. They can be read, but mustn't be counted on.
    pub fn load_failure(&self) -> Option<&Error> {
        self.load_failure.get()
    }

    /// Includes what removed shards still take.
    pub fn used_bytes(&self) -> u64 {
        self.catalog.lock().used_bytes()
    }

    /// A shard's header, and whether the shard is sound: durable, and with no block known to be damaged.
    pub fn find(&self, id: ObjectId) -> Option<(ShardHeader, bool)> {
        let catalog = self.catalog.lock();
        catalog.get(id).map(|(header, _)| (header, catalog.is_sound(id)))
    }

    /// The number of the shard's volume, and its offset there.
    pub fn address(&self, id: ObjectId) -> Option<(u32, u64)> {
        match self.catalog.lock().get(id)?.1 {
            Home::Volume { name, offset } => Some((name.number, offset)),
            Home::OwnFile => None,
        }
    }

    pub fn unsound(&self) -> Vec<ShardHeader> {
        self.catalog.lock().unsound()
    }

    pub fn rotten(&self) -> Vec<ObjectId> {
        self.catalog.lock().rotten().iter().copied().collect()
    }

    pub fn rotten_count(&self) -> usize {
        self.catalog.lock().rotten().len()
    }

    /// Marks shards that were found rotten before this load.
    pub fn recall_rot(&self, ids: &[ObjectId]) {
        let mut catalog = self.catalog.lock();
        ids.iter().for_each(|&id| catalog.doubt(id));
    }

    /// How often a shard has turned out to be rotten.
    pub fn rot_findings(&self) -> u64 {
        self.catalog.lock().rot_findings()
    }

    pub fn count(&self) -> u64 {
        self.catalog.lock().count()
    }

    /// The first `limit` shards in a range of ids.
    pub fn list(&self, ids: impl RangeBounds<ObjectId>, limit: usize) -> Vec<ShardHeader> {
        self.catalog.lock().list(ids, limit)
    }

    /// Until it is told otherwise, a shard store writes only what level 1 allows.
    pub fn note_level(&self, level: Level) {
        self.log.note_level(level);
    }

    fn list_file(&self, header: ShardHeader) -> io::Result<()> {
        // Repair writes to a volume, and a crash may have kept it from removing the rotten file.
        if let Some((other, true)) = self.find(header.object.id)
            && self.log.has_sound_copy(other)
        {
            return self.files.remove(&[header]);
        }
        let replaced = self.catalog.lock().insert(header, Home::OwnFile);
        match replaced {
            Some((old, Home::OwnFile)) if old != header => self.files.remove(&[old]),
            _ => Ok(()),
        }
    }

    /// Ranges of the payloads of shards, verified. A shard that fails as `Corrupt` is no longer sound.
    pub async fn read(self: &Arc<Self>, pieces: Vec<(ShardHeader, impl Into<Ranges>)>) -> Vec<Result<Bytes>> {
        let pieces: Vec<_> = pieces.into_iter().map(|(header, ranges)| (header, ranges.into())).collect();
        self.blocking(move |shard_store| {
            pieces
                .iter()
                .map(|(header, ranges)| shard_store.read_now(header, ranges, Source::Cache))
                .collect()
        })
        .await
    }

    /// Reads a whole shard from the medium, past the page cache.
    pub async fn verify(self: &Arc<Self>, header: ShardHeader) -> Result<()> {
        self.blocking(move |shard_store| {
            shard_store.read_now(&header, &(0..header.payload_len()).into(), Source::Medium).map(drop)
        })
        .await
    }

    fn read_now(self: &Arc<Self>, header: &ShardHeader, ranges: &Ranges, source: Source) -> Result<Bytes> {
        let locate = || {
            self.catalog.lock().get(header.object.id).filter(|(held, _)| held == header).map(|(_, home)| home)
        };
        loop {
            let home = locate().ok_or_else(|| error!(NotFound, "{header} was just removed"))?;
            let body = match home {
                Home::OwnFile => self.files.body(header),
                Home::Volume { name, offset } => {
                    Body { folder: self.volumes_to_read(), ..self.log.body(name, offset) }
                }
            };
            let is_open = matches!(home, Home::Volume { name, .. } if self.log.is_open(name));
            let source = if is_open && source == Source::Cache { Source::CacheOnly } else { source };
            let underway = self.reads.begin(vec![header.object.id]);
            let payload = body.read(header, ranges, source);
            drop(underway);
            // A failure means nothing if the shard has been moved or removed meanwhile.
            if payload.is_err() && locate() != Some(home) {
                continue;
            }
            if let Err(error) = &payload
                && error.is(ErrorKind::Corrupt)
                && let Some(rotten) = { self.catalog.lock().note_rotten(header.object.id) }
                && (rotten <= ROTTEN_LOGGED || rotten.is_power_of_two())
            {
                tracing::warn!(%error, rotten, "found a rotten shard");
                self.rest();
            }
            return payload;
        }
    }

    /// Removes shards, and gives their space back once that is worth the copying. Should this fail, or the
    /// node crash, they may return.
    pub async fn remove(self: &Arc<Self>, ids: Vec<ObjectId>) -> Result<()> {
        self.remove_within(ids, u64::MAX).await
    }

    /// The same, but compaction stops after the volume that takes its copying past `allowed_bytes`.
    pub async fn remove_within(self: &Arc<Self>, ids: Vec<ObjectId>, allowed_bytes: u64) -> Result<()> {
        // They are unlisted before any wait for a thread, during which repair might come to count on them.
        let removed = ids.into_iter().filter_map(|id| self.catalog.lock().remove(id));
        let in_files: Vec<_> =
            removed.filter(|(_, home)| *home == Home::OwnFile).map(|(header, _)| header).collect();
        let remove = move |shard_store: &Arc<Self>| {
            shard_store.files.remove(&in_files)?;
            shard_store.log.tidy(allowed_bytes)
        };
        self.blocking(remove).await.map_err(from_io)
    }

    /// Checks that the volumes are there as they were left, some at each call. It blocks.
    pub fn call_roll(&self) -> Result<()> {
        self.log.call_roll().map_err(from_io)
    }

    /// Why the disk must be loaded again, if it must. The shard store then stores and frees nothing.
    pub fn outdated(&self) -> Option<&str> {
        self.log.outdated()
    }

    /// How many stretches couldn't be read when it was loaded. They may hold shards that it doesn't list.
    pub fn unread_count(&self) -> usize {
        self.log.unread_count()
    }

    /// Tries one of those again. If it can be read now, the shard store is [outdated](Self::outdated).
    pub async fn retry_unread(self: &Arc<Self>) {
        self.blocking(|shard_store| shard_store.log.retry_unread()).await;
    }

    /// Whether [`Self::remove`] has work to do even without shards to remove.
    pub fn is_untidy(&self) -> bool {
        self.catalog.lock().is_untidy()
    }

    /// Whether the volume may yet take shards, and so use its journal.
    pub fn may_append_to(&self, name: VolumeName) -> bool {
        !self.has_ended() && self.log.may_append_to(name)
    }

    /// Whether it will never write again.
    pub fn has_ended(&self) -> bool {
        self.log.outdated().is_some() && self.is_idle()
    }

    /// On success, every shard that was listed as sound before the call is durable on this disk itself.
    pub async fn sync(self: &Arc<Self>) -> Result<()> {
        self.blocking(|shard_store| {
            shard_store.log.sync_journalled().and_then(|()| shard_store.log.check_disk())
        })
        .await
        .map_err(from_io)
    }

    /// Whether it may lack acknowledged shards, because it was loaded without a volume, or a journal that it depended on.
    pub fn misses_file(&self) -> bool {
        self.log.misses_file()
    }

    /// Call it once the node has all its shards again.
    pub async fn stop_missing_files(self: &Arc<Self>) -> Result<()> {
        self.blocking(|shard_store| shard_store.log.stop_missing_files()).await.map_err(from_io)
    }

    pub fn needs_compacting(&self) -> bool {
        self.catalog.lock().next_to_compact().is_some()
    }

    fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> cairn_env::Task<T> {
        let shard_store = self.clone();
        self.env.blocking(move || work(&shard_store))
    }
}
