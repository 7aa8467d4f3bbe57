//! Every node's own note of the snapshots that have left the trash. A node that was away may still hold their records, and if
//! the ledger is lost, nothing else tells them from backups whose other records are lost.

use std::{sync::Arc, time::Duration};

use cairn_core::{LedgerId, Position, envelope::Envelope};
use cairn_env::{Disk, Env};
use cairn_ledger::{Remnant, Replica, Tombstones};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

const FILE: &str = "snapshots";
const NOTE: Envelope = Envelope { name: "note of forgotten snapshots", magic: *b"CRFS", version: 1 };
/// Gathers the removals of a busy ledger into few writes.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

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
    saved: Mutex<Forgotten>,
}

impl ForgottenNote {
    /// One that can't be read is passed over, since every other node has one too.
    pub async fn load(env: &Env, folder: Arc<dyn Disk>) -> Arc<Self> {
        let disk = folder.clone();
        let saved = env.blocking(move || NOTE.decode(&disk.read(FILE).ok()??).ok()).await;
        Arc::new(Self { folder, saved: Mutex::new(saved.unwrap_or_default()) })
    }

    pub(super) fn saved(&self) -> Forgotten {
        self.saved.lock().clone()
    }

    /// Start it once the replica has caught up.
    pub async fn follow(self: Arc<Self>, env: Env, replica: Replica) {
        loop {
            let mut now = {
                let ledger = replica.read();
                Forgotten {
                    position: ledger.position(),
                    tombstones: ledger.tombstones(),
                    ledger: ledger.id(),
                }
            };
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
                let (folder, bytes) = (self.folder.clone(), NOTE.encode(&now));
                if let Err(error) = env.blocking(move || folder.replace(FILE, &bytes)).await {
                    tracing::warn!(%error, "can't write data/forgotten/{FILE}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                    continue;
                }
                *self.saved.lock() = now;
            }
            sleep(PAUSE).await;
            replica.until(|ledger| ledger.last_removal() > position).await;
        }
    }
}
