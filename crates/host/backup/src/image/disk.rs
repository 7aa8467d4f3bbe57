//! Saves one disk: by its bitmap if nothing speaks against that, and otherwise by reading all of it.

use std::{
    sync::{atomic::Ordering::Relaxed, mpsc},
    thread,
    time::Duration,
};

use cairn_core::{Result, ensure};
use cairn_format::{
    series::Totals,
    tree::{BLOCK_BYTES, Extent, ImageBuilder, PrintKey, SECTION_BYTES},
};
use cairn_nbd::{client::Client, protocol::context};
use cairn_source::trust::{SpotCheck, Stripes};

use super::{
    Disk, DiskReport, Disks, Reason,
    old::OldImage,
    scan::{ALLOCATION, BITMAP, Batch, Choice, Scan, Section},
    section::Saver,
    tail::{LastBlock, Tail, changed_block, telling_range},
};
use crate::stages::Stages;

/// For each answer of the server, whose disk may be very busy.
const PATIENCE: Duration = Duration::from_secs(120);
/// Even an empty disk of this size takes minutes to map.
const MAX_TEBIBYTES: u64 = 256;
/// A disk is cut at a multiple of this.
const SECTOR_BYTES: usize = 512;

pub struct DiskPass<'a> {
    pub stages: &'a Stages<'a>,
    pub disk: &'a Disk,
    pub holder: &'a dyn Disks,
    /// The parent's version, which is `None` if that was empty. The error says why the parent has none.
    pub earlier: Result<Option<Extent>, Reason>,
    pub spot_check: &'a SpotCheck,
    pub can_read_unmarked: bool,
}

/// The image, or why the bitmap doesn't suffice to make it.
type Attempt = Result<Option<Extent>, Reason>;

