//! `cairn mirror`

use std::{io::IsTerminal, time::Duration};

use cairn_api::mirroring::{self, Phase, Progress, Push, Pushed};
use cairn_core::Result;
use cairn_mirror::Address;

use super::check;
use crate::{context::Context, exit::Exit, mirrors, output, units};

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
        /// Make it this cluster's mirror, after a fill. The cluster that had it can then push only by taking it back
        #[arg(long)]
        take_over: bool,
    },
    /// Have the cluster push to a mirror by itself, beside any others. The nodes use their own keys to S3
    Schedule {
        #[arg(value_parser = mirrors::AddressParser, required_unless_present = "off")]
        url: Option<Address>,
        /// How often to push [default: as before, or 24h]
        #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
        every: Option<Duration>,
        #[command(flatten)]
        terms: Terms,
        /// Stop pushing to this mirror, or to the only one. The mirror stays as it is
        #[arg(long, conflicts_with_all = ["every", "terms"])]
        off: bool,
    },
    /// Stop telling a mirror that no longer exists of erasures and revocations. It deletes nothing
    Forget {
        /// Its URL, as the warning gave it
        name: String,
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
    /// The most bytes a second that all nodes together send, such as 100MB, or `none` [default: as scheduled]
    #[arg(long, value_name = "RATE", value_parser = parse_limit)]
    limit_upload: Option<Limit>,
    /// Drop the forgotten snapshots of all hosts that a shorter --delay no longer keeps
    #[arg(long, requires = "delay")]
    yes: bool,
}

#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, String> {
    (text != "none")
        .then(|| units::parse_bytes(text))
        .transpose()
        .map(Limit)
        .map_err(|cause| cause.to_string())
}

impl From<Terms> for mirroring::Terms {
    fn from(Terms { delay, limit_upload, yes }: Terms) -> Self {
        Self { delay, limit_upload: limit_upload.map(|limit| limit.0), yes }
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    match args {
        Args::Push { url, terms, purge, anew, take_over } => {
            push(context, Push { address: url, terms: terms.into(), purge, anew, take_over }).await
        }
        Args::Schedule { url, every, terms, off } => {
            let reply = match url {
                Some(url) if !off => mirroring::schedule(context, url, every, terms.into()).await?,
                url => mirroring::end_schedule(context, url).await?,
            };
            context.print(&reply, || {
                let own = reply.schedule.iter().map(|it| format!("pushing {it}; see `cairn status`"));
                let lines =
                    Vec::from_iter(own.chain(reply.others.iter().map(|it| format!("still pushing {it}"))));
                if lines.is_empty() { "no mirror is scheduled".into() } else { lines.join("\n") }
            })?;
            Ok(Exit::Complete)
        }
        Args::Forget { name } => {
            let reply = mirroring::forget(context, &name).await?;
            context.print(&reply, || format!("forgot the mirror {}", output::escape(&reply.forgotten)))?;
            Ok(Exit::Complete)
        }
        Args::Fill { url, check } => fill(context, &url, &check).await,
    }
}

async fn push(context: &Context, request: Push) -> Result<Exit> {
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
    let done = mirroring::push(context, request, show).await?;
    context.print(&done, || summarise(&done))?;
    Ok(Exit::complete_if(done.is_complete))
}

fn summarise(done: &Pushed) -> String {
    let mut lines = vec![format!(
        "sent {} for {} new snapshots; the mirror has {} snapshots in {}",
        units::bytes(done.bytes_sent),
        done.snapshots_added,
        done.snapshots,
        units::bytes(done.bytes_stored)
    )];
    let unlisted = format!(
        "snapshots that the mirror listed are forgotten in this cluster, and go after the delay unless they are held, such as {}",
        Vec::from_iter(done.first_unlisted.iter().map(ToString::to_string)).join(", ")
    );
    let remarks = [
        (done.snapshots_dropped, "forgotten snapshots were dropped, since their delay is over"),
        (done.snapshots_unlisted, &*unlisted),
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

async fn fill(context: &Context, address: &Address, how: &check::Args) -> Result<Exit> {
    let filled = mirroring::fill(context, address, how.request().read_share).await?;
    let report = &filled.check;
    let verdict = if report.ok {
        "Filled. Put the new nodes' addresses in the hosts' credentials. Unless this is a rehearsal, take the mirror \
         over with `cairn mirror push URL --take-over`, and set the policy and the mirror's schedule \
         again. Repeat each revocation and `cairn erase` that this mirror wasn't told of, unless a complete push \
         followed."
    } else {
        "Backups, restores and pushes work, but nothing is deleted yet. Put back what the mirror lacks, or use another mirror, \
         and run `cairn mirror fill` again. If nothing mends a snapshot, restore what you need of it before you forget it."
    };
    context.print(&filled, || format!("{}\n{verdict}", check::text(report)))?;
    check::exit(report).map(|_| Exit::complete_if(filled.ok))
}
