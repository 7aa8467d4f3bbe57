//! What a filled cluster takes in from its original's mirror, during the fill and when it takes that mirror over.
//!
//! At a take-over, a rule or a hold that the original has changed since the fill is merged, and whichever keeps more counts.
//! Any other stays as this cluster has it.

use std::collections::BTreeSet;

use cairn_core::{LedgerId, Level, Numbered, Position, Timestamp};

use super::{
    Command, Host, Inventory, Keeping, LOST_LEDGER_HOLD, Ledger, Lineage, Policy, Recovery, Remnant, Rules,
    Scope,
};

/// The original's rules and holds, as they were when this cluster last took them in.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct TakenIn {
    ledger: LedgerId,
    policy: Policy,
    keeping: Keeping,
}

impl TakenIn {
    pub(super) fn of(remnant: &Remnant) -> Self {
        let mut keeping = remnant.keeping.clone();
        // It may name millions of snapshots, and every node notes this on its disks. A recovery that adds to it dates it anew.
        keeping.holds.0.get_mut(LOST_LEDGER_HOLD).into_iter().for_each(|hold| hold.snapshots.clear());
        Self { ledger: remnant.map.ledger, policy: remnant.map.settings.policy, keeping }
    }
}

impl Ledger {
    /// Whether a position may be a predecessor's.
    pub fn is_of_earlier_generation(&self, position: Position) -> bool {
        Lineage::generation_at(position) < Lineage::generation_at(self.position)
    }

    /// Whether it can tell what that ledger has changed since the fill. A cluster that was filled below level 6 can't.
    pub fn can_take_in(&self, remnant: &Remnant) -> bool {
        self.mirroring.taken_in.as_ref().is_some_and(|base| base.ledger == remnant.map.ledger)
    }

    /// In words, what [`Remnant::protections_beyond`] doesn't compare.
    pub fn periods_lacked(&self, theirs: &Remnant) -> impl Iterator<Item = String> + use<> {
        let mut keeping = self.keeping.clone();
        keeping.take_longer_floor(&theirs.keeping);
        let floor = (keeping.daily_floor != self.keeping.daily_floor).then_some("a longer daily floor");
        let grace = theirs.map.settings.policy.grace() > self.settings().policy.grace();
        floor.into_iter().chain(grace.then_some("a longer grace period")).map(String::from)
    }

    /// The mirror may have been pushed to since this cluster was made for it.
    pub(super) fn inherit_from_mirror(&mut self, remnant: &Remnant) {
        if self.mirroring.awaits_fill || self.recovery == Some(Recovery::AwaitingCheck) {
            self.inherit_news(remnant);
        }
    }

    pub(super) fn take_over_mirror(&mut self, remnant: Option<&Remnant>) {
        let Some(remnant) = remnant else {
            self.mirroring.is_rehearsal = false;
            return;
        };
        let base = self.mirroring.taken_in.clone().filter(|base| base.ledger == remnant.map.ledger);
        let (keeping, policy) = (self.keeping.clone(), self.settings().policy);
        self.inherit_news(remnant);
        if let Some(base) = base {
            self.put_back_holds(&keeping, &base, remnant);
            self.put_back_rules((&keeping, policy), &base, remnant);
        }
    }

    /// Undoes the merge of each hold that the original has left as it was.
    fn put_back_holds(&mut self, own: &Keeping, base: &TakenIn, theirs: &Remnant) {
        for (name, hold) in &TakenIn::of(theirs).keeping.holds.0 {
            if base.keeping.holds.0.get(name) == Some(hold) {
                self.keeping.holds.0.remove(name);
                self.keeping.holds.0.extend(own.holds.0.get(name).map(|own| (name.clone(), own.clone())));
            }
        }
    }

