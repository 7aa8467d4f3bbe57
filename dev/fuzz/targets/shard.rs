//! Shard headers and bodies, volumes and their tables.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/cluster/store-disk/src/shard_store/volume.rs"]
mod volume;

use cairn_store_client::ShardHeader;
use volume::{Table, VolumeName};

/// The volume's code expects this beside it. Here a later version is just more bad bytes.
mod failures {
    pub fn unless_damaged<T>(decoded: cairn_core::Result<T>) -> cairn_core::Result<Option<T>> {
        Ok(decoded.ok())
    }
}

libfuzzer_sys::fuzz_target!(|input: (u16, u16, &[u8])| {
    let (start, len, bytes) = input;
    let (name, window) = (VolumeName { number: 1, mark: 0 }, bytes.len() as u64);
    let (scanned, next) = name.scan(bytes, 0, window + u64::from(len)).unwrap();
    assert!(
        scanned.iter().all(|(record, _)| record.end() <= window) && next.is_none_or(|next| next.end > window)
    );
    if let Ok(table) = Table::decode(bytes) {
        assert!(table.records.iter().all(|record| record.end() <= table.covered));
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
