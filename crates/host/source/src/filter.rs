//! What a backup leaves out.

use std::{
    collections::BTreeSet,
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
};

use cairn_core::Result;
use cairn_format::surroundings::Omissions;
use rustix::{
    fs::{CWD, Dir, DirEntry, FileType, OFlags},
    io::{self, Errno},
};

use super::{
    inspect::{self, Status},
    own_keys::OwnKeys,
    patterns::Patterns,
    trust::volume,
};

/// It is left out of every snapshot, so it has a name that no folder of the user's would.
pub const CACHE_FOLDER_NAME: &str = "cairn-backup-cache";
/// The start of the names of the folders in which a job reads snapshots of volumes. Other backups keep out of them.
pub const SNAPSHOT_PREFIX: &str = "cairn-snapshot-";
pub const SNAPSHOT_ID_BYTES: usize = 24;
const CACHE_TAG_NAME: &[u8] = b"CACHEDIR.TAG";
const CACHE_TAG_SIGNATURE: &[u8; 43] = b"Signature: 8a477f597d28d172789f06886806bc55";

/// Only `own_keys` applies to a path that the backup names.
#[derive(Default)]
pub struct Filter {
    pub patterns: Option<Patterns>,
    /// Leave out the content of directories with a `CACHEDIR.TAG`.
    pub skip_caches: bool,
    /// Leave out all else in a directory that has one of these names.
    pub markers: Vec<Vec<u8>>,
    /// Leave out regular files that are larger.
    pub most_file_bytes: Option<u64>,
    /// Save mount points as empty directories. A btrfs subvolume that isn't mounted is no mount point.
    pub one_file_system: bool,
    /// Named paths, absolute, that are saved as symlinks if they are such. Their folders are followed as usual.
    pub exact: BTreeSet<PathBuf>,
    pub own_keys: OwnKeys,
}

impl Filter {
    /// For the snapshot to keep. `None` if there are too many patterns.
    pub fn record(&self) -> Option<Omissions> {
        Some(Omissions {
            patterns: self.patterns.as_ref().map_or(Some(Vec::new()), |patterns| patterns.texts.clone())?,
            skips_caches: self.skip_caches,
            markers: self.markers.clone(),
            most_file_bytes: self.most_file_bytes,
        })
    }

    /// It differs between two filters that may leave out different names.
    pub fn digest(&self) -> u64 {
        let Self { patterns, skip_caches, markers, most_file_bytes, one_file_system, exact, own_keys } = self;
        let exact = Vec::from_iter(exact.iter().map(|path| path.as_os_str().as_encoded_bytes()));
        let patterns = patterns.as_ref().map(|patterns| patterns.digest);
        volume::hash((
            patterns,
            skip_caches,
            markers,
            most_file_bytes,
            one_file_system,
            exact,
            own_keys.digest(),
        ))
    }

    pub fn from_record(recorded: Omissions) -> Result<Self> {
        let Omissions { patterns, skips_caches, markers, most_file_bytes } = recorded;
        let patterns = Patterns::new(&patterns, &[] as &[&Path])?;
        Ok(Self { patterns, skip_caches: skips_caches, markers, most_file_bytes, ..Self::default() })
    }

    /// Whether `name` is left out for what it is, whatever the patterns say.
    pub fn omits(&self, directory: BorrowedFd, name: &[u8], file_type: FileType) -> io::Result<bool> {
        Ok(look_for_cairns_own(directory, name, file_type)?
            || self.most_file_bytes.is_some()
                && find(directory, name)?.is_some_and(|found| self.is_too_large(&found)))
    }

    /// The name in `directory`, if any, for which the rest of it is left out. In doubt there is none, and all is saved.
    pub fn marker_in(&self, directory: BorrowedFd) -> Option<&[u8]> {
        self.look_for_markers(directory).find(|(_, is_there)| *is_there == Ok(true)).map(|(name, _)| name)
    }

    /// The same for whoever would delete what isn't marked. In doubt it fails.
    pub fn has_marker(&self, directory: BorrowedFd) -> io::Result<bool> {
        self.look_for_markers(directory).try_fold(false, |has_any, (_, is_there)| Ok(has_any || is_there?))
    }

