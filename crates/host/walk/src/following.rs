//! Follows the changes of each volume that a walk meets, and makes a [`Guide`] of them for each look.
//!
//! The first look is guided by what has changed since the parent began. Each later sweep is guided by what has changed since
//! this pass met the volume, and each round by what has changed since the last. Without an answer, the look visits everything there.

use std::{
    collections::BTreeMap,
    fmt, io,
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cairn_changes::{Ask, Changes, Follower, Inodes, Round, Source, Sources, Token, Why};
use cairn_content::{
    folder::{Folder, PathHash, PathKey},
    stages::Stages,
    totals::Differences,
};
use cairn_core::{Error, Result, envelope, error};
use cairn_env::limits::spare_memory_bytes;
use cairn_format::{chunk::ChunkRef, tree::Time};
use cairn_source::{inspect::Status, trust::FileSystem};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::{
    guide::{Common, Guide},
    index::{Index, Namesake, Namesakes, SharedNodes, Tops, Ways, is_too_many},
    moment::Moment,
    pool::Limits,
    rounds::Agenda,
    scope::Scope,
};

/// With more names that every backup must visit, nothing is followed.
const MOST_PINNED: usize = 250_000;

/// What a pass needs to follow changes.
#[derive(Clone)]
pub struct Guidance {
    pub sources: Sources,
    /// These tell this backup and its parent's from all others of their series.
    pub backup: u64,
    pub parent_backup: u64,
    pub parent_files: Option<u64>,
    pub is_dry_run: bool,
}

/// What a backup notes for the next. It counts for that backup's snapshot alone.
#[derive(Clone, Serialize, Deserialize)]
pub struct Memo {
    settings: u64,
    pinned: Vec<PathKey>,
    /// For each top, the number of its token.
    tops: BTreeMap<PathKey, usize>,
    tokens: Vec<Token>,
    ended_seconds: i64,
}

/// How a backup found the changes of one volume.
#[derive(Clone, Debug, Serialize)]
pub struct VolumeReport {
    /// The first folder of it that the backup met.
    pub path: String,
    /// `journal`, `scan` or `search`, or else `walk`.
    pub source: String,
    pub changed_inodes: Option<u64>,
    /// Why no faster source was used.
    pub reasons: Vec<String>,
}

/// For example: `/home: scan, 25 changed inodes (no journal: the kernel's trace has lost events)`.
impl fmt::Display for VolumeReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}: {}", cairn_core::escape(&self.path), self.source)?;
        if let Some(count) = self.changed_inodes {
            write!(out, ", {count} changed inode{}", if count == 1 { "" } else { "s" })?;
        }
        if self.reasons.is_empty() { Ok(()) } else { write!(out, " ({})", self.reasons.join("; ")) }
    }
}

struct Volume {
    /// `None` if no source can answer for it.
    follower: Option<Follower>,
    /// The number of the parent's token that it began with.
    token: Option<usize>,
    guide: Option<Arc<Guide>>,
    /// `None` once a later look has had no answer.
    changed_meanwhile: Option<Inodes>,
    /// What the last round was told of.
    changed_lately: Inodes,
    has_subvolumes: bool,
    report: VolumeReport,
}

pub struct Following<'a> {
    stages: &'a Stages<'a>,
    scope: &'a Scope<'a>,
    threads: Limits,
    /// `None` without a cache.
    index: Option<RwLock<Index>>,
    has_tried_parent: AtomicBool,
    namesakes: Mutex<Namesakes>,
    memo: Result<Memo, &'static str>,
    common: OnceLock<Result<Arc<Common>, &'static str>>,
    /// For the next later look, if that can be guided.
    next_common: Option<Arc<Common>>,
    first_round: Mutex<Round>,
    /// By their devices.
    volumes: Mutex<BTreeMap<u64, Volume>>,
    /// Each with its device, if that can be followed there.
    tops: Mutex<BTreeMap<PathKey, Option<u64>>>,
    pinned: Mutex<Ways>,
    is_first_look: bool,
    has_guided_first_look: AtomicBool,
}

