//! How much the nodes have received for each job. An intruder can forge what a host says of its files, but can't store
//! encrypted copies of them without sending those. All of this is from level 7.

use cairn_core::{Level, Numbered, SnapshotId, Timestamp, WriterId};

use super::{Batch, Ledger, Snapshot};

const WEEK_MS: u64 = 7 * 86_400_000;
/// A jump is this many times the most that a backup of the last week or two has sent.
const TIMES_THE_USUAL: u64 = 4;
/// It is also one part in this many of the job's size, and at least so large.
const SHARE_OF_JOB: u64 = 8;
const LEAST_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Intake {
    /// The packs that the job has committed since its last snapshot, in failed runs too.
    pending: u64,
    /// The job's last snapshot with the size of its files, unless that is a guest's.
    last: Option<(SnapshotId, u64)>,
    /// The most that a backup has sent in `week`, and in the week with backups before that. A first backup doesn't count.
    most: [Option<u64>; 2],
    week: u64,
    pub(super) jump: Option<Jump>,
}

/// A backup that sent far more than its job usually does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Jump {
    pub time: Timestamp,
    pub bytes: u64,
    pub usual_bytes: u64,
    /// The snapshot before it.
    pub before: SnapshotId,
}

impl Intake {
    /// The first jump of the last week, unless an operator has dismissed the job since. Its host can't end it.
    pub fn jump(&self, now: Timestamp) -> Option<Jump> {
        self.jump.filter(|jump| now.0.saturating_sub(jump.time.0) < WEEK_MS)
    }

    pub(super) fn note_snapshot(&mut self, snapshot: &Snapshot, is_of_guest: bool, time: Timestamp) {
        let bytes = std::mem::take(&mut self.pending);
        let this = (!is_of_guest).then_some((snapshot.id, snapshot.bytes));
        let Some((before, size)) = std::mem::replace(&mut self.last, this) else { return };
        if time.0 / WEEK_MS > self.week {
            (self.week, self.most) = (time.0 / WEEK_MS, [None, self.most[0]]);
        }
        let is_jump = |usual: &u64| {
            bytes >= usual.saturating_mul(TIMES_THE_USUAL).max(size / SHARE_OF_JOB).max(LEAST_BYTES)
        };
        let jump = self.most[0].max(self.most[1]).filter(is_jump);
        self.jump = self.jump(time).or(jump.map(|usual_bytes| Jump { time, bytes, usual_bytes, before }));
        self.most[0] = self.most[0].max(Some(bytes));
    }
}

impl Ledger {
    /// Call it before the batch is committed.
    pub(super) fn note_intake(&mut self, writer: WriterId, batch: &Batch) {
        let series = self.writers[&writer].series().filter(|_| self.writers[&writer].date.is_none());
        if let Some((host, source)) = series.filter(|_| self.level() >= Level::SEVENTH)
            && let bytes @ 1.. = self.new_bytes(&batch.packs)
            && let Some(job) = self.hosts.jobs.get_mut(host, source)
        {
            job.intake.pending = job.intake.pending.saturating_add(bytes);
        }
    }
}
