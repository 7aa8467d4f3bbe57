//! Decides how much of the log is requested from the disk at once. Nothing here does I/O.
//!
//! A backup reads the log in the order in which it was written, in turns with the files. A turn costs two seeks, so turns
//! grow while the backup goes on through the log, and stay short where only a file here and there has changed.

use std::ops::Range;

use rustc_hash::FxHashSet;

/// What a seek costs.
pub const STEP_BYTES: u64 = 1 << 20;
/// It serves 340 MiB of files at the finest blocks, so seeks then take under 1% of the time.
const MOST_STEPS: u64 = 32;

#[derive(Default)]
pub struct ReadAhead {
    requested: FxHashSet<u64>,
    /// How long the last turn was meant to be, and the step at which it ended.
    steps: u64,
    end: u64,
}

impl ReadAhead {
    /// The offsets of the steps to request before any of `record` is read.
    pub fn before(&mut self, record: Range<u64>) -> Vec<u64> {
        let needed = record.start / STEP_BYTES..record.end.div_ceil(STEP_BYTES);
        if needed.clone().all(|step| self.requested.contains(&step)) {
            return Vec::new();
        }
        // Threads finish their sections out of order, so the next record may lie a little further on or back.
        let reach = 2 * self.steps.max(needed.end - needed.start);
        let turn = if self.steps > 0 && needed.start.abs_diff(self.end) <= reach {
            self.steps = (4 * self.steps).min(MOST_STEPS);
            needed.start.min(self.end)..needed.end.max(self.end + self.steps)
        } else {
            self.steps = needed.end - needed.start;
            needed
        };
        self.end = turn.end;
        turn.filter(|&step| self.requested.insert(step)).map(|step| step * STEP_BYTES).collect()
    }
}

#[test]
fn a_long_run_takes_few_turns_and_scattered_records_take_little_more_than_themselves() {
    let turns = |records: &mut dyn Iterator<Item = Range<u64>>| {
        let mut ahead = ReadAhead::default();
        records.map(|record| ahead.before(record).len()).filter(|&steps| steps > 0).collect::<Vec<_>>()
    };
    let sheet = 3 * STEP_BYTES + 999;
    let run = turns(&mut (0..100).map(|number| (number ^ 1) * sheet..((number ^ 1) + 1) * sheet));
    assert!(run.len() <= 15 && run.iter().sum::<usize>() < 340, "{run:?}");
    let scattered = turns(&mut (0..20).map(|number| number * 10 * STEP_BYTES..number * 10 * STEP_BYTES + 99));
    assert_eq!(scattered, [1; 20]);
}
