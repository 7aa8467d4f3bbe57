//! Giving the nodes a new ledger, unless an earlier run of the recovery has.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{LedgerId, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_ledger::{
    ClusterMap, Command, Remnant, Settings,
    messages::{GetStatus, Status},
    queries::GetRecovery,
};
use cairn_ledger_client::LedgerClient;
use cairn_reader::Cluster;
use futures::future::try_join_all;
use tokio::time::timeout;

use super::{Plan, Survey};

/// Several elections' worth. A ledger that answers within this isn't lost.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
const HALT_ATTEMPTS: u32 = 3;

/// What the admin asks for.
#[derive(Clone, Default)]
pub struct Wish {
    /// Replace even a ledger that works.
    pub anew: bool,
    /// The names of nodes that are switched off, and needn't be counted.
    pub gone: Vec<String>,
}

/// What is about to be done.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    Replace(&'a Plan),
    /// An earlier run has left a ledger to go on with.
    Resume,
    /// The ledger has a leader, and only needs to hear that the nodes of these names are gone.
    DeclareGone(&'a [String]),
    /// The ledger starts again from the disks of the voters of these names.
    TrustDisks(&'a [String]),
}

/// Returns a connection to a ledger that is being recovered, or `None` if declaring nodes gone was all that was needed. See
/// [`Plan::draw`] for `settle`. Nothing changes unless `approve` accepts the step, and it is asked again if other nodes answer by the end.
pub async fn take_over(
    env: &Env,
    seeds: Vec<Endpoint>,
    wish: &Wish,
    settle: impl Fn(&Settings) -> Settings,
    approve: impl Fn(Step) -> Result<()>,
) -> Result<Option<Cluster>> {
    let mut survey = Survey::hold(env, seeds.clone()).await?;
    if !wish.anew {
        let cluster = Cluster::connect(env.clone(), survey.endpoints());
        if let Some(status) = status_unless_lost(&cluster.ledger, &survey).await? {
            let has_declared = declare_gone(&cluster.ledger, &survey, &status, wish, &approve).await?;
            return match status.summary.recovering {
                true => approve(Step::Resume).map(|()| Some(cluster)),
                false if has_declared => Ok(None),
                false => Err(error!(Invalid, "the ledger works, so there is nothing to recover")),
            };
        }
        env.step("recovery.decided").await;
        // Nodes may have started during the wait for a leader.
        survey = Survey::hold(env, seeds.clone()).await?;
    }
    let id = LedgerId(env.random().max(1));
    let draw = |survey: &Survey| Plan::draw(survey, id, &settle)?.without(survey, &wish.gone);
    let draft = draw(&survey)?;
    approve(Step::Replace(&draft))?;
    draft.check_enough_answer()?;
    env.step("recovery.approved").await;
    // The seals stop only its confirmations. The halt also stops its nodes that don't answer.
    halt_those_that_work(env, &survey).await?;
    env.step("recovery.halt_asked").await;
    survey = survey.seal(env, &seeds).await?;
    let plan = draw(&survey)?;
    let answering = |plan: &Plan| Vec::from_iter(plan.ledger.map().members().map(|node| (node.id, node.up)));
    if answering(&plan) != answering(&draft) {
        approve(Step::Replace(&plan))?;
    }
    env.step("recovery.planned").await;
    let map = plan.carry_out(env).await?;
    let cluster = Cluster::connect(env.clone(), survey.endpoints());
    cluster.ledger.learn_map(map);
    Ok(Some(cluster))
}

/// For a ledger that has a leader. Says whether the admin has named any node that doesn't answer.
pub(super) async fn declare_gone(
    ledger: &LedgerClient,
    survey: &Survey,
    Status { map, reports, .. }: &Status,
    wish: &Wish,
    approve: impl Fn(Step) -> Result<()>,
) -> Result<bool> {
    let gone = survey.silent_of(map, &wish.gone)?;
    let nodes = || gone.iter().filter_map(|&node| map.node(node));
    let answers_leader = |node| reports.contains_key(&node);
    if let Some(node) = nodes().find(|node| answers_leader(node.id)) {
        return Err(error!(
            Invalid,
            "node {} isn't gone: the ledger's leader still hears from it", node.spec.name
        ));
    }
    survey.check_rest_is_most(&gone, answers_leader)?;
    if !gone.is_empty() {
        approve(Step::DeclareGone(&Vec::from_iter(nodes().map(|node| node.spec.name.clone()))))?;
        ledger.submit(Command::DeclareGone(gone.iter().copied().collect())).await?;
    }
    Ok(!gone.is_empty())
}

/// Halts each ledger that the nodes belong to, unless it has no leader.
async fn halt_those_that_work(env: &Env, survey: &Survey) -> Result<()> {
    let mut ledgers = BTreeMap::<_, (_, Vec<_>)>::new();
    for (said, node) in survey.findings.values().zip(survey.endpoints()) {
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

/// `None` if the ledger must be replaced.
pub(super) async fn status_unless_lost(ledger: &LedgerClient, survey: &Survey) -> Result<Option<Status>> {
    let Ok(status) = timeout(LEADER_PATIENCE, ledger.ask(GetStatus)).await else { return Ok(None) };
    let status = status?;
    // A run that was stopped while it sealed the nodes, or handed out a ledger, may have left the old one its leader.
    if status.summary.halted || survey.has_begun_to_replace(status.map.ledger) {
        return Ok(None);
    }
    let strays = survey.strays(status.map.ledger).join(", ");
    if !status.summary.recovering {
        ensure!(
            strays.is_empty(),
            Invalid,
            "the ledger works, but these nodes belong to another: {strays}. To take in what they hold, add --anew; \
             to drop it, with any backup that only they have, stop them and remove their data/"
        );
        return Ok(Some(status));
    }
    // A node whose `data/` was emptied joins the new ledger, and may still bring shards that nobody has looked at.
    let lineage = ledger.ask(GetRecovery).await?.map(|(lineage, _)| lineage);
    let can_resume = strays.is_empty() && !lineage.is_some_and(|lineage| survey.has_latecomer(&lineage));
    Ok(can_resume.then_some(status))
}
