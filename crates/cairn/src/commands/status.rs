//! `cairn status`

use std::time::Duration;

use cairn_core::{Error, Level, Result, error};
use cairn_ledger::{
    LedgerClient, Node, NodeState,
    fleet::{Age, GetFleet},
    messages::{DiskReport, GetStatus, Status},
    queries::{GetMirroring, ListAwaited},
    slowness::Part,
};
use cairn_node::RollCall;
use serde::Serialize;
use serde_json::json;

use crate::{
    context::Context,
    exit::Exit,
    fleet::{Attention, OLD_AFTER},
    mirrors::Standing,
    outlook::Outlook,
    output,
    redundancy::Redundancy,
    units,
};

/// A backup waits out a long outage, but someone who asks for the status wants to hear of it.
const PATIENCE: Duration = Duration::from_secs(15);
/// The text names this many hosts of a kind. `--json` names them all.
const NAMES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Call a host's last backup old after this long [default: 26h]
    #[arg(long, value_parser = units::parse_duration, value_name = "DURATION")]
    old_after: Option<Duration>,
    /// List the backups that run or wait for their turn, and what each waits for
    #[arg(long, conflicts_with = "old_after")]
    running: bool,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let ledger = context.ledger()?;
    let status = fetch(&ledger).await?;
    if args.running {
        return crate::running::list(context, &ledger).await.map(|()| Exit::Complete);
    }
    let hosts = match context.credential()?.may(cairn_env::Access::Monitors) {
        true => {
            let age = Age { now: ledger.env().wall_clock(), old_after: args.old_after.unwrap_or(OLD_AFTER) };
            Some(Attention::of(&ledger.ask(GetFleet(age)).await?))
        }
        false => None,
    };
    let awaited = if hosts.is_some() { ledger.ask(ListAwaited).await? } else { Vec::new() };
    // A leader of an earlier release doesn't know the question.
    let knows_mirror = hosts.is_some() && status.map.level >= Level::THIRD;
    let (mirroring, lag) = if knows_mirror { ledger.ask(GetMirroring).await? } else { Default::default() };
    let mirror = Standing { mirroring, lag, now: ledger.env().wall_clock() };
    let redundancy = Redundancy { status: &status, awaited };
    let nodes = NodeRow::all(&status);
    let summary = &status.summary;
    let (space, outlook) = (Space::of(&status), Outlook::of(&status));
    let mut value = json!({
        "healthy": status.is_healthy(),
        "level": status.map.level,
        "client_level": status.map.client_level,
        "epoch": summary.epoch,
        "segments": summary.segments,
        "snapshots": summary.snapshots,
        "unsettled_writers": summary.open_backups + summary.awaiting_salvage,
        "waiting_backups": summary.waiting_backups,
        "leader": status.map.node(status.leader).map(|node| &node.spec.name),
        "code": status.map.settings.code.to_string(),
        "used_bytes": space.used_bytes,
        "free_bytes": space.free_bytes,
        "snapshot_bytes": summary.snapshot_bytes,
        "dedup_ratio": space.dedup_ratio,
        "packs": summary.packs,
        "lost_packs": summary.lost_packs,
        "damaged_snapshots": summary.damaged_snapshots,
        "unverified_snapshots": summary.unverified_snapshots,
        "deltas": summary.deltas,
        "index_entries": summary.index_entries,
        "recovering": summary.recovering,
        "halted": summary.halted,
        "collecting": summary.collecting,
        "last_collected": summary.last_collected.map(units::rfc3339),
        "mirror": mirror.value(),
        "nodes": nodes,
        "hosts": hosts,
    });
    redundancy.extend_json(&mut value);
    outlook.extend_json(&mut value);
    context.print(&value, || {
        describe(&redundancy, &space, &outlook, &mirror, hosts.as_ref()) + "\n" + &NodeRow::table(&nodes)
    })?;
    Ok(Exit::Complete)
}

pub async fn fetch(ledger: &LedgerClient) -> Result<Status> {
    let Ok(status) = tokio::time::timeout(PATIENCE, ledger.ask(GetStatus)).await else {
        return Err(no_leader(RollCall::silent_members(ledger).await));
    };
    let status = status?;
    ledger.learn_map(status.map.clone());
    Ok(status)
}

fn no_leader(silent: Option<Vec<Node>>) -> Error {
    let name = |node: &Node| output::escape(format!("{} ({})", node.spec.name, node.spec.address));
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
        "the cluster has no leader; {advice}; or see \"Disaster recovery\" in the operations guide"
    )
}

/// Of the nodes that are up.
struct Space {
    used_bytes: u64,
    free_bytes: u64,
    /// The size of all snapshots, over what one copy of the store takes.
    dedup_ratio: Option<f64>,
}