impl<'a> Following<'a> {
    pub fn new(stages: &'a Stages<'a>, scope: &'a Scope<'a>, threads: Limits) -> Self {
        let parent_backup = scope.guidance.map_or(0, |guidance| guidance.parent_backup);
        let parent = stages.parent.parent.map(|parent| (parent.root, parent_backup));
        let opened =
            stages.parent.cache.map(|cache| Index::open(cache, stages.reader.stripe_bytes(), parent));
        let (index, memo) = opened.unzip();
        let memo = match memo.flatten() {
            _ if parent.is_none() => Err("there is no earlier backup to build on"),
            _ if !stages.parent.trusts_parent() => Err("the last backup may have lost data"),
            _ if !stages.trust.has_parents_privileges() => {
                Err("the last backup had other privileges or settings")
            }
            _ if stages.reader.thin_images.may_lack_some() => Err("not all disk images' headers are known"),
            _ if stages.reader.parent_may_have_credentials() => {
                Err("the last backup may have saved credentials")
            }
            None => Err("the cache has no notes of the last backup"),
            Some(memo) if Some(memo.settings) != scope.settings => {
                Err("the paths, options or program have changed")
            }
            Some(memo) => Ok(memo),
        };
        let following = Self {
            stages,
            scope,
            threads,
            has_tried_parent: index.as_ref().is_none_or(|index| index.tree.is_some()).into(),
            index: index.map(RwLock::new),
            namesakes: Mutex::default(),
            memo,
            common: OnceLock::new(),
            next_common: None,
            first_round: Mutex::default(),
            volumes: Mutex::default(),
            tops: Mutex::default(),
            pinned: Mutex::default(),
            is_first_look: true,
            has_guided_first_look: false.into(),
        };
        let images = stages.reader.thin_images.paths();
        scope.mount_points.iter().chain(&images).for_each(|path| following.pin(path));
        following
    }

    /// Has the later looks and the next backup visit this name.
    pub fn pin(&self, path: &Path) {
        let mut pinned = self.pinned.lock();
        if pinned.len() <= MOST_PINNED {
            pinned.extend(PathHash::along(path).map(PathHash::key));
        }
    }

    /// Has them visit every name.
    pub fn pin_all(&self) {
        let mut pinned = self.pinned.lock();
        if pinned.len() <= MOST_PINNED {
            pinned.extend(0..=MOST_PINNED as u64);
        }
    }

    /// Call this before the first name of a volume is listed.
    pub fn meet(&self, folder: BorrowedFd, key: PathKey, path: impl FnOnce() -> PathBuf) {
        let Some(guidance) = self.scope.guidance.filter(|_| self.index.is_some()) else { return };
        let Ok(Status { device, .. }) = Status::of(folder) else { return };
        if self.volumes.lock().contains_key(&device) {
            return;
        }
        // A server may never answer, so it isn't asked under the lock.
        let file_system = FileSystem::of(folder);
        let is_local = matches!(file_system, FileSystem::Local(_));
        let has_subvolumes = matches!(file_system, FileSystem::Local("btrfs"));
        let mut volumes = self.volumes.lock();
        if volumes.contains_key(&device) {
            return;
        }
        let path = cairn_core::exact_text(path().as_os_str().as_encoded_bytes());
        let report = VolumeReport { path, source: "walk".into(), changed_inodes: None, reasons: Vec::new() };
        let mut volume = Volume {
            follower: None,
            token: None,
            guide: None,
            changed_meanwhile: None,
            changed_lately: Inodes::new(),
            has_subvolumes,
            report,
        };
        if let Err(why) = self.begin(guidance, (folder, device, is_local), key, &mut volume) {
            volume.report.reasons.push(why.to_string());
        }
        volumes.insert(device, volume);
    }

