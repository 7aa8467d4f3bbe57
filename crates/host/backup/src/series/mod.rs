//! Which series a backup belongs to, and which snapshot is its parent.
//!
//! Snapshots of one series expire each other, so a doubt always starts a new series. That costs little, since the
//! parent may come from any series of the host.

mod emptied;
mod ending;
mod machine;
mod paths;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_core::{Level, Result, SnapshotId, SourceId, Timestamp, WriterId, envelope, escape};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    series::short_id,
    snapshot::{Details, Private, Public, SnapshotRecord, open_note, seal_note},
};
use cairn_ledger::{Intent, LedgerClient, Snapshot, fleet::GetSeries};

use self::paths::{FileSystem, Local};
pub use self::{emptied::Emptied, machine::this_machine};

/// What a record may gain between the start of a backup and its end: mount points, emptied paths and a reason.
const RECORD_GROWTH_BYTES: u64 = 64 << 10;

/// A backup, as the user asked for it.
#[derive(Clone, Default)]
pub struct Job {
    pub name: Option<String>,
    pub machine: String,
    /// Absolute.
    pub paths: Vec<Vec<u8>>,
    pub tags: Vec<String>,
    /// The options that decide what is saved of the paths: the command, or what to leave out.
    pub options: Vec<Vec<u8>>,
    pub is_stream: bool,
    /// Paths that have lost all their files are meant to be empty.
    pub allows_empty: bool,
}

/// An earlier snapshot of the host, decrypted.
#[derive(Clone)]
pub struct Past {
    pub id: SnapshotId,
    source: SourceId,
    time: Timestamp,
    is_emptied: bool,
    details: Details,
    /// `None` at level 1.
    private: Option<Private>,
}

pub struct Series {
    pub source: SourceId,
    /// If it is of this series, it is also what [`Emptied`] compares with.
    pub parent: Option<Past>,
    /// Below level 2 a series is all backups of one set of paths, unless it has a name.
    pub level: Level,
}

/// What the ledger keeps of a job for people to know it by.
#[derive(Default)]
pub struct Label {
    pub name: Option<String>,
    pub machine: String,
    /// The first of its paths.
    pub paths: String,
}

impl Job {
    pub async fn find_series(&self, ledger: &LedgerClient, keys: &HostKeys) -> Result<Series> {
        let level = ledger.map().await?.client_level;
        let of_paths = keys.source(&self.paths);
        if level < Level::SECOND {
            let source = if self.name.is_some() { self.source(keys, 0) } else { of_paths };
            return Ok(Series { source, parent: None, level });
        }
        // A job that runs as it did last time is in one of two places. A host may have thousands of other jobs.
        for source in [self.source(keys, 0), of_paths] {
            let past = Past::open_all(&ledger.ask(GetSeries(source)).await?, keys);
            if past.last().is_some_and(|last| self.repeats(keys, last)) {
                return Ok(Series { source, parent: baseline(past.iter()).cloned(), level });
            }
        }
        let listed = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        let (job, keys) = (self.clone(), *keys);
        let choose = move || {
            let past = Past::open_all(listed.iter().map(|(snapshot, _)| snapshot), &keys);
            job.choose(&keys, &past, &Local)
        };
        Ok(ledger.env().blocking(choose).await)
    }

