//! Carries out the parts of a batch. Everything here blocks.

use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    io,
    os::fd::AsFd,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Error, ErrorKind, Result, ensure, error};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    tree::{Content, Entry, Kind, Region, Special, Time},
};
use cairn_snapshot::read::{Change, Difference, SnapshotPath};
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustix::{
    fs::{self, AtFlags, FileType, Mode},
    io::Errno,
    process::geteuid,
};

use super::{
    aside::{Outline, Reason},
    attributes::Restorer,
    caution::{Clearance, ONLY_ADDED, OWN_KEY},
    databases::{Databases, Fate},
    displace::differs,
    draft::{Draft, Ready},
    filling::Filling,
    flags,
    folder::{DraftName, Folder, makes_way},
    names::Names,
    old::{Guard, Mark, Old, Overwrite},
    place::{Entered, Place},
    plan::{Closing, Destination, Folders, Link, Original, Piece, Write},
    progress::{Notice, Problem, Progress, Remark},
    quota::blame_quota,
    sqlite,
    target::Target,
};

pub const CHANGED_MEANWHILE: &str = "left as it is, since it has just changed";

/// A long file is opened and written so much at a time, so that its buffers stay in the core's cache.
const CACHED_BYTES: u64 = 256 << 10;

type WidenedKey = (usize, (u64, u64));

/// What the threads of a restore share.
pub struct Tools {
    pub target: Arc<Target>,
    pub restorer: Restorer,
    pub progress: Arc<Progress>,
    pub overwrite: Overwrite,
    pub guard: Option<Guard>,
    pub is_dry: bool,
    /// It is a dry run that fetches what a restore would. See [`super::pool::Pool::find_damage`].
    pub is_trial: bool,
    /// The first thing that couldn't be read, if that is to keep files from being replaced.
    pub damage: OnceLock<Problem>,
    /// What an earlier pass of this restore has made. `--overwrite` doesn't spare that, as it may be unfinished.
    pub own: HashSet<Outline>,
    pub databases: Databases,
    /// Whether `--delete` takes away the folders that stand where files belong.
    pub removes_folders: bool,
    /// The new folders that are more open than they were saved until they are closed, by depth and identity, with their modes.
    pub widened: Mutex<BTreeMap<WidenedKey, (Arc<Place>, u16)>>,
    /// The devices and inodes of the old files with several names that were kept.
    pub kept_inodes: Mutex<HashSet<(u64, u64)>>,
    /// What gets `chattr`'s `i` or `a` at the end: folders, and files with the folders that they lie in.
    pub to_lock: Mutex<Folders>,
}

impl Tools {
    pub fn new(target: Arc<Target>, progress: Arc<Progress>, overwrite: Overwrite, is_dry: bool) -> Self {
        let (removes_folders, widened, kept_inodes, to_lock) = Default::default();
        Self {
            target,
            restorer: Restorer::current(),
            progress,
            overwrite,
            guard: None,
            is_dry,
            is_trial: false,
            own: HashSet::new(),
            damage: OnceLock::new(),
            databases: Databases::default(),
            removes_folders,
            widened,
            kept_inodes,
            to_lock,
        }
    }

    pub fn spares(&self, old: &Status, saved_time: Time) -> bool {
        self.overwrite.spares(old, saved_time)
            && (self.own.is_empty() || !self.own.contains(&Outline::of(old)))
    }

    /// See [`Self::own`].
    fn note_made(&self, outline: impl FnOnce() -> Option<Outline>) {
        if let Some(aside) = self.target.aside.get().filter(|_| self.overwrite.may_spare()) {
            outline().map(|outline| aside.made.lock().insert(outline));
        }
    }

    pub fn wants_content(&self) -> bool {
        !self.is_dry || self.is_trial
    }

    /// If there is a guard, what has this name now. The guard's answer holds only while the file stays so.
    pub fn look_before_guard(&self, folder: &Folder, name: &[u8]) -> Option<Option<Status>> {
        self.guard.as_ref().map(|_| Status::fresh_at(folder.as_fd(), name, false).ok())
    }

