//! `cairn host`

use std::{
    collections::BTreeSet,
    fs,
    io::{self, IsTerminal},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context as _, Level, Result, check_name, ensure, error};
use cairn_format::{keys::KeyId, snapshot::Uploaded};
use cairn_ledger::{
    Command, Host, LedgerClient, NewHost, Outcome,
    fleet::{Age, GetFleet, Trouble},
    keeping::{GetUsage, HostUsage},
    queries::ListHosts,
    team::ListOperators,
};
use serde_json::json;

use crate::{
    context::Context,
    credential,
    exit::Exit,
    fleet::{OLD_AFTER, describe},
    mirrors::ANY_ID,
    output, running, settings_file, units,
};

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
    },
    /// Give a host a new key for its later snapshots, and revoke its credentials. The new credential opens the earlier ones too
    Rotate {
        name: String,
        /// Where to write the credential
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Enrol many hosts at once
    Import {
        /// One name a line, or - for standard input. Blank lines and those that begin with # are skipped
        names: PathBuf,
        /// Where to write each host's credential, as NAME.toml
        #[arg(long, value_name = "DIR")]
        out_dir: PathBuf,
    },
    /// List the hosts, how their last backups went, and what those uploaded
    List,
    /// Refuse every credential that a host has been given. Its snapshots stay
    Revoke { name: String },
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

#[derive(Clone)]
struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota, String> {
    match (text != "none").then(|| units::parse_bytes(text)).transpose()? {
        Some(0) => Err("that would refuse every backup; write `none` for no quota".into()),
        bytes => Ok(Quota(bytes)),
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    context.credential()?.require(cairn_env::Access::Monitors)?;
    match args.action {
        Action::Add { name, out } => {
            let known = context.ledger()?.ask(ListHosts).await?.into_iter().find(|host| host.name == name);
            if let Some(host) = known.as_ref().filter(|host| !host.is_removed) {
                confirm_handover(context, host).await?;
            }
            let purpose =
                if known.as_ref().is_some_and(|host| host.revoked) { Purpose::Readmit } else { Purpose::Add };
            let (ledger, is_reused) = (context.ledger()?, known.is_some_and(|host| host.is_removed));
            ensure!(
                !is_reused || ledger.refresh_map().await?.level >= Level::FIFTH,
                Invalid,
                "host {name} was removed, and below format level 5 its credential would open the next {name}'s backups; \
                 choose another name, or see `cairn level`. If it is the same host, run `cairn undelete --host {name}` first"
            );
            enrol(context, vec![(name.clone(), out)], purpose).await?;
            if is_reused {
                output::note(&format!(
                    "note: this is a new host, which reads nothing of the {name} that was removed; lists call that one \
                     \"{name} (former)\""
                ));
            }
        }
        Action::Rotate { name, out } => {
            let host = find(&context.ledger()?, &name).await?;
            enrol(context, vec![(name, out)], Purpose::Rotate).await?;
            warn_of_restorers(context, &host).await?;
            return crate::mirrors::pass_on_revocation(context).await;
        }
        Action::Import { names, out_dir } => {
            let mut names = read_names(&names).context(|| output::path(&names))?;
            let mut known = context.ledger()?.ask(ListHosts).await?;
            known.retain(|host| names.binary_search(&host.name).is_ok());
            let revoked =
                BTreeSet::from_iter(known.iter().filter(|host| host.revoked).map(|host| &host.name));
            for name in &revoked {
                output::note(&format!(
                    "left out {name}, which was revoked; `cairn host add` enrols it again"
                ));
            }
            names.retain(|name| !revoked.contains(name));
            let is_handed_over =
                |host: &&Host| !host.revoked && !out_dir.join(format!("{}.toml", host.name)).exists();
            for Host { name, last_success, .. } in known.iter().filter(is_handed_over) {
                // An import is no success.
                if last_success.is_none()
                    && context.ledger()?.snapshots(Some(name.clone()), ANY_ID).await?.is_empty()
                {
                    continue;
                }
                output::note(&format!(
                    "warning: {name} has backed up before, and the new credential reads those backups"
                ));
            }
            let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&out_dir);
            made.context(|| format!("can't create {}", output::path(&out_dir)))?;
            let with_file = |name: String| (name.clone(), out_dir.join(name + ".toml"));
            enrol(context, names.into_iter().map(with_file).collect(), Purpose::Add).await?;
            return Ok(if revoked.is_empty() { Exit::Complete } else { Exit::Incomplete });
        }
        Action::List => list(context).await?,
        Action::Stop { name } => running::stop(context, name).await?,
        Action::Set { name, quota, imports } => {
            let quota = quota.map(|Quota(bytes)| Command::SetQuota { host: name.clone(), bytes });
            let imports = imports
                .map(|imports| Command::AllowImports { host: name.clone(), is_allowed: imports == "allow" });
            context.ledger()?.change(quota.into_iter().chain(imports).collect()).await?;
            usage(context, Some(&name)).await?;
        }
        Action::Usage => usage(context, None).await?,
        Action::Remove { name, yes } => {
            remove(context, name, yes).await?;
            return crate::mirrors::pass_on_revocation(context).await;
        }
        Action::Revoke { name } => {
            context.ledger()?.submit(Command::RevokeHost(name.clone())).await?;
            context.print(&json!({ "revoked": name }), || format!("revoked {name}"))?;
            return crate::mirrors::pass_on_revocation(context).await;
        }
    }
    Ok(Exit::Complete)
}

fn read_names(path: &Path) -> Result<Vec<String>> {
    let text = if path == "-" { io::read_to_string(io::stdin())? } else { fs::read_to_string(path)? };
    let mut names = Vec::new();
    for (index, line) in text.trim_start_matches('\u{feff}').lines().map(str::trim).enumerate() {
        if !line.is_empty() && !line.starts_with('#') {
            check_name(line).context(|| format!("line {}", index + 1))?;
            names.push(line.to_owned());
        }
    }
    ensure!(!names.is_empty(), Invalid, "it names no host");
    names.sort();
    names.dedup();
    Ok(names)
}

pub async fn find(ledger: &LedgerClient, name: &str) -> Result<Host> {
    let known = ledger.ask(ListHosts).await?.into_iter().find(|host| host.name == name);
    known.ok_or_else(|| error!(NotFound, "no host is called {name:?}; see `cairn host list`"))
}

/// Says which hosts a merge has given other labels.
pub async fn name_relabelled(ledger: &LedgerClient) -> Result<()> {
    for host in ledger.ask(ListHosts).await?.iter().filter(|host| !host.is_removed) {
        if host.name != host.name_in_records() {
            output::note(&format!(
                "note: two hosts were enrolled as {}, and one is listed as {}; each keeps its credential and its snapshots",
                host.name_in_records(),
                host.name
            ));
        }
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Add,
    /// It lifts a revocation, which is put back if the file can't be written.
    Readmit,
    Rotate,
}

/// Returns each host as its new credential must have it.
async fn enrol_in_ledger(ledger: &LedgerClient, names: Vec<String>, rotate: bool) -> Result<Vec<Host>> {
    let level = ledger.refresh_map().await?.level;
    let outcome = if level >= Level::FIFTH {
        let draw = || KeyId::new(*credential::random_secret().first_chunk().expect("a secret has 32 bytes"));
        let hosts = names.iter().map(|name| NewHost { name: name.clone(), key: draw(), rotate });
        ledger.submit(Command::EnrolHosts(hosts.collect())).await?
    } else {
        ensure!(
            !rotate,
            Invalid,
            "this needs format level 5, and the cluster is at {level}; see `cairn level`"
        );
        ledger.submit(Command::AddHosts(names.clone())).await?
    };
    match outcome {
        Outcome::Enrolled(hosts) => Ok(hosts),
        Outcome::Hosts(ids) => Ok(names
            .into_iter()
            .zip(ids)
            .map(|(name, (id, credential))| Host { credential, ..Host::new(id, name) })
            .collect()),
        _ => Err(error!(Corrupt, "the ledger gave no host ids")),
    }
}

async fn enrol(context: &Context, hosts: Vec<(String, PathBuf)>, purpose: Purpose) -> Result<()> {
    for (_, file) in &hosts {
        credential::check_is_not_admins(file)?;
        settings_file::check_writable(file)?;
    }
    let admin = context.credential()?.admin()?;
    let ledger = context.ledger()?;
    let names = hosts.iter().map(|(name, _)| name.clone()).collect();
    let enrolled = enrol_in_ledger(&ledger, names, purpose == Purpose::Rotate).await?;
    let map = ledger.map().await?;
    for ((name, file), host) in hosts.iter().zip(enrolled) {
        let written =
            settings_file::write_private(file, &admin.enrol(&host, settings_file::seeds(&map)).render());
        match purpose {
            Purpose::Readmit if written.is_err() => {
                _ = ledger.submit(Command::RevokeHost(name.clone())).await?
            }
            Purpose::Rotate if written.is_err() => output::note(&format!(
                "{name} has its new key, and its credentials are revoked; write the new one with `cairn host add {name}`"
            )),
            _ => {}
        }
        written?;
        if purpose == Purpose::Readmit && !host.enrolment.later_keys.is_empty() {
            warn_of_restorers(context, &host).await?;
        }
    }
    let written = hosts.iter().map(|(name, file)| json!({ "name": name, "file": file.to_string_lossy() }));
    context.print(&written.collect::<Vec<_>>(), || match &hosts[..] {
        [(name, file)] => format!("wrote the credential of {name} to {}", output::path(file)),
        _ => format!("wrote the credentials of {} hosts", hosts.len()),
    })
}

/// Their credentials have only the keys that the host had when they were written.
async fn warn_of_restorers(context: &Context, host: &Host) -> Result<()> {
    let (operators, _) = context.ledger()?.ask(ListOperators).await?;
    let restorers = operators.iter().map(|(operator, _)| operator).filter(|operator| {
        operator.principal().host() == host.id && !operator.revoked && operator.spec.folder.is_none()
    });
    for operator in restorers {
        output::note(&format!(
            "warning: operator {} lacks the new key of {}, and can't open its later snapshots; revoke and add them again",
            output::escape(&operator.spec.name),
            host.name
        ));
    }
    Ok(())
}

async fn list(context: &Context) -> Result<()> {
    let ledger = context.ledger()?;
    let hosts = ledger.ask(GetFleet(Age { now: ledger.env().wall_clock(), old_after: OLD_AFTER })).await?;
    let value = |(host, trouble, uploaded): &(Host, Trouble, Uploaded)| {
        json!({
            "name": host.name,
            "revoked": host.revoked,
            "may_import": host.may_import,
            "version": host.build.as_ref().map(|build| &build.version),
            "level": host.build.as_ref().map(|build| build.level),
            "last_success": host.last_success.map(units::rfc3339),
            "last_failure": trouble.failed.map(units::rfc3339),
            "incomplete": trouble.is_incomplete,
            "old": trouble.is_old,
            "uploaded": uploaded,
        })
    };
    let row = |(host, trouble, uploaded): &(Host, Trouble, Uploaded)| {
        let state = if host.revoked { "revoked".into() } else { describe(trouble) };
        let version = host.build.as_ref().map_or("-".into(), |build| build.version.clone());
        let last = host.last_success.map_or("never".into(), units::local_time);
        let Uploaded { changed_files, new_files, compressed_files, metadata } = *uploaded;
        let [changed, new, compressed, metadata] =
            [changed_files, new_files, compressed_files, metadata].map(units::bytes);
        [host.name.clone(), version, last, changed, new, compressed, metadata, state]
    };
    context.print(&hosts.iter().map(value).collect::<Vec<_>>(), || {
        let headings = ["HOST", "VERSION", "LAST BACKUP", "CHANGED", "NEW", "COMPRESSED", "METADATA", "NOTE"];
        output::table(headings, hosts.iter().map(row))
    })
}

/// A host that is rebuilt needs its backups, and a new customer who is given an old name mustn't have them.
async fn confirm_handover(context: &Context, Host { name, revoked, .. }: &Host) -> Result<()> {
    let snapshots = context.ledger()?.snapshots(Some(name.clone()), ANY_ID).await?;
    let Some((newest, _)) = snapshots.last() else { return Ok(()) };
    output::note(&format!(
        "warning: {name} is a {} host, and this credential reads its {} snapshots, the last of {}. For someone else, \
         choose another name, or run `cairn host remove {name}` first",
        if *revoked { "revoked" } else { "known" },
        snapshots.len(),
        units::local_time(newest.record.time)
    ));
    if io::stdin().is_terminal() && io::stderr().is_terminal() {
        output::note("is it the same host? [y/N]");
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), Invalid, "nothing was changed");
    }
    Ok(())
}

async fn remove(context: &Context, name: String, yes: bool) -> Result<()> {
    let ledger = context.ledger_of_third_level().await?;
    let count = ledger.snapshots(Some(name.clone()), ANY_ID).await?.len();
    ensure!(
        yes,
        NotConfirmed,
        "this would revoke {name} and forget its {count} snapshots; pass --yes to do so"
    );
    ledger.submit(Command::RemoveHost(name.clone())).await?;
    context.print(&json!({ "removed": name, "forgotten": count }), || {
        format!(
            "removed {name}, and forgot its {count} snapshots. Collection erases their data once the grace period and \
             any lock are over; the admin's `cairn gc --purge` waits only for the lock"
        )
    })
}

async fn usage(context: &Context, name: Option<&str>) -> Result<()> {
    let mut hosts = context.ledger_of_third_level().await?.ask(GetUsage).await?;
    hosts.retain(|host| name.is_none_or(|name| host.name == name));
    hosts.sort_by_key(|host| std::cmp::Reverse(host.stored_bytes));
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
