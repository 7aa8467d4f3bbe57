//! An order accepts only the loss that its giver could see when giving it. See `journal/bugs/acceptance-covers-later-attack.md`.

use std::{
    collections::BTreeMap,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_core::{Error, Result, SnapshotId, error, escape_path};
use cairn_format::{
    series::{FEW_FILES, Loss},
    tree::Kind,
};
use cairn_jobs::{Input, Job, may_be_half_restored, was_restored_after};
use cairn_orders::{Errand, Progress, Stop};
use cairn_series::Acceptance;
use cairn_snapshot::read::{self, Change, Depth, Pinned, SnapshotPath, Step, Walk};

use super::{Host, as_path, paths_of, until};

/// A home that is in use is still as a snapshot shows it if at most one of so many files differs.
const NEAR: u64 = 16;

fn refusal(reason: impl std::fmt::Display) -> Error {
    error!(Denied, "nothing is accepted, since {reason}; check the files, and order again")
}

fn lost_more(path: &Path) -> Error {
    refusal(format_args!("more of {} has been lost than the order's snapshot shows", escape_path(path)))
}

impl Host<'_> {
    pub(super) async fn accept(
        &self,
        job: &Job,
        errand: &Errand,
        progress: &Progress,
        stop: Stop,
    ) -> Result<()> {
        let (shown, _, seen) = self.snapshot(errand.snapshot, errand).await?;
        let mut wanted = paths_of(errand)?;
        wanted.extend(wanted.is_empty().then(|| "/".into()));
        let lost = seen.contents.losses.iter().map(|loss| as_path(&loss.path));
        let paths = Vec::from_iter(lost.filter(|lost| wanted.iter().any(|it| lost.starts_with(it))));
        let mut acceptance = Acceptance { paths, seen };
        // A first run shows what has become of the files. The second still looks, as they may be hit in between.
        if matches!(job.input, Input::Files(_)) {
            let (id, _) = self.run(job, |_| {}, stop.clone()).await?;
            let (.., now) = self.snapshot(Some(id), errand).await?;
            acceptance.exceeded_at(&now).map_or(Ok(()), |path| Err(lost_more(path)))?;
            let writer = self.reading(shown, async |it| Ok(it.snapshot.record.writer)).await?;
            let is_outdated = was_restored_after(&self.settings.state_dir, job.label(), writer)?;
            let [was_marked, is_marked] =
                [&acceptance.seen, &now].map(|it| may_be_half_restored(&it.contents.flaws));
            if is_marked && (is_outdated || !was_marked) {
                return Err(refusal("a restore has failed that the order's snapshot doesn't show"));
            }
            let is_wanted =
                |loss: &&Loss| acceptance.paths.iter().any(|it| as_path(&loss.path).starts_with(it));
            let standing = Vec::from_iter(now.contents.losses.iter().filter(is_wanted));
            // No snapshot has the time of the folder above such a path, and the job would stay flawed anyway.
            let is_gone =
                |path: &PathBuf| acceptance.paths.contains(path) && path.symlink_metadata().is_err();
            if let Some(path) = job.paths_now()?.into_iter().find(is_gone) {
                let path = escape_path(&path);
                return Err(error!(
                    Denied,
                    "nothing is accepted, since {path} is missing; take it out of the job, and order again"
                ));
            }
            until(&stop, self.check_are_known(&standing, (!is_outdated).then_some(shown), id)).await?;
            acceptance.seen = now;
        }
        cairn_jobs::accept_half_restored(&self.settings.state_dir, job.label(), &wanted)?;
        let Some(saved) = self.run_to_the_end(job, Some(acceptance.clone()), progress, stop).await? else {
            return Ok(());
        };
        let (.., last) = self.snapshot(Some(saved), errand).await?;
        acceptance.exceeded_at(&last).map_or(Ok(()), |path| Err(lost_more(path)))
    }

    /// The giver knew of two states of a lost folder: the one that the order's snapshot has `shown`, unless a restore has outdated
    /// that, and the one before the loss, which a restore brings back. This fails if snapshot `now` has any other.
    async fn check_are_known(
        &self,
        losses: &[&Loss],
        shown: Option<SnapshotId>,
        now: SnapshotId,
    ) -> Result<()> {
        self.reading(now, async |now| {
            let mut since_shown = None;
            if let Some(shown) = shown {
                since_shown = Some(self.reading(shown, async |shown| changes(shown, now).await).await?);
            }
            for losses in losses.chunk_by(|one, next| one.hold.snapshot == next.hold.snapshot) {
                self.reading(losses[0].hold.snapshot, async |held| {
                    let states = States {
                        held,
                        now,
                        since_held: changes(held, now).await?,
                        since_shown: since_shown.as_ref(),
                    };
                    for loss in losses {
                        if !states.is_known(loss).await? {
                            let folder = as_path(&loss.path);
                            let (path, missed) = (escape_path(&folder), states.missed(&folder).len());
                            return Err(refusal(format_args!(
                                "{path} has changed since the order's snapshot, and {missed} of its files and folders aren't as before its loss"
                            )));
                        }
                    }
                    Ok(())
                })
                .await?;
            }
            Ok(())
        })
        .await
    }

    async fn reading<T>(&self, id: SnapshotId, read: impl AsyncFnOnce(&Pinned) -> Result<T>) -> Result<T> {
        let pinned = self.open(id).await?;
        let outcome = read(&pinned).await;
        pinned.release().await;
        outcome
    }
}

