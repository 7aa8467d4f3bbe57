//! A host that shows that the cluster works during a fault. The others may simply wait for its end.

use std::{fs, path::Path};

use anyhow::{Context, Result};

use super::{Places, actor::Actor, files};

/// Backs up new content, and restores that and the backup before it.
pub fn back_up_and_restore(places: &Places, credential: &Path) -> Result<()> {
    let actor = Actor::new(places, credential, None)?;
    let source = actor.scratch()?;
    fs::write(source.path().join("new"), files::noise(2 << 20))?;
    actor.finish_backup(actor.start_backup(source.path(), None, &[])?)?.context("the backup failed")?;
    // A failure is left to the check, which knows whether the keeper had forgotten that snapshot.
    actor.list()?.iter().rev().take(2).try_for_each(|snapshot| actor.restore(snapshot).map(drop))
}
