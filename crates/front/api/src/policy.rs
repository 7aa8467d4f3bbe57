//! What the cluster expires and collects by itself. Each operation replies with the policy as it is then.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{Result, ensure, error};
use cairn_env::Access;
use cairn_format::series::short_id;
use cairn_ledger::{
    Command, Hosts, Hours, Policy, Retention, Rules, Scope,
    queries::{GetMirroring, ListHosts, ListMirrorDelays},
    team::GetLock,
};
use cairn_upkeep::retention;
use serde::Serialize;

use crate::{
    Call,
    call::ask_if_known,
    jobs,
    json::{as_period, as_text},
    mirrors::{Delay, Schedule},
    rules::{self, RuleChanges},
};

/// The schedule that rules get if they are set without one.
const DEFAULT_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// Every round has each running backup acknowledge an epoch.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);

/// `None` leaves a setting as it is. For a host or a job, only `rules` and `end_after` may be set.
#[derive(Clone, Default)]
pub struct Settings {
    pub whose: Whose,
    pub rules: RuleChanges,
    /// Expires all snapshots of a job that hasn't run for this long, and so frees its space. Zero is never, which is the
    /// default because a dead host that awaits its rebuild would lose its backups too. Turn it on where jobs come and go. See
    /// `journal/rules-holds-and-quotas.md`.
    pub end_after: Option<Duration>,
    /// Whatever the rules, each job's first snapshot of each of so many days stays.
    pub daily_floor: Option<u32>,
    pub collect_every: Option<Duration>,
    /// When a round may begin. `Some(None)` is at any time.
    pub collect_at: Option<Option<Hours>>,
    pub grace: Option<Duration>,
    /// Keeps forgotten snapshots from everyone, even the admin. It is off because nothing can then free their space early. Turn
    /// it on in every cluster whose backups matter. See `journal/roles.md`.
    pub lock: Option<Duration>,
    /// Lets some backups end early, instead of all late. Zero is no limit, which is the default because the right number depends
    /// on the cluster. Turn it on to seed a large fleet. See `journal/admission.md`.
    pub max_backups: Option<u32>,
}

/// Whose rules are meant: the fleet's, a host's, or those of one of its jobs.
#[derive(Clone, Default)]
pub struct Whose {
    pub host: Option<String>,
    pub job: Option<String>,
}

#[derive(Serialize)]
pub struct Shown {
    /// The fleet's.
    #[serde(flatten, serialize_with = "rules::serialize")]
    pub rules: Rules,
    pub own_rules: Vec<OwnRules>,
    pub daily_floor: u32,
    #[serde(serialize_with = "as_text")]
    pub collect_every: Option<Duration>,
    #[serde(serialize_with = "as_text")]
    pub collect_at: Option<Hours>,
    #[serde(serialize_with = "as_text")]
    pub grace: Duration,
    #[serde(serialize_with = "as_period")]
    pub lock: Duration,
    /// A longer lock that was shortened stays in force for `lock_changes_in`.
    #[serde(serialize_with = "as_period")]
    pub lock_in_force: Duration,
    #[serde(skip)]
    pub lock_changes_in: Duration,
    pub max_backups: u32,
    pub mirror: Option<Schedule>,
    /// The schedules after the first.
    pub other_mirrors: Vec<Schedule>,
    /// Of each mirror that is scheduled, or has had a push.
    pub mirror_delays: Vec<Delay>,
    /// Whether any of the rules lets a snapshot go.
    #[serde(skip)]
    pub can_expire: bool,
}

#[derive(Serialize)]
pub struct OwnRules {
    pub host: String,
    /// An id. `None` for the rules of the whole host.
    pub job: Option<String>,
    #[serde(serialize_with = "rules::serialize")]
    pub rules: Rules,
}

pub async fn show(call: &Call) -> Result<Shown> {
    call.credential()?.require(Access::Monitors)?;
    let ledger = call.ledger()?;
    let policy = ledger.refresh_map().await?.settings.policy;
    let (retention, hosts) = (retention::stored(&ledger).await?, ledger.ask(ListHosts).await?);
    let (mirroring, _) = ledger.ask(GetMirroring).await?;
    let mut delays = ask_if_known(&ledger, ListMirrorDelays).await?;
    delays.extend(mirroring.schedules().map(|schedule| (schedule.url.clone(), schedule.delay)));
    let (lock, now) = ledger.ask(GetLock).await?;
    let names = BTreeMap::from_iter(hosts.iter().map(|host| (Some(host.id), host.name.as_str())));
    let own = |(&scope, rules): (&Scope, &Rules)| OwnRules {
        host: names.get(&scope.host()).copied().unwrap_or(Hosts::ADMIN).into(),
        job: if let Scope::Job(_, source) = scope { Some(short_id(source)) } else { None },
        rules: rules.clone(),
    };
    Ok(Shown {
        rules: retention.fleet.clone(),
        own_rules: retention.own.iter().map(own).collect(),
        daily_floor: retention.daily_floor,
        collect_every: policy.collect_every,
        collect_at: policy.collect_at,
        grace: policy.grace(),
        lock: lock.period,
        lock_in_force: lock.in_force(now),
        lock_changes_in: lock.wait(now),
        max_backups: policy.max_backups,
        mirror: mirroring.schedule.map(Schedule::from),
        other_mirrors: mirroring.others.into_iter().map(|other| other.schedule.into()).collect(),
        mirror_delays: delays.into_iter().map(|(url, delay)| Delay { url, delay }).collect(),
        can_expire: retention.can_expire(),
    })
}

/// Changes the settings that are given, and keeps the others.
pub async fn set(call: &Call, settings: &Settings) -> Result<Shown> {
    settings.whose.check()?;
    change(call, |stored, before| async move { plan_set(settings, stored, &before, call).await }).await
}

