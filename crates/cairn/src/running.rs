//! Listing and stopping the backups that run, or wait for their turn.

use std::time::Duration;

use cairn_client::Cluster;
use cairn_core::{Level, Result, ensure};
use cairn_env::Task;
use cairn_ledger::{
    LedgerClient,
    admission::{ListRunning, Running, StopBackups, WaitsFor},
};
use serde_json::json;

use crate::{context::Context, output, units};

const STOP_POLL: Duration = Duration::from_millis(200);

pub async fn list(context: &Context, ledger: &LedgerClient) -> Result<()> {
    context.credential()?.require(cairn_env::Access::Monitors)?;
    check_level(ledger).await?;
    let backups = ledger.ask(ListRunning).await?;
    let value = |backup: &Running| {
        json!({
            "host": backup.host,
            "state": state(backup),
            "first": backup.is_first,
            "age_seconds": backup.age.as_secs(),
            "bytes": backup.activity.map(|activity| activity.bytes),
            "bytes_sent": backup.activity.map(|activity| activity.bytes_sent),
            "waits_for": backup.activity.map(|activity| activity.waits_for),
        })
    };
    let row = |backup: &Running| {
        let age = humantime::format_duration(Duration::from_secs(backup.age.as_secs())).to_string();
        let [bytes, sent, waits_for] = backup.activity.map_or(["-"; 3].map(String::from), |activity| {
            [
                units::bytes(activity.bytes),
                units::bytes(activity.bytes_sent),
                describe(activity.waits_for).into(),
            ]
        });
        let state = format!("{}{}", state(backup), if backup.is_first { ", first backup" } else { "" });
        [output::escape(&backup.host), state, age, bytes, sent, waits_for]
    };
    context.print(&backups.iter().map(value).collect::<Vec<_>>(), || match backups.is_empty() {
        true => "no backup is running or waiting".into(),
        false => {
            output::table(["HOST", "STATE", "AGE", "BYTES", "SENT", "WAITS FOR"], backups.iter().map(row))
        }
    })
}

/// Returns once they have ended. Asking again also catches one that was between two passes.
pub async fn stop(context: &Context, host: String) -> Result<()> {
    let ledger = context.ledger()?;
    check_level(&ledger).await?;
    let mut count = 0;
    while let left @ 1.. = ledger.ask(StopBackups(host.clone())).await? {
        count = count.max(left);
        tokio::time::sleep(STOP_POLL).await;
    }
    context.print(&json!({ "host": host, "stopped": count }), || match count {
        0 => format!("{host} has no backup running or waiting"),
        1 => format!("stopped a backup of {host}"),
        _ => format!("stopped {count} backups of {host}"),
    })
}

/// Tells the user of a backup that has to wait why nothing happens, once.
pub fn explain_wait(cluster: &Cluster) -> Task<()> {
    let mut queued = cluster.queued_behind.subscribe();
    cluster.env.spawn(async move {
        if queued.changed().await.is_ok() {
            let ahead = *queued.borrow();
            output::note(&format!(
                "the cluster limits how many backups run at once; waiting, with {ahead} ahead"
            ));
        }
    })
}

async fn check_level(ledger: &LedgerClient) -> Result<()> {
    let level = ledger.map().await?.level;
    ensure!(
        level >= Level::THIRD,
        LevelTooLow,
        "this needs format level {}, and the cluster is at {level}; see `cairn level`",
        Level::THIRD
    );
    Ok(())
}

fn state(backup: &Running) -> &'static str {
    match backup.writer {
        _ if backup.is_stopping => "stopping",
        Some(_) => "running",
        None => "waiting",
    }
}

fn describe(waits_for: WaitsFor) -> &'static str {
    match waits_for {
        WaitsFor::Source => "its own source",
        WaitsFor::Index => "lookups",
        WaitsFor::Upload => "its uploads",
        WaitsFor::OtherHosts => "other hosts' uploads of the same data",
        WaitsFor::Nodes => "nodes that are down or repairing",
        WaitsFor::Assessment => "the assessment of a loss",
        WaitsFor::Turn => "its turn",
    }
}
