//! Going through a disk's shards in the order in which they lie, many to a read.

use std::{collections::VecDeque, ops::Bound, sync::Arc};

use cairn_core::{ObjectId, envelope::Envelope};
use cairn_store_client::{ShardHeader, messages::MAX_BATCH};
use serde::{Deserialize, Serialize};

use super::{
    ShardStore,
    catalog::Home,
    volume::{PREFIX_BYTES, Record, VolumeName},
};

const CURSOR: Envelope = Envelope { name: "scrub's cursor", magic: *b"CSCR", version: 2 };
const CURSOR_FILE: &str = "scrub";
/// A read goes on across a gap of up to this size, which costs less than a seek.
const GAP_BYTES: u64 = 1 << 20;
/// A stretch is read in parts of this size. A longer one would need a new buffer, which costs as much as checking it.
const READ_BYTES: u64 = 9 << 20;

/// What comes next in a lap: first the volumes, oldest first, and then the shards that have files of their own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Cursor {
    Volume { number: u32, mark: u64, offset: u64 },
    Files { after: Option<ObjectId> },
}

/// The numbers of the volumes that a lap is the first to read to their ends.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct News {
    first: u32,
    /// Later volumes are left for the next lap, or a busy disk's would never end. `None` until the lap begins.
    last: Option<u32>,
    /// The next lap takes this volume and the later ones for new again.
    kept: Option<u32>,
}

const START: Cursor = Cursor::Volume { number: 0, mark: 0, offset: 0 };

/// One pass after another over a shard store.
pub struct Lap {
    shard_store: Arc<ShardStore>,
    cursor: Cursor,
    news: News,
    /// What was left of the cursor's volume when the lap came to it.
    ahead: VecDeque<Record>,
}

/// Shards that one read covers.
pub struct Stretch {
    /// `None` for a shard that has its own file.
    volume: Option<VolumeName>,
    records: Vec<Record>,
}

impl Stretch {
    pub fn headers(&self) -> impl Iterator<Item = ShardHeader> {
        self.records.iter().map(|record| record.header)
    }

    /// Zero for a shard that has its own file.
    pub fn volume_number(&self) -> u32 {
        self.volume.map_or(0, |name| name.number)
    }

    pub fn bytes(&self) -> u64 {
        self.records.first().zip(self.records.last()).map_or(0, |(first, last)| last.end() - first.offset)
    }
}

impl Lap {
    /// Goes on from where the cursor was last saved, or else from the start.
    pub async fn resume(shard_store: Arc<ShardStore>) -> Self {
        let saved =
            shard_store.blocking(|shard_store| shard_store.folder.read(CURSOR_FILE).ok().flatten()).await;
        let (cursor, news) =
            saved.and_then(|bytes| CURSOR.decode(&bytes).ok()).unwrap_or((START, News::default()));
        Self { shard_store, cursor, news, ahead: VecDeque::new() }
    }

    /// A failure costs only some reading after a restart.
    pub async fn save(&self) {
        let bytes = CURSOR.encode(&(self.cursor, self.news));
        let save = move |shard_store: &Arc<ShardStore>| {
            shard_store.log.check_disk().and_then(|()| shard_store.folder.replace(CURSOR_FILE, &bytes))
        };
        let _ = self.shard_store.blocking(save).await;
    }

    /// Whether no earlier lap is known to have read these shards.
    pub fn is_new(&self, stretch: &Stretch) -> bool {
        stretch.volume_number() >= self.news.first
    }

    /// Has the next lap take this volume for new again.
    pub fn keep_new(&mut self, volume: u32) {
        self.news.kept = Some(self.news.kept.map_or(volume, |kept| kept.min(volume)));
    }

    /// The next stretch, of up to `bytes` or one shard. It may be empty. `None` ends a lap.
    pub fn next(&mut self, bytes: u64) -> Option<Stretch> {
        let catalog = self.shard_store.catalog.lock();
        let last_volume = *self.news.last.get_or_insert_with(|| catalog.last_volume_number());
        let (mut name, mut offset) = match self.cursor {
            Cursor::Volume { number, mark, offset } => (VolumeName { number, mark }, offset),
            Cursor::Files { after } => {
                let start = after.map_or(Bound::Unbounded, Bound::Excluded);
                let page = catalog.list((start, Bound::Unbounded), MAX_BATCH);
                let has_file = |it: &&ShardHeader| catalog.get(it.object.id) == Some((**it, Home::OwnFile));
                let found = page.iter().find(has_file);
                let last = found.or(page.last()).map(|header| header.object.id);
                self.cursor = last.map_or(START, |last| Cursor::Files { after: Some(last) });
                if last.is_none() {
                    // The last volume may have grown since the lap came to it.
                    self.news = News { first: self.news.kept.unwrap_or(last_volume), last: None, kept: None };
                }
                let records = Vec::from_iter(found.map(|&header| Record { header, offset: 0 }));
                return last.map(|_| Stretch { volume: None, records });
            }
        };
        if self.ahead.is_empty() {
            let Some(next) = catalog.volume_from(name, offset).filter(|next| next.number <= last_volume)
            else {
                self.cursor = Cursor::Files { after: None };
                return Some(Stretch { volume: None, records: Vec::new() });
            };
            offset = if std::mem::replace(&mut name, next) == next { offset } else { 0 };
            self.ahead.extend(catalog.table(name).records.into_iter().filter(|it| it.offset >= offset));
        }
        let mut records: Vec<Record> = Vec::new();
        while let Some(&record) = self.ahead.front() {
            let is_near = records.first().zip(records.last()).is_none_or(|(first, last)| {
                record.end() - first.offset <= bytes && record.offset - last.end() <= GAP_BYTES
            });
            if !is_near {
                break;
            }
            self.ahead.pop_front();
            let home = Home::Volume { name, offset: record.offset };
            records.extend(
                (catalog.get(record.header.object.id) == Some((record.header, home))).then_some(record),
            );
        }
        // What is appended from now on is left for the next lap, or this one might never end.
        let offset = self.ahead.front().map_or(u64::MAX, |record| record.offset);
        self.cursor = Cursor::Volume { number: name.number, mark: name.mark, offset };
        Some(Stretch { volume: Some(name), records })
    }
}

