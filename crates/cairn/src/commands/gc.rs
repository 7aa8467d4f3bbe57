//! `cairn gc`

use std::{
    io::IsTerminal,
    time::{Duration, Instant},
};

use cairn_api::gc::{self, Collected, Phase, Progress, Request};
use cairn_core::Result;

use crate::{context::Context, exit::Exit, output, units};

/// How often a long phase is reported again.
const REMINDER_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// How long to spare forgotten snapshots, and the uploads of a crashed backup. Only the admin may shorten it [default: the policy's, or 24h]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    grace: Option<Duration>,
    /// Rewrite every pack that holds a chunk which nothing needs, however little that frees; implies --grace 0s
    #[arg(long)]
    purge: bool,
    /// Report what would be freed, and change nothing
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// Report progress also when standard error is not a terminal
    #[arg(long)]
    progress: bool,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let shows_progress = args.progress || std::io::stderr().is_terminal();
    let mut shown = (Phase::Waiting, Instant::now());
    let show = |progress: &Progress, waits: &[String]| {
        if shows_progress && (progress.phase != shown.0 || shown.1.elapsed() >= REMINDER_INTERVAL) {
            shown = (progress.phase, Instant::now());
            output::note(&describe(progress, waits));
        }
    };
    let request = Request { grace: args.grace, purge: args.purge, dry_run: args.dry_run };
    let done = gc::collect(context, request, show).await?;
    context.print(&done, || summarise(&done))?;
    Ok(Exit::complete_if(done.is_complete))
}

fn describe(progress: &Progress, waits: &[String]) -> String {
    let Progress { phase, trees_marked, packs_chosen, packs_retired, .. } = progress;
    let copied = units::bytes(progress.bytes_copied);
    let waits = match waits {
        [] => String::new(),
        [only] => format!("; waiting for {}", output::escape(only)),
        [first, others @ ..] => format!("; waiting for {}, and {} more", output::escape(first), others.len()),
    };
    format!(
        "{phase}: {trees_marked} trees marked, {copied} copied, {packs_retired} of {packs_chosen} packs retired{waits}"
    )
}

fn summarise(done: &Collected) -> String {
    let (retired, copied) = if done.dry_run { ("would retire", "copy") } else { ("retired", "copied") };
    let mut text = format!(
        "{retired} {} packs of {} and {copied} {} forward; snapshots need {}\n",
        done.packs_retired,
        units::bytes(done.bytes_freed),
        units::bytes(done.bytes_copied),
        units::bytes(done.bytes_live),
    );
    let remarks = [
        (done.packs_pinned, "packs are in use by running backups, and wait for the next round"),
        (done.packs_unreadable, "packs stay, since needed chunks in them can't be read; see `cairn check`"),
        (done.packs_deferred, "packs have chunks to erase, and wait for a later round"),
        (
            done.snapshots_pinned,
            "forgotten snapshots stay, for the grace period, the lock, a hold, or a backup, restore or check that uses them",
        ),
        (done.backups_evicted, "silent backups were evicted; any that are alive go on by themselves"),
    ];
    for (count, remark) in remarks.into_iter().filter(|(count, _)| *count > 0) {
        text += &format!("{count} {remark}\n");
    }
    text
}
