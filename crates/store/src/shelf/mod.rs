//! The shards on one node's disk. A large one has a file of its own, which is cheap to remove. Small ones
//! share volumes, which is cheap to sync.

mod catalog;
mod files;
mod log;
mod volume;

use std::{
    io,
    ops::{Range, RangeBounds},
    sync::Arc,
};

use bytes::Bytes;
use cairn_core::{Context, Error, ErrorKind, ObjectId, Result, error};
use cairn_env::{Disk, Env};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::{
    catalog::{Catalog, Home},
    files::{FOLDERS, Files},
    log::{Append, Log},
};
use crate::ShardHeader;

/// From this size on a shard gets its own file. Shards of full packs do, up to the code 8+3.
const OWN_FILE_BYTES: usize = 1 << 20;
/// Hides the seeks of a restart. Each folder's names are in memory meanwhile.
const FOLDERS_AT_ONCE: usize = 4;

type Waiter = (Append, oneshot::Sender<Result<()>>);

pub struct Shelf {
    env: Env,
    /// Lists only shards that are durable.
    catalog: Arc<Mutex<Catalog>>,
    files: Arc<Files>,
    log: Log,
    /// The appends that wait for the next sync. `None` while nobody is syncing.
    waiting: Mutex<Option<Vec<Waiter>>>,
}

impl Shelf {
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> Result<Arc<Self>> {
        let catalog = Arc::<Mutex<Catalog>>::default();
        let (log_env, log_catalog) = (env.clone(), catalog.clone());
        let open = move || {
            io::Result::Ok((Arc::new(Files::open(&*disk)?), Log::open(log_env, &*disk, log_catalog)?))
        };
        let (files, log) = env.blocking(open).await?;
        let shelf = Arc::new(Self { env: env.clone(), catalog, files, log, waiting: Mutex::new(None) });
        let load = |number| {
            shelf.blocking(move |shelf| {
                shelf.files.load(number)?.into_iter().try_for_each(|header| shelf.list_file(header))
            })
        };
        let mut loads = stream::iter(0..FOLDERS).map(load).buffered(FOLDERS_AT_ONCE);
        while let Some(loaded) = loads.next().await {
            loaded?;
        }
        drop(loads);
        Ok(shelf)
    }

    /// Includes what removed shards still take.
    pub fn used_bytes(&self) -> u64 {
        self.catalog.lock().used_bytes()
    }

    pub fn header(&self, id: ObjectId) -> Option<ShardHeader> {
        self.catalog.lock().get(id).map(|(header, _)| header)
    }

    /// The first `limit` shards in a range of ids.
    pub fn list(&self, ids: impl RangeBounds<ObjectId>, limit: usize) -> Vec<ShardHeader> {
        self.catalog.lock().list(ids, limit)
    }

    /// Stores a shard in place of any other of its object. It is durable by the time it is listed.
    pub async fn put(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        assert_eq!(body.len(), header.body_len(), "the caller has verified {header}");
        let stored = if body.len() >= OWN_FILE_BYTES {
            let nonce = self.env.random();
            let write = move |shelf: &Self| {
                shelf.files.write(&header, &body, nonce).and_then(|()| shelf.list_file(header))
            };
            self.blocking(write).await.map_err(Error::from)
        } else {
            let (reply, synced) = oneshot::channel();
            let is_first = {
                let mut waiting = self.waiting.lock();
                let is_first = waiting.is_none();
                waiting.get_or_insert_default().push((Append { header, body, from: None }, reply));
                is_first
            };
            if is_first {
                self.blocking(Self::commit_waiting).detach();
            }
            synced.await.unwrap_or_else(|_| Err(error!(Unavailable, "the node is stopping")))
        };
        stored.context(|| format!("storing {header}"))
    }

    /// Group commit: whatever arrives during one sync shares the next.
    fn commit_waiting(&self) {
        loop {
            let batch = {
                let mut waiting = self.waiting.lock();
                waiting.take_if(|waiting| waiting.is_empty());
                let Some(waiting) = &mut *waiting else { return };
                std::mem::take(waiting)
            };
            let (appends, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let result = self.log.append(&appends).map_err(Error::from);
            replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
        }
    }

    fn list_file(&self, header: ShardHeader) -> io::Result<()> {
        let replaced = self.catalog.lock().insert(header, Home::OwnFile);
        match replaced {
            Some((old, Home::OwnFile)) if old != header => self.files.remove(&[old]),
            _ => Ok(()),
        }
    }

    /// Ranges of the payloads of shards, verified.
    pub async fn read(self: &Arc<Self>, pieces: Vec<(ShardHeader, Range<u32>)>) -> Vec<Result<Bytes>> {
        self.blocking(move |shelf| {
            pieces.iter().map(|(header, range)| shelf.read_now(header, range)).collect()
        })
        .await
    }

    fn read_now(&self, header: &ShardHeader, range: &Range<u32>) -> Result<Bytes> {
        let locate = || {
            self.catalog.lock().get(header.object.id).filter(|(held, _)| held == header).map(|(_, home)| home)
        };
        loop {
            let home = locate().ok_or_else(|| error!(NotFound, "{header} was just removed"))?;
            let span = header.frames(range);
            let mut frames = vec![0; span.len()];
            let read = match home {
                Home::OwnFile => self.files.read(header, &mut frames, span.start),
                Home::Volume { name, offset } => self.log.read(name, offset, &mut frames, span.start),
            };
            let unreadable = |cause: io::Error| {
                let kind = if is_damage(&cause) { ErrorKind::Corrupt } else { ErrorKind::Io };
                Error::new(kind, format!("{header} can't be read: {cause}"))
            };
            let payload = read.map_err(unreadable).and_then(|()| header.unframe(frames, range));
            // A failure means nothing if the shard has been moved or removed meanwhile.
            if payload.is_ok() || locate() == Some(home) {
                return payload;
            }
        }
    }

    /// Removes shards, and gives their space back once that is worth the copying. Should this fail, or the
    /// node crash, they may return.
    pub async fn remove(self: &Arc<Self>, ids: Vec<ObjectId>) -> Result<()> {
        let remove = move |shelf: &Self| {
            let removed = ids.into_iter().filter_map(|id| shelf.catalog.lock().remove(id));
            let in_files: Vec<_> =
                removed.filter(|(_, home)| *home == Home::OwnFile).map(|(header, _)| header).collect();
            shelf.files.remove(&in_files)?;
            shelf.log.tidy()
        };
        Ok(self.blocking(remove).await?)
    }

    /// Whether [`Self::remove`] has work to do even without shards to remove.
    pub fn is_untidy(&self) -> bool {
        let catalog = self.catalog.lock();
        !catalog.outdated_tables.is_empty() || catalog.next_to_compact().is_some()
    }

    fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> cairn_env::Task<T> {
        let shelf = self.clone();
        self.env.blocking(move || work(&shelf))
    }
}

/// Whether the medium has lost the bytes. Running out of descriptors, say, mustn't pass for a loss.
fn is_damage(error: &io::Error) -> bool {
    // EIO, and what ext4 and XFS give for bad metadata: EBADMSG and EUCLEAN.
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || matches!(error.raw_os_error(), Some(5 | 74 | 117))
}

fn remove_if_there(folder: &dyn Disk, name: &str) -> io::Result<()> {
    folder
        .remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
