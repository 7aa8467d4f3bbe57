//! Sending reads to nodes. Small pieces that are asked for together share a request, since a node spends far
//! more on a request than on a piece. No timer waits for company.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cairn_core::{NodeId, Result, ensure, error};
use cairn_env::Endpoint;
use cairn_ledger::ClusterMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    Objects,
    objects::{Errand, endpoint},
};
use crate::messages::{Piece, Read, ReadForHost, ReadForRepair, ReadTrees};

/// A larger piece is worth a request of its own.
const SMALL_PIECE_BYTES: usize = 64 << 10;
/// A node reads a request's pieces one after another, so these bound what one of them can wait behind.
const BATCH_BYTES: usize = 256 << 10;
const BATCH_PIECES: usize = 64;

/// The request that each node is about to be sent.
#[derive(Default)]
pub struct Batches(Mutex<BTreeMap<NodeId, Arc<Mutex<Batch>>>>);

#[derive(Default)]
struct Batch {
    pieces: Vec<(Piece, oneshot::Sender<Result<Bytes>>)>,
    bytes: usize,
    has_left: bool,
}

impl Objects {
    pub(super) async fn read_piece(&self, map: &ClusterMap, node: NodeId, piece: Piece) -> Result<Bytes> {
        ensure!(!map.is_gone(node), NotFound, "node {node} is gone");
        let (to, len) = (endpoint(map, node)?, piece.ranges.span().len());
        if len > SMALL_PIECE_BYTES {
            return self.request(node, &to, vec![piece]).await?.remove(0);
        }
        let (reply, read) = oneshot::channel();
        {
            let mut batches = self.batches.0.lock();
            let open = batches.get(&node).cloned();
            let has_room = |batch: &Batch| {
                !batch.has_left && batch.pieces.len() < BATCH_PIECES && batch.bytes + len <= BATCH_BYTES
            };
            if let Some(mut batch) = open.as_ref().map(|batch| batch.lock()).filter(|batch| has_room(batch)) {
                batch.bytes += len;
                batch.pieces.push((piece, reply));
            } else {
                let batch =
                    Arc::new(Mutex::new(Batch { pieces: vec![(piece, reply)], bytes: len, has_left: false }));
                batches.insert(node, batch.clone());
                self.env.spawn(self.clone().send(node, to, batch)).detach();
            }
        }
        read.await.unwrap_or_else(|_| Err(error!(Unavailable, "this process is stopping")))
    }

    async fn send(self, node: NodeId, to: Endpoint, batch: Arc<Mutex<Batch>>) {
        // The tasks that are ready run first, and may add their pieces.
        tokio::task::yield_now().await;
        let batch = std::mem::replace(&mut *batch.lock(), Batch { has_left: true, ..Batch::default() });
        let (pieces, replies): (Vec<_>, Vec<_>) = batch.pieces.into_iter().unzip();
        let reads =
            self.request(node, &to, pieces).await.unwrap_or_else(|error| vec![Err(error); replies.len()]);
        replies.into_iter().zip(reads).for_each(|(reply, read)| drop(reply.send(read)));
    }

    /// One request, with a result for each piece.
    async fn request(&self, node: NodeId, to: &Endpoint, pieces: Vec<Piece>) -> Result<Vec<Result<Bytes>>> {
        let awaited = self.health.await_from(node, pieces.iter().map(|piece| piece.ranges.len()).sum());
        let (request, none) = (Read(pieces), Bytes::new());
        let reply = match self.errand {
            Errand::Plain => self.env.call_bulk(to, &request, none).await,
            Errand::Trees => self.env.call_bulk(to, &ReadTrees(Read(request.0.clone())), none).await,
            Errand::ForHost => self.env.call_bulk(to, &ReadForHost(Read(request.0.clone())), none).await,
            Errand::Repair { is_urgent } => {
                self.env
                    .call_bulk(to, &ReadForRepair { read: Read(request.0.clone()), is_urgent }, none)
                    .await
            }
        };
        let (results, mut bulk) = reply.inspect_err(|_| self.health.suspect(node))?;
        awaited.note_answered();
        let served = || request.0.iter().zip(&results);
        let expected: usize =
            served().filter(|(_, read)| read.is_ok()).map(|(piece, _)| piece.ranges.len()).sum();
        ensure!(
            results.len() == request.0.len() && bulk.len() == expected,
            Unavailable,
            "the answer of node {node} doesn't fit the request"
        );
        Ok(served().map(|(piece, read)| read.clone().map(|()| bulk.split_to(piece.ranges.len()))).collect())
    }
}
