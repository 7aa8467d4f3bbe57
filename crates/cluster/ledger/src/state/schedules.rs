//! From level 7, each mirror has a schedule of its own. The first keeps the fields that earlier releases read, and the
//! others stand beside it. When the first ends, the next takes its place.

use cairn_core::{Level, Numbered, Result, Timestamp, ensure};

use super::{Ledger, MirrorSchedule, Mirroring, Pushed};

/// Every node keeps them, and the leader may push to all at once.
const MAX_SCHEDULES: usize = 8;

/// A schedule, and how its pushes have gone.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct ScheduledMirror {
    pub schedule: MirrorSchedule,
    pub last_push: Option<Pushed>,
    /// When and why a push has failed since.
    pub failure: Option<(Timestamp, String)>,
}

impl Mirroring {
    /// In the order in which they were first set.
    pub fn schedules(&self) -> impl Iterator<Item = &MirrorSchedule> {
        self.schedule.iter().chain(self.others.iter().map(|other| &other.schedule))
    }

    pub fn schedule_of(&self, url: &str) -> Option<&MirrorSchedule> {
        self.schedules().find(|schedule| schedule.url == url)
    }

    /// It is known only for the mirrors that `cairn status` shows.
    pub fn last_push_to(&self, url: &str) -> Option<&Pushed> {
        match self.others.iter().find(|other| other.schedule.url == url) {
            Some(other) => other.last_push.as_ref(),
            None => self.last_push.as_ref().filter(|_| self.url.as_deref() == Some(url)),
        }
    }

    pub(super) fn other_mut(&mut self, url: &str) -> Option<&mut ScheduledMirror> {
        self.others.iter_mut().find(|other| other.schedule.url == url)
    }
}

impl Ledger {
    /// Below level 7 a schedule takes the place of the one before. `None` ends all.
    pub(super) fn schedule_mirrors(&mut self, schedule: Option<MirrorSchedule>) -> Result<()> {
        let Some(schedule) = schedule.clone().filter(|_| self.level() >= Level::EIGHTH) else {
            return self.place_schedule(schedule);
        };
        let delay = schedule.delay.max(self.mirror_delay(&schedule.url));
        self.place_schedule(Some(MirrorSchedule { delay: None, ..schedule.clone() }))?;
        self.remember_delay(&MirrorSchedule { delay, ..schedule });
        Ok(())
    }

    fn place_schedule(&mut self, schedule: Option<MirrorSchedule>) -> Result<()> {
        let first = self.mirroring.schedule.as_ref().filter(|_| self.level() >= Level::SEVENTH);
        match schedule {
            Some(schedule) if first.is_some_and(|first| first.url != schedule.url) => {
                if let Some(known) = self.mirroring.other_mut(&schedule.url) {
                    known.schedule = schedule;
                    return Ok(());
                }
                ensure!(
                    self.mirroring.schedules().count() < MAX_SCHEDULES,
                    Invalid,
                    "{MAX_SCHEDULES} mirrors are scheduled, which is the most; push to this one by hand, or see `cairn policy`"
                );
                self.mirroring.others.push(ScheduledMirror { schedule, last_push: None, failure: None });
            }
            Some(_) => self.schedule_mirror(schedule),
            None => {
                std::mem::take(&mut self.mirroring.others)
                    .iter()
                    .for_each(|it| self.remember_delay(&it.schedule));
                self.schedule_mirror(None);
            }
        }
        Ok(())
    }

    pub(super) fn end_mirror_schedule(&mut self, url: &str) {
        let others = &mut self.mirroring.others;
        if let Some(place) = others.iter().position(|other| other.schedule.url == url) {
            let ended = others.remove(place);
            self.remember_delay(&ended.schedule);
        } else if self.mirroring.schedule_of(url).is_some() {
            self.schedule_mirror(None);
            if !self.mirroring.others.is_empty() {
                let ScheduledMirror { schedule, last_push, failure } = self.mirroring.others.remove(0);
                self.schedule_mirror(Some(schedule));
                (self.mirroring.last_push, self.mirroring.failure) = (last_push, failure);
            }
        }
    }

