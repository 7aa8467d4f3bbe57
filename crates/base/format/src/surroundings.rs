//! What a backup found on its machine, for the next backup and for a restore. It is kept in
//! [`Private::surroundings`](crate::snapshot::Private::surroundings), and is only advice: without it a backup reads more, and a
//! restore writes more and deletes nothing.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{
    Numbered, SnapshotId, Timestamp, WriterId,
    envelope::{self, Envelope},
};

use crate::series::Totals;

const SURROUNDINGS: Envelope = Envelope { name: "backup's surroundings", magic: *b"CRNU", version: 3 };

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Surroundings {
    /// A hash of the user and capabilities that the backup ran with.
    pub privileges: u64,
    /// By a hash of each path at which the volume differs from that of the folder above.
    pub volumes: BTreeMap<u64, Volume>,
    pub views: Vec<View>,
    /// `None` if that wasn't recorded.
    pub omissions: Option<Omissions>,
    /// `None` if the backup can't tell: it saved a command's output, or what another program had saved.
    pub coverage: Option<Coverage>,
    pub links: Vec<Link>,
    pub peaks: Vec<Peak>,
    /// A keyed hash of the names of the files that listed its paths, if any did.
    pub lists: Option<u64>,
    /// The inodes of files that the next backup must open although their stamps match, to check what went unread.
    /// Also those of folders that were closed after their files had been saved as public.
    pub unchecked: BTreeSet<u64>,
    /// The [`Self::links`] of earlier snapshots that lead nowhere now, for as long as a loss lies where they led.
    pub broken_links: Vec<Link>,
    pub covers: Vec<Cover>,
    /// The last backup with `--force` among this one and those that it was built on, or 0.
    #[n(12)]
    pub last_forced: WriterId,
    /// By a hash of each flawed path, the last snapshot that has it without a flaw. If several may be that one, the others follow
    /// under the next keys. The paths that don't fit share the entries from key 0 if they are saved, or else from 2^32, and
    /// the complement of the sum of the saved ones' hashes is a key without a value.
    #[n(13)]
    pub last_sound: BTreeMap<u64, Option<SnapshotId>>,
    /// By a hash of each path whose losses were accepted lately, the last backup that did so.
    #[n(14)]
    pub accepted: BTreeMap<u64, WriterId>,
    /// From level 7, the [`link_hash`] of each symlink at or above a named path which the backup followed. One above has a
    /// second, with an empty end.
    #[n(15)]
    pub followed: BTreeSet<u64>,
    /// From level 8: the backup has left out the cluster's credentials, also those that its parent had.
    #[n(16)]
    pub has_no_credentials: bool,
}

/// Stands for the symlink at an absolute `path` that leads, through any others, to the real path `end`. It holds no name, so an
/// erasure needn't revise it.
pub fn link_hash(path: &[u8], end: &[u8]) -> u64 {
    let hash = blake3::hash(&[path, b"\0", end].concat());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// A mount at or above a lost path, which the snapshot that is held for the loss didn't have. Its going takes nothing away.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Numbered)]
pub struct Cover {
    pub point: Vec<u8>,
    pub held: SnapshotId,
}

/// A part that has had more. It shows a loss that comes a little each night.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Peak {
    pub path: Vec<u8>,
    /// Both totals leave out the parts below it.
    pub most: Totals,
    /// Of the snapshot that had the most.
    pub time: Timestamp,
    /// What this snapshot has.
    pub left: Totals,
    /// From level 6, once the part has taken a step down.
    #[n(5)]
    pub descent: Option<Descent>,
    /// Only 0.6.0 used this: how many backups had followed the peak, if each had less than the one before.
    #[n(6)]
    pub falls: u32,
}

/// How a part has come down from its [`Peak`]. Each step is a snapshot that had less than any since the peak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Descent {
    pub steps: u32,
    /// These two are of the last step.
    pub low: Totals,
    pub time: Timestamp,
}

/// What the walk met within the named paths. The paths are absolute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Coverage {
    /// What it left out, or entered only on the way to a named path. A name that a pattern left out isn't listed,
    /// unless it is a marker.
    pub gaps: Vec<Vec<u8>>,
    /// The folders at which it entered another mount, or a Btrfs subvolume, also on the way to a named path. Each has a
    /// hash of what was mounted there, if that could be told.
    pub mounts: Vec<(Vec<u8>, Option<u64>)>,
}

/// A named path inside another, that leads through a symlink. The snapshot has the symlink, and has the files under
/// their real path. Both are absolute.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Link {
    pub named: Vec<u8>,
    pub real: Vec<u8>,
}

/// What the backup was told to leave out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Omissions {
    pub patterns: Vec<String>,
    pub skips_caches: bool,
    pub markers: Vec<Vec<u8>>,
    pub most_file_bytes: Option<u64>,
}

/// Where stamps were taken. The default stands for a volume that can't be told from others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Numbered)]
pub struct Volume {
    /// Changes whenever the volume is mounted anew.
    pub mount: u64,
    /// The same, except that a sealed volume keeps it across a restart, and an overlay while its layers keep theirs.
    pub life: u64,
}

/// A mount point that showed a folder which the backup also saved under its own name. Both paths are absolute.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct View {
    pub path: Vec<u8>,
    pub origin: Vec<u8>,
}

impl Surroundings {
    /// The form in records of levels 2 and 3.
    pub fn encode(&self) -> Vec<u8> {
        SURROUNDINGS.encode(self)
    }

    /// `None` for what any other version of Cairn wrote there.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (version, body) = SURROUNDINGS.open_versioned(bytes).ok()?;
        // Earlier versions lack the last fields, and a zero is how each one's absence is written.
        let rest: &[u8] = match version {
            1 => &[0; 8],
            2 => &[0; 7],
            _ => &[],
        };
        envelope::decode(&[body, rest].concat(), SURROUNDINGS.name).ok()
    }
}

#[test]
fn version_1_has_no_omissions() {
    let views = vec![View { path: b"/jail/usr".into(), origin: b"/usr".into() }];
    let old = SURROUNDINGS.at(1).encode(&(7u64, BTreeMap::<u64, Volume>::new(), &views));
    assert_eq!(Surroundings::decode(&old), Some(Surroundings { privileges: 7, views, ..Default::default() }));
}

#[test]
fn version_2_has_no_coverage() {
    let omissions = Some(Omissions { skips_caches: true, ..Default::default() });
    let old =
        SURROUNDINGS.at(2).encode(&(7u64, BTreeMap::<u64, Volume>::new(), Vec::<View>::new(), &omissions));
    assert_eq!(
        Surroundings::decode(&old),
        Some(Surroundings { privileges: 7, omissions, ..Default::default() })
    );
}
