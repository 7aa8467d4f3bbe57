//! A disk whose shards have been loaded. Every read and write of a shard goes through here, and waits for its turn.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, ObjectId, Result, ensure, error};
use cairn_env::{Disk, Env, Space};
use cairn_store_client::{Ranges, ShardHeader};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use super::{
    backlog::Backlog,
    gaps::Gaps,
    health::{LOOK_EVERY, LOOKS_TO_GIVE_UP, Service},
    label::DiskId,
    readers::ReadQueue,
    rot::RotNote,
    schedule::{Purpose, Schedule, Turn, Work},
    siblings::{self, Siblings},
    space::Room,
};
use crate::{ShardStore, shard_store::Stretch};

/// Holds the beginnings of shards that are still arriving.
pub const STAGING_FOLDER: &str = "staging";
/// About what removing shards costs: a new table, and the file system's records of their blocks.
const TABLE_SEEKS: usize = 8;
const REMOVALS_A_SEEK: usize = 4;
/// A removal waits for about this much compaction, which takes a second. The rest is done in the background, in such steps.
const COMPACTION_BYTES: u64 = 64 << 20;
/// The pause after a step that failed.
const COMPACTION_RETRY: Duration = Duration::from_secs(60);

/// The signs that a disk is going bad.
#[derive(Clone, Copy, Default)]
pub struct Wear {
    pub rotten_shards: u64,
    pub io_errors: u64,
}

impl Wear {
    #[must_use]
    pub fn with_that_of(self, disk: Option<&Arc<LoadedDisk>>) -> Self {
        let more = disk.map(|disk| disk.wear()).unwrap_or_default();
        Self {
            rotten_shards: self.rotten_shards + more.rotten_shards,
            io_errors: self.io_errors + more.io_errors,
        }
    }
}

pub struct LoadedDisk {
    env: Env,
    pub folder: Arc<dyn Disk>,
    /// `None` if the disk had no label, and couldn't take one.
    pub id: Option<DiskId>,
    /// Disks with the same number share their free space.
    pub file_system: u64,
    /// As they are noted on it.
    pub(super) siblings: Mutex<Option<Siblings>>,
    loaded_at: Instant,
    pub shard_store: Arc<ShardStore>,
    schedule: Schedule,
    /// Restores pass it before they take any memory, and then wait for their turns like all other work.
    pub readers: ReadQueue,
    pub backlog: Backlog,
    /// Its place in the order of this [run](super::choice).
    pub rank: AtomicU64,
    pub service: watch::Sender<Service>,
    /// What the file system last said, and what the shard store held then.
    measured: Mutex<(Space, u64)>,
    /// How many shards it has stored, which shows that it is alive however long its queue.
    pub writes: AtomicU64,
    /// How many have failed since, other than for want of room.
    pub failed_writes: AtomicU32,
    /// A write or a read has failed since the disk was last looked at.
    pub is_suspect: AtomicBool,
    errors: AtomicU64,
    pub is_too_full_to_tidy: AtomicBool,
    gaps: Arc<Gaps>,
    rot_note: RotNote,
    /// How many of the shard store's findings of rot the node's report has been told of.
    announced_rot: AtomicU64,
    has_new_rot: Notify,
}

