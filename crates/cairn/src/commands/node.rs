//! `cairn node`

use std::{io, path::PathBuf, time::Duration};

use cairn_api::nodes;
use cairn_core::{Result, ensure};
use cairn_ledger::NodeSpec;
use cairn_node::invitations::LONGEST_VALIDITY;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};

use super::status::node_table;
use crate::{
    context::Context,
    exit::Exit,
    forecast::{self, Consent},
    node::{placement::Placement, process},
    output,
    settings_file::Address,
    units,
};

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Args {
    /// The folder with the node's node.toml and data/
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    /// For `cairn dev`: die with the parent, which has this process id
    #[arg(long, hide = true)]
    end_with_parent: Option<i32>,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a token that lets one new node join (admin only)
    Invite {
        #[arg(value_parser = units::parse_name)]
        name: String,
        #[command(flatten)]
        placement: Placement,
        /// The node only votes, and holds no shards. In a third place, it lets either of two sites be lost
        #[arg(long)]
        witness: bool,
        /// How long the token works, up to 24h
        #[arg(long, default_value = "1h", value_parser = parse_validity, value_name = "DURATION")]
        valid_for: Duration,
    },
    /// Make a new node's folder from a token. The node joins when it first starts
    Join {
        /// What `cairn node invite` printed, or - to read it from standard input
        token: String,
        /// Where to make the node's folder
        #[arg(long)]
        dir: PathBuf,
    },
    /// Write a lost node.toml again, from the node's disks (admin only). No other node need be up
    Reissue {
        #[arg(value_parser = units::parse_name)]
        name: String,
        /// Where hosts and other nodes reach the node
        #[arg(long, value_name = "HOST:PORT")]
        address: Address,
        /// The failure domain that it had. This is needed while the cluster is down
        #[arg(long, value_parser = units::parse_domain)]
        domain: Option<String>,
        /// It was a witness. This is needed only if no ledger is left to say so
        #[arg(long)]
        witness: bool,
        /// It was no witness
        #[arg(long, conflicts_with = "witness")]
        no_witness: bool,
        /// No other node can be started to say whether the cluster was filled from a mirror
        #[arg(long)]
        alone: bool,
        /// The node's folder, with what is left of its data/
        #[arg(long)]
        dir: PathBuf,
        /// A folder that `disks` named. Give each one if data/ was lost too
        #[arg(long, value_name = "DIR")]
        disk: Vec<PathBuf>,
    },
    /// List the nodes
    List,
    /// Move a node's shards to the others, and then remove it for good. One that is down is taken to be gone
    Drain {
        name: String,
        /// Stop its drain, and keep the node
        #[arg(long, conflicts_with_all = ["dry_run", "yes"])]
        cancel: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Give up the snapshots that only a silent node may know of, so that listings and collection stop waiting for it (admin only)
    GiveUp { name: String },
    /// Rebuild the shards of a site that is away on the other nodes. Its nodes stay members (admin only)
    Rebuild {
        /// The outer level of those nodes' domain
        #[arg(long, value_parser = units::parse_name)]
        site: String,
    },
}

impl Args {
    pub fn runs_node(&self) -> bool {
        self.action.is_none()
    }
}

fn parse_validity(text: &str) -> Result<Duration, String> {
    units::parse_duration_up_to(LONGEST_VALIDITY, text)
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    match args.action {
        None => {
            if let Some(parent) = args.end_with_parent {
                set_parent_process_death_signal(Some(Signal::KILL)).map_err(io::Error::from)?;
                ensure!(Pid::as_raw(getppid()) == parent, Io, "the process that started this node has ended");
            }
            process::run(&args.dir.expect("clap requires it")).await?;
        }
        Some(Action::Invite { name, placement, witness, valid_for }) => {
            let spec = NodeSpec { is_witness: witness, ..placement.of(name) };
            let invited = nodes::invite(context, spec, valid_for).await?;
            context.print(&invited, || invited.token.clone())?
        }
        Some(Action::Join { token, dir }) => {
            let token = if token == "-" { io::read_to_string(io::stdin())? } else { token };
            let joined = nodes::join(&token, &dir).await?;
            context.print(&joined, || {
                format!("made node {}; start it with `cairn node --dir {}`", joined.name, output::path(&dir))
            })?
        }
        Some(Action::Reissue { name, address, domain, witness, no_witness, alone, dir, disk }) => {
            let is_witness = (witness || no_witness).then_some(witness);
            reissue(
                context,
                nodes::Reissue { name, address, domain, is_witness, is_alone: alone, dir, disks: disk },
            )
            .await?
        }
        Some(Action::List) => {
            let nodes = nodes::list(context).await?;
            context.print(&nodes, || node_table(&nodes))?
        }
        Some(Action::Drain { name, cancel: true, .. }) => {
            let reply = nodes::cancel_drain(context, &name).await?;
            context.print(&reply, || match reply.cancelled {
                true => format!("{name} stays, and takes its share of the data again"),
                false => format!("{name} isn't being drained"),
            })?
        }
        Some(Action::Drain { name, consent, .. }) => drain(context, &name, &consent).await?,
        Some(Action::GiveUp { name }) => {
            let reply = nodes::give_up(context, &name).await?;
            context.print(&reply, || {
                format!("listings and collection no longer wait for {name}, which stays a member")
            })?
        }
        Some(Action::Rebuild { site }) => {
            let reply = nodes::rebuild_site(context, &site).await?;
            context.print(&reply, || {
                let (size, all) = (units::bytes(reply.bytes), units::bytes(reply.bytes + reply.left_bytes));
                format!("other nodes are free to take {size} of the {all} in {site}, and rebuild that; see `cairn status`")
            })?
        }
    }
    Ok(Exit::Complete)
}

async fn reissue(context: &Context, request: nodes::Reissue) -> Result<()> {
    let dir = output::path(&request.dir);
    let reply = nodes::reissue(context, request).await?;
    if reply.is_origin_unknown {
        output::note(
            "warning: no other node answers. If this cluster was ever filled from a mirror, its other nodes may \
             refuse this one; then start one of them, remove the new file, and run this again",
        );
    }
    context.print(&reply, || {
        let disks = if reply.disks.is_empty() { "data/".into() } else { output::escape(reply.disks.join(", ")) };
        format!(
            "wrote node.toml for {} in the domain {}, with its shards in {disks}\n\
             Set any options that it had again, and start it with `cairn node --dir {dir}`. Any other copy of this node must stay off.",
            reply.name, reply.domain
        )
    })
}

async fn drain(context: &Context, name: &str, consent: &Consent) -> Result<()> {
    let plan = nodes::plan_drain(context, name).await?;
    consent.obtain(plan.sacrifice())?;
    if plan.ends_sites() {
        let loss = format!(
            "{name} is the only witness, and unless you invite another first, the loss of a site may stop backups and restores"
        );
        consent.obtain_for(&loss, false)?;
        if consent.dry_run {
            output::note(&format!("warning: {loss}"));
        }
    }
    let is_witness = plan.is_of_witness();
    let reply = if consent.dry_run { plan.preview() } else { plan.carry_out(context).await? };
    let fate = match (consent.dry_run, reply.gone) {
        (true, true) => format!("{name} is down, and would be taken to be gone; nothing has changed"),
        (true, false) => format!("{name} can be drained; nothing has changed"),
        (false, true) if is_witness => format!("{name} is down, so it is taken to be gone"),
        (false, true) => format!(
            "{name} is down, so it is taken to be gone, and its shards are rebuilt from the other nodes; keep its disks until \
             `cairn status` says healthy"
        ),
        (false, false) => {
            format!("draining {name}; it can be switched off once `cairn node list` no longer shows it")
        }
    };
    context.print(&reply, || forecast::text(&reply.plan) + &fate)
}
