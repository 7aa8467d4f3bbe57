//! `cairn recover`

use std::time::Duration;

use cairn_client::Cluster;
use cairn_collect::recovery::{Adopted, Inquest, Plan, adopt};
use cairn_core::{Code, LedgerId, Result, ensure, error};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{Command, Settings, messages::GetStatus};
use serde_json::json;
use tokio::time::timeout;

use super::check;
use crate::{Exit, context::Context, output, settings_file::Address, units};

/// Several elections' worth. A ledger that answers within this isn't lost.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Start every node that is left first. Without --yes it only shows what it would do. It \
    can be stopped and run again. Nothing is deleted until it has ended with exit code 0."
)]
pub struct Args {
    /// Replace the ledger
    #[arg(long)]
    yes: bool,
    /// Replace even a ledger that works, to take in nodes that have returned since the last recovery
    #[arg(long)]
    anew: bool,
    /// Also ask this node. Needed only for nodes that neither the credential nor any ledger names
    #[arg(long = "node", value_name = "HOST:PORT")]
    nodes: Vec<Address>,
    /// Data and parity shards [default: as remembered, or the widest on the disks]
    #[arg(long, value_name = "K+M")]
    code: Option<Code>,
    /// The mean size of a chunk [default: as remembered, or 64KiB]
    #[arg(long, value_parser = units::parse_bytes, value_name = "BYTES")]
    chunk_size: Option<u64>,
    #[command(flatten)]
    check: check::Args,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let credential = context.credential()?;
    let env = credential.env()?;
    credential.admin()?;
    let seeds = credential.seeds().into_iter().chain(args.nodes.iter().map(Address::endpoint));
    let inquest = Inquest::hold(&env, seeds.clone().collect()).await?;
    let mut cluster = Cluster::connect(env.clone(), inquest.endpoints());
    let mut listed_snapshots = None;
    if args.anew || !can_resume(&cluster, &inquest).await? {
        env.step("recovery.decided").await;
        // Nodes may have started during the wait for a leader.
        let inquest = if args.anew { inquest } else { Inquest::hold(&env, seeds.collect()).await? };
        let plan = Plan::draw(&inquest, LedgerId(env.random().max(1)), |known| args.over(known))?;
        if !args.yes {
            context
                .print(&json!({ "ok": false, "silent_nodes": names(&plan, false) }), || describe(&plan))?;
            return Err(error!(Invalid, "nothing has changed; to go ahead, add --yes"));
        }
        output::note(&describe(&plan));
        listed_snapshots = plan.listed_snapshots;
        env.step("recovery.planned").await;
        let map = plan.carry_out(&env).await?;
        cluster = Cluster::connect(env, inquest.endpoints());
        cluster.ledger.learn_map(map);
    }
    let show = |Adopted { packs, snapshots, unreadable }| {
        output::note(&format!(
            "adopted {packs} packs and {snapshots} snapshots; {unreadable} objects unreadable"
        ));
    };
    // The check names a record that doesn't decrypt.
    let size_of = |record: &SnapshotRecord| {
        credential
            .keys_of(&record.host)
            .and_then(|keys| record.open(&keys))
            .map_or(0, |details| details.bytes)
    };
    adopt(&cluster, size_of, show).await?;
    let ledger = cluster.ledger.map().await?.ledger;

    let report = check::examine(&args.check, context, &cluster).await?;
    // A snapshot whose record wasn't found is unknown to the check, and collection would take its chunks.
    if let Some(listed) = listed_snapshots.filter(|&listed| report.is_clean() && listed > report.snapshots) {
        return Err(error!(
            NotFound,
            "the old ledger listed {listed} snapshots, and only {} were found, so nothing is deleted yet. Bring missing \
             nodes back and add --anew, or run `cairn recover` again to go on without the rest",
            report.snapshots
        ));
    }
    let verdict = if report.is_clean() {
        cluster.ledger.submit(Command::EndRecovery).await?;
        "Recovered. Drain the nodes that are gone, and revoke again any host that was revoked lately."
    } else {
        "Backups and restores work, but nothing is deleted yet. Mend or forget what is damaged, and run \
         `cairn recover` again."
    };
    let value =
        json!({ "ok": report.is_clean(), "ledger": ledger.to_string(), "check": check::value(&report) });
    context.print(&value, || format!("{}\n{verdict}", check::text(&report)))?;
    check::exit(&report)
}

impl Args {
    fn over(&self, known: &Settings) -> Settings {
        let chunk_bytes = self.chunk_size.map_or(known.chunk_bytes, |bytes| bytes.try_into().unwrap_or(0));
        Settings { code: self.code.unwrap_or(known.code), chunk_bytes, ..known.clone() }
    }
}

/// Whether an earlier run has left a working ledger on all the nodes. It refuses a ledger that needs no recovery.
async fn can_resume(cluster: &Cluster, inquest: &Inquest) -> Result<bool> {
    let Ok(status) = timeout(LEADER_PATIENCE, cluster.ledger.ask(GetStatus)).await else { return Ok(false) };
    let status = status?;
    if status.summary.halted {
        return Ok(false);
    }
    let strays = inquest.strays(status.map.ledger).join(", ");
    if !status.summary.recovering {
        ensure!(!strays.is_empty(), Invalid, "the ledger works, so there is nothing to recover");
        return Err(error!(
            Invalid,
            "the ledger works, but these nodes belong to another: {strays}. To take in what they hold, add --anew; \
             to drop it, stop them and remove their data/"
        ));
    }
    Ok(strays.is_empty())
}

fn names(plan: &Plan, are_up: bool) -> Vec<&str> {
    plan.ledger.map().members().filter(|node| node.up == are_up).map(|node| node.spec.name.as_str()).collect()
}

fn describe(plan: &Plan) -> String {
    let mut lines = vec![format!("{} shards are on {}.", plan.shards, names(plan, true).join(", "))];
    let silent = names(plan, false).join(", ");
    lines.extend(
        (!silent.is_empty()).then(|| format!("No answer from {silent}: what only they hold is left out.")),
    );
    let Settings { code, chunk_bytes, .. } = plan.ledger.settings();
    lines.push(match plan.listed_snapshots {
        Some(count) => format!("The old ledger last listed {count} snapshots. Its hosts and settings are kept."),
        None => format!(
            "No node remembers the old ledger, so every host must be added again. The code will be {code}, and \
             the chunk size {}.",
            units::bytes((*chunk_bytes).into())
        ),
    });
    lines.join("\n")
}
