//! Enrolling hosts without the admin's key.
//!
//! Only the admin can sign a certificate, so an operator who enrols is given a stock of them, for ids that the ledger sets
//! aside. Such a certificate is refused until a host has been enrolled under its id.
//!
//! # Rule 53: A limited operator stays within the role
//!
//! An operator who enrols adds only new names, under the numbers that were set aside for it. A support operator holds
//! one group's key, and pins only the snapshots of that group's hosts.

use std::collections::BTreeSet;

use cairn_core::{HostId, OperatorRole, Result, ensure, error};

use super::{Enrolment, Host, Hosts, Ledger, Lineage, NewHost, Operator};

impl Operator {
    /// The ledger's commands go by it, so it never changes.
    pub const HOSTS_TO_ENROL: u32 = 1000;

    pub fn reserved_hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        self.first_host
            .into_iter()
            .flat_map(|first| first.0..first.0.saturating_add(Self::HOSTS_TO_ENROL))
            .map(HostId)
    }
}

impl Hosts {
    /// The first of them. They must stay in the part of the ids that is this ledger's to issue.
    pub(super) fn ids_to_reserve(&self) -> Result<HostId> {
        let first = self.next_id();
        let end = HostId(first.0.saturating_add(Operator::HOSTS_TO_ENROL));
        ensure!(
            Lineage::generation_of_host(end) == Lineage::generation_of_host(first),
            Invalid,
            "too few hosts' numbers are left; the admin must enrol hosts"
        );
        Ok(first)
    }

    /// The host that this very request of the operator has enrolled, unless the admin has since shut that credential out.
    fn enrolled_by(&self, operator: u32, NewHost { name, key, rotate, .. }: &NewHost) -> Option<Host> {
        let host =
            self.named(name).filter(|host| host.enrolment.id == Some(*key) && key.issuer == operator)?;
        (!rotate && host.credential == 0 && !host.revoked && !host.is_removed).then(|| host.clone())
    }
}

impl Ledger {
    /// A known name stays with the admin, since its credential would open the backups that exist, or shut their host out.
    pub(super) fn enrol_as_operator(&mut self, id: u32, wanted: Vec<NewHost>) -> Result<Vec<Host>> {
        let operator = self
            .operators
            .get(id)
            .ok_or_else(|| error!(Denied, "the cluster doesn't know this credential"))?;
        // A leader may have died before it answered.
        let repeated = wanted.iter().map(|host| self.hosts.enrolled_by(id, host));
        if let Some(hosts) = repeated.collect() {
            return Ok(hosts);
        }
        let mut names = BTreeSet::new();
        for NewHost { name, key, .. } in &wanted {
            let is_own = key.issuer == id && operator.spec.role == OperatorRole::Enrol(key.group);
            ensure!(
                is_own,
                Denied,
                "this credential may enrol hosts only into its own group, and with its own keys"
            );
            let is_new = self.hosts.named(name).is_none() && names.insert(name);
            ensure!(
                is_new,
                Denied,
                "the name {name} is or was in use, so only the admin may write its credential"
            );
        }
        // After a recovery nobody knows which of the ids the lost ledger had given out.
        let is_free = |id: &HostId| id.0 > self.hosts.floor() && !self.hosts.knows(*id);
        let free = Vec::from_iter(operator.reserved_hosts().filter(is_free));
        ensure!(
            wanted.len() <= free.len(),
            Denied,
            "this credential can enrol only {} more hosts; ask the admin for a new one",
            free.len()
        );
        let enrol = |(NewHost { name, key, note_key, .. }, id)| {
            let note_keys = note_key.map(|masked| (key, masked)).into_iter().collect();
            let host = Host {
                enrolment: Enrolment { id: Some(key), note_keys, ..Enrolment::default() },
                ..Host::new(id, name)
            };
            self.hosts.insert(host.clone());
            self.hosts.list_under_its_name(id);
            host
        };
        Ok(wanted.into_iter().zip(free).map(enrol).collect())
    }
}
