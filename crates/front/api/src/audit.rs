//! Who enrolled, revoked, forgot, read or changed what, and when.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use cairn_core::{HostId, OperatorRole, Result, Timestamp, ensure, escape};
use cairn_format::snapshot::open_note;
use cairn_ledger::{
    Actor, ClusterMap, Command, Event, MirrorSchedule, Policy, Role,
    queries::ListHosts,
    team::{GetAudit, ListOperators},
};
use cairn_units as units;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Call, Topic, json::as_text};

/// An event must pass all that are given.
#[derive(Clone, Default)]
pub struct Request {
    /// An operator or a host. `admin` and `cluster` are names too.
    pub by: Option<String>,
    /// Only what was done with this host or its snapshots.
    pub host: Option<String>,
    /// Only what was done in this long before now.
    pub since: Option<Duration>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = AuditEvent)]
pub struct Listed {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub time: Timestamp,
    pub by: String,
    pub kind: ActorKind,
    /// Named after the command that does it, such as `hold add`.
    pub action: String,
    pub host: Option<String>,
    pub details: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActorKind {
    Admin,
    Cluster,
    Host,
    Operator,
}

/// Oldest first.
pub async fn list(call: &Call, request: &Request) -> Result<Vec<Listed>> {
    let ledger = call.ledger()?;
    let (audit, map, now) = (ledger.ask(GetAudit).await?, ledger.map().await?, ledger.env().wall_clock());
    let (credential, hosts) = (call.credential()?, ledger.ask(ListHosts).await?);
    let host_id = hosts.iter().find(|host| Some(&host.name) == request.host.as_ref()).map(|host| host.id);
    let (operators, _) = ledger.ask(ListOperators).await?;
    // After a leak, an empty record would read as if the thief had done nothing.
    if let Some(by) = &request.by {
        let mut names = (hosts.iter().map(|host| &*host.name))
            .chain(operators.iter().map(|(operator, _)| &*operator.spec.name))
            .chain(audit.trails.keys().chain([&Actor::Admin, &Actor::Cluster]).map(|actor| name_of(actor).1));
        let advice = "see `cairn operator list` and `cairn host list`";
        ensure!(names.any(|name| name == by), NotFound, "nobody is called {}; {advice}", escape(by));
    }
    if let Some(host) = request.host.as_ref().filter(|_| host_id.is_none()) {
        let mut all = audit.trails.values().flat_map(|trail| trail.events.iter());
        let was_host = all.any(|event| !is_read_of_any(event) && concerns(event, host, None));
        ensure!(was_host, NotFound, "no host is called {}; see `cairn host list`", escape(host));
    }
    let mut events = Vec::new();
    for (actor, trail) in &audit.trails {
        let (kind, name) = name_of(actor);
        if request.by.as_ref().is_some_and(|by| by != name) {
            continue;
        }
        if trail.dropped > 0 {
            let name = escape(name);
            call.note(
                Topic::AuditRecordFull,
                format!("the record is full, and lacks {} old events of {name}", trail.dropped),
            );
        }
        let is_wanted = |event: &&Event| {
            request.since.is_none_or(|since| now.since(event.time) <= since)
                && request.host.as_ref().is_none_or(|wanted| concerns(event, wanted, host_id))
        };
        events.extend(trail.events.iter().filter(is_wanted).map(|event| (kind, name, event)));
    }
    events.sort_by_key(|(.., event)| event.position);
    let by_name: HashMap<_, _> = hosts.iter().map(|host| (&host.name, host)).collect();
    let groups =
        BTreeSet::from_iter(operators.iter().filter_map(|(operator, _)| operator.spec.role.host_group()));
    let refusals = Vec::from_iter(groups.into_iter().filter_map(|group| credential.keys_for_refusals(group)));
    let listed = |(kind, name, event): (ActorKind, &str, &Event)| {
        let (action, mut details) = describe(event, &map);
        let sealed = match &event.command {
            Command::NoteAccess { path, .. } => Some((path, details.len())),
            // The ids are many, and a table shows only the first details.
            Command::Revise(revisions) => Some((&revisions.paths, 0)),
            _ => None,
        };
        if let Some((path, place)) = sealed {
            let host = host_of(event).and_then(|name| by_name.get(name)).copied();
            let of_refusal = || refusals.iter().find_map(|keys| open_note(&keys.for_paths(), path));
            details.splice(place..place, credential.keyring_if_any(host).open_note(path).or_else(of_refusal));
        }
        Listed { time: event.time, by: name.into(), kind, action, host: host_of(event).cloned(), details }
    };
    Ok(events.into_iter().map(listed).collect())
}

fn name_of(actor: &Actor) -> (ActorKind, &str) {
    match actor {
        Actor::Admin => (ActorKind::Admin, "admin"),
        Actor::Cluster => (ActorKind::Cluster, "cluster"),
        Actor::Host(name) => (ActorKind::Host, name),
        Actor::Operator(name) => (ActorKind::Operator, name),
    }
}

/// The admin's search or check names no host, and may have read any.
fn is_read_of_any(event: &Event) -> bool {
    matches!(event.command, Command::Open { .. }) && host_of(event).is_none()
}

fn host_of(event: &Event) -> Option<&String> {
    match &event.command {
        Command::SetQuota { host, .. } | Command::AllowImports { host, .. } | Command::RevokeHost(host) => {
            Some(host)
        }
        Command::AddHostMember { host, .. } | Command::RevokeHostMember { host, .. } => Some(host),
        Command::AddHold { host, .. } => host.as_ref(),
        _ => event.snapshots.as_ref().map(|(host, _)| host),
    }
}

fn concerns(event: &Event, host: &String, id: Option<HostId>) -> bool {
    match &event.command {
        Command::AddHosts(names) => names.contains(host),
        Command::EnrolHosts(hosts) => hosts.iter().any(|new| new.name == *host),
        Command::AddOperator(spec) => id.is_some_and(|id| spec.role == OperatorRole::Restore(id)),
        Command::DismissJob { host, .. } | Command::ConfirmJob { host, .. } if id == Some(*host) => true,
        _ => is_read_of_any(event) || host_of(event) == Some(host),
    }
}

/// The action is named after the command line's.
fn describe(event: &Event, map: &ClusterMap) -> (String, Vec<String>) {
    let ids = || event.snapshots.iter().flat_map(|(_, ids)| ids).map(ToString::to_string).collect();
    let node = |&id| vec![map.node(id).map_or(format!("{id}"), |node| node.spec.name.clone())];
    let (action, details) = match &event.command {
        Command::Forget(_) => ("forget", ids()),
        Command::Revise(revisions) => (if revisions.is_undo { "erase --undo" } else { "erase" }, ids()),
        Command::Undelete(_) => ("undelete", ids()),
        Command::Discard { grace } if event.snapshots.is_none() => {
            ("gc", vec![format!("--grace {}", units::period(*grace))])
        }
        Command::Discard { .. } => ("destroy", ids()),
        Command::Open { role: Role::Reader { snapshot: None }, .. } => ("read", vec!["any".into()]),
        Command::Open { .. } => ("read", ids()),
        Command::NoteAccess { person, action, .. } => {
            ("serve", [vec![action.clone(), format!("for {person}")], ids()].concat())
        }
        Command::DismissJob { source, .. } => ("job dismiss", vec![cairn_format::series::short_id(*source)]),
        Command::ConfirmJob { source, .. } => ("job confirm", vec![cairn_format::series::short_id(*source)]),
        Command::SetDailyFloor(days) => ("policy set", vec![format!("--daily-floor {days}")]),
        Command::DeclareGone(nodes) => ("declare nodes gone", nodes.iter().flat_map(node).collect()),
        Command::AddHosts(names) => ("host add", names.clone()),
        Command::EnrolHosts(hosts) => {
            let action = if event.command.rotates() { "host rotate" } else { "host add" };
            (action, hosts.iter().map(|host| host.name.clone()).collect())
        }
        Command::AddHostMember { host, name, .. } => {
            ("host add", vec![host.clone(), format!("--member {name}")])
        }
        Command::RevokeHostMember { host, name } => {
            ("host revoke", vec![host.clone(), format!("--member {name}")])
        }
        Command::RevokeHost(name) => ("host revoke", vec![name.clone()]),
        Command::RemoveHost(_) => ("host remove", ids()),
        Command::SetQuota { host, bytes } => {
            ("host set", vec![host.clone(), format!("--quota {}", bytes.map_or("none".into(), units::bytes))])
        }
        Command::AddHold { name, host, snapshots } => {
            let what = host
                .iter()
                .map(|host| format!("--host {host}"))
                .chain(snapshots.iter().map(ToString::to_string));
            ("hold add", [name.clone()].into_iter().chain(what).collect())
        }
        Command::AllowImports { host, is_allowed } => (
            "host set",
            vec![host.clone(), format!("--imports {}", if *is_allowed { "allow" } else { "deny" })],
        ),
        Command::ReleaseHold(name) => ("hold release", vec![name.clone()]),
        Command::SetRules { scope, rules } => {
            let job = if let cairn_ledger::Scope::Job(_, job) = *scope {
                Some(format!("--job {}", cairn_format::series::short_id(job)))
            } else {
                None
            };
            (
                if rules.is_some() { "policy set" } else { "policy clear" },
                job.into_iter().chain(rules.as_ref().map(crate::rules::describe)).collect(),
            )
        }
        Command::AddOperator(spec) => ("operator add", vec![spec.name.clone(), spec.role.name().into()]),
        Command::RevokeOperator(name) => ("operator revoke", vec![name.clone()]),
        Command::SetLock(period) => ("policy set", vec![format!("--lock {}", units::period(*period))]),
        Command::SetPolicy(policy) => ("policy set", vec![format!("leaves {}", settings_of_policy(policy))]),
        Command::ScheduleMirror(schedule) => {
            ("mirror schedule", schedule.as_ref().map_or(vec!["--off".into()], options_of_schedule))
        }
        Command::EndMirrorSchedule(url) => ("mirror schedule", vec![url.clone(), "--off".into()]),
        Command::SetCode(code) => ("code set", vec![code.to_string()]),
        Command::InviteNode(spec) => ("node invite", vec![spec.name.clone(), spec.address.to_string()]),
        Command::Drain(id) => ("node drain", node(id)),
        Command::CancelDrain(id) => ("node drain --cancel", node(id)),
        Command::Evacuate(id) => ("node rebuild", node(id)),
        Command::GiveUp(id) => ("node gone", node(id)),
        Command::Stop(writers) => ("host stop", vec![format!("{} backups", writers.len())]),
        Command::RaiseLevel { level, .. } => ("level raise", vec![level.to_string()]),
        Command::NoteLevelHold(is_held) => {
            (if *is_held { "level hold" } else { "level release" }, Vec::new())
        }
        Command::Halt => ("halt", Vec::new()),
        Command::EndRecovery => ("recover", Vec::new()),
        Command::Init { .. } => ("init", Vec::new()),
        other => ("change", vec![format!("{other:?}")]),
    };
    (action.into(), details)
}

/// The record has the whole policy, and not which part was changed. So a setting that is off is named too.
fn settings_of_policy(policy: &Policy) -> String {
    let Policy {
        keep_last,
        keep_daily,
        keep_weekly,
        keep_monthly,
        collect_every,
        grace: _,
        max_backups,
        collect_at,
    } = *policy;
    let every = collect_every.map_or("unset".into(), units::period);
    let (hours, grace) =
        (collect_at.map_or("unset".into(), cairn_upkeep::hours::describe), units::period(policy.grace()));
    format!(
        "keep-last {keep_last}, keep-daily {keep_daily}, keep-weekly {keep_weekly}, keep-monthly {keep_monthly}, \
         collect-every {every}, collect-at {hours}, grace {grace}, max-backups {max_backups}"
    )
}

fn options_of_schedule(
    MirrorSchedule { url, every, delay, bytes_per_second }: &MirrorSchedule,
) -> Vec<String> {
    let options = options([
        ("every", Some(units::period(*every))),
        ("delay", delay.map(units::period)),
        ("limit-upload", bytes_per_second.map(units::bytes)),
    ]);
    [vec![url.clone()], options].concat()
}

fn options(values: impl IntoIterator<Item = (&'static str, Option<String>)>) -> Vec<String> {
    values.into_iter().filter_map(|(name, value)| Some(format!("--{name} {}", value?))).collect()
}

#[test]
fn a_policy_and_a_schedule_are_described_by_their_settings() {
    let every = Duration::from_hours(6);
    let policy = Policy { keep_last: 3, grace: Some(every), ..Policy::default() };
    let schedule = MirrorSchedule { url: "s3://far".into(), every, delay: None, bytes_per_second: None };
    for (command, expected) in [
        (
            Command::SetPolicy(policy),
            "policy set leaves keep-last 3, keep-daily 0, keep-weekly 0, keep-monthly 0, collect-every unset, collect-at unset, \
             grace 6h, max-backups 0",
        ),
        (Command::ScheduleMirror(Some(schedule)), "mirror schedule s3://far --every 6h"),
        (Command::ScheduleMirror(None), "mirror schedule --off"),
    ] {
        let event = Event { position: Default::default(), time: Timestamp(0), command, snapshots: None };
        let (action, details) = describe(&event, &ClusterMap::default());
        assert_eq!(format!("{action} {}", details.join(" ")), expected);
    }
}
