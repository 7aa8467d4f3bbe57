//! What makes a host the one that it is, from level 5: a random id, and keys of its own. Its name is only a label.
//!
//! # Rule 44: Hosts are matched by id, never by name
//!
//! A snapshot's record names its host's id and its key, and the ledger refuses any other. Every key derives from the
//! admin's. A rotation adds a key, and the first key goes on naming the host's series.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::once,
};

use cairn_core::{HostId, Level, Numbered, Principal, Result, Timestamp, check_name, ensure};
use cairn_format::{
    keys::{Key, KeyId, Owner},
    snapshot::SnapshotRecord,
};

use super::{Audit, Command, Host, HostMember, Hosts, Ledger};

/// The default is that of a host from below level 5, whose only key follows from its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Enrolment {
    /// The host's random id, which is that of its first key.
    pub id: Option<KeyId>,
    /// The keys that rotations have given it, oldest first.
    pub later_keys: Vec<KeyId>,
    /// The name that it was enrolled under, if it has been given another label. Its records and keys keep this one.
    pub name_in_records: Option<String>,
    /// A recovery made this host up for records that name none, so its number is not the one in the host's certificate.
    pub is_guessed: bool,
    /// See [`NewHost::note_key`].
    #[n(5)]
    pub note_keys: BTreeMap<KeyId, Key>,
    /// By the numbers in their certificates. Revoked ones stay, so that no merge lets them in again.
    #[n(6)]
    pub members: BTreeMap<u32, HostMember>,
}

/// A request for a host's credential.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct NewHost {
    pub name: String,
    /// It becomes the id of a new host, or the next key of one that is rotated or was revoked.
    pub key: KeyId,
    /// Whether to revoke the host's earlier credentials. The host must then be known.
    pub rotate: bool,
    /// What opens the jobs' names and reasons under this key, [masked](KeyId::mask) for the operators who may read those.
    #[n(4)]
    pub note_key: Option<Key>,
}

impl Enrolment {
    /// Oldest first. `None` is the key that follows from the name.
    fn keys(&self) -> impl Iterator<Item = Option<KeyId>> {
        once(self.id).chain(self.later_keys.iter().copied().map(Some))
    }

    fn has_only_key_of_name(&self) -> bool {
        self.keys().eq([None])
    }
}

impl Host {
    pub fn name_in_records(&self) -> &str {
        self.enrolment.name_in_records.as_ref().unwrap_or(&self.name)
    }

    /// What a record says of this host, for each of its keys, oldest first.
    pub fn owners(&self) -> impl Iterator<Item = Owner> {
        let (host, credential, enrolment) = (self.id, self.credential, self.enrolment.id);
        self.enrolment.keys().map(move |key| Owner { host, credential, enrolment, key })
    }

    /// The group that its newest key names. A key that follows from the name counts as of group 0.
    pub fn group(&self) -> u32 {
        self.enrolment.keys().last().flatten().map_or(0, |key| key.group)
    }

    /// The operator who drew its newest key, or 0 for the admin.
    pub fn issuer(&self) -> u32 {
        self.enrolment.keys().last().flatten().map_or(0, |key| key.issuer)
    }

    /// Whether it has a key that doesn't follow from its name. It then writes records of level 5, whatever other hosts may write.
    pub fn has_own_key(&self) -> bool {
        !self.enrolment.has_only_key_of_name()
    }

    /// Whether this is `original` as a release before level 5 copies it, which is without its keys.
    pub fn has_lost_keys_of(&self, original: &Self) -> bool {
        self.id == original.id && self.name == original.name && original.has_own_key() && !self.has_own_key()
    }

    pub(super) fn relabel(&mut self, label: String) {
        let name = std::mem::replace(&mut self.name, label);
        self.enrolment.name_in_records.get_or_insert(name);
    }

