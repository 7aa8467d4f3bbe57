//! A simulated disk.
//!
//! The fault model: a power cut keeps none, all or any part of each file's unsynced edits, tearing writes at
//! any byte, and any subset of each folder's unsynced creates, renames and removals. Syncing a file doesn't
//! sync its name. A process that is only killed leaves its unsynced writes cached, and still at risk.

use std::{collections::BTreeMap, io, sync::Arc};

use cairn_env::{Disk, File, Space};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::{
    Cost, Dice,
    arm::{Arm, JOURNAL_SEEKS},
    content::{Content, Edit, Inode},
    hang::{Hang, HungRead},
};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;
const EIO: i32 = 5;
const EMFILE: i32 = 24;
const EROFS: i32 = 30;

type Names = BTreeMap<String, Arc<Mutex<Inode>>>;

/// One atomic change to a folder. A rename has both parts.
struct Relink {
    remove: Option<String>,
    add: Option<(String, Arc<Mutex<Inode>>)>,
}

impl Relink {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.add.clone());
    }
}

#[derive(Default)]
struct Folder {
    cached: Names,
    durable: Names,
    unsynced: Vec<Relink>,
}

impl Folder {
    fn find(&self, name: &str) -> io::Result<Arc<Mutex<Inode>>> {
        self.cached.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn relink(&mut self, relink: Relink) {
        relink.apply(&mut self.cached);
        self.unsynced.push(relink);
    }
}

/// What was durable on a drive at one moment. The default is an empty drive.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, BTreeMap<String, Content>>);

impl Image {
    /// This image, but with a top folder as it is in `other`.
    #[must_use]
    pub fn with_folder_of(mut self, other: &Self, name: &str) -> Self {
        let is_inside = |path: &str| path.split('/').next() == Some(name);
        self.0.retain(|path, _| !is_inside(path));
        self.0.extend(other.0.clone().into_iter().filter(|(path, _)| is_inside(path)));
        self
    }
}

#[derive(Default)]
struct State {
    /// By path, which is empty or ends in a slash.
    folders: BTreeMap<String, Folder>,
    /// Handles from an earlier generation belong to a dead process, and fail.
    generation: u64,
    capacity_bytes: Option<u64>,
    failing_syncs: usize,
    syncs_lack_space: bool,
    failing_folder_syncs: usize,
    refuses_folders: bool,
    failing_reads: usize,
    /// What failed reads give in place of `EIO`.
    read_errno: Option<i32>,
    tripwire: Option<(usize, Box<dyn FnOnce() + Send>)>,
    arm: Arm,
    is_dead: bool,
    is_read_only: bool,
    is_out_of_inodes: bool,
    is_out_of_descriptors: bool,
    /// Reads of the files whose names end in one of these fail.
    unreadable: &'static [&'static str],
    hangs_until: Option<Instant>,
    hung_read: Option<Arc<Hang>>,
    holes_are_useless: bool,
    /// How often another disk, or none, has been mounted in its place.
    remounts: u64,
    /// While the drive isn't mounted: its own folders. `folders` is then what lies beneath its mount point.
    hidden: Option<BTreeMap<String, Folder>>,
}

impl State {
    fn files(&self) -> impl Iterator<Item = (String, &Arc<Mutex<Inode>>)> {
        self.folders.iter().flat_map(|(path, folder)| {
            folder.cached.iter().map(move |(name, inode)| (path.clone() + name, inode))
        })
    }

    fn used_bytes(&self) -> u64 {
        let inodes = self.folders.values().flat_map(|folder| folder.cached.values());
        inodes.map(|inode| inode.lock().cached.used_bytes()).sum()
    }

    fn begin_read(&mut self, name: &str) -> io::Result<()> {
        let fails = self.failing_reads > 0 || self.unreadable.iter().any(|end| name.ends_with(end));
        self.failing_reads = self.failing_reads.saturating_sub(1);
        if fails { Err(io::Error::from_raw_os_error(self.read_errno.unwrap_or(EIO))) } else { Ok(()) }
    }

    fn folder(&mut self, path: &str) -> &mut Folder {
        self.folders.entry(path.to_owned()).or_default()
    }
}

/// A disk that outlives the processes that use it. Clones are the same drive.
#[derive(Clone)]
pub struct Drive {
    state: Arc<Mutex<State>>,
    dice: Dice,
    seed: u64,
}

