//! `cairn mirror`

use std::{io::IsTerminal, time::Duration};

use cairn_core::{Result, ensure};
use cairn_ledger::{Command, MirrorSchedule, keeping::GetUsage, queries::GetMirroring};
use cairn_mirror::{
    Address, Buckets, Filled,
    push::{self, Phase, Progress},
};
use serde_json::json;

use super::check;
use crate::{buckets::RealBuckets, context::Context, exit::Exit, mirrors, output, units};

#[derive(clap::Subcommand)]
#[command(
    after_help = "URL is s3://BUCKET/PREFIX, or file:///FOLDER for a folder that every node has mounted. S3 takes \
    AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and if need be AWS_REGION, AWS_ENDPOINT_URL and AWS_SESSION_TOKEN."
)]
pub enum Args {
    /// Bring a mirror up to date, and wait for that
    Push {
        #[arg(value_parser = mirrors::AddressParser)]
        url: Address,
        #[command(flatten)]
        terms: Terms,
        /// Replace every pack that holds a chunk which only forgotten snapshots need, however much that sends
        #[arg(long)]
        purge: bool,
        /// Go on even if the mirror is gone, has lost pushes or its catalogue, or has snapshots that this cluster never had
        #[arg(long)]
        anew: bool,
    },
    /// Have the cluster push by itself. The nodes use their own keys to S3
    Schedule {
        #[arg(value_parser = mirrors::AddressParser, required_unless_present = "off")]
        url: Option<Address>,
        /// How often to push
        #[arg(long, value_name = "DURATION", value_parser = units::parse_duration, default_value = "24h")]
        every: Duration,
        #[command(flatten)]
        terms: Terms,
        /// Stop pushing, and stop watching the lag. The mirror stays as it is
        #[arg(long, conflicts_with_all = ["url", "every", "terms"])]
        off: bool,
    },
    /// Copy a mirror into a cluster that was made with `cairn init --mirror`
    Fill {
        #[arg(value_parser = mirrors::AddressParser)]
        url: Address,
        #[command(flatten)]
        check: check::Args,
    },
}

#[derive(clap::Args)]
#[group(id = "terms")]
pub struct Terms {
    /// How long the mirror keeps a snapshot that the cluster has forgotten [default: as before, or 14d]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    delay: Option<Duration>,
    /// The most bytes a second that all nodes together send, such as 100MB
    #[arg(long, value_name = "RATE", value_parser = units::parse_bytes)]
    limit_upload: Option<u64>,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    context.credential()?.admin()?;
    if let Args::Push { terms, .. } | Args::Schedule { terms, .. } = &args {
        ensure!(
            terms.limit_upload != Some(0),
            Invalid,
            "--limit-upload must be above 0; leave it out for no limit"
        );
    }
    match args {
        Args::Push { url, terms, purge, anew } => push(context, url, terms, purge, anew).await,
        Args::Schedule { url, every, terms, .. } => schedule(context, url, every, terms).await,
        Args::Fill { url, check } => fill(context, &url, &check).await,
    }
}

async fn push(context: &Context, address: Address, terms: Terms, purge: bool, anew: bool) -> Result<Exit> {
    let (ledger, url) = (context.ledger()?, address.to_string());
    let scheduled = ledger.ask(GetMirroring).await?.0.schedule.filter(|schedule| schedule.url == url);
    let options = push::Options {
        access: if matches!(address, Address::S3 { .. }) { RealBuckets.own_access()? } else { None },
        address,
        delay: terms.delay.or(scheduled.as_ref().and_then(|schedule| schedule.delay)),
        bytes_per_second: terms.limit_upload.or(scheduled.and_then(|schedule| schedule.bytes_per_second)),
        purge,
        anew,
    };
    let mut shown = Phase::Waiting;
    let show = |progress: &Progress| {
        if std::mem::replace(&mut shown, progress.phase) != progress.phase && std::io::stderr().is_terminal()
        {
            output::note(&match progress.phase {
                Phase::Sending => format!("sending {}", units::bytes(progress.bytes_to_send)),
                phase => format!("{phase:?}").to_lowercase(),
            });
        }
    };
    let done = push::push(&ledger, options, show).await?;
    let value = json!({
        "url": url,
        "manifest": done.manifest,
        "snapshots": done.snapshots,
        "snapshots_added": done.snapshots_added,
        "snapshots_left_out": done.snapshots_left_out,
        "bytes_sent": done.bytes_sent,
        "bytes_stored": done.bytes_stored,
        "objects_mended": done.objects_mended,
        "objects_removed": done.objects_removed,
        "refused_removal": done.refused_removal,
        "held_back": done.held_back,
        "nodes_left_out": done.nodes_left_out,
        "locked_until": done.locked_until.map(units::rfc3339),
        "refused_lock": done.refused_lock,
    });
    context.print(&value, || summarise(&done))?;
    let has_not_erased = purge && (done.held_back.is_some() || done.refused_removal.is_some());
    Ok(if done.snapshots_left_out > 0 || has_not_erased || done.refused_lock.is_some() {
        Exit::Incomplete
    } else {
        Exit::Complete
    })
}

