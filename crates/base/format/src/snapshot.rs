//! Snapshot records. The ledger lists them, and a copy lies on the nodes in case the ledger is lost.
//!
//! A snapshot's id is the hash of its first record, so [`SnapshotRecord`] never changes. Whatever a later level adds goes
//! inside `sealed`, which nodes keep and pass on byte for byte, whether or not they can read it:
//!
//! ```text
//! version 1:                                            nonce[12] encrypt(details)               tag
//! version 2:  MARK[12] version:u8 len:u32 public[len]   nonce[12] encrypt(zstd(details private)) tag
//! version 3:  the same, with a comparison after `public`, and contents after `private`
//! version 5:  as version 2, with numbered fields in both parts. A version is its level, so there is no version 4
//! ```

use aws_lc_rs::aead::{Aad, MAX_TAG_LEN, NONCE_LEN, Nonce};
use bytes::Bytes;
use cairn_core::{
    ChunkId, Numbered, Result, SnapshotId, SourceId, Timestamp, WriterId, ensure,
    envelope::{self, Envelope},
    error, numbered,
};

use crate::{
    chunk::ChunkRef,
    keys::{HostKeys, Key, Owner},
    revision::{Erasure, Revision},
    series::{Comparison, Contents, Doubt, JobMark, Place},
    surroundings::Surroundings,
};

const RECORD: Envelope = Envelope { name: "snapshot record", magic: *b"CRNS", version: 1 };
/// Stands where version 1 has its nonce, which is a hash and so is never this.
const MARK: &[u8; NONCE_LEN] = b"cairn record";
const SEALED_VERSION: u8 = 5;
/// Every node keeps all records in memory. Paths are compressed from version 2, so about 100,000 fit.
const MAX_SEALED_BYTES: [u64; 2] = [256 << 10, 2 << 20];
/// A job's label, or a run's reason, once encrypted.
pub const MAX_NOTE_BYTES: usize = 512;
/// The most that a backup lets its record expand to. Every release reads that much.
const MAX_EXPANDED_BYTES: u64 = 64 << 20;
/// Backups up to 0.7.0 checked only the compressed size. This is 125,000 paths of the greatest length, each of which is there twice.
const MAX_READ_BYTES: u64 = 1 << 30;

/// What only the host and the admin may know of a snapshot. This is a stored type: add to [`Private`] instead.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Public {
    /// Some files were unreadable, or changed while they were read.
    pub is_flawed: bool,
    /// How many paths had files earlier in the series and have lost most or all, as when a disk isn't mounted.
    pub emptied_paths: u32,
    /// What it lacks, in words, from [`seal_note`]. The ledger keeps this after the snapshot has expired.
    pub reason: Bytes,
    pub uploaded: Uploaded,
    /// Makes this a record of level 3 at least, which stores it after the original fields.
    #[n(5)]
    pub comparison: Option<Comparison>,
    /// Why it outdates no earlier snapshot of its series.
    #[n(6)]
    pub expires_nothing: Option<Doubt>,
    /// Whose snapshot it is, and which key opens it. Sealing takes this from the keys.
    #[n(7)]
    pub owner: Option<Owner>,
    /// Set if this record has taken the place of the one that the backup wrote.
    #[n(8)]
    pub revision: Option<Revision>,
    /// `None` in the records of releases before 0.6.0.
    #[n(9)]
    pub job: Option<JobMark>,
    /// Only a guest's snapshot has one, from level 7.
    #[n(10)]
    pub place: Option<Place>,
    /// From level 7, the position of its job's spot check, if that is behind the snapshot's own time.
    #[n(11)]
    pub checked_until: Option<Timestamp>,
    /// Makes this a record of level 5. Any other lacks the fields that level 5 added, here and in [`Private`].
    #[serde(skip)]
    pub is_numbered: bool,
}

