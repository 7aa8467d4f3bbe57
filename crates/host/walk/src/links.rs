//! A file with several names may change between their turns, in any look. Its names would then have different versions, and be
//! restored as different files. So the last look reads none of them, and gives each the latest version that any has got.
//! Where it can't, the names that still differ are a flaw.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    hash::{BuildHasher, RandomState},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_changes::Inodes;
use cairn_content::{
    folder::{Folder, PathHash},
    report::{Flaw, Report},
};
use cairn_core::envelope;
use cairn_format::tree::{Content, Entry, Kind, Time};
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    Walked,
    following::Following,
    index::{Tops, Ways},
    old::OldListing,
};

/// They take some 40 MB.
const MOST_CHANGED: usize = 900_000;
/// Any further files are left as their names were read.
const MOST_BYTES: usize = 4 << 20;

/// A device and an inode, and whether the name lies in an open folder. One in a closed folder must not share its chunks.
type Key = ((u64, u64), bool);

/// The latest versions of the local files with several names that have changed during the pass, each with its ctime.
#[derive(Default)]
pub struct Links(Mutex<Versions>);

#[derive(Default)]
struct Versions {
    latest: FxHashMap<Key, (Time, Entry)>,
    bytes: usize,
    /// Every such file, by its device and inode.
    changed: FxHashMap<(u64, u64), Changed>,
}

#[derive(Clone, Copy)]
struct Changed {
    /// It had its inode when the pass began. Otherwise an entry with that number may be another file's.
    is_old: bool,
    first_name: Option<Version>,
    is_split: bool,
}

/// Hashes of all that a restore compares, to tell whether two entries are one file. Zero is one that the entry lacks.
#[derive(Clone, Copy)]
struct Version([u32; 3]);

impl Version {
    fn of(entry: &Entry, hasher: &RandomState) -> Self {
        let shared =
            envelope::encode(&(entry.permissions, entry.uid, entry.gid, &entry.xattrs, entry.size()));
        let by_chunks = match &entry.kind {
            Kind::File(Content::Inline(bytes)) => Some(bytes.clone()),
            _ => entry.chunk().map(|chunk| chunk.id.0.into()),
        };
        let by_digest = entry.hard_link.and_then(|link| link.digest).map(Vec::from);
        let by_stamp = entry.stamp.map(|it| envelope::encode(&(it.ctime.seconds, it.ctime.nanoseconds)));
        let hash = |sign: Vec<u8>| hasher.hash_one((&shared, sign)) as u32 | 1;
        Self([Some(by_chunks.unwrap_or_default()), by_digest, by_stamp].map(|sign| sign.map_or(0, hash)))
    }

    fn is_same(self, other: Self) -> bool {
        self.0.into_iter().zip(other.0).any(|(one, other)| one == other && one != 0)
    }
}

impl Links {
    pub fn has_any(&self) -> bool {
        !self.0.lock().latest.is_empty()
    }

    /// Returns `false` if there is no room to follow the file.
    pub fn note_changed(&self, status: &Status, is_old: bool) -> bool {
        let changed = &mut self.0.lock().changed;
        let has_room = changed.len() < MOST_CHANGED || changed.contains_key(&status.identity());
        if has_room {
            let unjudged = Changed { is_old, first_name: None, is_split: false };
            changed.entry(status.identity()).or_insert(unjudged).is_old &= is_old;
        }
        has_room
    }

    pub fn changed_inodes(&self) -> Inodes {
        self.0.lock().changed.keys().map(|(_, inode)| *inode).collect()
    }

