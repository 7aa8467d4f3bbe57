//! The beginnings of shards that arrive slowly, in parts. They wait on a disk, unsynced, so that any number
//! of limited uploads costs no memory. A part that is lost shows in the checksums of the whole.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cairn_core::{Context, ObjectId, Result, error};
use cairn_env::{Disk, Env};
use cairn_store_disk::disks::{LoadedDisk, STAGING_FOLDER};
use parking_lot::Mutex;

pub struct Staging {
    env: Env,
    /// The folder that each lies in.
    staged: Arc<Mutex<BTreeMap<ObjectId, Arc<dyn Disk>>>>,
}

impl Staging {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), staged: Arc::default() }
    }

    /// The first part goes to `disk`, and the others follow it.
    pub async fn write(&self, disk: &LoadedDisk, id: ObjectId, offset: u32, part: Bytes) -> Result<()> {
        let (root, staged) = (disk.folder.clone(), self.staged.clone());
        let write = move || {
            let known = staged.lock().get(&id).cloned();
            let folder = known.map_or_else(|| root.folder(STAGING_FOLDER), Ok)?;
            let file = folder.open_or_create(&id.to_string())?;
            staged.lock().insert(id, folder);
            file.write_at(&part, offset.into())
        };
        Ok(self.env.blocking(write).await?)
    }

    /// The whole body: the first `len` bytes from the disk, then `tail`.
    pub async fn complete(&self, id: ObjectId, len: u32, tail: Bytes) -> Result<Bytes> {
        let folder = self.staged.lock().get(&id).cloned();
        let folder = folder.ok_or_else(|| error!(NotFound, "the first parts of object {id} are gone"))?;
        let read = move || {
            let mut body = vec![0; len as usize];
            folder.open(&id.to_string())?.read_at(&mut body, 0)?;
            body.extend_from_slice(&tail);
            std::io::Result::Ok(body.into())
        };
        self.env.blocking(read).await.context(|| format!("reading the first parts of object {id}"))
    }

    pub async fn discard(&self, is_done: impl Fn(ObjectId) -> bool) {
        // `is_done` may read the replica, so it runs without the lock.
        let mut ids = Vec::from_iter(self.staged.lock().keys().copied());
        ids.retain(|&id| is_done(id));
        let done = Vec::from_iter(ids.iter().filter_map(|id| self.staged.lock().remove_entry(id)));
        if !done.is_empty() {
            // What can't be removed now goes when its disk is next loaded.
            let remove = move || done.iter().for_each(|(id, folder)| drop(folder.remove(&id.to_string())));
            self.env.blocking(remove).await;
        }
    }
}
