//! Cuts content whose length isn't known beforehand.

use std::{
    collections::BTreeMap,
    io::{self, Read},
};

use cairn_format::tree::{Content, Extent};
use parking_lot::Mutex;

use super::{cutter::Cutter, file::FileCut, sharing::Privacy};
use crate::store::Outbox;

/// Saves a stream as private chunks. Several threads may add its sections.
pub struct StreamCut<'a> {
    cutter: &'a Cutter<'a>,
    file: FileCut<'a>,
    zeros_are_holes: bool,
    /// By their offsets.
    sections: Mutex<BTreeMap<u64, Extent>>,
}

impl<'a> StreamCut<'a> {
    pub fn new(cutter: &'a Cutter<'a>, old: Option<Extent>, zeros_are_holes: bool) -> Self {
        // A dump begins with its accounts, in a text that is otherwise known, and no other host has the same one.
        let file = FileCut::new(cutter, old, Privacy::Everything);
        Self { cutter, file, zeros_are_holes, sections: Mutex::default() }
    }

    /// Takes the section at `offset` from `bytes`, and returns whether they filled it. `buffer` is scratch space.
    pub fn add(
        &self,
        outbox: &mut Outbox<'a>,
        offset: u64,
        bytes: &mut dyn Read,
        buffer: &mut Vec<u8>,
    ) -> io::Result<bool> {
        let section_bytes = self.cutter.chunker.section_bytes();
        let mut section = self.file.section(outbox, &(offset..offset + section_bytes));
        section.zeros_are_holes = self.zeros_are_holes;
        section.add_data(bytes.take(section_bytes), buffer)?;
        let (len, extent) = (section.offset - offset, section.finish());
        self.sections.lock().extend(extent.map(|extent| (offset, extent)));
        self.cutter.report.count(0, len);
        Ok(len == section_bytes)
    }

    pub fn finish(self, outbox: &mut Outbox<'a>) -> Content {
        self.file.finish(outbox, self.sections.into_inner().into_values())
    }
}

/// Saves all that `stream` gives, on this thread.
pub fn read_to_end<'a>(
    cutter: &'a Cutter<'a>,
    outbox: &mut Outbox<'a>,
    old: Option<Extent>,
    stream: &mut dyn Read,
    zeros_are_holes: bool,
) -> io::Result<Content> {
    let (cut, mut offset, mut buffer) = (StreamCut::new(cutter, old, zeros_are_holes), 0, Vec::new());
    while cut.add(outbox, offset, stream, &mut buffer)? {
        offset += cutter.chunker.section_bytes();
    }
    Ok(cut.finish(outbox))
}
