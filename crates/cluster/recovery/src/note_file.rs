//! A note in a node's `data/`, with a copy on each of its disks, whose shards may outlast that folder.

use std::{sync::Arc, time::Duration};

use cairn_core::Result;
use cairn_env::{Disk, Env};
use cairn_store_disk::Disks;
use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A disk for shards may hang.
const DISK_PATIENCE: Duration = Duration::from_secs(30);
pub const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

pub struct NoteFile {
    env: Env,
    folder: Arc<dyn Disk>,
    disks: Arc<Disks>,
    /// The folder on each disk, and the file.
    names: (&'static str, &'static str),
    /// What the disks should have.
    latest: watch::Sender<Option<Arc<[u8]>>>,
}

impl NoteFile {
    pub fn new(
        env: &Env,
        folder: Arc<dyn Disk>,
        disks: Arc<Disks>,
        names: (&'static str, &'static str),
    ) -> Self {
        Self { env: env.clone(), folder, disks, names, latest: watch::Sender::default() }
    }

    /// The newest copy. One that can't be read is passed over, since every other node has the note too.
    pub async fn load<T, K: Ord>(
        &self,
        decode: impl Fn(&[u8]) -> Option<T>,
        age: impl Fn(&T) -> K,
    ) -> Option<T> {
        let (note, bytes) = self.read(decode, age).await?;
        self.latest.send_replace(Some(bytes.into()));
        Some(note)
    }

    /// The `known` note, unless a disk that has entered service since the load has a newer one.
    pub async fn or_newer<T, K: Ord>(
        &self,
        known: T,
        decode: impl Fn(&[u8]) -> Option<T>,
        age: impl Fn(&T) -> K,
    ) -> T {
        // Once the node follows a ledger, the disks get their copies from it.
        if self.latest.receiver_count() > 0 {
            return known;
        }
        let found = self.read(decode, &age).await.map(|(note, _)| note);
        found.filter(|found| age(found) > age(&known)).unwrap_or(known)
    }

    async fn read<T, K: Ord>(
        &self,
        decode: impl Fn(&[u8]) -> Option<T>,
        age: impl Fn(&T) -> K,
    ) -> Option<(T, Vec<u8>)> {
        let (own, (folder, file)) = (self.folder.clone(), self.names);
        let read = |disk: Arc<dyn Disk>| {
            timeout(DISK_PATIENCE, self.env.blocking(move || disk.folder(folder)?.read(file)))
        };
        let copies = join_all(self.disks.listed_folders().into_iter().map(read)).await;
        let own = self.env.blocking(move || own.read(file)).await;
        let all = copies.into_iter().flatten().chain([own]).flatten().flatten();
        all.filter_map(|bytes| Some((decode(&bytes)?, bytes))).max_by_key(|(note, _)| age(note))
    }

    /// The disks get it even if this fails.
    pub async fn save(&self, bytes: Vec<u8>) -> Result<()> {
        let (folder, file, bytes) = (self.folder.clone(), self.names.1, Arc::<[u8]>::from(bytes));
        self.latest.send_replace(Some(bytes.clone()));
        Ok(self.env.blocking(move || folder.replace(file, &bytes)).await?)
    }

    /// Gives each new note to all working disks, and the latest to each that enters service. It never ends.
    pub async fn keep_copying(&self) {
        let (mut latest, (folder, file)) = (self.latest.subscribe(), self.names);
        loop {
            let (note, life) = (latest.borrow_and_update().clone(), self.disks.life());
            let copy = |disk: Arc<dyn Disk>| {
                let note = note.clone()?;
                let write = move || {
                    let folder = disk.folder(folder)?;
                    let is_current = folder.read(file).is_ok_and(|old| old.as_deref() == Some(&note));
                    if is_current { Ok(()) } else { folder.replace(file, &note) }
                };
                Some(timeout(DISK_PATIENCE, self.env.blocking(write)))
            };
            let copies = join_all(self.disks.listed_folders().into_iter().filter_map(copy)).await;
            tokio::select! {
                biased;
                _ = latest.changed() => {}
                () = self.disks.until_after_life(life) => {}
                () = sleep(PAUSE_AFTER_FAILURE), if copies.iter().any(|copy| !matches!(copy, Ok(Ok(())))) => {}
            }
        }
    }
}