    pub fn ask_guard(&self, path: impl FnOnce() -> SnapshotPath) -> Result<()> {
        self.guard.as_ref().map_or(Ok(()), |guard| guard(&path()))
    }
}

/// What a thread's turn leaves for others.
#[derive(Default)]
pub struct Done {
    pub notices: Vec<Notice>,
    pub ready: Vec<Ready>,
    /// The names that can't be hard links, and need a copy.
    pub unlinked: Vec<Link>,
    /// The long files that seemed unchanged, and aren't.
    pub to_write: Vec<Destination>,
}

/// One thread's turn at a batch.
pub struct Worker<'a> {
    pub tools: &'a Tools,
    /// Neighbours in a batch mostly share their folder.
    last_folder: Option<Arc<Folder>>,
    pub done: Done,
}

impl<'a> Worker<'a> {
    /// Fails as a whole only if interrupted, or if the target is full or can't be synced, as everything after that
    /// would fail too.
    pub fn run(tools: &'a Tools, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<Done> {
        tools.progress.ensure_wanted().and(tools.target.ensure_goes_on())?;
        let mut worker = Self { tools, last_folder: None, done: Done::default() };
        work(&mut worker)?;
        worker.last_folder.inspect(|folder| tools.target.leave_landmark(folder));
        Ok(worker.done)
    }

    pub fn enter_root(&mut self, root: &Arc<Place>, entry: Option<&Entry>) -> Result<()> {
        if self.tools.is_dry {
            return Ok(Folder::find_root(&self.tools.target, root).map(drop)?);
        }
        let folder = Folder::enter_root(&self.tools.target, root)?;
        entry.inspect(|&entry| _ = self.open_folder(&folder, entry.clone()));
        Ok(())
    }

    pub fn enter_folders(&mut self, folders: Folders) -> Result<()> {
        for (place, entry) in folders {
            let entered = match place.parent.as_ref().filter(|parent| parent.is_entered()) {
                _ if self.tools.is_dry => self.rehearse_folder(&place, &entry),
                None => continue,
                Some(parent) => self.enter_folder(parent, &place, entry),
            };
            self.note(|| place.path(), entered.context(|| "nothing in this folder is restored"))?;
        }
        Ok(())
    }

    fn enter_folder(&mut self, parent: &Arc<Place>, place: &Arc<Place>, entry: Entry) -> Result<()> {
        let (parent, may_replace) = (self.folder(parent)?, self.tools.overwrite.changes_folders());
        let seen = self.tools.look_before_guard(&parent, &place.name);
        self.tools.ask_guard(|| place.path())?;
        let old =
            (may_replace && parent.place.is_old()).then(|| Status::at(parent.as_fd(), &place.name, false));
        let old = old.filter(|old| *old != Err(Errno::NOENT)).transpose().map_err(io::Error::from)?;
        if let Some(old) = old.filter(|old| makes_way(old.file_type, place.role)) {
            ensure!(!self.finds_credential(&parent.place, &place.name), Io, "{OWN_KEY}");
            let clearance = self.tools.ensure_accounted_for(&parent.place, &place.name)?;
            parent.ensure_verified()?;
            if old.file_type.is_file() {
                parent.allow_changes();
                ensure!(parent.remove(&place.name, seen, &clearance)?, Io, "{CHANGED_MEANWHILE}");
            }
        }
        let folder = parent.enter(place, may_replace)?;
        self.remark_on_link(place);
        // A full disk ends the restore before the folder is closed, and the next would leave it as it is.
        if self.open_folder(&folder, entry).is_err() && !may_replace && is_full(&folder) {
            fs::unlinkat(&*parent, &*place.name, AtFlags::REMOVEDIR).map_err(io::Error::from)?;
            return Err(io::Error::from(Errno::NOSPC).into());
        }
        Ok(())
    }

