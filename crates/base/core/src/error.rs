//! One error type for the whole product. It crosses the wire with its kind, its message and its code.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::{ErrorCode, Level};

pub type Result<T, E = Error> = std::result::Result<T, E>;

const FIRST_RELEASE: &str = "still runs Cairn 0.1.0, and must be upgraded";

/// Kinds are split by what the caller should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// A node is down, silent, overloaded or catching up. Try again, or try another.
    Unavailable,
    /// The ledger has closed this writer. Open a new one and check every reference again.
    Fenced,
    /// The request was planned against a state that has since changed. Plan again.
    Stale,
    /// The thing named doesn't exist.
    NotFound,
    /// Bytes failed their checks. Use another copy, or repair.
    Corrupt,
    /// A disk has no room.
    Full,
    /// The credential doesn't allow this.
    Denied,
    /// The request or setting is wrong. Fix the input.
    Invalid,
    /// A local system call failed.
    Io,
    /// A later build wrote or sent this. Nothing is wrong with it, so never discard it, rebuild it or blame its
    /// writer: stop, and upgrade.
    Newer,
    /// The node that asks was removed from the cluster. Whoever it serves should try another.
    Removed,
}

/// Decide by `kind` or `code`. The message is for people.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Received")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    pub code: ErrorCode,
}

/// An error inside a peer's reply. Releases before 0.5.0 send no code.
#[derive(Deserialize)]
struct Received {
    kind: ErrorKind,
    message: String,
    #[serde(default)]
    code: String,
}

impl From<Received> for Error {
    fn from(Received { kind, message, code }: Received) -> Self {
        Self::received(kind, message, &code)
    }
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), code: ErrorCode::of_kind(kind) }
    }

    /// Names the cause more exactly. The kind stays as it is.
    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { code, ..self }
    }

    /// An error as a peer sent it, with the name of its code, which may be empty.
    pub fn received(kind: ErrorKind, message: String, code: &str) -> Self {
        Self { kind, code: ErrorCode::received(code, kind), message }
    }

    pub fn is(&self, kind: ErrorKind) -> bool {
        self.kind == kind
    }

    /// Whether stored bytes were read, and made no sense to this build.
    pub fn is_undecodable(&self) -> bool {
        matches!(self.kind, ErrorKind::Newer | ErrorKind::Corrupt)
    }

    /// Decides between damage and a later format, by the level that clients may write. The bytes can't decide it: any
    /// host can claim a later version, and a later format may fail a check before its version is reached.
    pub fn judged_at(self, client_level: Level) -> Self {
        let cause = self.message.trim_end_matches("; upgrade Cairn");
        match (self.kind, client_level > Level::NEWEST) {
            (ErrorKind::Newer, false) => {
                Self::new(ErrorKind::Corrupt, format!("{cause}; no host of this cluster may write that"))
            }
            (ErrorKind::Corrupt, true) => Self::new(
                ErrorKind::Newer,
                format!(
                    "{cause}, or is of format level {client_level}, which this build can't read; upgrade Cairn"
                ),
            ),
            _ => self,
        }
    }

    /// Says that a node can't be reached because it has yet to be upgraded. To all but a recovery it is simply down.
    pub fn from_first_release(address: &str) -> Self {
        Self::new(ErrorKind::Unavailable, format!("{address} {FIRST_RELEASE}"))
    }

    /// Says that a node is well, but that this host must wait for its turn.
    pub fn crowded() -> Self {
        crate::error!(
            Crowded,
            "a node has as many connections as it may have open files; raise its limit, such as LimitNOFILE"
        )
    }

    pub fn is_from_first_release(&self) -> bool {
        self.message.contains(FIRST_RELEASE)
    }
}

/// Builds an [`Error`] from an [`ErrorCode`], of which each kind has a general one: `error!(Corrupt, "pack {id} is cut short")`.
#[macro_export]
macro_rules! error {
    ($code:ident, $($message:tt)+) => {
        $crate::Error::new($crate::ErrorCode::$code.kind(), format!($($message)+)).with_code($crate::ErrorCode::$code)
    };
}

/// Returns an [`Error`] unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::error!($kind, $($message)+));
        }
    };
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull => error!(Full, "{error}"),
            io::ErrorKind::QuotaExceeded => error!(DiskQuota, "{error}"),
            io::ErrorKind::NotFound => error!(NoSuchFile, "{error}"),
            _ => error!(Io, "{error}"),
        }
    }
}

/// Says what was being done when an error arose, and keeps its kind and its code.
pub trait Context<T> {
    fn context<D: fmt::Display>(self, doing: impl FnOnce() -> D) -> Result<T>;
}

impl<T, E: Into<Error>> Context<T> for Result<T, E> {
    fn context<D: fmt::Display>(self, doing: impl FnOnce() -> D) -> Result<T> {
        self.map_err(|error| {
            let error = error.into();
            Error { message: format!("{}: {}", doing(), error.message), ..error }
        })
    }
}
