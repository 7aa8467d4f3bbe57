//! Removes from the restored folders what the snapshot lacks. See `journal/second-restores.md`.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashSet},
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, ErrorKind, Result, ensure, error};
use cairn_env::Env;
use cairn_format::tree::{Content, Entry, Extent, Kind};
use cairn_snapshot::approach::real_path;
use cairn_snapshot::read::{Change, Role, Scope, SnapshotPath, Step};
use cairn_source::{
    inspect::{Status, check_has_true_names},
    mounts::Table,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream::TryChunksError};
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags, StatxAttributes, StatxFlags},
    io::Errno,
};

use super::{
    aside::is_closed_folder,
    caseless::{Caseless, ignores_case},
    caution::BEHIND_LINK,
    detour::is_in_place,
    displace::former_name,
    folder::{Folder, is_abandoned_draft, is_draft},
    names,
    place::Place,
    plan::Closing,
    progress::{Notice, Remark},
    selection::{Position, Selection},
    source::Steps,
    sqlite,
    stores::{is_sign_of_store, is_store},
    twins::is_within,
    unsaved::Unsaved,
    write::{CHANGED_MEANWHILE, Tools, Worker},
};

/// How many steps a thread takes at a time.
const LOT_STEPS: usize = 4096;
const UNKNOWN_MOUNT: &str = "the backup didn't see the file system that it is on; \
                             if the data has moved there, make it the target, with --strip-prefix";
const NEW_MARKER: &str = "nothing in this folder is deleted, as a CACHEDIR.TAG or another marker now keeps backups out of it; \
                          to delete there too, remove that and restore again";
const IN_STORE: &str = "it lies in a mirror, or in a node's folder or disk";

pub struct Pruner {
    tools: Arc<Tools>,
    position: Position,
    /// The same, among the patterns of the backup.
    in_backup: Position,
    caseless: Caseless,
    unsaved: Arc<Unsaved>,
    scope: Scope,
    backed_up: Arc<Selection>,
    /// Of this machine, as it is now.
    mounts: Table,
    mount_points: HashSet<PathBuf>,
    /// The folders that a mount shows, under each of their paths.
    mounted: HashSet<PathBuf>,
    /// The folders that lie below no store under any of their paths. As in the walk, each is judged once.
    outside_stores: RefCell<HashSet<PathBuf>>,
    /// Whether the files go to the paths that they were saved from.
    is_in_place: bool,
    open: Vec<Open>,
}

/// A folder that the walk is in, or that is being removed.
struct Open {
    place: Arc<Place>,
    /// Whether the backup left it out, or a folder above it, or would now.
    is_in_gap: bool,
    /// Whether it is spared for a marker that the walk hasn't met in the snapshot.
    has_new_marker: bool,
    /// Whether nothing in it or below it is deleted.
    is_spared: bool,
    /// Why nothing may be deleted here or below, if that is for a mount, a symlink or a store at or above it.
    barrier: Option<&'static str>,
    /// The names that it has, less those that the walk has met so far.
    strangers: BTreeSet<Vec<u8>>,
    /// Of the snapshot's names that lead somewhere without being listed, as where the target ignores case.
    respelt: HashSet<Trait>,
    /// Whether it does, or a folder above it.
    ignores_case: bool,
    /// A snapshot shows a file system that it left out as an empty folder.
    may_be_left_out: bool,
    /// Whether any of its strangers stays.
    keeps_some: bool,
    /// The names that have gone, and that some stranger's begins with, as a log's does with its database's.
    gone_databases: HashSet<Vec<u8>>,
}

/// What two spellings of one name may share. FUSE may give each its own inode.
#[derive(PartialEq, Eq, Hash)]
enum Trait {
    Letters(u64),
    Identity((u64, u64)),
}

impl Trait {
    fn of(name: &[u8], identity: (u64, u64)) -> [Self; 2] {
        [Self::Letters(names::key(name)), Self::Identity(identity)]
    }
}

