//! `cairn status`

use std::time::Duration;

use cairn_api::status::{self, Attention, Concern, Health, NodeRow, Request, TransferKind};
use cairn_core::Result;

use crate::{context::Context, exit::Exit, output, units};

/// The text names this many hosts of a kind, and this many transfers. `--json` names them all.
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

pub async fn run(Args { old_after, running }: Args, context: &Context) -> Result<Exit> {
    if running {
        return crate::running::list(context).await.map(|()| Exit::Complete);
    }
    let health = status::status(context, Request { old_after }).await?;
    context.print(&health, || describe(&health) + "\n" + &node_table(&health.nodes))?;
    Ok(Exit::Complete)
}

/// `None` for a finding that is shown further down, beside its subject.
fn label(concern: Concern) -> Option<&'static str> {
    Some(match concern {
        Concern::Halted => "HALTED",
        Concern::Filling => "FILLING",
        Concern::Recovering => "RECOVERING",
        Concern::TooFewNodes => "FEW NODES",
        Concern::ListInDoubt => "IN DOUBT",
        Concern::LedgerDiffers => "DIFFERS",
        Concern::Redundancy | Concern::NoRedundancy => "Redundancy",
        Concern::LedgerMargin | Concern::MoreWaiting => "",
        Concern::Domains => "Domains",
        Concern::Sites | Concern::SiteAtRisk => "Sites",
        Concern::SiteAway => "SITE AWAY",
        Concern::DrainingWhileDown => "Draining",
        Concern::GoneNodes => "Gone",
        Concern::Waiting => "Waiting for",
        Concern::Slow => "SLOW",
        Concern::VotersMoving => "Voters",
        Concern::DiskFailed => "FAILED",
        Concern::LateSpotChecks => "Spot checks",
        Concern::DiskWorn => "Worn",
        Concern::LostPacks => "Lost",
        Concern::Damage => "DAMAGE",
        Concern::Unverified => "UNVERIFIED",
        Concern::MirrorNotTakenOver => "NO MIRROR",
        Concern::LowSpace | Concern::MirrorFailed => return None,
    })
}

