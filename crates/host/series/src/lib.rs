//! Jobs and their series: the [`choice`] of series and parent, and then the [`survey`] of what was saved with its totals, the
//! [`losses`] that they show, and the record that tells of those ([`ending`]).

mod choice;
mod ending;
mod guests;
mod imports;
mod inherited;
mod losses;
mod machine;
mod survey;
#[cfg(test)]
mod tests;
mod unsound;

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use cairn_core::{Level, Result, SnapshotId, SourceId, Timestamp, WriterId, envelope, escape};
use cairn_format::{
    chunk::Chunk,
    keys::HostKeys,
    series::{Doubt, JobMark, short_id},
    snapshot::{Details, Private, Public, SnapshotRecord, open_note, seal_note},
    surroundings::Surroundings,
};
use cairn_ledger::{Intent, JobSchedule, Snapshot, Wholeness};
use cairn_ledger_client::LedgerClient;

pub use self::{
    guests::GuestSeries,
    machine::this_machine,
    survey::{Layout, Survey},
};

/// What a record may gain between the start of a backup and its end: mount points, losses, flaws and a reason.
const RECORD_GROWTH_BYTES: u64 = 64 << 10;
/// And for the totals and the peak of each path.
const PART_BYTES: u64 = 24;

/// A backup, as the user asked for it.
#[derive(Clone, Default)]
pub struct Job {
    pub name: Option<String>,
    pub machine: String,
    /// Absolute, and sorted.
    pub paths: Vec<Vec<u8>>,
    /// The files that list more of them.
    pub lists: Vec<Vec<u8>>,
    pub tags: Vec<String>,
    /// More tags for the snapshot, which don't tell one job from another.
    pub labels: Vec<String>,
    /// The options that decide what is left out of the paths.
    pub options: Vec<Vec<u8>>,
    pub is_stream: bool,
    /// The UUID of the virtual machine that it saves, or else that machine's name.
    pub guest: Option<String>,
    /// Whether its series is the same on each of the host's machines.
    pub follows_guest: bool,
    /// A command of the file of jobs isn't here, so that it can be edited.
    pub command: Option<Command>,
    /// Why its source makes a snapshot that expires nothing.
    pub doubt: Option<Doubt>,
    /// What has been lost at or below these paths is meant to be gone.
    pub accepted: Vec<PathBuf>,
    /// The date of an import's snapshot.
    pub time: Timestamp,
    pub is_import: bool,
    /// It reads everything, whatever its parent has.
    pub is_forced: bool,
    /// See [`Private::prepared`].
    pub prepared: Option<Timestamp>,
    pub schedule: Option<JobSchedule>,
}

/// A command that was given on the command line.
#[derive(Clone, Default)]
pub struct Command {
    pub words: Vec<Vec<u8>>,
    /// Where it runs. The same words give other output in another folder.
    pub folder: Vec<u8>,
}

/// An earlier snapshot of the host, decrypted.
#[derive(Clone)]
pub struct Past {
    id: SnapshotId,
    source: SourceId,
    writer: WriterId,
    time: Timestamp,
    /// See [`SnapshotRecord::precedence`].
    precedence: (bool, Timestamp, WriterId),
    is_of_level_1: bool,
    /// It has lost something, and its record is too old a kind to say which snapshot had that.
    hides_losses: bool,
    doubt: Option<Doubt>,
    /// See [`cairn_format::series::Comparison::feeder`].
    feeder: Option<u64>,
    /// See [`cairn_format::series::Comparison`] for these two.
    with: Option<WriterId>,
    also_with: Vec<WriterId>,
    details: Details,
    private: Private,
    surroundings: Surroundings,
}

