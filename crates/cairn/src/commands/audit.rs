//! `cairn audit`

use std::time::Duration;

use cairn_core::{HostId, OperatorRole, Result};
use cairn_ledger::{Actor, ClusterMap, Command, Event, Role, queries::ListHosts, team::GetAudit};
use serde_json::json;

use crate::{context::Context, exit::Exit, output, units};

/// The text names this many of an event's snapshots or hosts. `--json` names them all.
const NAMES_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Only what this operator or host did. `admin` and `cluster` are names too
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Only what was done with this host or its snapshots
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Only what was done in this long before now
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    since: Option<Duration>,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let ledger = context.ledger_of_third_level().await?;
    let (audit, map, now) = (ledger.ask(GetAudit).await?, ledger.map().await?, ledger.env().wall_clock());
    let hosts = if args.host.is_some() { ledger.ask(ListHosts).await? } else { Vec::new() };
    let host_id = hosts.iter().find(|host| Some(&host.name) == args.host.as_ref()).map(|host| host.id);
    let mut events = Vec::new();
    for (actor, trail) in &audit.trails {
        let (kind, name) = match actor {
            Actor::Admin => ("admin", "admin"),
            Actor::Cluster => ("cluster", "cluster"),
            Actor::Host(name) => ("host", name.as_str()),
            Actor::Operator(name) => ("operator", name.as_str()),
        };
        if args.by.as_ref().is_some_and(|by| by != name) {
            continue;
        }
        if trail.dropped > 0 {
            let name = output::escape(name);
            output::note(&format!(
                "note: the record is full, and lacks the {} oldest events of {name}",
                trail.dropped
            ));
        }
        let is_wanted = |event: &&Event| {
            args.since.is_none_or(|since| now.since(event.time) <= since)
                && args.host.as_ref().is_none_or(|wanted| concerns(event, wanted, host_id))
        };
        events.extend(trail.events.iter().filter(is_wanted).map(|event| (kind, name, event)));
    }
    events.sort_by_key(|(.., event)| event.position);
    let value = |&(kind, name, event): &(&str, &str, &Event)| {
        let ((action, details), time) = (describe(event, &map), units::rfc3339(event.time));
        json!({ "time": time, "by": name, "kind": kind, "action": action, "host": host_of(event), "details": details })
    };
    let row = |&(kind, name, event): &(&str, &str, &Event)| {
        let (action, details) = describe(event, &map);
        let mut shown = details[..details.len().min(NAMES_SHOWN)].join(" ");
        if details.len() > NAMES_SHOWN {
            shown += &format!(" and {} more", details.len() - NAMES_SHOWN);
        }
        let by = if kind == name { name.into() } else { format!("{kind} {name}") };
        let host = host_of(event).map_or("-", String::as_str);
        [
            units::local_time(event.time),
            output::escape(by),
            action,
            output::escape(host),
            output::escape(shown),
        ]
    };
    context.print(&events.iter().map(value).collect::<Vec<_>>(), || {
        output::table(["TIME", "BY", "ACTION", "HOST", "DETAILS"], events.iter().map(row))
    })?;
    Ok(Exit::Complete)
}

fn host_of(event: &Event) -> Option<&String> {
    match &event.command {
        Command::SetQuota { host, .. } | Command::AllowImports { host, .. } | Command::RevokeHost(host) => {
            Some(host)
        }
        Command::AddHold { host, .. } => host.as_ref(),
        _ => event.snapshots.as_ref().map(|(host, _)| host),
    }
}

fn concerns(event: &Event, host: &String, id: Option<HostId>) -> bool {
    match &event.command {
        Command::AddHosts(names) => names.contains(host),
        Command::AddOperator(spec) => id.is_some_and(|id| spec.role == OperatorRole::Restore(id)),
        // The admin's search or check names no host, and may have read any.
        command => host_of(event).map_or(matches!(command, Command::Open { .. }), |named| named == host),
    }
}

/// The action is named after the command line's.
fn describe(event: &Event, map: &ClusterMap) -> (String, Vec<String>) {
    let ids = || event.snapshots.iter().flat_map(|(_, ids)| ids).map(ToString::to_string).collect();
    let node = |&id| vec![map.node(id).map_or(format!("{id}"), |node| node.spec.name.clone())];
    let (action, details) = match &event.command {
        Command::Forget(_) => ("forget", ids()),
        Command::Undelete(_) => ("undelete", ids()),
        Command::Discard { grace } if event.snapshots.is_none() => {
            ("gc", vec![format!("--grace {}", units::period(*grace))])
        }
        Command::Discard { .. } => ("destroy", ids()),
        Command::Open { role: Role::Reader { snapshot: None }, .. } => ("read", vec!["any".into()]),
        Command::Open { .. } => ("read", ids()),
        Command::DismissJob { source, .. } => ("job dismiss", vec![cairn_format::series::short_id(*source)]),
        Command::ConfirmJob { source, .. } => ("job confirm", vec![cairn_format::series::short_id(*source)]),
        Command::SetDailyFloor(days) => ("policy set", vec![format!("--daily-floor {days}")]),
        Command::DeclareGone(nodes) => ("declare nodes gone", nodes.iter().flat_map(node).collect()),
        Command::AddHosts(names) => ("host add", names.clone()),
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
        Command::SetPolicy(policy) => ("policy set", vec![format!("{policy:?}")]),
        Command::SetCode(code) => ("code set", vec![code.to_string()]),
        Command::InviteNode(spec) => ("node invite", vec![spec.name.clone(), spec.address.to_string()]),
        Command::Drain(id) => ("node drain", node(id)),
        Command::CancelDrain(id) => ("node drain --cancel", node(id)),
        Command::GiveUp(id) => ("node gone", node(id)),
        Command::Stop(writers) => ("host stop", vec![format!("{} backups", writers.len())]),
        Command::RaiseLevel { level, .. } => ("level raise", vec![level.to_string()]),
        Command::NoteLevelHold(is_held) => {
            (if *is_held { "level hold" } else { "level release" }, Vec::new())
        }
        Command::EndRecovery => ("recover", Vec::new()),
        Command::Init { .. } => ("init", Vec::new()),
        other => ("change", vec![format!("{other:?}")]),
    };
    (action.into(), details)
}
