//! A mirror in a folder.
//!
//! The folder is held open, and every name is taken relative to it. So nothing lands beneath its mount point, and a mount
//! that has gone is never taken for objects that have.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    ops::Range,
    os::{fd::OwnedFd, unix::fs::FileExt},
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cairn_core::{Context, Error, ErrorKind, Result, ensure, error};
use cairn_mirror::{Bucket, Kind, Name};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Dir, Mode, OFlags, fstat, fsync, linkat, mkdirat, open, openat, stat, statat, unlinkat},
    io::Errno,
};
use tokio::sync::Semaphore;

use super::{SHORT_LIMIT, limit_for};

const NAMES_A_CALL: usize = 500;
const REMOVALS_AT_ONCE: usize = 10;
/// Each takes a thread, and a client keeps its threads.
const CALLS_AT_ONCE: usize = 16;

/// The calls that may be under way: each one's folder, and when it is overdue. One that hangs can't be taken back, so no
/// other is made there until it returns. A dead server would otherwise get all of a node's threads.
static CALLS: Mutex<Vec<Weak<(Target, Instant)>>> = Mutex::new(Vec::new());

/// What a call waits for. It isn't just the path, since a sound folder may take a dead one's place.
#[derive(Clone, PartialEq)]
enum Target {
    /// A path, and the ids of the mounts on the way to it.
    Path(String, Vec<u64>),
    /// A device and an inode.
    Opened(u64, u64),
}

impl Target {
    /// The kernel's table answers without asking any server.
    fn at(path: &str) -> Self {
        let on_the_way = cairn_sys::mount_table::read()
            .into_iter()
            .filter(|mount| Path::new(path).starts_with(&mount.point));
        Self::Path(path.into(), on_the_way.map(|mount| mount.id).collect())
    }
}

fn begin_call(path: &str, target: Target, limit: Duration) -> Result<Arc<(Target, Instant)>> {
    let (mut calls, now) = (CALLS.lock(), Instant::now());
    calls.retain(|call| call.strong_count() > 0);
    if calls.iter().filter_map(Weak::upgrade).any(|call| call.0 == target && call.1 <= now) {
        return Err(silent(path));
    }
    let call = Arc::new((target, now + limit));
    calls.push(Arc::downgrade(&call));
    Ok(call)
}

fn silent(path: &str) -> Error {
    error!(Unavailable, "{path} doesn't answer; see to its disk or its server")
}

/// A bad sector gives the same error as a share whose server is away. Only trying again tells them apart.
fn failed_read(cause: io::Error) -> Error {
    match Errno::from_io_error(&cause) {
        Some(Errno::IO | Errno::TIMEDOUT | Errno::HOSTDOWN | Errno::BADMSG | Errno::UCLEAN) => {
            error!(Unavailable, "{cause}")
        }
        _ => cause.into(),
    }
}

#[derive(Clone)]
pub struct Folder(Arc<Root>);

struct Root {
    path: String,
    handle: OwnedFd,
    identity: Target,
    turns: Semaphore,
}

impl Folder {
    pub fn open(path: &str, may_create: bool) -> Result<Self> {
        let _call = begin_call(path, Target::at(path), SHORT_LIMIT)?;
        if may_create && !fs::exists(path)? {
            fs::create_dir_all(path)?;
            // A folder that a crash took away would take the mirror with it.
            let folders = Path::new(path).ancestors().filter_map(|folder| File::open(folder).ok());
            folders.for_each(|folder| _ = folder.sync_all());
        }
        let handle = open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        ensure!(handle.as_ref().err() != Some(&Errno::NOTDIR), Invalid, "it is not a folder");
        let handle = handle.map_err(io::Error::from)?;
        let held = fstat(&handle).map_err(io::Error::from)?;
        Ok(Self(Arc::new(Root {
            path: path.into(),
            handle,
            identity: Target::Opened(held.st_dev, held.st_ino),
            turns: Semaphore::new(CALLS_AT_ONCE),
        })))
    }

