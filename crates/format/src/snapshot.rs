//! Snapshot records. The ledger lists them, and a copy lies on the nodes in case the ledger is lost.

use aws_lc_rs::aead::{Aad, NONCE_LEN, Nonce};
use bytes::Bytes;
use cairn_core::{
    ChunkId, Result, SnapshotId, SourceId, Timestamp, WriterId,
    envelope::{self, Envelope},
    error,
};
use serde::{Deserialize, Serialize};

use crate::{chunk::ChunkRef, keys::HostKeys};

const RECORD: Envelope = Envelope { name: "snapshot record", magic: *b"CRNS", version: 1 };

/// What only the host and the admin may know of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    pub root: ChunkRef,
    /// Absolute paths, as bytes.
    pub paths: Vec<Vec<u8>>,
    pub tags: Vec<String>,
    pub files: u64,
    pub bytes: u64,
    /// How many files were unreadable, or changed while they were read.
    pub flawed_files: u64,
}

/// A snapshot as nodes see it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotRecord {
    pub writer: WriterId,
    pub host: String,
    pub source: SourceId,
    /// When the writer opened, by the cluster's clock.
    pub time: Timestamp,
    pub root: ChunkId,
    /// [`Details`], encrypted.
    pub sealed: Bytes,
}

impl SnapshotRecord {
    pub fn seal(keys: &HostKeys, writer: WriterId, host: String, time: Timestamp, details: &Details) -> Self {
        let (source, root) = (keys.source(&details.paths), details.root.id);
        let mut record = Self { writer, host, source, time, root, sealed: Bytes::new() };
        let (clear, mut secret) = (record.clear(), envelope::encode(details));
        // The nonce is a keyed hash of all that it protects, so it repeats only when that does.
        let digest = keys.host.derive("snapshot nonce", &[&clear[..], &secret].concat()).0;
        let nonce = *digest.first_chunk::<NONCE_LEN>().expect("a hash is longer than a nonce");
        let cipher = keys.host.derive("snapshot", &[]).cipher();
        cipher
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(clear), &mut secret)
            .expect("a record is far below GCM's limit");
        record.sealed = [&nonce[..], &secret].concat().into();
        record
    }

    pub fn open(&self, keys: &HostKeys) -> Result<Details> {
        let refusal = || error!(Denied, "snapshot {} doesn't decrypt with this credential's key", self.id());
        let (&nonce, secret) = self.sealed.split_first_chunk().ok_or_else(refusal)?;
        let (cipher, mut secret) = (keys.host.derive("snapshot", &[]).cipher(), secret.to_vec());
        let plain =
            cipher.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(self.clear()), &mut secret);
        envelope::decode(plain.map_err(|_| refusal())?, RECORD.name)
    }

    pub fn id(&self) -> SnapshotId {
        SnapshotId(ChunkId(blake3::hash(&self.encode()).into()).prefix())
    }

    pub fn encode(&self) -> Vec<u8> {
        RECORD.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        RECORD.decode(bytes)
    }

    fn clear(&self) -> Vec<u8> {
        envelope::encode(&(self.writer, &self.host, self.source, self.time, self.root))
    }
}

#[test]
fn only_the_hosts_key_opens_an_unchanged_record() {
    let keys = |host| HostKeys::derive(&crate::keys::Key([1; 32]), host);
    let root = crate::chunk::Chunk::tree(&keys("a"), vec![], Bytes::new()).reference;
    let details =
        Details { root, paths: vec![b"/etc".to_vec()], tags: vec![], files: 1, bytes: 2, flawed_files: 0 };
    let record = SnapshotRecord::seal(&keys("a"), WriterId(1), "a".into(), Timestamp(5), &details);
    assert_eq!(SnapshotRecord::decode(&record.encode()).unwrap().open(&keys("a")).unwrap(), details);
    assert!(record.open(&keys("b")).is_err());
    assert!(SnapshotRecord { time: Timestamp(6), ..record }.open(&keys("a")).is_err());
}
