//! Copies, on the node's SSD, of the metadata in its shards: segments, and the trees that a pack ends with. Marking,
//! consolidation and every walk of a snapshot then cost the spinning disks no seek.
//!
//! A copy is the end of a shard's body, with the writer's checksums, in a file that is never synced. It is served only
//! for a shard that the node holds, and never counts as one. So it may be lost, cut short or rotten at any time: the
//! read then goes to the disk. The scrub and a check's survey don't come through here.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use bytes::Bytes;
use cairn_core::{ObjectId, ObjectKind, Result};
use cairn_env::{Disk, Env, Space};
use cairn_store_client::{Ranges, ShardHeader, erasure, shard::BLOCK_BYTES};
use cairn_store_disk::{
    DiskFolder,
    disks::{LoadedDisk, Purpose},
};
use parking_lot::Mutex;
use tokio::sync::watch;

/// What a file takes beyond its bytes, at most.
const FILE_OVERHEAD_BYTES: u64 = 4096;
/// Keeps the list to about 100 MB of RAM. A node of the target has some 100,000.
const MAX_COPIES: usize = 1 << 20;

/// A shard's body from `start`, which is the beginning of a block.
#[derive(Clone, Copy, PartialEq)]
struct Tail {
    header: ShardHeader,
    start: usize,
}

impl Tail {
    /// The name says it all, so that a restart opens no file.
    fn name(&self) -> String {
        format!("{}-{}", hex::encode(self.header.encode()), self.start)
    }

    fn from_name(name: &str) -> Option<Self> {
        let (header, start) = name.split_once('-')?;
        let header = ShardHeader::decode(&hex::decode(header).ok()?).ok()?;
        Some(Self { header, start: start.parse().ok().filter(|&start| start < header.body_len())? })
    }

    /// The SSD reads across the gaps, so that a block with many trees is checked once.
    fn read(&self, folder: &dyn Disk, ranges: &Ranges) -> Option<Bytes> {
        let (span, frames) = (ranges.span(), self.header.frames(&ranges.span()));
        let mut bytes = vec![0; frames.len()];
        folder.open(&self.name()).ok()?.read_at(&mut bytes, (frames.start - self.start) as u64).ok()?;
        let payload = self.header.unframe(bytes, &span).ok()?;
        let parts = ranges.iter().map(|range| &payload[(range.start - span.start) as usize..][..range.len()]);
        Some(parts.collect::<Vec<_>>().concat().into())
    }

    fn disk_bytes(&self) -> u64 {
        (self.header.body_len() - self.start) as u64 + FILE_OVERHEAD_BYTES
    }
}

#[derive(Default)]
struct Kept {
    tails: BTreeMap<ObjectId, Tail>,
    bytes: u64,
    /// Files that couldn't be removed, as while the SSD was failing.
    unremoved: BTreeSet<String>,
}

impl Kept {
    /// Returns the copy that this makes needless.
    fn insert(&mut self, tail: Tail) -> Option<Tail> {
        // Two reads may fill at once, and the longer copy serves both.
        if self
            .tails
            .get(&tail.header.object.id)
            .is_some_and(|kept| kept.header == tail.header && kept.start < tail.start)
        {
            return Some(tail);
        }
        let replaced = self.remove(tail.header.object.id);
        self.unremoved.remove(&tail.name());
        self.bytes += tail.disk_bytes();
        self.tails.insert(tail.header.object.id, tail);
        replaced.filter(|replaced| *replaced != tail)
    }

    fn remove(&mut self, id: ObjectId) -> Option<Tail> {
        self.tails.remove(&id).inspect(|tail| self.bytes -= tail.disk_bytes())
    }
}

pub struct Copies {
    env: Env,
    /// `None` if the folder can't be used.
    folder: Option<Arc<dyn Disk>>,
    /// While there are none, the shards lie on the SSD themselves.
    disks: watch::Receiver<Vec<DiskFolder>>,
    kept: Mutex<Kept>,
}