    /// Whether two ledgers' entries are of one enrolment. Hosts from below level 5 have only their numbers to go by.
    fn is_same_as(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.enrolment, &other.enrolment);
        let is_guess = (own.is_guessed || theirs.is_guessed) && !self.is_removed && !other.is_removed;
        self.name_in_records() == other.name_in_records()
            && own.id == theirs.id
            && (own.id.is_some() || self.id == other.id || is_guess)
    }

    /// Takes in what another ledger knows of this host. The later revocation or credential counts, and no key is lost.
    fn include(&mut self, other: &Self) {
        // A revocation raises the number, and the next enrolment keeps it.
        let is_later = (other.credential, !other.revoked) > (self.credential, !self.revoked);
        let keys = &mut self.enrolment.later_keys;
        let lacking =
            Vec::from_iter(other.enrolment.later_keys.iter().filter(|key| !keys.contains(key)).copied());
        // The last key must stay that of the credential which counts.
        let at = if is_later { keys.len() } else { keys.len().saturating_sub(1) };
        keys.splice(at..at, lacking);
        self.enrolment.note_keys.extend(&other.enrolment.note_keys);
        self.include_members(other);
        if is_later && self.id == other.id {
            (self.credential, self.revoked) = (other.credential, other.revoked);
            self.is_removed &= self.revoked;
        }
        self.quota = self.quota.or(other.quota.filter(|_| !self.is_removed));
    }
}

impl Hosts {
    /// The name in the records and the credential of this host.
    pub fn name_in_records_of(&self, id: HostId) -> &str {
        self.get(id).map_or(Self::ADMIN, Host::name_in_records)
    }

    /// Whether both let in the same credentials, under the same names and with the same keys.
    pub fn has_enrolments_of(&self, other: &Self) -> bool {
        fn enrolment(host: &Host) -> impl PartialEq {
            // Every field is named, so that whoever adds one must decide whether the nodes note it.
            let Host {
                id,
                name,
                credential,
                revoked,
                is_removed,
                quota,
                may_import,
                enrolment,
                last_success: _,
                last_failure: _,
                build: _,
                unreached_sites: _,
            } = host;
            (id, name, credential, revoked, is_removed, quota, may_import, enrolment)
        }
        self.iter().map(enrolment).eq(other.iter().map(enrolment))
    }

    /// Refuses a record that doesn't name its writer, or names a key that the admin wouldn't know to be the host's.
    pub(super) fn check_owner(&self, by: Principal, record: &SnapshotRecord) -> Result<()> {
        let is_true = match (self.get(by.host()), record.owner()) {
            (Some(host), Some(named)) => host.owners().any(|owner| owner == named),
            (Some(host), None) => host.enrolment.has_only_key_of_name(),
            (None, named) => named.is_none(),
        };
        ensure!(
            is_true,
            Denied,
            "this credential's key isn't the one that the cluster knows for the host; ask the admin to run `cairn host add` again"
        );
        Ok(())
    }

    /// A release before level 5 hands out the key that follows from the name. That must be the host's only key, and no other's.
    pub(super) fn check_keys_of_names_suit(&self, names: &[String], level: Level) -> Result<()> {
        let used = BTreeSet::from_iter(self.iter().map(Host::name_in_records));
        for name in names {
            let suits = self.named(name).map_or(!used.contains(name.as_str()), |host| {
                let may_have_leaked = host.is_removed || host.revoked && level >= Level::SIXTH;
                !may_have_leaked && host.name_in_records() == name && host.enrolment.has_only_key_of_name()
            });
            ensure!(
                suits,
                Invalid,
                "host {name} needs a key of its own, which this `cairn` can't make; upgrade it"
            );
        }
        Ok(())
    }

    /// Adds the hosts that only `other` has, and its revocations and keys. Returns the id here of each of its hosts.
    pub(super) fn include_enrolments(&mut self, other: &Self) -> BTreeMap<HostId, HostId> {
        // The hosts that both know go first, since one of them may give up its name.
        let (known, unknown): (Vec<_>, Vec<_>) = other.iter().partition(|host| self.same_as(host).is_some());
        let include = |host: &Host| (host.id, self.include_host(host, other.has_its_name(host)));
        known.into_iter().chain(unknown).map(include).chain([(HostId(0), HostId(0))]).collect()
    }

    fn same_as(&self, other: &Host) -> Option<HostId> {
        let likely = self.get(other.id).into_iter().chain(self.named(&other.name));
        likely.chain(self.iter()).find(|own| own.is_same_as(other)).map(|own| own.id)
    }

