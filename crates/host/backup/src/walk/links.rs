//! A file with several names may change between their turns, in any look. Its names would then have different versions, and be
//! restored as different files. So the last look reads none of them, and gives each the latest version that any has got.

use cairn_format::tree::{Entry, Time};
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::folder::Folder;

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
}

impl Links {
    pub fn has_any(&self) -> bool {
        !self.0.lock().latest.is_empty()
    }

    /// `entry` must be free of flaws, and `status` is from before its first read.
    pub fn note_saved(&self, folder: &Folder, status: &Status, entry: &Entry) {
        let (key, Versions { latest, bytes }) =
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
