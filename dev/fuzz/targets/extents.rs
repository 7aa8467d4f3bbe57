//! Saved lists of extents, lines of the kernel's trace, and questions about a record. What two lists share must be in order.
#![no_main]

#[path = "../../../crates/host/source/src/watch/record.rs"]
mod record;

use std::ops::Range;

use cairn_core::envelope;
use cairn_source::{
    unchanged::{self, saved::Saved},
    watch::trace,
};

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8], &str)| {
    let (one, two, line) = input;
    let mut record = record::Record::new(0, 1 << 20);
    record.mark();
    record.note_write(trace::event_of(line).map_or(0..0, |(_, sectors)| sectors));
    if let Ok((mark, ranges)) = envelope::decode::<(record::Mark, Vec<Range<u64>>)>(one, "a question") {
        for range in ranges {
            assert!(record.unwritten(mark, &range).iter().all(|part| part.end <= range.end - range.start));
        }
    }
    if let Some((one, two)) = Saved::decode(one).zip(Saved::decode(two)) {
        assert!(one.list.common(&two.list).flat_map(|place| [place.start, place.end()]).is_sorted());
    }
    assert!(trace::event_of(line).is_none_or(|(_, sectors)| sectors.start <= sectors.end));
});