impl Pruner {
    pub fn new(
        tools: Arc<Tools>,
        selection: Arc<Selection>,
        scope: Scope,
        backed_up: Arc<Selection>,
        unsaved: Arc<Unsaved>,
    ) -> Result<Self> {
        let position = Position::at(selection.clone(), &selection.prefix);
        let caseless = Caseless::new(&selection, &backed_up, &unsaved)?;
        let in_backup = Position::at(backed_up.clone(), &selection.prefix);
        let mounts = Table::read();
        let mount_points: HashSet<_> = mounts.visible().map(|row| row.point.clone()).collect();
        let mut mounted = HashSet::new();
        for point in &mount_points {
            // Thousands of mounts may show one folder, and the first of them yields all its paths.
            if !mounted.contains(point) {
                mounted.extend(mounts.paths_to(point));
            }
        }
        let is_in_place = is_in_place(tools.target.as_fd(), &selection.prefix);
        let open = Vec::new();
        Ok(Self {
            tools,
            position,
            in_backup,
            caseless,
            unsaved,
            scope,
            backed_up,
            mounts,
            mount_points,
            mounted,
            outside_stores: RefCell::default(),
            is_in_place,
            open,
        })
    }

    /// `steps` include what the restore excludes, since a marker among that tells what the backup left out.
    pub async fn run(self, env: &Env, steps: Steps, report: impl FnMut(Notice)) -> Result<()> {
        follow(env, self.tools.clone(), steps, self, Self::take, report).await.map(drop)
    }

    fn take(&mut self, worker: &mut Worker, step: Step) -> Result<()> {
        if self.open.is_empty() {
            let root = Place::root_at(&self.position.folder);
            let found = Folder::find_root(&self.tools.target, &root).map_err(Into::into);
            self.begin(worker, root, found)?;
        }
        let open = self.open.last_mut().expect("the target is open");
        match step {
            Step::Entry(entry) => {
                open.may_be_left_out = false;
                // The backup saved nothing else of this folder.
                if self.unsaved.filter.is_marker(&entry.name)
                    && !self.backed_up.chosen.contains(&self.position.folder)
                {
                    open.strangers.clear();
                    open.has_new_marker = false;
                }
                let parent = open.place.clone();
                let is_folder = matches!(entry.kind, Kind::Directory(_));
                let is_excluded = self.position.excludes(&entry.name, is_folder)
                    || open.ignores_case && self.caseless.excludes(&entry.name, is_folder);
                // A folder that stands where a file belongs goes too, if files may be replaced at all.
                let is_in_the_way = !is_folder
                    && !is_excluded
                    && self.tools.overwrite.changes_folders()
                    && open.strangers.contains(&[&entry.name[..], b"/"].concat());
                if is_in_the_way {
                    worker.folder(&parent)?.ensure_verified()?;
                }
                let is_listed = open.strangers.remove(&entry.name)
                    || open.strangers.contains(&[&entry.name[..], b"/"].concat());
                if !is_listed && !open.strangers.is_empty() {
                    match identity_of(worker, &parent, &entry.name) {
                        Ok(found) => {
                            open.respelt.extend(found.into_iter().flat_map(|it| Trait::of(&entry.name, it)))
                        }
                        Err(cause) => {
                            open.strangers.clear();
                            worker.note(
                                || parent.path(),
                                Err(cause).context(|| "nothing in this folder is deleted"),
                            )?;
                        }
                    }
                }
                if !is_in_the_way {
                    open.strangers.remove(&[&entry.name[..], b"/"].concat());
                }
                if is_folder {
                    let place = parent.child(&entry.name, self.scope.enter(&entry.name));
                    self.enter(&entry.name);
                    let found = if is_excluded { Ok(None) } else { worker.find_folder(&place) };
                    self.begin(worker, place, found)?;
                }
            }
            Step::LostEntries(cause) => {
                open.strangers.clear();
                // The restore names what is lost. Nodes that are only silent may be back by then.
                if cause.is(ErrorKind::Unavailable) {
                    worker.note(
                        || open.place.path(),
                        Err(cause).context(|| "nothing in this folder is deleted"),
                    )?;
                }
            }
            Step::Leave => {
                if open.may_be_left_out {
                    open.strangers.clear();
                }
                self.remove_strangers(worker)?;
                let left = self.open.pop().expect("the target is open").place;
                worker.close(vec![Closing::Folder(left.clone(), None)])?;
                if left.parent.is_some() {
                    self.scope.leave();
                    self.leave();
                }
            }
            Step::Piece(_) | Step::LostPiece(..) => {}
        }
        Ok(())
    }

    fn enter(&mut self, name: &[u8]) {
        self.position.enter(name);
        self.in_backup.enter(name);
        self.caseless.enter(name);
    }

