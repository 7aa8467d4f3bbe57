//! A node's disks, behind one face: which disk holds a shard, and which takes the next.
//!
//! The ledger knows nothing of them. To the rest of the cluster, a node that loses a disk looks like one that has
//! restarted with some shards missing. So each such change begins a new *life* of the store (rule 5 and rule 19).

mod admission;
mod backlog;
mod calls;
mod choice;
mod gaps;
mod health;
mod label;
mod loaded;
mod monitor;
mod probe;
mod readers;
mod rebalance;
mod report;

mod rot;
mod routing;
mod schedule;
mod scrub;
mod siblings;
mod space;
mod spares;
mod stray_journals;

pub use self::scrub::Unproved;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use cairn_core::{Context, ErrorKind, ObjectId, Result, WriterId};
use cairn_env::{Backoff, Disk, Env};
use cairn_ledger::{Group, Replica, Slot};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, watch};

use self::{
    calls::Calls,
    gaps::Gaps,
    health::{Condition, LOOK_EVERY, Service},
    loaded::Wear,
    monitor::{Claims, DiskMonitor},
    stray_journals::StrayJournals,
};
pub use self::{
    gaps::Basis,
    label::{Label, Mounts},
    loaded::{LoadedDisk, STAGING_FOLDER},
    readers::Admission,
    rebalance::{Cursors, Shift},
    routing::{Reservation, affinity, is_in_a_hurry},
    schedule::{Purpose, Turn},
};
use crate::{DiskFolder, Options};

/// Between two attempts to read the notes of the disks.
const REREAD_NOTES: Backoff = Backoff::new(LOOK_EVERY, Duration::from_secs(1000));

/// What is known of one monitor.
#[derive(Clone)]
struct Entry {
    path: String,
    is_listed: bool,
    /// It may be a bare mount point, which only the ledger can tell. No shard is stored before that is settled.
    is_on_trial: bool,
    condition: Condition,
    disk: Option<Arc<LoadedDisk>>,
    /// Of the disks that this process had loaded here before.
    earlier_wear: Wear,
}

pub struct Disks {
    env: Env,
    replica: Replica,
    options: Options,
    mounts: Mounts,
    claims: Claims,
    /// The first is the store's own folder, its *home*. That takes new shards only if no other is listed.
    entries: RwLock<Vec<Entry>>,
    /// Taken before `entries` and before the replica, by whoever changes the entries or reports on them.
    changing: Mutex<()>,
    /// The bytes that are left of the [run](choice). It is held from the choice of a disk until its room is promised.
    placing: Mutex<routing::Runs>,
    changed: watch::Sender<()>,
    life: watch::Sender<u64>,
    /// The last writer that had opened when this life began.
    last_earlier_writer: AtomicU64,
    pub gaps: Arc<Gaps>,
    pub stray_journals: StrayJournals,
    /// The store's own folder.
    pub home: Arc<dyn Disk>,
    /// Those to `home`, whoever makes them.
    home_calls: Calls,
    /// Takes the packs that a scrub meets for the first time.
    unproved: mpsc::Sender<Unproved>,
    /// Whether the node had none of its shards when it first caught up with the ledger. `None` until then.
    began_without_shards: watch::Sender<Option<bool>>,
}

impl Disks {
    /// Waits until each disk has been loaded or has failed, and from then on follows [`Options::disks`].
    pub async fn open(
        env: Env,
        replica: Replica,
        options: Options,
        home: Arc<dyn Disk>,
        unproved: mpsc::Sender<Unproved>,
    ) -> Result<Arc<Self>> {
        let (mut listed, home) =
            (options.disks.clone(), DiskFolder { path: options.home_path.clone(), folder: home });
        let home_calls = Calls::default();
        let watched = home_calls.watch(home.folder.clone());
        let disks = Arc::new(Self {
            env,
            gaps: Gaps::new(replica.clone()),
            replica,
            mounts: Mounts([watched.clone()].into_iter().chain(options.site.notes.clone()).collect()),
            home: watched,
            home_calls,
            options,
            unproved,
            began_without_shards: watch::Sender::default(),
            claims: Claims::default(),
            stray_journals: StrayJournals::default(),
            entries: RwLock::default(),
            changing: Mutex::default(),
            placing: Mutex::default(),
            changed: watch::Sender::default(),
            life: watch::Sender::default(),
            last_earlier_writer: u64::MAX.into(),
        });
        // All have their entries before the first report, since a disk that it left out would seem to have left.
        let home = Vec::from_iter(disks.enter(home, true));
        let in_settings = listed.borrow_and_update().clone();
        let in_settings =
            Vec::from_iter(in_settings.into_iter().filter_map(|place| disks.enter(place, true)));
        let (leaving, has_read_notes) = disks.find_leaving().await;
        // The home goes first, so that it keeps its shard store if another path leads to the same folder. Those that are
        // leaving come last, since a disk that has only moved to another path belongs to that one.
        for monitors in [home, in_settings, leaving] {
            let paths = Vec::from_iter(monitors.iter().map(|monitor| monitor.path().to_owned()));
            disks.tend(monitors);
            disks.until_loaded(&paths).await?;
        }
        if !has_read_notes {
            disks.env.spawn(disks.clone().keep_finding_leaving()).detach();
        }
        let following = disks.clone();
        let follow = async move {
            while listed.changed().await.is_ok() {
                following.follow(listed.borrow_and_update().clone());
            }
        };
        disks.env.spawn(follow).detach();
        disks.env.spawn(disks.clone().keep_reporting()).detach();
        Ok(disks)
    }

