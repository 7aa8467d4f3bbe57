//! How the operations that read a snapshot are told which.

use std::sync::Arc;

use cairn_core::{Result, SnapshotId, SourceId, Timestamp, WriterId, ensure, escape};
use cairn_format::{
    series::{Contents, FlawedFile, short_id},
    snapshot::Private,
};
use cairn_jobs::flaws::is_of_earlier_snapshots;
use cairn_ledger::{
    Snapshot,
    queries::{ListSnapshots, Only},
};
use cairn_mirror::{Address, Mirror};
use cairn_reader::ChunkReader;
use cairn_series::{job_name, summary};
use cairn_snapshot::read::{Candidate, Choice, Latest, Pinned, SnapshotPath, Wanted};
use cairn_units as units;

use crate::{
    Call, Topic,
    host_labels::HostLabels,
    mirrors::{self, ANY_ID},
};

/// How many other jobs a note names.
const JOBS_SHOWN: usize = 5;

/// A snapshot, as a user names it.
#[derive(Clone, Default)]
pub struct Which {
    /// An id, the start of one, or `latest`.
    pub snapshot: String,
    /// For the admin: whose snapshot `latest` means.
    pub host: Option<String>,
    /// Which job's snapshot `latest` means.
    pub job: Option<String>,
    /// Makes `latest` mean what it meant at this time.
    pub at: Option<Timestamp>,
    /// Read this mirror instead of the cluster.
    pub mirror: Option<Address>,
}

