//! Journals that were left behind, because their disk has gone, or was too full or too broken to take their shards.
//!
//! Those shards were acknowledged, and after a power cut the other nodes may be in the same state. So the node stores them anew.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{ObjectId, Result, ensure};
use cairn_env::Backoff;
use cairn_store_client::ShardHeader;
use cairn_store_disk::{
    disks::Purpose,
    shard_store::{Journals, VolumeName, is_refused_folder},
};
use futures::{StreamExt, stream};

use super::{Store, read::by_disk, sweep::is_unwanted};

const RETRY: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
/// So many share a sync.
const SHARDS_AT_ONCE: usize = 1024;

impl Store {
    /// Runs `repair` after the first attempt, which spares it the shards that the journals have.
    pub(super) async fn rescue_journals_before(self: Arc<Self>, repair: impl Future<Output = ()>) {
        let ((mut changes, mut is_done), mut retry) = (self.rescue_journals().await, RETRY);
        let keep_rescuing = async {
            loop {
                let remove_and_rest = async {
                    self.remove_spare_journals().await;
                    if is_done { std::future::pending().await } else { retry.wait().await }
                };
                tokio::select! {
                    biased;
                    () = self.disks.stray_journals.until_changed_after(changes) => retry = RETRY,
                    () = remove_and_rest => {}
                }
                (changes, is_done) = self.rescue_journals().await;
            }
        };
        futures::future::join(repair, keep_rescuing).await;
    }

    /// Returns how many changes of the disks it has taken in, and whether nothing is left. A journal that fails holds up no other.
    async fn rescue_journals(self: &Arc<Self>) -> (u64, bool) {
        let (changes, mut left) = (self.disks.stray_journals.changes(), BTreeSet::new());
        let listed = self.journals_left_behind().await;
        let mut read = listed.clone().map(drop);
        for (all, volume) in listed.unwrap_or_default() {
            read = read.and(self.rescue_journal(all, volume).await.map(|more| left.extend(more)));
        }
        let has_read_all = read
            .inspect_err(|error| tracing::warn!(%error, "can't read `journal` in the store's folder"))
            .is_ok();
        let is_done = has_read_all && left.is_empty();
        self.disks.stray_journals.note_rescue(changes, left, has_read_all);
        (changes, is_done)
    }

    /// Returns the objects whose shards still depend on it.
    async fn rescue_journal(
        self: &Arc<Self>,
        all: Journals,
        volume: VolumeName,
    ) -> Result<BTreeSet<ObjectId>> {
        let mut records = self.env.blocking(move || all.read(volume)).await?;
        let headers = Vec::from_iter(records.iter().map(|(record, _)| record.header));
        let dependent = self.dependent_on_journal(&headers).await;
        records.retain(|(record, _)| dependent.contains(&record.header.object.id));
        let rescues = records.into_iter().map(|(record, body)| self.rescue_shard(record.header, body));
        let outcomes: Vec<_> =
            stream::iter(Vec::from_iter(rescues)).buffer_unordered(SHARDS_AT_ONCE).collect().await;
        if let Some(error) = outcomes.into_iter().find_map(Result::err) {
            tracing::debug!(%error, "can't store the shards of a journal yet");
        }
        Ok(self.dependent_on_journal(&headers).await)
    }

    async fn rescue_shard(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        let _arrival = self.arrivals.enter(header.object.id).await;
        ensure!(self.disks.sound(header.object.id).is_none(), Unavailable, "its disk is still in service");
        let reservation = self.disks.place_rescued(&header)?;
        let turn = reservation.disk.wait_for_turn(Purpose::of_repair(true), body.len()).await?;
        self.keep(reservation, turn, header, body).await
    }

    /// A journal goes once each of its shards is synced on a disk, or is unwanted.
    pub(super) async fn remove_spare_journals(&self) {
        let remove = async |all: Journals, volume| {
            let reading = all.clone();
            let records = self.env.blocking(move || reading.read(volume)).await?;
            let headers = Vec::from_iter(records.into_iter().map(|(record, _)| record.header));
            if !self.dependent_on_journal(&headers).await.is_empty() {
                return Ok(());
            }
            self.replica.confirm().await?;
            // A slot may have moved back here during that wait.
            if self.dependent_on_journal(&headers).await.is_empty() {
                self.env.blocking(move || all.remove(volume)).await?;
            }
            Result::<()>::Ok(())
        };
        for (all, volume) in self.journals_left_behind().await.unwrap_or_default() {
            if let Err(error) = remove(all, volume).await {
                tracing::debug!(%error, "can't remove a journal that was left behind");
            }
        }
    }

    /// Those of a journal's shards that are wanted, and that no disk has synced. To be listed isn't enough: a disk whose sync has
    /// failed lists the very shards of its journal.
    async fn dependent_on_journal(&self, shards: &[ShardHeader]) -> BTreeSet<ObjectId> {
        let wanted =
            shards.iter().filter(|header| !is_unwanted(&self.replica.read(), self.replica.node(), header));
        let mut dependent = BTreeSet::from_iter(wanted.map(|header| header.object.id));
        let listed =
            dependent.iter().filter_map(|&id| self.disks.locate(id)).filter(|(_, held)| !held.rotten);
        let holders = by_disk(listed);
        for (disk, shards) in holders {
            if disk.sync().await.is_ok() {
                for held in shards {
                    dependent.remove(&held.header.object.id);
                }
            }
        }
        dependent
    }

    async fn journals_left_behind(&self) -> Result<Vec<(Journals, VolumeName)>> {
        let home = self.disks.home.clone();
        let list = move || match Journals::open(&*home) {
            Ok(all) => Ok(Vec::from_iter(all.volumes()?.into_iter().map(|volume| (all.clone(), volume)))),
            Err(error) if is_refused_folder(&error) => Ok(Vec::new()),
            Err(error) => Err(error),
        };
        let mut journals = self.env.blocking(list).await?;
        journals.retain(|&(_, volume)| {
            !self.disks.loaded().iter().any(|disk| disk.shard_store.may_append_to(volume))
        });
        Ok(journals)
    }
}
