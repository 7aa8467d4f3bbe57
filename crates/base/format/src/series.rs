//! How users name a series of snapshots, and what a snapshot of level 3 records so that expiry can't lose data unseen.

use cairn_core::{Numbered, SnapshotId, SourceId, Timestamp, WriterId};
use serde::{Deserialize, Serialize};

/// The id tells apart the series of one name, such as those of cloned machines.
pub fn is_called(wanted: &str, name: Option<&str>, source: SourceId) -> bool {
    name == Some(wanted) || short_id(source) == wanted
}

pub fn short_id(source: SourceId) -> String {
    format!("{:08x}", source.0 >> 32)
}

/// Regular files, and their sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Totals {
    pub files: u64,
    pub bytes: u64,
}

/// A fall to under one part in this many is a loss. Logs that are rotated and compressed fall less far.
pub const STEEP_FALL: u64 = 4;
/// Fewer files than this come and go as a matter of course.
pub const FEW_FILES: u64 = 16;

impl Totals {
    /// Whether these totals are nothing, or far below `earlier`.
    pub fn has_fallen_from(self, earlier: Self) -> bool {
        let is_steep = |now: u64, before: u64| now.saturating_mul(STEEP_FALL) < before;
        is_steep(self.bytes, earlier.bytes)
            || is_steep(self.files, earlier.files) && (self.files == 0 || earlier.files >= FEW_FILES)
    }
}

/// Why a snapshot is no proof that the earlier ones of its series are outdated. Such a snapshot expires nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// It holds a command's output or a pipe, and no name says what that is a backup of.
    Unnamed,
    /// It holds what came through a pipe, whose writer may have failed halfway.
    Pipe,
    /// Its job's name covers dumps that 0.4.0 kept apart, and nobody has confirmed that they are one thing.
    Mixed,
}

impl Doubt {
    /// Whether a series is [mixed](Self::Mixed), unless that has been confirmed. Give each snapshot's doubt and
    /// [feeder](Comparison::feeder), the newest backup's first.
    ///
    /// A host that records no feeders has looked at the earlier ones, and says in its own snapshot what it found.
    pub fn is_mixed(mut snapshots: impl Iterator<Item = (Option<Self>, Option<u64>)>) -> bool {
        match snapshots.next() {
            Some((_, Some(newest))) => snapshots.any(|(doubt, feeder)| {
                doubt == Some(Self::Mixed) || feeder.is_some_and(|feeder| feeder != newest)
            }),
            Some((doubt, None)) => doubt == Some(Self::Mixed),
            None => false,
        }
    }
}

/// What nodes may read of how a snapshot compares with the one before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Comparison {
    /// The writer of the snapshot that it was compared with, or 0 for the first of a series.
    pub with: WriterId,
    /// One for each snapshot that a [`Loss`] names.
    pub holds: Vec<Hold>,
    /// Its host chose its date. It is compared with no other snapshot, and none with it.
    pub is_import: bool,
    /// Only 0.4.0 wrote this: a keyed hash of the environment and the callers of a pipe or a command. Snapshots that differ in it
    /// may hold different things.
    #[n(4)]
    pub feeder: Option<u64>,
    /// The times of peaks from which parts are declining, though not yet lost. Expiry spares the first snapshot from each on.
    #[n(5)]
    pub declines: Vec<Timestamp>,
    /// The writers of the listed snapshots that were [`bypassed`], and that it or a forebear has been compared with since.
    #[n(6)]
    pub also_with: Vec<WriterId>,
    /// The last snapshots with sound copies of its flawed files. Expiry spares them.
    ///
    /// An import names other imports instead. The later of such a pair lacks a part of the earlier, which stays while it does.
    #[n(7)]
    pub spared: Vec<SnapshotId>,
}

/// An import names at most this many earlier ones in [`Comparison::spared`], and those then name the rest. Where each has another
/// path, each would otherwise name all before it.
pub const MOST_EARLIER_IMPORTS: usize = 16;

/// The backups that a later one took no account of, as happens when runs overlap. Give a series' backups by their writers in rising
/// order, each with its [`Comparison::with`]. It returns the place of each such backup, and of a later one that shows it.
pub fn bypassed(backups: &[(WriterId, Option<WriterId>)]) -> Vec<[usize; 2]> {
    let (mut found, mut oldest_parent, mut parentless) = (Vec::new(), None, None);
    for (at, &(writer, with)) in backups.iter().enumerate().rev() {
        let Some(with) = with else { continue };
        let mut witness = oldest_parent.filter(|&(parent, _)| parent < writer).map(|(_, later)| later);
        if with == WriterId(0) {
            witness = witness.or(parentless.replace(at));
        } else {
            oldest_parent = oldest_parent.into_iter().chain([(with, at)]).min();
        }
        found.extend(witness.map(|later| [at, later]));
    }
    found
}

