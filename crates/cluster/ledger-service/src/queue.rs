//! The backups that wait for their turn, and who goes next (rule 32). No I/O.
//!
//! The ledger itself keeps to the limit. This only decides the order, so a new leader may begin with an empty queue.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{HostId, Position, Result, ensure};
use cairn_ledger::{admission::Turn, stopped};
use tokio::time::Instant;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// The next in line asks this many times within the age of a running backup, so that little of a place's time goes
/// unused, and yet hosts that wait behind long backups cost next to nothing.
const ASKS_PER_AGE: u32 = 10;
/// After an election, how long hosts take to find the new leader.
const SEARCH_TIME: Duration = Duration::from_millis(500);
/// Keeps one faulty host from filling the leader's memory.
const MAX_WAITERS_PER_HOST: usize = 1024;

/// A host, and the nonce of the writer that it means to open.
pub type Ticket = (HostId, u64);

/// How the places are used now.
#[derive(Clone, Copy)]
pub struct Places {
    pub total: usize,
    pub running: usize,
    /// Those of the running backups that have no parent.
    pub firsts: usize,
    pub mean_age: Duration,
}

pub struct Waiter {
    /// Where its parent was committed. A first backup has none, and so is the stalest.
    pub parent: Option<Position>,
    pub since: Instant,
    pub is_stopped: bool,
    is_admitted: bool,
    lapses: Instant,
}

impl Waiter {
    fn rank(&self) -> (Option<Position>, Instant) {
        (self.parent, self.since)
    }
}

pub struct Queue {
    waiters: BTreeMap<Ticket, Waiter>,
    began: Instant,
}

impl Default for Queue {
    fn default() -> Self {
        Self { waiters: BTreeMap::new(), began: Instant::now() }
    }
}

/// No leader holds the queue back for longer than this.
const LONGEST_HOLD: Duration = SEARCH_TIME.saturating_add(LONGEST_PAUSE);

impl Queue {
    /// For a leader whose predecessors have held the queue back for so long, and not got to its end.
    pub fn held_for(time: Duration) -> Self {
        Self {
            began: Instant::now().checked_sub(time.min(LONGEST_HOLD)).unwrap_or_else(Instant::now),
            ..Self::default()
        }
    }

    /// A waiter that is `slack` late with its next request has gone.
    pub fn ask(
        &mut self,
        ticket: Ticket,
        parent: Option<Position>,
        waited: Duration,
        places: Places,
        slack: Duration,
    ) -> Result<Turn> {
        let now = Instant::now();
        self.drop_lapsed();
        ensure!(
            self.waiters.contains_key(&ticket) || self.of_host(ticket.0).count() < MAX_WAITERS_PER_HOST,
            Invalid,
            "this host already has {MAX_WAITERS_PER_HOST} backups waiting for their turn; let some end"
        );
        let since = now.checked_sub(waited).unwrap_or(now);
        let new = Waiter { parent, since, is_stopped: false, is_admitted: false, lapses: now };
        let mut waiter = self.waiters.remove(&ticket).unwrap_or(new);
        if waiter.is_stopped {
            return Err(stopped());
        }
        let (is_next, ahead) = self.place_of(ticket, &waiter, places);
        let pause = (places.mean_age / ASKS_PER_AGE).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        // Until those who waited at the last leader have all asked again, a staler host may be among them.
        let is_order_known = now >= self.began + SEARCH_TIME + pause;
        // That host still finds a place if half of them are free.
        let taken = places.running + self.waiters.values().filter(|other| other.is_admitted).count();
        waiter.is_admitted |= is_next && (is_order_known || taken < places.total / 2);
        let turns_ahead = (ahead / places.total.max(1)) as u32;
        let ask_again_in = pause.saturating_mul(1 + turns_ahead).min(LONGEST_PAUSE);
        let turn =
            if waiter.is_admitted { Turn::Go } else { Turn::Wait { ahead: ahead as u64, ask_again_in } };
        waiter.lapses = now + slack + if waiter.is_admitted { Duration::ZERO } else { ask_again_in };
        self.waiters.insert(ticket, waiter);
        Ok(turn)
    }

