//! Shard headers and bodies, volumes and their tables.
#![no_main]

#[path = "../../crates/store/src/shelf/volume.rs"]
mod volume;

use cairn_store::ShardHeader;
use volume::{Record, Table, VolumeName, record_bytes};

libfuzzer_sys::fuzz_target!(|input: (u16, u16, &[u8])| {
    let (start, len, bytes) = input;
    let end = |record: &Record| record.offset + record_bytes(&record.header);
    let scanned = VolumeName { number: 1, mark: 0 }.scan(bytes, 0);
    assert!(scanned.iter().all(|record| end(record) as usize <= bytes.len()));
    if let Ok(table) = Table::decode(bytes) {
        assert!(table.records.iter().all(|record| end(record) <= table.covered));
    }

    let Some((header, body)) = bytes.split_at_checked(ShardHeader::BYTES) else { return };
    let Ok(header) = ShardHeader::decode(header) else { return };
    let is_sound = header.verify(body).is_ok();
    let range = u32::from(start)..u32::from(start) + u32::from(len);
    if let Some(frames) = body.get(header.frames(&range)).filter(|_| range.end <= header.payload_len()) {
        let read = header.unframe(frames.to_vec(), &range);
        assert!(read.map_or(!is_sound, |payload| payload.len() == range.len()));
    }
});
