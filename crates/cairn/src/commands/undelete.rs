//! `cairn undelete`

use std::collections::BTreeSet;

use cairn_core::{Level, Result, SnapshotId, ensure};
use cairn_env::Access;
use cairn_ledger::{
    Command, Forgotten, LedgerClient,
    queries::ListHosts,
    team::{GetLock, ListForgotten},
};
use serde_json::json;

use crate::{context::Context, exit::Exit, host_labels::HostLabels, output, units};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).multiple(true).args(["ids", "list", "host"]))]
pub struct Args {
    /// The snapshots to bring back
    #[arg(value_name = "ID", conflicts_with = "list")]
    ids: Vec<String>,
    /// Only this host's. Without ids, that is all of them
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Show what can be brought back, and change nothing
    #[arg(long)]
    list: bool,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    context.credential()?.require(if args.list { Access::Monitors } else { Access::Managers })?;
    let ledger = context.ledger_of_third_level().await?;
    let mut trash = ledger.ask(ListForgotten).await?;
    let labels = HostLabels::of_cluster(context).await?;
    trash.retain(|old| args.host.as_ref().is_none_or(|host| labels.of(&old.snapshot) == host));
    cairn_ledger::sort_by_age(&mut trash, |old| &old.snapshot.record);
    if args.list {
        let now = ledger.ask(GetLock).await?.1;
        let locked_for = |old: &Forgotten| now.until(old.locked_until);
        let value = |old: &Forgotten| {
            json!({
                "id": old.snapshot.id.to_string(),
                "host": labels.of(&old.snapshot),
                "time": units::rfc3339(old.snapshot.record.time),
                "forgotten": units::rfc3339(old.time),
                "locked_for_seconds": locked_for(old).as_secs_f64(),
            })
        };
        let row = |old: &Forgotten| {
            let (id, record) = (old.snapshot.id.to_string(), &old.snapshot.record);
            let [time, forgotten] = [record.time, old.time].map(units::local_time);
            let lock = if locked_for(old).is_zero() { "-".into() } else { units::period(locked_for(old)) };
            [id, time, output::escape(labels.of(&old.snapshot)), forgotten, lock]
        };
        context.print(&trash.iter().map(value).collect::<Vec<_>>(), || {
            output::table(["ID", "TIME", "HOST", "FORGOTTEN", "LOCKED FOR"], trash.iter().map(row))
        })?;
        return Ok(Exit::Complete);
    }
    let mut ids = BTreeSet::new();
    for text in &args.ids {
        let matches = |old: &&Forgotten| old.snapshot.id.to_string().starts_with(&text.to_lowercase());
        let found: Vec<_> = trash.iter().filter(matches).map(|old| old.snapshot.id).collect();
        ensure!(
            !found.is_empty() && !text.is_empty(),
            NoSuchSnapshot,
            "no forgotten snapshot {text:?} can be brought back; `cairn undelete --list` shows those that can"
        );
        ensure!(found.len() == 1, Invalid, "{} snapshots begin with {text}; give more digits", found.len());
        ids.extend(found);
    }
    if args.ids.is_empty() {
        ids.extend(trash.iter().map(|old| old.snapshot.id));
        if let Some(host) = args.host.filter(|_| ids.is_empty()) {
            ids.extend(listed_though_removed(&ledger, host).await?);
        }
        ensure!(
            !ids.is_empty(),
            NoSuchSnapshot,
            "that host has no forgotten snapshot that can be brought back"
        );
    }
    ledger.submit(Command::Undelete(ids.iter().copied().collect())).await?;
    context.print(
        &json!({ "undeleted": ids.iter().map(ToString::to_string).collect::<Vec<_>>() }),
        || {
            format!(
                "brought back {} snapshots; the policy may expire them again, see `cairn forget --policy -n`",
                ids.len()
            )
        },
    )?;
    Ok(Exit::Complete)
}

/// What a fill or a recovery has listed again of a removed host. To undelete that takes the removal back.
async fn listed_though_removed(ledger: &LedgerClient, name: String) -> Result<Vec<SnapshotId>> {
    let hosts = ledger.ask(ListHosts).await?;
    let Some(host) = hosts.iter().find(|host| host.name == name && host.is_removed) else {
        return Ok(Vec::new());
    };
    let listed = ledger.snapshots(Some(name.clone()), SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    let own = Vec::from_iter(listed.iter().filter(|(it, _)| it.host == host.id).map(|(it, _)| it.id));
    ensure!(
        own.is_empty() || ledger.refresh_map().await?.level >= Level::FOURTH,
        Invalid,
        "below format level 4, first run `cairn host remove {name}` again, and then this command"
    );
    Ok(own)
}