/// The chunks that a backup stored, in bytes after compression and before parity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Uploaded {
    /// Of files that the parent had in another version, patches included.
    pub changed_files: u64,
    pub new_files: u64,
    /// Of any file, where it didn't compress: archives, media, and whatever is encrypted.
    pub compressed_files: u64,
    /// Listings, and files' lists of chunks.
    pub metadata: u64,
}

impl Uploaded {
    pub fn sum(self) -> u64 {
        let Self { changed_files, new_files, compressed_files, metadata } = self;
        [changed_files, new_files, compressed_files, metadata].into_iter().fold(0, u64::saturating_add)
    }
}

impl std::ops::AddAssign for Uploaded {
    /// Nodes add up what hosts claim, so this must not overflow.
    fn add_assign(&mut self, other: Self) {
        self.changed_files = self.changed_files.saturating_add(other.changed_files);
        self.new_files = self.new_files.saturating_add(other.new_files);
        self.compressed_files = self.compressed_files.saturating_add(other.compressed_files);
        self.metadata = self.metadata.saturating_add(other.metadata);
    }
}

impl Public {
    pub fn is_complete(&self) -> bool {
        !self.is_flawed && self.emptied_paths == 0
    }
}

/// What level 2 adds to the [`Details`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Private {
    /// The name that the user gave the job, if any.
    pub job: Option<String>,
    /// The machine that ran it. Clones share a credential, but not this.
    pub machine: String,
    /// A keyed hash of the options that decide what is saved, other than the paths.
    pub recipe: u64,
    /// Whether it holds a command's output.
    pub is_stream: bool,
    /// The mount points at, above and below its paths.
    pub mounts: Vec<Vec<u8>>,
    /// The first of those paths in [`Public::emptied_paths`] that have no data left, or whose file system is gone.
    pub emptied: Vec<Vec<u8>>,
    /// At level 3 it is stored only beside a [`Public::comparison`].
    #[n(7)]
    pub contents: Contents,
    /// `None` if the backup didn't record them.
    #[n(8)]
    pub surroundings: Option<Surroundings>,
    /// The files that were saved as images, in layers. They lie in the folder that is the snapshot's first path.
    #[n(9)]
    pub disks: Vec<SavedDisk>,
    /// The next backup checks that their backing files are saved, without reading them again.
    #[n(10)]
    pub thin_images: Vec<ThinImage>,
    #[n(11)]
    pub erasure: Option<Erasure>,
    /// When its job began to prepare the source, by the host's clock. A volume's snapshot shows a moment before the writer opened.
    #[n(12)]
    pub prepared: Option<Timestamp>,
    /// Whether no saved image that needs another file is missing from `thin_images`.
    #[n(13)]
    pub has_all_thin_images: bool,
    /// Its guest wasn't running, and so may be a copy that a move has left behind. From level 7.
    #[n(14)]
    pub is_of_stopped_guest: bool,
    /// The names of those `disks` whose images were encrypted. From level 7.
    #[n(15)]
    pub encrypted_disks: Vec<String>,
}

/// A qcow2 image that was saved as a plain file, and needs another file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct ThinImage {
    pub path: Vec<u8>,
    /// As its header names it.
    pub backing_file: Vec<u8>,
}

/// What the next backup of an image must know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct SavedDisk {
    /// The name of its file.
    pub name: String,
    /// From whoever exported the disk. It names the one bitmap that has all changes since this snapshot.
    pub note: String,
}

/// Encrypts as much of `text` as fits in a note, which nodes keep for the host and the admin. Equal contexts and texts
/// give equal bytes.
pub fn seal_note(keys: &HostKeys, context: u64, text: &str) -> Bytes {
    let text = &text[..text.floor_char_boundary(MAX_NOTE_BYTES - NONCE_LEN - MAX_TAG_LEN)];
    let digest = keys.host.derive("note nonce", &[&context.to_le_bytes(), text.as_bytes()].concat());
    encrypt(keys.note_key(), digest, &[], text.into()).into()
}

