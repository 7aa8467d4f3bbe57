//! Stored chunks and snapshot records. Whoever knows a chunk's key can encrypt anything under it, so this does.
#![no_main]

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef, children_of},
    keys::{HostKeys, Key},
    snapshot::SnapshotRecord,
};

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (clear, secret) = input;
    let keys = HostKeys::new(Key([1; 32]), Key([2; 32]));
    let reference = ChunkRef { kind: ChunkKind::Data, id: ChunkId([0; 32]), key: Key([3; 32]) };

    // The nonce, if there is one, ends the clear part. Zeros suit both cases.
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &reference.key.0).unwrap());
    let mut sealed = secret.to_vec();
    cipher
        .seal_in_place_append_tag(Nonce::assume_unique_for_key([0; 12]), Aad::from(clear), &mut sealed)
        .unwrap();
    let stored = [clear, &sealed].concat();
    assert!(Chunk::open(&keys, &reference, &stored).is_err(), "no content has that id");

    let tree = blake3::keyed_hash(b"cairn format 1: the id of a tree", clear.get(1..).unwrap_or_default());
    let _ = children_of(&ChunkId(tree.into()), &stored);
    let _ = SnapshotRecord::decode(secret).and_then(|record| record.open(&keys));
});
