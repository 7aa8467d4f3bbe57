//! Freezes and thaws a guest's file systems, through its agent.

use std::{fs, time::Duration};

use cairn_core::{Context, Result, ensure};
use serde_json::json;

use crate::{running::Machine, scratch::Scratch};

/// This file in the scratch folder says that Cairn may have frozen the guest.
const FROZEN: &str = "frozen";
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// A freeze first writes out all that the guest has cached.
const FREEZE_PATIENCE: Duration = Duration::from_secs(50);
/// An agent that is still busy with a freeze answers nothing else.
const THAW_PATIENCE: Duration = Duration::from_secs(600);

/// Returns `false` if the guest has no agent, or isn't running its programs. Call [`thaw`] even if this fails.
pub fn freeze(machine: &dyn Machine, scratch: &Scratch) -> Result<bool> {
    if !machine.has_agent()? || machine.call("query-status", json!({}))?["running"] != true {
        return Ok(false);
    }
    let status = machine.ask_agent("guest-fsfreeze-status", ANSWER_PATIENCE)?;
    ensure!(status == "thawed", Io, "another program has frozen it");
    fs::write(scratch.path().join(FROZEN), "").context(|| format!("can't write to {:?}", scratch.path()))?;
    machine.ask_agent("guest-fsfreeze-freeze", FREEZE_PATIENCE).map(|_| true)
}

/// Undoes Cairn's own freeze, and no other program's.
pub fn thaw(machine: &dyn Machine, scratch: &Scratch) -> Result<()> {
    let note = scratch.path().join(FROZEN);
    if note.exists() {
        machine
            .ask_agent("guest-fsfreeze-thaw", ANSWER_PATIENCE)
            .context(|| "the guest may still be frozen")?;
        fs::remove_file(note)?;
    }
    Ok(())
}

/// Keeps trying for as long as the agent is there.
pub fn insist_on_thaw(machine: &dyn Machine, scratch: &Scratch) -> Result<()> {
    crate::tools::insist(THAW_PATIENCE, || thaw(machine, scratch), || machine.has_agent() == Ok(true))
}
