//! Serving shards.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{ErrorKind, ObjectKind, Principal, Result, ensure, error};
use cairn_store_client::{
    MAX_OBJECT_BYTES, Ranges, ShardHeader,
    messages::{Held, MAX_BATCH, Piece, Read, ReadForHost, ReadForRepair, ReadTrees, Survey},
};
use cairn_store_disk::disks::{Admission, LoadedDisk, Purpose};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use super::Store;

/// A read keeps its place at the disk for this long while there is no room for its reply. Its caller may be slow or frozen.
const REPLY_PATIENCE: Duration = Duration::from_millis(100);

type Found = Result<(Arc<LoadedDisk>, ShardHeader, Ranges)>;

impl Store {
    pub(super) async fn read(
        self: Arc<Self>,
        peer: Principal,
        Read(pieces): Read,
        _: Bytes,
    ) -> Result<(Vec<Result<()>>, Bytes)> {
        self.read_pieces(peer, Purpose::of_reader(peer), pieces, false).await
    }

    pub(super) async fn read_trees(
        self: Arc<Self>,
        peer: Principal,
        ReadTrees(Read(pieces)): ReadTrees,
        _: Bytes,
    ) -> Result<(Vec<Result<()>>, Bytes)> {
        self.read_pieces(peer, Purpose::of_reader(peer), pieces, true).await
    }

    pub(super) async fn read_for_host(
        self: Arc<Self>,
        peer: Principal,
        ReadForHost(Read(pieces)): ReadForHost,
        _: Bytes,
    ) -> Result<(Vec<Result<()>>, Bytes)> {
        self.read_pieces(peer, Purpose::Restore, pieces, false).await
    }

    pub(super) async fn read_for_repair(
        self: Arc<Self>,
        peer: Principal,
        ReadForRepair { read: Read(pieces), is_urgent }: ReadForRepair,
        _: Bytes,
    ) -> Result<(Vec<Result<()>>, Bytes)> {
        self.read_pieces(peer, Purpose::of_repair(is_urgent), pieces, false).await
    }

