//! Asking the cluster for a collection.

use cairn_core::Result;
use cairn_ledger::{Command, leader_rpc};
use cairn_ledger_client::LedgerClient;
use serde::{Deserialize, Serialize};

use crate::collection::{Options, Progress, Retired};

/// Starts a collection, or asks after the one that has this ticket.
#[derive(Clone, Serialize, Deserialize)]
pub struct Collect {
    pub ticket: u64,
    pub options: Options,
}
leader_rpc!(Collect, "collect.run", Managers, Report);

#[derive(Serialize, Deserialize)]
pub struct Report {
    /// Differs when another leader has begun the job anew.
    pub job: u64,
    pub progress: Progress,
    pub outcome: Option<Result<()>>,
    /// Known once the caller's own round has ended.
    pub retired: Retired,
    #[serde(default)]
    pub waits: Vec<String>,
    #[serde(default)]
    pub notices: Vec<String>,
    /// Always true. A caller of 0.4.0 doesn't purge without it.
    #[serde(default)]
    pub can_purge: bool,
}

/// How a collection stands.
pub struct Update {
    pub progress: Progress,
    /// The nodes that it has awaited for some seconds, each as "node n5 to read trees".
    pub waits: Vec<String>,
    /// Whole sentences about the nodes that it goes on without, or awaits though they are down.
    pub notices: Vec<String>,
}

/// Empties the trash of what is due, runs a collection in the cluster, and waits for it, through changes of leader.
pub async fn collect(
    ledger: &LedgerClient,
    options: Options,
    mut show: impl FnMut(&Update),
) -> Result<Progress> {
    // The wait may outlast every node that the credential names.
    let map = ledger.refresh_map().await?;
    if !options.dry_run {
        // Once, and now. A round may begin much later, or again, when more has been forgotten.
        ledger.submit(Command::Discard { grace: options.grace(&map.settings.policy) }).await?;
    }
    let (mut done, mut rounds) = (Progress::default(), Vec::new());
    loop {
        let round = run_round(ledger, options, &mut show).await?;
        done = round.after(&done);
        rounds.push(round);
        if !options.purge || options.dry_run || !may_get_further(&rounds) {
            return Ok(done);
        }
    }
}

/// Whether a purge needs another round. One takes only so many packs, and none of a backup whose crash it is the first
/// to notice. Retiring packs is no progress in itself: a busy cluster has new garbage for each round, and a lost pack stays.
fn may_get_further(rounds: &[Progress]) -> bool {
    match rounds {
        [] => true,
        [.., last] if last.packs_deferred == 0 => false,
        [_] => true,
        [_, last] => last.packs_retired > 0,
        [.., before, last] => last.packs_retired > 0 && last.packs_deferred < before.packs_deferred,
    }
}

async fn run_round(
    ledger: &LedgerClient,
    options: Options,
    show: &mut impl FnMut(&Update),
) -> Result<Progress> {
    let request = Collect { ticket: ledger.env().random(), options };
    let (mut job, mut earlier, mut total) = (None, Progress::default(), Progress::default());
    loop {
        let report = ledger.ask(request.clone()).await?;
        if job.replace(report.job) != Some(report.job) && !options.dry_run {
            earlier = total;
        }
        total = report.progress.after(&earlier);
        show(&Update { progress: total, waits: report.waits, notices: report.notices });
        if let Some(outcome) = report.outcome {
            // A leader may have died between retiring packs and saying so.
            total.packs_retired = total.packs_retired.max(report.retired.packs);
            total.bytes_freed = total.bytes_freed.max(report.retired.bytes);
            return outcome.map(|()| total);
        }
    }
}

#[test]
fn a_purge_goes_on_while_it_gains_and_ends_beside_a_lost_pack_however_much_new_garbage_comes() {
    let rounds_run = |deferred: &[u64]| {
        let round = |&packs_deferred| Progress { packs_deferred, packs_retired: 5, ..Progress::default() };
        let rounds = Vec::from_iter(deferred.iter().map(round));
        (1..=rounds.len()).find(|&count| !may_get_further(&rounds[..count]))
    };
    assert_eq!(rounds_run(&[1; 100]), Some(3));
    assert_eq!(rounds_run(&[1, 40, 30, 20, 10, 0, 0]), Some(6));
}
