//! Finding shards on the disks, and choosing a disk for a new one.
//!
//! No table says which disk holds what, so a disk comes and goes with its shard store alone. Instead each object ranks the
//! disks by a hash. It is looked for in that order, so that everybody uses the same one of two copies.
//! An object may have copies on two disks, as when a disk returns after it was rebuilt.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    ops::{Bound, RangeBounds},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{ErrorKind, ObjectId, Result, WriterId, ensure, error};
use cairn_store_client::{
    ShardHeader,
    messages::{Held, Progress},
};
use futures::future::join_all;

use super::{
    Condition, Disks, Entry, LoadedDisk, Service, Turn,
    backlog::Promise,
    choice::{self, Candidate},
    label::DiskId,
    space::Room,
};
use crate::shard_store::{AMPLE_BYTES, LONGEST_LINGER};

const FULL_PACK_BYTES: u32 = cairn_format::pack::TARGET_BYTES as u32;

/// What is left of the [runs](choice) under way.
#[derive(Default)]
pub struct Runs {
    bytes: u64,
    /// The shards of maintenance that can wait go to one disk until they make a batch, and then to another.
    batch_disk: Weak<LoadedDisk>,
    batch_bytes: u64,
}

/// Where a disk comes in an object's ranking. Adding or losing a disk leaves the order of the others as it was.
pub fn affinity(disk: Option<DiskId>, id: ObjectId) -> u64 {
    const ODD: u128 = 0x9e37_79b9_7f4a_7c15;
    let stir = |word: u64| ((u128::from(word) * ODD) >> 64) as u64 ^ (u128::from(word) * ODD) as u64;
    stir(stir(id.0) ^ disk.unwrap_or(0))
}

/// Whether the writer of this shard waits for the disks' bandwidth. One that doesn't has patience for its full packs.
pub fn is_in_a_hurry(header: &ShardHeader, patience: Duration) -> bool {
    patience.is_zero() && header.object.len >= FULL_PACK_BYTES
}

/// Room for one write, on one disk.
pub struct Reservation {
    pub disk: Arc<LoadedDisk>,
    /// Whether the write is for maintenance. `None` if no other disk will do.
    may_move: Option<bool>,
    /// `None` if no writer waits for it.
    patience: Option<Duration>,
    _promise: Promise,
}

impl Reservation {
    pub fn on(disk: Arc<LoadedDisk>, bytes: u64) -> Self {
        Self::awaited(disk, bytes, None)
    }

    fn awaited(disk: Arc<LoadedDisk>, bytes: u64, object: Option<ObjectId>) -> Self {
        Self { _promise: disk.backlog.add(bytes, object), may_move: None, patience: None, disk }
    }
}

/// The entries that are meant to take new shards.
pub(super) fn stores(entries: &[Entry]) -> impl Iterator<Item = &Entry> {
    let has_others = entries.iter().skip(1).any(|entry| entry.is_listed);
    entries.iter().skip(has_others.into()).filter(|entry| entry.is_listed)
}

pub(super) fn working<'a>(
    entries: impl Iterator<Item = &'a Entry>,
) -> impl Iterator<Item = &'a Arc<LoadedDisk>> {
    entries.filter(|entry| entry.condition == Condition::Working).flat_map(|entry| &entry.disk)
}

/// Puts the disks in order, and gives the length of the run.
fn begin_run(disks: &[Arc<LoadedDisk>], capacity_bytes: u64) -> u64 {
    let begin = |disk: &Arc<LoadedDisk>| {
        let stored_bytes = disk.shard_store.used_bytes();
        let size_bytes = stored_bytes + disk.room(capacity_bytes).free_bytes;
        let used_bytes = size_bytes.min(stored_bytes + disk.backlog.bytes());
        let rank = choice::rank(used_bytes, size_bytes);
        disk.rank.store(rank, Relaxed);
        (rank, choice::run_bytes(used_bytes, size_bytes))
    };
    disks.iter().map(begin).min().map_or(0, |(_, run_bytes)| run_bytes)
}

