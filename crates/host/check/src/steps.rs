//! Checking a large store in steps, so that the nodes do what needs no key, and an interruption loses only one step.
//!
//! Packs and series each fall in one of [`PARTS`] parts, and a check covers a row of those. The nodes first inspect its
//! packs, step by step. The snapshots follow, step by step, and by then it is known which packs they needn't examine.

use std::{ops::Range, sync::Arc, time::Duration};

use cairn_client::Cluster;
use cairn_collect::{Inspect, Inspected, PARTS};
use cairn_core::{Context, Epoch, ErrorKind, LedgerId, Result, Timestamp, envelope::Envelope};
use cairn_env::Disk;
use cairn_ledger::{messages::GetStatus, queries::GetLosses};
use serde::{Deserialize, Serialize};

use super::{ATTEMPTS, Options, Report, check_scope, scope::Scope};

const PROGRESS: Envelope = Envelope { name: "progress of a check", magic: *b"CRCK", version: 2 };
/// A check that was left for longer says too little of the store as it is, and starts over.
const LONGEST_BREAK: Duration = Duration::from_secs(14 * 24 * 3600);

pub struct Plan {
    /// How much of the store to cover, from 0 to 1. Each such share begins where the last one ended.
    pub share: f64,
    /// Whether to go on from where the same check was interrupted. A share always does.
    pub resumes: bool,
    /// One process is done with this many packs before the nodes have begun.
    pub few_packs: u64,
    /// Each step costs the nodes a pass over the index.
    pub packs_a_step: u64,
    /// Where the progress is kept, and under what name.
    pub folder: Arc<dyn Disk>,
    pub name: String,
}

impl Plan {
    pub const FEW_PACKS: u64 = 20_000;
    pub const PACKS_A_STEP: u64 = 2_000_000;

    /// Checks that cover or read different shares each have their own.
    fn file_name(&self, options: &Options<'_>) -> String {
        format!("{}-{}-{}", self.name, self.share, options.read_share)
    }
}

/// It is saved only while all is well, so a check that resumes finds any trouble again.
#[derive(Serialize, Deserialize)]
struct Progress {
    ledger: LedgerId,
    /// When it began. Any later loss may have hit what it has passed.
    last_loss: Epoch,
    first_part: u32,
    /// The packs of the parts before the first of these are done, and the snapshots of those before the second.
    next_parts: [u32; 2],
    inspected: Inspected,
    counts: [u64; 5],
}

impl Progress {
    fn new(ledger: LedgerId, last_loss: Epoch, first_part: u32) -> Self {
        Self {
            ledger,
            last_loss,
            first_part,
            next_parts: [first_part; 2],
            inspected: Inspected::default(),
            counts: [0; 5],
        }
    }
}

