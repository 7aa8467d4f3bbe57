//! The key hierarchy. The admin key derives every other key, and nodes hold none of them.
//!
//! ```text
//! admin ─┬─ the fleet's secret
//!        ├─ the key of a name             for a host that was enrolled below level 5
//!        └─ group ── issuer ── host key   named by a KeyId, which each record carries
//! ```

use std::{ops::Deref, sync::Arc};

use aws_lc_rs::aead::{AES_256_GCM, LessSafeKey, UnboundKey};
use cairn_core::{HostId, Numbered, SourceId, envelope};
use serde::{Deserialize, Serialize};

use crate::snapshot::{SnapshotRecord, open_note};

/// 256 secret bits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl Key {
    /// A key for one purpose. Knowing it says nothing about this key, or about those for other purposes.
    pub fn derive(&self, purpose: &str, detail: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes()).update(&[0]).update(detail);
        Self(hasher.finalize().into())
    }

    /// From the admin's key.
    pub fn of_group(&self, group: u32) -> Self {
        self.derive("host group", &group.to_le_bytes())
    }

    /// From a group's key.
    pub fn of_issuer(&self, issuer: u32) -> Self {
        self.derive("issuer", &issuer.to_le_bytes())
    }

    /// From the admin's key. See [`KeyId::mask`].
    pub fn of_watchers(&self) -> Self {
        self.derive("watchers", &[])
    }

    pub(crate) fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("AES-256 takes 32 bytes"))
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}

/// Names one key of one host. It is no secret: the key follows from it only with the key of its group or its issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Numbered)]
pub struct KeyId {
    /// The key of a group derives all keys that name it, later ones included.
    pub group: u32,
    /// The key of an issuer derives only the keys that it has issued. Zero is the admin.
    pub issuer: u32,
    pub random: [u8; 16],
}

impl KeyId {
    /// The id of a key that the admin issues.
    pub fn new(random: [u8; 16]) -> Self {
        Self { group: 0, issuer: 0, random }
    }

    /// The key depends on whose it is, so a host that claims another's key id is given a key that opens nothing.
    pub fn derive(self, issuer: &Key, host_name: &str, enrolment: Option<Self>) -> Key {
        let enrolment = enrolment.map(|first| first.random);
        issuer.derive("host key", &envelope::encode(&(host_name, enrolment, self.random)))
    }

    /// Hides this key's [`HostKeys::note_key`] from all who lack the watchers' key, or reveals it again. No id is drawn twice,
    /// so each pad is used once.
    pub fn mask(self, watchers: &Key, note_key: Key) -> Key {
        let pad = watchers.derive("note key pad", &self.random);
        Key(std::array::from_fn(|at| note_key.0[at] ^ pad.0[at]))
    }
}

/// Whose a snapshot is, and which key opens it. A key id of `None` stands for the key that follows from the host's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Numbered)]
pub struct Owner {
    /// The two numbers in the host's certificate.
    pub host: HostId,
    pub credential: u32,
    /// The host's random id, which is that of its first key.
    pub enrolment: Option<KeyId>,
    pub key: Option<KeyId>,
}

/// What one host needs to write a snapshot, or to read one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostKeys {
    /// Shared by all hosts, so that equal content gets equal chunks.
    pub fleet: Key,
    /// Protects this host's trees and snapshots. A rotation replaces it.
    pub host: Key,
    /// The host's first key. It names the host's jobs and series, so that they outlast a rotation.
    pub naming: Key,
    /// What a record that is sealed with these keys says of its host.
    pub owner: Option<Owner>,
    /// Set for someone who may read the host's notes and nothing else.
    pub only_note_key: Option<Key>,
}

impl HostKeys {
    /// The keys of a host that has only ever had this one.
    pub const fn new(fleet: Key, host: Key) -> Self {
        Self { fleet, host, naming: host, owner: None, only_note_key: None }
    }

    /// The keys that follow from a name.
    pub fn derive(admin: &Key, host_name: &str) -> Self {
        Self::new(admin.derive("fleet", &[]), admin.derive("host", host_name.as_bytes()))
    }

    /// The keys that `owner` names. `host_name` is the name in the host's records.
    pub fn derive_for(admin: &Key, host_name: &str, owner: Option<Owner>) -> Self {
        let of_name = Self::derive(admin, host_name);
        let Some(Owner { enrolment, key, .. }) = owner else { return of_name };
        let derive = |id: Option<KeyId>| {
            id.map_or(of_name.host, |id| {
                id.derive(&admin.of_group(id.group).of_issuer(id.issuer), host_name, enrolment)
            })
        };
        Self { host: derive(key), naming: derive(enrolment), owner, ..of_name }
    }

    /// For a reader of [`crate::excerpt::Excerpts`]. The host's key is a blank, which opens nothing that a host wrote.
    pub fn for_excerpts(fleet: Key) -> Self {
        Self::new(fleet, Key([0; 32]))
    }

    pub fn is_for_excerpts(&self) -> bool {
        self.host == Key([0; 32])
    }

    /// Protects jobs' names and reasons. It opens no snapshot.
    pub fn note_key(&self) -> Key {
        self.only_note_key.unwrap_or_else(|| self.host.derive("note", &[]))
    }

    /// For the notes that name a customer's paths, which those who may read only jobs' notes can't open.
    pub fn for_paths(&self) -> Self {
        Self { only_note_key: Some(self.host.derive("path note", &[])), ..*self }
    }

    /// The id of [`HostKeys::host`].
    pub fn key_id(&self) -> Option<KeyId> {
        self.owner?.key
    }

    /// Names a set of paths, in whatever order they are given.
    pub fn source(&self, paths: &[Vec<u8>]) -> SourceId {
        let mut paths = paths.to_vec();
        paths.sort();
        let hash = self.naming.derive("source", &paths.join(&0)).0;
        SourceId(u64::from_le_bytes(*hash.first_chunk().expect("a key has 32 bytes")))
    }
}

/// All the keys that one host has had. It dereferences to the newest, with which the host writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyring(Arc<[HostKeys]>);

impl Keyring {
    /// Takes the keys oldest first. There must be at least one.
    pub fn new(keys: impl IntoIterator<Item = HostKeys>) -> Self {
        let ring = Self(keys.into_iter().collect());
        assert!(!ring.0.is_empty(), "every host has a key");
        ring
    }

    /// Oldest first.
    pub fn all(&self) -> &[HostKeys] {
        &self.0
    }

    /// The keys that `record` was sealed with. If the ring lacks those, the record refuses the ones that this returns.
    pub fn for_record(&self, record: &SnapshotRecord) -> HostKeys {
        let wanted = record.owner().and_then(|owner| owner.key);
        self.0.iter().copied().find(|keys| keys.key_id() == wanted).unwrap_or(**self)
    }

    pub fn open_paths(&self, sealed: &[u8]) -> Option<Vec<Vec<u8>>> {
        self.0.iter().rev().find_map(|keys| crate::snapshot::open_paths(keys, sealed))
    }

    /// A note doesn't name its key, so each is tried.
    pub fn open_note(&self, sealed: &[u8]) -> Option<String> {
        self.0
            .iter()
            .rev()
            .find_map(|keys| open_note(keys, sealed).or_else(|| open_note(&keys.for_paths(), sealed)))
    }
}

impl Deref for Keyring {
    type Target = HostKeys;

    fn deref(&self) -> &HostKeys {
        self.0.last().expect("every host has a key")
    }
}

impl From<HostKeys> for Keyring {
    fn from(keys: HostKeys) -> Self {
        Self::new([keys])
    }
}
