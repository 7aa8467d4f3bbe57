//! Whose each folder is, and since when. Names, user ids and homes are all reused, so nothing is inferred from them.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use cairn_core::{Context, Result, ensure, error, escape_path};
use cairn_credentials::credential::random_secret;
use cairn_restore::read::SnapshotPath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    records::Records,
    text::{FilePath, Time, digest, local},
};

const MAX_GROUPS: usize = 256;

/// What the panel or the admin says of an account.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Owner {
    pub uid: u32,
    pub gid: u32,
    /// Further groups.
    #[serde(default)]
    pub groups: Vec<u32>,
    /// The account's home, with no symlink in its path.
    pub folder: FilePath,
    /// Since when the folder has held only this owner's files. No earlier snapshot opens.
    pub since: Time,
}

impl Owner {
    pub fn is_in(&self, gid: u32) -> bool {
        gid == self.gid || self.groups.contains(&gid)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub name: String,
    pub owner: Owner,
    /// Random, and new whenever the account changes hands. Tokens and tasks belong to this, and not to the name.
    pub tenure: String,
    seen: Seen,
}

/// What the machine had when the account was registered. A panel may fail to say that an account has gone.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Seen {
    user_name: Option<String>,
    inode: u64,
    created: Option<SystemTime>,
}

impl Seen {
    fn now(owner: &Owner) -> Result<Self> {
        let (folder, path) = (&owner.folder.0, local(&owner.folder.0));
        let (real, found) =
            (fs::canonicalize(&path).context(|| folder)?, fs::metadata(&path).context(|| folder)?);
        ensure!(real == path, Invalid, "{folder} lies behind a symlink; give {}", escape_path(&real));
        ensure!(found.is_dir(), Invalid, "{folder} is not a folder");
        let user_name = nix::unistd::User::from_uid(owner.uid.into()).ok().flatten().map(|user| user.name);
        Ok(Self { user_name, inode: found.ino(), created: found.created().ok() })
    }
}

impl Account {
    /// Refuses an account whose home or user is no longer the one that was registered.
    pub fn check_is_current(&self) -> Result<()> {
        ensure!(
            Seen::now(&self.owner).is_ok_and(|now| now == self.seen),
            Denied,
            "the home or the user of account {} has been replaced or removed; the panel or the admin must register it again",
            self.name
        );
        Ok(())
    }
}

pub struct Accounts {
    records: Records<Account>,
    changing: Mutex<()>,
}

impl Accounts {
    pub fn open(state_dir: &Path) -> Result<Self> {
        Ok(Self { records: Records::open(state_dir.join("accounts"))?, changing: Mutex::default() })
    }

    pub fn all(&self) -> Result<Vec<Account>> {
        self.records.all()
    }

    pub fn find(&self, name: &str) -> Result<Option<Account>> {
        self.records.get(name)
    }

    pub fn get(&self, name: &str) -> Result<Account> {
        let unknown = || {
            error!(NoSuchAccount, "no account is called {name:?}; the panel or the admin must register it")
        };
        self.find(name)?.ok_or_else(unknown)
    }

    pub fn of_user(&self, uid: u32) -> Result<Account> {
        let unknown =
            || error!(Denied, "user {uid} has no account here; the panel or the admin must register one");
        self.all()?.into_iter().find(|account| account.owner.uid == uid).ok_or_else(unknown)
    }

    pub fn register(&self, name: String, owner: Owner) -> Result<Account> {
        let _changing = self.changing.lock();
        // To the kernel the last number means "leave it as it is", which would be root.
        let is_ordinary = |id: &u32| (1..u32::MAX).contains(id);
        let are_ordinary = [owner.uid, owner.gid].iter().chain(&owner.groups).all(is_ordinary);
        ensure!(
            are_ordinary,
            Invalid,
            "an account can't have root's user or group; root restores with `cairn restore`"
        );
        ensure!(owner.groups.len() <= MAX_GROUPS, Invalid, "an account can have {MAX_GROUPS} groups at most");
        ensure!(owner.folder.0 != SnapshotPath::root(), Invalid, "an account's folder can't be /");
        ensure!(owner.since <= Time::now(), Invalid, "`since` is in the future; check its time zone");
        for other in self.all()?.iter().filter(|other| other.name != name) {
            let (own, its) = (&owner.folder.0, &other.owner.folder.0);
            ensure!(
                other.owner.uid != owner.uid && !own.contains(its) && !its.contains(own),
                Invalid,
                "account {} has that user or a part of that folder; remove it first",
                other.name
            );
        }
        let identity = |owner: &Owner| (owner.uid, owner.folder.clone(), owner.since);
        let same = self.find(&name)?.filter(|known| identity(&known.owner) == identity(&owner));
        let tenure = same.map_or_else(|| digest(&random_secret()), |known| known.tenure);
        let account = Account { seen: Seen::now(&owner)?, name, owner, tenure };
        self.records.put(&account.name, &account)?;
        Ok(account)
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        let _changing = self.changing.lock();
        self.records.remove(name)
    }
}
