//! The one state machine that turns what happens at a disk's path into that disk's condition. No I/O.
//!
//! Time is counted in looks, so that a process that was frozen blames no disk.

use std::time::Duration;

use cairn_core::{Error, ErrorKind, error};

/// A look reads only from the cache, unless it is told to write.
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A disk fails once this many looks in a row have failed, or this many writes of shards.
pub const FAILURES_BORNE: u32 = 6;
/// After this many looks without an answer, no request waits for the disk.
pub const LOOKS_TO_STALL: u32 = 40;
/// After this many it is rebuilt. Linux takes 30 to 180 s to reset a disk or its controller.
pub const LOOKS_TO_GIVE_UP: u32 = 480;
/// A failed disk is loaded again after this many good looks. That doubles with each failure up to the second number,
/// since each return costs a load and a pass of repair.
const LOOKS_TO_RETURN: (u32, u32) = (4, 2048);

#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Loading,
    Working,
    /// It doesn't answer. Its shards don't count, but repair waits for it.
    Stalled,
    /// It still doesn't, so its shards are rebuilt. If it answers after all, it goes on where it was.
    Hung,
    Failed(Error),
    /// It has left the node's settings, and is read until its shards have been rebuilt.
    Leaving,
}

impl Condition {
    /// Why it is out of service, if that is a fault.
    pub fn problem(&self) -> Option<String> {
        let silence = |looks: u32| format!("it hasn't answered for {} s", (LOOK_EVERY * looks).as_secs());
        match self {
            Self::Loading | Self::Working | Self::Leaving => None,
            Self::Stalled => Some(silence(LOOKS_TO_STALL)),
            Self::Hung => Some(silence(LOOKS_TO_GIVE_UP)),
            Self::Failed(error) => Some(error.message.clone()),
        }
    }
}

/// What a loaded disk is asked to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Service {
    Full,
    /// Its shards don't count and are rebuilt, but it may yet have the only copy of a block.
    ReadOnly,
    /// It hangs or has gone, so no call waits for it.
    None,
}

pub enum Event {
    /// The disk is about to be loaded, or loaded again.
    Loading,
    /// What is at the path can't be used, and looking again won't change that.
    Broke(Error),
    /// A look at the loaded disk has found nothing wrong.
    Passed,
    Failed(Error),
    /// A call has been under way for another look's time, and no shard was stored meanwhile.
    Silence,
    /// A shard was stored, or a disk that isn't loaded has answered.
    Progress,
    Unlisted,
}

pub struct Health {
    /// What the disk would be if it answered. It is never `Stalled` or `Hung`.
    condition: Condition,
    silent_looks: u32,
    failed_looks: u32,
    good_looks: u32,
    looks_to_return: u32,
}

impl Default for Health {
    fn default() -> Self {
        Self {
            condition: Condition::Loading,
            silent_looks: 0,
            failed_looks: 0,
            good_looks: 0,
            looks_to_return: LOOKS_TO_RETURN.0,
        }
    }
}

impl Health {
    pub fn note(&mut self, event: Event) {
        match event {
            // Running out of descriptors or memory says nothing about the disk.
            Event::Broke(error) | Event::Failed(error) if error.is(ErrorKind::Unavailable) => {}
            Event::Loading => {
                if self.has_recovered() {
                    self.looks_to_return = (self.looks_to_return * 2).min(LOOKS_TO_RETURN.1);
                }
                self.begin(Condition::Loading);
            }
            Event::Broke(error) => self.begin(Condition::Failed(error)),
            Event::Unlisted => self.condition = Condition::Leaving,
            Event::Passed => {
                (self.silent_looks, self.failed_looks) = (0, 0);
                self.good_looks = self.good_looks.saturating_add(1);
                if self.condition == Condition::Loading {
                    self.condition = Condition::Working;
                }
            }
            Event::Failed(error) => {
                (self.good_looks, self.failed_looks) = (0, self.failed_looks.saturating_add(1));
                match self.condition {
                    Condition::Loading | Condition::Working if self.failed_looks < FAILURES_BORNE => {}
                    Condition::Loading | Condition::Working => self.begin(Condition::Failed(error)),
                    _ => self.silent_looks = 0,
                }
            }
            Event::Silence => self.silent_looks = self.silent_looks.saturating_add(1),
            // A disk in service that has stalled returns only with a good look.
            Event::Progress if self.is_silent() && self.condition == Condition::Working => {}
            Event::Progress => self.silent_looks = 0,
        }
    }

