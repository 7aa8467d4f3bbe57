//! Which hosts need a look.

use std::time::Duration;

use cairn_core::Timestamp;
use cairn_ledger::{Host, fleet::Trouble};
use serde::Serialize;

use crate::units;

/// A nightly backup, with two hours of slack.
pub const OLD_AFTER: Duration = Duration::from_secs(26 * 3600);

/// Names of hosts. A host whose backups have been failing for long is in two lists.
#[derive(Default, Serialize)]
pub struct Attention {
    pub failed: Vec<String>,
    pub old: Vec<String>,
    pub never: Vec<String>,
}

impl Attention {
    pub fn of<'a>(hosts: impl IntoIterator<Item = &'a Host>, now: Timestamp, old_after: Duration) -> Self {
        let mut attention = Self::default();
        for host in hosts.into_iter().filter(|host| !host.revoked) {
            if host.last_failure.is_some() {
                attention.failed.push(host.name.clone());
            }
            match host.last_success {
                None => attention.never.push(host.name.clone()),
                Some(time) if now.since(time) > old_after => attention.old.push(host.name.clone()),
                Some(_) => {}
            }
        }
        attention
    }
}

/// Empty if nothing is wrong.
pub fn describe(trouble: &Trouble) -> String {
    let failed = trouble.failed.map(|time| format!("failed at {}", units::local_time(time)));
    let others = [trouble.is_incomplete.then_some("incomplete"), trouble.is_old.then_some("old")];
    failed.as_deref().into_iter().chain(others.into_iter().flatten()).collect::<Vec<_>>().join(", ")
}
