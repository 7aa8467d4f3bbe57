//! Limited credentials, so that the admin's can stay offline.

use std::{path::PathBuf, time::Duration};

use cairn_core::{OperatorRole, Principal, Result, Timestamp, check_name, ensure, escape};
use cairn_credentials::{
    replacing::{Holder, check_may_replace},
    settings_file,
};
use cairn_env::Access;
use cairn_format::snapshot::seal_note;
use cairn_ledger::{Command, Operator, OperatorSpec, Outcome, queries::ListHosts, team::ListOperators};
use cairn_ledger_client::unexpected;
use cairn_snapshot::read::{SnapshotPath, excerpts};
use serde::Serialize;

use crate::{
    Call, Topic,
    host_labels::HostLabels,
    hosts::{self, Revoked},
    json::as_text,
    mirrors::pass_on_revocation,
};

#[derive(Clone)]
pub struct Add {
    pub name: String,
    pub role: Role,
    /// `None` never expires.
    pub valid_for: Option<Duration>,
    /// Where on this machine to write the credential.
    pub out: PathBuf,
}

#[derive(Clone)]
pub enum Role {
    /// `reads_reasons` lets it decrypt jobs' names and reasons.
    Monitor {
        reads_reasons: bool,
    },
    /// With a path, it opens only that folder, and only in the snapshots that exist now.
    Restore {
        host: String,
        path: Option<SnapshotPath>,
    },
    Manage {
        reads_reasons: bool,
    },
    /// Opens the hosts of a group, later ones included.
    Support {
        group: u32,
    },
    Enrol {
        group: u32,
    },
}

#[derive(Serialize)]
pub struct Added {
    pub name: String,
    pub role: &'static str,
    #[serde(serialize_with = "as_text")]
    pub file: PathBuf,
    /// For a credential to one folder: in how many snapshots it opens that.
    pub snapshots: Option<usize>,
}

#[derive(Serialize)]
pub struct Listed {
    pub name: String,
    pub role: &'static str,
    pub host: Option<String>,
    pub path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<u32>,
    #[serde(serialize_with = "as_text")]
    pub added: Timestamp,
    #[serde(serialize_with = "as_text")]
    pub expires: Option<Timestamp>,
    /// `valid`, `expired` or `revoked`.
    pub state: &'static str,
}

pub async fn add(call: &Call, Add { name, role, valid_for, out }: Add) -> Result<Added> {
    check_name(&name)?;
    ensure!(
        valid_for != Some(Duration::ZERO),
        Invalid,
        "--valid-for must be above zero; leave it out for no limit"
    );
    check_may_replace(&out, Holder::Operator(&name))?;
    let (own, cluster) = (call.credential()?, call.cluster()?);
    let (admin, ledger) = (own.admin()?, call.ledger()?);
    let reads_notes =
        matches!(role, Role::Monitor { reads_reasons: true } | Role::Manage { reads_reasons: true });
    settings_file::check_writable(&out)?;
    let (role, known, path) = match role {
        Role::Support { group } => (OperatorRole::Support(group), None, None),
        Role::Enrol { group } => (OperatorRole::Enrol(group), None, None),
        Role::Monitor { .. } => (OperatorRole::Monitor, None, None),
        Role::Manage { .. } => (OperatorRole::Manage, None, None),
        Role::Restore { host, path } => {
            let host = hosts::find(&ledger, &host).await?;
            (OperatorRole::Restore(host.id), Some(host), path)
        }
    };
    let (nonce, mut folder, mut parts) = (ledger.env().random(), None, None);
    if let (Some(host), Some(path)) = (&known, path.filter(|path| *path != SnapshotPath::root())) {
        let (keys, host) = (admin.keyring_of(host), &host.name);
        let found = excerpts(&cluster, host, &keys, &path).await?;
        ensure!(!found.records.is_empty(), NoSuchPath, "no snapshot of {host} has {path}; see `cairn ls`");
        (folder, parts) = (Some(seal_note(&keys.for_paths(), nonce, &path.to_string())), Some(found));
    }
    let spec = OperatorSpec { nonce, name: name.clone(), role, folder, valid_for };
    let Outcome::Operator(principal) = ledger.submit(Command::AddOperator(spec)).await? else {
        return Err(unexpected());
    };
    let nodes = settings_file::seeds(&*ledger.map().await?);
    let credential = match &known {
        Some(host) => admin.appoint(&name, principal, host, parts.as_ref(), nodes),
        None => {
            let mut operators = ledger.ask(ListOperators).await?.0.into_iter().map(|(operator, _)| operator);
            let operator = operators.find(|it| it.principal() == principal).ok_or_else(unexpected)?;
            admin.appoint_for_fleet(&operator, &ledger.ask(ListHosts).await?, reads_notes, nodes)
        }
    };
    if let Err(error) = settings_file::write_private(&out, &credential.render()) {
        // Or the name would stay taken by a credential that nobody has.
        ledger.submit(Command::RevokeOperator(name)).await?;
        return Err(error);
    }
    Ok(Added { name, role: role.name(), file: out, snapshots: parts.map(|parts| parts.records.len()) })
}

pub async fn revoke(call: &Call, name: String) -> Result<Revoked> {
    call.credential()?.require(Access::Managers)?;
    let ledger = call.ledger()?;
    ledger.submit(Command::RevokeOperator(name.clone())).await?;
    let is_told = pass_on_revocation(call).await;
    // A name may have had several credentials, and each has a number of its own.
    let (operators, _) = ledger.ask(ListOperators).await?;
    let enrollers = Vec::from_iter(operators.iter().filter_map(|(operator, _)| match operator.principal() {
        Principal::Operator { id, role: OperatorRole::Enrol(_) } if operator.spec.name == name => Some(id),
        _ => None,
    }));
    let mut exposed = if enrollers.is_empty() { Vec::new() } else { ledger.ask(ListHosts).await? };
    exposed.retain(|host| !host.revoked && enrollers.contains(&host.issuer()));
    if !exposed.is_empty() {
        let hosts = Vec::from_iter(exposed.iter().map(|host| &*host.name)).join(", ");
        let warning = format!(
            "{name} can still act as each host that it has enrolled, until the admin runs `cairn host rotate` for it: {hosts}"
        );
        call.warn(Topic::KeyKept, escape(warning));
    }
    Ok(Revoked { revoked: name, is_complete: is_told && exposed.is_empty() })
}

pub async fn list(call: &Call) -> Result<Vec<Listed>> {
    let (credential, ledger) = (call.credential()?, call.ledger()?);
    let hosts = HostLabels::of_cluster(call).await?;
    let (operators, age) = ledger.ask(ListOperators).await?;
    let state = |operator: &Operator| match operator.revoked {
        true => "revoked",
        false if operator.has_expired(ledger.env().wall_clock(), age) => "expired",
        false => "valid",
    };
    let listed = |(operator, host): &(Operator, String)| {
        let open = |note| hosts.keyring_of(credential, operator.principal().host()).open_note(note);
        Listed {
            name: operator.spec.name.clone(),
            role: operator.spec.role.name(),
            host: matches!(operator.spec.role, OperatorRole::Restore(_)).then(|| host.clone()),
            path: operator.spec.folder.as_ref().map(|note| open(note).unwrap_or("(one folder)".into())),
            group: operator.spec.role.host_group(),
            added: operator.added,
            expires: operator.expires(),
            state: state(operator),
        }
    };
    Ok(operators.iter().map(listed).collect())
}
