//! Keeps the rewriting of worn packs from costing the mirror a download. No I/O.
//!
//! Once any upload that the last push didn't see has been retired, the next push reads back all that collection has copied
//! since. So a round rewrites worn packs or retires such uploads, and never both.

use std::time::Duration;

use cairn_core::{HostId, Timestamp, WriterId};
use cairn_ledger::Ledger;

use super::victims::{Candidate, Chosen, Condition};

const IN_USE_FOR: Duration = Duration::from_secs(8 * 24 * 3600);

/// The first backup that a mirror in use may not have seen. That backup may have failed, or be forgotten already.
pub fn first_writer(ledger: &Ledger, now: Timestamp) -> Option<WriterId> {
    let push = ledger.mirroring().last_push.as_ref().filter(|push| now.since(push.began) < IN_USE_FOR)?;
    let (mut last_pushed, mut first_unpushed) = (0, u64::MAX);
    for snapshot in ledger.snapshots().kept() {
        let WriterId(writer) = snapshot.object.id.writer();
        match snapshot.committed > push.position {
            true => first_unpushed = first_unpushed.min(writer),
            false => last_pushed = last_pushed.max(writer),
        }
    }
    Some(WriterId(first_unpushed.min(last_pushed + 1)))
}

/// Leaves either the worn packs or the unpushed uploads for a later round. It is the uploads that wait, unless one of them
/// is urgent, or the round `is_for_space`.
pub fn keep_apart(chosen: Chosen, first_unpushed: Option<WriterId>, is_for_space: bool) -> Vec<Candidate> {
    let Chosen { wasteful: mut victims, worn } = chosen;
    let is_unpushed = |victim: &Candidate| {
        victim.host != HostId(0) && first_unpushed.is_some_and(|first| first <= victim.pack.id.writer())
    };
    let can_wait = |victim: &Candidate| {
        !is_for_space && !victim.is_due && matches!(victim.condition, Condition::Sound | Condition::Narrowed)
    };
    if !worn.is_empty() && victims.iter().all(|victim| !is_unpushed(victim) || can_wait(victim)) {
        victims.retain(|victim| !is_unpushed(victim));
        victims.extend(worn);
    }
    victims
}
