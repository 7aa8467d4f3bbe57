//! Counts the files that one backup finds changed, for each named path and each home. It costs nothing for the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    hash::BuildHasher,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_content::{read::hash_of, totals::Onlooker};
use cairn_core::Timestamp;
use cairn_format::tree::{Content, Entry, Kind};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::{
    DAY_MS, WEEK_MS,
    noise::{is_packed, looks_encrypted},
};
use crate::survey::is_within;

/// So many of a folder's rewritten files are looked at, and as many of its new ones.
const SAMPLE: usize = 32;
/// These bound the memory, at about 8 MB each. Further homes count only with their named paths.
const MOST_HOMES: usize = 20_000;
const MOST_TRACES: usize = 400_000;

/// Says whether the start of a file of the source [`looks_encrypted`]. It also gets the [hash](hash_of) of the file's content.
pub type Heads<'a> = &'a dyn Fn(&Path, u64) -> bool;

pub struct Tally {
    pub(super) named: BTreeSet<PathBuf>,
    pub(super) accepted: BTreeSet<PathBuf>,
    /// The time of the last snapshot before each open suspicion, and of the parent.
    pub(super) starts: BTreeMap<PathBuf, Timestamp>,
    pub(super) parent_time: Timestamp,
    /// Whether a file counts only if it had been unchanged for a week by then.
    pub(super) skips_young_files: bool,
    pub(super) seen: Mutex<Seen>,
}

#[derive(Default)]
pub(super) struct Seen {
    folders: FxHashMap<PathBuf, Changes>,
    /// Hashes of the contents that have left their names, and of the [kinds](kind_of) of the names that have gone.
    traces: FxHashSet<u64>,
    /// How many names of each [packed kind](packed_kind_of) have gone, and how many have come.
    packed: FxHashMap<u64, [u64; 2]>,
}

/// What has changed in one named path or home. All but `written` and `added` count only the files that were old enough.
#[derive(Default)]
struct Changes {
    gone: u64,
    gone_bytes: u64,
    rewritten: Sampled,
    added: Sampled,
    written: i64,
}

#[derive(Default)]
struct Sampled {
    count: u64,
    /// Those whose paths have the lowest hashes.
    some: BTreeMap<u64, File>,
}

struct File {
    path: PathBuf,
    content: u64,
    bytes: u64,
    /// It is known at once for a file that lies in its listing.
    is_encrypted: Option<bool>,
}

/// What a backup has shown of one named path or home.
#[derive(Clone, Copy, Default)]
pub(super) struct Finding {
    pub hit: u64,
    /// It leaves out the files that were only moved, or replaced by something harmless.
    pub written: i64,
}

fn content_of(entry: Option<&Entry>) -> Option<(&Entry, &Content)> {
    entry.and_then(|entry| if let Kind::File(content) = &entry.kind { Some((entry, content)) } else { None })
}

/// Archives rotate and photographs are replaced, whereas ransomware keeps a name or gives it a new extension. So a new file is
/// harmless if one with its extension has gone from its folder.
fn kind_of(path: &Path) -> Option<u64> {
    path.extension().map(|it| FxBuildHasher.hash_one((path.parent(), it)))
}

/// Archives, media and blobs without an extension also go from one folder and come in another, but then in like numbers.
fn packed_kind_of(path: &Path) -> Option<u64> {
    let extension = path.extension().map(OsStr::as_bytes);
    extension.is_none_or(is_packed).then(|| FxBuildHasher.hash_one(extension))
}

impl Sampled {
    fn add(&mut self, path: &Path, content: &Content) {
        self.count += 1;
        let key = cairn_content::report::path_hash(path);
        if self.some.len() < SAMPLE || self.some.last_key_value().is_some_and(|(&last, _)| key < last) {
            let is_encrypted =
                if let Content::Inline(all) = content { Some(looks_encrypted(all)) } else { None };
            let (path, bytes) = (path.into(), content.size());
            self.some.insert(key, File { path, content: hash_of(content), bytes, is_encrypted });
            (self.some.len() > SAMPLE).then(|| self.some.pop_last());
        }
    }

    /// Scales up a sum over the sample.
    fn estimate(&self, sum: u64) -> u64 {
        (u128::from(sum) * u128::from(self.count) / self.some.len().max(1) as u128)
            .try_into()
            .unwrap_or(u64::MAX)
    }
}

