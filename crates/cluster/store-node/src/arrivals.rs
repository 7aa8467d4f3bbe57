//! Lets shards of one name be stored only one at a time.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use cairn_core::ObjectId;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// The names of the shards that are being stored.
#[derive(Default)]
pub struct Arrivals(Mutex<BTreeMap<ObjectId, Weak<tokio::sync::Mutex<()>>>>);

impl Arrivals {
    /// Waits until no other shard of this name is being stored. The next one waits until the result is dropped.
    pub async fn enter(&self, id: ObjectId) -> OwnedMutexGuard<()> {
        let turn = {
            let mut names = self.0.lock();
            names.retain(|_, turn| turn.strong_count() > 0);
            let turn = names.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            names.insert(id, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}