impl LoadedDisk {
    pub async fn load(
        env: Env,
        folder: Arc<dyn Disk>,
        id: Option<DiskId>,
        home: Arc<dyn Disk>,
        gaps: Arc<Gaps>,
    ) -> Result<Arc<Self>> {
        let (shard_store, asked) =
            (ShardStore::open_with(&env, folder.clone(), Some(home.clone())).await?, folder.clone());
        let has_shards = shard_store.count() > 0;
        let prepare = move || {
            // A disk that takes no writes can still be read.
            let _ = asked
                .folder(STAGING_FOLDER)
                .and_then(|staging| staging.list()?.iter().try_for_each(|name| staging.remove(name)));
            asked.file_system().map(|file_system| (file_system, siblings::read(&*asked, has_shards)))
        };
        let (file_system, siblings) = env.blocking(prepare).await?;
        let disk = Arc::new(Self {
            file_system,
            siblings: siblings.into(),
            loaded_at: Instant::now(),
            errors: (shard_store.unread_count() as u64).into(),
            is_too_full_to_tidy: false.into(),
            rot_note: RotNote::load(&env, home, (folder.clone(), id), &shard_store).await?,
            // A disk that enters service is counted anyway.
            announced_rot: shard_store.rot_findings().into(),
            has_new_rot: Notify::new(),
            shard_store,
            schedule: Schedule::default(),
            readers: ReadQueue::default(),
            backlog: Backlog::default(),
            rank: 0.into(),
            service: watch::Sender::new(Service::Full),
            measured: Mutex::default(),
            writes: 0.into(),
            failed_writes: 0.into(),
            is_suspect: false.into(),
            env,
            folder,
            id,
            gaps,
        });
        // Before any table is written, since that lists a rotten shard like any other.
        disk.save_rot().await;
        disk.measure().await?;
        Ok(disk)
    }

    pub fn is_in_service(&self) -> bool {
        *self.service.borrow() == Service::Full
    }

    pub async fn until_in_service(&self) {
        let _ = self.service.subscribe().wait_for(|&service| service == Service::Full).await;
    }

    /// Whether it may yet turn out to have shards that it doesn't list. Failed reads get the patience that a hang gets.
    pub fn may_hold_more(&self) -> bool {
        self.shard_store.unread_count() > 0 && self.loaded_at.elapsed() < LOOK_EVERY * LOOKS_TO_GIVE_UP
    }

    /// Counts a failure, and says whether it is the disk's fault. Being full or short of descriptors isn't.
    pub fn note_error(&self, error: &Error) -> bool {
        let is_fault = !error.is(ErrorKind::Full) && !error.is(ErrorKind::Unavailable);
        self.errors.fetch_add(is_fault.into(), Relaxed);
        is_fault
    }

    pub fn wear(&self) -> Wear {
        Wear { rotten_shards: self.shard_store.rot_findings(), io_errors: self.errors.load(Relaxed) }
    }

    /// Call it after anything that may have found rot.
    fn announce_rot(&self) {
        let findings = self.shard_store.rot_findings();
        if self.announced_rot.fetch_max(findings, Relaxed) < findings {
            // It may be the whole disk that can't be read.
            self.is_suspect.store(true, Relaxed);
            self.gaps.note();
            self.has_new_rot.notify_one();
        }
    }

    /// If this fails, the next call tries again. The store's own folder has a monitor that reports its faults.
    pub async fn save_rot(&self) {
        let save = self.rot_note.save(&self.env, &self.shard_store);
        if let Ok(Err(error)) = self.until(|service| service == Service::None, save).await {
            tracing::debug!(%error, "can't note which shards are rotten");
        }
    }

    pub async fn keep_rot_noted(&self) -> Infallible {
        loop {
            // The shard store also finds rot while it tidies in the background.
            let _ = timeout(LOOK_EVERY, self.has_new_rot.notified()).await;
            self.announce_rot();
            self.save_rot().await;
        }
    }

    /// The shard, and whether it counts.
    pub fn find(&self, id: ObjectId) -> Option<(ShardHeader, bool)> {
        self.shard_store.find(id).map(|(header, is_sound)| (header, is_sound && self.is_in_service()))
    }

    /// Waits until a write of this size may begin.
    pub async fn wait_for_turn(&self, purpose: Purpose, bytes: usize) -> Result<Turn> {
        self.until(|service| service != Service::Full, self.schedule.enter(purpose, Work::Write { bytes }))
            .await
    }

