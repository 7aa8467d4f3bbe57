//! The shards on one node's disk, a file for each. A file is named by its shard's header in hex, so a restart
//! reads only the folders.

use std::{
    collections::BTreeMap,
    io,
    ops::{Range, RangeBounds},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use cairn_core::{Context, Error, ErrorKind, ObjectId, Result};
use cairn_env::{Disk, Env};
use parking_lot::Mutex;

use crate::shard::ShardHeader;

/// Spreads the syncs of folders, which every write needs.
const FOLDERS: u64 = 16;

pub struct Shelf {
    env: Env,
    folders: Vec<Arc<dyn Disk>>,
    /// Only shards that are durable.
    catalog: Mutex<BTreeMap<ObjectId, ShardHeader>>,
    used_bytes: AtomicU64,
}

fn file_name(header: &ShardHeader) -> String {
    hex::encode(header.encode())
}

/// Blames the shard only for what the medium did. Running out of descriptors, say, mustn't pass for a loss.
fn unreadable(header: ShardHeader, cause: io::Error) -> Error {
    const EIO: i32 = 5;
    let is_damage = matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || cause.raw_os_error() == Some(EIO);
    Error::new(
        if is_damage { ErrorKind::Corrupt } else { ErrorKind::Io },
        format!("{header} can't be read: {cause}"),
    )
}

impl Shelf {
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> Result<Arc<Self>> {
        let shelf_env = env.clone();
        env.blocking(move || {
            let folders =
                (0..FOLDERS).map(|n| disk.folder(&format!("{n:x}"))).collect::<io::Result<Vec<_>>>()?;
            let mut catalog = BTreeMap::new();
            for folder in &folders {
                for name in folder.list()? {
                    match hex::decode(&name).ok().and_then(|bytes| ShardHeader::decode(&bytes).ok()) {
                        Some(header) => drop(catalog.insert(header.object.id, header)),
                        None if name.ends_with(".new") => folder.remove(&name)?,
                        None => {}
                    }
                }
                // The last process may have died between a rename and its sync.
                folder.sync_dir()?;
            }
            let used_bytes = AtomicU64::new(catalog.values().map(ShardHeader::stored_bytes).sum());
            Ok(Arc::new(Self { env: shelf_env, folders, catalog: Mutex::new(catalog), used_bytes }))
        })
        .await
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn header(&self, id: ObjectId) -> Option<ShardHeader> {
        self.catalog.lock().get(&id).copied()
    }

    /// The first `limit` shards in a range of ids.
    pub fn list(&self, ids: impl RangeBounds<ObjectId>, limit: usize) -> Vec<ShardHeader> {
        self.catalog.lock().range(ids).take(limit).map(|(_, header)| *header).collect()
    }

    /// Stores a shard in place of any other of its object. It is durable by the time it is listed.
    pub async fn put(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        let (shelf, draft) = (self.clone(), format!("{:016x}.new", self.env.random()));
        let write = move || {
            let folder = shelf.folder(header.object.id);
            let written = folder.open_or_create(&draft).and_then(|file| {
                file.write_at(&header.encode(), 0)?;
                file.write_at(&body, ShardHeader::BYTES as u64)?;
                file.sync()?;
                folder.rename(&draft, &file_name(&header))
            });
            written.inspect_err(|_| drop(folder.remove(&draft)))?;
            folder.sync_dir()?;
            shelf.used_bytes.fetch_add(header.stored_bytes(), Ordering::Relaxed);
            let Some(old) = shelf.catalog.lock().insert(header.object.id, header) else { return Ok(()) };
            shelf.used_bytes.fetch_sub(old.stored_bytes(), Ordering::Relaxed);
            if old == header { Ok(()) } else { folder.remove(&file_name(&old)) }
        };
        self.env.blocking(write).await.context(|| format!("storing {header}"))
    }

    /// Ranges of the payloads of listed shards, verified.
    pub async fn read(self: &Arc<Self>, pieces: Vec<(ShardHeader, Range<u32>)>) -> Vec<Result<Bytes>> {
        let shelf = self.clone();
        let read = move |(header, range): (ShardHeader, Range<u32>)| {
            let span = header.frames(&range);
            let mut frames = vec![0; span.len()];
            (shelf.folder(header.object.id).open(&file_name(&header)))
                .and_then(|file| file.read_at(&mut frames, (ShardHeader::BYTES + span.start) as u64))
                .map_err(|cause| unreadable(header, cause))?;
            header.unframe(frames, &range)
        };
        self.env.blocking(move || pieces.into_iter().map(read).collect()).await
    }

    /// Removes shards. A crash may bring them back, to be removed again.
    pub async fn remove(self: &Arc<Self>, ids: Vec<ObjectId>) -> Result<()> {
        let shelf = self.clone();
        let remove = move || {
            for id in ids {
                let Some(header) = shelf.catalog.lock().remove(&id) else { continue };
                shelf.used_bytes.fetch_sub(header.stored_bytes(), Ordering::Relaxed);
                shelf.folder(id).remove(&file_name(&header))?;
            }
            Ok(())
        };
        self.env.blocking(remove).await
    }

    fn folder(&self, id: ObjectId) -> &dyn Disk {
        &*self.folders[(id.writer().0.wrapping_add(id.sequence().into()) % FOLDERS) as usize]
    }
}