    fn remark_on_link(&mut self, place: &Place) {
        let is_first = place.is_behind_link() && !place.parent.as_ref().is_some_and(|it| it.is_behind_link());
        if is_first && self.tools.overwrite != Overwrite::Never {
            self.remark(place.path(), Remark::Left(ONLY_ADDED));
        }
    }

    /// A later restore may leave a new folder as it finds it, so one that is stopped mustn't leave it closed to its
    /// owner. Failures are named when the folder is closed. Flags wait until then, as its files would inherit them.
    fn open_folder(&self, folder: &Folder, mut entry: Entry) -> io::Result<()> {
        if folder.entered().is_new {
            self.tools.note_made(|| Some(Outline::of_folder(folder.entered().identity)));
            if entry.permissions & 0o700 != 0o700 {
                let key = (folder.place.depth, folder.entered().identity);
                self.tools.widened.lock().insert(key, (folder.place.clone(), entry.permissions));
            }
            (entry.permissions, entry.xattrs) =
                (entry.permissions | 0o700, entry.real_xattrs().cloned().collect());
            self.tools.restorer.adorn_folder(folder, &entry)?;
        }
        Ok(())
    }

    /// For a restore that ends early, once its drafts are gone. The next may leave these folders as it finds them.
    pub fn narrow_open_folders(tools: &'a Tools) {
        tools.databases.drop_drafts();
        let mut worker = Self { tools, last_folder: None, done: Done::default() };
        let widened = std::mem::take(&mut *tools.widened.lock());
        for (place, saved) in widened.into_values().rev() {
            // The failure to report is the one that ended the restore.
            if let Ok(folder) = worker.folder(&place)
                && let Ok(found) = fs::fstat(&*folder)
            {
                let _ =
                    fs::fchmod(&*folder, Mode::from_raw_mode(found.st_mode & (!0o700 | u32::from(saved))));
            }
        }
    }

    fn rehearse_folder(&mut self, place: &Arc<Place>, entry: &Entry) -> Result<()> {
        let found = self.find_folder(place)?;
        self.remark_on_link(place);
        match found {
            Some(folder)
                if !self.takes_attributes(place) || self.tools.restorer.is_adorned(&folder, entry) => {}
            Some(_) => self.plan(place.path(), Change::Attributes),
            None => {
                let parent = place.parent.as_ref().filter(|parent| parent.is_entered());
                let old = parent.and_then(|parent| Old::find(&*self.folder(parent).ok()?, &place.name));
                ensure!(old.is_none() || self.tools.overwrite.changes_folders(), Io, "a file is in the way");
                if let Some(parent) = parent.filter(|_| old.is_some()) {
                    ensure!(!self.finds_credential(parent, &place.name), Io, "{OWN_KEY}");
                    self.tools.ensure_accounted_for(parent, &place.name)?;
                }
                if old.is_some() || !self.tools.is_trial {
                    self.plan(place.path(), old.map_or(Change::Added, |_| Change::Type));
                }
            }
        }
        Ok(())
    }

    /// `None` if the target lacks it.
    pub fn find_folder(&mut self, place: &Arc<Place>) -> Result<Option<Folder>> {
        let Some(parent) = place.parent.as_ref().filter(|parent| parent.is_entered()) else {
            return Ok(None);
        };
        Ok(self.folder(parent)?.find(place)?)
    }

    fn takes_attributes(&self, folder: &Place) -> bool {
        let is_own = |entered: &Entered| self.tools.own.contains(&Outline::of_folder(entered.identity));
        !folder.is_old()
            || !self.tools.own.is_empty() && folder.entered.get().is_some_and(is_own)
            || !folder.is_above() && !folder.is_behind_link() && self.tools.overwrite.changes_folders()
    }