impl Drive {
    pub fn new(seed: u64) -> Self {
        Self { state: Arc::default(), dice: Dice::new(seed), seed }
    }

    /// The top folder. It works until the next [`Drive::unmount`], power cut or roll-back.
    pub fn mount(&self) -> Arc<dyn Disk> {
        let handle = Handle { drive: self.clone(), generation: self.state.lock().generation };
        Arc::new(OpenFolder { handle, path: String::new() })
    }

    /// Makes every handle fail from now on, as if its process were killed.
    pub fn unmount(&self) {
        let mut state = self.state.lock();
        state.generation += 1;
        state.tripwire = None;
    }

    pub fn lose_power(&self) {
        self.unmount();
        let survival = || [0.0, 0.0, 0.5, 0.8, 1.0][self.dice.below(5)];
        let State { folders, hidden, .. } = &mut *self.state.lock();
        for folder in folders.values_mut().chain(hidden.iter_mut().flat_map(BTreeMap::values_mut)) {
            let names_survival = survival();
            for relink in folder.unsynced.drain(..).filter(|_| self.dice.chance(names_survival)) {
                relink.apply(&mut folder.durable);
            }
            folder.cached = folder.durable.clone();
            for inode in folder.cached.values() {
                inode.lock().lose_power(&self.dice, survival());
            }
        }
    }

    /// Runs `action` once `changes` more writes, syncs and changes of names have succeeded, just before the
    /// next. This is how to crash in the middle of blocking work.
    pub fn after_changes(&self, changes: usize, action: impl FnOnce() + Send + 'static) {
        self.state.lock().tripwire = Some((changes, Box::new(action)));
    }

    pub fn image(&self) -> Image {
        self.image_of(|folder| &folder.durable, |inode| &inode.durable)
    }

    /// Another drive that holds what can be read from this one now.
    pub fn copy(&self) -> Self {
        let copy = Self::new(0);
        copy.roll_back(&self.image_of(|folder| &folder.cached, |inode| &inode.cached));
        copy
    }

    fn image_of(&self, names: fn(&Folder) -> &Names, content: fn(&Inode) -> &Content) -> Image {
        let files = |folder: &Folder| {
            names(folder).iter().map(|(name, inode)| (name.clone(), content(&inode.lock()).clone())).collect()
        };
        let state = self.state.lock();
        Image(state.folders.iter().map(|(path, folder)| (path.clone(), files(folder))).collect())
    }

    /// Turns this into an old disk.
    pub fn roll_back(&self, image: &Image) {
        self.unmount();
        self.swap_for(image);
    }

    /// Mounts another disk in this one's place, while processes run. Files that are open stay those of the old one.
    pub fn swap_for(&self, image: &Image) {
        let mut state = self.state.lock();
        (state.is_dead, state.is_read_only, state.hidden) = (false, false, None);
        state.remounts += 1;
        state.folders.clear();
        for (path, files) in &image.0 {
            let folder = state.folder(path);
            for (name, content) in files {
                folder.durable.insert(name.clone(), Arc::new(Mutex::new(Inode::holding(content.clone()))));
            }
            folder.cached = folder.durable.clone();
        }
    }

    /// Puts a file back as it is in `image`, under running processes, and says whether that changed its size.
    pub fn put_back(&self, path: &str, image: &Image) -> bool {
        let (folder, name) = split(path);
        let Some(content) = image.0.get(folder).and_then(|files| files.get(name)) else { return false };
        let (inode, mut state) = (Arc::new(Mutex::new(Inode::holding(content.clone()))), self.state.lock());
        let folder = state.folder(folder);
        let differs = folder.find(name).map_or(true, |now| now.lock().cached.len != content.len);
        folder.durable.insert(name.to_owned(), inode.clone());
        folder.relink(Relink { remove: None, add: Some((name.to_owned(), inode)) });
        differs
    }

    pub fn wipe(&self) {
        self.roll_back(&Image::default());
    }