    fn include_host(&mut self, other: &Host, has_its_name: bool) -> HostId {
        let Some(id) = self.same_as(other) else { return self.insert_apart(other.clone(), has_its_name) };
        let own = self.get_mut(id).expect("it was just found");
        own.include(other);
        let own = own.clone();
        let is_relabelled_there =
            id == other.id && other.name != other.name_in_records() && own.name == own.name_in_records();
        if is_relabelled_there && has_its_name && !own.is_removed && self.named(&other.name).is_none() {
            // People know it by that label, and its old name may be another host's there.
            if self.has_its_name(&own) {
                self.free_name(&own.name);
            }
            self.get_mut(id).expect("it was just found").relabel(other.name.clone());
            self.list_under_its_name(id);
        } else if !self.has_its_name(&own) {
            // A host that is let in must have a label by which it can be revoked.
            if !own.is_removed {
                self.give_name(id);
            }
        } else if !has_its_name && own.revoked {
            self.get_mut(id).expect("it was just found").is_removed = true;
            self.free_name(&own.name);
        } else if id != other.id && other.revoked {
            self.revoke(&own.name).expect("it has that name");
        }
        id
    }

    /// Adds a host beside any that has its number or its name.
    fn insert_apart(&mut self, mut host: Host, wants_name: bool) -> HostId {
        if self.knows(host.id) {
            host.id = self.next_id();
        }
        let (id, is_removed) = (host.id, host.is_removed);
        let is_name_free = self.named(&host.name).is_none();
        self.insert(host);
        if wants_name && (is_name_free || !is_removed) {
            self.give_name(id);
        }
        id
    }

    /// Gives a host that has none its name, or `NAME-2`, `NAME-3` and so on if a host that wasn't removed has that.
    pub(super) fn give_name(&mut self, id: HostId) {
        let name = self.name_of(id).to_owned();
        if self.named(&name).is_some_and(|holder| holder.id != id && !holder.is_removed) {
            // A name has up to 253 characters, all ASCII.
            let mut labels = (2..).map(|number| format!("{name:.240}-{number}"));
            let label =
                labels.find(|label| self.named(label).is_none()).expect("there are only so many hosts");
            self.get_mut(id).expect("the host is known").relabel(label);
        }
        self.list_under_its_name(id);
    }

    /// Whether [`Hosts::give_name`] or [`Hosts::labels`] can have labelled a host of this name so.
    pub(super) fn may_be_label_of(label: &str, name: &str) -> bool {
        let label = label.split_once(" (former").map_or(label, |(name, _)| name);
        let number = label.strip_prefix(&format!("{name:.240}-"));
        label == name
            || number.is_some_and(|number| number.split('-').all(|part| part.parse::<u32>().is_ok()))
    }

    /// The host of a snapshot from before a recovery, enrolled if it was forgotten. `None` for a bad name.
    pub(super) fn recall_enrolment(&mut self, record: &SnapshotRecord) -> Option<HostId> {
        let name = &record.host;
        if name == Self::ADMIN {
            return Some(HostId(0));
        }
        check_name(name).ok()?;
        let id = match record.owner() {
            Some(Owner { host, credential, enrolment: id, key }) => {
                let later_keys = Vec::from_iter(key.filter(|_| key != id));
                let enrolment = Enrolment { id, later_keys, ..Enrolment::default() };
                self.include_host(&Host { credential, enrolment, ..Host::new(host, name.clone()) }, true)
            }
            // Only a host whose first key follows from the name can have made it.
            None => {
                let is_maker = |host: &&Host| host.enrolment.id.is_none() && host.name_in_records() == name;
                let maker = self.named(name).filter(is_maker).or_else(|| self.iter().filter(is_maker).last());
                maker.map(|host| host.id).unwrap_or_else(|| {
                    let enrolment = Enrolment { is_guessed: true, ..Enrolment::default() };
                    self.insert_apart(Host { enrolment, ..Host::new(self.next_id(), name.clone()) }, true)
                })
            }
        };
        self.note_success(id, record);
        Some(id)
    }
}