    /// Stores a verified shard durably, as [`ShardStore::put_within`] does.
    pub async fn put(&self, turn: Turn, header: ShardHeader, body: Bytes, patience: Duration) -> Result<()> {
        let put = async {
            let replaces_rot = self.shard_store.find(header.object.id).is_some_and(|(_, is_sound)| !is_sound);
            // Without parity, nothing could rebuild a shard that went with the SSD.
            let may_journal = turn.purpose() == Purpose::Backup && header.code.parity > 0;
            let is_leisurely = turn.purpose() == Purpose::Repair && !patience.is_zero();
            // Maintenance that waits for company has paid in advance. Holding its turn would keep all others waiting too.
            let _turn = (turn.purpose().is_pressing() || patience.is_zero()).then_some(turn);
            let mut stored = match is_leisurely {
                true => self.shard_store.put_at_leisure(header, body).await,
                false => self.shard_store.put_within(header, body, patience, may_journal).await,
            };
            // A disk may take writes that it can't give back.
            if replaces_rot && stored.is_ok() {
                stored = self.shard_store.verify(header).await.or_else(|error| match error.kind {
                    ErrorKind::Corrupt => Err(error!(Io, "{error}, just after it was written")),
                    _ => Ok(()),
                });
                self.announce_rot();
            }
            match &stored {
                Ok(()) => {
                    self.writes.fetch_add(1, Relaxed);
                    self.backlog.note_stored();
                    self.failed_writes.store(0, Relaxed);
                }
                Err(error) => {
                    self.is_suspect.store(true, Relaxed);
                    self.failed_writes.fetch_add(self.note_error(error).into(), Relaxed);
                    // Another program may have filled it. The next shards mustn't be sent here on old news.
                    if error.is(ErrorKind::Full) {
                        let _ = self.measure().await;
                    }
                }
            }
            stored
        };
        self.until(|service| service != Service::Full, put).await?
    }

    /// Mends a rotten shard where it lies. That is for a disk without room for a second copy.
    pub async fn overwrite(&self, _turn: Turn, header: ShardHeader, body: Bytes) -> Result<()> {
        let overwrite = async {
            ensure!(self.shard_store.overwrite(header, body).await?, Full, "its disk is full");
            // A disk may take writes that it can't give back.
            let verified = self.shard_store.verify(header).await;
            self.announce_rot();
            verified
        };
        self.until(|service| service != Service::Full, overwrite).await?
    }

    /// Makes the shards that count durable on this disk itself, so that none depends on a journal.
    pub async fn sync(&self) -> Result<()> {
        self.until(|service| service != Service::Full, self.shard_store.sync()).await?
    }

    /// Ranges of the payloads of shards, verified.
    pub async fn read(&self, purpose: Purpose, pieces: Vec<(ShardHeader, Ranges)>) -> Vec<Result<Bytes>> {
        let count = pieces.len();
        let read = async {
            let bytes = pieces.iter().map(|(_, ranges)| ranges.span().len()).sum();
            let _turn = self.schedule.enter(purpose, Work::Read { bytes, seeks: count }).await;
            self.unless_hung(
                pieces.iter().map(|(header, _)| header.object.id).collect(),
                self.shard_store.read(pieces),
            )
            .await
        };
        let results = self.until(|service| service == Service::None, read).await.flatten();
        let results = results.unwrap_or_else(|error| vec![Err(error); count]);
        if results.iter().any(Result::is_err) {
            self.announce_rot();
        }
        results
    }

    /// Reads a whole shard from the medium, to find out whether it is rotten. It fails only if it can't tell.
    pub async fn verify(&self, header: ShardHeader) -> Result<()> {
        let verify = async {
            let _turn =
                self.schedule.enter(Purpose::Scrub, Work::Read { bytes: header.body_len(), seeks: 1 }).await;
            self.unless_hung(vec![header.object.id], self.shard_store.verify(header)).await.flatten()
        };
        match self.until(|service| service != Service::Full, verify).await {
            Ok(Err(error)) if error.is(ErrorKind::Io) => return Err(error),
            Ok(Err(error)) if error.is(ErrorKind::Corrupt) => self.announce_rot(),
            _ => {}
        }
        Ok(())
    }

