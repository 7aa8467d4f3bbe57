//! Stored chunks and snapshot records. Whoever knows a chunk's key can encrypt anything under it, so this does.
#![no_main]

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use cairn_core::{ChunkId, SourceId, Timestamp, WriterId, numbered};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef, children_of},
    keys::{HostKeys, Key},
    snapshot::{Details, Private, Public, SnapshotRecord},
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

    // Nodes read a record's public part without any key, in each of its versions.
    let record = |sealed: Vec<u8>| SnapshotRecord {
        writer: WriterId(1),
        host: "web1".into(),
        source: SourceId(0),
        time: Timestamp(0),
        root: reference.id,
        sealed: sealed.into(),
    };
    let with_public = |version: u8| {
        record([b"cairn record", &[version][..], &(clear.len() as u32).to_le_bytes(), clear, secret].concat())
    };
    for record in [2, 3, 5].map(with_public) {
        let _ = (record.public(), record.owner(), record.precedence(), record.open_all(&keys));
    }

    // Whatever level 5 reads as a record's parts, it can also write and read again.
    if let Ok((details, private)) = numbered::decode::<(Details, Private)>(secret, "a record") {
        let public = with_public(5).public().ok().flatten().unwrap_or_default();
        let public = Public { is_numbered: true, ..public };
        let record = record(Vec::new()).with_additions(&keys, &details, &public, &private);
        assert_eq!(record.open_all(&keys).unwrap(), (details, Some(private)));
        assert_eq!(record.public().unwrap(), Some(Public { owner: None, ..public }));
    }
});
