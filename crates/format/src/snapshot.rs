//! Snapshot records. The ledger lists them, and a copy lies on the nodes in case the ledger is lost.
//!
//! A record's id is the hash of its bytes, so [`SnapshotRecord`] never changes. Whatever a later level adds goes
//! inside `sealed`, which nodes keep and pass on byte for byte, whether or not they can read it:
//!
//! ```text
//! version 1:                                            nonce[12] encrypt(details)           tag
//! version 2:  MARK[12] version:u8 len:u32 public[len]   nonce[12] encrypt(details private)   tag
//! ```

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
/// Stands where version 1 has its nonce, which is a hash and so is never this.
const MARK: &[u8; NONCE_LEN] = b"cairn record";
const SEALED_VERSION: u8 = 2;

/// What only the host and the admin may know of a snapshot. This is a stored type: add to [`Private`] instead.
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

/// What level 2 adds in the clear, for nodes to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Public {
    /// Whether the backup saved all that it was asked to.
    pub is_complete: bool,
}

/// What level 2 adds to the [`Details`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Private {
    /// The name of the series that the snapshot belongs to.
    pub job: Option<String>,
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
    /// [`Details`], encrypted, and what later levels add.
    pub sealed: Bytes,
}

impl SnapshotRecord {
    /// Makes a record of level 1.
    pub fn seal(keys: &HostKeys, writer: WriterId, host: String, time: Timestamp, details: &Details) -> Self {
        let (source, root) = (keys.source(&details.paths), details.root.id);
        let record = Self { writer, host, source, time, root, sealed: Bytes::new() };
        record.sealing(keys, &[], envelope::encode(details))
    }

    /// Makes this a record of level 2, in place of what it had sealed. Set its other fields first.
    pub fn with_additions(
        self,
        keys: &HostKeys,
        details: &Details,
        public: &Public,
        private: &Private,
    ) -> Self {
        let public = envelope::encode(public);
        let preamble = [&MARK[..], &[SEALED_VERSION], &(public.len() as u32).to_le_bytes(), &public].concat();
        self.sealing(keys, &preamble, envelope::encode(&(details, private)))
    }

