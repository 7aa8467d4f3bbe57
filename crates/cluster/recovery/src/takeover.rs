//! Giving the nodes a new ledger, unless an earlier run of the recovery has.

use std::time::Duration;

use cairn_client::Cluster;
use cairn_core::{LedgerId, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_ledger::{LedgerClient, Settings, messages::GetStatus, queries::GetRecovery};
use tokio::time::timeout;

use super::{Inquest, Plan};

/// Several elections' worth. A ledger that answers within this isn't lost.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);

/// Returns a connection to the new ledger. With `anew` even a ledger that works is replaced. See [`Plan::draw`] for
/// `settle`. Nothing changes unless `approve` accepts the plan. It is given `None` if an earlier run has left a ledger to go on with.
pub async fn take_over(
    env: &Env,
    seeds: Vec<Endpoint>,
    anew: bool,
    settle: impl FnOnce(&Settings) -> Settings,
    approve: impl FnOnce(Option<&Plan>) -> Result<()>,
) -> Result<Cluster> {
    let mut inquest = Inquest::hold(env, seeds.clone()).await?;
    if !anew {
        let cluster = Cluster::connect(env.clone(), inquest.endpoints());
        if can_resume(&cluster.ledger, &inquest).await? {
            return approve(None).map(|()| cluster);
        }
        env.step("recovery.decided").await;
        // Nodes may have started during the wait for a leader.
        inquest = Inquest::hold(env, seeds).await?;
    }
    let plan = Plan::draw(&inquest, LedgerId(env.random().max(1)), settle)?;
    approve(Some(&plan))?;
    env.step("recovery.planned").await;
    let map = plan.carry_out(env).await?;
    let cluster = Cluster::connect(env.clone(), inquest.endpoints());
    cluster.ledger.learn_map(map);
    Ok(cluster)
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
