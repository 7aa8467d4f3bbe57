//! The members of a host, from level 5: machines that share its backups, each with a credential that can be revoked alone.
//!
//! A member's certificate has a random number in place of the host's [`credential`](Host::credential).

use cairn_core::{Numbered, Result, check_name, ensure};

use super::{Host, Hosts};

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct HostMember {
    pub name: String,
    /// The host's number when this was issued. So revoking or rotating the host shuts its members out too.
    pub credential: u32,
    pub revoked: bool,
}

impl HostMember {
    /// Members' numbers lie above hosts' own, so a replica that hasn't heard of one doesn't take it for revoked.
    pub const FIRST_NUMBER: u32 = 0xff00_0000;
}

impl Host {
    /// Whether a certificate with this number is known to be revoked.
    pub fn has_revoked(&self, number: u32) -> bool {
        let member = self.enrolment.members.get(&number);
        member
            .map_or(number < self.credential, |member| member.revoked || member.credential < self.credential)
    }

    /// Whether a certificate with this number was issued here, and still counts.
    pub fn lets_in(&self, number: u32) -> bool {
        let credential = self.enrolment.members.get(&number).map_or(number, |member| member.credential);
        credential == self.credential && !self.revoked && !self.has_revoked(number)
    }

    /// The number and the name of each member that is let in.
    pub fn members(&self) -> impl Iterator<Item = (u32, &str)> {
        let all = self.enrolment.members.iter().map(|(&number, member)| (number, &*member.name));
        all.filter(|&(number, _)| self.lets_in(number))
    }

    /// Takes in the members that another ledger knows. Either one's revocation counts.
    pub(super) fn include_members(&mut self, other: &Self) {
        for (&number, theirs) in &other.enrolment.members {
            self.enrolment.members.entry(number).or_insert_with(|| theirs.clone()).revoked |= theirs.revoked;
        }
    }
}

impl Hosts {
    pub(super) fn add_member(&mut self, host: &str, name: String, number: u32) -> Result<Host> {
        check_name(&name)?;
        let host = self.named_mut(host)?;
        ensure!(!host.revoked, Invalid, "host {} is revoked; run `cairn host add` again", host.name);
        let member = HostMember { name, credential: host.credential, revoked: false };
        let is_free = host.enrolment.members.get(&number).is_none_or(|known| *known == member);
        ensure!(
            is_free && number >= HostMember::FIRST_NUMBER,
            Invalid,
            "that member's number is taken; try again"
        );
        host.enrolment.members.insert(number, member);
        Ok(host.clone())
    }

    pub(super) fn revoke_member(&mut self, host: &str, name: &str) -> Result<()> {
        let members = self.named_mut(host)?.enrolment.members.values_mut();
        let named = Vec::from_iter(members.filter(|member| member.name == name));
        ensure!(!named.is_empty(), NoSuchHost, "host {host} has no member {name:?}; see `cairn host list`");
        named.into_iter().for_each(|member| member.revoked = true);
        Ok(())
    }
}
