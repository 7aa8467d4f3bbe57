//! Passes over real folders, into a store in memory.

mod changes;
mod databases;
mod displacing;
mod following;
mod guarding;
mod images;
mod linking;
mod live_mounts;
mod mapping;
mod misleading;
mod mounting;
mod moving;
mod nights;
mod outlines;
mod own_keys;
mod patching;
mod pinned;
mod privacy;
mod reading;
mod rechecking;
mod renaming;
mod resuming;
pub mod rig;
mod rounds;
mod selecting;
mod settling;
mod shapes;
mod share;
mod spot_checks;
mod stopping;
mod subvolumes;
mod trusting;
mod two_reads;
mod unchanged;
mod volumes;

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    io::Read,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_changes::Sources;
use cairn_client::{Offer, passes::Parent};
use cairn_content::{
    cut::{
        Days,
        signatures::{self, Signatures},
    },
    report::{Counters, Flaw, LeftOut, Observer, Shortage},
    resume::Progress,
    stages::{self, Setup},
    store::{
        Destination,
        cache::{self, FileCache},
    },
    thin_images,
};
use cairn_core::{ChunkId, Error, ErrorKind, ObjectId, Result, SourceId, ensure};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
    series::FlawedFile,
    tree::{Content, DirectoryNode, Entry, Kind, Region},
};
use cairn_series::Survey;
use cairn_source::{
    mounts::Mounts,
    trust::{SettleTime, Trust},
    unchanged::Lists,
};
use cairn_walk::Guidance;
use parking_lot::Mutex;
use tempfile::TempDir;

use self::rig::{change_by, next_tick};
use super::{tidying::Tidying, *};

const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));
/// Which makes a section 512 KiB.
const CHUNK_BYTES: u32 = 1024;

type Hook = Box<dyn FnMut() + Send>;
type Prelude = Box<dyn FnOnce(&stages::Stages) + Send>;

#[derive(Default)]
struct Store {
    chunks: Mutex<HashMap<ChunkId, Chunk>>,
    offered: AtomicU64,
    data_bytes: AtomicU64,
    offered_data: AtomicU64,
    fetches: AtomicU64,
    /// The first byte of each data chunk, batch by batch.
    batches: Mutex<Vec<Vec<u8>>>,
    refusal: Option<Error>,
    /// It is full once it has been offered this many chunks.
    room: Option<u64>,
    /// The one pack that holds everything.
    pack: u64,
    progress: Option<Arc<Progress>>,
    /// Runs before each batch is taken.
    on_store: Mutex<Option<Hook>>,
}

impl Destination for Store {
    fn store(&self, offers: Vec<Offer>) -> Result<()> {
        self.on_store.lock().iter_mut().for_each(|hook| hook());
        self.refusal.clone().map_or(Ok(()), Err)?;
        ensure!(self.room.is_none_or(|room| self.offered.load(Relaxed) < room), Full, "no room");
        let copies = Vec::from_iter(offers.iter().map(|offer| (offer.chunk.id(), ObjectId(self.pack))));
        self.progress.iter().for_each(|progress| progress.add_receipts(&copies));
        self.offered.fetch_add(offers.len() as u64, Relaxed);
        let data = offers.iter().filter(|offer| offer.chunk.reference.kind == ChunkKind::Data);
        self.batches.lock().push(data.clone().map(|offer| offer.chunk.content[0]).collect());
        self.offered_data.fetch_add(data.count() as u64, Relaxed);
        let data = offers.iter().filter(|offer| offer.chunk.children.is_empty());
        self.data_bytes.fetch_add(data.map(|offer| offer.chunk.content.len() as u64).sum(), Relaxed);
        self.chunks.lock().extend(offers.into_iter().map(|offer| (offer.chunk.id(), offer.chunk)));
        Ok(())
    }