    /// Writes that need more than this in all fail as `StorageFull`. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state.lock().capacity_bytes = bytes;
    }

    /// Leaves no free space, until files are removed or the capacity is set again.
    pub fn fill(&self) {
        self.set_capacity(Some(self.used_bytes()));
    }

    pub fn used_bytes(&self) -> u64 {
        self.state.lock().used_bytes()
    }

    /// From now on, a process that has mounted it begins blocking work only once it has done its earlier work.
    pub fn spin(&self) {
        self.state.lock().arm.free_at = Some(Instant::now());
    }

    pub(crate) fn free_at(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.arm.free_at.max(state.hangs_until)
    }

    /// Until then, a process that has mounted it begins no blocking work.
    pub fn hang_until(&self, end: Instant) {
        self.state.lock().hangs_until = Some(end);
    }

    /// The next read that is announced by a prefetch hangs, as on a bad sector. Only reads of shards are.
    pub fn hang_next_read(&self) -> HungRead {
        HungRead(self.state.lock().hung_read.insert(Arc::default()).clone())
    }

    pub(crate) fn armed_hang(&self) -> Option<Arc<Hang>> {
        self.state.lock().hung_read.clone().filter(|hang| hang.is_armed())
    }

    /// Whether it hangs, or can't be opened for want of descriptors.
    pub fn is_held_up(&self) -> bool {
        let state = self.state.lock();
        state.is_out_of_descriptors || state.hangs_until.is_some_and(|end| end > Instant::now())
    }

    /// It tells processes that holes free no space, as on Btrfs.
    pub fn make_holes_useless(&self) {
        self.state.lock().holes_are_useless = true;
    }

    /// What its work since the last call would have cost a spinning disk.
    pub fn take_cost(&self) -> Cost {
        std::mem::take(&mut self.state.lock().arm.cost)
    }

    /// Makes the next `count` syncs of files fail, and drop what they should have written.
    pub fn fail_syncs(&self, count: usize) {
        let mut state = self.state.lock();
        (state.failing_syncs, state.syncs_lack_space) = (count, false);
    }

    /// The same, as `StorageFull`: a disk that allocates only when it writes back.
    pub fn fail_syncs_for_space(&self, count: usize) {
        let mut state = self.state.lock();
        (state.failing_syncs, state.syncs_lack_space) = (count, true);
    }

    /// Makes the next `count` syncs of folders fail.
    pub fn fail_folder_syncs(&self, count: usize) {
        self.state.lock().failing_folder_syncs = count;
    }

    /// Makes [`Disk::folder`] fail, as the sync in it does on a real disk that fails all syncs.
    pub fn set_refusing_folders(&self, refuses: bool) {
        self.state.lock().refuses_folders = refuses;
    }

    /// Makes the next `count` reads of open files fail with `EIO`.
    pub fn fail_reads(&self, count: usize) {
        self.state.lock().failing_reads = count;
    }

    /// Makes reads of the files whose names have one of these endings fail with `EIO`, until it is called with none.
    pub fn set_unreadable(&self, endings: &'static [&'static str]) {
        self.state.lock().unreadable = endings;
    }

    /// From now on, the reads that are made to fail give this instead of `EIO`.
    pub fn set_read_errno(&self, errno: i32) {
        self.state.lock().read_errno = Some(errno);
    }

    /// While this is set, no file on it can be opened, through no fault of its own.
    pub fn set_out_of_descriptors(&self, is_out: bool) {
        self.state.lock().is_out_of_descriptors = is_out;
    }

    /// As a file system that was remounted after an error: changes fail with `EROFS`, and a sync drops what it should have written.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.state.lock().is_read_only = is_read_only;
    }

    /// Makes every call fail with `EIO`, until [`Drive::revive`].
    pub fn die(&self) {
        self.state.lock().is_dead = true;
    }

    pub fn revive(&self) {
        self.state.lock().is_dead = false;
    }

    /// While it isn't mounted, processes see an empty folder of another file system.
    pub fn set_mounted(&self, is_mounted: bool) {
        let state = &mut *self.state.lock();
        state.remounts += u64::from(is_mounted != state.hidden.is_none());
        let own = state.hidden.take().unwrap_or_else(|| std::mem::take(&mut state.folders));
        (state.folders, state.hidden) = if is_mounted { (own, None) } else { (BTreeMap::new(), Some(own)) };
    }

    /// No file can be made from now on, though there is room for its bytes.
    pub fn run_out_of_inodes(&self) {
        self.state.lock().is_out_of_inodes = true;
    }

    /// Calls off every fault and limit, and the actions still to come.
    pub fn mend(&self) {
        self.set_mounted(true);
        self.set_read_only(false);
        let mut state = self.state.lock();
        (state.is_dead, state.is_out_of_inodes, state.failing_folder_syncs) = (false, false, 0);
        (state.is_out_of_descriptors, state.unreadable, state.hangs_until) = (false, &[], None);
        (state.capacity_bytes, state.failing_syncs, state.failing_reads, state.tripwire) = (None, 0, 0, None);
    }

    /// Every file's path, such as `"store/00.log"`, and size.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.state.lock().files().map(|(path, inode)| (path, inode.lock().cached.len)).collect()
    }

    /// A file's size, less its holes.
    pub fn filled_bytes(&self, path: &str) -> u64 {
        let state = self.state.lock();
        let (_, inode) = state.files().find(|(other, _)| other == path).expect("the file exists");
        let content = &inode.lock().cached;
        content.len.min(content.used_bytes())
    }

    /// Makes a file vanish, as a repair of the file system might.
    pub fn lose_file(&self, path: &str) {
        let (folder, name) = split(path);
        let mut state = self.state.lock();
        let folder = state.folder(folder);
        folder.durable.remove(name);
        folder.relink(Relink { remove: Some(name.to_owned()), add: None });
    }

    /// Silently inverts one byte of a file.
    pub fn rot(&self, path: &str, offset: u64) {
        let state = self.state.lock();
        let (_, inode) = state.files().find(|(other, _)| other == path).expect("the file to rot exists");
        inode.lock().rot(offset);
    }

    /// The same, on the medium alone: the page cache keeps the good byte until the power is cut.
    pub fn rot_beneath_cache(&self, path: &str, offset: u64) {
        let state = self.state.lock();
        let (_, inode) = state.files().find(|(other, _)| other == path).expect("the file to rot exists");
        let mut inode = inode.lock();
        let cached = inode.cached.clone();
        inode.rot(offset);
        inode.cached = cached;
    }
}