    /// `bytes` is about how much it reads or writes.
    async fn call<T: Send + 'static>(
        &self,
        bytes: usize,
        act: impl FnOnce(&Root) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let limit = limit_for(bytes);
        let _turn = self.0.turns.acquire().await;
        let (root, call) = (self.0.clone(), begin_call(&self.0.path, self.0.identity.clone(), limit)?);
        let acting = tokio::task::spawn_blocking(move || {
            let _call = call;
            root.check_is_in_place().and_then(|()| act(&root))
        });
        let outcome = tokio::time::timeout(limit, acting).await.map_err(|_| silent(&self.0.path))?;
        outcome.map_err(|cause| error!(Io, "{cause}"))?
    }

    /// The wanted names below `folder`, with their lengths.
    fn walk(&self, folder: &str, is_wanted: fn(&str) -> bool) -> BoxStream<'static, Result<(String, u64)>> {
        let step = move |(this, mut pending): (Self, Vec<(String, Option<Dir>)>)| async move {
            let Some((folder, dir)) = pending.pop() else { return Ok(None) };
            let read = move |root: &Root| {
                let page = root.read_page(&folder, dir, &mut pending, is_wanted);
                Ok((
                    page.map_err(failed_read).context(|| format!("can't list {}/{folder}", root.path))?,
                    pending,
                ))
            };
            let (page, pending) = this.call(0, read).await?;
            Result::<_>::Ok(Some((stream::iter(page).map(Ok), (this, pending))))
        };
        stream::try_unfold((self.clone(), vec![(folder.to_owned(), None)]), step).try_flatten().boxed()
    }
}

impl Root {
    /// To wait wouldn't help, since a new mount is another folder than the one that is held.
    fn check_is_in_place(&self) -> Result<()> {
        let found = stat(&self.path).map_err(|cause| failed_read(cause.into()));
        if found.as_ref().is_err_and(|error| error.is(ErrorKind::Unavailable)) {
            return Err(silent(&self.path));
        }
        ensure!(
            found.is_ok_and(|found| Target::Opened(found.st_dev, found.st_ino) == self.identity),
            Io,
            "{} has been unmounted or moved; put it back, and run the command again",
            self.path
        );
        Ok(())
    }

    fn open(&self, name: &str, flags: OFlags) -> rustix::io::Result<OwnedFd> {
        openat(&self.handle, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))
    }

    fn make_folder(&self, name: &str) -> io::Result<()> {
        match mkdirat(&self.handle, name, Mode::from_raw_mode(0o777)) {
            Err(Errno::EXIST) => Ok(()),
            made => Ok(made?),
        }
    }

    /// It writes a draft, `NAME#NUMBER`, and links that. A node that dies meanwhile leaves the draft.
    fn create(&self, name: &str, parts: &[Bytes]) -> io::Result<bool> {
        let folders: Vec<_> = name.match_indices('/').map(|(end, _)| &name[..end]).collect();
        folders.iter().try_for_each(|folder| self.make_folder(folder))?;
        let draft = format!("{name}#{}", RandomState::new().hash_one(name));
        let mut file = File::from(self.open(&draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?);
        let written = parts.iter().try_for_each(|part| file.write_all(part)).and_then(|()| file.sync_all());
        drop(file);
        let linked = written.map(|()| linkat(&self.handle, &draft, &self.handle, name, AtFlags::empty()));
        // If it stays, a later push removes it.
        let _ = unlinkat(&self.handle, &draft, AtFlags::empty());
        let is_new = match linked? {
            Err(Errno::EXIST) => false,
            linked => linked.map(|()| true)?,
        };
        for folder in folders.into_iter().rev().chain(["."]) {
            match fsync(self.open(folder, OFlags::RDONLY | OFlags::DIRECTORY)?) {
                // Some shares can't sync a folder, since their server has done so.
                Err(Errno::INVAL | Errno::NOTSUP) => {}
                synced => synced?,
            }
        }
        Ok(is_new)
    }

    fn read(&self, name: &str, range: Range<u32>) -> Result<Bytes> {
        let mut bytes = vec![0; range.len()];
        let file =
            self.open(name, OFlags::RDONLY | OFlags::NONBLOCK).map(File::from).map_err(io::Error::from);
        match file.and_then(|file| file.read_exact_at(&mut bytes, range.start.into())) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(error!(Corrupt, "it is cut short"))
            }
            read => read.map(|()| bytes.into()).map_err(failed_read),
        }
    }

    fn len(&self, name: &str) -> io::Result<Option<u64>> {
        match statat(&self.handle, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?.st_size as u64)),
        }
    }

    /// What is left to read goes to `pending`. Nothing foreign is opened, so none of it can fail a listing.
    fn read_page(
        &self,
        folder: &str,
        dir: Option<Dir>,
        pending: &mut Vec<(String, Option<Dir>)>,
        is_wanted: fn(&str) -> bool,
    ) -> io::Result<Vec<(String, u64)>> {
        let open = || self.open(folder, OFlags::RDONLY | OFlags::DIRECTORY).and_then(Dir::new);
        let (mut dir, mut page) = match dir.map_or_else(open, Ok) {
            Err(Errno::NOENT | Errno::NOTDIR) => return Ok(Vec::new()),
            dir => (dir?, Vec::new()),
        };
        for _ in 0..NAMES_A_CALL {
            let Some(entry) = dir.read().transpose()? else { return Ok(page) };
            let last = entry.file_name().to_str().unwrap_or_default();
            let name = format!("{folder}/{last}");
            if folder == Kind::Pack.folder() && last.len() == 2 && u8::from_str_radix(last, 16).is_ok() {
                pending.push((name, None));
            } else if is_wanted(&name) {
                page.extend(self.len(&name)?.map(|len| (name, len)));
            }
        }
        pending.push((folder.into(), Some(dir)));
        Ok(page)
    }
}