/// What an operation wants of the snapshot, which decides what `latest` means.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// No paths means all of it.
    Browse(&'a [SnapshotPath]),
    Restore(&'a [SnapshotPath]),
    /// The folder of a guest.
    Guest(&'a SnapshotPath),
    /// To compare it with a snapshot of this series.
    Compare(SourceId),
}

impl Which {
    pub fn choice(&self) -> Result<Choice> {
        let choice = self.snapshot.parse()?;
        ensure!(
            self.at.is_none() || choice == Choice::Latest,
            Invalid,
            "an id and a date both choose the snapshot; write `latest` with the date"
        );
        Ok(choice)
    }

    async fn find_latest(
        &self,
        call: &Call,
        mirror: Option<&Arc<Mirror>>,
        purpose: Purpose<'_>,
    ) -> Result<(SnapshotId, ChunkReader)> {
        let credential = call.credential()?;
        ensure!(
            self.host.is_some() || !credential.opens_many_hosts(),
            Invalid,
            "say whose latest snapshot with --host"
        );
        // The ledger says whether `host` is this credential's, since it may have been given another label.
        credential.check_has_keys_of(self.host.as_deref().filter(|_| !credential.has_keys()))?;
        let mut wanted = Wanted { job: self.job.as_deref(), at: self.at, ..Wanted::default() };
        match purpose {
            Purpose::Browse(paths) | Purpose::Restore(paths) => wanted.paths = paths,
            Purpose::Guest(folder) => (wanted.paths, wanted.is_guest) = (std::slice::from_ref(folder), true),
            Purpose::Compare(series) => wanted.series = self.job.is_none().then_some(series),
        }
        wanted.is_for_restore = matches!(purpose, Purpose::Restore(_) | Purpose::Guest(_));
        let Latest { chosen, is_older, others, rivals, fuller, namesake, stopped_copy, reader } = match mirror
        {
            None => {
                call.doubt_list_unless_current().await?;
                wanted.find(&call.cluster()?, self.host.clone(), |record| credential.keys_for(record)).await?
            }
            Some(mirror) => mirrors::find_latest(call, mirror, &wanted, self.host.as_deref()).await?,
        };
        if mirror.is_none() {
            call.doubt_choice_if_forgotten(chosen.id).await?;
        }
        let is_restore = matches!(purpose, Purpose::Restore(_));
        let is_for_all = wanted.paths.iter().all(|path| *path == SnapshotPath::root());
        // Whoever rebuilds a host this way would get a database dump and nothing else.
        let has_all = |candidate: &Candidate| candidate.covers(&SnapshotPath::root());
        let is_main =
            |other: &Candidate| chosen.is_stream && !other.is_stream || has_all(other) && !has_all(&chosen);
        ensure!(
            !(is_restore && is_for_all && others.iter().any(is_main)),
            Invalid,
            "the newest snapshot holds only {}, and the host has other jobs: {}; say which with --job or --path",
            summary(&chosen.details.paths),
            describe(&others)
        );
        if is_older {
            let (id, time) = (chosen.id, units::local_time(chosen.time));
            call.note(
                Topic::OlderSnapshot,
                format!("using snapshot {id} of {time}, since the newer ones lack what you asked for"),
            );
        }
        if let Some(copy) = stopped_copy {
            call.note(
                Topic::OlderSnapshot,
                format!(
                    "using snapshot {} of the running guest, and not {copy} of a stopped copy elsewhere",
                    chosen.id
                ),
            );
        }
        if let Some(other) = &namesake {
            let [own, other] = [&chosen, other].map(|Candidate { id, time, private, .. }| {
                format!("snapshot {id} of {} from {}", units::local_time(*time), escape(&private.machine))
            });
            call.doubt(
                Topic::GuestInTwoPlaces,
                format!(
                    "this guest is saved from two places in turn, and one may be a clone. `latest` is {own}, and the other \
                     place has {other}; name the one that you mean by its id"
                ),
            );
        }
        if is_restore && !others.is_empty() {
            call.note(
                Topic::OtherJobs,
                format!("this leaves out what other jobs saved: {}", describe(&others)),
            );
        }
        for (path, id) in fuller {
            call.note(
                Topic::EmptyPath,
                format!("{path} is empty in snapshot {}; snapshot {id} has files there", chosen.id),
            );
        }
        for rival in rivals.iter().take(JOBS_SHOWN) {
            let describe = |Candidate { id, time, details, private, .. }: &Candidate| {
                let (time, machine) = (units::local_time(*time), escape(&private.machine));
                format!(
                    "snapshot {id} of {time} from {machine}, with {} files ({})",
                    details.files,
                    units::bytes(details.bytes)
                )
            };
            call.note(
                Topic::OtherSeries,
                format!(
                    "`latest` is {}. Another series saved the same paths: {}; for that, pass --job {}",
                    describe(&chosen),
                    describe(rival),
                    short_id(rival.source)
                ),
            );
        }
        if !chosen.is_complete {
            let job = job_name(chosen.private.job.as_deref(), chosen.source);
            call.warn(
                Topic::IncompleteSnapshot,
                format!("snapshot {} is incomplete; see `cairn job show {}`", chosen.id, escape(job)),
            );
        }
        Ok((chosen.id, reader))
    }

    /// Pins the snapshot, and warns of what it lacks. Until [`Pinned::release`] is called, or for a lease after it is
    /// dropped, nothing that it needs is collected.
    pub async fn open(&self, call: &Call, purpose: Purpose<'_>) -> Result<Pinned> {
        let (credential, mut choice) = (call.credential()?, self.choice()?);
        let (mirror, mut host) =
            (mirrors::open_if_named(call, self.mirror.as_ref()).await?, self.host.as_deref());
        let mut finder = None;
        if choice == Choice::Latest {
            let (id, reader) = self.find_latest(call, mirror.as_ref(), purpose).await?;
            (choice, host, finder) = (id.to_string().parse()?, None, Some(reader));
        }
        let mut pinned = match &mirror {
            None => {
                let cluster = call.cluster()?;
                match choice.find(&cluster.ledger, host.map(Into::into)).await {
                    Ok(id) => Pinned::open(&cluster, id, |record| credential.keys_for(record)).await?,
                    Err(error) => crate::erase::open_former(call, choice, host, error).await?,
                }
            }
            Some(mirror) => {
                let matching = mirrors::snapshots(call, mirror, host, choice.ids()).await?;
                let snapshot = choice.pick(matching.into_iter().map(Into::into).collect(), host)?;
                let keys = credential.keys_for(&snapshot.record)?;
                Pinned::without_pin(snapshot, mirror.reader(), keys)?
            }
        };
        if let Some(finder) = finder {
            pinned.tree.reader = pinned.tree.reader.going_on_from(&finder);
        }
        match purpose {
            Purpose::Browse(paths) | Purpose::Restore(paths) => warn_of_flaws(call, &pinned, paths),
            Purpose::Guest(folder) => warn_of_flaws(call, &pinned, std::slice::from_ref(folder)),
            Purpose::Compare(_) => warn_of_flaws(call, &pinned, &[]),
        }
        match disproved_by(call, &pinned, mirror.as_deref()).await {
            Ok(None) => {}
            Ok(Some(later)) => call.warn(
                Topic::IncompleteSnapshot,
                format!(
                    "the spot check of this snapshot has since found a write that bypassed QEMU, so it may have old bytes; \
                     snapshot {later} has read the disk again"
                ),
            ),
            Err(error) => call.warn(
                Topic::IncompleteSnapshot,
                format!("can't tell what the spot check of this snapshot has found: {error}"),
            ),
        }
        Ok(pinned)
    }
}

/// Whether it is a guest's, and was committed before its spot check was made. Its own record can't say what that has found.
pub(crate) fn awaited_check(snapshot: &Snapshot, private: &Private) -> bool {
    !private.disks.is_empty() && snapshot.public().checked_until.is_some()
}

/// The backup that this snapshot was compared with, if the spot check has found that one's bytes to differ.
pub(crate) fn found_stale(snapshot: &Snapshot, private: &Private) -> Option<WriterId> {
    private.contents.flaws.iter().find(|flaw| is_of_earlier_snapshots(&flaw.problem))?;
    Some(snapshot.public().comparison?.with)
}

/// The snapshot that was saved because the late spot check of this one found a difference.
async fn disproved_by(call: &Call, pinned: &Pinned, mirror: Option<&Mirror>) -> Result<Option<SnapshotId>> {
    let (own, credential) = (&pinned.snapshot, call.credential()?);
    let private_of = |it: &Snapshot| it.record.open_all(&credential.keys_for(&it.record).ok()?).ok()?.1;
    if !private_of(own).is_some_and(|private| awaited_check(own, &private)) {
        return Ok(None);
    }
    let is_later = |it: &Snapshot| {
        (it.host, it.record.source) == (own.host, own.record.source) && it.record.writer > own.record.writer
    };
    let later: Vec<Snapshot> = match mirror {
        Some(mirror) => {
            let rows = mirrors::snapshots(call, mirror, None, ANY_ID).await?;
            rows.into_iter().map(Snapshot::from).filter(is_later).collect()
        }
        None => {
            let host = match credential.opens_many_hosts() {
                true => Some(HostLabels::of_cluster(call).await?.of(own).to_owned()),
                false => None,
            };
            let series = ListSnapshots { host, ids: ANY_ID, only: Some(Only::Series(own.record.source)) };
            call.ledger()?.snapshots_where(series, is_later).await?.into_iter().map(|(it, _)| it).collect()
        }
    };
    let disproves = |it: &&Snapshot| {
        private_of(it).and_then(|private| found_stale(it, &private)) == Some(own.record.writer)
    };
    Ok(later.iter().find(disproves).map(|it| it.id))
}

/// The flaws and losses that the snapshot records at, above or below `paths`. No paths means all of it.
pub(crate) fn shortcomings(pinned: &Pinned, paths: &[SnapshotPath]) -> Contents {
    let mut contents = pinned.private.contents.clone();
    let links = pinned.links();
    let behind = paths.iter().filter_map(|path| path.behind(&links));
    let paths = Vec::from_iter(paths.iter().cloned().chain(behind));
    let is_asked = |path: &[u8]| {
        let touches =
            |path: SnapshotPath| paths.iter().any(|asked| asked.contains(&path) || path.contains(asked));
        paths.is_empty() || SnapshotPath::parse(path).is_ok_and(touches)
    };
    contents.flaws.retain(|flaw| is_asked(&flaw.path));
    contents.losses.retain(|loss| is_asked(&loss.path));
    contents
}

/// Whoever reads a snapshot may never have seen what its backup printed.
fn warn_of_flaws(call: &Call, pinned: &Pinned, paths: &[SnapshotPath]) {
    let Contents { flaws, losses, .. } = shortcomings(pinned, paths);
    for FlawedFile { path, problem } in flaws {
        call.warn(
            Topic::IncompleteSnapshot,
            format!("on the night of this snapshot, {}: {}", escape(path), escape(problem)),
        );
    }
    let unnamed = pinned.details.flawed_files.saturating_sub(shortcomings(pinned, &[]).flaws.len() as u64);
    if unnamed > 0 {
        call.warn(
            Topic::IncompleteSnapshot,
            format!("{unnamed} files that this snapshot doesn't name were unreadable, or changed while read"),
        );
    }
    for loss in losses {
        call.warn(
            Topic::LostData,
            format!("in this snapshot {loss}; snapshot {} was the last to have it", loss.hold.snapshot),
        );
    }
}

fn describe(jobs: &[Candidate]) -> String {
    let describe = |job: &Candidate| {
        let name = escape(job_name(job.private.job.as_deref(), job.source));
        format!("{name} ({})", summary(&job.details.paths))
    };
    let shown: Vec<_> = jobs.iter().take(JOBS_SHOWN).map(describe).collect();
    shown.join(", ") + if jobs.len() > JOBS_SHOWN { ", and more in `cairn job list`" } else { "" }
}
