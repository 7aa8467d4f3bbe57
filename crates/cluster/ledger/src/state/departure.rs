//! Removing a host that has left, and giving its name to another.

use cairn_core::{HostId, Level, Principal, Result, Timestamp, ensure};
use cairn_format::snapshot::SnapshotRecord;

use super::{Hosts, Ledger, Rules, Scope};

impl Ledger {
    /// Its snapshots go through the trash like any others, so the lock covers them.
    pub(super) fn remove_host(&mut self, time: Timestamp, name: &str) -> Result<()> {
        let id = self.hosts.id_of(name)?;
        let snapshots: Vec<_> = self.snapshots.of_host(id).map(|snapshot| snapshot.id).collect();
        self.check_not_held(&snapshots)?;
        let is_held = self.holds().0.values().any(|hold| hold.hosts.contains(&id));
        ensure!(!is_held, Invalid, "host {name} is under a hold; see `cairn hold list`");
        self.hosts.named_mut(name)?;
        if self.level() >= Level::FOURTH {
            let own = self.writers().filter(|writer| writer.owner.host() == id).map(|writer| writer.id);
            Vec::from_iter(own)
                .into_iter()
                .try_for_each(|writer| self.close(Principal::Admin, time, writer))?;
        }
        self.hosts.remove(name)?;
        self.operators.revoke_restorers_of(id);
        self.drop_rules_of(id);
        self.forget(time, &snapshots)
    }

    /// The host is then merely revoked. Its own rules have gone, and the fleet's might expire what was just rescued, so it
    /// keeps every snapshot.
    pub(super) fn take_back_removal(&mut self, id: HostId) {
        if let Some(host) = self.hosts.get_mut(id).filter(|host| host.is_removed) {
            host.is_removed = false;
            self.set_rules(Scope::Host(id), Some(Rules::default())).expect("the host is known");
        }
    }

    /// A newcomer gets a new id, and so none of a removed host's charges, settings or operators.
    pub(super) fn free_names(&mut self, names: &[String]) {
        if self.level() < Level::FOURTH || names.iter().any(|name| Hosts::check_name(name).is_err()) {
            return;
        }
        for name in names {
            if let Some(id) = self.hosts.named(name).filter(|host| host.is_removed).map(|host| host.id) {
                self.hosts.free_name(name);
                self.operators.revoke_restorers_of(id);
                self.drop_rules_of(id);
                self.fourth.former_hosts.entry(name.clone()).or_default().insert(id, self.last_writer);
                // A hold was put on the name.
                let newcomer = self.hosts.enrol(name.clone()).0;
                let holds =
                    self.keeping.holds.0.clone().into_iter().filter(|(_, hold)| hold.hosts.contains(&id));
                for (name, mut hold) in holds {
                    hold.hosts.insert(newcomer);
                    self.keeping.holds.0.insert(name, hold);
                }
            }
        }
    }

    /// The host of a snapshot from before a recovery or a fill. Its name may have gone to another host since.
    pub(super) fn recall_host(&mut self, record: &SnapshotRecord) -> Option<HostId> {
        let mut former = self.fourth.former_hosts.get(&record.host).into_iter().flatten();
        former
            .find(|&(_, &last)| record.writer <= last)
            .map(|(&id, _)| id)
            .or_else(|| self.hosts.recall(record))
    }

    /// A host's key follows from its name, so a newcomer could read whatever a removed host has left.
    pub(super) fn check_names_are_free(&self, names: &[String]) -> Result<()> {
        for host in names.iter().filter_map(|name| self.hosts.named(name)).filter(|host| host.is_removed) {
            ensure!(
                self.snapshots.kept().all(|kept| kept.host != host.id),
                Invalid,
                "host {} was removed, and its snapshots are still stored; choose another name, or wait until \
                 `cairn gc` has freed them. If it is the same host, run `cairn undelete --host` first",
                host.name
            );
        }
        Ok(())
    }
}
