//! Showing, holding and raising the format level during an upgrade.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{ErrorCode, Level, Result, ensure, error};
use cairn_env::{Access, Endpoint, Env, Rpc};
use cairn_ledger::{
    Command,
    level::{GetLevels, Hold, Levels, Raise, Support},
};
use cairn_ledger_client::LedgerClient;
use futures::future::join_all;
use serde::Serialize;

use crate::{Call, Topic};

const PATIENCE: Duration = Duration::from_secs(5);
const LEADER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub enum Change {
    /// Keeps the present level, so that nodes can still go back to the release before.
    Hold,
    /// Ends a hold. The level then rises once every node supports a higher one.
    Release,
    /// Ends a hold and raises the level now, without the nodes that are down, and with `clients` without older hosts
    /// either. This can't be undone.
    Raise { clients: bool },
}

#[derive(Serialize)]
pub struct Shown {
    pub level: Level,
    pub client_level: Level,
    pub held: bool,
    pub nodes: Vec<NodeLevel>,
    /// The hosts that are too old, as far as the nodes know.
    pub old_hosts: BTreeSet<String>,
    /// False if the audit record may lack the change.
    #[serde(skip)]
    pub is_complete: bool,
}

#[derive(Serialize)]
pub struct NodeLevel {
    pub name: String,
    /// `None` if it doesn't answer.
    pub supports: Option<Level>,
    pub holds: bool,
}

/// What the nodes say of themselves. No leader is asked, since there may be none in the middle of an upgrade.
struct Survey {
    level: Level,
    client_level: Level,
    /// A node that doesn't answer has no `Support`.
    nodes: Vec<(String, Endpoint, Option<Support>)>,
    /// The hosts that are too old, as far as the nodes know.
    old_hosts: BTreeSet<String>,
}

pub async fn show(call: &Call) -> Result<Shown> {
    call.credential()?.require(Access::Monitors)?;
    let ledger = call.ledger()?;
    Ok(Survey::take(ledger.env(), &ledger.seeds()).await?.into())
}

pub async fn change(call: &Call, change: Change) -> Result<Shown> {
    call.credential()?.require(Access::Monitors)?;
    let ledger = call.ledger()?;
    let (env, seeds) = (ledger.env(), ledger.seeds());
    let before = Survey::take(env, &seeds).await?;
    let held = matches!(change, Change::Hold).then_some(before.level);
    before.set_hold(env, held).await?;
    let is_recorded = before.level < Level::FOURTH || record(call, &ledger, held.is_some()).await;
    if let Change::Raise { clients } = change {
        ledger.ask(Raise { clients }).await?;
    }
    Ok(Shown { is_complete: is_recorded, ..Survey::take(env, &seeds).await?.into() })
}

/// A hold needs no leader, but the audit record does.
async fn record(call: &Call, ledger: &LedgerClient, is_held: bool) -> bool {
    let answer = tokio::time::timeout(LEADER_PATIENCE, ledger.submit(Command::NoteLevelHold(is_held))).await;
    let answer = answer.unwrap_or_else(|_| Err(error!(Unavailable, "no leader answers")));
    if let Err(error) = &answer {
        call.warn(Topic::NotAudited, format!("the audit record may lack this ({error}); run it again later"));
    }
    answer.is_ok()
}

async fn ask<R: Rpc>(env: &Env, node: &Endpoint, request: &R) -> Result<R::Reply> {
    let answer = tokio::time::timeout(PATIENCE, env.call(node, request)).await;
    answer.unwrap_or_else(|_| Err(error!(Unavailable, "{} doesn't answer", node.address)))
}

impl Survey {
    async fn take(env: &Env, seeds: &[Endpoint]) -> Result<Self> {
        let answers = join_all(seeds.iter().map(|seed| ask(env, seed, &GetLevels))).await;
        let fullest =
            answers.into_iter().max_by_key(|answer| answer.as_ref().ok().map(|said| said.members.len()));
        let fullest = fullest.expect("a client has a seed").map_err(|error| match error.code {
            ErrorCode::Unavailable | ErrorCode::NotRunning => error.with_code(ErrorCode::NoCluster),
            _ => error,
        });
        let Levels { mut level, mut client_level, members, .. } = fullest?;
        ensure!(
            !members.is_empty(),
            Unavailable,
            "no node that answers has the ledger yet; see `cairn status`"
        );
        let answers = join_all(members.iter().map(|(_, node)| ask(env, node, &GetLevels))).await;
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
        let answers = join_all(answering.map(|(_, node, _)| ask(env, node, &request))).await;
        ensure!(!answers.is_empty(), Unavailable, "no member answers at its address; see `cairn status`");
        answers.into_iter().collect()
    }
}

impl From<Survey> for Shown {
    fn from(Survey { level, client_level, nodes, old_hosts }: Survey) -> Self {
        let node = |(name, _, support): (String, Endpoint, Option<Support>)| NodeLevel {
            name,
            supports: support.map(|support| support.newest),
            holds: support.is_some_and(|support| support.holds(level)),
        };
        let nodes = Vec::from_iter(nodes.into_iter().map(node));
        Self {
            level,
            client_level,
            held: nodes.iter().any(|node| node.holds),
            nodes,
            old_hosts,
            is_complete: true,
        }
    }
}
