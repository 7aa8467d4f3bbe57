//! Decides whether the walk must look again. Nothing here does I/O.
//!
//! A walk misses a file that moves from a folder it hasn't listed yet to one that it has. So a look proves that
//! nothing is missing only if no folder changed between the look's start and that folder's turn. Failing that,
//! the next look adds what it finds to what the last one saved, and a file stays missing only if it dodges them
//! all. If [`super::departures`] can't rule that out, the doubt is named. See `journal/moving-names.md`.
//!
//! Where the journal follows every volume, [`super::rounds`] come first, and that search is only the way out.
//!
//! A file that was removed before it was read may live on in a copy or a new version, under a name that was saved too
//! early. So a search has a [`Look::Recheck`], and ends with that unless a name may have dodged it. See `journal/recheck.md`.
//!
//! A version that the recheck takes may be half written, while the one that it gives up is kept under another name. Once the next
//! search has ended, that one is saved or has been removed, so its successor is whole. A [`Look::Finish`] then reads it.

/// With ten changes a second a backup takes two or three. With a thousand it may never end.
const MOST_ROUNDS: u32 = 20;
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
    /// Brings the last look's tree up to date with what has changed since.
    Round,
    /// Visits every folder, and lists those that have changed.
    Sweep,
    /// Visits only the folders that have changed before.
    Quick,
    /// A sweep that also compares each saved file with what its name leads to now, and reads those that differ.
    Recheck,
    /// Reads again the files for which a recheck has given up a saved version, if they have been written to since.
    /// It also gives all names of a file one version. See [`super::links`].
    Finish,
}

impl Look {
    /// Whether it gives up saved files for their later versions.
    pub fn reads_again(self) -> bool {
        matches!(self, Self::Recheck | Self::Finish)
    }
}

/// What happened during one look.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    /// A folder changed between the start of the look and its own turn.
    pub was_disturbed: bool,
    /// The same, but not on a server, where any folder that is listed counts as disturbed.
    pub was_disturbed_locally: bool,
    /// A folder was found to have changed for the first time.
    pub found_new_change: bool,
    /// Something saved had to make way, and may live on elsewhere. Earlier looks count for nothing then.
    pub had_setback: bool,
    /// A server's folder has another stamp than in the look before.
    pub found_change_on_server: bool,
    /// A file has been listed more than once, and never caught.
    pub has_fugitive: bool,
    /// No sweep so far is known to have missed nothing.
    pub is_in_doubt: bool,
    /// The recheck has given up a named file, which may have moved to another. Only a recheck looks at those again.
    pub owes_recheck: bool,
    /// A guided sweep is known to have missed nothing. Each further one would ask the volumes again.
    pub is_enough: bool,
    /// Some file awaits a [`Look::Finish`].
    pub is_unfinished: bool,
    /// Another round could be made, and is worth its cost.
    pub allows_round: bool,
    /// A round has put off a file that is still unread.
    pub has_put_off: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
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
    rounds: u32,
    /// A round has been undisturbed.
    has_settled: bool,
    sweeps: u32,
    /// Those prove nothing about what the recheck has missed.
    sweeps_before_recheck: u32,
    setbacks: u32,
    quick_looks_left: u32,
    /// Whether to stop once the quick looks are over.
    is_ending: bool,
    has_chased: bool,
    /// There has been a recheck. No other look has had a setback since, and no server's folder has changed since. On a server, a file that has
    /// taken another's name can't be told from one that was written to.
    has_rechecked: bool,
    /// What the search had come to when the recheck began.
    result: Option<Next>,
}

impl Schedule {
    pub fn after(&mut self, look: Look, outcome: Outcome) -> Next {
        let is_disturbed = outcome.was_disturbed || outcome.had_setback;
        match look {
            Look::First | Look::Round
                if is_disturbed && outcome.allows_round && self.rounds < MOST_ROUNDS =>
            {
                self.rounds += 1;
                Next::Look(Look::Round)
            }
            Look::Round if is_disturbed => Next::Look(Look::Sweep),
            Look::Round => {
                self.has_settled = true;
                if outcome.is_unfinished { Next::Look(Look::Finish) } else { Next::Proved }
            }
            Look::Finish if std::mem::take(&mut self.has_settled) => {
                if outcome.had_setback || outcome.has_put_off {
                    Next::Look(Look::Sweep)
                } else {
                    Next::Proved
                }
            }
            _ => self.search_after(look, outcome),
        }
    }

