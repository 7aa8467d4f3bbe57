//! A *revision* is a record that takes the place of a snapshot's earlier one, and keeps its id. Only an erasure and its
//! undoing write one. Wherever two records of one snapshot meet, the later revision counts.

use cairn_core::{ChunkId, Numbered, SnapshotId, WriterId, envelope};

use crate::{keys::Key, snapshot::SnapshotRecord};

/// What nodes may read of a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Revision {
    /// The snapshot's id, which is the digest of its first record.
    pub of: SnapshotId,
    /// The writer that stored this record. It orders the revisions.
    pub writer: WriterId,
    /// Shows that the admin wrote it. Any host can store a record that it never commits, and a recovery would find that.
    pub proof: [u8; 16],
}

/// The last erasure that is in force in a record. Only the host and the admin may read it.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Erasure {
    /// Absolute, and in order.
    pub paths: Vec<Vec<u8>>,
    /// The [`SnapshotRecord::former_id`] of the record that they were taken out of.
    pub former: SnapshotId,
}

impl Revision {
    pub fn new(admin: &Key, of: SnapshotId, writer: WriterId, root: ChunkId) -> Self {
        let hash = admin.derive("revision", &envelope::encode(&(of, writer, root)));
        Self { of, writer, proof: *hash.0.first_chunk().expect("a hash has 32 bytes") }
    }
}

impl SnapshotRecord {
    /// `None` for the record that the backup wrote.
    pub fn revision(&self) -> Option<Revision> {
        (self.version() >= 5).then(|| self.public().ok()??.revision)?
    }

    /// Of the records of one snapshot, the one with the greatest counts.
    pub fn revised_by(&self) -> Option<WriterId> {
        self.revision().map(|revision| revision.writer)
    }

    /// The id under which the trash keeps this record once a revision has replaced it.
    pub fn former_id(&self) -> SnapshotId {
        SnapshotId(!self.digest().0)
    }

    /// Whether it claims to be a revision that the holder of this key didn't write.
    pub fn is_forged_revision(&self, admin: &Key) -> bool {
        self.revision().is_some_and(|own| own != Revision::new(admin, own.of, own.writer, self.root))
    }
}
