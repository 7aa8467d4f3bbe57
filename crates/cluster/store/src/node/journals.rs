//! Journals that were left behind, because their disk has gone, or was too full or too broken to take their shards.
//!
//! Those shards were acknowledged, and after a power cut the other nodes may be in the same state. So the node stores them anew.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Result, ensure};
use cairn_env::Backoff;
use futures::{StreamExt, future::ready, stream};

use super::{Store, sweep::is_unwanted};
use crate::{
    ShardHeader,
    disks::Purpose,
    shelf::{Journals, VolumeName},
};

const RETRY: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
/// So many share a sync.
const SHARDS_AT_ONCE: usize = 1024;

impl Store {
    /// Runs `repair` after the first attempt, since it would call lost what only journals have.
    pub(super) async fn rescue_journals_before(self: Arc<Self>, repair: impl Future<Output = ()>) {
        let (mut rescued, mut retry) = (self.rescue_journals().await, RETRY);
        let finish = async {
            while let Err(error) = rescued {
                tracing::debug!(%error, "can't store the shards of a journal yet");
                retry.wait().await;
                rescued = self.rescue_journals().await;
            }
            self.remove_spare_journals().await;
        };
        futures::future::join(repair, finish).await;
    }

    /// One that fails holds up no other.
    async fn rescue_journals(self: &Arc<Self>) -> Result<()> {
        let ((volumes, all), mut outcome) = (self.journals_left_behind().await?, Ok(()));
        for volume in volumes {
            outcome = outcome.and(self.rescue_journal(all.clone(), volume).await);
        }
        outcome
    }

    async fn rescue_journal(self: &Arc<Self>, all: Journals, volume: VolumeName) -> Result<()> {
        ensure!(self.disks.can_store(), Unavailable, "a disk is awaited, or none works");
        let records = self.env.blocking(move || all.read(volume)).await?;
        let rescues = records.into_iter().map(|(record, body)| self.rescue_shard(record.header, body.into()));
        let outcomes = stream::iter(Vec::from_iter(rescues)).buffer_unordered(SHARDS_AT_ONCE);
        outcomes.fold(Ok(()), |all, one| ready(all.and(one))).await
    }

    async fn rescue_shard(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        let _arrival = self.arrivals.enter(header.object.id).await;
        if self.can_spare(&header) {
            return Ok(());
        }
        // If all disks are full, the SSD takes it. That gets the journal's room back.
        let berth = self.disks.place(&header, true).or_else(|_| self.disks.place_at_home(&header, true))?;
        let turn = berth.disk.wait_for_turn(Purpose::of_repair(true), body.len()).await?;
        self.keep(berth, turn, header, body).await
    }

    /// A journal goes once each of its shards is on a disk, or is unwanted.
    pub(super) async fn remove_spare_journals(&self) {
        let remove = async {
            let (volumes, all) = self.journals_left_behind().await?;
            for volume in volumes {
                let (reading, removing) = (all.clone(), all.clone());
                let records = self.env.blocking(move || reading.read(volume)).await?;
                if records.iter().all(|(record, _)| self.can_spare(&record.header)) {
                    self.replica.confirm().await?;
                    self.env.blocking(move || removing.remove(volume)).await?;
                }
            }
            Result::<()>::Ok(())
        };
        if let Err(error) = remove.await {
            tracing::debug!(%error, "can't remove a journal that was left behind");
        }
    }

    fn can_spare(&self, header: &ShardHeader) -> bool {
        self.disks.sound(header.object.id).is_some()
            || is_unwanted(&self.replica.read(), self.replica.node(), header)
    }

    async fn journals_left_behind(&self) -> Result<(Vec<VolumeName>, Journals)> {
        let home = self.disks.home.clone();
        let list = move || Journals::open(&*home).and_then(|all| Ok((all.volumes()?, all)));
        let (mut volumes, all) = self.env.blocking(list).await?;
        volumes.retain(|&volume| !self.disks.loaded().iter().any(|disk| disk.shelf.may_append_to(volume)));
        Ok((volumes, all))
    }
}
