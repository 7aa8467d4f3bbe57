//! Every node's own note of the snapshots that have left the trash. A node that was away may still hold their records, and if
//! the ledger is lost, nothing else tells them from backups whose other records are lost.

use std::{sync::Arc, time::Duration};

use cairn_core::{LedgerId, Position, envelope::Envelope};
use cairn_env::{Disk, Env};
use cairn_ledger::{Ledger, Remnant, Replica, Tombstones};
use cairn_store_disk::Disks;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::note_file::{NoteFile, PAUSE_AFTER_FAILURE};

const FILE: &str = "snapshots";
const NOTE: Envelope = Envelope { name: "note of forgotten snapshots", magic: *b"CRFS", version: 1 };
/// Gathers the removals of a busy ledger into few writes.
const PAUSE: Duration = Duration::from_millis(500);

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
    file: NoteFile,
    saved: Mutex<Forgotten>,
}

impl ForgottenNote {
    pub async fn load(env: &Env, folder: Arc<dyn Disk>, disks: Arc<Disks>) -> Arc<Self> {
        let file = NoteFile::new(env, folder, disks, ("forgotten", FILE));
        let saved = file.load(|bytes| NOTE.decode::<Forgotten>(bytes).ok(), |note| note.position).await;
        Arc::new(Self { file, saved: Mutex::new(saved.unwrap_or_default()) })
    }

    pub(super) async fn newest(&self) -> Forgotten {
        let saved = self.saved.lock().clone();
        self.file.or_newer(saved, |bytes| NOTE.decode(bytes).ok(), |note| note.position).await
    }

    /// Start it once the replica has caught up.
    pub async fn follow(self: Arc<Self>, replica: Replica) {
        futures::future::join(self.keep_noting(replica), self.file.keep_copying()).await;
    }

    async fn keep_noting(&self, replica: Replica) {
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
                if let Err(error) = self.file.save(NOTE.encode(&now)).await {
                    tracing::warn!(%error, "can't write data/forgotten/{FILE}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                    continue;
                }
                *self.saved.lock() = now;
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