pub fn open_note(keys: &HostKeys, sealed: &[u8]) -> Option<String> {
    String::from_utf8(decrypt(keys.note_key(), &[], sealed)?).ok()
}

/// Encrypts the paths of an erasure for their host. Unlike a note, they are never cut short.
pub fn seal_paths(keys: &HostKeys, context: u64, paths: &[Vec<u8>]) -> Bytes {
    let (keys, encoded) = (keys.for_paths(), envelope::encode(&paths));
    let digest = keys.host.derive("paths nonce", &[&context.to_le_bytes(), &encoded[..]].concat());
    encrypt(keys.note_key(), digest, PATHS_CONTEXT, encoded).into()
}

pub fn open_paths(keys: &HostKeys, sealed: &[u8]) -> Option<Vec<Vec<u8>>> {
    envelope::decode(&decrypt(keys.for_paths().note_key(), PATHS_CONTEXT, sealed)?, "erased paths").ok()
}

/// Keeps a note from passing for a list of paths.
const PATHS_CONTEXT: &[u8] = b"erased paths";

/// `digest` is a keyed hash of all that is protected, so the nonce repeats only when that does.
fn encrypt(key: Key, digest: Key, clear: &[u8], mut secret: Vec<u8>) -> Vec<u8> {
    let nonce = *digest.0.first_chunk::<NONCE_LEN>().expect("a hash is longer than a nonce");
    key.cipher()
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(clear), &mut secret)
        .expect("a record is far below GCM's limit");
    [&nonce[..], &secret].concat()
}

fn decrypt(key: Key, clear: &[u8], encrypted: &[u8]) -> Option<Vec<u8>> {
    let (&nonce, secret) = encrypted.split_first_chunk()?;
    let (nonce, mut secret) = (Nonce::assume_unique_for_key(nonce), secret.to_vec());
    let len = key.cipher().open_in_place(nonce, Aad::from(clear), &mut secret).ok()?.len();
    secret.truncate(len);
    Some(secret)
}

fn expanded_bytes(compressed: &[u8]) -> Option<u64> {
    zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten()
}

/// A snapshot as nodes see it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Numbered)]
pub struct SnapshotRecord {
    pub writer: WriterId,
    pub host: String,
    pub source: SourceId,
    /// When the writer opened, by the cluster's clock. An import has the date that its host gave.
    pub time: Timestamp,
    pub root: ChunkId,
    /// [`Details`], encrypted, and what later levels add.
    pub sealed: Bytes,
}

impl SnapshotRecord {
    /// Makes a record of level 1.
    pub fn seal(keys: &HostKeys, writer: WriterId, host: String, time: Timestamp, details: &Details) -> Self {
        Self::seal_in(keys, keys.source(&details.paths), writer, host, time, details)
    }

    /// Makes a record of level 1 in the series `source`, whatever its paths. A key with an id needs one of level 5.
    pub fn seal_in(
        keys: &HostKeys,
        source: SourceId,
        writer: WriterId,
        host: String,
        time: Timestamp,
        details: &Details,
    ) -> Self {
        let root = details.root.id;
        let record = Self { writer, host, source, time, root, sealed: Bytes::new() };
        if keys.key_id().is_some() {
            return record.with_additions(keys, details, &Public::default(), &Private::default());
        }
        record.sealing(keys, &[], envelope::encode(details))
    }

