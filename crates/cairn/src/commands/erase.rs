//! `cairn erase`

use std::{ffi::OsString, os::unix::ffi::OsStrExt};

use cairn_api::erase::{self, Changed, Erased, Pending, Request};
use cairn_core::{Result, ensure};
use cairn_snapshot::read::SnapshotPath;

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Args)]
pub struct Args {
    /// The host whose snapshots have the files
    #[arg(long, value_name = "NAME")]
    host: String,
    /// A folder, file or dump, by its path in the snapshots. May be repeated
    #[arg(long = "path", value_name = "PATH", required_unless_present_any = ["list", "mend"])]
    paths: Vec<OsString>,
    /// Do it
    #[arg(long)]
    yes: bool,
    /// Show which snapshots would change, and change nothing
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// Take back the erasure of these paths
    #[arg(long)]
    undo: bool,
    /// Show the erasures that can still be undone
    #[arg(long, conflicts_with_all = ["paths", "yes", "dry_run", "undo"])]
    list: bool,
    /// Take damaged snapshots back to their last version that is whole, whatever was erased since
    #[arg(long, conflicts_with_all = ["paths", "yes", "undo", "list"])]
    mend: bool,
}

pub async fn run(
    Args { host, paths, yes, dry_run, undo, list, mend }: Args,
    context: &Context,
) -> Result<Exit> {
    if list {
        let pending = erase::list(context, &host).await?;
        let headings = ["ERASED", "SNAPSHOTS", "KEPT FOR", "PATHS"];
        context.print(&pending, || output::table(headings, pending.iter().map(pending_row)))?;
        return Ok(Exit::Complete);
    }
    let paths = paths.iter().map(|path| SnapshotPath::parse(path.as_bytes())).collect::<Result<_>>()?;
    let is_confirmed = yes || dry_run || undo || mend;
    let request = Request { host, paths, dry_run: dry_run || !is_confirmed };
    let erased = match (undo, mend) {
        (true, _) => erase::undo(context, &request).await?,
        (_, true) => erase::mend(context, &request).await?,
        _ => erase::erase(context, &request).await?,
    };
    ensure!(is_confirmed, NotConfirmed, "this would erase {}; pass --yes to do so", summary(&erased, "from"));
    context.print(&erased, || text(&erased, undo || mend))?;
    Ok(Exit::complete_if(erased.is_complete))
}

fn summary(erased: &Erased, preposition: &str) -> String {
    let [paths, host] = [&erased.paths.join(", "), &erased.host].map(output::escape);
    let paths = if paths.is_empty() { "an earlier version" } else { &paths };
    format!("{paths} {preposition} {} snapshots of {host}", erased.snapshots.len())
}

fn text(erased: &Erased, is_undo: bool) -> String {
    let mut text = match erased.dry_run {
        true => output::table(["ID", "TIME", "FILES", "SIZE"], erased.snapshots.iter().map(changed_row)),
        false => String::new(),
    };
    text += &match (is_undo, erased.dry_run) {
        (false, true) => format!("would erase {}", summary(erased, "from")),
        (false, false) => format!("erased {}", summary(erased, "from")),
        (true, _) if erased.snapshots.is_empty() && erased.unfinished.is_empty() => {
            "the erasure has been undone already".into()
        }
        (true, true) => format!("would bring back {}", summary(erased, "in")),
        (true, false) => format!("brought back {}", summary(erased, "in")),
    };
    if erased.bytes_stored_whole > 0 {
        let bytes = units::bytes(erased.bytes_stored_whole);
        text += &format!(", storing whole {bytes} of other files that were patches on that data");
    }
    for view in &erased.views {
        text += &format!("\nthe second view {} goes with it", output::escape(view));
    }
    if let Some(pending) = &erased.pending {
        text +=
            &format!("\n`cairn erase --undo` brings it back, until a collection after {}", kept_for(pending));
    }
    for unfinished in &erased.unfinished {
        let state = if is_undo { "stays without it" } else { "may still hold some of it" };
        text += &format!("\nsnapshot {} {state}: {}", unfinished.id, output::escape(&unfinished.reason));
    }
    text
}

fn kept_for(pending: &Pending) -> String {
    let period = match pending.locked_for > pending.grace_left {
        true => format!("the lock ({})", units::period(pending.locked_for)),
        false => format!("the grace period ({})", units::period(pending.grace_left)),
    };
    pending.holds.iter().fold(period, |all, hold| format!("{all} and the hold {}", output::escape(hold)))
}

fn changed_row(changed: &Changed) -> [String; 4] {
    let time = units::local_time(changed.time) + if changed.is_forgotten { " (forgotten)" } else { "" };
    [changed.id.to_string(), time, changed.files.to_string(), units::bytes(changed.bytes)]
}

fn pending_row(pending: &Pending) -> [String; 4] {
    let paths = output::escape(pending.paths.join(" "));
    [units::local_time(pending.erased), pending.snapshots.to_string(), kept_for(pending), paths]
}
