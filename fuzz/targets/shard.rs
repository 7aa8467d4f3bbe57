//! Shard headers and bodies.
#![no_main]

use cairn_store::ShardHeader;

libfuzzer_sys::fuzz_target!(|input: (u16, u16, &[u8])| {
    let (start, len, bytes) = input;
    let Some((header, body)) = bytes.split_at_checked(ShardHeader::BYTES) else { return };
    let Ok(header) = ShardHeader::decode(header) else { return };
    let is_sound = header.verify(body).is_ok();
    let range = u32::from(start)..u32::from(start) + u32::from(len);
    if let Some(frames) = body.get(header.frames(&range)).filter(|_| range.end <= header.payload_len()) {
        let read = header.unframe(frames.to_vec(), &range);
        assert!(read.map_or(!is_sound, |payload| payload.len() == range.len()));
    }
});