impl Disks {
    /// The copy of an object to use: the first that is sound, or else the first on a disk in service, or else any.
    pub fn locate(&self, id: ObjectId) -> Option<(Arc<LoadedDisk>, Held)> {
        let mut best: Option<(Arc<LoadedDisk>, Held)> = None;
        let entries = self.entries.read();
        let rank = |(number, entry): (usize, &Entry)| Some((affinity(entry.disk.as_ref()?.id, id), number));
        let mut ranking: BinaryHeap<_> = entries.iter().enumerate().filter_map(rank).collect();
        while let Some(Entry { disk: Some(disk), condition, .. }) = ranking.pop().map(|(_, at)| &entries[at])
        {
            let Some((header, is_sound)) = disk.find(id) else { continue };
            let is_leaving = *condition == Condition::Leaving
                && *disk.service.borrow() == Service::ReadOnly
                && disk.shard_store.find(id).is_some_and(|(_, is_whole)| is_whole);
            let found = (disk.clone(), Held { header, rotten: !is_sound, is_leaving });
            if is_sound {
                return Some(found);
            }
            best = best.filter(|(disk, _)| disk.is_in_service()).or(Some(found));
        }
        best
    }

    pub fn find(&self, id: ObjectId) -> Option<Held> {
        self.locate(id).map(|(_, held)| held)
    }

    /// The node's shard of an object, if it has one that counts.
    pub fn sound(&self, id: ObjectId) -> Option<ShardHeader> {
        self.find(id).filter(|held| !held.rotten).map(|held| held.header)
    }

    /// The first `limit` shards in a range of ids.
    pub fn list(&self, ids: impl RangeBounds<ObjectId>, limit: usize) -> Vec<ShardHeader> {
        let (start, mut end) = (ids.start_bound().cloned(), ids.end_bound().cloned());
        let mut headers = Vec::new();
        for disk in self.loaded() {
            headers.extend(disk.shard_store.list((start, end), limit));
            headers.sort_by_key(|header| header.object.id);
            headers.dedup_by_key(|header| header.object.id);
            headers.truncate(limit);
            // A full page spares the other disks from listing anything beyond it.
            if let Some(last) = headers.last().filter(|_| headers.len() == limit) {
                end = Bound::Included(last.object.id);
            }
        }
        headers
    }

    /// The shards on disks in service that are rotten or unsynced.
    pub fn unsound(&self) -> Vec<ShardHeader> {
        self.in_service().iter().flat_map(|disk| disk.shard_store.unsound()).collect()
    }

    /// The shards of these writers on disks that are out of service. There may be no other node that knows of them.
    pub fn stranded(&self, writers: &[WriterId]) -> Vec<ShardHeader> {
        let mut shards = Vec::new();
        for disk in self.loaded().iter().filter(|disk| !disk.is_in_service()) {
            for &writer in writers {
                let ids = ObjectId::new(writer, 0)..ObjectId::new(WriterId(writer.0 + 1), 0);
                shards.extend(disk.shard_store.list(ids, usize::MAX));
            }
        }
        shards
    }

    /// Fails unless what `look` doesn't find of these objects is proved to be lost from this node.
    pub fn proving_absence<T>(
        &self,
        ids: impl RangeBounds<ObjectId> + Clone,
        look: impl FnOnce() -> T,
    ) -> Result<T> {
        // Before and after, since a disk may be loaded or dropped in between.
        let check = || self.check_disks_are_shown().and_then(|()| self.check_no_journal_holds(ids.clone()));
        check()?;
        let found = look();
        check().map(|()| found)
    }

    /// Like [`Self::locate`], but it fails rather than call a shard absent or rotten that may yet turn up sound.
    pub fn locate_surely(&self, id: ObjectId) -> Result<Option<(Arc<LoadedDisk>, Held)>> {
        match self.locate(id) {
            Some((_, Held { rotten: true, .. })) => self.check_no_journal_holds(id..=id)?,
            Some(sound) => return Ok(Some(sound)),
            None => {}
        }
        self.locate(id).map_or_else(|| self.proving_absence(id..=id, || self.locate(id)), |it| Ok(Some(it)))
    }

    /// Fails if a journal may have a shard of these objects that no disk has.
    pub fn check_no_journal_holds(&self, ids: impl RangeBounds<ObjectId>) -> Result<()> {
        let node = self.replica.node();
        ensure!(
            !self.stray_journals.may_hold(ids),
            Unavailable,
            "node {node} has yet to store the shards of its write journal"
        );
        Ok(())
    }

    /// A node with no disk to show proves nothing, like one that is down.
    fn check_disks_are_shown(&self) -> Result<()> {
        let entries = self.entries.read();
        let is_unread = |entry: &Entry| match &entry.condition {
            Condition::Failed(error) => error.is(ErrorKind::Newer),
            Condition::Loading => true,
            _ => {
                entry.disk.as_ref().map_or(entry.condition == Condition::Stalled, |disk| disk.may_hold_more())
            }
        };
        let node = self.replica.node();
        ensure!(!entries.iter().any(is_unread), Unavailable, "node {node} is loading a disk");
        ensure!(stores(&entries).any(|entry| entry.disk.is_some()), Unavailable, "node {node} has no disk");
        Ok(())
    }