    /// `read_late` serves the pieces that an old file has lost since it was compared.
    pub fn write(
        &mut self,
        keys: &HostKeys,
        writes: Vec<Write>,
        mut chunks: impl Iterator<Item = Result<Chunk>>,
        read_late: impl Fn(ChunkRef) -> Result<Chunk>,
    ) -> Result<()> {
        self.done.ready.reserve_exact(writes.len());
        if let Some(entered) = writes.first().and_then(|write| write.destination().folder.entered.get()) {
            entered.file_system.expect(writes.len() as u64);
        }
        let mut gather = |this: &mut Self, destination: &Destination, start, pieces: Vec<Piece>| {
            let mut old = None;
            let filling = Filling::gather(start, pieces, |offset, region: &Region, is_present| {
                let may_read = this.tools.overwrite != Overwrite::Always;
                let mut from_old = || {
                    old.get_or_insert_with(|| this.old(destination)).as_ref()?.bytes_of(keys, offset, region)
                };
                if is_present {
                    return from_old()
                        .map_or_else(|| region.bytes(keys, &mut region.chunks().map(&read_late)), Ok);
                }
                // The comparison may have passed over this piece.
                region
                    .bytes(keys, &mut chunks)
                    .or_else(|error| may_read.then(from_old).flatten().ok_or(error))
            });
            if sqlite::has_header(0, filling.head()) {
                this.tools.databases.await_logs(destination);
            }
            filling
        };
        writes.into_iter().try_for_each(|write| match write {
            Write::Whole(destination, pieces) => {
                let filling = gather(self, &destination, 0, pieces);
                if filling.damage.is_some() || !destination.folder.is_entered() {
                    return self.write_part(&Draft::new(destination), filling);
                }
                let written = self.write_whole(&destination, &filling);
                self.note_ready(&destination, written)
            }
            Write::Part(draft, mut offset, pieces) => {
                let mut pieces = pieces.into_iter().peekable();
                while pieces.peek().is_some() {
                    let mut len = 0;
                    let next = || pieces.next_if(|_| len < CACHED_BYTES).inspect(|piece| len += piece.len());
                    let filling =
                        gather(self, &draft.destination, offset, std::iter::from_fn(next).collect());
                    offset += filling.len;
                    self.write_part(&draft, filling)?;
                }
                Ok(())
            }
        })
    }

    /// The drafts must be durable by now.
    pub fn publish(&mut self, ready: Vec<Ready>) -> Result<()> {
        ready.into_iter().try_for_each(|ready| {
            let (place, name) = (ready.draft.place.clone(), ready.name.clone());
            match self.tools.databases.note(&place, &name, Fate::Drafted(ready.into())) {
                Some(Fate::Drafted(ready)) => self.publish_now(*ready),
                _ => Ok(()),
            }
        })
    }

    pub fn publish_now(&mut self, ready: Ready) -> Result<()> {
        let (place, name) = (ready.draft.place.clone(), ready.name.clone());
        let published = self.publish_ready(ready).and_then(|adorned| Ok(adorned.unwrap_or(Ok(()))?));
        self.note(|| place.path().join(&name), published)
    }

    /// If the draft has got its name, it returns whether that has all its attributes.
    pub fn publish_ready(&mut self, ready: Ready) -> Result<Option<io::Result<()>>> {
        let Ready { draft, name, mtime, original, to_lock, adorned, .. } = ready;
        let place = draft.place.clone();
        if !self.publish_one(draft, &name, mtime)? {
            return Ok(None);
        }
        self.note_published(&place, &name, original, to_lock).map(|()| Some(adorned))
    }

    pub fn note_published(
        &mut self,
        place: &Arc<Place>,
        name: &[u8],
        original: Option<Arc<Original>>,
        to_lock: Option<Box<Entry>>,
    ) -> Result<()> {
        if let Some(original) = original {
            if self.tools.overwrite.may_spare() || self.tools.guard.is_some() {
                let found = Status::at(self.folder(place)?.as_fd(), name, false);
                found.iter().for_each(|file| original.note_linked(file));
            }
            original.note_restored();
        }
        to_lock.into_iter().for_each(|entry| self.tools.to_lock.lock().push((place.clone(), *entry)));
        Ok(())
    }

