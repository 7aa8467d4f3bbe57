//! Saved lists of extents, and lines of the kernel's trace. What two lists share must be in order.
#![no_main]

use cairn_source::{unchanged::saved::Saved, watch::trace};

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8], &str)| {
    let (one, two, line) = input;
    if let Some((one, two)) = Saved::decode(one).zip(Saved::decode(two)) {
        assert!(one.list.common(&two.list).flat_map(|place| [place.start, place.end()]).is_sorted());
    }
    assert!(trace::sectors_of(line).is_none_or(|sectors| sectors.start <= sectors.end));
});