impl Tally {
    /// The named path that `folder` lies in, the folder directly in that, and the home. The first two may be homes too.
    fn judged_folders<'p>(&self, folder: &'p Path) -> [Option<&'p Path>; 3] {
        let (mut home, mut below) = (None, None);
        for above in folder.ancestors() {
            if self.named.contains(above) {
                return [Some(above), below, home.filter(|_| home != below)];
            }
            let name = above.file_name().unwrap_or_default().as_bytes();
            if name.starts_with(b"home") || name == b"vhosts" || name == b"www" {
                home = below.or(home);
            }
            below = Some(above);
        }
        [None; 3]
    }

    /// It asks about the start of a few new files, where old ones have gone or changed.
    pub(super) fn findings(&self, heads: Heads) -> BTreeMap<PathBuf, Finding> {
        let Seen { folders, traces, packed } = std::mem::take(&mut *self.seen.lock());
        let is_moved = |file: &&File| traces.contains(&file.content);
        let is_encrypted = |file: &&File| {
            !is_moved(file) && file.is_encrypted.unwrap_or_else(|| heads(&file.path, file.content))
        };
        let judge = |Changes { gone, gone_bytes, rewritten, added, written }: Changes| {
            let in_place = rewritten.estimate(rewritten.some.values().filter(is_encrypted).count() as u64);
            let is_odd = |file: &&File| {
                let turnover = packed_kind_of(&file.path).and_then(|kind| packed.get(&kind));
                gone > 0
                    && kind_of(&file.path).is_none_or(|kind| !traces.contains(&kind))
                    && turnover.is_none_or(|[gone, come]| gone * 2 < *come)
            };
            let odd = Vec::from_iter(added.some.values().filter(is_odd).filter(is_encrypted));
            let odd_bytes = added.estimate(odd.iter().map(|file| file.bytes).fold(0, u64::saturating_add));
            let renamed = gone.min(added.estimate(odd.len() as u64));
            // Many files may have gone into one archive with a password.
            let is_archived = !odd.is_empty() && odd_bytes >= gone_bytes / 8;
            let archived = if is_archived { gone.saturating_sub(added.count) } else { 0 };
            let moved = added.estimate(added.some.values().filter(is_moved).count() as u64);
            let harmless = rewritten.count - in_place + (gone.min(added.count) - renamed).max(moved);
            Finding { hit: in_place + renamed + archived, written: written - harmless as i64 }
        };
        folders.into_iter().map(|(path, changes)| (path, judge(changes))).collect()
    }
}

impl Onlooker for Tally {
    fn see(&self, folder: &Path, old: Option<&Entry>, new: Option<&Entry>) {
        let (old, new) = (content_of(old), content_of(new));
        // The same bytes become other chunks under another key.
        let is_same = old.zip(new).is_some_and(|(old, new)| {
            old.1 == new.1
                || old.0.stamp.is_some() && (old.0.stamp, old.0.mtime) == (new.0.stamp, new.0.mtime)
        });
        let Some((entry, _)) = old.or(new).filter(|_| !is_same && !is_within(folder, &self.accepted)) else {
            return;
        };
        let (path, judged) = (folder.join(OsStr::from_bytes(&entry.name)), self.judged_folders(folder));
        let Seen { folders, traces, packed } = &mut *self.seen.lock();
        if let Some(kind) = packed_kind_of(&path).filter(|_| old.is_none() || new.is_none()) {
            packed.entry(kind).or_default()[usize::from(new.is_some())] += 1;
        }
        if let Some((_, content)) = old.filter(|_| traces.len() < MOST_TRACES) {
            traces.extend(kind_of(&path).filter(|_| new.is_none()).into_iter().chain([hash_of(content)]));
        }
        for (judged, is_named) in judged.into_iter().zip([true, false, false]) {
            let Some(judged) = judged else { continue };
            if !folders.contains_key(judged) && (is_named || folders.len() < MOST_HOMES) {
                folders.insert(judged.into(), Changes::default());
            }
            let Some(changes) = folders.get_mut(judged) else { continue };
            // A restore keeps this time, and not that of the inode's change.
            let modified = entry
                .mtime
                .seconds
                .saturating_mul(1000)
                .saturating_add((entry.mtime.nanoseconds / 1_000_000).into());
            let age =
                (self.starts.get(judged).unwrap_or(&self.parent_time).0 as i64).saturating_sub(modified);
            // A date that lay far ahead of its own snapshot says nothing of the file's age.
            let age = if modified > (self.parent_time.0 + DAY_MS) as i64 { i64::MAX } else { age };
            changes.written += i64::from(new.is_some()) - i64::from(old.is_some() && age < 0);
            let counts = age >= if self.skips_young_files { WEEK_MS as i64 } else { 0 };
            match (old, new) {
                (None, Some((_, new))) => changes.added.add(&path, new),
                (Some(_), Some((_, new))) if counts => changes.rewritten.add(&path, new),
                (Some((_, old)), None) if counts && old.size() > 0 => {
                    changes.gone += 1;
                    changes.gone_bytes = changes.gone_bytes.saturating_add(old.size());
                }
                _ => {}
            }
        }
    }

    fn forget(&self) {
        *self.seen.lock() = Seen::default();
    }
}