    /// The mirror may never have been told of it.
    pub(super) fn remember_delay(&mut self, schedule: &MirrorSchedule) {
        match schedule.delay {
            Some(delay) if self.level() >= Level::EIGHTH => {
                self.set_mirror_delay(&schedule.url, delay, false)
            }
            Some(delay) => self.known_mirrors.mirror_mut(&schedule.url).delay = Some(delay),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cairn_core::{LedgerId, Position};

    use super::*;

    fn ledger_with(level: Level, urls: &[&str]) -> Ledger {
        let node = crate::NodeSpec {
            name: "a".into(),
            address: "a:1".into(),
            domain: "a".into(),
            is_witness: false,
        };
        let mut ledger =
            crate::genesis(LedgerId(1), Default::default(), vec![node]).unwrap().founded_at(level);
        urls.iter().for_each(|url| ledger.schedule_mirrors(schedule(url)).unwrap());
        ledger
    }

    fn schedule(url: &str) -> Option<MirrorSchedule> {
        let (every, delay) = (Duration::from_secs(60), Some(Duration::from_secs(url.len() as u64)));
        Some(MirrorSchedule { url: url.into(), every, delay, bytes_per_second: None })
    }

    fn urls(ledger: &Ledger) -> Vec<&str> {
        ledger.mirroring.schedules().map(|schedule| &*schedule.url).collect()
    }

    #[test]
    fn a_second_schedule_stands_beside_the_first_from_the_seventh_level() {
        let set = ["offsite", "archive", "offsite", "archive"];
        assert_eq!(urls(&ledger_with(Level::SEVENTH, &set)), ["offsite", "archive"]);
        assert_eq!(urls(&ledger_with(Level::SIXTH, &set)), ["archive"]);
        let mut full = ledger_with(Level::SEVENTH, &["0", "1", "2", "3", "4", "5", "6", "7"]);
        assert!(
            full.schedule_mirrors(schedule("8")).is_err() && full.schedule_mirrors(schedule("7")).is_ok()
        );
    }

    #[test]
    fn each_mirror_keeps_its_own_pushes_and_delay_when_another_schedule_ends() {
        let mut ledger = ledger_with(Level::SEVENTH, &["a", "bb", "ccc"]);
        let pushed = Pushed { manifest: 4, began: Timestamp(5), position: Position(1), left_out: 0 };
        ledger.note_push(Timestamp(6), "bb".into(), Ok(pushed.clone()));
        ledger.note_push(Timestamp(7), "bb".into(), Err("full".into()));
        assert_eq!((ledger.mirroring.last_push_to("a"), &ledger.mirroring.failure), (None, &None));

        ["unknown", "a"].into_iter().for_each(|url| ledger.end_mirror_schedule(url));
        assert_eq!(urls(&ledger), ["bb", "ccc"]);
        assert_eq!(ledger.mirroring.last_push_to("bb"), Some(&pushed));
        assert_eq!(ledger.mirroring.failure, Some((Timestamp(7), "full".into())));

        ledger.schedule_mirrors(None).unwrap();
        assert!(urls(&ledger).is_empty());
        let delays =
            ["a", "bb", "ccc"].map(|url| ledger.known_mirror(url).delay.map(|delay| delay.as_secs()));
        assert_eq!(delays, [Some(1), Some(2), Some(3)]);
    }

    #[test]
    fn a_mirror_has_one_delay_which_no_schedule_or_push_shortens() {
        let mut ledger = ledger_with(Level::EIGHTH, &["a", "bb"]);
        let pushed = Pushed { manifest: 4, began: Timestamp(5), position: Position(1), left_out: 0 };
        for url in ["a", "bb"] {
            for seconds in [90, 0] {
                ledger.set_mirror_delay(url, Duration::from_secs(seconds), true);
                ledger.note_push(Timestamp(6), url.into(), Ok(pushed.clone()));
                ledger.know_mirror(url.into(), Some(Default::default()));
                assert_eq!(ledger.mirror_delay(url), Some(Duration::from_secs(seconds)));
                ledger.schedule_mirrors(schedule(url)).unwrap();
                assert_eq!(
                    ledger.mirror_delay(url),
                    Some(Duration::from_secs(seconds.max(url.len() as u64)))
                );
            }
        }
    }

    #[test]
    fn a_mirror_is_still_watched_when_its_schedule_has_ended() {
        let mut ledger = ledger_with(Level::EIGHTH, &["a"]);
        let pushed = Pushed { manifest: 4, began: Timestamp(5), position: Position(1), left_out: 0 };
        ledger.note_push(Timestamp(6), "a".into(), Ok(pushed.clone()));
        ledger.end_mirror_schedule("a");
        assert_eq!((urls(&ledger).len(), ledger.mirroring.last_push_to("a")), (0, Some(&pushed)));
        ledger.know_mirror("a".into(), None);
        assert_eq!(ledger.mirroring.url, None);
    }

    #[test]
    fn an_undelete_is_remembered_until_every_scheduled_mirror_has_had_a_later_push() {
        let mut ledger = ledger_with(Level::EIGHTH, &["a", "bb"]);
        ledger.known_mirrors.undeleted.insert(cairn_core::SnapshotId(1), Position(5));
        let remembered = [("a", 9), ("bb", 2), ("bb", 9)].map(|(url, position)| {
            let pushed =
                Pushed { manifest: 1, began: Timestamp(5), position: Position(position), left_out: 0 };
            ledger.note_push(Timestamp(6), url.into(), Ok(pushed));
            ledger.known_mirrors.undeleted.len()
        });
        assert_eq!(remembered, [1, 1, 0]);
    }
}