    /// Reports the files whose names a restore wouldn't join. A new name, which only moves the ctime, splits no file.
    pub fn name_split_files(self, walked: &Walked, following: &Following, report: &Report) {
        let (mut changed, hasher) = (self.0.into_inner().changed, RandomState::new());
        if changed.is_empty() {
            return;
        }
        let ways =
            following.ways_to(changed.keys().map(|(_, inode)| *inode)).map(|ways| (ways, following.tops()));
        each_link(walked, ways.as_ref(), report, |_, inode, entry| {
            if let Some(file) = changed.get_mut(&inode) {
                let version = Version::of(entry, &hasher);
                file.is_split |= !file.first_name.get_or_insert(version).is_same(version);
            }
        });
        changed.retain(|_, file| file.is_split);
        if changed.is_empty() {
            return;
        }
        let mut names = BTreeMap::<_, Vec<_>>::new();
        each_link(walked, ways.as_ref(), report, |folder, inode, entry| {
            let Some(file) = changed.get(&inode) else { return };
            let path = folder.join(OsStr::from_bytes(&entry.name));
            let now = || Status::at(rustix::fs::CWD, path.as_os_str().as_bytes(), true);
            if file.is_old || now().is_ok_and(|now| now.identity() == inode) {
                names.entry(inode).or_default().push((path, Version::of(entry, &hasher)));
            }
        });
        for names in names.values().filter(|names| names.iter().any(|(_, it)| !it.is_same(names[0].1))) {
            let unnamed = names.iter().filter(|(path, _)| !report.may_be_flawed(path));
            unnamed.for_each(|(path, _)| report.flaw(path, Flaw::NamesDiffer));
        }
    }

    /// `entry` must be free of flaws, and `status` is from before its first read.
    pub fn note_saved(&self, folder: &Folder, status: &Status, entry: &Entry) {
        let (key, Versions { latest, bytes, .. }) =
            ((status.identity(), folder.is_public()), &mut *self.0.lock());
        let earlier = latest.get(&key);
        if earlier.is_some_and(|(ctime, _)| *ctime > status.stamp.ctime) {
            return;
        }
        *bytes -= latest.remove(&key).map_or(0, |(_, entry)| entry.weight());
        if *bytes < MOST_BYTES {
            *bytes += entry.weight();
            latest.insert(key, (status.stamp.ctime, entry.clone()));
        }
    }

    /// The latest version of what has this entry's device and inode, under this entry's name, if that differs.
    pub fn later_than(&self, folder: &Folder, old: &Entry) -> Option<(Time, Entry)> {
        let key = (old.hard_link.map(|link| (link.device, link.inode))?, folder.is_public());
        let (ctime, latest) = self.0.lock().latest.get(&key).cloned()?;
        Some((ctime, Entry { name: old.name.clone(), ..latest })).filter(|(_, latest)| latest != old)
    }
}

/// Calls `visit` with the folder, the device and inode, and the entry of each saved name of a file that has several. Below
/// the tops that are followed, it keeps to the `ways`.
fn each_link(
    walked: &Walked,
    ways: Option<&(Ways, Tops)>,
    report: &Report,
    mut visit: impl FnMut(&Path, (u64, u64), &Entry),
) {
    let open = |top, path: PathHash, is_above_followed| {
        let is_followed =
            ways.and_then(|(_, tops)| tops.get(&path.key()).copied()).unwrap_or(is_above_followed);
        let is_passed_by = is_followed && ways.is_some_and(|(ways, _)| !ways.contains(&path.key()));
        (OldListing::new(Some(top).filter(|_| !is_passed_by)), path, is_followed)
    };
    let (mut listings, mut folder) = (vec![open(walked.root, PathHash::root(), false)], PathBuf::from("/"));
    while let Some((listing, path, is_followed)) = listings.last_mut().filter(|_| !report.is_stopped()) {
        match listing.pop(&walked.trees) {
            Some(Entry { kind: Kind::Directory(top), name, .. }) => {
                let below = open(top, path.of(&name), *is_followed);
                listings.push(below);
                folder.push(OsStr::from_bytes(&name));
            }
            Some(entry) => {
                entry.hard_link.iter().for_each(|link| visit(&folder, (link.device, link.inode), &entry))
            }
            None => {
                listings.pop();
                folder.pop();
            }
        }
    }
}
