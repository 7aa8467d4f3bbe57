//! Cuts content whose length isn't known beforehand.

use std::io::{self, Read};

use cairn_format::tree::{Content, Extent};

use super::{cutter::Cutter, file::FileCut, sharing::PRIVATE_BYTES};
use crate::store::Outbox;

/// Saves content whose length isn't known beforehand. If that is short, it is private.
pub fn read_to_end<'a>(
    cutter: &'a Cutter<'a>,
    outbox: &mut Outbox<'a>,
    old: Option<Extent>,
    stream: &mut dyn Read,
    zeros_are_holes: bool,
) -> io::Result<Content> {
    let mut start = Vec::new();
    let sharing = cutter.sharing(stream.take(PRIVATE_BYTES + 1).read_to_end(&mut start)? as u64, || false);
    // A terminal would wait for more if it were read again after its end.
    let rest = stream.take(if start.len() as u64 > PRIVATE_BYTES { u64::MAX } else { 0 });
    let stream = &mut start.chain(rest);
    let section_bytes = cutter.chunker.section_bytes();
    let (mut sections, mut buffer) = (Vec::new(), Vec::new());
    let file = FileCut::new(cutter, old, sharing);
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