impl Copies {
    pub async fn open(env: &Env, home: Arc<dyn Disk>, disks: watch::Receiver<Vec<DiskFolder>>) -> Arc<Self> {
        let load = move || {
            let (folder, mut kept) = (home.folder("copies").ok()?, Kept::default());
            for name in folder.list().ok()? {
                let spare = Tail::from_name(&name).map_or(Some(name), |tail| Some(kept.insert(tail)?.name()));
                spare.inspect(|name| drop(folder.remove(name)));
            }
            Some((folder, kept))
        };
        let (folder, kept) = env.blocking(load).await.unzip();
        Arc::new(Self { env: env.clone(), folder, disks, kept: kept.unwrap_or_default().into() })
    }

    /// Copies the metadata of a shard that has just been stored. `trees_from` is an offset in its object.
    pub async fn note_stored(self: &Arc<Self>, header: ShardHeader, body: Bytes, trees_from: Option<u32>) {
        let from = if header.kind == ObjectKind::Segment { Some(0) } else { trees_from };
        let len = header.object.len;
        // Parity is read only while a node is down.
        let mut parts = erasure::locate(header.code, len, from.unwrap_or(len)..len);
        if let Some((_, part)) = parts.find(|(slot, _)| header.fits(*slot)) {
            let tail = Tail { header, start: header.frames(&part).start };
            if self.has_room(tail).await {
                self.keep(tail, body.slice(tail.start..)).await;
            }
        }
    }

    /// Copies metadata that is about to be read and has no copy: it was rebuilt, or written by an earlier build, or
    /// its copy was lost. If that fails, so be it.
    pub async fn fill(
        self: &Arc<Self>,
        disk: &LoadedDisk,
        purpose: Purpose,
        header: ShardHeader,
        ranges: &Ranges,
    ) {
        let first =
            if header.kind == ObjectKind::Segment { 0 } else { ranges.span().start as usize / BLOCK_BYTES };
        let rest = (first * BLOCK_BYTES) as u32..header.payload_len();
        let tail = Tail { header, start: header.frames(&rest).start };
        let is_data = header.code.data == 1 || header.slot < header.code.data;
        if is_data
            && !ranges.is_empty()
            && self.find(&header, ranges).is_none()
            && self.has_room(tail).await
            && let Some(Ok(payload)) = disk.read(purpose, vec![(header, rest.into())]).await.pop()
        {
            self.keep(tail, self.env.compute(move || header.frame_from(first, &payload)).await).await;
        }
    }

    /// Marking reads every tree in turn, so making room by dropping other copies would gain nothing.
    async fn has_room(self: &Arc<Self>, tail: Tail) -> bool {
        let (bytes, count) = {
            let kept = self.kept.lock();
            (kept.bytes + tail.disk_bytes(), kept.tails.len() + 1)
        };
        let has_disks = !self.disks.borrow().is_empty();
        has_disks && self.in_folder(move |_, folder| fits(folder, bytes, count)).await == Some(true)
    }

    async fn keep(self: &Arc<Self>, tail: Tail, frames: Bytes) {
        let write = move |this: &Self, folder: &dyn Disk| {
            let written = folder.open_or_create(&tail.name()).and_then(|file| file.write_at(&frames, 0));
            let spare = if written.is_ok() { this.kept.lock().insert(tail) } else { Some(tail) };
            if let Some(spare) = spare {
                this.remove_file(folder, spare.name());
            }
        };
        self.in_folder(write).await;
    }

    fn find(&self, header: &ShardHeader, ranges: &Ranges) -> Option<Tail> {
        let tail = *self.kept.lock().tails.get(&header.object.id)?;
        (tail.header == *header && tail.start <= header.frames(&ranges.span()).start).then_some(tail)
    }

