//! Reads every inode of ext4 or XFS from the device, in the order in which they lie, and compares its *print* with the one
//! in the volume's table. A print is a hash of an inode's stamp, owner and flags, so no clock is trusted to be right.
//!
//! Nothing is written to the device, and no inode is brought into the kernel's memory. See `journal/sources-of-changes.md`.

pub mod ext4;
mod print;
mod reading;
mod table;
pub mod xfs;
pub mod xfs_log;

use std::fs::File;

use rustix::time::ClockId;

pub(crate) use self::{
    print::clock,
    table::{Draft, Mark, Table},
};
pub use self::{
    print::{Printer, Row},
    reading::{Device, Span},
};
use crate::{
    Inodes, MOST_INODES, Why, journal,
    volume::{Kind, Volume},
};

/// An open device, whose file system has only features that are known to leave a scan exact.
pub(crate) enum Layout {
    Ext4(File, ext4::Layout),
    Xfs(File, xfs::Layout),
}

impl Layout {
    pub fn of(volume: &Volume) -> Result<Self, Why> {
        match volume.kind {
            Kind::Ext4 => {
                // The device's cached pages are the mounted ext4's own, so they have changes that the disk still lacks.
                let device = volume.open_device(0)?;
                ext4::Layout::read(&device).map(|layout| Self::Ext4(device, layout))
            }
            Kind::Xfs => {
                // XFS has a cache of its own, so the device's pages could be stale.
                let device = volume.open_device(libc::O_DIRECT)?;
                xfs::Layout::read(&device).map(|layout| Self::Xfs(device, layout))
            }
            Kind::Btrfs => Err(Why::OtherFileSystem),
        }
    }
}

pub(crate) struct Scan<'a> {
    pub volume: &'a Volume,
    /// If the volume is a snapshot: the time, by the clock that stamps files, just before it was made.
    pub snapshot_tick: Option<i64>,
    pub since: Option<Mark>,
    /// From before the state that is scanned.
    pub journal: Option<journal::Mark>,
}

pub(crate) struct Outcome {
    pub changed: Result<Inodes, Why>,
    /// Those with another print than in the table's last scan, up to [`MOST_INODES`].
    pub certainly_changed: Inodes,
    /// From before that last scan.
    pub earlier_journal: Option<journal::Mark>,
    pub read_bytes: u64,
}

impl Scan<'_> {
    /// The table stays as it was until the draft is kept.
    pub fn run(&self, table: &Table) -> Result<(Draft, Outcome), Why> {
        Layout::of(self.volume)?;
        let (mut earlier, mut draft) = table.renew(self.journal)?;
        let since = self.since.filter(|&mark| earlier.has(mark));
        let printer =
            Printer::new(draft.key(), self.snapshot_tick.unwrap_or_else(|| clock(ClockId::RealtimeCoarse)));
        let (mut changed, mut certainly_changed) = (Capped::default(), Capped::default());
        let mut has_met_folder = false;
        let read_bytes = self.read(&printer, |row| {
            has_met_folder |= row.inode == self.volume.inode;
            let old = earlier.advance_to(row.inode, |gone| changed.add_if(since.is_some(), gone));
            let known = old.filter(|old| old.print != Row::UNKNOWN && row.print != Row::UNKNOWN);
            certainly_changed.add_if(known.is_some_and(|old| old.print != row.print), row.inode);
            let scan = known.filter(|old| old.print == row.print).map_or(draft.number(), |old| old.scan);
            changed.add_if(since.is_some_and(|since| scan > since.number), row.inode);
            draft.add(row, scan)
        })?;
        earlier.advance_to(u64::MAX, |gone| changed.add_if(since.is_some(), gone));
        if !has_met_folder {
            return Err(Why::Failed("the inodes on the device lack the folder that is being saved".into()));
        }
        let changed = match since {
            None => Err(Why::PrintsLost),
            Some(_) if changed.count > MOST_INODES => Err(Why::TooManyChanges),
            Some(_) => Ok(changed.inodes),
        };
        let certainly_changed = certainly_changed.inodes;
        Ok((draft, Outcome { changed, certainly_changed, earlier_journal: earlier.journal(), read_bytes }))
    }

    /// Gives `each` the inodes in order, none in an older state than it had when this was called.
    fn read(&self, printer: &Printer, each: impl FnMut(Row) -> Result<(), Why>) -> Result<u64, Why> {
        let is_live = self.snapshot_tick.is_none();
        if is_live {
            self.volume.sync()?;
        }
        // The volume may have grown during the wait for the table, so the layout is read only now.
        match Layout::of(self.volume)? {
            Layout::Ext4(device, layout) => {
                let rows = |span: &Span, bytes: &[u8], rows: &mut _| layout.rows(span, bytes, printer, rows);
                reading::read(&device, layout.spans(&device), rows, each)
            }
            Layout::Xfs(device, layout) => {
                // A snapshot is made of a frozen file system, which has written its inodes to their places.
                let (lagging, log_bytes) = if is_live {
                    xfs_log::lagging_inodes(self.volume, &device, &layout)?
                } else {
                    Default::default()
                };
                let rows = |span: &Span, bytes: &[u8], rows: &mut _| {
                    layout.rows(span, bytes, &lagging, printer, rows)
                };
                Ok(log_bytes + reading::read(&device, layout.spans(self.volume), rows, each)?)
            }
        }
    }
}

/// A set that stops growing once it has too many.
#[derive(Default)]
struct Capped {
    inodes: Inodes,
    count: u64,
}

impl Capped {
    fn add_if(&mut self, belongs: bool, inode: u64) {
        if belongs && self.count <= MOST_INODES {
            self.count += u64::from(self.inodes.insert(inode));
        }
    }
}
