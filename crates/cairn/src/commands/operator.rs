//! `cairn operator`

use std::{path::PathBuf, time::Duration};

use cairn_api::operators::{self, Listed};
use cairn_core::{Result, ensure, error};
use cairn_snapshot::read::SnapshotPath;

use crate::{context::Context, exit::Exit, output, snapshot_choice::path_parser, units};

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
    /// Which group of hosts it supports, or enrols into. A host is in group 0 unless it was put in another [default: 0]
    #[arg(long, value_name = "NUMBER")]
    group: Option<u32>,
    /// Let one who monitors or manages read jobs' names, and why they failed. Reasons may name files
    #[arg(long)]
    read_reasons: bool,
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
    /// As a monitor, and reads the snapshots of a group of hosts, later ones included
    Support,
    /// As a monitor, and enrols up to 1,000 new hosts into a group
    Enrol,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    match args.action {
        Action::Add(args) => add(args, context).await?,
        Action::List => {
            let operators = operators::list(context).await?;
            let headings = ["NAME", "ROLE", "HOST", "PATH", "ADDED", "EXPIRES", "STATE"];
            context.print(&operators, || output::table(headings, operators.iter().map(row)))?
        }
        Action::Revoke { name } => {
            let reply = operators::revoke(context, name).await?;
            context.print(&reply, || format!("revoked {}", reply.revoked))?;
            return Ok(Exit::complete_if(reply.is_complete));
        }
    }
    Ok(Exit::Complete)
}

async fn add(
    Add { name, role, host, path, group, read_reasons, valid_for, out }: Add,
    context: &Context,
) -> Result<()> {
    let has_group = matches!(role, Role::Support | Role::Enrol);
    ensure!(has_group || group.is_none(), Usage, "--group is only for --role support and --role enrol");
    let watches = matches!(role, Role::Monitor | Role::Manage);
    ensure!(watches || !read_reasons, Usage, "--read-reasons is only for --role monitor and --role manage");
    let role = match (role, host) {
        (Role::Restore, Some(host)) => operators::Role::Restore { host, path },
        (Role::Monitor, None) => operators::Role::Monitor { reads_reasons: read_reasons },
        (Role::Manage, None) => operators::Role::Manage { reads_reasons: read_reasons },
        (Role::Support, None) => operators::Role::Support { group: group.unwrap_or(0) },
        (Role::Enrol, None) => operators::Role::Enrol { group: group.unwrap_or(0) },
        _ => return Err(error!(Usage, "--host and --path limit only --role restore")),
    };
    let added = operators::add(context, operators::Add { name, role, valid_for, out }).await?;
    context.print(&added, || {
        let limit = added
            .snapshots
            .map(|count| format!("; it opens that folder in {count} snapshots, and in no later one"));
        format!(
            "wrote the credential of {} to {}{}",
            added.name,
            output::path(&added.file),
            limit.unwrap_or_default()
        )
    })
}

fn row(operator: &Listed) -> [String; 7] {
    let [host, path] =
        [&operator.host, &operator.path].map(|text| text.as_ref().map_or("-".into(), output::escape));
    let host = operator.group.map_or(host, |group| format!("group {group}"));
    let (added, expires) =
        (units::local_time(operator.added), operator.expires.map_or("never".into(), units::local_time));
    [output::escape(&operator.name), operator.role.into(), host, path, added, expires, operator.state.into()]
}
