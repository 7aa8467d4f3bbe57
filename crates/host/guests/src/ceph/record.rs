//! Which RBD snapshots this machine keeps for a job's guest. Each is recorded before it is made, and no other is ever removed.

use std::{
    fs::{self, DirBuilder, File},
    io::Write,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::{
    RbdImage,
    tool::{Rbd, side_by_side},
};
use crate::{
    Address, Guest, Hypervisor, Order,
    scratch::Scratch,
    tools::{digest, random},
};

const FOLDER: &str = "rbd-snapshots";
/// In a guest's scratch folder, the record of the snapshots that no backup can have committed yet.
const UNCONFIRMED: &str = "unconfirmed-rbd-snapshots";
const CHECK_DIGITS: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Record {
    #[serde(skip)]
    path: PathBuf,
    job: Option<String>,
    guest: Guest,
    snapshots: Vec<(RbdImage, String)>,
}

/// A name records its series for every member of the host. Its last digits tell it from one that only looks alike.
pub fn new_name(order: &Order) -> String {
    let start = crate::bitmaps::prefix_of(order) + &random();
    format!("{start}{}", &digest(&start)[..CHECK_DIGITS])
}

pub fn is_cairns(name: &str) -> bool {
    let parts = name.len().checked_sub(CHECK_DIGITS).and_then(|end| name.split_at_checked(end));
    parts.is_some_and(|(start, check)| name.starts_with("cairn-") && digest(&start).starts_with(check))
}

impl Record {
    fn read(path: PathBuf) -> Option<Self> {
        serde_json::from_slice(&fs::read(&path).ok()?).ok().map(|record| Self { path, ..record })
    }

    fn at(path: PathBuf, order: &Order) -> Self {
        let snapshots = Self::read(path.clone()).map(|earlier| earlier.snapshots).unwrap_or_default();
        Self { path, job: order.job.clone(), guest: order.guest.clone(), snapshots }
    }

    pub fn of_job(order: &Order) -> Self {
        let owner = (&order.job, order.job.is_none().then_some(order.series), order.guest.identity());
        Self::at(order.scratch.join(FOLDER).join(digest(&owner)), order)
    }

    pub fn of_unconfirmed(order: &Order, scratch: &Scratch) -> Self {
        Self::at(scratch.path().join(UNCONFIRMED), order)
    }

    /// A name that is recorded already gets the image's present address.
    pub fn add<'a>(&mut self, snapshots: impl IntoIterator<Item = (&'a RbdImage, &'a str)>) -> Result<()> {
        for (image, name) in snapshots {
            self.snapshots.retain(|(_, known)| known != name);
            self.snapshots.push((image.clone(), name.into()));
        }
        self.write()
    }

    /// The snapshots stay.
    pub fn forget(&mut self, is_forgotten: impl Fn(&RbdImage, &str) -> bool) -> Result<()> {
        self.snapshots.retain(|(image, name)| !is_forgotten(image, name));
        self.write()
    }

    /// One that can't be removed stays on record, and is tried again.
    pub fn remove(&mut self, is_needless: impl Fn(&str) -> bool) -> Result<()> {
        let needless = self.snapshots.iter().filter(|(_, name)| is_needless(name));
        let outcomes = side_by_side(needless, |(image, name)| {
            Ok(Rbd::of_guest(image.clone(), &self.guest.address).remove_snapshot(name).map(|()| name.clone()))
        })?;
        self.forget(|_, name| outcomes.iter().flatten().any(|removed| removed == name))?;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    fn write(&self) -> Result<()> {
        let write = || {
            if self.snapshots.is_empty() {
                return if fs::exists(&self.path)? { fs::remove_file(&self.path) } else { Ok(()) };
            }
            DirBuilder::new().recursive(true).mode(0o700).create(self.path.parent().unwrap_or(&self.path))?;
            let draft = self.path.with_extension("new");
            let mut file = File::create(&draft)?;
            file.write_all(&serde_json::to_vec(self)?).and_then(|()| file.sync_data())?;
            fs::rename(draft, &self.path)
        };
        write().context(|| format!("can't write {:?}", self.path))
    }

    /// A guest that has moved to another member is still in the job, and that member's next backup builds on these snapshots.
    fn is_used_elsewhere(&mut self) -> Result<bool> {
        let look = |(image, name): &(RbdImage, String)| {
            let rbd = Rbd::of_guest(image.clone(), &self.guest.address);
            match rbd.snapshots() {
                Ok(all) if all.iter().any(|it| it.name == *name) => rbd.is_open(),
                Err(cause) if !cause.is(ErrorKind::NotFound) => Err(cause),
                _ => Ok(false),
            }
        };
        Ok(side_by_side(&self.snapshots, look)?.contains(&true))
    }
}

/// Removes the snapshots of a backup that has failed or was killed. The job's record keeps those that are left.
pub fn remove_unconfirmed(scratch: &Scratch) {
    if let Some(mut record) = Record::read(scratch.path().join(UNCONFIRMED)) {
        let _ = record.remove(|_| true);
    }
}

/// What a job has found.
pub struct Roll<'a> {
    pub job: &'a str,
    pub hypervisor: &'a Hypervisor,
    /// With those that it skips.
    pub guests: &'a [Guest],
    pub skipped: &'a [String],
    /// Whether guests may move to other members of the host.
    pub is_of_member: bool,
}

/// Removes the RBD snapshots of the guests that have left the job. Returns what failed.
pub fn drop_departed(scratch: &Path, roll: Roll) -> Vec<Error> {
    let is_of_job = |record: &Record| {
        record.job.as_deref() == Some(roll.job)
            && match (&record.guest.address, roll.hypervisor) {
                (Address::Libvirt { uri }, Hypervisor::Libvirt { uri: own }) => uri == own,
                (address, own) => matches!((address, own), (Address::Rbd { .. }, Hypervisor::Rbd(_))),
            }
    };
    let settle = |record: Record| -> Result<()> {
        let guest = record.guest;
        let is_it = |found: &&Guest| {
            if found.uuid.is_some() { found.uuid == guest.uuid } else { found.name == guest.name }
        };
        // A job knows its images only by their names, and this one may have another by now.
        let find_renamed = || {
            let (image, _) =
                record.snapshots.first().filter(|_| matches!(guest.address, Address::Rbd { .. }))?;
            let name = Rbd::new(image.clone()).info().ok()?.name;
            roll.guests.iter().find(|found| found.name == name)
        };
        let found = roll.guests.iter().find(is_it).or_else(find_renamed);
        if found.is_some_and(|found| !roll.skipped.contains(&found.name)) {
            return Ok(());
        }
        let (Some(_lock), Some(mut record)) =
            (Scratch::try_lock(scratch, &guest)?, Record::read(record.path))
        else {
            return Ok(());
        };
        let may_have_moved =
            found.is_none() && roll.is_of_member && matches!(guest.address, Address::Libvirt { .. });
        let dropped = match may_have_moved && record.is_used_elsewhere()? {
            true => Ok(()),
            false => record.remove(|_| true),
        };
        dropped.context(|| format!("{:?} has left the job", guest.name))
    };
    let paths = fs::read_dir(scratch.join(FOLDER)).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter_map(Record::read).filter(is_of_job).filter_map(|record| settle(record).err()).collect()
}
