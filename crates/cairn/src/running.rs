//! Showing the backups that run, or wait for their turn.

use std::time::Duration;

use cairn_api::running::{self, Backup, Stopped};
use cairn_client::Cluster;
use cairn_core::Result;
use cairn_env::Task;
use cairn_ledger::admission::WaitsFor;

use crate::{context::Context, output, units};

pub async fn list(context: &Context) -> Result<()> {
    let backups = running::list(context).await?;
    let row = |backup: &Backup| {
        let age = humantime::format_duration(Duration::from_secs(backup.age_seconds)).to_string();
        let [bytes, sent] =
            [backup.bytes, backup.bytes_sent].map(|bytes| bytes.map_or("-".into(), units::bytes));
        let state = format!("{}{}", backup.state, if backup.first { ", first backup" } else { "" });
        [output::escape(&backup.host), state, age, bytes, sent, backup.waits_for.map_or("-", describe).into()]
    };
    context.print(&backups, || match backups.is_empty() {
        true => "no backup is running or waiting".into(),
        false => {
            output::table(["HOST", "STATE", "AGE", "BYTES", "SENT", "WAITS FOR"], backups.iter().map(row))
        }
    })
}

pub async fn stop(context: &Context, host: String) -> Result<()> {
    let reply = running::stop(context, host).await?;
    let Stopped { host, stopped: count } = &reply;
    context.print(&reply, || match count {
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
