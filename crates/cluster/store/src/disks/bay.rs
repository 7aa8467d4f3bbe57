//! A bay is a path at which the node expects a disk. Its task loads the disk that is there, watches it, takes it out
//! of service when it fails, and loads it or its replacement once the path works again.

use std::{
    any::Any,
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_core::{Result, ensure, error};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    Condition, DiskFolder, Disks, LoadedDisk,
    label::{DiskId, Label, Mount},
    loaded::Service,
    probe::{Fault, probe},
    scrub::scrub,
};

/// Time is counted in looks, so that a process that was frozen blames no disk. A look reads only from the cache.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A disk that has stored no shard for this many looks is made to write something.
const LOOKS_PER_WRITE: u32 = 20;
/// A disk fails once this many looks in a row have failed, or this many writes of shards.
const FAILURES_BORNE: u32 = 6;
/// It hangs once a look has taken this many times [`LOOK_EVERY`], and no shard was stored meanwhile.
const HUNG_LOOKS: u32 = 40;
/// A failed disk is loaded again after this many good looks. That doubles with each failure up to the second number,
/// since each return costs a load and a pass of repair.
const LOOKS_TO_RETURN: (u32, u32) = (4, 2048);
/// The most looks between two attempts to load a disk that can't be.
const LOOKS_TO_RETRY: u32 = 120;

/// The disks that a shelf is open on. A disk has one at most, or each would delete what the other has listed.
#[derive(Default)]
pub struct Claims {
    holders: Mutex<BTreeMap<DiskId, Weak<dyn Any + Send + Sync>>>,
    /// Held to label a disk, since two paths may lead to one empty folder.
    labelling: tokio::sync::Mutex<()>,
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

pub struct Bay {
    pub disks: Arc<Disks>,
    pub place: DiskFolder,
    pub is_home: bool,
}

impl Bay {
    /// Ends once the path has left the node's settings, and its shards are no longer needed.
    pub async fn tend(self) {
        let (least, most) = LOOKS_TO_RETURN;
        let (mut looks_to_return, mut looks_to_retry) = (least, least);
        while !self.disks.drop_if_unlisted(&self.place.path) {
            match self.identify().await {
                Err(error) => self.set(None, Condition::Failed(error)),
                Ok(mount) => match self.load(mount).await {
                    Err(error) => {
                        self.set(None, Condition::Failed(error));
                        looks_to_retry = (looks_to_retry * 2).min(LOOKS_TO_RETRY);
                    }
                    Ok(disk) => {
                        self.serve(&disk).await;
                        looks_to_retry = least;
                        if self.until_it_works(disk, looks_to_return).await {
                            looks_to_return = (looks_to_return * 2).min(most);
                            continue;
                        }
                        looks_to_return = least;
                    }
                },
            }
            sleep(LOOK_EVERY * looks_to_retry).await;
        }
    }

    /// Finds out whether the node may use what is at the path, and labels it if it is new.
    async fn identify(&self) -> Result<Mount> {
        let (disks, is_home) = (self.disks.clone(), self.is_home);
        let new =
            Label { cluster: disks.options.cluster, node: disks.replica.node(), disk: disks.env.random() };
        let examine = |may_label: bool| {
            let (mounts, DiskFolder { path, folder }) = (disks.mounts.clone(), self.place.clone());
            disks.env.blocking(move || {
                let (point, label) = (folder.mount_point()?, Label::read(&*folder)?);
                label.map_or(Ok(()), |label| label.check_owner(new.cluster, new.node))?;
                let mut mount = Mount { path, point, disk: label.map(|label| label.disk) };
                if !is_home {
                    mounts.check_mounted(&mount)?;
                }
                // The shards of a disk that is too full for a label must still be served, and swept.
                if mount.disk.is_none() && may_label && new.write(&*folder).is_ok() {
                    mount.disk = Some(new.disk);
                }
                if !is_home && let Err(error) = mounts.note(&mount) {
                    tracing::warn!(%error, path = mount.path, "can't note where a disk is mounted");
                }
                Result::<Mount>::Ok(mount)
            })
        };
        let mount = self.patiently(None, examine(false)).await?;
        if mount.disk.is_some() {
            return Ok(mount);
        }
        let _turn = timeout(LOOK_EVERY * HUNG_LOOKS, disks.claims.labelling.lock()).await;
        self.patiently(None, examine(true)).await
    }

    async fn load(&self, Mount { point, disk: id, .. }: Mount) -> Result<Arc<LoadedDisk>> {
        let (disks, claim) = (&self.disks, Arc::new(()));
        id.map_or(Ok(()), |id| disks.claims.claim(id, Arc::downgrade(&claim) as _))?;
        self.set(None, Condition::Loading);
        let (env, folder) = (disks.env.clone(), self.place.folder.clone());
        // A large disk may take minutes, so it is the looks that tell whether it hangs.
        let watch = async {
            loop {
                sleep(LOOK_EVERY * LOOKS_PER_WRITE).await;
                let _ = self.look(None, true).await;
            }
        };
        let disk = tokio::select! {
            biased;
            loaded = LoadedDisk::load(env, folder, id, point, disks.rot_found.clone()) => loaded?,
            () = watch => unreachable!("the looks never end"),
        };
        disks.claims.holders.lock().extend(id.map(|id| (id, Arc::downgrade(&disk.shelf) as _)));
        Ok(disk)
    }

