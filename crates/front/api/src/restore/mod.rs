//! Recreating a snapshot's files beneath a folder of this machine.

pub mod guest;
mod links;
mod namesakes;
mod owners;

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_core::{Error, Result, SnapshotId, error, escape};
use cairn_env::OsDisk;
use cairn_format::series::FlawedFile;
use cairn_jobs::flaws::is_of_earlier_snapshots;
use cairn_restore::{self as engine, Notice, Remark, Unsaved};
pub use cairn_restore::{Guard, Overwrite, Progress};
use cairn_snapshot::read::{Pinned, SnapshotPath, View};
use cairn_source::patterns::Patterns;
use serde::Serialize;

use self::links::behind_links;
pub use self::owners::Ownership;
use crate::{
    Call, Topic,
    diff::Difference,
    json::as_text,
    snapshot_choice::{Purpose, Which, shortcomings},
};

/// Bounds the reply. There is a notice for every problem.
const LISTED_PROBLEMS: usize = 1000;
/// How long an interrupted restore may take to remove its drafts. One that has files aside takes as long as it needs.
const WIND_DOWN: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Request {
    pub which: Which,
    /// `/a/b` is recreated as `a/b` in this folder.
    pub target: PathBuf,
    /// None means all that lies in `strip_prefix`.
    pub paths: Vec<SnapshotPath>,
    /// Adds the logs that the snapshot has beside any SQLite database among the `paths`.
    pub adds_logs: bool,
    /// The folder of the snapshot that the target stands for. `None` is `/`.
    pub strip_prefix: Option<SnapshotPath>,
    /// Patterns of what to leave out, and files of such patterns.
    pub excludes: Vec<String>,
    pub exclude_files: Vec<PathBuf>,
    pub overwrite: Overwrite,
    pub ownership: Ownership,
    /// Removes from the restored folders what the snapshot lacks.
    pub delete: bool,
    /// Replaces and deletes files even if some of the snapshot is flawed or can't be read. It is off because one of those may be the
    /// last sound copy. Turn it on once you have looked for such a copy. See `journal/accountable-restores.md`.
    pub despite_damage: bool,
    pub guard: Option<Guard>,
    /// See [`engine::Request::refuses_links`].
    pub refuses_links: bool,
    /// Changes nothing, and lists what would change.
    pub dry_run: bool,
    /// Doesn't wait for the disk, so a restore of many small files ends sooner. It is off because a power cut may then leave
    /// empty files under their final names. Turn it on for a scratch copy that can be made again. See `journal/safe-restores.md`.
    pub no_sync: bool,
}

/// The restore is whole only if `failed` is 0.
#[derive(Serialize)]
pub struct Restored {
    #[serde(serialize_with = "as_text")]
    pub snapshot: SnapshotId,
    pub files: u64,
    pub bytes: u64,
    pub unchanged: u64,
    pub skipped: u64,
    pub deleted: u64,
    pub failed: u64,
    /// The first thousand of the `failed`.
    pub problems: Vec<Problem>,
    /// The files that the snapshot's backup couldn't read in full.
    pub flaws: Vec<Flaw>,
    /// Only from a dry run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<Vec<Difference>>,
}

#[derive(Serialize)]
pub struct Problem {
    #[serde(serialize_with = "as_text")]
    pub path: SnapshotPath,
    #[serde(serialize_with = "as_text")]
    pub error: Error,
}

#[derive(Serialize)]
pub struct Flaw {
    #[serde(serialize_with = "as_text")]
    pub path: Vec<u8>,
    pub problem: String,
}

/// Follows one restore, and may stop it.
pub trait Watcher {
    /// The snapshot is found, and `progress` counts from now on. `total_bytes` is known only if all of it is restored.
    fn begin(&mut self, progress: Arc<Progress>, total_bytes: Option<u64>) -> Result<()>;

    /// Once this ends, the restore removes its drafts and fails as interrupted. It is called just before the first write.
    fn until_cancelled(&mut self) -> Result<impl Future<Output = ()> + Send>;
}

/// It reads and writes with the rights of this process, and carries on past the files that it can't restore.
pub async fn restore(call: &Call, request: &Request, watcher: impl Watcher) -> Result<Restored> {
    let (chosen, excluded) =
        (request.chosen()?, Patterns::protecting(&request.excludes, &request.exclude_files, request.delete)?);
    let mut pinned = request.which.open(call, Purpose::Restore(&chosen)).await?;
    pinned.tree.begin_restore(call.cache_dir()).await;
    let restored = restore_pinned(call, request, &pinned, &chosen, excluded, watcher).await;
    pinned.release().await;
    restored
}

impl Request {
    fn prefix(&self) -> SnapshotPath {
        self.strip_prefix.clone().unwrap_or_else(SnapshotPath::root)
    }

    /// The paths at or beneath the prefix that are restored. None means the whole snapshot.
    fn chosen(&self) -> Result<Vec<SnapshotPath>> {
        let prefix = self.prefix();
        if let Some(outside) = self.paths.iter().find(|path| !prefix.contains(path)) {
            return Err(error!(
                Usage,
                "--path {outside} lies outside --strip-prefix {prefix}; give its full path"
            ));
        }
        let is_whole = self.paths.is_empty() && prefix != SnapshotPath::root();
        Ok(if is_whole { vec![prefix] } else { self.paths.clone() })
    }
}

