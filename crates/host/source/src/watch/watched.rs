//! One disk's record, which is begun anew whenever it can't be shown to hold every write.

use std::{
    fs::File,
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use cairn_core::{Context, Result, error};

use super::{
    disk::{self, Disk, SECTOR_BYTES},
    record::Record,
    trace::Trace,
};
use crate::trust::volume;

/// How long a check looks for a moment in which the disk completes no write.
const PATIENCE: Duration = Duration::from_secs(2);
/// The kernel traces a write a moment before it counts it. No such moment lasts for this many looks.
const LOOKS: usize = 3;
/// Unless its core has been taken from it, so a balance that is off is taken again after this long.
const SECOND_THOUGHT: Duration = Duration::from_millis(50);

pub struct Watched {
    pub disk: Disk,
    stat: File,
    trace: Trace,
    record: Record,
    sectors_seen: u64,
    /// The disk's own count less `sectors_seen`, when the record began. `None` after a loss.
    balance: Option<u64>,
}

fn new_record(disk: &Disk) -> Record {
    let id = volume::hash((
        volume::boot(),
        std::process::id(),
        SystemTime::now(),
        format!("{:?}", Instant::now()),
    ));
    Record::new(id, disk.bytes)
}

impl Watched {
    pub fn start(disk: Disk, instance: &Path) -> Result<Self> {
        let stat =
            File::open(disk.folder.join("stat")).context(|| "can't open the disk's count of writes")?;
        let trace = Trace::start(instance, disk.numbers)
            .context(|| format!("can't trace in {}", instance.display()))?;
        Ok(Self { record: new_record(&disk), disk, stat, trace, sectors_seen: 0, balance: None })
    }

    pub fn drain(&mut self) {
        let is_whole = self.trace.drain(|sectors| {
            self.sectors_seen = self.sectors_seen.wrapping_add(sectors.end - sectors.start);
            self.record.note_write(
                sectors.start.saturating_mul(SECTOR_BYTES)..sectors.end.saturating_mul(SECTOR_BYTES),
            );
        });
        if !is_whole {
            self.give_up("the trace buffer overflowed, or can't be understood");
        }
    }

    pub fn give_up(&mut self, reason: &str) {
        if self.balance.take().is_some() {
            tracing::warn!(disk = ?self.disk.folder, reason, "its changed files will be read whole once");
        }
    }

    /// The record, with every write that the disk had completed when this was called.
    pub fn checked(&mut self) -> Result<&mut Record> {
        let mut balance = self.take_balance()?;
        if self.balance.is_some_and(|first| first != balance) {
            thread::sleep(SECOND_THOUGHT);
            balance = self.take_balance()?;
        }
        if self.balance != Some(balance) {
            self.give_up("the disk counted other writes than were traced");
            (self.record, self.balance) = (new_record(&self.disk), Some(balance));
        }
        Ok(&mut self.record)
    }

    /// While the disk's count moves, a write that was lost can't be told from one that came late.
    fn take_balance(&mut self) -> Result<u64> {
        let (deadline, mut looks) = (Instant::now() + PATIENCE, Vec::new());
        while Instant::now() < deadline {
            let before = disk::sectors_changed(&self.stat);
            self.drain();
            let Some(count) = before.filter(|_| disk::sectors_changed(&self.stat) == before) else {
                continue;
            };
            let balance = count.wrapping_sub(self.sectors_seen);
            looks.retain(|&earlier| earlier == balance);
            looks.push(balance);
            if looks.len() == LOOKS {
                return Ok(balance);
            }
        }
        Err(error!(Unavailable, "the disk's count of writes never stood still, so it can't be checked"))
    }
}
