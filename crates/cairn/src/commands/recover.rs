//! `cairn recover`

use cairn_api::recover::{self, Recovered, Request};
use cairn_core::{Code, Result, error};

use super::check;
use crate::{context::Context, exit::Exit, settings_file::Address, units};

#[derive(clap::Args)]
#[command(
    after_help = "Start every node that is left first. Without --yes it only shows what it would do. It \
    can be stopped and run again. Nothing is deleted until it has ended with exit code 0."
)]
pub struct Args {
    /// Go ahead
    #[arg(long)]
    yes: bool,
    /// Replace even a ledger that works, to take in nodes that have returned since the last recovery
    #[arg(long)]
    anew: bool,
    /// Keep the ledger, and start it again with a bare majority of its voters, as after a power cut. Only if none has gone back to an earlier disk
    #[arg(long, conflicts_with_all = ["anew", "code", "chunk_size"])]
    trust_disks: bool,
    /// These nodes are switched off, and stay so until they can reach the others. Needed unless most of the nodes answer. An address will do for a name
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

pub async fn run(
    Args { yes, anew, trust_disks, gone, nodes, code, chunk_size, check }: Args,
    context: &Context,
) -> Result<Exit> {
    let request = Request {
        anew,
        trusts_disks: trust_disks,
        gone,
        nodes,
        code,
        chunk_size,
        read_share: check.request().read_share,
    };
    if !yes {
        let proposal = recover::plan(context, &request).await?;
        context.print(&proposal, || proposal.description.clone())?;
        return Err(proposal
            .obstacle
            .unwrap_or(error!(NotConfirmed, "nothing has changed; to go ahead, add --yes")));
    }
    let recovered = recover::recover(context, &request).await?;
    let Recovered::Replaced(new) = &recovered else {
        context.print(&recovered, || {
            "Backups and changes are confirmed again. A node that returns counts again by itself; drain those that won't.".into()
        })?;
        return Ok(Exit::Complete);
    };
    if let count @ 1.. = new.pending_snapshots.len() {
        let pending = format!(
            "{count} snapshots are pending, since the fill may have yet to bring them from the mirror"
        );
        let has_damage = !new.check.damaged_snapshots.is_empty();
        let findings = if has_damage { check::text(&new.check) + "\n" } else { String::new() };
        let list =
            String::from_iter(new.pending_snapshots.iter().map(|id| format!("snapshot {id} is pending\n")));
        context.print(&recovered, || format!("{findings}{list}Backups work, but nothing is deleted yet."))?;
        return Err(error!(
            NeedsRecovery,
            "{pending}; run `cairn mirror fill` again, and until then restore them with --mirror. If that mirror is gone, \
             `cairn check` names what they lack"
        ));
    }
    let verdict = if new.ok {
        "Recovered. Drain the nodes that are gone, and revoke again any host that was revoked lately."
    } else {
        "Backups and restores work, but nothing is deleted yet. Bring missing nodes back, or mend what is \
         damaged, and run `cairn recover --yes` again. If a node was slow or lacked a disk the first time, add --anew. \
         If an erasure or its undo was killed, try `cairn erase --host NAME --mend`. \
         If a fill from a mirror was under way, run that again first, since it brings what is missing. \
         Forget a damaged snapshot only if all that fails, and once you have restored what you need of it."
    };
    context.print(&recovered, || format!("{}\n{verdict}", check::text(&new.check)))?;
    check::exit(&new.check).map(|_| Exit::complete_if(!new.may_lack_snapshots))
}