    fn leave(&mut self) {
        self.position.leave();
        self.in_backup.leave();
        self.caseless.leave();
    }

    /// Whether the backup left out the present folder, or one above it that it lies in and no named path does.
    fn is_in_gap(&self) -> bool {
        let mut path = self.position.folder.clone();
        loop {
            let is_gap = self.unsaved.gaps.contains(&path);
            if is_gap || self.backed_up.chosen.contains(&path) || path == SnapshotPath::root() {
                return is_gap;
            }
            match self.open.last() {
                Some(above) => return above.is_in_gap,
                None => path.pop(),
            }
        }
    }

    /// Whether a marker now keeps backups out of the present folder. Only for the target does it look further up.
    fn is_marked(&self, folder: &Folder) -> io::Result<bool> {
        let (mut path, named) = (self.position.folder.clone(), &self.backed_up.chosen);
        let has_marker = |folder: BorrowedFd| self.unsaved.filter.has_marker(folder);
        if named.contains(&path) || has_marker(folder.as_fd())? {
            return Ok(!named.contains(&path));
        }
        let real = folder.place.parent.is_none().then(|| real_path(folder.as_fd()));
        // As far up as the target's folders are called like the snapshot's.
        for real in real.flatten().iter().flat_map(|real| real.ancestors()) {
            let is_alike = real.file_name().map(|name| name.as_encoded_bytes()) == path.components().last();
            let Some(above) = real.parent().filter(|_| is_alike) else { break };
            path.pop();
            if !named.iter().any(|named| named.contains(&path)) || named.contains(&path) {
                break;
            }
            match open_way(above).and_then(|above| Ok(has_marker(above.as_fd())?)) {
                // A user may be given a folder below one that is closed to them.
                Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {}
                Ok(false) => {}
                found => return found,
            }
        }
        Ok(false)
    }

    /// Lists a folder's names, those of folders with a slash at their end. What spares a folder is looked for in each
    /// one on the way, whether or not that was asked for.
    fn begin(&mut self, worker: &mut Worker, place: Arc<Place>, found: Result<Option<Folder>>) -> Result<()> {
        let (path, Unsaved { paths: lacked, filter, .. }) = (&self.position.folder, &*self.unsaved);
        let (live, above) = (found.as_ref().ok().and_then(Option::as_ref), self.open.last());
        let is_mount = live.is_some_and(|folder| self.is_mount_point(folder));
        let is_in_gap = self.is_in_gap();
        let is_marked = live.filter(|_| !is_in_gap).map_or(Ok(false), |folder| self.is_marked(folder));
        // No marker above the named paths has kept anything out.
        let is_marked = is_marked
            .or_else(|cause| if is_within(path, &self.backed_up.chosen) { Err(cause) } else { Ok(false) });
        let has_new_marker = matches!(is_marked, Ok(true));
        let is_in_gap = is_in_gap || has_new_marker;
        let mut is_spared =
            above.is_some_and(|above| above.is_spared) || lacked.iter().any(|lacked| lacked.contains(path));
        let is_ours = self.scope.is_within() && !is_in_gap && !is_spared;
        // Whoever names a mount point as the target means what is mounted there.
        let is_unknown_mount = above.is_some() && live.is_some_and(|folder| !self.was_seen(folder, is_mount));
        let mut barrier = above.and_then(|above| above.barrier).or(is_unknown_mount.then_some(UNKNOWN_MOUNT));
        barrier = barrier.or(place.is_behind_link().then_some(BEHIND_LINK));
        let lies_in_store = live.filter(|_| barrier.is_none() && !is_spared).map_or(Ok(false), |folder| {
            Ok(self.is_below_store(folder, is_mount)? || !is_ours && is_store(folder.as_fd())?)
        });
        barrier = barrier.or(matches!(lies_in_store, Ok(true)).then_some(IN_STORE));
        let (mut strangers, mut keeps_some) = (BTreeSet::new(), is_in_gap || barrier.is_some());
        let mut is_caseless = above.is_some_and(|above| above.ignores_case);
        let list = |found: Option<Folder>| -> Result<_> {
            let Some(folder) = found.filter(|_| is_ours) else { return Ok(false) };
            // Its key may come or go during the listing.
            check_has_true_names(folder.as_fd()).map_err(io::Error::from)?;
            let (mut is_store, mut judged) = (Ok(false), Ok(()));
            let listed = names::list(folder.as_fd(), |name, kind| {
                if matches!(is_store, Ok(false)) {
                    is_store = is_sign_of_store(folder.as_fd(), name);
                }
                match kind_in(&folder, name, kind)
                    .and_then(|kind| Ok((kind, filter.omits(folder.as_fd(), name, kind)?)))
                {
                    Ok((_, true)) => keeps_some = true,
                    Ok(_) if matches!(name, b"." | b"..") => {}
                    Ok(_) if is_closed_folder(name) => keeps_some = true,
                    Ok(_) if is_draft(name) && !is_abandoned_draft(folder.as_fd(), name) => keeps_some = true,
                    Ok((kind, _)) => {
                        _ = strangers.insert([name, if kind.is_dir() { b"/" } else { b"" }].concat())
                    }
                    Err(Errno::NOENT) => {}
                    Err(errno) => judged = Err(errno),
                }
            });
            let listed = listed.and(check_has_true_names(folder.as_fd()));
            is_caseless = is_caseless || ignores_case(folder.as_fd(), &strangers);
            Ok(listed.and(judged).map_err(std::io::Error::from).and(is_store)?)
        };
        let is_store = lies_in_store.and(is_marked.map_err(Into::into)).and(found).and_then(list);
        if is_store != Ok(false) {
            (is_spared, keeps_some) = (true, true);
            strangers.clear();
        }
        worker.note(|| path.clone(), is_store.map(drop).context(|| "nothing in this folder is deleted"))?;
        let may_be_left_out = is_mount;
        self.open.push(Open {
            place,
            is_in_gap,
            has_new_marker,
            is_spared,
            barrier,
            respelt: HashSet::new(),
            strangers,
            ignores_case: is_caseless,
            may_be_left_out,
            keeps_some,
            gone_databases: HashSet::new(),
        });
        Ok(())
    }