async fn restore_pinned(
    call: &Call,
    request: &Request,
    pinned: &Pinned,
    chosen: &[SnapshotPath],
    excluded: Option<Patterns>,
    mut watcher: impl Watcher,
) -> Result<Restored> {
    let (prefix, progress) = (request.prefix(), Arc::new(Progress::default()));
    let mut chosen = behind_links(call, pinned, &request.target, &prefix, chosen).await?;
    if request.adds_logs {
        chosen = engine::sqlite::with_saved_logs(&pinned.tree, &chosen).await?;
    }
    let mut views = pinned.spare_views(&chosen, excluded.as_ref()).await;
    engine::keep_views_of_writable(&request.target, &prefix, &mut views);
    let views = &views;
    for View { path, origin } in views {
        let message =
            format!("{path} is left empty: {origin} was mounted there, and is restored under that name");
        call.inform(Topic::LeftAlone, message);
    }
    let is_whole = chosen.is_empty() && excluded.is_none() && views.is_empty();
    watcher.begin(progress.clone(), is_whole.then_some(pinned.details.bytes))?;
    let flaws = shortcomings(pinned, &chosen).flaws;
    let work = engine::Request {
        backed_up: &pinned.covered_paths().await?,
        chosen: &chosen,
        prefix,
        excluded,
        links: pinned.links(),
        views,
        all_views: pinned.views(),
        gaps: &pinned.gaps(),
        // 0.7.0 gave an import the links of the machine that it ran on.
        followed: if pinned.snapshot.record.is_import() {
            Default::default()
        } else {
            pinned.surroundings().followed
        },
        flawed: engine::Flawed {
            named: flaws
                .iter()
                .filter(|flaw| !is_of_earlier_snapshots(&flaw.problem))
                .filter_map(|flaw| SnapshotPath::parse(&flaw.path).ok())
                .collect(),
            may_be_any: pinned.private.contents.has_unnamed_bad_copies,
        },
        key_files: call.key_files(),
        credentials: call.credential()?.of_its_cluster(),
        despite_damage: request.despite_damage,
        owners: request.ownership.owners(pinned).await?,
        target: &request.target,
        overwrite: request.overwrite,
        delete_except: request.delete.then(|| unsaved(call, pinned, &chosen)).transpose()?,
        guard: request.guard.clone(),
        refuses_links: request.refuses_links,
        is_dry: request.dry_run,
        syncs: !request.no_sync,
        scratch: OsDisk::at(call.cache_dir()).unwrap_or_else(|_| OsDisk::named(call.cache_dir())),
    };
    let (mut problems, mut failed, mut changes) = (Vec::new(), 0u64, Vec::<Difference>::new());
    let report = |notice| match notice {
        Notice::Planned(difference) => changes.push(difference.into()),
        Notice::TwinOfExcluded(View { path, origin }) => call.inform(
            Topic::LeftAlone,
            format!("{path} is left as it is: in the target it is the same as {origin}, which is excluded"),
        ),
        Notice::Remark(path, remark) => pass_on(call, &path, remark),
        Notice::Problem(engine::Problem { path, error }) => {
            call.inform(Topic::Unreadable, format!("{path}: {}", escape(&error.message)));
            failed += 1;
            if problems.len() < LISTED_PROBLEMS {
                problems.push(Problem { path, error });
            }
        }
    };
    let cancelled = watcher.until_cancelled()?;
    let wind_down = async {
        cancelled.await;
        progress.interrupt();
        tokio::time::sleep(WIND_DOWN).await;
        progress.until_tidy().await;
    };
    tokio::select! {
        biased;
        restored = engine::restore(&pinned.tree, work, progress.clone(), report) => restored?,
        () = wind_down => return Err(error!(
            Interrupted,
            "interrupted; the restore is incomplete, and may have left drafts and replaced files, which the next one removes and puts back"
        )),
    }
    changes.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(Restored {
        snapshot: pinned.snapshot.id,
        files: progress.files.load(Relaxed),
        bytes: progress.bytes.load(Relaxed),
        unchanged: progress.unchanged.load(Relaxed),
        skipped: progress.skipped.load(Relaxed),
        deleted: progress.deleted.load(Relaxed),
        failed,
        problems,
        flaws: flaws.into_iter().map(|FlawedFile { path, problem }| Flaw { path, problem }).collect(),
        changes: request.dry_run.then_some(changes),
    })
}

fn pass_on(call: &Call, path: &SnapshotPath, remark: Remark) {
    match remark {
        Remark::Left(reason) => call.inform(Topic::LeftAlone, format!("{path}: {reason}")),
        Remark::SetAside(name) => call.note(
            Topic::LeftAlone,
            format!("{path} is kept as {}, since SQLite would apply that log to the restored database", escape(&name)),
        ),
        Remark::PutBack(files) => call.inform(
            Topic::LeftAlone,
            format!("{path}: put back {files} files that a killed restore had replaced or deleted; run that one again, unless this is it"),
        ),
        Remark::Renamed(name) => call.inform(
            Topic::LeftAlone,
            format!("{path} is restored as {}: it holds what an unfinished restore had set aside when the backup ran", escape(&name)),
        ),
        Remark::ReplacedUnasked => call.note(
            Topic::ReplacedOnShare,
            format!("{path} is deleted or replaced on a share; restart any program that has it open"),
        ),
        Remark::DiffersFrom(first) => call.note(
            Topic::SplitLink,
            format!("{path} and {first} had one inode number but other bytes when they were saved, and come back as two files"),
        ),
    }
}

fn unsaved(call: &Call, pinned: &Pinned, chosen: &[SnapshotPath]) -> Result<Unsaved> {
    let unsaved = Unsaved::of(pinned, &shortcomings(pinned, &[]))?;
    for loss in shortcomings(pinned, chosen).losses {
        call.inform(
            Topic::LeftAlone,
            format!("nothing is deleted in {}, as the snapshot lacks much of it", escape(&loss.path)),
        );
    }
    Ok(unsaved)
}