impl Space {
    fn of(status: &Status) -> Self {
        let used_bytes: u64 = status.reports.values().map(|report| report.used_bytes).sum();
        let code = status.map.settings.code;
        let one_copy = used_bytes as f64 * f64::from(code.data) / code.width() as f64;
        let all_reported = status.map.members().all(|node| status.reports.contains_key(&node.id));
        Self {
            used_bytes,
            free_bytes: status.reports.values().map(|report| report.free_bytes).sum(),
            dedup_ratio: (used_bytes > 0 && all_reported)
                .then(|| status.summary.snapshot_bytes as f64 / one_copy),
        }
    }
}

fn describe(
    redundancy: &Redundancy,
    space: &Space,
    outlook: &Outlook,
    mirror: &Standing,
    hosts: Option<&Attention>,
) -> String {
    let status = redundancy.status;
    let summary = &status.summary;
    let mut text = String::new();
    let mut line = |label: &str, value: String| text += &format!("{label:<11} {value}\n");
    line("Cluster", if status.is_healthy() { "healthy" } else { "NOT HEALTHY" }.into());
    if summary.halted {
        line(
            "HALTED",
            "old disks have cost the ledger commits, or a recovery has begun; run `cairn recover`".into(),
        );
    } else if mirror.mirroring.awaits_fill {
        line("FILLING", "nothing can be backed up or restored until `cairn mirror fill` has ended".into());
    } else if summary.recovering {
        line("RECOVERING", "nothing is deleted until `cairn recover` has ended well".into());
    }
    for node in
        status.map.members().filter(|node| status.reports.get(&node.id).is_some_and(|said| said.differs))
    {
        let name = output::escape(&node.spec.name);
        let advice = "stop it, move its data/ledger aside and start it, one node at a time";
        line(
            "DIFFERS",
            format!("{name}'s copy of the ledger isn't the others', so it deletes nothing; {advice}"),
        );
    }
    redundancy.lines().into_iter().for_each(|(label, value)| line(label, value));
    for (node, part) in status.map.members().filter_map(|node| Some((node, node.slow.filter(|_| node.up)?))) {
        let sign = match part {
            Part::Processor => "waits far longer for its processor",
            Part::Link => "takes in data far more slowly",
            Part::Disks => "writes to its disks far more slowly",
            Part::Ssd => "reads its index from the SSD far more slowly",
        };
        let name = output::escape(&node.spec.name);
        line("SLOW", format!("{name} {sign} than the other nodes, so it is used only where it must be"));
    }
    if !status.is_seated && status.map.members().all(|node| node.up) {
        line("Voters", "the ledger is moving to other voters; keep every node running until it has".into());
    }
    for (node, report) in status.map.members().filter_map(|node| Some((node, status.reports.get(&node.id)?)))
    {
        let of_disk = |disk: &DiskReport| Some(format!("{}: {}", disk.path, disk.problem.as_ref()?));
        for problem in report.disks.iter().filter_map(of_disk).chain(report.log_failure.clone()) {
            line("FAILED", output::escape(format!("{}, {problem}", node.spec.name)));
        }
        for disk in report.disks.iter().filter(|disk| disk.slow && disk.problem.is_none()) {
            let sign = "writes far more slowly than the node's other disks; check its SMART data";
            line("SLOW", output::escape(format!("{}, {}: {sign}", node.spec.name, disk.path)));
        }
        for DiskReport { path, rotten_shards, io_errors, problem, .. } in &report.disks {
            if problem.is_none() && (*rotten_shards > 0 || *io_errors > 0) {
                let signs = format!("{rotten_shards} rotten shards and {io_errors} I/O errors");
                line(
                    "Worn",
                    output::escape(format!("{}, {path}: {signs}; check its SMART data", node.spec.name)),
                );
            }
        }
    }
    if summary.lost_packs > 0 && summary.is_assessing {
        line(
            "Lost",
            format!("{} packs; the cluster is working out which snapshots need them", summary.lost_packs),
        );
    } else if summary.lost_packs > 0 && summary.damaged_snapshots == 0 {
        let packs = summary.lost_packs;
        line(
            "Lost",
            format!(
                "{packs} packs, which no snapshot is known to need; run `cairn check --read-data`, and then `cairn gc` (a lock keeps rejected packs for its period)"
            ),
        );
    } else if summary.lost_packs > 0 {
        let (packs, snapshots) = (summary.lost_packs, summary.damaged_snapshots);
        line(
            "DAMAGE",
            format!("{packs} packs lost, {snapshots} snapshots hit; `cairn check` names the files"),
        );
    } else if let count @ 1.. = summary.damaged_snapshots {
        line("DAMAGE", format!("{count} snapshots lack data; `cairn check` names the files"));
    }
    if let count @ 1.. = summary.unverified_snapshots {
        line(
            "UNVERIFIED",
            format!(
                "{count} snapshots have lost a copy of some data, and nobody has verified the copy that is left; \
                 `cairn check --read-data`, as the admin, tells whether they are whole"
            ),
        );
    }
    line(
        "Capacity",
        format!("{} used, {} free", units::bytes(space.used_bytes), units::bytes(space.free_bytes)),
    );
    outlook.lines().into_iter().for_each(|(label, value)| line(label, value));
    let ratio =
        space.dedup_ratio.map(|ratio| format!(", {ratio:.1} times what one copy takes")).unwrap_or_default();
    line("Snapshots", format!("{}, of {}{ratio}", summary.snapshots, units::bytes(summary.snapshot_bytes)));
    let waiting = match status.map.settings.policy.max_backups {
        0 => String::new(),
        most => format!(" of at most {most}, {} waiting", summary.waiting_backups),
    };
    line(
        "Backups",
        format!("{} running{waiting}, {} awaiting salvage", summary.open_backups, summary.awaiting_salvage),
    );
    let (entries, segments, deltas) = (summary.index_entries, summary.segments, summary.deltas);
    line("Index", format!("{entries} entries in {segments} segments, {deltas} awaiting consolidation"));
    let last = summary
        .last_collected
        .map_or("never run".into(), |time| format!("last run {}", units::local_time(time)));
    let running = if summary.collecting { "running, " } else { "" };
    line("Collection", format!("{running}{last}, epoch {}", summary.epoch));
    mirror.lines().into_iter().for_each(|(label, value)| line(label, value));
    let (level, client_level) = (status.map.level, status.map.client_level);
    let can_rise =
        client_level < level || status.reports.values().any(|report| report.support.newest > level);
    let hint = if can_rise { "; `cairn level` and `cairn host list` show who needs upgrading" } else { "" };
    line("Formats", format!("level {level}, and {client_level} for hosts{hint}"));
    if let Some(Attention { failed, incomplete, old, never }) = hosts {
        line("Hosts", summary.hosts.to_string());
        for (label, names) in
            [("  failed", failed), ("  incomplete", incomplete), ("  old", old), ("  no backup", never)]
        {
            match names.len() {
                0 => {}
                count @ ..=NAMES_SHOWN => line(label, format!("{count}: {}", names.join(", "))),
                count => line(
                    label,
                    format!("{count}: {}, ...; see `cairn host list`", names[..NAMES_SHOWN].join(", ")),
                ),
            }
        }
    }
    text
}