    /// Keeps the disk in service until it fails or leaves the settings.
    async fn serve(&self, disk: &Arc<LoadedDisk>) {
        let (period, draw) = (self.disks.options.scrub_period, self.disks.env.random());
        let ending = tokio::select! {
            biased;
            ending = self.watch(disk) => ending,
            never = scrub(disk, period, draw) => match never {},
        };
        match ending {
            Some(Fault::Failing(error)) => {
                self.set(Some((disk, Service::ReadOnly)), Condition::Failed(error))
            }
            Some(Fault::Gone) => self.note_gone(),
            Some(Fault::Hung) => {}
            None => self.set(Some((disk, Service::ReadOnly)), Condition::Leaving),
        }
        disk.shelf.close();
    }

    /// The disk enters service only once it has taken a write.
    async fn watch(&self, disk: &Arc<LoadedDisk>) -> Option<Fault> {
        if let Some(error) = disk.shelf.load_failure() {
            return Some(Fault::Failing(error.clone()));
        }
        let (mut has_entered, mut failures, mut idle_looks, mut writes) = (false, 0, LOOKS_PER_WRITE, 0);
        while self.disks.is_listed(&self.place.path) {
            disk.shelf.note_level(self.disks.replica.read().level());
            let failed_writes = disk.failed_writes.load(Relaxed);
            if failed_writes >= FAILURES_BORNE {
                return Some(Fault::Failing(error!(
                    Io,
                    "{failed_writes} shards in a row couldn't be written"
                )));
            }
            if idle_looks == LOOKS_PER_WRITE / 2 {
                disk.shelf.rest();
            }
            let must_write =
                idle_looks >= LOOKS_PER_WRITE || failures > 0 || disk.is_suspect.swap(false, Relaxed);
            match self.look(Some(disk), must_write).await {
                Err(Fault::Failing(_)) if failures + 1 < FAILURES_BORNE => failures += 1,
                Err(fault) => return Some(fault),
                Ok(()) => {
                    if !std::mem::replace(&mut has_entered, true) {
                        self.set(Some((disk, Service::Full)), Condition::Working);
                    }
                    let has_written = std::mem::replace(&mut writes, disk.writes.load(Relaxed)) < writes;
                    (failures, idle_looks) = (0, if must_write || has_written { 0 } else { idle_looks + 1 });
                }
            }
            sleep(LOOK_EVERY).await;
        }
        None
    }

    /// Keeps a disk that is out of service readable, and then lets go of it. Says whether it has worked again.
    async fn until_it_works(&self, disk: Arc<LoadedDisk>, looks: u32) -> bool {
        let mut good_looks = 0;
        while good_looks < looks {
            let is_listed = self.disks.is_listed(&self.place.path);
            let is_rebuilt = self.disks.replica.report(|report| report.missing_shards == Some(0));
            match self.look(Some(&disk), is_listed).await {
                Err(Fault::Gone) => break,
                _ if !is_listed && is_rebuilt => break,
                Ok(()) if is_listed => good_looks += 1,
                _ => good_looks = 0,
            }
            sleep(LOOK_EVERY).await;
        }
        if good_looks < looks {
            self.note_gone();
            return false;
        }
        self.set(None, Condition::Loading);
        let shelf = Arc::downgrade(&disk.shelf);
        drop(disk);
        let closed = async {
            while shelf.strong_count() > 0 {
                sleep(LOOK_EVERY / 10).await;
            }
        };
        self.patiently(None, closed).await;
        true
    }

    async fn look(&self, disk: Option<&Arc<LoadedDisk>>, must_write: bool) -> Result<(), Fault> {
        let (folder, loaded) = (self.place.folder.clone(), disk.cloned());
        let look = self.disks.env.blocking(move || probe(&*folder, loaded, must_write));
        self.patiently(disk, look).await?;
        if disk.is_some_and(|disk| *disk.service.borrow() == Service::None) {
            // It hung, and has come back. Until it is loaded again, it can at least be read.
            self.set(disk.map(|disk| (disk, Service::ReadOnly)), Condition::Failed(error!(Io, "it hung")));
            return Err(Fault::Hung);
        }
        Ok(())
    }

    /// Waits for `work` however long it takes, so that a hung disk ties up one thread and no more. Meanwhile it takes
    /// the disk out of service if it hangs.
    async fn patiently<T>(&self, disk: Option<&Arc<LoadedDisk>>, work: impl Future<Output = T>) -> T {
        let writes = || disk.map(|disk| disk.writes.load(Relaxed));
        let (mut work, mut waited_looks) = (pin!(work), 0);
        loop {
            let before = writes();
            if let Ok(done) = timeout(LOOK_EVERY, &mut work).await {
                return done;
            }
            waited_looks = if writes() == before { waited_looks + 1 } else { 0 };
            if waited_looks == HUNG_LOOKS {
                let cause = error!(Io, "it hasn't answered for {} s", (LOOK_EVERY * HUNG_LOOKS).as_secs());
                self.set(disk.map(|disk| (disk, Service::None)), Condition::Failed(cause));
            }
        }
    }

    fn note_gone(&self) {
        let gone = Condition::Failed(error!(NotFound, "it has been unmounted, emptied or swapped"));
        self.set(None, if self.disks.is_listed(&self.place.path) { gone } else { Condition::Leaving });
    }

    fn set(&self, disk: Option<(&Arc<LoadedDisk>, Service)>, condition: Condition) {
        self.disks.set(&self.place.path, disk, condition);
    }
}
