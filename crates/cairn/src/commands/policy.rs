//! `cairn policy`

use std::time::Duration;

use cairn_core::{Level, Result, ensure, error};
use cairn_format::series::short_id;
use cairn_ledger::{
    Age, Command, Host, Hosts, Hours, Lock, Policy, Retention, Rules, Scope, queries::ListHosts,
    team::GetLock,
};
use cairn_upkeep::{hours, retention};
use serde_json::json;

use crate::{
    context::Context,
    exit::Exit,
    mirrors,
    rules::{self, RuleArgs},
    units,
};

/// The schedule that rules get if they are set without one.
const DEFAULT_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// Every round has each running backup acknowledge an epoch.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Stop expiring and collecting. The lock, the daily floor and a longer grace period stay. With --host, only drop that host's or job's own rules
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

impl Whose {
    /// Where the rules are stored, each with the scope whose rules they begin as.
    async fn scopes(&self, context: &Context) -> Result<Vec<(Scope, Scope)>> {
        let Some(name) = self.host.clone() else { return Ok(vec![(Scope::Fleet, Scope::Fleet)]) };
        let hosts = context.ledger_of_third_level().await?.ask(ListHosts).await?;
        let host = hosts.iter().find(|host| host.name == name && !host.is_removed).map(|host| host.id);
        let host = host.or((name == Hosts::ADMIN).then(Default::default));
        let host =
            host.ok_or_else(|| error!(NoSuchHost, "no host is called {name:?}; see `cairn host list`"))?;
        let Some(job) = &self.job else { return Ok(vec![(Scope::Host(host), Scope::Host(host))]) };
        let (series, name) = super::job::series_called(context, name, job).await?;
        // The ledger may not know yet that these series have that name, which their successors will go by.
        let takes_names = context.ledger()?.map().await?.level >= Level::FOURTH;
        let of_name = name.filter(|_| takes_names).zip(series.last().copied());
        let all = series.into_iter().map(|source| (source, source)).chain(of_name);
        Ok(all.map(|(source, base)| (Scope::Job(host, source), Scope::Job(host, base))).collect())
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    context.credential()?.require(cairn_env::Access::Monitors)?;
    let ledger = context.ledger()?;
    let plan = || async {
        let stored = ledger.map().await?.settings.policy;
        let before = retention::stored(&ledger).await?;
        let commands = match &args.action {
            None | Some(Action::Show) => Vec::new(),
            Some(Action::Clear(whose)) => clear(whose, stored, &before, context).await?,
            Some(Action::Set(settings)) => set(settings, stored, &before, context).await?,
        };
        let is_unchanged = commands.is_empty();
        Ok((commands, is_unchanged))
    };
    if !matches!(args.action, None | Some(Action::Show)) {
        context.credential()?.require(cairn_env::Access::Managers)?;
        if ledger.decide(plan).await? {
            ledger.check_is_lasting().await?;
        }
    }
    let policy = ledger.refresh_map().await?.settings.policy;
    let has_lock = ledger.map().await?.level >= Level::THIRD;
    let (retention, hosts) = (retention::stored(&ledger).await?, ledger.ask(ListHosts).await?);
    let mirror =
        if has_lock { ledger.ask(cairn_ledger::queries::GetMirroring).await?.0.schedule } else { None };
    show(
        context,
        &policy,
        mirror.as_ref(),
        &retention,
        &hosts,
        if has_lock { ledger.ask(GetLock).await? } else { Default::default() },
    )?;
    Ok(Exit::Complete)
}

async fn clear(whose: &Whose, stored: Policy, before: &Retention, context: &Context) -> Result<Vec<Command>> {
    let is_for_fleet = whose.host.is_none();
    let mut commands = Vec::new();
    if !is_for_fleet || before.fleet != Rules::default().with_counts_of(&stored) {
        commands.extend(
            whose
                .scopes(context)
                .await?
                .into_iter()
                .map(|(scope, _)| Command::SetRules { scope, rules: None }),
        );
    }
    let grace = stored.grace.filter(|&grace| grace > Policy::DEFAULT_GRACE);
    let policy = Policy { max_backups: stored.max_backups, grace, ..Policy::default() };
    commands.extend((is_for_fleet && policy != stored).then_some(Command::SetPolicy(policy)));
    Ok(commands)
}

/// A leader can die between two commands. So what protects comes first, and what starts the schedule last.
async fn set(
    settings: &Settings,
    stored: Policy,
    before: &Retention,
    context: &Context,
) -> Result<Vec<Command>> {
    let &Settings {
        ref rules,
        end_after,
        daily_floor,
        ref whose,
        collect_every,
        collect_at,
        grace,
        lock,
        max_backups,
    } = settings;
    ensure!(
        collect_every.is_none_or(|every| every >= SHORTEST_INTERVAL),
        Invalid,
        "--collect-every must be at least 1s; `cairn policy clear` ends the schedule"
    );
    ensure!(
        whose.host.is_none()
            || collect_at.is_none() && (collect_every, grace, lock, max_backups) == (None, None, None, None),
        Invalid,
        "only rules of retention can be set for a host; set the rest without --host"
    );
    let has_hours = matches!(collect_at, Some(CollectAt(Some(_))));
    let (mut policy, mut can_expire, mut new_rules) = (stored, false, Vec::new());
    for (scope, base) in whose.scopes(context).await? {
        let old = before.rules_for(base);
        let new = Rules { end_after: end_after.unwrap_or(old.end_after), ..rules.over(old.clone()) };
        can_expire |= new.can_expire();
        if scope == Scope::Fleet {
            policy = new.put_counts_in(stored);
        }
        // A change of only the policy's own counts works at every level.
        if scope != Scope::Fleet || new != old.clone().with_counts_of(&policy) {
            new_rules.push(Command::SetRules { scope, rules: Some(new) });
        }
    }
    // A leader of an earlier release would store the rest without a word.
    if has_hours || max_backups.is_some_and(|count| count > 0) || lock.is_some() || !new_rules.is_empty() {
        context.ledger_of_third_level().await?;
    }
    let policy = Policy {
        collect_every: collect_every
            .or(stored.collect_every)
            .or((can_expire || has_hours).then_some(DEFAULT_INTERVAL)),
        collect_at: collect_at.map_or(stored.collect_at, |at| at.0),
        grace: grace.or(stored.grace),
        max_backups: max_backups.unwrap_or(stored.max_backups),
        ..policy
    };
    let mut commands = Vec::from_iter(lock.map(Command::SetLock));
    if daily_floor.is_some() {
        context.ledger_of_level(Level::FIFTH).await?;
    }
    commands.extend(daily_floor.filter(|&days| days >= before.daily_floor).map(Command::SetDailyFloor));
    if !new_rules.is_empty() && policy.grace() > stored.grace() {
        commands.push(Command::SetPolicy(Policy { grace, ..stored }));
    }
    commands.extend(new_rules);
    commands.extend((policy != stored).then_some(Command::SetPolicy(policy)));
    commands.extend(daily_floor.filter(|&days| days < before.daily_floor).map(Command::SetDailyFloor));
    Ok(commands)
}

fn show(
    context: &Context,
    policy: &Policy,
    mirror: Option<&cairn_ledger::MirrorSchedule>,
    retention: &Retention,
    hosts: &[Host],
    (lock, now): (Lock, Age),
) -> Result<()> {
    let [period, in_force, wait] = [lock.period, lock.in_force(now), lock.wait(now)].map(units::period);
    let names =
        std::collections::BTreeMap::from_iter(hosts.iter().map(|host| (Some(host.id), host.name.as_str())));
    let own = retention.own.iter().map(|(&scope, rules)| {
        let job = if let Scope::Job(_, source) = scope { Some(short_id(source)) } else { None };
        (names.get(&scope.host()).copied().unwrap_or(Hosts::ADMIN), job, rules)
    });
    let own_json = own
        .clone()
        .map(|(host, job, rules)| json!({ "host": host, "job": job, "rules": rules::to_json(rules) }));
    let every = policy.collect_every.map(units::duration);
    let grace = units::duration(policy.grace());
    let mut report = json!({
        "own_rules": Vec::from_iter(own_json),
        "daily_floor": retention.daily_floor,
        "collect_every": every,
        "collect_at": policy.collect_at.map(hours::describe),
        "grace": grace,
        "lock": period,
        "lock_in_force": in_force,
        "max_backups": policy.max_backups,
        "mirror": mirror.map(mirrors::schedule_value),
    });
    rules::to_json(&retention.fleet)
        .as_object()
        .into_iter()
        .flatten()
        .for_each(|(name, value)| report[name] = value.clone());
    context.print(&report, || {
        let mut keep = rules::describe(&retention.fleet);
        for (host, job, rules) in own {
            let job = job.map_or(String::new(), |job| format!(", job {job}"));
            keep += &format!("\n         host {host}{job}: {}", rules::describe(rules));
        }
        if retention.can_expire() && retention.daily_floor > 0 {
            keep += &format!("\n         and the first of each of the last {} days", retention.daily_floor);
        }
        let collect = every.map_or("only by `cairn gc`".into(), |every| {
            let zone = retention.fleet.time_zone.as_deref().unwrap_or("UTC");
            let at = policy.collect_at.map(|at| format!(", beginning {} {zone}", hours::describe(at)));
            format!("every {every}{}", at.unwrap_or_default())
        });
        let backups = match policy.max_backups {
            0 => "any number at once".into(),
            count => format!("at most {count} at once"),
        };
        let lock = match lock.wait(now).is_zero() {
            true if lock.period.is_zero() => "none".into(),
            true => period,
            false => format!("{in_force} for another {wait}, and then {period}"),
        };
        let mirror = mirror.map(|schedule| format!("\nmirror   {}", mirrors::describe_schedule(schedule))).unwrap_or_default();
        format!("keep     {keep}\ncollect  {collect}\ngrace    {grace}\nlock     {lock}\nbackups  {backups}{mirror}")
    })
}
