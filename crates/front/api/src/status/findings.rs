//! What an operator should know of a cluster, and what to do about it.

use cairn_core::escape;
use cairn_ledger::{Mirroring, messages::DiskReport, slowness::Part};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Outlook, redundancy::Redundancy};
use crate::Severity;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Finding {
    pub concern: Concern,
    pub severity: Severity,
    /// For people, with advice if there is any. Control characters in names are escaped already.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    /// The ledger has gone back in time, and needs a recovery.
    Halted,
    /// The cluster awaits the end of a fill.
    Filling,
    /// A recovery has yet to end well.
    Recovering,
    /// At most half of the nodes are up, which is too few to confirm anything.
    TooFewNodes,
    /// A silent node may know of newer snapshots, so collection waits.
    ListInDoubt,
    /// A node's copy of the ledger isn't the others'.
    LedgerDiffers,
    /// What the data survives, which is at least the loss of a node.
    Redundancy,
    /// The loss of one more disk may lose data, or some is unreadable already.
    NoRedundancy,
    /// The ledger survives less than the data does.
    LedgerMargin,
    /// The loss of one domain would lose data or stop the ledger.
    Domains,
    /// Any one site can be lost.
    Sites,
    /// The loss of a site would lose data or stop work.
    SiteAtRisk,
    /// Most of a site's nodes are down.
    SiteAway,
    /// A node that is being drained is down.
    DrainingWhileDown,
    /// Nodes were given up that may still have lost packs.
    GoneNodes,
    /// A backup or a node holds up other work.
    Waiting,
    /// So do more than the findings name.
    MoreWaiting,
    /// A node or a disk is far slower than the others.
    Slow,
    /// The ledger is moving to other voters.
    VotersMoving,
    /// A disk or a node's log has failed.
    DiskFailed,
    /// A disk has had rotten shards or I/O errors.
    DiskWorn,
    /// Packs are lost, and no snapshot is known to need them.
    LostPacks,
    /// Snapshots lack data.
    Damage,
    /// Snapshots rest on copies that nobody has verified.
    Unverified,
    /// Jobs have too little time to compare all their unchanged data in 28 days.
    LateSpotChecks,
    /// The cluster needs more nodes or disks soon.
    LowSpace,
    /// The last push to the mirror failed.
    MirrorFailed,
    /// The cluster was filled from a mirror, and has none of its own yet.
    MirrorNotTakenOver,
}

impl Finding {
    pub(super) fn new(concern: Concern, message: String) -> Self {
        let severity = match concern {
            Concern::Redundancy | Concern::Sites | Concern::Waiting | Concern::MoreWaiting => Severity::Info,
            Concern::LedgerMargin
            | Concern::LateSpotChecks
            | Concern::GoneNodes
            | Concern::VotersMoving
            | Concern::DiskWorn => Severity::Note,
            _ => Severity::Warning,
        };
        Self { concern, severity, message }
    }
}

const AFTER_DAMAGE: &str = "`cairn check` names the files. The trash keeps their hosts' earlier snapshots until these are healed or forgotten";

