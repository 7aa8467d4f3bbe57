//! Enrolled hosts.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{Build, HostId, Numbered, Result, Timestamp, check_name, ensure, error};
use cairn_format::snapshot::SnapshotRecord;
use imbl::{OrdMap, ordmap::Entry};

use super::{Enrolment, Jobs, Shared};

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Host {
    pub id: HostId,
    pub name: String,
    /// The number that the host's certificate must carry. Revoking raises it.
    pub credential: u32,
    pub revoked: bool,
    pub last_success: Option<Timestamp>,
    /// When a backup ended without a snapshot, unless one of any job has succeeded since.
    pub last_failure: Option<Timestamp>,
    /// What it ran when it last gave the ledger a command. Level 1 has no place for this.
    #[serde(default)]
    pub build: Option<Build>,
    /// From level 3, in bytes.
    #[serde(default)]
    pub quota: Option<u64>,
    /// It has left. Its entry stays, so that its credentials stay refused.
    #[serde(default)]
    pub is_removed: bool,
    /// From level 3, whether it may date its snapshots.
    #[serde(default)]
    pub may_import: bool,
    #[n(11)]
    pub enrolment: Enrolment,
    /// From level 7, the sites that its last backup couldn't reach. Each member of a pool has its own, under its credential's number.
    #[n(12)]
    pub unreached_sites: BTreeMap<u32, BTreeSet<String>>,
}

