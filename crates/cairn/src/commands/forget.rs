//! `cairn forget`

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_core::{Level, Result, ensure, error};
use cairn_format::series::is_called;
use cairn_ledger::{LedgerClient, Rules, Wholeness};
use cairn_restore::read::Choice;
use cairn_upkeep::retention::{self, Verdict};
use serde_json::json;

use crate::{context::Context, exit::Exit, host_labels::HostLabels, output, rules::RuleArgs, units};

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

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    context.credential()?.require(cairn_env::Access::Managers)?;
    let ledger = context.ledger()?;
    // The level never falls, so what is forgotten after this goes to the trash.
    let has_trash = ledger.map().await?.level >= Level::THIRD;
    let for_good = if has_trash { "" } else { " for good: `cairn undelete` needs format level 3" };
    let labels = HostLabels::of_cluster(context).await?;
    let verdicts = match (args.ids.is_empty(), args.dry_run) {
        (true, true) => by_rules(&args, context, &ledger).await?,
        (true, false) => retention::expire(&ledger, || by_rules(&args, context, &ledger)).await?,
        (false, _) => by_id(&args.ids, &ledger).await?,
    };
    if !args.dry_run && !args.ids.is_empty() {
        ledger.change(retention::forgetting(&verdicts)).await?;
    }
    let (dropped, kept): (Vec<_>, Vec<_>) = verdicts.iter().partition(|verdict| verdict.reasons.is_empty());
    let list = |verdicts: &[&Verdict]| verdicts.iter().map(|it| to_json(it, &labels)).collect::<Vec<_>>();
    let report = json!({ "dry_run": args.dry_run, "forgotten": list(&dropped), "kept": list(&kept) });
    context.print(&report, || match args.dry_run {
        true => {
            let table = output::table(["ID", "HOST", "TIME", "VERDICT"], verdicts.iter().map(|it| to_row(it, &labels)));
            format!("{table}would forget {} snapshots{for_good}", dropped.len())
        }
        false if !has_trash => format!("forgot {} snapshots{for_good}", dropped.len()),
        false => {
            format!("forgot {} snapshots; `cairn undelete` brings them back, until a collection after the grace period frees their space", dropped.len())
        }
    })?;
    Ok(Exit::Complete)
}

/// All are looked up first, so that one mistyped id changes nothing.
async fn by_id(ids: &[String], ledger: &LedgerClient) -> Result<Vec<Verdict>> {
    let mut verdicts = BTreeMap::new();
    for text in ids {
        let unknown =
            || error!(NoSuchSnapshot, "there is no snapshot {text:?}; give an id from `cairn snapshots`");
        let choice: Choice =
            text.parse().ok().filter(|choice| *choice != Choice::Latest).ok_or_else(unknown)?;
        let id = choice.find(ledger, None).await?;
        let (snapshot, wholeness) = ledger.snapshots(None, id..=id).await?.pop().ok_or_else(unknown)?;
        verdicts.insert(snapshot.id, Verdict { snapshot, wholeness, reasons: Vec::new() });
    }
    let holds = retention::stored(ledger).await?.holds;
    verdicts.values().try_for_each(|verdict| holds.check(&verdict.snapshot))?;
    Ok(verdicts.into_values().collect())
}

async fn by_rules(args: &Args, context: &Context, ledger: &LedgerClient) -> Result<Vec<Verdict>> {
    let mut rules = retention::stored(ledger).await?;
    if args.policy {
        ensure!(rules.can_expire(), Invalid, "no rules are stored; see `cairn policy set --help`");
    } else {
        // Only the time zones and the holds stay.
        for rules in rules.own.values_mut().chain([&mut rules.fleet]) {
            *rules = args.rules.over(Rules { time_zone: rules.time_zone.take(), ..Rules::default() });
        }
        rules.silent.clear();
        rules.daily_floor = 0;
        ensure!(
            rules.can_expire(),
            Invalid,
            "this policy would keep no snapshot; give a rule such as --keep-daily 7"
        );
    }
    let mut verdicts = retention::judge(ledger, &rules, args.host.clone()).await?;
    if !args.paths.is_empty() || args.job.is_some() {
        let credential = context.credential()?;
        ensure!(
            credential.has_keys() || args.paths.is_empty(),
            Denied,
            "paths are encrypted, and this credential has no key to them; use --job with an id from `cairn job list`"
        );
        verdicts.retain(|Verdict { snapshot, .. }| {
            if !credential.has_keys() {
                return args.job.as_ref().is_some_and(|job| is_called(job, None, snapshot.record.source));
            }
            let opened =
                credential.keys_for(&snapshot.record).and_then(|keys| snapshot.record.open_all(&keys));
            opened.is_ok_and(|(details, private)| {
                let name = private.and_then(|private| private.job);
                let covered = || details.paths.iter().map(|path| Path::new(OsStr::from_bytes(path)));
                args.paths.iter().all(|wanted| covered().any(|path| path == wanted))
                    && args
                        .job
                        .as_ref()
                        .is_none_or(|job| is_called(job, name.as_deref(), snapshot.record.source))
            })
        });
        ensure!(
            !verdicts.is_empty(),
            NoSuchSnapshot,
            "no snapshot is of that job or has those paths; see `cairn snapshots`"
        );
        retention::judge_alone(ledger, &rules, &mut verdicts).await?;
    }
    Ok(verdicts)
}

fn reasons(verdict: &Verdict) -> Vec<String> {
    verdict.reasons.iter().map(ToString::to_string).collect()
}

fn to_json(verdict: &Verdict, labels: &HostLabels) -> serde_json::Value {
    let (id, record) = (verdict.snapshot.id, &verdict.snapshot.record);
    json!({ "id": id.to_string(), "host": labels.of(&verdict.snapshot), "time": units::rfc3339(record.time), "reasons": reasons(verdict) })
}

fn to_row(verdict: &Verdict, labels: &HostLabels) -> [String; 4] {
    let (id, record) = (verdict.snapshot.id, &verdict.snapshot.record);
    let fate = if verdict.reasons.is_empty() {
        "forget".into()
    } else {
        format!("keep: {}", reasons(verdict).join(", "))
    };
    let damage = if verdict.wholeness == Wholeness::Damaged { " (damaged)" } else { "" };
    [
        id.to_string(),
        output::escape(labels.of(&verdict.snapshot)),
        units::local_time(record.time),
        fate + damage,
    ]
}