    /// Whether a free place is this waiter's, and how many others wait ahead of it.
    fn place_of(&self, ticket: Ticket, me: &Waiter, mut places: Places) -> (bool, usize) {
        let (mut firsts_ahead, mut later_ahead) = (0, 0);
        let (mut firsts, mut later) = if me.parent.is_none() { (1, 0) } else { (0, 1) };
        for (&other_ticket, other) in self.waiters.iter().filter(|(_, other)| !other.is_stopped) {
            let is_ahead = usize::from((other.rank(), other_ticket) < (me.rank(), ticket));
            if other.is_admitted {
                places.running += 1;
                places.firsts += usize::from(other.parent.is_none());
            } else if other.parent.is_none() {
                (firsts, firsts_ahead) = (firsts + 1, firsts_ahead + is_ahead);
            } else {
                (later, later_ahead) = (later + 1, later_ahead + is_ahead);
            }
        }
        // First backups may take days. They get half of the places, or the only one, and then whatever nobody wants.
        let free = places.total.saturating_sub(places.running);
        let kept_for_firsts = (places.total / 2).max(1).saturating_sub(places.firsts).min(firsts);
        let for_later = free.saturating_sub(kept_for_firsts).min(later);
        let is_next = match me.parent {
            None => firsts_ahead < free - for_later,
            Some(_) => later_ahead < for_later,
        };
        (is_next, firsts_ahead + later_ahead)
    }

    /// Its backup has opened, or been refused.
    pub fn leave(&mut self, ticket: Ticket) {
        self.waiters.remove(&ticket);
    }

    /// Each hears of it when it next asks. Returns how many have yet to.
    pub fn stop(&mut self, host: HostId) -> usize {
        self.drop_lapsed();
        self.of_host(host).map(|waiter| waiter.is_stopped = true).count()
    }

    /// The stalest first.
    pub fn in_order(&mut self) -> Vec<(HostId, &Waiter)> {
        self.drop_lapsed();
        let mut waiters: Vec<_> = self.waiters.iter().map(|(&(host, _), waiter)| (host, waiter)).collect();
        waiters.sort_by_key(|(_, waiter)| waiter.rank());
        waiters
    }

    fn of_host(&mut self, host: HostId) -> impl Iterator<Item = &mut Waiter> {
        self.waiters.range_mut((host, 0)..=(host, u64::MAX)).map(|(_, waiter)| waiter)
    }

    fn drop_lapsed(&mut self) {
        let now = Instant::now();
        self.waiters.retain(|_, waiter| waiter.lapses >= now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these waiters, each given by its parent's position, get in while so many first backups and others run.
    fn admitted(total: usize, (firsts, later): (usize, usize), parents: &[Option<u64>]) -> Vec<usize> {
        let places = Places { total, running: firsts + later, firsts, mean_age: Duration::ZERO };
        let mut queue = Queue { began: Instant::now() - LONGEST_PAUSE, ..Queue::default() };
        let mut ask = |at: usize, places| {
            let parent = parents[at].map(Position);
            queue.ask((HostId(at as u32), 0), parent, Duration::ZERO, places, LONGEST_PAUSE).unwrap()
        };
        (0..parents.len()).for_each(|at| _ = ask(at, Places { running: total, ..places }));
        let mut admitted: Vec<_> =
            (0..parents.len()).rev().filter(|&at| ask(at, places) == Turn::Go).collect();
        admitted.reverse();
        admitted
    }

    #[test]
    fn the_stalest_go_first_and_first_backups_get_half_while_others_wait() {
        let (first, all) = (None, [None, None, None, Some(30), Some(10), Some(20)]);
        assert_eq!(admitted(2, (0, 0), &all[3..]), [1, 2]);
        assert_eq!(admitted(4, (0, 0), &all), [0, 1, 4, 5]);
        assert_eq!(admitted(4, (2, 1), &all), [4]);
        assert_eq!(admitted(4, (0, 3), &all), [0]);
        assert_eq!(admitted(4, (0, 0), &[first, first, first, first, Some(1)]), [0, 1, 2, 4]);
        assert_eq!(admitted(1, (0, 0), &[Some(1), first]), [1]);
        assert_eq!(admitted(2, (1, 4), &all), [0; 0]);
    }
}
