//! Serving shards.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ErrorKind, ObjectKind, Principal, Result, ensure, error};

use super::Store;
use crate::{
    MAX_OBJECT_BYTES, ShardHeader,
    messages::{Held, MAX_BATCH, Piece, Read, Survey},
};

impl Store {
    pub(super) async fn read(
        self: Arc<Self>,
        peer: Principal,
        Read(pieces): Read,
        _: Bytes,
    ) -> Result<(Vec<Result<()>>, Bytes)> {
        self.admit(peer)?;
        let bytes: usize = pieces.iter().map(|piece| piece.range.len()).sum();
        ensure!(pieces.len() <= MAX_BATCH && bytes <= MAX_OBJECT_BYTES, Invalid, "too much in one read");
        let _turn = self.lanes.enter(peer, bytes).await;
        let found: Vec<_> = pieces.into_iter().map(|piece| self.find(peer, piece)).collect();
        let mut served = self.read_shelf(found.iter().flatten().cloned().collect()).await.into_iter();
        let mut parts = Vec::new();
        let results = found.into_iter().map(|found| {
            found?;
            served.next().expect("each piece that was found was read").map(|part| parts.push(part))
        });
        let results = results.collect();
        Ok((results, if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }))
    }

    pub(super) async fn survey(
        self: Arc<Self>,
        peer: Principal,
        request: Survey,
    ) -> Result<Vec<Option<Held>>> {
        self.admit(peer)?;
        ensure!(request.objects.len() <= MAX_BATCH, Invalid, "too many objects in one survey");
        if request.verify {
            for header in request.objects.iter().filter_map(|&id| self.shelf.header(id)) {
                self.verify(header).await?;
            }
        }
        let held =
            |header: ShardHeader| Held { header, rotten: self.rotten.lock().contains(&header.object.id) };
        Ok(request.objects.iter().map(|&id| self.shelf.header(id).map(held)).collect())
    }

    /// Reads a whole shard, to find out whether it is rotten. It fails only if it can't tell.
    pub(super) async fn verify(&self, header: ShardHeader) -> Result<()> {
        let _turn = self.lanes.enter_maintenance().await;
        match self.read_shelf(vec![(header, 0..header.payload_len())]).await.remove(0) {
            Err(error) if error.is(ErrorKind::Io) => Err(error),
            _ => Ok(()),
        }
    }

    fn find(
        &self,
        peer: Principal,
        Piece { object, slot, range }: Piece,
    ) -> Result<(ShardHeader, Range<u32>)> {
        let header =
            self.shelf.header(object.id).filter(|header| header.object == object && header.fits(slot));
        let header =
            header.ok_or_else(|| error!(NotFound, "node {} lacks shard {slot}", self.replica.node()))?;
        ensure!(
            range.start <= range.end && range.end <= header.payload_len(),
            Invalid,
            "{header} has no range {range:?}"
        );
        // Hosts get their own records from the ledger, and ask the index only about chunks that they can name.
        ensure!(
            header.kind == ObjectKind::Pack || peer.is_trusted(),
            Denied,
            "a host may read neither snapshot records nor the index"
        );
        Ok((header, range))
    }

    /// Reads pieces, and has any damage that turns up mended.
    async fn read_shelf(&self, pieces: Vec<(ShardHeader, Range<u32>)>) -> Vec<Result<Bytes>> {
        let results = self.shelf.read(pieces.clone()).await;
        for ((header, _), result) in pieces.iter().zip(&results) {
            if let Err(error) = result
                && error.is(ErrorKind::Corrupt)
                && self.rotten.lock().insert(header.object.id)
            {
                tracing::warn!(%error, "found a rotten shard");
                self.rot_found.notify_one();
            }
        }
        results
    }
}