    /// Whether the present folder lies on what the backup saw there. A restore to another place needs no mounts.
    fn was_seen(&self, folder: &Folder, is_mount: bool) -> bool {
        match self.unsaved.mounts.get(&self.position.folder) {
            // It is reached by another way, which the mount table shows to lead to the same folder.
            seen if self.tools.target.writable_way_to(&folder.place).is_some() => seen.is_some(),
            Some(seen) if is_mount || self.is_in_place => {
                seen.is_some() && *seen == self.mounts.identity_of(folder.as_fd())
            }
            _ => !is_mount,
        }
    }

    /// The walk has judged the folders that it came through. This judges any others that lie above `folder`: those of the
    /// target, behind a symlink, and at a mount's other end.
    fn is_below_store(&self, folder: &Folder, is_mount: bool) -> io::Result<bool> {
        let has_other_way = folder.place.parent.is_none() || folder.entered().detour.is_some() || is_mount;
        let Some(real) = real_path(folder.as_fd()) else {
            return if has_other_way { climbs_to_store(folder.as_fd()) } else { Ok(false) };
        };
        if !has_other_way && !self.mounted.contains(&real) {
            return Ok(false);
        }
        let mut outside = self.outside_stores.borrow_mut();
        // Any folder on the way may be shown elsewhere too.
        let unjudged = real.ancestors().filter(|&way| !outside.contains(way));
        let paths = BTreeSet::from_iter(
            unjudged.flat_map(|way| self.mounts.paths_to(way).into_iter().chain([way.to_owned()])),
        );
        let mut has_seen_all = true;
        for above in BTreeSet::from_iter(paths.iter().flat_map(|path| path.ancestors().skip(1))) {
            match open_way(above) {
                Ok(above) if is_store(above.as_fd())? => return Ok(true),
                Ok(_) => {}
                Err(cause) => has_seen_all &= cause.kind() == io::ErrorKind::PermissionDenied,
            }
        }
        if has_seen_all {
            outside.extend(paths);
        }
        Ok(false)
    }

    /// Before Linux 5.8, only the table of mounts shows a bind mount of the same file system. It takes `/proc`.
    fn is_mount_point(&self, folder: &Folder) -> bool {
        let above = folder.place.parent.as_ref().and_then(|parent| parent.entered.get());
        above.is_some_and(|above| above.identity.0 != folder.entered().identity.0)
            || fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
                .is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
            || real_path(folder.as_fd()).is_some_and(|path| self.mount_points.contains(&path))
    }