    /// The same for all the shards of a stretch, in one read if they are sound.
    pub async fn verify_all(&self, stretch: Stretch) -> Result<()> {
        let read = async {
            let work = Work::Read { bytes: stretch.bytes() as usize, seeks: 1 };
            let _turn = self.schedule.enter(Purpose::Scrub, work).await;
            let shards = stretch.headers().map(|header| header.object.id).collect();
            self.unless_hung(shards, self.shard_store.suspects_in(stretch)).await.unwrap_or_default()
        };
        let mut outcome = Ok(());
        for header in self.until(|service| service != Service::Full, read).await.unwrap_or_default() {
            outcome = outcome.and(self.verify(header).await);
        }
        outcome
    }

    /// Removes those of the shards that are here, and still unwanted after the wait for a turn. Says whether there was
    /// anything to do. It waits for all the compaction that is due only if the caller `needs_room`.
    pub async fn remove(
        &self,
        ids: &[ObjectId],
        needs_room: bool,
        is_unwanted: impl Fn(&ShardHeader) -> bool,
    ) -> Result<bool> {
        let mut ids: Vec<_> = ids.iter().copied().filter(|&id| self.shard_store.find(id).is_some()).collect();
        if ids.is_empty() && !self.shard_store.is_untidy() {
            return Ok(false);
        }
        let remove = async {
            if !ids.is_empty() {
                // The turn isn't held, or a compaction that takes longer than it paid for would stop the backups.
                let work = Work::Read { bytes: 0, seeks: TABLE_SEEKS + ids.len() / REMOVALS_A_SEEK };
                drop(self.schedule.enter(Purpose::Collection, work).await);
            }
            ids.retain(|&id| self.shard_store.find(id).is_some_and(|(header, _)| is_unwanted(&header)));
            let allowed_bytes = match needs_room || self.is_too_full_to_tidy.load(Relaxed) {
                true => u64::MAX,
                false if ids.is_empty() => 0,
                false => COMPACTION_BYTES,
            };
            let removed = self.shard_store.remove_within(ids, allowed_bytes).await;
            self.announce_rot();
            // The shards are unlisted all the same. Each later sweep tries again, and none is held up meanwhile.
            let is_too_full = removed.as_ref().is_err_and(|error| error.is(ErrorKind::Full));
            let was_too_full = self.is_too_full_to_tidy.swap(is_too_full, Relaxed);
            match removed {
                Err(error) if is_too_full && !was_too_full => {
                    tracing::warn!(%error, "a disk is too full to give back all the space of removed shards");
                }
                Err(error) if !is_too_full => return Err(error),
                _ => {}
            }
            self.measure().await.map(|()| true)
        };
        self.until(|service| service != Service::Full, remove).await.unwrap_or(Ok(false))
    }

