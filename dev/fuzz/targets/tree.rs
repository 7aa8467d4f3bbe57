//! Directory and file nodes, as a host with its own key could write them.
#![no_main]

use bytes::Bytes;
use cairn_core::ChunkId;
use cairn_format::tree::{DirectoryNode, Extent};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::Key,
};

libfuzzer_sys::fuzz_target!(|input: (u64, Vec<bool>, &[u8], &[u8])| {
    let (len, are_trees, base_content, content) = input;
    let named = |is_tree| {
        let kind = if is_tree { ChunkKind::Tree } else { ChunkKind::Data };
        ChunkRef { kind, id: ChunkId([0; 32]), key: Key([0; 32]) }
    };
    let children = are_trees.into_iter().map(named).collect();
    let chunk = Chunk { reference: named(true), children, content: Bytes::copy_from_slice(content) };
    let base = Chunk {
        reference: named(true),
        children: chunk.children.iter().skip(1).copied().collect(),
        content: Bytes::copy_from_slice(base_content),
    };
    let entries = match DirectoryNode::decode(&chunk) {
        Ok(DirectoryNode::Entries(entries)) => Some(entries),
        Ok(DirectoryNode::Amended(leaf)) => leaf.apply(&base).ok(),
        _ => None,
    };
    if let Some(entries) = entries {
        assert!(entries.is_sorted_by(|a, b| a.name < b.name));
        assert!(entries.iter().all(|entry| !entry.name.contains(&b'/') && entry.name != b".."));
    }
    if let Ok(parts) = (Extent { len, chunk: Some(chunk.reference) }).parts(&chunk) {
        assert_eq!(parts.iter().map(|part| part.len).sum::<u64>(), len);
    }
});
