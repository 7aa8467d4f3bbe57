//! `cairn recover`

use cairn_core::{Code, Level, Result, SnapshotId, ensure, error};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    Command, LOST_LEDGER_HOLD, LedgerClient, Settings, keeping::GetRetention, messages::GetStatus,
    queries::GetRecovery,
};
use cairn_recovery::{Adopted, Plan, Step, Wish, adopt, take_over};
use serde_json::json;

use super::check;
use crate::{context::Context, exit::Exit, output, settings_file::Address, units};

const RESUMING: &str = "A recovery is under way. It will be finished, and if its check passes, whatever it hasn't found is deleted.";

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
    /// These nodes are switched off, and stay so until they can reach the others. Needed unless most of the nodes answer
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    gone: Vec<String>,
    /// Also ask this node. Needed for nodes that neither the credential nor any ledger names, and to take drained ones back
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
    let approve = |step: Step| {
        let (plan, text) = match step {
            Step::Replace(plan) => args.check_consent(plan).map(|()| (Some(plan), describe(plan)))?,
            Step::Resume => (None, RESUMING.into()),
            Step::DeclareGone(names) => {
                (None, format!("The ledger is kept, and goes on without {}.", names.join(", ")))
            }
        };
        if !args.yes {
            let silent = plan.map(|plan| names(plan, false)).unwrap_or_default();
            context.print(&json!({ "ok": false, "silent_nodes": silent }), || text)?;
            let lack_of_nodes = plan.and_then(|plan| plan.lack_of_nodes.clone());
            return Err(
                lack_of_nodes.unwrap_or(error!(NotConfirmed, "nothing has changed; to go ahead, add --yes"))
            );
        }
        output::note(&text);
        Ok(())
    };
    let wish = Wish { anew: args.anew, gone: args.gone.clone() };
    let Some(cluster) = take_over(&env, seeds.collect(), &wish, |known| args.over(known), approve).await?
    else {
        context.print(&json!({ "ok": true, "gone": wish.gone }), || {
            "Backups and changes are confirmed again. A node that returns counts again by itself; drain those that won't.".into()
        })?;
        return Ok(Exit::Complete);
    };
    let show = |Adopted { packs, snapshots, unreadable }| {
        output::note(&format!(
            "adopted {packs} packs and {snapshots} snapshots; {unreadable} objects unreadable"
        ));
    };
    // The check names a record that doesn't decrypt.
    let size_of = |record: &SnapshotRecord| {
        credential.keys_for(record).and_then(|keys| record.open(&keys)).ok().map(|details| details.bytes)
    };
    adopt(&cluster, size_of, show).await?;
    check_is_no_fill(&cluster.ledger).await?;
    let map = cluster.ledger.map().await?;
    super::host::name_relabelled(&cluster.ledger).await?;

    // Only from level 3 can a ledger mark the snapshots that it can't vouch for.
    let how = if map.level < Level::THIRD {
        cairn_api::check::Request { read_share: 1.0, ..Default::default() }
    } else {
        args.check.request()
    };
    let report = cairn_api::check::examine(context, &cluster, how).await?;
    let verdict = if report.ok {
        cluster.ledger.submit(Command::EndRecovery).await?;
        "Recovered. Drain the nodes that are gone, and revoke again any host that was revoked lately."
    } else {
        "Backups and restores work, but nothing is deleted yet. Bring missing nodes back, or mend or forget what is \
         damaged, and run `cairn recover --yes` again. If a node was slow or lacked a disk the first time, add --anew."
    };
    let unverified = cluster.ledger.ask(GetStatus).await?.summary.unverified_snapshots;
    if unverified > 0 {
        output::note(&format!(
            "{unverified} snapshots may rest on copies that nobody has verified. Their hosts' next backups read and verify \
             everything, unless `cairn check --read-data` has done so first."
        ));
    }
    let is_on_hold = map.level >= Level::THIRD
        && cluster.ledger.ask(GetRetention).await?.holds.0.contains_key(LOST_LEDGER_HOLD);
    if is_on_hold {
        output::note(&format!(
            "The old ledger's holds, lock and rules may not all be known, so its snapshots are on hold. Set those again, \
             and then run `cairn hold release {LOST_LEDGER_HOLD}`. Snapshots that were forgotten may be listed again."
        ));
    }
    let value = json!({ "ok": report.ok, "on_hold": is_on_hold, "ledger": map.ledger.to_string(), "unverified_snapshots": unverified, "check": report });
    context.print(&value, || format!("{}\n{verdict}", check::text(&report)))?;
    check::exit(&report)
}

/// Only the fill knows what its mirror protects. No level records which of the two a ledger was made for, but a fill stores
/// each snapshot's record again, and a recovery adopts them where they lie.
async fn check_is_no_fill(ledger: &LedgerClient) -> Result<()> {
    let Some((lineage, _)) = ledger.ask(GetRecovery).await? else { return Ok(()) };
    let mut inherited = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    inherited.retain(|(snapshot, _)| lineage.has_inherited(snapshot.record.writer));
    ensure!(
        inherited.is_empty() || inherited.iter().any(|(it, _)| lineage.has_inherited(it.object.id.writer())),
        Invalid,
        "this cluster was filled from a mirror, so run `cairn mirror fill` again; if that mirror is gone, set the lock and the \
         holds that it had, and add --anew"
    );
    Ok(())
}

impl Args {
    /// A drain ended the trust in a node. That the credential or another node still has its address doesn't renew it.
    fn check_consent(&self, plan: &Plan) -> Result<()> {
        let is_named = |address: &str| self.nodes.iter().any(|node| *node.endpoint().address == *address);
        let options = Vec::from_iter(plan.taken_back.iter().map(|node| format!("--node {}", node.address)));
        ensure!(
            plan.taken_back.iter().all(|node| is_named(&node.address)),
            Invalid,
            "drained nodes have gone on with an earlier ledger, and may have backups that no others have; to take them back, \
             add --anew {}; to go on without what they hold, stop them",
            options.join(" ")
        );
        Ok(())
    }

    fn over(&self, known: &Settings) -> Settings {
        let chunk_bytes = self.chunk_size.map_or(known.chunk_bytes, |bytes| bytes.try_into().unwrap_or(0));
        Settings { code: self.code.unwrap_or(known.code), chunk_bytes, ..known.clone() }
    }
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
        Some(count) => format!("The old ledger last listed {count} snapshots. They are kept, with its hosts and settings."),
        None => format!(
            "No node remembers the old ledger, so every host must be added again. The code will be {code}, and \
             the chunk size {}.",
            units::bytes((*chunk_bytes).into())
        ),
    });
    lines.extend(plan.has_merged.then(|| {
        "The nodes remember different ledgers. The snapshots, holds and revocations of all are kept, with the longer lock \
         and rules; see `cairn policy` afterwards."
            .into()
    }));
    lines.extend(plan.may_lack_protections.then(|| {
        "No node that answers has all of the old ledger's commits, so holds, a lock, longer rules or revocations may be lost."
            .into()
    }));
    lines.join("\n")
}
