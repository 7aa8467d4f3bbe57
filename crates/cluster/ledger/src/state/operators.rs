//! The limited credentials that the admin has issued. A certificate carries its role, and the ledger says whether it
//! still counts.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cairn_core::{
    HostId, Level, Numbered, OperatorRole, Principal, Result, Timestamp, check_name, ensure, error,
};
use imbl::OrdMap;

use super::{Age, Ledger};

/// Past this, the oldest that no longer counts makes room.
const MAX_OPERATORS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct OperatorSpec {
    /// Random. It tells a repeat from a second request for the name.
    pub nonce: u64,
    pub name: String,
    pub role: OperatorRole,
    /// The one folder that it may restore, encrypted under the host's key.
    pub folder: Option<Bytes>,
    pub valid_for: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Operator {
    pub id: u32,
    pub spec: OperatorSpec,
    pub added: Timestamp,
    since: Age,
    pub revoked: bool,
    /// If they enrol: the first of the [`Operator::HOSTS_TO_ENROL`] ids that their hosts get.
    #[n(6)]
    pub first_host: Option<HostId>,
}

impl Operator {
    pub fn principal(&self) -> Principal {
        Principal::Operator { id: self.id, role: self.spec.role }
    }

    pub fn expires(&self) -> Option<Timestamp> {
        self.spec.valid_for.map(|period| Timestamp(Age(self.added.0).after(period).0))
    }

    /// The date ends it after an outage, and the ledger's age ends it though the clocks are set back.
    pub fn has_expired(&self, now: Timestamp, age: Age) -> bool {
        self.expires().is_some_and(|end| now >= end)
            || self.spec.valid_for.is_some_and(|period| age >= self.since.after(period))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Operators {
    #[serde(with = "super::cautious")]
    all: OrdMap<u32, Operator>,
    /// No id up to this one is issued again.
    last: u32,
}

impl Operators {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Operator> {
        self.all.values()
    }

    pub fn get(&self, id: u32) -> Option<&Operator> {
        self.all.get(&id)
    }

    /// A lost ledger may have issued any id up to `floor`.
    pub(super) fn skip_to(&mut self, floor: u32) {
        self.last = self.last.max(floor);
    }

    /// Adds those that only `other` has, and its revocations. `age` and `other_age` are the two ledgers'. `hosts` has the
    /// id here of each of its hosts.
    pub(super) fn include(
        &mut self,
        age: Age,
        other: &Self,
        other_age: Age,
        hosts: &BTreeMap<HostId, HostId>,
    ) {
        for theirs in other.iter() {
            let since = Age(age.0.saturating_sub(other_age.0.saturating_sub(theirs.since.0)));
            let has_expired = theirs.has_expired(Timestamp(0), other_age);
            // Its certificate names the host by the other id.
            let lacks_host =
                matches!(theirs.spec.role, OperatorRole::Restore(host) if hosts.get(&host) != Some(&host));
            let own = self.all.entry(theirs.id).or_insert_with(|| Operator {
                since,
                revoked: has_expired || lacks_host,
                ..theirs.clone()
            });
            own.revoked |= theirs.revoked && own.spec == theirs.spec;
            self.skip_to(theirs.id);
        }
    }

    pub(super) fn revoke_restorers_of(&mut self, host: HostId) {
        let own = self.iter().filter(|known| known.principal().host() == host).map(|known| known.id);
        Vec::from_iter(own).iter().for_each(|id| self.all[id].revoked = true);
    }

    pub(super) fn revoke(&mut self, name: &str) -> Result<()> {
        let named: Vec<_> =
            self.iter().filter(|known| known.spec.name == name).map(|known| known.id).collect();
        ensure!(
            !named.is_empty(),
            NoSuchOperator,
            "no operator is called {name:?}; see `cairn operator list`"
        );
        named.iter().for_each(|id| self.all[id].revoked = true);
        Ok(())
    }
}

impl Ledger {
    pub fn operators(&self) -> &Operators {
        &self.operators
    }

    /// What a node asks of every request: [`Ledger::admit`], and that an operator's credential hasn't expired by `now`.
    pub fn admit_at(&self, peer: Principal, now: Timestamp) -> Result<()> {
        match peer {
            Principal::Operator { id, .. } => self.admit_operator(id, now),
            _ => self.admit(peer),
        }
    }

    /// One that is newer than this state is let in: see [`Ledger::has_enrolled`].
    pub(super) fn admit_operator(&self, id: u32, now: Timestamp) -> Result<()> {
        let why = match self.operators.get(id) {
            None if id <= self.operators.last => "is no longer known to the cluster",
            Some(operator) if operator.revoked => "was revoked",
            Some(operator) if operator.has_expired(now, self.age) => "has expired",
            _ => return Ok(()),
        };
        Err(error!(Revoked, "this credential {why}; ask the admin to run `cairn operator add` again"))
    }

    pub(super) fn add_operator(&mut self, time: Timestamp, spec: OperatorSpec) -> Result<Principal> {
        let is_fourth = self.level() >= Level::FOURTH;
        if let OperatorRole::Restore(host) = spec.role {
            ensure!(
                !is_fourth || self.hosts.get(host).is_none_or(|host| !host.is_removed),
                Invalid,
                "that host was removed; bring its snapshots back with `cairn undelete --host` first"
            );
        }
        let (name, age, operators) = (&spec.name, self.age, &mut self.operators);
        check_name(name)?;
        if let Some(repeat) = operators.iter().find(|known| known.spec == spec) {
            return Ok(repeat.principal());
        }
        let counts = |known: &Operator| !known.revoked && !known.has_expired(time, age);
        ensure!(
            !operators.iter().any(|known| known.spec.name == *name && counts(known)),
            Invalid,
            "operator {name} has a credential already; end it with `cairn operator revoke`, or choose another name"
        );
        let first_host =
            matches!(spec.role, OperatorRole::Enrol(_)).then(|| self.hosts.ids_to_reserve()).transpose()?;
        if operators.all.len() >= MAX_OPERATORS {
            let spent = operators.iter().find(|known| !counts(known)).map(|known| known.id);
            let full = || error!(Invalid, "there are {MAX_OPERATORS} operators already; revoke one");
            operators.all.remove(&spent.ok_or_else(full)?);
        }
        // A successor at level 2 had nowhere to note the floor of its operators.
        operators.skip_to(if is_fourth { self.hosts.floor() } else { 0 });
        operators.last += 1;
        let operator =
            Operator { id: operators.last, spec, added: time, since: age, revoked: false, first_host };
        self.hosts.last_reserved =
            operator.reserved_hosts().last().map_or(self.hosts.last_reserved, |id| id.0);
        let principal = operator.principal();
        operators.all.insert(operator.id, operator);
        Ok(principal)
    }
}