type Changes = BTreeMap<PathBuf, Change>;

async fn changes(old: &Pinned, new: &Pinned) -> Result<Changes> {
    let all = read::diff(&old.tree, &new.tree).await?.into_iter();
    Ok(all.map(|it| (as_path(&[b"/", it.path.relative()].concat()), it.change)).collect())
}

fn within<'c>(changes: &'c Changes, folder: &'c Path) -> impl Iterator<Item = (&'c PathBuf, &'c Change)> {
    changes.range(folder.to_owned()..).take_while(move |(path, _)| path.starts_with(folder))
}

/// The files as they are `now`, beside the snapshot that is `held` for their loss, and beside the order's if that counts.
struct States<'a> {
    held: &'a Pinned,
    now: &'a Pinned,
    since_held: Changes,
    since_shown: Option<&'a Changes>,
}

impl States<'_> {
    /// What only the held snapshot still has.
    fn missed<'s>(&'s self, folder: &'s Path) -> Vec<(&'s PathBuf, &'s Change)> {
        let changes = within(&self.since_held, folder);
        changes.filter(|(_, it)| !matches!(it, Change::Added | Change::Attributes)).collect()
    }

    async fn is_known(&self, loss: &Loss) -> Result<bool> {
        let folder = as_path(&loss.path);
        let missed = self.missed(&folder);
        let few_files = (loss.had.files.min(self.held.details.files) / NEAR).max(FEW_FILES / 2);
        let is_rewritten = loss.rewritten_after.is_some();
        if is_rewritten && missed.is_empty() {
            return Ok(true);
        }
        // Such a loss records no bytes.
        let had_bytes = if is_rewritten { bytes_below(self.held, &folder).await? } else { loss.had.bytes };
        let few_bytes = had_bytes.min(self.held.details.bytes) / NEAR;
        // A path that has shrunk would no longer be lost if it were back.
        if is_rewritten && missed.len() as u64 <= FEW_FILES / 2 {
            let mut bytes = 0;
            for (path, _) in &missed {
                bytes += size_in(self.held, path).await?;
            }
            if bytes <= few_bytes {
                return Ok(true);
            }
        }
        let Some(since_shown) = self.since_shown else { return Ok(false) };
        if is_rewritten && within(since_shown, &folder).count() as u64 > few_files {
            return Ok(false);
        }
        // It may have come back and gone again, which leaves a new time on each file that was cut or rewritten, and on the
        // nearest remaining folder of each that was removed.
        let (mut files, mut bytes) = (0, 0);
        for (path, &change) in missed {
            let remaining = path.ancestors().find(|it| self.since_held.get(*it) != Some(&Change::Removed));
            if remaining.is_some_and(|it| since_shown.contains_key(it)) {
                let left = if is_rewritten { 0 } else { size_in(self.now, path).await? };
                files += u64::from(change == Change::Removed);
                bytes += size_in(self.held, path).await?.saturating_sub(left);
                if files > few_files || bytes > few_bytes {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

async fn size_in(snapshot: &Pinned, path: &Path) -> Result<u64> {
    let kind = snapshot.tree.kind_at(&SnapshotPath::parse(path.as_os_str().as_bytes())?).await?;
    Ok(if let Some(Kind::File(content)) = kind { content.size() } else { 0 })
}

async fn bytes_below(snapshot: &Pinned, folder: &Path) -> Result<u64> {
    let folder = SnapshotPath::parse(folder.as_os_str().as_bytes())?;
    let (mut walk, mut bytes) = (Walk::selected(&snapshot.tree, &[folder], Depth::Entries).await?, 0u64);
    while let Some(step) = walk.next().await? {
        if let Step::Entry(entry) = step {
            bytes = bytes.saturating_add(entry.size());
        }
    }
    Ok(bytes)
}