    /// For a file that has been replaced or deleted.
    pub fn remark_on_writers(&mut self, folder: &Folder, name: &[u8], old: Option<Status>) {
        if old.is_some_and(|old| old.file_type.is_file())
            && !folder.ignores_writers()
            && !folder.knows_writers()
        {
            self.remark(folder.place.path().join(name), Remark::ReplacedUnasked);
        }
    }

    pub fn link(&mut self, links: Vec<Link>) -> Result<()> {
        for link in links.into_iter().filter(|link| link.destination.folder.is_entered()) {
            if self.keeps_link(&link) {
                continue;
            }
            match self.draft_link(&link).transpose() {
                None => self.done.unlinked.push(link),
                Some(Ok(draft)) => self.publish(vec![Ready::link(draft, &link.destination.entry)])?,
                Some(Err(error)) => self.note(|| link.destination.path(), Err(error))?,
            }
        }
        Ok(())
    }

    pub fn close(&mut self, closings: Vec<Closing>) -> Result<()> {
        closings.into_iter().try_for_each(|closing| match closing {
            Closing::Folder(place, entry) => self.close_folder(&place, entry.as_ref()),
            Closing::Reached(place, name) => self.settle_databases(&place, Some(&name)),
            Closing::LostEntries(folder, cause) => {
                self.tools.note_damage(|| folder.path(), &cause)?;
                self.note(
                    || folder.path(),
                    Err(error!(Corrupt, "some or all of its entries are lost: {cause}")),
                )
            }
        })
    }

    /// A file is opened by its name again, so it must still be the one that was restored.
    pub fn lock(&mut self, to_lock: Folders) -> Result<()> {
        for (place, entry) in to_lock {
            let (is_folder, restorer) = (matches!(entry.kind, Kind::Directory(_)), &self.tools.restorer);
            let locked = self.folder(&place).and_then(|folder| {
                let bare = Entry { xattrs: entry.real_xattrs().cloned().collect(), ..entry.clone() };
                let is_ours =
                    |old: &Old| old.has_body(&folder, &bare) && old.has_attributes(&folder, &bare, restorer);
                let file = match is_folder {
                    true => Some(folder.as_fd().try_clone_to_owned()?.into()),
                    false => Old::find(&folder, &entry.name).filter(is_ours).and_then(|old| old.file),
                };
                let file: File = file.ok_or_else(|| error!(Io, "it isn't as it was saved"))?;
                flags::add(file.as_fd(), restorer.locks(&entry)).map_err(io::Error::from)?;
                Ok(folder.entered().file_system.sync_now(file.as_fd())?)
            });
            let path = || if is_folder { place.path() } else { place.path().join(&entry.name) };
            self.note(path, locked.context(|| "restored, but couldn't lock it with `chattr`'s i or a"))?;
        }
        Ok(())
    }

    fn close_folder(&mut self, place: &Arc<Place>, entry: Option<&Entry>) -> Result<()> {
        let Some(entered) = place.entered.get() else { return Ok(()) };
        self.settle_databases(place, None)?;
        *entered.names.lock() = Names::none();
        self.tools.widened.lock().remove(&(place.depth, entered.identity));
        let entry = entry.filter(|_| self.takes_attributes(place));
        if entry.is_some() || entered.is_changed.load(Relaxed) {
            let closed = self.folder(place).and_then(|folder| {
                let Tools { restorer, to_lock, .. } = self.tools;
                let entry = entry.filter(|entry| entered.is_new || !restorer.is_adorned(&folder, entry));
                // Only root could reach what is set aside in a folder that its owner may not enter.
                if entry.is_some_and(|entry| entry.permissions & 0o100 == 0)
                    && !geteuid().is_root()
                    && folder.aside().is_some_and(|aside| aside.holds_in(&folder))
                {
                    folder.ensure_verified()?;
                }
                entry.inspect(|_| folder.allow_changes());
                let adorned = entry.map_or(Ok(()), |entry| restorer.adorn_folder(&folder, entry));
                if let Some(entry) = entry.filter(|entry| restorer.locks(entry) != 0) {
                    to_lock.lock().push((place.clone(), entry.clone()));
                }
                entered.file_system.sync_singly(folder.as_fd()).context(|| "can't sync it")?;
                Ok(adorned?)
            });
            self.note(|| place.path(), closed)?;
        }
        let above = place.parent.as_ref().and_then(|parent| parent.entered.get());
        if above.is_some_and(|above| Arc::ptr_eq(&above.file_system, &entered.file_system)) {
            return Ok(());
        }
        entered.file_system.sync_what_was_put_off().context(|| "can't sync the target")
    }