#[derive(Clone)]
pub struct Series {
    pub source: SourceId,
    parent: Option<Past>,
    /// The format level that hosts may write.
    pub level: Level,
    /// The snapshots that were held for the parent's losses, and are no longer listed. Those losses are over.
    forgotten: Vec<SnapshotId>,
    /// The snapshots that are held for losses which the parent had no room to name.
    held_for_unnamed: Vec<Past>,
    /// All that are held for the parent's losses, each with what it says of its flawed files.
    held: BTreeMap<SnapshotId, unsound::Notes>,
    /// Those of its snapshots that are no forebears of this run, or weren't of an earlier one.
    bypassed: Vec<Past>,
    /// Empty unless the run is an import.
    imports: imports::Imports,
    /// The series which shows that the job is [mixed](Doubt::Mixed). Confirming that one settles it.
    mixed: Option<SourceId>,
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
    pub fn all_tags(&self) -> Vec<String> {
        [&self.tags[..], &self.labels].concat()
    }

    fn lists(&self, keys: &HostKeys) -> Option<u64> {
        (!self.lists.is_empty()).then(|| hash(keys, "lists", &self.lists))
    }

    fn mark(&self, keys: &HostKeys) -> JobMark {
        let subject = match &self.guest {
            Some(guest) => hash(keys, "subject guest", guest),
            None => hash(keys, "subject machine", &self.machine),
        };
        JobMark { name: self.name.as_ref().map(|name| name_id(keys, name)), subject }
    }

    /// The part of its record that is known before the pass.
    fn private(&self, keys: &HostKeys) -> Private {
        let (job, machine, is_stream) = (self.name.clone(), self.machine.clone(), self.is_stream);
        let (recipe, prepared) = (self.recipe(keys), self.prepared);
        Private { job, machine, recipe, is_stream, prepared, ..Private::default() }
    }

    /// It fails if the snapshot's record would be too large.
    pub fn intent(&self, keys: &HostKeys, series: &Series) -> Result<Intent> {
        let root = Chunk::tree(keys, Vec::new(), Bytes::new()).reference;
        let (paths, tags) = (self.paths.clone(), self.all_tags());
        let details = Details { root, paths, tags, files: u64::MAX, bytes: u64::MAX, flawed_files: u64::MAX };
        let record = SnapshotRecord::seal(keys, WriterId(0), String::new(), Timestamp(0), &details);
        let record = record.with_additions(keys, &details, &Public::default(), &self.private(keys));
        record.check_readable(keys, RECORD_GROWTH_BYTES)?;
        let record_bytes = record.sealed.len() as u64 + RECORD_GROWTH_BYTES;
        // The paths' totals are left out where they don't fit.
        let parts = self.paths.len() as u64;
        let record_bytes =
            (record_bytes + parts * PART_BYTES).min(SnapshotRecord::most_bytes(record.version()));
        let name = self.name.as_deref().unwrap_or_default();
        let label = seal_note(keys, 0, &format!("{name}\n{}\n{}", self.machine, summary(&self.paths)));
        let parent = series.parent.as_ref().map(|parent| parent.id);
        let name = self.name.as_ref().map(|name| name_id(keys, name));
        Ok(Intent {
            parent,
            label,
            record_bytes,
            name,
            date: self.is_import.then_some(self.time),
            schedule: self.schedule,
            ..Intent::default()
        })
    }
}

impl Series {
    /// The snapshot that the run will follow.
    pub fn newest(&self) -> Option<SnapshotId> {
        self.parent.as_ref().filter(|parent| parent.source == self.source).map(|parent| parent.id)
    }

