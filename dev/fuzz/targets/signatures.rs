//! The index, the sheets and the landmarks in a host's log of signatures, as a crash or a bad disk could leave them.
#![no_main]

#[path = "../../../crates/host/content/src/cut/signatures/hashing.rs"]
mod hashing;
#[path = "../../../crates/host/content/src/cut/signatures/index.rs"]
mod index;
#[path = "../../../crates/host/content/src/cut/patches/landmarks.rs"]
mod landmarks;
#[path = "../../../crates/host/content/src/cut/signatures/sheet.rs"]
mod sheet;
#[cfg(target_arch = "x86_64")]
#[path = "../../../crates/host/content/src/cut/signatures/vectors.rs"]
mod vectors;

use std::sync::LazyLock;

use cairn_core::ChunkId;
use cairn_format::keys::Key;
use hashing::{MOST_DOUBLINGS, block_bytes};
use sheet::{Row, Sealer, Sheet};

static SEALER: LazyLock<Sealer> = LazyLock::new(|| Sealer::new(&Key([1; 32])));

libfuzzer_sys::fuzz_target!(|input: (u32, u8, Vec<(u16, u8)>, &[u8])| {
    let (log_bytes, doublings, flips, bytes) = input;
    let doublings = doublings % (MOST_DOUBLINGS + 1);
    let enveloped = [b"CRNG\x01", bytes, &[0; 4]].concat();
    if let Some(index) = index::Index::decode(&enveloped, log_bytes.into()) {
        assert!(index.slots.iter().all(|slot| slot.len <= slot.capacity && slot.end() <= log_bytes.into()));
        assert!(index.slots.is_sorted_by(|before, after| before.end() <= after.offset));
    }
    SEALER.coarsen(bytes.to_vec(), doublings);
    if let Some(marks) = landmarks::Landmarks::decode(&[b"CRNA\x02", bytes, &[0; 4]].concat()) {
        marks.find(log_bytes, u64::from(log_bytes) << 32);
    }

    // Whatever happens to a sound sheet, an entry that opens has the signatures of the chunk that its row names.
    let (chunks, mut sound): (Vec<_>, _) = (bytes.chunks(700).take(255).collect(), Sheet::default());
    for (number, chunk) in chunks.iter().enumerate() {
        SEALER.sign(Row::new(&ChunkId([number as u8; 32]), chunk.len(), chunk.len(), 0), chunk, &mut sound);
    }
    let mut damaged = sound.finish();
    let len = damaged.len();
    flips.iter().for_each(|&(at, bits)| damaged[usize::from(at) % len] ^= bits);
    let Some(mut coarse) = SEALER.coarsen(damaged, doublings) else { return };
    let rows = sheet::place_of_rows(&coarse, coarse.len()).unwrap();
    for (row, entry) in sheet::parse_rows(&coarse[rows.clone()], rows.start).unwrap() {
        let Some(found) = SEALER.open(&row, &mut coarse[entry]) else {
            assert!(!flips.is_empty());
            continue;
        };
        let blocks = chunks[usize::from(row.base[0])].chunks(block_bytes(doublings));
        let expected: Vec<_> = blocks.map(|block| SEALER.signer.sign(block, doublings)).collect();
        assert_eq!(found, expected);
    }
});
