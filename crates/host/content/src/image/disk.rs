//! Saves one disk: by its bitmap if nothing speaks against that, and otherwise by reading all of it.

use std::{
    sync::{atomic::Ordering::Relaxed, mpsc},
    thread,
    time::Duration,
};

use cairn_core::{Level, Result, ensure};
use cairn_format::{
    series::Totals,
    tree::{BLOCK_BYTES, Extent, PrintKey, SECTION_BYTES},
};
use cairn_nbd::{client::Client, protocol::context};
use cairn_source::trust::{SpotCheck, Stripes};

use super::{
    Disk, DiskReport, Disks, Disproofs, Reason,
    batch::{Batch, Section},
    choice::Choice,
    late_check::Unchecked,
    new::NewImage,
    old::{Chain, OldImage},
    scan::{ALLOCATION, BITMAP, Scan, Server},
    tail::{LastBlock, changed_block, telling_range},
};
use crate::stages::Stages;

/// For each answer of the server, whose disk may be very busy.
const PATIENCE: Duration = Duration::from_secs(120);
/// Even an empty disk of this size takes minutes to map.
const MAX_TEBIBYTES: u64 = 256;
/// About a second of reading.
const LONG_CHECK_BYTES: u64 = 512 << 20;
/// A disk is cut at a multiple of this.
const SECTOR_BYTES: usize = 512;

pub struct DiskPass<'a> {
    pub stages: &'a Stages<'a>,
    pub disk: &'a Disk,
    pub holder: &'a dyn Disks,
    /// The parent's version, which is `None` if that was empty. The error says why the parent has none.
    pub earlier: Result<Option<Extent>, Reason>,
    /// What the parent's record gives as that version's [`DiskReport::bytes_of_data`].
    pub earlier_data_bytes: Option<u64>,
    pub spot_check: &'a SpotCheck,
    pub level: Level,
    pub checks_later: bool,
    /// A late spot check has disproved its bitmap.
    pub has_missed_change: bool,
    pub disproofs: &'a Disproofs,
    pub can_read_unmarked: bool,
}

/// The image, or why the bitmap doesn't suffice to make it.
type Attempt = Result<Option<Extent>, Reason>;

