//! Listing and stopping the backups that run, or wait for their turn.

use std::time::Duration;

use cairn_core::Result;
use cairn_env::Access;
use cairn_ledger::admission::{ListRunning, Running, StopBackups, WaitsFor};
use serde::Serialize;

use crate::{Call, status};

const STOP_POLL: Duration = Duration::from_millis(200);

/// The last three fields are `None` until its first heartbeat.
#[derive(Serialize)]
pub struct Backup {
    pub host: String,
    /// `running`, `waiting` or `stopping`.
    pub state: &'static str,
    /// It has no parent.
    pub first: bool,
    pub age_seconds: u64,
    pub bytes: Option<u64>,
    pub bytes_sent: Option<u64>,
    pub waits_for: Option<WaitsFor>,
}

#[derive(Serialize)]
pub struct Stopped {
    pub host: String,
    pub stopped: u64,
}

/// Those that run come first.
pub async fn list(call: &Call) -> Result<Vec<Backup>> {
    // Like the status, this doesn't wait out a long outage.
    status::fetch(&call.ledger()?).await?;
    call.credential()?.require(Access::Monitors)?;
    let listed = |backup: Running| Backup {
        state: state(&backup),
        host: backup.host,
        first: backup.is_first,
        age_seconds: backup.age.as_secs(),
        bytes: backup.activity.map(|activity| activity.bytes),
        bytes_sent: backup.activity.map(|activity| activity.bytes_sent),
        waits_for: backup.activity.map(|activity| activity.waits_for),
    };
    Ok(call.ledger()?.ask(ListRunning).await?.into_iter().map(listed).collect())
}

/// Returns once they have ended. Asking again also catches one that was between two passes.
pub async fn stop(call: &Call, host: String) -> Result<Stopped> {
    call.credential()?.require(Access::Monitors)?;
    let ledger = call.ledger()?;
    let mut count = 0;
    while let left @ 1.. = ledger.ask(StopBackups(host.clone())).await? {
        count = count.max(left);
        tokio::time::sleep(STOP_POLL).await;
    }
    Ok(Stopped { host, stopped: count })
}

fn state(backup: &Running) -> &'static str {
    match backup.writer {
        _ if backup.is_stopping => "stopping",
        Some(_) => "running",
        None => "waiting",
    }
}
