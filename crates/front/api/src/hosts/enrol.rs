//! Writing hosts' credentials, to files of this machine.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, check_name, error, escape, escape_path};
use cairn_credentials::{
    credential::Enroller,
    replacing::{Holder, check_may_replace},
    settings_file,
};
use cairn_env::Access;
use cairn_ledger::{Command, Host, Outcome, queries::ListHosts, team::ListOperators};
use cairn_ledger_client::LedgerClient;
use cairn_units as units;
use serde::Serialize;

use super::find;
use crate::{
    Call, Topic,
    mirrors::{ANY_ID, pass_on_revocation},
};

#[derive(Serialize)]
#[serde(transparent)]
pub struct Enrolled {
    pub written: Vec<Written>,
    /// False if an import left out revoked hosts, or if a mirror or a recovery may not learn of a rotation.
    #[serde(skip)]
    pub is_complete: bool,
}

#[derive(Serialize)]
pub struct Written {
    pub name: String,
    #[serde(serialize_with = "crate::json::as_text")]
    pub file: PathBuf,
}

/// The enrolment of one host. Nothing has changed yet.
pub struct AddPlan {
    name: String,
    known: Option<Host>,
    hands_over_backups: bool,
}

/// For a name that is known, the credential is another one to the same backups, and there is a warning if it has any.
pub async fn plan_add(call: &Call, name: String) -> Result<AddPlan> {
    call.credential()?.enroller()?;
    check_name(&name)?;
    let known = call.ledger()?.ask(ListHosts).await?.into_iter().find(|host| host.name == name);
    // The ledger refuses all others a host that has backed up, and nothing is handed over then.
    let is_admin = call.credential()?.admin().is_ok();
    let hands_over_backups = match known.as_ref().filter(|host| is_admin && !host.is_removed) {
        Some(host) => warn_of_handover(call, host).await?,
        None => false,
    };
    Ok(AddPlan { name, known, hands_over_backups })
}

impl AddPlan {
    /// Whether the credential will read snapshots that exist. If so, ask a person whether it is for the same host.
    pub fn hands_over_backups(&self) -> bool {
        self.hands_over_backups
    }

    pub async fn carry_out(self, call: &Call, out: PathBuf, group: Option<u32>) -> Result<Enrolled> {
        let Self { name, known, .. } = self;
        let purpose =
            if known.as_ref().is_some_and(|host| host.revoked) { Purpose::Readmit } else { Purpose::Add };
        let is_reused = known.is_some_and(|host| host.is_removed);
        let written = enrol(call, vec![(name.clone(), out)], purpose, group).await?;
        if is_reused {
            call.note(Topic::NameReused, format!("this is a new host, which reads nothing of the {name} that was removed; lists call that one \
                     \"{name} (former)\""
                ));
        }
        Ok(Enrolled { written, is_complete: true })
    }
}

/// Gives a host a new key for its later snapshots, and revokes its credentials.
pub async fn rotate(call: &Call, name: String, out: PathBuf, group: Option<u32>) -> Result<Enrolled> {
    call.credential()?.require(Access::Monitors)?;
    let host = find(&call.ledger()?, &name).await?;
    let written = enrol(call, vec![(name, out)], Purpose::Rotate, group).await?;
    warn_of_restorers(call, &host).await?;
    Ok(Enrolled { written, is_complete: pass_on_revocation(call).await })
}

/// Writes each host's credential to `NAME.toml` in `out_dir`. It leaves out hosts that were revoked.
pub async fn import(
    call: &Call,
    mut names: BTreeSet<String>,
    out_dir: &Path,
    group: Option<u32>,
) -> Result<Enrolled> {
    call.credential()?.enroller()?;
    names.iter().try_for_each(|name| check_name(name))?;
    let mut known = call.ledger()?.ask(ListHosts).await?;
    known.retain(|host| names.contains(&host.name));
    let revoked = BTreeSet::from_iter(known.iter().filter(|host| host.revoked).map(|host| &host.name));
    for name in &revoked {
        call.inform(
            Topic::HostLeftOut,
            format!("left out {name}, which was revoked; `cairn host add` enrols it again"),
        );
    }
    names.retain(|name| !revoked.contains(name));
    let is_handed_over =
        |host: &&Host| !host.revoked && !out_dir.join(format!("{}.toml", host.name)).exists();
    for Host { name, last_success, .. } in known.iter().filter(is_handed_over) {
        // An import is no success.
        if last_success.is_none() && call.ledger()?.snapshots(Some(name.clone()), ANY_ID).await?.is_empty() {
            continue;
        }
        call.warn(
            Topic::Handover,
            format!("{name} has backed up before, and the new credential reads those backups"),
        );
    }
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(out_dir);
    made.context(|| format!("can't create {}", escape_path(out_dir)))?;
    let with_file = |name: String| (name.clone(), out_dir.join(name + ".toml"));
    let written = enrol(call, names.into_iter().map(with_file).collect(), Purpose::Add, group).await?;
    Ok(Enrolled { written, is_complete: revoked.is_empty() })
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Add,
    /// It lifts a revocation, which is put back if the file can't be written.
    Readmit,
    Rotate,
}

