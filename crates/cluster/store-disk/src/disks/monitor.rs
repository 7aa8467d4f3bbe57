//! A monitor watches one path at which the node expects a disk. It loads the disk that is there, looks at it twice a second,
//! and loads it or its replacement anew when that is due. [`Health`] judges what it sees.

use std::{
    any::Any,
    collections::BTreeMap,
    convert::Infallible,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{Result, ensure};
use cairn_env::{Backoff, Disk};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    Disks, LoadedDisk,
    admission::{Admission, Verdict},
    calls::{Calls, Oldest},
    health::{Condition, Event, Health, LOOK_EVERY, LOOKS_TO_STALL},
    label::{DiskId, Label},
    probe::{Fault, probe},
    scrub::scrub,
};
use crate::DiskFolder;

/// A disk that has stored no shard for this many looks is made to write something. Half way there, its files are closed.
const LOOKS_PER_WRITE: u32 = 20;
/// Writes that end excuse a call for this many looks, since it may be waiting behind them.
const LOOKS_BEHIND_WRITES: u32 = 3 * LOOKS_TO_STALL;
/// The pause between two attempts to read a disk's label.
const SHORT_PAUSE: Duration = LOOK_EVERY.saturating_mul(4);
/// The pauses between attempts to load a disk whose label can be read.
const RELOAD: Backoff = Backoff::new(LOOK_EVERY.saturating_mul(8), LOOK_EVERY.saturating_mul(120));
/// The same, for what a load couldn't read. A bad sector may hold up the whole disk for half a minute each time.
const REREAD: Backoff = Backoff::new(LOOK_EVERY.saturating_mul(2), LOOK_EVERY.saturating_mul(2048));

/// The disks that a shard store is open on. A disk has one at most, or each would delete what the other has listed.
#[derive(Default)]
pub struct Claims {
    holders: Mutex<BTreeMap<DiskId, Weak<dyn Any + Send + Sync>>>,
    /// Held to label a disk, since two paths may lead to one empty folder.
    labelling: tokio::sync::Mutex<()>,
    /// The disk that each path has last led to. A path that is leaving gives its disk up to one that is listed.
    found: Mutex<BTreeMap<String, DiskId>>,
}

impl Claims {
    fn claim(&self, id: DiskId, holder: Weak<dyn Any + Send + Sync>) -> Result<()> {
        let mut holders = self.holders.lock();
        holders.retain(|_, holder| holder.strong_count() > 0);
        ensure!(!holders.contains_key(&id), Stale, "it is in use already, under another path or as a copy");
        holders.insert(id, holder);
        Ok(())
    }
}

pub struct DiskMonitor {
    disks: Arc<Disks>,
    place: DiskFolder,
    /// The folder of `place`, for the work of the disk that is loaded there.
    watched: Arc<dyn Disk>,
    calls: Calls,
    is_home: bool,
    health: Health,
    disk: Option<Arc<LoadedDisk>>,
    /// The disk that was last loaded here, if it had no shards left.
    empty: Option<DiskId>,
    is_from_start: bool,
    is_on_trial: bool,
    /// Whether a call to the disk hangs.
    is_silent: Arc<AtomicBool>,
}

impl DiskMonitor {
    pub fn new(disks: Arc<Disks>, place: DiskFolder, is_home: bool) -> Self {
        let is_from_start = disks.began_without_shards.borrow().is_none();
        let calls = if is_home { disks.home_calls.clone() } else { Calls::default() };
        Self {
            is_from_start,
            watched: calls.watch(place.folder.clone()),
            calls,
            disks,
            place,
            is_home,
            health: Health::default(),
            disk: None,
            empty: None,
            is_on_trial: false,
            is_silent: Arc::default(),
        }
    }

    pub fn path(&self) -> &str {
        &self.place.path
    }

    /// Ends once the path has left the node's settings, and its shards are no longer needed.
    pub async fn tend(mut self) {
        let (mut reload, mut is_spare) = (RELOAD, false);
        while !self.try_to_leave(is_spare).await {
            let abandoned = until_abandoned(self.disks.clone(), self.place.clone(), self.is_silent.clone());
            is_spare = tokio::select! {
                biased;
                is_spare = self.use_once(&mut reload) => is_spare,
                () = abandoned => {
                    tracing::warn!(path = self.place.path, "a disk that hangs is left behind");
                    self.disk = None;
                    self.note(Event::Loading);
                    false
                }
            };
        }
    }