fn drafted(name: &str) -> Option<Name> {
    Name::parse(name.split_once('#')?.0)
}

impl Bucket for Folder {
    fn create(&self, name: String, parts: Vec<Bytes>) -> BoxFuture<'_, Result<bool>> {
        let bytes = parts.iter().map(Bytes::len).sum();
        let create = move |root: &Root| match root.create(&name, &parts) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(error!(Io, "it was removed while it was being written"))
            }
            created => Ok(created?),
        };
        self.call(bytes, create).boxed()
    }

    fn read(&self, name: String, range: Range<u32>) -> BoxFuture<'_, Result<Bytes>> {
        self.call(range.len(), move |root| root.read(&name, range)).boxed()
    }

    fn len(&self, name: String) -> BoxFuture<'_, Result<Option<u64>>> {
        self.call(0, move |root| root.len(&name).map_err(failed_read)).boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.walk(folder, |name| Name::parse(name).is_some())
    }

    fn remove(&self, names: Vec<String>) -> BoxFuture<'_, Result<()>> {
        let remove = |name: String| {
            self.call(0, move |root| match unlinkat(&root.handle, &name, AtFlags::empty()) {
                Err(Errno::NOENT) => Ok(()),
                removed => removed.map_err(io::Error::from).context(|| format!("can't remove {name}")),
            })
        };
        // One object that is refused mustn't keep the others.
        let removals = stream::iter(names).map(remove).buffer_unordered(REMOVALS_AT_ONCE);
        removals.fold(Ok(()), async |outcome: Result<()>, removed| outcome.and(removed)).boxed()
    }

    fn tidy(&self, committed: u32) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            // A check would make it as another user, and the nodes could then neither read nor clear it.
            self.call(0, |root| Ok(root.make_folder(Name::SUSPECTS)?)).await?;
            let mut dead = Vec::new();
            for folder in Kind::ALL.map(Kind::folder).into_iter().chain([Name::MANIFESTS, Name::RESERVE]) {
                let drafts: Vec<_> = self.walk(folder, |name| drafted(name).is_some()).try_collect().await?;
                let is_dead = |name: &String| drafted(name).is_some_and(|name| name.manifest() <= committed);
                dead.extend(drafts.into_iter().map(|(name, _)| name).filter(is_dead));
            }
            self.remove(dead).await
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn one_error_of_the_disk_is_no_proof_of_damage() {
        let place = tempfile::tempdir().unwrap();
        // No process has memory at address 0, so reading that gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", place.path().join("a")).unwrap();
        let folder = Folder::open(place.path().to_str().unwrap(), false).unwrap();
        assert_eq!(folder.read("a".into(), 0..1).await.unwrap_err().kind, ErrorKind::Unavailable);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_hangs_fails_and_no_other_is_made_until_it_returns() {
        let place = tempfile::tempdir().unwrap();
        let path = place.path().join("mirror");
        let open = || Folder::open(path.to_str().unwrap(), true).unwrap();
        let folder = open();
        let (release, held) = mpsc::channel::<()>();
        let hanging = folder.call(0, move |_| Ok(held.recv().is_ok()));
        let (outcome, ()) = tokio::join!(hanging, tokio::time::advance(SHORT_LIMIT * 2));
        assert!(outcome.unwrap_err().message.contains("doesn't answer"));
        drop(release);

        let overdue = begin_call(&folder.0.path, folder.0.identity.clone(), Duration::ZERO).unwrap();
        assert!(folder.len("a".into()).await.unwrap_err().message.contains("doesn't answer"));
        fs::rename(&path, place.path().join("dead")).unwrap();
        assert_eq!(open().len("a".into()).await, Ok(None), "another folder in its place is served");
        fs::rename(place.path().join("dead"), &path).unwrap();
        drop(overdue);
        assert_eq!(folder.len("a".into()).await, Ok(None));
    }
}
