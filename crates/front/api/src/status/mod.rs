//! The cluster's health, capacity and backlog, and the hosts that need a look.

mod findings;
mod hosts;
mod mirror;
mod node_row;
mod outlook;
mod redundancy;
mod sites;

use std::time::Duration;

use cairn_core::{Code, Epoch, Error, Level, Result, Timestamp, error, escape};
use cairn_env::Access;
use cairn_ledger::{
    Node,
    fleet::{Age, GetFleet, ListLateChecks},
    messages::{GetStatus, Status},
    queries::{GetMirroring, ListAwaited, ListOtherMirrors},
};
use cairn_ledger_client::LedgerClient;
use cairn_ledger_policy::Assess;
use cairn_node::RollCall;
use serde::Serialize;
use utoipa::ToSchema;

use self::redundancy::Redundancy;
pub use self::{
    findings::{Concern, Finding},
    hosts::{Attention, LateSpotCheck},
    mirror::{MirrorStanding, lag_seconds},
    node_row::NodeRow,
    outlook::{Addition, Outlook, Transfer, TransferKind},
    redundancy::{Losses, Resilience, Wait},
    sites::SiteRow,
};
use crate::{Call, jobs::OLD_AFTER, json::as_text};

/// A backup waits out a long outage, but someone who asks for the status wants to hear of it.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
pub struct Request {
    /// A host's last backup is called old after this long. `None` is [`OLD_AFTER`].
    pub old_after: Option<Duration>,
}

/// `docs/reference/cli.md` says what each field means.
#[derive(Serialize, ToSchema)]
pub struct Health {
    pub healthy: bool,
    /// The alarms and their advice, with what the data survives.
    #[serde(skip)]
    pub findings: Vec<Finding>,
    pub leader: Option<String>,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub code: Code,
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    #[schema(value_type = u32)]
    pub level: Level,
    #[schema(value_type = u32)]
    pub client_level: Level,
    /// Some nodes or hosts support a level that the cluster doesn't use yet.
    #[serde(skip)]
    pub level_can_rise: bool,
    #[serde(flatten)]
    pub resilience: Resilience,
    #[serde(flatten)]
    pub space: Space,
    #[serde(flatten)]
    pub outlook: Outlook,
    pub segments: u64,
    pub snapshots: u64,
    pub waiting_backups: u64,
    pub snapshot_bytes: u64,
    pub packs: u64,
    pub lost_packs: u64,
    pub damaged_snapshots: u64,
    pub unverified_snapshots: u64,
    pub deltas: u64,
    pub index_entries: u64,
    /// The sum of the next two.
    pub unsettled_writers: u64,
    #[serde(skip)]
    pub open_backups: u64,
    #[serde(skip)]
    pub awaiting_salvage: u64,
    /// How many backups may run at once. Zero is no limit.
    #[serde(skip)]
    pub max_backups: u32,
    pub recovering: bool,
    pub halted: bool,
    pub collecting: bool,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub last_collected: Option<Timestamp>,
    pub mirror: Option<MirrorStanding>,
    /// The scheduled mirrors after the first.
    pub other_mirrors: Vec<MirrorStanding>,
    pub nodes: Vec<NodeRow>,
    /// `None` for a host, which mustn't learn the names of others.
    pub hosts: Option<Attention>,
    pub late_spot_checks: Vec<LateSpotCheck>,
    #[serde(skip)]
    pub host_count: u64,
}