    fn sealing(self, keys: &HostKeys, preamble: &[u8], mut secret: Vec<u8>) -> Self {
        let clear = self.clear(preamble);
        // The nonce is a keyed hash of all that it protects, so it repeats only when that does.
        let digest = keys.host.derive("snapshot nonce", &[&clear[..], &secret].concat()).0;
        let nonce = *digest.first_chunk::<NONCE_LEN>().expect("a hash is longer than a nonce");
        let cipher = keys.host.derive("snapshot", &[]).cipher();
        cipher
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(clear), &mut secret)
            .expect("a record is far below GCM's limit");
        Self { sealed: [preamble, &nonce, &secret].concat().into(), ..self }
    }

    /// The version of `sealed`, which is also the level that its writer needed.
    pub fn version(&self) -> u8 {
        self.sealed.strip_prefix(MARK).and_then(|rest| rest.first().copied()).unwrap_or(1)
    }

    /// `None` for a record of level 1. Only [`SnapshotRecord::open`] shows that the host wrote this.
    pub fn public(&self) -> Result<Option<Public>> {
        self.split()?.0.map(|public| envelope::decode(public, RECORD.name)).transpose()
    }

    pub fn open(&self, keys: &HostKeys) -> Result<Details> {
        Ok(self.open_all(keys)?.0)
    }

    /// The second part is `None` for a record of level 1.
    pub fn open_all(&self, keys: &HostKeys) -> Result<(Details, Option<Private>)> {
        let refusal = || error!(Denied, "snapshot {} doesn't decrypt with this credential's key", self.id());
        let (public, encrypted) = self.split()?;
        let clear = self.clear(&self.sealed[..self.sealed.len() - encrypted.len()]);
        let (&nonce, secret) = encrypted.split_first_chunk().ok_or_else(refusal)?;
        let (cipher, mut secret) = (keys.host.derive("snapshot", &[]).cipher(), secret.to_vec());
        let plain = cipher.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(clear), &mut secret);
        let plain = plain.map_err(|_| refusal())?;
        match public {
            None => Ok((envelope::decode(plain, RECORD.name)?, None)),
            Some(_) => {
                envelope::decode(plain, RECORD.name).map(|(details, private)| (details, Some(private)))
            }
        }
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

    /// Cuts `sealed` into its public part, if it has one, and all that follows.
    fn split(&self) -> Result<(Option<&[u8]>, &[u8])> {
        let Some([version, rest @ ..]) = self.sealed.strip_prefix(MARK) else {
            return Ok((None, &self.sealed));
        };
        envelope::check_version("a snapshot's record", *version, SEALED_VERSION)?;
        rest.split_first_chunk()
            .and_then(|(&len, rest)| rest.split_at_checked(u32::from_le_bytes(len) as usize))
            .map(|(public, encrypted)| (Some(public), encrypted))
            .ok_or_else(|| error!(Corrupt, "the record of snapshot {} is cut short", self.id()))
    }

    fn clear(&self, preamble: &[u8]) -> Vec<u8> {
        [&envelope::encode(&(self.writer, &self.host, self.source, self.time, self.root)), preamble].concat()
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::ErrorKind;

    use super::*;
    use crate::{chunk::Chunk, keys::Key};

    fn keys(host: &str) -> HostKeys {
        HostKeys::derive(&Key([1; 32]), host)
    }

    fn sample() -> (SnapshotRecord, Details) {
        let root = Chunk::tree(&keys("a"), vec![], Bytes::new()).reference;
        let details = Details {
            root,
            paths: vec![b"/etc".to_vec()],
            tags: vec![],
            files: 1,
            bytes: 2,
            flawed_files: 0,
        };
        (SnapshotRecord::seal(&keys("a"), WriterId(1), "a".into(), Timestamp(5), &details), details)
    }

    fn with_byte(record: &SnapshotRecord, at: usize, byte: u8) -> SnapshotRecord {
        let mut sealed = record.sealed.to_vec();
        sealed[at] = byte;
        SnapshotRecord { sealed: sealed.into(), ..record.clone() }
    }

    #[test]
    fn only_the_hosts_key_opens_an_unchanged_record() {
        let (record, details) = sample();
        assert_eq!(SnapshotRecord::decode(&record.encode()).unwrap().open(&keys("a")).unwrap(), details);
        assert_eq!((record.version(), record.public()), (1, Ok(None)));
        assert!(record.open(&keys("b")).is_err());
        assert!(SnapshotRecord { time: Timestamp(6), ..record }.open(&keys("a")).is_err());
    }

    #[test]
    fn additions_round_trip_and_no_byte_of_them_can_be_changed() {
        let (record, details) = sample();
        let (public, private) = (Public::default(), Private::default());
        let record = record.with_additions(&keys("a"), &details, &public, &private);
        assert_eq!((record.version(), record.public()), (2, Ok(Some(public))));
        assert_eq!(record.open_all(&keys("a")), Ok((details, Some(private))));
        for (at, byte) in record.sealed.iter().enumerate() {
            assert!(with_byte(&record, at, byte ^ 1).open(&keys("a")).is_err(), "byte {at}");
        }
    }

    #[test]
    fn a_record_of_a_later_level_is_newer_and_keeps_its_id() {
        let (record, details) = sample();
        let record = record.with_additions(&keys("a"), &details, &Public::default(), &Private::default());
        let later = with_byte(&record, MARK.len(), SEALED_VERSION + 1);
        assert_eq!(later.open(&keys("a")).unwrap_err().kind, ErrorKind::Newer);
        assert_eq!(later.public().unwrap_err().kind, ErrorKind::Newer);
        assert_eq!(SnapshotRecord::decode(&later.encode()).unwrap().id(), later.id());
    }
}