    fn begin(
        &self,
        guidance: &Guidance,
        (folder, device, is_local): (BorrowedFd, u64, bool),
        key: PathKey,
        volume: &mut Volume,
    ) -> Result<(), &'static str> {
        is_local.then_some(()).ok_or("the file system isn't ext4, XFS or Btrfs")?;
        self.scope.settings.ok_or("the files are read from another folder")?;
        let snapshot_of = match self.stages.trust.origin(device) {
            Some(origin) => {
                let before = envelope::decode(&origin.marks, "marks").or(Err("its snapshot has no marks"))?;
                Some((origin.folder.as_fd(), before))
            }
            None => None,
        };
        let memo = self.memo.as_ref().map_err(|why| *why);
        let token = memo.and_then(|memo| {
            let number = *memo.tops.get(&key).ok_or("the last backup didn't follow this volume")?;
            Ok((number, &memo.tokens[number]))
        });
        let parent = token.ok().map(|(_, token)| token);
        let (follower, changes) = guidance.sources.begin_in(
            &mut self.first_round.lock(),
            Ask { folder, snapshot_of, parent, files: guidance.parent_files },
        );
        let reasons = changes.passed_over.iter().filter(|(_, why)| *why != Why::NoParent);
        volume.report.reasons.extend(reasons.map(|(source, why)| format!("no {source}: {why}")));
        if !can_answer_later(&follower, &changes) {
            return Ok(());
        }
        (volume.follower, volume.changed_meanwhile) = (Some(follower), Some(Inodes::new()));
        volume.token = Some(token?.0);
        let Some((source, mut inodes)) = changes.found.filter(|_| self.is_first_look) else { return Ok(()) };
        let count = inodes.len();
        inodes.extend(self.stages.trust.parents_unchecked());
        let common = self.common.get_or_init(|| self.common_of_look(true)).clone()?;
        volume.guide = Some(self.guide(inodes, [], common, volume.has_subvolumes)?);
        (volume.report.source, volume.report.changed_inodes) = (source.to_string(), Some(count));
        Ok(())
    }

    fn with_index<T>(&self, ask: impl FnOnce(&Index) -> io::Result<T>) -> Result<T, &'static str> {
        let index = self.index.as_ref().ok_or("there is no cache")?;
        let answer = Some(index.read()).filter(|index| index.tree.is_some()).map(|index| ask(&index));
        match answer {
            Some(Ok(answer)) => Ok(answer),
            Some(Err(cause)) if is_too_many(&cause) => Err("too many folders need a visit"),
            _ => {
                index.write().discard();
                Err("the cache's index of names is damaged")
            }
        }
    }

    fn common_of_look(&self, visits_unstamped: bool) -> Result<Arc<Common>, &'static str> {
        let mut common = Common {
            pinned: self.pinned.lock().clone(),
            has_checks: self.is_first_look,
            ..Common::default()
        };
        (common.pinned.len() <= MOST_PINNED).then_some(()).ok_or("too many names are mounted or left out")?;
        self.with_index(|index| {
            let unstamped = index.tree.iter().filter(|_| visits_unstamped).flat_map(|tree| &tree.unstamped);
            index.add_ways_to(unstamped.copied(), &mut common.ways)?;
            if let Some(memo) = self.memo.as_ref().ok().filter(|_| self.is_first_look) {
                common.pinned.extend(&memo.pinned);
                match self.stages.parent.cache {
                    Some(cache) if !cache.is_on_spinning_disk() => cache.expect_scattered_reads(),
                    _ => index.prefetch(spare_memory_bytes() / 4),
                }
                let (moments, days) =
                    (self.stages.trust.spot_check.moments(), self.stages.cutter.days.to_search());
                index.add_ways_to_due(&moments, &days, &mut common.ways)?;
            }
            Ok(())
        })?;
        Ok(common.into())
    }

    fn guide(
        &self,
        changed: Inodes,
        further_folders: impl IntoIterator<Item = PathKey>,
        common: Arc<Common>,
        has_subvolumes: bool,
    ) -> Result<Arc<Guide>, &'static str> {
        let mut ways_to_changed = Ways::default();
        self.with_index(|index| {
            index.add_ways_to(further_folders, &mut ways_to_changed)?;
            index.add_ways_to_inodes(changed.iter(), &mut ways_to_changed)
        })?;
        Ok(Guide { changed, ways_to_changed, common, has_subvolumes }.into())
    }

    /// For a folder at which a named path or a mount begins. Returns whether the stored tree below it can be guided.
    pub fn note_top(&self, folder: &Folder, open: BorrowedFd) -> bool {
        let (key, device) = (folder.path_hash.key(), folder.status.device);
        let has_follower = self.volumes.lock().get(&device).is_some_and(|volume| volume.follower.is_some());
        let obstacle = has_follower.then(|| self.obstacle_at(open, device)).flatten();
        let mut volumes = self.volumes.lock();
        if let Some((why, Volume { report, .. })) = obstacle.zip(volumes.get_mut(&device))
            && !report.reasons.iter().any(|known| known == why)
        {
            report.reasons.push(why.into());
        }
        let volume = volumes.get(&device).filter(|_| has_follower && obstacle.is_none());
        let mut tops = self.tops.lock();
        // If two volumes have been there in turn, neither counts.
        let known = tops.entry(key).or_insert(volume.map(|_| device));
        known.take_if(|known| *known != device || volume.is_none());
        self.pin(&folder.path());
        let is_parents = |volume: &Volume| {
            let token = self.memo.as_ref().ok().and_then(|memo| memo.tops.get(&key));
            token.is_some_and(|&token| volume.token == Some(token))
                && self.stages.trust.is_parents_volume(&folder.ground())
        };
        let is_indexed =
            |index: &RwLock<Index>| index.read().tree.as_ref().is_some_and(|it| it.followed.contains(&key));
        known.is_some()
            && volume.is_some_and(|volume| !self.is_first_look || is_parents(volume))
            && self.index.as_ref().is_some_and(is_indexed)
    }

    /// Why what a top shows may change while no inode of its volume does.
    fn obstacle_at(&self, top: BorrowedFd, device: u64) -> Option<&'static str> {
        // A snapshot of Cairn's own shows no mounts. Those of its origin are stand-ins.
        let is_snapshot = self.stages.trust.origin(device).is_some();
        if self.scope.mounts.may_map_ids(top) {
            Some("a folder is walked, since its mount maps ids")
        } else if !is_snapshot && !self.scope.mounts.lists_all_below(top) {
            Some("a folder is walked, since the table of mounts doesn't cover it")
        } else {
            None
        }
    }

    /// Whether this folder was a top when its listing was stored. That may then have another volume's inodes.
    pub fn was_top(&self, key: PathKey) -> bool {
        let is_indexed = |index: &RwLock<Index>| index.read().tree.as_ref().is_none_or(|it| it.has_top(key));
        let was_met = self.tops.lock().contains_key(&key);
        was_met || self.index.as_ref().is_none_or(is_indexed)
    }

    pub fn is_followed(&self, device: u64) -> bool {
        self.volumes.lock().get(&device).is_some_and(|volume| volume.changed_meanwhile.is_some())
    }

    /// The guide for a folder whose stored listing can be guided.
    pub fn guide_of(&self, device: u64) -> Option<Arc<Guide>> {
        let guide = self.volumes.lock().get(&device)?.guide.clone()?;
        self.has_guided_first_look.fetch_or(self.is_first_look, Relaxed);
        Some(guide)
    }

    /// Whether the next sweep is expected to be guided on some volume.
    pub fn may_guide(&mut self) -> bool {
        self.volumes.get_mut().values().any(|volume| volume.changed_meanwhile.is_some())
    }

    /// From now on every look visits everything.
    pub fn give_up(&mut self) {
        self.volumes.get_mut().values_mut().for_each(|it| (it.guide, it.changed_meanwhile) = (None, None));
    }

    /// Whether all that the walk has entered lies on volumes that can tell at once what has changed.
    pub fn has_journals_for_all(&mut self) -> bool {
        let has_journal = |volume: &Volume| {
            volume.changed_meanwhile.is_some()
                && volume.follower.as_ref().is_some_and(Follower::answers_at_once)
        };
        self.may_guide()
            && self.volumes.get_mut().values().all(has_journal)
            && self.tops.get_mut().values().all(Option::is_some)
    }

    /// Asks what has changed meanwhile. Call it once a look has begun.
    pub fn ask_again(&mut self) {
        let mut round = Round::default();
        for Volume { follower, changed_meanwhile, changed_lately, .. } in self.volumes.get_mut().values_mut()
        {
            let more = |earlier: Inodes| {
                let (_, inodes) = follower.as_mut()?.again_in(&mut round).found?;
                *changed_lately |= &inodes;
                Some(earlier | inodes)
            };
            *changed_meanwhile = changed_meanwhile.take().and_then(more);
        }
    }

    /// Readies the index for a later look at the tree at `root`.
    pub fn take_in_look(&mut self, nodes: SharedNodes, root: ChunkRef, visits_unstamped: bool) {
        self.pin_all_that_was_met();
        let has_index = self.may_guide() && self.advance(nodes, root).is_ok();
        self.is_first_look = false;
        let is_followed = |index: &Index| Ok(index.tree.as_ref().is_some_and(|it| !it.followed.is_empty()));
        self.next_common = (has_index && self.with_index(is_followed) == Ok(true))
            .then(|| self.common_of_look(visits_unstamped).ok())
            .flatten();
    }

    /// Makes the guides for a later look at the tree at `root`, which also visits the names of the `further` inodes.
    /// Returns `false` if some volume has none, though the looks so far may have passed over its folders.
    pub fn guide_again(&mut self, nodes: SharedNodes, root: ChunkRef, further: &Inodes) -> bool {
        self.take_in_look(nodes, root, true);
        self.set_guides(|meanwhile, _| (meanwhile | further, Vec::new()))
    }

    /// The same for a round that has begun, after [`Self::take_in_look`].
    pub fn guide_round(&mut self, Agenda { unsure, repeats_last, unstamped }: Agenda) -> bool {
        if !repeats_last {
            self.volumes.get_mut().values_mut().for_each(|volume| volume.changed_lately.clear());
        }
        self.ask_again();
        self.set_guides(|_, lately| {
            let changed = lately | unsure;
            let folders =
                unstamped.iter().filter(|(inode, _)| changed.contains(*inode)).map(|(_, folder)| *folder);
            let folders = folders.collect();
            (changed, folders)
        })
    }

    /// `to_visit` gets what has changed during the pass, and lately. It gives the inodes, and further folders.
    fn set_guides(&mut self, to_visit: impl Fn(&Inodes, &Inodes) -> (Inodes, Vec<PathKey>)) -> bool {
        let (common, mut volumes, mut has_all) =
            (self.next_common.take(), std::mem::take(self.volumes.get_mut()), true);
        for volume in volumes.values_mut() {
            let guide = |meanwhile: &Inodes| {
                let (changed, folders) = to_visit(meanwhile, &volume.changed_lately);
                self.guide(changed, folders, common.clone()?, volume.has_subvolumes).ok()
            };
            let guide = volume.changed_meanwhile.as_ref().and_then(guide);
            let last = std::mem::replace(&mut volume.guide, guide);
            has_all &= last.is_none() || volume.guide.is_some();
            volume.changed_meanwhile.take_if(|_| volume.guide.is_none());
        }
        *self.volumes.get_mut() = volumes;
        has_all
    }

    fn pin_all_that_was_met(&self) {
        let flawed = self.stages.report.flawed_paths();
        match self.scope.met.special_paths().filter(|_| flawed.digest_if_cut.is_none()) {
            Some(special) => special.iter().chain(&flawed.paths).for_each(|path| self.pin(path)),
            None => self.pin_all(),
        }
    }

    pub fn tops(&self) -> Tops {
        self.tops.lock().iter().map(|(&top, device)| (top, device.is_some())).collect()
    }

    fn advance(&mut self, nodes: SharedNodes, root: ChunkRef) -> io::Result<()> {
        let tops = self.tops();
        let mut index = self.index.as_ref().ok_or(io::ErrorKind::NotFound)?.write();
        // The walk keeps only the new listings at hand, and not the nodes of files.
        self.stages.parent.reload_cache();
        let has_tree = index.tree.is_some();
        let advanced = index.advance(nodes, root, &tops, self.threads);
        // The old tree may be the one that can't be read.
        advanced.or_else(|cause| match has_tree {
            true => index.advance(nodes, root, &tops, self.threads),
            false => Err(cause),
        })
    }

    /// Brings the index to the finished tree. The counters then have that tree's totals.
    pub fn take_in(&mut self, nodes: SharedNodes, root: ChunkRef) -> Result<Differences> {
        let advanced = self.advance(nodes, root);
        if *self.has_guided_first_look.get_mut() {
            let totals = self.with_index(|index| Ok(index.tree.as_ref().map(|tree| tree.totals())));
            let totals = advanced.ok().and(totals.ok().flatten()).ok_or_else(|| self.start_over())?;
            let counters = self.stages.report.observer.counters();
            counters.files.store(totals.files, Relaxed);
            counters.bytes.store(totals.bytes, Relaxed);
        }
        Ok(self
            .index
            .as_mut()
            .map(|index| std::mem::take(&mut index.get_mut().differences))
            .unwrap_or_default())
    }

    /// The folders of the finished tree, below the followed tops, that may hold a name of these inodes.
    pub fn ways_to(&self, inodes: impl Iterator<Item = u64>) -> Option<Ways> {
        let mut ways = self.pinned.lock().clone();
        let find = |index: &Index| {
            let Some(tree) = index.tree.as_ref().filter(|tree| !tree.followed.is_empty()) else {
                return Ok(false);
            };
            index.add_ways_to(tree.unstamped.iter().copied(), &mut ways)?;
            index.add_ways_to_inodes(inodes, &mut ways).map(|()| true)
        };
        (self.pinned.lock().len() <= MOST_PINNED && self.with_index(find).ok()?).then_some(ways)
    }

    /// The error that has the pass made again, without a guide for its first look.
    pub fn start_over(&self) -> Error {
        self.index.iter().for_each(|index| index.write().discard());
        error!(Stale, "a saved listing can't be read, so every file must be looked at")
    }

    /// Saves the index with this backup's memo. Returns each volume's report, and its follower.
    pub fn finish(self) -> Vec<(VolumeReport, Option<Follower>)> {
        self.pin_all_that_was_met();
        let Self { scope, index, volumes, tops, pinned, .. } = self;
        let (volumes, pinned) = (volumes.into_inner(), Vec::from_iter(pinned.into_inner()));
        let followers =
            volumes.iter().filter_map(|(device, volume)| Some((*device, volume.follower.as_ref()?)));
        let (devices, tokens): (Vec<_>, Vec<_>) = followers.map(|(device, it)| (device, it.token())).unzip();
        let number =
            |(top, device): (PathKey, Option<u64>)| Some((top, devices.binary_search(&device?).ok()?));
        let (tops, ended_seconds) =
            (tops.into_inner().into_iter().filter_map(number).collect(), Moment::now().time().seconds);
        let settings = scope.settings.filter(|_| pinned.len() <= MOST_PINNED);
        let memo = settings.map(|settings| Memo { settings, pinned, tops, tokens, ended_seconds });
        if let Some(index) = index.filter(|_| scope.guidance.is_none_or(|guidance| !guidance.is_dry_run))
            && let Err(error) = index.into_inner().save(scope.guidance.map_or(0, |it| it.backup), memo)
        {
            tracing::debug!(%error, "the index of names wasn't saved");
        }
        volumes.into_values().map(|volume| (volume.report, volume.follower)).collect()
    }

    /// The parent's entries that had this inode number, on any file system. `born` is asked only if there may be any.
    pub fn namesakes(
        &self,
        inode: u64,
        born: impl FnOnce() -> Option<Time>,
    ) -> (Vec<Namesake>, Option<Time>) {
        let (Some(index), Some(parent)) = (&self.index, self.stages.parent.parent) else {
            return Default::default();
        };
        let nodes = |node| self.stages.parent.old_node(node);
        if !self.has_tried_parent.load(Relaxed) {
            let mut index = index.write();
            if !self.has_tried_parent.load(Relaxed) {
                index.advance(&nodes, parent.root, &Tops::default(), self.threads).ok();
                self.has_tried_parent.store(true, Relaxed);
            }
        }
        let index = index.read();
        let candidates = index.candidates(inode);
        let born = (!candidates.is_empty()).then(born).flatten();
        // The number of a removed inode is soon used again.
        if self.memo.as_ref().ok().zip(born).is_some_and(|(memo, born)| born.seconds > memo.ended_seconds) {
            return Default::default();
        }
        let find = |folder| self.namesakes.lock().find(&index, self.stages.parent, folder, inode);
        (candidates.into_iter().filter_map(find).collect(), born)
    }
}

/// Whether the volume has a source at all, whatever that can say of the parent.
fn can_answer_later(follower: &Follower, changes: &Changes) -> bool {
    let is_lasting = |(source, why): &(Source, Why)| {
        *source != Source::Journal
            && matches!(why, Why::OtherFileSystem | Why::TooFewFiles | Why::Feature(_) | Why::Failed(_))
    };
    follower.is_quick() || !changes.passed_over.iter().any(is_lasting)
}