    /// The same for the daily floor, the grace period, and the rules that count in each scope.
    fn put_back_rules(&mut self, (own, own_policy): (&Keeping, Policy), base: &TakenIn, theirs: &Remnant) {
        let (their_policy, mut policy) = (theirs.map.settings.policy, self.settings().policy);
        if theirs.keeping.daily_floor == base.keeping.daily_floor {
            self.keeping.daily_floor = own.daily_floor;
        }
        if their_policy.grace == base.policy.grace {
            policy.grace = own_policy.grace;
        }
        // The merge may have given one of their hosts another number, under which its rules would pass for unchanged.
        let is_renumbered = |host| self.hosts.name_of(host) != theirs.hosts.name_of(host);
        let can_compare = !theirs.keeping.rules.keys().filter_map(|scope| scope.host()).any(is_renumbered);
        let is_unchanged = |&scope: &Scope| {
            let name = self.stored_under(scope);
            (can_compare || scope == Scope::Fleet)
                && theirs.keeping.rules_in(scope, name, &their_policy)
                    == base.keeping.rules_in(scope, name, &base.policy)
        };
        let scopes = self.keeping.rules.keys().copied().chain([Scope::Fleet]);
        for scope in Vec::from_iter(scopes.filter(is_unchanged)) {
            self.keeping.rules.remove(&scope);
            self.keeping.rules.extend(own.rules.get(&scope).map(|own| (scope, own.clone())));
            if scope == Scope::Fleet {
                policy = Rules::default().with_counts_of(&own_policy).put_counts_in(policy);
            }
        }
        self.map.change_settings(|settings| settings.policy = policy);
    }

    fn inherit_news(&mut self, remnant: &Remnant) {
        let is_news = self.inherited.get(&remnant.map.ledger).is_none_or(|&known| known < remnant.position);
        if self.lineage.predecessors.contains(&remnant.map.ledger) && is_news {
            let hosts_before = self.hosts.without_jobs();
            self.inherit(remnant, &Inventory::default(), Timestamp::default());
            if self.level() >= Level::SIXTH {
                remnant
                    .hosts
                    .iter()
                    .filter(|host| host.is_removed)
                    .for_each(|host| self.inherit_removal(host));
                self.inherit_later_settings(remnant, &hosts_before);
                self.mirroring.taken_in = Some(TakenIn::of(remnant));
            }
        }
    }

    /// No quota or time zone keeps more than another. So the mirror's count, but for those that were set in this cluster.
    fn inherit_later_settings(&mut self, remnant: &Remnant, before: &super::Hosts) {
        let deeds = || self.audit.trails.values().flat_map(|trail| &trail.events).map(|event| &event.command);
        let (mut quotas, mut imports, mut scopes) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for deed in deeds() {
            match deed {
                Command::SetQuota { host, .. } => _ = quotas.insert(host),
                Command::AllowImports { host, .. } => _ = imports.insert(host),
                Command::SetRules { scope, .. } => _ = scopes.insert(scope),
                _ => {}
            }
        }
        for theirs in remnant.hosts.iter() {
            let is_same = |own: &&mut Host| own.name == theirs.name && !own.is_removed;
            let Some(own) = self.hosts.get_mut(theirs.id).filter(is_same) else { continue };
            let later = |is_set_here| before.get(theirs.id).filter(|_| is_set_here).unwrap_or(theirs);
            own.quota = later(quotas.contains(&own.name)).quota;
            own.may_import = later(imports.contains(&own.name)).may_import;
        }
        for (scope, theirs) in remnant.keeping.rules.iter().filter(|(scope, _)| !scopes.contains(scope)) {
            if let Some(own) = self.keeping.rules.get_mut(scope) {
                own.time_zone.clone_from(&theirs.time_zone);
            }
        }
    }

    /// A merge takes it for a mere revocation, and the name's next holder would then get the host's keys.
    fn inherit_removal(&mut self, theirs: &Host) {
        if let Some(own) =
            self.hosts.get_mut(theirs.id).filter(|own| own.revoked && own.credential == theirs.credential)
        {
            (own.is_removed, own.quota) = (true, None);
        }
    }
}