/// A file's folder and its name.
fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

#[derive(Clone)]
struct Handle {
    drive: Drive,
    generation: u64,
}

impl Handle {
    fn reading(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.drive.state.lock();
        match state.generation == self.generation {
            false => Err(io::Error::other("the process is dead")),
            true if state.is_dead => Err(io::Error::from_raw_os_error(EIO)),
            true => Ok(state),
        }
    }

    fn opening(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.reading()?;
        if state.is_out_of_descriptors { Err(io::Error::from_raw_os_error(EMFILE)) } else { Ok(state) }
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.reading()?;
        if state.is_read_only {
            return Err(io::Error::from_raw_os_error(EROFS));
        }
        match state.tripwire.take() {
            Some((0, action)) => {
                drop(state);
                action();
                return self.reading();
            }
            tripwire => state.tripwire = tripwire.map(|(left, action)| (left - 1, action)),
        }
        Ok(state)
    }
}

struct OpenFolder {
    handle: Handle,
    path: String,
}

impl Disk for OpenFolder {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = self.handle.opening()?.folder(&self.path).find(name)?;
        Ok(Arc::new(OpenFile { handle: self.handle.clone(), inode, path: format!("{}{name}", self.path) }))
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        drop(self.handle.opening()?);
        self.open(name).or_else(|_| {
            let add = Some((name.to_owned(), Arc::default()));
            let mut state = self.handle.changing()?;
            if state.is_out_of_inodes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            state.folder(&self.path).relink(Relink { remove: None, add });
            drop(state);
            self.open(name)
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.handle.changing()?;
        let folder = state.folder(&self.path);
        let add = Some((to.to_owned(), folder.find(from)?));
        folder.relink(Relink { remove: Some(from.to_owned()), add });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.handle.changing()?;
        let folder = state.folder(&self.path);
        folder.find(name)?;
        folder.relink(Relink { remove: Some(name.to_owned()), add: None });
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.handle.opening()?.folder(&self.path).cached.keys().cloned().collect())
    }

