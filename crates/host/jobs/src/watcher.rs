//! Follows a backup, keeps what its report needs, and passes the rest on to the listener.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
};

use cairn_content::report::{Counters, Flaw, LeftOut, Observer, Shortage};
use cairn_core::Error;
use cairn_format::{
    series::{FlawedFile, Loss},
    snapshot::Uploaded,
};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{Listener, Notice, Verbosity};

/// How many flaws the report lists. The listener hears of them all. A record names fewer, and so can tell if it leaves a bad copy out.
const MAX_LISTED_FLAWS: usize = 1000;
const MOST_NAMED_ARCHIVES: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub struct NamedFlaw {
    pub path: String,
    pub problem: String,
}

/// A compressed archive that is new or has changed.
#[derive(Clone, Debug, Serialize)]
pub struct Archive {
    pub path: String,
    pub bytes: u64,
}

pub struct Watcher {
    listener: Arc<dyn Listener>,
    verbosity: Verbosity,
    /// A flaw of the whole snapshot, which is known before it is made.
    doubt: Option<String>,
    counters: Counters,
    interruption: OnceLock<Error>,
    left_out: Mutex<BTreeSet<String>>,
    flaws: Mutex<BTreeMap<PathBuf, String>>,
    losses: Mutex<Vec<Loss>>,
    /// The largest, first.
    archives: Mutex<Vec<Archive>>,
}

impl Watcher {
    pub fn new(listener: Arc<dyn Listener>, verbosity: Verbosity, doubt: Option<String>) -> Self {
        let (counters, interruption, left_out, flaws, losses, archives) = Default::default();
        Self { listener, verbosity, doubt, counters, interruption, left_out, flaws, losses, archives }
    }

    pub fn interrupt(&self, cause: Error) {
        self.interruption.get_or_init(|| cause);
    }

    pub fn take_flaws(&self) -> Vec<NamedFlaw> {
        let flaws = std::mem::take(&mut *self.flaws.lock());
        flaws
            .into_iter()
            .map(|(path, problem)| NamedFlaw {
                path: cairn_core::exact_text(path.as_os_str().as_bytes()).to_string(),
                problem,
            })
            .collect()
    }

    /// None is named unless what didn't compress makes up a quarter of the upload. Another host may have stored them.
    pub fn take_costly_archives(&self, uploaded: Uploaded) -> Vec<Archive> {
        let mut archives = std::mem::take(&mut *self.archives.lock());
        archives.retain(|_| uploaded.compressed_files > uploaded.sum() / 4);
        // One that has only grown, or was made with `--rsyncable`, isn't stored whole.
        archives.retain(|archive| uploaded.compressed_files > archive.bytes / 4);
        archives
    }

    pub fn take_losses(&self) -> Vec<Loss> {
        std::mem::take(&mut *self.losses.lock())
    }

    pub fn take_left_out(&self) -> Vec<String> {
        std::mem::take(&mut *self.left_out.lock()).into_iter().collect()
    }
}

impl Observer for Watcher {
    fn counters(&self) -> &Counters {
        &self.counters
    }

    fn begin_pass(&self) {
        *self.flaws.lock() = self.doubt.iter().map(|doubt| ("/".into(), doubt.clone())).collect();
        self.counters.flawed_files.fetch_add(self.doubt.is_some().into(), Relaxed);
    }

    fn flaw(&self, path: &Path, flaw: &Flaw) {
        let problem = flaw.to_string();
        self.listener.hear(Notice::Flaw { path: path.into(), problem: problem.clone() });
        let mut flaws = self.flaws.lock();
        if let Some(named) = flaws.get_mut(path) {
            if !crate::flaws::is_bad_copy(named) && !crate::flaws::is_of_earlier_snapshots(&problem) {
                *named = problem;
            }
            return;
        }
        if flaws.len() >= MAX_LISTED_FLAWS
            && crate::flaws::is_bad_copy(&problem)
            && let Some(spared) = flaws
                .iter()
                .rfind(|(path, problem)| !crate::flaws::goes_first(path.as_os_str().as_bytes(), problem))
        {
            let spared = spared.0.clone();
            flaws.remove(&spared);
        }
        if flaws.len() < MAX_LISTED_FLAWS {
            flaws.insert(path.into(), problem);
        }
    }