    fn holds(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>> {
        Ok(chunks.iter().map(|chunk| self.chunks.lock().contains_key(&chunk.id)).collect())
    }

    fn locate(&self, chunks: &[ChunkRef]) -> Result<Vec<Option<ObjectId>>> {
        Ok(self.holds(chunks)?.into_iter().map(|is_held| is_held.then_some(ObjectId(self.pack))).collect())
    }

    fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk> {
        self.fetches.fetch_add(1, Relaxed);
        references.iter().filter_map(|reference| self.chunks.lock().get(&reference.id).cloned()).collect()
    }
}

#[derive(Default)]
struct Record {
    counters: Counters,
    flaws: Mutex<Vec<String>>,
    flawed: Mutex<Vec<FlawedFile>>,
    left_out: Mutex<Vec<String>>,
    read: Mutex<Vec<String>>,
    shortage: Mutex<Option<Shortage>>,
    /// Runs after a file's `stat`, and before its first read.
    on_open: Mutex<Option<Hook>>,
    last_opened: Arc<Mutex<String>>,
}

fn file_name(path: &Path) -> String {
    path.file_name().unwrap().to_string_lossy().into()
}

impl Observer for Record {
    fn counters(&self) -> &Counters {
        &self.counters
    }

    fn flaw(&self, path: &Path, flaw: &Flaw) {
        self.flaws.lock().push(format!("{}: {flaw}", file_name(path)));
        self.flawed
            .lock()
            .push(FlawedFile { path: path.as_os_str().as_bytes().into(), problem: flaw.to_string() });
    }

    fn first_flaws(&self) -> Vec<FlawedFile> {
        self.flawed.lock().clone()
    }

    fn left_out(&self, path: &Path, _: LeftOut) {
        self.left_out.lock().push(file_name(path));
    }

    fn short_of_cache(&self, shortage: &Shortage) {
        *self.shortage.lock() = Some(*shortage);
    }