/// Like [`check`](super::check), by the plan. A chunk that several steps meet is counted in each.
pub async fn check_in_steps(cluster: &Cluster, options: Options<'_>, plan: Plan) -> Result<Report> {
    let (ledger, name) = (cluster.ledger.map().await?.ledger, plan.file_name(&options));
    let save = |progress: &Progress| {
        plan.folder
            .replace(&name, &PROGRESS.encode(&(cluster.env.wall_clock(), progress)))
            .context(|| "can't note how far the check has come")
    };
    let forget = || plan.folder.read(&name)?.map_or(Ok(()), |_| plan.folder.remove(&name));
    if plan.share >= 1.0 && !plan.resumes {
        forget()?;
    }
    let saved =
        plan.folder.read(&name)?.and_then(|bytes| PROGRESS.decode::<(Timestamp, Progress)>(&bytes).ok());
    let last_loss = cluster.ledger.ask(GetLosses { parent: None }).await?.last_loss;
    let is_recent = |time| cluster.env.wall_clock().since(time) <= LONGEST_BREAK;
    let mut progress = match saved.filter(|(_, saved)| saved.ledger == ledger) {
        Some((time, saved)) if saved.last_loss == last_loss && is_recent(time) => saved,
        outdated => Progress::new(ledger, last_loss, outdated.map_or(0, |(_, saved)| saved.first_part)),
    };
    let end = PARTS.min(progress.first_part + (plan.share * f64::from(PARTS)).ceil() as u32);
    let packs = if options.is_admin { cluster.ledger.ask(GetStatus).await?.summary.packs } else { 0 };
    let parts_a_step = (u64::from(PARTS) * plan.packs_a_step / packs.max(1)).clamp(1, PARTS.into()) as u32;
    let step_from = |first: u32| (first < end).then(|| first..end.min(first + parts_a_step));

    let mut is_inspected = packs > plan.few_packs;
    while is_inspected && let Some(parts) = step_from(progress.next_parts[0]) {
        let Some(inspected) = inspect(cluster, parts.clone()).await? else {
            is_inspected = false;
            break;
        };
        progress.inspected.add(inspected);
        progress.next_parts[0] = parts.end;
        if progress.inspected.suspects.is_empty() {
            save(&progress)?;
        }
        cluster.env.step("check.inspected").await;
    }

    let mut report = Report::with_counts(progress.counts);
    let (covered, seed) = (progress.first_part..end, cluster.env.random());
    // Only the index leads to the packs that no listed snapshot needs, and the nodes have read just their headers.
    let is_cleared = is_inspected && progress.inspected.suspects.is_empty() && options.read_share == 0.0;
    let mut reads_index = options.is_admin && !is_cleared;
    while let Some(series) = step_from(progress.next_parts[1]) {
        progress.next_parts[1] = series.end;
        let inspected = is_inspected.then_some(&progress.inspected);
        let scope = Scope::new(series, covered.clone(), inspected, std::mem::take(&mut reads_index), seed);
        report.add(check_scope(cluster, &options, &scope).await?);
        progress.counts = report.counts();
        if report.is_clean() && progress.next_parts[1] < end {
            save(&progress)?;
        }
        cluster.env.step("check.stepped").await;
    }
    if is_inspected {
        report.packs += progress.inspected.cleared_packs;
        report.degraded_packs += progress.inspected.degraded_packs;
    }
    // Damage stays until somebody acts, and mustn't keep the rest of the store from its turn. Silence passes.
    if plan.share < 1.0 && report.has_seen_all() {
        save(&Progress::new(ledger, last_loss, end % PARTS))?;
    } else if plan.share >= 1.0 {
        forget()?;
    }
    report.share =
        (plan.share < 1.0).then(|| [covered.start, covered.end].map(|it| f64::from(it) / f64::from(PARTS)));
    Ok(report)
}

/// `None` if the nodes can't do it. This process then does it itself, and so finds out what is wrong.
async fn inspect(cluster: &Cluster, parts: Range<u32>) -> Result<Option<Inspected>> {
    for _ in 0..ATTEMPTS {
        match cluster.ledger.ask(Inspect(parts.clone())).await {
            Ok(Ok(inspected)) => return Ok(Some(inspected)),
            Ok(Err(error)) => tracing::warn!(%error, "the nodes couldn't inspect their packs"),
            Err(error) if error.is(ErrorKind::Newer) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

impl Report {
    fn counts(&self) -> [u64; 5] {
        [self.snapshots, self.chunks, self.packs, self.bytes_read, self.degraded_packs]
    }

    fn with_counts([snapshots, chunks, packs, bytes_read, degraded_packs]: [u64; 5]) -> Self {
        Self { snapshots, chunks, packs, bytes_read, degraded_packs, ..Self::default() }
    }

    fn add(&mut self, mut step: Self) {
        let sums = std::array::from_fn(|at| self.counts()[at] + step.counts()[at]);
        [self.snapshots, self.chunks, self.packs, self.bytes_read, self.degraded_packs] = sums;
        // Later steps see what this check itself has marked.
        if self.bad_packs.is_empty() {
            self.lost_packs = step.lost_packs;
        }
        self.index_error = self.index_error.take().or(step.index_error);
        let named: std::collections::BTreeSet<_> = self.bad_packs.iter().map(|bad| bad.pack).collect();
        step.bad_packs.retain(|bad| !named.contains(&bad.pack));
        self.bad_packs.extend(step.bad_packs);
        self.damaged_snapshots.extend(step.damaged_snapshots);
        self.rotten_records += step.rotten_records;
        self.unchecked_packs += step.unchecked_packs;
        self.unchecked_snapshots.extend(step.unchecked_snapshots);
    }
}
