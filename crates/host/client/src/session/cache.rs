//! The client's cached index: the packs of the chunks that it stored or reused lately.
//!
//! It is two files of frames, `len:u32 envelope(ledger:u64 epoch:u64 parent:u64 snapshot:u64 (chunk[32] pack:u64)*)`.
//! New frames go to the end of one, which takes the other's place when it is full. Nothing is synced or locked:
//! whatever a crash or a second backup leaves half written fails its checksum, and costs lookups.
//!
//! If every disk of a cluster goes back in time, epochs and pack ids recur, and mean something else. Snapshot ids
//! are hashes and don't. So only the frames of the parent snapshot and its ancestors are believed.

use std::{io, sync::Arc};

use cairn_core::{ChunkId, Epoch, LedgerId, ObjectId, SnapshotId, envelope::Envelope};
use cairn_env::{Disk, Env};
use cairn_ledger::Parent;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

const FRAME: Envelope = Envelope { name: "cached index", magic: *b"CRNC", version: 2 };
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
    /// If not, it counts only once an index server has named the same pack.
    pub(super) is_believed: bool,
}

/// Stands for no snapshot in a frame.
const NONE: SnapshotId = SnapshotId(0);

/// Where a backup stands in the cluster's history.
#[derive(Clone, Copy)]
struct Lineage {
    ledger: LedgerId,
    parent: SnapshotId,
}

pub(super) struct CachedIndex {
    env: Env,
    disk: Option<Arc<dyn Disk>>,
    lineage: Lineage,
    /// A copy that is remembered isn't verified again, and those of a distrusted parent must be. A damaged parent may
    /// lack chunks that are remembered, in a pack that is still offered.
    is_void: bool,
    loaded: OnceCell<FxHashMap<ChunkId, Hit>>,
    unsaved: Mutex<Vec<(ChunkId, Hit)>>,
}

impl CachedIndex {
    pub(super) fn new(
        env: Env,
        disk: Option<Arc<dyn Disk>>,
        ledger: LedgerId,
        parent: Option<&Parent>,
    ) -> Self {
        let lineage = Lineage { ledger, parent: parent.map_or(NONE, |parent| parent.snapshot.id) };
        let is_void = parent.is_some_and(|parent| {
            parent.is_distrusted || parent.wholeness == cairn_ledger::Wholeness::Damaged
        });
        Self { env, disk, lineage, is_void, loaded: OnceCell::new(), unsaved: Mutex::default() }
    }

    pub(super) async fn get(&self, ids: &[ChunkId]) -> Vec<Option<Hit>> {
        let load = || async {
            let (Some(disk), lineage) = (self.disk.clone(), self.lineage) else {
                return FxHashMap::default();
            };
            if self.is_void {
                self.env.blocking(move || [NEWER, OLDER].map(|name| disk.remove(name).is_ok())).await;
                return FxHashMap::default();
            }
            self.env.blocking(move || load(&*disk, lineage)).await
        };
        let loaded = self.loaded.get_or_init(load).await;
        ids.iter().map(|id| loaded.get(id).copied()).collect()
    }

    pub(super) fn note(&self, epoch: Epoch, chunks: impl Iterator<Item = (ChunkId, ObjectId)>) {
        let mut unsaved = self.unsaved.lock();
        let room = MAX_RECORDS_PER_FILE - unsaved.len();
        unsaved
            .extend(chunks.take(room).map(|(chunk, pack)| (chunk, Hit { pack, epoch, is_believed: true })));
    }

    /// `snapshot` is the one that this backup has committed, if it has.
    pub(super) async fn save(&self, snapshot: Option<SnapshotId>) {
        let frames =
            encode(self.lineage, snapshot.unwrap_or(NONE), &std::mem::take(&mut *self.unsaved.lock()));
        if let Some(disk) = self.disk.clone().filter(|_| !frames.is_empty())
            && let Err(error) = self.env.blocking(move || append(&*disk, &frames)).await
        {
            tracing::debug!(%error, "the cached index wasn't saved");
        }
    }
}

