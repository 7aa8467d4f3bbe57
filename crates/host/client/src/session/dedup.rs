//! Finding out which chunks are stored already.

use std::{sync::Arc, time::Duration};

use cairn_core::{ChunkId, Epoch, ObjectId, Place, Result};
use cairn_env::Env;
use cairn_format::chunk::ChunkRef;
use cairn_index::Answer;
use cairn_ledger::{PackSet, queries::WhichOffered};
use cairn_store_client::SMALL_OBJECT_BYTES;
use parking_lot::{Mutex, Once};
use tokio::time::Instant;

use super::{
    Nature, Offer, Shared,
    cache::Hit,
    verify::Met,
    window::{Room, Window},
};
use crate::waits::Wait;

/// What a chunk costs in memory beside its content.
const CHUNK_OVERHEAD_BYTES: usize = 256;
/// Content in memory while the nodes are prompt, for each core and in all.
const OWN_BYTES_PER_CORE: usize = 4 << 20;
const MOST_OWN_BYTES: usize = 16 << 20;
/// What one core gets through in a second. It is between the rates of text and of data that doesn't compress.
const CORE_BYTES_A_SECOND: f64 = 128e6;
/// This much is likely to become a pack for the wide group, so the handshakes with its nodes are made beside the lookup.
const WIDE_BYTES: usize = 2 * SMALL_OBJECT_BYTES;
/// The wait of a batch is a mean over about this many.
const LOOKUPS_AVERAGED: u32 = 8;

/// The content that waits in memory, from its offer until it is found stored or has been sealed.
pub(super) struct Content {
    pub window: Window,
    own_bytes: usize,
    bytes_a_second: f64,
    wait: Mutex<Option<Duration>>,
    preparation: Once,
}

impl Content {
    pub fn new(env: &Env) -> Self {
        let own_bytes = (env.cores() * OWN_BYTES_PER_CORE).min(MOST_OWN_BYTES);
        let bytes_a_second = env.cores() as f64 * CORE_BYTES_A_SECOND;
        Self {
            window: Window::new(env, own_bytes),
            own_bytes,
            bytes_a_second,
            wait: Mutex::default(),
            preparation: Once::new(),
        }
    }

    /// Makes room for what the cores get through while a batch waits for the nodes, so that they never run dry.
    fn note_wait(&self, took: Duration) {
        let mut wait = self.wait.lock();
        let mean = wait.map_or(took, |mean| (mean * (LOOKUPS_AVERAGED - 1) + took) / LOOKUPS_AVERAGED);
        *wait = Some(mean);
        self.window.resize(self.own_bytes / 2 + (mean.as_secs_f64() * self.bytes_a_second) as usize);
    }
}

/// Why chunks are looked up.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Errand {
    /// They are the parent's, so their copies are neither verified nor claimed.
    Locate,
    Offer,
    /// They were put off for another host's claims.
    Poll,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The snapshot may refer to the copy in this pack.
    Held(ObjectId),
    /// Another host means to upload it.
    Claimed,
    Missing,
}

/// What the indexes say of some chunks. No copy is verified yet.
pub(super) struct Found {
    pub verdicts: Vec<Verdict>,
    /// Those that the servers named, by the numbers of their chunks.
    places: Vec<(usize, Place)>,
    remembered: Vec<Option<Hit>>,
    epoch: Epoch,
    lookup_time: Option<Duration>,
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
        // Content that can't be uploaded would only take the spare memory that the uploads need.
        let memory =
            self.content.window.take_or_borrow_after(bytes, self.packer.until_upload_can_start()).await;
        let mut reuse = self.reuse.lock();
        offers.retain(|offer| reuse.meet(offer.chunk.id()));
        drop(reuse);
        if bytes >= WIDE_BYTES && !self.options.dry_run && self.options.limit_bytes_per_second.is_none() {
            self.content.preparation.call_once(|| self.objects.prepare(bytes));
        }
        if !offers.is_empty() {
            self.work.start(self.clone().sort_out(offers, memory));
        }
        Ok(())
    }

    async fn sort_out(self: Arc<Self>, offers: Vec<Offer>, memory: Room) -> Result<()> {
        let chunks: Vec<_> = offers.iter().map(|offer| Met::InMemory(offer.chunk.clone())).collect();
        let found = self.find(offers.iter().map(|offer| offer.chunk.id()).collect(), Errand::Offer).await?;
        let verdicts = self.verify(&chunks, found).await;
        drop(chunks);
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
        let found = self.find(chunks.iter().map(|chunk| chunk.id).collect(), Errand::Locate).await?;
        Ok(found.verdicts.into_iter().map(Verdict::pack).collect())
    }

    /// Asks the cached index, then the index servers, and takes up the packs that they name.
    pub(super) async fn find(&self, ids: Vec<ChunkId>, errand: Errand) -> Result<Found> {
        let claim = errand != Errand::Locate && !self.options.dry_run;
        loop {
            let looking_up = (errand != Errand::Poll).then(|| self.begin(Wait::Lookups));
            let epoch = self.reuse.lock().epoch();
            let remembered = self.cache.get(&ids).await;
            let mut verdicts = self.judge_hits(&remembered, epoch).await?;
            let (mut places, mut lookup_time) = (Vec::new(), None);
            let open: Vec<usize> = (0..ids.len()).filter(|&at| verdicts[at] == Verdict::Missing).collect();
            if !open.is_empty() {
                let asked: Vec<ChunkId> = open.iter().map(|&at| ids[at]).collect();
                let began = Instant::now();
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
                            places.push((at, place));
                            Verdict::Held(place.pack.id)
                        }
                        Answer::Claimed => Verdict::Claimed,
                        Answer::Absent => Verdict::Missing,
                    };
                }
                lookup_time = (errand == Errand::Offer).then(|| began.elapsed());
            }
            drop(looking_up);
            if self.reuse.lock().adopt(epoch, verdicts.iter().filter_map(|verdict| verdict.pack())) {
                return Ok(Found { verdicts, places, remembered, epoch, lookup_time });
            }
        }
    }

    /// The verdicts on chunks that the parent doesn't vouch for, once the copies that were found for them are verified.
    pub(super) async fn verify(&self, chunks: &[Met], found: Found) -> Vec<Verdict> {
        let Found { mut verdicts, places, remembered, epoch, lookup_time } = found;
        let is_unfamiliar =
            |&&(at, place): &&(usize, Place)| remembered[at].is_none_or(|hit| hit.pack != place.pack.id);
        let (unverified, verifying) =
            self.unverified(chunks, places.iter().filter(is_unfamiliar).copied().collect()).await;
        unverified.into_iter().for_each(|at| verdicts[at] = Verdict::Missing);
        if let Some(lookup) = lookup_time {
            // A copy that was found takes at least another round trip, and far longer if its shard must be rebuilt.
            self.content
                .note_wait(lookup + if places.is_empty() { Duration::ZERO } else { verifying.max(lookup) });
        }
        // A copy that is remembered isn't verified again, so it must have been now.
        let copy = |at: usize| Some((chunks[at].reference().id, verdicts[at].pack()?));
        self.cache.note(epoch, places.iter().filter_map(|&(at, _)| copy(at)));
        self.give_receipts((0..chunks.len()).filter_map(copy));
        verdicts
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
