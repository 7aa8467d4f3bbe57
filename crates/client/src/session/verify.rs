//! Checking another writer's copy of a chunk before relying on it. Any host can publish any bytes under a data
//! chunk's id, and nodes can't tell.
//!
//! So a copy is downloaded and verified, until enough hosts have done that and vouched for it.

use cairn_core::{ErrorKind, Place};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};

use super::{Origin, Shared};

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
        let (mut to_read, data): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|&(at, _)| chunks[at].reference().kind == ChunkKind::Tree);
        let named = |copies: &[(usize, Place)]| -> Vec<_> {
            copies.iter().map(|&(at, place)| (chunks[at].reference().id, place)).collect()
        };
        if self.options.verify_reuse {
            let vouched = self.cluster.objects.vouch(&named(&data), false).await;
            to_read
                .extend(data.into_iter().zip(vouched).filter(|(_, vouched)| !vouched).map(|(copy, _)| copy));
        }
        let unverified = self.read_back(chunks, to_read.clone()).await;
        to_read.retain(|(at, _)| !unverified.contains(at));
        self.cluster.objects.vouch(&named(&to_read), true).await;
        unverified
    }

    async fn read_back(&self, chunks: &[Met], mut untried: Vec<(usize, Place)>) -> Vec<usize> {
        let mut unverified = Vec::new();
        if untried.is_empty() {
            return unverified;
        }
        loop {
            let (wanted, places): (Vec<ChunkRef>, Vec<Place>) =
                untried.iter().map(|&(at, place)| (chunks[at].reference(), place)).unzip();
            let keys = self.keys;
            let open = move |number: usize, stored: bytes::Bytes| {
                Chunk::open(&keys, &wanted[number], &stored).map(drop)
            };
            let outcomes = self.reader.read_places_with(&places, open).await;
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
            if untried.is_empty() || !self.reader.wait().await {
                unverified.extend(untried.into_iter().map(|(at, _)| at));
                return unverified;
            }
        }
    }
}