fn load(disk: &dyn Disk, mut lineage: Lineage) -> FxHashMap<ChunkId, Hit> {
    let mut hits = FxHashMap::default();
    for name in [NEWER, OLDER] {
        // A file that is far too large isn't ours, whatever it holds.
        let plausible = disk
            .open(name)
            .and_then(|file| file.size())
            .is_ok_and(|size| size < 8 * (MAX_RECORDS_PER_FILE * RECORD_BYTES) as u64);
        let bytes = plausible.then(|| disk.read(name).ok().flatten()).flatten().unwrap_or_default();
        hits.reserve(bytes.len() / RECORD_BYTES);
        if !decode(&mut lineage, &bytes, &mut hits) {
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

fn encode(Lineage { ledger, parent }: Lineage, snapshot: SnapshotId, hits: &[(ChunkId, Hit)]) -> Vec<u8> {
    // A snapshot without new chunks still links its parent to its child.
    let link = (hits.is_empty() && snapshot != NONE).then_some(hits);
    let mut frames = Vec::new();
    for run in hits.chunk_by(|a, b| a.1.epoch == b.1.epoch).chain(link) {
        let epoch = run.first().map_or(0, |(_, hit)| hit.epoch.0);
        let mut body = [ledger.0, epoch, parent.0, snapshot.0].map(u64::to_le_bytes).concat();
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

/// Reads frames up to the first damaged one, and says whether all were sound. It adds their entries from the newest
/// to the oldest, and leaves `lineage` at the oldest ancestor that they name.
fn decode(lineage: &mut Lineage, mut bytes: &[u8], hits: &mut FxHashMap<ChunkId, Hit>) -> bool {
    let mut frames = Vec::new();
    while let Some((frame, rest)) = split_frame(bytes) {
        frames.push(frame);
        bytes = rest;
    }
    let mut believed = None;
    for ([ledger, epoch, parent, snapshot], records) in frames.into_iter().rev() {
        if LedgerId(ledger) != lineage.ledger {
            continue;
        }
        if SnapshotId(snapshot) == lineage.parent && lineage.parent != NONE {
            (believed, lineage.parent) = (Some(snapshot), SnapshotId(parent));
        }
        for record in records {
            let (chunk, pack) = record.split_first_chunk().expect("a record begins with an id");
            let pack = ObjectId(u64::from_le_bytes(pack.try_into().expect("and ends with a number")));
            let hit = Hit { pack, epoch: Epoch(epoch), is_believed: believed == Some(snapshot) };
            hits.entry(ChunkId(*chunk)).or_insert(hit);
        }
    }
    bytes.is_empty()
}

/// The four numbers and the records of a frame.
type Frame<'a> = ([u64; 4], &'a [[u8; RECORD_BYTES]]);

fn split_frame(mut bytes: &[u8]) -> Option<(Frame<'_>, &[u8])> {
    let len = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
    let (numbers, records) = FRAME.open(bytes.split_off(..len as usize)?).ok()?.split_at_checked(32)?;
    let numbers = numbers.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    Some(((numbers, records.as_chunks().0), bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(ledger: u64, parent: u64) -> Lineage {
        Lineage { ledger: LedgerId(ledger), parent: SnapshotId(parent) }
    }

    fn hit(id: [u8; 32], pack: u64, epoch: u64) -> (ChunkId, Hit) {
        (ChunkId(id), Hit { pack: ObjectId(pack), epoch: Epoch(epoch), is_believed: true })
    }

    fn read(mut lineage: Lineage, bytes: &[u8]) -> (bool, FxHashMap<ChunkId, Hit>) {
        let mut found = FxHashMap::default();
        (decode(&mut lineage, bytes, &mut found), found)
    }

    proptest::proptest! {
        #[test]
        fn damage_or_another_ledger_only_ever_removes_entries(
            records in proptest::collection::btree_map(proptest::prelude::any::<[u8; 32]>(), (0..9u64, 0..3u64), 1..20),
            at: proptest::sample::Index,
            flip in 1u8..,
        ) {
            let hits: Vec<_> = records.into_iter().map(|(id, (pack, epoch))| hit(id, pack, epoch)).collect();
            let mut bytes = encode(lineage(1, 0), SnapshotId(7), &hits);
            assert_eq!(read(lineage(1, 7), &bytes), (true, hits.iter().copied().collect()));
            assert!(read(lineage(2, 7), &bytes).1.is_empty());
            let at = at.index(bytes.len());
            bytes[at] ^= flip;
            let (sound, found) = read(lineage(1, 7), &bytes);
            assert!(!sound && found.into_iter().all(|entry| hits.contains(&entry)));
        }
    }

    #[test]
    fn only_the_parent_and_its_ancestors_are_believed() {
        let frame = |parent, snapshot, chunks: &[u8]| {
            let hits: Vec<_> = chunks.iter().map(|&chunk| hit([chunk; 32], 1, 1)).collect();
            encode(lineage(1, parent), SnapshotId(snapshot), &hits)
        };
        // Snapshot 3 was lost when the cluster went back to 2, and the backup of chunk 9 crashed.
        let bytes =
            [frame(0, 1, &[1]), frame(1, 2, &[]), frame(2, 3, &[3]), frame(2, 0, &[9]), frame(2, 4, &[4])];
        let believed = |parent| {
            let found = read(lineage(1, parent), &bytes.concat()).1;
            [1, 3, 4, 9].map(|chunk| found[&ChunkId([chunk; 32])].is_believed)
        };
        assert_eq!(believed(4), [true, false, true, false]);
        assert_eq!(believed(0), [false; 4]);
    }
}
