//! Giving the nodes a new ledger, unless an earlier run of the recovery has.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{LedgerId, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_ledger::{
    ClusterMap, Command, LedgerClient, Remnant, Settings, messages::GetStatus, queries::GetRecovery,
};
use cairn_reader::Cluster;
use futures::future::try_join_all;
use tokio::time::timeout;

use super::{Inquest, Plan};

/// Several elections' worth. A ledger that answers within this isn't lost.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
const HALT_ATTEMPTS: u32 = 3;

/// Returns a connection to the new ledger. With `anew` even a ledger that works is replaced. See [`Plan::draw`] for
/// `settle`. Nothing changes unless `approve` accepts the plan, and it is asked again if other nodes answer by the end. It is given `None` if an earlier run has left a ledger to go on with.
pub async fn take_over(
    env: &Env,
    seeds: Vec<Endpoint>,
    anew: bool,
    settle: impl Fn(&Settings) -> Settings,
    approve: impl Fn(Option<&Plan>) -> Result<()>,
) -> Result<Cluster> {
    let mut inquest = Inquest::hold(env, seeds.clone()).await?;
    if !anew {
        let cluster = Cluster::connect(env.clone(), inquest.endpoints());
        if can_resume(&cluster.ledger, &inquest).await? {
            return approve(None).map(|()| cluster);
        }
        env.step("recovery.decided").await;
        // Nodes may have started during the wait for a leader.
        inquest = Inquest::hold(env, seeds.clone()).await?;
    }
    let id = LedgerId(env.random().max(1));
    let draft = Plan::draw(&inquest, id, &settle)?;
    approve(Some(&draft))?;
    draft.check_room()?;
    env.step("recovery.approved").await;
    // What a working ledger confirms from now on would be in no copy that the plan was drawn from.
    halt_those_that_work(env, &inquest).await?;
    env.step("recovery.halt_asked").await;
    inquest = Inquest::hold(env, seeds).await?;
    let plan = Plan::draw(&inquest, id, &settle)?;
    let answering = |plan: &Plan| Vec::from_iter(plan.ledger.map().members().map(|node| (node.id, node.up)));
    if answering(&plan) != answering(&draft) {
        approve(Some(&plan))?;
    }
    env.step("recovery.planned").await;
    let map = plan.carry_out(env).await?;
    let cluster = Cluster::connect(env.clone(), inquest.endpoints());
    cluster.ledger.learn_map(map);
    Ok(cluster)
}

/// Halts each ledger that the nodes belong to, unless it has no leader.
async fn halt_those_that_work(env: &Env, inquest: &Inquest) -> Result<()> {
    let mut ledgers = BTreeMap::<_, (_, Vec<_>)>::new();
    for (said, node) in inquest.testimonies.values().zip(inquest.endpoints()) {
        if let Some(Remnant { map, .. }) = &said.remnant {
            ledgers.entry(map.ledger).or_insert((map, Vec::new())).1.push(node);
        }
    }
    let halt = async |(map, nodes): (&ClusterMap, _)| {
        let ledger = Cluster::connect(env.clone(), nodes).ledger;
        // The request then names its ledger, so it can't halt the successor however late it arrives.
        ledger.learn_map(map.clone());
        for _ in 0..HALT_ATTEMPTS {
            // Other nodes pass a question on to a leader that this machine can't reach, but no such command.
            let halt = timeout(LEADER_PATIENCE, ledger.submit(Command::Halt));
            let (halt, status) = tokio::join!(biased; halt, timeout(LEADER_PATIENCE, ledger.ask(GetStatus)));
            if matches!(halt, Ok(Ok(_))) || !matches!(status, Ok(Ok(status)) if !status.summary.halted) {
                return Ok(());
            }
        }
        Err(error!(
            Unavailable,
            "the ledger works, but its leader can't be asked to halt it, so no ledger was replaced; run this on a machine \
             that reaches the leader, or stop that node"
        ))
    };
    try_join_all(ledgers.into_values().map(halt)).await.map(drop)
}

/// Whether an earlier run has left a working ledger on all the nodes. It refuses a ledger that needs no recovery.
async fn can_resume(ledger: &LedgerClient, inquest: &Inquest) -> Result<bool> {
    let Ok(status) = timeout(LEADER_PATIENCE, ledger.ask(GetStatus)).await else { return Ok(false) };
    let status = status?;
    // A run that was stopped while it handed out a ledger may have left the old one its majority.
    if status.summary.halted || inquest.has_successor_of(status.map.ledger) {
        return Ok(false);
    }
    let strays = inquest.strays(status.map.ledger).join(", ");
    if !status.summary.recovering {
        ensure!(!strays.is_empty(), Invalid, "the ledger works, so there is nothing to recover");
        return Err(error!(
            Invalid,
            "the ledger works, but these nodes belong to another: {strays}. To take in what they hold, add --anew; \
             to drop it, with any backup that only they have, stop them and remove their data/"
        ));
    }
    // A node whose `data/` was emptied joins the new ledger, and may still bring shards that nobody has looked at.
    let lineage = ledger.ask(GetRecovery).await?.map(|(lineage, _)| lineage);
    Ok(strays.is_empty() && !lineage.is_some_and(|lineage| inquest.has_latecomer(&lineage)))
}