    /// Those of the last open folder. It keeps its own stack, as a tree may be deeper than a thread's.
    fn remove_strangers(&mut self, worker: &mut Worker) -> Result<()> {
        let depth = self.open.len();
        loop {
            self.tools.progress.ensure_wanted()?;
            let open = self.open.last_mut().expect("a folder is open");
            let Some(marked) = open.strangers.pop_first() else {
                if open.has_new_marker {
                    worker.remark(self.position.folder.clone(), Remark::Left(NEW_MARKER));
                }
                if self.open.len() == depth {
                    return Ok(());
                }
                let Open { place, keeps_some, .. } = self.open.pop().expect("a folder is open");
                self.leave();
                worker.close(Vec::from_iter(keeps_some.then(|| Closing::Folder(place.clone(), None))))?;
                self.remove(worker, &place.name, AtFlags::REMOVEDIR, keeps_some)?;
                continue;
            };
            let (name, is_folder) =
                marked.strip_suffix(b"/").map_or((&marked[..], false), |name| (name, true));
            let is_respelt = !open.respelt.is_empty()
                && identity_of(worker, &open.place, name).map_or(true, |found| {
                    found
                        .into_iter()
                        .flat_map(|it| Trait::of(name, it))
                        .any(|its| open.respelt.contains(&its))
                });
            let is_spared = |name: &[u8]| {
                let path = self.position.folder.join(name);
                self.position.excludes(name, is_folder)
                    || self.in_backup.excludes(name, is_folder)
                    || self.tools.target.caution().keys.has(&open.place, name)
                    || self.tools.target.caution().leftovers.keeps(&open.place, name)
                    || self.unsaved.gaps.contains(&path)
                    || self.unsaved.paths.contains(&path)
                    || self.unsaved.new_places.contains(&path)
                    || open.ignores_case && self.caseless.spares(name, is_folder)
            };
            let stays = is_respelt
                || is_spared(name)
                || former_name(name).is_some_and(|(former, is_cut)| is_cut || is_spared(former));
            if let Some(barrier) = open.barrier.filter(|_| !stays) {
                open.strangers.clear();
                worker.note(
                    || self.position.folder.clone(),
                    Err(error!(Io, "nothing in this folder is deleted, as {barrier}")),
                )?;
                continue;
            }
            if stays || !is_folder {
                self.remove(worker, name, AtFlags::empty(), stays)?;
                continue;
            }
            let place = open.place.child(name, Role::Within);
            let found = worker.find_folder(&place).and_then(|found| match found {
                Some(folder) if self.is_mount_point(&folder) => {
                    Err(error!(Io, "a file system is mounted on it"))
                }
                found => Ok(found),
            });
            self.enter(name);
            self.begin(worker, place, found)?;
        }
    }

    fn remove(&mut self, worker: &mut Worker, name: &[u8], flags: AtFlags, stays: bool) -> Result<()> {
        let (open, path) = (self.open.last_mut().expect("a folder is open"), self.position.folder.join(name));
        let unlink = |folder: Arc<Folder>| {
            let seen = self.tools.look_before_guard(&folder, name).filter(|_| flags.is_empty());
            self.tools.ask_guard(|| path.clone())?;
            let clearance = self.tools.ensure_accounted_for(&folder.place, name)?;
            let old = (flags.is_empty() && !folder.knows_writers())
                .then(|| Status::at(folder.as_fd(), name, false));
            let attempt = || match flags.is_empty() {
                true => folder.remove(name, seen, &clearance),
                false => folder.remove_folder(name, &clearance).map(|()| true),
            };
            let is_gone = match attempt() {
                Err(cause) => match Errno::from_io_error(&cause) {
                    Some(Errno::ACCESS) if !folder.place.is_above() => folder.while_unlocked(attempt)?,
                    Some(Errno::NOENT) => true,
                    _ => return Err(cause.into()),
                },
                Ok(is_gone) => is_gone,
            };
            ensure!(is_gone, Io, "{CHANGED_MEANWHILE}");
            Ok((folder, old.and_then(Result::ok)))
        };
        // A database comes before its logs, and a dry run leaves it there.
        let (database, _) = sqlite::split(name);
        let is_free = stays || !flags.is_empty() || open.gone_databases.contains(database);
        let is_log = if is_free { Ok(false) } else { worker.is_log_of_database(&open.place, name) };
        let stays =
            stays || is_log == Ok(true) || flags.is_empty() && worker.finds_credential(&open.place, name);
        let removed = is_log.and_then(|_| match stays || self.tools.is_dry {
            true => Ok(()),
            false => worker
                .folder(&open.place)
                .and_then(unlink)
                .map(|(folder, old)| worker.remark_on_writers(&folder, name, old)),
        });
        if !stays && removed.is_ok() && open.strangers.first().is_some_and(|next| next.starts_with(name)) {
            open.gone_databases.insert(name.into());
        }
        if stays || removed.is_err() {
            open.keeps_some = true;
        } else {
            open.place.entered.get().inspect(|entered| entered.is_changed.store(!self.tools.is_dry, Relaxed));
            self.tools.progress.deleted.fetch_add(1, Relaxed);
            worker.plan(path.clone(), Change::Removed);
        }
        worker.note(|| path, removed.context(|| "can't delete it"))
    }
}

