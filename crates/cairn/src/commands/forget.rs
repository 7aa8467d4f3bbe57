//! `cairn forget`

use std::path::PathBuf;

use cairn_api::forget::{self, Forgot, Judged, Request, Selection, What};
use cairn_core::Result;

use crate::{context::Context, exit::Exit, output, rules::RuleArgs, units};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).multiple(true)
    .args(["ids", "policy", "keep_last", "keep_hourly", "keep_daily", "keep_weekly", "keep_monthly", "keep_yearly", "keep_within"]))]
pub struct Args {
    /// The snapshots to drop
    #[arg(value_name = "ID", conflicts_with_all = ["rules", "policy", "host", "job", "paths"])]
    ids: Vec<String>,
    #[command(flatten)]
    rules: RuleArgs,
    /// Use the rules that `cairn policy` has stored
    #[arg(long, conflicts_with = "rules")]
    policy: bool,
    /// Apply the rules only to this host
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Apply the rules only to jobs of this name
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// Apply the rules only to snapshots that were given this absolute path. May be repeated
    #[arg(long = "path", value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Show what would be dropped and why the rest stays, and change nothing
    #[arg(long, short = 'n')]
    dry_run: bool,
}

pub async fn run(
    Args { ids, rules, policy, host, job, paths, dry_run }: Args,
    context: &Context,
) -> Result<Exit> {
    let what = match ids.is_empty() {
        true => What::Expired(Selection { rules: (!policy).then(|| rules.into()), host, job, paths }),
        false => What::Ids(ids),
    };
    let forgot = forget::forget(context, &Request { what, dry_run }).await?;
    context.print(&forgot, || text(&forgot))?;
    Ok(Exit::Complete)
}

fn text(Forgot { dry_run, snapshots }: &Forgot) -> String {
    let count = snapshots.iter().filter(|snapshot| snapshot.reasons.is_empty()).count();
    match dry_run {
        true => {
            let table = output::table(["ID", "HOST", "TIME", "VERDICT"], snapshots.iter().map(row));
            format!("{table}would forget {count} snapshots")
        }
        false => format!(
            "forgot {count} snapshots; `cairn undelete` brings them back, until a collection after the grace period frees their space"
        ),
    }
}

fn row(Judged { id, host, time, reasons, is_damaged }: &Judged) -> [String; 4] {
    let fate = if reasons.is_empty() { "forget".into() } else { format!("keep: {}", reasons.join(", ")) };
    let damage = if *is_damaged { " (damaged)" } else { "" };
    [id.to_string(), output::escape(host), units::local_time(*time), fate + damage]
}
