//! `cairn policy`

use std::time::Duration;

use cairn_api::{
    mirrors::Delay,
    policy::{self, OwnRules, Shown},
    rules::describe,
};
use cairn_core::Result;
use cairn_ledger::Hours;
use cairn_upkeep::hours;

use crate::{context::Context, exit::Exit, output, rules::RuleArgs, units};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the policy (the default)
    Show,
    /// Change the settings named, and keep the others. A count of 0 removes its rule
    #[command(arg_required_else_help = true)]
    Set(Box<Settings>),
    /// Stop expiring and collecting. Hosts' and jobs' own rules are paused. The lock, the daily floor and a longer grace period stay. With --host, only drop that host's or job's own rules
    Clear(Whose),
}

#[derive(clap::Args)]
struct Settings {
    #[command(flatten)]
    rules: RuleArgs,
    /// Expire all snapshots of a job that hasn't run for this long, such as 180d. 0s is never [default: 0s]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    end_after: Option<Duration>,
    /// Whatever the rules, keep each job's first snapshot of each of the last N days. Only the admin may set it [default: 7]
    #[arg(long, value_name = "N", conflicts_with = "host")]
    daily_floor: Option<u32>,
    #[command(flatten)]
    whose: Whose,
    /// How often to expire and collect [default: 24h, once there is a rule]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    collect_every: Option<Duration>,
    /// When that may begin, in the policy's time zone: 22:00-04:00, 22:00 for the two hours from then, or `any`
    #[arg(long, value_name = "TIME", value_parser = parse_hours)]
    collect_at: Option<CollectAt>,
    /// How long to spare forgotten snapshots, and the uploads of a crashed backup. Only the admin may shorten it [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    grace: Option<Duration>,
    /// Let nobody destroy a snapshot sooner than this after it was forgotten. A shorter lock waits out the old one
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    lock: Option<Duration>,
    /// Let at most N backups run at once. The others wait their turn [default: 0, no limit]
    #[arg(long, value_name = "N")]
    max_backups: Option<u32>,
}

#[derive(clap::Args)]
pub struct Whose {
    /// This host's own rules, which begin as a copy of the fleet's
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// This job's own rules, which begin as a copy of its host's
    #[arg(long, value_name = "NAME", requires = "host")]
    job: Option<String>,
}

#[derive(Clone, Copy)]
struct CollectAt(Option<Hours>);

fn parse_hours(text: &str) -> Result<CollectAt, &'static str> {
    if text == "any" {
        return Ok(CollectAt(None));
    }
    hours::parse(text)
        .map(|hours| CollectAt(Some(hours)))
        .ok_or("write a time such as 22:00, hours such as 22:00-04:00, or `any`")
}

impl From<Whose> for policy::Whose {
    fn from(Whose { host, job }: Whose) -> Self {
        Self { host, job }
    }
}

impl From<Settings> for policy::Settings {
    fn from(settings: Settings) -> Self {
        Self {
            whose: settings.whose.into(),
            rules: settings.rules.into(),
            collect_at: settings.collect_at.map(|at| at.0),
            end_after: settings.end_after,
            daily_floor: settings.daily_floor,
            collect_every: settings.collect_every,
            grace: settings.grace,
            lock: settings.lock,
            max_backups: settings.max_backups,
        }
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let policy = match args.action {
        None | Some(Action::Show) => policy::show(context).await?,
        Some(Action::Set(settings)) => policy::set(context, &(*settings).into()).await?,
        Some(Action::Clear(whose)) => policy::clear(context, &whose.into()).await?,
    };
    context.print(&policy, || text(&policy))?;
    Ok(Exit::Complete)
}

fn text(policy: &Shown) -> String {
    let [period, in_force, wait] =
        [policy.lock, policy.lock_in_force, policy.lock_changes_in].map(units::period);
    let (every, grace) = (policy.collect_every.map(units::duration), units::duration(policy.grace));
    let own = policy.own_rules.iter().map(|OwnRules { host, job, rules }| {
        let job = job.as_ref().map_or(String::new(), |job| format!(", job {job}"));
        format!("host {host}{job}: {}", describe(rules))
    });
    let is_paused = policy.can_expire && every.is_none();
    let fleet = (!is_paused || policy.rules.can_expire()).then(|| describe(&policy.rules));
    let mut lines = Vec::from_iter(fleet.into_iter().chain(own));
    if policy.can_expire && policy.daily_floor > 0 {
        lines.push(format!("and the first of each of the last {} days", policy.daily_floor));
    }
    let mut keep = lines.join("\n         ");
    if is_paused {
        keep = format!(
            "every snapshot\npaused   {keep}\n         Only `cairn forget --policy` applies these, until you set a rule or a schedule of collection"
        );
    }
    let collect = every.map_or("only by `cairn gc`".into(), |every| {
        let zone = policy.rules.time_zone.as_deref().unwrap_or("UTC");
        let at = policy.collect_at.map(|at| format!(", beginning {} {zone}", hours::describe(at)));
        format!("every {every}{}", at.unwrap_or_default())
    });
    let backups = match policy.max_backups {
        0 => "any number at once".into(),
        count => format!("at most {count} at once"),
    };
    let lock = match policy.lock_changes_in.is_zero() {
        true if policy.lock.is_zero() => "none".into(),
        true => period,
        false => format!("{in_force} for another {wait}, and then {period}"),
    };
    let describe_mirror = |Delay { url, delay }: &Delay| {
        let schedule =
            policy.mirror.iter().chain(&policy.other_mirrors).find(|schedule| schedule.url == *url);
        let pushes =
            schedule.map_or_else(|| format!("to {} by hand", output::escape(url)), ToString::to_string);
        match delay {
            Some(delay) => format!("\nmirror   {pushes}, with a delay of {}", units::duration(*delay)),
            None => format!("\nmirror   {pushes}, with a delay that only the mirror knows so far"),
        }
    };
    let mirror = String::from_iter(policy.mirror_delays.iter().map(describe_mirror));
    format!(
        "keep     {keep}\ncollect  {collect}\ngrace    {grace}\nlock     {lock}\nbackups  {backups}{mirror}"
    )
}