pub async fn status(call: &Call, request: Request) -> Result<Health> {
    let ledger = call.ledger()?;
    let status = fetch(&ledger).await?;
    let hosts = match call.credential()?.may(Access::Monitors) {
        true => {
            let age =
                Age { now: ledger.env().wall_clock(), old_after: request.old_after.unwrap_or(OLD_AFTER) };
            Some(Attention::of(&ledger.ask(GetFleet(age)).await?))
        }
        false => None,
    };
    let awaited = if hosts.is_some() { ledger.ask(ListAwaited).await? } else { Vec::new() };
    let (mirroring, lag) = if hosts.is_some() { ledger.ask(GetMirroring).await? } else { Default::default() };
    let knows_checks = hosts.is_some() && status.map.level >= cairn_core::Level::SEVENTH;
    let late_checks = if knows_checks { ledger.ask(ListLateChecks).await? } else { Vec::new() };
    let late_spot_checks = Vec::from_iter(late_checks.into_iter().map(LateSpotCheck::of));
    let others = if mirroring.others.is_empty() { Vec::new() } else { ledger.ask(ListOtherMirrors).await? };
    let now = ledger.env().wall_clock();
    let (redundancy, outlook) = (Redundancy { status: &status, awaited }, Outlook::of(&status));
    let (map, summary) = (&status.map, &status.summary);
    Ok(Health {
        healthy: status.is_healthy(),
        findings: findings::all(&redundancy, &outlook, &mirroring)
            .into_iter()
            .chain(LateSpotCheck::finding(&late_spot_checks))
            .collect(),
        leader: map.node(status.leader).map(|node| node.spec.name.clone()),
        code: map.settings.code,
        epoch: summary.epoch,
        level: map.level,
        client_level: map.client_level,
        level_can_rise: map.client_level < map.level
            || status.reports.values().any(|report| report.support.newest > map.level),
        resilience: redundancy.resilience(),
        space: Space::of(&status),
        outlook,
        segments: summary.segments,
        snapshots: summary.snapshots,
        waiting_backups: summary.waiting_backups,
        snapshot_bytes: summary.snapshot_bytes,
        packs: summary.packs,
        lost_packs: summary.lost_packs,
        damaged_snapshots: summary.damaged_snapshots,
        unverified_snapshots: summary.unverified_snapshots,
        deltas: summary.deltas,
        index_entries: summary.index_entries,
        unsettled_writers: summary.open_backups + summary.awaiting_salvage,
        open_backups: summary.open_backups,
        awaiting_salvage: summary.awaiting_salvage,
        max_backups: map.settings.policy.max_backups,
        recovering: summary.recovering,
        halted: summary.halted,
        collecting: summary.collecting,
        last_collected: summary.last_collected,
        mirror: MirrorStanding::of(mirroring, lag, now),
        other_mirrors: others.into_iter().map(|other| MirrorStanding::of_other(other, now)).collect(),
        nodes: NodeRow::all(&status),
        hosts,
        late_spot_checks,
        host_count: summary.hosts,
    })
}

/// What the leader knows. If there is none, the error names the nodes that don't answer.
pub async fn fetch(ledger: &LedgerClient) -> Result<Status> {
    let Ok(status) = tokio::time::timeout(PATIENCE, ledger.ask(GetStatus)).await else {
        return Err(no_leader(RollCall::silent_members(ledger).await));
    };
    let status = status?;
    ledger.learn_map(status.map.clone());
    Ok(status)
}

fn no_leader(silent: Option<Vec<Node>>) -> Error {
    let name = |node: &Node| escape(format!("{} ({})", node.spec.name, node.spec.address));
    let advice = match silent.as_deref() {
        None => "start the nodes that are down".into(),
        Some([]) => {
            "every node answers, so check that they can reach each other and write to their disks".into()
        }
        Some(nodes) => format!(
            "start the nodes that don't answer: {}",
            nodes.iter().map(name).collect::<Vec<_>>().join(", ")
        ),
    };
    error!(
        NoCluster,
        "the cluster has no leader; {advice}; or see `cairn recover --trust-disks` and troubleshooting/lost-ledger.md in the manual"
    )
}

/// Of the nodes that are up.
#[derive(Serialize, ToSchema)]
pub struct Space {
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// The size of all snapshots, over what one copy of the store takes.
    pub dedup_ratio: Option<f64>,
}

impl Space {
    fn of(status: &Status) -> Self {
        let used_bytes: u64 = status.reports.values().map(|report| report.used_bytes).sum();
        let code = status.map.settings.code;
        let one_copy = used_bytes as f64 * f64::from(code.data) / code.width() as f64;
        let all_reported = status.map.storage_nodes().all(|node| status.reports.contains_key(&node.id));
        Self {
            used_bytes,
            free_bytes: (status.map.storage_nodes().filter_map(|node| status.reports.get(&node.id)))
                .map(|report| report.free_bytes)
                .sum(),
            dedup_ratio: (used_bytes > 0 && all_reported)
                .then(|| status.summary.snapshot_bytes as f64 / one_copy),
        }
    }
}
