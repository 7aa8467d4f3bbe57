//! What an operation tells its caller beside its reply.

use std::fmt;

use serde::Serialize;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Notice {
    pub severity: Severity,
    pub topic: Topic,
    /// For people. Control characters in other people's names are escaped already.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// A step of the work, or a detail of the result.
    Info,
    /// The operation made a choice that the caller may not expect.
    Note,
    /// Data or a protection may be missing.
    Warning,
}

/// What a notice is about, for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    /// `latest` means an older snapshot, because the newer ones lack the path.
    OlderSnapshot,
    /// The list of snapshots may lack the newest.
    StaleList,
    /// A restore of `latest` leaves out what the host's other jobs saved.
    OtherJobs,
    /// The path is empty in this snapshot, and not in an earlier one.
    EmptyPath,
    /// Another series saved the same paths.
    OtherSeries,
    /// A guest is saved from two places in turn, so `latest` may be a clone's.
    GuestInTwoPlaces,
    /// A restored guest differs from the saved one in some part.
    GuestChanged,
    /// A snapshot that a mirror gave had been forgotten, or one that a recovery has listed may have been.
    ForgottenSnapshot,
    /// The snapshot's backup left out files, or they changed while it read them.
    IncompleteSnapshot,
    /// The snapshot lacks much of what an earlier one had.
    LostData,
    /// A part of a snapshot couldn't be read or restored.
    Unreadable,
    /// A path is a symlink, or lies behind one.
    Symlink,
    /// A restore leaves a path as it is, or empty.
    LeftAlone,
    /// A restore has replaced a file on a share, where a program may still write to the old one.
    ReplacedOnShare,
    /// Two names that had one inode number were saved with different bytes.
    SplitLink,
    /// A mirror or a recovery may not learn of a revocation.
    RevocationMayBeLost,
    /// The audit record has dropped old events.
    AuditRecordFull,
    /// A collection goes on without a node, or awaits one that is down.
    CollectionHindered,
    /// An erasure waits for backups, or some of its data may stay.
    Erasure,
    /// A mirror's manifest has no spare.
    ManifestLacksCopy,
    /// The credential can't read jobs' names.
    NamesEncrypted,
    /// How far a fill has come.
    FillProgress,
    /// A push to a mirror has begun unasked, or was interrupted.
    Mirror,
    /// A host can't back up, as it is over its quota.
    OverQuota,
    /// A new credential reads the backups that a host has made already.
    Handover,
    /// An import left out a host that was revoked.
    HostLeftOut,
    /// Two hosts have had one name, so lists call one of them otherwise.
    NameReused,
    /// A host has a new key, which some credential lacks.
    KeyRotated,
    /// A revoked credential still has the key of some hosts, until that is rotated.
    KeyKept,
    /// The audit record may lack a change.
    NotAudited,
    /// What a recovery does, and how far it has come.
    RecoveryProgress,
    /// Snapshots rest on copies that nobody has verified.
    Unverified,
    /// A recovery has put the snapshots on hold.
    OnHold,
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.severity {
            Severity::Info => f.write_str(&self.message),
            Severity::Note => write!(f, "note: {}", self.message),
            Severity::Warning => write!(f, "warning: {}", self.message),
        }
    }
}