    /// Loads what is at the path, and serves it for as long as that lasts. Says whether it is no longer needed.
    async fn use_once(&mut self, reload: &mut Backoff) -> bool {
        let identified = self.identify().await;
        // Reading a label costs nothing, but a load may.
        let pause = if identified.is_ok() {
            reload.next_pause()
        } else {
            *reload = RELOAD;
            SHORT_PAUSE
        };
        let loaded = match identified {
            Ok(id) => self.load(id).await,
            Err(error) => Err(error),
        };
        match loaded {
            Ok(disk) => {
                *reload = RELOAD;
                self.serve(disk).await
            }
            Err(error) => {
                self.note(if self.is_listed() { Event::Broke(error) } else { Event::Unlisted });
                sleep(pause).await;
                false
            }
        }
    }

    /// Whether this path has left the settings, and one that is in them leads to the same disk.
    fn is_displaced(&self, id: Option<DiskId>) -> bool {
        let found = self.disks.claims.found.lock().clone();
        !self.is_listed() && found.iter().any(|(path, &disk)| Some(disk) == id && self.disks.is_listed(path))
    }

    /// `is_spare` says that the disk was found not to be needed while it was loaded.
    async fn try_to_leave(&mut self, is_spare: bool) -> bool {
        if self.is_listed() || !(is_spare || self.disks.can_do_without(None)) {
            return false;
        }
        let (mounts, path) = (self.disks.mounts.clone(), self.place.path.clone());
        // A note that stays only makes the next start look at the path once more.
        let _ = self.disks.env.blocking(move || mounts.forget(&path)).await;
        self.disks.drop_if_unlisted(&self.place.path)
    }

    async fn load(&mut self, id: Option<DiskId>) -> Result<Arc<LoadedDisk>> {
        let (disks, claim) = (self.disks.clone(), Arc::new(()));
        disks.claims.found.lock().extend(id.map(|id| (self.place.path.clone(), id)));
        ensure!(!self.is_displaced(id), Stale, "it has another path now");
        id.map_or(Ok(()), |id| disks.claims.claim(id, Arc::downgrade(&claim) as _))?;
        self.note(Event::Loading);
        self.calls.forget();
        let unwatched = self.place.folder.clone();
        let load = LoadedDisk::load(
            disks.env.clone(),
            self.watched.clone(),
            id,
            disks.home.clone(),
            disks.gaps.clone(),
        );
        let load = async {
            let disk = load.await?;
            disk.shard_store.read_through(unwatched).await.map(|()| disk)
        };
        // A large disk may take minutes, so it is the looks and its single calls that tell whether it hangs.
        let watch = async {
            let mut oldest = Oldest::default();
            loop {
                for _ in 0..LOOKS_PER_WRITE {
                    sleep(LOOK_EVERY).await;
                    self.note(if oldest.look(&self.calls) > 0 { Event::Silence } else { Event::Progress });
                    if !self.is_listed() && self.health.is_silent() {
                        self.note(Event::Unlisted);
                    }
                }
                let _ = self.look(self.is_listed()).await;
            }
        };
        let disk = tokio::select! {
            biased;
            loaded = load => loaded?,
            () = watch => unreachable!("the looks never end"),
        };
        disks.claims.holders.lock().extend(id.map(|id| (id, Arc::downgrade(&disk.shard_store) as _)));
        Ok(disk)
    }