    pub fn folder(&mut self, place: &Arc<Place>) -> Result<Arc<Folder>> {
        match &self.last_folder {
            Some(last) if Arc::ptr_eq(&last.place, place) => Ok(last.clone()),
            near => {
                let opened = self.tools.target.folder(place, near.as_deref())?;
                Ok(self.last_folder.insert(opened.into()).clone())
            }
        }
    }

    /// The folder to write a draft in. What can't get its name is refused now, as it may be as large as a disk.
    fn folder_of(&mut self, destination: &Destination) -> Result<Arc<Folder>> {
        let folder = self.folder(&destination.folder)?;
        if destination.is_named {
            folder.ensure_plain(&destination.entry.name)?;
        }
        Ok(folder)
    }

    /// Notes what a dry run would have done.
    pub fn plan(&mut self, path: SnapshotPath, change: Change) {
        self.done.notices.extend(self.tools.is_dry.then_some(Notice::Planned(Difference { path, change })));
    }

    /// The same for anything but a folder, which may have to stay.
    pub fn plan_file(&mut self, folder: &Arc<Place>, name: &[u8], change: Change) {
        if change == Change::Added && self.tools.is_trial {
            return;
        }
        let (path, replaces) = (folder.path().join(name), change != Change::Added);
        if !(replaces && self.leaves_key(folder, name)) {
            match replaces.then(|| self.tools.ensure_accounted_for(folder, name)) {
                Some(Err(error)) => self.done.notices.push(Notice::Problem(Problem { path, error })),
                _ => self.plan(path, change),
            }
        }
    }

    pub fn finds_credential(&mut self, folder: &Arc<Place>, name: &[u8]) -> bool {
        self.folder(folder).is_ok_and(|open| self.tools.target.caution().keys.finds_credential(&open, name))
    }

    /// Whether the name is one of Cairn's key files. That a restore leaves those is no failure.
    fn leaves_key(&mut self, folder: &Arc<Place>, name: &[u8]) -> bool {
        let is_key =
            self.tools.target.caution().keys.has(folder, name) || self.finds_credential(folder, name);
        if is_key {
            self.tools.progress.skipped.fetch_add(1, Relaxed);
            self.remark(folder.path().join(name), Remark::Left(OWN_KEY));
        }
        is_key
    }

    pub fn remark(&mut self, path: SnapshotPath, remark: Remark) {
        self.done.notices.push(Notice::Remark(path, remark));
    }

    pub fn note(&mut self, path: impl FnOnce() -> SnapshotPath, outcome: Result<()>) -> Result<()> {
        let outcome = outcome.map_err(|error| blame_quota(error, self.last_folder.as_deref()));
        self.tools.target.ensure_goes_on()?;
        match outcome {
            Err(error) if !error.is(ErrorKind::Full) => {
                self.done.notices.push(Notice::Problem(Problem { path: path(), error }));
                Ok(())
            }
            // The target may span several disks, and the path tells which is full.
            outcome => outcome.context(path),
        }
    }

    fn note_ready(&mut self, destination: &Destination, outcome: Result<Ready>) -> Result<()> {
        match outcome {
            Ok(ready) => self.done.ready.push(ready),
            Err(error) => self.note(|| destination.path(), Err(error))?,
        }
        Ok(())
    }

