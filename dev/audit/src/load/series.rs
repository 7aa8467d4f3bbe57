//! A job whose nights go well and badly in turn, and which then expires by a rule.

use std::fs;

use anyhow::Result;
use serde::de::IgnoredAny;

use super::{actor::Actor, files};
use crate::record::{Event, Lack};

/// Gives up at a backup that fails, since that may have left a snapshot which rightly counts.
pub fn back_up_and_expire(keeper: &Actor) -> Result<()> {
    let (scratch, cache) = (keeper.scratch()?, keeper.scratch()?);
    let (source, job) = (scratch.path().join("files"), format!("job-{:x}", fastrand::u32(..)));
    let missing = scratch.path().join("missing").display().to_string();
    let (keep_last, mut series) = (fastrand::usize(1..=2), Vec::new());
    // Some jobs shrink after their first night. The later ones have a loss, and are still better than flawed ones.
    let shrinks = fastrand::u8(..3) == 0;
    let any_lack = || Some(if shrinks || fastrand::bool() { Lack::MissingPath } else { Lack::Emptied });
    // The bad nights at the end are enough to push out every good one, if they counted.
    let middle = (0..3).map(|_| any_lack().filter(|_| fastrand::u8(..3) == 0));
    for lack in [None].into_iter().chain(middle).chain((0..keep_last).map(|_| any_lack())) {
        let _ = fs::remove_dir_all(&source);
        fs::create_dir(&source)?;
        let count = if shrinks && series.is_empty() { 20 } else { 4 };
        files::make_unshared(&source, if lack == Some(Lack::Emptied) { 0 } else { count })?;
        let mut options = vec!["--job", &job];
        options.extend((lack == Some(Lack::MissingPath)).then_some(missing.as_str()));
        let backup = keeper.start_backup(&source, Some(cache.path()), &options)?;
        if let Some(lack) = lack {
            keeper.recorder.note(Event::Lacking { tag: backup.tag.clone(), lack })?;
        }
        let Some(snapshot) = keeper.finish_backup(backup)? else { return Ok(()) };
        series.push(snapshot);
    }

    let mut restored = 0;
    for snapshot in keeper.list()?.iter().filter(|row| series.contains(&row.id)) {
        restored += usize::from(keeper.restore(snapshot)?);
    }
    if restored == series.len() {
        keeper.recorder.note(Event::Forgetting(series.clone()))?;
        let count = keep_last.to_string();
        keeper.ask::<IgnoredAny>(&[
            "forget",
            "--keep-last",
            &count,
            "--host",
            &keeper.host,
            "--job",
            &job,
        ])?;
        keeper.recorder.note(Event::Expired { keep_last, series })?;
        keeper.list()?;
    }
    Ok(())
}
