//! Has the long files of each device read one after another, with all threads on the sections of one.
//!
//! A spinning disk then never seeks between files, and each file is open for as short a time as can be, which gives
//! its program the least chance to write to it meanwhile. Those that wait hold no thread.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Each file that waits keeps its folder open.
const MOST_WAITING: usize = 64;

/// For each device, whether a file is being read, and those that wait.
pub struct Line<F>(Mutex<FxHashMap<u64, (bool, VecDeque<F>)>>);

impl<F> Line<F> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Gives `file` back if it may be read now, with the turn that the caller must then [`Self::leave`]. It has none if
    /// the line is too long to join.
    pub fn enter(&self, device: u64, file: F) -> Option<(F, Option<u64>)> {
        let mut devices = self.0.lock();
        let (is_busy, waiting) = devices.entry(device).or_default();
        if !std::mem::replace(is_busy, true) {
            return Some((file, Some(device)));
        }
        if waiting.len() >= MOST_WAITING {
            return Some((file, None));
        }
        waiting.push_back(file);
        None
    }

    /// Returns the next file, which must [`Self::enter`] again.
    pub fn leave(&self, device: u64) -> Option<F> {
        let mut devices = self.0.lock();
        let (is_busy, waiting) = devices.get_mut(&device)?;
        *is_busy = false;
        waiting.pop_front()
    }
}

#[test]
fn each_device_has_one_file_at_a_time_and_none_is_forgotten() {
    let line = Line::new();
    assert_eq!(
        [(1, 'a'), (1, 'b'), (2, 'c')].map(|(device, file)| line.enter(device, file)),
        [Some(('a', Some(1))), None, Some(('c', Some(2)))]
    );
    assert_eq!(line.leave(1), Some('b'));
    // Another gets there first.
    assert_eq!([line.enter(1, 'd'), line.enter(1, 'b')], [Some(('d', Some(1))), None]);
    assert_eq!([line.leave(2), line.leave(1)], [None, Some('b')]);
}

#[test]
fn few_files_wait_however_long_the_first_takes() {
    let line = Line::new();
    let admitted: Vec<_> = (0..2000).filter_map(|file| line.enter(1, file)).collect();
    let waited = std::iter::from_fn(|| line.leave(1)).count();
    assert_eq!((waited, admitted.len() + waited), (MOST_WAITING, 2000));
    assert_eq!(admitted.iter().filter(|(_, turn)| turn.is_some()).count(), 1);
}