    pub fn has_snapshots(&self) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.source == self.source)
    }

    /// Why the snapshot of `job` will expire nothing.
    pub fn doubt(&self, job: &Job) -> Option<Doubt> {
        self.mixed.map(|_| Doubt::Mixed).or(job.doubt)
    }

    /// Whether its parent was made by a job of the same name, or like `job` had none.
    pub fn follows_namesake(&self, job: &Job) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.private.job == job.name)
    }

    /// Its listed backups that aren't damaged, oldest first.
    pub async fn backups(&self, ledger: &LedgerClient) -> Result<Vec<(Timestamp, SnapshotId)>> {
        let mut listed = ledger.own_snapshots(Some(cairn_ledger::queries::Only::Series(self.source))).await?;
        listed.retain(|(Snapshot { record, .. }, wholeness)| {
            !record.is_import() && *wholeness != Wholeness::Damaged
        });
        Ok(listed.iter().map(|(snapshot, _)| (snapshot.record.time, snapshot.id)).collect())
    }

    /// The machine that made the parent, if that is another one than `job`'s.
    pub fn other_machine(&self, job: &Job) -> Option<&str> {
        let machine = &self.parent.as_ref().filter(|parent| !parent.is_of_level_1)?.private.machine;
        (*machine != job.machine && !job.follows_guest).then_some(machine)
    }

    /// Begins the comparison with the `parent` that the ledger has pinned, if that is of this job. What was lost
    /// in another program's time is no news, and an import may be months from its parent.
    pub fn survey(&self, keys: &HostKeys, job: &Job, layout: Layout, parent: Option<&Snapshot>) -> Survey {
        let own = parent.filter(|parent| {
            parent.record.source == self.source && !job.is_import && !parent.record.is_import()
        });
        // After a rotation these keys don't open it, but the series was found with the earlier ones too.
        let open = |own: &Snapshot| {
            Past::open(own, keys).or_else(|| self.parent.clone().filter(|it| it.id == own.id))
        };
        let mut before = own.and_then(open);
        let is_due = |past: &&Past| {
            before.as_ref().is_some_and(|it| it.id != past.id && !it.also_with.contains(&past.writer))
        };
        let mut bypassed = Vec::from_iter(self.bypassed.iter().filter(is_due).cloned());
        if let (Some(_), [folder, ..]) = (&job.guest, &job.paths[..]) {
            before.iter_mut().chain(&mut bypassed).for_each(|past| past.move_to(folder));
        }
        let mut survey = Survey::new(&job.paths, layout, before);
        bypassed.into_iter().for_each(|past| survey.compare_with(past));
        (survey.is_stream, survey.held) = (job.is_stream, self.held.clone());
        survey
    }
}

impl Past {
    /// A guest's folder changes with its name. This has the record speak of the present one.
    fn move_to(&mut self, folder: &[u8]) {
        let Some(old) = self.details.paths.first().cloned() else { return };
        let contents = &mut self.private.contents;
        let paths = (self.details.paths.iter_mut())
            .chain(contents.parts.iter_mut().map(|part| &mut part.path))
            .chain(contents.losses.iter_mut().map(|loss| &mut loss.path))
            .chain(self.surroundings.peaks.iter_mut().map(|peak| &mut peak.path));
        for path in paths.filter(|path| as_path(path).starts_with(as_path(&old))) {
            *path = [folder, &path[old.len()..]].concat();
        }
    }

    /// `None` if it doesn't decrypt.
    fn open(snapshot: &Snapshot, keys: &HostKeys) -> Option<Self> {
        let SnapshotRecord { source, writer, time, .. } = snapshot.record;
        let (public, (details, private)) = (snapshot.public(), snapshot.record.open_all(keys).ok()?);
        let hides_losses = public.emptied_paths > 0 && public.comparison.is_none()
            // A record of level 1 doesn't say what it lacks, but its size shows.
            || private.is_none() && details.bytes == 0;
        let (id, is_of_level_1, private) = (snapshot.id, private.is_none(), private.unwrap_or_default());
        Some(Self {
            id,
            source,
            writer,
            time,
            precedence: snapshot.record.precedence(),
            is_of_level_1,
            hides_losses,
            doubt: public.expires_nothing,
            feeder: public.comparison.as_ref().and_then(|comparison| comparison.feeder),
            with: public.comparison.as_ref().map(|comparison| comparison.with),
            also_with: public.comparison.map(|comparison| comparison.also_with).unwrap_or_default(),
            surroundings: private.surroundings.clone().unwrap_or_default(),
            details,
            private,
        })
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

/// What the ledger knows a job's name by.
pub fn name_id(keys: &HostKeys, name: &str) -> SourceId {
    keys.source(&[[b"job ", name.as_bytes()].concat()])
}

/// What users call a job: the name that they gave it, or else the start of its series' id.
pub fn job_name(name: Option<&str>, source: SourceId) -> String {
    name.map_or_else(|| short_id(source), str::to_owned)
}

fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

fn hash(keys: &HostKeys, purpose: &str, value: &impl serde::Serialize) -> u64 {
    let key = keys.naming.derive(purpose, &envelope::encode(value));
    u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"))
}
