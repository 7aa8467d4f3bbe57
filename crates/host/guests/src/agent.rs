//! Freezes and thaws a guest's file systems, through its agent.
//!
//! The guest controls its agent. So an agent that fails or is silent costs a bounded wait, and never the backup.

use std::{fs, time::Duration};

use cairn_core::{Context, Result, ensure};
use serde_json::json;

use crate::{migration, running::Machine, scratch::Scratch};

/// This file in the scratch folder says that Cairn may have frozen the guest.
pub const FROZEN: &str = "frozen";
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// A freeze first writes out all that the guest has cached.
const FREEZE_PATIENCE: Duration = Duration::from_secs(50);
/// How long an agent may stay busy with a freeze, or take to restart.
pub const THAW_PATIENCE: Duration = Duration::from_secs(600);

/// Returns `false` if the guest has no agent, or isn't running its programs. Call [`thaw`] even if this fails.
///
/// Nothing could thaw a guest that has moved on, so this bars its migration first.
pub fn freeze(machine: &dyn Machine, scratch: &Scratch) -> Result<bool> {
    if !machine.has_agent()? || machine.call("query-status", json!({}))?["running"] != true {
        return Ok(false);
    }
    ensure!(is_thawed(machine)?, Io, "another program has frozen it");
    migration::bar(machine, scratch)?;
    fs::write(scratch.path().join(FROZEN), "").context(|| format!("can't write to {:?}", scratch.path()))?;
    let count = machine.ask_agent("guest-fsfreeze-freeze", FREEZE_PATIENCE)?;
    // A thaw would then only undo the guest's own freezes.
    if count == 0 && is_thawed(machine)? {
        forget_freeze(scratch);
    }
    ensure!(count != 0, Io, "its agent found no file system to freeze");
    Ok(true)
}

fn is_thawed(machine: &dyn Machine) -> Result<bool> {
    Ok(machine.ask_agent("guest-fsfreeze-status", ANSWER_PATIENCE)? == "thawed")
}

pub fn may_be_frozen(scratch: &Scratch) -> bool {
    fs::exists(scratch.path().join(FROZEN)).unwrap_or(true)
}

/// For a guest that wasn't frozen after all, or whose memory is gone.
pub fn forget_freeze(scratch: &Scratch) {
    let _ = fs::remove_file(scratch.path().join(FROZEN));
}

/// Tries once to undo Cairn's own freeze, and no other program's. It also fails if the guest has thawed itself, as Windows
/// does after ten seconds. [`may_be_frozen`] says whether to try again.
pub fn thaw(machine: &dyn Machine, scratch: &Scratch) -> Result<()> {
    let note = scratch.path().join(FROZEN);
    let Ok(noted) = note.metadata().and_then(|found| found.modified()) else { return Ok(()) };
    if !machine.has_agent()? {
        ensure!(noted.elapsed().is_ok_and(|age| age > THAW_PATIENCE), Io, "its agent has ended");
        return Ok(fs::remove_file(note)?);
    }
    let thawed = machine.ask_agent("guest-fsfreeze-thaw", ANSWER_PATIENCE);
    if thawed.is_ok() || is_thawed(machine)? {
        fs::remove_file(note)?;
    }
    thawed.map(drop)
}