    /// `past` has all the host's snapshots, oldest first.
    fn choose(&self, keys: &HostKeys, past: &[Past], files: &impl FileSystem) -> Series {
        let mut all: BTreeMap<SourceId, Vec<&Past>> = BTreeMap::new();
        past.iter().for_each(|past| all.entry(past.source).or_default().push(past));
        let mut by_age: Vec<(&Past, &[&Past])> = past
            .iter()
            .rev()
            .map(|past| (past, &all[&past.source][..]))
            .filter(|(past, series)| series.last().is_some_and(|last| last.id == past.id))
            .collect();
        let has_drifted = |last: &Past| {
            self.is_like(keys, last)
                && !self.drops_a_missing_path(last)
                && paths::have_drifted(&last.details.paths, &self.paths, last.time, files)
        };
        let own = (by_age.iter().find(|(last, _)| self.repeats(keys, last)))
            .or_else(|| by_age.iter().find(|(last, series)| self.inherits(keys, last, series)))
            .or_else(|| by_age.iter().find(|(last, _)| has_drifted(last)));
        if let Some((last, series)) = own {
            let parent = baseline(series.iter().copied()).cloned();
            return Series { source: last.source, parent, level: Level::SECOND };
        }
        // The same job may have begun a series before, which has since drifted to other paths.
        let mut sources = (0..).map(|attempt| self.source(keys, attempt));
        let source =
            sources.find(|source| !all.contains_key(source)).expect("a host has only so many series");
        by_age.reverse();
        let likeness = |last: &Past| {
            let is_here = last.private.as_ref().is_none_or(|private| private.machine == self.machine);
            let overlap = paths::overlap(&last.details.paths, &self.paths);
            // Yesterday's dump, under yesterday's name, has the bases for today's patches.
            let is_dated = matches!((&last.details.paths[..], &self.paths[..]), ([old], [new]) if without_digits(old).eq(without_digits(new)));
            (overlap > 0 || is_dated).then_some((overlap > 0, is_here, overlap))
        };
        let related = by_age.iter().filter_map(|(last, series)| Some((likeness(last)?, series)));
        let nearest = related.max_by_key(|(likeness, _)| *likeness);
        let parent = nearest.and_then(|(_, series)| baseline(series.iter().copied())).cloned();
        Series { source, parent, level: Level::SECOND }
    }

    /// Whether `last` was made by this very job.
    fn repeats(&self, keys: &HostKeys, last: &Past) -> bool {
        match self.name {
            Some(_) => last.source == self.source(keys, 0),
            None => self.is_like(keys, last) && last.details.paths == self.paths,
        }
    }

    /// Whether `last` was made by a job without a name that differs from this one in its paths at most.
    fn is_like(&self, keys: &HostKeys, last: &Past) -> bool {
        self.name.is_none()
            && last.private.as_ref().is_some_and(|private| {
                private.job.is_none()
                    && private.machine == self.machine
                    && private.recipe == self.recipe(keys)
            })
    }

    /// A wildcard gives no path that is missing. A job that named one is waiting for it, and keeps its last copy.
    fn drops_a_missing_path(&self, last: &Past) -> bool {
        let mut emptied = last.private.iter().flat_map(|private| &private.emptied);
        last.details.flawed_files > 0
            && emptied.any(|path| last.details.paths.contains(path) && !self.paths.contains(path))
    }

    /// Whether this job carries on a series from level 1, which knew only paths and tags. If its last two snapshots
    /// differ in their tags, two jobs may have shared it, and neither may expire it.
    fn inherits(&self, keys: &HostKeys, last: &Past, series: &[&Past]) -> bool {
        self.name.is_none()
            && last.private.is_none()
            && last.details.paths == self.paths
            && last.source == keys.source(&self.paths)
            && series.iter().rev().take(2).all(|past| lasting(&past.details.tags) == lasting(&self.tags))
    }

    fn recipe(&self, keys: &HostKeys) -> u64 {
        hash(keys, "recipe", &(self.is_stream, &self.options, lasting(&self.tags)))
    }

    fn source(&self, keys: &HostKeys, attempt: u32) -> SourceId {
        SourceId(match &self.name {
            Some(name) => hash(keys, "named job", &(&self.machine, name, attempt)),
            None => hash(keys, "job", &(&self.machine, self.recipe(keys), &self.paths, attempt)),
        })
    }

    /// The part of its record that is known before the pass.
    fn private(&self, keys: &HostKeys) -> Private {
        let (job, machine, is_stream) = (self.name.clone(), self.machine.clone(), self.is_stream);
        Private { job, machine, recipe: self.recipe(keys), is_stream, ..Private::default() }
    }

    fn label(&self, keys: &HostKeys) -> Bytes {
        let name = self.name.as_deref().unwrap_or_default();
        seal_note(keys, 0, &format!("{name}\n{}\n{}", self.machine, summary(&self.paths)))
    }