    /// Finds out whether the node may use what is at the path, and labels it if it is new.
    async fn identify(&mut self) -> Result<Option<DiskId>> {
        let disks = self.disks.clone();
        disks.claims.found.lock().remove(&self.place.path);
        let admission = Admission {
            place: self.place.clone(),
            new: Label {
                cluster: disks.options.cluster,
                node: disks.replica.node(),
                disk: disks.env.random(),
            },
            mounts: (!self.is_home).then(|| disks.mounts.clone()),
            listed: disks.options.disks.borrow().clone(),
            empty: self.empty,
            began_without_shards: disks.began_without_shards.borrow().map(|did| did && self.is_from_start),
        };
        let examine = |may_label| {
            let admission = admission.clone();
            disks.env.blocking(move || admission.examine(may_label))
        };
        let mut verdict = self.patiently(examine(false)).await?;
        if matches!(verdict, Verdict::Taken(None)) {
            let _turn = timeout(LOOK_EVERY * LOOKS_TO_STALL, disks.claims.labelling.lock()).await;
            verdict = self.patiently(examine(true)).await?;
        }
        self.is_on_trial = matches!(verdict, Verdict::OnTrial);
        if let Verdict::Taken(id) = verdict {
            return Ok(id);
        }
        disks.set_on_trial(&self.place.path, true);
        Ok(None)
    }

    /// Returns once the disk must be loaded again, or else says that it is no longer needed.
    async fn serve(&mut self, disk: Arc<LoadedDisk>) -> bool {
        self.health.note(Event::Progress);
        if let Some(error) = disk.shard_store.load_failure() {
            self.health.note(Event::Broke(error.clone()));
        }
        self.disk = Some(disk.clone());
        let (period, unproved) = (self.disks.options.scrub_period, self.disks.unproved.clone());
        let (mut told, is_on_trial) = (self.disks.began_without_shards.subscribe(), self.is_on_trial);
        let is_spare = tokio::select! {
            biased;
            is_spare = self.watch(&disk) => is_spare,
            () = async { drop(told.wait_for(Option::is_some).await) }, if is_on_trial => false,
            never = scrub(&disk, period, unproved) => match never {},
            never = disk.keep_compacting() => match never {},
            never = reread(&disk) => match never {},
            never = disk.keep_rot_noted() => match never {},
        };
        self.disk = None;
        self.note(if self.is_listed() { Event::Loading } else { Event::Unlisted });
        let is_empty = disk.shard_store.is_idle()
            && disk.shard_store.count() == 0
            && disk.shard_store.unread_count() == 0;
        self.empty = disk.id.filter(|_| is_empty);
        let shard_store = Arc::downgrade(&disk.shard_store);
        drop(disk);
        let closed = async {
            while shard_store.strong_count() > 0 {
                sleep(LOOK_EVERY / 10).await;
            }
        };
        // The disk can't be claimed again before that, but a swapped one mustn't wait for the old one's calls.
        let _ = timeout(SHORT_PAUSE, closed).await;
        is_spare
    }