    /// The same folder of the node's SSD, but a call to it that hangs fails the node, as one to the store's own does.
    pub fn watch_beside_home(&self, folder: Arc<dyn Disk>) -> Arc<dyn Disk> {
        self.home_calls.watch(folder)
    }

    /// Fails if a later build has written to a disk. Leaving that disk out would pass its shards off as lost.
    async fn until_loaded(&self, paths: &[String]) -> Result<()> {
        let is_loading = |entry: &Entry| entry.condition == Condition::Loading && paths.contains(&entry.path);
        let mut changes = self.changed.subscribe();
        while self.entries.read().iter().any(is_loading) {
            changes.changed().await.expect("this holds the sender");
        }
        self.entries.read().iter().try_for_each(|entry| match &entry.condition {
            Condition::Failed(error) if error.is(ErrorKind::Newer) => {
                Err(error.clone()).context(|| &entry.path)
            }
            _ => Ok(()),
        })
    }

    fn follow(self: &Arc<Self>, listed: Vec<DiskFolder>) {
        let paths: Vec<String> = listed.iter().map(|place| place.path.clone()).collect();
        // In this order, so that the home takes no shards between one list and the next.
        self.tend(listed.into_iter().filter_map(|place| self.enter(place, true)));
        self.entries.write()[1..].iter_mut().for_each(|entry| entry.is_listed = paths.contains(&entry.path));
    }

    /// Enters each disk that has left the settings, and that the last process had not finished with. Says whether it
    /// could read all notes.
    async fn find_leaving(self: &Arc<Self>) -> (Vec<DiskMonitor>, bool) {
        let Some(folder_at) = &self.options.site.folder_at else { return (Vec::new(), true) };
        let mounts = self.mounts.clone();
        let (paths, outcome) = self.env.blocking(move || mounts.paths()).await;
        let outcome =
            outcome.inspect_err(|error| tracing::warn!(%error, "can't tell whether a disk was leaving"));
        let enter = |path: String| self.enter(DiskFolder { folder: folder_at(&path)?, path }, false);
        (paths.into_iter().filter_map(enter).collect(), outcome.is_ok())
    }

    async fn keep_finding_leaving(self: Arc<Self>) {
        let (mut backoff, mut has_read_notes) = (REREAD_NOTES, false);
        while !has_read_notes {
            backoff.wait().await;
            let monitors;
            (monitors, has_read_notes) = self.find_leaving().await;
            self.tend(monitors);
        }
    }

    fn tend(&self, monitors: impl IntoIterator<Item = DiskMonitor>) {
        monitors.into_iter().for_each(|monitor| self.env.spawn(monitor.tend()).detach());
    }

    /// Gives the monitor to tend, unless the path has one. The first is the home.
    fn enter(self: &Arc<Self>, place: DiskFolder, is_listed: bool) -> Option<DiskMonitor> {
        let mut entries = self.entries.write();
        if let Some(entry) = entries.iter_mut().find(|entry| entry.path == place.path) {
            entry.is_listed |= is_listed;
            return None;
        }
        let (path, is_home) = (place.path.clone(), entries.is_empty());
        entries.push(Entry {
            path,
            is_listed,
            is_on_trial: false,
            condition: Condition::Loading,
            disk: None,
            earlier_wear: Wear::default(),
        });
        Some(DiskMonitor::new(self.clone(), place, is_home))
    }

