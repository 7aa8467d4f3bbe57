//! Removing a host that has left, and giving its name to another.

use std::collections::BTreeMap;

use cairn_core::{HostId, Level, Principal, Result, Timestamp, WriterId, ensure};
use cairn_format::snapshot::SnapshotRecord;

use super::{Actor, Command, Event, Hosts, Ledger, Lineage, Remnant, Rules, Scope};

impl Remnant {
    /// Whose snapshot a mirror's row is. The row names its host, unless the name was reused below level 4, where a newcomer
    /// took over the id too.
    pub fn owner_of(&self, listed_under: HostId, record: &SnapshotRecord) -> HostId {
        self.hosts.owner_of(listed_under, record)
    }

    /// The host whose snapshots `reader` means by `name`. A host means its own.
    pub fn host_meant(&self, reader: Principal, name: &str) -> Option<HostId> {
        if reader.sees_all_hosts() {
            return self.hosts.id_of_label(name).ok();
        }
        // A recovery without a ledger may have given the host another id since the last push.
        let is_later = Lineage::generation_of_host(reader.host()) > Lineage::generation_at(self.position);
        if is_later { self.hosts.id_of(name).ok() } else { Some(reader.host()) }
    }
}

impl Hosts {
    pub(super) fn owner_of(&self, listed_under: HostId, record: &SnapshotRecord) -> HostId {
        let former =
            self.former_host_of(record).filter(|&former| former == Lineage::spare_id_of(listed_under));
        former.unwrap_or(listed_under)
    }

    fn former_host_of(&self, record: &SnapshotRecord) -> Option<HostId> {
        self.former_hosts
            .get(&record.host)?
            .iter()
            .find(|&(_, &last)| record.writer <= last)
            .map(|(&id, _)| id)
    }
}

impl Ledger {
    /// The host that a command means. Below level 5 no command can mean a former one.
    pub(super) fn host_labelled(&self, label: &str) -> Result<HostId> {
        if self.level() >= Level::FIFTH { self.hosts.id_of_label(label) } else { self.hosts.id_of(label) }
    }

    /// Its snapshots go through the trash like any others, so the lock covers them.
    pub(super) fn remove_host(&mut self, time: Timestamp, name: &str) -> Result<()> {
        let id = self.host_labelled(name)?;
        let snapshots: Vec<_> = self.snapshots.of_host(id).map(|snapshot| snapshot.id).collect();
        self.check_not_held(&snapshots)?;
        let is_held = self.holds().0.values().any(|hold| hold.hosts.contains(&id));
        ensure!(!is_held, Invalid, "host {name} is under a hold; see `cairn hold list`");
        if self.hosts.get(id).is_some_and(|host| !self.hosts.has_its_name(host)) {
            // It was removed before it lost its name, and a fill or a recovery has listed its snapshots again.
            return self.forget(time, &snapshots);
        }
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
            if self.level() >= Level::FIFTH {
                self.hosts.give_name(id);
            }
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
                if self.level() < Level::FIFTH {
                    self.hosts.former_hosts.entry(name.clone()).or_default().insert(id, self.last_writer);
                }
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
        let former = self.hosts.former_host_of(record);
        if self.level() < Level::FIFTH {
            return former.or_else(|| self.hosts.recall(record));
        }
        former.filter(|_| record.owner().is_none()).or_else(|| self.hosts.recall_enrolment(record))
    }

    /// Below level 4 a newcomer took over the id of a removed host, and only the audit record shows that. These are the
    /// last such removals, by name.
    pub fn unnoted_departures(&self) -> BTreeMap<&str, &Event> {
        let people =
            self.audit.trails.iter().filter(|(actor, _)| matches!(actor, Actor::Admin | Actor::Operator(_)));
        let mut events = Vec::from_iter(people.flat_map(|(_, trail)| &trail.events));
        events.sort_by_key(|event| event.position);
        let (mut removed, mut replaced) = (BTreeMap::new(), BTreeMap::new());
        for event in events {
            match (&event.command, &event.snapshots) {
                (Command::RemoveHost(name), _) => _ = removed.entry(name.as_str()).or_insert(event),
                (Command::Undelete(_), Some((name, _))) => _ = removed.remove(name.as_str()),
                (Command::AddHosts(names), _) => {
                    replaced.extend(names.iter().filter_map(|name| removed.remove_entry(name.as_str())))
                }
                _ => {}
            }
        }
        replaced.retain(|&name, _| !self.hosts.former_hosts.contains_key(name));
        replaced
    }

    /// Gives the hosts of [`Ledger::unnoted_departures`] ids of their own, in the remnant for a mirror with these snapshots.
    pub fn add_former_hosts<'a>(
        &self,
        remnant: &mut Remnant,
        records: impl Iterator<Item = &'a SnapshotRecord>,
    ) {
        let (departures, mut lasts) = (self.unnoted_departures(), BTreeMap::new());
        for record in records {
            let Some((&name, removal)) = departures.get_key_value(record.host.as_str()) else { continue };
            let was_forgotten_by_it = removal.snapshots.iter().any(|(_, ids)| ids.contains(&record.id()));
            if was_forgotten_by_it || !record.is_import() && record.time < removal.time {
                lasts
                    .entry(name)
                    .and_modify(|last| *last = record.writer.max(*last))
                    .or_insert(record.writer);
            }
        }
        for (name, last) in lasts {
            // A newcomer's clock may be behind, and all that the cluster still keeps is the newcomer's.
            let Some(holder) = self.hosts.named(name) else { continue };
            let own = self.snapshots.kept_of_host(holder.id).map(|kept| WriterId(kept.record.writer.0 - 1));
            if let Some(id) = remnant.hosts.add_former(holder, Lineage::spare_id_of(holder.id)) {
                remnant.hosts.former_hosts.insert(name.into(), [(id, own.fold(last, WriterId::min))].into());
            }
        }
    }

    /// Snapshots that a removed host still lists would otherwise be overlooked, and never be freed.
    pub(super) fn check_removal_is_complete(&self, name: &str) -> Result<()> {
        let removed = self.hosts.named(name).filter(|host| host.is_removed);
        ensure!(
            removed.is_none_or(|host| self.snapshots.of_host(host.id).next().is_none()),
            Invalid,
            "host {name} was removed, but a fill or a recovery has listed its snapshots again, and no `cairn gc` frees \
             those; choose another name, or if it is the same host, run `cairn undelete --host {name}`. Only if they are \
             to be forgotten, run `cairn host remove {name}` again"
        );
        Ok(())
    }

    /// Below level 5 a host's key follows from its name, so a newcomer could read whatever a removed host has left.
    pub(super) fn check_names_are_free(&self, names: &[String]) -> Result<()> {
        for host in names.iter().filter_map(|name| self.hosts.named(name)).filter(|host| host.is_removed) {
            self.check_removal_is_complete(&host.name)?;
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
