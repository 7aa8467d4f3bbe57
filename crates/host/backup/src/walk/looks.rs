//! Decides whether the walk must look again. Nothing here does I/O.
//!
//! A walk misses a file that moves from a folder it hasn't listed yet to one that it has. So a look proves that
//! nothing is missing only if no folder changed between the look's start and that folder's turn. Failing that,
//! the next look adds what it finds to what the last one saved, and a file stays missing only if it dodges them
//! all. If [`super::departures`] can't rule that out, the doubt is named. See `journal/moving-names.md`.

/// A file that moves all the time dodges about one look in three.
const FIRST_QUICK_LOOKS: u32 = 16;
const LATER_QUICK_LOOKS: u32 = 4;
/// On a busy server each sweep finds more folders that have changed, so sweeps need a limit.
const MOST_SWEEPS: u32 = 5;
/// While none of them is sound.
const MOST_SWEEPS_IN_DOUBT: u32 = 8;
/// To catch a file that keeps turning up in listings, and is gone when its turn comes.
const CHASING_LOOKS: u32 = 32;
/// After this many, folders are taken to move for ever. Each time, those that moved are read again.
const MOST_SETBACKS: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Look {
    /// Lists every folder, and compares it with the parent snapshot.
    First,
    /// Visits every folder, and lists those that have changed.
    Sweep,
    /// Visits only the folders that have changed before.
    Quick,
}

/// What happened during one look.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    /// A folder changed between the start of the look and its own turn.
    pub was_disturbed: bool,
    /// A folder was found to have changed for the first time.
    pub found_new_change: bool,
    /// Something saved had to make way, and may live on elsewhere. Earlier looks count for nothing then.
    pub had_setback: bool,
    /// A file has been listed more than once, and never caught.
    pub has_fugitive: bool,
    /// No sweep so far is known to have missed nothing.
    pub is_in_doubt: bool,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    Look(Look),
    /// Nothing is missing.
    Proved,
    /// Nothing is missing, fugitives apart.
    Searched,
    /// Something may have dodged every look.
    Doubted,
    GiveUp,
}

#[derive(Default)]
pub struct Schedule {
    sweeps: u32,
    setbacks: u32,
    quick_looks_left: u32,
    /// Whether to stop once the quick looks are over.
    is_ending: bool,
    has_chased: bool,
}

impl Schedule {
    pub fn after(&mut self, look: Look, outcome: Outcome) -> Next {
        if outcome.had_setback {
            *self = Self { setbacks: self.setbacks + 1, ..Self::default() };
            return if self.setbacks > MOST_SETBACKS { Next::GiveUp } else { Next::Look(Look::Sweep) };
        }
        match look {
            Look::First | Look::Sweep if !outcome.was_disturbed => return Next::Proved,
            Look::First => return Next::Look(Look::Sweep),
            Look::Sweep => {
                self.sweeps += 1;
                self.is_ending = self.sweeps >= MOST_SWEEPS || self.sweeps > 1 && !outcome.found_new_change;
                self.quick_looks_left = if self.sweeps == 1 { FIRST_QUICK_LOOKS } else { LATER_QUICK_LOOKS };
            }
            Look::Quick if outcome.was_disturbed => self.quick_looks_left -= 1,
            Look::Quick => self.quick_looks_left = 0,
        }
        if self.quick_looks_left == 0 && self.is_ending && outcome.has_fugitive && !self.has_chased {
            (self.quick_looks_left, self.has_chased) = (CHASING_LOOKS, true);
        }
        match self.quick_looks_left {
            0 if self.is_ending && !outcome.is_in_doubt => Next::Searched,
            0 if self.sweeps == MOST_SWEEPS_IN_DOUBT => Next::Doubted,
            0 => Next::Look(Look::Sweep),
            _ => Next::Look(Look::Quick),
        }
    }
}

#[test]
fn a_still_tree_takes_one_look_and_no_tree_takes_very_many() {
    let run = |outcome: Outcome| {
        let (mut schedule, mut next, mut looks) = (Schedule::default(), Next::Look(Look::First), 0);
        while let Next::Look(look) = next {
            (next, looks) = (schedule.after(look, outcome), looks + 1);
        }
        (next, looks)
    };
    let busy = Outcome { was_disturbed: true, ..Outcome::default() };
    assert_eq!(run(Outcome::default()), (Next::Proved, 1));
    assert_eq!(run(busy), (Next::Searched, 23));
    assert_eq!(run(Outcome { found_new_change: true, ..busy }), (Next::Searched, 38));
    assert_eq!(run(Outcome { has_fugitive: true, ..busy }), (Next::Searched, 55));
    assert_eq!(run(Outcome { is_in_doubt: true, ..busy }), (Next::Doubted, 53));
    assert_eq!(run(Outcome { had_setback: true, ..busy }), (Next::GiveUp, 9));
}
