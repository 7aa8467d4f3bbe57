//! Finding out which chunks are stored already.

use std::sync::Arc;

use cairn_core::{ChunkId, Epoch, ObjectId, Place, Result};
use cairn_format::chunk::ChunkRef;
use cairn_index::Answer;
use cairn_ledger::{PackSet, queries::WhichOffered};
use tokio::sync::OwnedSemaphorePermit;

use super::{Nature, Offer, Shared, cache::Hit, loans::Room, verify::Met};

/// What a chunk costs in memory beside its content.
const CHUNK_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The snapshot may refer to the copy in this pack.
    Held(ObjectId),
    /// Another host means to upload it.
    Claimed,
    Missing,
}

impl Verdict {
    fn pack(self) -> Option<ObjectId> {
        match self {
            Self::Held(pack) => Some(pack),
            Self::Claimed | Self::Missing => None,
        }
    }
}

impl Shared {
    pub(super) async fn accept(self: &Arc<Self>, mut offers: Vec<Offer>) -> Result<()> {
        let size = |offer: &Offer| {
            offer.chunk.content.len() + size_of_val(&offer.chunk.children[..]) + CHUNK_OVERHEAD_BYTES
        };
        let bytes: usize = offers.iter().map(size).sum();
        let is_short = self.memory.available_permits() < bytes.min(self.memory_bytes);
        let memory = match is_short.then(|| self.packer.loans.borrow(bytes)).flatten() {
            Some(loan) => loan,
            None => Arc::new([self.reserve(bytes).await]),
        };
        let mut reuse = self.reuse.lock();
        offers.retain(|offer| reuse.meet(offer.chunk.id()));
        drop(reuse);
        if !offers.is_empty() {
            self.work.start(self.clone().sort_out(offers, memory));
        }
        Ok(())
    }

    pub(super) async fn reserve(&self, bytes: usize) -> OwnedSemaphorePermit {
        let permits = bytes.min(self.memory_bytes) as u32;
        self.memory.clone().acquire_many_owned(permits).await.expect("the semaphore is never closed")
    }

    async fn sort_out(self: Arc<Self>, offers: Vec<Offer>, memory: Room) -> Result<()> {
        let chunks: Vec<_> = offers.iter().map(|offer| Met::InMemory(offer.chunk.clone())).collect();
        let verdicts = self.look_up(&chunks, !self.options.dry_run).await?;
        drop(chunks);
        let lens = || offers.iter().map(|offer| offer.chunk.content.len());
        let stored =
            lens().zip(&verdicts).filter(|(_, verdict)| verdict.pack().is_some()).map(|(len, _)| len);
        self.packer.loans.note_looked_up(lens().sum(), stored.sum());
        let (mut missing, mut claimed) = (Vec::new(), Vec::new());
        for (Offer { chunk, origin, nature }, verdict) in offers.into_iter().zip(verdicts) {
            match (verdict, origin) {
                _ if self.distrusted.lock().contains(&chunk.id()) => missing.push((chunk, nature)),
                (Verdict::Held(_), _) => {}
                (Verdict::Claimed, Some(origin)) if self.options.honour_claims => {
                    claimed.push((chunk, origin))
                }
                _ => missing.push((chunk, nature)),
            }
        }
        missing.extend(self.put_off(claimed).into_iter().map(|chunk| (chunk, Nature::default())));
        self.pack(missing).await?;
        drop(memory);
        Ok(())
    }

    pub(super) async fn locate(&self, chunks: &[ChunkRef]) -> Result<Vec<Option<ObjectId>>> {
        // The source is then read again, and only with a chunk's content can its copy be verified without a download.
        if self.parent.as_ref().is_some_and(|parent| parent.is_distrusted) {
            return Ok(vec![None; chunks.len()]);
        }
        let verdicts = self.ask_indexes(chunks.iter().map(|chunk| chunk.id).collect(), false, None).await?;
        Ok(verdicts.into_iter().map(Verdict::pack).collect())
    }