/// Returns each host as its new credential must have it.
pub(super) async fn enrol_in_ledger(
    ledger: &LedgerClient,
    enroller: &Enroller,
    names: Vec<String>,
    group: Option<u32>,
    rotate: bool,
) -> Result<Vec<Host>> {
    ledger.refresh_map().await?;
    let (listed, mut hosts) = (ledger.ask(ListHosts).await?, Vec::new());
    let listed: HashMap<_, _> =
        listed.iter().filter(|host| !host.is_removed).map(|host| (&host.name, host)).collect();
    for name in &names {
        let known = listed.get(name).copied();
        let stays_in = known.filter(|host| !rotate && !host.revoked).map(Host::group);
        if let Some((own, _)) = stays_in.zip(group).filter(|(own, wanted)| own != wanted) {
            return Err(error!(
                Invalid,
                "host {name} is in group {own}; move it with `cairn host rotate --group`"
            ));
        }
        hosts.push(enroller.request(name.clone(), known, group, rotate));
    }
    match ledger.submit(Command::EnrolHosts(hosts)).await? {
        Outcome::Enrolled(hosts) => Ok(hosts),
        _ => Err(error!(Corrupt, "the ledger gave no host ids")),
    }
}

async fn enrol(
    call: &Call,
    hosts: Vec<(String, PathBuf)>,
    purpose: Purpose,
    group: Option<u32>,
) -> Result<Vec<Written>> {
    for (name, file) in &hosts {
        check_may_replace(file, Holder::Host(name))?;
        settings_file::check_writable(file)?;
    }
    let enroller = call.credential()?.enroller()?;
    let ledger = call.ledger()?;
    let names = hosts.iter().map(|(name, _)| name.clone()).collect();
    let enrolled = enrol_in_ledger(&ledger, &enroller, names, group, purpose == Purpose::Rotate).await?;
    let map = ledger.map().await?;
    for ((name, file), host) in hosts.iter().zip(enrolled) {
        let written = settings_file::write_private(
            file,
            &enroller.credential(&host, settings_file::seeds(&map))?.render(),
        );
        match purpose {
            Purpose::Readmit if written.is_err() => {
                _ = ledger.submit(Command::RevokeHost(name.clone())).await?
            }
            Purpose::Rotate if written.is_err() => call.inform(Topic::KeyRotated, format!("{name} has its new key, and its credentials are revoked; write the new one with `cairn host add {name}`"
            )),
            _ => {}
        }
        written?;
        if purpose == Purpose::Readmit && !host.enrolment.later_keys.is_empty() {
            warn_of_restorers(call, &host).await?;
        }
    }
    Ok(hosts.into_iter().map(|(name, file)| Written { name, file }).collect())
}

/// Their credentials have only the keys that the host had when they were written.
async fn warn_of_restorers(call: &Call, host: &Host) -> Result<()> {
    let (operators, _) = call.ledger()?.ask(ListOperators).await?;
    let restorers = operators.iter().map(|(operator, _)| operator).filter(|operator| {
        operator.principal().host() == host.id && !operator.revoked && operator.spec.folder.is_none()
    });
    for operator in restorers {
        call.warn(Topic::KeyRotated, format!("operator {} lacks the new key of {}, and can't open its later snapshots; revoke and add them again",
            escape(&operator.spec.name),
            host.name
        ));
    }
    Ok(())
}

/// A host that is rebuilt needs its backups, and a new customer who is given an old name mustn't have them.
/// Returns whether it has any.
async fn warn_of_handover(call: &Call, Host { name, revoked, .. }: &Host) -> Result<bool> {
    let snapshots = call.ledger()?.snapshots(Some(name.clone()), ANY_ID).await?;
    let Some((newest, _)) = snapshots.last() else { return Ok(false) };
    call.warn(Topic::Handover, format!("{name} is a {} host, and this credential reads its {} snapshots, the last of {}. For someone else, \
         choose another name",
        if *revoked { "revoked" } else { "known" },
        snapshots.len(),
        units::local_time(newest.record.time)
    ));
    Ok(true)
}