    /// Makes this a record of level 2, 3 or 5, in place of what it had sealed. Set its other fields first.
    pub fn with_additions(
        self,
        keys: &HostKeys,
        details: &Details,
        public: &Public,
        private: &Private,
    ) -> Self {
        let surroundings = || private.surroundings.as_ref().map(Surroundings::encode).unwrap_or_default();
        let (version, public, secret) = match &public.comparison {
            // Only level 5 can say which key this is, and only a cluster at that level issues such a key.
            _ if public.is_numbered || keys.key_id().is_some() => {
                let public = Public { owner: keys.owner, ..public.clone() };
                (5, numbered::encode(&public), numbered::encode(&(details, private)))
            }
            None => (2, envelope::encode(public), envelope::encode(&(details, private, surroundings()))),
            Some(comparison) => (
                3,
                envelope::encode(&(public, comparison.to_level3())),
                envelope::encode(&(details, private, surroundings(), &private.contents)),
            ),
        };
        let preamble = [&MARK[..], &[version], &(public.len() as u32).to_le_bytes(), &public].concat();
        let secret = zstd::bulk::compress(&secret, 3);
        self.sealing(keys, &preamble, secret.expect("any bytes can be compressed"))
    }

    fn sealing(self, keys: &HostKeys, preamble: &[u8], secret: Vec<u8>) -> Self {
        let clear = self.clear(preamble);
        let digest = keys.host.derive("snapshot nonce", &[&clear[..], &secret].concat());
        let encrypted = encrypt(keys.host.derive("snapshot", &[]), digest, &clear, secret);
        Self { sealed: [preamble, &encrypted].concat().into(), ..self }
    }

    pub fn most_bytes(version: u8) -> u64 {
        MAX_SEALED_BYTES[usize::from(version >= 2)]
    }

    /// Refuses a record whose `sealed` is too long for its version.
    pub fn check_size(version: u8, sealed_bytes: u64) -> Result<()> {
        let limit = Self::most_bytes(version);
        ensure!(sealed_bytes <= limit, Invalid, "too many paths or tags; back up a parent folder");
        Ok(())
    }

    /// Refuses a new record that a node or a reader would, were it `spare_bytes` longer.
    pub fn check_readable(&self, keys: &HostKeys, spare_bytes: u64) -> Result<()> {
        Self::check_size(self.version(), self.sealed.len() as u64 + spare_bytes)?;
        let (is_compressed, plain) = self.decrypted(keys)?;
        let len = if is_compressed { expanded_bytes(&plain) } else { Some(0) };
        ensure!(
            len.is_some_and(|len| len + spare_bytes <= MAX_EXPANDED_BYTES),
            Invalid,
            "the paths take over {} MiB; back up a parent folder",
            MAX_EXPANDED_BYTES >> 20
        );
        Ok(())
    }

    /// The version of `sealed`, which is also the level that its writer needed.
    pub fn version(&self) -> u8 {
        self.sealed.strip_prefix(MARK).and_then(|rest| rest.first().copied()).unwrap_or(1)
    }

    /// `None` for a record of level 1. Only [`SnapshotRecord::open`] shows that the host wrote this.
    pub fn public(&self) -> Result<Option<Public>> {
        let Some(public) = self.split()?.0 else { return Ok(None) };
        Ok(Some(match self.version() {
            ..3 => envelope::decode(public, RECORD.name)?,
            3 => {
                let (public, comparison) = envelope::decode(public, RECORD.name)?;
                Public { comparison: Some(Comparison::from_level3(comparison)), ..public }
            }
            _ => Public { is_numbered: true, ..numbered::decode(public, RECORD.name)? },
        }))
    }

    /// `None` for a record from below level 5, which only names its host, and was sealed with the key of that name.
    pub fn owner(&self) -> Option<Owner> {
        (self.version() >= 5).then(|| self.public().ok()??.owner)?
    }

    pub fn is_import(&self) -> bool {
        let comparison = self.public().ok().flatten().and_then(|public| public.comparison);
        comparison.is_some_and(|comparison| comparison.is_import)
    }

    /// The greatest of a series is the one that its next backup follows: the backup that began last, or for want of any, the
    /// latest import.
    pub fn precedence(&self) -> (bool, Timestamp, WriterId) {
        self.precedence_if(self.is_import())
    }