    fn sync_dir(&self) -> io::Result<()> {
        let mut state = self.handle.changing()?;
        if state.failing_folder_syncs > 0 {
            state.failing_folder_syncs -= 1;
            return Err(io::Error::from_raw_os_error(EIO));
        }
        if !state.folder(&self.path).unsynced.is_empty() {
            state.arm.charge(Cost { seeks: JOURNAL_SEEKS, bytes: 0 });
        }
        let folder = state.folder(&self.path);
        for relink in folder.unsynced.drain(..) {
            relink.apply(&mut folder.durable);
        }
        Ok(())
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        if self.handle.drive.state.lock().refuses_folders {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.existing_folder(name)
    }

    fn existing_folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self { handle: self.handle.clone(), path: format!("{}{name}/", self.path) }))
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.handle.reading()?;
        let total_bytes = state.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES);
        let free_bytes = total_bytes.saturating_sub(state.used_bytes());
        Ok(Space { total_bytes, free_bytes, free_files: state.is_out_of_inodes.then_some(0) })
    }

    fn mount_point(&self) -> io::Result<String> {
        let is_mounted = self.handle.reading()?.hidden.is_none();
        Ok(if is_mounted { format!("/{:x}", self.handle.drive.seed) } else { "/".into() })
    }

    fn file_system(&self) -> io::Result<u64> {
        Ok(if self.handle.reading()?.hidden.is_none() { self.handle.drive.seed } else { 0 })
    }

    fn mount_id(&self) -> io::Result<u64> {
        Ok(self.handle.reading()?.remounts)
    }

    fn holes_free_space(&self) -> io::Result<bool> {
        Ok(!self.handle.reading()?.holes_are_useless)
    }

    fn size_of(&self, name: &str) -> io::Result<u64> {
        Ok(self.handle.reading()?.folder(&self.path).find(name)?.lock().cached.len)
    }

    fn read_uncached(&self, name: &str, range: std::ops::Range<u64>) -> io::Result<bytes::Bytes> {
        let (mut buffer, offset) = (vec![0; (range.end - range.start) as usize], range.start);
        let inode = self.handle.opening()?.folder(&self.path).find(name)?;
        self.handle.reading()?.begin_read(name)?;
        self.handle.reading()?.arm.read(Arc::as_ptr(&inode).addr(), offset, buffer.len());
        let medium = &inode.lock().durable;
        if medium.len.saturating_sub(offset) < buffer.len() as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        medium.read(&mut buffer, offset);
        Ok(buffer.into())
    }
}

struct OpenFile {
    handle: Handle,
    inode: Arc<Mutex<Inode>>,
    path: String,
}

impl OpenFile {
    fn edit(&self, edit: Edit) -> io::Result<()> {
        let state = self.handle.changing()?;
        if let (Edit::Write { offset, bytes }, Some(capacity_bytes)) = (&edit, state.capacity_bytes) {
            let growth_bytes = self.inode.lock().cached.growth_bytes(*offset, bytes.len());
            if growth_bytes > capacity_bytes.saturating_sub(state.used_bytes()) {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        self.inode.lock().edit(edit);
        Ok(())
    }
}

impl File for OpenFile {
    fn prefetch(&self, _: std::ops::Range<u64>) {
        let hang = self.handle.drive.state.lock().hung_read.clone();
        hang.inspect(|hang| hang.catch());
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.size()?.saturating_sub(offset) < buffer.len() as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut state = self.handle.reading()?;
        state.begin_read(&self.path)?;
        state.arm.read(Arc::as_ptr(&self.inode).addr(), offset, buffer.len());
        drop(state);
        self.inode.lock().cached.read(buffer, offset);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if bytes.is_empty() { Ok(()) } else { self.edit(Edit::Write { offset, bytes: bytes.to_vec() }) }
    }

    fn size(&self) -> io::Result<u64> {
        let _state = self.handle.reading()?;
        Ok(self.inode.lock().cached.len)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let _state = self.handle.reading()?;
        Ok(self.inode.lock().cached.used_bytes())
    }

    fn is_named(&self) -> io::Result<bool> {
        let (folder, name) = split(&self.path);
        Ok(self
            .handle
            .reading()?
            .folder(folder)
            .find(name)
            .is_ok_and(|named| Arc::ptr_eq(&named, &self.inode)))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.edit(Edit::Resize(size))
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        self.edit(Edit::Punch(offset..offset + len))
    }

    fn sync(&self) -> io::Result<()> {
        if self.handle.reading()?.is_read_only {
            self.inode.lock().fail_sync();
        }
        let mut state = self.handle.changing()?;
        if state.failing_syncs > 0 {
            state.failing_syncs -= 1;
            self.inode.lock().fail_sync();
            let kind = if state.syncs_lack_space { io::ErrorKind::StorageFull } else { io::ErrorKind::Other };
            return Err(io::Error::new(kind, "the disk failed to sync"));
        }
        state.arm.charge(self.inode.lock().sync());
        Ok(())
    }
}