    fn reading(&self, path: &dyn Fn() -> PathBuf) {
        self.read.lock().push(file_name(&path()));
        *self.last_opened.lock() = file_name(&path());
        self.on_open.lock().iter_mut().for_each(|hook| hook());
    }
}

/// What one pass did.
struct Outcome {
    /// Sorted file names.
    read: Vec<String>,
    flaws: Vec<String>,
    left_out: Vec<String>,
    offered: u64,
    fetches: u64,
    shortage: Option<Shortage>,
    /// The files and bytes that the snapshot's record would claim.
    totals: (u64, u64),
    bytes_read: u64,
    bytes_checked: u64,
    made_inventory: bool,
    visited: u64,
    leaves_read: u64,
    rounds: u64,
    sweeps: u64,
    /// For each volume, where its changes came from.
    sources: Vec<String>,
}

pub struct Host {
    source: TempDir,
    cache: TempDir,
    store: Store,
    parent: Option<Parent>,
    on_open: Option<Hook>,
    /// Tells that hook the name of its file.
    last_opened: Arc<Mutex<String>>,
    /// For the next pass, if its hook must act at a certain place in the walk.
    walks_in_order: bool,
    /// Runs when the next pass is set up, before it reads anything.
    on_start: Option<Prelude>,
    /// For the next pass, in place of what the last one recorded.
    trust: Option<Trust>,
    /// Zero, so that a file which was just made gets a stamp.
    settle_time: SettleTime,
    uptime: Vec<u8>,
    /// Where the service that records writes would listen.
    socket: PathBuf,
    always_scouts: bool,
    /// Whether mounts that go are judged, as in a first backup.
    surveys: bool,
    chunk_bytes: u32,
    read_bytes_per_second: Option<u64>,
    base_cache_bytes: u64,
    /// They name the logs of signatures.
    series: SourceId,
    parent_series: Option<SourceId>,
    days: Days,
    /// Without them, every file is looked at.
    sources: Option<Sources>,
    /// Without them, a volume is scanned only from its top.
    parent_files: Option<u64>,
    backups: u64,
    parent_backup: u64,
}

impl Host {
    fn new() -> Self {
        cairn_content::limit::make_all_small();
        let [source, cache] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let sources = Some(Sources::new(&cache.path().join("changes"), Duration::ZERO).asking(Path::new("")));
        Self {
            source,
            cache,
            store: Store::default(),
            parent: None,
            on_open: None,
            last_opened: Arc::default(),
            walks_in_order: false,
            on_start: None,
            trust: None,
            settle_time: SettleTime(Duration::ZERO),
            uptime: Vec::new(),
            socket: PathBuf::new(),
            always_scouts: false,
            surveys: false,
            chunk_bytes: CHUNK_BYTES,
            read_bytes_per_second: None,
            base_cache_bytes: 1 << 30,
            series: SourceId(1),
            parent_series: None,
            days: Days::default(),
            sources,
            parent_files: None,
            backups: 0,
            parent_backup: 0,
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.source.path().join(name)
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
    }

    fn on_store(&self, hook: impl FnMut() + Send + 'static) {
        *self.store.on_store.lock() = Some(Box::new(hook));
    }

    fn back_up(&mut self) -> Outcome {
        self.back_up_only(&[""], Filter::default())
    }

    fn back_up_only(&mut self, names: &[&str], filter: Filter) -> Outcome {
        let paths: Vec<_> = names.iter().map(|name| self.path(name)).collect();
        self.try_back_up(&Source::files(&paths, filter).unwrap()).unwrap()
    }

    fn try_back_up(&mut self, source: &Source) -> Result<Outcome> {
        if self.on_open.is_some() || self.store.on_store.lock().is_some() {
            // A folder that was made within the clock's tick seems to have changed during the pass, and brings on a recheck.
            next_tick();
        }
        let record = Record {
            on_open: Mutex::new(self.on_open.take()),
            last_opened: self.last_opened.clone(),
            ..Record::default()
        };
        self.backups += 1;
        if let Some(files) = source.as_files() {
            let (backup, parent_backup) = (self.backups, self.parent_backup);
            let guidance = |sources| Guidance {
                sources,
                backup,
                parent_backup,
                parent_files: self.parent_files,
                is_dry_run: false,
            };
            *files.guidance.lock() = self.sources.clone().map(guidance);
        }
        let cache = FileCache::of(self.cache.path(), SourceId(1)).ok();
        let options = signatures::Options {
            cache_folder: self.cache.path(),
            source: self.series,
            parent_source: self.parent_series.replace(self.series),
            limit_bytes: Some(self.base_cache_bytes),
            chunk_bytes: self.chunk_bytes,
            is_read_only: false,
        };
        let signatures = Signatures::open(&KEYS, options).ok();
        let mut setup = Setup::new(KEYS, self.chunk_bytes, &record);
        setup.always_scouts = self.always_scouts;
        setup.walks_in_order = std::mem::take(&mut self.walks_in_order);
        setup.limits.bytes_per_second = self.read_bytes_per_second;
        (setup.signatures, setup.days) = (signatures.as_ref(), self.days);
        (setup.destination, setup.parent, setup.cache) =
            (Some(&self.store as _), self.parent, cache.as_ref());
        let trust = self.trust.take().unwrap_or_else(|| Trust::new(Vec::new(), &self.uptime));
        setup.trust = trust.settling_for(self.settle_time);
        setup.progress = self.store.progress.as_deref();
        setup.lists = Some(Lists::new(self.cache.path(), self.socket.clone(), SourceId(1), false));
        let (root, made_inventory) = setup.run(|stages| {
            self.on_start.take().into_iter().for_each(|hook| hook(stages));
            let survey = self.surveys.then(|| Survey::new(&source.paths(), source.layout(), None));
            let root = source.read(stages, Some(self.cache.path()), 8, &mut survey.unwrap_or_default());
            root.map(|root| (root, stages.inventory.is_made()))
        })?;
        self.uptime = setup.trust.record().encode();
        drop(setup);
        assert!(source.end_following(true).is_empty());
        cache.into_iter().for_each(|cache| Tidying::of(cache, root, self.days.is_cleaning_due()).run());
        self.parent_backup = self.backups;
        self.parent = Some(Parent { root, is_whole: true });
        let mut read = record.read.into_inner();
        read.sort();
        let [offered, fetches] =
            [&self.store.offered, &self.store.fetches].map(|count| count.swap(0, Relaxed));
        let totals = (record.counters.files.load(Relaxed), record.counters.bytes.load(Relaxed));
        Ok(Outcome {
            totals,
            made_inventory,
            visited: record.counters.names_visited.load(Relaxed),
            leaves_read: record.counters.leaves_read.load(Relaxed),
            rounds: record.counters.rounds.load(Relaxed),
            sweeps: record.counters.sweeps.load(Relaxed),
            sources: source.volume_reports().into_iter().map(|volume| volume.source).collect(),
            bytes_read: record.counters.bytes_read.load(Relaxed),
            bytes_checked: record.counters.bytes_checked.load(Relaxed),
            read,
            flaws: record.flaws.into_inner(),
            left_out: record.left_out.into_inner(),
            offered,
            fetches,
            shortage: record.shortage.into_inner(),
        })
    }

    fn chunk(&self, reference: ChunkRef) -> Chunk {
        self.store.chunks.lock()[&reference.id].clone()
    }

    fn list(&self, node: ChunkRef) -> Vec<Entry> {
        match DirectoryNode::decode(&self.chunk(node)).unwrap() {
            DirectoryNode::Entries(entries) => entries,
            DirectoryNode::Amended(leaf) => leaf.apply(&self.chunk(leaf.base())).unwrap(),
            DirectoryNode::Branches(branches) => {
                branches.iter().flat_map(|branch| self.list(branch.node)).collect()
            }
        }
    }

    /// In the newest snapshot.
    fn entry(&self, path: &Path) -> Entry {
        let root = self.parent.unwrap().root;
        let child = |above: Option<Entry>, name: &std::ffi::OsStr| {
            let entries = self.list(above.map_or(root, |above| above.chunk().unwrap()));
            Some(entries.into_iter().find(|entry| entry.name == name.as_bytes()).unwrap())
        };
        path.iter().skip(1).fold(None, child).unwrap()
    }

    fn extents(&self, extent: impl Into<Region>) -> Vec<Region> {
        let extent = extent.into();
        let Some(node) = extent.node() else { return vec![extent] };
        extent.parts(&self.chunk(node)).unwrap().into_iter().flat_map(|part| self.extents(part)).collect()
    }

    fn content(&self, entry: &Entry) -> Vec<u8> {
        let bytes = |part: Region| match part.chunk {
            Some(_) => {
                part.bytes(&KEYS, &mut part.chunks().map(|chunk| Ok(self.chunk(chunk)))).unwrap().into()
            }
            None => vec![0; part.len as usize],
        };
        match &entry.kind {
            Kind::File(Content::Inline(bytes)) | Kind::Symlink(bytes) => bytes.clone(),
            Kind::File(Content::Extent(extent)) => {
                self.extents(*extent).into_iter().flat_map(bytes).collect()
            }
            Kind::Directory(_) | Kind::Special(_) => Vec::new(),
        }
    }

    /// All that the newest snapshot holds of the source, by relative path.
    fn saved(&self) -> BTreeMap<PathBuf, Entry> {
        let mut saved = BTreeMap::new();
        let mut ahead = vec![(PathBuf::new(), self.entry(self.source.path()).kind)];
        while let Some((path, kind)) = ahead.pop() {
            let Kind::Directory(node) = kind else { continue };
            for entry in self.list(node) {
                let path = path.join(std::ffi::OsStr::from_bytes(&entry.name));
                ahead.push((path.clone(), entry.kind.clone()));
                saved.insert(path, entry);
            }
        }
        saved
    }

    fn saved_names(&self) -> Vec<String> {
        self.saved().keys().map(|path| path.to_string_lossy().into()).collect()
    }

    /// Checks the newest snapshot against the source as it is now.
    fn assert_saved(&self) {
        let mut saved = self.saved();
        let mut ahead = vec![PathBuf::new()];
        while let Some(folder) = ahead.pop() {
            for found in fs::read_dir(self.source.path().join(&folder)).unwrap().map(Result::unwrap) {
                let (path, metadata) = (folder.join(found.file_name()), found.metadata().unwrap());
                let entry = saved.remove(&path).unwrap_or_else(|| panic!("{path:?} is missing"));
                assert_eq!(
                    (
                        entry.permissions.into(),
                        entry.uid,
                        entry.mtime.seconds,
                        entry.mtime.nanoseconds.into()
                    ),
                    (metadata.mode() & 0o7777, metadata.uid(), metadata.mtime(), metadata.mtime_nsec())
                );
                assert!(
                    !metadata.is_file() || self.content(&entry) == fs::read(found.path()).unwrap(),
                    "{path:?}"
                );
                ahead.extend(metadata.is_dir().then_some(path));
            }
        }
        assert_eq!(saved.keys().next(), None);
    }
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}
