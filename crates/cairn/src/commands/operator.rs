//! `cairn operator`

use std::{path::PathBuf, time::Duration};

use cairn_api::host_labels::HostLabels;
use cairn_core::{OperatorRole, Result, ensure};
use cairn_env::Access;
use cairn_format::snapshot::seal_note;
use cairn_ledger::{Command, Operator, OperatorSpec, Outcome, team::ListOperators, unexpected};
use cairn_restore::read::{SnapshotPath, excerpts};
use serde_json::json;

use crate::{
    context::Context, credential, exit::Exit, output, settings_file, snapshot_choice::path_parser, units,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a limited credential. This takes the admin's
    Add(Add),
    /// List the operators, and which of their credentials still count
    List,
    /// Refuse an operator's credential from now on
    Revoke { name: String },
}

#[derive(clap::Args)]
struct Add {
    #[arg(value_parser = units::parse_name)]
    name: String,
    #[arg(long)]
    role: Role,
    /// Whose snapshots it may restore
    #[arg(long, value_name = "NAME", required_if_eq("role", "restore"))]
    host: Option<String>,
    /// Only this folder, and only in the snapshots that exist now
    #[arg(long, value_parser = path_parser(), requires = "host")]
    path: Option<SnapshotPath>,
    /// Let it expire after this long [default: never]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    valid_for: Option<Duration>,
    /// Where to write the credential
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Role {
    /// Sees how the cluster and the hosts stand. It changes nothing, and reads no backup
    Monitor,
    /// Reads one host's snapshots, on any machine
    Restore,
    /// Sets policies, forgets, collects, drains and revokes. It reads no backup, and enrols nobody
    Manage,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    match args.action {
        Action::Add(args) => add(args, context).await?,
        Action::List => list(context).await?,
        Action::Revoke { name } => {
            context.credential()?.require(Access::Managers)?;
            context.ledger()?.submit(Command::RevokeOperator(name.clone())).await?;
            context.print(&json!({ "revoked": name }), || format!("revoked {name}"))?;
            return crate::mirrors::pass_on_revocation(context).await;
        }
    }
    Ok(Exit::Complete)
}

async fn add(Add { name, role, host, path, valid_for, out }: Add, context: &Context) -> Result<()> {
    if host.is_some() && role != Role::Restore {
        crate::wrong_usage("--host and --path limit only --role restore");
    }
    ensure!(
        valid_for != Some(Duration::ZERO),
        Invalid,
        "--valid-for must be above zero; leave it out for no limit"
    );
    credential::check_is_not_admins(&out)?;
    let (own, cluster) = (context.credential()?, context.cluster()?);
    let (admin, ledger) = (own.admin()?, context.ledger_of_third_level().await?);
    let known = if role == Role::Restore {
        Some(super::host::find(&ledger, &host.unwrap_or_default()).await?)
    } else {
        None
    };
    let role = match (role, &known) {
        (_, Some(host)) => OperatorRole::Restore(host.id),
        (Role::Manage, _) => OperatorRole::Manage,
        _ => OperatorRole::Monitor,
    };
    let (nonce, mut folder, mut parts) = (ledger.env().random(), None, None);
    if let (Some(host), Some(path)) = (&known, path.filter(|path| *path != SnapshotPath::root())) {
        let (keys, host) = (admin.keyring_of(host), &host.name);
        let found = excerpts(&cluster, host, &keys, &path).await?;
        ensure!(!found.records.is_empty(), NoSuchPath, "no snapshot of {host} has {path}; see `cairn ls`");
        (folder, parts) = (Some(seal_note(&keys, nonce, &path.to_string())), Some(found));
    }
    let spec = OperatorSpec { nonce, name: name.clone(), role, folder, valid_for };
    let Outcome::Operator(principal) = ledger.submit(Command::AddOperator(spec)).await? else {
        return Err(unexpected());
    };
    let nodes = settings_file::seeds(&*ledger.map().await?);
    let credential = admin.appoint(&name, principal, known.as_ref(), parts.as_ref(), nodes);
    if let Err(error) = settings_file::write_private(&out, &credential.render()) {
        // Or the name would stay taken by a credential that nobody has.
        ledger.submit(Command::RevokeOperator(name)).await?;
        return Err(error);
    }
    let snapshots = parts.map(|parts| parts.records.len());
    let value =
        json!({ "name": name, "role": role.name(), "file": out.to_string_lossy(), "snapshots": snapshots });
    context.print(&value, || {
        let limit = snapshots
            .map(|count| format!("; it opens that folder in {count} snapshots, and in no later one"));
        format!("wrote the credential of {name} to {}{}", output::path(&out), limit.unwrap_or_default())
    })
}

async fn list(context: &Context) -> Result<()> {
    let (credential, ledger) = (context.credential()?, context.ledger_of_third_level().await?);
    let hosts = HostLabels::of_cluster(context).await?;
    let (operators, age) = ledger.ask(ListOperators).await?;
    let state = |operator: &Operator| match operator.revoked {
        true => "revoked",
        false if operator.has_expired(ledger.env().wall_clock(), age) => "expired",
        false => "valid",
    };
    let scope = |(operator, host): &(Operator, String)| {
        let open = |note| hosts.keyring_of(credential, operator.principal().host()).open_note(note);
        let folder = operator.spec.folder.as_ref().map(|note| open(note).unwrap_or("(one folder)".into()));
        (matches!(operator.spec.role, OperatorRole::Restore(_)).then(|| host.clone()), folder)
    };
    let value = |listed: &(Operator, String)| {
        let (operator, (host, path)) = (&listed.0, scope(listed));
        json!({
            "name": operator.spec.name,
            "role": operator.spec.role.name(),
            "host": host,
            "path": path,
            "added": units::rfc3339(operator.added),
            "expires": operator.expires().map(units::rfc3339),
            "state": state(operator),
        })
    };
    let row = |listed: &(Operator, String)| {
        let (operator, (host, path)) = (&listed.0, scope(listed));
        let [host, path] = [host, path].map(|text| text.map_or("-".into(), output::escape));
        let (name, role) = (output::escape(&operator.spec.name), operator.spec.role.name().into());
        let expires = operator.expires().map_or("never".into(), units::local_time);
        [name, role, host, path, units::local_time(operator.added), expires, state(operator).into()]
    };
    context.print(&operators.iter().map(value).collect::<Vec<_>>(), || {
        output::table(
            ["NAME", "ROLE", "HOST", "PATH", "ADDED", "EXPIRES", "STATE"],
            operators.iter().map(row),
        )
    })
}
