//! When each inode of one volume was last named. Nothing here does I/O.
//!
//! Time is cut into periods, each with a set of inodes. Older periods are joined, which only makes an answer larger.

use super::Named;
use crate::{Inodes, Why};

/// In microseconds, like all times here. A backup's rounds get exact answers for this long.
const EXACT_FOR: i64 = 600_000_000;
/// A period that has been joined lasts for at most this fraction of its age.
const COARSENESS: i64 = 16;
/// A pinned inode keeps its slot for this long, which is twice the usual time between two writes of XFS's log.
const PIN_KEPT_FOR: i64 = 60_000_000;

struct Period {
    end: i64,
    inodes: Inodes,
    bytes: usize,
}

impl Period {
    fn new(end: i64, mut inodes: Inodes) -> Self {
        inodes.optimize();
        // Each small part of a set has a header and an allocation of its own.
        let parts: usize = inodes.bitmaps().map(|(_, part)| part.statistics().n_containers as usize).sum();
        Self { end, bytes: 256 + 64 * parts + inodes.serialized_size(), inodes }
    }
}

pub struct History {
    /// The end of the latest gap, and its cause.
    gap: (i64, Why),
    /// The oldest first.
    periods: Vec<Period>,
    current: Inodes,
    /// Some of the current ones, each in the slot of its low bits. One change names its inodes a dozen times.
    recent: [Option<u64>; 64],
    /// Likewise some inodes that XFS has pinned, each with a time before that.
    pins: [Option<(u64, i64)>; 256],
    /// XFS has begun a new checkpoint of its log after this time.
    renewed: Option<i64>,
}

impl History {
    pub fn new(now: i64, gap: Why) -> Self {
        let (periods, current, renewed) = Default::default();
        Self { gap: (now, gap), periods, current, recent: [None; _], pins: [None; _], renewed }
    }

    /// XFS has pinned the inode after the time `after`. It does so once in a checkpoint, so a second time shows a new one.
    pub fn note_pin(&mut self, inode: u64, after: i64) {
        let slot = &mut self.pins[inode as usize % self.pins.len()];
        match *slot {
            Some((pinned, then)) if pinned == inode => self.renewed = self.renewed.max(Some(then)),
            Some((_, then)) if after - then < PIN_KEPT_FOR => return,
            _ => {}
        }
        *slot = Some((inode, after));
    }

    /// The latest time since the last gap, after which every change from now on is named. The caller may know of one.
    pub fn renewed(&self, known: Option<i64>) -> Option<i64> {
        self.renewed.max(known).filter(|&time| time >= self.gap.0)
    }

    pub fn note(&mut self, inode: u64) {
        if self.recent[inode as usize % self.recent.len()].replace(inode) != Some(inode) {
            self.current.insert(inode);
        }
    }

    /// All that has been noted happened by `now`, which is later than at any call before.
    pub fn end_period(&mut self, now: i64) {
        if !self.current.is_empty() {
            self.recent.fill(None);
            self.periods.push(Period::new(now, std::mem::take(&mut self.current)));
        }
    }

    /// Joins old periods, and then forgets the oldest until the rest fit.
    pub fn shrink(&mut self, now: i64, most_bytes: usize) {
        let mut kept = Vec::<Period>::new();
        for period in std::mem::take(&mut self.periods) {
            let start = kept.iter().rev().nth(1).map_or(self.gap.0, |before| before.end);
            let is_old = now - period.end > EXACT_FOR.max((period.end - start) * COARSENESS);
            let joined =
                kept.pop_if(|_| is_old).map(|last| Period::new(period.end, last.inodes | &period.inodes));
            kept.push(joined.unwrap_or(period));
        }
        let mut bytes: usize = kept.iter().map(|period| period.bytes).sum();
        kept.retain(|period| {
            let fits = bytes <= most_bytes;
            if !fits {
                (bytes, self.gap) = (bytes - period.bytes, (period.end, Why::FullTable));
            }
            fits
        });
        self.periods = kept;
    }

    pub fn since(&self, time: i64) -> Named {
        let mut inodes = self.current.clone();
        self.periods.iter().filter(|period| period.end > time).for_each(|period| inodes |= &period.inodes);
        Named { inodes, gap: Some(self.gap.clone()).filter(|(end, _)| *end > time) }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn an_answer_has_every_later_inode_or_names_a_gap(steps: [(u16, u16); 200], most_bytes in 2000..40_000usize) {
        let (mut history, mut now, mut noted) = (History::new(0, Why::LateStart), 0, Vec::new());
        for (inode, seconds) in steps {
            history.note(u64::from(inode) << 8);
            noted.push((now, u64::from(inode) << 8));
            now += 1 + i64::from(seconds % 1000) * 1_000_000;
            history.end_period(now);
            history.shrink(now, most_bytes);
            assert!(history.periods.iter().map(|period| period.bytes).sum::<usize>() <= most_bytes);
        }
        for (at, &(mark, _)) in noted.iter().enumerate() {
            let later = Inodes::from_iter(noted[at..].iter().map(|(_, inode)| inode));
            match history.since(mark).whole() {
                Ok(inodes) if now - mark < EXACT_FOR => assert_eq!(inodes, later),
                Ok(inodes) => assert!(later.is_subset(&inodes)),
                Err(why) => assert_eq!(why, Why::FullTable),
            }
        }
    }
}

#[test]
fn a_week_of_steady_changes_takes_few_periods_and_an_hour_comes_back_almost_exactly() {
    let (mut history, step) = (History::new(0, Why::LateStart), 60_000_000);
    for minute in 1..=7 * 24 * 60 {
        history.note(minute as u64);
        history.end_period(minute * step);
        history.shrink(minute * step, usize::MAX);
    }
    assert!(history.periods.len() < 250, "{}", history.periods.len());
    assert!((60..=64).contains(&history.since((7 * 24 - 1) * 60 * step).whole().unwrap().len()));
}

#[test]
fn only_a_second_pin_of_an_inode_shows_a_new_checkpoint_and_none_counts_from_before_a_gap() {
    let mut history = History::new(10, Why::Overrun);
    let mut renewed_after = |pins: &[(u64, i64)]| {
        pins.iter().for_each(|&(inode, after)| history.note_pin(inode, after));
        history.renewed(None)
    };
    assert_eq!(renewed_after(&[(1, 5), (1, 20), (2, 30), (258, 40)]), None);
    assert_eq!(renewed_after(&[(2, 50)]), Some(30));
    assert_eq!(renewed_after(&[(1, 60), (258, 70)]), Some(30));
    assert_eq!([9, 99].map(|known| history.renewed(Some(known))), [Some(30), Some(99)]);
}