    /// Ranges of the payloads of shards on `disk`, verified. The disk reads those that have no copy.
    pub async fn read(
        self: &Arc<Self>,
        disk: &LoadedDisk,
        purpose: Purpose,
        pieces: Vec<(ShardHeader, Ranges)>,
    ) -> Vec<Result<Bytes>> {
        let copied = self.read_copied(&pieces).await;
        let missed: Vec<_> = pieces
            .into_iter()
            .zip(&copied)
            .filter(|(_, copy)| copy.is_none())
            .map(|(piece, _)| piece)
            .collect();
        let mut read =
            if missed.is_empty() { Vec::new() } else { disk.read(purpose, missed).await }.into_iter();
        let either =
            |copy: Option<Bytes>| copy.map(Ok).or_else(|| read.next()).expect("each piece has an answer");
        copied.into_iter().map(either).collect()
    }

    async fn read_copied(self: &Arc<Self>, pieces: &[(ShardHeader, Ranges)]) -> Vec<Option<Bytes>> {
        let find =
            |(header, ranges): &(ShardHeader, Ranges)| Some((self.find(header, ranges)?, ranges.clone()));
        let found: Vec<_> = pieces.iter().map(find).collect();
        let has_any = found.iter().any(Option::is_some);
        let read_all = move |this: &Self, folder: &dyn Disk| {
            let read = |(tail, ranges): (Tail, Ranges)| {
                let payload = tail.read(folder, &ranges);
                if payload.is_none() {
                    this.discard(folder, tail.header.object.id);
                }
                payload
            };
            found.into_iter().map(|found| found.and_then(read)).collect()
        };
        let read = if has_any { self.in_folder(read_all).await } else { None };
        read.unwrap_or_else(|| vec![None; pieces.len()])
    }

    pub async fn remove(self: &Arc<Self>, ids: &[ObjectId]) {
        let ids: Vec<_> = ids.iter().copied().filter(|id| self.kept.lock().tails.contains_key(id)).collect();
        if !ids.is_empty() {
            self.in_folder(move |this, folder| ids.into_iter().for_each(|id| this.discard(folder, id))).await;
        }
    }

    pub async fn retain(self: &Arc<Self>, is_held: impl Fn(&ShardHeader) -> bool) {
        let all: Vec<_> = self.kept.lock().tails.values().map(|tail| tail.header).collect();
        let orphans = all.iter().filter(|header| !is_held(header)).map(|header| header.object.id);
        self.remove(&orphans.collect::<Vec<_>>()).await;
    }

    /// Gives way, oldest first, to whatever else has grown on the SSD. It also tries failed removals again.
    pub async fn make_room(self: &Arc<Self>) {
        let trim = |this: &Self, folder: &dyn Disk| {
            let unremoved = std::mem::take(&mut this.kept.lock().unremoved);
            unremoved.into_iter().for_each(|name| this.remove_file(folder, name));
            let oldest_if_over = || {
                let kept = this.kept.lock();
                let (oldest, bytes, count) =
                    (kept.tails.keys().next().copied(), kept.bytes, kept.tails.len());
                drop(kept);
                oldest.filter(|_| !fits(folder, bytes, count))
            };
            while let Some(id) = oldest_if_over() {
                this.discard(folder, id);
            }
        };
        let has_files = |kept: &Kept| kept.bytes > 0 || !kept.unremoved.is_empty();
        if has_files(&self.kept.lock()) {
            self.in_folder(trim).await;
        }
    }

    fn discard(&self, folder: &dyn Disk, id: ObjectId) {
        let removed = self.kept.lock().remove(id);
        if let Some(tail) = removed {
            self.remove_file(folder, tail.name());
        }
    }

    fn remove_file(&self, folder: &dyn Disk, name: String) {
        if folder.remove(&name).is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            self.kept.lock().unremoved.insert(name);
        }
    }

    async fn in_folder<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self, &dyn Disk) -> T + Send + 'static,
    ) -> Option<T> {
        let (this, folder) = (self.clone(), self.folder.clone()?);
        Some(self.env.blocking(move || work(&this, &*folder)).await)
    }
}

/// The copies may take as many bytes and files as they leave free for the ledger, the index and the marks.
fn fits(folder: &dyn Disk, bytes: u64, count: usize) -> bool {
    let is_left =
        |space: Space| bytes <= space.free_bytes && space.free_files.is_none_or(|free| count as u64 <= free);
    count <= MAX_COPIES && folder.space().is_ok_and(is_left)
}
