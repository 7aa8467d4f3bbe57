//! The binary log or the WAL. Each run saves the bytes that the server has written since the last as new [`Piece`]s, and takes the
//! others over from its parent. So the newest snapshot has the whole window, and its [`Index`] says what lies where.

mod saving;

use std::{
    collections::BTreeMap,
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use cairn_core::{Result, Timestamp, ensure, error};
use cairn_units::local_time;
use serde::{Deserialize, Serialize};

pub use self::saving::{Log, free_slot};
use crate::{
    Kind,
    layout::{Manifest, Position},
    store::Opened,
};

pub const FOLDER: &str = "/database-log";
const INDEX: &str = "index.json";
const TAIL_BYTES: u64 = 4096;
/// A binary log's first bytes have a flag that changes when the file is closed.
const CHANGING_BYTES: u64 = 23;

/// A stored format: add only fields that have a default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub version: u32,
    /// Oldest first. A gap lies between any two.
    pub chains: Vec<Chain>,
    pieces_made: u64,
    /// Only a base that began after this can be carried forward to the present.
    pub needs_base_after: Timestamp,
    /// What last broke the log.
    gap: Option<String>,
}

/// A stretch in which the log has run unbroken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    /// See [`Manifest::identity`].
    identity: String,
    pub began: Timestamp,
    /// It has every commit from before this.
    pub until: Timestamp,
    start: Position,
    pub(crate) end: Position,
    /// A hash of the bytes before `end`. If the server no longer has the same, its history has taken another turn.
    pub(crate) tail: String,
    pieces: Vec<Piece>,
    /// The first event of each binary log in hexadecimal digits, or the text of each of PostgreSQL's history files.
    pub(crate) heads: BTreeMap<String, String>,
}

/// Some bytes of one of the log's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    number: u64,
    pub file: String,
    pub from: u64,
    pub to: u64,
    /// Its commits were made between these two times.
    pub after: Timestamp,
    pub before: Timestamp,
    /// The cluster has lost it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_lost: bool,
}

/// What a server has written since a chain's end.
pub(crate) struct News {
    pub identity: String,
    /// Why the chain can't be continued.
    pub gap: Option<String>,
    pub folder: PathBuf,
    /// Each is a file, and the range of its new bytes.
    pub ranges: Vec<(String, u64, u64)>,
    pub end: Position,
    pub heads: BTreeMap<String, String>,
    /// Every commit from before `until` lies before `end`, and none from after `before`.
    pub until: Timestamp,
    pub before: Timestamp,
}

/// The part of a log that leads from a base to a time.
pub(crate) struct Replay {
    pub snapshot: Opened,
    pub pieces: Vec<Piece>,
    pub heads: BTreeMap<String, String>,
    /// What was committed before this whole second is replayed.
    pub target: Timestamp,
}

impl Index {
    pub(crate) fn read(snapshot: &Opened) -> Result<Self> {
        snapshot.json(&Path::new(FOLDER).join(INDEX))
    }

    /// The chain that has every commit up to `target`.
    pub(crate) fn chain_at(&self, target: Timestamp) -> Result<&Chain> {
        let later = self.chains.iter().position(|chain| target <= chain.until).ok_or_else(|| {
            let end = local_time(self.chains.last().map(|chain| chain.until).unwrap_or_default());
            error!(
                NoSuchSnapshot,
                "the saved log ends at {end}; choose an earlier time, or wait for the log's next backup"
            )
        })?;
        let (chain, before) = (&self.chains[later], self.chains[..later].last());
        match before {
            _ if chain.began <= target => Ok(chain),
            None => Err(error!(
                NoSuchSnapshot,
                "the saved log begins at {}; choose a later time",
                local_time(chain.began)
            )),
            Some(before) => Err(error!(
                NoSuchSnapshot,
                "the log has a gap from {} to {}; choose a time outside it",
                local_time(before.until),
                local_time(chain.began)
            )),
        }
    }
}

impl Chain {
    /// Whether the base was made of this very history, and no later than `target`.
    pub(crate) fn continues(&self, kind: Kind, base: &Manifest, target: Timestamp) -> bool {
        let has =
            |at: &Position| (place(kind, &self.start)..=place(kind, &self.end)).contains(&place(kind, at));
        base.identity == self.identity
            && self.began <= base.began
            && base.ended <= target
            && base.position.as_ref().is_some_and(has)
    }

    pub(crate) fn replay(
        &self,
        kind: Kind,
        snapshot: Opened,
        from: &Position,
        target: Timestamp,
    ) -> Result<Replay> {
        let is_earlier = |piece: &&Piece| (file_number(kind, &piece.file), piece.to) <= place(kind, from);
        let pieces = self.pieces.iter().skip_while(is_earlier).take_while(|piece| piece.after < target);
        let pieces = Vec::from_iter(pieces.cloned());
        for piece in &pieces {
            let (after, before) = (local_time(piece.after), local_time(piece.before));
            ensure!(
                !piece.is_lost,
                Corrupt,
                "the cluster has lost the log from {after} to {before}; choose another time"
            );
        }
        Ok(Replay { snapshot, pieces, heads: self.heads.clone(), target })
    }
}

impl Piece {
    fn name(&self) -> String {
        format!("{:010}", self.number)
    }

    pub(crate) fn path(&self) -> PathBuf {
        Path::new(FOLDER).join(self.name())
    }
}

/// A WAL segment has the same number in each timeline.
pub(crate) fn file_number(kind: Kind, file: &str) -> u64 {
    match kind {
        Kind::Mariadb => file.rsplit('.').next().and_then(|digits| digits.parse().ok()),
        Kind::Postgresql => file.get(8..).and_then(|digits| u64::from_str_radix(digits, 16).ok()),
    }
    .unwrap_or_default()
}

/// Orders the positions of one chain.
pub(crate) fn place(kind: Kind, position: &Position) -> (u64, u64) {
    (file_number(kind, &position.file), position.offset)
}

/// See [`Chain::tail`]. `None` if the file is gone, or is shorter.
pub(crate) fn tail_of(file: &Path, end: u64) -> Result<Option<String>> {
    let start = end.saturating_sub(TAIL_BYTES).max(CHANGING_BYTES).min(end);
    let mut bytes = vec![0; (end - start) as usize];
    match File::open(file).and_then(|file| file.read_exact_at(&mut bytes, start)) {
        Ok(()) => Ok(Some(crate::short_hash(bytes))),
        Err(cause)
            if matches!(cause.kind(), std::io::ErrorKind::NotFound | std::io::ErrorKind::UnexpectedEof) =>
        {
            Ok(None)
        }
        Err(cause) => Err(error!(Io, "can't read {file:?}: {cause}")),
    }
}