    /// For chunks that the parent doesn't vouch for.
    pub(super) async fn look_up(&self, chunks: &[Met], claim: bool) -> Result<Vec<Verdict>> {
        self.ask_indexes(chunks.iter().map(|chunk| chunk.reference().id).collect(), claim, Some(chunks)).await
    }

    /// Asks the cached index, then the index servers, and takes up the packs that they name.
    async fn ask_indexes(
        &self,
        ids: Vec<ChunkId>,
        claim: bool,
        verify: Option<&[Met]>,
    ) -> Result<Vec<Verdict>> {
        loop {
            let epoch = self.reuse.lock().epoch();
            let remembered = self.cache.get(&ids).await;
            let mut verdicts = self.judge_hits(&remembered, epoch).await?;
            let mut found = Vec::new();
            let open: Vec<usize> = (0..ids.len()).filter(|&at| verdicts[at] == Verdict::Missing).collect();
            if !open.is_empty() {
                let asked: Vec<ChunkId> = open.iter().map(|&at| ids[at]).collect();
                let lookups = self.cluster.index.lookup(self.lease.writer(), epoch, &asked, claim).await;
                if lookups.contended {
                    self.checkpoints.hurry();
                }
                let named = lookups.answers.iter().filter_map(|answer| match answer {
                    Answer::Present(place) => Some(place.pack),
                    Answer::Claimed | Answer::Absent => None,
                });
                let out_of_reach = self.out_of_reach(named).await?;
                if !out_of_reach.is_empty() {
                    tracing::info!(
                        packs = out_of_reach.len(),
                        "uploading chunks again whose packs are out of reach"
                    );
                }
                for (&at, answer) in open.iter().zip(lookups.answers) {
                    verdicts[at] = match answer {
                        Answer::Present(place) if out_of_reach.contains(&place.pack.id) => Verdict::Missing,
                        Answer::Present(place) => {
                            found.push((at, place));
                            Verdict::Held(place.pack.id)
                        }
                        Answer::Claimed => Verdict::Claimed,
                        Answer::Absent => Verdict::Missing,
                    };
                }
            }
            if self.reuse.lock().adopt(epoch, verdicts.iter().filter_map(|verdict| verdict.pack())) {
                let is_unfamiliar = |&&(at, place): &&(usize, Place)| {
                    verify.is_some() && remembered[at].is_none_or(|hit| hit.pack != place.pack.id)
                };
                for at in self
                    .unverified(
                        verify.unwrap_or_default(),
                        found.iter().filter(is_unfamiliar).copied().collect(),
                    )
                    .await
                {
                    verdicts[at] = Verdict::Missing;
                }
                // A copy that is remembered isn't verified again, so it must have been now.
                if verify.is_some() {
                    let copy = |at: usize| Some((ids[at], verdicts[at].pack()?));
                    self.cache.note(epoch, found.iter().filter_map(|&(at, _)| copy(at)));
                    self.give_receipts((0..ids.len()).filter_map(copy));
                }
                return Ok(verdicts);
            }
        }
    }

    /// Rule 8. The epoch rises whenever a pack stops being offered, so only entries from another epoch need
    /// the ledger's word.
    async fn judge_hits(&self, remembered: &[Option<Hit>], epoch: Epoch) -> Result<Vec<Verdict>> {
        // A hit doesn't name its pack's group, so only the index can say whether that is in doubt (rule 21).
        let is_calm = !self.reach.has_doubts();
        let believed = || remembered.iter().map(|hit| hit.filter(|hit| hit.is_believed && is_calm));
        let doubtful: PackSet =
            believed().flatten().filter(|hit| hit.epoch != epoch).map(|hit| hit.pack).collect();
        let confirmed = match doubtful.is_empty() {
            true => doubtful,
            false => self.cluster.ledger.ask(WhichOffered(doubtful.into_iter().collect())).await?,
        };
        let offered =
            believed().map(|hit| hit.filter(|hit| hit.epoch == epoch || confirmed.contains(&hit.pack)));
        Ok(offered.map(|hit| hit.map_or(Verdict::Missing, |hit| Verdict::Held(hit.pack))).collect())
    }
}