/// What nodes may read of a snapshot's job. Unlike the ledger's entry for the job, it lasts as long as the snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct JobMark {
    /// A keyed hash of the job's name, if it has one.
    pub name: Option<SourceId>,
    /// A keyed hash of the guest that it saves, or else of the machine that it runs on.
    pub subject: u64,
}

/// Where a guest was saved. Nothing tells a clone from a guest that has moved, so each place keeps a history of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Place {
    /// Names the history. A guest that takes its bitmaps to another site takes this along.
    pub id: u64,
    /// A keyed hash of the machine, and of where the guest was found on it.
    pub site: u64,
    /// How often in a row the series has come back to a place that it had only just left.
    pub comebacks: u32,
}

impl Place {
    /// A place that has been left for longer was left for good. A weekly job comes back sooner.
    pub const LONGEST_TURN: std::time::Duration = std::time::Duration::from_secs(8 * 86_400);

    /// Whether two places have each had their turn twice. One move there and back isn't enough.
    pub fn alternates(&self) -> bool {
        self.comebacks >= 2
    }
}

/// Level 3 stores the feeder as a last hold with this time. That names no snapshot, so 0.3.0 passes over it.
const OF_A_FEEDER: Timestamp = Timestamp(u64::MAX);

impl Comparison {
    pub(crate) fn to_level3(&self) -> Self {
        let mut stored = self.clone();
        let as_hold = |feeder| Hold { snapshot: SnapshotId(feeder), since: OF_A_FEEDER };
        stored.holds.extend(stored.feeder.take().map(as_hold));
        stored
    }

    pub(crate) fn from_level3(mut stored: Self) -> Self {
        stored.feeder = stored.holds.pop_if(|hold| hold.since == OF_A_FEEDER).map(|hold| hold.snapshot.0);
        stored
    }
}

/// Asks expiry to spare an earlier snapshot of the series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Hold {
    pub snapshot: SnapshotId,
    /// When the loss was first seen.
    pub since: Timestamp,
}

/// What only the host and the admin may know of what a snapshot has and lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Contents {
    /// Each named path, each mount below one, and each of several dumps. Named paths are left out if the record has no room.
    pub parts: Vec<Part>,
    /// Those of earlier nights too, until they are mended or accepted.
    pub losses: Vec<Loss>,
    /// The first of the files that were unreadable, or changed while they were read.
    pub flaws: Vec<FlawedFile>,
    /// From level 8: a file whose saved bytes are no use, as it changed while it was read, didn't fit among the `flaws`.
    #[n(4)]
    pub has_unnamed_bad_copies: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Part {
    pub path: Vec<u8>,
    /// Of everything below it, other parts included. `None` if the tree couldn't be read back.
    pub totals: Option<Totals>,
    /// A mount whose coming, going and emptying is no loss.
    pub is_passing: bool,
}

/// A part that is missing, or has fallen steeply.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Loss {
    pub path: Vec<u8>,
    /// These two leave out the parts below it.
    pub had: Totals,
    pub has: Totals,
    /// The mount point of the file system that it lay on, while that is no longer mounted.
    pub unmounted: Option<Vec<u8>>,
    /// The last snapshot that had it.
    pub hold: Hold,
    /// From level 8, the time of the snapshot that `had` so much, if that was gone by then and a later one is held instead.
    #[n(6)]
    pub expired_peak: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct FlawedFile {
    pub path: Vec<u8>,
    /// In words.
    pub problem: String,
}

impl Loss {
    /// Stands for the losses that a record has no room to name. Nothing makes up for it.
    pub const UNNAMED: Totals = Totals { files: u64::MAX, bytes: u64::MAX };
}

impl std::fmt::Display for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { had, has, .. } = self;
        let path = cairn_core::escape(self.unmounted.as_ref().unwrap_or(&self.path));
        let more =
            if self.expired_peak.is_some() { ", and its fullest snapshot is no longer kept" } else { "" };
        match self.unmounted {
            Some(_) => write!(f, "{path} is no longer mounted"),
            None if *had == Self::UNNAMED => f.write_str("more paths have lost data than can be listed"),
            None if has.bytes == 0 => write!(f, "{path} has lost all its data"),
            None => write!(
                f,
                "{path} has fallen from {} files and {} bytes to {} and {}",
                had.files, had.bytes, has.files, has.bytes
            ),
        }?;
        f.write_str(more)
    }
}
