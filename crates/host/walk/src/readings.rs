//! The files that this pass has read before the walk came to their names: for the [`scout`](super::scout), or under
//! another name.
//!
//! A reading serves a name only if the walk finds there the very inode, size and times that the file had when it was
//! opened. So it is what the walk would have got, had it come by at that moment of the pass. Any reading may be
//! forgotten, and the file is then read again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cairn_content::{
    folder::Folder,
    store::{Spool, cache::FileCache},
};
use cairn_core::envelope;
use cairn_format::{
    chunk::ChunkRef,
    tree::{Content, Entry, Extent, Kind, Xattr},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::moment::Moment;
use cairn_source::inspect::Status;

/// At most 10 MB. It just fills a hash table of a power of two.
pub const MOST_READINGS: usize = 917_000;

/// A hash of all that must be equal for a reading to serve.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Subject([u8; 16]);

impl Subject {
    pub fn of(folder: &Folder, name: &[u8], status: &Status) -> Self {
        // A server may make its inode numbers up, and a name that is a mount point may be on any file system.
        let is_any_name = status.has_other_names
            && status.device == folder.status.device
            && !folder.ground().has_foreign_clock();
        let place = (!is_any_name).then_some((folder.path_hash, name));
        let times = [status.stamp.ctime, status.mtime()].map(|time| (time.seconds, time.nanoseconds));
        // A name in a closed folder must not share the chunks of one in an open folder.
        let all = (status.identity(), times, status.size, place, folder.is_public());
        Self(*blake3::hash(&envelope::encode(&all)).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    fn prefix(self) -> u32 {
        u32::from_le_bytes(*self.0.first_chunk().expect("a subject has 16 bytes"))
    }
}

#[derive(Serialize, Deserialize)]
struct Reading {
    subject: Subject,
    inline: Vec<u8>,
    extent: Option<(u64, Option<ChunkRef>)>,
    xattrs: Vec<Xattr>,
    digest: Option<[u8; 16]>,
    stamped: bool,
}

pub struct Readings {
    pass_start: Moment,
    /// Spares most passes the hash and the lock.
    has_any: AtomicBool,
    /// Where the readings are, by the prefixes of their subjects. Of two with one prefix, the later stays.
    kept: Mutex<(FxHashMap<u32, u32>, Spool)>,
}

impl Readings {
    pub fn new(pass_start: Moment, cache: Option<&FileCache>) -> Self {
        let kept = Mutex::new((FxHashMap::default(), Spool::new(cache.map(FileCache::folder))));
        Self { pass_start, has_any: false.into(), kept }
    }

    pub fn len(&self) -> usize {
        self.kept.lock().0.len()
    }

    /// `entry` must be free of flaws, and `status` is from before its first read. Returns false if there is no room.
    pub fn keep(&self, folder: &Folder, status: &Status, entry: &Entry) -> bool {
        let (Kind::File(content), stamped) = (&entry.kind, entry.stamp.is_some()) else { return true };
        if !stamped && self.pass_start.may_precede(status.stamp.ctime) {
            // Within the same tick of the clock, another file could get this inode and these times.
            return true;
        }
        let subject = Subject::of(folder, &entry.name, status);
        let reading = Reading {
            subject,
            inline: if let Content::Inline(bytes) = content { bytes.clone() } else { Vec::new() },
            extent: content.extent().map(|extent| (extent.len, extent.chunk)),
            xattrs: entry.xattrs.clone(),
            digest: entry.hard_link.and_then(|link| link.digest),
            stamped,
        };
        let (places, spool) = &mut *self.kept.lock();
        self.has_any.store(true, Relaxed);
        let offset = (places.len() < MOST_READINGS).then(|| spool.push(&reading)).flatten();
        offset.map(|offset| places.insert(subject.prefix(), offset)).is_some()
    }

    fn get(&self, subject: Subject, is_last_use: bool) -> Option<Reading> {
        let (places, spool) = &mut *self.kept.lock();
        let reading =
            spool.get::<Reading>(*places.get(&subject.prefix())?).filter(|it| it.subject == subject)?;
        is_last_use.then(|| places.remove(&subject.prefix()));
        Some(reading)
    }

    pub fn has(&self, subject: Subject) -> bool {
        self.get(subject, false).is_some()
    }

    /// The entry for a name that has this status now.
    pub fn take(&self, folder: &Folder, name: &[u8], status: &Status) -> Option<Entry> {
        let subject = self.has_any.load(Relaxed).then(|| Subject::of(folder, name, status))?;
        let Reading { inline, extent, xattrs, digest, stamped, .. } =
            self.get(subject, !status.has_other_names)?;
        let content =
            extent.map_or(Content::Inline(inline), |(len, chunk)| Content::Extent(Extent { len, chunk }));
        Some(status.entry(name.to_vec(), Kind::File(content), xattrs, stamped).with_link_digest(digest))
    }
}

#[test]
fn a_reading_on_a_server_serves_no_other_path_whatever_its_numbers() {
    use std::os::unix::ffi::OsStrExt;

    let share = tempfile::tempdir().unwrap();
    // A folder without a ground counts as a server's. These two show the same numbers.
    let [one, other] = [share.path().to_owned(), share.path().join(".")].map(|path| {
        Folder::open(None, path.as_os_str().as_bytes(), None, rustix::fs::OFlags::PATH, |_| Ok(())).unwrap().0
    });
    let subject = |folder: &Folder| Subject::of(folder, b"tool", &one.status);
    assert!(subject(&one) == subject(&one) && subject(&one) != subject(&other));
}