    /// The same, for a caller that has read whether it is an import.
    pub fn precedence_if(&self, is_import: bool) -> (bool, Timestamp, WriterId) {
        if is_import { (false, self.time, self.writer) } else { (true, Timestamp(0), self.writer) }
    }

    pub fn open(&self, keys: &HostKeys) -> Result<Details> {
        Ok(self.open_all(keys)?.0)
    }

    /// The second part is `None` for a record of level 1.
    pub fn open_all(&self, keys: &HostKeys) -> Result<(Details, Option<Private>)> {
        let (is_compressed, plain) = self.decrypted(keys)?;
        if !is_compressed {
            return Ok((envelope::decode(&plain, RECORD.name)?, None));
        }
        let expanded = self.expand(&plain)?;
        let (details, private, surroundings, contents): (_, _, &[u8], _) = match self.version() {
            ..3 => {
                let (details, private, surroundings) = envelope::decode(&expanded, RECORD.name)?;
                (details, private, surroundings, Contents::default())
            }
            3 => envelope::decode(&expanded, RECORD.name)?,
            _ => return numbered::decode(&expanded, RECORD.name).map(|(details, all)| (details, Some(all))),
        };
        Ok((details, Some(Private { contents, surroundings: Surroundings::decode(surroundings), ..private })))
    }

    /// Only [`Private::job`]. From level 5 it passes over the paths, which may take a second to decode.
    pub fn open_job(&self, keys: &HostKeys) -> Result<Option<String>> {
        #[derive(Numbered)]
        struct StartOfDetails {
            root: ChunkRef,
        }
        #[derive(Numbered)]
        struct StartOfPrivate {
            job: Option<String>,
        }
        if self.version() < 5 {
            return Ok(self.open_all(keys)?.1.and_then(|private| private.job));
        }
        let expanded = self.expand(&self.decrypted(keys)?.1)?;
        numbered::decode(&expanded, RECORD.name).map(|(StartOfDetails { .. }, StartOfPrivate { job })| job)
    }

    fn expand(&self, compressed: &[u8]) -> Result<Vec<u8>> {
        expanded_bytes(compressed)
            .filter(|&len| len <= MAX_READ_BYTES)
            .and_then(|len| zstd::bulk::decompress(compressed, len as usize).ok())
            .ok_or_else(|| error!(Corrupt, "the record of snapshot {} doesn't decompress", self.id()))
    }

    /// Also says whether the bytes are compressed, as they are from version 2.
    fn decrypted(&self, keys: &HostKeys) -> Result<(bool, Vec<u8>)> {
        let refusal = || error!(Denied, "snapshot {} doesn't decrypt with this credential's key", self.id());
        let (public, encrypted) = self.split()?;
        let clear = self.clear(&self.sealed[..self.sealed.len() - encrypted.len()]);
        let plain = decrypt(keys.host.derive("snapshot", &[]), &clear, encrypted).ok_or_else(refusal)?;
        Ok((public.is_some(), plain))
    }

    /// The id of its snapshot, which a revision keeps.
    pub fn id(&self) -> SnapshotId {
        self.revision().map_or_else(|| self.digest(), |revision| revision.of)
    }

    /// Names these very bytes. It is the id, unless this is a revision.
    pub fn digest(&self) -> SnapshotId {
        SnapshotId(ChunkId(blake3::hash(&self.encode()).into()).prefix())
    }

    pub fn encode(&self) -> Vec<u8> {
        RECORD.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        RECORD.decode(bytes)
    }

    /// Cuts `sealed` into its public part, if it has one, and all that follows. The id depends on this, so errors name the digest.
    fn split(&self) -> Result<(Option<&[u8]>, &[u8])> {
        let Some([version, rest @ ..]) = self.sealed.strip_prefix(MARK) else {
            return Ok((None, &self.sealed));
        };
        envelope::check_version("a snapshot's record", *version, SEALED_VERSION)?;
        ensure!(
            *version != 4,
            Corrupt,
            "the record of snapshot {} has a version that no release wrote",
            self.digest()
        );
        rest.split_first_chunk()
            .and_then(|(&len, rest)| rest.split_at_checked(u32::from_le_bytes(len) as usize))
            .map(|(public, encrypted)| (Some(public), encrypted))
            .ok_or_else(|| error!(Corrupt, "the record of snapshot {} is cut short", self.digest()))
    }

