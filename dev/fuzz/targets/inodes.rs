//! Devices with ext4 or XFS, XFS's log, pages of the kernel's trace, and its description of its types. A scan's spans
//! must fit its buffers, and ext4's inodes must come in order.
#![no_main]

use cairn_changes::{
    Inodes,
    journal::{page::Pages, probe},
    scan::{Device, Printer, Span, ext4, xfs, xfs_log},
};

const HEADER_PAGE: &str = "field: local_t commit; offset:8; size:8;\nfield: char data; offset:16; size:4080;";
const MOST_SPAN_BYTES: usize = 1 << 20;

/// It repeats the input without end, so that every offset can be read.
struct Endless<'a>(&'a [u8]);

impl Device for Endless<'_> {
    fn read_into(&self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        let (end, start) = self.0.split_at((offset % self.0.len() as u64) as usize);
        let mut rest = bytes;
        for part in [start, end].into_iter().cycle().take(16) {
            std::io::Write::write(&mut rest, part)?;
        }
        Ok(())
    }
}

fn bytes_of(device: &Endless, span: &Span) -> Vec<u8> {
    assert!(span.len <= MOST_SPAN_BYTES);
    device.read_aligned(span.offset, span.len.min(1 << 14), &mut Vec::new()).unwrap().into()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((bytes, numbers)) = bytes.split_last_chunk::<16>().filter(|(bytes, _)| !bytes.is_empty()) else {
        return;
    };
    let (device, printer, mut rows) = (Endless(bytes), Printer::new(1, 0), Vec::new());
    let numbers = u128::from_le_bytes(*numbers);
    if let Ok(layout) = ext4::Layout::read(&device) {
        for span in layout.spans_of_groups(&device).take(100).map_while(Result::ok).flatten().take(20) {
            layout.rows(&span, &bytes_of(&device, &span), &printer, &mut rows);
        }
        assert!(rows.is_sorted_by(|one, two| one.inode < two.inode));
    }
    if let Ok(layout) = xfs::Layout::read(&device) {
        if let Some(span) = layout.span_of(numbers as u64, (numbers >> 64) as u64) {
            layout.rows(&span, &bytes_of(&device, &span), &Inodes::new(), &printer, &mut rows);
        }
        let [a, b, c, d] = [0, 32, 64, 96].map(|shift| (numbers >> shift) as u32);
        let _ = xfs_log::inodes_between(&device, &layout.log, (a, b), (c, d));
    }
    let [a, b, c, d] = [0, 8, 16, 24].map(|shift| u32::from((numbers >> shift) as u8));
    let _ = xfs_log::inodes_between(&device, &(0..bytes.len() as u64), (a, b), (c, d));
    Pages::new(HEADER_PAGE).unwrap().read(bytes, |_| Some(()));
    Pages::new(&String::from_utf8_lossy(bytes)).map(|pages| pages.read(bytes, |_| Some(())));
    probe::offset_of(bytes, "inode", "i_ino");
});