#[derive(Serialize)]
pub struct NodeRow<'a> {
    name: &'a str,
    id: u32,
    address: &'a str,
    domain: &'a str,
    state: &'static str,
    role: &'static str,
    used_bytes: Option<u64>,
    free_bytes: Option<u64>,
    missing_shards: Option<u64>,
    version: Option<&'a str>,
    ledger_differs: bool,
    slow: Option<Part>,
    /// Empty while the node is down.
    disks: &'a [DiskReport],
}

impl<'a> NodeRow<'a> {
    pub fn all(status: &'a Status) -> Vec<Self> {
        let nodes = status
            .map
            .nodes
            .iter()
            .filter(|node| !matches!(node.state, NodeState::Removed | NodeState::Gone));
        nodes.map(|node| Self::of(node, status)).collect()
    }

    fn of(node: &'a Node, status: &'a Status) -> Self {
        let report = status.reports.get(&node.id).filter(|report| node.up || report.failure().is_some());
        let slots = || status.map.groups.iter().flat_map(|group| &group.slots);
        let is_filling = || slots().any(|slot| slot.node == node.id && slot.filling.is_some());
        let state = match report {
            _ if node.state == NodeState::Invited => "invited",
            _ if node.state == NodeState::Draining => "draining",
            None => "down",
            Some(report) if report.failure().is_some() => "failed",
            Some(report) if !report.caught_up || !report.index_loaded => "catching up",
            Some(report) if report.missing_shards != Some(0) || is_filling() => "repairing",
            Some(report) if report.full => "full",
            Some(_) => "up",
        };
        let role = match node.id {
            id if id == status.leader => "leader",
            id if status.voters.contains(&id) => "voter",
            _ => "follower",
        };
        Self {
            name: &node.spec.name,
            id: node.id.0,
            address: &node.spec.address,
            domain: &node.spec.domain,
            state,
            role,
            used_bytes: report.map(|report| report.used_bytes),
            free_bytes: report.map(|report| report.free_bytes),
            missing_shards: report.and_then(|report| report.missing_shards),
            version: report.map(|report| &*report.version),
            ledger_differs: report.is_some_and(|report| report.differs),
            slow: node.slow.filter(|_| node.up),
            disks: report.map_or(&[], |report| &report.disks),
        }
    }

    pub fn table(nodes: &[Self]) -> String {
        let size = |bytes: Option<u64>| bytes.map_or("-".into(), units::bytes);
        let row = |node: &Self| {
            let [name, address, domain, state, role] =
                [node.name, node.address, node.domain, node.state, node.role].map(output::escape);
            let missing = node.missing_shards.map_or("-".into(), |shards| shards.to_string());
            let version = output::escape(node.version.unwrap_or("-"));
            [
                name,
                address,
                domain,
                state,
                role,
                size(node.used_bytes),
                size(node.free_bytes),
                missing,
                version,
            ]
        };
        output::table(
            ["NODE", "ADDRESS", "DOMAIN", "STATE", "LEDGER", "USED", "FREE", "MISSING", "VERSION"],
            nodes.iter().map(row),
        )
    }
}
