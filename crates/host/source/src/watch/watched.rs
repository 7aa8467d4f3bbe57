//! One disk's record, which is begun anew whenever it can't be shown to hold every write.

use std::{
    fs::File,
    ops::Range,
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use cairn_core::{Context, Result, error};

use super::{
    disk::{self, Disk, SECTOR_BYTES},
    open_writes::OpenWrites,
    record::Record,
    trace::{Event, Trace},
};
use crate::{device, trust::volume};

/// How long a question waits for a moment in which the disk's count can be checked.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// The same, between questions, while the other disks' buffers fill.
const SHORT_PATIENCE: Duration = Duration::from_millis(20);
/// The kernel traces a write a moment before it counts it. No such moment lasts for this many looks.
const LOOKS: usize = 3;
/// Unless its core has been taken from it, so a balance that is off is taken again after this long.
const SECOND_THOUGHT: Duration = Duration::from_millis(50);
/// They take about 64 MiB.
const MOST_OPEN_WRITES: usize = 1 << 20;

pub struct Watched {
    pub disk: Disk,
    stat: File,
    in_flight: File,
    /// Before Linux 6.3 a stacked device counts a write when it takes it up, and since then when it ends.
    counts_at_start: bool,
    trace: Trace,
    record: Record,
    /// Only a stacked device has any.
    open: OpenWrites,
    sectors_seen: u64,
    /// The disk's own count less `sectors_seen`, when the record began. `None` after a loss.
    balance: Option<u64>,
}

/// A moment in which the disk's count stood still.
#[derive(Clone, Copy)]
struct Look {
    balance: u64,
    /// No write is half counted. A plain disk's count is always as far as its trace.
    is_idle: bool,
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

fn bytes_of(sectors: Range<u64>) -> Range<u64> {
    sectors.start.saturating_mul(SECTOR_BYTES)..sectors.end.saturating_mul(SECTOR_BYTES)
}

impl Watched {
    pub fn start(disk: Disk, instance: &Path) -> Result<Self> {
        let open =
            |name| File::open(disk.folder.join(name)).context(|| "can't open the disk's count of writes");
        Ok(Self {
            stat: open("stat")?,
            in_flight: open("inflight")?,
            counts_at_start: !device::is_linux_at_least(6, 3),
            trace: Trace::start(instance, disk.numbers, disk.is_stacked)
                .context(|| format!("can't trace in {}", instance.display()))?,
            record: new_record(&disk),
            open: OpenWrites::default(),
            sectors_seen: 0,
            balance: None,
            disk,
        })
    }

    pub fn drain(&mut self) {
        let is_whole = self.trace.drain(|event, sectors| {
            if event != Event::PieceCompleted {
                self.sectors_seen = self.sectors_seen.wrapping_add(sectors.end - sectors.start);
            }
            match event {
                Event::Completed => self.record.note_write(bytes_of(sectors)),
                Event::Queued => self.open.queue(sectors),
                Event::PieceCompleted => self.record.note_write(bytes_of(self.open.complete(sectors))),
            }
        });
        if !is_whole {
            self.give_up("the trace buffer overflowed, or can't be understood");
        } else if self.open.ranges().len() > MOST_OPEN_WRITES {
            self.give_up("too many of its writes aren't known to have ended");
        }
    }

    pub fn give_up(&mut self, reason: &str) {
        // The next record begins while no write is in flight. One that the device has yet to take up will upset its balance.
        self.open = OpenWrites::default();
        if self.balance.take().is_some() {
            tracing::warn!(disk = ?self.disk.folder, reason, "its changed files will be read whole once");
        }
    }

    /// Does what takes an idle moment of a stacked device, since a question may not meet one.
    pub fn use_idle_moment(&mut self) {
        let is_needed = self.disk.is_stacked && (self.balance.is_none() || self.open.sectors() > 0);
        let Some(Look { balance, is_idle: true }) = is_needed.then(|| self.look()).flatten() else { return };
        if self.balance.is_none_or(|first| first == balance) {
            self.open
                .close_leftovers()
                .into_iter()
                .for_each(|sectors| self.record.note_write(bytes_of(sectors)));
        }
        if self.balance.is_none() {
            let _ = self.checked(SHORT_PATIENCE);
        }
    }

    /// The record, with every write that had landed when this was called.
    pub fn checked(&mut self, patience: Duration) -> Result<&mut Record> {
        let mut balance = self.take_balance(patience)?;
        if self.balance.is_some_and(|first| first != balance) {
            thread::sleep(SECOND_THOUGHT);
            balance = self.take_balance(patience)?;
        }
        if self.balance != Some(balance) {
            self.give_up("the disk counted other writes than were traced");
            (self.record, self.balance) = (new_record(&self.disk), Some(balance));
        }
        // Each may have landed by now. It is recorded again when it is closed, which puts it after any mark until then.
        self.open.ranges().for_each(|sectors| self.record.note_write(bytes_of(sectors)));
        Ok(&mut self.record)
    }

    /// While the disk's count moves, a write that was lost can't be told from one that came late.
    fn look(&mut self) -> Option<Look> {
        let before = disk::sectors_changed(&self.stat);
        self.drain();
        let is_idle = !self.disk.is_stacked || disk::writes_in_flight(&self.in_flight)? == 0;
        let count = before.filter(|_| disk::sectors_changed(&self.stat) == before)?;
        Some(Look { balance: count.wrapping_sub(self.sectors_seen), is_idle })
    }

    /// What the balance will be once the open writes have ended, if that can be told.
    fn final_balance(&self, Look { balance, is_idle }: Look) -> Option<u64> {
        let open = self.open.sectors();
        let if_none_is_counted = Some(balance.wrapping_add(open));
        let if_all_are_counted = (is_idle || self.counts_at_start).then_some(balance);
        let as_before =
            self.balance.filter(|&first| [if_none_is_counted, if_all_are_counted].contains(&Some(first)));
        as_before.or((is_idle && open == 0).then_some(balance))
    }

    fn take_balance(&mut self, patience: Duration) -> Result<u64> {
        let (deadline, mut balances, mut is_idle) = (Instant::now() + patience, Vec::new(), false);
        while Instant::now() < deadline {
            let Some(look) = self.look() else { continue };
            is_idle = look.is_idle;
            let Some(balance) = self.final_balance(look) else { continue };
            balances.retain(|&earlier| earlier == balance);
            balances.push(balance);
            if balances.len() == LOOKS {
                return Ok(balance);
            }
        }
        if is_idle && balances.is_empty() {
            self.give_up("the writes that are open don't explain the disk's count");
        }
        Err(error!(Unavailable, "the disk was never still for long enough to check its count of writes"))
    }
}
