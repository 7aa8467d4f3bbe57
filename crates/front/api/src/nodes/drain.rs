//! Moving a node's shards to the others, and then removing it for good.

use std::time::Duration;

use cairn_core::{NodeId, Result, error};
use cairn_ledger::{Command, NodeState, messages::WhoLeads};
use cairn_ledger_client::LedgerClient;
use cairn_ledger_policy::{Assess, forecast};
use serde::Serialize;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    Call,
    forecast::{Forecast, Sacrifice},
    status,
};

/// Together, twice as long as the leader may take to mark a node down.
const DOWN_CHECKS: u32 = 20;
const DOWN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A drain that the cluster can do. Nothing has changed yet.
pub struct DrainPlan {
    name: String,
    node: NodeId,
    is_down: bool,
    is_witness: bool,
    ends_sites: bool,
    forecast: Forecast,
}

#[derive(Serialize)]
pub struct Draining {
    /// The node's name. `None` in a dry run.
    pub draining: Option<String>,
    /// It is down, so it is taken to be gone, and its shards are rebuilt from the other nodes.
    pub gone: bool,
    pub plan: Forecast,
}

#[derive(Serialize)]
pub struct DrainCancelled {
    pub staying: String,
    /// False if it wasn't being drained.
    pub cancelled: bool,
}

pub async fn plan_drain(call: &Call, name: &str) -> Result<DrainPlan> {
    let (ledger, node) = named(call, name).await?;
    let is_down = is_down(&ledger, node).await?;
    let status = status::fetch(&ledger).await?;
    let planned = forecast::Forecast::of_drain(&status.map, &status.usage(), node)?;
    let is_witness = status.map.is_witness(node);
    let ends_sites = status.map.witnesses().map(|witness| witness.id).eq([node]);
    Ok(DrainPlan {
        name: name.into(),
        node,
        is_down,
        is_witness,
        ends_sites,
        forecast: Forecast::of(&planned),
    })
}

/// Why a drain of this node would be refused, if it would.
pub async fn obstacle_to_drain(call: &Call, name: &str) -> Result<Option<String>> {
    let status = status::fetch(&call.ledger()?).await?;
    let node = status.map.named(name).ok_or_else(|| error!(NoSuchNode, "no node is called {name:?}"))?.id;
    let plan = move || forecast::Forecast::of_drain(&status.map, &status.usage(), node).err();
    Ok(call.ledger()?.env().blocking(plan).await.map(|refusal| refusal.message))
}

impl DrainPlan {
    /// What a dead node added to the redundancy has gone with it, and its drain can only bring some back.
    pub fn sacrifice(&self) -> Option<Sacrifice> {
        self.forecast.sacrifice().filter(|_| !self.is_down)
    }

    pub fn is_of_witness(&self) -> bool {
        self.is_witness
    }

    /// The node is the only witness, without which the sites count as racks. Ask a person first, even if it is down.
    pub fn ends_sites(&self) -> bool {
        self.ends_sites
    }

    /// The reply of a dry run.
    pub fn preview(&self) -> Draining {
        Draining { draining: None, gone: self.is_down, plan: self.forecast }
    }

    /// Returns once the drain has begun.
    pub async fn carry_out(self, call: &Call) -> Result<Draining> {
        let (Self { name, node, is_down, forecast, .. }, ledger) = (self, call.ledger()?);
        ledger
            .change(
                [Command::Drain(node)].into_iter().chain(is_down.then_some(Command::GiveUp(node))).collect(),
            )
            .await?;
        Ok(Draining { draining: Some(name), gone: ledger.map().await?.is_gone(node), plan: forecast })
    }
}

pub async fn cancel_drain(call: &Call, name: &str) -> Result<DrainCancelled> {
    let (ledger, node) = named(call, name).await?;
    let is_leaving = ledger.map().await?.node(node).is_some_and(|node| node.state != NodeState::Active);
    if is_leaving {
        ledger.submit(Command::CancelDrain(node)).await?;
    }
    Ok(DrainCancelled { staying: name.into(), cancelled: is_leaving })
}

#[derive(Serialize)]
pub struct GivenUp {
    pub given_up: String,
}

/// Ends the doubt that a silent node leaves about the list of snapshots. The node stays a member, and keeps its shards.
pub async fn give_up(call: &Call, name: &str) -> Result<GivenUp> {
    call.credential()?.admin()?;
    let (ledger, node) = named(call, name).await?;
    ledger.ask(cairn_ledger::successors::GiveUpOn(node)).await?;
    Ok(GivenUp { given_up: name.into() })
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

async fn named(call: &Call, name: &str) -> Result<(LedgerClient, NodeId)> {
    call.credential()?.require(cairn_env::Access::Managers)?;
    let ledger = call.ledger()?;
    let node = ledger.map().await?.named(name).map(|node| node.id);
    let node = node.ok_or_else(|| error!(NoSuchNode, "no node is called {name:?}; see `cairn node list`"))?;
    Ok((ledger, node))
}
