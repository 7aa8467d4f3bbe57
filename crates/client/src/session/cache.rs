//! The client's cached index: the packs of the chunks that it stored or reused lately.
//!
//! It is two files of frames, `len:u32 envelope(ledger:u64 epoch:u64 (chunk[32] pack:u64)*)`. New frames go
//! to the end of one, which takes the other's place when it is full. Nothing is synced or locked: whatever a
//! crash or a second backup leaves half written fails its checksum, and costs lookups.

use std::{io, sync::Arc};

use cairn_core::{ChunkId, Epoch, LedgerId, ObjectId, envelope::Envelope};
use cairn_env::{Disk, Env};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

const FRAME: Envelope = Envelope { name: "cached index", magic: *b"CRNC", version: 1 };
const NEWER: &str = "index";
const OLDER: &str = "index.old";
const RECORD_BYTES: usize = 40;
/// Every backup loads both files, so they stay small enough for that to take about a millisecond.
const MAX_RECORDS_PER_FILE: usize = 16_384;

/// The pack was offered at some time in `epoch` or after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hit {
    pub(super) pack: ObjectId,
    pub(super) epoch: Epoch,
}

pub(super) struct CachedIndex {
    env: Env,
    disk: Option<Arc<dyn Disk>>,
    ledger: LedgerId,
    loaded: OnceCell<FxHashMap<ChunkId, Hit>>,
    unsaved: Mutex<Vec<(ChunkId, Hit)>>,
}

impl CachedIndex {
    pub(super) fn new(env: Env, disk: Option<Arc<dyn Disk>>, ledger: LedgerId) -> Self {
        Self { env, disk, ledger, loaded: OnceCell::new(), unsaved: Mutex::default() }
    }

    pub(super) async fn get(&self, ids: &[ChunkId]) -> Vec<Option<Hit>> {
        let load = || async {
            let (Some(disk), ledger) = (self.disk.clone(), self.ledger) else { return FxHashMap::default() };
            self.env.blocking(move || load(&*disk, ledger)).await
        };
        let loaded = self.loaded.get_or_init(load).await;
        ids.iter().map(|id| loaded.get(id).copied()).collect()
    }

    pub(super) fn note(&self, epoch: Epoch, chunks: impl Iterator<Item = (ChunkId, ObjectId)>) {
        let mut unsaved = self.unsaved.lock();
        let room = MAX_RECORDS_PER_FILE - unsaved.len();
        unsaved.extend(chunks.take(room).map(|(chunk, pack)| (chunk, Hit { pack, epoch })));
    }

    pub(super) async fn save(&self) {
        let frames = encode(self.ledger, &std::mem::take(&mut *self.unsaved.lock()));
        if let Some(disk) = self.disk.clone().filter(|_| !frames.is_empty())
            && let Err(error) = self.env.blocking(move || append(&*disk, &frames)).await
        {
            tracing::debug!(%error, "the cached index wasn't saved");
        }
    }
}

fn load(disk: &dyn Disk, ledger: LedgerId) -> FxHashMap<ChunkId, Hit> {
    let mut hits = FxHashMap::default();
    for name in [OLDER, NEWER] {
        // A file that is far too large isn't ours, whatever it holds.
        let plausible = disk
            .open(name)
            .and_then(|file| file.size())
            .is_ok_and(|size| size < 8 * (MAX_RECORDS_PER_FILE * RECORD_BYTES) as u64);
        let bytes = plausible.then(|| disk.read(name).ok().flatten()).flatten().unwrap_or_default();
        hits.reserve(bytes.len() / RECORD_BYTES);
        if !decode(ledger, &bytes, &mut hits) {
            // Frames appended after the damage would be out of reach.
            let _ = disk.remove(name);
        }
    }
    hits
}

fn append(disk: &dyn Disk, frames: &[u8]) -> io::Result<()> {
    let file = disk.open_or_create(NEWER)?;
    let end = file.size()?;
    file.write_at(frames, end)?;
    if end as usize + frames.len() >= MAX_RECORDS_PER_FILE * RECORD_BYTES {
        disk.rename(NEWER, OLDER)?;
    }
    Ok(())
}

fn encode(ledger: LedgerId, hits: &[(ChunkId, Hit)]) -> Vec<u8> {
    let mut frames = Vec::new();
    for run in hits.chunk_by(|a, b| a.1.epoch == b.1.epoch) {
        let mut body = [ledger.0.to_le_bytes(), run[0].1.epoch.0.to_le_bytes()].concat();
        for (chunk, hit) in run {
            body.extend(chunk.0);
            body.extend(hit.pack.0.to_le_bytes());
        }
        let frame = FRAME.wrap(&body);
        frames.extend((frame.len() as u32).to_le_bytes());
        frames.extend(frame);
    }
    frames
}

/// Reads frames up to the first damaged one, and says whether all were sound.
fn decode(ledger: LedgerId, mut bytes: &[u8], hits: &mut FxHashMap<ChunkId, Hit>) -> bool {
    let number = |bytes: &mut &[u8]| Some(u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?));
    let mut next_frame = |bytes: &mut &[u8]| {
        let len = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
        let mut body = FRAME.open(bytes.split_off(..len as usize)?).ok()?;
        let (written_for, epoch) = (LedgerId(number(&mut body)?), Epoch(number(&mut body)?));
        while written_for == ledger && !body.is_empty() {
            let chunk = ChunkId(*body.split_off(..32)?.first_chunk()?);
            hits.insert(chunk, Hit { pack: ObjectId(number(&mut body)?), epoch });
        }
        Some(())
    };
    while !bytes.is_empty() {
        if next_frame(&mut bytes).is_none() {
            return false;
        }
    }
    true
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn damage_or_another_ledger_only_ever_removes_entries(
        records in proptest::collection::btree_map(proptest::prelude::any::<[u8; 32]>(), (0..9u64, 0..3u64), 1..20),
        at: proptest::sample::Index,
        flip in 1u8..,
    ) {
        let hit = |(id, (pack, epoch))| (ChunkId(id), Hit { pack: ObjectId(pack), epoch: Epoch(epoch) });
        let hits: Vec<_> = records.into_iter().map(hit).collect();
        let read = |ledger, bytes: &[u8]| {
            let mut found = FxHashMap::default();
            (decode(LedgerId(ledger), bytes, &mut found), found)
        };
        let mut bytes = encode(LedgerId(1), &hits);
        assert_eq!(read(1, &bytes), (true, hits.iter().copied().collect()));
        assert!(read(2, &bytes).1.is_empty());
        let at = at.index(bytes.len());
        bytes[at] ^= flip;
        let (sound, found) = read(1, &bytes);
        assert!(!sound && found.into_iter().all(|entry| hits.contains(&entry)));
    }
}