    async fn read_pieces(
        &self,
        peer: Principal,
        purpose: Purpose,
        pieces: Vec<Piece>,
        are_trees: bool,
    ) -> Result<(Vec<Result<()>>, Bytes)> {
        self.admit(peer)?;
        let bytes: usize = pieces.iter().map(|piece| piece.ranges.span().len()).sum();
        ensure!(pieces.len() <= MAX_BATCH && bytes <= MAX_OBJECT_BYTES, Invalid, "too much in one read");
        let find = || Vec::from_iter(pieces.iter().map(|piece| self.find(peer, piece.clone())));
        let is_queued = purpose == Purpose::Restore && !are_trees;
        let mut admission = if is_queued { self.queue_among_restores(peer, &find()).await } else { None };
        let mut room = pin!(cairn_env::serving::reserve_reply(bytes));
        if timeout(REPLY_PATIENCE, &mut room).await.is_err() {
            drop(admission.take());
            room.await;
        }
        let found = find();
        let numbered = found.iter().enumerate().filter_map(|(number, found)| {
            found
                .as_ref()
                .ok()
                .map(|(disk, header, ranges)| (disk.clone(), (number, (*header, ranges.clone()))))
        });
        let reads = by_disk(numbered).into_iter().map(async |(disk, numbered)| {
            let (numbers, pieces): (Vec<_>, Vec<_>) = numbered.into_iter().unzip();
            for (header, ranges) in &pieces {
                if are_trees || header.kind == ObjectKind::Segment {
                    self.copies.fill(&disk, purpose, *header, ranges).await;
                }
            }
            let mut reads = self.copies.read(&disk, purpose, pieces.clone()).await;
            // A shard may have moved to another disk while the read waited for its turn.
            for (read, piece) in reads.iter_mut().zip(pieces) {
                if read.as_ref().is_err_and(|error| error.is(ErrorKind::NotFound))
                    && let Some((disk, _)) = self.disks.locate(piece.0.object.id)
                {
                    *read = disk.read(purpose, vec![piece]).await.remove(0);
                }
            }
            numbers.into_iter().zip(reads)
        });
        let mut served: BTreeMap<_, _> = join_all(reads).await.into_iter().flatten().collect();
        let mut parts = Vec::new();
        let results = found.into_iter().enumerate().map(|(number, found)| {
            found?;
            served.remove(&number).expect("each piece that was found was read").map(|part| parts.push(part))
        });
        let results = results.collect();
        Ok((results, if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }))
    }

    /// A request of many pieces waits only at the first one's disk. Metadata has copies on the SSD, and doesn't wait.
    async fn queue_among_restores(&self, peer: Principal, found: &[Found]) -> Option<Admission> {
        let is_data = |header: &ShardHeader| header.kind == ObjectKind::Pack && !header.is_closed;
        let (disk, header, _) = found.iter().flatten().find(|(_, header, _)| is_data(header))?;
        let here = found.iter().flatten().filter(|(other, ..)| Arc::ptr_eq(other, disk));
        let (seeks, bytes) = (here.clone().count(), here.map(|(.., ranges)| ranges.span().len()).sum());
        let address = disk.shard_store.address(header.object.id).unwrap_or_default();
        Some(disk.readers.enter(self.ages.note_read(peer), address, bytes, seeks).await)
    }

    pub(super) async fn survey(
        self: Arc<Self>,
        peer: Principal,
        request: Survey,
    ) -> Result<Vec<Option<Held>>> {
        self.admit(peer)?;
        ensure!(request.objects.len() <= MAX_BATCH, Invalid, "too many objects in one survey");
        if request.verify {
            self.env.step("store.verifying").await;
            let found = request.objects.iter().filter_map(|&id| self.disks.locate(id));
            // An async closure here has made rustc 1.95 panic in incremental builds.
            let verifications = by_disk(found).into_iter().map(|(disk, shards)| async move {
                for held in shards {
                    disk.verify(held.header).await?;
                }
                disk.save_rot().await;
                Result::<()>::Ok(())
            });
            try_join_all(verifications).await?;
        }
        // Before and after, since a disk may be loaded or dropped in between.
        let check_listed = || if request.is_final { self.disks.check_all_listed() } else { Ok(()) };
        check_listed()?;
        let find = |&id| Ok(self.disks.locate_surely(id)?.map(|(_, held)| held));
        let held = request.objects.iter().map(find).collect();
        check_listed().and(held)
    }

    fn find(&self, peer: Principal, Piece { object, slot, ranges }: Piece) -> Found {
        let is_asked = |(_, held): &(_, Held)| held.header.object == object && held.header.fits(slot);
        let look_again = || self.disks.locate(object.id).filter(is_asked);
        let found = match self.disks.locate_surely(object.id)?.filter(is_asked) {
            None => self.disks.proving_absence(object.id..=object.id, look_again)?,
            found => found,
        };
        let Some((disk, Held { header, .. })) = found else {
            return Err(error!(NotFound, "node {} lacks shard {slot}", self.replica.node()));
        };
        let span = ranges.span();
        ensure!(span.end <= header.payload_len(), Invalid, "{header} has no range {span:?}");
        // Hosts get their own records from the ledger, and ask the index only about chunks that they can name.
        ensure!(
            header.kind == ObjectKind::Pack || peer.is_trusted(),
            Denied,
            "a host may read neither snapshot records nor the index"
        );
        self.check_open_to(peer, &header)?;
        Ok((disk, header, ranges))
    }

    /// Other hosts get from a closed pack only the chunks that they can name.
    pub(super) fn check_open_to(&self, peer: Principal, header: &ShardHeader) -> Result<()> {
        let is_its_own = || {
            let wrote =
                self.replica.read().packs().of_writer(header.object.id.writer()).and_then(|packs| packs.host);
            matches!(peer, Principal::Host { id, .. } if wrote == Some(id))
        };
        let is_open = !header.is_closed || peer.is_trusted() || is_its_own();
        // Later releases then ask by name, so only the user of 0.4.0 reads this, after the words "entries are lost".
        ensure!(
            is_open,
            Denied,
            "pack {} isn't damaged, but Cairn 0.4.0 can't read its trees; upgrade it on this machine",
            header.object.id
        );
        Ok(())
    }
}

/// Splits work by its disk, so that the disks do it at once. Each share keeps its order.
pub(super) fn by_disk<T>(work: impl Iterator<Item = (Arc<LoadedDisk>, T)>) -> Vec<(Arc<LoadedDisk>, Vec<T>)> {
    let mut shares: Vec<(Arc<LoadedDisk>, Vec<T>)> = Vec::new();
    for (disk, item) in work {
        match shares.iter_mut().find(|(known, _)| Arc::ptr_eq(known, &disk)) {
            Some((_, share)) => share.push(item),
            None => shares.push((disk, vec![item])),
        }
    }
    shares
}