    /// `None` below level 2. It fails if the snapshot's record would be too large.
    pub fn intent(&self, keys: &HostKeys, series: &Series) -> Result<Option<Intent>> {
        let (root, paths, tags) =
            (Chunk::tree(keys, Vec::new(), Bytes::new()).reference, self.paths.clone(), self.tags.clone());
        let details = Details { root, paths, tags, files: u64::MAX, bytes: u64::MAX, flawed_files: u64::MAX };
        let record = SnapshotRecord::seal(keys, WriterId(0), String::new(), Timestamp(0), &details);
        if series.level < Level::SECOND {
            return SnapshotRecord::check_size(1, record.sealed.len() as u64).map(|()| None);
        }
        let record = record.with_additions(keys, &details, &Public::default(), &self.private(keys));
        let record_bytes = record.sealed.len() as u64 + RECORD_GROWTH_BYTES;
        SnapshotRecord::check_size(record.version(), record_bytes)?;
        let parent = series.parent.as_ref().map(|parent| parent.id);
        Ok(Some(Intent { parent, label: self.label(keys), record_bytes }))
    }
}

impl Series {
    /// The parent, if it is of this series.
    pub fn baseline(&self) -> Option<&Past> {
        self.parent.as_ref().filter(|parent| parent.source == self.source)
    }

    /// The machine that made the parent, if that is another one than `job`'s.
    pub fn other_machine(&self, job: &Job) -> Option<&str> {
        let machine = &self.parent.as_ref()?.private.as_ref()?.machine;
        (*machine != job.machine).then_some(machine)
    }
}

impl Past {
    pub fn root(&self) -> ChunkRef {
        self.details.root
    }

    /// Passes over those that don't decrypt.
    fn open_all<'a>(snapshots: impl IntoIterator<Item = &'a Snapshot>, keys: &HostKeys) -> Vec<Self> {
        let open = |snapshot: &Snapshot| {
            let (record, is_emptied) = (&snapshot.record, snapshot.public().emptied_paths > 0);
            let (details, private) = record.open_all(keys).ok()?;
            Some(Self {
                id: snapshot.id,
                source: record.source,
                time: record.time,
                is_emptied,
                details,
                private,
            })
        };
        snapshots.into_iter().filter_map(open).collect()
    }
}

impl Label {
    pub fn of_record(keys: &HostKeys, record: &SnapshotRecord) -> Option<Self> {
        let (details, private) = record.open_all(keys).ok()?;
        let Private { job, machine, .. } = private.unwrap_or_default();
        Some(Self { name: job, machine, paths: summary(&details.paths) })
    }

    pub fn open(keys: &HostKeys, sealed: &[u8]) -> Option<Self> {
        let text = open_note(keys, sealed)?;
        let mut lines = text.splitn(3, '\n').map(str::to_owned);
        let name = lines.next().filter(|name| !name.is_empty());
        Some(Self { name, machine: lines.next()?, paths: lines.next().unwrap_or_default() })
    }
}

/// The first few of a job's paths, on one line.
pub fn summary(paths: &[Vec<u8>]) -> String {
    let first: Vec<_> = paths.iter().take(3).map(escape).collect();
    match paths.len() - first.len() {
        0 => first.join(" "),
        more => format!("{} and {more} more", first.join(" ")),
    }
}

/// What users call a job: the name that they gave it, or else the start of its series' id.
pub fn job_name(name: Option<&str>, source: SourceId) -> String {
    name.map_or_else(|| short_id(source), str::to_owned)
}

/// The newest of a series in which nothing was emptied. Comparing with that, a disk that stays unmounted is noticed
/// every night, and isn't read again when it returns.
fn baseline<'a>(mut series: impl DoubleEndedIterator<Item = &'a Past> + Clone) -> Option<&'a Past> {
    series.clone().rfind(|past| !past.is_emptied).or_else(|| series.next_back())
}

/// What stays the same in a name that holds a date or a number.
pub(crate) fn without_digits(name: &[u8]) -> impl Iterator<Item = &u8> {
    name.iter().filter(|byte| !byte.is_ascii_digit())
}

/// The tags that tell jobs apart. One with a digit is most likely a date or a version, and differs from run to run.
fn lasting(tags: &[String]) -> std::collections::BTreeSet<&str> {
    tags.iter().map(String::as_str).filter(|tag| !tag.contains(|c: char| c.is_ascii_digit())).collect()
}

fn hash(keys: &HostKeys, purpose: &str, value: &impl serde::Serialize) -> u64 {
    let key = keys.host.derive(purpose, &envelope::encode(value));
    u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"))
}
