//! Puts a disk's new version together, from the sections that a scan gives and the parent's lists of all the others.

use cairn_core::Level;
use cairn_format::{
    chunk::{Chunk, Effort},
    tree::{Extent, ImageBuilder, SECTION_BYTES, Span, Sweep},
};

use super::{
    DiskReport, Reason,
    batch::Piece,
    blocks::Blocks,
    disk::DiskPass,
    old::OldImage,
    section::Saver,
    tail::{LastBlock, Tail},
};
use crate::report::Report;

pub struct NewImage<'a> {
    saver: Saver<'a>,
    builder: ImageBuilder,
    /// Where the next span begins.
    offset: u64,
    /// `None` if only marked blocks can be read.
    tail: Option<Tail>,
    report: &'a Report<'a>,
    /// Without this figure, the data in a list that is taken over can be counted only by opening it.
    earlier_data_bytes: Option<u64>,
    has_unopened_lists: bool,
    /// In the sections that were looked at: before, and now.
    data_bytes: [u64; 2],
}

impl<'a> NewImage<'a> {
    pub fn new(pass: &DiskPass<'a>, old: OldImage<'a>, disk_bytes: u64) -> Self {
        let (keys, parent, outbox) = (pass.stages.keys, pass.stages.parent, pass.stages.outboxes.open());
        Self {
            saver: Saver {
                keys,
                disk_bytes,
                parent,
                old,
                outbox,
                new_sweep: if pass.level >= Level::EIGHTH { Sweep::Unplanned } else { Sweep::default() },
                is_hurried: pass.holder.is_hurried(),
                bytes_changed: 0,
            },
            builder: ImageBuilder::default(),
            offset: 0,
            tail: pass.can_read_unmarked.then(Tail::default),
            report: pass.stages.report,
            earlier_data_bytes: pass.earlier_data_bytes,
            has_unopened_lists: false,
            data_bytes: [0; 2],
        }
    }

    /// Saves the next section that the scan has given.
    pub fn push(&mut self, piece: Piece) -> Result<(), Reason> {
        self.keep_until(piece.section.start)?;
        let old = self.saver.old.next_section().filter(|old| old.extent.len == piece.section.len);
        let new = self.saver.save(piece, old)?;
        self.append(old, new, piece.section.marked)
    }

    fn keep_until(&mut self, end: u64) -> Result<(), Reason> {
        while self.offset < end {
            let room = if self.earlier_data_bytes.is_some() { end - self.offset } else { SECTION_BYTES };
            // A section is whole, unless it is the last.
            let fits = |span: &Span| {
                span.extent.len.is_multiple_of(SECTION_BYTES) || self.offset + span.extent.len == end
            };
            let old = self.saver.old.next_span(room).filter(fits).ok_or(Reason::ParentInDoubt)?;
            self.has_unopened_lists |= old.extent.len > SECTION_BYTES && old.extent.chunk.is_some();
            self.append(Some(old), old, Blocks::default())?;
        }
        Ok(())
    }

    fn append(&mut self, old: Option<Span>, new: Span, marked: Blocks) -> Result<(), Reason> {
        if let Some((tail, old)) = self.tail.as_mut().zip(old) {
            tail.push(self.offset, old.extent, marked, &mut self.saver.old)?;
        }
        for (sum, span) in self.data_bytes.iter_mut().zip([old, Some(new)]) {
            let section =
                span.map(|span| span.extent).filter(|it| it.chunk.is_some() && it.len <= SECTION_BYTES);
            *sum += section.map_or(0, |section| section.len);
        }
        let mut lists = Vec::new();
        self.builder.push(&self.saver.keys, new, &mut lists);
        store_lists(&mut self.saver, lists);
        self.offset += new.extent.len;
        self.report.count(0, new.extent.len);
        Ok(())
    }

    /// Also returns the last block of data that it has from the parent.
    pub fn finish(mut self, report: &mut DiskReport) -> Result<(Option<Extent>, Option<LastBlock>), Reason> {
        self.keep_until(self.saver.disk_bytes)?;
        let ([before, now], mut lists) = (self.data_bytes, Vec::new());
        let image = self.builder.finish(&self.saver.keys, &mut lists);
        store_lists(&mut self.saver, lists);
        let unopened =
            self.earlier_data_bytes.filter(|_| self.has_unopened_lists).map(|all| all.saturating_sub(before));
        (report.bytes_changed, report.bytes_of_data) =
            (self.saver.bytes_changed, now + unopened.unwrap_or(0));
        let last = self.tail.map(|tail| tail.last_block(&mut self.saver.old)).transpose()?;
        Ok((image, last.flatten()))
    }
}

fn store_lists(saver: &mut Saver, lists: Vec<Chunk>) {
    for list in
        lists.into_iter().filter(|it| !(saver.parent.trusts_parent() && saver.old.lists.contains(&it.id())))
    {
        saver.outbox.push_node(list, Some(Effort::Fastest));
    }
}