    /// Call it with the number of shards in a row that couldn't be written.
    pub fn note_failed_writes(&mut self, count: u32) {
        if count >= FAILURES_BORNE && self.condition == Condition::Working {
            self.note(Event::Broke(error!(Io, "{count} shards in a row couldn't be written")));
        }
    }

    fn begin(&mut self, condition: Condition) {
        *self = Self { condition, looks_to_return: self.looks_to_return, ..Self::default() };
    }

    pub fn condition(&self) -> Condition {
        match &self.condition {
            Condition::Loading | Condition::Working if self.silent_looks >= LOOKS_TO_GIVE_UP => {
                Condition::Hung
            }
            Condition::Loading | Condition::Working if self.is_silent() => Condition::Stalled,
            condition => condition.clone(),
        }
    }

    pub fn service(&self) -> Service {
        match self.condition {
            _ if self.is_silent() => Service::None,
            Condition::Working => Service::Full,
            _ => Service::ReadOnly,
        }
    }

    pub fn is_silent(&self) -> bool {
        self.silent_looks >= LOOKS_TO_STALL
    }

    /// Whether the next look must write. A disk enters service, or returns to it, only once it has taken a write.
    pub fn is_in_doubt(&self) -> bool {
        self.condition != Condition::Leaving
            && (self.condition() != Condition::Working || self.failed_looks > 0)
    }

    /// Whether a disk that failed has worked for long enough to be loaded again.
    pub fn has_recovered(&self) -> bool {
        matches!(self.condition, Condition::Failed(_)) && self.good_looks >= self.looks_to_return
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn repeat(health: &mut Health, times: u32, event: impl Fn() -> Event) -> Condition {
        (0..times).for_each(|_| health.note(event()));
        health.condition()
    }

    #[test]
    fn a_hang_is_waited_out_and_ends_with_one_good_look() {
        let health = &mut Health::default();
        assert_eq!(repeat(health, 1, || Event::Passed), Condition::Working);
        assert_eq!(repeat(health, LOOKS_TO_STALL - 1, || Event::Silence), Condition::Working);
        assert_eq!(repeat(health, LOOKS_TO_GIVE_UP - LOOKS_TO_STALL, || Event::Silence), Condition::Stalled);
        assert_eq!(repeat(health, 1, || Event::Silence), Condition::Hung);
        assert_eq!(
            (repeat(health, 1, || Event::Progress), health.service()),
            (Condition::Hung, Service::None)
        );
        assert_eq!(
            (repeat(health, 1, || Event::Passed), health.service()),
            (Condition::Working, Service::Full)
        );
    }

    #[test]
    fn only_the_disks_own_failures_count_and_each_doubles_the_wait() {
        let (health, cause) = (&mut Health::default(), error!(Io, "it takes no writes"));
        for wait in [4, 8] {
            health.note(Event::Passed);
            assert_eq!(repeat(health, 100, || Event::Failed(error!(Unavailable, ""))), Condition::Working);
            assert_eq!(
                repeat(health, FAILURES_BORNE - 1, || Event::Failed(cause.clone())),
                Condition::Working
            );
            assert_eq!(repeat(health, 1, || Event::Failed(cause.clone())), Condition::Failed(cause.clone()));
            repeat(health, wait - 1, || Event::Passed);
            assert!(!health.has_recovered());
            health.note(Event::Passed);
            assert!(health.has_recovered());
            health.note(Event::Loading);
        }
    }
}