    /// Fails unless the node's lack of a shard is for good. A disk that is away or unread may yet bring any back.
    pub fn check_all_listed(&self) -> Result<()> {
        self.check_disks_are_shown()?;
        let is_unlisted = |entry: &&Entry| {
            entry.disk.as_ref().map_or(entry.is_listed, |disk| disk.shard_store.unread_count() > 0)
        };
        let (entries, node) = (self.entries.read(), self.replica.node());
        ensure!(
            self.stray_journals.are_all_read(),
            Unavailable,
            "node {node} hasn't read all of its write journals"
        );
        let unread = entries.iter().find(is_unlisted);
        unread
            .map_or(Ok(()), |entry| Err(error!(Unavailable, "node {node} can't read all of {}", entry.path)))
    }

    /// Whether [`Self::list`] covers every disk in the node's settings, and none of them is out of service.
    pub fn are_all_loaded(&self) -> bool {
        self.entries.read().iter().all(|entry| {
            entry.condition.problem().is_none()
                && entry.disk.as_ref().map_or(!entry.is_listed, |disk| !disk.may_hold_more())
        })
    }

    /// Whether repair should rebuild now. It waits for a disk that is likely to bring its shards back within minutes.
    pub fn can_store(&self) -> bool {
        let entries = self.entries.read();
        let is_awaited = |entry: &Entry| matches!(entry.condition, Condition::Loading | Condition::Stalled);
        working(stores(&entries)).next().is_some() && !entries.iter().any(is_awaited)
    }

    /// Sets room aside for a shard of a stray journal. If no disk takes it the SSD does, which gets the journal's room back. It
    /// waits for disks that are loading or yet to be mounted, which may replay the journal.
    pub fn place_rescued(&self, header: &ShardHeader) -> Result<Reservation> {
        {
            let entries = self.entries.read();
            let is_loading = entries.iter().any(|entry| entry.condition == Condition::Loading);
            let has_disk = stores(&entries).any(|entry| entry.disk.is_some());
            ensure!(has_disk && !is_loading, Unavailable, "a disk is awaited");
        }
        self.place(header, true).or_else(|_| self.place_at_home(header, true))
    }

    /// Sets room aside for a shard, on the disk that [`choice::choose`] names.
    pub fn place(&self, header: &ShardHeader, is_maintenance: bool) -> Result<Reservation> {
        self.place_avoiding(&[], header, is_maintenance, None)
    }

    /// The same for a writer's shard, which may wait up to `patience` for others to share its sync.
    pub fn place_for_writer(
        &self,
        header: &ShardHeader,
        is_maintenance: bool,
        patience: Duration,
    ) -> Result<Reservation> {
        self.place_avoiding(&[], header, is_maintenance, Some(patience))
    }

    /// How the write of this object is getting on, or else the oldest that any writer waits for.
    pub fn progress(&self, object: ObjectId) -> Option<Progress> {
        let disks = self.loaded();
        let oldest = |matches: &dyn Fn(ObjectId) -> bool| {
            disks.iter().filter_map(|disk| disk.backlog.progress(matches)).max_by_key(|it| it.waited)
        };
        oldest(&|id| id == object).or_else(|| oldest(&|_| true))
    }

    /// Stores a verified shard durably. If its disk turns out to be full, another takes it.
    pub async fn put(
        &self,
        mut reservation: Reservation,
        mut turn: Turn,
        header: ShardHeader,
        body: Bytes,
    ) -> Result<()> {
        {
            let mut runs = self.placing.lock();
            runs.bytes = runs.bytes.saturating_sub(header.stored_bytes());
            if Arc::as_ptr(&reservation.disk) == runs.batch_disk.as_ptr() {
                runs.batch_bytes = runs.batch_bytes.saturating_sub(header.stored_bytes());
            }
        }
        let (purpose, mut full) = (turn.purpose(), Vec::new());
        loop {
            // No writer waits for a rebuilt shard, so it may wait for others to share its sync.
            let patience =
                reservation.patience.or(reservation.may_move.map(|_| LONGEST_LINGER)).unwrap_or_default();
            let stored = reservation.disk.put(turn, header, body.clone(), patience).await;
            let is_full = stored.as_ref().is_err_and(|error| error.is(ErrorKind::Full));
            let Some(is_maintenance) = reservation.may_move.filter(|_| is_full) else { return stored };
            full.push(reservation.disk.clone());
            let patience = reservation.patience.map(|_| Duration::ZERO);
            drop(reservation);
            let Ok(other) = self.place_avoiding(&full, &header, is_maintenance, patience) else {
                return stored;
            };
            turn = other.disk.wait_for_turn(purpose, body.len()).await?;
            reservation = other;
        }
    }