    /// Whether nothing needs the shards of a disk that is leaving. If it isn't loaded, it might hold any.
    fn can_do_without(&self, disk: Option<&Arc<LoadedDisk>>) -> bool {
        let (is_rebuilt, node) =
            (self.replica.report(|report| report.missing_shards == Some(0)), self.replica.node());
        let (is_handing_over, lost, is_recovering) = {
            let ledger = self.replica.read();
            let is_left =
                |group: &Group| group.slot_of(node).is_some_and(|slot| group.slots[slot].node != node);
            (
                ledger.map().groups.iter().any(is_left),
                ledger.packs().lost().clone(),
                ledger.recovery().is_some(),
            )
        };
        let may_hold = |id: &ObjectId| {
            disk.is_none_or(|disk| {
                disk.shard_store.unread_count() > 0 || disk.shard_store.find(*id).is_some()
            })
        };
        // A recovery doesn't list the packs that it couldn't read, and may yet be run again for them.
        let is_empty =
            disk.is_some_and(|disk| disk.shard_store.count() == 0 && disk.shard_store.unread_count() == 0);
        is_rebuilt && !is_handing_over && !lost.iter().any(may_hold) && (is_empty || !is_recovering)
    }

    fn is_listed(&self, path: &str) -> bool {
        self.entries.read().iter().any(|entry| entry.path == path && entry.is_listed)
    }

    fn set_on_trial(&self, path: &str, is_on_trial: bool) {
        self.entries
            .write()
            .iter_mut()
            .filter(|it| it.path == path)
            .for_each(|it| it.is_on_trial = is_on_trial);
        self.changed.send_replace(());
    }

    /// Drops the entry of a path that is no longer listed, and says whether it did. Its monitor must then end.
    fn drop_if_unlisted(&self, path: &str) -> bool {
        let is_dropped =
            self.entries.write().extract_if(.., |entry| entry.path == path && !entry.is_listed).count() > 0;
        self.changed.send_if_modified(|()| is_dropped)
    }

    /// Records what a monitor has found. A disk that it no longer names is done with.
    fn set(&self, path: &str, disk: Option<(&Arc<LoadedDisk>, Service)>, condition: Condition) {
        let changing = self.changing.lock();
        let old = self.entries.read().iter().find(|entry| entry.path == path).cloned();
        let old = old.expect("a monitor has an entry until it ends");
        let is_same_disk = old.disk.as_ref().map(Arc::as_ptr) == disk.map(|(disk, _)| Arc::as_ptr(disk));
        let is_same_service = disk.is_none_or(|(disk, service)| *disk.service.borrow() == service);
        match (&condition, condition.problem()) {
            (same, _) if *same == old.condition && is_same_disk && is_same_service => return,
            (same, _) if *same == old.condition => {}
            (_, Some(error)) => tracing::error!(path, error, "a disk is out of service"),
            (Condition::Working, _) => tracing::info!(path, "a disk is in service"),
            (Condition::Leaving, _) => tracing::info!(path, "a disk is leaving, so its shards are rebuilt"),
            _ => {}
        }
        let was_working = old.condition == Condition::Working;
        let is_new_life = was_working != (condition == Condition::Working);
        let lost = old.disk.as_ref().filter(|_| was_working).map_or(0, |disk| disk.shard_store.count());
        let change = || {
            self.stray_journals.note_change();
            match (disk, &old.disk) {
                (Some((disk, service)), _) => drop(disk.service.send_replace(service)),
                (None, Some(old)) => drop(old.service.send_replace(Service::None)),
                (None, None) => {}
            }
            let mut entries = self.entries.write();
            let entry =
                entries.iter_mut().find(|entry| entry.path == path).expect("only its monitor drops it");
            entry.earlier_wear = entry.earlier_wear.with_that_of(old.disk.as_ref().filter(|_| !is_same_disk));
            (entry.disk, entry.condition) = (disk.map(|(disk, _)| disk.clone()), condition);
            // Again, since a rescue that began in between has seen the disks as they were.
            self.stray_journals.note_change();
        };
        // Before the first life, the replica may be behind, and no request is served.
        if is_new_life && self.life() > 0 {
            self.begin_life_with(lost, change)
        } else {
            change()
        }
        drop(changing);
        self.changed.send_replace(());
        self.report();
    }

    /// Call it once the replica has caught up. It first has the monitors judge the folders that they took on trial.
    pub async fn begin_first_life(&self) {
        let should_have_shards = {
            let (ledger, node) = (self.replica.read(), self.replica.node());
            let is_own = |slot: &Slot| slot.node == node && slot.filling.is_none();
            let mut groups = ledger.groups_in_use().filter_map(|id| ledger.map().group(id));
            groups.any(|group| group.slots.iter().any(is_own))
        };
        self.began_without_shards.send_replace(Some(should_have_shards && self.list(.., 1).is_empty()));
        let is_on_trial =
            |entry: &Entry| entry.is_on_trial && entry.is_listed && entry.condition.problem().is_none();
        let mut changes = self.changed.subscribe();
        while self.entries.read().iter().any(is_on_trial) {
            changes.changed().await.expect("this holds the sender");
        }
        let _changing = self.changing.lock();
        self.begin_life_with(0, || {});
    }