impl ShardStore {
    /// Reads a stretch from the medium, and gives the shards that it can't vouch for. They may only have moved, or lie
    /// beside a bad sector, so it is for [`Self::verify`] to judge them.
    pub async fn suspects_in(self: &Arc<Self>, stretch: Stretch) -> Vec<ShardHeader> {
        let Some(name) = stretch.volume else { return stretch.headers().collect() };
        self.blocking(move |shard_store| {
            let (mut rest, mut suspects) = (&stretch.records[..], Vec::new());
            while let Some(&Record { offset: start, .. }) = rest.first() {
                let records;
                (records, rest) =
                    rest.split_at(rest.partition_point(|it| it.end() - start <= READ_BYTES).max(1));
                let underway =
                    shard_store.reads.begin(records.iter().map(|it| it.header.object.id).collect());
                let bytes = shard_store
                    .volumes_to_read()
                    .read_uncached(&name.file(), start..records[records.len() - 1].end());
                drop(underway);
                let is_sound = |record: &Record| {
                    let body =
                        (record.offset - start) as usize + PREFIX_BYTES..(record.end() - start) as usize;
                    bytes.as_ref().is_ok_and(|bytes| record.header.verify(&bytes[body]).is_ok())
                };
                suspects
                    .extend(records.iter().filter(|record| !is_sound(record)).map(|record| record.header));
            }
            suspects
        })
        .await
    }
}

#[test]
fn a_lap_takes_each_shard_once_in_the_order_of_the_disk_across_restarts() {
    use crate::samples::{content, header};

    cairn_world::World::run(0, async |world| {
        let drive = world.drive();
        let start = async || {
            let process = world.start("node", cairn_core::Principal::Admin);
            (ShardStore::open(&process.env(), process.mount(&drive)).await.unwrap(), process)
        };
        for ids in [[9, 2, 7, 4], [8, 1, 6, 3]] {
            let (shard_store, process) = start().await;
            for id in ids {
                let mut shard = header(1, 0, 1000);
                shard.object.id = ObjectId(id);
                shard_store.put(shard, shard.frame(&content(1000))).await.unwrap();
            }
            process.crash();
        }
        let mut stretches = Vec::new();
        loop {
            let (shard_store, process) = start().await;
            let mut lap = Lap::resume(shard_store.clone()).await;
            let Some(stretch) = lap.next(3500) else { break };
            stretches.push(Vec::from_iter(stretch.headers().map(|header| header.object.id.0)));
            assert_eq!(shard_store.suspects_in(stretch).await, []);
            lap.save().await;
            process.lose_power();
        }
        stretches.retain(|ids| !ids.is_empty());
        assert_eq!(stretches, [vec![9, 2, 7], vec![4], vec![8, 1, 6], vec![3]]);
    });
}

#[test]
fn a_lap_ends_although_volumes_come_as_fast_as_it_goes() {
    use crate::samples::{content, header};

    cairn_world::World::run(0, async |world| {
        let (drive, mut scrubbed) = (world.drive(), Vec::new());
        for id in 0..20 {
            // Each start begins a new volume.
            let process = world.start("node", cairn_core::Principal::Admin);
            let shard_store = ShardStore::open(&process.env(), process.mount(&drive)).await.unwrap();
            let mut shard = header(1, 0, 1000);
            shard.object.id = ObjectId(id);
            shard_store.put(shard, shard.frame(&content(1000))).await.unwrap();
            let mut lap = Lap::resume(shard_store).await;
            let mut stretches = std::iter::repeat_with(|| lap.next(1)).flatten();
            let next = stretches.find_map(|stretch| stretch.headers().next());
            scrubbed.extend(next.map(|header| header.object.id.0));
            lap.save().await;
            process.crash();
        }
        assert!(scrubbed.iter().filter(|&&id| id == 0).count() > 1, "{scrubbed:?}");
    });
}
