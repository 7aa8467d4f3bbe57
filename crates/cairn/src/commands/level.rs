//! `cairn level`

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{Level, Result, ensure, error};
use cairn_env::{Endpoint, Env, Rpc};
use cairn_ledger::{
    Command, LedgerClient,
    level::{GetLevels, Hold, Levels, Raise, Support},
};
use futures::future::join_all;
use serde_json::json;

use crate::{context::Context, exit::Exit, output};

const PATIENCE: Duration = Duration::from_secs(5);
const LEADER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the level, and what each node supports (the default)
    Show,
    /// Keep the present level, so that nodes can still go back to the release before
    Hold,
    /// End a hold. The level then rises once every node supports a higher one
    Release,
    /// End a hold and raise the level now, without the nodes that are down. This can't be undone
    Raise {
        /// Don't wait for hosts either. Those that run an older release must be upgraded before their next backup
        #[arg(long)]
        clients: bool,
    },
}

/// What the nodes say of themselves. No leader is asked, since there may be none in the middle of an upgrade.
struct Survey {
    level: Level,
    client_level: Level,
    /// A node that doesn't answer has no `Support`.
    nodes: Vec<(String, Endpoint, Option<Support>)>,
    /// The hosts that last ran a release before 0.4.0.
    old_hosts: BTreeSet<String>,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    context.credential()?.require(cairn_env::Access::Monitors)?;
    let ledger = context.ledger()?;
    let (env, seeds) = (ledger.env(), ledger.seeds());
    let before = Survey::take(env, &seeds).await?;
    let action = args.action.unwrap_or(Action::Show);
    let held = match action {
        Action::Show => return before.show(context),
        Action::Hold => Some(before.level),
        Action::Release | Action::Raise { .. } => None,
    };
    before.set_hold(env, held).await?;
    let is_recorded = before.level < Level::FOURTH || record(&ledger, held.is_some()).await;
    if let Action::Raise { clients } = action {
        ledger.ask(Raise { clients }).await?;
    }
    let exit = Survey::take(env, &seeds).await?.show(context)?;
    Ok(if is_recorded { exit } else { Exit::Incomplete })
}

/// A hold needs no leader, but the audit record does.
async fn record(ledger: &LedgerClient, is_held: bool) -> bool {
    let answer = tokio::time::timeout(LEADER_PATIENCE, ledger.submit(Command::NoteLevelHold(is_held))).await;
    let answer = answer.unwrap_or_else(|_| Err(error!(Unavailable, "no leader answers")));
    if let Err(error) = &answer {
        output::note(&format!("warning: the audit record may lack this ({error}); run it again later"));
    }
    answer.is_ok()
}

async fn call<R: Rpc>(env: &Env, node: &Endpoint, request: &R) -> Result<R::Reply> {
    let answer = tokio::time::timeout(PATIENCE, env.call(node, request)).await;
    answer.unwrap_or_else(|_| Err(error!(Unavailable, "{} doesn't answer", node.address)))
}

impl Survey {
    async fn take(env: &Env, seeds: &[Endpoint]) -> Result<Self> {
        let answers = join_all(seeds.iter().map(|seed| call(env, seed, &GetLevels))).await;
        let fullest =
            answers.into_iter().max_by_key(|answer| answer.as_ref().ok().map(|said| said.members.len()));
        let Levels { mut level, mut client_level, members, .. } = fullest.expect("a client has a seed")?;
        ensure!(
            !members.is_empty(),
            Unavailable,
            "no node that answers has the ledger yet; see `cairn status`"
        );
        let answers = join_all(members.iter().map(|(_, node)| call(env, node, &GetLevels))).await;
        let mut old_hosts = BTreeSet::new();
        for said in answers.iter().flatten() {
            old_hosts.extend(said.old_hosts.iter().cloned());
            (level, client_level) = (level.max(said.level), client_level.max(said.client_level));
        }
        let supports = answers.into_iter().map(|answer| answer.ok().map(|said| said.support));
        let nodes = members.into_iter().zip(supports).map(|((name, at), support)| (name, at, support));
        Ok(Self { level, client_level, nodes: nodes.collect(), old_hosts })
    }

    /// One node's hold is enough, since the level waits for every member.
    async fn set_hold(&self, env: &Env, held: Option<Level>) -> Result<()> {
        let (answering, request) = (self.nodes.iter().filter(|(.., support)| support.is_some()), Hold(held));
        let answers = join_all(answering.map(|(_, node, _)| call(env, node, &request))).await;
        ensure!(!answers.is_empty(), Unavailable, "no member answers at its address; see `cairn status`");
        answers.into_iter().collect()
    }

    fn show(&self, context: &Context) -> Result<Exit> {
        let Self { level, client_level, nodes, old_hosts } = self;
        let holds = |support: &Option<Support>| support.is_some_and(|support| support.holds(*level));
        let is_held = nodes.iter().any(|(.., support)| holds(support));
        let describe = |(name, _, support): &(String, Endpoint, Option<Support>)| json!({ "name": name, "supports": support.map(|support| support.newest), "holds": holds(support) });
        let described: Vec<_> = nodes.iter().map(describe).collect();
        let report = json!({
            "level": level, "client_level": client_level, "held": is_held, "nodes": described, "old_hosts": old_hosts,
        });
        context.print(&report, || {
            let rows = nodes.iter().map(|(name, _, support)| {
                let newest = support.map_or("no answer".into(), |support| support.newest.to_string());
                [name.clone(), newest, if holds(support) { "yes" } else { "no" }.into()]
            });
            let held = if is_held { ", held until `cairn level release`" } else { "" };
            let table = output::table(["NODE", "SUPPORTS", "HOLDS"], rows);
            let names = Vec::from_iter(old_hosts.iter().cloned()).join(", ");
            let advice = match *level < Level::FIFTH {
                _ if old_hosts.is_empty() => String::new(),
                true => format!(
                    "Level 5 waits for these hosts, which last ran a release before 0.4.0: {names}\n\
                     Upgrade each and let it back up, or revoke it. `cairn level raise --clients` cuts them off.\n\n"
                ),
                false => format!("These hosts are refused until they run 0.4.0 or later: {names}\n\n"),
            };
            format!("level    {level}{held}\nclients  {client_level}\n\n{advice}{table}")
        })?;
        Ok(Exit::Complete)
    }
}
