//! Checking another writer's copy of a chunk before relying on it. Any host can publish any bytes under a data
//! chunk's id, and nodes can't tell.
//!
//! Sealing is deterministic, so this host seals the chunk again and compares digests with the nodes that hold the
//! copy. Only a copy that doesn't match is downloaded: it may be forged, or compressed by another version of zstd.

use std::collections::BTreeSet;

use cairn_core::{Entry, ErrorKind, ObjectRef, Place};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef, Effort},
    keys::HostKeys,
};
use cairn_ledger::PackSet;
use cairn_store::messages::Parity;
use futures::{StreamExt, future::join, stream};
use tokio::time::Instant;

use super::{Origin, Shared};

/// Copies that lie together were most likely compressed alike, so after this many misses in a row the rest of a
/// batch isn't sealed again.
const MOST_MISSES: usize = 8;
/// Enough to hide round trips. Each node bounds its own work.
const PACKS_AT_ONCE: usize = 16;

/// A chunk that this host has met, and how to get at its content.
#[derive(Clone)]
pub(super) enum Met {
    InMemory(Chunk),
    InSource { reference: ChunkRef, len: usize, origin: Origin },
}

impl Met {
    pub(super) fn reference(&self) -> ChunkRef {
        match self {
            Self::InMemory(chunk) => chunk.reference,
            Self::InSource { reference, .. } => *reference,
        }
    }

    /// May block. `None` if the source has changed.
    pub(super) fn load(&self, keys: &HostKeys) -> Option<Chunk> {
        match self {
            Self::InMemory(chunk) => Some(chunk.clone()),
            &Self::InSource { reference, len, ref origin } => {
                let content =
                    origin.source.reread(origin.offset, len).filter(|content| content.len() == len)?;
                reference.names(keys, &content).then_some(Chunk { reference, children: Vec::new(), content })
            }
        }
    }
}

impl Shared {
    /// The numbers of the chunks whose copies aren't known to be right.
    ///
    /// Trees are read whatever the options say. A forged one would cost all that lies below it, and a check
    /// can convict its forger only if there is a good copy.
    pub(super) async fn unverified(&self, chunks: &[Met], mut found: Vec<(usize, Place)>) -> Vec<usize> {
        found.retain(|(_, place)| place.pack.id.writer() != self.lease.writer());
        let (mut unverified, unsafe_packs) =
            join(self.with_wrong_bytes(chunks, &found), self.with_wrong_parity(chunks, &found)).await;
        unverified.extend(
            found.iter().filter(|(_, place)| unsafe_packs.contains(&place.pack.id)).map(|(at, _)| at),
        );
        unverified
    }

    /// Rule 27: the packs that may not outlast the loss of a node. Trees are never in another host's packs.
    async fn with_wrong_parity(&self, chunks: &[Met], found: &[(usize, Place)]) -> PackSet {
        let is_due = |&&(at, _): &&(usize, Place)| {
            self.options.verify_reuse && chunks[at].reference().kind == ChunkKind::Data
        };
        let packs: BTreeSet<_> = found.iter().filter(is_due).map(|(_, place)| place.pack).collect();
        let verify = |pack: ObjectRef| async move {
            let (began, mut has_waited) = (Instant::now(), false);
            loop {
                match self.cluster.objects.verify_parity(pack, false).await {
                    Ok(parity) => {
                        if has_waited {
                            self.patience.renew();
                        }
                        return (parity != Parity::Agrees).then_some(pack.id);
                    }
                    Err(error) if error.is(ErrorKind::Unavailable) && self.patience.wait(began).await => {
                        has_waited = true;
                    }
                    Err(error) => {
                        tracing::info!(%error, "uploading chunks again whose parity wasn't verified");
                        return Some(pack.id);
                    }
                }
            }
        };
        let verdicts: Vec<_> =
            stream::iter(packs).map(verify).buffer_unordered(PACKS_AT_ONCE).collect().await;
        verdicts.into_iter().flatten().collect()
    }

    async fn with_wrong_bytes(&self, chunks: &[Met], found: &[(usize, Place)]) -> Vec<usize> {
        let (mut to_read, data): (Vec<_>, Vec<_>) =
            found.iter().copied().partition(|&(at, _)| chunks[at].reference().kind == ChunkKind::Tree);
        if self.options.verify_reuse && !data.is_empty() {
            let matches = self.compare(chunks, &data).await;
            to_read
                .extend(data.into_iter().zip(matches).filter(|(_, matches)| !matches).map(|(copy, _)| copy));
        }
        self.read_back(chunks, to_read).await
    }

    async fn compare(&self, chunks: &[Met], copies: &[(usize, Place)]) -> Vec<bool> {
        let (wanted, places): (Vec<_>, Vec<_>) =
            copies.iter().map(|&(at, place)| ((chunks[at].clone(), place.len as usize), place)).unzip();
        let (keys, mut effort, mut misses) = (self.keys, Effort::Quick, 0);
        let seal_again = move |number: usize| {
            let (chunk, len) = wanted.get(number).filter(|_| misses < MOST_MISSES)?;
            let stored = chunk.load(&keys)?.seal_to_length(*len, &mut effort);
            misses = if stored.is_some() { 0 } else { misses + 1 };
            stored
        };
        self.cluster.objects.compare(places, seal_again).await
    }

    async fn read_back(&self, chunks: &[Met], mut untried: Vec<(usize, Place)>) -> Vec<usize> {
        let mut unverified = Vec::new();
        if untried.is_empty() {
            return unverified;
        }
        let (began, mut has_waited) = (Instant::now(), false);
        loop {
            let wanted = Vec::from_iter(untried.iter().map(|&(at, _)| chunks[at].reference()));
            let entries = Vec::from_iter(
                wanted.iter().zip(&untried).map(|(wanted, &(_, place))| Entry { chunk: wanted.id, place }),
            );
            let keys = self.keys;
            let open = move |number: usize, stored: bytes::Bytes| {
                Chunk::open(&keys, &wanted[number], &stored).map(drop)
            };
            let outcomes = self.reader.read_entries(&entries, open).await;
            let mut forgery = None;
            for (copy, outcome) in std::mem::take(&mut untried).into_iter().zip(outcomes) {
                match outcome {
                    Ok(()) => {}
                    Err(error) if error.is(ErrorKind::Unavailable) => untried.push(copy),
                    Err(error) => {
                        unverified.push(copy.0);
                        forgery = forgery.or(Some(error).filter(|error| error.is(ErrorKind::Corrupt)));
                    }
                }
            }
            if let Some(error) = forgery {
                tracing::warn!(%error, "uploading a good copy of a stored chunk; have the admin run `cairn check --read-data`");
            }
            if untried.is_empty() {
                if has_waited {
                    self.patience.renew();
                }
                return unverified;
            }
            has_waited = true;
            if !self.patience.wait(began).await {
                tracing::info!(chunks = untried.len(), "uploading chunks again whose nodes don't answer");
                unverified.extend(untried.into_iter().map(|(at, _)| at));
                return unverified;
            }
        }
    }
}