    async fn watch(&mut self, disk: &Arc<LoadedDisk>) -> bool {
        let (mut idle_looks, mut writes, mut was_spare, mut is_first_look) = (0, 0, false, true);
        let (mut oldest, mut has_ended, mut is_read_overdue) = (Oldest::default(), false, false);
        loop {
            if disk.shard_store.has_ended() && !std::mem::replace(&mut has_ended, true) {
                self.disks.stray_journals.note_change();
            }
            if !self.is_listed() {
                self.note(Event::Unlisted);
                if self.is_displaced(disk.id) {
                    return false;
                }
                // Twice, since the replica may hear of a lost pack a moment after repair has given it up.
                let is_spare = self.disks.can_do_without(Some(disk));
                if std::mem::replace(&mut was_spare, is_spare) && is_spare {
                    return true;
                }
            } else if self.health.condition() == Condition::Leaving || self.health.has_recovered() {
                return false;
            }
            disk.shard_store.note_level(self.disks.replica.read().level());
            self.health.note_failed_writes(disk.failed_writes.load(Relaxed));
            if !disk.is_in_service() {
                disk.shard_store.close();
            } else if idle_looks == LOOKS_PER_WRITE / 2 {
                disk.shard_store.rest();
            }
            let is_due = idle_looks >= LOOKS_PER_WRITE || disk.is_suspect.swap(false, Relaxed);
            let must_write = self.health.is_in_doubt() || ((is_due || is_read_overdue) && self.is_listed());
            let looked = self.look(must_write).await;
            let has_written = std::mem::replace(&mut writes, disk.writes.load(Relaxed)) < writes;
            // A call that hangs keeps its turn or a lock, and so stops other work, though no look may touch what it waits for.
            let is_call_stuck = oldest.look(&self.calls) > if has_written { LOOKS_BEHIND_WRITES } else { 0 };
            // Only a disk that has just answered otherwise shows that it is the read, and not the disk, which hangs.
            let hangs_many =
                is_read_overdue && looked.is_ok() && !disk.shard_store.give_up_reads(LOOKS_BEHIND_WRITES);
            let ageing = if has_written { 1 } else { LOOKS_BEHIND_WRITES / LOOKS_TO_STALL };
            is_read_overdue = disk.shard_store.reads.age(ageing, LOOKS_BEHIND_WRITES);
            match looked {
                Err(Fault::Changed(cause)) => {
                    tracing::warn!(
                        path = self.place.path,
                        cause,
                        "a disk has changed, so it is loaded again"
                    );
                    return false;
                }
                Err(Fault::Failing(error)) => {
                    disk.note_error(&error);
                    self.note(Event::Failed(error));
                }
                // Writes that were given up on may still add shards, which the next life must find listed.
                Ok(()) if self.health.is_silent() && !disk.shard_store.is_idle() => self.note(Event::Silence),
                Ok(()) if is_call_stuck || hangs_many => self.note(Event::Silence),
                Ok(()) => self.note(Event::Passed),
            }
            if !self.is_on_trial && std::mem::take(&mut is_first_look) {
                self.disks.set_on_trial(&self.place.path, false);
            }
            let is_before_first_life = self.disks.life() == 0;
            if self.health.condition() == Condition::Working && !self.health.is_in_doubt() {
                // If this fails, it is tried again after the next look.
                let _ = self.patiently(self.disks.clone().note_losses_on(disk)).await;
            }
            idle_looks = if is_due || has_written { 0 } else { idle_looks + 1 };
            tokio::select! {
                biased;
                () = sleep(LOOK_EVERY) => {}
                () = self.disks.until_after_life(0), if is_before_first_life => {}
            }
        }
    }

    async fn look(&mut self, must_write: bool) -> Result<(), Fault> {
        let (folder, loaded) = (self.place.folder.clone(), self.disk.clone());
        let look = self.disks.env.blocking(move || probe(&*folder, loaded, must_write));
        self.patiently(look).await
    }

    /// Waits for `work` however long it takes, so that a hung disk ties up one thread and no more.
    async fn patiently<T>(&mut self, work: impl Future<Output = T>) -> T {
        let (mut work, disk) = (pin!(work), self.disk.clone());
        let writes = || disk.as_ref().map(|disk| disk.writes.load(Relaxed));
        loop {
            let before = writes();
            if let Ok(done) = timeout(LOOK_EVERY, &mut work).await {
                return done;
            }
            self.note(if writes() == before { Event::Silence } else { Event::Progress });
            if !self.is_listed() {
                self.note(Event::Unlisted);
            }
        }
    }

    fn is_listed(&self) -> bool {
        self.disks.is_listed(&self.place.path)
    }

    fn note(&mut self, event: Event) {
        self.health.note(event);
        self.is_silent.store(self.health.is_silent(), Relaxed);
        let disk = self.disk.as_ref().map(|disk| (disk, self.health.service()));
        self.disks.set(&self.place.path, disk, self.health.condition());
    }
}

