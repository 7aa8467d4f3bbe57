//! The beginnings of shards that arrive slowly, in parts. They wait on the disk, unsynced, so that any number
//! of limited uploads costs no memory. A part that is lost shows in the checksums of the whole.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cairn_core::{Context, ObjectId, Result};
use cairn_env::{Disk, Env};
use parking_lot::Mutex;

pub struct Staging {
    env: Env,
    folder: Arc<dyn Disk>,
    staged: Arc<Mutex<BTreeSet<ObjectId>>>,
}

impl Staging {
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> Result<Self> {
        let clear = move || {
            let folder = disk.folder("staging")?;
            folder.list()?.iter().try_for_each(|name| folder.remove(name)).map(|()| folder)
        };
        Ok(Self { env: env.clone(), folder: env.blocking(clear).await?, staged: Arc::default() })
    }

    pub async fn write(&self, id: ObjectId, offset: u32, part: Bytes) -> Result<()> {
        let (folder, staged) = (self.folder.clone(), self.staged.clone());
        let write = move || {
            let file = folder.open_or_create(&id.to_string())?;
            staged.lock().insert(id);
            file.write_at(&part, offset.into())
        };
        Ok(self.env.blocking(write).await?)
    }

    /// The whole body: the first `len` bytes from the disk, then `tail`.
    pub async fn complete(&self, id: ObjectId, len: u32, tail: Bytes) -> Result<Bytes> {
        let folder = self.folder.clone();
        let read = move || {
            let mut body = vec![0; len as usize];
            folder.open(&id.to_string())?.read_at(&mut body, 0)?;
            body.extend_from_slice(&tail);
            std::io::Result::Ok(body.into())
        };
        self.env.blocking(read).await.context(|| format!("reading the first parts of object {id}"))
    }

    pub async fn discard(&self, is_done: impl Fn(ObjectId) -> bool) {
        let done: Vec<_> = self.staged.lock().extract_if(.., |&id| is_done(id)).collect();
        if !done.is_empty() {
            let folder = self.folder.clone();
            // What can't be removed now goes at the next start.
            self.env.blocking(move || done.iter().for_each(|id| drop(folder.remove(&id.to_string())))).await;
        }
    }
}