/// Has `follower` take each step, on a thread that may block. A last step leaves the target itself.
pub async fn follow<F: Send + 'static>(
    env: &Env,
    tools: Arc<Tools>,
    steps: Steps,
    mut follower: F,
    take: fn(&mut F, &mut Worker, Step) -> Result<()>,
    mut report: impl FnMut(Notice),
) -> Result<F> {
    let mut lots =
        steps.map_ok(lighten).chain(futures::stream::iter([Ok(Step::Leave)])).try_chunks(LOT_STEPS);
    while let Some(lot) =
        tools.progress.unless_interrupted(lots.try_next().map_err(|TryChunksError(_, error)| error)).await?
    {
        let tools = tools.clone();
        let take_lot = move || {
            let done = Worker::run(&tools, |worker| {
                lot.into_iter().try_for_each(|step| take(&mut follower, worker, step))
            });
            (follower, done)
        };
        let done;
        (follower, done) = env.blocking(take_lot).await;
        done?.notices.into_iter().for_each(&mut report);
    }
    Ok(follower)
}

/// Keeps of an entry's content only its kind and size, so that a lot's weight is bounded.
fn lighten(step: Step) -> Step {
    let Step::Entry(entry) = step else { return step };
    let (is_folder, len) = (matches!(entry.kind, Kind::Directory(_)), entry.size());
    let kind = if is_folder { entry.kind } else { Kind::File(Content::Extent(Extent { len, chunk: None })) };
    Step::Entry(Entry { kind, xattrs: Vec::new(), ..entry })
}

fn identity_of(worker: &mut Worker, folder: &Arc<Place>, name: &[u8]) -> Result<Option<(u64, u64)>> {
    match fs::statat(&*worker.folder(folder)?, name, AtFlags::SYMLINK_NOFOLLOW) {
        Ok(found) => Ok(Some((found.st_dev, found.st_ino))),
        // The target may also refuse the name for its length or its letters.
        Err(Errno::NOENT | Errno::NAMETOOLONG | Errno::INVAL | Errno::ILSEQ) => Ok(None),
        Err(errno) => Err(std::io::Error::from(errno).into()),
    }
}

/// Needs no `/proc`, and so knows only one of the folder's paths.
fn climbs_to_store(folder: BorrowedFd) -> io::Result<bool> {
    let mut below = folder.try_clone_to_owned()?;
    loop {
        let above =
            match fs::openat(&below, "..", OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
            {
                // A user may be given a folder below one that is closed to them.
                Err(Errno::ACCESS) => return Ok(false),
                opened => opened?,
            };
        if Status::of(above.as_fd())?.identity() == Status::of(below.as_fd())?.identity() {
            return Ok(false);
        }
        if is_store(above.as_fd())? {
            return Ok(true);
        }
        below = above;
    }
}

fn open_way(path: &Path) -> io::Result<OwnedFd> {
    Ok(fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Not every file system lists kinds.
pub fn kind_in(folder: &Folder, name: &[u8], listed: FileType) -> rustix::io::Result<FileType> {
    if listed != FileType::Unknown {
        return Ok(listed);
    }
    fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW).map(|stat| FileType::from_raw_mode(stat.st_mode))
}
