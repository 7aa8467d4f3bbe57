//! The note of a disk's rotten shards. Without it a restart would take them for sound, until the scrub came round again.
//! It lies in the store's own folder, since the disk itself is in doubt.

use std::sync::Arc;

use cairn_core::{ObjectId, Result, envelope::Envelope};
use cairn_env::{Disk, Env};

use super::label::DiskId;
use crate::{
    Shelf,
    shelf::{from_io, remove_if_there, unless_damaged},
};

const NOTE: Envelope = Envelope { name: "note of rotten shards", magic: *b"CROT", version: 1 };

pub struct RotNote {
    home: Arc<dyn Disk>,
    name: String,
    /// The shelf's count of findings at the last save, and how many shards that listed.
    saved: tokio::sync::Mutex<(u64, usize)>,
}

impl RotNote {
    /// Marks the shards that were noted as rotten. One that was mended just before a crash is only mended again.
    pub async fn load(env: &Env, home: Arc<dyn Disk>, disk: Option<DiskId>, shelf: &Shelf) -> Result<Self> {
        let name = format!("rot-{:016x}", disk.unwrap_or(0));
        let (folder, file) = (home.clone(), name.clone());
        let bytes = env.blocking(move || folder.read(&file)).await.map_err(from_io)?;
        let noted = bytes.map_or(Ok(None), |bytes| unless_damaged(NOTE.decode::<Vec<ObjectId>>(&bytes)))?;
        let noted = noted.unwrap_or_default();
        shelf.recall_rot(&noted);
        // The load itself may have found more, so the first save always writes.
        Ok(Self { home, name, saved: (u64::MAX, noted.len()).into() })
    }

    /// Writes the note if rot has been found since the last time, or half of what it lists has been mended.
    pub async fn save(&self, env: &Env, shelf: &Shelf) -> Result<()> {
        let mut saved = self.saved.lock().await;
        let (findings, count) = (shelf.rot_findings(), shelf.rotten_count());
        if (count == 0 && saved.1 == 0) || (findings == saved.0 && count > saved.1 / 2) {
            return Ok(());
        }
        let (home, name, rotten) = (self.home.clone(), self.name.clone(), shelf.rotten());
        // Until this ends, the note may be either the old one or the new.
        *saved = (u64::MAX, saved.1.max(rotten.len()));
        let write = move || match rotten.len() {
            0 => remove_if_there(&*home, &name).map(|()| 0),
            count => home.replace(&name, &NOTE.encode(&rotten)).map(|()| count),
        };
        *saved = (findings, env.blocking(write).await.map_err(from_io)?);
        Ok(())
    }
}