impl Ledger {
    /// Returns each host as its new credential must have it.
    pub(super) fn enrol_hosts(&mut self, by: Principal, wanted: Vec<NewHost>) -> Result<Vec<Host>> {
        for NewHost { name, rotate, .. } in &wanted {
            Hosts::check_name(name)?;
            self.check_removal_is_complete(name)?;
            if *rotate {
                let host = self.hosts.named_mut(name)?;
                ensure!(
                    !host.is_removed,
                    Invalid,
                    "host {name} was removed; see `cairn undelete --host {name}`"
                );
            }
        }
        if let Principal::Operator { id, .. } = by {
            return self.enrol_as_operator(id, wanted);
        }
        Ok(wanted.into_iter().map(|host| self.enrol_host(host)).collect())
    }

    fn enrol_host(&mut self, NewHost { name, key, rotate, note_key }: NewHost) -> Host {
        let known = self.hosts.named(&name).filter(|host| !host.is_removed);
        let (is_new, was_revoked) = (known.is_none(), known.is_some_and(|host| host.revoked));
        // A revoked credential may be in the wrong hands, so its key must open nothing that is yet to come.
        let gets_key = known.is_some_and(|host| {
            (rotate || host.revoked) && host.enrolment.keys().all(|own| own != Some(key))
        });
        if gets_key {
            self.hosts.revoke(&name).expect("it has that name");
        }
        self.free_names(std::slice::from_ref(&name));
        let id = self.hosts.enrol(name).0;
        if was_revoked && self.level() >= Level::SIXTH {
            self.hosts.jobs.excuse_silence(id, self.age);
        }
        let host = self.hosts.get_mut(id).expect("it was just enrolled");
        if is_new {
            host.enrolment.id = Some(key);
        }
        host.enrolment.later_keys.extend(gets_key.then_some(key));
        host.enrolment.note_keys.extend((is_new || gets_key).then_some(key).zip(note_key));
        host.clone()
    }

    /// Takes the quotas and the rights to import from a later state of the ledger that this successor was made from.
    pub fn take_later_limits(&mut self, later: &Hosts) {
        for host in later.iter() {
            if let Some(own) = self.hosts.same_as(host).and_then(|id| self.hosts.get_mut(id)) {
                (own.quota, own.may_import) = (host.quota, host.may_import);
            }
        }
    }

    /// The same from the other side of a split, for each limit that was last set there. Call it before the audit records are joined.
    pub(super) fn inherit_limits(&mut self, other: &Hosts, theirs: &Audit, ids: &BTreeMap<HostId, HostId>) {
        fn last_changes(audit: &Audit) -> BTreeMap<(&str, bool), Timestamp> {
            let mut last = BTreeMap::new();
            for event in audit.trails.values().flat_map(|trail| &trail.events) {
                if let Command::SetQuota { host, .. } | Command::AllowImports { host, .. } = &event.command {
                    let is_quota = matches!(event.command, Command::SetQuota { .. });
                    let time = last.entry((host.as_str(), is_quota)).or_insert(event.time);
                    *time = event.time.max(*time);
                }
            }
            last
        }
        let ours = last_changes(&self.audit);
        for (limit @ (name, is_quota), time) in last_changes(theirs) {
            let Some(host) = other.named(name).filter(|_| ours.get(&limit) < Some(&time)) else { continue };
            match ids.get(&host.id).and_then(|&id| self.hosts.get_mut(id)).filter(|own| !own.is_removed) {
                Some(own) if is_quota => own.quota = host.quota,
                Some(own) => own.may_import = host.may_import,
                None => {}
            }
        }
    }

    /// Takes in the hosts of another copy of the ledger. Returns the id here of each.
    pub fn include_hosts(&mut self, other: &Hosts) -> BTreeMap<HostId, HostId> {
        let level = self.level();
        let ids = if level >= Level::FIFTH {
            self.hosts.include_enrolments(other)
        } else {
            self.hosts.include(other)
        };
        for (name, former) in other.former_hosts.iter().filter(|_| level >= Level::FOURTH) {
            let former = former.iter().filter_map(|(id, &last)| Some((*ids.get(id)?, last)));
            self.hosts.former_hosts.entry(name.clone()).or_default().extend(former);
        }
        ids
    }
}
