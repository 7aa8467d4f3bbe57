//! Pack headers. What is accepted must lie inside the pack.
#![no_main]

use cairn_core::{GroupId, ObjectId, ObjectRef};

libfuzzer_sys::fuzz_target!(|input: (u32, &[u8])| {
    let (len, tail) = input;
    let pack = ObjectRef { id: ObjectId(0), group: GroupId(0), len };
    for listed in cairn_format::pack::decode_header(pack, tail).into_iter().flatten() {
        assert!(listed.entry.place.range().end <= len);
    }
});
