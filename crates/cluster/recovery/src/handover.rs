//! Moving the nodes to the new ledger.
//!
//! The old one may work after all, or come back at any moment, and confirm backups in groups that the plan knows
//! nothing of. So the nodes first move to a halted ledger, under which their shards can't change, and the one that
//! they keep is drawn from what they hold then. A recovery that is stopped in between finds a halted ledger, and
//! begins again.

use std::time::Duration;

use cairn_core::{Context, LedgerId, Position, Principal, Result, ensure, error};
use cairn_env::{Backoff, Env};
use cairn_ledger::{ClusterMap, Command, Ledger, Node, Proposal, messages::Succeed};
use cairn_ledger_policy as policy;
use futures::future::try_join_all;

use super::{
    Plan, Survey,
    survey::{Finding, wait_while_loading},
};

/// A node restarts once it has a new ledger, and its answer may be lost with the old process.
const ATTEMPTS: u32 = 100;
const PAUSE: Duration = Duration::from_millis(200);

impl Plan {
    pub(super) fn check_enough_answer(&self) -> Result<()> {
        // The adoption writes an index, and would wait in vain for nodes to take it.
        ensure!(
            policy::groups::grant(self.ledger.map(), 0, &[], true).is_ok(),
            Invalid,
            "too few nodes answer to keep two copies of anything, so no ledger was replaced; start another, if need be \
             with a lost node's node.toml and an empty data/"
        );
        self.lack_of_nodes.clone().map_or(Ok(()), Err)
    }

    /// Gives a new ledger to every node that answered, and returns its map.
    pub async fn carry_out(&self, env: &Env) -> Result<ClusterMap> {
        self.check_enough_answer()?;
        let mut halted = self.ledger.clone();
        let halt = Proposal::new(Principal::Admin, env.wall_clock(), Command::Halt);
        halted.apply(Position(halted.position().0 + 1), halt)?;
        hand_over(env, &halted).await?;
        env.step("recovery.halted").await;

        let findings =
            on_each_node(&halted, async |node| finding_under(env, node, halted.id()).await).await?;
        let findings = findings.into_iter().map(|said| (said.node, said)).collect();
        let survey = Survey {
            findings,
            silent_seeds: Default::default(),
            inventory: halted.inventory(),
            others: Vec::new(),
            inventory_of_placement: None,
            highest_level: halted.level(),
            time: env.wall_clock(),
            is_after_handover: true,
            found_unexplained_halt: false,
        };
        let Self { ledger, .. } =
            Self::draw_with_gap(&survey, LedgerId(env.random().max(1)), Clone::clone, 0)?;
        hand_over(env, &ledger).await?;
        env.step("recovery.founded").await;
        Ok(ledger.map().clone())
    }
}

async fn hand_over(env: &Env, ledger: &Ledger) -> Result<()> {
    let pieces = Succeed::pieces(ledger);
    let send = async |node: &Node| {
        for piece in &pieces {
            env.call(&node.endpoint(), piece).await?;
        }
        env.step("recovery.handed_over").await;
        Ok(())
    };
    on_each_node(ledger, send).await.map(drop)
}

async fn finding_under(env: &Env, node: &Node, ledger: LedgerId) -> Result<Finding> {
    let said = wait_while_loading(env, &node.endpoint()).await?;
    let has_moved = said.remnant.as_ref().is_some_and(|remnant| remnant.map.ledger == ledger);
    has_moved.then_some(said).ok_or_else(|| error!(Unavailable, "it hasn't restarted with the new ledger"))
}

/// Does this for each of the ledger's nodes that is up, again and again while that node is unavailable.
async fn on_each_node<T>(ledger: &Ledger, attempt: impl AsyncFn(&Node) -> Result<T>) -> Result<Vec<T>> {
    let persist =
        async |node: &Node| Backoff::new(PAUSE, PAUSE).retry(ATTEMPTS, async || attempt(node).await).await;
    let nodes = ledger.map().members().filter(|node| node.up);
    try_join_all(nodes.map(async |node| persist(node).await.context(|| format!("node {}", node.spec.name))))
        .await
}
