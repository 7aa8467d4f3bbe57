//! The backups that wait for their turn, and who goes next (rule 32). No I/O.
//!
//! The ledger itself keeps to the limit. This only decides the order, so a new leader may begin with an empty queue.
//! The waiters are kept in order, so a request looks at no others but for a binary search.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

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

/// The lowest goes first.
type Rank = (Option<Position>, Instant, Ticket);

impl Waiter {
    fn rank(&self, ticket: Ticket) -> Rank {
        #[cfg(test)]
        tests::RANKINGS.set(tests::RANKINGS.get() + 1);
        (self.parent, self.since, ticket)
    }

    fn is_in_line(&self) -> bool {
        !self.is_stopped && !self.is_admitted
    }
}

pub struct Queue {
    waiters: BTreeMap<Ticket, Waiter>,
    /// Those that are neither admitted nor stopped, in order. First backups are at its front.
    line: VecDeque<Rank>,
    by_lapse: BTreeSet<(Instant, Ticket)>,
    /// How many have a place kept for them, and how many of those are first backups.
    admitted: usize,
    admitted_firsts: usize,
    began: Instant,
}

impl Default for Queue {
    fn default() -> Self {
        let (waiters, line, by_lapse) = Default::default();
        Self { waiters, line, by_lapse, admitted: 0, admitted_firsts: 0, began: Instant::now() }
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
        if !self.waiters.contains_key(&ticket) {
            self.join(ticket, parent, now.checked_sub(waited).unwrap_or(now))?;
        }
        if self.waiters[&ticket].is_stopped {
            self.leave(ticket);
            return Err(stopped());
        }
        let (is_next, ahead) = self.place_of(ticket, places);
        let pause = (places.mean_age / ASKS_PER_AGE).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        // Until those who waited at the last leader have all asked again, a staler host may be among them.
        let is_order_known = now >= self.began + SEARCH_TIME + pause;
        // That host still finds a place if half of them are free.
        if is_next && (is_order_known || places.running + self.admitted < places.total / 2) {
            self.admit(ticket);
        }
        let waiter = self.waiters.get_mut(&ticket).expect("it has joined");
        let turns_ahead = (ahead / places.total.max(1)) as u32;
        let ask_again_in = pause.saturating_mul(1 + turns_ahead).min(LONGEST_PAUSE);
        let turn =
            if waiter.is_admitted { Turn::Go } else { Turn::Wait { ahead: ahead as u64, ask_again_in } };
        self.by_lapse.remove(&(waiter.lapses, ticket));
        waiter.lapses = now + slack + if waiter.is_admitted { Duration::ZERO } else { ask_again_in };
        self.by_lapse.insert((waiter.lapses, ticket));
        Ok(turn)
    }

    fn join(&mut self, ticket: Ticket, parent: Option<Position>, since: Instant) -> Result<()> {
        ensure!(
            self.of_host(ticket.0).count() < MAX_WAITERS_PER_HOST,
            Invalid,
            "this host already has {MAX_WAITERS_PER_HOST} backups waiting for their turn; let some end"
        );
        let waiter = Waiter { parent, since, is_stopped: false, is_admitted: false, lapses: since };
        let rank = waiter.rank(ticket);
        self.line.insert(self.line.partition_point(|other| *other < rank), rank);
        self.waiters.insert(ticket, waiter);
        Ok(())
    }

    fn admit(&mut self, ticket: Ticket) {
        if let Some(waiter) = self.give_up_place(ticket) {
            waiter.is_admitted = true;
            let is_first = waiter.parent.is_none();
            self.admitted += 1;
            self.admitted_firsts += usize::from(is_first);
        }
    }

    /// Takes the waiter out of the line, or frees the place that is kept for it.
    fn give_up_place(&mut self, ticket: Ticket) -> Option<&mut Waiter> {
        let waiter = self.waiters.get_mut(&ticket)?;
        if waiter.is_in_line() {
            self.line.remove(self.line.binary_search(&waiter.rank(ticket)).expect("it is in the line"));
        } else if std::mem::take(&mut waiter.is_admitted) {
            self.admitted -= 1;
            self.admitted_firsts -= usize::from(waiter.parent.is_none());
        }
        Some(waiter)
    }

