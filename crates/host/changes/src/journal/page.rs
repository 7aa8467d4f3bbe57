//! Reads the pages of the kernel's trace buffer, and the text that says where an event's fields lie. Nothing here does I/O.
//!
//! The layout is the one that tracefs gives in `events/header_page` and `events/header_event`.

use std::ops::Range;

use crate::field;

/// A page's length has flags from this bit up.
const LENGTH_BITS: u32 = 27;
const LOST_EVENTS: u64 = 1 << 31;
/// Other kinds give the length of their record in words.
const LONG_RECORD: u32 = 0;
const PADDING: u32 = 29;
const TIMES: [u32; 2] = [30, 31];

/// Reads `field:dev_t dev; offset:8; size:4; signed:0;`, and gives the field's bytes in a record.
pub fn place_of(format: &str, name: &str) -> Option<Range<usize>> {
    format.lines().find_map(|line| {
        let mut parts = line.trim().strip_prefix("field:")?.split(';');
        (parts.next()?.rsplit(' ').next()?.split('[').next()? == name).then_some(())?;
        let mut number = |label| parts.next()?.trim().strip_prefix(label)?.parse::<usize>().ok();
        let offset = number("offset:")?;
        Some(offset..offset.checked_add(number("size:")?)?)
    })
}

/// A field of two, four or eight bytes.
pub fn number(record: &[u8], place: &Range<usize>) -> Option<u64> {
    let bytes = record.get(place.clone())?;
    match bytes.len() {
        2 => Some(u16::from_ne_bytes(field(bytes, 0)).into()),
        4 => Some(u32::from_ne_bytes(field(bytes, 0)).into()),
        8 => Some(u64::from_ne_bytes(field(bytes, 0))),
        _ => None,
    }
}

pub struct Pages {
    length: Range<usize>,
    records: Range<usize>,
}

impl Pages {
    pub fn new(header_page: &str) -> Option<Self> {
        // The kind of a record is a bit field, which lies elsewhere on other processors.
        cfg!(target_endian = "little").then_some(())?;
        Some(Self { length: place_of(header_page, "commit")?, records: place_of(header_page, "data")? })
    }

    pub fn page_bytes(&self) -> usize {
        self.records.end
    }

    /// Gives `each` the records of a page. `None` if events were lost before it, or if it or a record isn't understood.
    pub fn read(&self, page: &[u8], mut each: impl FnMut(&[u8]) -> Option<()>) -> Option<()> {
        let length = number(page, &self.length).filter(|length| length & LOST_EVENTS == 0)?;
        let mut rest = page.get(self.records.start..)?.get(..(length % (1 << LENGTH_BITS)) as usize)?;
        while !rest.is_empty() {
            let (header, after) = rest.split_first_chunk()?;
            let (kind, delay) = (u32::from_le_bytes(*header) % 32, u32::from_le_bytes(*header) / 32);
            let len = match kind {
                PADDING if delay == 0 => after.len(),
                LONG_RECORD | PADDING => u32::from_le_bytes(*after.first_chunk()?) as usize,
                _ if TIMES.contains(&kind) => 4,
                words => 4 * words as usize,
            };
            let (body, after) = after.split_at_checked(len)?;
            match kind {
                LONG_RECORD => each(body.get(4..)?)?,
                1..PADDING => each(body)?,
                _ => {}
            }
            rest = after;
        }
        Some(())
    }
}

#[test]
fn records_come_without_padding_and_times_and_a_loss_is_no_page() {
    let pages = Pages::new(
        "\tfield: local_t commit;\toffset:8;\tsize:8;\n\tfield: char data;\toffset:16;\tsize:4080;",
    )
    .unwrap();
    let words: [u32; 13] = [1, 11, 30, 0, 29 | 32, 8, 0, 0, 8, 22, 1 | 64, 33, 29];
    let read = |flags: u64| {
        let page =
            [&[0; 8][..], &(52 | flags).to_le_bytes(), words.map(u32::to_le_bytes).as_flattened(), &[9; 8]]
                .concat();
        let mut found = Vec::new();
        pages
            .read(&page, |record| number(record, &(0..record.len())).map(|it| found.push(it)))
            .map(|()| found)
    };
    assert_eq!((read(0), read(LOST_EVENTS), read(0x100)), (Some(vec![11, 22, 33]), None, None));
    assert_eq!(place_of("\tfield:char name[32];\toffset:8;\tsize:32;\tsigned:0;", "name"), Some(8..40));
}