    /// Does the compaction that removals have left, and gives way as the scrub does.
    pub async fn keep_compacting(&self) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            while self.is_in_service() && self.shard_store.needs_compacting() {
                let work = Work::Read { bytes: 2 * COMPACTION_BYTES as usize, seeks: TABLE_SEEKS };
                drop(self.schedule.enter(Purpose::Scrub, work).await);
                if let Err(error) = self.shard_store.remove_within(Vec::new(), COMPACTION_BYTES).await {
                    tracing::warn!(%error, "can't give back the space of removed shards");
                    sleep(COMPACTION_RETRY).await;
                }
            }
        }
    }

    pub fn room(&self, capacity_bytes: u64) -> Room {
        let (space, used_then) = *self.measured.lock();
        Room::on_disk(space, self.shard_store.used_bytes().saturating_sub(used_then), capacity_bytes)
    }

    /// Call it straight after asking the file system.
    pub fn note_space(&self, space: Space) {
        *self.measured.lock() = (space, self.shard_store.used_bytes());
    }

    async fn measure(&self) -> Result<()> {
        let (folder, shard_store) = (self.folder.clone(), self.shard_store.clone());
        let measured =
            self.env.blocking(move || folder.space().map(|space| (space, shard_store.used_bytes()))).await?;
        *self.measured.lock() = measured;
        Ok(())
    }

    /// Gives up on a read, or doesn't begin it, once a read of one of its shards hangs.
    async fn unless_hung<T>(&self, shards: Vec<ObjectId>, read: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.shard_store.until_hung(&shards) => Err(error!(Unavailable, "a read of its disk hangs")),
            done = read => Ok(done),
        }
    }

    /// Gives up on `work`, or doesn't begin it, once the disk's service is over for it.
    async fn until<T>(&self, is_over: fn(Service) -> bool, work: impl Future<Output = T>) -> Result<T> {
        let mut service = self.service.subscribe();
        let over = async { drop(service.wait_for(|&service| is_over(service)).await) };
        tokio::select! {
            biased;
            () = over => Err(error!(Unavailable, "its disk has failed")),
            done = work => Ok(done),
        }
    }
}

#[test]
fn a_shard_that_is_wanted_again_while_its_removal_waits_is_kept() {
    use crate::samples::{content, header};

    cairn_world::World::run(0, async |world| {
        let (process, shard) = (world.start("node", cairn_core::Principal::Admin), header(1, 0, 100));
        let folder = process.mount(&world.drive());
        let gaps = Gaps::new(cairn_ledger::Replica::new(cairn_core::NodeId(1)));
        let disk = LoadedDisk::load(process.env(), folder.clone(), None, folder, gaps).await.unwrap();
        disk.shard_store.put(shard, shard.frame(&content(100))).await.unwrap();
        let backup = disk.wait_for_turn(Purpose::Backup, 1).await.unwrap();
        drop(disk.wait_for_turn(Purpose::Collection, 64 << 20).await);
        let (ids, is_unwanted) = ([shard.object.id], AtomicBool::new(true));
        let move_back = async {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            is_unwanted.store(false, Relaxed);
            drop(backup);
        };
        tokio::join!(disk.remove(&ids, false, |_| is_unwanted.load(Relaxed)), move_back).0.unwrap();
        assert_eq!(disk.find(shard.object.id), Some((shard, true)));
    });
}

#[test]
fn a_removal_leaves_long_compaction_to_the_background_unless_room_is_short() {
    use crate::samples::header;

    for needs_room in [false, true] {
        cairn_world::World::run(0, async |world| {
            let (drive, mut shard, payload) = (world.drive(), header(1, 0, 250_000), vec![7; 250_000]);
            let start = async || {
                let process = world.start("node", cairn_core::Principal::Admin);
                let (folder, replica) =
                    (process.mount(&drive), cairn_ledger::Replica::new(cairn_core::NodeId(1)));
                (
                    LoadedDisk::load(process.env(), folder.clone(), None, folder, Gaps::new(replica))
                        .await
                        .unwrap(),
                    process,
                )
            };
            // Each start begins a new volume.
            for volume in 0..8 {
                let (disk, process) = start().await;
                for id in volume * 64..(volume + 1) * 64 {
                    shard.object.id = ObjectId(id);
                    disk.shard_store.put(shard, shard.frame(&payload)).await.unwrap();
                }
                process.crash();
            }
            let (disk, _process) = start().await;
            disk.remove(&Vec::from_iter((0..512).step_by(5).map(ObjectId)), needs_room, |_| true)
                .await
                .unwrap();
            assert_eq!(disk.shard_store.needs_compacting(), !needs_room);
            let _ = timeout(Duration::from_secs(30), disk.keep_compacting()).await;
            assert!(
                !disk.shard_store.is_untidy()
                    && disk.shard_store.count() == 409
                    && disk.shard_store.unsound().is_empty()
            );
        });
    }
}
