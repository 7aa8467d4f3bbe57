//! `cairn node`

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Context as _, Level, NodeId, Principal, Result, ensure, error};
use cairn_env::{Env, OsRuntime};
use cairn_ledger::{
    Command, LedgerClient, NodeSpec, NodeState, Outcome, messages::WhoLeads, policy::forecast::Forecast,
};
use cairn_net::TcpNetwork;
use cairn_node::invitations::{Invite, LONGEST_VALIDITY, Redeem};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde_json::json;
use tokio::time::{Instant, sleep_until, timeout};

use super::status::{self, NodeRow};
use crate::{
    context::Context,
    credential::random_secret,
    exit::Exit,
    forecast::{self, Consent},
    node::{
        process,
        settings::{self, NodeSettings, Placement, SETTINGS_FILE},
        token::Token,
    },
    output, settings_file, units,
};

/// Together, twice as long as the leader may take to mark a node down.
const DOWN_CHECKS: u32 = 20;
const DOWN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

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
        Some(Action::Invite { name, placement, valid_for }) => {
            invite(context, placement.of(name), valid_for).await?
        }
        Some(Action::Join { token, dir }) => join(context, token, &dir).await?,
        Some(Action::List) => {
            let status = status::fetch(&context.ledger()?).await?;
            let nodes = NodeRow::all(&status);
            context.print(&nodes, || NodeRow::table(&nodes))?;
        }
        Some(Action::Drain { name, cancel: true, .. }) => cancel_drain(context, &name).await?,
        Some(Action::Drain { name, consent, .. }) => drain(context, &name, &consent).await?,
    }
    Ok(Exit::Complete)
}

async fn invite(context: &Context, spec: NodeSpec, valid_for: Duration) -> Result<()> {
    let authority = context.credential()?.admin()?.authority;
    let ledger = context.ledger()?;
    let status = status::fetch(&ledger).await?;
    // Two live processes under one id would each answer for the other's shards and votes.
    for node in status.map.members() {
        let NodeSpec { name, address, .. } = &node.spec;
        ensure!(
            *name != spec.name,
            Invalid,
            "there is a node called {name} already; give the new one another name"
        );
        ensure!(!node.up || *address != spec.address, Invalid, "node {name} is running at {address} already");
    }
    // Someone else may have used the earlier token. A new id voids the certificate that they got.
    if let Some(invited) = status.map.named(&spec.name) {
        ledger.submit(Command::Drain(invited.id)).await?;
    }
    let Outcome::Node(id) = ledger.submit(Command::InviteNode(spec.clone())).await? else {
        return Err(error!(Corrupt, "the ledger gave no node id"));
    };
    let settings =
        NodeSettings::new(spec, settings_file::seeds(&status.map), authority.issue(Principal::Node(id)));
    let leader =
        status.map.node(status.leader).ok_or_else(|| error!(Corrupt, "the leader is not on the map"))?;
    let token = Token {
        holder: leader.endpoint(),
        authority: settings.identity.authority.clone(),
        secret: random_secret(),
    };
    ledger
        .env()
        .call(&token.holder, &Invite { secret: token.secret, valid_for, settings: settings.render() })
        .await?;
    context.print(&json!({ "token": token.to_string() }), || token.to_string())
}

async fn join(context: &Context, token: String, dir: &Path) -> Result<()> {
    let token: Token = if token == "-" { io::read_to_string(io::stdin())? } else { token }.parse()?;
    settings::claim_folder(dir)?;
    let env = Env::new(OsRuntime::current(), TcpNetwork::stranger(&token.authority)?);
    let redeem = Redeem { secret: token.secret, nonce: env.random() };
    let text = env.call(&token.holder, &redeem).await.context(|| "can't join")?;
    settings_file::write_private(&dir.join(SETTINGS_FILE), &text)?;
    let name = NodeSettings::load(dir)?.name;
    context.print(&json!({ "name": name, "dir": dir.to_string_lossy() }), || {
        format!("made node {name}; start it with `cairn node --dir {}`", output::path(dir))
    })
}

/// A machine that has only just died is up in the ledger, so this calls it, and gives the leader time to agree.
async fn is_down(ledger: &LedgerClient, id: NodeId) -> Result<bool> {
    for _ in 0..DOWN_CHECKS {
        let map = ledger.refresh_map().await?;
        let Some(node) = map.node(id).filter(|node| node.up) else { return Ok(true) };
        let began = Instant::now();
        if let Ok(Ok(_)) = timeout(DOWN_CHECK_INTERVAL, ledger.env().call(&node.endpoint(), &WhoLeads)).await
        {
            break;
        }
        sleep_until(began + DOWN_CHECK_INTERVAL).await;
    }
    Ok(false)
}

async fn named(context: &Context, name: &str) -> Result<(LedgerClient, NodeId)> {
    context.credential()?.require(cairn_env::Access::Managers)?;
    let ledger = context.ledger()?;
    let node = ledger.map().await?.named(name).map(|node| node.id);
    let node = node.ok_or_else(|| error!(NoSuchNode, "no node is called {name:?}; see `cairn node list`"))?;
    Ok((ledger, node))
}

async fn drain(context: &Context, name: &str, consent: &Consent) -> Result<()> {
    let (ledger, node) = named(context, name).await?;
    let is_down = is_down(&ledger, node).await?;
    let status = status::fetch(&ledger).await?;
    let plan = Forecast::of_drain(&status.map, &status.usage(), node)?;
    // What a dead node added to the redundancy has gone with it, and its drain can only bring some back.
    if !is_down {
        consent.obtain(&plan)?;
    }
    let (plan, text) = (forecast::value(&plan), forecast::text(&plan));
    if consent.dry_run {
        let fate = if is_down { "is down, and would be taken to be gone" } else { "can be drained" };
        let value = json!({ "draining": null, "gone": is_down, "plan": plan });
        return context.print(&value, || format!("{text}{name} {fate}; nothing has changed"));
    }
    let gives_up = is_down && ledger.map().await?.level >= Level::SECOND;
    ledger
        .change([Command::Drain(node)].into_iter().chain(gives_up.then_some(Command::GiveUp(node))).collect())
        .await?;
    let is_gone = ledger.map().await?.is_gone(node);
    context.print(&json!({ "draining": name, "gone": is_gone, "plan": plan }), || match is_gone {
        true => format!(
            "{text}{name} is down, so it is taken to be gone, and its shards are rebuilt from the other nodes; keep \
             its disks until `cairn status` says healthy"
        ),
        false => {
            format!("{text}draining {name}; it can be switched off once `cairn node list` no longer shows it")
        }
    })
}

async fn cancel_drain(context: &Context, name: &str) -> Result<()> {
    let (ledger, node) = named(context, name).await?;
    let is_leaving = ledger.map().await?.node(node).is_some_and(|node| node.state != NodeState::Active);
    if is_leaving {
        ledger.submit(Command::CancelDrain(node)).await?;
    }
    context.print(&json!({ "staying": name, "cancelled": is_leaving }), || match is_leaving {
        true => format!("{name} stays, and takes its share of the data again"),
        false => format!("{name} isn't being drained"),
    })
}
