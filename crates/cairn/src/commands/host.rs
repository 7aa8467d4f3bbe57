//! `cairn host`

use std::{
    collections::BTreeSet,
    fs,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use cairn_api::hosts::{self, Enrolled, HostUsage, Listed, Settings, Written};
use cairn_core::{Context as _, Result, check_name, ensure};
use cairn_format::snapshot::Uploaded;

use crate::{context::Context, exit::Exit, fleet::describe, output, running, units};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a host's credential. For a known name, write another one to the same backups
    Add {
        #[arg(value_parser = units::parse_name)]
        name: String,
        /// Where to write the credential
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Write it for one of several hypervisors that share the host's guests. It can be revoked alone
        #[arg(long, value_name = "NAME", value_parser = units::parse_name)]
        member: Option<String>,
        #[command(flatten)]
        group: Group,
    },
    /// Give a host a new key for its later snapshots, and revoke its credentials. The new credential opens the earlier ones too
    Rotate {
        name: String,
        /// Where to write the credential
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        group: Group,
    },
    /// Enrol many hosts at once
    Import {
        /// One name a line, or - for standard input. Blank lines and those that begin with # are skipped
        names: PathBuf,
        /// Where to write each host's credential, as NAME.toml
        #[arg(long, value_name = "DIR")]
        out_dir: PathBuf,
        #[command(flatten)]
        group: Group,
    },
    /// List the hosts, how their last backups went, and what those uploaded
    List,
    /// Refuse every credential that a host has been given. Its snapshots stay
    Revoke {
        name: String,
        /// Refuse only this member's
        #[arg(long, value_name = "NAME")]
        member: Option<String>,
    },
    /// Stop a host's running and waiting backups. Its next backup reuses what they uploaded
    Stop { name: String },
    /// Change a host's settings
    #[command(group = clap::ArgGroup::new("setting").required(true).multiple(true))]
    Set {
        name: String,
        /// The most that it may have in the store, as `host usage` counts it, or `none`
        #[arg(long, value_name = "SIZE", value_parser = parse_quota, group = "setting")]
        quota: Option<Quota>,
        /// Whether it may date its snapshots with `backup --time`, to bring in another program's
        #[arg(long, value_parser = ["allow", "deny"], group = "setting")]
        imports: Option<String>,
    },
    /// Show how much each host has in the store, most first
    Usage,
    /// Revoke a host that has left, and forget all its snapshots
    Remove {
        name: String,
        /// Don't just show what would go
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
struct Group {
    /// The group whose support operators will open its snapshots [default: its present one, or 0]
    #[arg(long = "group", value_name = "NUMBER")]
    number: Option<u32>,
}

#[derive(Clone)]
struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota, String> {
    match (text != "none").then(|| units::parse_bytes(text)).transpose()? {
        Some(0) => Err("that would refuse every backup; write `none` for no quota".into()),
        bytes => Ok(Quota(bytes)),
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    match args.action {
        Action::Add { name, out, member: Some(member), group } => {
            return print_enrolled(
                context,
                &hosts::add_member(context, name, member, out, group.number).await?,
            );
        }
        Action::Add { name, out, member: None, group } => {
            let plan = hosts::plan_add(context, name).await?;
            if plan.hands_over_backups() {
                confirm_handover()?;
            }
            return print_enrolled(context, &plan.carry_out(context, out, group.number).await?);
        }
        Action::Rotate { name, out, group } => {
            return print_enrolled(context, &hosts::rotate(context, name, out, group.number).await?);
        }
        Action::Import { names, out_dir, group } => {
            let names = read_names(&names).context(|| output::path(&names))?;
            return print_enrolled(context, &hosts::import(context, names, &out_dir, group.number).await?);
        }
        Action::List => {
            let hosts = hosts::list(context).await?;
            let headings = [
                "HOST",
                "VERSION",
                "LAST BACKUP",
                "UPLOADED",
                "CHANGED",
                "NEW",
                "INCOMPRESSIBLE",
                "METADATA",
                "NOTE",
            ];
            context.print(&hosts, || output::table(headings, hosts.iter().map(row)))?
        }
        Action::Stop { name } => running::stop(context, name).await?,
        Action::Set { name, quota, imports } => {
            let settings = Settings {
                quota: quota.map(|Quota(bytes)| bytes),
                may_import: imports.map(|imports| imports == "allow"),
            };
            print_usage(context, &hosts::set(context, &name, settings).await?)?
        }
        Action::Usage => print_usage(context, &hosts::usage(context, None).await?)?,
        Action::Remove { name, yes } => return remove(context, &name, yes).await,
        Action::Revoke { name, member } => {
            let reply = match member {
                Some(member) => hosts::revoke_member(context, name, member).await?,
                None => hosts::revoke(context, name).await?,
            };
            context.print(&reply, || format!("revoked {}", reply.revoked))?;
            return Ok(Exit::complete_if(reply.is_complete));
        }
    }
    Ok(Exit::Complete)
}

fn read_names(path: &Path) -> Result<BTreeSet<String>> {
    let text = if path == "-" { io::read_to_string(io::stdin())? } else { fs::read_to_string(path)? };
    let mut names = BTreeSet::new();
    for (index, line) in text.trim_start_matches('\u{feff}').lines().map(str::trim).enumerate() {
        if !line.is_empty() && !line.starts_with('#') {
            check_name(line).context(|| format!("line {}", index + 1))?;
            names.insert(line.to_owned());
        }
    }
    ensure!(!names.is_empty(), Invalid, "it names no host");
    Ok(names)
}

fn print_enrolled(context: &Context, enrolled: &Enrolled) -> Result<Exit> {
    context.print(enrolled, || match &enrolled.written[..] {
        [Written { name, file }] => format!("wrote the credential of {name} to {}", output::path(file)),
        all => format!("wrote the credentials of {} hosts", all.len()),
    })?;
    Ok(Exit::complete_if(enrolled.is_complete))
}

fn row(host: &Listed) -> [String; 9] {
    let state = if host.revoked { "revoked".into() } else { describe(&host.trouble) };
    let state =
        if host.group == 0 { state } else { format!("group {} {state}", host.group).trim_end().into() };
    let members = Vec::from_iter(host.members.iter().map(String::as_str)).join(",");
    let state =
        if members.is_empty() { state } else { format!("members {members} {state}").trim_end().into() };
    let version = host.version.clone().unwrap_or("-".into());
    let last = host.last_success.map_or("never".into(), units::local_time);
    let Uploaded { changed_files, new_files, compressed_files, metadata } = host.uploaded;
    let [all, changed, new, compressed, metadata] =
        [host.uploaded.sum(), changed_files, new_files, compressed_files, metadata].map(units::bytes);
    [host.name.clone(), version, last, all, changed, new, compressed, metadata, state]
}

/// Without a terminal, the warning has to do.
fn confirm_handover() -> Result<()> {
    if io::stdin().is_terminal() && io::stderr().is_terminal() {
        output::note("is it the same host? [y/N]");
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), NotConfirmed, "nothing was changed");
    }
    Ok(())
}

async fn remove(context: &Context, name: &str, yes: bool) -> Result<Exit> {
    let plan = hosts::plan_removal(context, name.into()).await?;
    let count = plan.snapshots();
    ensure!(
        yes,
        NotConfirmed,
        "this would revoke {name} and forget its {count} snapshots; pass --yes to do so"
    );
    let removed = plan.carry_out(context).await?;
    context.print(&removed, || {
        format!(
            "removed {name}, and forgot its {count} snapshots. Collection erases their data once the grace period and \
             any lock are over; the admin's `cairn gc --purge` waits only for the lock"
        )
    })?;
    Ok(Exit::complete_if(removed.is_complete))
}

fn print_usage(context: &Context, hosts: &[HostUsage]) -> Result<()> {
    let row = |host: &HostUsage| {
        let share = |quota: u64| format!("{:.0}%", host.stored_bytes as f64 * 100.0 / quota as f64);
        [
            host.name.clone(),
            units::bytes(host.stored_bytes),
            host.quota_bytes.map_or("-".into(), units::bytes),
            host.quota_bytes.map_or("-".into(), share),
            host.snapshots.to_string(),
            host.forgotten.to_string(),
            units::bytes(host.newest_bytes),
        ]
    };
    let headings = ["HOST", "STORED", "QUOTA", "USED", "SNAPSHOTS", "FORGOTTEN", "FILES NOW"];
    context.print(&hosts, || output::table(headings, hosts.iter().map(row)))
}