    fn place_avoiding(
        &self,
        full: &[Arc<LoadedDisk>],
        header: &ShardHeader,
        is_maintenance: bool,
        patience: Option<Duration>,
    ) -> Result<Reservation> {
        let (bytes, held) = (header.stored_bytes(), self.locate(header.object.id));
        let mut disks: Vec<_> = working(stores(&self.entries.read())).cloned().collect();
        ensure!(!disks.is_empty(), Unavailable, "its disk has failed");
        let mut runs = self.placing.lock();
        let (capacity_bytes, _) = self.capacity();
        if runs.bytes == 0 {
            // All nodes take the same bytes. With equal runs they would change disks in step, and all that is needed to rebuild
            // a disk would lie on one disk of each.
            let longest = begin_run(&disks, capacity_bytes);
            runs.bytes = longest - affinity(disks[0].id, header.object.id) % longest.max(1);
        }
        let taken_bytes = self.used_bytes() + disks.iter().map(|disk| disk.backlog.bytes()).sum::<u64>();
        let room = |disk: &LoadedDisk| -> Room {
            // A rebuilt shard that replaces another gives that one's room back. So it may borrow from collection's, and pass
            // the node's capacity by its own size.
            let replaces =
                patience.is_none() && held.as_ref().is_some_and(|(holder, _)| std::ptr::eq(&**holder, disk));
            let allowed_bytes =
                capacity_bytes.saturating_add(if replaces { bytes } else { 0 }).saturating_sub(taken_bytes);
            let room = disk.room(capacity_bytes);
            let room = room.at_most(room.free_bytes.saturating_sub(disk.backlog.bytes()).min(allowed_bytes));
            if patience.is_none() && !replaces { room.for_repair() } else { room }
        };
        // A sound shard for another slot must be replaced where it lies, or `locate` might go on finding it.
        if let Some((disk, Held { rotten: false, .. })) = &held {
            disks = vec![disk.clone()];
        }
        disks.retain(|disk| !full.iter().any(|full| Arc::ptr_eq(full, disk)));
        let is_elsewhere =
            |disk: &Arc<LoadedDisk>| held.as_ref().is_some_and(|(holder, _)| !Arc::ptr_eq(holder, disk));
        disks.sort_by_key(|disk| (is_elsewhere(disk), Reverse(affinity(disk.id, header.object.id))));
        disks.retain(|disk| room(disk).fits(bytes, is_maintenance));
        let describe = |disk: &Arc<LoadedDisk>| {
            if disk.backlog.longest_wait() > choice::SLOW_WRITE {
                disk.rank.store(u64::MAX, Relaxed);
            }
            let waiting_bytes = disk.backlog.bytes() + disk.shard_store.overdue_bytes();
            Candidate { is_elsewhere: is_elsewhere(disk), waiting_bytes, rank: disk.rank.load(Relaxed) }
        };
        let is_hurried = is_maintenance || patience.is_some_and(|patience| is_in_a_hurry(header, patience));
        let candidates = Vec::from_iter(disks.iter().map(describe));
        let is_batched = is_maintenance && patience != Some(Duration::ZERO) && held.is_none();
        let batch = disks.iter().position(|disk| Arc::as_ptr(disk) == runs.batch_disk.as_ptr());
        let batch = batch.filter(|&at| is_batched && runs.batch_bytes > 0 && candidates[at].rank != u64::MAX);
        let chosen = batch.or_else(|| choice::choose(&candidates, is_hurried));
        let disk = disks.swap_remove(chosen.ok_or_else(|| error!(Full, "its disk is full"))?);
        if is_batched && batch.is_none() {
            let used_bytes = disk.shard_store.used_bytes();
            let longest = choice::run_bytes(used_bytes, used_bytes + disk.room(capacity_bytes).free_bytes);
            (runs.batch_disk, runs.batch_bytes) = (Arc::downgrade(&disk), longest.min(AMPLE_BYTES as u64));
        }
        Ok(Reservation {
            may_move: Some(is_maintenance),
            patience,
            ..Reservation::awaited(disk, bytes, patience.map(|_| header.object.id))
        })
    }

