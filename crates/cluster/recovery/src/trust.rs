//! Starting the ledger again as it is, on the admin's word that no voter has an old disk.
//!
//! After a power cut, a bare quorum of voters can't rule that out (rule 20). With the word they end the term and catch up with the best
//! of their logs, as after any restart. A false word can cost commits, and the ledger then halts once a node proves that.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{NodeId, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_ledger::messages::GetStatus;
use cairn_ledger_service::{PrepareForTrust, TrustDisk};
use cairn_reader::Cluster;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::{
    Step, Survey, Wish,
    survey::Finding,
    takeover::{declare_gone, status_unless_lost},
};

/// The new leader may have a large state to load, and must then hear from the other nodes.
const START_PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);
const OTHERWISE: &str = "run `cairn recover` without --trust-disks";

/// It never replaces the ledger. The nodes of these names are declared `gone`, and nothing changes unless `approve` accepts each step.
pub async fn trust_disks(
    env: &Env,
    seeds: Vec<Endpoint>,
    gone: &[String],
    approve: impl Fn(Step) -> Result<()>,
) -> Result<()> {
    let survey = Survey::hold(env, seeds).await?;
    let ledger = Cluster::connect(env.clone(), survey.endpoints()).ledger;
    let gone_nodes = if let Some(status) = status_unless_lost(&ledger, &survey).await? {
        // It may have started during the survey, whose answers then don't fit together.
        ensure!(!gone.is_empty(), Invalid, "the ledger works, so there is nothing to recover");
        survey.silent_of(&status.map, gone)?
    } else {
        let (voters, gone_nodes) = survey.voters_to_trust(gone)?;
        approve(Step::TrustDisks(&Vec::from_iter(voters.iter().map(|said| said.spec.name.clone()))))?;
        let prepare = async |said: &&Finding| env.call(&said.endpoint(), &PrepareForTrust).await;
        let starts = try_join_all(voters.iter().map(prepare)).await?;
        let trust = async |(said, start): (&&Finding, _)| env.call(&said.endpoint(), &TrustDisk(start)).await;
        try_join_all(voters.iter().zip(starts).map(trust)).await?;
        gone_nodes
    };
    let is_heard = async {
        loop {
            let status = ledger.ask(GetStatus).await?;
            let is_most = survey.check_rest_is_most(&gone_nodes, |node| status.reports.contains_key(&node));
            if status.summary.halted || is_most.is_ok() {
                return Result::<_>::Ok(status);
            }
            sleep(PAUSE).await;
        }
    };
    let status = timeout(START_PATIENCE, is_heard).await.map_err(|_| {
        error!(
            NoCluster,
            "the ledger hasn't started; check that the nodes reach each other, and run this again"
        )
    })??;
    ensure!(
        !status.summary.halted,
        NeedsRecovery,
        "a node has shown that the ledger went back in time; {OTHERWISE}"
    );
    declare_gone(&ledger, &survey, &status, &Wish { anew: false, gone: gone.to_vec() }, approve)
        .await
        .map(drop)
}

impl Survey {
    /// The voters that answer with their logs, and the silent nodes that are called by the names `gone`.
    fn voters_to_trust(&self, gone: &[String]) -> Result<(Vec<&Finding>, BTreeSet<NodeId>)> {
        let (Some(newest), Some(log)) = (self.newest(), self.best_log()) else {
            return Err(error!(
                Invalid,
                "no node that answers has the ledger's log; start a voter, or {OTHERWISE}"
            ));
        };
        let ledger = newest.map.ledger;
        ensure!(
            !self.has_begun_to_replace(ledger)
                && self.strays(ledger).is_empty()
                && !self.memories().any(|memory| memory.has_halt),
            NeedsRecovery,
            "the ledger has halted, or a recovery has begun to replace it; {OTHERWISE}"
        );
        let has_log = |node: &NodeId| self.memory(*node).is_some_and(|memory| memory.log.is_some());
        for side in log.voters.iter().filter(|side| !side.is_empty()) {
            let count = side.iter().copied().filter(has_log).count();
            ensure!(
                count > side.len() / 2,
                TooFewNodes,
                "only {count} of the {} voters answer with their logs; start more, or {OTHERWISE}",
                side.len()
            );
        }
        let has_seen_more = |said: &&Finding| {
            let noted =
                said.milestone.iter().filter(|seen| seen.ledger() == ledger).map(|seen| seen.position);
            noted
                .chain(said.remnant.as_ref().map(|copy| copy.position))
                .any(|position| position.0 > log.end.1)
        };
        if let Some(Finding { spec, .. }) = self.findings.values().find(has_seen_more) {
            return Err(error!(
                NeedsRecovery,
                "node {} has seen commits that no voter's disk has, so those disks are old; start more voters, or {OTHERWISE}",
                spec.name
            ));
        }
        // Rule 43. The silent nodes could otherwise have other voters by now, and be confirming backups.
        let gone_nodes = self.silent_of(&newest.map, gone)?;
        let mut rest = self.electorate().cloned().unwrap_or_default();
        rest.nodes.retain(|node, _| !gone_nodes.contains(node));
        let answers = |node| self.findings.contains_key(&node);
        // A voter that is only cut off could later vouch for a state that is no longer the latest.
        let is_most = rest.is_most(answers);
        let needs_no_name =
            |node| answers(node) || is_most && !log.voters.iter().any(|it| it.contains(&node));
        let unnamed = rest.names_of_others(needs_no_name);
        ensure!(!rest.nodes.is_empty(), NeedsRecovery, "no node remembers the members; {OTHERWISE}");
        ensure!(
            unnamed.is_empty(),
            TooFewNodes,
            "nodes that don't answer may still be running. Start them, or if they are switched off, add --gone {}",
            Vec::from_iter(gone.iter().map(String::as_str).chain(unnamed)).join(",")
        );
        let is_voter =
            |said: &&Finding| has_log(&said.node) && log.voters.iter().any(|it| it.contains(&said.node));
        Ok((self.findings.values().filter(is_voter).collect(), gone_nodes))
    }
}