/// Drops a host's or job's own rules. For the fleet it stops expiry and collection, but keeps what protects snapshots.
pub async fn clear(call: &Call, whose: &Whose) -> Result<Shown> {
    whose.check()?;
    change(call, |stored, before| async move { plan_clear(whose, stored, &before, call).await }).await
}

/// `plan` is called again if someone else changes the ledger meanwhile.
async fn change<F: Future<Output = Result<Vec<Command>>>>(
    call: &Call,
    plan: impl Fn(Policy, Retention) -> F,
) -> Result<Shown> {
    call.credential()?.require(Access::Managers)?;
    let ledger = call.ledger()?;
    let plan = || async {
        let stored = ledger.map().await?.settings.policy;
        let commands = plan(stored, retention::stored(&ledger).await?).await?;
        let is_unchanged = commands.is_empty();
        Ok((commands, is_unchanged))
    };
    if ledger.decide(plan).await? {
        ledger.check_is_lasting().await?;
    }
    show(call).await
}

impl Whose {
    /// Otherwise a request about one job would change the whole fleet's policy.
    fn check(&self) -> Result<()> {
        ensure!(self.host.is_some() || self.job.is_none(), Invalid, "say whose job that is with --host");
        Ok(())
    }

    /// Where the rules are stored, each with the scope whose rules they begin as.
    async fn scopes(&self, call: &Call) -> Result<Vec<(Scope, Scope)>> {
        let Some(name) = self.host.clone() else { return Ok(vec![(Scope::Fleet, Scope::Fleet)]) };
        let hosts = call.ledger()?.ask(ListHosts).await?;
        let host = hosts.iter().find(|host| host.name == name && !host.is_removed).map(|host| host.id);
        let host = host.or((name == Hosts::ADMIN).then(Default::default));
        let host =
            host.ok_or_else(|| error!(NoSuchHost, "no host is called {name:?}; see `cairn host list`"))?;
        let Some(job) = &self.job else { return Ok(vec![(Scope::Host(host), Scope::Host(host))]) };
        let (series, name) = jobs::series_called(call, name, job).await?;
        // The ledger may not know yet that these series have that name, which their successors will go by.
        let of_name = name.zip(series.last().copied());
        let all = series.into_iter().map(|source| (source, source)).chain(of_name);
        Ok(all.map(|(source, base)| (Scope::Job(host, source), Scope::Job(host, base))).collect())
    }
}

async fn plan_clear(whose: &Whose, stored: Policy, before: &Retention, call: &Call) -> Result<Vec<Command>> {
    let is_for_fleet = whose.host.is_none();
    let mut commands = Vec::new();
    if !is_for_fleet || before.fleet != Rules::default().with_counts_of(&stored) {
        commands.extend(
            whose.scopes(call).await?.into_iter().map(|(scope, _)| Command::SetRules { scope, rules: None }),
        );
    }
    let grace = stored.grace.filter(|&grace| grace > Policy::DEFAULT_GRACE);
    let policy = Policy { max_backups: stored.max_backups, grace, ..Policy::default() };
    commands.extend((is_for_fleet && policy != stored).then_some(Command::SetPolicy(policy)));
    Ok(commands)
}

/// A leader can die between two commands. So what protects comes first, and what starts the schedule last.
async fn plan_set(
    settings: &Settings,
    stored: Policy,
    before: &Retention,
    call: &Call,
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
            || collect_at.is_none()
                && daily_floor.is_none()
                && (collect_every, grace, lock, max_backups) == (None, None, None, None),
        Invalid,
        "only rules of retention can be set for a host; set the rest without --host"
    );
    let has_hours = matches!(collect_at, Some(Some(_)));
    let (mut policy, mut can_expire, mut new_rules) = (stored, false, Vec::new());
    for (scope, base) in whose.scopes(call).await? {
        let old = before.rules_for(base);
        // A host whose removal was taken back has no rules. Its first ones begin as the fleet's, like any host's.
        let are_first = *old == Rules::default() && rules.over(old.clone()).has_keep_rule();
        let start = if are_first && !before.rules_for(base.host().map_or(base, Scope::Host)).has_keep_rule() {
            &before.fleet
        } else {
            old
        };
        let new = Rules { end_after: end_after.unwrap_or(old.end_after), ..rules.over(start.clone()) };
        can_expire |= new.can_expire();
        if scope == Scope::Fleet {
            policy = new.put_counts_in(stored);
        }
        // The policy has its own counts.
        if scope != Scope::Fleet || new != old.clone().with_counts_of(&policy) {
            new_rules.push(Command::SetRules { scope, rules: Some(new) });
        }
    }
    let policy = Policy {
        collect_every: collect_every
            .or(stored.collect_every)
            .or((can_expire || has_hours).then_some(DEFAULT_INTERVAL)),
        collect_at: collect_at.unwrap_or(stored.collect_at),
        grace: grace.or(stored.grace),
        max_backups: max_backups.unwrap_or(stored.max_backups),
        ..policy
    };
    let mut commands = Vec::from_iter(lock.map(Command::SetLock));
    commands.extend(daily_floor.filter(|&days| days >= before.daily_floor).map(Command::SetDailyFloor));
    if !new_rules.is_empty() && policy.grace() > stored.grace() {
        commands.push(Command::SetPolicy(Policy { grace, ..stored }));
    }
    commands.extend(new_rules);
    commands.extend((policy != stored).then_some(Command::SetPolicy(policy)));
    commands.extend(daily_floor.filter(|&days| days < before.daily_floor).map(Command::SetDailyFloor));
    Ok(commands)
}