    /// Sets room aside in the store's own folder, for the beginning of a shard.
    pub fn place_at_home(&self, header: &ShardHeader, is_maintenance: bool) -> Result<Reservation> {
        let bytes = header.stored_bytes();
        let home = working(self.entries.read().iter().take(1)).next().cloned();
        let disk = home.ok_or_else(|| error!(Unavailable, "its disk has failed"))?;
        ensure!(disk.room(self.capacity().0).fits(bytes, is_maintenance), Full, "its disk is full");
        Ok(Reservation::awaited(disk, bytes, Some(header.object.id)))
    }

    /// The most that the node may store, and how much of that is left.
    pub(super) fn capacity(&self) -> (u64, u64) {
        let capacity_bytes = self.options.capacity_bytes.unwrap_or(u64::MAX);
        (capacity_bytes, capacity_bytes.saturating_sub(self.used_bytes()))
    }

    fn used_bytes(&self) -> u64 {
        working(self.entries.read().iter()).map(|disk| disk.shard_store.used_bytes()).sum()
    }

    /// Removes every copy of these objects, on all disks at once, as [`LoadedDisk::remove`] does.
    pub async fn remove(&self, ids: &[ObjectId], is_unwanted: impl Fn(&ShardHeader) -> bool) -> Result<bool> {
        let (disks, (capacity_bytes, allowed_bytes)) = (self.in_service(), self.capacity());
        let is_cramped = |disk: &LoadedDisk| disk.room(capacity_bytes).at_most(allowed_bytes).is_cramped();
        let outcomes =
            join_all(disks.iter().map(|disk| disk.remove(ids, is_cramped(disk), &is_unwanted))).await;
        outcomes.into_iter().try_fold(false, |has_worked, outcome| Ok(outcome? || has_worked))
    }

    /// Fails if [`Self::remove`] passes over a disk, or one has kept the space of removed shards for want of room. What
    /// becomes of a disk that was taken out of the settings is up to the admin.
    pub fn check_tidied(&self) -> Result<()> {
        let entries = self.entries.read();
        let is_away = |entry: &&Entry| entry.is_listed && entry.condition != Condition::Working;
        if let Some(Entry { path, .. }) = entries.iter().find(is_away) {
            return Err(error!(
                Unavailable,
                "its disk {path} is out of service, and keeps what it has until it is back or replaced"
            ));
        }
        let is_stuck = |entry: &&Entry| entry.disk.iter().any(|disk| disk.is_too_full_to_tidy.load(Relaxed));
        entries.iter().find(is_stuck).map_or(Ok(()), |Entry { path, .. }| {
            Err(error!(Full, "{path} is too full to give all the space back; remove some other file from it"))
        })
    }

    /// Removes all shards of these writers, whatever the ledger says. Says whether every disk was there to be looked at.
    pub async fn remove_writers(&self, writers: std::ops::Range<cairn_core::WriterId>) -> Result<bool> {
        let has_all = self.are_all_loaded();
        let shards = self.list(ObjectId::new(writers.start, 0)..ObjectId::new(writers.end, 0), usize::MAX);
        self.remove(&Vec::from_iter(shards.iter().map(|header| header.object.id)), |_| true).await?;
        Ok(has_all)
    }

    /// The folders of the disks in service, apart from the store's own.
    pub fn listed_folders(&self) -> Vec<Arc<dyn cairn_env::Disk>> {
        working(self.entries.read().iter().skip(1)).map(|disk| disk.folder.clone()).collect()
    }

    pub fn loaded(&self) -> Vec<Arc<LoadedDisk>> {
        self.entries.read().iter().filter_map(|entry| entry.disk.clone()).collect()
    }

    pub(super) fn in_service(&self) -> Vec<Arc<LoadedDisk>> {
        working(self.entries.read().iter()).cloned().collect()
    }
}

#[test]
fn each_disk_comes_first_for_an_equal_share_of_objects() {
    let mut firsts = [0u32; 36];
    for (writer, sequence) in (0..360).flat_map(|writer| (0..100).map(move |sequence| (writer, sequence))) {
        let id = ObjectId::new(cairn_core::WriterId(writer), sequence);
        firsts[(0..36)
            .max_by_key(|&disk| affinity(Some(u64::from(cairn_core::envelope::checksum(&[disk]))), id))
            .unwrap() as usize] += 1;
    }
    assert!(firsts.iter().all(|count| count.abs_diff(1000) < 150), "{firsts:?}");
}