impl Host {
    pub fn new(id: HostId, name: String) -> Self {
        let (credential, revoked, last_success, last_failure, build) = Default::default();
        let (quota, is_removed, may_import, enrolment) = Default::default();
        Self {
            id,
            name,
            credential,
            revoked,
            last_success,
            last_failure,
            build,
            quota,
            is_removed,
            may_import,
            enrolment,
            unreached_sites: BTreeMap::new(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Hosts {
    #[serde(with = "super::cautious")]
    hosts: OrdMap<HostId, Host>,
    /// A lost ledger may have issued any id or credential number up to this one.
    floor: u32,
    by_name: Shared<BTreeMap<String, HostId>>,
    #[serde(default)]
    pub(super) jobs: Jobs,
    /// For a name that was given away: each earlier holder, and the last writer that can have been theirs.
    #[n(5)]
    pub(super) former_hosts: BTreeMap<String, BTreeMap<HostId, cairn_core::WriterId>>,
    /// The last id that is set aside for an operator who enrols.
    #[n(6)]
    pub(super) last_reserved: u32,
}

super::rows::rows!(Hosts {
    placement { 1 hosts: Rows, 2 floor: OneRow, 3 by_name: Rows, 5 former_hosts: OneRow, 6 last_reserved: OneRow }
    catalog { 4 jobs: Rows }
});

impl Hosts {
    /// The host name that the admin's own backups go under.
    pub const ADMIN: &str = "admin";

    pub fn get(&self, id: HostId) -> Option<&Host> {
        self.hosts.get(&id)
    }

    pub fn named(&self, name: &str) -> Option<&Host> {
        self.get(*self.by_name.get(name)?)
    }

    pub fn id_of(&self, name: &str) -> Result<HostId> {
        let id = if name == Self::ADMIN { Some(HostId(0)) } else { self.by_name.get(name).copied() };
        id.ok_or_else(|| unknown(name))
    }

    pub(super) fn knows(&self, id: HostId) -> bool {
        id == HostId(0) || self.hosts.contains_key(&id)
    }

    pub(super) fn named_mut(&mut self, name: &str) -> Result<&mut Host> {
        self.by_name.get(name).and_then(|id| self.hosts.get_mut(id)).ok_or_else(|| unknown(name))
    }

    pub(super) fn remove(&mut self, name: &str) -> Result<()> {
        self.revoke(name)?;
        let host = self.named_mut(name)?;
        host.is_removed = true;
        (host.last_success, host.last_failure, host.build, host.quota, host.may_import) = Default::default();
        let id = host.id;
        self.jobs.drop_of(id);
        Ok(())
    }

    pub fn name_of(&self, id: HostId) -> &str {
        self.get(id).map_or(Self::ADMIN, |host| &host.name)
    }

    /// Each host with the name to show, newest first. The last to have had a name before its holder is `NAME (former)`, the one
    /// before that `NAME (former 2)`, and so on.
    pub fn labels(&self) -> impl Iterator<Item = (&Host, String)> {
        let mut counts = BTreeMap::<&str, u32>::new();
        self.hosts.values().rev().map(move |host| {
            let name = &host.name;
            if self.named(name).is_none_or(|holder| holder.id == host.id) {
                return (host, name.clone());
            }
            match counts.entry(name).and_modify(|count| *count += 1).or_insert(1) {
                1 => (host, format!("{name} (former)")),
                count => (host, format!("{name} (former {count})")),
            }
        })
    }

    /// Also drops what was noted for credentials that have been revoked since.
    pub(super) fn note_reach(&mut self, id: HostId, credential: u32, unreached: BTreeSet<String>) {
        let Some(mut all) = self.get(id).map(|host| host.unreached_sites.clone()) else { return };
        all.insert(credential, unreached);
        all.retain(|&credential, sites| !sites.is_empty() && self.admit(id, credential).is_ok());
        self.hosts[&id].unreached_sites = all;
    }

    pub fn label_of(&self, id: HostId) -> String {
        self.labels().find(|(host, _)| host.id == id).map_or(Self::ADMIN.into(), |(_, label)| label)
    }

    /// As [`Hosts::id_of`], but it takes a former host's label too.
    pub fn id_of_label(&self, wanted: &str) -> Result<HostId> {
        self.id_of(wanted).or_else(|unknown| {
            self.labels().find(|(_, label)| label == wanted).map(|(host, _)| host.id).ok_or(unknown)
        })
    }

    /// The hosts under the names to show, oldest first.
    pub fn labelled(&self) -> Vec<Host> {
        let mut all = Vec::from_iter(self.labels().map(|(host, label)| {
            let mut shown = host.clone();
            if label != host.name {
                shown.relabel(label);
            }
            shown
        }));
        all.reverse();
        all
    }

    /// Whether its name still means it.
    pub(super) fn has_its_name(&self, host: &Host) -> bool {
        self.by_name.get(&host.name) == Some(&host.id)
    }

    pub(super) fn list_under_its_name(&mut self, id: HostId) {
        let name = self.name_of(id).into();
        self.by_name.insert(name, id);
    }

    /// It can't be named until it is [listed](Self::list_under_its_name).
    pub(super) fn insert(&mut self, host: Host) {
        self.hosts.insert(host.id, host);
    }

    pub(super) fn next_id(&self) -> HostId {
        HostId(
            self.hosts.keys().next_back().map_or(0, |last| last.0).max(self.floor).max(self.last_reserved)
                + 1,
        )
    }

    pub fn count(&self) -> usize {
        self.hosts.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Host> {
        self.hosts.values()
    }

    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }

    pub fn without_jobs(&self) -> Self {
        Self {
            hosts: self.hosts.clone(),
            floor: self.floor,
            by_name: self.by_name.clone(),
            jobs: Jobs::default(),
            former_hosts: self.former_hosts.clone(),
            last_reserved: self.last_reserved,
        }
    }

    pub(super) fn note_build(&mut self, id: HostId, build: Build) {
        if let Some(host) = self.get_mut(id) {
            host.build = Some(build);
        }
    }

    pub(super) fn get_mut(&mut self, id: HostId) -> Option<&mut Host> {
        self.hosts.get_mut(&id)
    }

    /// A host or credential that is newer than this state is let in: see
    /// [`Ledger::has_enrolled`](super::Ledger::has_enrolled).
    pub(super) fn admit(&self, id: HostId, credential: u32) -> Result<()> {
        let revoked = self.get(id).is_some_and(|host| host.has_revoked(credential));
        ensure!(
            id.0 > self.floor || self.get(id).is_some(),
            Denied,
            "this host's enrolment was lost with the old ledger; ask the admin to run `cairn host add` again"
        );
        ensure!(
            !revoked,
            Revoked,
            "this credential was revoked; ask the admin to run `cairn host add` again"
        );
        Ok(())
    }

    pub(super) fn check_name(name: &str) -> Result<()> {
        ensure!(name != Self::ADMIN, Invalid, "the host name {name:?} is reserved; choose another");
        check_name(name)
    }

    pub(super) fn add(&mut self, names: Vec<String>) -> Result<Vec<(HostId, u32)>> {
        names.iter().try_for_each(|name| Self::check_name(name))?;
        Ok(names.into_iter().map(|name| self.enrol(name)).collect())
    }

    pub(super) fn skip_to(&mut self, floor: u32) {
        self.floor = floor;
    }

    pub(super) fn floor(&self) -> u32 {
        self.floor
    }

    /// The next host of this name gets another id.
    pub(super) fn free_name(&mut self, name: &str) {
        self.by_name.remove(name);
    }

    /// Adds a removed host that had the name of `holder` before it, unless the id is taken.
    pub(super) fn add_former(&mut self, holder: &Host, id: HostId) -> Option<HostId> {
        let Entry::Vacant(place) = self.hosts.entry(id) else { return None };
        let former = Host::new(id, holder.name.clone());
        place.insert(Host { credential: holder.credential, revoked: true, is_removed: true, ..former });
        Some(id)
    }

    /// Below level 5, where a name is a host: adds the hosts that only `other` has, and its revocations. Returns the id here of
    /// each of its hosts.
    pub(super) fn include(&mut self, other: &Self) -> BTreeMap<HostId, HostId> {
        let mut ids = BTreeMap::from([(HostId(0), HostId(0))]);
        for theirs in other.iter() {
            let (id, name) = (theirs.id, &theirs.name);
            let has_name = other.by_name.get(name) == Some(&id);
            let id_here = match self.hosts.get_mut(&id) {
                Some(own) if own.name == *name => {
                    // A revocation raises the number, and the next enrolment keeps it.
                    if (theirs.credential, !theirs.revoked) > (own.credential, !own.revoked) {
                        (own.credential, own.revoked) = (theirs.credential, theirs.revoked);
                        own.is_removed &= own.revoked;
                    }
                    own.quota = own.quota.or(theirs.quota.filter(|_| !own.is_removed));
                    if !has_name && self.by_name.get(name) == Some(&id) {
                        own.is_removed = true;
                        self.by_name.remove(name);
                    }
                    id
                }
                _ if has_name && let Some(&namesake) = self.by_name.get(name) => {
                    let own = self.get_mut(namesake).expect("every name has its host");
                    own.quota = own.quota.or(theirs.quota.filter(|_| !own.is_removed));
                    if theirs.revoked {
                        self.revoke(name).expect("it has that name");
                    }
                    namesake
                }
                // Two ledgers of an earlier release could give one id to different hosts.
                Some(_) => self.enrol(name.clone()).0,
                None => {
                    self.hosts.insert(id, theirs.clone());
                    self.by_name.extend(has_name.then(|| (name.clone(), id)));
                    id
                }
            };
            ids.insert(id, id_here);
        }
        ids
    }

    /// Below level 5, the host of a snapshot from before a recovery, enrolled if it was forgotten. `None` for a bad name.
    pub(super) fn recall(&mut self, record: &SnapshotRecord) -> Option<HostId> {
        let name = record.host.as_str();
        if name == Self::ADMIN {
            return Some(HostId(0));
        }
        check_name(name).ok()?;
        let id = self.by_name.get(name).copied().unwrap_or_else(|| self.enrol(name.into()).0);
        self.note_success(id, record);
        Some(id)
    }

    pub(super) fn note_success(&mut self, id: HostId, record: &SnapshotRecord) {
        if let Some(host) = self.get_mut(id).filter(|_| !record.is_import()) {
            host.last_success = host.last_success.max(Some(record.time));
        }
    }

    pub(super) fn enrol(&mut self, name: String) -> (HostId, u32) {
        let id = self.by_name.get(&name).copied().unwrap_or_else(|| {
            let id = self.next_id();
            self.insert(Host::new(id, name));
            self.list_under_its_name(id);
            id
        });
        let host = self.get_mut(id).expect("every name has its host");
        (host.revoked, host.is_removed) = (false, false);
        (id, host.credential)
    }

    pub(super) fn revoke(&mut self, name: &str) -> Result<()> {
        let floor = self.floor;
        let host = self.named_mut(name)?;
        host.credential = host.credential.max(floor) + u32::from(!host.revoked);
        host.revoked = true;
        Ok(())
    }
}

fn unknown(name: &str) -> cairn_core::Error {
    error!(NoSuchHost, "no host is called {name:?}; see `cairn host list`")
}
