//! Every node's own note of the snapshots that have left the trash. A node that was away may still hold their records, and if
//! the ledger is lost, nothing else tells them from backups whose other records are lost.

use std::{sync::Arc, time::Duration};

use cairn_core::{LedgerId, Position, envelope::Envelope};
use cairn_env::{Disk, Env};
use cairn_ledger::{Ledger, Remnant, Replica, Tombstones};
use cairn_store::Disks;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const FILE: &str = "snapshots";
/// On each disk for shards.
const COPY_FOLDER: &str = "forgotten";
const NOTE: Envelope = Envelope { name: "note of forgotten snapshots", magic: *b"CRFS", version: 1 };
/// Gathers the removals of a busy ledger into few writes.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// A disk for shards may hang.
const DISK_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Forgotten {
    /// Of the ledger, when it had these.
    pub position: Position,
    pub tombstones: Tombstones,
    pub ledger: LedgerId,
}

impl Forgotten {
    /// Whether it may know of purges that `copy` doesn't. Nothing that one ledger has purged returns to it, and one that has
    /// gone back passes the note's position with other commits. An earlier ledger's note may name a snapshot that a hold
    /// or a fill has since brought back.
    pub fn may_add_to(&self, copy: &Remnant) -> bool {
        self.ledger == copy.map.ledger || copy.position < self.position
    }
}

pub struct ForgottenNote {
    folder: Arc<dyn Disk>,
    /// Each has a copy, since their shards may outlast `folder`.
    disks: Arc<Disks>,
    saved: Mutex<Forgotten>,
}

impl ForgottenNote {
    /// One that can't be read is passed over, since every other node has one too.
    pub async fn load(env: &Env, folder: Arc<dyn Disk>, disks: Arc<Disks>) -> Arc<Self> {
        let (own, others) = (folder.clone(), disks.listed_folders());
        let read = |folder: Arc<dyn Disk>| NOTE.decode::<Forgotten>(&folder.read(FILE).ok()??).ok();
        let copies = move || {
            others.iter().filter_map(|disk| read(disk.folder(COPY_FOLDER).ok()?)).max_by_key(|it| it.position)
        };
        let saved = match env.blocking(move || read(own)).await {
            Some(saved) => Some(saved),
            None => timeout(DISK_PATIENCE, env.blocking(copies)).await.ok().flatten(),
        };
        Arc::new(Self { folder, disks, saved: Mutex::new(saved.unwrap_or_default()) })
    }

    /// A copy that fails is left as it was. The store reports a disk that goes bad, and then no longer lists it.
    async fn copy_to_disks(&self, env: &Env, note: Arc<[u8]>) {
        let copy = |disk: Arc<dyn Disk>| {
            let note = note.clone();
            timeout(DISK_PATIENCE, env.blocking(move || disk.folder(COPY_FOLDER)?.replace(FILE, &note)))
        };
        join_all(self.disks.listed_folders().into_iter().map(copy)).await;
    }

    pub(super) fn saved(&self) -> Forgotten {
        self.saved.lock().clone()
    }

    /// Start it once the replica has caught up.
    pub async fn follow(self: Arc<Self>, env: Env, replica: Replica) {
        loop {
            let ledger = replica.copy();
            let mut now = Forgotten {
                position: ledger.position(),
                tombstones: ledger.tombstones(),
                ledger: ledger.id(),
            };
            let seen = ledger.placement();
            drop(ledger);
            let position = now.position;
            // A ledger that has gone back knows less than the note.
            let is_news = {
                let saved = self.saved.lock();
                if saved.ledger == now.ledger {
                    now.tombstones.include(&saved.tombstones);
                }
                saved.position < position && saved.tombstones != now.tombstones
            };
            if is_news {
                let (folder, bytes) = (self.folder.clone(), Arc::<[u8]>::from(NOTE.encode(&now)));
                let copy = bytes.clone();
                if let Err(error) = env.blocking(move || folder.replace(FILE, &bytes)).await {
                    tracing::warn!(%error, "can't write data/forgotten/{FILE}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                    continue;
                }
                *self.saved.lock() = now;
                self.copy_to_disks(&env, copy).await;
            }
            sleep(PAUSE).await;
            until_purge(&replica, seen).await;
        }
    }
}

/// Most removals are of segments, and those mustn't cost a look at every tombstone.
async fn until_purge(replica: &Replica, mut seen: Ledger) {
    loop {
        replica.until(|ledger| ledger.last_removal() > seen.position()).await;
        let now = replica.read().placement();
        if now.may_have_purged_since(&seen) {
            return;
        }
        seen = now;
    }
}
