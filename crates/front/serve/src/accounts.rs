//! Whose each folder is, and since when. Names, user ids and homes are all reused, so nothing is inferred from them.

use std::{
    collections::HashMap,
    fs,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use cairn_core::{Context, Result, ensure, error, escape_path};
use cairn_credentials::credential::random_secret;
use cairn_snapshot::read::SnapshotPath;
use cairn_source::trust::FileSystem;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};
use utoipa::ToSchema;

use crate::{
    birth::lasting_handle,
    records::{Found, Records},
    text::{FilePath, Time, digest, local},
};

const MAX_GROUPS: usize = 256;
/// For a look at a home, which may lie on a share that hangs.
const PATIENCE: Duration = Duration::from_secs(10);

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
    /// Its file was restored, so it may have been removed or have changed hands since.
    #[serde(skip)]
    is_copy: bool,
}

/// What the machine had when the account was registered. A panel may fail to say that an account has gone.
#[derive(Clone, Serialize, Deserialize)]
struct Seen {
    user_name: Option<String>,
    inode: u64,
    created: Option<SystemTime>,
    /// For want of that, as on NFS: the kernel's handle, which no later folder with this inode has. Clones share both, so Btrfs has
    /// it too, and ZFS has its dataset's id.
    handle: Option<String>,
}

impl Seen {
    fn now(owner: &Owner) -> Result<Self> {
        let (folder, path) = (&owner.folder.0, local(&owner.folder.0));
        let (real, found) =
            (fs::canonicalize(&path).context(|| folder)?, fs::metadata(&path).context(|| folder)?);
        ensure!(real == path, Invalid, "{folder} lies behind a symlink; give {}", escape_path(&real));
        ensure!(found.is_dir(), Invalid, "{folder} is not a folder");
        let user_name = nix::unistd::User::from_uid(owner.uid.into()).ok().flatten().map(|user| user.name);
        let handle = || {
            let opened = fs::File::open(&path).ok();
            // Root may not read a home on a share.
            let (opened, name) = match opened {
                Some(opened) => (opened, &b""[..]),
                None => (fs::File::open(path.parent()?).ok()?, folder.components().last()?),
            };
            lasting_handle(opened.as_fd(), name)
        };
        let created = found.created().ok();
        let pinned = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
            .map_err(std::io::Error::from)?;
        let handle = match FileSystem::of(pinned.as_fd()) {
            FileSystem::Zfs if created.is_some() => {
                rustix::fs::fstatvfs(&pinned).ok().map(|it| it.f_fsid.to_string())
            }
            kind => (created.is_none() || kind == FileSystem::Local("btrfs")).then(handle).flatten(),
        };
        Ok(Self { user_name, inode: found.ino(), created, handle })
    }
}

impl Account {
    fn of(Found { record, is_copy }: Found<Self>) -> Self {
        Self { is_copy, ..record }
    }

    /// Refuses an account whose file, home or user is no longer the one that was registered. It may block for good.
    pub fn check_is_current(&self) -> Result<()> {
        ensure!(
            !self.is_copy,
            Denied,
            "the registration of account {} was restored or copied, and may be out of date; the panel or the admin must register it again",
            self.name
        );
        let Seen { user_name, inode, created, handle } = &self.seen;
        let is_same = |now: Seen| {
            (&now.user_name, &now.inode, &now.created) == (user_name, inode, created)
                && (handle.is_none() || now.handle == *handle)
        };
        ensure!(
            Seen::now(&self.owner).is_ok_and(is_same),
            Denied,
            "the home or the user of account {} has been replaced or removed; the panel or the admin must register it again",
            self.name
        );
        Ok(())
    }
}

/// The looks at one home take turns, so one that hangs keeps one thread.
#[derive(Default)]
struct Looks {
    turn: Arc<tokio::sync::Mutex<()>>,
    /// When the one under way began.
    began: Mutex<Option<Instant>>,
}

pub struct Accounts {
    records: Records<Account>,
    changing: Mutex<()>,
    looks: Mutex<HashMap<SnapshotPath, Weak<Looks>>>,
}

impl Accounts {
    pub fn open(state_dir: &Path) -> Result<Self> {
        let (changing, looks) = Default::default();
        Ok(Self { records: Records::open(state_dir.join("accounts"))?, changing, looks })
    }

    /// See [`Records::adopt_earlier`].
    pub fn adopt_earlier(&self) -> Result<()> {
        self.records.adopt_earlier()
    }

    async fn look_at<T: Send + 'static>(
        &self,
        home: &SnapshotPath,
        look: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let looks = {
            let mut all = self.looks.lock();
            all.retain(|_, looks| looks.strong_count() > 0);
            let looks = all.get(home).and_then(Weak::upgrade).unwrap_or_default();
            all.insert(home.clone(), Arc::downgrade(&looks));
            looks
        };
        let limit = looks.began.lock().unwrap_or_else(Instant::now) + PATIENCE;
        let in_turn = async {
            let (turn, (sender, seen)) = (looks.turn.clone().lock_owned().await, oneshot::channel());
            *looks.began.lock() = Some(Instant::now());
            std::thread::Builder::new().spawn(move || {
                let found = look();
                *looks.began.lock() = None;
                drop((turn, sender.send(found)));
            })?;
            seen.await.map_err(std::io::Error::other)?
        };
        let hung =
            |_| Err(error!(Unavailable, "the disk or share of {home} doesn't answer; try again later"));
        timeout_at(limit, in_turn).await.unwrap_or_else(hung)
    }

    /// [`Account::check_is_current`], in a way that holds up no other account.
    pub async fn check_is_current(&self, account: &Account) -> Result<()> {
        let own = account.clone();
        self.look_at(&account.owner.folder.0, move || own.check_is_current()).await
    }

    /// Each with the outcome of [`Self::check_is_current`].
    pub async fn all_checked(&self) -> Result<Vec<(Result<()>, Account)>> {
        let check = |account| async move { (self.check_is_current(&account).await, account) };
        Ok(futures::future::join_all(self.all()?.into_iter().map(check)).await)
    }

    pub fn all(&self) -> Result<Vec<Account>> {
        Ok(self.records.find_all()?.into_iter().map(Account::of).collect())
    }

    pub fn find(&self, name: &str) -> Result<Option<Account>> {
        Ok(self.records.find(name)?.map(Account::of))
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

    pub async fn register(&self, name: String, owner: Owner) -> Result<Account> {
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
        let own = owner.clone();
        let seen = self.look_at(&owner.folder.0, move || Seen::now(&own)).await;
        let _changing = self.changing.lock();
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
        let account = Account { seen: seen?, name, owner, tenure, is_copy: false };
        self.records.put(&account.name, &account)?;
        Ok(account)
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        let _changing = self.changing.lock();
        self.records.remove(name)
    }
}

#[tokio::test(start_paused = true)]
async fn a_home_that_hangs_keeps_one_thread_and_no_request() {
    let state = tempfile::tempdir().unwrap();
    let (accounts, home) = (Accounts::open(state.path()).unwrap(), SnapshotPath::root());
    let (_release, hang) = std::sync::mpsc::channel::<()>();
    let first = accounts.look_at(&home, move || Ok(hang.recv().is_ok())).await;
    let (began, second) = (Instant::now(), accounts.look_at(&home, || Ok(true)).await);
    assert_eq!([first, second].map(|it| it.unwrap_err().kind), [cairn_core::ErrorKind::Unavailable; 2]);
    assert!(began.elapsed() < PATIENCE);
}
