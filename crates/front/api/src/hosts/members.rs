//! The members of a host: hypervisors that share its backups, each with a credential of its own.

use std::path::PathBuf;

use cairn_core::{Result, check_name, ensure, error};
use cairn_credentials::{
    replacing::{Holder, check_may_replace},
    settings_file,
};
use cairn_env::Access;
use cairn_ledger::{Command, HostMember, Outcome, queries::ListHosts};

use super::{Enrolled, Revoked, Written, enrol::enrol_in_ledger};
use crate::{Call, Topic, mirrors::pass_on_revocation};

/// Enrols the host too, if it is new. For a known member, the credential is another one, and they are revoked together.
pub async fn add_member(
    call: &Call,
    host: String,
    name: String,
    file: PathBuf,
    group: Option<u32>,
) -> Result<Enrolled> {
    let (admin, ledger) = (call.credential()?.admin()?, call.ledger()?);
    [&host, &name].into_iter().try_for_each(|name| check_name(name))?;
    check_may_replace(&file, Holder::Host(&host))?;
    settings_file::check_writable(&file)?;
    let map = ledger.refresh_map().await?;
    ensure!(
        !ledger.ask(ListHosts).await?.iter().any(|known| known.name == host && known.revoked),
        Invalid,
        "host {host} was revoked; enrol it again first, with `cairn host add {host}` and no --member"
    );
    enrol_in_ledger(&ledger, &call.credential()?.enroller()?, vec![host.clone()], group, false).await?;
    let (number, shown) = (HostMember::FIRST_NUMBER | ledger.env().random() as u32, format!("{host}/{name}"));
    let Outcome::Enrolled(hosts) = ledger.submit(Command::AddHostMember { host, name, number }).await? else {
        return Err(error!(Corrupt, "the ledger gave no host"));
    };
    let text = admin.enrol_member(&hosts[0], number, settings_file::seeds(&map)).render();
    settings_file::write_private(&file, &text)?;
    Ok(Enrolled { written: vec![Written { name: shown, file }], is_complete: true })
}

/// The host's other members, and its own credential, go on. They share one key with this member, so it is never complete.
pub async fn revoke_member(call: &Call, host: String, name: String) -> Result<Revoked> {
    call.credential()?.require(Access::Monitors)?;
    let revoked = format!("{host}/{name}");
    call.ledger()?.submit(Command::RevokeHostMember { host: host.clone(), name }).await?;
    pass_on_revocation(call).await;
    let warning = format!(
        "{revoked} is shut out, but has the key of the later snapshots of {host} too. Unless that machine was wiped, have the admin \
         run `cairn host rotate {host}`, and add the other members again"
    );
    call.warn(Topic::KeyKept, warning);
    Ok(Revoked { revoked, is_complete: false })
}