fn describe(health: &Health) -> String {
    let (space, mut text) = (&health.space, String::new());
    let mut line = |label: &str, value: String| text += &format!("{label:<11} {value}\n");
    line("Cluster", if health.healthy { "healthy" } else { "NOT HEALTHY" }.into());
    for finding in &health.findings {
        label(finding.concern).into_iter().for_each(|label| line(label, finding.message.clone()));
    }
    line(
        "Capacity",
        format!("{} used, {} free", units::bytes(space.used_bytes), units::bytes(space.free_bytes)),
    );
    outlook_lines(health).into_iter().for_each(|(label, value)| line(label, value));
    let ratio =
        space.dedup_ratio.map(|ratio| format!(", {ratio:.1} times what one copy takes")).unwrap_or_default();
    line("Snapshots", format!("{}, of {}{ratio}", health.snapshots, units::bytes(health.snapshot_bytes)));
    let waiting = match health.max_backups {
        0 => String::new(),
        most => format!(" of at most {most}, {} waiting", health.waiting_backups),
    };
    line(
        "Backups",
        format!("{} running{waiting}, {} awaiting salvage", health.open_backups, health.awaiting_salvage),
    );
    let (entries, segments, deltas) = (health.index_entries, health.segments, health.deltas);
    line("Index", format!("{entries} entries in {segments} segments, {deltas} awaiting consolidation"));
    let last = health
        .last_collected
        .map_or("never run".into(), |time| format!("last run {}", units::local_time(time)));
    let running = if health.collecting { "running, " } else { "" };
    line("Collection", format!("{running}{last}, epoch {}", health.epoch));
    mirror_lines(health).into_iter().for_each(|(label, value)| line(label, value));
    let (level, client_level) = (health.level, health.client_level);
    let hint = if health.level_can_rise {
        "; `cairn level` and `cairn host list` show who needs upgrading"
    } else {
        ""
    };
    line("Formats", format!("level {level}, and {client_level} for hosts{hint}"));
    if let Some(Attention { failed, incomplete, old, never }) = &health.hosts {
        line("Hosts", health.host_count.to_string());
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

fn message_on(health: &Health, concern: Concern) -> Option<String> {
    health.findings.iter().find(|finding| finding.concern == concern).map(|finding| finding.message.clone())
}

/// Labels and their texts.
fn outlook_lines(health: &Health) -> Vec<(&'static str, String)> {
    let (outlook, mut lines) = (&health.outlook, Vec::new());
    if let Some((percent, room)) = outlook.percent_full.zip(outlook.usable_bytes.map(units::bytes)) {
        let days =
            outlook.days_until_full.map(|days| format!("; full in about {days} days")).unwrap_or_default();
        lines.push(("", format!("{percent:.0}% full, with room for {room} more of backups{days}")));
    }
    if outlook.claimed_bytes > 0 {
        let bytes = units::bytes(outlook.claimed_bytes);
        let next = "run `cairn gc`, and add or free space if this stays";
        lines.push(("Kept free", format!("{bytes} for copies of what is left of lost packs; {next}")));
    }
    lines.extend(message_on(health, Concern::LowSpace).map(|advice| ("LOW SPACE", advice)));
    if outlook.recoding {
        lines.push(("Recoding", "data under an earlier code is being rewritten".into()));
    }
    for transfer in outlook.transfers.iter().take(NAMES_SHOWN) {
        let (name, bytes) = (output::escape(&transfer.node), units::bytes(transfer.bytes_left));
        let time = transfer.seconds_left.map(|seconds| format!(", about {} left", rounded(seconds)));
        let label = if transfer.kind == TransferKind::Repair { "Repairing" } else { "Moving" };
        lines.push((label, format!("{bytes} to {name}{}", time.unwrap_or_default())));
    }
    if outlook.transfers.len() > NAMES_SHOWN {
        lines.push(("", format!("and {} more; see `--json`", outlook.transfers.len() - NAMES_SHOWN)));
    }
    lines
}

/// To the second below two minutes, to the minute below two hours, and else to the hour.
pub(super) fn rounded(seconds: u64) -> humantime::FormattedDuration {
    let unit = [3600, 60].into_iter().find(|unit| seconds >= 2 * unit).unwrap_or(1);
    humantime::format_duration(Duration::from_secs(seconds.max(1) / unit * unit))
}

fn mirror_lines(health: &Health) -> Vec<(&'static str, String)> {
    let mirrors = health.mirror.iter().chain(&health.other_mirrors).map(|it| ("Mirror", describe_mirror(it)));
    let failures = health.findings.iter().filter(|finding| finding.concern == Concern::MirrorFailed);
    mirrors.chain(failures.map(|finding| ("  failed", finding.message.clone()))).collect()
}

fn describe_mirror(mirror: &cairn_api::status::MirrorStanding) -> String {
    let by_hand = || format!("to {} by hand", output::escape(&mirror.url));
    let place = mirror.schedule.as_ref().map_or_else(by_hand, ToString::to_string);
    let last = mirror
        .last_push
        .map_or("never pushed".into(), |began| format!("last push {}", units::local_time(began)));
    let lag = match (mirror.snapshots_behind, mirror.behind_since) {
        (0, _) => "has every snapshot".into(),
        (count, None) => format!("lacks {count} damaged snapshots"),
        (count, Some(since)) => {
            format!("lacks {count} snapshots, the first of {}", units::local_time(since))
        }
    };
    format!("{place}; {last}; {lag}")
}

pub fn node_table(nodes: &[NodeRow]) -> String {
    let size = |bytes: Option<u64>| bytes.map_or("-".into(), units::bytes);
    let row = |node: &NodeRow| {
        let [name, address, domain, state, role] =
            [&*node.name, &node.address, &node.domain, node.state, node.role].map(output::escape);
        let role = if node.witness && node.role == "voter" { "witness".into() } else { role };
        let missing = node.missing_shards.map_or("-".into(), |shards| shards.to_string());
        let version = output::escape(node.version.as_deref().unwrap_or("-"));
        [name, address, domain, state, role, size(node.used_bytes), size(node.free_bytes), missing, version]
    };
    output::table(
        ["NODE", "ADDRESS", "DOMAIN", "STATE", "LEDGER", "USED", "FREE", "MISSING", "VERSION"],
        nodes.iter().map(row),
    )
}
