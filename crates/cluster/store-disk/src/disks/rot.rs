//! The note of a disk's rotten shards. Without it a restart would take them for sound, until the scrub came round again.
//! One copy lies in the store's own folder, since the disk is in doubt, and one on the disk, which may outlast that folder.

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::{ErrorKind, ObjectId, Result, envelope::Envelope};
use cairn_env::{Disk, Env};

use super::label::DiskId;
use crate::{
    ShardStore,
    shard_store::{from_io, remove_if_there, unless_damaged},
};

const NOTE: Envelope = Envelope { name: "note of rotten shards", magic: *b"CROT", version: 1 };
/// It names no id, since a damaged label gives the disk another.
const NAME_ON_DISK: &str = "rot";

pub struct RotNote {
    files: [NoteFile; 2],
    /// What was noted, and may lie in a stretch that the load couldn't read.
    unlisted: Vec<ObjectId>,
}

struct NoteFile {
    folder: Arc<dyn Disk>,
    name: String,
    /// The shard store's count of findings at the last save, and how many shards that listed.
    saved: tokio::sync::Mutex<(u64, usize)>,
}

impl RotNote {
    /// Marks the shards that either copy calls rotten. One that was mended just before a crash is only mended again.
    pub async fn load(
        env: &Env,
        home: Arc<dyn Disk>,
        (disk, id): (Arc<dyn Disk>, Option<DiskId>),
        shard_store: &ShardStore,
    ) -> Result<Self> {
        let places = [(home, format!("rot-{:016x}", id.unwrap_or(0))), (disk, NAME_ON_DISK.to_owned())];
        let asked = places.clone();
        let copies = env.blocking(move || asked.map(|(folder, name)| read(&*folder, &name))).await;
        for error in copies.iter().filter_map(|copy| copy.as_ref().err()) {
            if copies.iter().all(Result::is_err) || !error.is(ErrorKind::Io) {
                return Err(error.clone());
            }
        }
        let noted = Vec::from_iter(BTreeSet::from_iter(copies.iter().flatten().flatten().copied()));
        shard_store.recall_rot(&noted);
        // The load itself may have found more, so the first save always writes.
        let count = noted.len().max(copies.iter().any(Result::is_err).into());
        let is_unlisted = |&id: &ObjectId| shard_store.unread_count() > 0 && shard_store.find(id).is_none();
        Ok(Self {
            files: places.map(|(folder, name)| NoteFile { folder, name, saved: (u64::MAX, count).into() }),
            unlisted: noted.into_iter().filter(is_unlisted).collect(),
        })
    }

    /// Writes each copy if rot has been found since the last time, or half of what it lists has been mended.
    pub async fn save(&self, env: &Env, shard_store: &ShardStore) -> Result<()> {
        let mut outcome = Ok(());
        for file in &self.files {
            outcome = outcome.and(self.save_to(file, env, shard_store).await);
        }
        outcome
    }

    async fn save_to(&self, file: &NoteFile, env: &Env, shard_store: &ShardStore) -> Result<()> {
        let mut saved = file.saved.lock().await;
        let (findings, count) =
            (shard_store.rot_findings(), shard_store.rotten_count() + self.unlisted.len());
        if (count == 0 && saved.1 == 0) || (findings == saved.0 && count > saved.1 / 2) {
            return Ok(());
        }
        let (folder, name, mut rotten) = (file.folder.clone(), file.name.clone(), shard_store.rotten());
        rotten.extend(&self.unlisted);
        // Until this ends, the note may be either the old one or the new.
        *saved = (u64::MAX, saved.1.max(rotten.len()));
        let write = move || match rotten.len() {
            0 => remove_if_there(&*folder, &name).map(|()| 0),
            count => folder.replace(&name, &NOTE.encode(&rotten)).map(|()| count),
        };
        *saved = (findings, env.blocking(write).await.map_err(from_io)?);
        Ok(())
    }
}

fn read(folder: &dyn Disk, name: &str) -> Result<Vec<ObjectId>> {
    let bytes = folder.read(name).map_err(from_io)?;
    Ok(bytes.map_or(Ok(None), |bytes| unless_damaged(NOTE.decode(&bytes)))?.unwrap_or_default())
}