/// Ends once a disk that hangs has been replaced at its path, or has left the settings and isn't needed.
async fn until_abandoned(disks: Arc<Disks>, place: DiskFolder, is_silent: Arc<AtomicBool>) {
    let mount_id = || {
        let folder = place.folder.clone();
        disks.env.blocking(move || folder.mount_id().ok())
    };
    let until_silent = async || {
        loop {
            sleep(SHORT_PAUSE).await;
            if is_silent.load(Relaxed) {
                return;
            }
        }
    };
    let replaced = async {
        let mut patience = LOOK_EVERY * LOOKS_TO_STALL;
        let first = timeout(patience, mount_id()).await.ok();
        loop {
            until_silent().await;
            match timeout(patience, mount_id()).await {
                Ok(now) if first.is_none_or(|first| first != now) && is_silent.load(Relaxed) => return,
                Ok(_) => {}
                // Even this may hang, and each such call ties up a thread.
                Err(_) => patience *= 2,
            }
        }
    };
    let unneeded = async {
        loop {
            until_silent().await;
            if !disks.is_listed(&place.path) && disks.can_do_without(None) {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        () = replaced => {}
        () = unneeded => {}
    }
}

/// Keeps trying what the load couldn't read. Once that works, the next look has the disk loaded again.
async fn reread(disk: &LoadedDisk) -> Infallible {
    let mut backoff = REREAD;
    while disk.shard_store.unread_count() > 0 {
        backoff.wait().await;
        disk.shard_store.retry_unread().await;
    }
    std::future::pending().await
}

#[cfg(test)]
fn with_one_disk(test: impl AsyncFnOnce(Arc<Disks>)) {
    cairn_world::World::run(0, async |world| {
        let process = world.start("node", cairn_core::Principal::Admin);
        let (home, replica) =
            (process.mount(&world.drive()), cairn_ledger::Replica::new(cairn_core::NodeId(1)));
        let (unproved, _scrubbed) = tokio::sync::mpsc::channel(1);
        test(Disks::open(process.env(), replica, crate::Options::default(), home, unproved).await.unwrap())
            .await;
    });
}

#[test]
fn a_disk_is_out_of_service_while_a_call_that_may_hold_a_lock_hangs_but_not_while_many_are_slow() {
    with_one_disk(async |disks| {
        let disk = disks.in_service().remove(0);
        let mut read = disks.home_calls.begin();
        for _ in 0..10 {
            sleep(LOOK_EVERY * LOOKS_TO_STALL / 2).await;
            assert!(disk.is_in_service());
            read = disks.home_calls.begin();
        }
        sleep(LOOK_EVERY * (LOOKS_TO_STALL + 4)).await;
        assert!(!disk.is_in_service());
        drop(read);
        sleep(LOOK_EVERY * 4).await;
        assert!(disk.is_in_service());
    });
}

#[test]
fn a_read_that_hangs_costs_its_shard_and_only_many_cost_the_disk() {
    use crate::{
        disks::Purpose,
        samples::{content, header},
    };

    with_one_disk(async |disks| {
        let (disk, mut shards) = (disks.in_service().remove(0), [header(1, 0, 100); 2]);
        shards[1].object.id.0 += 1;
        for shard in shards {
            disk.shard_store.put(shard, shard.frame(&content(100))).await.unwrap();
        }
        let hang = || disk.shard_store.reads.begin(vec![shards[0].object.id]);
        let read = async |at: usize| {
            disk.read(Purpose::Restore, vec![(shards[at], (0..100).into())]).await.remove(0)
        };
        let _first = hang();
        sleep(LOOK_EVERY * LOOKS_TO_STALL / 2).await;
        assert!(disk.shard_store.unsound().is_empty());
        sleep(LOOK_EVERY * LOOKS_TO_STALL * 4).await;
        assert!(disk.is_in_service() && disk.shard_store.unsound() == shards[..1]);
        assert!(read(0).await.is_err_and(|error| error.is(cairn_core::ErrorKind::Unavailable)));
        assert_eq!(read(1).await.unwrap(), content(100));

        disk.shard_store.put(shards[0], shards[0].frame(&content(100))).await.unwrap();
        assert_eq!(read(0).await.unwrap(), content(100));
        let more = [(); 4].map(|()| hang());
        sleep(LOOK_EVERY * LOOKS_TO_STALL * 3).await;
        assert!(!disk.is_in_service() && disk.shard_store.unsound().is_empty());
        drop(more);
        sleep(LOOK_EVERY * 4).await;
        assert!(disk.is_in_service());
    });
}

#[test]
fn writes_that_end_do_not_hide_a_call_that_hangs() {
    with_one_disk(async |disks| {
        let (disk, _call) = (disks.in_service().remove(0), disks.home_calls.begin());
        for (looks, is_in_service) in [(LOOKS_BEHIND_WRITES, true), (2 * LOOKS_TO_STALL, false)] {
            for _ in 0..2 * looks {
                disk.writes.fetch_add(1, Relaxed);
                sleep(LOOK_EVERY / 2).await;
            }
            assert_eq!(disk.is_in_service(), is_in_service);
        }
    });
}