    fn write_part(&mut self, draft: &Draft, filling: Filling) -> Result<()> {
        if let Some((cause, _)) = &filling.damage {
            self.tools.note_damage(|| draft.destination.path(), cause)?;
        }
        if !draft.destination.folder.is_entered() {
            return Ok(());
        }
        self.tools
            .progress
            .bytes
            .fetch_add(filling.len - filling.damage.as_ref().map_or(0, |damage| damage.1), Relaxed);
        let folder = self.folder_of(&draft.destination);
        let written = draft.write(folder.as_deref().map_err(Error::clone), filling);
        let Some(covered) = written.context(|| draft.destination.path())? else { return Ok(()) };
        let finished = folder.and_then(|folder| {
            draft.finish(covered, &folder, &self.tools.restorer, self.tools.guard.is_some())
        });
        self.note_ready(&draft.destination, finished)
    }

    fn write_whole(&mut self, destination: &Destination, filling: &Filling) -> Result<Ready> {
        let (folder, entry) = (self.folder_of(destination)?, &destination.entry);
        let Tools { restorer, progress, .. } = self.tools;
        let Kind::File(content) = &entry.kind else {
            let ((), name) = folder.draft(|name| make_node(&folder, name, entry))?;
            return Ready::new(None, name, destination, &folder, restorer);
        };
        let (file, name) = folder.create(restorer.first_mode(entry, &folder), entry.flags())?;
        fill(&file, content, filling)?;
        progress.bytes.fetch_add(content.size(), Relaxed);
        Ready::new(Some(file), name, destination, &folder, restorer)
    }

    /// The file that has the name now may be another than the one that was compared, or may have been missed then.
    fn publish_one(&mut self, draft: DraftName, name: &[u8], mtime: Time) -> Result<bool> {
        let (folder, Tools { overwrite, progress, .. }) = (self.folder(&draft.place)?, self.tools);
        let seen = self.tools.look_before_guard(&folder, name);
        self.tools.ask_guard(|| draft.place.path().join(name))?;
        let has_changed =
            |old: &Status| !old.file_type.is_dir() && seen.is_some_and(|seen| differs(seen, old));
        let old = draft.place.is_old().then(|| Status::at(folder.as_fd(), name, false));
        let old = old.filter(|old| *old != Err(Errno::NOENT)).transpose().map_err(io::Error::from)?;
        let mut clearance = old.and_then(|old| Clearance::of_placeholder(&folder, name, &old));
        let is_placeholder = clearance.is_some();
        let keeps = |old: &Status| {
            !(is_placeholder && old.file_type.is_symlink()) && self.tools.spares(old, mtime)
                || has_changed(old)
        };
        if !is_placeholder && old.is_some_and(|old| !keeps(&old)) {
            if self.leaves_key(&folder.place, name) {
                return Ok(false);
            }
            match self.tools.ensure_accounted_for(&folder.place, name) {
                Ok(given) => clearance = Some(given),
                Err(objection) => {
                    // A snapshot may have one folder under two paths, and `--overwrite always` compares nothing.
                    let is_there = Old::are_alike(&folder, [&draft.name(), name]);
                    progress.files.fetch_add(is_there.into(), Relaxed);
                    return if is_there { Ok(true) } else { Err(objection) };
                }
            }
        }
        if old.is_none() {
            self.note_addition(&folder, &draft, name)?;
        }
        let keeps = (overwrite.may_spare() || seen.is_some()).then_some(&keeps as _);
        let is_published = match old {
            Some(_) => draft.publish_over(&folder, name, old, keeps, clearance)?,
            None => draft.publish(&folder, name, keeps)?,
        };
        ensure!(is_published || overwrite.may_spare(), Io, "{CHANGED_MEANWHILE}");
        if is_published { &progress.files } else { &progress.skipped }.fetch_add(1, Relaxed);
        self.remark_on_writers(&folder, name, old.filter(|_| is_published));
        Ok(is_published)
    }

