//! Applies patches as a restore would. One that was made wrongly is a sound chunk, so examining its pack shows nothing.

use std::collections::{BTreeMap, HashSet};

use cairn_core::{ErrorKind, Result};
use cairn_format::{chunk::ChunkRef, tree::Region};
use futures::{StreamExt, stream};

use super::{
    context::{KeyNumber, Reading},
    damage::Gaps,
    records::fingerprint,
};

/// How many wait to be sorted by their bases: 20 MB.
const WAITING_REGIONS: usize = 1 << 16;
/// The bytes of the regions in one read. Their bases are about as long.
const BATCH_BYTES: u64 = 8 << 20;
const BATCHES_AT_ONCE: usize = 4;
/// A patch is listed by each snapshot until it changes. Forgetting costs time.
const REMEMBERED_PATCHES: usize = 900_000;

#[derive(Default)]
pub struct Patches {
    waiting: Vec<(KeyNumber, Region)>,
    seen: HashSet<u64>,
}

impl Patches {
    /// Takes the check's share of these patched regions.
    pub fn add(&mut self, check: &Reading, key_number: KeyNumber, regions: Vec<Region>) {
        let share = check.read_share;
        if self.seen.len() > REMEMBERED_PATCHES {
            self.seen.clear();
        }
        let is_drawn = |region: &Region| {
            let content = region.content_id().map_or(0, |id| id.prefix());
            self.seen
                .insert(region.chunks().fold(content, |all, chunk| all.rotate_left(1) ^ fingerprint(&chunk)))
                && (check.reader.env().random() as f64) < share * u64::MAX as f64
        };
        if share > 0.0 {
            self.waiting.extend(regions.into_iter().filter(is_drawn).map(|region| (key_number, region)));
        }
    }

    pub fn has_enough(&self) -> bool {
        self.waiting.len() >= WAITING_REGIONS
    }

    /// Notes the waiting patches that give wrong bytes, or are out of reach. Chunks that are lost are left to the other stages.
    pub async fn verify(&mut self, check: &Reading, gaps: &mut Gaps) -> Result<()> {
        // The patches of all nights against one base are put together, where the base was first met. So it is read
        // once, and in its file's order.
        let mut first_places = BTreeMap::new();
        let mut placed: Vec<_> = (self.waiting.drain(..).enumerate())
            .map(|(place, (key_number, region))| {
                let base = region.chunks().nth(1).map(|base| base.id);
                (key_number, *first_places.entry(base).or_insert(place), region)
            })
            .collect();
        placed.sort_by_key(|&(key_number, place, _)| (key_number, place));
        let mut bytes = 0;
        let batches = placed.chunk_by(|(key_number, ..), (next_key_number, _, region)| {
            bytes = Some(bytes + region.len)
                .filter(|&sum| sum <= BATCH_BYTES && key_number == next_key_number)
                .unwrap_or(0);
            bytes > 0
        });
        let mut verified = stream::iter(batches)
            .map(|batch| {
                let (reader, keys) = (check.reader.clone(), check.keys[&batch[0].0]);
                let regions: Vec<Region> = batch.iter().map(|(.., region)| region.clone()).collect();
                check.reader.env().spawn(async move {
                    let mut wanted: Vec<ChunkRef> = regions.iter().flat_map(Region::chunks).collect();
                    wanted.sort_by_key(fingerprint);
                    wanted.dedup();
                    let read = reader.read(&keys, &wanted).await?;
                    let find = |chunk| {
                        let at = wanted.binary_search_by_key(&fingerprint(&chunk), fingerprint);
                        read[at.expect("every chunk was asked for")].clone()
                    };
                    let failure = |region: &Region| {
                        let error = match region.chunks().map(find).collect::<Result<Vec<_>>>() {
                            Ok(chunks) => region.bytes(&keys, &mut chunks.into_iter().map(Ok)).err(),
                            Err(error) => error.is(ErrorKind::Unavailable).then_some(error),
                        };
                        region.chunk.zip(error)
                    };
                    Result::<Vec<_>>::Ok(regions.iter().filter_map(failure).collect())
                })
            })
            .buffered(BATCHES_AT_ONCE);
        while let Some(failures) = verified.next().await {
            failures?.iter().try_for_each(|(patch, error)| gaps.note(fingerprint(patch), error))?;
        }
        Ok(())
    }
}
