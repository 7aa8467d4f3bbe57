//! Takes paths out of all of a host's snapshots, and undoes that.
//!
//! A *pass* lists the host's records ([`versions`]), finds the chunks below the paths ([`survey`]), stores the listings and
//! regions that must change ([`rewrite`]), and commits new records under the old ids ([`output`]). It keeps no state of its
//! own: a pass that follows a killed one finds what is left to do in the snapshots themselves.

mod difference;
mod history;
mod layers;
mod mirrored;
mod namesakes;
mod output;
mod record;
mod rewrite;
mod scan;
mod survey;
mod twins;
mod undo;
mod versions;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Error, ErrorKind, Result, SnapshotId, Timestamp, WriterId, ensure, error};
use cairn_format::{keys::Key, series::Totals};
use cairn_ledger::{Role, queries::GetPosition, versions::ListOpenBackups};
use cairn_ledger_client::Lease;
use cairn_snapshot::read::SnapshotPath;
use tokio::time::sleep;

pub use self::{
    mirrored::{Search, Verdict},
    undo::{Pending, REFUSED_UNDO_HOLD, mend, pending},
};
use self::{output::Output, rewrite::Rewriter, survey::Survey, versions::Version};

/// A host that still saves the paths, and never rests, would otherwise keep an erasure going for ever.
const MOST_WAITS: usize = 3;
/// Each attempt keeps what the last one stored, so only a cluster in trouble uses these up.
const MOST_ATTEMPTS: u32 = 8;
const PAUSE: Duration = Duration::from_millis(250);

/// Some paths of one host.
pub struct Eraser {
    cluster: Cluster,
    admin: Key,
    host: String,
    /// In order. None lies inside another.
    paths: Vec<SnapshotPath>,
}

#[derive(Default)]
pub struct Report {
    pub changed: BTreeMap<SnapshotId, Changed>,
    /// The bytes of other files that were patches on erased data, and are now stored whole.
    pub bytes_stored_whole: u64,
    /// The snapshots that may still hold some of the data, and why.
    pub doubts: BTreeMap<SnapshotId, Error>,
    /// The paths that were only a symlink or a second view in some snapshot, each with where that led.
    pub pointers: BTreeSet<(SnapshotPath, Vec<u8>)>,
    /// The second views that went with the paths.
    pub views: BTreeSet<SnapshotPath>,
    /// The folders below the paths that may have been only mounted there, each with its other mount points, which stay.
    pub shared: BTreeMap<SnapshotPath, BTreeSet<SnapshotPath>>,
    /// Whether backups were still adding to the data when the erasure gave up waiting for them.
    pub is_outrun: bool,
    /// Whether the last of their snapshots had one of the paths, and not just patches on its data.
    pub is_still_saved: bool,
    /// The backups that were waited for, and have left no snapshot. One that was only silent may yet begin again.
    pub unfinished_backups: BTreeSet<WriterId>,
    traces: mirrored::Traces,
}

impl Report {
    fn note_views(
        &mut self,
        version: &Version,
        places: &[SnapshotPath],
        paths: &[SnapshotPath],
        survey: &Survey,
    ) {
        let found = survey.found_in(version).iter().map(|(place, _)| place);
        self.views.extend(found.filter(|place| !paths.contains(place)).cloned());
        let goes = |path: &SnapshotPath| places.iter().any(|place| place.contains(path));
        for (view, origin) in version.views().filter(|(view, origin)| goes(origin) && !goes(view)) {
            self.shared.entry(origin).or_default().insert(view);
        }
    }
}

#[derive(Clone, Copy)]
pub struct Changed {
    pub time: Timestamp,
    pub is_forgotten: bool,
    /// What the snapshot has lost, or got back.
    pub totals: Totals,
}

/// What the passes of one run share.
#[derive(Default)]
struct Progress {
    report: Report,
    /// The digests of the records that need no further look.
    settled: BTreeSet<SnapshotId>,
    /// A purge between two passes may take the last records that show what the paths held.
    erased: survey::Chunks,
    /// See [`layers::flatten`].
    shown: survey::Chunks,
}

impl Eraser {
    pub fn new(cluster: Cluster, admin: Key, host: String, paths: Vec<SnapshotPath>) -> Result<Self> {
        ensure!(!paths.is_empty(), Invalid, "name at least one path");
        ensure!(
            !paths.contains(&SnapshotPath::root()),
            Invalid,
            "/ can't be erased; name the folders that must go. Only if the host and all its snapshots must, see `cairn host remove`"
        );
        Ok(Self { cluster, admin, host, paths: versions::outermost(paths) })
    }

    pub fn paths(&self) -> &[SnapshotPath] {
        &self.paths
    }

    fn stored_paths(&self) -> Vec<Vec<u8>> {
        versions::stored(&self.paths)
    }

    /// `on_wait` is told how many of the host's backups are running, whenever the erasure begins to wait for some.
    pub async fn erase(&self, dry_run: bool, on_wait: impl Fn(usize)) -> Result<Report> {
        let mut progress = Progress::default();
        for waits in 0.. {
            let mut attempts = 0;
            let has_changed = loop {
                match self.pass(dry_run, &mut progress).await {
                    Err(cause) => pause_before_retry(cause, &mut attempts).await?,
                    Ok(has_changed) => break has_changed,
                }
            };
            if dry_run || waits > 0 && !has_changed {
                break;
            }
            if waits == MOST_WAITS {
                progress.report.is_outrun = true;
                break;
            }
            progress.report.unfinished_backups.extend(self.await_backups(&on_wait).await?);
        }
        Ok(progress.report)
    }