fn summarise(done: &Progress) -> String {
    let mut lines = vec![format!(
        "sent {} for {} new snapshots; the mirror has {} snapshots in {}",
        units::bytes(done.bytes_sent),
        done.snapshots_added,
        done.snapshots,
        units::bytes(done.bytes_stored)
    )];
    let remarks = [
        (
            done.objects_mended,
            "objects were missing or damaged, and all that the cluster has of them was sent again",
        ),
        (
            done.snapshots_left_out,
            "snapshots were left out, since they are damaged or may be; see `cairn check`",
        ),
    ];
    lines.extend(
        remarks.iter().filter(|(count, _)| *count > 0).map(|(count, remark)| format!("{count} {remark}")),
    );
    lines.extend(
        done.refused_removal.iter().map(|why| format!("some unneeded objects stay: {}", output::escape(why))),
    );
    lines.extend(
        done.held_back.iter().map(|why| format!("forgotten data may stay beyond the delay, since {why}")),
    );
    lines.extend(
        done.nodes_left_out.iter().map(|node| format!("it did without node {}", output::escape(node))),
    );
    lines.extend(
        done.locked_until
            .map(|until| format!("the bucket's lock keeps it until {}", units::local_time(until))),
    );
    lines.extend(
        done.refused_lock.iter().map(|why| format!("the bucket's lock may run out: {}", output::escape(why))),
    );
    lines.join("\n")
}

async fn schedule(
    context: &Context,
    address: Option<Address>,
    every: Duration,
    terms: Terms,
) -> Result<Exit> {
    ensure!(every >= Duration::from_secs(1), Invalid, "--every must be at least 1s; --off ends the schedule");
    let (Terms { delay, limit_upload: bytes_per_second }, ledger) = (terms, context.ledger()?);
    let earlier = ledger.ask(GetMirroring).await?.0.schedule;
    let schedule = address.map(|address| address.to_string()).map(|url| {
        let delay = delay.or(earlier.filter(|earlier| earlier.url == url).and_then(|earlier| earlier.delay));
        MirrorSchedule { url, every, delay, bytes_per_second }
    });
    ledger.submit(Command::ScheduleMirror(schedule.clone())).await?;
    context.print(
        &json!({ "schedule": schedule.as_ref().map(mirrors::schedule_value) }),
        || match &schedule {
            Some(schedule) => format!("pushing {}; see `cairn status`", mirrors::describe_schedule(schedule)),
            None => "no mirror is scheduled".into(),
        },
    )?;
    Ok(Exit::Complete)
}

async fn fill(context: &Context, address: &Address, how: &check::Args) -> Result<Exit> {
    let (cluster, mirror) = (context.cluster()?, mirrors::open(context, address).await?);
    let show = |Filled { bytes, snapshots, .. }| {
        output::note(&format!("copied {} and {snapshots} snapshots", units::bytes(bytes)))
    };
    let Filled { mut bytes, mut damaged_packs, .. } = cairn_mirror::fill(&cluster, &mirror, show).await?;
    let mut report = cairn_api::check::examine(context, &cluster, how.request()).await?;
    // Since an earlier run a damaged snapshot may have gone to the trash, and the mirror may be another, or have had a push.
    if report.has_damage || bytes == 0 {
        output::note("looking in the mirror for what the cluster lacks");
        let more = cairn_mirror::top_up(&cluster, &mirror, show).await?;
        (bytes, damaged_packs) = (bytes + more.bytes, more.damaged_packs);
        if more.bytes + more.snapshots > 0 {
            report = cairn_api::check::examine(context, &cluster, how.request()).await?;
        }
    }
    let missed = cairn_mirror::missed_protections(&cluster, &mirror).await?;
    for protection in &missed {
        output::note(&format!(
            "warning: the mirror has {}, and this cluster doesn't",
            output::escape(protection)
        ));
    }
    let mut over_quota = cluster.ledger.ask(GetUsage).await?;
    let forgotten: u64 = over_quota.iter().map(|host| host.forgotten).sum();
    if forgotten > 0 {
        output::note(&format!(
            "note: {forgotten} snapshots that had been forgotten are in the trash, until a collection after the grace period; \
             see `cairn undelete --list`"
        ));
    }
    over_quota
        .retain(|host| host.quota_bytes.is_some_and(|quota| host.stored_bytes >= quota + host.excused_bytes));
    let over_quota = Vec::from_iter(over_quota.into_iter().map(|host| host.name));
    for host in over_quota.iter().map(output::escape) {
        output::note(&format!(
            "warning: host {host} can't back up, since it is over its quota with what the mirror had kept; raise that \
             with `cairn host set {host} --quota`, until collection has freed what it no longer needs"
        ));
    }
    let verdict = if report.ok && !missed.is_empty() {
        "Backups and restores work, but nothing is deleted yet. Below format level 4 a fill can't take over what \
         is named above. Set that by hand, or let the level rise, and run `cairn mirror fill` again before any push."
    } else if report.ok {
        cluster.ledger.submit(Command::EndRecovery).await?;
        "Filled. Put the new nodes' addresses in the hosts' credentials, and set the policy and the mirror's schedule \
         again. If a revocation warned that this mirror wasn't told, and no push followed, revoke again."
    } else {
        "Backups, restores and pushes work, but nothing is deleted yet. Mend or forget what is damaged, and run `cairn mirror fill` again."
    };
    let value = json!({ "ok": report.ok && missed.is_empty(), "missed": missed, "over_quota": over_quota, "forgotten": forgotten, "bytes_copied": bytes, "damaged_packs": damaged_packs, "check": report });
    context.print(&value, || format!("{}\n{verdict}", check::text(&report)))?;
    check::exit(&report).map(|exit| if report.ok && !missed.is_empty() { Exit::Incomplete } else { exit })
}