    /// Whether a free place is this waiter's, and how many others wait ahead of it.
    fn place_of(&self, ticket: Ticket, mut places: Places) -> (bool, usize) {
        let me = &self.waiters[&ticket];
        let rank = me.rank(ticket);
        let ahead = self.line.partition_point(|other| *other < rank);
        let firsts = self.line.partition_point(|(parent, ..)| parent.is_none());
        let later = self.line.len() - firsts;
        places.running += self.admitted;
        places.firsts += self.admitted_firsts;
        // First backups may take days. They get half of the places, or the only one, and then whatever nobody wants.
        let free = places.total.saturating_sub(places.running);
        let kept_for_firsts = (places.total / 2).max(1).saturating_sub(places.firsts).min(firsts);
        let for_later = free.saturating_sub(kept_for_firsts).min(later);
        let is_next = match me.parent {
            None => ahead < free - for_later,
            Some(_) => ahead - firsts < for_later,
        };
        (is_next, ahead)
    }

    /// Its backup has opened, or been refused.
    pub fn leave(&mut self, ticket: Ticket) {
        self.give_up_place(ticket);
        if let Some(waiter) = self.waiters.remove(&ticket) {
            self.by_lapse.remove(&(waiter.lapses, ticket));
        }
    }

    /// Each hears of it when it next asks. Returns how many have yet to.
    pub fn stop(&mut self, host: HostId) -> usize {
        self.drop_lapsed();
        let tickets = Vec::from_iter(self.of_host(host));
        for &ticket in &tickets {
            self.give_up_place(ticket).expect("it waits").is_stopped = true;
        }
        tickets.len()
    }

    pub fn count(&mut self) -> usize {
        self.drop_lapsed();
        self.waiters.len()
    }

    /// The stalest first.
    pub fn in_order(&mut self) -> Vec<(HostId, &Waiter)> {
        self.drop_lapsed();
        let mut waiters = Vec::from_iter(&self.waiters);
        waiters.sort_by_key(|&(&ticket, waiter)| waiter.rank(ticket));
        waiters.into_iter().map(|(&(host, _), waiter)| (host, waiter)).collect()
    }

    fn of_host(&self, host: HostId) -> impl Iterator<Item = Ticket> {
        self.waiters.range((host, 0)..=(host, u64::MAX)).map(|(&ticket, _)| ticket)
    }

    fn drop_lapsed(&mut self) {
        let now = Instant::now();
        while let Some(&(_, ticket)) = self.by_lapse.first().filter(|(lapses, _)| *lapses < now) {
            self.leave(ticket);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    thread_local!(pub static RANKINGS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

    #[tokio::test(start_paused = true)]
    async fn a_request_looks_at_no_other_waiter_and_those_who_go_leave_nothing_behind() {
        let full = Places { total: 300, running: 300, firsts: 0, mean_age: Duration::ZERO };
        let (mut queue, count) = (Queue::held_for(LONGEST_HOLD), 17_000);
        let ask = |queue: &mut Queue, host: u32, places| {
            let parent = Some(Position((count - host).into()));
            queue.ask((HostId(host), 0), parent, Duration::ZERO, places, LONGEST_PAUSE)
        };
        (0..count).for_each(|host| _ = ask(&mut queue, host, full));
        assert!(RANKINGS.get() <= 2 * count as usize, "{}", RANKINGS.get());

        let one_free = Places { running: 299, ..full };
        assert_eq!(ask(&mut queue, count - 1, one_free), Ok(Turn::Go));
        assert!(matches!(ask(&mut queue, count - 2, one_free), Ok(Turn::Wait { ahead: 0, .. })));
        assert_eq!(queue.stop(HostId(count - 1)), 1);
        assert_eq!(ask(&mut queue, count - 2, one_free), Ok(Turn::Go));
        assert_eq!(ask(&mut queue, count - 1, one_free), Err(stopped()));
        assert!(matches!(ask(&mut queue, 0, one_free), Ok(Turn::Wait { ahead: 16_997, .. })));

        tokio::time::advance(3 * LONGEST_PAUSE).await;
        assert_eq!((queue.count(), queue.line.len(), queue.by_lapse.len(), queue.admitted), (0, 0, 0, 0));
    }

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
