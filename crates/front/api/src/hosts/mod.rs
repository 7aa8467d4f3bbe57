//! Enrolling, listing, limiting, revoking and removing hosts.

mod enrol;
mod members;

use std::collections::BTreeSet;

use cairn_core::{Level, Result, Timestamp, ensure, error};
use cairn_env::Access;
use cairn_format::snapshot::Uploaded;
pub use cairn_ledger::keeping::HostUsage;
use cairn_ledger::{
    Command, Host,
    fleet::{Age, GetFleet, Trouble},
    keeping::GetUsage,
    queries::ListHosts,
};
use cairn_ledger_client::LedgerClient;
use serde::Serialize;
use utoipa::ToSchema;

pub use self::{
    enrol::{AddPlan, Enrolled, Written, import, plan_add, rotate},
    members::{add_member, revoke_member},
};
use crate::{
    Call,
    jobs::OLD_AFTER,
    json::as_text,
    mirrors::{ANY_ID, pass_on_revocation},
};

#[derive(Serialize, ToSchema)]
#[schema(as = Host)]
pub struct Listed {
    pub name: String,
    pub revoked: bool,
    pub may_import: bool,
    /// Whose support operators open its snapshots.
    pub group: u32,
    /// The machines that have credentials of their own for it.
    pub members: BTreeSet<String>,
    /// The release that it last ran, and the highest format level that this supports.
    pub version: Option<String>,
    #[schema(value_type = Option<u32>)]
    pub level: Option<Level>,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub last_success: Option<Timestamp>,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub last_failure: Option<Timestamp>,
    pub incomplete: bool,
    pub old: bool,
    /// By the last backups of its jobs.
    #[schema(value_type = Object)]
    pub uploaded: Uploaded,
    #[serde(skip)]
    pub trouble: Trouble,
}

/// `None` leaves a setting as it is.
#[derive(Clone, Copy, Default)]
pub struct Settings {
    /// `Some(None)` is no quota.
    pub quota: Option<Option<u64>>,
    /// Whether it may date its snapshots, to bring in another program's.
    pub may_import: Option<bool>,
}

#[derive(Serialize)]
pub struct Revoked {
    pub revoked: String,
    /// False if a mirror or a recovery may not learn of it, or if the credential keeps a key that hosts still use.
    #[serde(skip)]
    pub is_complete: bool,
}

/// The removal of a host. Nothing has changed yet, and a person should agree first.
pub struct RemovalPlan {
    name: String,
    snapshots: usize,
}

#[derive(Serialize)]
pub struct Removed {
    pub removed: String,
    /// How many snapshots.
    pub forgotten: usize,
    /// False if a mirror or a recovery may not learn of it.
    #[serde(skip)]
    pub is_complete: bool,
}

pub async fn list(call: &Call) -> Result<Vec<Listed>> {
    call.credential()?.require(Access::Monitors)?;
    let ledger = call.ledger()?;
    let hosts = ledger.ask(GetFleet(Age { now: ledger.env().wall_clock(), old_after: OLD_AFTER })).await?;
    let listed = |(host, trouble, uploaded): (Host, Trouble, Uploaded)| Listed {
        group: host.group(),
        members: host.members().map(|(_, name)| name.into()).collect(),
        name: host.name,
        revoked: host.revoked,
        may_import: host.may_import,
        level: host.build.as_ref().map(|build| build.level),
        version: host.build.map(|build| build.version),
        last_success: host.last_success,
        last_failure: trouble.failed,
        incomplete: trouble.is_incomplete,
        old: trouble.is_old,
        uploaded,
        trouble,
    };
    Ok(hosts.into_iter().map(listed).collect())
}

/// How much one host or each has in the store, most first.
pub async fn usage(call: &Call, name: Option<&str>) -> Result<Vec<HostUsage>> {
    call.credential()?.require(Access::Monitors)?;
    let mut hosts = call.ledger()?.ask(GetUsage).await?;
    hosts.retain(|host| name.is_none_or(|name| host.name == name));
    hosts.sort_by_key(|host| std::cmp::Reverse(host.stored_bytes));
    Ok(hosts)
}

/// Replies with the host's usage.
pub async fn set(
    call: &Call,
    name: &str,
    Settings { quota, may_import }: Settings,
) -> Result<Vec<HostUsage>> {
    call.credential()?.require(Access::Monitors)?;
    ensure!(quota != Some(Some(0)), Invalid, "a quota of 0 would refuse every backup");
    let quota = quota.map(|bytes| Command::SetQuota { host: name.into(), bytes });
    let imports = may_import.map(|is_allowed| Command::AllowImports { host: name.into(), is_allowed });
    call.ledger()?.change(quota.into_iter().chain(imports).collect()).await?;
    usage(call, Some(name)).await
}

/// Refuses every credential that the host has been given. Its snapshots stay.
pub async fn revoke(call: &Call, name: String) -> Result<Revoked> {
    call.credential()?.require(Access::Monitors)?;
    call.ledger()?.submit(Command::RevokeHost(name.clone())).await?;
    Ok(Revoked { revoked: name, is_complete: pass_on_revocation(call).await })
}

pub async fn plan_removal(call: &Call, name: String) -> Result<RemovalPlan> {
    call.credential()?.require(Access::Monitors)?;
    let snapshots = call.ledger()?.snapshots(Some(name.clone()), ANY_ID).await?.len();
    Ok(RemovalPlan { name, snapshots })
}

impl RemovalPlan {
    /// How many it would forget.
    pub fn snapshots(&self) -> usize {
        self.snapshots
    }

    /// Revokes the host, and forgets all its snapshots.
    pub async fn carry_out(self, call: &Call) -> Result<Removed> {
        call.ledger()?.submit(Command::RemoveHost(self.name.clone())).await?;
        Ok(Removed {
            removed: self.name,
            forgotten: self.snapshots,
            is_complete: pass_on_revocation(call).await,
        })
    }
}

pub(crate) async fn find(ledger: &LedgerClient, name: &str) -> Result<Host> {
    let known = ledger.ask(ListHosts).await?.into_iter().find(|host| host.name == name);
    known.ok_or_else(|| error!(NoSuchHost, "no host is called {name:?}; see `cairn host list`"))
}
