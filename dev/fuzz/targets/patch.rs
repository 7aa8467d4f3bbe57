//! Patches, and the nodes that list them, as a host with its own key could write them.
#![no_main]

use bytes::Bytes;
use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
    tree::{Extent, MAX_BASES, apply_patch},
};

fn chunk(kind: ChunkKind, content: &[u8]) -> Chunk {
    let reference = ChunkRef { kind, id: ChunkId([0; 32]), key: Key([0; 32]) };
    Chunk { reference, children: Vec::new(), content: Bytes::copy_from_slice(content) }
}

libfuzzer_sys::fuzz_target!(|input: (u8, u8, [u8; 2], &[u8], &[u8])| {
    let (len, children, base_lengths, patch, rows) = input;
    let bases = base_lengths.map(|len| Bytes::from(vec![7; len.into()]));
    for len in [len.into(), 4 << 20, u64::MAX] {
        assert!(apply_patch(patch, &bases, len).is_none_or(|content| content.len() as u64 == len));
    }

    let keys = HostKeys::new(Key([1; 32]), Key([2; 32]));
    let patch = chunk(ChunkKind::Data, patch);
    let mut node = chunk(ChunkKind::Tree, &[b"\x01P", rows].concat());
    node.children = vec![patch.reference; children.into()];
    let whole = Extent { len: len.into(), chunk: Some(node.reference) };
    for region in whole.parts(&node).into_iter().flatten().filter(|region| region.patch.is_some()) {
        assert!((2..=1 + MAX_BASES).contains(&region.chunks().count()));
        let bases = bases.iter().cycle().map(|base| chunk(ChunkKind::Data, base));
        let content = region.bytes(&keys, &mut [patch.clone()].into_iter().chain(bases).map(Ok));
        assert!(content.is_err() || content.is_ok_and(|content| content.len() as u64 == region.len));
    }
});