    /// The `lost` shards count as missing until repair has counted again, so that no backup relies on them meanwhile.
    fn begin_life_with(&self, lost: u64, change: impl FnOnce()) {
        // Whoever sees the effect of the change must also see that the node is no witness for the writers up to now.
        self.last_earlier_writer.store(u64::MAX, SeqCst);
        change();
        self.last_earlier_writer.store(self.replica.read().last_writer().0, SeqCst);
        self.replica.report(|report| {
            // Under the report's lock, or the new life's count could come first, and be wiped out here.
            self.life.send_modify(|life| *life += 1);
            report.has_counted = false;
            report.last_earlier_writer = Some(WriterId(self.last_earlier_writer.load(SeqCst)));
            let earlier = report.missing_shards.filter(|_| report.has_gaps()).unwrap_or(0);
            (report.missing_shards, report.is_only_filling) =
                (Some(earlier + lost).filter(|&sum| sum > 0), false);
        });
    }

    /// Counts from 1. It rises whenever a disk enters or leaves service.
    pub fn life(&self) -> u64 {
        *self.life.borrow()
    }

    pub async fn until_after_life(&self, life: u64) {
        self.life.subscribe().wait_for(|&now| now > life).await.expect("this holds the sender");
    }

    /// Whether the node may lack shards of `writer` that it has acknowledged. Ask after looking for the shards.
    pub fn opened_earlier(&self, writer: WriterId) -> bool {
        writer.0 <= self.last_earlier_writer.load(SeqCst)
    }
}

#[test]
fn no_disk_with_shards_is_let_go_during_a_recovery() {
    use cairn_ledger::{Ledger, NodeSpec, Settings};

    use crate::samples::{content, header};

    cairn_world::World::run(0, async |world| {
        let (process, replica) =
            (world.start("node", cairn_core::Principal::Admin), Replica::new(cairn_core::NodeId(1)));
        let spec = NodeSpec {
            name: "node".into(),
            address: "node".into(),
            domain: "rack".into(),
            is_witness: false,
        };
        let ledger = cairn_ledger::genesis(cairn_core::LedgerId(7), Settings::default(), vec![spec]).unwrap();
        let (home, (unproved, _scrubbed)) = (process.mount(&world.drive()), mpsc::channel(1));
        let disks =
            Disks::open(process.env(), replica.clone(), Options::default(), home, unproved).await.unwrap();
        let (disk, shard) = (disks.in_service().remove(0), header(1, 0, 100));
        disk.shard_store.put(shard, shard.frame(&content(100))).await.unwrap();
        replica.report(|report| report.missing_shards = Some(0));
        let successor = Ledger::succeeding(ledger.remnant(), &Default::default(), WriterId(1)).unwrap();
        for (ledger, is_spare) in [(ledger, true), (successor, false)] {
            replica.advance(|state| *state = ledger);
            assert_eq!(disks.can_do_without(Some(&disk)), is_spare);
        }
    });
}

#[test]
fn a_count_that_ends_as_soon_as_its_life_has_begun_stands() {
    use std::task::{Context, Wake, Waker};

    /// Counts on another thread, and holds up the one that woke it meanwhile.
    struct Repair(Arc<Disks>, Mutex<Option<std::thread::JoinHandle<()>>>);
    impl Wake for Repair {
        fn wake(self: Arc<Self>) {
            let (disks, (done, until_done)) = (self.0.clone(), std::sync::mpsc::channel::<()>());
            let count = move || {
                disks.report_missing(disks.basis(disks.life()), Some(0), None);
                drop(done);
            };
            *self.1.lock() = Some(std::thread::spawn(count));
            let _ = until_done.recv_timeout(Duration::from_millis(500));
        }
    }

    cairn_world::World::run(0, async |world| {
        let (process, replica) =
            (world.start("node", cairn_core::Principal::Admin), Replica::new(cairn_core::NodeId(1)));
        let (home, (unproved, _scrubbed)) = (process.mount(&world.drive()), mpsc::channel(1));
        let disks =
            Disks::open(process.env(), replica.clone(), Options::default(), home, unproved).await.unwrap();
        let repair = Arc::new(Repair(disks.clone(), Mutex::default()));
        let (mut begun, waker) = (std::pin::pin!(disks.until_after_life(0)), Waker::from(repair.clone()));
        assert!(begun.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        disks.begin_life_with(0, || {});
        repair.1.lock().take().unwrap().join().unwrap();
        assert_eq!(replica.report(|report| (report.missing_shards, report.has_counted)), (Some(0), true));
    });
}