    fn clear(&self, preamble: &[u8]) -> Vec<u8> {
        [&envelope::encode(&(self.writer, &self.host, self.source, self.time, self.root)), preamble].concat()
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::ErrorKind;

    use super::*;
    use crate::{chunk::Chunk, series::Part};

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
    fn a_comparison_makes_a_record_of_level_3_which_also_has_its_contents() {
        let (record, details) = sample();
        let comparison = Some(Comparison { feeder: Some(7), ..Comparison::default() });
        let public = Public { comparison, ..Public::default() };
        let mut private = Private::default();
        private.contents.parts.push(Part { path: b"/etc".into(), totals: None, is_passing: false });
        let record = record.with_additions(&keys("a"), &details, &public, &private);
        assert_eq!((record.version(), record.public()), (3, Ok(Some(public))));
        assert_eq!(record.open_all(&keys("a")), Ok((details, Some(private))));
    }

    #[test]
    fn levels_3_and_5_keep_the_feeder_and_the_surroundings() {
        let (record, details) = sample();
        let surroundings = Some(Surroundings { privileges: 9, ..Surroundings::default() });
        let private = Private { surroundings, ..Private::default() };
        for (is_numbered, version) in [(false, 3), (true, 5)] {
            let comparison = Some(Comparison { feeder: Some(7), ..Comparison::default() });
            let public = Public { comparison, is_numbered, ..Public::default() };
            let record = record.clone().with_additions(&keys("a"), &details, &public, &private);
            assert_eq!((record.version(), record.public()), (version, Ok(Some(public))));
            assert_eq!(record.open_all(&keys("a")), Ok((details.clone(), Some(private.clone()))));
            for (at, byte) in record.sealed.iter().enumerate() {
                assert!(with_byte(&record, at, byte ^ 1).open(&keys("a")).is_err(), "byte {at}");
            }
        }
    }

    #[test]
    fn the_job_is_read_alone_at_each_level() {
        let (record, details) = sample();
        assert_eq!(record.open_job(&keys("a")), Ok(None));
        let mut private = Private { job: Some("mail".into()), ..Private::default() };
        private.contents.parts = vec![Part { path: vec![b'/'; 125], totals: None, is_passing: false }; 1000];
        for is_numbered in [false, true] {
            let public = Public { is_numbered, ..Public::default() };
            let record = record.clone().with_additions(&keys("a"), &details, &public, &private);
            assert_eq!(record.open_job(&keys("a")), Ok(private.job.clone()));
            assert!(record.open_job(&keys("b")).is_err());
        }
    }

    #[test]
    fn a_record_that_expands_too_far_is_refused_as_new_and_read_if_it_exists() {
        let (record, mut details) = sample();
        details.paths = (0..20_000).map(|number| format!("/{number:04000}").into()).collect();
        let record = record.with_additions(&keys("a"), &details, &Public::default(), &Private::default());
        assert!(record.check_readable(&keys("a"), 0).unwrap_err().message.contains("over 64 MiB"));
        assert!(record.open(&keys("a")) == Ok(details));
    }

    #[test]
    fn only_the_hosts_key_opens_a_note() {
        let note = seal_note(&keys("a"), 1, "/srv is missing");
        assert_eq!(open_note(&keys("a"), &note).as_deref(), Some("/srv is missing"));
        assert_eq!(seal_note(&keys("a"), 1, &"é".repeat(999)).len(), MAX_NOTE_BYTES);
        assert_eq!((open_note(&keys("b"), &note), open_note(&keys("a"), &[])), (None, None));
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
