//! Cuts content whose length isn't known beforehand.

use std::io::{self, Read};

use cairn_format::tree::{Content, Extent};

use super::{cutter::Cutter, file::FileCut, sharing::Privacy};
use crate::store::Outbox;

/// Saves all that `stream` gives, as private chunks.
pub fn read_to_end<'a>(
    cutter: &'a Cutter<'a>,
    outbox: &mut Outbox<'a>,
    old: Option<Extent>,
    stream: &mut dyn Read,
    zeros_are_holes: bool,
) -> io::Result<Content> {
    let section_bytes = cutter.chunker.section_bytes();
    let (mut sections, mut buffer) = (Vec::new(), Vec::new());
    // A dump begins with its accounts, in a text that is otherwise known, and no other host has the same one.
    let file = FileCut::new(cutter, old, Privacy::Everything);
    for offset in (0..).step_by(section_bytes as usize) {
        let mut section = file.section(outbox, &(offset..offset + section_bytes));
        section.zeros_are_holes = zeros_are_holes;
        section.add_data(stream.take(section_bytes), &mut buffer)?;
        let len = section.offset - offset;
        sections.extend(section.finish());
        cutter.report.count(0, len);
        if len < section_bytes {
            break;
        }
    }
    Ok(file.finish(outbox, sections))
}
