//! Segments, with the hashes and lengths that a hostile host would make fit.
#![no_main]

#[path = "../../../crates/cluster/index/src/segment/mod.rs"]
mod segment;

use cairn_core::{GroupId, IdRange, ObjectId, ObjectRef, SegmentRef, envelope::Envelope};
use segment::{Header, Layout};

const HEADER: Envelope = Envelope { name: "segment header", magic: *b"CRNI", version: 1 };

libfuzzer_sys::fuzz_target!(|input: (u8, u8, u16, [(u64, u8); 6], (u8, u8), Vec<u16>, &[u8])| {
    let (bits, index, entries, fields, (wanted_bits, wanted_index), slot_ends, body) = input;
    let (range, entries) = (IdRange { bits, index: index.into() }, u32::from(entries));
    let mut layout = Layout { entries, fields: Default::default() };
    for (field, (base, bits)) in layout.fields.iter_mut().zip(fields) {
        (field.base, field.bits) = (base, bits);
    }
    let mut body = body.to_vec();
    if layout.is_valid() {
        body.resize(layout.body_bytes(), 0);
        for block in 0..layout.blocks() {
            for end in [layout.heads(block..block + 1).end, layout.tails(block..block + 1).end] {
                body[end - 4..end].copy_from_slice(&(!(block as u32)).to_le_bytes());
            }
        }
    }
    let mut header = [&[0; 8][..], &[bits], &range.index.to_le_bytes(), &entries.to_le_bytes()].concat();
    header.extend(fields.iter().flat_map(|(base, _)| base.to_le_bytes()));
    header.extend(fields.map(|(_, bits)| bits));
    header.extend(blake3::hash(&body).as_bytes());
    header.extend(slot_ends.into_iter().map(u32::from).chain([entries]).flat_map(u32::to_le_bytes));
    let header = HEADER.wrap(&header);
    let bytes = [&header[..], &body].concat();
    let object = ObjectRef { id: ObjectId(0), group: GroupId(0), len: bytes.len() as u32 };
    let listed = SegmentRef { object, hash: blake3::hash(&header).into(), range, entries, level: 0 };

    let _ = segment::check_size(&listed);
    if let Ok(decoded) = segment::decode(&listed, &bytes) {
        assert!(decoded.is_sorted() && decoded.iter().all(|entry| range.contains(&entry.chunk)));
    }
    // A read of one range sees the header and some blocks, and never the hash of the body.
    let wanted = IdRange { bits: wanted_bits, index: wanted_index.into() };
    if let Ok(header) = Header::decode(&listed, &bytes)
        && wanted.is_valid()
        && wanted.overlaps(range)
    {
        let blocks = header.blocks_of(wanted);
        let (heads, tails) = (&body[layout.heads(blocks.clone())], &body[layout.tails(blocks.clone())]);
        let _ = layout.decode(blocks.clone(), heads, tails);
        for block in layout.open_heads(blocks, heads).flatten() {
            block.keys().for_each(|key| block.places_of(key).for_each(drop));
        }
    }
});
