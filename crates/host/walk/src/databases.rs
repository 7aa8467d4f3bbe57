//! Saves an SQLite database and its logs as they were at one instant. Each file may hold still while it is read, and the two
//! together still be corrupt, if a checkpoint falls between their turns.
//!
//! The looks only note the databases that may have changed during the pass. One more look then leads to their folders,
//! and reads each database with its logs until the main file has held still throughout. No lock is taken.
//! See `journal/saving-sqlite.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    io,
    os::{fd::AsFd, unix::ffi::OsStrExt},
    path::PathBuf,
    sync::Arc,
    thread,
    time::Duration,
};

use cairn_content::{
    folder::{Folder, PathHash},
    report::{Flaw, Report},
    totals::Finder,
};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Entry, Kind},
};
use cairn_source::{
    inspect::{self, Status},
    sqlite::{self, SHARED_MEMORY, SUFFIXES},
    trust::Clock,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{CWD, OFlags};

use super::{
    Walked,
    found::Found,
    names::{Hint, Page},
    old::OldListing,
    sight::{Seen, Sight, Site},
    worker::Worker,
};

/// The pauses between them add up to a third of a second.
const MOST_ATTEMPTS: u64 = 25;
/// A large database gets two attempts, and more only while those have read less than this.
const MOST_BYTES: u64 = 64 << 20;

/// The entries of a database's parts that hold data.
type Parts = [Option<Entry>; SHARED_MEMORY];

/// The databases that this pass may have saved apart from their logs.
#[derive(Default)]
pub struct Databases {
    /// Whether this look is the one that settles them.
    pub are_due: bool,
    folders: Mutex<FxHashMap<PathHash, Noted>>,
    /// What that look saves in place of the last one's entries.
    replacements: Mutex<FxHashMap<PathHash, Option<Entry>>>,
}

struct Noted {
    path: PathBuf,
    databases: BTreeMap<Vec<u8>, Database>,
}

#[derive(Clone, Copy, Default)]
struct Database {
    /// The parts that changed while they were read, which hasn't been reported yet.
    torn: [bool; SUFFIXES.len()],
    outcome: Outcome,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Outcome {
    #[default]
    Apart,
    Together,
    /// It is no database, or isn't saved as one. Each file is judged by itself.
    Plain,
}

impl Databases {
    fn note(&self, folder: &Folder, database: &[u8], torn_part: Option<usize>) {
        let mut folders = self.folders.lock();
        let new = || Noted { path: folder.path(), databases: BTreeMap::new() };
        let noted = folders.entry(folder.path_hash).or_insert_with(new).databases.entry(database.into());
        let torn = &mut noted.or_default().torn;
        torn_part.into_iter().for_each(|part| torn[part] = true);
    }

    /// A log goes once its content is in the main file, which may have been read before that.
    pub fn note_gone(&self, folder: &Folder, name: &[u8]) {
        if let (database, 1..SHARED_MEMORY) = sqlite::split(name) {
            self.note(folder, database, None);
        }
    }

    pub fn folders(&self) -> Vec<PathBuf> {
        self.folders.lock().values().map(|noted| noted.path.clone()).collect()
    }

    fn in_folder(&self, folder: &Folder) -> BTreeMap<Vec<u8>, Database> {
        self.folders.lock().get(&folder.path_hash).map(|noted| noted.databases.clone()).unwrap_or_default()
    }

    /// The names that this look must deal with in the folder, whether or not the last one saved them.
    pub fn names_in(&self, folder: &Folder) -> Option<Page> {
        let databases = self.are_due.then(|| self.in_folder(folder)).filter(|it| !it.is_empty())?;
        Some(Page::of(names_of_parts(&databases).iter().map(Vec::as_slice)))
    }

    pub fn take_replacement(&self, folder: &Folder, name: &[u8]) -> Option<Option<Entry>> {
        self.are_due.then(|| self.replacements.lock().remove(&folder.path_hash.of(name)))?
    }

    /// Names each database of the finished tree that wasn't settled. `has_looked` says that the tree is that of their look.
    pub fn report(self, walked: &Walked, has_looked: bool, report: &Report) {
        let mut all = BTreeMap::new();
        for Noted { path, databases } in self.folders.into_inner().into_values() {
            all.extend(databases.into_iter().map(|(name, it)| (path.join(OsStr::from_bytes(&name)), it)));
        }
        let (mut tree, mut flawed) = (Finder::new(walked.root), BTreeSet::new());
        for (path, Database { torn, outcome }) in all {
            let outcome = if has_looked { outcome } else { Outcome::Apart };
            let is_saved = match tree.find(&|node| walked.node(node), &path) {
                Some(Some(Kind::File(content))) => sqlite::has_whole_pages(content.size()),
                found => found.is_none(),
            };
            if outcome == Outcome::Apart && is_saved && !report.may_be_flawed(&path) {
                flawed.insert(path.as_os_str().as_bytes().to_vec());
            }
            let parts = sqlite::names_of(path.as_os_str().as_bytes()).into_iter().zip(torn);
            flawed
                .extend(parts.filter(|(_, is_torn)| *is_torn && outcome != Outcome::Together).map(|it| it.0));
        }
        flawed.iter().for_each(|path| report.flaw(OsStr::from_bytes(path).as_ref(), Flaw::ChangedWhileRead));
    }
}

fn names_of_parts(databases: &BTreeMap<Vec<u8>, Database>) -> BTreeSet<Vec<u8>> {
    databases.keys().flat_map(|name| sqlite::names_of(name).into_iter().take(SHARED_MEMORY)).collect()
}

/// What a name of a database leads to now.
enum Now<'a> {
    File(Seen<'a>),
    Absent,
    /// The backup doesn't save it as a part of this database.
    Other,
}

impl Now<'_> {
    fn status(&self) -> Option<&Status> {
        if let Self::File(seen) = self { Some(&seen.status) } else { None }
    }
}

impl<'a> Worker<'_, 'a> {
    /// The database that a file belongs to, and which part it is. A snapshot of a volume holds still, so none is looked for there.
    fn database_of<'n>(&self, Found { folder, name, status, .. }: &'n Found) -> Option<(&'n [u8], usize)> {
        let is_named_like_log = sqlite::split(name).1 > 0;
        if !is_named_like_log && !sqlite::may_be_database(status)
            || self.stages.trust.origin(status.device).is_some()
        {
            return None;
        }
        let directory = folder.descriptor().ok()?;
        match is_named_like_log {
            true => Some(sqlite::split_in(directory.as_fd(), name)),
            false => sqlite::is_database(directory.as_fd(), name).then_some((name, 0)),
        }
    }

    /// Call it before a file is read, since an encrypted database is known only while it has a log.
    pub fn note_database_if_fresh(&self, found: &Found, status: &Status) {
        if (self.moves.may_have_moved(status.stamp.ctime) || found.folder.ground().has_foreign_clock())
            && let Some((database, ..SHARED_MEMORY)) = self.database_of(found)
        {
            self.moves.databases.note(&found.folder, database, None);
        }
    }

    /// For a file that changed once it was open. Returns whether it may be a database's, whose flaw can wait.
    pub fn note_database_that_changed(&self, found: &Found, is_torn: bool) -> bool {
        let Some((database, part)) = self.database_of(found) else { return false };
        // The other looks leave it alone, like any flawed file.
        let is_torn = is_torn && self.moves.note_flaw(&found.folder, &found.name);
        self.moves.databases.note(&found.folder, database, is_torn.then_some(part));
        true
    }

    /// Whoever names a database means its logs too, which no listing brings in.
    pub fn note_named_database(&self, site: &Site, name: &[u8], seen: &Seen) {
        if site.standing.is_wanted || !seen.standing.is_named() || !sqlite::may_be_database(&seen.status) {
            return;
        }
        // A log that has gone since the file was seen has first been moved into that.
        let has_changed = || {
            let now = Status::fresh_at(site.directory, name, false);
            now.is_ok_and(|now| (now.stamp, now.size) != (seen.status.stamp, seen.status.size))
                && sqlite::holds_data(site.directory, name, 0)
        };
        if seen.standing.follows_symlink {
            if let Some(log) = self.log_out_of_reach(site, name, seen) {
                self.flaw(site.folder, name, Flaw::LogLeftOut(log));
            }
        } else if (1..SHARED_MEMORY).any(|part| sqlite::holds_data(site.directory, name, part))
            || has_changed()
        {
            self.moves.databases.note(site.folder, name, None);
        }
    }

    /// A file that is read through a symlink, or from a volume's snapshot, comes without the folder that has its logs.
    fn log_out_of_reach(&self, site: &Site, name: &[u8], seen: &Seen) -> Option<PathBuf> {
        let live = match seen.standing.stand_in() {
            Some(_) => site.folder.path_of(name),
            None => site.folder.location_of(name),
        };
        let real = live.canonicalize().ok()?;
        let (above, real_name) = (real.parent()?, real.file_name()?.as_bytes());
        let folder = inspect::open(CWD, above.as_os_str().as_bytes(), OFlags::PATH).ok()?;
        let (logs, real_logs) = (sqlite::names_of(name), sqlite::names_of(real_name));
        let is_excluded = |part: usize| {
            self.scope.filter.patterns.as_ref().is_some_and(|patterns| {
                let behind = patterns.reach(above.iter().skip(1).map(OsStr::as_bytes));
                patterns.rules(site.progress, &logs[part]).exclude(false)
                    || patterns.rules(&behind, &real_logs[part]).exclude(false)
            })
        };
        let is_missed = |&part: &usize| {
            sqlite::holds_data(folder.as_fd(), real_name, part)
                && !site.standing.child(&logs[part]).is_named()
                && !is_excluded(part)
        };
        (1..SHARED_MEMORY).find(is_missed).map(|part| above.join(OsStr::from_bytes(&real_logs[part])))
    }

    pub fn report_placeholder(&self, site: &Site, name: &[u8], status: &Status) {
        if sqlite::may_be_placeholder(status) && sqlite::is_placeholder(site.directory, name) {
            self.flaw(site.folder, name, Flaw::Placeholder);
        }
    }

    /// `old` is the last look's listing of the folder.
    pub fn settle_databases(&mut self, site: &Site<'_, 'a>, old: Option<ChunkRef>) {
        let (databases, mut listing) = (self.moves.databases.in_folder(site.folder), OldListing::new(old));
        let take = |name: Vec<u8>| Some((name.clone(), listing.take(self.old_trees, &name)?));
        let saved = BTreeMap::from_iter(names_of_parts(&databases).into_iter().filter_map(take));
        for (name, database) in databases {
            let names = sqlite::names_of(&name);
            let parts = std::array::from_fn(|part| saved.get(&names[part]).cloned());
            let outcome = self.settle(site, &names, database, parts);
            let mut folders = self.moves.databases.folders.lock();
            let noted = folders.get_mut(&site.folder.path_hash).and_then(|it| it.databases.get_mut(&name));
            noted.expect("none is removed").outcome = outcome;
        }
    }

    fn settle(
        &mut self,
        site: &Site<'_, 'a>,
        names: &[Vec<u8>],
        database: Database,
        saved: Parts,
    ) -> Outcome {
        let has_other_flaw =
            |part: usize| self.moves.is_flawed(site.folder, &names[part]) && !database.torn[part];
        let is_no_file = |entry: &Entry| !matches!(entry.kind, Kind::File(_));
        if (0..SHARED_MEMORY).any(has_other_flaw) || saved.iter().flatten().any(is_no_file) {
            return Outcome::Plain;
        }
        // The main file comes last, so that it shows a checkpoint which has just removed a log.
        let mut now = Vec::from_iter((0..SHARED_MEMORY).rev().map(|part| self.look_at(site, names, part)));
        now.reverse();
        if now.iter().zip(database.torn).any(|(now, is_torn)| is_torn && matches!(now, Now::Other)) {
            return Outcome::Plain;
        }
        match &now[0] {
            Now::Absent => return Outcome::Apart,
            Now::File(main)
                if sqlite::may_be_database(&main.status)
                    || sqlite::is_database(site.directory, &names[0]) => {}
            Now::File(_) | Now::Other => return Outcome::Plain,
        }
        let is_as_saved = |part: usize| match (&now[part], &saved[part]) {
            (Now::File(Seen { status, .. }), Some(entry)) => {
                let saved = self.moves.saved(site.folder, entry.clone());
                !database.torn[part]
                    && !self.moves.may_have_moved(status.stamp.ctime)
                    && !saved.differs_from(status)
                    && saved.stamp.is_none_or(|stamp| stamp == status.stamp)
            }
            (Now::Absent, None) | (Now::Other, _) => true,
            _ => false,
        };
        if (0..SHARED_MEMORY).all(is_as_saved) {
            return Outcome::Together;
        }
        let mut main = now[0].status().copied().zip(saved[0].clone()).filter(|_| is_as_saved(0));
        let mut bytes = 0;
        for attempt in 1..=MOST_ATTEMPTS {
            if let Some(together) = self.read_together(site, names, &saved, &mut main, &mut bytes) {
                for ((name, old), new) in names.iter().zip(saved).zip(together) {
                    self.replace_part(site.folder, name, old, new);
                }
                return Outcome::Together;
            }
            if self.stages.report.is_stopped() || attempt > 1 && bytes > MOST_BYTES {
                break;
            }
            // The pause varies, so that no rhythm of checkpoints keeps in step. Other folders can go on meanwhile.
            self.hand.note_wait();
            thread::sleep(Duration::from_millis(attempt));
        }
        Outcome::Apart
    }

    fn look_at(&self, site: &Site<'_, 'a>, names: &[Vec<u8>], part: usize) -> Now<'a> {
        let (name, standing) = (&names[part], site.standing);
        let saves_all = standing.is_wanted && self.scope.marker_in(site.directory, standing).is_none();
        let _subject = self.attend(site.folder, name);
        if !saves_all && ![name, &names[0]].iter().any(|name| standing.child(name).is_named())
            || part > 0 && sqlite::split_in(site.directory, name).1 == 0
        {
            return Now::Other;
        }
        match self.scope.see(site, name, Hint::NONE) {
            Ok(Sight::Seen(seen)) if seen.status.file_type.is_file() && !seen.standing.follows_symlink => {
                Now::File(seen)
            }
            Ok(_) => Now::Other,
            Err(cause)
                if matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename) =>
            {
                Now::Absent
            }
            Err(cause) => {
                self.flaw(site.folder, name, cause.into());
                Now::Other
            }
        }
    }

    /// One attempt. A log may change meanwhile, as long as it has once held all that is read of it: the main file then had its
    /// bytes too. `main` keeps the last reading of that, with the status that it holds for.
    fn read_together(
        &mut self,
        site: &Site<'_, 'a>,
        names: &[Vec<u8>],
        saved: &Parts,
        main: &mut Option<(Status, Entry)>,
        bytes: &mut u64,
    ) -> Option<Parts> {
        let mut read = |this: &mut Self, part: usize, Seen { standing, status }: Seen<'a>| {
            let (folder, name, old) = (site.folder.clone(), names[part].clone(), saved[part].clone());
            this.read_whole(&Found { folder, name, status, old, similar: None, standing }, part == 0, bytes)
        };
        let Now::File(seen) = self.look_at(site, names, 0) else { return None };
        let mut still = vec![(0, seen.status)];
        if main.as_ref().is_none_or(|(read, _)| !seen.status.is_unchanged_since(read)) {
            Clock::wait_out_tick(seen.status.stamp.ctime, site.folder.ground().has_foreign_clock());
            *main = Some((seen.status, read(self, 0, seen).ok()??));
        }
        let mut parts = Parts::default();
        let mut last_log = None;
        for part in 1..SHARED_MEMORY {
            parts[part] = match self.look_at(site, names, part) {
                Now::File(seen) => {
                    // Two logs have data only while the database changes its mode. The first must then hold still too.
                    if seen.status.size > 0 {
                        still.extend(last_log.replace((part, seen.status)));
                    }
                    match read(self, part, seen) {
                        Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
                        log => Some(log.ok()??),
                    }
                }
                Now::Absent => None,
                Now::Other => saved[part].clone(),
            };
        }
        parts[0] = main.as_ref().map(|(_, entry)| entry.clone());
        let has_held = |(part, then): &(usize, Status)| {
            self.look_at(site, names, *part).status().is_some_and(|now| now.is_unchanged_since(then))
        };
        still.iter().all(has_held).then_some(parts)
    }

    fn replace_part(&self, folder: &Arc<Folder>, name: &[u8], old: Option<Entry>, new: Option<Entry>) {
        old.into_iter().for_each(|old| _ = self.take_out(old));
        new.iter().for_each(|new| self.stages.report.count(1, new.size()));
        self.moves.databases.replacements.lock().insert(folder.path_hash.of(name), new);
    }
}