    fn search_after(&mut self, look: Look, outcome: Outcome) -> Next {
        self.has_rechecked = (look == Look::Recheck || self.has_rechecked && !outcome.had_setback)
            && !outcome.found_change_on_server
            && !outcome.owes_recheck;
        if outcome.had_setback {
            *self = Self { setbacks: self.setbacks, has_rechecked: self.has_rechecked, ..Self::default() };
            return self.search_again();
        }
        match look {
            Look::First if !outcome.was_disturbed => return Next::Proved,
            Look::Sweep if !outcome.was_disturbed => return self.end_search(Next::Proved, outcome),
            // What the search left to the recheck may have moved to a folder that has had its turn.
            Look::Recheck if outcome.was_disturbed_locally || outcome.found_change_on_server => {
                self.sweeps_before_recheck = self.sweeps;
                return self.search_again();
            }
            Look::Recheck if outcome.is_unfinished => return Next::Look(Look::Finish),
            Look::Recheck | Look::Finish => return self.result.expect("these follow a search"),
            Look::First | Look::Round => return Next::Look(Look::Sweep),
            Look::Sweep => {
                self.sweeps += 1;
                self.is_ending = self.sweeps >= MOST_SWEEPS || self.sweeps > 1 && !outcome.found_new_change;
                self.quick_looks_left = if self.sweeps == 1 { FIRST_QUICK_LOOKS } else { LATER_QUICK_LOOKS };
            }
            Look::Quick if outcome.was_disturbed => self.quick_looks_left -= 1,
            Look::Quick => self.quick_looks_left = 0,
        }
        if outcome.is_enough {
            (self.quick_looks_left, self.is_ending) = (0, true);
        }
        if self.quick_looks_left == 0 && self.is_ending && outcome.has_fugitive && !self.has_chased {
            (self.quick_looks_left, self.has_chased) = (CHASING_LOOKS, true);
        }
        match self.quick_looks_left {
            0 if self.is_ending && !outcome.is_in_doubt => self.end_search(Next::Searched, outcome),
            0 if self.sweeps - self.sweeps_before_recheck >= MOST_SWEEPS_IN_DOUBT => Next::Doubted,
            0 => Next::Look(Look::Sweep),
            _ => Next::Look(Look::Quick),
        }
    }

    fn search_again(&mut self) -> Next {
        self.setbacks += 1;
        if self.setbacks > MOST_SETBACKS { Next::GiveUp } else { Next::Look(Look::Sweep) }
    }

    fn end_search(&mut self, result: Next, outcome: Outcome) -> Next {
        self.result = Some(result);
        let result = if outcome.is_unfinished { Next::Look(Look::Finish) } else { result };
        if self.has_rechecked { result } else { Next::Look(Look::Recheck) }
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
    assert_eq!(run(busy), (Next::Searched, 24));
    assert_eq!(run(Outcome { allows_round: true, ..busy }), (Next::Searched, 24 + MOST_ROUNDS));
    assert_eq!(run(Outcome { was_disturbed_locally: true, ..busy }), (Next::Searched, 29));
    assert_eq!(run(Outcome { found_change_on_server: true, ..busy }), (Next::GiveUp, 72));
    assert_eq!(run(Outcome { found_new_change: true, ..busy }), (Next::Searched, 39));
    assert_eq!(run(Outcome { has_fugitive: true, ..busy }), (Next::Searched, 56));
    assert_eq!(run(Outcome { is_in_doubt: true, ..busy }), (Next::Doubted, 53));
    assert_eq!(run(Outcome { had_setback: true, ..busy }), (Next::GiveUp, 9));
}

#[test]
fn a_recheck_is_repeated_only_while_a_servers_folders_change_and_then_the_doubt_is_named() {
    let run = |found_change_on_server| {
        let (mut schedule, mut next, mut rechecks) = (Schedule::default(), Next::Look(Look::First), 0);
        while let Next::Look(look) = next {
            let (was_disturbed, had_setback) = (look == Look::First, look == Look::Recheck);
            let outcome =
                Outcome { was_disturbed, had_setback, found_change_on_server, ..Outcome::default() };
            (next, rechecks) = (schedule.after(look, outcome), rechecks + u32::from(had_setback));
        }
        (next, rechecks)
    };
    assert_eq!([false, true].map(run), [(Next::Proved, 1), (Next::GiveUp, 9)]);
}