    /// An added file stays if the pass fails, unless it is a part of a database whose other parts are then put back.
    fn note_addition(&self, folder: &Folder, draft: &DraftName, name: &[u8]) -> io::Result<()> {
        let Some(aside) = folder.aside() else { return Ok(()) };
        let outline = || Status::at(folder.as_fd(), &draft.name(), false).map(|it| Outline::of(&it));
        aside.added.fetch_add(1, Relaxed);
        self.tools.note_made(|| outline().ok());
        let (database, part) = sqlite::split(name);
        let mut others =
            sqlite::SUFFIXES.iter().map(|suffix| [database, suffix].concat()).filter(|other| other != name);
        if folder.place.is_old()
            && (aside.may_hold_part_of(folder, (database, part))
                || others.any(|other| folder.entered().names.lock().may_have(&other)))
        {
            aside.note(folder, name, Reason::Added(outline()?))?;
        }
        Ok(())
    }

    /// `None` if no name of the file that has been restored can be linked to from there.
    fn draft_link(&mut self, Link { destination, original }: &Link) -> Result<Option<DraftName>> {
        if original.is_damaged.load(Relaxed) {
            let first = original.folder.path().join(&original.name);
            return Err(error!(Corrupt, "not restored: it is another name of {first}"));
        }
        let to = self.folder_of(destination)?;
        let mark_at = |folder: &Folder, name: &[u8]| {
            Status::at(folder.as_fd(), name, false).map(|found| Mark::of(&found))
        };
        for (earlier, mark) in original.written_names() {
            let waiting = || self.tools.databases.draft_for(&earlier.folder, &earlier.name);
            let Some(its_name) = earlier.is_restored().then(|| earlier.name.to_vec()).or_else(waiting) else {
                continue;
            };
            let Ok(from) = self.tools.target.folder(&earlier.folder, Some(&to)) else { continue };
            let has_its_name = || mark_at(&from, &its_name) == Ok(mark);
            // It may be on another file system or have too many names. Targets without hard links say so in many ways.
            if has_its_name()
                && let Ok(((), draft)) =
                    to.draft(|name| fs::linkat(&from, &its_name, &*to, name, AtFlags::empty()))
                // FUSE may give each name its own inode.
                && mark_at(&to, &draft.name())
                    .is_ok_and(|linked| linked == mark || linked.outline == mark.outline && has_its_name())
            {
                return Ok(Some(draft));
            }
        }
        Ok(None)
    }
}

/// FUSE may not know its size.
fn is_full(folder: &Folder) -> bool {
    fs::fstatvfs(folder)
        .is_ok_and(|it| it.f_blocks > 0 && (if geteuid().is_root() { it.f_bfree } else { it.f_bavail }) == 0)
}

fn fill(mut file: &File, content: &Content, filling: &Filling) -> io::Result<()> {
    match content {
        Content::Inline(bytes) => io::Write::write_all(&mut file, bytes),
        Content::Extent(extent) if filling.data_bytes() < extent.len => {
            file.set_len(extent.len).and_then(|()| filling.write_to(file))
        }
        Content::Extent(_) => filling.write_to(file),
    }
}

/// Makes a symlink or a special file.
fn make_node(folder: &Folder, name: &[u8], entry: &Entry) -> rustix::io::Result<()> {
    let (kind, device) = match entry.kind {
        Kind::Symlink(ref target) => return fs::symlinkat(&target[..], folder, name),
        Kind::Special(Special::Fifo) => (FileType::Fifo, 0),
        Kind::Special(Special::Socket) => (FileType::Socket, 0),
        Kind::Special(Special::CharacterDevice { major, minor }) => {
            (FileType::CharacterDevice, fs::makedev(major, minor))
        }
        Kind::Special(Special::BlockDevice { major, minor }) => {
            (FileType::BlockDevice, fs::makedev(major, minor))
        }
        Kind::File(_) | Kind::Directory(_) => unreachable!("files and folders are made elsewhere"),
    };
    fs::mknodat(folder, name, kind, Mode::RUSR | Mode::WUSR, device)
}
