//! How long each mirror keeps a snapshot that the cluster has forgotten. From level 8 that is in [`KnownMirror::delay`], and
//! only `SetMirrorDelay` shortens it. Earlier levels kept one in the schedule too.
//!
//! [`KnownMirror::delay`]: super::KnownMirror::delay

use std::{collections::BTreeMap, time::Duration};

use super::{Ledger, Mirroring};

impl Mirroring {
    fn schedules_mut(&mut self) -> impl Iterator<Item = &mut super::MirrorSchedule> {
        self.schedule.iter_mut().chain(self.others.iter_mut().map(|other| &mut other.schedule))
    }
}

impl Ledger {
    /// `None` if only the mirror knows it, until its next push.
    pub fn mirror_delay(&self, name: &str) -> Option<Duration> {
        self.known_mirror(name)
            .delay
            .max(self.mirroring.schedule_of(name).and_then(|schedule| schedule.delay))
    }

    /// Those of the mirrors that have had a push.
    pub fn mirror_delays(&self) -> BTreeMap<String, Option<Duration>> {
        self.known_mirrors().into_iter().map(|name| (name.clone(), self.mirror_delay(&name))).collect()
    }

    /// For a query. Each schedule has its mirror's delay.
    pub(crate) fn mirroring_as_shown(&self) -> Mirroring {
        let mut shown = self.mirroring.without_originals_rules();
        shown.schedules_mut().for_each(|schedule| schedule.delay = self.mirror_delay(&schedule.url));
        shown
    }

    pub(super) fn set_mirror_delay(&mut self, name: &str, delay: Duration, may_shorten: bool) {
        if may_shorten {
            self.mirroring.schedules_mut().filter(|it| it.url == name).for_each(|it| it.delay = None);
        }
        let known = self.known_mirrors.mirror_mut(name);
        known.delay = known.delay.filter(|_| !may_shorten).max(Some(delay));
    }
}