    fn new_archive(&self, path: &Path, bytes: u64) {
        let (path, mut archives) =
            (cairn_core::exact_text(path.as_os_str().as_bytes()), self.archives.lock());
        archives.retain(|archive| archive.path != path);
        let rank = archives.partition_point(|archive| archive.bytes >= bytes);
        archives.insert(rank, Archive { path, bytes });
        archives.truncate(MOST_NAMED_ARCHIVES);
    }

    fn short_of_cache(&self, shortage: &Shortage) {
        self.listener.hear(Notice::ShortOfCache(*shortage));
    }

    fn journal_missed(&self, miss: &dyn std::fmt::Display) {
        self.listener.hear(Notice::Flaw { path: "/".into(), problem: miss.to_string() });
        let is_new = self.flaws.lock().insert("/".into(), miss.to_string()).is_none();
        self.counters.flawed_files.fetch_add(is_new.into(), Relaxed);
    }

    fn left_out(&self, path: &Path, reason: LeftOut) {
        self.listener.hear(Notice::LeftOut { path: path.into(), reason });
        let mut left_out = self.left_out.lock();
        if left_out.len() < MAX_LISTED_FLAWS {
            left_out.insert(cairn_core::exact_text(path.as_os_str().as_encoded_bytes()).to_string());
        }
    }

    fn first_flaws(&self) -> Vec<FlawedFile> {
        let file = |(path, problem): (&PathBuf, &String)| FlawedFile {
            path: path.as_os_str().as_bytes().into(),
            problem: problem.clone(),
        };
        let flaws = self.flaws.lock();
        let (first, others): (Vec<_>, Vec<_>) = flaws
            .iter()
            .partition(|(path, problem)| crate::flaws::goes_first(path.as_os_str().as_bytes(), problem));
        first.into_iter().chain(others).map(file).collect()
    }

    fn losses(&self, losses: &[Loss]) {
        *self.losses.lock() = losses.into();
    }

    fn reading(&self, path: &dyn Fn() -> PathBuf) {
        if self.verbosity == Verbosity::Verbose {
            self.listener.hear(Notice::Reading(path()));
        }
    }

    fn is_interrupted(&self) -> bool {
        self.interruption.get().is_some()
    }

    fn interruption(&self) -> Error {
        self.interruption.get().cloned().unwrap_or_else(cairn_client::passes::interrupted)
    }
}

#[cfg(test)]
struct Deaf;

#[cfg(test)]
impl Listener for Deaf {
    fn hear(&self, _: Notice) {}
}

#[test]
fn no_other_flaw_of_a_file_hides_that_it_is_torn() {
    let watcher = Watcher::new(Arc::new(Deaf), Verbosity::default(), None);
    let other = || Flaw::BackingFileLeftOut("/base".into());
    for flaw in [other(), Flaw::ChangedWhileRead, other()] {
        watcher.flaw("/image".as_ref(), &flaw);
    }
    let problems = Vec::from_iter(watcher.first_flaws().into_iter().map(|flaw| flaw.problem));
    assert_eq!(problems, [Flaw::ChangedWhileRead.to_string()]);
}

#[test]
fn bad_copies_are_named_before_any_number_of_unreadable_ones() {
    let watcher = Watcher::new(Arc::new(Deaf), Verbosity::default(), Some("a doubt".into()));
    watcher.begin_pass();
    for number in 0..2 * MAX_LISTED_FLAWS {
        watcher.flaw(format!("/sessions/{number}").as_ref(), &rustix::io::Errno::ACCESS.into());
    }
    let bad = [Flaw::ChangedWhileRead, Flaw::Placeholder, Flaw::LogLeftOut("/db-wal".into())];
    bad.iter().enumerate().for_each(|(number, flaw)| watcher.flaw(format!("/table{number}").as_ref(), flaw));
    let paths = Vec::from_iter(watcher.first_flaws().into_iter().map(|flaw| flaw.path));
    assert_eq!(paths.len(), MAX_LISTED_FLAWS);
    assert_eq!(paths[..4], ["/", "/table0", "/table1", "/table2"].map(str::as_bytes));
}