impl DiskPass<'_> {
    pub fn save(&self) -> Result<(Option<Extent>, DiskReport)> {
        let may_read_all = self.can_read_unmarked || self.disk.bitmap.is_none();
        let (mut server, mut report) = self.open(may_read_all)?;
        let stripes = may_read_all.then(|| self.spot_check.stripes(0, report.bytes, SECTION_BYTES));
        let counters = self.stages.report.observer.counters();
        let bytes_before = counters.bytes.load(Relaxed);
        let image = loop {
            if let Some(reason) = report.read_whole {
                ensure!(
                    may_read_all,
                    Invalid,
                    "{reason}, and only marked blocks can be read; back up without a bitmap"
                );
            }
            match self.attempt(&mut server, stripes, &mut report)? {
                Ok(image) => break image,
                Err(reason) => {
                    self.disproofs.note(&self.disk.name, reason);
                    assert!(report.read_whole.replace(reason).is_none(), "a whole read leaves no doubt")
                }
            }
            counters.bytes.store(bytes_before, Relaxed);
        };
        let read = &mut *counters.gauges.read.lock();
        let Totals { files, bytes } = match report.read_whole {
            None => &mut read.changed,
            Some(Reason::NoParent | Reason::Forced) => &mut read.new,
            Some(_) => &mut read.in_doubt,
        };
        (*files, *bytes) = (*files + 1, *bytes + report.bytes_read);
        Ok((image, report))
    }

    /// Compares the blocks that the parent has left `unchecked`, but for those that were marked since. It saves nothing.
    /// The report gives a reason to read the disk whole if any differs, or if they can't be compared.
    pub fn check_late(&self, unchecked: &Unchecked) -> Result<DiskReport> {
        let (mut server, mut report) = self.open(true)?;
        report.bytes_of_data = self.earlier_data_bytes.unwrap_or(report.bytes);
        if report.read_whole.is_none() {
            let (mut old, mut reason) = (self.old(), None);
            self.check(&mut server, Choice::UnmarkedOf(unchecked), &mut report, |batch| {
                reason = batch.pieces().filter(|piece| !piece.section.wanted.is_empty()).find_map(|piece| {
                    let earlier = old.section_at(piece.section.start);
                    match earlier.and_then(|it| Chain::of(it.extent).flattened(&mut old).ok()) {
                        Some(known) => piece.changed_block(Some(&known)).map(|_| Reason::ChangeMissed),
                        None => Some(Reason::ParentInDoubt),
                    }
                });
                reason.inspect(|&reason| self.disproofs.note(&self.disk.name, reason)).is_none()
            })?;
            report.read_whole = reason;
        }
        Ok(report)
    }

    fn open(&self, may_read_all: bool) -> Result<(Server, DiskReport)> {
        let server = self.connect(may_read_all)?;
        let (name, bytes, read_whole) =
            (self.disk.name.clone(), server.client.size_bytes(), self.doubt(&server));
        ensure!(
            bytes <= MAX_TEBIBYTES << 40,
            Invalid,
            "it has {bytes} bytes, and a disk may have {MAX_TEBIBYTES} TiB at most"
        );
        Ok((server, DiskReport { name, bytes, read_whole, ..DiskReport::default() }))
    }

    fn old(&self) -> OldImage<'_> {
        OldImage::new(self.stages.parent, self.earlier.ok().flatten())
    }

    /// A server that has only the marked blocks may refuse to map the others. Where it does map them, that shows a cut.
    fn connect(&self, may_read_all: bool) -> Result<Server> {
        let bitmap = self.disk.bitmap.as_ref().map(|name| format!("{}{name}", context::DIRTY_BITMAP));
        let (bitmap, allocation) = (bitmap.as_deref(), Some(context::ALLOCATION));
        let connect = |bitmap, allocation| {
            let mut contexts = [None; 2];
            (contexts[BITMAP], contexts[ALLOCATION]) = (bitmap, allocation);
            Client::connect(&self.disk.address, &contexts, PATIENCE)
        };
        if bitmap.is_some() && may_read_all && self.disk.takes_two_clients {
            return Ok(Server { client: connect(None, allocation)?, bitmap: Some(connect(bitmap, None)?) });
        }
        let mut client = connect(bitmap, allocation)?;
        match if may_read_all { Ok(()) } else { client.block_status(0..client.size_bytes(), |_, _, _| {}) } {
            Err(_) if client.has_refused() => {}
            mapped => return mapped.map(|()| Server { client, bitmap: None }),
        }
        drop(client);
        Ok(Server { client: connect(bitmap, None)?, bitmap: None })
    }

    /// What speaks against the bitmap before anything is read.
    fn doubt(&self, Server { client, bitmap }: &Server) -> Option<Reason> {
        let disproof = self.disproofs.of(&self.disk.name);
        match self.earlier {
            _ if self.has_missed_change || disproof == Some(Reason::ChangeMissed) => {
                Some(Reason::ChangeMissed)
            }
            Err(reason) => Some(reason),
            Ok(_) if !self.stages.parent.trusts_parent() => Some(Reason::ParentInDoubt),
            Ok(earlier) if earlier.map_or(0, |image| image.len) != client.size_bytes() => {
                Some(Reason::Resized)
            }
            Ok(_) if disproof.is_some() => disproof,
            Ok(_) if self.disk.bitmap.is_none() => Some(Reason::NoBitmap),
            Ok(_) => {
                (!bitmap.as_ref().unwrap_or(client).has_context(BITMAP)).then_some(Reason::BitmapNotExported)
            }
        }
    }

    /// A late check holds the guest once more, which repays only if other guests wait or the check is long.
    fn puts_off(&self, stripes: Stripes) -> bool {
        let due_bytes = || stripes.due().map(|stripe| stripe.end - stripe.start).sum::<u64>();
        self.checks_later && (self.holder.is_hurried() || due_bytes() > LONG_CHECK_BYTES)
    }

    fn scan<'s>(&'s self, server: &'s mut Server, choice: Choice<'s>) -> Scan<'s> {
        let (pace, print_key) = (&self.stages.reader.pace, PrintKey::of(&self.stages.keys));
        Scan { server, choice, disk: self.disk, holder: self.holder, pace, print_key }
    }

    fn attempt(
        &self,
        server: &mut Server,
        stripes: Option<Stripes>,
        report: &mut DiskReport,
    ) -> Result<Attempt> {
        let uses_bitmap = report.read_whole.is_none();
        (report.bytes_marked, report.unchecked) = (uses_bitmap.then_some(0), Unchecked::new());
        let choice = match stripes {
            _ if !uses_bitmap => Choice::All(stripes),
            Some(stripes) => {
                Choice::MarkedAndDue { stripes, old: self.old(), checks_later: self.puts_off(stripes) }
            }
            None => Choice::Marked,
        };
        let (scan, (sender, batches), (give_back, buffers)) =
            (self.scan(server, choice), mpsc::sync_channel(1), mpsc::channel());
        let mut first_reading = self.disk.may_change.then(blake3::Hasher::new);
        let built = thread::scope(|scope| {
            let sum = &mut first_reading;
            let pass_on = move |batch: Batch| {
                sum.iter_mut().for_each(|sum| batch.sum_marked(sum));
                sender.send(batch).ok().map(|()| buffers.try_recv().unwrap_or_default())
            };
            let scanning = thread::Builder::new().spawn_scoped(scope, move || {
                // The server has nothing to do between two batches.
                cairn_sys::ask_for_short_slices();
                scan.run(pass_on)
            })?;
            let built = self.build(batches, &give_back, report);
            // Either failure ends the batches early, and then the image lacks changes.
            scanning.join().expect("the scan doesn't panic")?;
            self.stages.report.verdict().map(|()| built)
        })?;
        if let Some(first) = first_reading.filter(|_| built.is_ok()) {
            let choice = if uses_bitmap { Choice::Marked } else { Choice::All(None) };
            let mut second = blake3::Hasher::new();
            self.check(server, choice, report, |batch| {
                batch.sum_marked(&mut second);
                true
            })?;
            report.is_torn = first.finalize() != second.finalize();
        }
        Ok(match built {
            Ok((image, last)) if uses_bitmap && self.can_read_unmarked => {
                self.check_tail(server, last.as_ref(), report)?.map_or(Ok(image), Err)
            }
            built => built.map(|(image, _)| image),
        })
    }

    /// What speaks against the bitmap, if the end of the disk's data isn't as the parent has it.
    fn check_tail(
        &self,
        server: &mut Server,
        last: Option<&LastBlock>,
        report: &mut DiskReport,
    ) -> Result<Option<Reason>> {
        let choice = Choice::UnmarkedIn(telling_range(last, self.disk.cluster_bytes, report.bytes));
        let mut reason = None;
        self.check(server, choice, report, |batch| {
            reason = changed_block(last, batch).map(|content| match self.disk.cluster_bytes {
                _ if content.is_none_or(|(bytes, _)| bytes.ends_with(&[0; SECTOR_BYTES])) => {
                    Reason::UnmarkedZeros
                }
                Some(_) => Reason::UnmarkedEnd,
                None => Reason::ChangeMissed,
            });
            reason.is_none()
        })?;
        Ok(reason)
    }

    /// Reads blocks that aren't saved, for as long as `compare` wants more.
    fn check(
        &self,
        server: &mut Server,
        choice: Choice,
        report: &mut DiskReport,
        mut compare: impl FnMut(&Batch) -> bool,
    ) -> Result<()> {
        self.scan(server, choice).run(|batch| {
            report.bytes_checked += batch.bytes_read();
            self.stages.report.observer.counters().bytes_checked.fetch_add(batch.bytes_read(), Relaxed);
            (compare(&batch) && !self.stages.report.is_stopped()).then_some(batch.bytes)
        })?;
        self.stages.report.verdict()
    }

    fn build(
        &self,
        batches: mpsc::Receiver<Batch>,
        give_back: &mpsc::Sender<Vec<u8>>,
        report: &mut DiskReport,
    ) -> Result<(Option<Extent>, Option<LastBlock>), Reason> {
        let mut image = NewImage::new(self, self.old(), report.bytes);
        for batch in batches.into_iter().take_while(|_| !self.stages.report.is_stopped()) {
            for piece in batch.pieces() {
                self.count(piece.section, report);
                image.push(piece)?;
            }
            let _ = give_back.send(batch.bytes);
        }
        image.finish(report)
    }

    fn count(&self, section: &Section, report: &mut DiskReport) {
        let [marked, read, checked] =
            [section.marked, section.marked.without(&section.zeros), section.read().without(&section.marked)]
                .map(|blocks| (blocks.count() * BLOCK_BYTES) as u64);
        report.bytes_marked = report.bytes_marked.map(|sum| sum + marked);
        report.bytes_read += read;
        report.bytes_checked += checked;
        let counters = self.stages.report.observer.counters();
        counters.bytes_read.fetch_add(read, Relaxed);
        counters.bytes_checked.fetch_add(checked, Relaxed);
        if section.has_turn && !section.unseen().is_empty() {
            report.unchecked.insert(section.start, section.unseen());
        } else if section.has_turn {
            self.spot_check.note_checked(&(section.start..section.start + section.len));
        }
    }
}