pub(super) fn all(redundancy: &Redundancy, outlook: &Outlook, mirroring: &Mirroring) -> Vec<Finding> {
    let (status, summary) = (redundancy.status, &redundancy.status.summary);
    let mut findings = Vec::new();
    let mut add = |concern, message| findings.push(Finding::new(concern, message));
    if summary.halted {
        add(
            Concern::Halted,
            "old disks have cost the ledger commits, or a recovery has begun; run `cairn recover`".into(),
        );
    } else if mirroring.awaits_fill {
        add(
            Concern::Filling,
            "nothing can be backed up or restored yet; run `cairn mirror fill`, unless it is running".into(),
        );
    } else if mirroring.fill.is_some_and(|stage| stage != cairn_ledger::FillStage::Checked) {
        add(
            Concern::Filling,
            "backups work, but snapshots may not restore yet, and nothing expires or is pushed until `cairn mirror fill` has ended".into(),
        );
    } else if summary.recovering {
        add(Concern::Recovering, "nothing is deleted until `cairn recover` has ended well".into());
    }
    // The leader knows that a node is silent before the ledger says so.
    let (electorate, answers) = (status.electorate(), |node| status.reports.contains_key(&node));
    if !electorate.is_most(answers) {
        let members = electorate.nodes.len();
        let up = members - electorate.names_of_others(answers).len();
        let place =
            if electorate.counting == cairn_ledger::Counting::Nodes { "" } else { " in most of the sites" };
        add(
            Concern::TooFewNodes,
            format!(
                "only {up} of {members} nodes are up. No backup or change is confirmed until most are{place}, not counting those that \
                 `cairn recover --gone` has named"
            ),
        );
    }
    if let Err(waiting) = cairn_ledger::successors::check_list_is_whole(&status.may_know_more) {
        add(Concern::ListInDoubt, escape(waiting.message));
    }
    for node in
        status.map.members().filter(|node| status.reports.get(&node.id).is_some_and(|said| said.differs))
    {
        let name = escape(&node.spec.name);
        let advice = "stop it, move its data/ledger aside and start it, one node at a time";
        add(
            Concern::LedgerDiffers,
            format!("{name}'s copy of the ledger isn't the others', so it deletes nothing; {advice}"),
        );
    }
    redundancy.findings().into_iter().for_each(|finding| add(finding.concern, finding.message));
    for (node, part) in status.map.members().filter_map(|node| Some((node, node.slow.filter(|_| node.up)?))) {
        let sign = match part {
            Part::Processor => "waits far longer for its processor",
            Part::Link => "takes in data far more slowly",
            Part::Disks => "writes to its disks far more slowly",
            Part::Ssd => "reads its index from the SSD far more slowly",
        };
        let name = escape(&node.spec.name);
        add(
            Concern::Slow,
            format!("{name} {sign} than the other nodes, so it is used only where it must be"),
        );
    }
    if !status.is_seated && status.map.members().all(|node| node.up) {
        add(
            Concern::VotersMoving,
            "the ledger is moving to other voters; keep every node running until it has".into(),
        );
    }
    for (node, report) in status.map.members().filter_map(|node| Some((node, status.reports.get(&node.id)?)))
    {
        let of_disk = |disk: &DiskReport| Some(format!("{}: {}", disk.path, disk.problem.as_ref()?));
        for problem in report.disks.iter().filter_map(of_disk).chain(report.log_failure.clone()) {
            add(Concern::DiskFailed, escape(format!("{}, {problem}", node.spec.name)));
        }
        for disk in report.disks.iter().filter(|disk| disk.slow && disk.problem.is_none()) {
            let sign = "writes far more slowly than the node's other disks; check its SMART data";
            add(Concern::Slow, escape(format!("{}, {}: {sign}", node.spec.name, disk.path)));
        }
        for DiskReport { path, rotten_shards, io_errors, problem, .. } in &report.disks {
            if problem.is_none() && (*rotten_shards > 0 || *io_errors > 0) {
                let signs = format!("{rotten_shards} rotten shards and {io_errors} I/O errors");
                add(
                    Concern::DiskWorn,
                    escape(format!("{}, {path}: {signs}; check its SMART data", node.spec.name)),
                );
            }
        }
    }
    if summary.lost_packs > 0 && summary.is_assessing {
        add(
            Concern::LostPacks,
            format!("{} packs; the cluster is working out which snapshots need them", summary.lost_packs),
        );
    } else if summary.lost_packs > 0 && summary.damaged_snapshots == 0 {
        let packs = summary.lost_packs;
        add(
            Concern::LostPacks,
            format!(
                "{packs} packs, which no snapshot is known to need; run `cairn check --read-data`, and then `cairn gc`"
            ),
        );
    } else if summary.lost_packs > 0 {
        let (packs, snapshots) = (summary.lost_packs, summary.damaged_snapshots);
        add(Concern::Damage, format!("{packs} packs lost, {snapshots} snapshots hit; {AFTER_DAMAGE}"));
    } else if let count @ 1.. = summary.damaged_snapshots {
        add(Concern::Damage, format!("{count} snapshots lack data; {AFTER_DAMAGE}"));
    }
    if let count @ 1.. = summary.unverified_snapshots {
        add(
            Concern::Unverified,
            format!(
                "{count} snapshots have lost a copy of some data, and nobody has verified the copy that is left; \
                 `cairn check --read-data`, as the admin, tells whether they are whole"
            ),
        );
    }
    if let Some(addition) = &outlook.add {
        add(Concern::LowSpace, addition.advice.clone());
    }
    let first = mirroring.url.as_ref().zip(mirroring.failure.as_ref());
    let others = mirroring.others.iter().filter_map(|it| Some((&it.schedule.url, it.failure.as_ref()?)));
    for (url, (time, reason)) in first.into_iter().chain(others) {
        let which = if mirroring.others.is_empty() { String::new() } else { format!("{} ", escape(url)) };
        add(
            Concern::MirrorFailed,
            format!("{which}at {}: {}", cairn_units::local_time(*time), escape(reason)),
        );
    }
    if let Some(url) = mirroring.to_take_over.as_ref().map(escape) {
        add(
            Concern::MirrorNotTakenOver,
            format!(
                "new backups have no second copy; unless this is a rehearsal, run `cairn mirror push {url} --take-over` \
                 once the fill has ended"
            ),
        );
    }
    findings
}