    fn look_for_markers<'a>(
        &'a self,
        directory: BorrowedFd,
    ) -> impl Iterator<Item = (&'a [u8], io::Result<bool>)> {
        let tag = self
            .skip_caches
            .then(|| (CACHE_TAG_NAME, begins_with(directory, CACHE_TAG_NAME, CACHE_TAG_SIGNATURE)));
        let look = move |name: &'a Vec<u8>| (&name[..], find(directory, name).map(|found| found.is_some()));
        tag.into_iter().chain(self.markers.iter().map(look))
    }

    /// Whether the patterns keep a backup of `named` out of a `folder` below it. Both are absolute.
    pub fn excludes_folder(&self, named: &Path, folder: &Path) -> bool {
        let Some(patterns) = &self.patterns else { return false };
        let (mut progress, named_depth) = (patterns.start(), named.iter().count());
        folder.iter().map(|name| name.as_encoded_bytes()).enumerate().skip(1).any(|(depth, name)| {
            let is_excluded = depth >= named_depth && patterns.rules(&progress, name).exclude(true);
            progress = patterns.enter(&progress, name);
            is_excluded
        })
    }

    /// Whether a backup of `named` has nothing to save in a `folder` below it, markers apart. Both are absolute, and wait for
    /// no server. In doubt, it has.
    pub fn finds_nothing_in(&self, named: &Path, folder: &Path) -> bool {
        let open = |path: &Path, flags| {
            inspect::open(
                CWD,
                path.as_os_str().as_encoded_bytes(),
                flags | OFlags::DIRECTORY | OFlags::NOFOLLOW,
            )
        };
        let is_marked =
            |path| open(path, OFlags::PATH).is_ok_and(|open| self.marker_in(open.as_fd()).is_some());
        let has_markers = self.skip_caches || !self.markers.is_empty();
        if has_markers && folder.ancestors().take_while(|above| *above != named).any(is_marked) {
            return true;
        }
        let names = folder.iter().skip(1).map(|name| name.as_encoded_bytes());
        let reached = self.patterns.as_ref().map(|patterns| (patterns, patterns.reach(names)));
        let is_left_out = |entry: DirEntry| {
            let (name, kind) = (entry.file_name().to_bytes(), entry.file_type());
            let rules = reached
                .as_ref()
                .map(|(patterns, progress)| patterns.rules(progress, name))
                .unwrap_or_default();
            matches!(name, b"." | b"..")
                || match kind {
                    FileType::Unknown => rules.exclude(true) && rules.exclude(false),
                    kind => rules.exclude(kind == FileType::Directory),
                }
        };
        let listing = open(folder, OFlags::RDONLY).and_then(Dir::new);
        listing.is_ok_and(|mut listing| listing.all(|entry| entry.is_ok_and(is_left_out)))
    }

    pub fn is_marker(&self, name: &[u8]) -> bool {
        self.skip_caches && name == CACHE_TAG_NAME || self.markers.iter().any(|marker| marker == name)
    }

    pub fn is_too_large(&self, status: &Status) -> bool {
        status.file_type == FileType::RegularFile
            && self.most_file_bytes.is_some_and(|most| status.size > most)
    }
}

/// Whether `name` is a cache of Cairn's, or holds a node's shards. A cache holds keys, and saving shards would store
/// the cluster in itself each night. Whatever else lies on a node's disk is saved.
pub fn is_cairns_own(directory: BorrowedFd, name: &[u8], file_type: FileType) -> bool {
    look_for_cairns_own(directory, name, file_type) == Ok(true)
}

fn look_for_cairns_own(directory: BorrowedFd, name: &[u8], file_type: FileType) -> io::Result<bool> {
    match (file_type, name) {
        (FileType::Directory, b"volumes" | b"shards" | b"staging" | b"copies") => {
            // In a folder that several may write to, one user's label mustn't hide another's files.
            let owner = |name| find(directory, name).map(|found| found.map(|found| found.uid()));
            Ok(begins_with(directory, b"label", b"CDSK")? && owner(b"label")? == owner(name)?)
        }
        (FileType::Directory, _) => Ok(name == CACHE_FOLDER_NAME.as_bytes() || is_snapshot_name(name)),
        // These notes of the cluster lie beside a cache's folder.
        (FileType::RegularFile, _) if name.starts_with(b"nodes-") => begins_with(directory, name, b"CRNK"),
        (FileType::RegularFile, _) if name.starts_with(b"ledger-") => begins_with(directory, name, b"CRNE"),
        (FileType::RegularFile, _) if name.starts_with(b"map-") => begins_with(directory, name, b"CRMP"),
        (FileType::RegularFile, _) if name.starts_with(b"checked-") => begins_with(directory, name, b"CRCK"),
        _ => Ok(false),
    }
}

/// Whether `name` is one of the folders of a mirror that lies in `directory`. If a node's backup saved them, each push
/// would mirror the one before.
pub fn is_part_of_mirror(directory: BorrowedFd, name: &[u8]) -> bool {
    let owner = |name| {
        let found = Status::at(directory, name, false).ok();
        found.filter(|found| found.file_type == FileType::Directory).map(|found| found.uid())
    };
    // A mirror never removes its first manifest. In a folder that several may write to, it speaks only for its owner.
    let first = [&b"manifests/0000001"[..], b"manifests/0000001.copy"];
    matches!(name, b"manifests" | b"packs" | b"index" | b"catalogue" | b"probes" | b"suspects")
        && owner(b"manifests").is_some_and(|uid| owner(name) == Some(uid))
        && first.iter().any(|manifest| begins_with(directory, manifest, b"CRMM") == Ok(true))
}

/// A user's own `cairn-snapshot-old` is saved.
pub fn is_snapshot_name(name: &[u8]) -> bool {
    let id = name.strip_prefix(SNAPSHOT_PREFIX.as_bytes()).unwrap_or_default();
    id.len() == SNAPSHOT_ID_BYTES && id.iter().all(u8::is_ascii_alphanumeric)
}

fn find(directory: BorrowedFd, name: &[u8]) -> io::Result<Option<Status>> {
    match Status::at(directory, name, false) {
        // A file system may also refuse the name for its length or its letters.
        Err(Errno::NOENT | Errno::NOTDIR | Errno::NAMETOOLONG | Errno::INVAL | Errno::ILSEQ) => Ok(None),
        found => found.map(Some),
    }
}

fn begins_with<const N: usize>(directory: BorrowedFd, name: &[u8], expected: &[u8; N]) -> io::Result<bool> {
    let mut start = [0; N];
    // Opening a device could have effects.
    if find(directory, name)?.is_some_and(|found| found.file_type == FileType::RegularFile) {
        io::pread(inspect::open_file(directory, name, false)?, &mut start, 0)?;
    }
    Ok(start == *expected)
}