impl DiskPass<'_> {
    pub fn save(&self) -> Result<(Option<Extent>, DiskReport)> {
        let may_read_all = self.can_read_unmarked || self.disk.bitmap.is_none();
        let mut client = self.connect(may_read_all)?;
        let (name, bytes, read_whole) = (self.disk.name.clone(), client.size_bytes(), self.doubt(&client));
        ensure!(
            bytes <= MAX_TEBIBYTES << 40,
            Invalid,
            "it has {bytes} bytes, and a disk may have {MAX_TEBIBYTES} TiB at most"
        );
        let mut report = DiskReport { name, bytes, read_whole, ..DiskReport::default() };
        let stripes = may_read_all.then(|| self.spot_check.stripes(0, bytes, SECTION_BYTES));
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
            match self.attempt(&mut client, stripes, &mut report)? {
                Ok(image) => break image,
                Err(reason) => {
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

    /// A server that has only the marked blocks may refuse to map the others. Where it does map them, that shows a cut.
    fn connect(&self, may_read_all: bool) -> Result<Client> {
        let bitmap = self.disk.bitmap.as_ref().map(|name| format!("{}{name}", context::DIRTY_BITMAP));
        let connect = |allocation| {
            let mut contexts = [None; 2];
            (contexts[BITMAP], contexts[ALLOCATION]) = (bitmap.as_deref(), allocation);
            Client::connect(&self.disk.address, &contexts, PATIENCE)
        };
        let mut client = connect(Some(context::ALLOCATION))?;
        match if may_read_all { Ok(()) } else { client.block_status(0..client.size_bytes(), |_, _, _| {}) } {
            Err(_) if client.has_refused() => {}
            mapped => return mapped.map(|()| client),
        }
        drop(client);
        connect(None)
    }

    /// What speaks against the bitmap before anything is read.
    fn doubt(&self, client: &Client) -> Option<Reason> {
        match self.earlier {
            Err(reason) => Some(reason),
            Ok(_) if !self.stages.parent.trusts_parent() => Some(Reason::ParentInDoubt),
            Ok(earlier) if earlier.map_or(0, |image| image.len) != client.size_bytes() => {
                Some(Reason::Resized)
            }
            Ok(_) if self.disk.bitmap.is_none() => Some(Reason::NoBitmap),
            Ok(_) => (!client.has_context(BITMAP)).then_some(Reason::BitmapNotExported),
        }
    }

    fn scan<'s>(&'s self, client: &'s mut Client, choice: Choice<'s>) -> Scan<'s> {
        Scan { client, choice, disk: self.disk, holder: self.holder, pace: &self.stages.reader.pace }
    }

    fn attempt(
        &self,
        client: &mut Client,
        stripes: Option<Stripes>,
        report: &mut DiskReport,
    ) -> Result<Attempt> {
        let uses_bitmap = report.read_whole.is_none();
        (report.bytes_marked, report.bytes_changed, report.bytes_of_data) = (uses_bitmap.then_some(0), 0, 0);
        let disk_bytes = client.size_bytes();
        let choice = if uses_bitmap { Choice::MarkedAnd(stripes) } else { Choice::All(stripes) };
        let (scan, (sender, batches)) = (self.scan(client, choice), mpsc::sync_channel(1));
        let mut first_reading = self.disk.may_change.then(blake3::Hasher::new);
        let built = thread::scope(|scope| {
            let sum = &mut first_reading;
            let pass_on = move |batch: Batch| {
                sum.iter_mut().for_each(|sum| batch.sum_marked(sum));
                sender.send(batch).is_ok()
            };
            let scanning = thread::Builder::new().spawn_scoped(scope, move || scan.run(pass_on))?;
            let built = self.build(batches, disk_bytes, report);
            // Either failure ends the batches early, and then the image is cut short.
            scanning.join().expect("the scan doesn't panic")?;
            self.stages.report.verdict().map(|()| built)
        })?;
        if let Some(first) = first_reading.filter(|_| built.is_ok()) {
            let choice = if uses_bitmap { Choice::MarkedAnd(None) } else { Choice::All(None) };
            let mut second = blake3::Hasher::new();
            self.check(client, choice, report, |batch| {
                batch.sum_marked(&mut second);
                true
            })?;
            report.is_torn = first.finalize() != second.finalize();
        }
        Ok(match built {
            Ok((image, last)) if uses_bitmap && self.can_read_unmarked => {
                self.check_tail(client, last.as_ref(), report)?.map_or(Ok(image), Err)
            }
            built => built.map(|(image, _)| image),
        })
    }

    /// What speaks against the bitmap, if the end of the disk's data isn't as the parent has it.
    fn check_tail(
        &self,
        client: &mut Client,
        last: Option<&LastBlock>,
        report: &mut DiskReport,
    ) -> Result<Option<Reason>> {
        let choice = Choice::UnmarkedIn(telling_range(last, self.disk.cluster_bytes, client.size_bytes()));
        let (key, mut reason) = (PrintKey::of(&self.stages.keys), None);
        self.check(client, choice, report, |Batch { sections, bytes }| {
            reason =
                changed_block(last, &key, &sections, &bytes).map(|block| match self.disk.cluster_bytes {
                    _ if block.ends_with(&[0; SECTOR_BYTES]) => Reason::UnmarkedZeros,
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
        client: &mut Client,
        choice: Choice,
        report: &mut DiskReport,
        mut compare: impl FnMut(Batch) -> bool,
    ) -> Result<()> {
        self.scan(client, choice).run(|batch| {
            report.bytes_checked += batch.bytes.len() as u64;
            self.stages.report.observer.counters().bytes_checked.fetch_add(batch.bytes.len() as u64, Relaxed);
            compare(batch) && !self.stages.report.is_stopped()
        })?;
        self.stages.report.verdict()
    }

    fn build(
        &self,
        batches: mpsc::Receiver<Batch>,
        disk_bytes: u64,
        report: &mut DiskReport,
    ) -> Result<(Option<Extent>, Option<LastBlock>), Reason> {
        let Stages { keys, parent, outboxes, .. } = *self.stages;
        let old = OldImage::new(parent, self.earlier.ok().flatten());
        let (print_key, tail) = (PrintKey::of(&keys), self.can_read_unmarked.then(Tail::default));
        let mut saver = Saver {
            keys,
            print_key,
            disk_bytes,
            parent,
            old,
            tail,
            outbox: outboxes.open(),
            bytes_changed: 0,
        };
        let store_lists = |saver: &mut Saver, lists| {
            saver.outbox.push_nodes(lists, |id| parent.trusts_parent() && saver.old.lists.contains(id));
        };
        let (mut builder, mut lists) = (ImageBuilder::default(), Vec::new());
        for batch in batches.into_iter().take_while(|_| !self.stages.report.is_stopped()) {
            let mut rest = &batch.bytes[..];
            for section in &batch.sections {
                let bytes =
                    rest.split_off(..section.read().count() * BLOCK_BYTES).expect("each block was read");
                self.count(section, report);
                let span = saver.save(section, bytes)?;
                if span.extent.chunk.is_some() {
                    report.bytes_of_data += section.len;
                }
                builder.push(&keys, span, &mut lists);
            }
            store_lists(&mut saver, std::mem::take(&mut lists));
        }
        let image = builder.finish(&keys, &mut lists);
        store_lists(&mut saver, lists);
        report.bytes_changed = saver.bytes_changed;
        let last = saver.tail.map(|tail| tail.last_block(&mut saver.old)).transpose()?;
        Ok((image, last.flatten()))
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
        self.stages.report.count(0, section.len);
        if section.has_turn {
            self.spot_check.note_checked(&(section.start..section.start + section.len));
        }
    }
}
