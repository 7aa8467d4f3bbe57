//! The stable names of errors, for programs. `docs/reference/errors.md` lists them, and a test keeps that list whole.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::ErrorKind;

macro_rules! codes {
    ($($(#[$doc:meta])* $code:ident = $name:literal, $kind:ident;)+) => {
        /// Why something failed. A code's name never changes, and is never given another meaning.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum ErrorCode {
            $($(#[$doc])* $code,)+
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$code),+];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$code => $name,)+
                }
            }

            /// The kind that [`error!`](crate::error) gives an error of this code.
            pub fn kind(self) -> ErrorKind {
                match self {
                    $(Self::$code => ErrorKind::$kind,)+
                }
            }
        }
    };
}

codes! {
    /// No node answered, or too few voters are up to elect a leader.
    NoCluster = "no_cluster", Unavailable;
    /// Most of the nodes are down, so the others confirm no backup and no change, and replace no ledger.
    TooFewNodes = "too_few_nodes", Unavailable;
    /// A node has as many connections as it may have open files.
    Crowded = "crowded", Unavailable;
    /// A node's machine answers, but nothing listens at the node's address.
    NotRunning = "not_running", Unavailable;
    /// A node or a mirror is down, silent, overloaded or catching up.
    Unavailable = "unavailable", Unavailable;
    /// No snapshot has that id, or none fits the host, job or paths.
    NoSuchSnapshot = "no_such_snapshot", NotFound;
    /// The snapshot doesn't hold that path.
    NoSuchPath = "no_such_path", NotFound;
    /// A file or folder on this machine doesn't exist.
    NoSuchFile = "no_such_file", NotFound;
    /// No host has that name.
    NoSuchHost = "no_such_host", NotFound;
    /// No job has that name or id.
    NoSuchJob = "no_such_job", NotFound;
    /// No hold has that name.
    NoSuchHold = "no_such_hold", NotFound;
    /// No node has that name.
    NoSuchNode = "no_such_node", NotFound;
    /// No operator has that name.
    NoSuchOperator = "no_such_operator", NotFound;
    /// `cairn serve` knows no account of that name.
    NoSuchAccount = "no_such_account", NotFound;
    /// The account has no task with that id, or no longer.
    NoSuchTask = "no_such_task", NotFound;
    /// A request to `cairn serve` has no token, or one that is wrong, has expired or was revoked.
    BadToken = "bad_token", Denied;
    /// The account has a restore under way, or the caller has too many requests.
    Busy = "busy", Unavailable;
    /// An archive or an undo point would pass its limit.
    TooLarge = "too_large", Invalid;
    /// Something else is missing, such as a lost pack or an object of a mirror.
    NotFound = "not_found", NotFound;
    /// The credential file is missing, unreadable or damaged.
    BadCredential = "bad_credential", Invalid;
    /// The node at that address belongs to another cluster than the credential.
    WrongCluster = "wrong_cluster", Denied;
    /// The credential was revoked, or has expired.
    Revoked = "revoked", Denied;
    /// The backup would pass its host's quota.
    OverQuota = "over_quota", Denied;
    /// An operator stopped the backup with `cairn host stop`.
    Stopped = "stopped", Denied;
    /// The ledger has halted, or a recovery or a fill has yet to end.
    NeedsRecovery = "needs_recovery", Denied;
    /// The credential, or the keys of a bucket, don't allow this.
    Denied = "denied", Denied;
    /// The cluster has no room for new data.
    StoreFull = "store_full", Full;
    /// The mirror has no room.
    MirrorFull = "mirror_full", Full;
    /// A file system's quota for a user, group or project is used up.
    DiskQuota = "disk_quota", Full;
    /// A disk has no room.
    Full = "full", Full;
    /// A hold keeps the snapshot from being forgotten.
    Held = "held", Invalid;
    /// This needs a higher format level than the cluster has.
    LevelTooLow = "level_too_low", Invalid;
    /// The change can't be taken back or lowers redundancy, and nobody confirmed it.
    NotConfirmed = "not_confirmed", Invalid;
    /// The command line is wrong. The exit code is 2.
    Usage = "usage", Invalid;
    /// A request or a setting is wrong.
    Invalid = "invalid", Invalid;
    /// A signal stopped the command.
    Interrupted = "interrupted", Io;
    /// The backup reached the time at which it had to stop.
    OutOfTime = "out_of_time", Io;
    /// A system call failed.
    Io = "io", Io;
    /// Stored bytes failed their checks.
    Corrupt = "corrupt", Corrupt;
    /// A later release of Cairn wrote or sent this.
    Newer = "newer", Newer;
    /// The cluster changed while the command ran.
    Stale = "stale", Stale;
    /// The request was answered long ago, as when a virtual machine has gone back to an image of itself.
    SpentNonce = "spent_nonce", Fenced;
    /// The cluster closed this backup or restore, which had been silent for too long.
    Fenced = "fenced", Fenced;
    /// This node was removed from the cluster.
    Removed = "removed", Removed;
}

impl ErrorCode {
    /// The code of an error about which only its kind is known.
    pub fn of_kind(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::Unavailable => Self::Unavailable,
            ErrorKind::NotFound => Self::NotFound,
            ErrorKind::Denied => Self::Denied,
            ErrorKind::Full => Self::Full,
            ErrorKind::Invalid => Self::Invalid,
            ErrorKind::Io => Self::Io,
            ErrorKind::Corrupt => Self::Corrupt,
            ErrorKind::Newer => Self::Newer,
            ErrorKind::Stale => Self::Stale,
            ErrorKind::Fenced => Self::Fenced,
            ErrorKind::Removed => Self::Removed,
        }
    }

    /// The code of an error that a peer sent under the name `name`. A later release may send a name that is new.
    pub(crate) fn received(name: &str, kind: ErrorKind) -> Self {
        Self::ALL.iter().copied().find(|code| code.name() == name).unwrap_or(Self::of_kind(kind))
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Serialize for ErrorCode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

#[test]
fn the_manual_lists_every_code_and_no_other() {
    let rows = include_str!("../../../../docs/reference/errors.md")
        .lines()
        .filter_map(|row| row.strip_prefix("| `"));
    let listed = Vec::from_iter(rows.filter_map(|row| row.split('`').next()));
    assert_eq!(listed, Vec::from_iter(ErrorCode::ALL.iter().map(|code| code.name())));
    assert_eq!(std::collections::BTreeSet::from_iter(&listed).len(), listed.len(), "two codes share a name");
}