    /// A backup that began before the commit builds on its parent as that was, so its snapshot needs a pass too.
    async fn await_backups(&self, on_wait: impl Fn(usize)) -> Result<Vec<WriterId>> {
        let running = || self.cluster.ledger.ask(ListOpenBackups(self.host.clone()));
        let all = running().await?;
        let mut awaited = all.clone();
        if !awaited.is_empty() {
            on_wait(awaited.len());
            self.cluster.env.step("erase.waiting").await;
        }
        while !awaited.is_empty() {
            sleep(PAUSE).await;
            let now = running().await?;
            awaited.retain(|writer| now.contains(writer));
        }
        Ok(all)
    }

    /// Says whether it has changed any snapshot.
    async fn pass(&self, dry_run: bool, progress: &mut Progress) -> Result<bool> {
        let (ledger, is_first) = (&self.cluster.ledger, progress.settled.is_empty());
        let (versions, unreadable) = versions::list(ledger, &self.admin, &self.host).await?;
        // A snapshot that a collection took while it was being read holds nothing.
        let kept = BTreeSet::from_iter(versions.iter().map(|version| version.kept.snapshot.lasting_id()));
        progress.report.doubts.retain(|id, _| kept.contains(id));
        progress.report.doubts.extend(unreadable);
        versions.iter().for_each(|it| _ = progress.report.unfinished_backups.remove(&it.record().writer));
        let is_due =
            |version: &&Version| !version.is_former() && !progress.settled.contains(&version.digest());
        let mut due = Vec::from_iter(versions.iter().filter(is_due));
        // A disk shows a chunk before it overwrites it.
        due.sort_by_key(|version| version.record().writer);
        if due.is_empty() && !is_first {
            return Ok(false);
        }
        self.cluster.env.step("erase.listed").await;
        // It is there for the audit record, since even a dry run reads every listing.
        Lease::open(ledger, Role::Reader { snapshot: None }).await?.close().await?;
        let reader = ChunkReader::for_a_command(&self.cluster, ledger.ask(GetPosition).await?);
        let mut survey = Survey::take(&reader, &versions, &self.paths).await?;
        survey.erased.extend(&progress.erased);
        progress.erased.clone_from(&survey.erased);
        if is_first {
            self.check_each_is_known(&versions, &survey)?;
        }
        progress.report.traces.add(&survey);
        progress.report.pointers.extend(survey.pointers.iter().cloned());
        self.cluster.env.step("erase.surveyed").await;
        progress.report.is_still_saved = due.iter().any(|version| !survey.found_in(version).is_empty());
        let mut has_changed = false;
        for same_key in versions::by_key(due) {
            let mut output = Output::new(self, same_key[0].keys, dry_run, false);
            let outcome = self.revise(&reader, &survey, &same_key, &mut output, progress).await;
            has_changed |= output.end(outcome, progress).await?;
        }
        Ok(has_changed)
    }

    /// One mistyped path changes nothing.
    fn check_each_is_known(&self, versions: &[Version], survey: &Survey) -> Result<()> {
        for (path, stored) in self.paths.iter().zip(self.stored_paths()) {
            let mut erasures = versions.iter().filter_map(|version| version.private.erasure.as_ref());
            let mut places =
                versions.iter().flat_map(|version| version.places_of(std::slice::from_ref(path)));
            ensure!(
                survey.may_have(path)
                    || places.any(|place| survey.may_have(&place))
                    || erasures.any(|erasure| erasure.paths.contains(&stored)),
                NoSuchPath,
                "no snapshot of {} has {path}; `cairn find` and `cairn ls` show the paths that were saved",
                cairn_core::escape(&self.host)
            );
        }
        Ok(())
    }

    async fn revise(
        &self,
        reader: &ChunkReader,
        survey: &Survey,
        versions: &[&Version],
        output: &mut Output<'_>,
        progress: &mut Progress,
    ) -> Result<()> {
        let roots = versions.iter().map(|version| version.details.root).collect();
        let mut rewriter = Rewriter::new(reader, versions[0].keys, survey, roots).await?;
        rewriter.shown.clone_from(&progress.shown);
        for version in versions {
            let places = version.places_of(&self.paths);
            progress.report.note_views(version, &places, &self.paths, survey);
            let (root, doubt) = rewriter.root(version.details.root, &places, output).await?;
            let mut doubt = doubt.or_else(|| twins::renamed_guest(version, &survey.guests, &places));
            for (erased, _) in survey.found_in(version) {
                if doubt.is_none() && !version.views().any(|(view, _)| view.contains(erased)) {
                    doubt = twins::named_view(reader, version, erased, &places).await?;
                }
            }
            if doubt.is_none() {
                doubt = twins::log_of_database(reader, version, &survey.files, &places).await;
            }
            progress.report.doubts.remove(&version.id());
            progress
                .report
                .doubts
                .extend(survey.doubt_of(version).or(doubt).map(|doubt| (version.id(), doubt)));
            let is_hidden = survey.hidden.contains(&version.id());
            match record::without(version, root, self, &places, survey.found_in(version), is_hidden) {
                Some(content) => output.add(version, version.id(), content, progress).await?,
                None => _ = progress.settled.insert(version.digest()),
            }
        }
        progress.shown = rewriter.shown;
        Ok(())
    }
}

/// Gives the error back, unless another attempt may get further (rule 4).
async fn pause_before_retry(cause: Error, attempts: &mut u32) -> Result<()> {
    if !matches!(cause.kind, ErrorKind::Fenced | ErrorKind::Stale) {
        return Err(cause);
    }
    *attempts += 1;
    if *attempts == MOST_ATTEMPTS {
        return Err(error!(Unavailable, "gave up after {attempts} attempts: {cause}; run the command again"));
    }
    tracing::info!(%cause, "looking at the snapshots again");
    sleep(PAUSE * (1 << (*attempts - 1))).await;
    Ok(())
}
